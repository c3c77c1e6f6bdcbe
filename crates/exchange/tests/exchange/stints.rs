//! Every stop begins a stint before any epoch that a lost history may have signed otherwise.

use std::sync::atomic::Ordering;
use std::thread;

use tickproof_core::Stint;

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses};
use crate::relay::Relay;
use crate::restores::start_all;

/// The stints, once all that is closed by now has been signed.
pub fn stints(cluster: &Cluster) -> Vec<Stint> {
    cluster.stream("level").publish(1);
    {
        let mut witness = cluster.witness.lock();
        witness.wanted = Some((witness.heads.len() as u64, None));
    }
    let view = eventually("it is signed", || cluster.witness.lock().wanted.clone()?.1);
    view.lineage().stints.to_vec()
}

/// These disks might be images, after which the other two went on without the leader.
#[test]
#[ignore = "long"]
fn a_cold_start_marks_the_epochs_that_only_the_former_leader_had_closed() {
    let mut cluster = Cluster::init(3, vec![fresh_addresses().address]);
    let relay = Relay::start(&cluster, 0);
    relay.listen();
    start_all(&mut cluster);
    stints(&cluster);
    let [leader, a, b] = cluster.roles();
    cluster.network.lock().spare_clocks(true);
    cluster.join_only(&[]);
    let feed = cluster.feed_file().feed;
    let cut = feed.epoch_at(tickproof_exchange::Host::wall_ns(&*cluster.machines[&a])).unwrap();
    thread::sleep(QUIET);
    cluster.kill(&[leader, a, b]);
    cluster.heal();
    start_all(&mut cluster);
    let stint = stints(&cluster).into_iter().find(|stint| stint.resumed() > cut.next()).unwrap();
    assert!(stint.first() <= cut, "it begins at epoch {}, and not by {cut}", stint.first());
}

/// So does a machine that is restored with its memory.
#[test]
#[ignore = "long"]
fn a_member_that_has_missed_over_a_second_begins_a_stint() {
    let cluster = Cluster::start(1);
    let before = stints(&cluster);
    cluster.machines[&0].clock_offset_ns.store(1_200_000_000, Ordering::SeqCst);
    thread::sleep(QUIET);
    assert_ne!(stints(&cluster), before);
}
