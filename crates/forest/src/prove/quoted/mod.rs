//! Updates by quotes and movers. All of a subscriber's queries that come to one edge share a frame.
//!
//! [`step`] decides how far they can take each stream, [`choice`] whether they should, [`frame`] writes a frame, and [`pieces`] keeps each lane's bytes for
//! the next subscriber. What they cannot prove is left due, for the directory. See `journal/quoted-bundles.md`.

mod choice;
mod frame;
mod pieces;
mod step;

use smallvec::SmallVec;
use tickproof_core::proof::pass::Pass;

use self::frame::Frame;
use self::pieces::Pieces;
pub(super) use self::step::Holding;
use super::ahead::MAX_LANES;
use super::held::Held;
use super::tree::Walk;
use super::{Prover, Stream};
use crate::{Quotes, View};

/// More streams than most subscribers have.
const USUAL_STREAMS: usize = 8;

/// A prover's scratch space.
#[derive(Default)]
pub(super) struct Scratch {
    frame: Frame,
    pieces: Pieces,
    tail: Vec<u8>,
}

impl Scratch {
    /// For the lanes of some streams that hold quotes, fetches the foot of the path, and the piece or what it is made from.
    #[inline]
    pub fn fetch(&self, view: &View, streams: &[&Stream]) {
        let Some(quotes) = view.quotes(view.end().0) else { return };
        let held = streams.iter().filter(|stream| stream.holding == Holding::Totals);
        let held = held.filter_map(|stream| Some((stream.lanes.known(), view.held_quotes(stream.known)?)));
        let held = SmallVec::<[_; 8 * USUAL_STREAMS]>::from_iter(held);
        let each = |visit: &mut dyn FnMut(u32, u16, &Quotes)| {
            for (lanes, earlier) in &held {
                let age = (quotes.edge() - earlier.edge()) as u16;
                lanes.iter().take(MAX_LANES).for_each(|(lane, _)| visit(*lane, age, earlier));
            }
        };
        each(&mut |lane, age, earlier| {
            self.pieces.fetch(view, quotes, lane, age);
            quotes.slot(lane).inspect(|slot| quotes.fetch_path(*slot));
            [quotes, earlier].iter().for_each(|quotes| quotes.sheet.fetch_row(lane));
        });
        each(&mut |lane, age, earlier| {
            if !self.pieces.has(view, quotes, lane, age) {
                quotes.sheet.fetch_numbers(lane, true);
                earlier.sheet.fetch_numbers(lane, false);
            }
        });
    }
}

impl Prover {
    /// Appends frames that advance the due streams as far as quotes and movers can, until `out` is about `full_at` long.
    /// Returns how many updates they have.
    #[inline]
    pub(super) fn put_quoted(
        &mut self,
        view: &View,
        streams: &mut [(u32, &mut Stream)],
        full_at: usize,
        out: &mut Vec<u8>,
    ) -> u32 {
        let steps = streams.iter_mut().map(|(_, stream)| stream.quoted_step(view));
        let (mut steps, mut updates) = (SmallVec::<[_; USUAL_STREAMS]>::from_iter(steps), 0);
        choice::leave_to_directory(view, streams, &mut steps);
        while let Some(quotes) = steps.iter().flatten().map(|step| step.quotes).min_by_key(|it| it.edge())
            && (updates == 0 || out.len() < full_at)
        {
            self.quoting.frame.clear();
            for ((id, stream), next) in streams.iter_mut().zip(&mut steps) {
                let Some(step) = next.take_if(|step| step.quotes.edge() == quotes.edge()) else { continue };
                if self.put_tail(view, stream, quotes.edge()) {
                    let Scratch { frame, tail, .. } = &mut self.quoting;
                    frame.add(view, *id, stream, &step, tail);
                    stream.take_step(step);
                    (*next, updates) = (stream.quoted_step(view), updates + 1);
                    if frame.is_full(full_at.saturating_sub(out.len())) {
                        break;
                    }
                }
            }
            self.quoting.frame.put(view, quotes, &mut self.quoting.pieces, out);
        }
        updates
    }

    /// Works out what leaves a stream's window up to the edge `to`. If that fails, the directory will say why.
    #[inline]
    fn put_tail(&mut self, view: &View, stream: &mut Stream, to: u64) -> bool {
        let Stream { plan, schedule, known, lanes, held, .. } = stream;
        self.quoting.tail.clear();
        let Some(leaving) = Pass::leaving(plan, *schedule, *known, to) else { return true };
        let mut walk =
            Walk::new(view, leaving, &mut self.quoting.tail, &mut self.buffer, self.waiter.as_ref());
        (walk.full_at, walk.packs) = (self.room.update_bytes, true);
        let horizons = schedule.horizon(*known)..schedule.horizon(to);
        let split = held.split(&mut walk, lanes, schedule.first, horizons, &mut self.splitting);
        split.inspect_err(|_| *held = Held::default()).is_ok()
    }
}
