//! Every tuning constant of both ends, each with its reason.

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

/// How fast the remembered peak of lateness falls, as a share of the time that passes. Stalls recur within seconds.
pub const PEAK_FADE: Nanos = 50;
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
/// A catch-up holds off the search for one part in this many of the time that it gains.
pub const CATCH_UP_SPEED: Nanos = 4;
/// Beyond two epochs, a nonce that takes longer makes a bound so loose that honest relays look late.
pub const TIGHT_NONCE: Nanos = 150 * MS;

// The subscriber's requests.

/// Packets that nothing prompted. More than this from a crowd costs a relay as much as serving it.
pub const UNPROMPTED: Allowance = Allowance { per_second: 4.0, burst: 8.0 };
/// What opening and closing a connection takes of that.
pub const CONNECTION_PACKETS: f64 = 4.0;
/// Steps that lead to no move, while nothing is nearly stale. The burst is a failover's, and the rate adds a sixth to
/// a subscriber's packets.
pub const ALARMS: Allowance = Allowance { per_second: 0.125, burst: 4.0 };
/// Packets a second for a search that has asked every relay twice. The trouble is then everywhere.
pub const LONG_SEARCH_RATE: f64 = 0.8;
/// A shorter list is searched as long as one of this length, which outlasts a brief outage.
pub const SHORTEST_ROUND: usize = 14;
/// Between a joiner's first steps: as slow as passes seven bad relays in 5 s, since a crowd meets silence too.
pub const JOIN_STEP: Nanos = 630 * MS;
/// Between the steps of a joiner that meets full relays or long silence, for each packet that a refusal costs. A crowd that
/// is turned away must leave room for those who are served.
pub const CROWDED: Backoff = Backoff { first: 4 * SECOND, longest: 8 * SECOND };
/// What a round of relays that have no seat should take a joiner, as far as the long search's rate allows.
pub const JOINERS_ROUND: Nanos = 120 * SECOND;
/// Between tries that are unlikely to help.
pub const PATIENT: Backoff = Backoff { first: SECOND, longest: 8 * SECOND };
/// Between races. It moves about half of an even share to an empty relay in a minute.
pub const RACE_EVERY: Nanos = 40 * SECOND;
/// Between tries of a preferred relay that is not in use.
pub const PREFERRED: Backoff = Backoff { first: 2 * SECOND, longest: 30 * SECOND };
/// Subscribers leave a draining relay at a random time within this, so that the others are not rushed.
pub const DRAIN_SPREAD: Nanos = 2 * SECOND;
/// How long a proven liar is not asked, unless every relay is one.
pub const SHUN: Nanos = 30 * SECOND;
/// After so many trains in a row that had to be asked for, a stream is quicker.
pub const MAX_PULLS: u8 = 8;
/// Bytes that move no query on. The burst covers what is under way when thousands of queries end.
pub const WASTE: Allowance = Allowance { per_second: 1e6, burst: 8e6 };
/// What a useless frame counts as beside its bytes. It may have cost a signature.
pub const WASTED_FRAME_BYTES: usize = 2200;

// The relay's leases.

/// How long a lease lasts: two renewals may be lost.
pub const LEASE: Nanos = 3 * RENEWAL + RENEWAL / 2;
/// Beyond two round trips, how long a relay whose trains fail to verify has to answer on a connection. That allows for
/// one lost packet of the handshake.
pub const HEARING: Nanos = 1500 * MS;
/// How long a cookie or a silent connection may take to open a lease, and how long a closed one repels replays.
pub const OPENING: Nanos = 5 * SECOND;
/// How long a trial by datagram lasts. Its subscriber has given it up by then, and owes it no farewell.
pub const TRIAL: Nanos = 2 * OPENING;
/// What a train aims at. One that passes it by as much again still fits.
pub const TRAIN_BYTES: usize = Train::capacity(SAFE_DATAGRAM_BYTES) / 2;
/// The most that is written to a stream in a turn, so that the next lease waits for little.
pub const TURN_BYTES: usize = 64 << 10;
/// What a stream's jobs aim at together. Each piece has a cost of its own, and a move loses the one under way.
pub const PIECE_BYTES: usize = 256 << 10;
/// A requested update of more than this is proven only while nothing waits long for it.
pub const COSTLY_BYTES: usize = 4 * SAFE_DATAGRAM_BYTES;
/// Looking through more queries than this takes as long as a few updates, so no request has that done ahead of them.
pub const MANY_QUERIES: usize = 1024;
/// Leases that are sent to a stream for a list of relays that fits no train. Each then takes an open file for 20 s.
pub const LIST_REFERRALS: Allowance = Allowance { per_second: 50.0, burst: 50.0 };
/// Jobs that a stream may have at once, so that thousands of first windows do not wait for each other's handovers.
pub const MAX_JOBS: u8 = 64;
/// Recent trains kept for their holes: some hundreds of milliseconds of what a thread can send.
pub const RECENT_BYTES: usize = 16 << 20;

// The relay's order.

/// Live updates yield until they have waited this long: just under an epoch. It is a stranger's patience too.
pub const BUSY_WAIT: Nanos = 90 * MS;
/// A link is found full if it seems so again after the first of these and within the second. A burst is over sooner.
pub const CONFIRMATION: [Nanos; 2] = [2 * SECOND, 8 * SECOND];
/// How long a link that was found full counts as a limit.
pub const LIMIT_COUNTS: Nanos = 20 * SECOND;
/// A live update that has waited this long is late anyway, and becomes a catch-up.
pub const SHED_WAIT: Nanos = 200 * MS;
/// Packets in about two seconds from which a lease goes after the small ones, and after everything.
pub const HEAVY_PACKETS: [f32; 2] = [64.0, 512.0];
/// An address, and a lease, may hold this many times what it leaves free. So no few can take all.
pub const SHARES: [usize; 2] = [16, 4];

// The relay's door.

/// The load up to which joiners are admitted. The rest is for repairs, heavy epochs and the error of the measure.
pub const FULL_LOAD: f64 = 0.8;
/// What waiting for the processor counts as. Its load is measured without error, so more of it may be used.
pub const PROCESSOR_LOAD: f64 = 0.92;
/// What waiting for a rate counts as while nothing shows that the link is short.
pub const SPREAD_LOAD: f64 = 0.7;
/// The load from which updates hardly ever cease to wait.
pub const SATURATED: f64 = 0.86;
/// How long a joiner's load takes to show: an epoch for its nonce, three round trips, and some probes.
pub const SETTLING: Nanos = 500 * MS;
/// The service that a join costs as much as, with its handshake and its first window.
pub const JOIN_COST: Nanos = 2200 * MS;
/// How fast the pace of seats rises in a second, as a multiple of the headroom. Any faster overshoots before load shows.
pub const QUICKENING: f64 = 2.5;
/// The most seats in a second, for each lease, while a crowd waits at a link that has been found full.
pub const WARY_PACE: f64 = 0.06;
/// How long the door remembers a load, a probe's delay and a joiner whom it turned away: a few of that joiner's steps.
pub const DOOR_MEMORY: Nanos = 2 * SECOND;
/// The requests in that time, for each lease, from which joiners are a crowd. Fewer gather during any outage.
pub const CROWD: f64 = 0.1;
/// Fewer leases than this cannot tell their own paths from the relay's link.
pub const FEW: usize = 8;
/// The share of its leases that a full relay may owe in seats, and may take each second in connections that it turns away.
pub const SLACK: f64 = 0.03;
/// How long room stays short before a crowd is told, which outlasts its quick tries, and before a few joiners are, which
/// outlasts the recovery from an outage.
pub const FULL_AFTER: [Nanos; 2] = [8 * SECOND, 32 * SECOND];
/// The share of the rate that refusals may take. Each spares the link several requests.
pub const REFUSALS: f64 = 0.75;

// The relay's rate.

/// Leases that are marked each second: eight rounds, at a cost that does not grow with the crowd.
pub const MARKS_PER_SECOND: u32 = 128;
/// Marks in a round: enough that no one path sways it.
pub const ROUND: usize = 16;
/// Lost marks in a round that are no chance. Where 1% are lost, two are in one round of a hundred.
pub const SURE_LOSSES: usize = 3;
/// How long a lease that has lost something is not marked. Its own path would otherwise slow the relay for everyone.
pub const SUSPICION: Nanos = 10 * SECOND;
/// Suspicion is lifted once one lease in this many loses something within a second. A tenth may be on a bad path.
pub const WIDESPREAD: usize = 8;
/// Beyond a round trip, the delay from which a mark on a stream must have been sent again.
pub const RETRANSMISSION: Nanos = 50 * MS;
/// How long a catch-up may stay in the queues of the link and of TCP after it has left the machine.
pub const CATCHING_UP: Nanos = 2 * SECOND;
/// A queue this short counts as none, and a baseline may rise by as much with each mark.
pub const EMPTY_QUEUE: Nanos = 3 * MS;
/// The queue that one round may show for a stall's sake. Over n rounds it is one part in n squared of this.
pub const STALL: Nanos = 150 * MS;
/// The most that a cut takes to drain a queue. Deeper ones set subscribers searching, which fills the link again.
pub const DRAIN: f64 = 0.1;
/// The excess below which the link is clear: a few times what paths lose by themselves.
pub const CLEAR: f64 = 0.025;
/// The excess from which it is congested, which 1% of random loss hardly ever shows, and full, which 2% does not.
pub const CONGESTED: [f64; 2] = [0.1, 0.15];
/// The excess that is tolerated at least, which is what paths lose by themselves, and at most.
pub const TOLERANCE: [f64; 2] = [0.01, 0.3];
/// Usually, 6% of excess is tolerated while live updates need half of the rate. So noise leaves room for them.
pub const BOLD: Temper = Temper { tolerance: 0.25, power: 2, haste: 2.0, short_from: 0.9 };
/// Under a crowd, the least excess takes away the room with which more would be let in than fit.
pub const WARY: Temper = Temper { tolerance: 0.05, power: 4, haste: 0.5, short_from: 0.55 };
/// The share of leases behind from which the rate grows faster, and from which a queue no longer stops it. Overload
/// sheds fewer, and an outage leaves more.
pub const MANY_BEHIND: [f64; 2] = [0.15, 0.2];
/// The rate grows ever faster while work waits this long for it, so that a burst has room before updates are late.
pub const GROW_WAIT: Nanos = 60 * MS;
/// The least and the most that it grows by in a round.
pub const GROWTH: [f64; 2] = [0.01, 0.2];
/// How much of what live updates needed is forgotten in a second: slowly enough to outlast an outage.
pub const CARRIED_FADE: f64 = 0.02;
/// The share of that which the rate never falls below. What fills the link beyond it is not the relay's doing.
pub const LOWEST_SHARE: f64 = 0.4;
/// Packets a second for each lease that it never falls below, so that marks keep coming.
pub const LOWEST_RATE: f64 = 0.5;

/// How readily the rate falls and rises.
pub struct Temper {
    /// The excess that is tolerated when live updates need all of the rate.
    pub tolerance: f64,
    /// The power of their share of it that this goes by.
    pub power: i32,
    /// What each second of long waits adds to the growth, as a multiple of the least.
    pub haste: f64,
    /// Their share from which the rate is too low, and grows quickly.
    pub short_from: f64,
}
