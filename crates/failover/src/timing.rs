//! Every span of time that a subscriber goes by.

pub(crate) use tickproof_core::{FRESH_FOR, MS, NEVER, Nanos, SECOND, nanos};

/// Between nonces while heads disagree with the bound.
pub(crate) const DOUBT_PAUSE: Nanos = 5 * SECOND;
/// Between nonces: from half of this to all of it.
pub(crate) const RENEWAL: Nanos = 70 * SECOND;

// Leaving a relay that says nothing.

/// How much later than the relay's best a result may be before another relay is probed.
pub(crate) const PATIENCE: Nanos = 300 * MS;
/// A random part of this is added, so that a relay's subscribers do not all probe at once.
pub(crate) const JITTER: Nanos = 200 * MS;
/// Added after a notice that the upstream has stalled, with twice more the jitter. It outlasts an election.
pub(crate) const STALLED_PATIENCE: Nanos = 600 * MS;
/// The lag of a relay's last head is added too, up to this.
pub(crate) const TOLERATED_LAG: Nanos = 500 * MS;
/// Neither postpones a probe past this long before the query turns stale.
pub(crate) const LAST_CHANCE: Nanos = 40 * MS;
/// What a relay gets to answer a resume, or to go on with a catch-up.
pub(crate) const RESUME_GRACE: Nanos = 400 * MS;
/// What it gets for each piece of a first window, which may have to come from disk.
pub(crate) const JOIN_GRACE: Nanos = SECOND;
/// A catch-up is fast enough at this many times the feed's own pace.
pub(crate) const CATCH_UP_PACE: Nanos = 4;
/// The same for a first window: five minutes of it in three seconds.
pub(crate) const FIRST_WINDOW_PACE: Nanos = 100;
/// Beyond an epoch, how long a new connection may leave its nonce unanswered if it says nothing else either.
pub(crate) const FIRST_WORD: Nanos = 200 * MS;
/// How long each of the first silent probes holds up the next. Relays often fail a site at a time.
pub(crate) const NEXT_PROBE: Backoff = Backoff { first: 150 * MS, longest: PROBE_BACKOFF.longest };
/// Between probes that find nothing better.
pub(crate) const PROBE_BACKOFF: Backoff = Backoff { first: 250 * MS, longest: 8 * SECOND };
/// This long without a probe resets that backoff.
pub(crate) const CALM: Nanos = 5 * SECOND;
/// Between probes, once several have left results late, whether or not they led to a move.
pub(crate) const FUTILE_BACKOFF: Backoff = Backoff { first: 4 * SECOND, longest: 32 * SECOND };
/// That backoff ends after this long without an update or an answer, since a dead relay must be left.
pub(crate) const SLOW_OR_DEAD: Nanos = 3 * SECOND;
/// Subscribers leave a draining relay at a random time within this.
pub(crate) const DRAIN_SPREAD: Nanos = 2 * SECOND;

/// Between pings, from the first gap to the longest.
pub(crate) const NEXT_PING: Backoff = Backoff { first: 80 * MS, longest: 4 * SECOND };
/// From the end of a stall to the next ping, at most. Relays are catching everyone up meanwhile.
pub(crate) const AFTER_STALL: Nanos = SECOND;
/// How long pings may bring nothing before relays are dialled all the same: time for eight.
pub(crate) const UNANSWERED_PINGS: Nanos = 1600 * MS;
/// The longest that is put off while the current relay's datagrams have gaps, since pings are then lost too.
pub(crate) const LOSSY_PATIENCE: Nanos = 15 * SECOND;
/// How long after the last datagram pings are relied on.
pub(crate) const DATAGRAMS_COUNT_FOR: Nanos = 60 * SECOND;
/// Beyond a ping's round trip, how long the current relay gets for one more repair after another has said yes.
pub(crate) const LAST_REPAIR: Nanos = 10 * MS;
/// The most that a ping's round trip counts as.
pub(crate) const LONGEST_ROUND_TRIP: Nanos = 500 * MS;

// Reconnecting.

/// A displaced subscriber waits for half to all of its spare time, up to this, so that those due go first.
pub(crate) const RECONNECT_SPREAD: Nanos = SECOND;
/// How long before its next result it reconnects at the latest.
pub(crate) const RECONNECT_LEAD: Nanos = 100 * MS;
/// After a switch, the new nonce and the datagram handshake wait for half to all of this.
pub(crate) const SETTLE: Nanos = 8 * SECOND;
/// The handshake comes sooner if a query has this many results meanwhile, whose acknowledgements cost as much.
pub(crate) const SETTLE_RESULTS: u64 = 8;
/// Between connections, once the first few have failed.
pub(crate) const CONNECT_BACKOFF: Backoff = Backoff { first: 20 * MS, longest: 400 * MS };
/// Between connections of any kind, while relays say that their links are full.
pub(crate) const CONGESTED_BACKOFF: Backoff = Backoff { first: 3 * SECOND, longest: 40 * SECOND };
/// The longest of those for a subscriber that has had results, or pings. Trying then costs no more than being served.
pub(crate) const LONGEST_RESUME_WAIT: Nanos = 8 * SECOND;
/// How long their word counts, unless a result comes on time from one that does not say so.
pub(crate) const CONGESTION_LASTS: Nanos = 60 * SECOND;
/// A notice of this much lateness says so too.
pub(crate) const CONGESTED_LATENESS: Nanos = 150 * MS;
/// Before a relay that failed is tried again.
pub(crate) const FAILED_REST: Backoff = Backoff { first: 100 * MS, longest: 2 * SECOND };
/// The same after a refusal: longer, since each try adds to its load.
pub(crate) const REFUSED_REST: Backoff = Backoff { first: 250 * MS, longest: 8 * SECOND };
/// How long a proven liar is not used, unless every relay is one. After that it is still the last choice.
pub(crate) const SHUN: Nanos = 30 * SECOND;
/// How long any other failure counts against a relay.
pub(crate) const GRUDGE: Nanos = 60 * SECOND;

// Datagrams.

/// How much later than the relay's best a result may be before its datagram counts as lost.
pub(crate) const REPAIR_AFTER: Nanos = 150 * MS;
/// How long a request by datagram may go unanswered on a link that is not known to be late.
pub(crate) const REPAIR_TAKES: Nanos = 60 * MS;
/// Between further requests for one update.
pub(crate) const REPAIR_BACKOFF: Backoff = Backoff { first: 250 * MS, longest: 2 * SECOND };
/// How long after one datagram another may be waiting in the socket, as after the application has paused.
pub(crate) const NEXT_DATAGRAM: Nanos = 10 * MS;
/// The most that is added to `REPAIR_AFTER` while updates are late and not lost. Asking for those would make them later.
pub(crate) const MAX_LEEWAY: Nanos = SECOND;
/// The most that is added on top, since a link that is late is also uneven.
pub(crate) const LEEWAY_MARGIN: Nanos = 100 * MS;
/// How long a sign that they are late counts.
pub(crate) const LEEWAY_LASTS: Nanos = 5 * SECOND;
/// How long a gap among datagrams that do arrive counts as a sign of a lossy path.
pub(crate) const LOSSY_FOR: Nanos = 3 * SECOND;
/// Between knocks that get no answer.
pub(crate) const KNOCK_BACKOFF: Backoff = Backoff { first: 500 * MS, longest: 60 * SECOND };

/// A wait that grows with each try, as a rule by doubling.
#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    pub first: Nanos,
    pub longest: Nanos,
}

impl Backoff {
    /// The wait once it has grown by a third this many `times`.
    pub fn after_thirds(self, times: u8) -> Nanos {
        (0..times).fold(self.first, |gap, _| (gap + gap / 3).min(self.longest))
    }
}
