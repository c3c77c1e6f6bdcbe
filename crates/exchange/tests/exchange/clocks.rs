//! Clocks that step. The judge fails any epoch that is signed in the future.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tickproof_exchange::{Host, NodeId, RealHost};

use crate::cluster::Cluster;
use crate::scene::{ALL, Scene};

const HOUR_NS: i64 = 3_600_000_000_000;

fn set_clock(cluster: &Cluster, id: NodeId, offset_ns: i64) {
    cluster.machines[&id].clock_offset_ns.store(offset_ns, Ordering::Relaxed);
}

#[test]
#[ignore = "long"]
fn one_clock_an_hour_off_moves_nothing() {
    let cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    for (role, offset_ns) in [(0, HOUR_NS), (0, -HOUR_NS), (1, HOUR_NS), (1, -HOUR_NS)] {
        let id = cluster.roles::<3>()[role];
        set_clock(&cluster, id, offset_ns);
        for _ in 0..15 {
            let sent_ns = RealHost.wall_ns();
            let time_ns = stream.publish(1).time_ns;
            // Without its own clock, a leader knows the time to within one round trip of at most 250 ms.
            assert!((sent_ns - 250_000_000..RealHost.wall_ns() + 250_000_000).contains(&time_ns));
        }
        set_clock(&cluster, id, 0);
    }
    cluster.finish(60);
}

#[test]
fn with_good_clocks_no_trade_is_stamped_before_it_was_sent() {
    assert_exact_stamps(Cluster::start(3));
}

#[test]
#[ignore = "long"]
fn nor_is_one_when_the_members_are_far_apart() {
    assert_exact_stamps(Cluster::far_apart(Duration::from_millis(60)));
}

#[test]
#[ignore = "long"]
fn nor_after_the_round_trips_rise() {
    let cluster = Cluster::far_apart(Duration::from_millis(1));
    cluster.machines.values().for_each(|machine| *machine.answer_delay.lock() = Duration::from_millis(70));
    assert_exact_stamps(cluster);
}

#[test]
#[ignore = "long"]
fn nor_by_a_leader_whose_own_clock_is_slow() {
    // The first is within a round trip of the others, so the leader cannot tell that it is wrong.
    for offset_ns in [-30_000_000, -HOUR_NS] {
        let cluster = Cluster::far_apart(Duration::from_millis(60));
        set_clock(&cluster, cluster.roles::<3>()[0], offset_ns);
        assert_exact_stamps(cluster);
    }
}

#[test]
#[ignore = "long"]
fn nor_after_a_pause_that_only_the_wall_clocks_count() {
    let cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    for _ in 0..3 {
        (0..3).for_each(|id| set_clock(&cluster, id, -500_000_000));
        // The second is stamped by readings from after the change.
        (0..2).for_each(|_| _ = stream.publish(1));
        cluster.wait_for_compaction();
        (0..3).for_each(|id| set_clock(&cluster, id, 0));
        let sent_ns = RealHost.wall_ns();
        assert!(stream.publish(1).time_ns >= sent_ns);
    }
    cluster.finish(9);
}

#[test]
#[ignore = "long"]
fn nor_after_a_pause_that_none_of_the_leaders_clocks_count() {
    let cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    for _ in 0..6 {
        (0..3).for_each(|id| set_clock(&cluster, id, -200_000_000));
        let began_ns = RealHost.wall_ns();
        while stream.publish(1).time_ns < began_ns {}
        // To the leader, such a pause is a leap of everybody else's time.
        cluster.roles::<3>()[1..].iter().for_each(|id| set_clock(&cluster, *id, 0));
        let sent_ns = RealHost.wall_ns();
        assert!(stream.publish(1).time_ns >= sent_ns);
    }
}

fn assert_exact_stamps(cluster: Cluster) {
    let mut stream = cluster.stream("a");
    for _ in 0..20 {
        let sent_ns = RealHost.wall_ns();
        let time_ns = stream.publish(1).time_ns;
        assert!((sent_ns..RealHost.wall_ns()).contains(&time_ns));
        assert!(time_ns.is_multiple_of(100_000));
    }
    cluster.finish(20);
}

#[test]
#[ignore = "long"]
fn two_clocks_that_disagree_halt_the_feed() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let [leader, b, c] = cluster.roles();
    cluster.kill(&[c]);
    set_clock(&cluster, b, HOUR_NS);
    let statuses = || [leader, b].map(|id| cluster.status(id).waiting);
    crate::cluster::eventually("the leader says why", || {
        statuses().into_iter().flatten().find(|why| why.contains("clocks"))
    });
    stream.send(1);
    cluster.assert_halted();
    set_clock(&cluster, b, 0);
    stream.ack();
    cluster.finish(1);
}

/// A log from between two restores must not outrank the one after them.
#[test]
#[ignore = "long"]
fn a_fast_clock_numbers_no_generation() {
    let mut scene = Scene::start(&[]);
    scene.lose(&ALL);
    set_clock(&scene.cluster, 0, HOUR_NS);
    scene.restore(&ALL);
    scene.cluster.wait_until_all_serve();
    set_clock(&scene.cluster, 0, 0);
    let between = scene.cluster.dir.path().join("between");
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&between)).unwrap();

    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.stream("after").publish(5);
    let [_, _, member] = scene.cluster.roles();
    scene.cluster.kill(&[member]);
    scene.cluster.wipe(member);
    scene.backup = between;
    scene.restore(&[member]);
    scene.cluster.finish(10);
}
