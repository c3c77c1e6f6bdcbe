//! Sends nonce roots towards the exchange: through the parent, or round it if it loses them.

use std::time::Duration;

use tokio::time::Instant;

use super::link::LinkId;
use super::sources::Sources;
use crate::server::Shared;
use crate::wire::Request;

/// The least time between roots sent to the parent.
const PARENT_GAP: Duration = Duration::from_millis(10);
/// The same straight to an anchor, where all relays could be doing it at once.
const BYPASS_GAP: Duration = Duration::from_millis(50);
/// How long a way that lost a root is avoided.
const AVOID: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Upward {
    /// The link that the last root took.
    way: Option<LinkId>,
    /// Links that lost a root, and when.
    lossy: Vec<(LinkId, Instant)>,
    /// Whether the roots that leave again do so because their link closed.
    closed: bool,
}

impl Upward {
    /// Sends what is due, and returns when more will be.
    pub fn step(
        &mut self,
        shared: &Shared,
        sources: &Sources,
        parent: Option<LinkId>,
        now: Instant,
    ) -> Option<Instant> {
        self.lossy.retain(|(_, at)| now < *at + AVOID);
        let mut way = self.choose(sources, parent)?;
        let gap = if Some(way) == parent { PARENT_GAP } else { BYPASS_GAP };
        let roots = shared.nonces.depart(now, sources.end(), gap, &shared.meters);
        if !std::mem::take(&mut self.closed) && !roots.lost.is_empty() {
            self.lossy.retain(|(link, _)| Some(*link) != self.way);
            self.lossy.extend(self.way.map(|link| (link, now)));
            way = self.choose(sources, parent)?;
        }
        let all: Vec<_> = roots.new.into_iter().chain(roots.lost).collect();
        if !all.is_empty() {
            sources.send(way, Request::Nonces(all));
            self.way = Some(way);
        }
        roots.next
    }

    pub fn closed(&mut self, shared: &Shared, link: LinkId) {
        if self.way.take_if(|way| *way == link).is_some() {
            shared.nonces.lose_all();
            self.closed = true;
        }
    }

    /// The parent or an anchor: one that keeps up, and that has gone longest without losing a root.
    fn choose(&self, sources: &Sources, parent: Option<LinkId>) -> Option<LinkId> {
        let ways = sources
            .iter()
            .filter(|(id, source)| source.standing.is_some() && (source.anchor || Some(*id) == parent));
        let lost_at = |id| self.lossy.iter().find(|(link, _)| *link == id).map(|(_, at)| *at);
        let best = ways.min_by_key(|(id, source)| {
            (!sources.is_current(source), lost_at(*id), Some(*id) != parent, source.luck)
        });
        best.map(|(id, _)| id)
    }
}
