//! Joins the fragments of one relay's train.

use tickproof_core::{NEVER, Nanos};
use tickproof_protocol::{Fragment, Holes, MAX_DATAGRAM_BYTES};

use crate::tuning::{ANSWER_TIME, MARGIN};

/// A train of which some fragments have come.
#[derive(Debug)]
pub(super) struct Partial {
    number: u8,
    missing: u64,
    /// Each fragment has the room of a whole datagram, and its own length.
    bytes: Vec<u8>,
    lengths: Vec<u16>,
    /// When to ask for the rest, if that has not been done since the last fragment.
    pub ask_at: Nanos,
    was_asked_for: bool,
}

impl Partial {
    /// Adds a fragment, and returns the train if that completes it. A fragment of a later train starts afresh.
    pub fn add(
        partial: &mut Option<Box<Self>>,
        fragment: &Fragment<'_>,
        now: Nanos,
    ) -> Option<(Vec<u8>, bool)> {
        let (count, index) = (usize::from(fragment.count), usize::from(fragment.index));
        if let Some(held) =
            partial.as_ref().filter(|held| held.number != fragment.train || held.lengths.len() != count)
        {
            // A straggler of the train before must not spoil this one.
            if held.number.wrapping_sub(fragment.train) == 1 && held.ask_at != NEVER {
                return None;
            }
            *partial = None;
        }
        let held = partial.get_or_insert_with(|| {
            let (bytes, lengths) = (vec![0; count * MAX_DATAGRAM_BYTES], vec![0; count]);
            Box::new(Self {
                number: fragment.train,
                missing: (1 << count) - 1,
                bytes,
                lengths,
                ask_at: now,
                was_asked_for: false,
            })
        });
        if held.missing >> index & 1 == 1 {
            held.bytes[index * MAX_DATAGRAM_BYTES..][..fragment.bytes.len()].copy_from_slice(fragment.bytes);
            held.lengths[index] = fragment.bytes.len() as u16;
            held.missing &= !(1 << index);
            // Unless a later fragment has come, a slow link looks just like a loss.
            let has_hole = held.missing.trailing_zeros() < index as u32;
            held.ask_at = now + if has_hole { MARGIN } else { MARGIN + ANSWER_TIME };
        }
        let Self { mut bytes, lengths, was_asked_for, .. } = *partial.take_if(|held| held.missing == 0)?;
        let mut end = 0;
        for (start, length) in (0..).step_by(MAX_DATAGRAM_BYTES).zip(lengths) {
            bytes.copy_within(start..start + usize::from(length), end);
            end += usize::from(length);
        }
        bytes.truncate(end);
        Some((bytes, was_asked_for))
    }

    /// Whether its fragments have stopped coming.
    pub fn is_due(&self, now: Nanos) -> bool {
        self.ask_at <= now || self.ask_at == NEVER
    }

    /// What to ask for.
    pub fn ask(&mut self) -> Holes {
        (self.ask_at, self.was_asked_for) = (NEVER, true);
        Holes { train: self.number, missing: self.missing }
    }
}
