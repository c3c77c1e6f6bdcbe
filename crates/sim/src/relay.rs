//! A stand-in for the relay, whose own code needs sockets and the wall clock.
//!
//! It has the real prover and protocol, and serves whoever comes in the order of arrival. It has none of the real
//! relay's admission, pacing or congestion control.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::{
    DatagramTag, MAX_DATAGRAM_BYTES, MAX_REQUEST_BYTES, PREAMBLE, Ping, Repair, Reply, Request, Ticket,
    Verdict, read_knock, split_frame,
};
use tickproof_core::{Cursor, Epoch, Nonce};
use tickproof_forest::{Prover, Stream, View};

use crate::exchange::Receipt;
use crate::net::{ConnectionId, End, Net, Notice};
use crate::processor::cost;
use crate::world::TICK;
use crate::{Exchange, Processor, end_of, ms};

/// From an epoch's signature until a relay has rebuilt it.
const REBUILD: Duration = ms(10);
/// How late the next head is when a relay says that its upstream has stalled.
const STALLED_AFTER: Duration = ms(150);
/// The datagrams that wait in the socket of a relay with a whole core.
const SOCKET_PACKETS: f64 = 8192.0;

/// How a relay behaves. The default is honest and quick.
#[derive(Clone, Default)]
pub struct Conduct {
    /// Its process is stopped.
    pub frozen: bool,
    /// How much later than usual an epoch gets here.
    pub lag: Duration,
    /// It answers pings, says that it is late, and sends no update.
    pub feigns: bool,
}

/// One relay's machine.
pub struct Relay {
    /// How it behaves.
    pub conduct: Conduct,
    /// What it runs on.
    pub processor: Processor,
    number: usize,
    running: bool,
    view: Option<Arc<View>>,
    stalled: bool,
    socket: VecDeque<Notice>,
    due: VecDeque<ConnectionId>,
    connections: BTreeMap<ConnectionId, Connection>,
    charged: [u64; 2],
    prover: Prover,
}

#[derive(Default)]
struct Connection {
    inbox: Vec<u8>,
    greeted: bool,
    introduced: bool,
    queued: bool,
    blocked: bool,
    told_stalled: bool,
    streams: BTreeMap<u32, Stream>,
    nonce: Option<(Nonce, Option<Receipt>)>,
    tag: Option<DatagramTag>,
    address: Option<SocketAddr>,
    confirmed: bool,
    reliable: bool,
}

fn ticket(id: ConnectionId) -> Ticket {
    u128::from(id.0).to_le_bytes()
}

impl Relay {
    pub(crate) fn new(number: usize) -> Self {
        Self {
            conduct: Conduct::default(),
            processor: Processor::new(),
            number,
            running: true,
            view: None,
            stalled: false,
            socket: VecDeque::new(),
            due: VecDeque::new(),
            connections: BTreeMap::new(),
            charged: [0; 2],
            prover: Prover::default(),
        }
    }

    /// The false messages that it has sent.
    pub fn lies(&self) -> u64 {
        0
    }

    pub(crate) fn stop(&mut self) {
        (self.running, self.socket, self.due, self.connections) = Default::default();
    }

    pub(crate) fn start(&mut self) -> bool {
        !std::mem::replace(&mut self.running, true)
    }

    pub(crate) fn receive(&mut self, notice: Notice, exchange: &mut Exchange, net: &mut Net) {
        let is_full = self.socket.len() as f64 > (SOCKET_PACKETS * self.processor.cores).max(64.0);
        if !(is_full && matches!(notice, Notice::Datagram(..))) {
            self.socket.push_back(notice);
        }
        self.work(exchange, net);
    }

    pub(crate) fn tick(&mut self, exchange: &mut Exchange, net: &mut Net) {
        if !self.running || self.conduct.frozen {
            return;
        }
        let seen_at = net.now().saturating_sub(self.conduct.lag + REBUILD);
        let view = exchange.view_after(self.end(), seen_at).cloned();
        let (has_grown, was_stalled) = (view.is_some(), self.stalled);
        self.view = view.or(self.view.take());
        self.stalled = seen_at > end_of(self.end()) + STALLED_AFTER;
        if has_grown || (self.stalled && !was_stalled) {
            for (id, connection) in &mut self.connections {
                if !std::mem::replace(&mut connection.queued, true) {
                    self.due.push_back(*id);
                }
            }
        }
        self.work(exchange, net);
    }

    fn end(&self) -> Epoch {
        self.view.as_ref().map_or(Epoch(0), |view| view.end())
    }

    fn work(&mut self, exchange: &mut Exchange, net: &mut Net) {
        loop {
            let ([sent, received], now) = (net.lines[self.number].packets, net.now());
            let work = cost::SEND * (sent - self.charged[0]) as u32
                + cost::RECEIVE * (received - self.charged[1]) as u32;
            self.charged = [sent, received];
            self.processor.interrupt(work, now);
            if self.conduct.frozen
                || !self.processor.is_free(now + TICK)
                || self.socket.len() + self.due.len() == 0
            {
                return;
            }
            if let Some(notice) = self.socket.pop_front() {
                self.processor.spend(cost::READ, now);
                self.read(notice, exchange, net);
            }
            if let Some(id) = self.due.pop_front() {
                self.connections.entry(id).and_modify(|connection| connection.queued = false);
                self.serve(id, exchange, net);
            }
        }
    }

    fn read(&mut self, notice: Notice, exchange: &mut Exchange, net: &mut Net) -> Option<()> {
        let owner = |ticket: Ticket| ConnectionId(u128::from_le_bytes(ticket) as u64);
        match notice {
            Notice::Opened(id, _) => {
                self.processor.spend(cost::CONNECTION, net.now());
                self.connections.insert(id, Connection::default());
            }
            Notice::Readable(id) => {
                self.connections.get_mut(&id)?.inbox.extend(net.read(id, End::Relay, usize::MAX));
                self.serve(id, exchange, net);
            }
            Notice::Writable(id) => {
                self.connections.get_mut(&id)?.blocked = false;
                self.serve(id, exchange, net);
            }
            Notice::Closed(id, _) => {
                self.connections.remove(&id);
                net.reset(id, End::Relay);
            }
            Notice::Datagram(from, bytes) if let Some(ping) = Ping::decode(&bytes) => {
                let is_current = ping.needed.map_or(!self.stalled, |needed| needed < self.end());
                net.send_down(
                    self.number,
                    from,
                    ping.answer(if is_current { Verdict::Yes } else { Verdict::No }),
                );
            }
            Notice::Datagram(from, bytes) if let Some(repair) = Repair::decode(&bytes) => {
                let connection = self.connections.get_mut(&owner(repair.ticket))?;
                if connection.rewind(repair.id, repair.known) {
                    return self.serve(owner(repair.ticket), exchange, net);
                }
                let mut answer = connection.tag?.to_vec();
                Reply::Late(200).encode(&mut answer);
                net.send_down(self.number, from, answer);
            }
            Notice::Datagram(from, bytes) => {
                let ticket = read_knock(&bytes)?;
                let connection = self.connections.get_mut(&owner(ticket))?;
                let mut answer = connection.tag?.to_vec();
                connection.address = Some(from);
                Reply::Ticket([0xff; 16]).encode(&mut answer);
                net.send_down(self.number, from, answer);
            }
        }
        Some(())
    }

    fn serve(&mut self, id: ConnectionId, exchange: &mut Exchange, net: &mut Net) -> Option<()> {
        let (view, connection) = (self.view.as_ref()?, self.connections.get_mut(&id)?);
        let (latest, mut out, mut updates) = (view.latest()?, Vec::new(), Vec::new());
        if !std::mem::replace(&mut connection.introduced, true) {
            Reply::Delegation(latest.delegation).encode(&mut out);
        }
        connection.read_requests(id, view, &mut out);
        if let Some((nonce, receipt)) = &mut connection.nonce {
            *receipt = receipt.or_else(|| exchange.commit(*nonce, net.now()));
            if let Some(receipt) = receipt.filter(|receipt| receipt.epoch < view.end()) {
                connection.nonce = None;
                Reply::Time { spread: 10, proof: Box::new(exchange.time_proof(receipt)) }.encode(&mut out);
            }
        }
        if !connection.blocked && connection.streams.values().any(|stream| stream.due() < view.end()) {
            Reply::Head(latest.head).encode(&mut updates);
            for (id, stream) in connection.streams.iter_mut().filter(|_| !self.conduct.feigns) {
                while self.prover.advance(view, stream, *id, &mut updates).expect("all history is kept") {}
            }
            if self.conduct.feigns {
                Reply::Late(1000).encode(&mut updates);
            }
            self.processor
                .spend(cost::PROOF + cost::PROOF_PER_KILOBYTE * updates.len() as u32 / 1000, net.now());
            let by_datagram = connection.confirmed && !std::mem::take(&mut connection.reliable);
            match connection.tag.zip(connection.address).filter(|_| by_datagram) {
                Some((tag, address)) if tag.len() + updates.len() <= MAX_DATAGRAM_BYTES => {
                    net.send_down(self.number, address, [&tag[..], &updates].concat());
                }
                _ => out.extend(updates),
            }
        }
        if self.stalled && !connection.told_stalled {
            Reply::Stalled.encode(&mut out);
        }
        connection.told_stalled = self.stalled;
        if !out.is_empty() {
            connection.blocked = !net.write(id, End::Relay, &out);
        }
        Some(())
    }
}

impl Connection {
    fn read_requests(&mut self, own: ConnectionId, view: &View, out: &mut Vec<u8>) {
        let inbox = std::mem::take(&mut self.inbox);
        let mut rest = &inbox[..];
        if !rest.is_empty() && !std::mem::replace(&mut self.greeted, true) {
            rest = &rest[PREAMBLE.len()..];
        }
        while let Ok(Some((frame, length))) = split_frame(rest, MAX_REQUEST_BYTES) {
            rest = &rest[length..];
            match Request::decode(frame).expect("subscribers are honest") {
                Request::Subscribe { id, cursor, query } => {
                    let plan =
                        query.parse().and_then(|query| Plan::new(view.feed(), &query)).expect("it is sound");
                    self.streams.insert(id, Stream::new(plan, cursor).expect("it is sound"));
                }
                Request::Unsubscribe(id) => _ = self.streams.remove(&id),
                Request::Nonce(nonce) => self.nonce = Some((nonce, None)),
                Request::Probe => {
                    view.latest().into_iter().for_each(|latest| Reply::Head(latest.head).encode(out))
                }
                Request::Datagrams(tag) => {
                    self.tag = Some(tag);
                    Reply::Ticket(ticket(own)).encode(out);
                }
                Request::Confirm(_) => self.confirmed = true,
                Request::Resend { id, known } => {
                    self.reliable = true;
                    self.rewind(id, known);
                }
                Request::Hello { .. } | Request::Relays(_) => {}
            }
        }
        self.inbox = rest.to_vec();
    }

    /// Says whether anything had been sent past `known`.
    fn rewind(&mut self, id: u32, known: Epoch) -> bool {
        let ahead = self.streams.get_mut(&id).filter(|stream| known < stream.cursor().known);
        ahead.map(|stream| stream.rewind(Cursor { known, ..stream.cursor() })).is_some()
    }
}
