//! What a subscriber starts from, and what it tells its driver.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::secret::Addresses;
use tickproof_core::{FeedFile, Keyring, QueryId};
use tickproof_protocol::KnownRelays;

/// What a [`Subscriber`](super::Subscriber) starts from.
#[derive(Clone)]
pub struct Options {
    /// The feed and the keys to trust.
    pub keyring: Keyring,
    /// The relays. Their addresses mean something only to the driver, except that one with `://` takes no datagrams.
    pub relays: KnownRelays,
    /// The order in which they are asked.
    pub choice: Choice,
    /// A relay, listed or not, to use whenever it serves on time.
    pub prefer: Option<Arc<str>>,
    /// Whether to use datagrams where they work. The driver must then carry out [`Action::Datagram`].
    pub datagrams: bool,
    /// Whether to keep evidence for [`Subscriber::take_recording`](super::Subscriber::take_recording).
    pub record: bool,
    /// Whether a query of the past starts without the exchange's answer to a nonce. It is then served while the exchange
    /// is down, but perhaps from a history that has been given up.
    pub unconfirmed: bool,
}

impl fmt::Debug for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keyring, relays, choice, prefer, datagrams, record, unconfirmed } = self;
        f.debug_struct("Options")
            .field("keyring", keyring)
            .field("relays", relays)
            .field("choice", choice)
            .field("prefer", &Addresses(prefer))
            .field("datagrams", datagrams)
            .field("record", record)
            .field("unconfirmed", unconfirmed)
            .finish()
    }
}

impl Options {
    /// The operator's relays, chosen at random, with no datagrams and no recording.
    pub fn new(file: &FeedFile) -> Self {
        Self {
            keyring: Keyring::new(file.feed, file.lowest_serial),
            relays: KnownRelays::listed(file),
            choice: Choice::Spread,
            prefer: None,
            datagrams: false,
            record: false,
            unconfirmed: false,
        }
    }
}

/// The order in which relays are asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// That of the list, from its start. A relay is kept for as long as it serves.
    InOrder,
    /// The subscriber's own, by the relays' weights. It settles at the first that is near.
    Spread,
}

/// Names one connection to a relay. None is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// For the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a connection, and report a failure as its closing.
    Connect {
        /// Its name from now on.
        link: LinkId,
        /// Where to.
        relay: Arc<str>,
    },
    /// Write bytes, as soon as the connection is open.
    Send {
        /// The connection.
        link: LinkId,
        /// The bytes.
        bytes: Vec<u8>,
    },
    /// Drop a connection, with whatever is unread or unwritten.
    Close {
        /// The connection.
        link: LinkId,
    },
    /// Send a datagram. All go from one socket, and whatever comes to it is passed on.
    Datagram {
        /// Where to.
        relay: Arc<str>,
        /// The datagram.
        bytes: Vec<u8>,
    },
}

/// How a subscriber stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stats {
    /// The relay in use.
    pub relay: Option<Arc<str>>,
    /// Relays that are not asked, for a lie.
    pub shunned: Vec<Shunned>,
    /// Each query, and the longest that its last result's window can have been over, by the signed bound. There is
    /// no age before its first result, or without a bound.
    pub ages: Vec<(QueryId, Option<Duration>)>,
    /// What it has done so far.
    pub counts: Counts,
}

/// A relay that sent something false.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shunned {
    /// The relay.
    pub relay: Arc<str>,
    /// What was wrong.
    pub reason: String,
    /// How much longer it is not asked.
    pub remaining: Duration,
}

/// What a subscriber has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Bytes from relays.
    pub bytes: u64,
    /// Results verified.
    pub results: u64,
    /// Messages that failed verification, unless for want of the right key or for an old cursor.
    pub unverified: u64,
    /// Requests for what was lost or late.
    pub repairs: u64,
    /// Changes of relay.
    pub moves: u64,
    /// Packets that nothing prompted, where a connection counts when it opens and when it closes.
    pub unprompted: u64,
}

/// The retired keys and the list of relays that a subscriber has verified.
#[derive(Clone, Debug)]
pub struct Knowledge {
    pub(super) lowest_serial: u32,
    pub(super) relays: KnownRelays,
}

impl Knowledge {
    /// The relays.
    pub fn relays(&self) -> &KnownRelays {
        &self.relays
    }
}
