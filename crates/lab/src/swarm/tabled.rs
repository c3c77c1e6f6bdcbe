//! Checks signatures in half the time, by a table of the key's multiples that would never repay a single subscriber.

use std::cell::RefCell;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsBasepointTable};
use curve25519_dalek::traits::BasepointTable;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tickproof_core::{PublicKey, Rejection};

/// The table is made anew once so many signatures in a row were by other keys. That costs about as much as they did.
const PATIENCE: u32 = 32;

#[derive(Default)]
struct Favourite {
    /// A key, and the table of its negation.
    table: Option<(PublicKey, Box<EdwardsBasepointTable>)>,
    others: u32,
}

thread_local!(static FAVOURITE: RefCell<Favourite> = RefCell::default());

/// Gives the verdict of [`PublicKey::verify`], which itself decides whatever the table does not accept.
pub fn verify(key: &PublicKey, message: &[u8], signature: &[u8; 64]) -> Result<(), Rejection> {
    FAVOURITE.with_borrow_mut(|Favourite { table, others }| {
        if table.as_ref().is_some_and(|(own, table)| own == key && holds(table, key, message, signature)) {
            *others = 0;
            return Ok(());
        }
        // So a weak key never gets a table.
        key.verify(message, signature)?;
        *others = (*others + 1) % PATIENCE;
        if *others == 0 {
            let point = CompressedEdwardsY(key.0).decompress();
            *table = point.map(|point| (*key, Box::new(EdwardsBasepointTable::create(&-point))));
        }
        Ok(())
    })
}

/// The equation of RFC 8032 without the cofactor, for a reduced scalar and a commitment that is not of small order.
fn holds(negated: &EdwardsBasepointTable, key: &PublicKey, message: &[u8], signature: &[u8; 64]) -> bool {
    let ([commitment, response], []) = signature.as_chunks::<32>() else { return false };
    let hash = Sha512::new_with_prefix(commitment).chain_update(key.0).chain_update(message).finalize();
    let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
    Scalar::from_canonical_bytes(*response).into_option().is_some_and(|response| {
        let point = EdwardsPoint::mul_base(&response) + negated.mul_base(&challenge);
        point.compress().as_bytes() == commitment && !point.is_small_order()
    })
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, Epoch, Feed, RootKey};

    use super::*;

    #[test]
    fn the_table_takes_true_signatures_and_none_with_a_changed_bit() {
        for root in [1, 2].map(|byte| RootKey::new(&[byte; 32])) {
            let key = root.public();
            let feed = Feed { id: Digest::default(), root_key: key, genesis_ns: 0, epoch_ns: 1 };
            let signed = root.delegate(&feed, 1, key, Epoch(0), Epoch::MAX);
            let (message, signature) = (signed.message(&feed), signed.signature);
            (0..PATIENCE).for_each(|_| verify(&key, &message, &signature).unwrap());
            let (own, table) = FAVOURITE.with_borrow(|it| it.table.clone()).unwrap();
            assert!(own == key && holds(&table, &key, &message, &signature));
            let whole = [&key.0[..], &signature, &message].concat();
            for bit in 0..8 * whole.len() {
                let mut changed = whole.clone();
                changed[bit / 8] ^= 1 << (bit % 8);
                let (key, rest) = changed.split_first_chunk().unwrap();
                let (signature, message) = rest.split_first_chunk().unwrap();
                assert!(verify(&PublicKey(*key), message, signature).is_err());
            }
        }
    }
}
