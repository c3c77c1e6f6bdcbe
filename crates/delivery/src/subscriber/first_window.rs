//! Moves a large first window to a stream. Each train takes a round trip, while a stream doubles what it carries in one,
//! and every result that falls due meanwhile waits for the window.

use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::query::Filter;
use tickproof_core::{Nanos, QueryId};

use super::Subscriber;
use super::contact::Transport;
use super::query::AtHome;
use crate::tuning::{ANSWER_TIME, FIRST_WINDOW_TRAINS, HEARING, LONGEST_WAIT, PIECE_TIME, TRAIN_BYTES};

impl Subscriber {
    /// Call after home's train with this `bundle`, if more is to come. Each query is weighed once.
    pub(super) fn weigh_first_windows(&mut self, home: usize, bundle: &[u8], now: Nanos) {
        let round_trip = self.contacts[home].round_trip as f64;
        for index in 0..self.queries.len() {
            let query = &self.queries[index];
            if query.is_joining
                && query.has_gap
                && !query.was_weighed
                && let Some(trains) = self.trains_left(query.id, bundle)
            {
                self.queries[index].was_weighed = true;
                let is_long = trains > FIRST_WINDOW_TRAINS && trains * round_trip > ANSWER_TIME as f64;
                if is_long && !self.home.deadline.is_full {
                    self.queries[index].streamed_until.get_or_insert(now);
                    (self.home.is_outdated, self.home.trains_again_at) = (true, Some(now + PIECE_TIME));
                }
            }
        }
    }

    /// Call when home must be asked for more of a train, or for the next. Beside other queries, a slow link's trains may
    /// never add up: they are lost in part, and each move starts the count again. The path may pass no stream, so the tries grow rarer.
    /// Says whether home must be told of a change.
    pub(super) fn stream_slow_windows(&mut self, now: Nanos) -> bool {
        if self.queries.len() == 1 {
            return false;
        }
        let mut has_moved = false;
        for query in &mut self.queries {
            let began_at = query.added_at.max(query.changed_at);
            if query.is_joining
                && query.at_home == AtHome::Asked(Transport::Datagrams)
                && now > query.stays_on_trains_until.max(began_at + LONGEST_WAIT)
            {
                (query.streamed_until, query.was_weighed) = (Some(now), true);
                (self.home.is_outdated, self.home.trains_again_at) = (true, Some(now + HEARING));
                query.stays_on_trains_until = now + HEARING + (now - began_at);
                has_moved = true;
            }
        }
        has_moved
    }

    /// Call when the stream has had its time to open. The path may pass only datagrams.
    pub(super) fn check_first_windows(&mut self, home: usize, now: Nanos) {
        if self.contacts[home].link.as_ref().is_some_and(|link| link.has_spoken) {
            self.home.trains_again_at = None;
        }
        self.return_first_windows(now);
    }

    /// Has the first windows that were just moved to a stream carry on by datagram.
    pub(super) fn return_first_windows(&mut self, now: Nanos) {
        if self.home.trains_again_at.take().is_some() {
            for query in self.queries.iter_mut().filter(|query| query.is_joining && query.was_weighed) {
                query.streamed_until = None;
            }
            self.update_home(now);
        }
    }

    /// What the rest of a first window takes, if it is like the part in `bundle`. Only a window that is proven from its
    /// trades grows with its length.
    fn trains_left(&self, id: QueryId, bundle: &[u8]) -> Option<f64> {
        self.verifier.query(id).filter(|query| query.columns.is_empty() || query.filter != Filter::ALL)?;
        let (cursor, mut epochs, mut all_bytes) = (self.verifier.progress(id)?.cursor, 0.0, 0);
        for claim in Bundle::new(bundle).map_while(Result::ok) {
            if let (Some(place), Claim::Update { bytes, .. }) = (claim.place(), &claim)
                && place.query == id
            {
                epochs += place.to.0.saturating_sub(place.from.0) as f64;
                all_bytes += bytes;
            }
        }
        let left = cursor.first.next().0.saturating_sub(cursor.known.0) as f64;
        (epochs > 0.0).then(|| left / epochs * all_bytes as f64 / TRAIN_BYTES as f64)
    }
}
