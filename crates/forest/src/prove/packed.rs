//! Packs a finished proof by tables, for a subscriber that reads that form.

use std::ops::Range;
use std::sync::Arc;

use tickproof_core::Digest;
use tickproof_core::codec::Put;
use tickproof_core::proof::packed::tiles::MAX_TILES;
use tickproof_core::proof::packed::{PACKED_TABLES, Part, most_unpacked};

use super::Stream;
use crate::View;
use crate::market::Piece;
use crate::write::packed::{pack_hop, pack_tiles};

impl Stream {
    /// Whether it is sent the forms that only this release reads. A receipt is not, so that 0.5.0 can verify it.
    #[inline]
    pub(super) fn packs(&self) -> bool {
        self.reads_quotes && self.plan.as_of == 0 && self.plan.interval.is_none()
    }
}

/// Where the last proof by tables and its pieces lie in a prover's bytes.
#[derive(Default)]
pub(super) struct Layout {
    pub start: usize,
    /// They follow each other. Each has what it is remembered by.
    pub pieces: Vec<(Range<usize>, (Digest, Piece))>,
}

impl Layout {
    /// Replaces that proof, which runs to the end of `out`, unless that gains nothing.
    pub fn pack(&self, view: &View, out: &mut Vec<u8>) {
        let (mut packed, mut done) = (PACKED_TABLES.to_vec(), self.start);
        let mut put = |part: Part, bytes: &[u8]| {
            if !bytes.is_empty() {
                packed.push(part as u8);
                packed.put_blob(bytes);
            }
        };
        let are_tiles =
            |one: &Piece, other: &Piece| matches!([one, other], [Piece::Tile(..), Piece::Tile(..)]);
        let runs = self.pieces.chunk_by(|(_, (_, one)), (_, (_, other))| are_tiles(one, other));
        for run in runs.flat_map(|run| run.chunks(MAX_TILES)) {
            let (place, key) =
                (run[0].0.start..run[run.len() - 1].0.end, Vec::from_iter(run.iter().map(|it| it.1)));
            let (plain, columns) = (
                &out[place.clone()],
                if let Piece::Hop(_, columns) = key[0].1 { Some(columns) } else { None },
            );
            let key = Arc::<[_]>::from(key);
            let bytes = view.memo.packed.get(&key).or_else(|| {
                let bytes =
                    Arc::from(columns.map_or_else(|| pack_tiles(plain), |it| pack_hop(plain, it)).ok()?);
                view.memo.packed.insert(key, &bytes, size_of_val(&*bytes));
                Some(bytes)
            });
            if let Some(bytes) = bytes {
                put(Part::Plain, &out[std::mem::replace(&mut done, place.end)..place.start]);
                put(columns.map_or(Part::Tiles, |_| Part::Hop), &bytes);
            }
        }
        put(Part::Plain, &out[done..]);
        replace_if_shorter(out, self.start, &[&packed]);
    }
}

/// Puts the parts of a `packed` form in the place of the bytes from `start` on, if they are fewer and a verifier takes them.
fn replace_if_shorter(out: &mut Vec<u8>, start: usize, packed: &[&[u8]]) {
    let (plain, bytes) = (out.len() - start, packed.iter().map(|part| part.len()).sum());
    if bytes < plain && plain <= most_unpacked(bytes) {
        out.truncate(start);
        packed.iter().for_each(|part| out.extend_from_slice(part));
    }
}
