//! Decides which nodes to be linked to.
//!
//! Servers name the relays that they feed, so a relay walks down from the exchange to a free slot. It dials
//! only addresses on the operator's list, whatever a server names.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::link::LinkId;
use super::parent::Parent;
use super::sources::{ADRIFT, Source, Sources};

/// Links to peers: a parent, and two to compare it with and to fall back on.
const PEERS: usize = 3;
/// The pause before an anchor is dialled again.
const REDIAL: Duration = Duration::from_millis(100);
/// The same after it refused or lied.
const REDIAL_AFTER_FAULT: Duration = Duration::from_secs(1);
/// The pause before a peer is dialled again, so that the search moves on to others.
const PEER_PAUSE: Duration = Duration::from_secs(3);
/// How long anchors have, at the start, to offer a slot or name their followers.
const HEAD_START: Duration = Duration::from_millis(50);
/// How long a peer has to say where it stands.
const GREETING_TIME: Duration = Duration::from_millis(500);
/// How long one that has a parent has to catch up.
const CATCH_UP_TIME: Duration = Duration::from_secs(3);
/// How often one peer is swapped for another: without a parent, and when a nearer one may exist.
const SEARCH_EVERY: Duration = Duration::from_millis(50);
const IMPROVE_EVERY: Duration = Duration::from_secs(1);
/// How often the log repeats that an upstream is out of reach.
const WARN_EVERY: Duration = Duration::from_secs(30);

pub(super) struct Dialer {
    anchors: Vec<Arc<str>>,
    discover: bool,
    listed: HashSet<Arc<str>>,
    /// Listed addresses that lead back to this relay.
    own: HashSet<Arc<str>>,
    /// When each address may next be dialled.
    resting: HashMap<Arc<str>, Instant>,
    warned: HashMap<Arc<str>, Instant>,
    started_at: Instant,
    swapped_at: Instant,
}

impl Dialer {
    /// With `discover`, listed relays are dialled as well as `anchors`.
    pub fn new(anchors: Vec<String>, discover: bool) -> Self {
        let (anchors, now) = (anchors.into_iter().map(Arc::from).collect(), Instant::now());
        let (listed, own, resting, warned) = Default::default();
        Self { anchors, discover, listed, own, resting, warned, started_at: now, swapped_at: now }
    }

    pub fn set_listed(&mut self, relays: Vec<String>) {
        let relays = relays.into_iter().map(Arc::from);
        self.listed = relays.filter(|relay| self.discover && !self.anchors.contains(relay)).collect();
    }

    /// Notes that the link to `source` has ended.
    pub fn closed(&mut self, source: &Source, fault: bool, now: Instant) {
        let pause = if !source.anchor {
            PEER_PAUSE
        } else if fault {
            REDIAL_AFTER_FAULT
        } else {
            REDIAL
        };
        self.resting.insert(source.address.clone(), now + pause);
    }

    /// Logs a link's failure. Those of a `needed` one are warnings, once in a while for each address.
    pub fn log_failure(&mut self, source: &Source, needed: bool, error: &dyn Display, now: Instant) {
        self.warned.retain(|_, at| now < *at + WARN_EVERY);
        let upstream = &*source.address;
        if needed && !self.warned.contains_key(upstream) {
            self.warned.insert(source.address.clone(), now);
            tracing::warn!(upstream, %error, "no link to an upstream");
        } else {
            tracing::debug!(upstream, %error, "no link to an upstream");
        }
    }

    pub fn is_itself(&mut self, source: &Source) {
        self.own.insert(source.address.clone());
    }

    /// An address to dial now, and whether it is an anchor.
    pub fn next(&mut self, sources: &Sources, now: Instant) -> Option<(Arc<str>, bool)> {
        self.resting.retain(|_, until| *until > now);
        if let Some(anchor) = self.anchors.iter().find(|anchor| self.is_free(anchor, sources)) {
            return Some((anchor.clone(), true));
        }
        let peers = sources.links.values().filter(|source| !source.anchor).count();
        if peers >= PEERS || now < self.started_at + HEAD_START {
            return None;
        }
        let peer = (self.named(sources, true, now).choose(&mut rand::rng()))
            .or_else(|| self.named(sources, false, now).choose(&mut rand::rng()))
            .or_else(|| {
                self.listed.iter().filter(|relay| self.suits(relay, sources, now)).choose(&mut rand::rng())
            });
        Some((peer?.clone(), false))
    }

    /// A peer to hang up on now. `busy` is waiting to answer a pull.
    pub fn spare(
        &mut self,
        sources: &Sources,
        parent: &Parent,
        busy: Option<LinkId>,
        now: Instant,
    ) -> Option<LinkId> {
        let peers = || sources.iter().filter(|(id, source)| !source.anchor && Some(*id) != busy);
        let useless = |(id, source): &(LinkId, &Source)| {
            let grace = if source.depth() < ADRIFT { CATCH_UP_TIME } else { GREETING_TIME };
            let mute = !sources.is_current(source) && now >= source.opened_at + grace;
            let idle = mute || sources.is_shunned(&source.address, now);
            !self.listed.contains(&source.address) || idle && !parent.involves(*id)
        };
        if let Some((id, _)) = peers().find(useless) {
            return Some(id);
        }
        let depth = parent.trusted(sources, now).map(|(_, parent)| parent.depth());
        if now < self.swapped_at + if depth.is_some() { IMPROVE_EVERY } else { SEARCH_EVERY } {
            return None;
        }
        self.swapped_at = now;
        // A peer with a parent that is catching up may be what this relay catches up from.
        let known = |source: &Source| {
            sources.is_current(source) || source.standing.is_some() && source.depth() == ADRIFT
        };
        let settled = peers().filter(|(id, source)| known(source) && !parent.involves(*id));
        let (id, worst) = settled.max_by_key(|(_, source)| (source.depth(), now - source.opened_at))?;
        let better_exists = match depth {
            None => self.listed.iter().any(|relay| self.suits(relay, sources, now)),
            Some(depth) => depth.max(worst.depth()) > 1 && self.named(sources, true, now).next().is_some(),
        };
        better_exists.then_some(id)
    }

    /// The followers that anchors, or else peers, have named and that could be dialled.
    fn named<'a>(
        &'a self,
        sources: &'a Sources,
        by_anchors: bool,
        now: Instant,
    ) -> impl Iterator<Item = &'a Arc<str>> {
        let namers = sources.links.values().filter(move |source| source.anchor == by_anchors);
        let names =
            namers.filter_map(|source| source.standing.as_ref()).flat_map(|standing| &standing.followers);
        names
            .filter_map(|name| self.listed.get(name.as_str()))
            .filter(move |relay| self.suits(relay, sources, now))
    }

    fn suits(&self, relay: &Arc<str>, sources: &Sources, now: Instant) -> bool {
        self.is_free(relay, sources) && !sources.is_shunned(relay, now)
    }

    fn is_free(&self, address: &Arc<str>, sources: &Sources) -> bool {
        let linked = sources.links.values().any(|source| source.address == *address);
        !linked && !self.resting.contains_key(address) && !self.own.contains(address)
    }
}
