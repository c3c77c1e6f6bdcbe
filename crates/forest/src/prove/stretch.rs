//! Sends ahead, in pieces, the logs of amendments that no update holds. See `journal/logs-in-pieces.md`.

use tickproof_core::codec::Encoded;
use tickproof_core::evidence::Method;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::stretch::{Basis, MAX_SERVED_EPOCHS, Stretch};

use super::amendments::open_with_paths;
use super::tree::Walk;
use super::{Proven, Prover, Stream};
use crate::{Unproven, View};

impl Stream {
    /// See [`Cursor::stretch`](tickproof_core::Cursor::stretch).
    #[inline]
    pub(super) fn held_stretch(&self) -> Option<Stretch> {
        self.stretch.as_deref().copied().filter(|stretch| stretch.serves(&self.schedule, self.known))
    }

    /// The same if an update can build on it, under a signature of the view's history that ends at edge `end`.
    #[inline]
    pub(super) fn stretch_under(&self, view: &View, end: u64) -> Option<Stretch> {
        self.held_stretch().filter(|stretch| stretch.to <= end && !stretch.precedes(&view.state.stint()))
    }

    /// The same as if its subscriber held the notices after edge `end`, where it is to stop. Those come once, and so are no
    /// part of a sample of what a query takes for each epoch or symbol.
    pub fn without_notices_after(self, end: u64, view: &View) -> Self {
        let stretch = Stretch { from: end, to: view.state.end, until: end };
        Self { stretch: (view.state.directory.logs.edge > end).then(|| Box::new(stretch)), ..self }
    }

    /// Writes what an update starts with: its route, and any stretch that it builds on.
    #[inline]
    pub(super) fn put_basis(&self, stretch: Option<Stretch>, out: &mut Vec<u8>) {
        Basis { by_board: self.route.by_board(), stretch }.put(out);
    }
}

impl Prover {
    /// Makes the update that `prove` does, or else the next piece of the logs that are too long for that.
    #[inline]
    pub(super) fn after_pieces(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        prove: impl FnOnce(&mut Self, &mut Stream) -> Result<bool, Unproven>,
    ) -> Result<bool, Unproven> {
        let usual_floor = |Stream { plan, schedule, known, .. }: &Stream| {
            Pass::entering(plan, *schedule, *known, schedule.next_end(*known)).amending().since()
        };
        let held = stream.stretch_under(view, view.state.end);
        if held.is_none_or(|held| held.from <= usual_floor(stream)) {
            match self.after_stints(view, stream, prove) {
                Err(Unproven::TooManyAmendments) => {}
                proven => return proven,
            }
        }
        // A bundle puts its updates in the order of their anchors, which a piece would upset.
        if self.updates.last().is_some_and(|last| last.id == id) {
            return Ok(false);
        }
        let floors = [usual_floor(stream), Stretch::floor(&stream.plan, stream.schedule, stream.known)];
        let (start, mut base) = (self.proofs.len(), held);
        loop {
            let floor = floors.into_iter().find(|floor| *floor < base.map_or(view.state.end, |it| it.from));
            let proven = floor.map_or(Err(Unproven::TooManyAmendments), |floor| {
                self.prove_piece(view, stream, id, base, floor)
            });
            if proven != Ok(true) {
                self.proofs.truncate(start);
            }
            let may_replace =
                base.take().is_some_and(|it| it.is_replaceable(&view.state.stint(), view.state.end));
            if proven != Err(Unproven::TooManyAmendments) || !may_replace {
                return proven;
            }
        }
    }

    /// Proves a piece that takes any `base` towards the edge `floor`. The exchange must have caught up after its last stop.
    #[cold]
    fn prove_piece(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        base: Option<Stretch>,
        floor: u64,
    ) -> Result<bool, Unproven> {
        stream.lanes.resolve(&view.state, &stream.plan);
        let (&Stream { ref plan, ref lanes, schedule, known, stop, .. }, end) = (&*stream, view.state.end);
        let (next, start) = (schedule.next_end(known), self.proofs.len());
        let last = schedule.last_end(stop.min(end).min(next + MAX_SERVED_EPOCHS)).unwrap_or(next).max(next);
        let mut new = Stretch { from: floor, to: end, until: base.map_or(last, |base| base.until) };
        if end < new.until || new.precedes(&view.state.stint()) {
            return Ok(false);
        }
        for pass in Pass::of_piece(plan, schedule, &new) {
            let mut walk = Walk::new(view, pass, &mut self.proofs, &mut self.buffer, self.waiter.as_ref());
            walk.stretch = base;
            new.from = new.from.max(walk.start_of_piece(lanes, &self.room)?);
        }
        stream.put_basis(base, &mut self.proofs);
        new.encode(&mut self.proofs);
        for pass in Pass::of_piece(plan, schedule, &new) {
            let mut walk = Walk::new(view, pass, &mut self.proofs, &mut self.buffer, self.waiter.as_ref());
            (walk.stretch, walk.full_at) = (base, start + self.room.frame_bytes / 32 * 31);
            open_with_paths(lanes, &mut walk, &self.room)?;
        }
        self.updates.push(Proven::with_paths(id, Method::Trees, known..known, end, start..self.proofs.len()));
        stream.stretch = Some(Box::new(new));
        Ok(true)
    }
}
