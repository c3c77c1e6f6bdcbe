//! Takes queries from one history into another, and tells the application when that undoes a result.

use super::queries::Slot;
use super::{Outcome, Verifier};
use crate::evidence::{Anchor, Method, Update};
use crate::{Cursor, Digest, Epoch, QueryId, Rejection, Rewrite, Series, Stint};

impl Verifier {
    /// Rises whenever a query drops its window, and so has a cursor that no relay has been told.
    pub fn restarts(&self) -> u32 {
        self.restarts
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
            if let Some(recorder) = self.recorder.as_mut().filter(|_| !query.is_check()) {
                grants.iter().for_each(|grant| recorder.crossed(query.0, grant));
            }
            if rewrite.is_some() || self.cursor(query).map(place) != before.map(place) {
                self.note_restart(query, rewrite);
            }
        }
        Ok(())
    }

    /// Acts on an update that a query has not taken. It may be a lie, so it changes no more than what is asked for.
    pub(super) fn handle_misfit(
        &mut self,
        query: QueryId,
        anchor: &Anchor,
        update: &Update<'_>,
        rejection: Rejection,
    ) -> Result<Outcome, Rejection> {
        let is_granted = self.keyring.grant(anchor.serial(), anchor.epoch()).is_ok();
        let series = self.series(query);
        let subscription = series.subscription_mut().expect("a query ends only with a result");
        let may_cross = is_granted && subscription.predates_key(anchor.serial());
        let shared = if let Anchor::Shared(shared) = anchor { shared.stint } else { None };
        // Against what is held of another history, a proof may not even be read as far as its stamp.
        let mut stamped = update.proof.windows(size_of::<Digest>()).flat_map(Stint::from_stamp).chain(shared);
        let may_part =
            !may_cross && update.method == Method::Held && stamped.any(|stint| subscription.precedes(&stint));
        let before = subscription.cursor();
        // Only the directory shows which stints lie between.
        let is_other_stint =
            matches!(anchor, Anchor::Quoted(frame) if subscription.is_beside(&frame.signed().statement));
        let needs_sums = subscription.lacks_sums() && matches!(rejection, Rejection::OutOfPlace { .. });
        if may_cross || may_part || is_other_stint || needs_sums {
            // Nor can its signature be checked, so the relay gets one more try.
            subscription.ask_whole();
        }
        if subscription.cursor() != before {
            return Ok(Outcome::AskAgain);
        } else if (may_part && !before.held) || matches!(rejection, Rejection::OutOfPlace { .. }) {
            return Ok(Outcome::OutOfPlace { known: before.known });
        } else if may_part {
            // The pieces of a first window can only build on each other.
            series.begin_anew(None);
            self.note_restart(query, None);
        }
        Err(rejection)
    }

    /// Acts on a true update that may undo what the query had at cursor `before`, by a later stint or an amendment.
    pub(super) fn handle_undoing(&mut self, query: QueryId, before: Cursor) -> Outcome {
        let subscription = self.series(query).subscription_mut().expect("a query ends only with a result");
        let (notice, cursor) = (subscription.take_notice(), subscription.cursor());
        if notice.is_some() || place(cursor) != place(before) {
            self.note_restart(query, notice);
        } else if cursor == before {
            return Outcome::OutOfPlace { known: cursor.known };
        }
        Outcome::AskAgain
    }

    fn series(&mut self, query: QueryId) -> &mut Series {
        self.queries.get_mut(query).and_then(|slot| slot.series.as_mut()).expect("it has started")
    }

    pub(super) fn note_restart(&mut self, query: QueryId, rewrite: Option<Rewrite>) {
        self.restarts = self.restarts.wrapping_add(1);
        self.recorder
            .iter_mut()
            .filter(|_| !query.is_check())
            .for_each(|recorder| recorder.anew(query.0, rewrite));
        if let Some(rewrite) = rewrite {
            self.queue.push(rewrite.event(query));
        }
    }
}

/// The part of a cursor that changes when its window is dropped.
fn place(cursor: Cursor) -> (Epoch, Epoch) {
    (cursor.first, cursor.known)
}
