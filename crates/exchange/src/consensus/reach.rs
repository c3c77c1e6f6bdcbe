//! Finds a publisher that reaches another member, and not the leader.
//!
//! A publisher gives each request to all members at once, and hangs up on the others when the leader answers. So a request
//! that stays with a follower, while the leader has none from that publisher, has not got through to the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::member::NodeId;

/// Longer than a publisher gives a call before it tries again, so one lost handshake moves nothing.
const PATIENCE: Duration = Duration::from_secs(5);

/// A node gives way for this cause only this often. Publishers that share no member then take turns.
const TURN: Duration = Duration::from_secs(60);

/// One publisher's requests at this node.
struct Requests {
    unanswered: usize,
    /// When the first of those came, or the last one ended if there are none.
    since: Instant,
}

#[derive(Default)]
pub(crate) struct Reach {
    publishers: Mutex<BTreeMap<u64, Requests>>,
    gave_way: Mutex<Option<Instant>>,
}

/// A request, until this is dropped.
pub(crate) struct Unanswered<'a>(&'a Reach, u64);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        self.0.count(self.1, -1);
    }
}

impl Reach {
    pub(crate) fn note_request(&self, publisher: u64) -> Unanswered<'_> {
        self.count(publisher, 1);
        Unanswered(self, publisher)
    }

    fn count(&self, publisher: u64, change: isize) {
        let (mut publishers, now) = (self.publishers.lock(), Instant::now());
        let requests = publishers.entry(publisher).or_insert(Requests { unanswered: 0, since: now });
        let unanswered = requests.unanswered.strict_add_signed(change);
        if unanswered.min(requests.unanswered) == 0 {
            requests.since = now;
        }
        requests.unanswered = unanswered;
    }

    /// The publishers that have long been waiting at this node.
    pub(super) fn waiting(&self) -> BTreeSet<u64> {
        let publishers = self.publishers.lock();
        let waiting = publishers.iter().filter(|(_, it)| it.unanswered > 0 && it.since.elapsed() >= PATIENCE);
        waiting.map(|(id, _)| *id).collect()
    }

    /// Of the members that could take the lead, the one with the most `waiting` publishers that this leader does not hear.
    pub(super) fn judge<'a>(
        &self,
        waiting: impl Iterator<Item = (NodeId, &'a BTreeSet<u64>)>,
    ) -> Option<(NodeId, Vec<u64>)> {
        let (publishers, mut gave_way) = (self.publishers.lock(), self.gave_way.lock());
        if gave_way.is_some_and(|at| at.elapsed() < TURN) {
            return None;
        }
        let is_unheard = |id: &u64| {
            publishers.get(id).is_none_or(|it| it.unanswered == 0 && it.since.elapsed() >= PATIENCE)
        };
        let unheard =
            waiting.map(|(member, ids)| (member, Vec::from_iter(ids.iter().copied().filter(is_unheard))));
        let best = unheard.filter(|(_, ids)| !ids.is_empty()).max_by_key(|(_, ids)| ids.len());
        best.inspect(|_| *gave_way = Some(Instant::now()))
    }
}

#[tokio::test(start_paused = true)]
async fn the_lead_moves_only_for_a_publisher_that_the_leader_does_not_hear_and_only_once_a_turn() {
    let (leader, follower) = (Reach::default(), Reach::default());
    let after = async |time| {
        tokio::time::sleep(time).await;
        leader.judge([(1, &follower.waiting())].into_iter())
    };
    let (at_leader, _at_follower) = (leader.note_request(7), follower.note_request(7));
    assert_eq!(after(TURN).await, None, "the feed has halted, or amendments take long");
    drop(at_leader);
    assert_eq!(after(PATIENCE / 2).await, None);
    assert_eq!(after(PATIENCE / 2).await, Some((1, vec![7])));
    assert_eq!(after(TURN / 2).await, None);
    assert!(after(TURN / 2).await.is_some());
}
