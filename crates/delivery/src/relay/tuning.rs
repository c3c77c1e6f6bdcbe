//! The relay's tuning constants, each with its reason.

use tickproof_core::{MS, Nanos, SECOND};
use tickproof_protocol::Allowance;

use crate::tuning::OPENING;

// The relay's leases.

/// How long a trial by datagram lasts. Its subscriber has given it up by then, and owes it no farewell.
pub const TRIAL: Nanos = 2 * OPENING;
/// The most that is written to a stream in a turn, so that the next lease waits for little.
pub const TURN_BYTES: usize = 64 << 10;
/// What a stream's jobs aim at together. Each piece has a cost of its own, and a move loses the one under way.
pub const PIECE_BYTES: usize = 256 << 10;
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
/// How long a full relay takes to ask all its subscribers to leave. They take two seconds more, and a drain lasts for ten.
pub const DRAIN_TIME: Nanos = 7 * SECOND;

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
/// The load up to which joiners are admitted, and from which updates are merged. The rest is for heavy epochs.
pub const FULL_LOAD: f64 = 0.85;
/// The load of a link up to which joiners are admitted. It shows later than a processor's.
pub const FULL_LINK: f64 = 0.75;
/// The share of the spare room that joiners get in a tick, what each tick adds to that while there is slack, and what it
/// adds beyond that on an idle machine. With more, a link that drops without queueing is overfilled before that shows.
pub const PACE: [f64; 3] = [0.03, 0.003, 0.009];
/// Strangers are a crowd once they are this many for each lease. Fewer gather during any outage.
pub const CROWD: f64 = 0.25;
/// Joiners are admitted ever faster until first windows wait this long: half of what a subscriber gives each piece.
pub const BACKLOG_WAIT: Nanos = 300 * MS;
/// How long the relay must have had no room before it refuses anybody. That outlasts the recovery from an outage.
pub const FULL_AFTER: Nanos = 10 * SECOND;
/// How long a stranger is asked to keep quiet if there is some room, and if there is none. If all fit, the first is halved.
pub const QUIET: [Nanos; 2] = [2 * SECOND, 8 * SECOND];

// The link.

/// Fewer leases than this cannot tell their own paths from the relay's link.
pub const FEW: usize = 8;
/// An address is in trouble if a quarter of its leases are. With this many on each thread, those are more than a few.
pub const CROWDED: usize = 4 * FEW;
/// Leases that are marked each second, at a cost that does not grow with the crowd.
pub const MARKS_PER_SECOND: usize = 128;
/// How long an echo is awaited, and then remembered.
pub const ECHO_MEMORY: Nanos = 2 * SECOND;
/// How long a mark's loss can be confirmed. Behind a deep queue that takes several round trips of over a second.
pub const MARK_MEMORY: Nanos = 3 * ECHO_MEMORY;
/// By how much another mark must overtake one that is missing: more than jitter does, and less than TCP's least timeout.
pub const OVERTAKEN: Nanos = 150 * MS;
/// How many marks an early echo can make missing before their time. With none, a policer on the path of streams goes unseen.
pub const DOUBTED_MARKS: usize = 5;
/// How many missing marks count as lost for each loss that is confirmed. A full link loses or delays most confirmations too.
pub const LOST_PER_CONFIRMED: usize = 6;
/// How many repairs in a row are marked while no echo comes. With no limit, a subscriber could have any number of marks.
pub const MARKED_REPAIRS: u8 = 4;
/// A queue this short counts as none, and a baseline may rise by as much with each mark.
pub const EMPTY_QUEUE: Nanos = 3 * MS;
/// The excess at which a link is full. Paths that lose 2% each way hardly ever show it.
pub const CONGESTED: f64 = 0.12;
/// The excess that is always tolerated, which is what paths lose by themselves. The second, times the cube of the
/// rate's usage, is added, so that noise leaves room for live updates.
pub const TOLERANCE: [f64; 2] = [0.03, 0.25];
/// The rate stays this many times what live updates need, until the link has been congested for seconds.
pub const HEADROOM: f64 = 1.4;
/// The packets a second that a relay sends while little waits. Virtual network cards drop the ends of quicker bursts,
/// too few for marks to show.
pub const USUAL_PACKETS: f64 = 200e3;
/// What the rate moves by in a tick: towards the usual, once work waits for [`BUSY_WAIT`], and at most. A link that drops without
/// queueing is so tried again only seldom, unless the rate is in the way.
pub const GROWTH: [f64; 3] = [0.002, 0.02, 0.2];
