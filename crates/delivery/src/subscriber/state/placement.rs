//! When a subscriber whose home serves next looks at other relays.

use tickproof_core::Nanos;

use crate::tuning::{PREFERRED, RENEWAL};

#[derive(Debug, Default)]
pub struct Placement {
    /// When to ask a successor, if home is to be left, and how many have been asked since a home was last kept for long.
    pub leave_at: Nanos,
    pub tries: u32,
    pub moved_at: Nanos,
    /// When to look for a better relay, and how many looks in a row have asked none.
    pub look_at: Nanos,
    pub idle_looks: u32,
    pub wary_until: Nanos,
    /// When to see whether the standby is the right one, and how many have been tried in vain.
    pub seek_at: Nanos,
    pub seeks: u32,
    /// When to ping the standby, and from when home may be nudged.
    pub ping_at: Nanos,
    pub nudge_at: Nanos,
    /// Whether that ping has been given its place within an epoch, and home's spread when the standby was last compared.
    pub is_aimed: bool,
    pub spread: Nanos,
}

impl Placement {
    pub fn hurry(&mut self, at: Nanos) {
        (self.leave_at, self.tries) = (at, 0);
    }

    /// Whether home has been kept for long.
    pub fn has_settled(&self, now: Nanos) -> bool {
        now - self.moved_at > PREFERRED.longest
    }

    /// Leaves the time of an outage out, or a crowd would ping and move together just as it catches up.
    pub fn put_off(&mut self, searched: Nanos) {
        self.look_at += searched;
        self.seek_at += searched;
        self.ping_at += searched.min(RENEWAL);
    }

    /// When there is next something to do.
    pub fn due_at(&self) -> Nanos {
        self.leave_at.min(self.look_at).min(self.seek_at).min(self.ping_at)
    }
}
