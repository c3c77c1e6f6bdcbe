//! The relays that a subscriber has asked, and what each is to it.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use tickproof_core::{Epoch, NEVER, Nanos, QueryId, Rejection};
use tickproof_protocol::{Cookie, TokenBucket};

use crate::subscriber::transport::Link;
use crate::tuning::{ANSWER_TIME, FIRST_STEPS, HEARING, LEASE, PIECE_TIME};

/// What a relay is to the subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has all the queries.
    Home,
    /// It was asked for what is overdue, and becomes home by delivering that.
    Candidate,
    /// It has claimed a newer list, and is asked for no query.
    Rival,
    /// It would be better than home, and becomes home by answering a nonce promptly. If it has claimed to be quicker, the
    /// answer must bear that out.
    Successor,
    /// It was home, and finishes the first windows that it was sending.
    Carrier,
    /// It was told to stop, and is told again if it does not.
    Dismissed,
    /// It is pinged now and then, and is the first to be asked when home fails.
    Standby,
    /// It has been pinged to see how far it is, and whether it is ready.
    Scout,
}

/// At most one is home, one the standby, and one the carrier.
#[derive(Debug, Default)]
pub struct Contacts(Vec<Contact>);

#[derive(Debug)]
pub struct Contact {
    pub link: Link,
    pub role: Role,
    /// Unless it is home, the queries that it was asked for.
    pub asked: Vec<QueryId>,
    /// When it was first asked, and the oldest signing key that was accepted then.
    pub enlisted_at: Nanos,
    pub key_serial: u32,
    /// When it was last asked for something new, or brought something that may be of use.
    pub active_at: Nanos,
    /// Whether its last Want had a nonce.
    pub has_nonce: bool,
    pub offered: Offered,
    /// How often it has been asked again, for an update that missed the cursor or for a nonce that was slow.
    pub retries: u8,
    /// How long its connection took to bring anything, if it was asked for something prompt.
    pub opening: Option<Nanos>,
    pub pings: Pings,
    pub faults: Faults,
    pub ticket: Option<Ticket>,
    /// Whether it has said that the subscriber's turn in its queue has come.
    pub has_called: bool,
    /// Whether a search has taken it from standby.
    pub was_standby: bool,
    /// A candidate's cookie, while another's catch-up is awaited.
    pub waiting_cookie: Option<Cookie>,
    /// What home's streams had brought when it was asked.
    pub home_bytes: u64,
    /// Whether its connection gets all the time that a far relay takes.
    pub is_awaited: bool,
    /// Until when it is kept beyond the usual time, in case its proof takes long.
    pub kept_until: Option<Nanos>,
}

/// What has come of the queries that a contact was offered, which it is once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered {
    Nothing,
    /// They went with the nonce that was made then.
    With(Nanos),
    /// Its answer to that nonce has started them.
    Rightly,
    /// Another answer came first, so it may have started them elsewhere.
    InVain,
}

/// What a contact's pings have shown.
#[derive(Debug, Default)]
pub struct Pings {
    /// The number of the one that awaits its pong, and when it left, unless it waited for its connection.
    pub awaited: Option<(u16, Option<Nanos>)>,
    /// Those in a row that have not shown the relay ready.
    pub misses: u8,
    /// How long before home's update the last pong claimed that epoch. The relay may have had it for an epoch by then.
    pub lead: Nanos,
    /// The edge that the last pong claimed.
    pub end: Epoch,
    /// Whether its pongs have drawn the subscriber from a home that served.
    pub was_chosen: bool,
}

/// What a contact has sent in vain.
#[derive(Debug)]
pub struct Faults {
    /// When a train last failed to verify and was taken for lost, and the link's counter and the first due result then.
    failed_at: Nanos,
    failed_under: u32,
    failed_before: Option<Epoch>,
    /// Why its trains have failed, while the connection that is to show whose fault that was has brought nothing.
    pub suspicion: Option<Box<Rejection>>,
    pub waste: TokenBucket,
}

/// What a train that fails to verify amounts to.
pub enum BadTrain {
    /// Anyone on the path may have damaged it.
    Lost,
    /// It left before the last one was asked for again.
    Expected,
    /// It is the repair of the last one.
    Repeated,
}

/// A place in a relay's queue.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub since: Nanos,
    /// When to repeat the request, which keeps the place.
    pub ask_at: Nanos,
    /// Repeats that it has not answered.
    pub tries: u32,
}

impl Role {
    /// Whether it has been asked for nothing but pongs.
    pub fn is_only_pinged(self) -> bool {
        matches!(self, Self::Standby | Self::Scout)
    }
}

impl Contacts {
    /// Where the first with this role is.
    #[inline]
    pub fn find(&self, role: Role) -> Option<usize> {
        self.iter().position(|contact| contact.role == role)
    }

    #[inline]
    pub fn home(&self) -> Option<&Contact> {
        self.iter().find(|contact| contact.role == Role::Home)
    }

    /// The candidate that was the standby, while its result is awaited.
    pub fn asked_standby(&self) -> Option<usize> {
        self.iter().position(|it| it.role == Role::Candidate && it.was_standby && !it.asked.is_empty())
    }

    /// Home's round trip, or else that of the last relay asked, or a guess.
    #[inline]
    pub fn round_trip(&self) -> Nanos {
        self.home().or(self.last()).map_or(ANSWER_TIME, |contact| contact.link.round_trip())
    }

    /// When home was last active, and how long it may take to answer.
    #[inline]
    pub fn activity(&self) -> (Nanos, Nanos) {
        self.home().map_or((-NEVER, ANSWER_TIME), |home| (home.active_at, home.link.timeout()))
    }

    /// The contact that must make room for another, if many answers are awaited.
    pub fn least_promising(&self, now: Nanos) -> Option<usize> {
        let others = self.iter().enumerate().filter(|(_, contact)| contact.role != Role::Home);
        let promise = |contact: &Contact| {
            let bytes = if now - contact.active_at < PIECE_TIME { contact.link.unread_bytes() } else { 0 };
            let is_kept = contact.role == Role::Standby
                || contact.ticket.is_some()
                || contact.link.is_dialling(now)
                || contact.kept_until.is_some();
            (contact.role != Role::Dismissed, bytes, is_kept, contact.active_at)
        };
        others
            .min_by_key(|(_, contact)| promise(contact))
            .filter(|_| self.len() > FIRST_STEPS as usize)
            .map(|(worst, _)| worst)
    }

    /// Returns its place.
    pub fn add(&mut self, contact: Contact) -> usize {
        self.0.reserve_exact(1);
        self.0.push(contact);
        self.len() - 1
    }

    pub fn remove(&mut self, index: usize) {
        self.0.remove(index);
        if self.len() <= 1 {
            self.0.shrink_to_fit();
        }
    }
}

impl Deref for Contacts {
    type Target = [Contact];

    fn deref(&self) -> &[Contact] {
        &self.0
    }
}

impl DerefMut for Contacts {
    fn deref_mut(&mut self) -> &mut [Contact] {
        &mut self.0
    }
}

impl Contact {
    pub fn new(link: Link, role: Role, key_serial: u32, now: Nanos) -> Self {
        let waste = TokenBucket::default();
        Self {
            link,
            role,
            asked: Vec::new(),
            enlisted_at: now,
            key_serial,
            active_at: now,
            has_nonce: false,
            offered: Offered::Nothing,
            retries: 0,
            opening: None,
            pings: Pings::default(),
            faults: Faults {
                failed_at: -NEVER,
                failed_under: 0,
                failed_before: None,
                suspicion: None,
                waste,
            },
            ticket: None,
            has_called: false,
            was_standby: false,
            waiting_cookie: None,
            home_bytes: 0,
            is_awaited: false,
            kept_until: None,
        }
    }

    pub fn relay(&self) -> &Arc<str> {
        self.link.relay()
    }

    /// Gives one that has only been pinged another role, as if it were new.
    pub fn enlist(&mut self, role: Role, key_serial: u32, now: Nanos) {
        (self.role, self.key_serial, self.enlisted_at, self.active_at) = (role, key_serial, now, now);
        self.link.start_over(now);
    }

    /// Whether it is to send no more than it is asked for.
    pub fn is_on_trial(&self) -> bool {
        self.role == Role::Candidate && !self.was_standby
    }

    /// Takes in a train that has failed while the first result that is owed is `due`.
    pub fn note_bad_train(&mut self, due: Option<Epoch>, lacks_its_key: bool, now: Nanos) -> BadTrain {
        let (counter, faults) = (self.link.counter(), &mut self.faults);
        let is_repair = faults.failed_under != counter;
        // The train with a new key can be lost any number of times, and any number under the old one can come late.
        // And a loss that has been mended is over.
        if now - faults.failed_at >= LEASE || (is_repair && (lacks_its_key || due > faults.failed_before)) {
            (faults.failed_at, faults.failed_under, faults.failed_before) = (now, counter, due);
            BadTrain::Lost
        } else if is_repair {
            BadTrain::Repeated
        } else {
            BadTrain::Expected
        }
    }

    /// When a suspicion comes to stand, if its connection stays silent.
    pub fn verdict_at(&self) -> Option<Nanos> {
        let opened_at = self.link.opened_at().filter(|_| self.faults.suspicion.is_some())?;
        Some(opened_at + 2 * self.link.round_trip() + HEARING)
    }
}

impl Ticket {
    /// Whether the relay has answered either of the last two repeats.
    pub fn is_kept(self) -> bool {
        self.tries < 2
    }
}
