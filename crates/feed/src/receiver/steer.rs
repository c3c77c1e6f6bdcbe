//! Where a relay takes its next epoch from.
//!
//! A late epoch is asked of a *second* upstream, and the followed one is left to go on, so whichever is first counts.
//! The second sends only what it is asked for, a round trip after announcing it. So the followed one is first again
//! as soon as it recovers, and is left only if it goes on losing in spite of that start.

use std::ops::Range;

use tickproof_core::{Epoch, MS, Nanos};
use tickproof_forest::PAGE_EPOCHS;

use super::upstream::Upstream;
use super::{Output, RETRY, Receiver, home};

/// How long the followed upstream may take to deliver an epoch, beside a round trip: in pieces, and by a stream that may lose packets.
const DELIVER_WITHIN: [Nanos; 2] = [120 * MS, 400 * MS];
/// Waits start again with each piece, but only for so long.
const DRIP: Nanos = 500 * MS;
/// A second upstream that is first with this many epochs in a row is followed. That outlasts a machine's usual stall.
const MOVE_AFTER_EPOCHS: u64 = 4;
/// A relay further behind than this fetches epochs as history.
const LIVE_EPOCHS: u64 = 32;
/// One that falls this far behind starts over from a checkpoint, and fetches the gap as files.
const JUMP_BEYOND_EPOCHS: u64 = 20 * PAGE_EPOCHS;
/// The same for one that holds nothing, and so has no subscribers whose windows the gap would break.
const NEW_JUMP_BEYOND_EPOCHS: u64 = 4 * PAGE_EPOCHS;

impl Receiver {
    /// Its home, and then the others in an order that shares out the relays of one home evenly.
    pub(super) fn preferred(&self) -> impl Iterator<Item = usize> + use<> {
        let (count, place) = (self.upstreams.len(), self.place);
        let others = (0..count - 1)
            .map(move |turn| (place % count + 1 + (place / count + turn) % (count - 1)) % count);
        [home(place, count)].into_iter().chain(others)
    }

    /// The best upstream among those that are `able`.
    fn best(&self, now: Nanos, able: impl Fn(usize, &Upstream) -> bool) -> Option<usize> {
        let heard = |upstream: &Upstream| upstream.link.as_ref().is_some_and(|link| link.beat.is_some());
        let able = self
            .preferred()
            .filter(|index| heard(&self.upstreams[*index]) && able(*index, &self.upstreams[*index]));
        // By any finer measure, all relays would choose alike.
        able.min_by_key(|index| now < self.upstreams[*index].rests_until)
    }

    pub(super) fn follow(&mut self, upstream: Option<usize>, now: Nanos) {
        let next = self.chain.next();
        if let Some(old) = std::mem::replace(&mut self.followed, upstream) {
            // The next epoch may be on its way already, and the new upstream is a round trip off.
            self.upstreams[old].ask(next..if upstream.is_some() { next.next() } else { next });
        }
        self.second.take_if(|second| Some(*second) == upstream);
        if let Some(new) = upstream {
            self.upstreams[new].ask(next..Epoch::MAX);
            (self.waiting_since, self.detour, self.missed) = (now, None, 0);
            self.stats.moves += 1;
        } else {
            self.dismiss_second();
        }
    }

    /// Awaits nothing more from an upstream that sends nothing more.
    pub(super) fn drop_source(&mut self, upstream: usize) {
        self.followed.take_if(|followed| *followed == upstream);
        self.second.take_if(|second| *second == upstream);
    }

    fn dismiss_second(&mut self) {
        self.second.take().into_iter().for_each(|second| self.upstreams[second].ask(Range::default()));
    }

    /// Notes which upstream was first with the epoch that was awaited.
    pub(super) fn note_first(&mut self, first: usize, now: Nanos) {
        let Some(followed) = self.followed else { return };
        self.missed = if first == followed { 0 } else { self.missed + 1 };
        if first == followed {
            // One that is steadily late must race a second that no longer waits for it.
            if self.upstreams[followed].link.as_ref().is_some_and(|link| !link.late) {
                self.dismiss_second();
            }
        } else if self.missed < MOVE_AFTER_EPOCHS {
            // It need not send what has come.
            self.upstreams[followed].ask(self.chain.next()..Epoch::MAX);
        } else {
            // Beats show when a slow one has recovered. Only a trial shows that of one whose beats were on time.
            let upstream = &mut self.upstreams[followed];
            if upstream.end() >= self.chain.next() && now >= upstream.rests_until {
                upstream.rest(now);
            }
            self.follow(Some(first), now);
        }
    }

    /// Whether `at` has come. If not, the machine wakes then.
    fn is_due(&mut self, at: Nanos, now: Nanos) -> bool {
        if at > now {
            self.wake_at = self.wake_at.min(at);
        }
        at <= now
    }

    /// Decides where the next epoch comes from: the followed upstream, another, a call or a checkpoint.
    pub(super) fn steer(&mut self, now: Nanos) {
        let (room, announced) = (self.chain.room(), self.announced());
        let (next, behind) = (room.start, announced.0.saturating_sub(room.start.0));
        let held = self.chain.held();
        self.nearest = self.nearest.min(behind);
        let far =
            behind - self.nearest > if held.is_some() { JUMP_BEYOND_EPOCHS } else { NEW_JUMP_BEYOND_EPOCHS };
        let declined = self.upstreams.iter().any(|upstream| upstream.declined_at >= self.progressed_at);
        if (far || self.stuck || behind > 0 && declined && now >= self.progressed_at + RETRY)
            && self.may_jump_at.take_if(|at| *at <= now).is_some()
        {
            let newest = held.map_or(Epoch(0), |held| held.head.epoch);
            let oldest = Epoch(announced.0.saturating_sub(2 * PAGE_EPOCHS)).max(newest);
            self.outputs.push_back(Output::Jump { oldest, held: held.filter(|_| !self.is_given_up) });
        }

        let may_follow = |upstream: &Upstream| upstream.end() >= next && now >= upstream.barred_until;
        let best = self.best(now, |_, it| may_follow(it) && (behind == 0 || it.end() > next));
        // Only its home owes it the feed, so it goes there even from behind. A stranger that has a slot keeps it.
        let home = best.filter(|best| {
            let upstream = &self.upstreams[*best];
            *best == home(self.place, self.upstreams.len())
                && now >= upstream.rests_until
                && !upstream.was_full
        });
        if behind > LIVE_EPOCHS || room.end.0 < next.0 + LIVE_EPOCHS / 2 {
            self.follow(None, now);
        } else if self.followed.is_none() || home.is_some() && home != self.followed {
            if self.fetching.is_none() {
                self.follow(best, now);
            }
        } else if let Some(followed) = self.followed.filter(|_| behind > 0) {
            self.hedge(followed, now);
        }

        // Replaying from far behind is the way only while no checkpoint is to be had.
        let may_fetch =
            self.followed.is_none() && self.fetching.is_none() && !(far && self.may_jump_at.is_none());
        if may_fetch && room.end.0 >= next.0 + LIVE_EPOCHS / 2 {
            self.fetching = self.best(now, |_, it| it.end() > next && now >= it.declined_at + RETRY);
            let fetch = |from: usize| Output::Fetch(from, next..room.end.min(self.upstreams[from].end()));
            self.outputs.extend(self.fetching.map(fetch));
        }
    }

    /// Sees to the next epoch, which some upstream has announced.
    fn hedge(&mut self, followed: usize, now: Nanos) {
        let (next, awaited) = (self.chain.next(), self.second.unwrap_or(followed));
        if let Some(second) = self.second.map(|second| &mut self.upstreams[second])
            && second.link.as_ref().is_some_and(|link| link.end > link.asked_until.max(next))
        {
            second.ask(next..second.end());
        }
        let able = |index, it: &Upstream| {
            ![followed, awaited].contains(&index) && it.end() > next && now >= it.barred_until
        };
        let other = self.best(now, able);
        if self.is_due(self.waiting_since + 2 * RETRY, now) {
            // With nobody else to follow, a call can still get what the upstream no longer sends unasked.
            self.upstreams[followed].rest(now);
            self.upstreams[followed].barred_until = now + RETRY;
            self.follow(other.or(self.second), now);
        } else if self.is_due(self.deadline(awaited), now)
            && let Some(other) = other
        {
            self.second.into_iter().for_each(|failed| self.upstreams[failed].rest(now));
            self.dismiss_second();
            let upstream = &mut self.upstreams[*self.second.insert(other)];
            upstream.ask(next..upstream.end());
            self.hedged_at = now;
            self.stats.hedges += 1;
        }
    }

    /// When an upstream that was asked for the next epoch is late with it.
    fn deadline(&self, asked: usize) -> Nanos {
        let Some(link) = &self.upstreams[asked].link else { return self.waiting_since };
        let wait = match link.coded {
            _ if link.end > self.chain.next() => link.round_trip + DELIVER_WITHIN[usize::from(!link.coded)],
            true => link.announce_within(),
            false => DELIVER_WITHIN[0],
        };
        link.piece_at.clamp(self.waiting_since, self.waiting_since + DRIP).max(self.hedged_at) + wait
    }
}
