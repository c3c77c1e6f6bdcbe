//! Who gets a lease. Those already served come first, then those who resume, then joiners, then racers.

use rand::Rng;
use tickproof_core::codec::Malformed;
use tickproof_core::{Nanos, SECOND};
use tickproof_protocol::{
    COOKIE_LIFE, Datagram, Intent, MAX_DATAGRAM_BYTES, OLDEST_RELEASE, Reply, Request, Revision,
    THIS_RELEASE, Tag, Train, UNKNOWN_EXTENSION, Want,
};

use super::lease::{ByDatagram, Lease, Route, Wait};
use super::limits::User;
use super::passes::ask_for_token;
use super::queues::Queue;
use super::standing::outdated;
use super::tuning::BUSY_WAIT;
use super::{Declined, Path, Relay, Source, Wire};
use crate::tuning::{BEHIND, SHED_WAIT};

/// Strangers that may wait, which bounds what a flood can take. It is more than a thread answers in their patience.
const MAX_STRANGERS: usize = 1 << 15;
/// What a refusal's datagram takes beside its reason.
const REFUSAL_BYTES: usize = 18;

/// A Want by datagram from an address without a lease. It is answered soon, or not at all.
pub(super) struct Stranger {
    pub since: Nanos,
    path: Path,
    datagram: Box<[u8]>,
}

/// How a stranger asks, which says what it has cost already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Knock {
    /// By a datagram from an address that is not proven.
    Bare,
    WithCookie,
    ByStream,
}

/// What a stranger gets in place of a lease.
pub(super) enum TurnedAway {
    Silence,
    /// Word to ask again later, with no place in the queue.
    Later,
    Refusal(Declined),
}

impl<S: Source> Relay<S> {
    pub(super) fn queue_stranger(&mut self, path: Path, datagram: &[u8], now: Nanos) {
        if self.door.len() < MAX_STRANGERS {
            self.door.push_back(Stranger { since: now, path, datagram: datagram.into() });
        } else {
            self.stats.ignored += 1;
        }
    }

    /// Gives a stranger its turn, and returns how many packets that sent.
    pub(super) fn answer_stranger(&mut self, stranger: Stranger, wire: &mut impl Wire, now: Nanos) -> usize {
        let Stranger { since, path, datagram } = stranger;
        let Ok((tag, request)) = Request::split_datagram(&datagram) else { return 0 };
        let want = match Request::decode(request) {
            Ok(Request::Want(want)) => want,
            Ok(Request::Show(show)) => {
                let Err(declined) = self.read_datagram_show(tag, path.remote, &show, now) else { return 0 };
                self.stats.refused += 1;
                self.put_refusal(tag, &declined, datagram.len());
                return self.send_to_stranger(&path, datagram.len(), wire, now);
            }
            Ok(_) => return 0,
            Err(cause) => {
                self.stats.refused += 1;
                self.put_refusal(tag, &unreadable(cause), datagram.len());
                return self.send_to_stranger(&path, datagram.len(), wire, now);
            }
        };
        let slot = self.by_tag.get(&tag).copied();
        if slot.is_some_and(|slot| !self.is_new(slot, &want)) {
            return 0;
        }
        let age = want.cookie.and_then(|cookie| self.cookies.age(cookie, path.remote, tag, since));
        let age = age.filter(|age| *age < COOKIE_LIFE);
        // A lease that moves to another address needs its token again, since a listener knows its tag.
        let Ok(shown) = age.map_or(Ok(None), |_| self.shown_by(tag, path.remote)) else {
            self.put_reply(tag, &ask_for_token(&want, self.cookies.issue(path.remote, tag, now)));
            return self.send_to_stranger(&path, datagram.len(), wire, now);
        };
        // A standby's cookie has been kept, and so shows no round trip.
        let round_trip = age.filter(|age| *age < SECOND);
        let open = slot.filter(|slot| self.leases[*slot as usize].is_open);
        let user = User::of(path.remote.ip());

        let outcome = match (open, age) {
            (Some(_), None) => Ok(None),
            // The subscriber has a new address, and keeps its rank.
            (Some(slot), Some(_)) => Ok(Some(slot)),
            (None, None) => self.judge(&want, user, Knock::Bare, now).and_then(|_| {
                let seat = self.census.check_seat(&self.limits, user, false, want.intent);
                let seat = seat.or_else(|full| self.must_yield(&want, user, false).map(drop).ok_or(full));
                seat.map(|()| None).map_err(|full| told(&want, full))
            }),
            (None, Some(_)) => self.take_seat(&want, user, false, now).map(|wait| {
                // Trains are numbered from the clock, as TCP's bytes are, to keep them from those of the relay's last run.
                let mut route = ByDatagram::new(tag, path);
                route.train = self.queues.end().0 as u8;
                if let Some(closed) = slot {
                    // A fragment of the closed lease may still be on its way, and must not join a train of this one.
                    if let Route::Datagrams(old) = &self.leases[closed as usize].route {
                        route.train = old.train;
                    }
                    self.remove(closed);
                }
                let slot = self.insert(Route::Datagrams(route), user, round_trip, now);
                self.by_tag.insert(tag, slot);
                self.open(slot, wait);
                Some(slot)
            }),
        };
        self.packets.clear();
        match outcome {
            Ok(Some(slot)) => {
                shown.into_iter().for_each(|shown| self.take_pass(slot, shown, now));
                self.read_datagram_want(slot, path, &want, now);
                // Silence would send it on to other relays, where it would take more leases.
                let queue = self.leases[slot as usize].filing.queue(self.queues.end());
                if queue == Some(Queue::CatchUps)
                    && self.queues.since(Queue::CatchUps) < Some(now - BUSY_WAIT)
                {
                    self.put_reply(tag, &Reply::Late);
                }
            }
            Ok(None) => {
                let cookie = self.cookies.issue(path.remote, tag, now);
                Datagram::Cookie { counter: want.counter, cookie }.encode(tag, &mut self.packets);
            }
            Err(TurnedAway::Refusal(declined)) => {
                self.stats.refused += 1;
                self.put_refusal(tag, &declined, datagram.len());
            }
            Err(TurnedAway::Later) => {
                self.stats.ignored += 1;
                self.put_reply(tag, &self.word_to_wait(false));
            }
            Err(TurnedAway::Silence) => self.stats.ignored += 1,
        }
        self.send_to_stranger(&path, datagram.len(), wire, now)
    }

    /// An address that is not proven gets no more bytes than were `received` from it. Returns how many packets are sent.
    fn send_to_stranger(&mut self, path: &Path, received: usize, wire: &mut impl Wire, now: Nanos) -> usize {
        if !(1..=received).contains(&self.packets.len()) {
            return 0;
        }
        self.send_packet(path, wire, now);
        1
    }

    /// Opens a lease for a stream's first Want, or closes the stream. Says whether it opened one.
    pub(super) fn admit_stream(&mut self, slot: u32, want: &Want<'_>, now: Nanos) -> bool {
        let outcome = self.take_seat(want, self.leases[slot as usize].user, true, now);
        match &outcome {
            Ok(wait) => self.open(slot, *wait),
            Err(TurnedAway::Refusal(declined)) => self.refuse_lease(slot, declined),
            Err(other) => {
                self.stats.ignored += 1;
                let is_later = matches!(other, TurnedAway::Later);
                self.dismiss(slot, &if is_later { self.word_to_wait(false) } else { Reply::Bye });
            }
        }
        outcome.is_ok()
    }

    pub(super) fn refuse_lease(&mut self, slot: u32, Declined(refusal, reason): &Declined) {
        self.stats.refused += 1;
        self.note_refusal(slot, reason);
        self.dismiss(slot, &Reply::Refused { id: None, refusal: *refusal, reason });
    }

    fn take_seat(
        &mut self,
        want: &Want<'_>,
        user: User,
        is_stream: bool,
        now: Nanos,
    ) -> Result<Option<Wait>, TurnedAway> {
        let wait =
            self.judge(want, user, if is_stream { Knock::ByStream } else { Knock::WithCookie }, now)?;
        if self.census.check_seat(&self.limits, user, is_stream, want.intent).is_err()
            && let Some(slot) = self.must_yield(want, user, is_stream)
        {
            match self.leases[slot as usize].is_spent_trial() {
                true => self.remove(slot),
                false => self.refuse_lease(
                    slot,
                    &Declined::busy("this relay is full, and your address holds much of it"),
                ),
            }
        }
        self.census.take_seat(&self.limits, user, is_stream, want.intent).map_err(|full| told(want, full))?;
        if wait.is_none() {
            self.room.take_seat(want.intent);
        }
        Ok(wait)
    }

    /// A lease that makes room when seats have run out: a spent trial, or a far heavier user's. If either holds many
    /// seats, it is in any small sample.
    fn must_yield(&mut self, want: &Want<'_>, user: User, is_stream: bool) -> Option<u32> {
        const SAMPLE: usize = 32;
        let slots = self.leases.capacity().max(1);
        let sample: [usize; SAMPLE] = std::array::from_fn(|_| self.random.random_range(0..slots));
        let is_spent = |slot: &usize| self.leases.get(*slot).is_some_and(Lease::is_spent_trial);
        let spent = sample.into_iter().find(is_spent).map(|slot| slot as u32);
        let holders = sample.into_iter().filter_map(|slot| {
            let lease =
                self.leases.get(slot).filter(|lease| lease.is_open && (lease.is_stream() || !is_stream))?;
            Some((slot as u32, lease.user))
        });
        spent.or_else(|| self.census.heaviest(user, holders)).filter(|_| want.intent != Intent::Race)
    }

    fn open(&mut self, slot: u32, wait: Option<Wait>) {
        let lease = &mut self.leases[slot as usize];
        (lease.is_open, lease.wait) = (true, wait);
        if let Some(wait) = wait {
            self.room.queue(wait.intent, (slot, lease.birth));
            self.stats.waiting += 1;
        }
        self.stats.leases += 1;
        self.stats.admitted += 1;
    }

    /// Says whether a stranger may have a lease, and whether that must wait for a seat.
    fn judge(
        &mut self,
        want: &Want<'_>,
        user: User,
        knock: Knock,
        now: Nanos,
    ) -> Result<Option<Wait>, TurnedAway> {
        let (end, joins) = (self.queues.end(), want.intent == Intent::Join);
        let not_now = |reason| if joins { told(want, Declined::busy(reason)) } else { TurnedAway::Silence };
        if want.feed != self.feed {
            Err(told(want, Declined::invalid("this relay serves another feed")))
        } else if want.revision < Revision::OLDEST && knock != Knock::Bare {
            Err(told(
                want,
                Declined::invalid(format!("upgrade this client to release {OLDEST_RELEASE} or later")),
            ))
        } else if let Some(declined) =
            outdated(want.revision, self.source.standing()).filter(|_| knock != Knock::Bare)
        {
            Err(told(want, declined))
        } else if self.drain.is_some() {
            Err(not_now("this relay is about to stop"))
        } else if end.0 == 0 || self.source.key_serial() < want.key_serial {
            Err(not_now("this relay has not caught up with the feed"))
        } else if end < want.needs
            && !(knock != Knock::Bare && (1..=BEHIND + SHED_WAIT).contains(&self.arrivals.late_for()))
        {
            // A feed often pauses for a moment just as relays fail, and their subscribers' standbys should take them.
            Err(TurnedAway::Silence)
        } else if !self.limits.admission {
            Ok(None)
        } else {
            self.find_room(want, user, knock, now)
        }
    }

    pub(super) fn send_packet(&mut self, path: &Path, wire: &mut impl Wire, now: Nanos) {
        wire.datagrams(path, &self.packets, MAX_DATAGRAM_BYTES);
        self.rate.spend(1, self.packets.len(), false, now);
        self.stats.bytes += self.packets.len() as u64;
        self.stats.datagrams += 1;
    }

    /// Makes a datagram of at most `room` bytes that refuses a stranger.
    pub(super) fn put_refusal(&mut self, tag: Tag, Declined(refusal, reason): &Declined, room: usize) {
        let reason = &reason[..reason.floor_char_boundary(room.saturating_sub(REFUSAL_BYTES))];
        self.put_reply(tag, &Reply::Refused { id: None, refusal: *refusal, reason });
    }

    fn put_reply(&mut self, tag: Tag, reply: &Reply<'_>) {
        self.packets.clear();
        self.frames.clear();
        reply.encode(&mut self.frames);
        let train = Train { number: 0, bytes: &self.frames, datagram_bytes: MAX_DATAGRAM_BYTES };
        train.encode(tag, 1, false, &mut self.packets);
    }
}

/// The refusal of a request that cannot be read.
pub(super) fn unreadable(cause: Malformed) -> Declined {
    if cause == UNKNOWN_EXTENSION {
        Declined::invalid(format!("this relay runs release {THIS_RELEASE}, and its operator must upgrade it"))
    } else {
        Declined::invalid(cause)
    }
}

/// A racer is served elsewhere, and needs no reason.
pub(super) fn told(want: &Want<'_>, declined: Declined) -> TurnedAway {
    if want.intent == Intent::Race { TurnedAway::Silence } else { TurnedAway::Refusal(declined) }
}
