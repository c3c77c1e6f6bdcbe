//! What is on its way between subscribers and relays.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::prelude::*;
use tickproof_failover::LinkId;

/// A connection, by its subscriber's number and link.
pub type Peer = (usize, LinkId);

pub enum ToRelay {
    Connect,
    Bytes(Vec<u8>),
    Knock(Vec<u8>),
    Ping(Vec<u8>),
    Close,
}

pub enum ToUser {
    Bytes(Vec<u8>),
    Datagram(Vec<u8>),
    Closed(&'static str),
}

pub enum Message {
    Relay(usize, Peer, ToRelay),
    /// From a relay in one of its lives. A crash loses what that life had not yet got across.
    User {
        relay: usize,
        life: u32,
        peer: Peer,
        message: ToUser,
    },
    Timer(usize),
}

pub struct Transit {
    pub now: Duration,
    pub rng: StdRng,
    queue: BTreeMap<(Duration, u64), Message>,
    posted: u64,
}

impl Transit {
    pub fn new(seed: u64) -> Self {
        Self { now: Duration::ZERO, rng: StdRng::seed_from_u64(seed), queue: BTreeMap::new(), posted: 0 }
    }

    pub fn post(&mut self, at: Duration, message: Message) {
        self.posted += 1;
        self.queue.insert((at.max(self.now), self.posted), message);
    }

    /// The next message up to `until`. The clock moves to it, or else to `until`.
    pub fn next(&mut self, until: Duration) -> Option<Message> {
        let next = self.queue.first_entry().filter(|entry| entry.key().0 <= until);
        self.now = next.as_ref().map_or(until, |entry| entry.key().0);
        next.map(|entry| entry.remove())
    }
}

impl ToUser {
    pub fn is_closing(&self) -> bool {
        matches!(self, Self::Closed(_))
    }
}
