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
    /// `None` while the interface is gone.
    card: Option<Card>,
    /// By local and remote address: the place in `neighbours` and the MTU, unless the route leads elsewhere.
    peers: FxHashMap<(IpAddr, IpAddr), Option<(u32, u16)>>,
    neighbours: Vec<Neighbour>,
    places: HashMap<IpAddr, u32>,
    looked_at: Instant,
    questions: u32,
}

struct Neighbour {
    mac: Option<Mac>,
    reminded_at: Instant,
}

impl Hops {
    pub fn new(name: &str, index: u32) -> io::Result<Self> {
        let mut netlink = Netlink::open()?;
        Ok(Self {
            card: Some(netlink.card(name)?),
            netlink,
            name: name.into(),
            index,
            peers: FxHashMap::default(),
            neighbours: Vec::new(),
            places: HashMap::new(),
            looked_at: Instant::now(),
            questions: QUESTIONS,
        })
    }

    /// Takes in what has changed, unless it just has.
    pub fn follow(&mut self, now: Instant) {
        if now - self.looked_at < LOOK_EVERY {
            return;
        }
        (self.looked_at, self.questions) = (now, QUESTIONS);
        let mut forget = self.peers.len() >= MAX_PEERS;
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
            self.peers.clear();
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
    pub fn find(&mut self, from: IpAddr, to: IpAddr) -> Option<Hop> {
        let card = self.card?;
        let known = self.peers.get(&(from, to)).copied();
        let (place, mtu) = known.or_else(|| self.learn(from, to, card))??;
        let neighbour = &mut self.neighbours[place as usize];
        if self.looked_at - neighbour.reminded_at >= REMIND_EVERY {
            neighbour.reminded_at = self.looked_at;
            return None;
        }
        Some(Hop { from: card.mac, to: neighbour.mac?, mtu: mtu.into() })
    }

    #[cold]
    fn learn(&mut self, from: IpAddr, to: IpAddr, card: Card) -> Option<Option<(u32, u16)>> {
        self.questions = self.questions.checked_sub(1)?;
        let route = self.netlink.route(from, to).filter(|route| route.interface == self.index);
        let learnt = route.map(|route| {
            let place = *self.places.entry(route.neighbour).or_insert_with(|| {
                let mac = self.netlink.neighbour(self.index, route.neighbour);
                self.neighbours.push(Neighbour { mac, reminded_at: self.looked_at });
                self.neighbours.len() as u32 - 1
            });
            (place, route.mtu.unwrap_or(usize::MAX).min(card.mtu).min(u16::MAX.into()) as u16)
        });
        self.peers.insert((from, to), learnt);
        Some(learnt)
    }
}
