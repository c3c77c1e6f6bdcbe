//! Which transports pass the subscriber's own network.

use tickproof_core::{NEVER, Nanos};

use crate::tuning::{LEASE, PATIENT};

/// How messages travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Datagrams,
    Stream,
}

/// What all relays together have shown of them.
pub struct Transports {
    allows_datagrams: bool,
    heard_at: Nanos,
    has_streamed: bool,
    /// While no connection has opened since one that a query was moved to failed to, when to try the next.
    next_try: Option<Nanos>,
    opening: Nanos,
}

impl Transport {
    /// An address with a scheme takes no datagrams: whoever uses TLS wants nothing in the clear.
    pub fn towards(self, relay: &str) -> Self {
        if relay.contains("://") { Self::Stream } else { self }
    }
}

impl Transports {
    pub fn new(allows_datagrams: bool) -> Self {
        Self { allows_datagrams, heard_at: -NEVER, has_streamed: false, next_try: None, opening: 0 }
    }

    pub fn allows_datagrams(&self) -> bool {
        self.allows_datagrams
    }

    /// When a relay's datagram last came.
    pub fn heard_at(&self) -> Nanos {
        self.heard_at
    }

    pub fn note_datagram(&mut self, now: Nanos) {
        self.heard_at = now;
    }

    pub fn datagrams_work(&self, now: Nanos) -> bool {
        now - self.heard_at < LEASE
    }

    /// Whether a connection has ever brought anything.
    pub fn has_streamed(&self) -> bool {
        self.has_streamed
    }

    /// Whether the path seems to pass only datagrams.
    pub fn lacks_streams(&self) -> bool {
        self.next_try.is_some()
    }

    /// Call when a connection has brought its first bytes.
    pub fn note_stream(&mut self) {
        (self.has_streamed, self.next_try) = (true, None);
    }

    /// Call when one that a query was moved to has brought none.
    pub fn note_no_stream(&mut self, now: Nanos) {
        self.next_try.get_or_insert(now);
    }

    /// Says whether it is time to see if streams are still lacking, and if so, puts the next time off.
    pub fn take_try(&mut self, now: Nanos) -> bool {
        self.next_try.as_mut().filter(|at| now >= **at).map(|at| *at = now + PATIENT.longest).is_some()
    }

    /// How long the connections of recent homes took to bring anything, or zero.
    pub fn opening(&self) -> Nanos {
        self.opening
    }

    /// Takes in a new home's. It grows only slowly, since a busy relay keeps connections waiting.
    pub fn note_opening(&mut self, opening: Nanos) {
        self.opening = if self.opening == 0 { opening } else { opening.min(self.opening * 3 / 2) };
    }
}
