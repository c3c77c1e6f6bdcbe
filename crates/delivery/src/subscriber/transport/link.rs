//! The two ways to one relay: a lease by datagram, and a connection.

use std::borrow::Cow;
use std::sync::Arc;

use tickproof_core::{NEVER, Nanos};
use tickproof_protocol::{Cookie, Fragment, Holes, PREAMBLE, Request, Tag};

use super::outbox::Outbox;
use super::train::{Joined, Partial};
use super::transports::Transport;
use crate::subscriber::options::{Action, LinkId};
use crate::tuning::{ANSWER_TIME, LONGEST_ROUND_TRIP, MARGIN, OPENING};

/// A damaged cookie draws another. A relay that sends more in a row only wants to draw packets.
const MAX_COOKIES: u8 = 3;

#[derive(Debug)]
pub struct Link {
    relay: Arc<str>,
    /// With datagrams, it gets a connection only for queries that need one.
    transport: Transport,
    tag: Tag,
    /// Of the last Want by datagram.
    counter: u32,
    /// When that left, if a cookie may answer it.
    cookie_since: Option<Nanos>,
    /// Cookies in a row that it has been sent back.
    cookies: u8,
    /// That of its last pong, until it has served.
    cookie: Option<Cookie>,
    has_lease: bool,
    partial: Option<Box<Partial>>,
    joined: Option<Joined>,
    /// See [`Partial::add`].
    burst: u8,
    connection: Option<Box<Connection>>,
    /// What its connections have brought.
    bytes: u64,
    /// The lesser of the last two round trips, since a lost packet or a queue only adds to one.
    round_trip: Nanos,
    last_round_trip: Nanos,
}

#[derive(Debug)]
struct Connection {
    id: LinkId,
    /// What has not been read: the start of a frame, or more while the application is behind.
    inbox: Vec<u8>,
    opened_at: Nanos,
    has_spoken: bool,
}

/// What a fragment has added.
pub enum Joining<'a> {
    Train {
        bytes: Cow<'a, [u8]>,
        was_repaired: bool,
    },
    Part,
    /// It belongs to a train that has been read.
    Nothing,
}

impl Link {
    /// `round_trip` is a guess, until an answer measures it.
    pub fn new(relay: Arc<str>, transport: Transport, tag: Tag, round_trip: Nanos) -> Self {
        Self {
            relay,
            transport,
            tag,
            counter: 0,
            cookie_since: None,
            cookies: 0,
            cookie: None,
            has_lease: false,
            partial: None,
            joined: None,
            burst: 0,
            connection: None,
            bytes: 0,
            round_trip,
            last_round_trip: NEVER,
        }
    }

    pub fn relay(&self) -> &Arc<str> {
        &self.relay
    }

    pub fn transport(&self) -> Transport {
        self.transport
    }

    pub fn give_up_datagrams(&mut self) {
        self.transport = Transport::Stream;
    }

    /// Sends a request that needs no answer.
    pub fn tell(&self, transport: Transport, request: &Request<'_>, outbox: &mut Outbox) {
        if transport == Transport::Stream {
            let mut frame = Vec::new();
            request.encode_frame(&mut frame);
            self.write(frame, outbox);
        } else {
            outbox.push(self.datagram(request));
        }
    }

    /// Call when a relay that has only been pinged is asked for service.
    pub fn start_over(&mut self, now: Nanos) {
        self.connection.iter_mut().for_each(|connection| connection.opened_at = now);
        // Its ping has drawn the cookie, as a first Want would. A swamped relay drops those.
        self.counter = self.counter.max(self.cookie.is_some().into());
    }

    pub fn round_trip(&self) -> Nanos {
        self.round_trip
    }

    pub fn measure(&mut self, round_trip: Nanos) {
        let round_trip = round_trip.clamp(0, LONGEST_ROUND_TRIP);
        self.round_trip = round_trip.min(std::mem::replace(&mut self.last_round_trip, round_trip));
    }

    /// Whether its results are so late anyway that a proof of no change cannot wait, and stay fresh through a failover.
    pub fn is_far(&self) -> bool {
        self.round_trip == LONGEST_ROUND_TRIP
    }

    /// How long a request may go unanswered.
    pub fn timeout(&self) -> Nanos {
        self.round_trip + ANSWER_TIME
    }

    /// How long it gets to make up for a lost packet. A stream must find the loss first.
    pub fn repair_time(&self) -> Nanos {
        if self.has_stream() { self.timeout() } else { (self.round_trip + MARGIN).max(ANSWER_TIME) }
    }
}

/// The lease by datagram.
impl Link {
    pub fn tag(&self) -> Tag {
        self.tag
    }

    pub fn has_tag(&self, tag: Tag) -> bool {
        self.tag == tag
    }

    pub fn datagram(&self, request: &Request<'_>) -> Action {
        Action::Datagram { relay: self.relay.clone(), bytes: request.to_datagram(self.tag) }
    }

    /// How many Wants it has been sent.
    pub fn counter(&self) -> u32 {
        self.counter
    }

    /// Whether the relay may hold one.
    pub fn has_lease(&self) -> bool {
        self.has_lease
    }

    /// Whether one Want would open it, since a pong has brought a cookie.
    pub fn has_cookie(&self) -> bool {
        self.cookie.is_some()
    }

    pub fn keep_cookie(&mut self, cookie: Option<Cookie>) {
        self.cookie = cookie;
    }

    /// Whether its first Want has had no answer.
    pub fn awaits_cookie(&self) -> bool {
        self.cookie_since.is_some() && !self.has_lease
    }

    /// Takes in a cookie for the Want with this `counter`, and says how long it took. Only the first for the last Want counts.
    pub fn note_cookie(&mut self, counter: u32, now: Nanos) -> Option<Nanos> {
        let took = now - self.cookie_since.take_if(|_| counter >= self.counter)?;
        self.measure(took);
        (self.partial, self.joined, self.cookie) = (None, None, None);
        Some(took)
    }

    /// Counts a Want that is about to leave, and gives its cookie and, if it `names_holes`, those.
    pub fn begin_want(
        &mut self,
        cookie: Option<Cookie>,
        names_holes: bool,
        now: Nanos,
    ) -> (Option<Cookie>, Option<Holes>) {
        // A kept cookie could open a new lease unnoticed, whose trains would have the numbers of the old one's.
        let cookie = cookie.or(self.cookie.filter(|_| self.partial.is_none()));
        self.cookies = if cookie.is_some() { self.cookies + 1 } else { 0 };
        (self.counter, self.cookie_since) = (self.counter + 1, (self.cookies < MAX_COOKIES).then_some(now));
        self.has_lease |= cookie.is_some();
        (cookie, self.partial.as_mut().filter(|_| names_holes).map(|partial| partial.ask(now)))
    }

    /// Takes a fragment from a feed whose epochs last `epoch`.
    #[inline]
    pub fn join<'a>(&mut self, fragment: &Fragment<'a>, epoch: Nanos, now: Nanos) -> Joining<'a> {
        let timeout = self.timeout();
        self.partial.take_if(|partial| partial.is_spent(fragment, timeout, epoch, now));
        if fragment.count == 1 {
            Joining::Train { bytes: fragment.bytes.into(), was_repaired: false }
        } else if self.joined.is_some_and(|joined| joined.has(fragment, now)) {
            Joining::Nothing
        } else if let Some((bytes, was_repaired)) =
            Partial::add(&mut self.partial, fragment, &mut self.burst, now)
        {
            self.joined = was_repaired.then(|| Joined::new(fragment, now));
            Joining::Train { bytes: bytes.into(), was_repaired }
        } else {
            Joining::Part
        }
    }

    /// If a train lacks fragments, when to ask for them. That is never once they have been asked for.
    pub fn holes_at(&self) -> Option<Nanos> {
        self.partial.as_ref().map(|partial| partial.ask_at)
    }

    /// If its fragments are still coming, until when.
    pub fn train_comes_until(&self, now: Nanos) -> Option<Nanos> {
        self.holes_at().filter(|at| (now + 1..NEVER).contains(at))
    }

    /// Ends the lease, if there may be one.
    pub fn say_bye(&mut self, outbox: &mut Outbox) {
        if self.has_lease {
            self.tell(Transport::Datagrams, &Request::Bye, outbox);
        }
        self.forget_lease();
    }

    /// Lets it run out.
    pub fn forget_lease(&mut self) {
        (self.has_lease, self.partial, self.cookie_since) = (false, None, None);
    }
}

/// The connection.
impl Link {
    pub fn stream(&self) -> Option<LinkId> {
        self.connection.as_ref().map(|connection| connection.id)
    }

    pub fn has_stream(&self) -> bool {
        self.connection.is_some()
    }

    pub fn opened_at(&self) -> Option<Nanos> {
        self.connection.as_ref().map(|connection| connection.opened_at)
    }

    /// The same, if it has brought nothing.
    pub fn silent_since(&self) -> Option<Nanos> {
        self.opened_at().filter(|_| !self.has_spoken())
    }

    /// Whether there is one that has brought something.
    pub fn has_spoken(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.has_spoken)
    }

    /// Whether there is one that has brought nothing yet, and still may.
    pub fn is_dialling(&self, now: Nanos) -> bool {
        self.silent_since().is_some_and(|since| now - since < OPENING)
    }

    /// What all its connections have brought.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How much of a frame it has brought.
    pub fn unread_bytes(&self) -> usize {
        self.connection.as_ref().map_or(0, |connection| connection.inbox.len())
    }

    /// Opens one, and returns what the first write must start with.
    pub fn open(&mut self, outbox: &mut Outbox, now: Nanos) -> Vec<u8> {
        let id = LinkId(outbox.new_number());
        outbox.push(Action::Connect { link: id, relay: self.relay.clone() });
        self.connection =
            Some(Box::new(Connection { id, inbox: Vec::new(), opened_at: now, has_spoken: false }));
        PREAMBLE.to_vec()
    }

    pub fn write(&self, bytes: Vec<u8>, outbox: &mut Outbox) {
        if let Some(link) = self.stream() {
            outbox.push(Action::Send { link, bytes });
        }
    }

    /// Counts what it has brought. If that is its first, says how long it took.
    pub fn note_bytes(&mut self, count: usize, now: Nanos) -> Option<Nanos> {
        self.bytes += count as u64;
        let connection = self.connection.as_mut().filter(|connection| !connection.has_spoken)?;
        connection.has_spoken = true;
        Some(now - connection.opened_at)
    }

    /// Takes what has not been read, for [`Self::keep_unread`].
    pub fn take_unread(&mut self) -> Option<(LinkId, Vec<u8>)> {
        self.connection.as_mut().map(|connection| (connection.id, std::mem::take(&mut connection.inbox)))
    }

    /// Keeps what is left of that, unless the connection has been closed meanwhile. Says whether it has kept anything.
    pub fn keep_unread(&mut self, id: LinkId, rest: Vec<u8>) -> bool {
        let connection =
            self.connection.as_mut().filter(|connection| connection.id == id && !rest.is_empty());
        connection.map(|connection| connection.inbox = rest).is_some()
    }

    pub fn close(&mut self, outbox: &mut Outbox) {
        if let Some(connection) = self.connection.take() {
            outbox.push(Action::Close { link: connection.id });
        }
    }

    /// Call when the other end has closed it.
    pub fn note_closed(&mut self) {
        self.connection = None;
    }
}
