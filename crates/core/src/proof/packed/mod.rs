//! Shorter codes for the numbers of tables, tiles and leaving edges. See `journal/packed-numbers.md`.
//!
//! The verifier *unpacks* such a proof into the usual one, and then checks that as if it had been sent. So a fault here
//! could reject a true proof, but not pass a false one.
//!
//! Each layout is written once, over a [`Coder`](bits::Coder). A relay's coder writes the values that it is given, and the
//! verifier's ignores them and reads.

pub mod bits;
pub mod hop;
pub mod spans;
pub mod tiles;

use std::borrow::Cow;

use self::bits::BitReader;
use crate::codec::{Malformed, Reader};
use crate::evidence::MAX_FRAME_BYTES;

/// A packed proof by tables starts with this. No varint starts so.
pub const PACKED_TABLES: [u8; 2] = [0x81, 0];
/// A packed leaving edge starts with this, which is no node's tag.
pub const PACKED_EDGE: u8 = 0x81;

/// The kinds of part in a packed proof by tables. Each is a byte and a blob.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    /// Bytes as they are.
    Plain,
    /// See [`hop`].
    Hop,
    /// See [`tiles`].
    Tiles,
}

/// The most that so many `packed` bytes may stand for, so that a false proof costs little memory and work.
pub fn most_unpacked(packed: usize) -> usize {
    packed.saturating_mul(4).saturating_add(16 << 10).min(MAX_FRAME_BYTES)
}

/// The usual form of a proof by tables.
pub(crate) fn unpack_tables(proof: &[u8]) -> Result<Cow<'_, [u8]>, Malformed> {
    let Some(parts) = proof.strip_prefix(&PACKED_TABLES) else { return Ok(proof.into()) };
    let (mut reader, mut out) = (Reader::new(parts), Vec::new());
    while !reader.is_empty() {
        let (part, bytes) = (reader.byte()?, reader.blob()?);
        let mut bits = BitReader::new(bytes, most_unpacked(proof.len()));
        match [Part::Plain, Part::Hop, Part::Tiles].get(usize::from(part)) {
            Some(Part::Plain) => out.extend_from_slice(bytes),
            Some(Part::Hop) => hop::unpack(&mut bits, &mut out).and_then(|()| bits.finish(out.len()))?,
            Some(Part::Tiles) => tiles::unpack(&mut bits, &mut out).and_then(|()| bits.finish(out.len()))?,
            None => return Err(Malformed("unknown part")),
        }
    }
    Ok(out.into())
}

/// The usual form of a leaving edge. Its runs are packed apart, so that a relay can give one to many subscribers.
pub(crate) fn unpack_edge(edge: &[u8]) -> Result<Cow<'_, [u8]>, Malformed> {
    let Some(bytes) = edge.strip_prefix(&[PACKED_EDGE]) else { return Ok(edge.into()) };
    let (mut bits, mut out) = (BitReader::new(bytes, most_unpacked(edge.len())), Vec::new());
    loop {
        spans::unpack(&mut bits, &mut out)?;
        if !bits.next_run(out.len())? {
            return Ok(out.into());
        }
    }
}
