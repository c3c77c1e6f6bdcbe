//! Who gets a lease. Those already served come first, then those who resume, then joiners, then racers.

use rand::Rng;
use tickproof_core::{NEVER, Nanos, Refusal, SECOND};
use tickproof_protocol::{
    COOKIE_LIFE, Datagram, Intent, MAX_DATAGRAM_BYTES, Reply, Request, Tag, Train, Want,
};

use super::lease::{ByDatagram, Lease, Route};
use super::limits::User;
use super::load::Holdup;
use super::queues::Queue;
use super::{Declined, Path, Relay, Source, Wire};
use crate::relay::tuning::{BUSY_WAIT, CONNECTION_PACKETS, FEW, FULL_LOAD, MANY_BEHIND};
use crate::tuning::MARGIN;

/// Strangers that may wait, which bounds what a flood can take. It is more than a thread answers in their patience.
const MAX_STRANGERS: usize = 1 << 15;
/// What a refusal's datagram takes beside its reason.
const REFUSAL_BYTES: usize = 18;

/// A Want by datagram from an address without a lease. It is answered when nothing more urgent waits, or not at all.
pub(super) struct Stranger {
    pub since: Nanos,
    path: Path,
    datagram: Box<[u8]>,
}

/// Why a stranger gets no lease. With no reason it gets no answer either, since a crowd that searches needs none.
type TurnedAway = Option<Declined>;

impl<S: Source> Relay<S> {
    /// Call whenever updates may have begun or ceased to wait, and say whether the rate holds them back.
    #[inline]
    pub(super) fn note_load(&mut self, is_paced: bool, now: Nanos) {
        // The last of an epoch meets about twice the queue that the quicker marks do.
        let wait = self.queues.take_wait() + 2 * self.rate.gauge().standing();
        let is_waiting =
            [Queue::Live, Queue::CatchUps].into_iter().any(|queue| self.queues.since(queue).is_some());
        let holdup = match () {
            () if !is_waiting => Holdup::Nothing,
            () if !is_paced => Holdup::Processor,
            () if self.rate.was_limited() || self.rate.was_congested() || self.queues.catch_ups() > 0 => {
                Holdup::Rate
            }
            // Streams take seconds to recover from a full queue, so with them no chance is taken.
            () if self.by_stream.len() >= self.stats.leases / 2 => Holdup::Rate,
            () => Holdup::Spread,
        };
        self.load.note(holdup, wait, self.probes.load(now), now);
        self.room.note(self.stats.leases, &self.load, 0.0, self.rate.was_limited(), now);
        if self.voices.has_doubted_most() {
            self.own_room.note(self.stats.leases, &self.load, self.voices.claimed_load(now), false, now);
        }
        self.queues.is_strict =
            self.limits.admission && self.room.is_full_for_good() && self.load.is_saturated();
    }

    /// Whether a lease's updates may be late without being lost.
    #[inline]
    pub(super) fn is_late(&self, slot: u32) -> bool {
        self.load.wait() >= BUSY_WAIT
            || self.rate.was_congested()
            || (self.has_own_room(self.leases[slot as usize].user) && self.own_room.load() > FULL_LOAD)
    }

    /// From when a stranger's turn would not come, unless work is done first. The driver should then have new
    /// connections ignored before their handshake, since turning one away costs as much as seconds of service.
    pub fn backed_up_at(&self) -> Option<Nanos> {
        if !self.limits.admission {
            return None;
        }
        let waits =
            [(Queue::Repairs, BUSY_WAIT), (Queue::CatchUps, BUSY_WAIT), (Queue::Live, BUSY_WAIT + MARGIN)];
        let waits = waits.into_iter().filter_map(|(queue, wait)| Some(self.queues.since(queue)? + wait));
        // The few would be kept out with the rest, which only a full processor is worth.
        let waits = waits.filter(|_| !self.is_sparing() || self.load.is_processor_full());
        waits.chain(self.room.closed_until().map(|_| 0)).min()
    }

    /// A joiner for whom there is no room costs no more than this, unless it is to be told so.
    pub(super) fn queue_stranger(
        &mut self,
        path: Path,
        tag: Tag,
        datagram: &[u8],
        want: &Want<'_>,
        now: Nanos,
    ) {
        self.room.share.note_stranger(want, now);
        let (intent, user) = (want.intent, User::of(path.remote.ip()));
        let stranger = || Stranger { since: now, path, datagram: datagram.into() };
        // One that has only changed its address needs no room.
        let has_lease = self.by_tag.get(&tag).is_some_and(|slot| self.leases[*slot as usize].is_open);
        let outcome = match () {
            () if has_lease => Ok(()),
            () if intent != Intent::Join && self.is_after_cut(user) => Err(None),
            () => self.knock(intent, user),
        };
        match outcome.inspect_err(|_| self.room.note_turned_away(intent, 1.0)) {
            Ok(()) if self.spares_stranger(user, now) => self.unwanted.push(stranger()),
            Ok(()) if self.door.len() < MAX_STRANGERS => self.door.push_back(stranger()),
            Err(Some(_)) if self.rate.allows_refusal(now) => self.unwanted.push(stranger()),
            _ => self.stats.ignored += 1,
        }
    }

    pub(super) fn note_catch_up(&mut self, slot: u32, now: Nanos) {
        let lease = &mut self.leases[slot as usize];
        lease.marks.note_catch_up(now);
        // A newcomer is behind for another relay's sake.
        if lease.sent_at > -NEVER {
            self.load.note_catch_up(lease.user);
        }
    }

    /// Whether the catch-ups of many of its own leases queue on the link. They go first there too. A stranger's home is
    /// then most likely sending it the same, and a second copy would only lengthen the queues.
    fn is_recovering(&self, stranger: User) -> bool {
        self.load.catch_ups(stranger) > MANY_BEHIND[0] * self.stats.leases as f64
            && self.rate.gauge().queue() > MARGIN
    }

    /// Whether many of its own leases have just come back from a cut. Most strangers have too, and their own homes are
    /// sending them what they ask for.
    fn is_after_cut(&self, stranger: User) -> bool {
        let many = (MANY_BEHIND[0] * self.stats.leases as f64).max(FEW as f64);
        self.limits.admission && self.load.returns(stranger) > many
    }

    /// Fails if the load leaves no room for a stranger with this `intent`.
    fn knock(&mut self, intent: Intent, user: User) -> Result<(), TurnedAway> {
        if intent == Intent::Join {
            // Two for each seat that comes, and a few more to see when the next may.
            self.probes.hurry(self.stats.leases as f64 / 8.0 + 2.0 * self.room.pace());
        } else if self.limits.admission && self.is_recovering(user) {
            return Err(None);
        }
        if self.limits.admission
            && intent == Intent::Join
            && self.has_own_room(user)
            && !self.own_room.has_seat(intent)
        {
            self.own_room.note_turned_away(intent, 1.0);
            return Err(self.own_room.is_full().then(congested));
        }
        // Probes may have met only a queue in front of the subscribers, which is no reason to keep out one who resumes.
        let may_resume = intent == Intent::Resume && !self.load.is_saturated() && !self.rate.was_limited();
        let is_witness = || intent != Intent::Race && self.stats.leases >= FEW && self.voices.lacks(user);
        if !self.limits.admission || may_resume || self.room.has_seat(intent) || is_witness() {
            return Ok(());
        }
        Err((intent == Intent::Join && self.room.is_full()).then(congested))
    }

    #[inline]
    fn has_own_room(&self, user: User) -> bool {
        self.voices.has_doubted_most() && self.voices.holds_most(user)
    }

    /// Gives a stranger its turn, and returns how many packets that sent.
    pub(super) fn answer_stranger(&mut self, stranger: Stranger, wire: &mut impl Wire, now: Nanos) -> usize {
        let Stranger { since, path, datagram } = stranger;
        let Ok((tag, Request::Want(want))) = Request::from_datagram(&datagram) else { return 0 };
        let slot = self.by_tag.get(&tag).copied();
        if slot.is_some_and(|slot| !self.is_new(slot, &want)) {
            return 0;
        }
        let age = want.cookie.and_then(|cookie| self.cookies.age(cookie, path.remote, tag, since));
        let age = age.filter(|age| *age < COOKIE_LIFE);
        // A standby's cookie has been kept, and so shows no round trip.
        let round_trip = age.filter(|age| *age < SECOND);
        let open = slot.filter(|slot| self.leases[*slot as usize].is_open);
        let user = User::of(path.remote.ip());

        let outcome = match (open, age) {
            (Some(_), None) => Ok(None),
            // The subscriber has a new address, and keeps its rank.
            (Some(slot), Some(_)) => Ok(Some(slot)),
            (None, None) => self.judge(&want, user).and_then(|()| {
                let seat = self.census.check_seat(&self.limits, user, false, want.intent);
                let seat = seat.or_else(|full| self.must_yield(&want, user, false).map(drop).ok_or(full));
                seat.map(|()| None).map_err(|full| told(&want, full))
            }),
            (None, Some(_)) => self.take_seat(&want, user, false).map(|()| {
                slot.inspect(|closed| self.remove(*closed));
                let slot = self.insert(Route::Datagrams(ByDatagram::new(tag, path)), user, round_trip, now);
                self.by_tag.insert(tag, slot);
                self.open(slot);
                Some(slot)
            }),
        };
        self.packets.clear();
        match outcome.inspect_err(|_| self.room.note_turned_away(want.intent, 1.0)) {
            Ok(Some(slot)) => self.read_datagram_want(slot, path, &want, now),
            Ok(None) => {
                let cookie = self.cookies.issue(path.remote, tag, now);
                Datagram::Cookie { counter: want.counter, cookie }.encode(tag, &mut self.packets);
            }
            Err(Some(declined)) => self.put_refusal(tag, &declined, datagram.len()),
            Err(None) => self.stats.ignored += 1,
        }
        // An address that is not proven gets no more bytes than it sent.
        if !(1..=datagram.len()).contains(&self.packets.len()) {
            return 0;
        }
        wire.datagrams(&path, &self.packets, MAX_DATAGRAM_BYTES);
        self.count_sent(1, self.packets.len(), true, now);
        1
    }

    /// Opens a lease for a stream's first Want, or closes the stream. Says whether it opened one.
    ///
    /// The connection is paid for, so it does not queue: it is turned away if a datagram's turn would not come.
    pub(super) fn admit_stream(&mut self, slot: u32, want: &Want<'_>, now: Nanos) -> bool {
        self.room.share.note_stranger(want, now);
        let is_backed_up = self.queues.since(Queue::CatchUps).is_some_and(|since| now - since > BUSY_WAIT);
        let user = self.leases[slot as usize].user;
        let outcome = match is_backed_up && self.limits.admission && !self.is_spared(user) {
            true => self.knock(want.intent, user).and(Err(None)),
            false => self.take_seat(want, user, true),
        };
        let outcome = outcome.inspect_err(|_| self.room.note_turned_away(want.intent, CONNECTION_PACKETS));
        match &outcome {
            Ok(()) => self.open(slot),
            Err(Some(declined)) => self.refuse_lease(slot, declined),
            Err(None) => {
                self.stats.ignored += 1;
                self.dismiss(slot, &Reply::Bye);
            }
        }
        outcome.is_ok()
    }

    pub(super) fn refuse_lease(&mut self, slot: u32, Declined(refusal, reason): &Declined) {
        self.stats.refused += 1;
        self.dismiss(slot, &Reply::Refused { id: None, refusal: *refusal, reason });
    }

    fn take_seat(&mut self, want: &Want<'_>, user: User, is_stream: bool) -> Result<(), TurnedAway> {
        self.judge(want, user)?;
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
        self.room.take_seat(want.intent, is_stream);
        if want.intent == Intent::Join && self.has_own_room(user) {
            self.own_room.take_seat(want.intent, is_stream);
        }
        Ok(())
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

    fn open(&mut self, slot: u32) {
        self.leases[slot as usize].is_open = true;
        self.voices.open(self.leases[slot as usize].user);
        self.note_spared(slot);
        self.stats.leases += 1;
        self.stats.admitted += 1;
    }

    fn judge(&mut self, want: &Want<'_>, user: User) -> Result<(), TurnedAway> {
        let (end, joins) = (self.queues.end(), want.intent == Intent::Join);
        if want.feed != self.feed {
            Err(told(want, Declined::invalid("this relay serves another feed")))
        } else if self.is_draining {
            Err(joins.then(|| Declined::busy("this relay is about to stop")))
        } else if end.0 == 0 || self.source.key_serial() < want.key_serial {
            Err(joins.then(|| Declined::busy("this relay has not caught up with the feed")))
        } else if end < want.needs {
            Err(None)
        } else {
            self.knock(want.intent, user)
        }
    }

    /// Makes a datagram of at most `room` bytes that refuses a stranger.
    fn put_refusal(&mut self, tag: Tag, Declined(refusal, reason): &Declined, room: usize) {
        let reason = &reason[..reason.floor_char_boundary(room.saturating_sub(REFUSAL_BYTES))];
        self.stats.refused += 1;
        self.frames.clear();
        Reply::Refused { id: None, refusal: *refusal, reason }.encode(&mut self.frames);
        let train = Train { number: 0, bytes: &self.frames, datagram_bytes: MAX_DATAGRAM_BYTES };
        train.encode(tag, 1, false, &mut self.packets);
    }
}

/// A racer is served elsewhere, and needs no reason.
fn told(want: &Want<'_>, declined: Declined) -> TurnedAway {
    (want.intent != Intent::Race).then_some(declined)
}

fn congested() -> Declined {
    Declined(Refusal::Congested, "this relay's link or processor is full".into())
}
