//! A node that is slow, and not dead, costs no more than a dead one.

use std::time::Duration;

use tickproof_exchange::NodeId;
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::protocol::{Greeting, Mode, Open, PADDING_BYTES};
use tickproof_publisher::tls::{Caller, Identity};

use crate::cluster::{Cluster, EPOCH_MS, QUIET, eventually};

/// Fewer than a row of [`crate::judge::batch`] takes in the log.
const ROW_BYTES: u64 = 24;

#[derive(Clone, Copy)]
enum Part {
    Link,
    Disk,
    Processor,
}

fn slow_down(cluster: &Cluster, id: NodeId, part: Part) {
    let machine = &cluster.machines[&id];
    match part {
        Part::Link => cluster.network.lock().narrow(&machine.address, 20_000),
        Part::Disk => *machine.sync_delay.lock() = Duration::from_millis(700),
        Part::Processor => *machine.build_delay.lock() = Duration::from_millis(3 * EPOCH_MS),
    }
}

fn mend(cluster: &Cluster, id: NodeId) {
    let machine = &cluster.machines[&id];
    (*machine.sync_delay.lock(), *machine.build_delay.lock()) = Default::default();
    cluster.heal();
}

fn a_slow_follower_does_not_fill_the_log(part: Part) {
    let cluster = Cluster::start(3);
    let [a, b, slow] = cluster.roles();
    slow_down(&cluster, slow, part);
    let rows = cluster.stream("a").during(|| {
        // Two or three pages stay. A log that waited for the slow node would keep most of all that was published.
        eventually("the log is a fraction of the feed", || {
            let is_short =
                |id| Some(cluster.status(id)).is_some_and(|it| 2 * it.log_bytes < it.trades * ROW_BYTES);
            (is_short(a) && is_short(b)).then_some(())
        });
    });
    mend(&cluster, slow);
    cluster.finish(rows);
}

fn a_leader_that_alone_is_slow_gives_way(part: Part) {
    let cluster = Cluster::start(3);
    let [slow, b, c] = cluster.roles();
    let rows = cluster.stream("a").during(|| {
        slow_down(&cluster, slow, part);
        eventually("another node leads", || [b, c].into_iter().find(|id| cluster.status(*id).leading));
        cluster.wait_for_compaction();
    });
    mend(&cluster, slow);
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_slow_link() {
    a_slow_follower_does_not_fill_the_log(Part::Link);
    a_leader_that_alone_is_slow_gives_way(Part::Link);
}

#[test]
#[ignore = "long"]
fn a_slow_disk() {
    a_slow_follower_does_not_fill_the_log(Part::Disk);
    a_leader_that_alone_is_slow_gives_way(Part::Disk);
}

#[test]
#[ignore = "long"]
fn a_slow_processor() {
    a_slow_follower_does_not_fill_the_log(Part::Processor);
    a_leader_that_alone_is_slow_gives_way(Part::Processor);
}

#[test]
fn two_slow_nodes_of_five_do_not_hand_the_lead_to_each_other() {
    let cluster = Cluster::start(5);
    let mut stream = cluster.stream("a");
    let roles = cluster.roles::<5>();
    // Of equally advanced followers, the highest number is chosen.
    let slow = [roles[0], roles[1..].iter().copied().max().unwrap()];
    let slow = if slow[0] < 3 { [4, 3] } else { slow };
    if !slow.contains(&roles[0]) {
        // On a busy machine the followers are not equally advanced, so the lead may first go to another sound node.
        eventually("another leads", || {
            let leader = (0..5).find(|id| cluster.status(*id).leading)?;
            for id in (0..5).filter(|id| !slow.contains(id)) {
                *cluster.machines[&id].build_delay.lock() =
                    Duration::from_millis(if id == leader { 60 } else { 0 });
            }
            slow.contains(&leader).then_some(())
        });
        cluster.wait_until_all_serve();
    }
    let term = cluster.status(0).term;
    slow.iter().for_each(|id| *cluster.machines[id].build_delay.lock() = Duration::from_millis(60));
    let leader = eventually("a sound node leads", || {
        (0..5).map(|id| cluster.status(id)).find(|status| status.leading && !slow.contains(&status.id))
    });
    assert!(leader.term - term <= 2, "it took {} elections", leader.term - term);
    stream.publish(5);
}

/// It sends each follower far more padding than the leader receives, whether or not a trial is offered.
#[test]
#[ignore = "long"]
fn a_publisher_that_feigns_to_be_behind_does_not_send_the_lead_round() {
    let cluster = Cluster::start(3);
    let (file, term) = (cluster.publisher_file(), cluster.status(0).term);
    let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
    let open = Open { stream: String::new(), writer: 0, mode: Mode::Reconnect, first_unseen_row: 1 };
    let greeting = Greeting { is_trial: true, ..Greeting::new(open) };
    let pad = async |id: NodeId| {
        let mut link = caller.call(connect_tcp(&cluster.machines[&id].address).await?, None).await?;
        link.outgoing.send(&greeting).await?;
        link.outgoing.send(&vec![0u8; 100 * PADDING_BYTES]).await?;
        tokio::time::sleep(Duration::from_millis(50)).await;
        std::io::Result::Ok(())
    };
    let elections_after_padding = || {
        (0..3)
            .filter(|id| !cluster.status(*id).leading)
            .for_each(|id| drop(cluster.runtime.block_on(pad(id))));
        cluster.status(0).term - term
    };
    let rows = cluster.stream("a").during(|| {
        eventually("every member has led", || (elections_after_padding() >= 2).then_some(()));
        let began = std::time::Instant::now();
        while began.elapsed() < 3 * QUIET {
            assert_eq!(elections_after_padding(), 2);
        }
    });
    cluster.finish(rows);
}
