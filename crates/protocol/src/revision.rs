//! How a subscriber says which messages and proofs it understands.

/// What a subscriber understands. Each revision takes all that the one before does.
///
/// Subscribers upgrade before relays, so a relay of release 0.4.0 must be able to read a Want of any revision. Such a relay
/// rejects any new field, and asks of the counter only that it rises. So revisions past its own go in the counter's top bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(u8);

/// The low bits of a Want's first number, which count.
const COUNTER_BITS: u32 = 28;
/// The highest [counter](crate::Want::counter). A Want each second reaches it in eight years.
pub const MAX_COUNTER: u32 = (1 << COUNTER_BITS) - 1;

impl Revision {
    /// That of releases up to 0.3.0.
    pub const FIRST: Self = Self(0);
    /// That of 0.4.0, which adds timelines, stints, kinds of trade, amendments, steps that are sent ahead, and sites.
    pub const TIMELINES: Self = Self(1);
    /// Adds the proofs that serve a query however many amendments and symbols came after its window.
    pub const LONG_LOGS: Self = Self(2);
    /// That of this release.
    pub const NEWEST: Self = Self::LONG_LOGS;

    /// The number and the flag that stand for it and `counter` in a Want.
    pub(crate) fn pack(self, counter: u32) -> (u32, bool) {
        (u32::from(self.0.saturating_sub(1)) << COUNTER_BITS | counter.min(MAX_COUNTER), self > Self::FIRST)
    }

    /// Undoes that.
    pub(crate) fn unpack(number: u32, flag: bool) -> (Self, u32) {
        (if flag { Self(1 + (number >> COUNTER_BITS) as u8) } else { Self::FIRST }, number & MAX_COUNTER)
    }
}
