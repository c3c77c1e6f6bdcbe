//! What a subscriber tells its application and its driver.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::wire::Refusal;
use crate::{Answer, Content, Rejection};

/// The weight of waiting events at which reading stops: a few megabytes. One update may overshoot it.
const MAX_WEIGHT: usize = 32 * 1024;
/// What an event weighs, where each of its rows or trades weighs 1.
const EVENT_WEIGHT: usize = 8;

/// Names a query. A subscriber counts its queries from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u32);

/// Names one connection to a relay. None is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// For the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A query's next result. Each comes once and in order, however late.
    Result {
        /// The query.
        query: QueryId,
        /// The verified result.
        answer: Answer,
        /// Whether its window provably ended at most 2 s before this event was taken.
        fresh: bool,
        /// Who delivered it.
        relay: Arc<str>,
        /// The bytes of the query's updates since its last result.
        bytes: u32,
    },
    /// A query's last result has grown too old. It is fresh again with its next fresh result.
    Stale {
        /// The query.
        query: QueryId,
    },
    /// No relay will serve a query. This is its last event.
    Ended {
        /// The query.
        query: QueryId,
        /// Why, partly in a relay's untrusted words.
        reason: String,
    },
    /// A message failed verification and changed nothing. Its connection is closed.
    Rejected {
        /// Who sent it.
        relay: Arc<str>,
        /// What was wrong.
        rejection: Rejection,
    },
    /// A relay declined.
    Refused {
        /// The relay.
        relay: Arc<str>,
        /// The query, unless it declined all.
        query: Option<QueryId>,
        /// The kind of reason.
        refusal: Refusal,
        /// The reason, in the relay's untrusted words.
        reason: String,
    },
    /// A connection failed before it brought anything. Failures in a row at one relay are reported once.
    Unreachable {
        /// The relay.
        relay: Arc<str>,
        /// What the driver said.
        reason: String,
    },
    /// Results come over another connection from here on.
    Switched {
        /// The relay that was left.
        from: Arc<str>,
        /// The relay now in use, which may be the same.
        to: Arc<str>,
        /// Why, perhaps partly in a relay's untrusted words.
        reason: String,
    },
}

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
    /// Send a datagram to the connection's remote address and port. Knocks and pings go from one socket, and
    /// whatever comes to it is passed on.
    Knock {
        /// The connection.
        link: LinkId,
        /// The datagram.
        bytes: Vec<u8>,
    },
    /// Send a datagram to a relay, which may have no connection.
    Ping {
        /// Where to.
        relay: Arc<str>,
        /// The datagram.
        bytes: Vec<u8>,
    },
    /// Drop a connection, with whatever is unread or unwritten.
    Close {
        /// The connection.
        link: LinkId,
    },
}

impl Event {
    /// The query that this is about, if it is about one.
    pub fn query(&self) -> Option<QueryId> {
        match self {
            Self::Result { query, .. } | Self::Stale { query } | Self::Ended { query, .. } => Some(*query),
            Self::Refused { query, .. } => *query,
            Self::Rejected { .. } | Self::Unreachable { .. } | Self::Switched { .. } => None,
        }
    }

    fn weight(&self) -> usize {
        let Self::Result { answer, .. } = self else { return EVENT_WEIGHT };
        EVENT_WEIGHT
            + match answer.content() {
                Content::Trades(change) => change.added.len(),
                Content::Rows(rows) => rows.iter().len(),
            }
    }
}

/// The events that the application has not taken.
#[derive(Debug, Default)]
pub(super) struct Events {
    queue: VecDeque<Event>,
    weight: usize,
    full: bool,
}

impl Events {
    pub fn push(&mut self, event: Event) {
        self.weight += event.weight();
        self.full |= self.weight >= MAX_WEIGHT;
        if self.queue.capacity() == 0 {
            self.queue.reserve_exact(1);
        }
        self.queue.push_back(event);
    }

    pub fn pop(&mut self) -> Option<Event> {
        self.queue.pop_front().inspect(|event| self.weight -= event.weight())
    }

    pub fn forget(&mut self, query: QueryId) {
        self.queue.retain(|event| event.query() != Some(query));
        self.weight = self.queue.iter().map(Event::weight).sum();
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// True from when the limit is reached until [`Self::reopen`] succeeds.
    pub fn is_full(&self) -> bool {
        self.full
    }

    /// Whether a full queue has just drained by half.
    pub fn reopen(&mut self) -> bool {
        let reopened = self.full && self.weight <= MAX_WEIGHT / 2;
        self.full &= !reopened;
        reopened
    }
}
