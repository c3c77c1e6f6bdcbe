//! Pieces of proofs, one for each place in the directory, that are made on demand and shared by all threads.
//!
//! Neighbouring lanes lie together in memory, so pieces are made for a *run* of places at once. That is done once so many
//! have been made singly that the run would have cost no more. A crowd asks for much the same in each epoch, so the
//! next few views then *expect* that run, and make it before anybody asks.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tickproof_core::query::{Filter, Overlap};

use super::passed::Passed;
use crate::fetch::{fetch, fetch_all};

/// The places that can have pieces. Later lanes seldom trade.
pub(super) const PLACES: usize = 1 << 14;
/// The places in a run.
pub(super) const RUN_PLACES: usize = 32;
/// Enough for most pieces.
const USUAL_BYTES: usize = 96;
/// The views that expect a run after it has paid for itself. The one after them finds out whether it still does.
const EXPECTING_VIEWS: u8 = 23;

/// All the runs of one kind of piece.
#[derive(Default)]
pub(super) struct Runs(OnceLock<Box<[Slot]>>);

#[derive(Default)]
#[repr(align(128))]
struct Slot {
    made_singly: AtomicU32,
    demand: Demand,
    /// Nobody waits while it is made, since that thread may have a lower priority.
    run: OnceLock<Run>,
}

/// What earlier views tell of a run.
#[derive(Clone, Copy, Default)]
enum Demand {
    #[default]
    Unknown,
    /// The view before made it. One long list does that too, but only a crowd asks in every epoch.
    OnTrial,
    /// So many views expect it, from this one on.
    Expected(u8),
}

/// The pieces of neighbouring places.
pub(super) struct Run {
    bytes: Vec<u8>,
    /// For each piece that passes over trades, which are those with a bit in `traded`.
    passed: Vec<Passed>,
    traded: u32,
    starts: [u16; RUN_PLACES + 1],
}

impl Runs {
    /// Those of the next view, which has so many `lanes`.
    pub fn next(&self, lanes: usize) -> Self {
        let Some(old) = self.0.get().filter(|old| old.iter().any(|slot| slot.run.get().is_some())) else {
            return Self::default();
        };
        let mut slots = new_slots(lanes);
        for (slot, old) in slots.iter_mut().zip(old).filter(|(_, old)| old.run.get().is_some()) {
            slot.demand = match old.demand {
                Demand::Unknown | Demand::Expected(1) => Demand::OnTrial,
                Demand::OnTrial => Demand::Expected(EXPECTING_VIEWS),
                Demand::Expected(views) => Demand::Expected(views - 1),
            };
        }
        Self(slots.into())
    }

    /// Whether any run was made in the view before, or has been asked for.
    pub fn is_used(&self) -> bool {
        self.0.get().is_some()
    }

    /// Whether the run from the place `first` on is to be made before anybody asks.
    pub fn expects(&self, first: u32) -> bool {
        self.slot(first).is_some_and(|slot| matches!(slot.demand, Demand::Expected(_)))
    }

    /// Makes that run, in a directory of so many `lanes`. `make` gets its places, and puts each one's piece in order.
    pub fn make(&self, first: u32, lanes: usize, make: impl FnOnce(Range<u32>, &mut Run)) {
        let bytes = Vec::with_capacity(RUN_PLACES * USUAL_BYTES);
        let mut run = Run { bytes, passed: Vec::new(), traded: 0, starts: [0; _] };
        make(first..(lanes as u32).min(first + RUN_PLACES as u32), &mut run);
        self.slot(first).map(|slot| slot.run.set(run));
    }

    #[inline]
    fn slot(&self, place: u32) -> Option<&Slot> {
        self.0.get()?.get(place as usize / RUN_PLACES)
    }

    /// A place's piece, if it has been made and the `filter`, if any, leaves out all its trades.
    #[inline]
    pub fn get(&self, place: u32, filter: Option<&Filter>) -> Option<&[u8]> {
        let run = self.run(place)?;
        let leaves_out = |filter: &Filter| {
            run.passed(place).is_none_or(|it| filter.overlap(&it.bounds) == Overlap::Outside)
        };
        Some(run.piece(place)).filter(|piece| !piece.is_empty() && filter.is_none_or(leaves_out))
    }

    /// Fetches what [`Self::get`] reads, and says whether that has been made.
    #[inline]
    pub fn fetch(&self, place: u32, filter: Option<&Filter>) -> bool {
        let Some(run) = self.run(place) else { return false };
        fetch(run.piece(place));
        filter.and_then(|_| run.passed(place)).inspect(|passed| fetch(&passed.bounds));
        true
    }

    /// Fetches what says where a place's piece is.
    #[inline]
    pub fn fetch_slot(&self, place: u32) {
        self.slot(place).into_iter().for_each(fetch);
    }

    /// The run that holds a place, if it has been made.
    #[inline]
    pub fn run(&self, place: u32) -> Option<&Run> {
        self.slot(place)?.run.get()
    }

    /// Notes that a piece has been made singly, in a directory of so many `lanes`. If that is the `limit` for its run,
    /// it [makes](Self::make) the run.
    #[inline]
    pub fn count(&self, place: u32, lanes: usize, limit: u32, make: impl FnOnce(Range<u32>, &mut Run)) {
        let slots = self.0.get_or_init(|| new_slots(lanes));
        let slot = slots.get(place as usize / RUN_PLACES).filter(|slot| slot.run.get().is_none());
        if slot.is_some_and(|slot| slot.made_singly.fetch_add(1, Relaxed) + 1 == limit) {
            self.make(place - place % RUN_PLACES as u32, lanes, make);
        }
    }
}

fn new_slots(lanes: usize) -> Box<[Slot]> {
    (0..lanes.min(PLACES)).step_by(RUN_PLACES).map(|_| Slot::default()).collect()
}

impl Run {
    pub fn fetch(&self) {
        fetch_all(&self.bytes);
        fetch_all(&self.passed);
    }

    /// Has `write` append the next place's piece and say what it passes over. A piece that is empty, or has no room, is none.
    #[inline]
    pub fn put(&mut self, place: u32, write: impl FnOnce(&mut Vec<u8>) -> Passed) {
        let (index, start) = (place as usize % RUN_PLACES, self.bytes.len());
        let passed = write(&mut self.bytes);
        if passed.has_trades() {
            self.passed.reserve_exact(RUN_PLACES - index);
            self.passed.push(passed);
            self.traded |= 1 << index;
        }
        if self.bytes.len() > u16::MAX.into() {
            self.bytes.truncate(start);
        }
        self.starts[index + 1] = self.bytes.len() as u16;
    }

    #[inline]
    pub fn piece(&self, place: u32) -> &[u8] {
        let index = place as usize % RUN_PLACES;
        self.bytes.get(self.starts[index].into()..self.starts[index + 1].into()).unwrap_or_default()
    }

    #[inline]
    pub fn passed(&self, place: u32) -> Option<&Passed> {
        let bit = 1 << (place as usize % RUN_PLACES);
        (self.traded & bit != 0).then(|| &self.passed[(self.traded & (bit - 1)).count_ones() as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 views expect a run that is asked for in some of them.
    fn expecting(is_asked: impl Fn(u32) -> bool) -> usize {
        let mut runs = Runs::default();
        let expects = |view: &u32| {
            runs = runs.next(RUN_PLACES);
            if runs.expects(0) {
                runs.make(0, RUN_PLACES, |_, _| {});
            } else if is_asked(*view) {
                runs.count(0, RUN_PLACES, 1, |_, _| {});
            }
            runs.expects(0)
        };
        (0..100).filter(expects).count()
    }

    #[test]
    fn a_run_is_expected_only_while_it_is_asked_for_in_every_epoch() {
        assert!(expecting(|_| true) > 90);
        assert_eq!(expecting(|view| view < 2), usize::from(EXPECTING_VIEWS));
        assert_eq!(expecting(|view| view % 2 == 0), 0);
    }
}
