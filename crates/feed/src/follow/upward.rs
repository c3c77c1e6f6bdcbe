//! Sends nonce roots towards the exchange: through the parent, or round it if it loses them.

use std::collections::HashMap;
use std::time::Duration;

use tickproof_core::Nonce;
use tokio::time::Instant;

use super::link::LinkId;
use super::sources::Sources;
use crate::server::Shared;
use crate::wire::Request;

/// The least time between roots sent to the parent.
const PARENT_GAP: Duration = Duration::from_millis(10);
/// The same straight to an anchor, where all relays could be doing it at once.
const BYPASS_GAP: Duration = Duration::from_millis(50);
/// How long a link that lost a root is avoided.
const AVOID: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Upward {
    /// The link that each unanswered root last took.
    ways: HashMap<Nonce, LinkId>,
    /// When each link last lost a root.
    lossy: HashMap<LinkId, Instant>,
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
        self.lossy.retain(|_, at| now < *at + AVOID);
        let way = self.choose(sources, parent, true)?;
        let gap = if Some(way) == parent { PARENT_GAP } else { BYPASS_GAP };
        let roots = shared.nonces.depart(now, sources.end(), gap, &shared.meters);
        if !roots.lost.is_empty() {
            self.lossy.extend(roots.lost.iter().filter_map(|root| Some((*self.ways.get(root)?, now))));
            // A root that has waited once is not trusted to another relay.
            self.send(sources, self.choose(sources, parent, false).unwrap_or(way), roots.lost);
        }
        if let Some(root) = roots.new {
            self.send(sources, self.choose(sources, parent, true).unwrap_or(way), vec![root]);
        }
        roots.next
    }

    pub fn answered(&mut self, root: &Nonce) {
        self.ways.remove(root);
    }

    pub fn closed(&mut self, shared: &Shared, link: LinkId) {
        self.ways.extract_if(|_, way| *way == link).for_each(|(root, _)| shared.nonces.lose(&root));
    }

    fn send(&mut self, sources: &Sources, way: LinkId, roots: Vec<Nonce>) {
        self.ways.extend(roots.iter().map(|root| (*root, way)));
        sources.send(way, Request::Nonces(roots));
    }

    /// An anchor, or with `peer_too` any parent: one that keeps up, and has gone longest without losing a root.
    fn choose(&self, sources: &Sources, parent: Option<LinkId>, peer_too: bool) -> Option<LinkId> {
        let ways = sources.iter().filter(|(id, source)| {
            source.standing.is_some() && (source.anchor || peer_too && Some(*id) == parent)
        });
        let best = ways.min_by_key(|(id, source)| {
            (!sources.is_current(source), self.lossy.get(id), Some(*id) != parent, source.luck)
        });
        best.map(|(id, _)| id)
    }
}
