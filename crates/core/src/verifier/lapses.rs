//! Tells the application when the feed's sources fall behind, and when they have caught up.

use super::clock::Nanos;
use super::{Event, Verifier};
use crate::{Epoch, Pace, QueryId, Standing};

impl Verifier {
    /// Takes the standing that a verified signature of `epoch` binds.
    ///
    /// Only the newest signature counts, and only if it is fresh, so no relay can pass an old lapse off as the present one.
    pub(super) fn saw_standing(&mut self, epoch: Epoch, standing: Option<Standing>, now: Nanos) {
        let before = self.standing.as_deref().copied();
        let is_news = |_: &Standing| before.is_none_or(|(seen, _)| seen <= epoch);
        let Some(standing) = standing.filter(is_news).filter(|_| self.clock.is_fresh(epoch, now)) else {
            return;
        };
        **self.standing.get_or_insert_with(|| Box::new((epoch, standing))) = (epoch, standing);
        if before.is_none_or(|(_, before)| before != standing) {
            for query in Vec::from_iter(self.queries()) {
                // A short lapse may have begun and ended between two signatures.
                if before.is_some_and(|(seen, _)| standing.lapsed > seen.0) {
                    self.tell_pace(query, true);
                }
                self.tell_standing(query);
            }
        }
    }

    /// Call it when a query starts, and when the standing has changed.
    pub(super) fn tell_standing(&mut self, query: QueryId) {
        self.tell_pace(query, self.standing.as_ref().is_some_and(|it| it.1.pace == Pace::Behind));
    }

    /// The present is nothing to a query over an interval that has long ended.
    fn tell_pace(&mut self, query: QueryId, is_behind: bool) {
        let Some(slot) = self.queries.get_mut(query).filter(|slot| slot.is_told_behind != is_behind) else {
            return;
        };
        if !query.is_check() && slot.series.is_some() && !slot.is_bygone(self.keyring.feed(), &self.clock) {
            slot.is_told_behind = is_behind;
            self.queue.push(if is_behind {
                Event::SourcesBehind { query }
            } else {
                Event::SourcesCaughtUp { query }
            });
        }
    }
}
