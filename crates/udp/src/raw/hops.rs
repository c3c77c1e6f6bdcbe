//! Remembers where the kernel would send each peer's frames, for as long as that holds.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::netlink::{Card, Change, Mac, Netlink};

/// All is forgotten at this many peers, since nothing says when one has left.
const MAX_PEERS: usize = 1 << 18;
/// The time between looks at what has changed.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Routes asked for between looks, at about 5 µs each. Other peers' datagrams go by the socket meanwhile.
const QUESTIONS: u32 = 200;
/// The kernel checks on a neighbour only while it sends to it, so it is left a datagram this often.
const REMIND_EVERY: Duration = Duration::from_secs(5);

/// What a frame needs besides its own addresses.
pub(super) struct Hop {
    pub from: Mac,
    pub to: Mac,
    pub mtu: usize,
}

pub(super) struct Hops {
    netlink: Netlink,
    name: String,
    /// The index that the sender is bound to.
    index: u32,
    /// The port that it sends from.
    port: u16,
    /// `None` while the interface is gone.
    card: Option<Card>,
    peers: Peers,
    neighbours: Vec<Neighbour>,
    places: HashMap<IpAddr, u32>,
    looked_at: Instant,
    reminded_at: Instant,
    questions: u32,
}

struct Neighbour {
    mac: Option<Mac>,
    /// Whether its next datagram is left to the kernel.
    needs_reminder: bool,
}

/// The place in `neighbours` and the MTU, unless the route leads elsewhere.
type Route = Option<(u32, u16)>;

/// By local address, remote address and remote port. Each family has its own table, so that the commoner takes few cache lines.
#[derive(Default)]
struct Peers {
    v4: FxHashMap<(u32, u32, u16), Route>,
    v6: FxHashMap<Peer, Route>,
}

type Peer = (IpAddr, IpAddr, u16);

impl Peers {
    #[inline]
    fn v4_key(peer: Peer) -> Option<(u32, u32, u16)> {
        let (IpAddr::V4(from), IpAddr::V4(to), port) = peer else { return None };
        Some((from.to_bits(), to.to_bits(), port))
    }

    #[inline]
    fn get(&self, peer: Peer) -> Option<Route> {
        Self::v4_key(peer).map_or_else(|| self.v6.get(&peer), |key| self.v4.get(&key)).copied()
    }

    fn insert(&mut self, peer: Peer, route: Route) {
        match Self::v4_key(peer) {
            Some(key) => self.v4.insert(key, route),
            None => self.v6.insert(peer, route),
        };
    }
}

impl Hops {
    pub fn new(name: &str, index: u32, port: u16) -> io::Result<Self> {
        let mut netlink = Netlink::open()?;
        Ok(Self {
            card: Some(netlink.card(name)?),
            netlink,
            name: name.into(),
            index,
            port,
            peers: Peers::default(),
            neighbours: Vec::new(),
            places: HashMap::new(),
            looked_at: Instant::now(),
            reminded_at: Instant::now(),
            questions: QUESTIONS,
        })
    }

    /// Takes in what has changed, unless it just has.
    pub fn follow(&mut self, now: Instant) {
        if now - self.looked_at < LOOK_EVERY {
            return;
        }
        (self.looked_at, self.questions) = (now, QUESTIONS);
        if now - self.reminded_at >= REMIND_EVERY {
            self.reminded_at = now;
            self.neighbours.iter_mut().for_each(|neighbour| neighbour.needs_reminder = true);
        }
        let mut forget = self.peers.v4.len() + self.peers.v6.len() >= MAX_PEERS;
        while let Some(change) = self.netlink.change() {
            match change {
                Change::Neighbour { interface, address, mac } if interface == self.index => {
                    self.places.get(&address).inspect(|place| self.neighbours[**place as usize].mac = mac);
                }
                Change::Neighbour { .. } => {}
                Change::Routes => forget = true,
            }
        }
        if forget {
            self.peers = Peers::default();
            self.neighbours.clear();
            self.places.clear();
            let had_card = self.card.is_some();
            self.card = self.netlink.card(&self.name).ok().filter(|card| card.index == self.index);
            if had_card && self.card.is_none() {
                tracing::warn!(
                    interface = self.name,
                    "the interface is gone, so no more raw frames are sent"
                );
            }
        }
    }

    /// `None` leaves this datagram to the kernel.
    #[inline]
    pub fn find(&mut self, peer: Peer) -> Option<Hop> {
        let card = self.card?;
        let (place, mtu) = self.peers.get(peer).or_else(|| self.learn(peer, card))??;
        let neighbour = &mut self.neighbours[place as usize];
        if std::mem::take(&mut neighbour.needs_reminder) {
            return None;
        }
        Some(Hop { from: card.mac, to: neighbour.mac?, mtu: mtu.into() })
    }

    #[cold]
    fn learn(&mut self, peer @ (from, to, port): Peer, card: Card) -> Option<Route> {
        self.questions = self.questions.checked_sub(1)?;
        let route = self
            .netlink
            .route((from, self.port).into(), (to, port).into())
            .filter(|route| route.interface == self.index);
        let learnt = route.map(|route| {
            let place = *self.places.entry(route.neighbour).or_insert_with(|| {
                let mac = self.netlink.neighbour(self.index, route.neighbour);
                self.neighbours.push(Neighbour { mac, needs_reminder: false });
                self.neighbours.len() as u32 - 1
            });
            (place, route.mtu.unwrap_or(usize::MAX).min(card.mtu).min(u16::MAX.into()) as u16)
        });
        self.peers.insert(peer, learnt);
        Some(learnt)
    }
}
