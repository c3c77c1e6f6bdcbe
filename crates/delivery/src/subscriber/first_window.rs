//! Moves a large first window to a stream. Each train takes a round trip, while a stream doubles what it carries in one,
//! and every result that falls due meanwhile waits for the window.

use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::query::Filter;
use tickproof_core::{Nanos, QueryId};
use tickproof_protocol::Request;

use super::Subscriber;
use super::state::AtHome;
use super::transport::Transport;
use crate::tuning::{ANSWER_TIME, FIRST_WINDOW_TRAINS, HEARING, LONGEST_WAIT, PIECE_TIME, TRAIN_BYTES};

impl Subscriber {
    /// Call after home's train with this `bundle`, if more is to come. Each query is weighed once.
    pub(super) fn weigh_first_windows(&mut self, home: usize, bundle: &[u8], now: Nanos) {
        let round_trip = self.contacts[home].link.round_trip() as f64;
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
                    self.try_stream(home, index, PIECE_TIME, now);
                }
            }
        }
    }

    /// Call when home must be asked for more of a train, or for the next. Beside other queries, a slow link's trains may
    /// never add up: they are lost in part, and each move starts the count again. Says whether home must be told of a change.
    pub(super) fn stream_slow_windows(&mut self, home: usize, now: Nanos) -> bool {
        let mut has_moved = false;
        for index in 0..self.queries.len() {
            let query = &self.queries[index];
            if self.queries.len() > 1
                && query.is_joining
                && query.at_home == AtHome::Asked(Transport::Datagrams)
                && now > query.added_at.max(query.changed_at) + LONGEST_WAIT
            {
                has_moved |= self.try_stream(home, index, HEARING, now);
            }
        }
        has_moved
    }

    /// Moves a query to home's stream, and says so. It returns unless that opens within `patience`.
    /// Once one has not, queries stay on their trains, and a connection is only tried beside those now and then.
    pub(super) fn try_stream(&mut self, home: usize, index: usize, patience: Nanos, now: Nanos) -> bool {
        if !self.transports.lacks_streams() {
            let query = &mut self.queries[index];
            query.streamed_until.get_or_insert(now);
            (query.was_weighed, query.tries_stream) = (true, true);
            (self.home.is_outdated, self.home.trains_again_at) = (true, Some(now + patience));
            return true;
        }
        if !self.contacts[home].link.has_stream() && self.transports.take_try(now) {
            let mut frames = self.contacts[home].link.open(&mut self.outbox, now);
            Request::Ping(0).encode_frame(&mut frames);
            self.write(home, frames);
            self.home.trains_again_at = Some(now + HEARING);
        }
        false
    }

    /// Call when the stream has had its time to open, or has closed. The path may pass only datagrams, so the queries
    /// that were just moved to it carry on by datagram unless it `has_spoken`.
    pub(super) fn end_try(&mut self, has_spoken: bool, now: Nanos) {
        if self.home.trains_again_at.take().is_none() {
            return;
        }
        self.home.is_outdated = true;
        if !has_spoken {
            self.transports.note_no_stream(now);
        }
        for query in &mut self.queries {
            let was_moved = std::mem::take(&mut query.tries_stream);
            query.streamed_until.take_if(|_| was_moved && !has_spoken);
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
