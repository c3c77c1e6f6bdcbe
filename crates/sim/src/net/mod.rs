//! The modelled network and the clock. It carries datagrams and TCP connections, and knows nothing of what they say.

mod agenda;
mod ends;
mod flow;
mod link;
mod paths;
mod tcp;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

pub use ends::{Access, Impairment, Kernel, Line};
pub use link::{Link, Unit};
pub use paths::{Paths, REGIONS};
use rustc_hash::FxHashMap;
pub use tcp::ConnectionId;
use tickproof_market::Random;

use self::agenda::Agenda;
use self::paths::Place;
use self::tcp::{Connection, Segment};

/// IPv4's header with UDP's, and with TCP's.
const UDP_HEADER_BYTES: usize = 28;
const TCP_HEADER_BYTES: usize = 52;

/// An end of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// The subscriber's.
    User,
    /// The relay's.
    Relay,
}

/// What a machine's kernel tells its program.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A datagram, with its source.
    Datagram(SocketAddr, Vec<u8>),
    /// A handshake has ended. The address is the subscriber's.
    Opened(ConnectionId, SocketAddr),
    /// Bytes have come where none were waiting.
    Readable(ConnectionId),
    /// A connection takes writes again.
    Writable(ConnectionId),
    /// The other end has gone. What it sent can still be read, and this end must still be closed.
    Closed(ConnectionId, &'static str),
}

/// What happens next.
#[derive(Debug)]
pub enum Arrival {
    /// At the subscriber with this number.
    User(usize, Notice),
    /// At the relay with this number.
    Relay(usize, Notice),
    /// The subscriber with this number asked to be woken now.
    Alarm(usize),
}

/// A datagram as an eavesdropper saw it leave.
#[derive(Clone, Debug)]
pub struct Overheard {
    /// The subscriber's address.
    pub address: SocketAddr,
    /// The relay's number.
    pub relay: usize,
    /// Where it was going.
    pub to: End,
    /// What it said.
    pub bytes: Vec<u8>,
}

#[derive(Clone)]
enum Payload {
    /// With the subscriber's address.
    Datagram(SocketAddr, Vec<u8>),
    Segment(ConnectionId, Segment),
}

#[derive(Clone)]
struct Packet {
    user: usize,
    relay: usize,
    to: End,
    payload: Payload,
}

enum Event {
    /// It has crossed its path, and may yet meet a link.
    Crossed(Packet),
    Arrived(Packet),
    Timeout(ConnectionId, End),
    Alarm(usize),
}

/// Everything between the programs.
pub struct Net {
    /// The subscribers' attachments, by their numbers.
    pub accesses: Vec<Access>,
    /// The relays'.
    pub lines: Vec<Line>,
    /// The bottlenecks that those name.
    pub links: Vec<Link>,
    /// While this is `Some`, every datagram is copied to it.
    pub tap: Option<Vec<Overheard>>,
    paths: Paths,
    now: Duration,
    random: Random,
    agenda: Agenda<Event>,
    arrivals: VecDeque<Arrival>,
    connections: FxHashMap<ConnectionId, Box<Connection>>,
    opened: usize,
}

impl End {
    fn other(self) -> Self {
        if self == Self::User { Self::Relay } else { Self::User }
    }
}

impl Payload {
    fn wire_bytes(&self) -> usize {
        match self {
            Self::Datagram(_, bytes) => UDP_HEADER_BYTES + bytes.len(),
            Self::Segment(_, Segment::Data(data)) => TCP_HEADER_BYTES + data.bytes,
            Self::Segment(..) => TCP_HEADER_BYTES,
        }
    }
}

impl Net {
    /// With no subscriber and no bottleneck yet.
    pub fn new(paths: Paths, relays: usize, seed: u64) -> Self {
        let mut random = Random::keyed(seed, 1);
        Self {
            accesses: Vec::new(),
            lines: (0..relays).map(|number| Line::new(Place::of_relay(number, &mut random))).collect(),
            links: Vec::new(),
            tap: None,
            paths,
            now: Duration::ZERO,
            random,
            agenda: Agenda::new(),
            arrivals: VecDeque::new(),
            connections: FxHashMap::default(),
            opened: 0,
        }
    }

    /// True time, from the feed's genesis.
    #[inline]
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The kind of network.
    pub fn paths(&self) -> Paths {
        self.paths
    }

    /// Attaches a subscriber, and returns its number.
    pub fn add_access(&mut self) -> usize {
        let number = self.accesses.len();
        let place = Place::of_subscriber(number, &mut self.random);
        self.accesses.push(Access::new(number, place, self.now));
        number
    }

    /// Adds a bottleneck, and returns its place in [`Self::links`].
    pub fn add_link(&mut self, link: Link) -> usize {
        self.links.push(link);
        self.links.len() - 1
    }

    /// A path's mean round trip with empty queues. Programs must measure their own.
    pub fn round_trip(&self, user: usize, relay: usize) -> Duration {
        let line = &self.lines[relay];
        self.paths.mean_round_trip(&self.accesses[user].place, &line.place) + 2 * line.impairment.delay
    }

    /// Asks for an [`Arrival::Alarm`].
    pub fn set_alarm(&mut self, user: usize, at: Duration) {
        self.agenda.add(at.max(self.now), Event::Alarm(user));
    }

    /// Sends a subscriber's datagram.
    pub fn send_up(&mut self, user: usize, relay: usize, bytes: Vec<u8>) {
        let address = self.accesses[user].bind(self.now);
        self.send(Overheard { address, relay, to: End::Relay, bytes });
    }

    /// Sends a relay's datagram.
    pub fn send_down(&mut self, relay: usize, address: SocketAddr, bytes: Vec<u8>) {
        self.send(Overheard { address, relay, to: End::User, bytes });
    }

    /// Sends a relay's datagrams of `segment_bytes` each, and a shorter last one.
    pub fn send_batch(&mut self, relay: usize, address: SocketAddr, bytes: &[u8], segment_bytes: usize) {
        let longest = || Payload::Datagram(address, vec![0; bytes.len().min(segment_bytes)]).wire_bytes();
        let access = Access::number_of(address).and_then(|user| self.accesses.get_mut(user));
        match access.filter(|access| access.drops_batches && longest() > access.mtu) {
            Some(access) => access.dropped += 1,
            None => {
                bytes.chunks(segment_bytes).for_each(|bytes| self.send_down(relay, address, bytes.into()))
            }
        }
    }

    /// Sends a datagram in anybody's name.
    pub fn send(&mut self, datagram: Overheard) {
        self.tap.iter_mut().for_each(|tap| tap.push(datagram.clone()));
        let Overheard { address, relay, to, mut bytes } = datagram;
        let Some(user) = Access::number_of(address).filter(|user| *user < self.accesses.len()) else {
            return;
        };
        let Impairment { loss, request_loss, repeats, damage, .. } = self.lines[relay].impairment;
        let is_repeated = self.happens(repeats);
        if to == End::User && self.happens(damage) && !bytes.is_empty() {
            let place = self.random.below(bytes.len() as u64) as usize;
            *self.lines[relay].damaged.entry(user).or_default() += 1 + u64::from(is_repeated);
            bytes[place] ^= self.random.between(1, 255) as u8;
        }
        if is_repeated {
            self.launch(user, relay, to, Payload::Datagram(address, bytes.clone()));
        }
        if !self.happens(if to == End::User { loss } else { request_loss }) {
            self.launch(user, relay, to, Payload::Datagram(address, bytes));
        }
    }

    /// The next arrival up to `until`. The clock moves to it, or else to `until`.
    pub fn next(&mut self, until: Duration) -> Option<Arrival> {
        while self.arrivals.is_empty() {
            let Some((at, event)) = self.agenda.pop(until) else {
                self.now = until;
                break;
            };
            self.now = at;
            match event {
                Event::Crossed(packet) => self.enter(packet),
                Event::Arrived(packet) => self.deliver(packet),
                Event::Timeout(id, end) => self.expire(id, end),
                Event::Alarm(user) => return Some(Arrival::Alarm(user)),
            }
        }
        self.arrivals.pop_front()
    }

    fn happens(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.random.fraction() < chance
    }

    fn launch(&mut self, user: usize, relay: usize, to: End, payload: Payload) -> Option<()> {
        let (line, access, mut at) = (&mut self.lines[relay], &mut self.accesses[user], self.now);
        let (is_datagram, mut dice) = (matches!(payload, Payload::Datagram(..)), access.launch(to, at));
        if to == End::User {
            line.packets[End::User as usize] += 1;
            line.segments += u64::from(matches!(payload, Payload::Segment(_, Segment::Data(_))));
            line.bytes += payload.wire_bytes() as u64;
            at += line
                .link
                .map_or(Some(Duration::ZERO), |link| self.links[link].pass(payload.wire_bytes(), at))?;
        } else if let Some(link) = access.link.filter(|link| self.links[*link].unit == Unit::Packets) {
            at += self.links[link].pass(payload.wire_bytes(), at)?;
        }
        let is_cut = if to == End::User { access.cut_down } else { access.cut_up };
        let is_blocked = if is_datagram {
            access.blocks_datagrams || payload.wire_bytes() > access.mtu
        } else {
            access.blocks_connections
        };
        if is_cut || is_blocked {
            access.dropped += 1;
            return None;
        }
        at += self.paths.cross(&access.place, &line.place, at, &mut dice)? + line.impairment.delay;
        let last = &mut access.last[to as usize];
        at = if last.1 == relay { at.max(last.0) } else { at };
        *last = (at, relay);
        if is_datagram && !line.impairment.jitter.is_zero() {
            at += line.impairment.jitter.mul_f64(self.random.fraction());
        }
        self.agenda.add(at, Event::Crossed(Packet { user, relay, to, payload }));
        Some(())
    }

    fn enter(&mut self, packet: Packet) {
        let link = match packet.to {
            End::User => self.accesses[packet.user].link,
            End::Relay => {
                self.lines[packet.relay].link.filter(|link| self.links[*link].unit == Unit::Packets)
            }
        };
        match link.map(|link| self.links[link].pass(packet.payload.wire_bytes(), self.now)) {
            None => self.deliver(packet),
            Some(Some(wait)) => self.agenda.add(self.now + wait, Event::Arrived(packet)),
            Some(None) => {}
        }
    }

    fn deliver(&mut self, Packet { user, relay, to, payload }: Packet) {
        let (line, access) = (&mut self.lines[relay], &mut self.accesses[user]);
        if to == End::Relay {
            if line.kernel == Kernel::Off {
                return;
            }
            line.packets[End::Relay as usize] += 1;
            if line.is_overrun {
                line.overruns += 1;
                return;
            }
        }
        match (payload, to) {
            (Payload::Segment(id, segment), _) => self.receive_segment(id, to, segment),
            (Payload::Datagram(from, bytes), End::Relay) if line.kernel == Kernel::Listening => {
                self.arrivals.push_back(Arrival::Relay(relay, Notice::Datagram(from, bytes)));
            }
            (Payload::Datagram(..), End::Relay) => {}
            (Payload::Datagram(to, bytes), End::User)
                if to == access.address() && access.is_bound(self.now) =>
            {
                self.arrivals.push_back(Arrival::User(user, Notice::Datagram(Line::address(relay), bytes)));
            }
            (Payload::Datagram(..), End::User) => access.dropped += 1,
        }
    }
}
