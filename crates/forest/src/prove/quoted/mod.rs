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
    /// The lanes that are being fetched, and the ages of their totals.
    coming: Vec<(u32, u16)>,
}

impl Scratch {
    /// For the lanes of some streams that hold quotes, fetches the piece, or else what it is made from and the foot of the
    /// path. Whoever has made the piece has read that path.
    #[inline]
    pub fn fetch(&mut self, view: &View, streams: &[&Stream]) {
        let (Some(quotes), Self { pieces, coming, .. }) = (view.quotes(view.end().0), self) else { return };
        coming.clear();
        for stream in streams.iter().filter(|stream| stream.holding == Holding::Totals) {
            let Ok(age) = u16::try_from(quotes.edge() - stream.known) else { continue };
            coming.extend(stream.lanes.known().iter().take(MAX_LANES).map(|(lane, _)| (*lane, age)));
        }
        coming.iter().for_each(|&(lane, age)| pieces.fetch(view, quotes, lane, age));
        coming.retain(|&(lane, age)| !pieces.has(view, quotes, lane, age));
        let each = |visit: &mut dyn FnMut(u32, &Quotes)| {
            for lanes in coming.chunk_by(|(_, one), (_, other)| one == other) {
                let earlier = view.held_quotes(quotes.edge() - u64::from(lanes[0].1));
                earlier.inspect(|earlier| lanes.iter().for_each(|(lane, _)| visit(*lane, earlier)));
            }
        };
        each(&mut |lane, earlier| [quotes, earlier].iter().for_each(|quotes| quotes.sheet.fetch_row(lane)));
        each(&mut |lane, earlier| {
            quotes.sheet.fetch_numbers(lane, true);
            earlier.sheet.fetch_numbers(lane, false);
            quotes.slot(lane).inspect(|slot| quotes.fetch_path(*slot));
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
