//! Decides when a missing epoch is late, and whom to ask for it.
//!
//! Lateness is measured from another source's announcement of the same epoch, not from a clock. So a parent
//! that is dead, frozen, lying or merely slow is caught alike, and an exchange that pauses sets nothing off.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tickproof_core::Epoch;
use tokio::time::Instant;

use super::link::LinkId;
use super::sources::{ADRIFT, Source, Sources};
use crate::wire::Request;

/// How long a parent may trail its like, a relay a peer or an anchor another, beside the time that the epoch's bytes take.
const PEER_PATIENCE: Duration = Duration::from_millis(25);
/// How long a relay may trail an anchor: two hops more, and the exchange's egress is dearer.
const ANCHOR_PATIENCE: Duration = Duration::from_millis(50);
/// Each relay adds its own part of this, so that the first to pull can feed the others.
const ANCHOR_JITTER: Duration = Duration::from_millis(30);
/// How long a pull may take, beside the round trip and the time that its bytes take.
const PULL_PATIENCE: Duration = Duration::from_millis(50);
/// The rate allowed for: a parent's 1 Gbit/s, shared among its followers.
const BYTES_PER_S: f64 = 12e6;
/// The most time allowed for one epoch's bytes, since their announced number is unsigned.
const MAX_BYTES_TIME: Duration = Duration::from_millis(120);
/// How long a source that lacked an epoch is not asked again.
const DECLINE_PAUSE: Duration = Duration::from_millis(200);
/// The same for one that sits on a pull, whose answer is most likely on its way.
const OVERDUE_PAUSE: Duration = Duration::from_secs(1);
/// The most that slow anchors add to the wait for each, and how quickly that is forgotten.
const MAX_SLACK: Duration = Duration::from_secs(1);
const SLACK_HALF_LIFE: Duration = Duration::from_secs(1);
/// A relay further behind than this is catching up.
pub(super) const LIVE_EPOCHS: u64 = 3;
/// Epochs in one pull.
const MAX_PULL_EPOCHS: u64 = 32;

pub(super) struct Puller {
    jitter: Duration,
    /// The length of the last epoch taken.
    last_bytes: u64,
    pending: Option<Pending>,
    /// Epochs in the next pull from an anchor other than the parent. It doubles with each pull that is on time,
    /// and falls to one otherwise, since every relay may be pulling at once.
    window: u64,
    /// When the last epoch came.
    took_at: Instant,
    /// See [`Self::slack`]: its value, and when it had it.
    slack: (Duration, Instant),
    /// After a pull has failed, the next goes to an anchor.
    failed: bool,
    /// Those that have sat on a pull since the last epoch came, and when that was noticed.
    overdue: BTreeMap<LinkId, Instant>,
    /// Since when every epoch has had to be pulled from an anchor.
    pub unfed_since: Option<Instant>,
}

struct Pending {
    link: LinkId,
    from: Epoch,
    to: Epoch,
    deadline: Instant,
    anchor: bool,
    /// When an anchor with a clear line would answer. Taken when it does.
    timely: Option<Range<Instant>>,
}

/// The epochs that a relay lacks and has room for.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub from: Epoch,
    pub to: Epoch,
}

pub(super) enum Step {
    /// Nothing is missing that anybody has.
    Idle,
    WaitUntil(Instant),
    Pulled(Instant),
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_S).min(MAX_BYTES_TIME)
}

impl Puller {
    pub fn new() -> Self {
        let (jitter, now) = (ANCHOR_JITTER.mul_f64(rand::random()), Instant::now());
        Self {
            jitter,
            last_bytes: 0,
            pending: None,
            window: 1,
            took_at: now,
            slack: (Duration::ZERO, now),
            failed: false,
            overdue: BTreeMap::new(),
            unfed_since: None,
        }
    }

    /// At least twice the time that anchors have lately taken to answer, and doubled by each late answer.
    ///
    /// A slow answer means that the exchange's line is full, so that the parent's copy is slow too. Waiting longer
    /// then is what lets the line clear. Otherwise every relay would find every epoch late, and pull for ever.
    fn slack(&self, now: Instant) -> Duration {
        let (slack, at) = self.slack;
        slack.mul_f64((-(now - at).div_duration_f64(SLACK_HALF_LIFE)).exp2())
    }

    /// What a source is allowed of that: only an `anchor` gets any.
    fn slack_for(&self, anchor: bool, now: Instant) -> Duration {
        if anchor { self.slack(now) } else { Duration::ZERO }
    }

    /// Notes how long the pending pull has taken, if it is an anchor's.
    fn time_anchor(&mut self, now: Instant) {
        if let Some(timely) = self.pending.as_mut().and_then(|pending| pending.timely.take()) {
            let slack = self.slack(now) * if now >= timely.end { 2 } else { 1 };
            self.slack = (slack.max(2 * (now - timely.start)).min(MAX_SLACK), now);
        }
    }

    /// The link that a pull is waiting on.
    pub fn pending(&self) -> Option<LinkId> {
        self.pending.as_ref().map(|pending| pending.link)
    }

    /// Notes that `link` was first with an epoch of `bytes`.
    pub fn took(
        &mut self,
        sources: &mut Sources,
        link: LinkId,
        parent: Option<LinkId>,
        bytes: usize,
        now: Instant,
    ) {
        // Missing a deadline may be this relay's own fault. Being overtaken as well is not.
        for overtaken in std::mem::take(&mut self.overdue).into_keys().filter(|overdue| *overdue != link) {
            // A busy anchor's free slot is still worth having.
            if Some(overtaken) == parent || sources.links.get(&overtaken).is_some_and(|source| !source.anchor)
            {
                sources.shun(overtaken, now);
            }
        }
        let anchor = sources.links.get(&link).is_some_and(|source| source.anchor);
        (self.last_bytes, self.took_at, self.failed) = (bytes as u64, now, false);
        self.time_anchor(now);
        let slack = self.slack_for(anchor, now);
        let pull = self.pending.as_mut().filter(|pending| pending.link == link);
        self.unfed_since = (pull.is_some() && anchor).then(|| self.unfed_since.unwrap_or(now));
        if let Some(pending) = pull {
            pending.deadline = (pending.deadline + time_for(self.last_bytes)).max(now + slack);
        }
    }

    /// Notes that `link` will not answer.
    pub fn declined(&mut self, link: LinkId) {
        self.failed |= self.pending.take_if(|pending| pending.link == link).is_some();
    }

    /// Asks for the start of `gap` if it is time to.
    pub fn step(&mut self, sources: &Sources, parent: Option<LinkId>, gap: Gap, now: Instant) -> Step {
        if let Some(done) = self.pending.take_if(|pending| pending.to <= gap.from)
            && done.anchor
        {
            self.window = (2 * (done.to.0 - done.from.0)).min(MAX_PULL_EPOCHS);
        }
        if let Some(Pending { link, deadline, .. }) = self.pending {
            if now < deadline {
                return Step::WaitUntil(deadline);
            }
            self.time_anchor(now);
            (self.pending, self.failed, self.window) = (None, true, 1);
            self.overdue.insert(link, now);
        }
        self.overdue.retain(|link, _| sources.links.contains_key(link));
        if gap.from >= gap.to {
            return Step::Idle;
        }
        let sizes = sources.iter().filter(|(_, source)| source.anchor);
        let bytes = sizes.filter_map(|(_, source)| source.announced(gap.from)).map(|word| word.bytes).min();
        let bytes_time = time_for(bytes.unwrap_or(self.last_bytes));
        let due = |(id, source)| {
            let due = self.due(sources, source, parent, gap.from, bytes_time, now)?;
            Some((self.overdue.get(&id).map_or(due, |at| due.max(*at + OVERDUE_PAUSE)), id))
        };
        let mut candidates: Vec<(Instant, LinkId)> = sources.iter().filter_map(due).collect();
        let Some(&(first_due, _)) = candidates.iter().min() else { return Step::Idle };
        candidates.retain(|(due, _)| *due <= now);
        let rank = |id: &LinkId| {
            let source = &sources.links[id];
            (
                sources.is_shunned(&source.address, now),
                source.anchor != self.failed,
                Some(*id) != parent,
                source.luck,
            )
        };
        let Some(link) = candidates.into_iter().map(|(_, id)| id).min_by_key(rank) else {
            return Step::WaitUntil(first_due);
        };
        let source = &sources.links[&link];
        let most = if source.anchor && Some(link) != parent { self.window } else { MAX_PULL_EPOCHS };
        let to = gap.to.min(source.end()).min(Epoch(gap.from.0 + most));
        tracing::trace!(source = &*source.address, from = gap.from.0, to = to.0, "pulling");
        source.link.send(Request::Want { from: gap.from, to });
        let slack = self.slack_for(source.anchor, now);
        let timely = now..now + PULL_PATIENCE + source.round_trip + bytes_time;
        let deadline = timely.end + slack;
        self.pending = Some(Pending {
            link,
            from: gap.from,
            to,
            deadline,
            anchor: source.anchor,
            timely: source.anchor.then_some(timely),
        });
        Step::Pulled(deadline)
    }

    /// From when `source` may be asked for `epoch`, if it has it.
    fn due(
        &self,
        sources: &Sources,
        source: &Source,
        parent: Option<LinkId>,
        epoch: Epoch,
        bytes_time: Duration,
        now: Instant,
    ) -> Option<Instant> {
        let announced_at = source.announced(epoch)?.at;
        let shunned = sources.is_shunned(&source.address, now);
        if shunned && !source.anchor {
            return None;
        }
        let will_have_it = |(id, peer): (LinkId, &Source)| {
            let fed = peer.standing.is_none() || peer.depth() < ADRIFT;
            let likely = Some(id) == parent || fed && !sources.is_shunned(&peer.address, now);
            !peer.anchor && likely && peer.end() <= epoch
        };
        let parent = parent.and_then(|id| sources.links.get(&id));
        let slack = self.slack_for(source.anchor, now);
        let patience = match parent {
            Some(parent) if parent.address == source.address && !shunned => Duration::ZERO,
            _ if source.anchor && sources.iter().any(will_have_it) => {
                ANCHOR_PATIENCE + self.jitter + bytes_time + slack
            }
            // A parent sends in order. One that is past the epoch will not push it, and one that still owes
            // the epoch before has been waited for once.
            Some(parent) if parent.end() == epoch => PEER_PATIENCE + bytes_time + slack,
            Some(_) => slack,
            None => Duration::ZERO,
        };
        // While many catch up at once, each old epoch gives the peers their chance anew.
        let catching_up = source.anchor && source.end().0 > epoch.0 + LIVE_EPOCHS;
        let from = if catching_up { announced_at.max(self.took_at) } else { announced_at };
        Some(source.declined_at.map_or(from, |at| at + DECLINE_PAUSE).max(from + patience))
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::Digest;

    use super::super::link::Link;
    use super::super::sources::Announcement;
    use super::*;
    use crate::wire::Hello;

    /// How long a relay waits for epoch 7, which another source has, from a parent that has sent those before `sent`.
    fn wait(anchors: [bool; 2], sent: u64) -> Duration {
        let (mut sources, now) = (Sources::default(), Instant::now());
        for (id, anchor, end) in [(0, anchors[0], sent), (1, anchors[1], 8)] {
            // Nothing is dialled, since the test never yields to the link's task.
            let hello = Hello { feed: Digest::default(), node: 1, port: 0, link: true };
            let link = Link::open(id, "".into(), hello, tokio::sync::mpsc::channel(1).0);
            let mut source = Source::new(id.to_string().into(), anchor, link, now);
            source.announce(Announcement { end: Epoch(end), at: now, bytes: 0 });
            sources.links.insert(id, source);
        }
        match Puller::new().step(&sources, Some(0), Gap { from: Epoch(7), to: Epoch(9) }, now) {
            Step::WaitUntil(at) => at - now,
            Step::Pulled(_) => Duration::ZERO,
            Step::Idle => panic!("the epoch is not sought"),
        }
    }

    #[tokio::test]
    async fn a_silent_parent_is_waited_for_once_and_only_its_like_is_asked_at_once() {
        for alike in [[false; 2], [true; 2]] {
            assert_eq!([7, 6].map(|sent| wait(alike, sent)), [PEER_PATIENCE, Duration::ZERO]);
        }
        assert!([7, 6].iter().all(|sent| wait([false, true], *sent) >= ANCHOR_PATIENCE));
    }
}
