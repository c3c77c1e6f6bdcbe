//! Joins the fragments of one relay's train.

use tickproof_core::{NEVER, Nanos};
use tickproof_protocol::{Fragment, Holes, MAX_DATAGRAM_BYTES};

use crate::tuning::{ANSWER_TIME, LONGEST_ROUND_TRIP, MARGIN, REORDERING};

/// So many fragments show the pace of a train. Fewer may have passed a slow link in one burst.
const PACED_FRAGMENTS: usize = 4;

/// Trains' numbers wrap. One that is less than this far ahead of another is the later.
const HALF_OF_NUMBERS: u8 = 128;

/// A train of which some fragments have come.
#[derive(Debug)]
pub struct Partial {
    number: u8,
    missing: u64,
    /// Each fragment has the room of a whole datagram, and its own length.
    bytes: Vec<u8>,
    lengths: Vec<u16>,
    began_at: Nanos,
    /// When to ask for the rest, if that has not been done since the last fragment.
    pub ask_at: Nanos,
    /// When that was last done.
    asked_at: Option<Nanos>,
}

/// A train that has just been repaired. If a fragment was only late, its second copy is still to come, and would look like
/// a new train that lacks all the rest.
#[derive(Clone, Copy, Debug)]
pub struct Joined {
    number: u8,
    until: Nanos,
}

impl Joined {
    pub fn new(last: &Fragment<'_>, now: Nanos) -> Self {
        Self { number: last.train, until: now + LONGEST_ROUND_TRIP + ANSWER_TIME }
    }

    pub fn has(self, fragment: &Fragment<'_>, now: Nanos) -> bool {
        fragment.train == self.number && now < self.until
    }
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
                began_at: now,
                ask_at: now,
                asked_at: None,
            })
        });
        if held.missing >> index & 1 == 1 {
            held.bytes[index * MAX_DATAGRAM_BYTES..][..fragment.bytes.len()].copy_from_slice(fragment.bytes);
            held.lengths[index] = fragment.bytes.len() as u16;
            held.missing &= !(1 << index);
            held.ask_at = now + held.patience(index, now);
        }
        let Self { mut bytes, lengths, asked_at, .. } = *partial.take_if(|held| held.missing == 0)?;
        let mut end = 0;
        for (start, length) in (0..).step_by(MAX_DATAGRAM_BYTES).zip(lengths) {
            bytes.copy_within(start..start + usize::from(length), end);
            end += usize::from(length);
        }
        bytes.truncate(end);
        Some((bytes, asked_at.is_some()))
    }

    /// How long to wait for another fragment, now that the one at `index` has come.
    fn patience(&self, index: usize, now: Nanos) -> Nanos {
        let (has_hole, took) = (self.missing.trailing_zeros() < index as u32, now - self.began_at);
        match self.lengths.len() - 1 - index {
            0 => MARGIN.min(REORDERING + took),
            _ if has_hole => MARGIN,
            1 if index + 1 >= PACED_FRAGMENTS => MARGIN + ANSWER_TIME.min(took),
            // A slow link, or a relay that sends the train in slices, looks just like a loss.
            _ => MARGIN + ANSWER_TIME,
        }
    }

    /// Whether it must be forgotten now that `next` has come, before another train has its number. A relay that has gone on
    /// may no longer fill its holes, and has then let `timeout` pass. Trains may also have passed unheard, at about one in an `epoch`.
    pub fn is_spent(&self, next: &Fragment<'_>, timeout: Nanos, epoch: Nanos, now: Nanos) -> bool {
        // Probes and pongs have no place among the trains.
        let ahead = if (next.train, next.count) == (0, 1) { 0 } else { next.train.wrapping_sub(self.number) };
        let is_unanswered = self.ask_at == NEVER && self.asked_at < Some(now - timeout);
        let least_ahead = if is_unanswered { 1 } else { HALF_OF_NUMBERS / 2 };
        (least_ahead..HALF_OF_NUMBERS).contains(&ahead)
            || now - self.began_at > epoch * Nanos::from(HALF_OF_NUMBERS)
    }

    /// What to ask for.
    pub fn ask(&mut self, now: Nanos) -> Holes {
        (self.ask_at, self.asked_at) = (NEVER, Some(now));
        Holes { train: self.number, missing: self.missing }
    }
}
