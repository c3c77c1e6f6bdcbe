//! A relay with the real prover and a switch for every kind of trouble.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::prelude::*;
use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::{
    DatagramTag, MAX_DATAGRAM_BYTES, MAX_REPLY_BYTES, MAX_REQUEST_BYTES, PREAMBLE, Ping, Refusal, Repair,
    Reply, Request, Ticket, Verdict, read_knock, split_frame,
};
use tickproof_core::{Cursor, Delegation, Digest, Epoch, Nonce};
use tickproof_forest::{Prover, Stream, View};
use tickproof_lab::liar::{Doctor, Session, Treatment};

use super::conduct::Conduct;
use super::exchange::{Exchange, Receipt, end_of};
use super::ms;
use super::transit::{Message, Peer, ToRelay, ToUser, Transit};

const KNOCK_TICKET: Ticket = [1; 16];
const CONFIRM_TICKET: Ticket = [2; 16];
/// How late the next head is when a relay says that its upstream has stalled.
const STALLED_AFTER: Duration = ms(150);

#[derive(Default)]
pub struct Counts {
    pub connections: usize,
    pub subscribes: usize,
    pub nonces: usize,
    pub resends: usize,
    pub resends_by_connection: usize,
    pub datagrams: usize,
    pub pings: usize,
    pub lies: usize,
}

pub struct Relay {
    pub conduct: Conduct,
    pub counts: Counts,
    pub dead: bool,
    pub life: u32,
    number: usize,
    connections: BTreeMap<Peer, Connection>,
    /// How many epochs it has.
    epochs: usize,
    stalled: bool,
    busy_until: Duration,
    prover: Prover,
    doctor: Doctor,
}

struct Connection {
    inbox: Vec<u8>,
    greeted: bool,
    /// With each query's text.
    streams: BTreeMap<u32, (Stream, String)>,
    nonce: Option<(Nonce, Duration, Option<Receipt>)>,
    delegations: Vec<Delegation>,
    list_serial: Option<u64>,
    told_draining: bool,
    tag: Option<DatagramTag>,
    confirmed: bool,
    /// The queries whose next update must go over the connection, and whether one is being sent.
    resent: Vec<u32>,
    reliable: bool,
    liar: Session,
    /// When all that was written will have arrived.
    arrives_at: Duration,
}

impl Relay {
    pub fn new(number: usize) -> Self {
        Self {
            conduct: Conduct::default(),
            counts: Counts::default(),
            dead: false,
            life: 0,
            number,
            connections: BTreeMap::new(),
            epochs: 0,
            stalled: false,
            busy_until: Duration::ZERO,
            prover: Prover::default(),
            doctor: Doctor::new(number as u64),
        }
    }

    pub fn latency(&self) -> Duration {
        self.conduct.latency + ms(1)
    }

    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    pub fn kill(&mut self, transit: &mut Transit) {
        (self.dead, self.life) = (true, self.life + 1);
        for peer in std::mem::take(&mut self.connections).into_keys() {
            self.post(transit, transit.now + self.latency(), peer, ToUser::Closed("connection reset"));
        }
    }

    fn post(&self, transit: &mut Transit, at: Duration, peer: Peer, message: ToUser) {
        transit.post(at, Message::User { relay: self.number, life: self.life, peer, message });
    }

    pub fn receive(&mut self, peer: Peer, message: ToRelay, exchange: &mut Exchange, transit: &mut Transit) {
        match (message, self.connections.get_mut(&peer)) {
            (ToRelay::Connect, _) if self.dead => {
                self.post(transit, transit.now + self.latency(), peer, ToUser::Closed("connection refused"));
            }
            (ToRelay::Connect, _) => {
                self.counts.connections += 1;
                self.busy_until = self.busy_until.max(transit.now) + self.conduct.accept_cost;
                self.connections
                    .insert(peer, Connection::new(Session::new(exchange.feed, transit.rng.random())));
            }
            (ToRelay::Bytes(bytes), Some(connection)) => {
                connection.inbox.extend(bytes);
                self.serve(peer, false, exchange, transit);
            }
            (ToRelay::Knock(bytes), Some(connection))
                if !self.conduct.frozen
                    && let Some(repair) = Repair::decode(&bytes) =>
            {
                assert_eq!(repair.ticket, KNOCK_TICKET);
                self.counts.resends += 1;
                if connection.rewind(repair.id, repair.known) {
                    self.serve(peer, false, exchange, transit);
                } else {
                    let mut answer = connection.tag.unwrap().to_vec();
                    Reply::Late(200).encode(&mut answer);
                    self.transmit(peer, answer, transit);
                }
            }
            (ToRelay::Knock(bytes), Some(Connection { tag: Some(tag), .. })) if !self.conduct.frozen => {
                assert_eq!(read_knock(&bytes), Some(KNOCK_TICKET));
                let mut answer = tag.to_vec();
                Reply::Ticket(CONFIRM_TICKET).encode(&mut answer);
                self.send_datagram(peer, answer, transit);
            }
            (ToRelay::Ping(bytes), _) if !self.dead && !self.conduct.frozen => {
                self.counts.pings += 1;
                let ping = Ping::decode(&bytes).unwrap();
                let current = ping.needed.map_or(!self.stalled, |needed| needed.0 < self.epochs as u64);
                let honest = match self.conduct.refuses {
                    _ if !current => Verdict::No,
                    Some(("", Refusal::Congested)) => Verdict::No,
                    Some(("", Refusal::Busy)) => Verdict::Elsewhere,
                    _ if self.conduct.draining => Verdict::Elsewhere,
                    _ => Verdict::Yes,
                };
                if let Some(verdict) = self.conduct.answers_pings.unwrap_or(Some(honest)) {
                    self.transmit(peer, ping.answer(verdict), transit);
                }
            }
            (ToRelay::Close, _) => _ = self.connections.remove(&peer),
            _ => {}
        }
    }

    /// Takes the epochs that have come, and serves everyone if that or `changed` conduct calls for it.
    pub fn step(&mut self, changed: bool, exchange: &mut Exchange, transit: &mut Transit) {
        if self.dead || self.conduct.frozen {
            return;
        }
        let seen_at = transit.now.saturating_sub(self.conduct.lag + ms(10));
        let epochs = exchange.signed_by(seen_at.min(self.conduct.cut_off_at.unwrap_or(seen_at)));
        let arrived = exchange.views.get(self.epochs..epochs).unwrap_or_default();
        arrived.iter().for_each(|(_, view)| self.doctor.observe(view.clone()));
        let (any_arrived, was_stalled) = (!arrived.is_empty(), self.stalled && arrived.is_empty());
        self.epochs = self.epochs.max(epochs);
        self.stalled =
            !self.conduct.hides_stalls && seen_at > end_of(Epoch(self.epochs as u64)) + STALLED_AFTER;
        let notify = self.stalled && !was_stalled;
        if changed || any_arrived || notify {
            for peer in self.connections.keys().copied().collect::<Vec<_>>() {
                self.serve(peer, notify, exchange, transit);
            }
        }
    }

    fn serve(&mut self, peer: Peer, notify: bool, exchange: &mut Exchange, transit: &mut Transit) {
        if self.conduct.frozen || self.epochs == 0 {
            return;
        }
        let view = exchange.views[self.epochs - 1].1.clone();
        let (mut connection, mut out) = (self.connections.remove(&peer).unwrap(), Vec::new());
        self.read_requests(&mut connection, &view, transit.now, &mut out);
        self.prove_time(&mut connection, exchange, transit.now, &mut out);
        let updates = self.prove_updates(&mut connection, &view, &mut out);
        match connection.tag.filter(|_| connection.confirmed && !connection.reliable && !updates.is_empty()) {
            Some(tag) if tag.len() + updates.len() <= MAX_DATAGRAM_BYTES => {
                self.send_datagram(peer, [&tag[..], &updates].concat(), transit);
            }
            _ => out.extend(&updates),
        }
        connection.reliable = false;
        if !connection.delegations.is_empty() {
            (0..self.conduct.spare_heads)
                .for_each(|_| Reply::Head(view.latest().unwrap().head).encode(&mut out));
        }
        if notify {
            Reply::Stalled.encode(&mut out);
        }
        if self.conduct.draining && !std::mem::replace(&mut connection.told_draining, true) {
            Reply::Refused { id: None, refusal: Refusal::Draining, reason: "an upgrade" }.encode(&mut out);
        }
        if let Some(list) = &self.conduct.list
            && connection.list_serial.is_some_and(|serial| serial < list.serial)
        {
            connection.list_serial = Some(list.serial);
            Reply::Relays(Box::new(list.clone())).encode(&mut out);
        }
        let out = self.falsify(&mut connection.liar, &out, transit.now);
        self.write(peer, &mut connection, &out, transit);
        self.connections.insert(peer, connection);
    }

    fn read_requests(&mut self, connection: &mut Connection, view: &View, now: Duration, out: &mut Vec<u8>) {
        let inbox = std::mem::take(&mut connection.inbox);
        let mut rest = &inbox[..];
        if !rest.is_empty() && !std::mem::replace(&mut connection.greeted, true) {
            rest = rest.strip_prefix(&PREAMBLE).unwrap();
        }
        while let Some((frame, length)) = split_frame(rest, MAX_REQUEST_BYTES).unwrap() {
            rest = &rest[length..];
            connection.liar.handle_request(frame, now);
            match Request::decode(frame).unwrap() {
                Request::Hello { feed, lowest_serial } => {
                    assert_eq!(feed, view.feed().id);
                    if view.latest().unwrap().delegation.serial < lowest_serial {
                        if !self.conduct.uses_retired_keys {
                            let reason = "it is behind a key";
                            return Reply::Refused { id: None, refusal: Refusal::Busy, reason }.encode(out);
                        }
                        self.counts.lies += 1;
                    }
                }
                Request::Subscribe { id, cursor, query } => {
                    self.counts.subscribes += 1;
                    if let Some((_, refusal)) = self.conduct.refuses.filter(|(part, _)| query.contains(part))
                    {
                        Reply::Refused { id: Some(id), refusal, reason: "as it was told to" }.encode(out);
                        continue;
                    }
                    let plan = Plan::new(view.feed(), &query.parse().unwrap()).unwrap();
                    let stream = (Stream::new(plan, cursor).unwrap(), query.to_owned());
                    assert!(connection.streams.insert(id, stream).is_none());
                }
                Request::Unsubscribe(id) => _ = connection.streams.remove(&id),
                Request::Nonce(nonce) => {
                    self.counts.nonces += 1;
                    assert!(connection.nonce.replace((nonce, now, None)).is_none(), "a second nonce");
                }
                Request::Probe => {
                    connection.introduce(view, out);
                    Reply::Head(view.latest().unwrap().head).encode(out);
                }
                Request::Relays(serial) => connection.list_serial = Some(serial),
                Request::Datagrams(tag) => {
                    connection.tag = Some(tag);
                    Reply::Ticket(KNOCK_TICKET).encode(out);
                }
                Request::Confirm(ticket) => connection.confirmed = ticket == CONFIRM_TICKET,
                Request::Resend { id, known } => {
                    self.counts.resends += 1;
                    self.counts.resends_by_connection += 1;
                    connection.resent.push(id);
                    connection.rewind(id, known);
                }
            }
        }
        assert!(rest.is_empty(), "a subscriber writes whole frames");
    }

    fn prove_time(
        &self,
        connection: &mut Connection,
        exchange: &mut Exchange,
        now: Duration,
        out: &mut Vec<u8>,
    ) {
        let Some((nonce, arrived_at, receipt)) = &mut connection.nonce else { return };
        if receipt.is_none() && now >= *arrived_at + self.conduct.holds_nonces {
            *receipt = exchange.commit(if self.conduct.swaps_nonces { Digest([9; 32]) } else { *nonce }, now);
        }
        if let Some(receipt) = receipt.filter(|receipt| receipt.epoch < self.epochs) {
            connection.nonce = None;
            connection.introduce(&exchange.views[receipt.epoch].1, out);
            let mut proof = Box::new(exchange.time_proof(receipt));
            proof.head.head.serial -= u32::from(self.conduct.backdates_time);
            Reply::Time { spread: self.conduct.spread, proof }.encode(out);
        }
    }

    /// A head and every update that is due, or nothing.
    fn prove_updates(&mut self, connection: &mut Connection, view: &View, out: &mut Vec<u8>) -> Vec<u8> {
        let mut updates = Vec::new();
        if connection.streams.values().any(|(stream, _)| stream.due() < view.end()) {
            connection.introduce(view, out);
            Reply::Head(view.latest().unwrap().head).encode(&mut updates);
        }
        for (id, (stream, text)) in &mut connection.streams {
            while stream.due() < view.end() && !self.conduct.withholds.is_some_and(|part| text.contains(part))
            {
                let cut = self.conduct.piece_epochs.filter(|_| !stream.plan().uses_table());
                match cut.map(|epochs| Epoch(stream.cursor().known.0 + epochs)) {
                    Some(cut) => self.prover.advance_to(view, stream, *id, cut, &mut updates),
                    None => self.prover.advance(view, stream, *id, &mut updates),
                }
                .unwrap();
                connection.reliable |= connection.resent.extract_if(.., |resent| resent == id).count() > 0;
            }
        }
        if let Some(millis) = self.conduct.announces_ms.filter(|_| !updates.is_empty()) {
            Reply::Late(millis).encode(&mut updates);
        }
        updates
    }

    fn falsify(&mut self, liar: &mut Session, mut frames: &[u8], now: Duration) -> Vec<u8> {
        let mut out = Vec::new();
        while let Some((frame, length)) = split_frame(frames, MAX_REPLY_BYTES).unwrap() {
            let lie = match liar.handle_reply(frame, self.conduct.lie, now) {
                Treatment::Pass => None,
                Treatment::Replace(lie) => Some(lie),
                Treatment::Doctor(victim) => self.doctor.lies(&[victim]).remove(0).map(|mut lie| {
                    liar.restore_head(&mut lie);
                    lie
                }),
            };
            self.counts.lies += usize::from(lie.is_some());
            out.extend(lie.as_deref().unwrap_or(&frames[..length]));
            frames = &frames[length..];
        }
        out
    }

    fn write(&mut self, peer: Peer, connection: &mut Connection, mut bytes: &[u8], transit: &mut Transit) {
        if bytes.is_empty() {
            return;
        }
        let held = connection.liar.delay(self.conduct.lie, transit.now).min(Duration::from_secs(3600));
        self.counts.lies += usize::from(!held.is_zero());
        self.busy_until = self.busy_until.max(transit.now) + self.conduct.write_cost;
        connection.arrives_at = connection.arrives_at.max(self.busy_until + held + self.latency());
        while !bytes.is_empty() {
            let longest =
                self.conduct.bytes_per_second.map_or(2 * bytes.len(), |rate| rate as usize / 10 + 1);
            let piece = bytes.split_off(..transit.rng.random_range(1..=longest).min(bytes.len())).unwrap();
            if let Some(rate) = self.conduct.bytes_per_second {
                connection.arrives_at += ms(1000) * piece.len() as u32 / rate;
            }
            self.post(transit, connection.arrives_at, peer, ToUser::Bytes(piece.to_vec()));
        }
    }

    fn send_datagram(&mut self, peer: Peer, bytes: Vec<u8>, transit: &mut Transit) {
        self.counts.datagrams += 1;
        self.transmit(peer, bytes, transit);
    }

    fn transmit(&self, peer: Peer, mut bytes: Vec<u8>, transit: &mut Transit) {
        let Conduct { loss, repeats, damage, jitter, .. } = self.conduct;
        if transit.rng.random_bool(damage) {
            *bytes.choose_mut(&mut transit.rng).unwrap() ^= transit.rng.random_range(1..=255);
        }
        for _ in
            0..usize::from(!transit.rng.random_bool(loss)) + usize::from(transit.rng.random_bool(repeats))
        {
            let at = transit.now + self.latency() + jitter.mul_f64(transit.rng.random());
            self.post(transit, at, peer, ToUser::Datagram(bytes.clone()));
        }
    }
}

impl Connection {
    fn new(liar: Session) -> Self {
        Self {
            inbox: Vec::new(),
            greeted: false,
            streams: BTreeMap::new(),
            nonce: None,
            delegations: Vec::new(),
            list_serial: None,
            told_draining: false,
            tag: None,
            confirmed: false,
            resent: Vec::new(),
            reliable: false,
            liar,
            arrives_at: Duration::ZERO,
        }
    }

    /// Says whether anything had been sent past `known`.
    fn rewind(&mut self, id: u32, known: Epoch) -> bool {
        let ahead = self.streams.get_mut(&id).filter(|(stream, _)| known < stream.cursor().known);
        let back = |(stream, _): &mut (Stream, String)| {
            *stream = Stream::new(stream.plan().clone(), Cursor { known, ..stream.cursor() }).unwrap();
        };
        ahead.map(back).is_some()
    }

    /// Sends the delegation for a view's head, once.
    fn introduce(&mut self, view: &View, out: &mut Vec<u8>) {
        let delegation = view.latest().unwrap().delegation;
        if !self.delegations.contains(&delegation) {
            self.delegations.push(delegation);
            Reply::Delegation(delegation).encode(out);
        }
    }
}
