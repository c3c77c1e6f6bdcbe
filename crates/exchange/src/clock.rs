//! Exchange time: what a majority of the members' clocks agree on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::consensus::Members;
use crate::peer::{Dialer, NodeId, Peer, Request};

/// Clocks agree if they are this close. It is far more than time synchronisation leaves, and small
/// beside the 2 s that a result stays fresh.
const TOLERANCE: Duration = Duration::from_millis(250);

/// How often each member's clock is read.
const READ_EVERY: Duration = Duration::from_millis(100);

/// How long a reading is carried forward on the monotonic clock. It outlasts a stall of a busy machine.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A member's clock showed `wall_ns` at some moment between `asked` and `answered`.
#[derive(Clone, Copy)]
struct Reading {
    wall_ns: u64,
    asked: Instant,
    answered: Instant,
}

impl Reading {
    /// Of the times that the member's clock may show at `now`, the one nearest to `own_ns`. So a
    /// good local clock is used as it is, and network delay adds nothing to it.
    fn nearest(&self, own_ns: u64, now: Instant) -> u64 {
        let since = |then| self.wall_ns.saturating_add(now.duration_since(then).as_nanos() as u64);
        own_ns.clamp(since(self.answered), since(self.asked))
    }
}

/// This node's knowledge of the members' clocks.
pub(crate) struct Clock {
    id: NodeId,
    dialer: Dialer,
    members: watch::Receiver<Members>,
    readings: Mutex<BTreeMap<NodeId, Reading>>,
}

impl Clock {
    pub(crate) fn new(id: NodeId, dialer: Dialer, members: watch::Receiver<Members>) -> Arc<Self> {
        Arc::new(Self { id, dialer, members, readings: Mutex::default() })
    }

    /// Exchange time, or `None` while no majority of clocks is known to agree.
    pub(crate) fn now_ns(&self) -> Option<u64> {
        let members = self.members.borrow();
        let readings = self.readings.lock();
        let (own_ns, now) = (self.dialer.host.wall_ns(), Instant::now());
        let clock = |id: &NodeId| match readings.get(id) {
            _ if *id == self.id => Some(own_ns),
            Some(reading) if now - reading.answered < READING_LIFE => Some(reading.nearest(own_ns, now)),
            _ => None,
        };
        agreed(members.voters.iter().filter_map(clock).collect(), members.majority)
    }

    /// Reads the other members' clocks for ever. Followers do too, so a new leader has the time at once.
    pub(crate) async fn keep_reading(self: Arc<Self>) {
        let mut members = self.members.clone();
        loop {
            let others = members.borrow_and_update().addresses.clone();
            let others = others.iter().filter(|(id, _)| **id != self.id);
            let reading = join_all(others.map(|(id, address)| self.read(self.dialer.peer(*id, address))));
            tokio::select! {
                changed = members.changed() => if changed.is_err() { return },
                _ = async { (reading.await, std::future::pending::<()>().await) } => {}
            }
        }
    }

    async fn read(&self, mut peer: Peer) {
        loop {
            let asked = Instant::now();
            let answer = peer.call(&Request::Clock, READING_LIFE).await;
            let answered = Instant::now();
            if let Ok(wall_ns) = answer
                && answered - asked <= TOLERANCE
            {
                self.readings.lock().insert(peer.id, Reading { wall_ns, asked, answered });
            }
            tokio::time::sleep(READ_EVERY.saturating_sub(answered - asked)).await;
        }
    }
}

/// The latest time that a majority of clocks has reached, if a majority is also near it.
///
/// A minority of fast clocks cannot raise it, and a slow clock can lower it only by [`TOLERANCE`],
/// when the majority needs that clock.
fn agreed(mut clocks_ns: Vec<u64>, majority: usize) -> Option<u64> {
    clocks_ns.sort_unstable();
    let time_ns = *clocks_ns.get(clocks_ns.len().checked_sub(majority)?)?;
    let near = clocks_ns.iter().filter(|ns| u128::from(ns.abs_diff(time_ns)) <= TOLERANCE.as_nanos());
    (near.count() >= majority).then_some(time_ns)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000_000_000;
    const HOUR: u64 = 3_600_000_000_000;

    #[test]
    fn a_bad_clock_is_outvoted() {
        assert_eq!(agreed(vec![NOW, NOW + 5, NOW + HOUR], 2), Some(NOW + 5));
        assert_eq!(agreed(vec![NOW, NOW + 5, NOW - HOUR], 2), Some(NOW));
        assert_eq!(agreed(vec![NOW, NOW, NOW, NOW + HOUR, NOW + HOUR], 3), Some(NOW));
    }

    #[test]
    fn without_a_majority_that_agrees_there_is_no_time() {
        assert_eq!(agreed(vec![], 0), None, "a node with an empty disk knows no members");
        assert_eq!(agreed(vec![NOW], 2), None);
        assert_eq!(agreed(vec![NOW, NOW + HOUR], 2), None);
        assert_eq!(agreed(vec![NOW - HOUR, NOW, NOW], 3), None);
        assert_eq!(agreed(vec![NOW - HOUR, NOW, NOW + HOUR], 2), None);
    }

    #[test]
    fn a_reading_follows_the_local_clock_only_within_its_round_trip() {
        let asked = Instant::now();
        let reading = Reading { wall_ns: NOW, asked, answered: asked + Duration::from_nanos(100) };
        let now = asked + Duration::from_nanos(1000);
        assert_eq!(reading.nearest(NOW + 950, now), NOW + 950);
        assert_eq!(reading.nearest(NOW + HOUR, now), NOW + 1000);
        assert_eq!(reading.nearest(NOW - HOUR, now), NOW + 900);
    }
}
