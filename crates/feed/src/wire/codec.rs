//! The parts that messages are made of.

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::{Delegation, Epoch, Keyring, Rejection, SignedHead};
use tickproof_forest::SignedEpoch;

/// A signed head with the delegation of its key, not yet checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyedHead(pub Delegation, pub SignedHead);

impl KeyedHead {
    /// That of a whole epoch.
    pub fn of(signed: &SignedEpoch) -> Self {
        Self(signed.delegation, signed.head)
    }

    /// The head's epoch.
    pub fn epoch(&self) -> Epoch {
        self.1.head.epoch
    }

    /// Checks both signatures. An honest node may use a retired key, so only a genuine head gets that error.
    pub fn verify(&self, keyring: &mut Keyring) -> Result<(), Rejection> {
        let check =
            |keyring: &mut Keyring| keyring.admit(&self.0).and_then(|()| keyring.verify(&self.1).map(drop));
        check(keyring).or_else(|error| check(&mut Keyring::new(*keyring.feed(), 0)).and(Err(error)))
    }
}

impl Encoded for KeyedHead {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
        self.1.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self(Delegation::decode(reader)?, SignedHead::decode(reader)?))
    }
}

pub(super) fn frame(kind: u8, fill: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut out = vec![0, 0, 0, 0, kind];
    fill(&mut out);
    let length = u32::try_from(out.len() - 4).expect("no file reaches 4 GiB");
    out[..4].copy_from_slice(&length.to_le_bytes());
    out.into()
}

pub(super) fn choice<T: Copy, const N: usize>(
    reader: &mut Reader<'_>,
    choices: [T; N],
) -> Result<T, Malformed> {
    choices.get(usize::from(reader.byte()?)).copied().ok_or(Malformed("unknown choice"))
}

pub(super) fn flag(reader: &mut Reader<'_>) -> Result<bool, Malformed> {
    choice(reader, [false, true])
}

pub(super) fn optional<'a, T>(
    reader: &mut Reader<'a>,
    decode: impl FnOnce(&mut Reader<'a>) -> Result<T, Malformed>,
) -> Result<Option<T>, Malformed> {
    flag(reader)?.then(|| decode(reader)).transpose()
}

pub(super) fn put_optional<T>(out: &mut Vec<u8>, value: Option<T>, encode: impl FnOnce(T, &mut Vec<u8>)) {
    out.push(value.is_some().into());
    if let Some(value) = value {
        encode(value, out);
    }
}
