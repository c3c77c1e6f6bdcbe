//! A disk is lost during or after a member's replacement.

use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tickproof_core::Nonce;
use tickproof_exchange::{NodeId, Topology};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tickproof_publisher::link::{Link, connect_tcp};
use tickproof_publisher::tls::{Caller, Identity};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, QUIET, eventually, fresh_addresses, topology};
use crate::machine::{Disk, names};

/// Cuts `id` off from all as it logs a membership with `with` and no `without`, which it then cannot confirm.
fn cut_at_membership(cluster: &Cluster, id: NodeId, with: NodeId, without: Option<NodeId>) -> Receiver<()> {
    let address = |id| cluster.machines[&id].address.clone();
    let (own, with, without) = (address(id), address(with), without.map(address));
    let others: Vec<_> = cluster.machines.keys().copied().map(address).collect();
    let (network, (done, was_cut)) = (cluster.network.clone(), channel());
    let mut done = Some(done);
    *cluster.machines[&id].on_write.lock() = Some(Box::new(move |bytes| {
        let names = |address: &String| names(bytes, address);
        if let Some(done) = done.take_if(|_| names(&with) && !without.as_ref().is_some_and(names)) {
            let mut network = network.lock();
            for other in &others {
                network.cut(&own, other);
                network.cut(other, &own);
            }
            done.send(()).ok();
        }
    }));
    was_cut
}

/// The leader is being replaced. By the newest membership it is no voter, and yet it goes on leading and counts
/// what a voter has since forgotten.
#[test]
#[ignore = "long"]
fn a_replaced_leader_that_can_commit_on_a_forgotten_copy_signs_nothing_beside_a_start_from_cold() {
    let mut cluster = Cluster::start(3);
    let (mut operator, mut stream, new) = (cluster.operator(), cluster.stream("a"), 3);
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(new);
    let rows = stream.during(|| {
        let [old, forgetful, late, _] = cluster.roles();
        // No stall may unseat `old`. Until the cuts nobody campaigns, and after them nobody has a voter to ask.
        for id in [forgetful, late] {
            *cluster.machines[&id].muzzle.lock() = Some(Box::new(|| true));
        }
        // `late` hears no more than that there is a learner. `new` learns that `old` has left, and no more.
        let cuts =
            [cut_at_membership(&cluster, late, new, None), cut_at_membership(&cluster, new, new, Some(old))];
        let replacing = cluster.runtime.spawn(async move { operator.replace_member(old, new).await });
        cuts.iter().for_each(|cut| cut.recv_timeout(PATIENCE).unwrap());
        replacing.abort();
        cluster.machines.values().for_each(|machine| *machine.muzzle.lock() = None);

        // Only `forgetful` confirms the removal, and then loses it.
        thread::sleep(QUIET);
        let up_to_the_removal = fs::read(cluster.data_dir(new).join("raft/log-0000000000")).unwrap();
        cluster.kill(&[forgetful]);
        cluster.wipe(forgetful);
        cluster.join_only(&[[forgetful, late], [forgetful, new]]);
        cluster.restart(forgetful);
        // It has time to ask every voter twice. If that satisfies it, `late` must not hear of the election that follows.
        let (asking, mut reason) = (Instant::now(), String::new());
        while asking.elapsed() < 2 * QUIET && !reason.starts_with("catching up") {
            thread::sleep(Duration::from_millis(1));
            reason = cluster.status(forgetful).waiting.unwrap_or_default();
        }

        // With `late` they are on two of the three voters, as far as `old` knows. The other two may elect nobody below the fence.
        let committed = cluster.status(old).trades;
        cluster.join_only(&[[old, late], [forgetful, new]]);
        eventually("`late` catches up", || (!cluster.status(late).members.contains_key(&old)).then_some(()));
        thread::sleep(QUIET);
        // Rows that reached `new` together with the removal are committed only now.
        let trades = cluster.status(old).trades;
        assert!(
            trades == committed || names(&up_to_the_removal, &format!("a/{trades}")),
            "it took trades after its removal"
        );
        thread::sleep(QUIET);
        cluster.judge.lock().check();
        let is_fenced = cluster.status(forgetful).term > 1024;
        assert!(is_fenced || reason.starts_with(&format!("no answer from exchange-{old},")), "{reason}");

        cluster.heal();
        cluster.runtime.block_on(cluster.operator().replace_member(old, new)).unwrap();
        cluster.stop(old);
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_replacement_goes_on_under_the_next_leader() {
    let mut cluster = Cluster::start(3);
    let (mut operator, mut stream, new) = (cluster.operator(), cluster.stream("a"), 3);
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(new);
    let [leader, old, other, _] = cluster.roles();
    cluster.join_only(&[]);
    cluster.wait_for_reason(leader, "no majority");
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(old, new).await });
    thread::sleep(QUIET);
    cluster.join_only(&[[old, other]]);
    eventually("another node leads", || [old, other].into_iter().find(|id| cluster.status(*id).leading));
    cluster.heal();
    cluster.runtime.block_on(replacing).unwrap().unwrap();
    cluster.stop(old);
    stream.publish(5);
    assert!(cluster.status(new).members.keys().eq([leader.min(other), leader.max(other), new].iter()));
    cluster.finish(5);
}

/// Node 0 has outlived the two others in its `node.toml`.
#[test]
#[ignore = "long"]
fn a_wiped_member_finds_the_successors_of_all_that_it_was_configured_with() {
    let mut cluster = Cluster::start(3);
    let (mut operator, mut stream) = (cluster.operator(), cluster.stream("a"));
    stream.publish(5);
    for (old, new) in [(1, 3), (2, 4)] {
        cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(new);
        cluster.runtime.block_on(operator.replace_member(old, new)).unwrap();
        cluster.stop(old);
    }
    let wipe = |cluster: &mut Cluster| {
        cluster.kill(&[0]);
        cluster.wipe(0);
        cluster.restart(0);
    };
    wipe(&mut cluster);
    cluster.wait_until_all_serve();
    eventually("it has the history", || (cluster.status(0).missing_files == 0).then_some(()));

    // The replaced members come back with their old logs. They are no ground for a floor.
    cluster.isolate(&[4]);
    stream.publish(5);
    cluster.kill(&[3]);
    wipe(&mut cluster);
    [1, 2].into_iter().for_each(|id| cluster.restart(id));
    cluster.heal();
    cluster.wait_for_reason(0, "no answer from exchange-3");
    cluster.assert_halted();
    [1, 2].into_iter().for_each(|id| cluster.stop(id));
    cluster.restart(3);
    assert_eq!(stream.publish(5).first_seq, 11);
    cluster.finish(15);
}

#[test]
fn a_member_cannot_take_the_place_of_another() {
    let cluster = Cluster::start(3);
    let replaced = cluster.runtime.block_on(cluster.operator().replace_member(1, 2));
    assert!(replaced.unwrap_err().to_string().contains("would change the number of members"));
    assert_eq!(cluster.status(0).members.len(), 3);
}

/// Calls member `to` with the certificate of node `from`.
pub async fn call_as(cluster: &Cluster, from: NodeId, to: NodeId) -> Link {
    let file = fs::read_to_string(cluster.dir.path().join(format!("exchange-{from}/node.toml"))).unwrap();
    let credentials = file.parse::<toml::Table>().unwrap()["tls"].clone().try_into().unwrap();
    let caller = Caller::new(&credentials, Identity::Node(from)).unwrap();
    caller.call(connect_tcp(&cluster.machines[&to].address).await.unwrap(), None).await.unwrap()
}

/// Sends so many nonce roots, as only a member may, and gives the answer.
pub async fn send_roots(mut link: Link, roots: usize) -> Option<Result<(), String>> {
    /// The number of the service whose requests are lists of nonce roots.
    const NONCE_ROOTS: u8 = 3;
    link.outgoing.send(&NONCE_ROOTS).await.ok()?;
    link.outgoing.send(&vec![Nonce::default(); roots]).await.ok()?;
    link.incoming.receive().await.ok()
}

/// Its certificate still passes the handshake, and its machine may have been broken into.
#[test]
#[ignore = "long"]
fn a_replaced_member_has_a_publishers_limits() {
    let mut cluster = Cluster::start(1);
    let mut operator = cluster.operator();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    cluster.runtime.block_on(operator.replace_member(0, 1)).unwrap();
    cluster.stop(0);
    let call = || call_as(&cluster, 0, 1);
    let answer_to = async |roots| send_roots(call().await, roots).await;
    cluster.runtime.block_on(async {
        assert_eq!(answer_to(1).await, Some(Err("exchange-0 has been replaced".into())));
        assert_eq!(answer_to(1 << 15).await, None, "it read a message of 2 MiB");

        let mut links = Vec::<Link>::new();
        for _ in 0..200 {
            links.push(call().await);
        }
        let is_open =
            async |link: &mut Link, limit| timeout(limit, link.incoming.receive::<()>()).await.is_err();
        assert!(!is_open(&mut links[199], PATIENCE / 2).await, "it kept 200 connections");
        assert!(is_open(&mut links[0], QUIET).await);
    });
    cluster.finish(0);
}

/// The new node's denial is not that of the member, which may have the only copy.
#[test]
#[ignore = "long"]
fn a_backup_does_not_take_a_new_node_for_the_member_whose_address_it_has() {
    let mut cluster = Cluster::start_alone(3);
    let trades = FileId { kind: Kind::Trades, page: cluster.stream("a").publish(5).epoch / PAGE_EPOCHS };
    cluster.wait_for_compaction();
    let ([a, b, old], mut operator, new) = (cluster.roles(), cluster.operator(), 3);
    cluster.kill(&[old]);
    cluster.damage(&[a, b], trades);
    cluster.runtime.block_on(operator.prepare_member(&cluster.node_file(old).addresses)).unwrap();
    cluster.restart(new);
    cluster.runtime.spawn(async move { operator.replace_member(old, new).await });
    cluster.wait_until_all_serve();
    let backup = cluster.runtime.block_on(cluster.operator().backup(&cluster.dir.path().join("backup")));
    let copied = backup.unwrap();
    assert_eq!((copied.gap.len(), copied.missing.len()), (0, 1));
}

/// Long epochs make the old member's reports rarer, and one of those ends the new node's doubt.
#[test]
#[ignore = "long"]
fn the_only_member_is_replaced_while_a_listed_relay_is_down() {
    let relays = vec![fresh_addresses().address];
    let mut cluster = Cluster::new(&Topology { epoch_ms: 1000, relays, ..topology(1, 1) });
    let relay = crate::relay::Relay::start(&cluster, 0);
    relay.listen();
    cluster.restart(0);
    cluster.stream("before").publish(5);
    drop(relay);
    let mut operator = cluster.operator();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    // It would go on to wait for the page's end.
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(0, 1).await });
    eventually("it has taken over", || cluster.status(1).voters.into_iter().eq([1]).then_some(()));
    replacing.abort();
    cluster.kill(&[0]);
    cluster.finish(5);
}

/// An exchange of one member with five trades, and the task that replaces that member by node 1.
fn replacing_the_only_member() -> (Cluster, JoinHandle<anyhow::Result<()>>) {
    let mut cluster = Cluster::start(1);
    cluster.stream("before").publish(5);
    let mut operator = cluster.operator();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(0, 1).await });
    (cluster, replacing)
}

/// The new node's floor takes in whatever the old one has written, and the old one can no longer pass it on.
#[test]
#[ignore = "long"]
fn the_only_members_successor_restarts_as_it_takes_over() {
    let (mut cluster, _replacing) = replacing_the_only_member();
    // Several epochs end while it stores the old member's removal. It is killed before it campaigns.
    *cluster.machines[&1].sync_delay.lock() = Duration::from_millis(80);
    eventually("it is the only voter", || cluster.status(1).voters.into_iter().eq([1]).then_some(()));
    thread::sleep(Duration::from_millis(220));
    cluster.kill(&[1]);
    thread::sleep(QUIET / 3);
    cluster.restart(1);
    cluster.stream("after").publish(5);
    cluster.stop(0);
    cluster.finish(10);
}

/// The member's floor takes in whatever the new node has stored, and that one cannot lead yet.
#[test]
#[ignore = "long"]
fn the_only_member_loses_unsynced_entries_while_its_successor_catches_up() {
    let (mut cluster, replacing) = replacing_the_only_member();
    eventually("it is admitted", || cluster.status(0).members.contains_key(&1).then_some(()));
    replacing.abort();
    cluster.wait_until_all_serve();
    *cluster.machines[&0].disk.lock() = Disk::Hangs;
    thread::sleep(QUIET / 3);
    cluster.kill(&[0]);
    cluster.restart(0);
    cluster.stream("after").publish(5);
    cluster.runtime.block_on(cluster.operator().replace_member(0, 1)).unwrap();
    cluster.stop(0);
    cluster.finish(10);
}
