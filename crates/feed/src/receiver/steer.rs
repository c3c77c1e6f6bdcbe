//! Where a relay takes its next epoch from.

use tickproof_core::{Epoch, MS, NEVER, Nanos};
use tickproof_forest::PAGE_EPOCHS;

use super::upstream::Upstream;
use super::{Output, RETRY, Receiver, home};
use crate::wire::Request;

/// How long the followed upstream may take to deliver an epoch, beside a round trip: in pieces, and by a stream that may lose packets.
const DELIVER_WITHIN: [Nanos; 2] = [120 * MS, 400 * MS];
/// Waits start again with each piece, but only for so long.
const DRIP: Nanos = 500 * MS;
/// Each move doubles the waits, up to this many times, since the relay's own line may be what is slow.
const MAX_PATIENCE: f64 = 8.0;
/// A relay further behind than this fetches epochs as history.
const LIVE_EPOCHS: u64 = 32;
/// One this far behind starts over from a checkpoint, and fetches the gap as files.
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
        let heard = |upstream: &Upstream| upstream.link.as_ref().is_some_and(|link| link.heard);
        let able = self
            .preferred()
            .filter(|index| heard(&self.upstreams[*index]) && able(*index, &self.upstreams[*index]));
        // By any finer measure, all relays would choose alike.
        able.min_by_key(|index| now < self.upstreams[*index].rests_until)
    }

    pub(super) fn follow(&mut self, upstream: Option<usize>, now: Nanos) {
        if let Some(old) = std::mem::replace(&mut self.followed, upstream) {
            self.upstreams[old].send(&Request::Follow(None));
        }
        if let Some(new) = upstream {
            self.upstreams[new].send(&Request::Follow(Some(self.chain.next())));
            (self.waiting_since, self.detour) = (now, None);
            self.stats.moves += 1;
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
        let far = behind > if held.is_some() { JUMP_BEYOND_EPOCHS } else { NEW_JUMP_BEYOND_EPOCHS };
        let declined = self.upstreams.iter().any(|upstream| upstream.declined_at >= self.progressed_at);
        if (far || self.stuck || behind > 0 && declined && now >= self.progressed_at + RETRY)
            && self.may_jump_at.take_if(|at| *at <= now).is_some()
        {
            let newest = held.map_or(Epoch(0), |held| held.head.epoch);
            let oldest = Epoch(announced.0.saturating_sub(2 * PAGE_EPOCHS)).max(newest);
            self.outputs.push_back(Output::Jump { oldest, held });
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
        } else if let Some(followed) = self.followed.filter(|_| behind > 0)
            && self.is_due(self.deadline(followed), now)
        {
            let rescuer = self.best(now, |index, it| index != followed && may_follow(it) && it.end() > next);
            // With nobody else to follow, a call can still get what the upstream no longer sends unasked.
            if rescuer.is_some() || now >= self.waiting_since + 2 * RETRY {
                // Only a trial shows whether one that announces an epoch also delivers it.
                if self.upstreams[followed].end() > next {
                    self.upstreams[followed].rest(now);
                }
                self.patience = (self.patience * 2.0).min(MAX_PATIENCE);
                self.follow(rescuer, now);
                self.upstreams[followed].barred_until = if rescuer.is_some() { -NEVER } else { now + RETRY };
            }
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

    /// When the followed upstream is late with the next epoch.
    fn deadline(&self, followed: usize) -> Nanos {
        let Some(link) = &self.upstreams[followed].link else { return self.waiting_since };
        let wait = match link.coded {
            _ if link.end > self.chain.next() => link.round_trip + DELIVER_WITHIN[usize::from(!link.coded)],
            true => link.announce_within(),
            false => DELIVER_WITHIN[0],
        };
        link.piece_at.clamp(self.waiting_since, self.waiting_since + DRIP)
            + (wait as f64 * self.patience) as Nanos
    }
}
