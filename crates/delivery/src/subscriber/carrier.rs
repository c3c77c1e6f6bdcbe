//! Lets a first window finish on a slow link, beside queries that have results.
//!
//! There a large piece makes the other results late, so another relay wins them. The old home then becomes the *carrier*:
//! it keeps its stream, or its trains where no stream opens, for the first windows alone. The search goes on as if it were home, so it can hold nothing up.

use tickproof_core::{Nanos, SECOND};
use tickproof_protocol::Request;

use super::Subscriber;
use super::state::{AtHome, Role};
use super::transport::Transport;
use crate::tuning::{HEARING, SLOWEST_PIECE_BYTES_PER_SECOND};

impl Subscriber {
    pub(super) fn carrier(&self) -> Option<usize> {
        self.contacts.find(Role::Carrier)
    }

    /// Call when a contact has brought so many bytes of a frame or a train that is not whole. On a stream, its first windows
    /// then count as large, since a train from another relay would move the cursor from under their piece.
    pub(super) fn note_part(&mut self, contact: usize, transport: Transport, bytes: usize, now: Nanos) {
        let earned = bytes as Nanos * SECOND / SLOWEST_PIECE_BYTES_PER_SECOND;
        if matches!(self.contacts[contact].role, Role::Home | Role::Candidate) {
            let (search, scene, _) = self.searching(now);
            search.note_part(earned, &scene);
        }
        let place = match self.contacts[contact].role {
            Role::Home if self.scene(now).was_served() || self.contacts[contact].link.has_lease() => {
                AtHome::Asked(transport)
            }
            Role::Carrier => AtHome::Carried,
            _ => return,
        };
        for query in self.queries.iter_mut().filter(|query| query.is_joining && query.at_home == place) {
            let until = match transport {
                Transport::Stream => &mut query.large_until,
                Transport::Datagrams if self.transports.lacks_streams() => &mut query.trains_until,
                Transport::Datagrams => continue,
            };
            *until = ((*until).max(now) + earned).min(now + HEARING);
        }
    }

    /// Lets go of home, whose place `winner` takes. It stays as the carrier of the pieces that it is sending.
    pub(super) fn relieve_home(&mut self, home: usize, winner: usize, now: Nanos) {
        let has_stream = self.contacts[home].link.has_spoken();
        self.end_try(has_stream, now);
        let place = AtHome::Asked(if has_stream { Transport::Stream } else { Transport::Datagrams });
        let (winner, served) =
            (&self.contacts[winner], self.queries.iter_mut().filter(|it| it.at_home == place));
        let (kept, dropped): (Vec<_>, Vec<_>) =
            served.partition(|it| now < it.piece_comes_until() && !winner.asked.contains(&it.id));
        if kept.is_empty() || self.has_carrier || self.home.is_leaving {
            return self.dismiss(home, now);
        }
        let mut frames = Vec::new();
        dropped.iter().for_each(|query| Request::Drop(query.id.0).encode_frame(&mut frames));
        self.contacts[home].asked = kept.iter().map(|query| query.id).collect();
        kept.into_iter().for_each(|query| query.at_home = AtHome::Carried);
        (self.contacts[home].role, self.has_carrier) = (Role::Carrier, true);
        if !has_stream {
            // Its next Want drops the other queries. One that left now would have the train start again.
            return self.close_link(home);
        }
        self.say_bye(home);
        if !frames.is_empty() {
            self.write(home, frames);
        }
    }

    /// Gives the carrier's queries to home once it has gone, or any of them is no longer a first window of its own.
    #[inline]
    pub(super) fn review_carrier(&mut self, now: Nanos) {
        if !self.has_carrier {
            return;
        }
        if let Some(carrier) = self.carrier() {
            let carried = self.queries.iter().filter(|it| it.at_home == AtHome::Carried && it.is_joining);
            if carried.map(|it| &it.id).eq(&self.contacts[carrier].asked) {
                return;
            }
            self.dismiss(carrier, now);
        }
        for query in self.queries.iter_mut().filter(|query| query.at_home == AtHome::Carried) {
            (query.at_home, query.streamed_until) =
                (AtHome::Unasked, (!self.transports.lacks_streams()).then_some(now));
        }
        (self.has_carrier, self.home.is_outdated) = (false, true);
    }
}
