//! The tuning constants of the subscriber and those that both ends share, each with its reason. The relay has its own.

use tickproof_core::{MS, Nanos, SECOND};
use tickproof_protocol::{Allowance, Backoff, SAFE_DATAGRAM_BYTES, Train};

// Both ends.

/// Jitter that is waited out before a packet counts as lost.
pub const MARGIN: Nanos = 30 * MS;
/// Beyond an epoch, the lateness from which a subscriber is behind. It leaves time to move before turning stale.
pub const BEHIND: Nanos = 400 * MS;
/// Between renewals of a lease: within the 30 s for which NATs commonly remember a port.
pub const RENEWAL: Nanos = 20 * SECOND;

// The subscriber's deadline.

/// How long a late result lengthens the deadline. Stalls and queues recur within seconds.
pub const PEAK_MEMORY: Nanos = 8 * SECOND;
/// The longest that anything which home says or does keeps a result from being overdue. It leaves time to move within
/// the 2 s for which results are fresh.
pub const LONGEST_WAIT: Nanos = 1400 * MS;
/// The lateness that a new home is allowed at first, by the signed bound and beyond an epoch and a round trip.
pub const FIRST_PEAK: Nanos = 120 * MS;
/// No longer round trip is believed, since a relay could feign one to buy time.
pub const LONGEST_ROUND_TRIP: Nanos = 300 * MS;
/// Beyond a round trip, what a relay gets to answer: it may be sending an epoch's updates.
pub const ANSWER_TIME: Nanos = 80 * MS;
/// What a relay gets for each piece of a first window, which may have to come from disk.
pub const PIECE_TIME: Nanos = 600 * MS;
/// What each further query that is sent with it adds to that, and a fifth as much to a resume.
pub const QUERY_TIME: Nanos = 5 * MS;
/// A first window must advance this many times as fast as the feed: five minutes of it in three seconds.
pub const FIRST_WINDOW_SPEED: Nanos = 100;
/// However long the window, its pieces hold off the search for no longer than this.
pub const FIRST_WINDOW_TIME: Nanos = 5 * SECOND;
/// A catch-up holds off the search for one part in this many of the time that it gains.
pub const CATCH_UP_SPEED: Nanos = 4;
/// Beyond two epochs, a nonce that takes longer makes a bound so loose that honest relays look late.
pub const TIGHT_NONCE: Nanos = 150 * MS;

// The subscriber's requests.

/// What a repair or a step by datagram costs, which is the pause between them in a long search. It is as long as lets
/// two rounds of 60 relays take about two minutes.
pub const REQUEST_COST: Nanos = 1050 * MS;
/// The same for a connection, and one round. A browser that dials so often causes fewer packets than one that is served.
pub const DIAL_COST: Nanos = 2250 * MS;
/// A debt of so many retries causes no pause: a repair and three steps, which is what nearly all failovers take.
pub const FREE_RETRIES: Nanos = 4;
/// The pause after a retry is one part in this many of the debt beyond that. It passes ten silent relays in 6 s.
pub const DEBT_PARTS: Nanos = 12;
/// The least time between steps, after the first two. A joiner takes twice as long, since a crowd meets silence too.
pub const STEP: Nanos = 245 * MS;
/// Datagrams for changes to the queries, and nonces that a relay takes of one subscriber.
pub const UNPROMPTED: Allowance = Allowance { per_second: 4.0, burst: 8.0 };
/// The steps that nearly every failover takes at most. They avoid home's region and company, and relays that have lately failed.
pub const QUICK_STEPS: u32 = 3;
/// The steps that pass a run of bad relays. If half are bad, one subscriber in 250 draws so many in a row.
pub const FIRST_STEPS: u32 = 8;
/// What a round of relays that have no room should take, as far as the budget allows: with results to lose, and as a joiner.
pub const PATIENT_ROUND: [Nanos; 2] = [50 * SECOND, 150 * SECOND];
/// Between tries that are unlikely to help.
pub const PATIENT: Backoff = Backoff { first: SECOND, longest: 8 * SECOND };
/// Between tries of a preferred relay that is not in use.
pub const PREFERRED: Backoff = Backoff { first: 2 * SECOND, longest: 30 * SECOND };
/// Subscribers leave a draining relay at a random time within this, so that the others are not rushed.
pub const DRAIN_SPREAD: Nanos = 2 * SECOND;
/// How long a proven liar is not asked, unless every relay is one.
pub const SHUN: Nanos = 30 * SECOND;
/// After so many trains in a row that had to be asked for, a stream is quicker.
pub const MAX_PULLS: u8 = 8;
/// A first window with more trains to come is quicker by stream, which takes five round trips to open and carry so many.
pub const FIRST_WINDOW_TRAINS: f64 = 6.0;
/// How long a train's holes get once its last fragment has come. Its packets left together, so few are overtaken by more.
pub const REORDERING: Nanos = 5 * MS;
/// Beside a large frame from home, a slower candidate gets one part in this many of the time that its query has waited.
pub const FRAME_PATIENCE: Nanos = 8;
/// A frame that comes more slowly than this is not taken for a piece of a first window that is under way.
pub const SLOWEST_PIECE_BYTES_PER_SECOND: Nanos = 10_000;
/// Bytes that move no query on. The burst covers what is under way when thousands of queries end.
pub const WASTE: Allowance = Allowance { per_second: 1e6, burst: 8e6 };
/// What a useless frame counts as beside its bytes. It may have cost a signature.
pub const WASTED_FRAME_BYTES: usize = 2200;
/// What an update for another place counts as, also in a frame that is of use.
pub const WASTED_UPDATE_BYTES: usize = 16;
/// Updates at a query's cursor that may fail at no cost. An honest relay's do once for each way of asking for them.
pub const FREE_FAILURES: u8 = 3;

// What a subscriber knows of relays.

/// How long a lease lasts: two renewals may be lost.
pub const LEASE: Nanos = 3 * RENEWAL + RENEWAL / 2;
/// Beyond two round trips, how long a relay whose trains fail to verify has to answer on a connection. That allows for
/// one lost packet of the handshake.
pub const HEARING: Nanos = 1500 * MS;
/// How long a cookie or a silent connection may take to open a lease, and how long a closed one repels replays.
pub const OPENING: Nanos = 5 * SECOND;
/// What a train aims at. One that passes it by as much again still fits.
pub const TRAIN_BYTES: usize = Train::capacity(SAFE_DATAGRAM_BYTES) / 2;
/// No bundle on a stream is cut for its size before it has this much.
pub const LEAST_PIECE_BYTES: usize = TRAIN_BYTES / 2;
/// A live update that has waited this long is late anyway, and becomes a catch-up.
pub const SHED_WAIT: Nanos = 200 * MS;
