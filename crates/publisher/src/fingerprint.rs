//! What the exchange keeps of a stream's rows, to compare a resumed stream's with.

use serde::{Deserialize, Serialize};

/// The length and CRC-32 of a stream's encoded rows, however they were cut into batches. Streams that began before
/// there were [`Trail`](crate::Trail)s are compared by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    bytes: u64,
    crc: u32,
}

impl Fingerprint {
    /// Takes in the next encoded rows.
    pub fn add(&mut self, trades: &[u8]) {
        let mut crc = crc32fast::Hasher::new_with_initial(self.crc);
        crc.update(trades);
        *self = Self { bytes: self.bytes + trades.len() as u64, crc: crc.finalize() };
    }

    /// Like [`Self::add`], for rows of which only the length and the CRC-32 are known.
    pub(crate) fn append(&mut self, bytes: u64, crc: u32) {
        let mut whole = crc32fast::Hasher::new_with_initial(self.crc);
        whole.combine(&crc32fast::Hasher::new_with_initial_len(crc, bytes));
        *self = Self { bytes: self.bytes + bytes, crc: whole.finalize() };
    }
}
