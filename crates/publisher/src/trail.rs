//! A cryptographic record of a stream's rows, which also shows early where other rows part from them.

use serde::{Deserialize, Serialize};
use sha2::block_api::compress256;

use crate::Beginning;
use crate::protocol::Rows;

/// The same for the same rows, however they were cut into batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    rows: u64,
    /// SHA-256's compression function, chained over the whole blocks of the encoded rows. Unlike a hasher's state, it
    /// can be stored.
    state: [u32; 8],
    /// What follows the last whole block.
    rest: Vec<u8>,
    /// A checksum of those two after rows 1, 2, 4, 8…
    marks: Vec<u32>,
}

impl Trail {
    /// Takes in the next rows, which have passed [`Rows::check`].
    pub fn add(&mut self, rows: &Rows) {
        let end = self.rows + u64::from(rows.count);
        if end < (self.rows + 1).next_power_of_two() {
            self.absorb(&rows.trades);
        } else {
            for (row, trade) in (self.rows + 1..).zip(rows.encoded()) {
                self.absorb(trade);
                if row.is_power_of_two() {
                    let state = self.state.map(u32::to_le_bytes);
                    self.marks.push(crc32fast::hash(&[state.as_flattened(), &self.rest].concat()));
                }
            }
        }
        self.rows = end;
    }

    fn absorb(&mut self, bytes: &[u8]) {
        let (filling, bytes) = bytes.split_at(bytes.len().min(64 - self.rest.len()));
        self.rest.extend(filling);
        if let Ok(block) = self.rest[..].try_into() {
            let (blocks, rest) = bytes.as_chunks();
            compress256(&mut self.state, &[block]);
            compress256(&mut self.state, blocks);
            self.rest.clear();
            self.rest.extend(rest);
        }
    }

    /// How the rows begin.
    pub fn beginning(&self) -> Beginning {
        Beginning::new(&self.marks)
    }

    /// Whether nothing shows that these rows are not the first of `whole`.
    pub(crate) fn may_begin(&self, whole: &Self) -> bool {
        if self.rows == whole.rows { self == whole } else { whole.marks.starts_with(&self.marks) }
    }
}
