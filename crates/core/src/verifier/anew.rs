//! Lets a query that relays will not carry on ask for its next result as a new subscription would.

use super::Verifier;
use crate::{Progress, QueryId, Subscription};

impl Verifier {
    /// Drops a query's window and keeps its next result due. Says whether that asks something else of a relay.
    ///
    /// It does so at most once for each result, since a first window on its way is already what a new subscription has.
    pub fn start_over(&mut self, query: QueryId) -> bool {
        let Some((subscription, Progress { due, .. })) = self.tied(query) else { return false };
        subscription.begin_anew(due);
        self.note_restart(query, None);
        true
    }

    /// The same, unless a new first window would read older history than the query needs now. Some relay may be able to
    /// carry the query on and lack that.
    pub fn start_over_if_harmless(&mut self, query: QueryId) -> bool {
        let Some((subscription, Progress { cursor, due, .. })) = self.tied(query) else { return false };
        let (schedule, known) = (subscription.plan().schedule(cursor.first), cursor.known.0);
        let has_leaving_edge = !schedule.grows && schedule.shaping_first(known) > 0;
        let oldest_read = if has_leaving_edge { schedule.horizon(known) } else { known };
        let is_detour = subscription.due() < due || cursor.by_board == Some(true);
        (is_detour || schedule.start_of(due.next().0) >= oldest_read) && self.start_over(query)
    }

    /// A query whose next proof builds on an earlier window. A list of trades never needs more for that.
    fn tied(&mut self, query: QueryId) -> Option<(&mut Subscription, Progress)> {
        let progress = self.progress(query)?;
        let subscription = self.queries.get_mut(query)?.series.as_mut()?.subscription_mut()?;
        (progress.cursor.first < progress.due && !subscription.plan().lists_trades)
            .then_some((subscription, progress))
    }
}
