//! Finds where the kernel would send a peer's frames. The answer is kept by whoever keeps the peer, and holds until
//! the routes change.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::netlink::{Card, Change, Mac, Netlink};
use crate::RouteNote;

/// All is forgotten at this many neighbours, since nothing says when one is no longer needed.
const MAX_NEIGHBOURS: usize = 1 << 18;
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
    /// Counts the times that all was forgotten, from 1. A note of an earlier era is void.
    era: u32,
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

/// The local address, the remote address and the remote port.
type Peer = (IpAddr, IpAddr, u16);

impl Hops {
    pub fn new(name: &str, index: u32, port: u16) -> io::Result<Self> {
        let mut netlink = Netlink::open()?;
        Ok(Self {
            card: Some(netlink.card(name)?),
            netlink,
            name: name.into(),
            index,
            port,
            era: 1,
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
        let mut forget = self.neighbours.len() >= MAX_NEIGHBOURS;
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
            self.era = self.era.checked_add(1).unwrap_or(1);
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

    /// `None` leaves this datagram to the kernel. The peer's `note` has an era, a place in `neighbours` and an MTU, which is
    /// 0 if the route leads elsewhere.
    #[inline]
    pub fn find(&mut self, peer: Peer, note: &mut RouteNote) -> Option<Hop> {
        let card = self.card?;
        if note[0] != self.era {
            *note = self.learn(peer, card)?;
        }
        let [_, place, mtu @ (1..)] = *note else { return None };
        let neighbour = &mut self.neighbours[place as usize];
        if std::mem::take(&mut neighbour.needs_reminder) {
            return None;
        }
        Some(Hop { from: card.mac, to: neighbour.mac?, mtu: mtu as usize })
    }

    #[cold]
    fn learn(&mut self, (from, to, port): Peer, card: Card) -> Option<RouteNote> {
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
            (place, route.mtu.unwrap_or(usize::MAX).min(card.mtu) as u32)
        });
        let (place, mtu) = learnt.unwrap_or_default();
        Some([self.era, place, mtu])
    }
}
