//! Writes the logs of amendments that one walk shows. The core's README has the rules.

mod lasts;

use std::ops::Range;

use rustc_hash::FxHashMap;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::proof::amending::Amending;
use tickproof_core::proof::log::Log;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::work::{self, BAR_NODES, NODE_BYTES, NOTICE_NODES, RECORD_NODES};

use super::Room;
use super::lanes::Lanes;
use super::tree::{Walk, Walked};
use crate::Unproven;
use crate::moment::Moment;
use crate::notice::Notice;
use crate::notices::Listed;

/// About what a lane takes in a piece of logs, without its notices.
const PIECE_LANE_BYTES: usize = 128;

/// The logs that a walk is to show.
#[derive(Default)]
pub(super) struct ShownLogs {
    by_lane: FxHashMap<u32, ShownLog>,
    /// By lane, the edge that the walk [looks back to](tickproof_core::proof::pass::Pass::recalling_from).
    recalled: FxHashMap<u32, u64>,
    bytes: usize,
    /// What they count as towards a verifier's limit of work.
    nodes: usize,
}

#[derive(Default)]
struct ShownLog {
    /// The log without these notices.
    before: Log,
    /// The notices as a proof shows them, newest first, and where each starts.
    bytes: Vec<u8>,
    starts: Vec<u32>,
    holes: Vec<u64>,
    /// If the subscriber holds some of its notices, how many of those shown are newer.
    newer_than_held: Option<usize>,
    /// The bytes of those that it must read again, to net them.
    held_bytes: usize,
}

impl ShownLogs {
    /// The same as [`Self::add`] for a notice that the subscriber holds in a stretch that starts at edge `from`.
    fn pass_over(&mut self, listed: &Listed<'_>, amending: Amending<'_>, has_holes: bool, from: u64) {
        let log = self.by_lane.entry(listed.lane).or_default();
        log.newer_than_held = Some(log.starts.len());
        log.before = if amending.since() < from { listed.before } else { Log::default() };
        // The first test spares decoding the notices that come too late to be netted.
        if has_holes
            && amending.may_net(listed.edge, &(0..u64::MAX))
            && amending.may_net(listed.edge, &listed.closed().0)
        {
            let notice = listed.open();
            log.held_bytes += notice.parts.iter().map(|part| part.bytes.len()).sum::<usize>();
            log.holes.extend(holes_in(&notice, notice.epochs.clone(), amending));
        }
    }

    /// Adds a notice that is older than the others of its lane.
    fn add(&mut self, listed: &Listed<'_>, amending: Amending<'_>, has_holes: bool) {
        let (log, (epochs, digest)) = (self.by_lane.entry(listed.lane).or_default(), listed.closed());
        let (start, opened) = (log.bytes.len(), amending.opens(listed.edge, epochs));
        log.before = listed.before;
        log.starts.push(start as u32);
        [listed.edge, epochs.start, epochs.end].into_iter().for_each(|number| log.bytes.put_varint(number));
        if opened.contains(&true) {
            let notice = listed.open();
            for ((part, is_opened), row_nodes) in
                notice.parts.iter().zip(opened).zip([0, BAR_NODES, RECORD_NODES])
            {
                if is_opened {
                    log.bytes.put_blob(&part.bytes);
                    self.nodes += part.rows * row_nodes;
                } else {
                    part.digest.encode(&mut log.bytes);
                }
            }
            if has_holes && amending.may_net(listed.edge, epochs) {
                log.holes.extend(holes_in(&notice, epochs.clone(), amending));
            }
        } else {
            digest.encode(&mut log.bytes);
        }
        self.nodes += NOTICE_NODES;
        self.bytes += log.bytes.len() - start;
    }
}

/// Those of `epochs` in which a notice has a netted amendment.
pub(super) fn holes_in(
    notice: &Notice,
    epochs: Range<u64>,
    amending: Amending<'_>,
) -> impl Iterator<Item = u64> {
    let amended = notice.by_epoch.range(epochs).map(|(epoch, _)| *epoch);
    amended.filter(move |at| amending.nets(notice.edge, notice.within(*at..at + 1)).next().is_some())
}

/// Writes a log that shows no notice.
pub(super) fn put_closed(log: Log, out: &mut Vec<u8>) {
    out.put_varint(log.edge);
    if log.edge > 0 {
        log.digest.encode(out);
    }
}

impl Walk<'_> {
    /// Call before it opens `lanes` as they are `at` a moment. This reads their logs, and leaves their trees only the room
    /// that a verifier's limit of work has beside those. A walk that cannot be cut gets the benefit of the doubt.
    #[inline]
    pub fn prepare(&mut self, lanes: &Lanes, at: &Moment, room: &Room, can_be_cut: bool) -> Walked {
        let count = lanes.count(&self.view.state, self.pass.scope);
        let most_nodes = work::most_nodes(count);
        self.logs = ShownLogs::default();
        self.pass = self.pass.recalling_from(None);
        if at.directory.logs.edge > if self.pass.nets_lasts() { 0 } else { self.pass.amending().since() } {
            // The last quarter is for the trees, without which no piece would get anywhere.
            let [bytes, nodes] = [room.frame_bytes, most_nodes].map(|most| most / 4 * 3);
            let usual_bytes = if self.pass.amending().is_piece { bytes } else { bytes.min(room.log_bytes) };
            self.read_logs(lanes, at, [usual_bytes, bytes, nodes])?;
        }
        let is_crowded = self.logs.nodes > work::most_nodes(0) / 2;
        if is_crowded || can_be_cut && work::most_bytes(count).is_some() {
            let readable = self.logs.bytes + (most_nodes - self.logs.nodes) * NODE_BYTES;
            self.full_at = self.full_at.min(self.out.len() + readable);
        }
        Ok(())
    }

    #[cold]
    fn read_logs(
        &mut self,
        lanes: &Lanes,
        at: &Moment,
        [usual_bytes, all_bytes, most_nodes]: [usize; 3],
    ) -> Walked {
        let (view, pass, mut logs) = (self.view, self.pass, Vec::new());
        for (lane, _) in lanes.each(&view.state, pass.scope).filter(|(_, is_wanted)| *is_wanted) {
            let Some(log) = at.directory.logs.after(0, lane) else { continue };
            let recalled = pass.nets_lasts().then(|| self.page_of_last(lane, log)).transpose()?;
            self.logs.recalled.extend(recalled.map(|edge| (lane, edge)));
            logs.push((lane, log, pass.recalling_from(recalled).amending().since()));
        }
        view.each_notice(logs, |listed| {
            let amending = pass.recalling_from(self.logs.recalled.get(&listed.lane).copied()).amending();
            // No piece brings a notice that only a last price needs.
            let most_bytes = if listed.edge > pass.amending().since() { usual_bytes } else { all_bytes };
            let has_holes = self.pass.plan.has_holes() && !amending.is_piece;
            match self.stretch.filter(|held| held.has(listed.edge)) {
                Some(held) => self.logs.pass_over(&listed, amending, has_holes, held.from),
                None => self.logs.add(&listed, amending, has_holes),
            }
            if self.logs.bytes > most_bytes || self.logs.nodes > most_nodes {
                Err(Unproven::TooManyAmendments)
            } else if self.out.len() + self.logs.bytes > self.full_at {
                Err(Unproven::TooManyBytes)
            } else {
                self.check_size()
            }
        })
    }

    /// For the walk of a piece, the edge after which the notices are about enough. They go back at least one page further
    /// than those that are held.
    pub fn start_of_piece(&self, lanes: &Lanes, room: &Room) -> Result<u64, Unproven> {
        let (state, amending, mut logs) = (&self.view.state, self.pass.amending(), ShownLogs::default());
        // Each piece repeats the lanes, so it brings as much again.
        let lane_bytes = lanes.count(state, self.pass.scope) * PIECE_LANE_BYTES;
        let most_bytes = room.piece_bytes.max(lane_bytes).min(room.frame_bytes / 8);
        let wanted = lanes.each(state, self.pass.scope).filter(|(_, is_wanted)| *is_wanted);
        let wanted = wanted.map(|(lane, _)| (lane, state.directory.logs.of(lane), amending.since()));
        let mut oldest = None;
        let read = self.view.each_notice(wanted, |listed| {
            if self.stretch.is_none_or(|held| listed.edge <= held.from) {
                let is_full = logs.bytes > most_bytes || logs.nodes > work::most_nodes(0) / 4;
                if oldest.replace(listed.edge) != Some(listed.edge) && is_full {
                    return Err(Unproven::TooManyAmendments);
                }
                logs.add(&listed, amending, false);
            }
            self.check_size()
        });
        match (read, oldest) {
            (Err(Unproven::TooManyAmendments), Some(edge)) => Ok(edge),
            (read, _) => read.map(|()| amending.since()),
        }
    }

    /// Writes the log of a lane that the query wants, and takes on the lane's holes.
    #[cold]
    pub fn open_log(&mut self, lane: u32, log: Log) {
        let shown =
            self.logs.by_lane.remove(&lane).unwrap_or(ShownLog { before: log, ..ShownLog::default() });
        if let Some(&edge) = self.logs.recalled.get(&lane) {
            self.out.put_varint((self.pass.epochs().start - edge) / PAGE_EPOCHS);
            self.pass = self.pass.recalling_from(Some(edge));
        }
        put_closed(shown.before, self.out);
        let mut end = shown.bytes.len();
        let mut put_notices = |starts: &[u32], out: &mut Vec<u8>| {
            out.put_varint(starts.len() as u64);
            for start in starts.iter().rev().map(|start| *start as usize) {
                out.extend_from_slice(&shown.bytes[start..std::mem::replace(&mut end, start)]);
            }
        };
        let (newer, older) = shown.starts.split_at(shown.newer_than_held.unwrap_or(0));
        put_notices(older, self.out);
        self.out.extend(self.stretch.map(|_| u8::from(shown.newer_than_held.is_some())));
        if shown.newer_than_held.is_some() {
            put_notices(newer, self.out);
        }
        // Each piece of a first window repeats or rereads the log, so it brings as much again.
        self.lane_bytes = self.lane_bytes.saturating_add(shown.bytes.len() + shown.held_bytes);
        self.holes = shown.holes.into();
    }
}
