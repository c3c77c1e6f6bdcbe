//! Tables and pieces of their proofs that a prover has made, for all the others of its node.
//!
//! Nobody waits while another makes one, since that thread may have a lower priority. Two may then make the same.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tickproof_core::Digest;
use tickproof_core::proof::table::Columns;
use tickproof_core::proof::tile::Bar;

use super::table::Table;
use crate::prove::{CostlyBundles, Openings};

/// Memory for pieces: some hundreds for a few thousand symbols.
const MAX_PIECE_BYTES: usize = 16 << 20;
/// Memory for tables: some hundreds of a thousand symbols. Each edge in use needs a step's worth.
const MAX_TABLE_BYTES: usize = 48 << 20;
/// Memory for tiles that have been read: some dozens of a wide market. Boards whose steps end at other edges share most.
const MAX_TILE_BYTES: usize = 32 << 20;
/// About what an entry takes beside its contents.
const ENTRY_BYTES: usize = 256;

/// A piece of a proof.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Piece {
    /// From the table at one edge, or with `None` from nothing, to that of the leaf.
    Hop(Option<u64>, Columns),
    /// The tile of this height that ends at this edge, against the table of the leaf.
    Tile(u64, u32),
}

/// A piece, with the digest of its table's leaf.
pub(crate) type PieceKey = (Digest, Piece);

/// The bits of some pieces, and the length of their usual form.
type PackedRun = (Arc<[u8]>, usize);

/// Pieces and tables are remembered by the digest of a table's leaf, which tells one history from another.
pub(crate) struct Memo {
    pub pieces: Newest<PieceKey, Arc<[u8]>>,
    /// Runs of pieces that are packed together.
    pub packed: Newest<Arc<[PieceKey]>, PackedRun>,
    /// By the leaf at a tile's end, and its height.
    pub tiles: Newest<(Digest, u32), Arc<Vec<Bar>>>,
    pub tables: Newest<Digest, Table>,
    pub bundles: CostlyBundles,
    pub openings: Openings,
}

impl Default for Memo {
    fn default() -> Self {
        Self {
            pieces: Newest::new(MAX_PIECE_BYTES),
            packed: Newest::new(MAX_PIECE_BYTES / 2),
            tiles: Newest::new(MAX_TILE_BYTES),
            tables: Newest::new(MAX_TABLE_BYTES),
            bundles: CostlyBundles::default(),
            openings: Openings::default(),
        }
    }
}

/// A map in which the oldest entries make room.
pub(crate) struct Newest<K, V> {
    max_bytes: usize,
    entries: Mutex<Entries<K, V>>,
}

struct Entries<K, V> {
    values: FxHashMap<K, V>,
    /// Their keys and sizes, oldest first.
    order: VecDeque<(K, usize)>,
    bytes: usize,
}

impl<K: Clone + Eq + Hash, V: Clone> Newest<K, V> {
    fn new(max_bytes: usize) -> Self {
        let entries = Entries { values: FxHashMap::default(), order: VecDeque::new(), bytes: 0 };
        Self { max_bytes, entries: Mutex::new(entries) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.entries.lock().values.get(key).cloned()
    }

    /// Keeps a value of so many `bytes`, unless it has one for the key.
    pub fn insert(&self, key: K, value: &V, bytes: usize) {
        let Entries { values, order, bytes: total } = &mut *self.entries.lock();
        values.entry(key.clone()).or_insert_with(|| {
            order.push_back((key, bytes + ENTRY_BYTES));
            *total += bytes + ENTRY_BYTES;
            value.clone()
        });
        while let Some((oldest, bytes)) = order.pop_front_if(|_| *total > self.max_bytes) {
            values.remove(&oldest);
            *total -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_make_room_and_a_repeat_takes_none() {
        let newest = Newest::new(3 * (100 + ENTRY_BYTES));
        [1, 2, 2, 3, 3, 4].into_iter().for_each(|key| newest.insert(key, &(10 * key), 100));
        assert_eq!([1, 2, 3, 4].map(|key| newest.get(&key)), [None, Some(20), Some(30), Some(40)]);
    }
}
