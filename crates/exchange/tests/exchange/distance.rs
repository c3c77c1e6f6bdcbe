//! Lines between members that are long or narrow, or become so while the members run.

use std::fs;
use std::time::{Duration, Instant};

use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_exchange::NodeId;
use tickproof_publisher::TradeBatch;

use crate::cluster::{Cluster, eventually};

/// Members side by side, whose lines can be made longer.
fn near() -> Cluster {
    Cluster::far_apart(Duration::from_millis(1))
}

fn set_round_trip(cluster: &Cluster, ids: &[NodeId], ms: u64) {
    ids.iter().for_each(|id| *cluster.machines[id].answer_delay.lock() = Duration::from_millis(ms));
}

#[test]
#[ignore = "long"]
fn the_feed_goes_on_and_fails_over_after_the_round_trips_rise() {
    let mut cluster = near();
    let mut stream = cluster.stream("a");
    set_round_trip(&cluster, &[0, 1, 2], 200);
    (0..3).for_each(|_| _ = stream.publish(5));
    let [leader, ..] = cluster.roles::<3>();
    cluster.kill(&[leader]);
    stream.publish(5);
    cluster.finish(20);
}

#[test]
#[ignore = "long"]
fn a_leader_that_is_too_far_to_know_the_time_gives_way() {
    let cluster = Cluster::far_apart(Duration::from_millis(220));
    let [far, b, c] = cluster.roles();
    set_round_trip(&cluster, &[far], 320);
    eventually("another node leads", || [b, c].into_iter().find(|id| cluster.status(*id).leading));
    cluster.stream("a").publish(5);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_far_member_with_an_empty_disk_catches_up() {
    let mut cluster = Cluster::start(3);
    cluster.stream("a").publish(5);
    let [_, _, far] = cluster.roles();
    cluster.kill(&[far]);
    cluster.wipe(far);
    // The test's lines do not delay TCP's own handshake, so this stands for 175 ms.
    set_round_trip(&cluster, &[far], 260);
    cluster.restart(far);
    cluster.finish(5);
}

#[test]
fn a_late_answer_does_not_lose_the_position_of_a_clean_stop() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    cluster.kill(&[2]);
    stream.publish(5);
    cluster.wait_until_all_serve();
    cluster.stop(1);
    // Connections are made quickly, and the line slows just as the first question goes out.
    set_round_trip(&cluster, &[1], 1);
    let (delay, first_call) = (cluster.machines[&1].answer_delay.clone(), std::sync::OnceLock::new());
    *cluster.machines[&1].muzzle.lock() = Some(Box::new(move || {
        let holds = first_call.get_or_init(Instant::now).elapsed() < Duration::from_millis(200);
        if !holds {
            *delay.lock() = Duration::from_secs(1);
        }
        holds
    }));
    cluster.restart(1);
    cluster.wait_for_reason(1, "no answer from exchange-0");
    *cluster.machines[&1].muzzle.lock() = None;
    set_round_trip(&cluster, &[1], 1);
    stream.publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_clean_stop_leaves_its_position_over_a_line_that_is_slow_just_then() {
    let mut cluster = near();
    let mut stream = cluster.stream("a");
    let [_, stopping, dead] = cluster.roles();
    cluster.kill(&[dead]);
    set_round_trip(&cluster, &[stopping], 600);
    cluster.stop(stopping);
    set_round_trip(&cluster, &[stopping], 0);
    cluster.restart(stopping);
    stream.publish(5);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_snapshot_crosses_a_line_on_which_it_takes_seconds() {
    let mut cluster = Cluster::start(3);
    let (mut stream, mut listing) = (cluster.stream("a"), TradeBatch::default());
    for row in 1..=2000 {
        let (symbol, reference) = (&format!("S{row}"), &format!("a/{row}"));
        listing.push(&Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference });
    }
    cluster.runtime.block_on(stream.publisher.send(listing)).unwrap();
    stream.ack();
    let [leader, _, wiped] = cluster.roles();
    let snapshot_bytes = || fs::metadata(cluster.data_dir(leader).join("raft/snapshot")).unwrap().len();
    // The trades make a snapshot worth taking.
    let rows = stream
        .during(|| eventually("a snapshot has the symbols", || (snapshot_bytes() > 50_000).then_some(())));
    let bytes_per_s = snapshot_bytes() as u32 / 3;
    cluster.kill(&[wiped]);
    cluster.wipe(wiped);
    cluster.network.lock().narrow(&cluster.machines[&wiped].address, bytes_per_s);
    cluster.restart(wiped);
    eventually("it has the snapshot", || (cluster.status(wiped).trades >= 2000).then_some(()));
    cluster.heal();
    cluster.finish(rows);
}
