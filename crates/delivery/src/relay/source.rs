//! What a driver gives the relay's machine: evidence to send, and a way to send it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tickproof_core::proof::schedule::Schedule;
use tickproof_core::{Cursor, Epoch, Nonce, Refusal, Standing};
use tickproof_protocol::{Entry, RelayList, Revision};

use super::User;

/// Where the evidence comes from. Its bytes are opaque here.
pub trait Source {
    /// The relay's place in one query.
    type Stream: Place;

    /// The first epoch that it lacks. It never falls.
    fn end(&self) -> Epoch;

    /// The serial of the key that signed the newest epoch.
    fn key_serial(&self) -> u32;

    /// Appends that key's delegation, as evidence.
    fn put_key(&self, out: &mut Vec<u8>);

    /// That of the feed's sources in the newest epoch, if it signs their progress.
    fn standing(&self) -> Option<Standing>;

    /// Appends the newest head, as evidence of that.
    fn put_standing(&self, out: &mut Vec<u8>);

    /// The operator's newest list of relays.
    fn relays(&self) -> Option<&RelayList>;

    /// Starts a query at its cursor. Both come from `user`, a stranger who says which `revision` its client has.
    fn open(&mut self, user: User, entry: &Entry<'_>, revision: Revision) -> Result<Self::Stream, Declined>;

    /// Where a query [starts](tickproof_core::TimeProof::first_cursor), if this `time` proof answers `nonce`.
    fn first_cursor(&self, text: &str, nonce: Nonce, time: &[u8]) -> Option<Cursor>;

    /// Moves a stream back or ahead to another cursor.
    fn rewind(&mut self, stream: &mut Self::Stream, cursor: Cursor) -> Result<(), Declined>;

    /// About how many bytes bring a due stream up to date, if that is cheap enough to prove while others wait.
    fn quick_bytes(&self, stream: &Self::Stream) -> Option<usize>;

    /// Whether even one step of a stream that is not quick takes megabytes.
    fn is_heavy(&self, stream: &Self::Stream) -> bool;

    /// For a due stream that is owed a proof of every epoch, whether its due results surely equal its last.
    fn is_unchanged(&mut self, stream: &mut Self::Stream) -> Option<bool>;

    /// Hears of the streams that are about to be proven, so that it can have the processor fetch what they need.
    #[inline]
    fn fetch_ahead<'a>(&mut self, _streams: impl Iterator<Item = &'a Self::Stream> + Clone)
    where
        Self::Stream: 'a,
    {
    }

    /// Appends one bundle of about `budget_bytes` at most, which advances due streams of one subscriber, and returns
    /// those that it gives up. If it appends nothing, it is asked again in the next epoch.
    fn prove<'a>(
        &mut self,
        streams: impl Iterator<Item = (u32, &'a mut Self::Stream)>,
        budget_bytes: usize,
        out: &mut Vec<u8>,
    ) -> Vec<(u32, Declined)>
    where
        Self::Stream: 'a;

    /// Has a copy of `stream` proven elsewhere. Unless cancelled, the job must end in
    /// [`Relay::handle_proved`](super::Relay::handle_proved) or [`Relay::handle_ready`](super::Relay::handle_ready).
    fn prove_later(&mut self, job: Job, stream: &Self::Stream);

    /// Says that a job's outcome will be ignored.
    fn cancel(&mut self, job: JobId);

    /// Has a nonce committed. Its proof goes to [`Relay::handle_time`](super::Relay::handle_time), once
    /// [`Self::end`] is past its epoch. A nonce may be dropped, since the subscriber asks again.
    fn ask_time(&mut self, asker: Asker, nonce: Nonce);

    /// Sees the frames of replies that are about to leave, on any transport. Only a liar changes them.
    #[inline]
    fn amend(&mut self, _replies: &mut Vec<u8>) {}
}

/// Where a query stands.
pub trait Place {
    /// Where the subscriber will be once it has all that was proven.
    fn cursor(&self) -> Cursor;

    /// There is more to prove once the source has this epoch.
    fn due(&self) -> Epoch;

    /// Where its windows start and end.
    fn schedule(&self) -> Schedule;

    /// Whether it has more than one result.
    fn repeats(&self) -> bool;

    /// About the most memory that it will point to.
    fn most_heap_bytes(&self) -> usize;
}

/// Beyond a round trip, how long a driver should have TCP wait for an acknowledgement, which a subscriber's system may hold
/// back for 40 ms. Where a round trip takes less than this, a ping finds a loss sooner, and TCP keeps its own 200 ms.
pub const RESEND_MARGIN: Duration = Duration::from_millis(50);

/// Where packets go.
pub trait Wire {
    /// Sends datagrams that lie end to end. Each but the last is `segment_bytes` long.
    fn datagrams(&mut self, path: &Path, bytes: &[u8], segment_bytes: usize);

    /// The same to a lease, which keeps a `note` of its path for the driver.
    #[inline]
    fn train(&mut self, path: &Path, _note: &mut PathNote, bytes: &[u8], segment_bytes: usize) {
        self.datagrams(path, bytes, segment_bytes);
    }

    /// Whether the relay's own interface takes only [short](tickproof_protocol::SAFE_DATAGRAM_BYTES) datagrams.
    #[inline]
    fn is_narrow(&self) -> bool {
        false
    }

    /// Says that a stream is about to be written to, so that the driver can fetch its state from memory.
    #[inline]
    fn fetch_ahead(&self, _stream: StreamId) {}

    /// Takes all of `bytes` for a stream. After a false, nothing more is written until
    /// [`Relay::handle_writable`](super::Relay::handle_writable).
    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> bool;

    /// Whether TCP will send a stream's unacknowledged packet again within two round trips of the first time.
    fn resends_soon(&self, _stream: StreamId) -> bool {
        false
    }

    /// Whether a stream's round trip is over [`RESEND_MARGIN`], and TCP has sent more than one of its packets in 100 again.
    fn is_far_and_lossy(&self, _stream: StreamId) -> bool {
        false
    }

    /// Closes a stream, which the machine has forgotten.
    fn close(&mut self, stream: StreamId);
}

/// The two ends of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// The subscriber's.
    pub remote: SocketAddr,
    /// The address that it reached, which replies must come from, if the socket has several.
    pub local: Option<IpAddr>,
}

/// Whatever a driver has learnt of a [`Path`]. It is zeros for a new one.
pub type PathNote = [u32; 3];

/// The driver's name for a connection. It may be used again once the connection has closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamId(pub usize);

/// Whom a time proof is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    pub(super) slot: u32,
    pub(super) birth: u64,
    joins: bool,
}

impl Asker {
    pub(super) fn new(slot: u32, birth: u64, joins: bool) -> Self {
        Self { slot, birth, joins }
    }

    /// Whether it waits for the proof to start its queries, and so will follow advice on spreading them.
    pub fn joins(self) -> bool {
        self.joins
    }
}

/// Names a [`Job`]. One machine uses none twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId {
    pub(super) number: u64,
    pub(super) slot: u32,
    pub(super) query: u32,
}

/// One bundle of one query, to be proven away from the machine's thread.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Job {
    /// Its name.
    pub id: JobId,
    /// The id that the subscriber knows the query by.
    pub query: u32,
    /// What the bundle should aim at.
    pub budget_bytes: usize,
    /// What it is for.
    pub urgency: Urgency,
    /// The packets that its subscriber has had in about the last two seconds. The heaviest should yield first.
    pub weight: f32,
    /// Whether it is [heavy](Source::is_heavy). A machine has one such job at a time.
    pub is_heavy: bool,
    /// Its subscriber's address.
    pub user: User,
    /// Tells its subscriber from the machine's others.
    pub lease: u64,
}

impl Job {
    /// Whether it should get only the processor time that live updates and catch-ups leave.
    pub fn is_patient(&self) -> bool {
        self.is_heavy || self.urgency == Urgency::FirstWindow
    }
}

/// Why a job is wanted, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A costly step of a query that is on time.
    Live,
    /// A query is behind.
    CatchUp,
    /// A query has had no result.
    FirstWindow,
}

/// A refusal, and its reason for people. A lasting kind must not have a passing cause, since it may end the query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declined(pub Refusal, pub String);

impl Declined {
    /// A request that no relay could serve.
    pub fn invalid(reason: impl ToString) -> Self {
        Self(Refusal::Invalid, reason.to_string())
    }

    /// A refusal that later may not hold.
    pub fn busy(reason: impl ToString) -> Self {
        Self(Refusal::Busy, reason.to_string())
    }
}
