//! Holds off the elections that come of a busy test machine, and no others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tickproof_exchange::NodeId;

use crate::cluster::{Cluster, eventually};

const BEAT: Duration = Duration::from_millis(5);

/// A node's thread that has not run for this long is stalled. A few such stalls make up an election timeout.
const STALL: Duration = Duration::from_millis(50);

/// The time that heartbeats get to arrive after a stall.
const RECOVERY: Duration = Duration::from_millis(300);

/// When each node's thread last ran.
pub struct Pulse {
    beats: Mutex<BTreeMap<NodeId, Instant>>,
    recovered_at: Mutex<Instant>,
}

impl Pulse {
    /// Until this is dropped, no follower can campaign during a stall of any node or just after it. A node that is
    /// stopped counts as stalled. Also returns the term.
    pub fn watch(cluster: &Cluster) -> (Arc<Self>, u64) {
        let pulse = Arc::new(Self { beats: Mutex::default(), recovered_at: Instant::now().into() });
        let roles = cluster.roles::<3>();
        for id in roles {
            let pulse = Arc::downgrade(&pulse);
            cluster.spawn(id, async move {
                while pulse.upgrade().map(|pulse| pulse.beat(id)).is_some() {
                    tokio::time::sleep(BEAT).await;
                }
            });
        }
        for follower in &roles[1..] {
            let pulse = Arc::downgrade(&pulse);
            *cluster.machines[follower].muzzle.lock() = Some(Box::new(move || {
                let Some(pulse) = pulse.upgrade() else { return false };
                pulse.notice_stalls();
                Instant::now() < *pulse.recovered_at.lock()
            }));
        }
        (pulse, cluster.status(roles[0]).term)
    }

    fn beat(&self, id: NodeId) {
        self.notice_stalls();
        self.beats.lock().insert(id, Instant::now());
    }

    fn notice_stalls(&self) {
        if self.beats.lock().values().any(|beat| beat.elapsed() > STALL) {
            *self.recovered_at.lock() = Instant::now() + RECOVERY;
        }
    }

    /// A thread that waits for its own disk would pass for stalled, so call this while the disks hang.
    pub fn assert_all_run(&self) {
        let now = Instant::now();
        eventually("each node's thread runs", || {
            self.beats.lock().values().all(|beat| *beat > now).then_some(())
        });
    }
}
