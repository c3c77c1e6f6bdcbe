//! Packs a finished proof by tables, for a subscriber that reads that form.

use std::ops::Range;
use std::sync::Arc;

use tickproof_core::codec::Put;
use tickproof_core::proof::packed::{PACKED_TABLES, Part, most_unpacked};

use super::Stream;
use super::table::put_tile;
use crate::{Unavailable, View};

/// More than a part takes beside its bytes.
const PART_BYTES: usize = 8;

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
    /// They follow each other.
    pub pieces: Vec<Packed>,
}

/// A piece that has a packed form.
pub(super) struct Packed {
    pub place: Range<usize>,
    pub bits: Arc<[u8]>,
    /// Unless it is a hop, its tiles, and the edge of the table that they are written against. They are seldom sent as they
    /// are, so their place holds only zeros.
    pub tiles: Option<(Vec<Range<u64>>, u64)>,
}

impl Layout {
    /// Replaces that proof, which runs to the end of `out`, if the packed form is shorter and a verifier takes it. Otherwise
    /// it fills in the tiles.
    pub fn pack(&self, view: &View, out: &mut Vec<u8>) -> Result<(), Unavailable> {
        let (mut parts, mut done) = (Vec::new(), self.start);
        for Packed { place, bits, tiles } in &self.pieces {
            parts.push((Part::Plain, &out[std::mem::replace(&mut done, place.end)..place.start]));
            parts.push((if tiles.is_some() { Part::Tiles } else { Part::Hop }, bits));
        }
        parts.push((Part::Plain, &out[done..]));
        let mut packed = Vec::with_capacity(parts.iter().map(|(_, bytes)| bytes.len() + PART_BYTES).sum());
        packed.extend_from_slice(&PACKED_TABLES);
        for (part, bytes) in parts.into_iter().filter(|(_, bytes)| !bytes.is_empty()) {
            packed.push(part as u8);
            packed.put_blob(bytes);
        }
        if (packed.len() + 1..=most_unpacked(packed.len())).contains(&(out.len() - self.start)) {
            out.truncate(self.start);
            out.extend_from_slice(&packed);
            return Ok(());
        }
        for Packed { place, tiles, .. } in &self.pieces {
            let Some((tiles, end)) = tiles else { continue };
            packed.clear();
            tiles.iter().try_for_each(|tile| put_tile(view, tile, *end, &mut packed))?;
            out[place.clone()].copy_from_slice(&packed);
        }
        Ok(())
    }
}
