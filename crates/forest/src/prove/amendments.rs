//! Proves the logs of amendments, and the lanes that patch a board. `docs/protocol.md` has the rules.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tickproof_core::Symbol;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::proof::amending::MAX_SHOWN;
use tickproof_core::proof::log::Log;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::schedule::Schedule;

use super::bundle::put_paths;
use super::held::Held;
use super::lanes::Lanes;
use super::tree::{Walk, Walked};
use super::{Prover, Stream};
use crate::directory::Paths;
use crate::notice::{Notice, Part};
use crate::{Unavailable, Unproven, View};

/// Writes a log that shows no notice.
pub(super) fn put_closed(log: Log, out: &mut Vec<u8>) {
    out.put_varint(log.edge);
    if log.edge > 0 {
        log.digest.encode(out);
    }
}

impl Walk<'_> {
    /// Writes the log of a lane that the query wants, and takes on the lane's holes.
    #[cold]
    pub fn open_log(&mut self, lane: u32, log: Log) -> Walked {
        let amending = self.pass.amending();
        let notices = self.view.notices(lane, log, amending.since())?;
        put_closed(notices.first().map_or(log, |oldest| oldest.before), self.out);
        self.out.put_varint(notices.len() as u64);
        for notice in &notices {
            let Range { start, end } = notice.epochs;
            [notice.edge, start, end].into_iter().for_each(|number| self.out.put_varint(number));
            match amending.opens(notice.edge, &notice.epochs) {
                [false, false, false] => notice.digest.encode(self.out),
                opened => {
                    notice.parts.iter().zip(opened).for_each(|(part, opens)| self.put_part(part, opens))
                }
            }
            self.shown += 1;
            if self.shown > MAX_SHOWN {
                return Err(Unproven::TooManyBytes);
            }
        }
        if self.pass.plan.has_holes() {
            let amended = notices
                .iter()
                .filter(|notice| amending.may_net(notice.edge, &notice.epochs))
                .flat_map(|notice| notice.by_epoch.keys().map(move |at| (notice, *at)));
            let netted =
                amended.filter(|(it, at)| amending.nets(it.edge, it.within(*at..at + 1)).next().is_some());
            self.holes = Vec::from_iter(netted.map(|(_, epoch)| epoch)).into();
        }
        Ok(())
    }

    fn put_part(&mut self, part: &Part, is_opened: bool) {
        if !is_opened {
            return part.digest.encode(self.out);
        }
        self.out.put_blob(&part.bytes);
        self.shown += part.rows;
        // Each piece of a first window repeats the log, so it brings as much again.
        self.lane_bytes = self.lane_bytes.saturating_add(part.bytes.len());
    }
}

impl Stream {
    /// The logs of its symbols, or else of its markets, that have a notice after the edge `since`. Its lanes must have
    /// been resolved.
    pub(super) fn logs_after<'a>(&'a self, view: &'a View, since: u64) -> impl Iterator<Item = (u32, Log)> {
        self.lanes
            .wanted()
            .filter_map(move |lane| Some((lane, view.state.directory.logs.after(since, lane)?)))
    }

    /// The edge of the next notice that disturbs its window.
    #[inline]
    pub(super) fn disturbance(&self, view: &View) -> Result<Option<u64>, Unavailable> {
        let (Self { plan, schedule, known, .. }, mut next) = (self, None);
        if view.state.directory.logs.edge <= *known || !plan.has_holes() || *known < schedule.first {
            return Ok(None);
        }
        let amending = Pass::entering(plan, *schedule, *known, view.state.end).amending();
        for (lane, log) in self.logs_after(view, *known) {
            let notices = view.notices(lane, log, *known)?;
            let found = notices
                .iter()
                .find(|notice| amending.is_disturbed(notice.edge, &notice.epochs, &notice.amendments));
            next = found.map(|notice| notice.edge).into_iter().chain(next).min();
        }
        Ok(next)
    }

    /// The bytes of the notices that it is yet to be shown, unless they are on disk.
    #[cold]
    pub(super) fn record_bytes(&self, view: &View) -> u64 {
        let pass = Pass::entering(&self.plan, self.schedule, self.known, view.state.end);
        let notices =
            self.logs_after(view, self.known).flat_map(|(lane, log)| view.notices(lane, log, self.known));
        let bytes = |notice: Arc<Notice>| {
            let parts = notice.parts.iter().zip(pass.amending().opens(notice.edge, &notice.epochs));
            parts.filter(|(_, is_opened)| *is_opened).map(|(part, _)| part.bytes.len() as u64).sum::<u64>()
        };
        notices.flatten().map(bytes).sum()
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
        for (lane, log) in stream.logs_after(view, patched_from).filter(|_| stream.plan.nets && !is_disturbed)
        {
            for notice in view.notices(lane, log, patched_from)? {
                let amending = pass.amending().recalling(patched_from);
                let netted =
                    notice.by_symbol.iter().filter(|(_, epochs)| amending.may_net(notice.edge, epochs));
                names.extend(netted.map(|(name, _)| name.clone()));
            }
        }
        let plan = (!names.is_empty()).then(|| stream.plan.of_lanes(names.into_iter().collect()));

        let mut walk = Walk::new(view, pass, &mut self.proofs, &mut self.buffer);
        // The rest of the frame is for the last paths.
        walk.full_at = start + self.room.frame_bytes / 32 * 31;
        if view.state.directory.logs.edge > pass.amending().since() {
            open_with_paths(&stream.lanes, &mut walk)?;
        }
        let Some(plan) = &plan else { return Ok(()) };
        let mut lanes = Lanes::default();
        lanes.resolve(&view.state, plan);
        walk.pass = Pass::entering(plan, schedule, from, to);
        open_with_paths(&lanes, &mut walk)?;
        let Some(leaving) = Pass::leaving(plan, schedule, from, to) else { return Ok(()) };
        walk.pass = leaving;
        let horizons = schedule.horizon(from)..schedule.horizon(to);
        Held::default().split(&mut walk, &lanes, schedule.first, horizons, &mut self.pending)
    }
}

/// Writes lanes that build on nothing, and their paths to the newest head.
fn open_with_paths(lanes: &Lanes, walk: &mut Walk<'_>) -> Walked {
    let (view, mut places) = (walk.view, Vec::new());
    let newest = view.moments.newest().expect("tables have been proven against it");
    lanes.open(walk, newest, false, &mut places)?;
    let mut wanted = Vec::from_iter(places.into_iter().zip((0..).map(Some)));
    wanted.sort_unstable();
    let mut paths = Paths::new(walk.out);
    put_paths(view, newest, None, &wanted, &mut paths);
    paths.finish();
    walk.check_size()
}
