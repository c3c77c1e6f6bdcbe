//! Sends what is due: quick updates at once and in one write, and the rest a piece at a time from the backlog.

use std::time::{Duration, Instant};

use tickproof_core::Epoch;
use tickproof_core::wire::{DatagramTag, Refusal, Reply};
use tickproof_forest::Unavailable;

use super::query::Served;
use super::{Connection, End, refuse};
use crate::admission::{Class, Declined};
use crate::backlog::{Failure, Job, Piece, advance};
use crate::metrics::Count;
use crate::worker::Context;

/// A connection's turn ends at this many bytes or after this long, and it queues again.
const TURN: (usize, Duration) = (256 * 1024, Duration::from_millis(2));
/// A write this long may still be on its way when the next epoch comes.
const LARGE_BYTES: usize = 32 * 1024;

impl Connection {
    /// Takes a turn in the worker's queue of due connections.
    #[inline]
    pub fn take_turn(&mut self, continuing: bool, cx: &mut Context) -> Result<(), End> {
        self.continues &= !continuing;
        self.serve(cx)
    }

    /// Reads what a turn will read. Done for many in a row, the cache misses overlap.
    #[inline]
    pub fn warm(&self) {
        if let Some(query) = self.queries.first() {
            std::hint::black_box((query.warm(), self.route.is_some(), self.link.is_blocked(), self.entered));
        }
    }

    /// Sends what is due, and arranges the next visit.
    ///
    /// While the socket is full nothing is proven, so a slow reader costs its cursors. It is served again
    /// when the socket has room.
    #[inline]
    pub fn serve(&mut self, cx: &mut Context) -> Result<(), End> {
        if self.link.is_blocked() || self.continues {
            return Ok(());
        }
        let end = cx.end();
        let unfinished = self.send_quick(end, cx);
        let (mut next, mut step) = (Epoch::MAX, u64::MAX);
        for query in &self.queries {
            (next, step) = (next.min(query.due()), step.min(query.stream.plan().step));
        }
        if unfinished {
            self.continues = true;
            cx.due.push_back((self.key.slot, true));
        }
        if next < end {
            self.submit_job(end, cx);
            // Those that wait for the backlog are visited when its piece comes.
            next = self.queries.iter().map(Served::due).filter(|due| *due >= end).min().unwrap_or(Epoch::MAX);
        }
        if next < Epoch::MAX {
            let mut linger = cx.linger_epochs;
            if self.path.is_resting() {
                linger = linger.max(cx.shared.config.epochs_in(self.path.rest()));
            }
            if step <= linger {
                // Connections take turns by slot, so that each epoch has an equal share of the packets.
                let period = linger + 1;
                next.0 += period - 1 - (next.0 + u64::from(self.key.slot)) % period;
            }
            self.enter_wheel(next, step <= linger, cx);
        }
        Ok(())
    }

    /// In their epoch, those that will have `waited` already go first. Then go those that share an address, together,
    /// and among them those that read the same trees.
    #[inline]
    pub(super) fn enter_wheel(&mut self, next: Epoch, waited: bool, cx: &mut Context) {
        let order = u32::from(!waited) << 31
            | u32::from(self.site >> 1) << 16
            | self.queries[0].stream.locality().min(u16::MAX.into());
        cx.wheel.enter(self.key.slot, order, next, &mut self.entered);
    }

    /// Tries the queries that lacked a file again.
    pub fn retry(&mut self, cx: &mut Context) -> Result<(), End> {
        self.queries.iter_mut().for_each(|query| query.lacks_file = false);
        self.serve(cx)
    }

    /// Proves and sends the quick updates. Says whether the turn ended before they did.
    #[inline]
    fn send_quick(&mut self, end: Epoch, cx: &mut Context) -> bool {
        let (mut start, mut reliable, mut unfinished) = (None, false, None);
        let (mut gone, mut clock) = (Vec::new(), cx.now);
        'queries: for index in 0..self.queries.len() {
            while self.queries[index].due() < end && self.queries[index].is_quick(end) {
                if start.is_none() {
                    self.put_delegation(cx);
                    start = Some(cx.out.len());
                    self.put_head(cx);
                } else if cx.out.len() >= TURN.0 || clock - cx.now >= TURN.1 {
                    unfinished = Some(index);
                    break 'queries;
                }
                let query = &mut self.queries[index];
                reliable |= std::mem::take(&mut query.reliable);
                if let Err(failure) = prove(query, &mut clock, cx) {
                    reliable = true;
                    gone.extend(
                        postpone(self.key.slot, query, failure, cx)
                            .err()
                            .map(|declined| (query.id, declined)),
                    );
                    break;
                }
            }
        }
        if let Some(start) = start {
            Self::put_lateness(self.path.send(), cx);
            cx.pacer.sent_bytes(cx.out.len(), true, cx.now);
            reliable |= cx.link.gauge.picks_scout(self.key, cx.now);
            // An unread request may say that this update is late. Sent by datagram, it would then count as
            // lost and be proven again, just when the relay is busiest.
            self.choose_route(reliable || start > 0 || self.queued, cx);
        }
        // The queries that missed their turn are first in the next.
        unfinished.inspect(|index| self.queries.rotate_left(*index));
        for (id, declined) in gone {
            self.forget(id, cx);
            refuse(Some(id), &declined, cx);
        }
        unfinished.is_some()
    }

    /// Turns `out` into a datagram if it may be one. Otherwise it is left for the connection.
    #[inline]
    fn choose_route(&mut self, reliable: bool, cx: &mut Context) {
        let Some(route) = &mut self.route else { return };
        let bytes = size_of::<DatagramTag>() + cx.out.len();
        if bytes >= LARGE_BYTES {
            route.follow_large_update();
        } else if !reliable
            && bytes <= route.max_bytes
            && let Some(address) = route.take()
        {
            cx.datagrams.push(address, &route.tag, &cx.out);
            cx.tally.add(Count::Datagrams, 1);
            cx.link.gauge.add_packets(1, 0);
            cx.tally.add(Count::Bytes, bytes as u64);
            cx.out.clear();
            for query in self.queries.iter_mut().filter(|query| query.just_proven) {
                // The next update may overtake this one by the connection, and be dropped for that.
                query.unconfirmed = query.unconfirmed.max(query.stream.cursor().known.next());
            }
        }
        self.queries.iter_mut().for_each(|query| query.just_proven = false);
    }

    /// Hands the most urgent query that is due and not quick to the backlog, unless one is there.
    fn submit_job(&mut self, end: Epoch, cx: &mut Context) {
        if self.cold.job.is_some() {
            return;
        }
        let slow = self.queries.iter_mut().filter(|query| query.due() < end && !query.is_quick(end));
        if let Some(query) = slow.min_by_key(|query| (query.class(end), query.due())) {
            let (id, class, weigh) = (query.id, query.class(end), std::mem::take(&mut query.unweighed));
            let job = Job { key: self.key, id, class, stream: query.stream.clone(), weigh };
            query.away = true;
            self.cold.job = Some(cx.shared.backlog.submit(job, self.cold.cost, cx.now));
        }
    }

    /// Sends a piece from the backlog, and whatever else is due after it.
    pub fn deliver(&mut self, piece: Piece, cx: &mut Context) -> Result<(), End> {
        let Piece { job, head, update, cost, .. } = piece;
        self.cold.job = None;
        self.cold.cost += cost;
        let head = head.filter(|(delegation, _)| cx.is_current(delegation));
        if let Some(query) = self.queries.iter_mut().find(|query| query.id == job.id && query.away) {
            query.away = false;
            let outcome = match (update, head) {
                (Err(failure), _) => postpone(self.key.slot, query, failure, cx),
                // Try again: the key changed meanwhile, and a subscriber that has seen the new one rejects
                // the old. Or the backlog had not been given this worker's view yet.
                (Ok(_), None) => Ok(()),
                (Ok(update), _) if update.is_empty() => Ok(()),
                (Ok(update), Some((_, head))) => {
                    let before = std::mem::replace(&mut query.stream, job.stream).cursor();
                    let reliable = std::mem::take(&mut query.reliable) || before.known <= before.first;
                    query.note_proven(before, cx.now);
                    let delayed = query.account(before, update.len(), cost, &cx.shared.budget, cx.end());
                    cx.tally.add(Count::Delayed, delayed.into());
                    cx.tally.add(Count::Pieces, 1);
                    cx.pacer.sent_bytes(update.len(), job.class == Class::Live, cx.now);
                    self.put_delegation(cx);
                    let reliable = reliable || !cx.out.is_empty();
                    Reply::Head(head).encode(&mut cx.out);
                    cx.out.extend_from_slice(&update);
                    self.choose_route(reliable, cx);
                    if !cx.out.is_empty() {
                        self.route.iter_mut().for_each(|route| route.follow_large_update());
                    }
                    self.write(cx)?;
                    Ok(())
                }
            };
            if let Err(declined) = outcome {
                self.forget(job.id, cx);
                refuse(Some(job.id), &declined, cx);
            }
        }
        self.serve(cx)
    }
}

/// Appends a quick query's next update to `out`. `clock` goes from when that began to when it ended.
#[inline]
fn prove(query: &mut Served, clock: &mut Instant, cx: &mut Context) -> Result<(), Failure> {
    let (id, before, length, end) = (query.id, query.stream.cursor(), cx.out.len(), cx.end());
    if let Some(newest) = &cx.newest {
        let advanced = advance(&mut cx.prover, &newest.view, &mut query.stream, id, &mut cx.out)?;
        assert!(advanced, "a stream that is due has an update");
    }
    let start = std::mem::replace(clock, Instant::now());
    let delayed = query.account(before, cx.out.len() - length, *clock - start, &cx.shared.budget, end);
    cx.tally.add(Count::Delayed, delayed.into());
    query.note_proven(before, cx.now);
    Ok(())
}

/// Lets a query wait for history that is being fetched, and declines it after any other failure.
fn postpone(slot: u32, query: &mut Served, failure: Failure, cx: &mut Context) -> Result<(), Declined> {
    match failure {
        Failure::Declined(declined) => Err(declined),
        Failure::Unavailable(Unavailable::Missing(_)) if cx.shared.health.lock().disk_is_full => {
            Err(Declined::busy("this relay's disk is full, so it lacks the history that the query needs"))
        }
        Failure::Unavailable(Unavailable::Missing(file)) if cx.follower.want(file) => {
            query.lacks_file = true;
            cx.lacking.insert(slot);
            Ok(())
        }
        _ => Err(Declined(
            Refusal::HistoryGone,
            "this relay no longer keeps the history that the query needs".into(),
        )),
    }
}
