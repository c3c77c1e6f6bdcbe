//! The numbers of epochs.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec::{Encoded, Malformed, Put, Reader};

/// An epoch's number, from 0 at the feed's genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The last number that decodes: low enough that sums of epochs cannot overflow.
    pub const MAX: Self = Self(1 << 48);

    /// The following epoch.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Encoded for Epoch {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.0);
    }

    #[inline]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Some(Self(reader.varint()?))
            .filter(|epoch| *epoch <= Self::MAX)
            .ok_or(Malformed("epoch out of range"))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
