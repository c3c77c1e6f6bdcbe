//! Writes the logs of amendments that one walk shows. `docs/protocol.md` has the rules.

use std::ops::Range;

use rustc_hash::FxHashMap;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::proof::amending::Amending;
use tickproof_core::proof::log::Log;
use tickproof_core::proof::work::{self, BAR_NODES, NODE_BYTES, NOTICE_NODES, RECORD_NODES};

use super::Room;
use super::lanes::Lanes;
use super::tree::{Walk, Walked};
use crate::Unproven;
use crate::moment::Moment;
use crate::notice::Notice;
use crate::notices::Listed;

/// The logs that a walk is to show.
#[derive(Default)]
pub(super) struct ShownLogs {
    by_lane: FxHashMap<u32, ShownLog>,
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
}

impl ShownLogs {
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
        if at.directory.logs.edge > 0 && at.directory.logs.edge > self.pass.amending().since() {
            // The last quarter is for the trees, without which no piece would get anywhere.
            self.read_logs(lanes, at, [room.frame_bytes, most_nodes].map(|most| most / 4 * 3))?;
        }
        let is_crowded = self.logs.nodes > work::most_nodes(0) / 2;
        if is_crowded || can_be_cut && work::most_bytes(count).is_some() {
            let readable = self.logs.bytes + (most_nodes - self.logs.nodes) * NODE_BYTES;
            self.full_at = self.full_at.min(self.out.len() + readable);
        }
        Ok(())
    }

    #[cold]
    fn read_logs(&mut self, lanes: &Lanes, at: &Moment, [most_bytes, most_nodes]: [usize; 2]) -> Walked {
        let (view, amending) = (self.view, self.pass.amending());
        let wanted = lanes.each(&view.state, self.pass.scope).filter(|(_, is_wanted)| *is_wanted);
        view.each_notice(
            wanted.map(|(lane, _)| (lane, at.directory.logs.of(lane), amending.since())),
            |listed| {
                self.logs.add(&listed, amending, self.pass.plan.has_holes());
                if self.logs.bytes > most_bytes || self.logs.nodes > most_nodes {
                    Err(Unproven::TooManyAmendments)
                } else if self.out.len() + self.logs.bytes > self.full_at {
                    Err(Unproven::TooManyBytes)
                } else {
                    self.check_size()
                }
            },
        )
    }

    /// Writes the log of a lane that the query wants, and takes on the lane's holes.
    #[cold]
    pub fn open_log(&mut self, lane: u32, log: Log) {
        let shown =
            self.logs.by_lane.remove(&lane).unwrap_or(ShownLog { before: log, ..ShownLog::default() });
        put_closed(shown.before, self.out);
        self.out.put_varint(shown.starts.len() as u64);
        let mut end = shown.bytes.len();
        for start in shown.starts.into_iter().rev().map(|start| start as usize) {
            self.out.extend_from_slice(&shown.bytes[start..std::mem::replace(&mut end, start)]);
        }
        // Each piece of a first window repeats the log, so it brings as much again.
        self.lane_bytes = self.lane_bytes.saturating_add(shown.bytes.len());
        self.holes = shown.holes.into();
    }
}
