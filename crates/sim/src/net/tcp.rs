//! Connections: their handshake, their two flows and their end.

use std::net::SocketAddr;
use std::time::Duration;

use super::flow::{Ack, Data, Flow};
use super::{Arrival, End, Event, Kernel, Net, Notice, Payload};
use crate::browser::FRAMING_BYTES;
use crate::ms;

/// The first wait for an answer to a SYN, which doubles.
const SYN_TIMEOUT: Duration = ms(1000);
/// Unsent bytes from which a connection takes no more writes.
const LOW_WATER_BYTES: usize = 32 << 10;

/// Names a connection. None is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub usize);

#[derive(Clone, Copy)]
pub(super) enum Segment {
    Syn,
    SynAck,
    Handshaken,
    Data(Data),
    Ack(Ack),
    Reset,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Opening,
    Open,
    /// Its owner has closed it, and what it wrote is still on the way.
    Closing,
    /// The other end has gone, and its owner may still read.
    Reset,
    Gone,
}

pub(super) struct Connection {
    user: usize,
    relay: usize,
    address: SocketAddr,
    /// By [`End`]: its state, what it sends, and the earliest timer that is set for it.
    states: [State; 2],
    flows: [Flow; 2],
    timers: [Option<Duration>; 2],
    syns: u32,
    /// It belongs to no program, and only fills a link.
    floods: bool,
}

impl Net {
    /// Starts a subscriber's handshake. It may write at once.
    pub fn connect(&mut self, user: usize, relay: usize) -> ConnectionId {
        self.opened += 1;
        let (id, round_trip) = (ConnectionId(self.opened), self.round_trip(user, relay));
        let connection = Connection {
            user,
            relay,
            address: SocketAddr::new(self.accesses[user].address().ip(), self.opened as u16),
            states: [State::Opening; 2],
            flows: [(); 2].map(|()| Flow::new(round_trip, self.accesses[user].has_timestamps)),
            timers: [Some(self.now), None],
            syns: 0,
            floods: false,
        };
        self.connections.insert(id, Box::new(connection));
        self.expire(id, End::User);
        id
    }

    /// Starts an endless download from a relay's machine, which competes for its link.
    pub fn compete(&mut self, user: usize, relay: usize) -> ConnectionId {
        let id = self.connect(user, relay);
        let connection = self.connections.get_mut(&id).expect("it was just opened");
        connection.floods = true;
        connection.flows[End::Relay as usize].flood();
        // Without a request, nothing would make up for the loss of the handshake's last packet.
        connection.flows[End::User as usize].write(b"GET");
        id
    }

    /// Has a relay's end wait only so long beyond a round trip for an acknowledgement, if a round trip takes longer.
    pub(crate) fn shorten_margin(&mut self, id: ConnectionId, margin: Duration) {
        if self.connections.get(&id).is_some_and(|it| self.round_trip(it.user, it.relay) > margin) {
            self.connections.entry(id).and_modify(|it| it.flows[End::Relay as usize].margin = margin);
        }
    }

    /// Whether a relay's end will send a packet again within two round trips.
    pub(crate) fn resends_soon(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|it| it.flows[End::Relay as usize].resends_soon())
    }

    /// Whether its margin is short, and it has sent over one packet in 100 again.
    pub(crate) fn is_far_and_lossy(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|it| it.flows[End::Relay as usize].is_far_and_lossy())
    }

    /// Whether a browser opened it.
    pub(crate) fn is_browsers(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| self.accesses[connection.user].is_browser)
    }

    /// The bytes that have reached the subscriber's end.
    pub fn downloaded(&self, id: ConnectionId) -> u64 {
        self.connections.get(&id).map_or(0, |connection| connection.flows[End::Relay as usize].arrived())
    }

    /// Queues bytes. Returns false once enough wait, until [`Notice::Writable`].
    pub fn write(&mut self, id: ConnectionId, from: End, bytes: &[u8]) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return true };
        connection.flows[from as usize].write(bytes);
        self.pump(id, from);
        self.connections.get(&id).is_none_or(|open| open.flows[from as usize].unsent() < LOW_WATER_BYTES)
    }

    /// Takes up to `most` of the bytes that have reached an end.
    pub fn read(&mut self, id: ConnectionId, at: End, most: usize) -> Vec<u8> {
        let Some(connection) = self.connections.get_mut(&id) else { return Vec::new() };
        let (bytes, ack) = connection.flows[at.other() as usize].read(most, self.now);
        ack.into_iter().for_each(|ack| self.transmit(id, at, Segment::Ack(ack)));
        bytes
    }

    /// Ends a connection once what this end has written has arrived.
    pub fn close(&mut self, id: ConnectionId, at: End) {
        match self.connections.get_mut(&id).map(|connection| &mut connection.states[at as usize]) {
            Some(state @ State::Open) => {
                *state = State::Closing;
                self.pump(id, at);
            }
            _ => self.reset(id, at),
        }
    }

    /// Ends a connection at once.
    pub fn reset(&mut self, id: ConnectionId, at: End) {
        let Some(connection) = self.connections.get(&id) else { return };
        if matches!(connection.states[at as usize], State::Open | State::Closing) {
            self.transmit(id, at, Segment::Reset);
        }
        self.forget(id, at);
    }

    /// Changes what a relay's machine does with packets. Its connections end, in silence if the power is off.
    pub fn set_kernel(&mut self, relay: usize, kernel: Kernel) {
        self.lines[relay].kernel = kernel;
        let is_held = |connection: &Connection| {
            connection.relay == relay && connection.states[End::Relay as usize] != State::Opening
        };
        let mut held: Vec<_> =
            self.connections.iter().filter(|(_, open)| is_held(open)).map(|(id, _)| *id).collect();
        held.sort_unstable();
        for id in held {
            match kernel {
                Kernel::Off => self.forget(id, End::Relay),
                Kernel::Refusing | Kernel::Listening => self.reset(id, End::Relay),
            }
        }
    }

    fn forget(&mut self, id: ConnectionId, at: End) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.states[at as usize] = State::Gone;
        if let [State::Gone, State::Gone | State::Opening] = connection.states {
            self.connections.remove(&id);
        }
    }

    fn transmit(&mut self, id: ConnectionId, from: End, mut segment: Segment) {
        let Connection { user, relay, .. } = *self.connections[&id];
        if let Segment::Data(data) = &mut segment
            && data.push
            && self.accesses[user].is_browser
        {
            data.bytes += FRAMING_BYTES;
        }
        if !self.happens(self.lines[relay].impairment.segment_loss) {
            self.launch(user, relay, from.other(), Payload::Segment(id, segment));
        }
    }

    /// Sends what the windows allow, and sets the timer.
    fn pump(&mut self, id: ConnectionId, from: End) {
        let (now, end) = (self.now, from as usize);
        while let Some(connection) = self.connections.get_mut(&id)
            && matches!(connection.states[end], State::Open | State::Closing)
        {
            if let Some(data) = connection.flows[end].poll(now) {
                self.transmit(id, from, Segment::Data(data));
                continue;
            }
            match connection.flows[end].deadline() {
                Some(at) if connection.timers[end].is_none_or(|set| at < set) => {
                    connection.timers[end] = Some(at.max(now));
                    self.agenda.add(at.max(now), Event::Timeout(id, from));
                }
                None if connection.states[end] == State::Closing => self.reset(id, from),
                _ => {}
            }
            return;
        }
    }

    pub(super) fn expire(&mut self, id: ConnectionId, at: End) {
        let (now, end) = (self.now, at as usize);
        let Some(connection) = self.connections.get_mut(&id).filter(|open| open.timers[end] == Some(now))
        else {
            return;
        };
        connection.timers[end] = None;
        match connection.states[end] {
            State::Opening => {
                let again = now + SYN_TIMEOUT * (1 << connection.syns.min(6));
                (connection.timers[end], connection.syns) = (Some(again), connection.syns + 1);
                self.agenda.add(again, Event::Timeout(id, at));
                self.transmit(id, at, Segment::Syn);
            }
            State::Open | State::Closing if connection.flows[end].deadline().is_some_and(|at| at <= now) => {
                let data = connection.flows[end].expire(now);
                self.transmit(id, at, Segment::Data(data));
            }
            _ => {}
        }
        self.pump(id, at);
    }

    pub(super) fn receive_segment(&mut self, id: ConnectionId, at: End, segment: Segment) {
        let (now, end) = (self.now, at as usize);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let has_moved = connection.address.ip() != self.accesses[connection.user].address().ip();
        let line = &self.lines[connection.relay];
        let refuses =
            at == End::Relay && (has_moved || line.kernel != Kernel::Listening || line.rejects_connections);
        let address = connection.address;
        match (connection.states[end], segment) {
            (State::Open | State::Opening | State::Closing, Segment::Reset) => {
                let state = std::mem::replace(&mut connection.states[end], State::Reset);
                match (state, at) {
                    (State::Opening, End::User) => {
                        self.notify(id, at, Notice::Closed(id, "connection refused"))
                    }
                    (State::Open, _) => self.notify(id, at, Notice::Closed(id, "connection reset")),
                    _ => self.forget(id, at),
                }
            }
            (_, Segment::Reset) => {}
            _ if has_moved && at == End::User => {}
            (State::Reset | State::Gone, _) => self.transmit(id, at, Segment::Reset),
            _ if refuses => self.transmit(id, at, Segment::Reset),
            // A download has a port of its own.
            (State::Opening, Segment::Syn)
                if self.lines[connection.relay].ignores_connections && !connection.floods => {}
            (_, Segment::Syn) => self.transmit(id, at, Segment::SynAck),
            (State::Opening, _) => {
                (connection.states[end], connection.timers[end]) = (State::Open, None);
                self.notify(id, at, Notice::Opened(id, address));
                if at == End::User {
                    self.transmit(id, at, Segment::Handshaken);
                }
                self.receive_segment(id, at, segment);
            }
            (_, Segment::SynAck | Segment::Handshaken) => self.pump(id, at),
            (_, Segment::Data(data)) => {
                let flow = &mut connection.flows[at.other() as usize];
                let unread = flow.unread();
                let ack = flow.receive(data, now);
                if connection.floods {
                    flow.read(usize::MAX, now);
                } else if unread == 0 && flow.unread() > 0 {
                    self.notify(id, at, Notice::Readable(id));
                }
                ack.into_iter().for_each(|ack| self.transmit(id, at, Segment::Ack(ack)));
            }
            (_, Segment::Ack(ack)) => {
                let was_blocked = connection.flows[end].unsent() >= LOW_WATER_BYTES;
                connection.flows[end].acknowledged(ack, now);
                self.pump(id, at);
                if was_blocked
                    && self
                        .connections
                        .get(&id)
                        .is_some_and(|open| open.flows[end].unsent() < LOW_WATER_BYTES)
                {
                    self.notify(id, at, Notice::Writable(id));
                }
            }
        }
    }

    fn notify(&mut self, id: ConnectionId, at: End, notice: Notice) {
        let Connection { user, relay, floods, .. } = *self.connections[&id];
        if !floods {
            self.arrivals.push_back(match at {
                End::User => Arrival::User(user, notice),
                End::Relay => Arrival::Relay(relay, notice),
            });
        }
    }
}
