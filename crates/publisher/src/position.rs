//! What a publisher says of its source beside the rows, and what the exchange keeps of that.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::protocol::Summary;

/// A position is signed with each epoch in which it changes, so it is short. This holds the offsets of some dozens of
/// partitions.
pub const MAX_POSITION_BYTES: usize = 1024;

/// Goes with a batch, which may then have no rows, and commits with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Counts the writer's batches from 1. It orders those that have no rows, and is 0 where there is no note.
    pub number: u64,
    /// Where the source stands after the batch's rows.
    pub position: Option<Bytes>,
    /// The source's time up to which everything has been sent, in nanoseconds since 1970.
    pub through_ns: Option<u64>,
}

impl Note {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.position.is_none() && self.through_ns.is_none()
    }

    /// The size of the part that can be large.
    pub fn position_bytes(&self) -> usize {
        self.position.as_ref().map_or(0, Bytes::len)
    }
}

/// The last position that a stream was given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// As the publisher gave it.
    pub bytes: Bytes,
    /// The rows before it, if others have followed it with no position. A source that seeks there gives those again.
    pub rows_before: Option<Summary>,
}

/// Checks the positions that a source gives.
#[derive(Clone, Debug, Default)]
pub struct LastPosition {
    position: Option<Bytes>,
    has_rows_since: bool,
}

impl LastPosition {
    /// For a source that starts at this position.
    pub fn at(position: Option<Bytes>) -> Self {
        Self { position, has_rows_since: false }
    }

    /// Takes the position that follows some rows or none. One that stands both before and after a row is refused, and changes
    /// nothing: a run that sought it after a crash between the two would lose that row.
    pub fn pass(&mut self, has_rows: bool, position: Option<&[u8]>) -> Result<(), String> {
        let has_rows = has_rows || self.has_rows_since;
        match position {
            None => self.has_rows_since = has_rows,
            Some(long) if long.len() > MAX_POSITION_BYTES => {
                return Err(format!(
                    "a position has {} bytes, and may have {MAX_POSITION_BYTES}",
                    long.len()
                ));
            }
            Some(same) if has_rows && self.position.as_deref() == position => {
                return Err(format!(
                    "the position {:?} comes again after more trades, so a run that resumed there could lose some. Give a \
                     position only with the last of the trades before it",
                    String::from_utf8_lossy(same)
                ));
            }
            Some(new) => *self = Self::at(Some(Bytes::copy_from_slice(new))),
        }
        Ok(())
    }
}

#[test]
fn a_position_may_come_again_only_with_no_trade_in_between() {
    let mut last = LastPosition::at(Some("1".into()));
    assert!(last.pass(true, Some(b"1")).is_err());
    assert!(last.pass(false, Some(b"1")).and(last.pass(true, Some(b"2"))).and(last.pass(true, None)).is_ok());
    assert!(last.pass(false, Some(b"2")).is_err());
    assert!(last.pass(false, Some(&[0; MAX_POSITION_BYTES + 1])).is_err());
    assert!(last.pass(false, Some(&[0; MAX_POSITION_BYTES])).is_ok());
}
