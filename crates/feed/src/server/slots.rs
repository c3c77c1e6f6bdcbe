//! Which followers are pushed whole epochs.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::gate::Allowance;

/// How often an urgent follower may take another's slot, so that no liar can keep the tree shaking.
const DISPLACE_EACH_EVERY: Duration = Duration::from_secs(60);
/// How often anyone may. One honest holder is enough to feed the rest, and needs time to be found.
const DISPLACE_ANY_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Slots {
    capacity: usize,
    /// Each holder's link and listed name, the longest-standing first.
    holders: Vec<(u64, Option<Arc<str>>)>,
    displaced_at: Option<Instant>,
    /// This node's hops from the exchange.
    pub depth: Option<u8>,
    /// Whether it has lately been late with an epoch.
    pub late: bool,
}

impl Slots {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, holders: Vec::new(), displaced_at: None, depth: None, late: false }
    }

    pub fn taken(&self) -> usize {
        self.holders.len()
    }

    pub fn holds(&self, link: u64) -> bool {
        self.holders.iter().any(|holder| holder.0 == link)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.holders.iter().filter_map(|holder| holder.1.as_deref())
    }

    /// Whether to offer a slot. A stranger holds a slot only while no listed relay wants it.
    pub fn free(&self, listed: bool) -> bool {
        !self.late && (if listed { self.names().count() } else { self.taken() }) < self.capacity
    }

    /// Gives `link` a slot, if it may have one.
    ///
    /// An urgent listed relay displaces the longest-standing holder, so liars cannot keep all the slots.
    pub fn take(&mut self, link: u64, caller: &Allowance, urgent: bool, now: Instant) -> bool {
        if self.holds(link) {
            return true;
        }
        if self.taken() >= self.capacity {
            let mut displaced_at = caller.displaced_at.lock();
            let rested = |at: Option<Instant>, pause| at.is_none_or(|at| now >= at + pause);
            let may_displace = urgent
                && rested(*displaced_at, DISPLACE_EACH_EVERY)
                && rested(self.displaced_at, DISPLACE_ANY_EVERY);
            let stranger = self.holders.iter().position(|holder| holder.1.is_none());
            let loser = stranger.or((may_displace && self.capacity > 0).then_some(0));
            let Some(loser) = loser.filter(|_| caller.name.is_some()) else { return false };
            if let (_, Some(name)) = self.holders.remove(loser) {
                tracing::info!(from = &*name, to = caller.name.as_deref(), "moved a slot to an unfed relay");
                (*displaced_at, self.displaced_at) = (Some(now), Some(now));
            }
        }
        self.holders.push((link, caller.name.clone()));
        true
    }

    /// Says whether `link` held one.
    pub fn give_back(&mut self, link: u64) -> bool {
        self.holders.extract_if(.., |holder| holder.0 == link).count() > 0
    }
}
