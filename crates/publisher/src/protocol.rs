//! What a publisher and a node say to each other.
//!
//! A publisher sends [`Open`] to every node at once. Nodes answer [`Reply::Waiting`] until they lead;
//! the leader answers [`Reply::Opened`], then takes [`Batch`]es and returns [`Reply::Acks`]. Before it gives a
//! stream a new writer, it has the request repeated: see [`Reply::Repeat`].
//!
//! Amendments belong to no stream. The leader asks for them with [`Reply::SendAmendments`], and ends with [`Reply::Amended`].
//!
//! A [`Greeting`], a [`Batch`] and an [`Update`] grow only by the extensions at their ends. [`tls`](crate::tls) has the version.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tickproof_protocol::Extensions;

use crate::extensions::Rest;
pub use crate::extensions::{BatchExtensions, GreetingExtensions, UpdateExtensions};
pub use crate::refusal::{Refusal, RefusalKind};
use crate::{Beginning, Fingerprint, Trail};

/// Batches that may be sent and not yet taken from [`Acks`](crate::Acks). It bounds a publisher's
/// memory, and is a second of batches sent every millisecond.
pub const WINDOW_BATCHES: usize = 1024;

/// Acknowledgements that the exchange keeps for a stream: a window in flight, and a window that the
/// application has taken and may not have saved.
pub const KEPT_ACKS: usize = 2 * WINDOW_BATCHES;

/// A stream's name is kept in replicated state, so it is short.
pub const MAX_STREAM_NAME_BYTES: usize = 128;

/// The most that one batch may hold. Larger ones would delay the entry that closes an epoch.
pub const MAX_BATCH_BYTES: usize = 512 << 10;

/// The most amendments in one request: five times as many trades as were broken after the crash of May 2010.
pub const MAX_AMENDMENTS: usize = 100_000;

/// More than those take in a message, or their acknowledgements.
pub const MAX_AMENDMENTS_BYTES: usize = MAX_AMENDMENTS * 192;

/// A node says something at least this often, so that silence means a frozen or cut-off node.
pub const KEEPALIVE: Duration = Duration::from_millis(50);

/// The size of each message of padding in a [`Trial`].
pub const PADDING_BYTES: usize = 4 << 10;

/// A publisher's first message on a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// The stream to open.
    pub open: Open,
    /// Asks for a [`Survey`] that covers these names, instead. `open` then reconnects a writer that never was.
    pub survey: Option<Vec<String>>,
    /// Says that nothing is to be opened, and that only the padding of a [`Trial`] follows.
    pub is_trial: bool,
    /// Nothing reads what a publisher of 0.5.0 sends here.
    pub unused: ([Beginning; 2], Option<String>),
    /// Says that the publisher has amendments, instead.
    pub amending: Option<Amending>,
    /// What [`Survey::objection`] is to be about.
    pub proposal: Option<Proposal>,
    /// Whether the stream starts with [`Start::NewTrades`](crate::Start::NewTrades). Only the opening of a stream says.
    pub has_new_trades: Option<bool>,
    /// All that later releases have added.
    #[serde(with = "crate::extensions")]
    pub extensions: GreetingExtensions,
}

impl Greeting {
    /// Only opens a stream.
    pub fn new(open: Open) -> Self {
        Self {
            open,
            survey: None,
            is_trial: false,
            unused: Default::default(),
            amending: None,
            proposal: None,
            has_new_trades: None,
            extensions: GreetingExtensions::default(),
        }
    }

    pub(crate) fn of_survey(names: Vec<String>) -> Self {
        let open = Open {
            stream: String::new(),
            writer: rand::random(),
            mode: Mode::Reconnect,
            first_unseen_row: 1,
        };
        Self { survey: Some(names), ..Self::new(open) }
    }
}

/// What the leader is to do with amendments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amending {
    /// Judge them, and acknowledge only those that it has.
    Check,
    /// Have them signed.
    Apply,
    /// Take a [`Sought`](crate::Sought) in the place of each, and answer with [`Reply::Found`].
    Find,
}

/// The only trade that fits a [`Sought`](crate::Sought).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Found {
    /// Its sequence number.
    pub seq: u64,
    /// Its exchange time.
    pub time_ns: u64,
    /// Its price and quantity at present, or just before its bust, in billionths.
    pub values: (i64, u64),
}

/// Says that an amendment is committed, signed and on offer to relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AmendAck {
    /// The epoch that holds it. Results that end with this epoch or later reflect it.
    pub epoch: u64,
    /// Whether the leader that answers had it already: from an earlier call or row, or from a leader that failed during
    /// this call.
    pub is_repeat: bool,
    /// Whether a later amendment has changed the same trade again.
    pub is_superseded: bool,
}

/// The amendments that do not fit the feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmatched {
    /// How many they are.
    pub count: usize,
    /// For the first [`Self::MAX_REASONS`], the row's index from 0, and what is wrong with it.
    pub reasons: Vec<(usize, String)>,
    /// How many of the other rows the exchange had. It has applied none of the rest.
    pub applied: usize,
}

impl Unmatched {
    /// As many as fill a screen.
    pub const MAX_REASONS: usize = 20;
}

/// The rows with which a run means to start a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The stream's name.
    pub stream: String,
    /// Up to [`Beginning::ROWS`] of them.
    pub first: Rows,
}

/// A request for a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    /// Names the stream among this publisher's streams.
    pub stream: String,
    /// Chosen at random by the publishing process. Only a stream's latest writer can add to it.
    pub writer: u64,
    /// What to do with the rows that the stream has already.
    pub mode: Mode,
    /// Acknowledgements are wanted from this row on.
    pub first_unseen_row: u64,
}

/// How a stream is opened. Repeating an [`Open`] with the same writer changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Start at row 1. The leader refuses if the stream has rows. In the log it starts the stream whatever it had.
    New,
    /// Take over from an earlier writer.
    Resume,
    /// The same writer is back after losing its connection.
    Reconnect,
}

/// Consecutive trades of a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rows {
    /// The first trade's row, counting from 1.
    pub first_row: u64,
    /// How many trades there are.
    pub count: u32,
    /// The encoded submissions, one after another.
    pub trades: Bytes,
}

/// A publisher's message on an open stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The trades. They enter the exchange's log as they are, so their layout never changes.
    pub rows: Rows,
    /// All that later releases have added.
    #[serde(with = "crate::extensions")]
    pub extensions: BatchExtensions,
}

impl From<Rows> for Batch {
    fn from(rows: Rows) -> Self {
        Self { rows, extensions: BatchExtensions::default() }
    }
}

/// Says that consecutive rows are committed, signed and on offer to relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The first row acknowledged, counting from 1.
    pub first_row: u64,
    /// How many rows are acknowledged.
    pub count: u64,
    /// The first row's sequence number. The other rows' follow it without gaps.
    pub first_seq: u64,
    /// The exchange time of all these rows, in nanoseconds since 1970.
    pub time_ns: u64,
    /// The epoch that holds them.
    pub epoch: u64,
}

impl Ack {
    /// The row after the last one acknowledged.
    pub fn end_row(&self) -> u64 {
        self.first_row + self.count
    }
}

/// A node's message to a publisher.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// This node takes no trades at present. It keeps the request in case that changes. The leader sends it too, before
    /// it opens a stream and whenever the members change.
    Waiting {
        /// Why not, for a person to read.
        reason: String,
        /// The addresses of the other members, which may have changed since `publisher.toml` was written.
        members: Vec<String>,
    },
    /// This node leads, and wants the [`Open`] again. That shows that the request is not left over from a
    /// process that has died, which could otherwise start a stream anew under its successor.
    Repeat,
    /// The stream is open.
    Opened {
        /// The first row that the exchange lacks.
        next_row: u64,
        /// Of the rows before it, unless the stream is older than fingerprints.
        fingerprint: Option<Fingerprint>,
        /// What else is known of them.
        evidence: Evidence,
    },
    /// The next acknowledgements in order, or none as a sign of life.
    Acks(Vec<Ack>),
    /// Trying again will not help, for this reason.
    Refused(String),
    /// Ends the answer to [`Greeting::survey`].
    Surveyed {
        /// [`Survey::used`], or why there is no answer.
        used: Result<Vec<String>, String>,
        /// It is never given, and a publisher of 0.5.0 expects its place.
        unused: Option<()>,
        /// [`Survey::objection`].
        objection: Option<String>,
    },
    /// Part of that answer. Each stream comes by itself, so that a slow line is not taken for a silent one.
    Listed(Listed),
    /// This node leads, and wants the amendments: one message that has them encoded one after another.
    SendAmendments,
    /// The leader has read more of their trades, or signed more of them, so the publisher's patience starts anew.
    Advanced,
    /// Ends the answer to [`Greeting::amending`].
    Amended(Result<Vec<AmendAck>, Unmatched>),
    /// Takes its place after [`Amending::Find`].
    Found(Result<Vec<Found>, Unmatched>),
}

/// A [`Reply`], with what may follow it. A node may send the reply alone if it has nothing to add.
#[derive(Debug, Serialize, Deserialize)]
#[serde(try_from = "(Reply, Rest)")]
pub struct Update {
    /// The reply.
    pub reply: Reply,
    /// The row that the leader is waiting to receive, and what to do if that was sent long ago. There is none while the
    /// leader itself holds the stream back.
    pub awaited: Option<(u64, Trial)>,
    /// After [`Reply::Waiting`], the numbers of the nodes that have left for good. The publisher believes them no more.
    pub replaced: BTreeSet<u64>,
    /// After [`Reply::Acks`], why the next row is not acknowledged although the leader has it.
    pub held: Option<String>,
    /// All that later releases have added.
    #[serde(serialize_with = "crate::extensions::serialize")]
    pub extensions: UpdateExtensions,
}

impl From<Reply> for Update {
    fn from(reply: Reply) -> Self {
        let (awaited, replaced, held, extensions) = Default::default();
        Self { reply, awaited, replaced, held, extensions }
    }
}

impl From<Refusal> for Update {
    fn from(Refusal { kind, reason }: Refusal) -> Self {
        let mut update = Self::from(Reply::Refused(reason));
        update.extensions.refusal = (kind != RefusalKind::Other).then_some(kind);
        update
    }
}

impl TryFrom<(Reply, Rest)> for Update {
    type Error = Box<dyn std::error::Error>;

    fn try_from((reply, Rest(rest)): (Reply, Rest)) -> Result<Self, Self::Error> {
        if rest.is_empty() {
            return Ok(reply.into());
        }
        let ((awaited, replaced, held), rest) = postcard::take_from_bytes(&rest)?;
        Ok(Self { reply, awaited, replaced, held, extensions: Extensions::read(rest)? })
    }
}

/// Asks a publisher that is behind to send padding to another member. The leader hands over to that member if its line
/// proves much wider.
#[derive(Debug, Serialize, Deserialize)]
pub struct Trial {
    /// The member's address.
    pub address: String,
    /// How fast to send.
    pub bytes_per_s: u64,
}

/// What a new writer can hold its own records against.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// Of the stream's rows, unless it is older than trails.
    pub trail: Option<Trail>,
    /// The sequence number of the row before [`Open::first_unseen_row`], if that is still kept.
    pub last_seen_seq: Option<u64>,
}

/// What the exchange knows of a publisher's streams.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// Those that it remembers, the last used first. More of their rows may be on their way, even from a writer that has died, until the stream
    /// is opened again.
    pub streams: Vec<Listed>,
    /// Those of the names asked for that a stream has had, remembered or not.
    pub used: Vec<String>,
    /// Why the leader would refuse the rows of the [`Proposal`].
    pub objection: Option<String>,
}

/// One stream of a [`Survey`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// Its name.
    pub name: String,
    /// The first row whose acknowledgement can be repeated.
    pub first_kept_row: u64,
    /// Its rows.
    pub summary: Summary,
}

/// What stands for a stream's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many there are.
    pub rows: u64,
    /// Unless the stream is older than fingerprints.
    pub fingerprint: Option<Fingerprint>,
    /// Unless the stream is older than trails.
    pub trail: Option<Trail>,
}
