//! Where each stream stands in its source, and in the feed.

use serde::{Deserialize, Serialize};
use tickproof_core::Epoch;
use tickproof_publisher::protocol::Rows;
use tickproof_publisher::{Note, Position};

use super::streams::Streams;

/// The default is that of a stream whose last batch came before release 0.6.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub(crate) position: Option<Position>,
    /// No earlier epoch has changed the stream.
    pub(crate) began: Epoch,
    /// The last epoch that gave it rows or a position.
    pub(crate) changed: Option<Epoch>,
}

impl Place {
    pub(super) fn is_changed_from(&self, first: Epoch) -> bool {
        self.changed >= Some(first)
    }
}

impl Streams {
    pub(crate) fn place(&self, writer: u64) -> Option<&Place> {
        self.places.get(&writer)
    }

    /// The [number](Note::number) of the last note that was taken from this writer, and the epoch that took it.
    pub(crate) fn last_note(&self, writer: u64) -> Option<(u64, Epoch)> {
        self.last_notes.get(&writer).copied()
    }

    /// Whether a batch with no rows, which follows the stream's last row, is neither a repeat nor overtaken.
    pub(super) fn is_new_note(&self, writer: u64, note: &Note) -> bool {
        note.number > self.last_note(writer).map_or(0, |(number, _)| number)
    }

    /// Takes the note of a batch whose `rows` the writer's stream is about to take in `epoch`. Says whether that changes the
    /// stream.
    pub(super) fn take_note(&mut self, writer: u64, rows: &Rows, note: &Note, epoch: Epoch) -> bool {
        if note.number > 0 {
            self.last_notes.insert(writer, (note.number, epoch));
        }
        let last = self.place(writer).and_then(|place| place.position.as_ref());
        let position = match (&note.position, last) {
            (Some(bytes), _) => Some(Position { bytes: bytes.clone(), rows_before: None }),
            (None, Some(last @ Position { rows_before: None, .. })) if rows.count > 0 => {
                Some(Position { rows_before: Some(self.summary(writer)), ..last.clone() })
            }
            (None, last) => last.cloned(),
        };
        let is_changed = rows.count > 0 || position.as_ref() != last;
        if is_changed {
            let first = if rows.first_row == 1 { epoch } else { Epoch(0) };
            let began = self.place(writer).map_or(first, |place| place.began);
            self.places.insert(writer, Place { position, began, changed: Some(epoch) });
        }
        is_changed
    }
}
