//! The parts that messages are made of. Each layout is stated once, for writing and for reading.

use std::ops::Range;

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{
    Delegation, Digest, Epoch, Head, Keyring, PublicKey, Rejection, SignedHead, SignedNode, TimeProof, Vouch,
};
use tickproof_forest::{FileId, SignedEpoch};
use tickproof_protocol::RelayList;

use super::extensions::NoExtensions;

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

/// A value in a message.
pub(crate) trait Field: Sized {
    fn put(&self, out: &mut Vec<u8>);

    /// `reader` is at a place in `frame`, from which bulk is taken without a copy.
    fn read(reader: &mut Reader<'_>, frame: &Bytes) -> Result<Self, Malformed>;

    fn bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.put(&mut out);
        out
    }
}

/// States how a type is written and read.
macro_rules! field {
    ($([$generic:ident])? $type:path, |$value:ident, $out:ident| $put:expr, |$reader:ident, $frame:pat_param| $read:expr) => {
        impl$(<$generic: Field>)? $crate::wire::Field for $type {
            fn put(&self, $out: &mut Vec<u8>) {
                let $value = self;
                $put
            }

            fn read(
                $reader: &mut tickproof_core::codec::Reader<'_>,
                $frame: &bytes::Bytes,
            ) -> Result<Self, tickproof_core::codec::Malformed> {
                $read
            }
        }
    };
}

/// Lays out a struct as these fields, one after another.
macro_rules! fields {
    ($type:path: $($name:tt),+) => {
        $crate::wire::field!(
            $type,
            |value, out| { $($crate::wire::Field::put(&value.$name, out);)+ },
            |reader, frame| Ok(Self { $($name: $crate::wire::Field::read(reader, frame)?),+ })
        );
    };
}

/// Lays out an enum as a byte for its variant, and then that variant's fields.
macro_rules! variants {
    ($type:ident: $($kind:literal $variant:ident $(($($name:ident),+))?),+) => {
        $crate::wire::field!(
            $type,
            |value, out| match value {
                $($type::$variant $(($($name),+))? => {
                    out.push($kind);
                    $($($crate::wire::Field::put($name, out);)+)?
                })+
            },
            |reader, _frame| match reader.byte()? {
                $($kind => {
                    $($(let $name = $crate::wire::Field::read(reader, _frame)?;)+)?
                    Ok($type::$variant $(($($name),+))?)
                })+
                _ => Err(tickproof_core::codec::Malformed(concat!("unknown ", stringify!($type)))),
            }
        );
    };
}

/// Lays out types as they encode themselves.
macro_rules! encoded {
    ($($type:path),+) => { $(field!($type, |value, out| value.encode(out), |reader, _| Self::decode(reader));)+ };
}

pub(crate) use {field, fields, variants};

type Signature = [u8; 64];
type Key = [u8; 32];
type Addresses = [String; 2];
type Newest = (Delegation, SignedHead);

encoded!(Delegation, Digest, Epoch, FileId, Head, RelayList, SignedHead, SignedNode, TimeProof, Vouch);
fields!(KeyedHead: 0, 1);
fields!(PublicKey: 0);
fields!(Range<Epoch>: start, end);
fields!(Range<FileId>: start, end);
field!(u8, |value, out| out.push(*value), |reader, _| reader.byte());
field!(bool, |value, out| out.push((*value).into()), |reader, _| reader
    .byte()?
    .try_into()
    .or(Err(Malformed("no flag"))));
field!(u16, |value, out| out.extend(value.to_le_bytes()), |reader, _| reader.array().map(u16::from_le_bytes));
field!(u32, |value, out| out.put_varint((*value).into()), |reader, _| reader.varint32());
field!(u64, |value, out| out.put_varint(*value), |reader, _| reader.varint());
field!(Key, |value, out| out.extend(value), |reader, _| reader.array());
field!(Signature, |value, out| out.extend(value), |reader, _| reader.array());
field!(String, |value, out| out.put_blob(value.as_bytes()), |reader, _| reader.text().map(str::to_owned));
// Bulk runs to the end of its frame.
field!(Bytes, |value, out| out.extend_from_slice(value), |reader, frame| {
    Ok(frame.slice_ref(reader.take(reader.rest().len())?))
});
field!(Addresses, |value, out| value.iter().for_each(|address| address.put(out)), |reader, frame| {
    Ok([Field::read(reader, frame)?, Field::read(reader, frame)?])
});
field!(Newest, |value, out| KeyedHead(value.0, value.1).put(out), |reader, frame| {
    KeyedHead::read(reader, frame).map(|head| (head.0, head.1))
});
field!([T] Box<T>, |value, out| T::put(value, out), |reader, frame| T::read(reader, frame).map(Box::new));
field!(
    [T] Option<T>,
    |value, out| {
        value.is_some().put(out);
        value.iter().for_each(|value| value.put(out));
    },
    |reader, frame| bool::read(reader, frame)?.then(|| T::read(reader, frame)).transpose()
);
field!(
    [T] Vec<T>,
    |value, out| {
        out.put_varint(value.len() as u64);
        value.iter().for_each(|item| item.put(out));
    },
    |reader, frame| (0..reader.length()?).map(|_| T::read(reader, frame)).collect()
);

/// A message behind its length.
pub(crate) fn frame(message: &impl Field) -> Bytes {
    let mut out = vec![0; 4];
    message.put(&mut out);
    let length = u32::try_from(out.len() - 4).expect("no file reaches 4 GiB");
    out[..4].copy_from_slice(&length.to_le_bytes());
    out.into()
}

/// The message in a whole frame.
pub(crate) fn unframe<T: Field>(frame: &Bytes) -> Result<T, Malformed> {
    let reader = &mut Reader::new(frame);
    reader.take(4)?;
    let message = T::read(reader, frame)?;
    NoExtensions::read(reader, frame).map(|_| message)
}
