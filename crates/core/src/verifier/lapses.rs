//! Tells the application when the feed's sources fall behind, and when they have caught up.
//!
//! A relay can withhold the signature that shows a lapse. So the sources count as keeping up only while a recent one says so.

use super::clock::{FRESH_FOR, NEVER, Nanos, SECOND};
use super::{Event, Verifier};
use crate::{Epoch, Pace, QueryId, Standing};

/// An honest relay shows each subscriber a signature this often, if the feed signs its sources' progress.
pub const STANDING_EVERY: Nanos = SECOND;

/// What signatures have told of the sources.
#[derive(Debug)]
pub(super) struct Heard {
    /// The newest signed epoch, and when it came.
    newest: (Epoch, Nanos),
    /// The newest that came fresh, so that no relay can pass an old lapse off as the present one.
    fresh: Option<(Epoch, Standing)>,
    /// When that is too old to go by, unless it already is.
    until: Option<Nanos>,
}

impl Verifier {
    /// The newest epoch whose signature has told how the sources stand, and when that came.
    pub fn last_standing(&self) -> Option<(Epoch, Nanos)> {
        self.standing.as_ref().map(|heard| heard.newest)
    }

    /// When [`Self::review_standing`] is due.
    pub(super) fn standing_until(&self) -> Option<Nanos> {
        self.standing.as_ref()?.until
    }

    /// Takes the standing that a verified signature of `epoch` binds.
    pub(super) fn saw_standing(&mut self, epoch: Epoch, standing: Option<Standing>, now: Nanos) {
        let Some(standing) = standing else { return };
        let first = || Box::new(Heard { newest: (epoch, now), fresh: None, until: Some(NEVER) });
        let heard = self.standing.get_or_insert_with(first);
        if epoch > heard.newest.0 {
            heard.newest = (epoch, now);
        }
        let before = heard.fresh;
        if before.is_none_or(|(seen, _)| seen <= epoch) && self.clock.is_fresh(epoch, now) {
            heard.fresh = Some((epoch, standing));
        }
        let has_changed = heard.fresh.map(|it| it.1) != before.map(|it| it.1);
        // A short lapse may have begun and ended between two signatures.
        if has_changed && before.is_some_and(|(seen, _)| standing.lapsed > seen.0) {
            Vec::from_iter(self.queries()).into_iter().for_each(|query| self.tell_pace(query, Some(true)));
        }
        self.review_standing(has_changed, now);
    }

    /// Call it when time has passed or the bound has moved, and when the standing `has_changed`.
    pub(super) fn review_standing(&mut self, has_changed: bool, now: Nanos) {
        let Some(heard) = &mut self.standing else { return };
        // Long epochs take longer to show.
        let lasts = FRESH_FOR.max(STANDING_EVERY + self.clock.prompt());
        let until = heard.fresh.map(|(epoch, _)| self.clock.young_until(epoch, lasts)).filter(|it| now < *it);
        if std::mem::replace(&mut heard.until, until).is_some() != until.is_some() || has_changed {
            Vec::from_iter(self.queries()).into_iter().for_each(|query| self.tell_standing(query, now));
        }
    }

    /// Call it when a query starts or has moved on.
    pub(super) fn tell_standing(&mut self, query: QueryId, now: Nanos) {
        match self.standing.as_deref() {
            None => {}
            Some(Heard { fresh: Some((_, standing)), until: Some(_), .. }) => {
                self.tell_pace(query, (standing.pace == Pace::Behind).then_some(true))
            }
            // A query whose result is overdue is stale, which says more.
            Some(_) => {
                let slot = self.queries.get(query);
                if slot.is_some_and(|slot| slot.told_behind.is_none() && slot.is_on_time(&self.clock, now)) {
                    self.tell_pace(query, Some(false));
                }
            }
        }
    }

    /// The present is nothing to a query over an interval that has long ended.
    fn tell_pace(&mut self, query: QueryId, behind: Option<bool>) {
        let Some(slot) = self.queries.get_mut(query).filter(|slot| slot.told_behind != behind) else {
            return;
        };
        if !query.is_check() && slot.started().is_some() && !slot.is_bygone(self.keyring.feed(), &self.clock)
        {
            slot.told_behind = behind;
            self.queue.push(match behind {
                Some(proven) => Event::SourcesBehind { query, proven },
                None => Event::SourcesCaughtUp { query },
            });
        }
    }
}
