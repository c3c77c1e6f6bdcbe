//! The histories that an operator's recoveries start.

use serde::{Deserialize, Serialize};

/// One history of a feed. The first is 0, and each recovery starts the next.
///
/// A signing key's serial tells its timeline. The [delegation](crate::Delegation) of a timeline's first serial starts
/// at the *branch*: the first epoch that the timeline need not share with the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timeline(pub u32);

impl Timeline {
    /// How many serials each timeline has.
    pub const SERIALS: u32 = 1024;
    /// How many recoveries' delegations a relay repeats. Each costs a newcomer about 110 bytes and a signature's check.
    pub const BRANCHES_SHOWN: usize = 3;

    /// The timeline that the key with this serial signs.
    pub fn of(serial: u32) -> Self {
        Self(serial / Self::SERIALS)
    }

    /// The serial of the key that starts the following timeline, unless the serials have run out.
    pub fn next_serial(self) -> Option<u32> {
        self.0.checked_add(1)?.checked_mul(Self::SERIALS)
    }
}
