//! Finds the amendments that disturb a window, and proves the lanes that patch a board. The core's README has the rules.

use std::collections::BTreeSet;
use std::ops::Range;

use tickproof_core::Symbol;
use tickproof_core::proof::log::Log;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::schedule::Schedule;

use super::bundle::put_paths;
use super::held::Held;
use super::lanes::Lanes;
use super::tree::{Walk, Walked};
use super::{Prover, Room, Stream};
use crate::directory::Paths;
use crate::notices::Listed;
use crate::{Unavailable, View};

impl Stream {
    /// The logs of its symbols, or else of its markets, that have a notice after the edge `since`. Its lanes must have
    /// been resolved.
    pub(super) fn logs_after<'a>(&'a self, view: &'a View, since: u64) -> impl Iterator<Item = (u32, Log)> {
        self.lanes
            .wanted(&view.state, &self.plan)
            .filter_map(move |lane| Some((lane, view.state.directory.logs.after(since, lane)?)))
    }

    /// Visits the notices of those logs.
    fn each_notice(
        &self,
        view: &View,
        since: u64,
        mut visit: impl FnMut(Listed<'_>),
    ) -> Result<(), Unavailable> {
        view.each_notice(self.logs_after(view, since).map(|(lane, log)| (lane, log, since)), |listed| {
            visit(listed);
            Ok(())
        })
    }

    /// The edge of the next notice that disturbs its window.
    #[inline]
    pub(super) fn disturbance(&self, view: &View) -> Result<Option<u64>, Unavailable> {
        let (Self { plan, schedule, known, .. }, mut next) = (self, None);
        if view.state.directory.logs.edge <= *known || !plan.has_holes() || *known < schedule.first {
            return Ok(None);
        }
        let amending = Pass::entering(plan, *schedule, *known, view.state.end).amending();
        self.each_notice(view, *known, |listed| {
            let (edge, (epochs, _)) = (listed.edge, listed.closed());
            // Without a filter, no record need be read.
            if amending.may_disturb(edge, epochs)
                && (plan.uses_bars || amending.is_disturbed(edge, epochs, &listed.open().amendments))
            {
                next = Some(edge);
            }
        })?;
        Ok(next)
    }

    /// The bytes of the notices that it is yet to be shown, unless they are on disk.
    #[cold]
    pub(super) fn record_bytes(&self, view: &View) -> u64 {
        let pass = Pass::entering(&self.plan, self.schedule, self.known, view.state.end);
        let mut bytes = 0;
        _ = self.each_notice(view, self.known, |listed| {
            let notice = listed.open();
            let parts = notice.parts.iter().zip(pass.amending().opens(notice.edge, &notice.epochs));
            bytes += parts
                .filter(|(_, is_opened)| *is_opened)
                .map(|(part, _)| part.bytes.len() as u64)
                .sum::<u64>();
        });
        bytes
    }
}

impl Prover {
    /// Writes what follows the tables in a board's update of these `epochs`, which began at `start` in the proofs. One
    /// that `is_disturbed` ends with the logs that show it.
    pub(super) fn patch_board(
        &mut self,
        view: &View,
        (stream, schedule): (&Stream, Schedule),
        Range { start: from, end: to }: Range<u64>,
        start: usize,
        is_disturbed: bool,
    ) -> Walked {
        let pass = Pass::entering(&stream.plan, schedule, from, to).of_market_logs();
        let (patched_from, mut names) = (pass.amending().patched_from(), BTreeSet::<Symbol>::new());
        if stream.plan.nets && !is_disturbed {
            let amending = pass.amending().recalling(patched_from);
            stream.each_notice(view, patched_from, |listed| {
                if amending.may_net(listed.edge, &listed.closed().0) {
                    let notice = listed.open();
                    let netted =
                        notice.by_symbol.iter().filter(|(_, epochs)| amending.may_net(notice.edge, epochs));
                    names.extend(netted.map(|(name, _)| name.clone()));
                }
            })?;
        }
        let plan = (!names.is_empty()).then(|| stream.plan.of_lanes(names.into_iter().collect()));

        let mut walk = Walk::new(view, pass, &mut self.proofs, &mut self.buffer, self.waiter.as_ref());
        walk.stretch = stream.stretch_under(view, view.state.end);
        // The rest of the frame is for the last paths.
        walk.full_at = start + self.room.frame_bytes / 32 * 31;
        if view.state.directory.logs.edge > pass.amending().since() {
            open_with_paths(&stream.lanes, &mut walk, &self.room)?;
        }
        let Some(plan) = &plan else { return Ok(()) };
        let mut lanes = Lanes::default();
        lanes.resolve(&view.state, plan);
        walk.pass = Pass::entering(plan, schedule, from, to);
        open_with_paths(&lanes, &mut walk, &self.room)?;
        let Some(leaving) = Pass::leaving(plan, schedule, from, to) else { return Ok(()) };
        walk.pass = leaving;
        let horizons = schedule.horizon(from)..schedule.horizon(to);
        Held::default().split(&mut walk, &lanes, schedule.first, horizons, &mut self.splitting)
    }
}

/// Writes lanes that build on nothing, and their paths to the newest head.
pub(super) fn open_with_paths(lanes: &Lanes, walk: &mut Walk<'_>, room: &Room) -> Walked {
    let (view, mut places) = (walk.view, Vec::new());
    let newest = view.moments.newest().expect("something is due");
    let full_at = walk.full_at;
    walk.prepare(lanes, newest, room, false)?;
    lanes.open(walk, newest, false, &mut places)?;
    walk.check_size()?;
    walk.full_at = full_at;
    let mut wanted = Vec::from_iter(places.into_iter().zip((0..).map(Some)));
    wanted.sort_unstable();
    let mut paths = Paths::new(walk.out);
    put_paths(view, newest, None, &wanted, &mut paths);
    paths.finish();
    walk.check_size()
}
