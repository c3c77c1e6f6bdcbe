//! What a subscriber knows of one relay that it has asked.

use std::sync::Arc;

use tickproof_core::{Epoch, NEVER, Nanos, QueryId, Rejection};
use tickproof_protocol::{Cookie, Tag, TokenBucket};

use super::LinkId;
use super::placement::Pings;
use super::ticket::Ticket;
use super::train::{Joined, Partial};
use crate::tuning::{ANSWER_TIME, HEARING, LONGEST_ROUND_TRIP, MARGIN, OPENING};

/// How messages travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transport {
    Datagrams,
    Stream,
}

/// What a relay is to the subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It has all the queries.
    Home,
    /// It was asked for what is overdue, and becomes home by delivering that.
    Candidate,
    /// It has claimed to be far ahead of home, and becomes home by delivering the next result that much sooner. Or it has
    /// claimed a newer list, and is asked for no query.
    Rival,
    /// It would be better than home, and becomes home by answering a nonce promptly.
    Successor,
    /// It was home, and [finishes the first windows](super::carrier) that it was sending.
    Carrier,
    /// It was told to stop, and is told again if it does not.
    Dismissed,
    /// It is pinged now and then, and is the first to be asked when home fails.
    Standby,
    /// It has been pinged to see how far it is, and whether it is ready.
    Scout,
}

impl Role {
    /// Whether it has been asked for nothing but pongs.
    pub fn is_only_pinged(self) -> bool {
        matches!(self, Self::Standby | Self::Scout)
    }
}

#[derive(Debug)]
pub(super) struct Contact {
    pub relay: Arc<str>,
    pub role: Role,
    /// With datagrams, it gets a connection only for queries that need one.
    pub transport: Transport,
    pub tag: Tag,
    /// Of the last Want by datagram.
    pub counter: u32,
    /// When that left, if a cookie may answer it.
    pub cookie_since: Option<Nanos>,
    /// Cookies in a row that it has been sent back.
    pub cookies: u8,
    /// That of its last pong, until it has served.
    pub cookie: Option<Cookie>,
    pub pings: Pings,
    /// Whether a search has taken it from standby.
    pub was_standby: bool,
    /// Whether the relay may hold a lease for the tag.
    pub has_lease: bool,
    /// Whether its last Want had a nonce.
    pub has_nonce: bool,
    pub partial: Option<Box<Partial>>,
    pub joined: Option<Joined>,
    pub link: Option<Box<Connection>>,
    /// Unless it is home, the queries that it was asked for.
    pub asked: Vec<QueryId>,
    /// What its streams have brought, and what home's had when it was asked.
    pub bytes: u64,
    pub home_bytes: u64,
    /// The lesser of the last two round trips, since a lost packet or a queue only adds to one.
    pub round_trip: Nanos,
    last_round_trip: Nanos,
    /// How long its connection took to bring anything, if it was asked for something prompt.
    pub opening: Option<Nanos>,
    /// When it was last asked for something new, or brought something that may be of use.
    pub active_at: Nanos,
    /// How often it has been asked again, for an update that missed the cursor or for a nonce that was slow.
    pub retries: u8,
    /// The oldest signing key that was accepted when it was first asked.
    pub key_serial: u32,
    /// When that was.
    pub enlisted_at: Nanos,
    /// When a train of its last failed to verify and was taken for lost, and the counter and the first due result then.
    pub failed_at: Nanos,
    pub failed_under: u32,
    pub failed_before: Option<Epoch>,
    /// Why its trains have failed, while the connection that is to show whose fault that was has brought nothing.
    pub suspicion: Option<Box<Rejection>>,
    pub waste: TokenBucket,
    pub ticket: Option<Ticket>,
    /// Whether it has said that the subscriber's turn in its queue has come.
    pub has_called: bool,
    /// A candidate's cookie, while another's catch-up is awaited.
    pub waiting_cookie: Option<Cookie>,
    /// Whether its connection gets all the time that a far relay takes.
    pub is_awaited: bool,
    /// Until when it is kept beyond the usual time, in case its proof takes long.
    pub kept_until: Option<Nanos>,
}

/// A connection.
#[derive(Debug)]
pub(super) struct Connection {
    pub id: LinkId,
    /// What has not been read: the start of a frame, or more while the application is behind.
    pub inbox: Vec<u8>,
    pub opened_at: Nanos,
    pub has_spoken: bool,
}

impl Contact {
    /// `round_trip` is a guess, until an answer measures it.
    pub fn new(
        relay: Arc<str>,
        role: Role,
        transport: Transport,
        tag: Tag,
        round_trip: Nanos,
        key_serial: u32,
        now: Nanos,
    ) -> Self {
        Self {
            relay,
            role,
            transport,
            tag,
            counter: 0,
            cookie_since: None,
            cookies: 0,
            cookie: None,
            pings: Pings::default(),
            was_standby: false,
            has_lease: false,
            has_nonce: false,
            partial: None,
            joined: None,
            link: None,
            asked: Vec::new(),
            bytes: 0,
            home_bytes: 0,
            round_trip,
            last_round_trip: NEVER,
            opening: None,
            active_at: now,
            retries: 0,
            key_serial,
            enlisted_at: now,
            failed_at: -NEVER,
            failed_under: 0,
            failed_before: None,
            suspicion: None,
            waste: TokenBucket::default(),
            ticket: None,
            has_called: false,
            waiting_cookie: None,
            is_awaited: false,
            kept_until: None,
        }
    }

    /// Gives one that has only been pinged another role, as if it were new.
    pub fn enlist(&mut self, role: Role, key_serial: u32, now: Nanos) {
        (self.role, self.key_serial, self.enlisted_at, self.active_at) = (role, key_serial, now, now);
        self.link.iter_mut().for_each(|link| link.opened_at = now);
        // Its ping has drawn the cookie, as a first Want would. A swamped relay drops those.
        self.counter = self.counter.max(self.cookie.is_some().into());
    }

    pub fn measure(&mut self, round_trip: Nanos) {
        let round_trip = round_trip.clamp(0, LONGEST_ROUND_TRIP);
        self.round_trip = round_trip.min(std::mem::replace(&mut self.last_round_trip, round_trip));
    }

    /// Whether its results are so late anyway that a proof of no change cannot wait, and stay fresh through a failover.
    pub fn is_far(&self) -> bool {
        self.round_trip == LONGEST_ROUND_TRIP
    }

    /// Whether it is to send no more than it is asked for.
    pub fn is_on_trial(&self) -> bool {
        self.role == Role::Candidate && !self.was_standby
    }

    /// How long a request may go unanswered.
    pub fn timeout(&self) -> Nanos {
        self.round_trip + ANSWER_TIME
    }

    /// How long it gets to make up for a lost packet. A stream must find the loss first.
    pub fn repair_time(&self) -> Nanos {
        if self.link.is_some() { self.timeout() } else { (self.round_trip + MARGIN).max(ANSWER_TIME) }
    }

    /// Whether it has a connection that has brought something.
    pub fn has_spoken(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.has_spoken)
    }

    /// Whether it has a connection that has brought nothing yet, and still may.
    pub fn is_dialling(&self, now: Nanos) -> bool {
        self.link.as_ref().is_some_and(|link| !link.has_spoken && now - link.opened_at < OPENING)
    }

    /// When a suspicion comes to stand, if its connection stays silent.
    pub fn verdict_at(&self) -> Option<Nanos> {
        let link = self.link.as_ref().filter(|_| self.suspicion.is_some())?;
        Some(link.opened_at + 2 * self.round_trip + HEARING)
    }

    /// Whether its lease would last if it were forgotten without a word. A trial sends nothing more, and soon runs out.
    /// A Bye for each would let relays that answer and then withhold halve a search's pace.
    pub fn is_owed_bye(&self) -> bool {
        self.has_lease && !self.is_on_trial()
    }

    /// How much of a frame its connection has brought.
    pub fn unread_bytes(&self) -> usize {
        self.link.as_ref().map_or(0, |link| link.inbox.len())
    }
}
