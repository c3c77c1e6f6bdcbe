//! Hidden queries that run before a query's first window is asked for: those that [aim a tape](super::tapes), and those that
//! fetch [finished bars](super::bars). The query is shelved meanwhile.

use std::sync::Arc;

use super::bars::Bars;
use super::replay::Replay;
use super::tapes::Aim;
use super::{Nanos, Regrouped, Start, Verifier};
use crate::query::Last;
use crate::series::Series;
use crate::{Answer, Epoch, Query, QueryId};

#[derive(Debug)]
pub(super) struct Errand {
    /// The hidden queries that have yet to end.
    pub helpers: Vec<QueryId>,
    pub work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    Aim(Aim),
    Bars(Bars),
}

impl Verifier {
    /// Call when a query has gone on the line, or has begun anew, in the `present` epoch.
    pub(super) fn begin_errand(&mut self, query: QueryId, present: Epoch, now: Nanos) {
        let (Some(slot), feed) = (self.queries.get(query), self.keyring.feed()) else { return };
        let Some(subscription) = slot.series.as_ref().and_then(Series::subscription) else { return };
        let planned = match slot.query.last {
            Some(Last::Trades(length)) if subscription.needs_aim() => {
                Aim::new(feed, &slot.query, length, subscription.due(), present)
                    .map(|aim| (vec![aim.probe(feed, &slot.query)], Work::Aim(aim)))
            }
            Some(Last::Bars(count)) => {
                let has_had_one = slot.latest.as_ref().is_some_and(|latest| latest.has_had_one());
                Bars::plan(feed, &slot.query, count, subscription, has_had_one)
                    .map(|(helpers, bars)| (helpers, Work::Bars(bars)))
            }
            _ => None,
        };
        let Some((helpers, work)) = planned else { return };
        self.shelve(query, now);
        let helpers = helpers.into_iter().map(|helper| self.add_helper(helper, present, now)).collect();
        self.queries.get_mut(query).expect("it is live").errand = Some(Box::new(Errand { helpers, work }));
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
        let helps = |id: &QueryId| self.queries.get(*id).is_some_and(|slot| slot.helpers().contains(&helper));
        self.queries().take_while(|_| helper.is_part()).find(helps)
    }

    /// Takes what an update, which was signed in the `present` epoch, has given a helper.
    pub(super) fn take_help(
        &mut self,
        (owner, helper): (QueryId, QueryId),
        answers: Vec<Answer>,
        present: Epoch,
        now: Nanos,
    ) {
        let is_dated = self.queries.get(helper).is_some_and(|slot| slot.query.interval.is_some());
        let has_more = if is_dated { self.progress(helper).is_some() } else { answers.is_empty() };
        let (feed, slot) = (self.keyring.feed(), self.queries.get_mut(owner).expect("it owns a helper"));
        let next = match &mut slot.errand.as_mut().expect("it owns a helper").work {
            Work::Aim(aim) => {
                answers.first().filter(|count| aim.goes_on(count)).map(|_| aim.probe(feed, &slot.query))
            }
            Work::Bars(bars) => {
                bars.take(answers, is_dated);
                None
            }
        };
        if !has_more {
            let next = next.map(|next| self.add_helper(next, present, now));
            self.replace_helper(owner, helper, next, now);
        }
    }

    /// Call for a helper that no relay will serve. Says whether its owner can do without.
    pub(super) fn goes_on_without(&mut self, owner: QueryId, helper: QueryId) -> bool {
        let errand = self.queries.get(owner).and_then(|slot| slot.errand.as_ref());
        let can_do_without = errand.is_some_and(|errand| matches!(errand.work, Work::Aim(_)));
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
        errand.helpers.retain(|other| *other != helper);
        errand.helpers.extend(next);
        if errand.helpers.is_empty() {
            slot.series = slot.shelved.take().map(|shelved| shelved.series);
            if let (Work::Aim(aim), Some(series)) = (&errand.work, &mut slot.series) {
                series.aim_tape(aim.edge());
                slot.errand = None;
            }
            slot.latest.iter_mut().for_each(|latest| latest.note_asked(now));
            self.regroup(Regrouped::Again(owner));
        }
        self.drop_helper(helper);
    }

    /// Call when a query ends or leaves the line, with its errand.
    pub(super) fn drop_errand(&mut self, errand: Option<Box<Errand>>) {
        errand.into_iter().flat_map(|errand| errand.helpers).for_each(|helper| self.drop_helper(helper));
    }

    fn drop_helper(&mut self, helper: QueryId) {
        self.queries.take(helper);
        self.regroup(Regrouped::Drop(helper));
    }

    /// Puts the finished bars that wait for a query's first result before its `answers`. If they are of another history than
    /// that result, nothing is left of either, and the query starts again.
    pub(super) fn with_bars(&mut self, query: QueryId, answers: Vec<Answer>, now: Nanos) -> Vec<Answer> {
        let slot = self.queries.get_mut(query).filter(|slot| slot.query.has_bars() && !answers.is_empty());
        let bars = match slot.map(|slot| slot.errand.take().map(|errand| errand.work)) {
            Some(Some(Work::Bars(bars))) => bars,
            Some(_) => Bars::default(),
            None => return answers,
        };
        bars.before(self.keyring.feed(), answers).unwrap_or_else(|rewrite| {
            let latest = self.queries.get_mut(query).and_then(|slot| slot.latest.as_mut());
            latest.into_iter().for_each(|latest| latest.note_dropped(rewrite));
            self.fall_behind(query, now);
            Vec::new()
        })
    }
}
