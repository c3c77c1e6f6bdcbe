//! A nonce is signed in the epoch that is current when it arrives. In an earlier one, it would make old results look fresh.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tickproof_core::{Digest, Keyring, TimeProof};
use tickproof_exchange::{Host, NodeId, RealHost};
use tickproof_feed::wire::{self, Reply, Request};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, eventually};
use crate::stints::stints;

/// Longer than the delay of the feed that counts as a stop.
const STOP: Duration = Duration::from_millis(5500);

/// Sends a node a nonce, as a relay would. Gives how long before that moment the signed epoch ended, if at all, and the proof.
fn ask_the_time(cluster: &Cluster, id: NodeId) -> JoinHandle<(Duration, TimeProof)> {
    let file = cluster.feed_file();
    let (feed, address) = (file.feed, file.upstreams[id as usize].clone());
    cluster.runtime.spawn(async move {
        let (mut socket, nonce) =
            (wire::connect(&address, (feed.id, 1), true, None).await.unwrap(), Digest(rand::random()));
        let sent_ns = RealHost.wall_ns();
        let mut request = Request::Nonces(vec![nonce]);
        loop {
            wire::write_frame(
                &mut socket,
                &std::mem::replace(&mut request, Request::Receipt(Default::default())).frame(),
            )
            .await
            .unwrap();
            let frame = wire::read_frame(&mut socket, wire::MAX_EPOCH_BYTES).await.unwrap();
            if let Reply::Time(time) = Reply::decode(&frame).unwrap() {
                let keyring = &mut Keyring::new(feed, 0);
                keyring.admit(&time.delegation).unwrap();
                let epoch = time.proof.verify(keyring, nonce).unwrap().epoch();
                return (
                    Duration::from_nanos(sent_ns.saturating_sub(feed.end_ns(epoch))),
                    time.proof.clone(),
                );
            }
        }
    })
}

fn backdating(cluster: &Cluster, asked: JoinHandle<(Duration, TimeProof)>) -> Duration {
    answer(cluster, asked).0
}

fn answer(cluster: &Cluster, asked: JoinHandle<(Duration, TimeProof)>) -> (Duration, TimeProof) {
    cluster.runtime.block_on(async { timeout(PATIENCE, asked).await }).unwrap().unwrap()
}

#[test]
fn a_node_whose_clock_is_an_hour_slow_backdates_no_nonce() {
    let cluster = Cluster::start(3);
    for role in 0..2 {
        let slow = &cluster.machines[&cluster.roles::<3>()[role]];
        slow.clock_offset_ns.store(-3_600_000_000_000, Ordering::Relaxed);
        for id in [0, 1, 2].repeat(3) {
            // Without its own clock, a leader knows the time to within one round trip of at most 250 ms.
            assert!(backdating(&cluster, ask_the_time(&cluster, id)) <= Duration::from_millis(250));
        }
        slow.clock_offset_ns.store(0, Ordering::Relaxed);
    }
    cluster.finish(0);
}

/// Exchange time is then the slow clock's, since two members cannot tell which of them is right.
#[test]
#[ignore = "long"]
fn a_slightly_slow_clock_that_the_majority_needs_backdates_no_nonce() {
    let mut cluster = Cluster::start(3);
    let [a, b, c] = cluster.roles();
    cluster.kill(&[c]);
    for slow in [a, b] {
        cluster.machines[&slow].clock_offset_ns.store(-200_000_000, Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(1200));
        for id in [a, b].repeat(3) {
            assert_eq!(backdating(&cluster, ask_the_time(&cluster, id)), Duration::ZERO);
        }
        cluster.machines[&slow].clock_offset_ns.store(0, Ordering::Relaxed);
    }
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn a_leader_that_is_slow_by_less_than_a_round_trip_backdates_no_nonce() {
    let cluster = Cluster::far_apart(Duration::from_millis(40));
    let [leader, _, _] = cluster.roles();
    cluster.machines[&leader].clock_offset_ns.store(-35_000_000, Ordering::Relaxed);
    for _ in 0..10 {
        assert_eq!(backdating(&cluster, ask_the_time(&cluster, leader)), Duration::ZERO);
    }
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn a_nonce_from_during_an_outage_is_in_none_of_the_earlier_epochs_that_fill_it() {
    let cluster = Cluster::start(3);
    (0..2).for_each(|id| cluster.isolate(&[id]));
    cluster.assert_halted();
    let asked = [0, 1, 2].map(|id| ask_the_time(&cluster, id));
    std::thread::sleep(Duration::from_millis(100));
    cluster.heal();
    assert_eq!(asked.map(|asked| backdating(&cluster, asked)), [Duration::ZERO; 3]);
    cluster.finish(0);
}

/// Otherwise a new query would take updates that were signed just before the stop, which may have been a rollback.
#[test]
#[ignore = "long"]
fn every_time_proof_shows_a_recent_stop() {
    let cluster = Cluster::start(1);
    let leeway = TimeProof::leeway(&cluster.feed_file().feed);
    eventually("a nonce is answered soon after a stop", || {
        let (pause, stopped) = (cluster.pause(0), cluster.judge.lock().heads.len() as u64);
        std::thread::sleep(STOP);
        drop(pause);
        let ask_some = || [0; 3].map(|id| ask_the_time(&cluster, id)).map(|asked| answer(&cluster, asked).1);
        let mut proofs = Vec::from(ask_some());
        while proofs[proofs.len() - 1].head.head.epoch.0 <= proofs[0].head.head.epoch.0 + leeway {
            proofs.extend(ask_some());
        }
        let resumed = stints(&cluster).last().unwrap().resumed();
        assert!(resumed.0 > stopped, "the stop has begun no stint");
        proofs.retain(|proof| (resumed.0..resumed.0 + leeway).contains(&proof.head.head.epoch.0));
        assert!(proofs.iter().all(|proof| proof.resumed() == resumed), "a proof hides the stop");
        proofs.pop()
    });
}
