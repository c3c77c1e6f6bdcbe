//! Checks many signatures of one key faster, with a table of the key's multiples.

use std::fmt;
use std::sync::Arc;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsBasepointTable};
use curve25519_dalek::traits::BasepointTable;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::{PublicKey, Rejection};

/// Good signatures in a row that earn a key its table, which takes as long to make as 25 checks.
const TABLE_AFTER: u32 = 25;

/// Accepts exactly what [`PublicKey::verify`] does.
#[derive(Clone, Debug, Default)]
pub(crate) struct Checker {
    /// The key of the last good signatures that had no table, and how many those were.
    streak: Option<(PublicKey, u32)>,
    table: Option<Arc<KeyTable>>,
}

impl Checker {
    pub fn verify(&mut self, key: PublicKey, message: &[u8], signature: &[u8; 64]) -> Result<(), Rejection> {
        if let Some(table) = self.table.as_ref().filter(|table| table.key == key) {
            return table.accepts(message, signature).then_some(()).ok_or(Rejection::BadSignature);
        }
        key.verify(message, signature)?;
        let count = self.streak.filter(|(last, _)| *last == key).map_or(1, |(_, count)| count + 1);
        self.streak = (count < TABLE_AFTER).then_some((key, count));
        if count == TABLE_AFTER {
            self.table = KeyTable::new(key).map(Arc::new);
        }
        Ok(())
    }
}

/// 30 KB of multiples of a key that is not weak.
struct KeyTable {
    key: PublicKey,
    multiples: EdwardsBasepointTable,
}

impl KeyTable {
    fn new(key: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(key.0).decompress().filter(|point| !point.is_small_order())?;
        Some(Self { key, multiples: EdwardsBasepointTable::create(&point) })
    }

    /// The conditions of `verify_strict`: `s` is reduced, and `R` is the encoding of `sB − kA`, which is not of
    /// small order.
    fn accepts(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let [r, s] = [0, 1].map(|half| signature.as_chunks::<32>().0[half]);
        let Some(s) = Scalar::from_canonical_bytes(s).into_option() else { return false };
        let hash = Sha512::new().chain_update(r).chain_update(self.key.0).chain_update(message).finalize();
        let point =
            EdwardsPoint::mul_base(&s) - &self.multiples * &Scalar::from_bytes_mod_order_wide(&hash.into());
        !point.is_small_order() && point.compress().0 == r
    }
}

impl fmt::Debug for KeyTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// A key and its signature from the secret and nonce as given, each point shifted by one of small order.
    fn sign(secret: u64, nonce: u64, shifts: [usize; 2], message: &[u8]) -> (PublicKey, [u8; 64]) {
        let [secret, nonce] = [secret, nonce].map(Scalar::from);
        let point =
            |scalar, shift: usize| (EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[shift]).compress().0;
        let (key, r) = (point(&secret, shifts[0]), point(&nonce, shifts[1]));
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&r, &key, message].concat()).into());
        (PublicKey(key), [r, (nonce + k * secret).to_bytes()].as_flattened().try_into().unwrap())
    }

    #[test]
    fn a_table_agrees_with_the_library_on_points_of_small_and_mixed_order() {
        let mut accepted = 0;
        for (secret, key_shift) in
            [0, 77].into_iter().flat_map(|secret| (0..8).map(move |shift| (secret, shift)))
        {
            let table = KeyTable::new(sign(secret, 0, [key_shift, 0], &[]).0);
            for case in 0..128 {
                let (nonce, message) = (case as u64 / 8 % 2 * 1234, [case as u8]);
                let (key, signature) = sign(secret, nonce, [key_shift, case % 8], &message);
                let accepts = table.as_ref().is_some_and(|table| table.accepts(&message, &signature));
                assert_eq!(accepts, key.verify(&message, &signature).is_ok(), "{secret} {key_shift} {case}");
                assert!(!accepts || (secret > 0 && nonce > 0));
                accepted += u32::from(accepts && key_shift > 0);
            }
        }
        assert!(accepted > 20, "the library accepts an eighth of the signatures of a key of mixed order");
    }

    #[test]
    fn a_key_with_a_table_passes_no_changed_bit_unreduced_scalar_or_other_key() {
        let (mut checker, (key, good)) = (Checker::default(), sign(77, 1234, [0, 0], b"head"));
        (0..=TABLE_AFTER).for_each(|_| checker.verify(key, b"head", &good).unwrap());
        assert!(checker.table.is_some());
        for bit in 0..512 {
            let mut changed = good;
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(checker.verify(key, b"head", &changed).is_err());
        }
        let number = |bytes: &[u8]| ethnum::U256::from_le_bytes(bytes.try_into().unwrap());
        let (mut unreduced, order) = (good, number((-Scalar::ONE).as_bytes()) + 1);
        unreduced[32..].copy_from_slice(&(number(&good[32..]) + order).to_le_bytes());
        assert!(checker.verify(key, b"head", &unreduced).is_err());
        assert!(checker.verify(key, b"heads", &good).is_err());

        let (other_key, other) = sign(78, 1234, [0, 0], b"head");
        assert!(checker.verify(other_key, b"head", &good).is_err());
        assert!(checker.verify(key, b"head", &other).is_err());
        checker.verify(other_key, b"head", &other).unwrap();
    }
}
