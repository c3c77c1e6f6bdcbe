//! How a subscriber says which messages and proofs it understands.

/// What a subscriber understands. Each revision takes all that the one before does.
///
/// It is the version of this link, and travels in the top bits of a Want's counter. A relay serves any from [`Self::OLDEST`]
/// on, also a later one than it knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(u8);

/// The low bits of a Want's first number, which count.
const COUNTER_BITS: u32 = 28;
/// The highest [counter](crate::Want::counter). A Want each second reaches it in eight years.
pub const MAX_COUNTER: u32 = (1 << COUNTER_BITS) - 1;

impl Revision {
    /// That of releases up to 0.3.0.
    const FIRST: Self = Self(0);
    /// That of 0.4.0. A first Want by datagram names no later one, whatever its sender's release.
    pub const TIMELINES: Self = Self(1);
    /// That of the [oldest release](crate::OLDEST_RELEASE) that is served.
    pub const OLDEST: Self = Self(2);
    /// Adds signatures that bind the standing of the feed's sources.
    pub const SOURCES: Self = Self(3);
    /// Adds updates by quotes and movers.
    pub const QUOTES: Self = Self(4);
    /// Reads a challenge, and a list of relays that closes the feed. That came in the same release.
    pub const TOKENS: Self = Self::QUOTES;
    /// That of this release.
    pub const NEWEST: Self = Self::QUOTES;

    /// The number and the flag that stand for it and `counter` in a Want.
    pub(crate) fn pack(self, counter: u32) -> (u32, bool) {
        (u32::from(self.0.saturating_sub(1)) << COUNTER_BITS | counter.min(MAX_COUNTER), self > Self::FIRST)
    }

    /// Undoes that.
    pub(crate) fn unpack(number: u32, flag: bool) -> (Self, u32) {
        (if flag { Self(1 + (number >> COUNTER_BITS) as u8) } else { Self::FIRST }, number & MAX_COUNTER)
    }
}
