//! On a closed feed, no Want is read until its sender has shown a token, and no lease outlasts that token for long.
//!
//! A token counts for one connection, or for one tag at one address. A standby is shown it ahead, so a failover checks no
//! signature. See `docs/tokens.md`.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use tickproof_core::{Nanos, Refusal, SECOND};
use tickproof_protocol::{
    Allowance, COOKIE_LIFE, Challenge, Cookie, Reply, ReplyExtensions, Revision, Show, Tag, TokenBucket, Want,
};

use super::gate::{Gate, Grant};
use super::lease::Route;
use super::limits::User;
use super::queues::Queue;
use super::rights::Tally;
use super::{Declined, Relay, Source};
use crate::tuning::{OPENING, RENEWAL};

/// The tokens that a thread checks, which take under half of its core.
const CHECKS: Allowance = Allowance { per_second: 4000.0, burst: 1000.0 };
/// Those of them that may fail. Beyond that, an address that has lately shown a false one has none checked.
const FAILURES: Allowance = Allowance { per_second: 100.0, burst: 100.0 };
/// The most that is remembered in one turn of [`MEMORY`], of tokens and of such addresses.
const MAX_REMEMBERED: usize = 1 << 17;
/// A token that was shown by datagram is remembered for one to two times this. A standby is shown it again with each pong.
const MEMORY: Nanos = 2 * RENEWAL;
/// How long before a token expires its holder is asked for the next, unless that is over half of the time that it had left.
const NOTICE: Nanos = 60 * SECOND;
/// How long a lease is served once its token no longer holds, so that its holder can show another.
const GRACE: Nanos = 15 * SECOND;
/// The least time between challenges to one lease.
const ASK_EVERY: Nanos = OPENING * 4 / 5;

/// A token that has been checked here.
pub(super) struct Shown {
    pub grant: Grant,
    /// Tells the same token when it comes again. One that passes for it gains only what its sender has already.
    hash: u64,
    /// From when the next is asked for, since 1970.
    renews: Nanos,
}

/// What a lease has shown, and what it has used.
#[derive(Default)]
pub(super) struct Pass {
    /// None, if it opened before the feed was closed or has only been challenged.
    pub shown: Option<Arc<Shown>>,
    asked_at: Option<Nanos>,
    lapsed_at: Option<Nanos>,
    pub tally: Tally,
}

#[derive(Default)]
pub(super) struct Passes {
    /// None while the feed is open.
    pub gate: Option<Arc<dyn Gate>>,
    /// This turn's and the last's. Strangers choose the keys, so the hashes are keyed.
    by_datagram: [HashMap<(Tag, SocketAddr), Arc<Shown>>; 2],
    have_failed: HashSet<User>,
    turned_at: Nanos,
    checks: TokenBucket,
    failures: TokenBucket,
    pub checked: u64,
}

impl Passes {
    /// Forgets the last turn's, if it is time.
    pub fn tick(&mut self, now: Nanos) {
        if now - self.turned_at >= MEMORY || self.by_datagram[0].len() >= MAX_REMEMBERED {
            self.by_datagram[1] = std::mem::take(&mut self.by_datagram[0]);
            (self.have_failed, self.turned_at) = (HashSet::new(), now);
        }
    }

    fn remembered(&self, tag: Tag, remote: SocketAddr) -> Option<&Arc<Shown>> {
        self.by_datagram.iter().find_map(|turn| turn.get(&(tag, remote)))
    }

    fn holds(&self, shown: &Shown) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.lapse(&shown.grant).is_none())
    }

    /// Checks a token, unless it is the one that its sender has shown `before`.
    fn check(
        &mut self,
        show: &Show<'_>,
        before: Option<Arc<Shown>>,
        user: User,
        now: Nanos,
    ) -> Result<Arc<Shown>, Declined> {
        let hash = FxBuildHasher.hash_one(show.token);
        if let Some(same) = before.filter(|it| it.hash == hash && self.holds(it)) {
            return Ok(same);
        }
        let is_barred = self.failures.ready_at(FAILURES, 1.0) > now
            && (self.have_failed.contains(&user) || self.have_failed.len() >= MAX_REMEMBERED);
        let Some(gate) = self.gate.as_ref().filter(|_| !is_barred && self.checks.try_spend(CHECKS, 1.0, now))
        else {
            return Err(Declined::busy("this relay has too many tokens to check"));
        };
        self.checked += 1;
        let grant = gate.admit(show).map_err(|reason| {
            self.failures.try_spend(FAILURES, 1.0, now);
            if self.have_failed.len() < MAX_REMEMBERED {
                self.have_failed.insert(user);
            }
            Declined(Refusal::Unauthorized, reason)
        })?;
        let renews = grant.expires - NOTICE.min((grant.expires - gate.now()) / 2);
        Ok(Arc::new(Shown { grant, hash, renews }))
    }
}

/// The answer to a Want whose sender has shown no token that holds.
pub(super) fn ask_for_token(want: &Want<'_>, cookie: Cookie) -> Reply<'static> {
    if want.revision < Revision::TOKENS { too_old() } else { challenge(cookie, true) }
}

fn too_old() -> Reply<'static> {
    let reason = "this feed needs a token, and release 0.6.0 or later";
    Reply::Refused { id: None, refusal: Refusal::Unauthorized, reason }
}

fn challenge(cookie: Cookie, has_dropped: bool) -> Reply<'static> {
    Reply::Extensions(ReplyExtensions { challenge: Some(Challenge { cookie, has_dropped }), spread: None })
}

impl<S: Source> Relay<S> {
    /// Closes the feed, or changes who may issue its tokens, or with `None` opens it. Call it with each new list of relays.
    pub fn set_gate(&mut self, gate: Option<Arc<dyn Gate>>) {
        for slot in Vec::from_iter(self.leases.iter().map(|(slot, _)| slot as u32)) {
            let lease = &self.leases[slot as usize];
            if gate.is_none() {
                self.give_up_pass(slot);
            } else if lease.is_open && lease.revision < Revision::TOKENS {
                // It can read neither a challenge nor the new list.
                self.dismiss(slot, &too_old());
            }
        }
        self.passes.gate = gate;
    }

    /// For a Want by datagram from a proven address, the token that it has shown. It fails if the feed needs one.
    pub(super) fn shown_by(&self, tag: Tag, remote: SocketAddr) -> Result<Option<Arc<Shown>>, ()> {
        let shown =
            || self.passes.remembered(tag, remote).filter(|it| self.passes.holds(it)).cloned().ok_or(());
        self.passes.gate.as_ref().map(|_| shown()).transpose()
    }

    /// Says whether a stream's Want may be read. If not, its sender is asked for a token.
    pub(super) fn may_read(&mut self, slot: u32, want: &Want<'_>, now: Nanos) -> bool {
        let lease = &mut self.leases[slot as usize];
        if self.passes.gate.is_none() || lease.is_open {
            return true;
        }
        let pass = lease.pass.get_or_insert_default();
        if pass.shown.as_ref().is_some_and(|shown| self.passes.holds(shown)) {
            pass.tally.start(now);
            return true;
        } else if pass.asked_at <= Some(now - ASK_EVERY) {
            pass.asked_at = Some(now);
            match ask_for_token(want, self.cookie_for(slot, now)) {
                refusal @ Reply::Refused { .. } => self.dismiss(slot, &refusal),
                challenge => self.tell(slot, &challenge),
            }
        }
        false
    }

    /// Takes a token by datagram. The error is for its sender.
    pub(super) fn read_datagram_show(
        &mut self,
        tag: Tag,
        remote: SocketAddr,
        show: &Show<'_>,
        now: Nanos,
    ) -> Result<(), Declined> {
        if !self.is_challenge(show.cookie, (remote, tag), now) {
            return Ok(());
        }
        let slot = self.by_tag.get(&tag).copied().filter(|slot| {
            let lease = &self.leases[*slot as usize];
            lease.is_open && matches!(&lease.route, Route::Datagrams(route) if route.path.remote == remote)
        });
        let before = self.passes.remembered(tag, remote).cloned();
        match (self.passes.check(show, before, User::of(remote.ip()), now), slot) {
            (Ok(shown), slot) => {
                self.passes.tick(now);
                self.passes.by_datagram[0].insert((tag, remote), shown.clone());
                slot.inspect(|slot| self.take_pass(*slot, shown, now));
                Ok(())
            }
            // The token that it has shown before may still hold.
            (Err(_), Some(_)) => Ok(()),
            (Err(declined), None) => Err(declined),
        }
    }

    /// The same on a stream, which an error closes.
    pub(super) fn read_stream_show(
        &mut self,
        slot: u32,
        show: &Show<'_>,
        now: Nanos,
    ) -> Result<(), Declined> {
        if !self.is_challenge(show.cookie, self.cookie_holder(slot), now) {
            return Ok(());
        }
        let lease = &self.leases[slot as usize];
        match self.passes.check(show, lease.pass.as_ref().and_then(|it| it.shown.clone()), lease.user, now) {
            Ok(shown) => self.take_pass(slot, shown, now),
            Err(declined) if !lease.is_open => return Err(declined),
            Err(_) => {}
        }
        Ok(())
    }

    /// Has a lease go by this token from now on.
    pub(super) fn take_pass(&mut self, slot: u32, shown: Arc<Shown>, now: Nanos) {
        let pass = self.leases[slot as usize].pass.as_ref();
        if !pass.and_then(|it| it.shown.as_ref()).is_some_and(|it| Arc::ptr_eq(it, &shown)) {
            self.give_up_pass(slot);
            self.leases[slot as usize].pass = Some(Box::new(Pass { shown: Some(shown), ..Pass::default() }));
            self.open_account(slot, now);
        }
    }

    fn give_up_pass(&mut self, slot: u32) {
        self.close_account(slot);
        let lease = &mut self.leases[slot as usize];
        (lease.pass, lease.is_rationed) = (None, false);
    }

    /// Call for each lease within [`OPENING`]. It counts what that has used, asks for a token that will last, and ends it if
    /// none has come.
    pub(super) fn review_pass(&mut self, slot: u32, now: Nanos) {
        if self.passes.gate.is_none() || !self.leases.get(slot as usize).is_some_and(|lease| lease.is_open) {
            return;
        }
        self.count_usage(slot);
        let (Some(gate), lease) = (&self.passes.gate, &mut self.leases[slot as usize]) else { return };
        let pass = lease.pass.get_or_insert_default();
        let (lapse, is_due) = match &pass.shown {
            Some(shown) => (gate.lapse(&shown.grant), gate.now() >= shown.renews),
            None => (Some("this feed has been closed, and needs a token".into()), true),
        };
        pass.lapsed_at = lapse.as_ref().and(pass.lapsed_at.or(Some(now)));
        if let Some(reason) = lapse.as_ref().filter(|_| pass.lapsed_at <= Some(now - GRACE)) {
            self.refuse_lease(slot, &Declined(Refusal::Unauthorized, reason.clone()));
        } else if (is_due || lapse.is_some()) && pass.asked_at <= Some(now - ASK_EVERY) {
            pass.asked_at = Some(now);
            self.tell(slot, &challenge(self.cookie_for(slot, now), false));
            self.file(slot, Queue::Live, now);
        }
    }

    /// On a closed feed, what a pong on this stream gives its subscriber to sign.
    pub(super) fn stream_cookie(&self, slot: u32, now: Nanos) -> Option<Cookie> {
        self.passes.gate.as_ref().map(|_| self.cookie_for(slot, now))
    }

    fn cookie_for(&self, slot: u32, now: Nanos) -> Cookie {
        let (address, tag) = self.cookie_holder(slot);
        self.cookies.issue(address, tag, now)
    }

    /// A stream goes by its lease's birth, and an address from which no datagram can be answered.
    fn cookie_holder(&self, slot: u32) -> (SocketAddr, Tag) {
        let lease = &self.leases[slot as usize];
        match &lease.route {
            Route::Datagrams(route) => (route.path.remote, route.tag),
            Route::Stream(_) => ((Ipv4Addr::UNSPECIFIED, 0).into(), Tag(lease.birth)),
        }
    }

    fn is_challenge(&self, cookie: Cookie, (address, tag): (SocketAddr, Tag), now: Nanos) -> bool {
        self.passes.gate.is_some()
            && self.cookies.age(cookie, address, tag, now).is_some_and(|age| age < COOKIE_LIFE)
    }
}
