//! Lets a list that is edited cost only the symbols that were added.
//!
//! To a subscriber an edit is a new query, and perhaps the end of an old one. Relays are asked for two hidden *parts* in the
//! new one's place: one carries on the lanes that it shares with the old, and the other proves the first window of the rest.
//! Once both have come to its first result, it takes their windows. If anything else happens, it is asked for as a whole.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{Nanos, SECOND, Verifier};
use crate::{Answer, Epoch, Query, QueryId, Series, Subscription, Symbol};

/// How long a query that has been ended is kept, for the list that replaces it and for quotes that are on their way.
const ENDED_FOR: Nanos = 3 * SECOND;
/// How many of those are kept.
const MAX_ENDED: usize = 4;

/// A change in what relays are to be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Regrouped {
    /// This query is wanted from now on.
    Ask(QueryId),
    /// This one is no longer.
    Drop(QueryId),
    /// This one is wanted, though no longer from where relays have it. It may wait for the present first.
    Again(QueryId),
}

#[derive(Debug, Default)]
pub(super) struct Edits {
    /// Oldest first, each with when it was ended.
    ended: VecDeque<(Nanos, QueryId, Subscription)>,
    begun: Vec<Edit>,
    regrouped: VecDeque<Regrouped>,
}

#[derive(Debug)]
struct Edit {
    whole: QueryId,
    /// The parts that have yet to come to its first result.
    awaited: Vec<QueryId>,
    /// The others, each with that result.
    arrived: Vec<(Subscription, Answer)>,
    never_traded: Vec<Symbol>,
    bytes: u32,
}

impl Verifier {
    /// Call for a query that has just been added to [start now](super::Start::Now). If another has the windows of at least half of
    /// its symbols, this returns true, and the query is not to be asked for until [`Self::poll_regrouped`] says so.
    ///
    /// A recording needs the proof of the whole.
    pub fn divide(&mut self, whole: QueryId, now: Nanos) -> bool {
        let Some(parts) = self.parts_of(whole).filter(|_| self.recorder.is_none()) else { return false };
        let mut awaited = Vec::new();
        for (query, series) in parts {
            let (id, step) =
                (self.queries.take_part_number(), self.queries.get(whole).map_or(1, |it| it.step));
            self.queries.add(id, query, step, None, now);
            self.queries.get_mut(id).expect("it has just been added").series = Some(series);
            awaited.push(id);
        }
        let edits = self.edits.get_or_insert_default();
        edits.regrouped.extend(awaited.iter().copied().map(Regrouped::Ask));
        edits.begun.push(Edit { whole, awaited, arrived: Vec::new(), never_traded: Vec::new(), bytes: 0 });
        true
    }

    /// The next change that a query in parts has made. Any call that adds, ends or moves a query can make some.
    pub fn poll_regrouped(&mut self) -> Option<Regrouped> {
        self.edits.as_mut()?.regrouped.pop_front()
    }

    pub(super) fn regroup(&mut self, change: Regrouped) {
        self.edits.get_or_insert_default().regrouped.push_back(change);
    }

    fn parts_of(&self, whole: QueryId) -> Option<Vec<(Arc<Query>, Series)>> {
        let (slot, feed) = (self.queries.get(whole)?, self.keyring.feed());
        let new = slot.series.as_ref()?.regular().filter(|it| it.plan().grows && slot.replay.is_none())?;
        let live = self.queries().filter_map(|id| self.queries.get(id)?.series.as_ref()?.regular());
        let ended = self.edits.iter().flat_map(|edits| &edits.ended).map(|(.., it)| it);
        let (donor, kept) = live
            .chain(ended)
            .map(|it| (it, new.shared_with(&slot.query, it)))
            .max_by_key(|(_, kept)| kept.len())?;
        let all = slot.query.symbols.as_ref().filter(|all| 2 * kept.len() >= all.len().max(2))?;
        let added = Vec::from_iter(all.iter().filter(|it| kept.binary_search(it).is_err()).cloned());

        let (query, known) = (slot.query.narrowed(&kept).ok()?, donor.cursor().known);
        let is_recent = self.clock.span(new.due().0 + 1 - known.0) <= ENDED_FOR + self.clock.span(slot.step);
        let old = Subscription::new(feed, &query, Epoch(known.0 - 1)).ok().filter(|_| is_recent)?;
        let mut parts = vec![(Arc::new(query), Series::of(old.borrowing(donor)?))];
        if !added.is_empty() {
            let query = slot.query.narrowed(&added).ok()?;
            let series = Series::new(feed, &query, new.due()).ok()?;
            parts.push((Arc::new(query), series));
        }
        Some(parts)
    }

    /// Takes what an update has given a part. Once that completes the whole's first window, returns the whole, its first
    /// result, and its symbols that have never traded.
    pub(super) fn take_part(
        &mut self,
        part: QueryId,
        mut answers: Vec<Answer>,
        never_traded: Vec<Symbol>,
    ) -> Option<(QueryId, Answer, Vec<Symbol>)> {
        let edits = self.edits.as_mut()?;
        let at = edits.begun.iter().position(|edit| edit.awaited.contains(&part))?;
        let edit = &mut edits.begun[at];
        let due = self.queries.get(edit.whole)?.progress()?.due;
        let answer = answers.pop().filter(|answer| answer.epoch() >= due)?;
        let slot = self.queries.take(part)?;
        edit.awaited.retain(|awaited| *awaited != part);
        edits.regrouped.push_back(Regrouped::Drop(part));
        let subscription = slot.series.and_then(Series::into_regular);
        // Only a first window tells of them, unless the lanes are held.
        let is_first = subscription.as_ref().is_some_and(|it| it.cursor().first == due);
        let unlisted =
            subscription.as_ref().and_then(Subscription::unlisted).or(is_first.then_some(never_traded));
        let has_arrived =
            subscription.zip(unlisted).filter(|_| answer.epoch() == due).map(|(it, unlisted)| {
                edit.arrived.push((it, answer));
                edit.never_traded.extend(unlisted);
                edit.bytes = edit.bytes.saturating_add(slot.bytes);
            });
        if has_arrived.is_some() && !edit.awaited.is_empty() {
            return None;
        }

        let Edit { whole, arrived, mut never_traded, bytes, .. } = self.end_edit(at, true);
        let slot = self.queries.get_mut(whole)?;
        let first = slot.series.as_mut()?.subscription_mut()?.join(arrived)?;
        never_traded.sort_unstable();
        slot.bytes = bytes;
        Some((whole, first, never_traded))
    }

    /// Call for a query that has been removed.
    pub(super) fn note_removal(&mut self, query: QueryId) {
        let is_its = |edit: &Edit| edit.whole == query || edit.awaited.contains(&query);
        if let Some(at) = self.edits.as_ref().and_then(|edits| edits.begun.iter().position(is_its)) {
            self.end_edit(at, query.is_part());
        }
    }

    /// Drops the parts that are left, and has the whole asked for if it `is_wanted`.
    fn end_edit(&mut self, at: usize, is_wanted: bool) -> Edit {
        let edits = self.edits.as_mut().expect("it has this edit");
        let edit = edits.begun.swap_remove(at);
        // The whole comes first, so that the subscriber is never without a query.
        edits.regrouped.extend(is_wanted.then_some(Regrouped::Ask(edit.whole)));
        if is_wanted {
            edits.regrouped.rotate_right(1);
        }
        for part in &edit.awaited {
            self.queries.take(*part);
            edits.regrouped.push_back(Regrouped::Drop(*part));
        }
        edit
    }

    /// Keeps a list that the application has ended for a little longer.
    pub(super) fn keep_ended(&mut self, query: QueryId, series: Option<Series>) {
        if let Some(ended) = series.and_then(Series::into_regular).filter(|it| it.plan().takes_quotes()) {
            let kept = &mut self.edits.get_or_insert_default().ended;
            kept.drain(..kept.len().saturating_sub(MAX_ENDED - 1));
            kept.push_back((self.clock.advance(0), query, ended));
        }
    }

    /// A query's subscription, even if it has just been ended.
    pub(super) fn subscription_of(&self, query: QueryId) -> Option<&Subscription> {
        match self.queries.get(query) {
            Some(slot) => slot.started()?.subscription(),
            None => self.edits.as_ref()?.ended.iter().find(|(_, id, _)| *id == query).map(|(.., it)| it),
        }
    }

    /// Frees what is no longer needed.
    #[inline]
    pub(super) fn forget_ended(&mut self, now: Nanos) {
        self.edits.take_if(|edits| {
            edits.ended.retain(|(ended_at, ..)| now - ended_at <= ENDED_FOR);
            edits.ended.is_empty() && edits.begun.is_empty() && edits.regrouped.is_empty()
        });
    }
}
