//! Chooses the one source that pushes whole epochs: the nearest to the exchange that has a slot and keeps up.

use std::collections::VecDeque;
use std::time::Duration;

use tickproof_core::Epoch;
use tokio::time::Instant;

use super::link::LinkId;
use super::pull::LIVE_EPOCHS;
use super::sources::{ADRIFT, Source, Sources};
use crate::server::Shared;
use crate::wire::Request;

/// A parent is left when others were first with this many epochs within [`STRIKE_MEMORY_EPOCHS`].
const MAX_STRIKES: usize = 3;
const STRIKE_MEMORY_EPOCHS: u32 = 20;
/// How long a request for a slot may take before another source is tried.
const ASK_PATIENCE: Duration = Duration::from_millis(300);
/// How long a source that gave no slot is not asked again.
const ASK_PAUSE: Duration = Duration::from_millis(300);
/// A relay that only anchors have fed for this long asks one for a slot, free or not, this often.
const URGENT_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Parent {
    pub link: Option<LinkId>,
    /// The first epoch that it had not announced when it gave the slot.
    owes_from: Epoch,
    strikes: VecDeque<Instant>,
    asked: Option<(LinkId, Instant)>,
    refused: Vec<(LinkId, Instant)>,
    urged_at: Option<Instant>,
}

impl Parent {
    fn source<'a>(&self, sources: &'a Sources) -> Option<&'a Source> {
        sources.links.get(&self.link?)
    }

    /// The parent, unless it is shunned. Such a one is kept only until another gives a slot: when every source is
    /// late, or the fault is this relay's own, its pushes still spare the exchange.
    pub fn trusted<'a>(&self, sources: &'a Sources, now: Instant) -> Option<(LinkId, &'a Source)> {
        self.link.zip(self.source(sources)).filter(|(_, parent)| !sources.is_shunned(&parent.address, now))
    }

    /// When another source was last first with an epoch that this parent owed.
    pub fn struck_at(&self) -> Option<Instant> {
        self.strikes.back().copied()
    }

    /// Whether the parent should have pushed `epoch`. One that is far past it may have, in a burst that found no room.
    pub fn owes(&self, sources: &Sources, epoch: Epoch) -> bool {
        epoch >= self.owes_from
            && self.source(sources).is_some_and(|parent| parent.end().0 <= epoch.0 + LIVE_EPOCHS)
    }

    /// Whether `link` is the parent or has been asked to be.
    pub fn involves(&self, link: LinkId) -> bool {
        self.link == Some(link) || self.asked.is_some_and(|(asked, _)| asked == link)
    }

    /// Asks a better source than the parent for a slot, if there is one.
    pub fn seek(&mut self, sources: &Sources, shared: &Shared, unfed_since: Option<Instant>, now: Instant) {
        if let Some((link, at)) = self.asked {
            if now < at + ASK_PATIENCE && sources.links.contains_key(&link) {
                return;
            }
            self.refused.push((link, now));
            self.asked = None;
        }
        self.refused.retain(|(_, at)| now < *at + ASK_PAUSE);
        let long_ago = |at: Instant| now >= at + URGENT_AFTER;
        let urgent = unfed_since.is_some_and(long_ago) && self.urged_at.is_none_or(long_ago);
        let to_beat = self.trusted(sources, now).map_or(u8::MAX, |(_, parent)| parent.depth());
        let suits = |(id, source): &(LinkId, &Source)| {
            (source.has_free_slot() || urgent && source.anchor)
                && source.depth() < to_beat
                && (source.anchor || source.depth() < ADRIFT)
                && sources.is_current(source)
                && !sources.is_shunned(&source.address, now)
                && !self.refused.iter().any(|(refuser, _)| refuser == id)
                && !shared.feeds(&source.address)
        };
        if let Some((id, source)) =
            sources.iter().filter(suits).min_by_key(|(_, source)| (source.depth(), source.luck))
        {
            source.link.send(Request::Follow { urgent });
            self.asked = Some((id, now));
            self.urged_at = if urgent { Some(now) } else { self.urged_at };
        }
    }

    /// Takes a source's word on its slot, and says whether that made it the parent.
    pub fn slot(&mut self, sources: &Sources, link: LinkId, held: bool, now: Instant) -> bool {
        let asked = self.asked.take_if(|(asked, _)| *asked == link).is_some();
        if !held {
            self.link.take_if(|parent| *parent == link);
            self.refused.extend(asked.then_some((link, now)));
        } else if asked {
            // The old parent is kept until here, so that no epoch falls between the two.
            self.leave(sources, now);
            self.link = Some(link);
            self.owes_from = self.source(sources).map_or(Epoch(0), Source::end);
        } else if self.link != Some(link) {
            sources.send(link, Request::Unfollow);
        }
        held && asked
    }

    /// Notes that another source was first with an epoch that the parent owed, and shuns it if that is a habit.
    pub fn strike(&mut self, sources: &mut Sources, epoch_time: Duration, now: Instant) {
        self.strikes.retain(|at| now < *at + epoch_time * STRIKE_MEMORY_EPOCHS);
        // Epochs that come together are one delay.
        if self.strikes.back().is_none_or(|last| now >= *last + epoch_time / 2) {
            self.strikes.push_back(now);
        }
        if let Some(link) = self.link.filter(|_| self.strikes.len() >= MAX_STRIKES) {
            sources.shun(link, now);
        }
    }

    fn leave(&mut self, sources: &Sources, now: Instant) {
        if let Some(parent) = self.source(sources).filter(|parent| sources.is_shunned(&parent.address, now)) {
            tracing::warn!(parent = &*parent.address, "leaving a parent that is late with epochs");
        }
        self.strikes.clear();
        if let Some(link) = self.link.take() {
            sources.send(link, Request::Unfollow);
        }
    }
}
