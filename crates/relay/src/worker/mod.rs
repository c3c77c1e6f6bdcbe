//! An event loop that owns a share of the connections.
//!
//! Each turn sends a burst of live updates, and then spends a short slice on everything else.

mod context;
mod sites;
mod time;
mod upkeep;
mod warnings;
mod wheel;

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use tickproof_feed::Follower;

pub(crate) use context::Context;

use crate::admission::Class;
use crate::backlog::Piece;
use crate::connection::{Connection, End};
use crate::datagram::addressee;
use crate::door::Arrival;
use crate::mail::{Key, MAIL, Mail};
use crate::relay::Shared;

/// A turn's time for all but live updates, which is how long a new epoch can go unnoticed.
const SLICE: Duration = Duration::from_millis(1);
/// The same while live updates wait: about a fifth of the time, since a resume is later than any of them.
const SLICE_WHILE_DUE: Duration = Duration::from_micros(500);
/// A burst ends after this long, however few it has served.
const MAX_BURST_TIME: Duration = Duration::from_millis(3);
/// Datagrams go out after this many connections, while their bytes are still in the nearest cache.
const DATAGRAM_BATCH: usize = 50;
/// More than a new connection needs, so that a crowd waits at the door and not ahead of subscribers' requests.
const EXCHANGES_PER_ARRIVAL: usize = 3;
/// About when a subscriber starts to try other relays.
const MAX_DOOR_WAIT: Duration = Duration::from_millis(200);
/// Connections whose memory is fetched together, ahead of their turns.
const WARM_AHEAD: usize = 25;

pub(crate) struct Worker<'a> {
    index: u8,
    poll: Poll,
    connections: Slab<Connection>,
    generation: u32,
    cx: Context<'a>,
    /// Sockets not yet registered.
    arrivals: VecDeque<Arrival>,
    /// Connections with something to read or room to write, each once.
    ready: VecDeque<u32>,
    /// By [`Class`].
    pieces: [VecDeque<Box<Piece>>; 3],
    times: VecDeque<time::Answers>,
    /// Connections that may have news to hear, each once.
    uninformed: Vec<u32>,
    warnings: warnings::Warnings,
    /// Connections to try again after a file was missing.
    retries: Vec<u32>,
    upkeep: upkeep::Upkeep,
}

impl<'a> Worker<'a> {
    pub fn new(index: u8, poll: Poll, shared: &'a Shared, follower: &'a Follower) -> Self {
        let cx = Context::new(index, shared, follower);
        Self {
            index,
            poll,
            connections: Slab::new(),
            generation: 0,
            arrivals: VecDeque::new(),
            ready: VecDeque::new(),
            pieces: Default::default(),
            times: VecDeque::new(),
            uninformed: Vec::new(),
            warnings: Default::default(),
            retries: Vec::new(),
            upkeep: upkeep::Upkeep::new(shared.config.epoch(), cx.now),
            cx,
        }
    }

    pub fn run(mut self) {
        let (mut events, mut pause) = (Events::with_capacity(1024), Duration::ZERO);
        loop {
            match self.poll.poll(&mut events, Some(pause)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("a valid epoll can be waited on"),
            }
            let woke = Instant::now();
            self.cx.now = woke;
            for event in events.iter().filter(|event| event.token() != MAIL) {
                let slot = event.token().0;
                if self.connections.get_mut(slot).is_some_and(|connection| connection.notice(event)) {
                    self.ready.push_back(slot as u32);
                }
            }
            if !self.read_mail() {
                return;
            }
            self.send_burst();
            let unfinished = self.spend_slice();
            self.ask_time();
            self.keep_up();
            self.cx.send_datagrams();
            self.cx.awake.spend(self.cx.now - woke, self.cx.now);
            pause = if unfinished || !self.retries.is_empty() { Duration::ZERO } else { self.pause() };
        }
    }

    /// Says whether to go on.
    fn read_mail(&mut self) -> bool {
        for mail in self.cx.shared.mailboxes[usize::from(self.index)].take() {
            match mail {
                Mail::View(view, came) => self.cx.advance(view, came),
                Mail::Arrival(arrival) => self.arrivals.push_back(arrival),
                Mail::Piece(piece) => self.pieces[piece.job.class as usize].push_back(piece),
                Mail::Time(askers, proofs) => self.times.push_back(time::Answers::new(askers, proofs)),
                Mail::Knock(ticket, from) => {
                    self.visit(addressee(&ticket).1, |connection, cx| connection.knock(&ticket, from, cx));
                }
                Mail::Repair(repair, from) => {
                    self.visit(addressee(&repair.ticket).1, |connection, cx| {
                        connection.repair(&repair, from, cx)
                    });
                }
                Mail::Stalled => self.plan_warnings(),
                Mail::Relays(list) => {
                    self.cx.relays = Some(list);
                    self.uninformed = self.slots();
                }
                Mail::Drain => self.uninformed = self.slots(),
                Mail::Stop => return false,
            }
        }
        true
    }

    fn send_burst(&mut self) {
        let start = self.cx.now;
        if self.cx.due.is_empty() || !self.cx.pacer.live_wait(start).is_zero() {
            return;
        }
        let (mut sent, burst) = (0, self.cx.pacer.burst());
        while sent < burst
            && self.cx.now - start < MAX_BURST_TIME
            && let Some((slot, continuing)) = self.cx.due.pop_front()
        {
            if sent % WARM_AHEAD == 0 {
                let next = self.cx.due.iter().take(WARM_AHEAD);
                next.filter_map(|(slot, _)| self.connections.get(*slot as usize)).for_each(Connection::warm);
            }
            self.visit(slot, |connection, cx| connection.take_turn(continuing, cx));
            sent += 1;
            if sent % DATAGRAM_BATCH == 0 {
                self.cx.send_datagrams();
            }
        }
        self.cx.send_datagrams();
        self.cx.now = Instant::now();
        self.cx.pacer.sent_burst(sent, start);
        self.cx.link.sent_burst(sent, self.cx.now);
        self.cx.busy.spend(self.cx.now - start, self.cx.now);
    }

    /// Takes one of each other kind of work in turn. Says whether the slice ended before the work did.
    fn spend_slice(&mut self) -> bool {
        let live_waits = !self.cx.due.is_empty() && self.cx.pacer.live_wait(self.cx.now).is_zero();
        let end = self.cx.now + if live_waits { SLICE_WHILE_DUE } else { SLICE };
        while self.cx.now < end {
            let arrived = self.next_arrival().map(|arrival| self.open(arrival)).is_some();
            let exchanged = !self.ready.is_empty();
            for _ in 0..EXCHANGES_PER_ARRIVAL {
                let Some(slot) = self.ready.pop_front() else { break };
                self.exchange(slot);
            }
            let informed = self.uninformed.pop().map(|slot| self.visit(slot, Connection::inform)).is_some();
            let warned = self.warn();
            let retried = self.retries.pop().map(|slot| self.visit(slot, Connection::retry)).is_some();
            let timed = self.answer_time();
            if !(self.send_piece() || arrived || exchanged || informed || warned || retried || timed) {
                return false;
            }
        }
        true
    }

    /// How long nothing but an event can bring work.
    fn pause(&self) -> Duration {
        let (now, pacer) = (Instant::now(), &self.cx.pacer);
        let live = (!self.cx.due.is_empty()).then(|| pacer.live_wait(now));
        let pieces = self.next_piece(now).map(|(_, wait)| wait);
        let warning = self.next_warning_at().map(|at| at.saturating_duration_since(now));
        live.into_iter().chain(pieces).chain(warning).fold(self.upkeep.wait(now), Duration::min)
    }

    /// The oldest, unless that has waited so long that its subscriber has probably left. The newest can still hear a
    /// refusal, and then stays away.
    fn next_arrival(&mut self) -> Option<Arrival> {
        let now = self.cx.now;
        self.arrivals
            .pop_front_if(|oldest| now - oldest.at < MAX_DOOR_WAIT)
            .or_else(|| self.arrivals.pop_back())
    }

    fn open(&mut self, mut arrival: Arrival) {
        let entry = self.connections.vacant_entry();
        let interest = Interest::READABLE | Interest::WRITABLE;
        match self.poll.registry().register(&mut arrival.socket, Token(entry.key()), interest) {
            Ok(()) => {
                self.generation = self.generation.wrapping_add(1);
                let key = Key { worker: self.index, slot: entry.key() as u32, generation: self.generation };
                entry.insert(Connection::new(key, arrival, &mut self.cx));
            }
            Err(error) => tracing::debug!(%error, "cannot watch a connection"),
        }
        self.cx.now = Instant::now();
    }

    fn exchange(&mut self, slot: u32) {
        if self.visit(slot, Connection::exchange) == Some(true) {
            self.ready.push_back(slot);
        }
    }

    /// The most urgent class that has a piece, and how long that must wait.
    fn next_piece(&self, now: Instant) -> Option<(usize, Duration)> {
        let (class, pacer) = (self.pieces.iter().position(|pieces| !pieces.is_empty())?, &self.cx.pacer);
        Some((
            class,
            if class == Class::Live as usize { pacer.live_wait(now) } else { pacer.background_wait(now) },
        ))
    }

    fn send_piece(&mut self) -> bool {
        let allowed = self.next_piece(self.cx.now).filter(|(_, wait)| wait.is_zero());
        let Some(piece) = allowed.and_then(|(class, _)| self.pieces[class].pop_front()) else { return false };
        self.visit_key(piece.job.key, |connection, cx| connection.deliver(*piece, cx));
        true
    }

    fn slots(&self) -> Vec<u32> {
        self.connections.iter().map(|(slot, _)| slot as u32).collect()
    }

    fn visit_key(
        &mut self,
        key: Key,
        work: impl FnOnce(&mut Connection, &mut Context<'a>) -> Result<(), End>,
    ) {
        if self.connections.get(key.slot as usize).is_some_and(|connection| connection.key == key) {
            self.visit(key.slot, work);
        }
    }

    /// Does `work` on whichever connection has `slot`, writes what it had to say, and closes it if it ended.
    #[inline]
    fn visit<T>(
        &mut self,
        slot: u32,
        work: impl FnOnce(&mut Connection, &mut Context<'a>) -> Result<T, End>,
    ) -> Option<T> {
        let connection = self.connections.get_mut(slot as usize)?;
        let outcome =
            work(connection, &mut self.cx).and_then(|value| connection.write(&mut self.cx).map(|()| value));
        let value = outcome.map_err(|end| {
            self.connections.remove(slot as usize).close(end, self.poll.registry(), &mut self.cx)
        });
        self.cx.now = Instant::now();
        value.ok()
    }
}
