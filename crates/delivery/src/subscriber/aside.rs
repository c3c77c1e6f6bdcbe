//! Keeps one query's trouble from slowing the others' failover.
//!
//! A query that home refuses, or leaves behind while it serves the others, is *set aside*. Such queries have a search and
//! a budget of their own, which have the turn only while no other query is late.

use std::mem::swap;

use tickproof_core::Nanos;

use super::Subscriber;
use super::state::{AtHome, Turn};

impl Subscriber {
    /// Sets a query aside, unless no other would be left. Whatever was tried in vain for earlier ones may help it.
    pub(super) fn set_aside(&mut self, index: usize) {
        let id = self.queries[index].id;
        if !self.queries[index].is_aside && self.queries.iter().rev().any(|it| it.id != id && !it.is_aside) {
            self.queries[index].is_aside = true;
            self.give_turn(Turn::Others);
            let resting = self.resting.get_or_insert_default();
            resting.search.end();
            resting.repairs = 0;
        }
    }

    /// Call for a result that is on time. If home keeps sending those, what it leaves late is in trouble of its own.
    #[inline]
    pub(super) fn note_punctual(&mut self, now: Nanos) {
        if self.turn != Turn::Aside
            && let Some(since) = self.search.note_punctual(now)
        {
            let timetable = self.timetable(now);
            for index in 0..self.queries.len() {
                if self.queries[index].late_at(timetable) < since {
                    self.set_aside(index);
                }
            }
        }
    }

    /// Takes back the queries that home now has and that are not late, and gives the turn to those not set aside.
    #[inline]
    pub(super) fn review_aside(&mut self, now: Nanos) {
        if self.turn == Turn::All {
            return;
        }
        let (timetable, mut turn) = (self.timetable(now), Turn::All);
        for query in self.queries.iter_mut().filter(|query| query.is_aside) {
            if matches!(query.at_home, AtHome::Asked(_))
                && !query.is_joining
                && now < query.late_at(timetable)
            {
                query.is_aside = false;
                query.forget_refusals();
            } else {
                turn = Turn::Others;
            }
        }
        self.give_turn(turn);
    }

    pub(super) fn give_turn(&mut self, turn: Turn) {
        if (std::mem::replace(&mut self.turn, turn) == Turn::Aside) != (turn == Turn::Aside) {
            let resting = self.resting.get_or_insert_default();
            swap(&mut self.search, &mut resting.search);

            swap(&mut self.home.repairs, &mut resting.repairs);
            swap(&mut self.home.pulls, &mut resting.pulls);
        }
    }
}
