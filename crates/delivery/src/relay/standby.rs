//! Answers pings, and keeps the idle connections of subscribers who have this relay as their standby.

use std::collections::BTreeSet;

use tickproof_core::{Epoch, Nanos};
use tickproof_protocol::{Allowance, MAX_DATAGRAM_BYTES, Pong, Reply, Tag, TokenBucket, Train};

use super::lease::Route;
use super::queues::Queue;
use super::{Path, Relay, Source, StreamId, Wire};
use crate::tuning::LEASE;

/// The pings by datagram that a thread answers: those of 50,000 subscribers, for 2% of its core.
const PINGS: Allowance = Allowance { per_second: 4000.0, burst: 4000.0 };
/// The pings that it answers on one connection.
const STREAM_PINGS: Allowance = Allowance { per_second: 1.0, burst: 4.0 };
/// The shares of the open files in use from which no standby is taken, and from which standbys are closed. The gap keeps
/// one standby from replacing another, which would cost a handshake each time.
const FILES_IN_USE: [f64; 2] = [0.8, 0.85];

/// The pings that wait for an answer, and the connections that have only pinged.
#[derive(Default)]
pub(super) struct Standbys {
    datagrams: Vec<(Path, Tag, u16)>,
    streams: Vec<(StreamId, u16)>,
    pings: TokenBucket,
    slots: BTreeSet<u32>,
}

impl Standbys {
    pub fn count(&self) -> usize {
        self.slots.len()
    }

    pub fn have_pinged(&self) -> bool {
        !self.datagrams.is_empty() || !self.streams.is_empty()
    }
}

impl<S: Source> Relay<S> {
    pub(super) fn read_datagram_ping(&mut self, path: Path, tag: Tag, number: u16, now: Nanos) {
        if self.standbys.pings.try_spend(PINGS, 1.0, now) {
            self.standbys.datagrams.push((path, tag, number));
        }
    }

    pub(super) fn read_stream_ping(&mut self, stream: StreamId, slot: u32, number: u16, now: Nanos) {
        let lease = &mut self.leases[slot as usize];
        let Route::Stream(route) = &mut lease.route else { return };
        if !route.pings.try_spend(STREAM_PINGS, 1.0, now) {
            return;
        }
        // Its subscriber has dropped its queries after a false alarm, and makes it a standby again.
        if lease.is_open && lease.queries.is_empty() && route.written == 0 {
            (lease.key_serial, lease.list_serial, lease.resends) = (None, None, true);
            self.close(slot);
        }
        let lease = &mut self.leases[slot as usize];
        if !lease.is_open {
            lease.until = now + LEASE;
            if self.standbys.slots.insert(slot) {
                self.census.count_standbys(1);
                if self.census.files_in_use(&self.limits) > FILES_IN_USE[0] {
                    return self.dismiss(slot, &Reply::Bye);
                }
            }
        }
        self.standbys.streams.push((stream, number));
    }

    /// Pongs do not queue, since subscribers tell distances by them, and a busy relay from a dead one.
    pub(super) fn answer_pings(&mut self, wire: &mut impl Wire, now: Nanos) {
        while let Some((path, tag, number)) = self.standbys.datagrams.pop() {
            let pong =
                Pong { cookie: Some(self.cookies.issue(path.remote, tag, now)), ..self.pong(number, now) };
            let (mut frame, mut packet) = (Vec::new(), Vec::new());
            Reply::Pong(pong).encode(&mut frame);
            Train { number: 0, bytes: &frame, datagram_bytes: MAX_DATAGRAM_BYTES }.encode(
                tag,
                1,
                false,
                &mut packet,
            );
            wire.datagrams(&path, &packet, MAX_DATAGRAM_BYTES);
        }
        while let Some((stream, number)) = self.standbys.streams.pop() {
            let Some(&slot) = self.by_stream.get(&stream) else { continue };
            let cookie = self.stream_cookie(slot, now).filter(|_| number > 0);
            let (pong, mut frame) = (Reply::Pong(Pong { cookie, ..self.pong(number, now) }), Vec::new());
            let lease = &mut self.leases[slot as usize];
            let is_next = matches!(lease.filing.queue(self.queues.end()), Some(Queue::Repairs | Queue::Live));
            match &mut lease.route {
                // This pong would only show TCP a loss, and TCP would send it again in place of the lost packet.
                _ if number == 0 && wire.resends_soon(stream) => {}
                Route::Stream(route) if !is_next && !route.is_blocked && route.written == 0 => {
                    pong.encode(&mut frame);
                    route.is_blocked = !wire.write(stream, &frame);
                    if route.is_blocked && self.standbys.slots.contains(&slot) {
                        self.dismiss(slot, &Reply::Bye);
                    }
                }
                // It goes with the update that is about to leave, or after the frames that are under way.
                _ => self.tell(slot, &pong),
            }
        }
    }

    /// Call for each new connection, so that no standby holds a file that a lease needs.
    pub(super) fn spare_files(&mut self) {
        while let Some(&slot) = self.standbys.slots.last()
            && self.census.files_in_use(&self.limits) > FILES_IN_USE[1]
        {
            self.dismiss(slot, &Reply::Bye);
        }
    }

    /// Call when a connection asks for a lease, or ends.
    pub(super) fn end_standby(&mut self, slot: u32) {
        if self.standbys.slots.remove(&slot) {
            self.census.count_standbys(-1);
        }
    }

    /// A subscriber whose home is behind, or often late, gains nothing by coming to a relay that is too.
    fn pong(&self, number: u16, now: Nanos) -> Pong {
        let end = self.queues.served_end(now).min(self.punctuality.usual_end(self.epoch, now));
        let end = if self.drain.is_some() { Epoch(0) } else { end };
        Pong { number, end, list_serial: self.source.relays().map_or(0, |list| list.serial), cookie: None }
    }
}
