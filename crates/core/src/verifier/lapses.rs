//! Tells the application when the feed's sources fall behind, and when they have caught up.

use super::clock::Nanos;
use super::{Event, Verifier};
use crate::{Epoch, Pace, QueryId, Standing};

impl Verifier {
    /// Takes the standing that a verified signature of `epoch` binds, which came with an update of `query` or for all.
    ///
    /// Only the newest signature counts, and only if it is fresh, so no relay can pass an old lapse off as the present one.
    pub(super) fn saw_standing(
        &mut self,
        (epoch, standing): (Epoch, Option<Standing>),
        query: Option<QueryId>,
        now: Nanos,
    ) {
        let before = self.standing.as_deref().copied();
        let is_news = |_: &Standing| before.is_none_or(|(seen, _)| seen <= epoch);
        let Some(standing) = standing.filter(is_news).filter(|_| self.clock.is_fresh(epoch, now)) else {
            return;
        };
        **self.standing.get_or_insert_with(|| Box::new((epoch, standing))) = (epoch, standing);
        let has_lapsed = before.is_some_and(|(seen, _)| standing.lapsed > seen.0);
        match query.filter(|_| before.is_some_and(|(_, before)| before == standing)) {
            Some(query) => self.tell_pace(query, standing.pace == Pace::Behind),
            None => Vec::from_iter(self.queries()).into_iter().for_each(|query| {
                if has_lapsed {
                    // A short lapse may have begun and ended between two signatures.
                    self.tell_pace(query, true);
                }
                self.tell_pace(query, standing.pace == Pace::Behind);
            }),
        }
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
