//! Takes queries from one history into another, and tells the application when that undoes a result.

use super::queries::Slot;
use super::{Outcome, Verifier};
use crate::evidence::{Anchor, Method};
use crate::{Cursor, Epoch, QueryId, Rejection, Rewrite, Series, Subscription};

impl Verifier {
    /// Rises whenever a query drops its window, and so has a cursor that no relay has been told.
    pub fn restarts(&self) -> u32 {
        self.restarts
    }

    /// Call on giving up a relay for a rejection. If its update built on what a query holds, that query's cursor now
    /// asks for one that does not, since every relay's would fail after a rollback.
    pub fn doubt_what_is_held(&mut self) {
        self.misfit.take().into_iter().for_each(|query| self.ask_whole(query));
    }

    pub(super) fn cursor(&self, query: QueryId) -> Option<Cursor> {
        self.progress(query).map(|progress| progress.cursor)
    }

    /// Takes every query to the timeline of key `serial`, whose signature of `epoch` has verified.
    pub(super) fn cross(&mut self, serial: u32, epoch: Epoch) -> Result<(), Rejection> {
        let grants = self.keyring.grants_up_to(serial, epoch)?;
        let is_before = |slot: &Slot| slot.series.as_ref().is_some_and(|series| series.is_before(serial));
        let behind = Vec::from_iter(self.queries().filter(|id| self.queries.get(*id).is_some_and(is_before)));
        for query in behind {
            let before = self.cursor(query);
            let rewrite = grants.iter().filter_map(|grant| self.series(query).cross(grant)).min();
            if let Some(recorder) = &mut self.recorder {
                grants.iter().for_each(|grant| recorder.crossed(query.0, grant));
            }
            if rewrite.is_some() || self.cursor(query) != before {
                self.note_restart(query, rewrite);
            }
        }
        Ok(())
    }

    /// Acts on an update that a query has not taken. Only a signed difference is told to the application. Anything
    /// else may be a lie, and changes no more than what the next relay is asked for.
    pub(super) fn handle_misfit(
        &mut self,
        query: QueryId,
        anchor: &Anchor,
        method: Method,
        rejection: Rejection,
    ) -> Result<Outcome, Rejection> {
        let is_granted = self.keyring.grant(anchor.serial(), anchor.epoch()).is_ok();
        let (before, series) = (self.cursor(query), self.series(query));
        let may_cross = is_granted && series.is_before(anchor.serial());
        let subscription = series.subscription_mut().expect("a query ends only with a result");
        if rejection == Rejection::OtherHistory {
            let rewrite = Rewrite { from: None };
            subscription.rewrite(rewrite, anchor.epoch());
            self.note_restart(query, Some(rewrite));
            Vec::from_iter(self.queries()).into_iter().for_each(|other| self.ask_whole(other));
            return Ok(Outcome::AskAgain);
        } else if subscription.cannot_slide() {
            series.begin_anew(None);
            self.note_restart(query, None);
        } else if method == Method::Held {
            self.misfit = Some(query);
        }
        if may_cross {
            // A node's signature cannot be checked against the lanes of another history, so it gets one more try.
            self.ask_whole(query);
        }
        if may_cross && self.cursor(query) != before { Ok(Outcome::AskAgain) } else { Err(rejection) }
    }

    fn ask_whole(&mut self, query: QueryId) {
        let series = self.queries.get_mut(query).and_then(|slot| slot.series.as_mut());
        series.and_then(Series::subscription_mut).into_iter().for_each(Subscription::ask_whole);
    }

    fn series(&mut self, query: QueryId) -> &mut Series {
        self.queries.get_mut(query).and_then(|slot| slot.series.as_mut()).expect("it has started")
    }

    fn note_restart(&mut self, query: QueryId, rewrite: Option<Rewrite>) {
        self.restarts = self.restarts.wrapping_add(1);
        self.recorder.iter_mut().for_each(|recorder| recorder.anew(query.0, rewrite));
        if let Some(rewrite) = rewrite {
            self.queue.push(rewrite.event(query));
        }
    }
}
