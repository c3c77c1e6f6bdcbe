//! Hidden queries that [aim a tape](super::tapes) or fetch [finished bars](super::bars) before a query's first window is asked
//! for, or that tell of [a gap's amendments](super::gaps) after it has come. The query is shelved meanwhile.
//!
//! They run one at a time, so that a query never counts twice towards a token's limit.

use std::sync::Arc;

use super::bars::Bars;
use super::replay::Replay;
use super::tapes::Aim;
use super::{Nanos, Regrouped, Start, Verifier, gaps};
use crate::query::Last;
use crate::series::Series;
use crate::{Answer, Epoch, Query, QueryId};

/// It lasts until the query's next result.
#[derive(Debug, Default)]
pub(super) struct Errand {
    /// The hidden query that runs.
    pub helper: Option<QueryId>,
    aim: Option<Aim>,
    bars: Bars,
    /// The query's own results while they wait for the teller's, and then that one.
    pub held: Vec<Answer>,
    told: Option<Answer>,
}

impl Verifier {
    /// Call when a query has gone on the line, or has begun anew, in the `present` epoch.
    pub(super) fn begin_errand(&mut self, query: QueryId, present: Epoch, now: Nanos) {
        let (Some(slot), feed) = (self.queries.get(query), self.keyring.feed()) else { return };
        let Some(subscription) = slot.series.as_ref().and_then(Series::subscription) else { return };
        let (text, mut errand) = (&slot.query, Errand::default());
        let helper = match text.last {
            Some(Last::Trades(length)) if subscription.needs_aim() => {
                errand.aim = Aim::new(feed, text, length, subscription.due(), present);
                errand.aim.as_ref().map(|aim| aim.probe(feed, text))
            }
            Some(Last::Bars(count)) => {
                Bars::plan(feed, text, count, subscription).and_then(|(bars, helper)| {
                    errand.bars = bars;
                    helper
                })
            }
            _ => None,
        };
        if let Some(helper) = helper {
            self.run_errand(query, errand, helper, present, now);
        }
    }

    fn run_errand(
        &mut self,
        query: QueryId,
        mut errand: Errand,
        helper: (Query, Epoch),
        present: Epoch,
        now: Nanos,
    ) {
        self.shelve(query, now);
        errand.helper = Some(self.add_helper(helper, present, now));
        self.queries.get_mut(query).expect("it is live").errand = Some(Box::new(errand));
        self.regroup(Regrouped::Drop(query));
    }

    fn add_helper(&mut self, (query, first): (Query, Epoch), present: Epoch, now: Nanos) -> QueryId {
        let (id, start) = (self.queries.take_part_number(), Start::At(first));
        let series =
            Series::new(self.keyring.feed(), &query, first).expect("it is within its owner's limits");
        let step = series.subscription().map_or(1, |it| it.plan().step);
        let mut replay = Replay::new(start);
        replay.oldest_anchor = self.oldest_anchor(present);
        self.queries.add(id, Arc::new(query), step, Some(replay), now);
        self.queries.get_mut(id).expect("it has just been added").series = Some(series);
        self.regroup(Regrouped::Ask(id));
        id
    }

    /// The query that a hidden one runs an errand for.
    pub(super) fn owner_of(&self, helper: QueryId) -> Option<QueryId> {
        let helps = |id: &QueryId| {
            self.queries.get(*id).and_then(|slot| slot.errand.as_ref()?.helper) == Some(helper)
        };
        self.queries().take_while(|_| helper.is_part()).find(helps)
    }

    /// Takes what an update, which was signed in the `present` epoch, has given a helper. Returns the owner's results that
    /// have waited for that.
    pub(super) fn take_help(
        &mut self,
        (owner, helper): (QueryId, QueryId),
        answers: Vec<Answer>,
        present: Epoch,
        now: Nanos,
    ) -> Vec<Answer> {
        let is_dated = self.queries.get(helper).is_some_and(|slot| slot.query.interval.is_some());
        let has_more = if is_dated { self.progress(helper).is_some() } else { answers.is_empty() };
        let (feed, slot) = (self.keyring.feed(), self.queries.get_mut(owner).expect("it owns a helper"));
        let (errand, mut next) = (slot.errand.as_mut().expect("it owns a helper"), None);
        let mut released = Vec::new();
        if !errand.held.is_empty() {
            errand.told = answers.into_iter().next();
            released = if has_more { Vec::new() } else { std::mem::take(&mut errand.held) };
        } else if let Some(aim) = &mut errand.aim {
            next = answers.first().filter(|count| aim.goes_on(count)).map(|_| aim.probe(feed, &slot.query));
        } else {
            errand.bars.finished.extend(answers);
        }
        if !has_more {
            let next = next.map(|next| self.add_helper(next, present, now));
            self.replace_helper(owner, helper, next, now);
        }
        released
    }

    /// Call for a helper that no relay will serve. Says whether its owner can do without.
    pub(super) fn goes_on_without(&mut self, owner: QueryId, helper: QueryId) -> bool {
        let errand = self.queries.get(owner).and_then(|slot| slot.errand.as_ref());
        let can_do_without = errand.is_some_and(|errand| errand.aim.is_some());
        if can_do_without {
            let now = self.clock.advance(0);
            self.replace_helper(owner, helper, None, now);
        }
        can_do_without
    }

    /// Once no helper is left, their owner goes on the line.
    fn replace_helper(&mut self, owner: QueryId, helper: QueryId, next: Option<QueryId>, now: Nanos) {
        let slot = self.queries.get_mut(owner).expect("it owns a helper");
        let errand = slot.errand.as_mut().expect("it owns a helper");
        errand.helper = next;
        if next.is_none() {
            slot.series = slot.shelved.take().map(|shelved| shelved.series);
            if let Some((aim, series)) = errand.aim.take().zip(slot.series.as_mut()) {
                series.aim_tape(aim.edge());
            }
            slot.latest.iter_mut().for_each(|latest| latest.note_asked(now));
            self.regroup(Regrouped::Again(owner));
        }
        self.drop_helper(helper);
    }

    /// Call when a query ends or leaves the line, with its errand.
    pub(super) fn drop_errand(&mut self, errand: Option<Box<Errand>>) {
        errand.into_iter().flat_map(|errand| errand.helper).for_each(|helper| self.drop_helper(helper));
    }

    fn drop_helper(&mut self, helper: QueryId) {
        self.queries.take(helper);
        self.regroup(Regrouped::Drop(helper));
    }

    /// Adds to a query's `answers`, which were signed in the `present` epoch, what its errand has brought. If that is of another
    /// history than they are, nothing is left of either, and the query starts again. They may first have to wait for a teller.
    pub(super) fn end_errand(
        &mut self,
        query: QueryId,
        mut answers: Vec<Answer>,
        present: Epoch,
        now: Nanos,
    ) -> Vec<Answer> {
        let slot = self.queries.get_mut(query).filter(|slot| slot.errand.is_some() || slot.latest.is_some());
        let Some((slot, own)) = slot.zip(answers.first()) else { return answers };
        let errand = slot.errand.take().map(|errand| *errand).unwrap_or_default();
        // An application that has had no result shows nothing that could be amended.
        if errand.told.is_none()
            && slot.latest.as_ref().is_some_and(|latest| latest.has_had_one())
            && let Some(subscription) = slot.started().and_then(Series::subscription)
            && let Some(teller) = gaps::teller(self.keyring.feed(), &slot.query, subscription.plan(), own)
        {
            self.run_errand(query, Errand { held: answers, ..errand }, teller, present, now);
            return Vec::new();
        }
        let Errand { bars, told, .. } = errand;
        if bars.finished.iter().chain(&told).any(|it| it.mark().generation() != own.mark().generation()) {
            slot.latest.iter_mut().for_each(|latest| latest.note_dropped(own.follows_rewrite()));
            self.fall_behind(query, now);
            return Vec::new();
        }
        if slot.query.has_bars() {
            answers = bars.before(self.keyring.feed(), answers);
        }
        told.into_iter().for_each(|told| gaps::tell(&mut answers[0], told));
        answers
    }
}
