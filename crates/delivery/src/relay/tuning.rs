//! The relay's tuning constants, each with its reason.

use tickproof_core::{MS, Nanos, SECOND};
use tickproof_protocol::{Allowance, SAFE_DATAGRAM_BYTES};

use crate::tuning::OPENING;

// The relay's leases.

/// How long a trial by datagram lasts. Its subscriber has given it up by then, and owes it no farewell.
pub const TRIAL: Nanos = 2 * OPENING;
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
/// The nonces that a lease may ask for: more than an honest subscriber does.
pub const NONCES: Allowance = Allowance { per_second: 4.0, burst: 8.0 };
/// How long datagrams are kept short after the loss of a long one.
pub const SHORT_FOR: Nanos = 600 * MS;

// The relay's order.

/// An update that has waited this long is nearly an epoch late. It is a stranger's patience too.
pub const BUSY_WAIT: Nanos = 90 * MS;
/// The machine is backed up while a turn has waited this long, which a heavy epoch alone hardly causes.
pub const BACKED_UP: Nanos = 120 * MS;
/// Packets in about two seconds from which a lease goes after the small ones, and after everything.
pub const HEAVY_PACKETS: [f32; 2] = [64.0, 512.0];
/// An address, and a lease, may hold this many times what it leaves free. So no few can take all.
pub const SHARES: [usize; 2] = [16, 4];

// Load.

/// How often the load is measured and acted on.
pub const TICK: Nanos = 100 * MS;
/// How long a newcomer's load takes to show, and so how long measures are averaged over.
pub const SETTLING: Nanos = 500 * MS;
/// The load up to which joiners are admitted. The rest is for heavy epochs and for those who resume.
pub const FULL_LOAD: f64 = 0.8;
/// Updates are merged while work waits for more than this share of the time.
pub const MERGE_FROM: f64 = 0.85;
/// Joiners are admitted ever faster until first windows wait this long: half of what a subscriber gives each piece.
pub const BACKLOG_WAIT: Nanos = 300 * MS;
/// How long the relay must have had no room before it refuses anybody. That outlasts the recovery from an outage.
pub const FULL_AFTER: Nanos = 10 * SECOND;
/// How long a stranger is asked to keep quiet while seats are coming, and while none are.
pub const QUIET: [Nanos; 2] = [2 * SECOND, 8 * SECOND];

// The link.

/// Fewer leases than this cannot tell their own paths from the relay's link.
pub const FEW: usize = 8;
/// How long an echo may follow a request for a repair.
pub const ECHO_TIME: Nanos = 80 * MS;
/// A link is found full if it seems so again after the first of these and within the second. A burst is over sooner.
pub const CONFIRMATION: [Nanos; 2] = [2 * SECOND, 8 * SECOND];
/// How long a link that was found full counts as a limit.
pub const LIMIT_COUNTS: Nanos = 20 * SECOND;
/// How long the delay of an echo is remembered.
pub const ECHO_MEMORY: Nanos = 2 * SECOND;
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
