//! A lane's name, as it is sent and hashed.

use crate::HashInput;
use crate::codec::{Malformed, Put, Reader, utf8};

/// No text has this byte.
const FENCE: u8 = 0xff;

/// Verifiers of releases up to 0.3.0 take every lane for a symbol's, and would add the trades of all kinds together. So
/// a byte that they cannot read, the *fence*, comes before the name of a kind's market lane and of its rows in a table.
/// It is hashed, so no relay can leave it out.
#[derive(Clone, Copy, Debug)]
pub struct SignedName<'a> {
    /// The name.
    pub text: &'a str,
    /// Whether the fence comes before it.
    pub is_fenced: bool,
}

impl<'a> SignedName<'a> {
    /// Reads what [`Self::put`] wrote.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let mut blob = Reader::new(reader.blob()?);
        let is_fenced = blob.skip(FENCE);
        Ok(Self { text: utf8(blob.rest())?, is_fenced })
    }

    /// Appends it as a blob.
    #[inline]
    pub fn put(self, out: &mut Vec<u8>) {
        out.put_varint(self.bytes() as u64);
        out.extend(self.is_fenced.then_some(FENCE));
        out.extend_from_slice(self.text.as_bytes());
    }

    #[inline]
    pub(super) fn bytes(self) -> usize {
        usize::from(self.is_fenced) + self.text.len()
    }

    #[inline]
    pub(super) fn hash<H: HashInput>(self, hasher: &mut H) -> &mut H {
        if self.is_fenced {
            hasher.put(&[FENCE]);
        }
        hasher.put(self.text.as_bytes())
    }
}
