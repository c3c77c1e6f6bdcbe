//! Trading needs most of the witnesses that the log names, and nobody else.

use std::time::Duration;

use tickproof_core::{Epoch, PublicKey, RootKey, Signer};
use tickproof_exchange::{RecoverOptions, Topology};
use tickproof_feed::register::{Link, Shown, SignedOffer};

use crate::cluster::{Cluster, eventually, fresh_addresses, topology};
use crate::witnesses::Witness;

impl Cluster {
    pub fn register(&self, witness: usize) -> Shown {
        self.offer(witness, None)
    }

    fn offer(&self, witness: usize, offer: Option<&SignedOffer>) -> Shown {
        let mut link = Link::new(&self.feed_file().feed, &self.witnesses[witness].address);
        self.runtime.block_on(link.call(offer)).unwrap()
    }

    /// What a thief of the first signing key can offer.
    fn false_term(&self, number: u64) -> SignedOffer {
        let (feed, secrets) = (self.feed_file().feed, self.dir.path().join("operator.toml"));
        let secrets: toml::Table = std::fs::read_to_string(secrets).unwrap().parse().unwrap();
        let root = secrets["root_key"].as_str().unwrap();
        let root = std::array::from_fn(|at| u8::from_str_radix(&root[2 * at..][..2], 16).unwrap());
        let key = RootKey::new(&root).delegate(&feed, 1, PublicKey::of(&[7; 32]), Epoch(0), Epoch(1));
        SignedOffer::new(&feed, &Signer::new(&[7; 32], key).unwrap(), (number, 0), None)
    }
}

fn change(cluster: &Cluster, add: Option<&str>, remove: Option<&str>) -> Result<usize, String> {
    let changed = cluster.runtime.block_on(cluster.operator().change_witnesses(add, remove));
    changed.map(|witnesses| witnesses.all().len()).map_err(|error| format!("{error:#}"))
}

#[test]
fn two_witnesses_down_stop_acknowledgements_and_every_member_names_them() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let (mut stream, mut other) = (cluster.stream("a"), cluster.own_relay());
    other.start();
    cluster.witnesses[1].kill();
    stream.publish(5);
    cluster.witnesses[2].kill();
    stream.send(5);
    for id in 0..3 {
        let status = eventually("it shows the stall", || Some(cluster.status(id)).filter(|it| it.is_stalled));
        let is_named = |witness: &Witness| status.waiting.as_ref().unwrap().contains(&witness.address);
        assert!(cluster.witnesses.iter().map(is_named).eq([false, true, true]), "{status:?}");
    }
    stream.assert_unacknowledged();
    cluster.witnesses[1].start();
    stream.ack();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_stalled_leader_does_not_name_the_sound_witness_that_it_is_calling() {
    let mut cluster = Cluster::with_witnesses(1, 3);
    cluster.stream("a").publish(1);
    // Longer than an epoch, so that a call to it is always under way.
    *cluster.witnesses[0].machine.sync_delay.lock() = Duration::from_millis(50);
    cluster.witnesses[1..].iter_mut().for_each(Witness::kill);
    let is_marks = |why: &String| why.contains("until most witnesses have recorded it");
    let why = eventually("it shows the stall", || cluster.status(0).waiting.filter(is_marks));
    assert!(cluster.witnesses.iter().map(|it| why.contains(&it.address)).eq([false, true, true]), "{why}");
}

#[test]
#[ignore = "long"]
fn a_leader_that_hears_no_witness_hands_over_to_the_one_member_that_does() {
    let mut topology = topology(3, 3);
    topology.exchange[..2].iter_mut().for_each(|node| node.feed_listen = Some(fresh_addresses().feed));
    let mut cluster = Cluster::new(&topology);
    (0..2).for_each(|id| cluster.restart(id));
    let is_stalled = |id| Some(cluster.status(id)).filter(|it| it.leading && it.is_stalled);
    let leader = eventually("a deaf member leads", || (0..2).find_map(is_stalled)).id;
    cluster.restart(2);
    eventually("the third has caught up", || cluster.status(2).serving.then_some(()));
    cluster.stream("a").publish(5);
    assert!(cluster.status(2).leading && cluster.status(leader).is_stalled);
}

#[test]
fn no_start_waits_for_a_listed_relay() {
    let relays = (0..3).map(|_| fresh_addresses().address).collect();
    let mut cluster = Cluster::new(&Topology { relays, ..topology(1, 3) });
    cluster.restart(0);
    let mut stream = cluster.stream("a");
    stream.publish(5);
    cluster.kill(&[0]);
    cluster.restart(0);
    stream.publish(5);
    cluster.finish(10);
}

#[test]
fn a_dead_witness_is_replaced_under_load_and_its_successor_counts_after_a_restart() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let (mut stream, mut new) = (cluster.stream("a"), cluster.own_relay());
    cluster.witnesses[2].kill();
    new.start();
    let sent = stream.during(|| {
        for _ in 0..2 {
            assert_eq!(change(&cluster, Some(&new.address), None), Ok(4));
        }
        assert_eq!(change(&cluster, None, Some(&cluster.witnesses[2].address)), Ok(3));
    });
    cluster.wait_for_compaction();
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|id| cluster.restart(id));
    stream.publish(5);
    cluster.witnesses[1].kill();
    stream.publish(5);
    cluster.finish(sent + 10);
}

#[test]
#[ignore = "long"]
fn a_change_that_would_stop_trading_or_drop_the_archive_is_refused() {
    let cluster = Cluster::with_witnesses(1, 3);
    let (absent, [archive, old]) =
        (cluster.own_relay().address.clone(), [0, 1].map(|it| &cluster.witnesses[it].address));
    assert!(change(&cluster, Some(&absent), Some(old)).unwrap_err().contains(&format!("sync from {absent}")));
    assert!(change(&cluster, None, Some(archive)).unwrap_err().contains("must be the archive"));
    assert!(change(&cluster, None, Some("typo:1")).unwrap_err().contains("not one of the witnesses"));
    assert!(cluster.runtime.block_on(cluster.operator().remove_own_relay(old)).is_err());
    cluster.stream("a").publish(5);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_recovery_names_new_witnesses_in_place_of_two_that_are_gone() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    cluster.stream("a").publish(5);
    let mut new = [(); 2].map(|()| cluster.own_relay());
    new.iter_mut().for_each(Witness::start);
    cluster.witnesses[1..].iter_mut().for_each(Witness::kill);
    cluster.wait_until_any_says("witnesses");
    let addresses = |all: &[Witness]| all.iter().map(|it| it.address.clone()).collect();
    let (without, witnesses) = (addresses(&cluster.witnesses[1..]), addresses(&new));
    let (operator, options) =
        (cluster.operator(), RecoverOptions { without, witnesses, ..Default::default() });
    assert!(cluster.runtime.block_on(operator.recover(&options, |_| {})).unwrap().is_some());
    let path = cluster.dir.path().join("publisher.toml");
    std::fs::remove_file(&path).unwrap();
    cluster.runtime.block_on(operator.add_publisher("second", &path)).unwrap();
    cluster.witnesses[0].kill();
    cluster.stream("b").publish(5);
    cluster.finish(10);
}

#[test]
fn a_file_needs_three_witnesses_with_an_archive_unless_the_members_are_on_loopback() {
    let dir = tempfile::tempdir().unwrap();
    let load = |host: &str, relays: &str| {
        let text =
            format!("access = 'open'\n{relays}\n[[exchange]]\naddress = \"{host}:1\"\nfeed = \"{host}:2\"\n");
        std::fs::write(dir.path().join("topology.toml"), text).unwrap();
        Topology::load(&dir.path().join("topology.toml")).is_ok()
    };
    for (relays, far, near) in [
        ("", false, false),
        ("archive = 'none'\nwitnesses = ['a:1', 'b:1', 'c:1']", false, false),
        ("witnesses = ['a:1', 'b:1', 'c:1']", false, true),
        ("archive = 'a:1'\nwitnesses = ['a:1', 'b:1']\nupstreams = ['u:1']", false, true),
        ("archive = 'a:1'\nwitnesses = ['b:1', 'c:1']", true, true),
        ("archive = 'a:1'\nwitnesses = ['a:1', 'b:1', 'c:1']", true, true),
    ] {
        assert_eq!([load("x.example.com", relays), load("127.0.0.1", relays)], [far, near], "{relays}");
    }
}

#[test]
#[ignore = "long"]
fn a_recovery_ends_the_stall_when_one_witness_is_erased_and_another_is_gone() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    cluster.stream("a").publish(5);
    let gone = cluster.witnesses.remove(2).address.clone();
    cluster.witnesses[1].stop();
    cluster.witnesses[1].wipe();
    cluster.witnesses[1].start();
    cluster.wait_until_any_says(&gone);
    cluster.recover_with_a_new_witness(&[&gone]);
    cluster.recovered();
    cluster.stream("b").publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_recovery_outranks_any_term_that_a_thief_of_the_key_has_set() {
    for number in [(1 << 62) - 1, u64::MAX] {
        let mut cluster = Cluster::with_witnesses(3, 3);
        cluster.stream("a").publish(5);
        cluster.offer(1, Some(&cluster.false_term(number)));
        cluster.wait_until_any_says("`tickproof recover`");
        cluster.recover(&[]);
        cluster.recovered();
        cluster.stream("b").publish(5);
        let [leader, _, dead] = cluster.roles();
        cluster.kill(&[leader, dead]);
        cluster.restart(leader);
        cluster.finish(10);
    }
}

#[test]
fn a_retired_key_sets_nothing_at_a_new_witness() {
    let mut cluster = Cluster::with_witnesses(1, 3);
    let serial = cluster.runtime.block_on(cluster.operator().rotate_key(Duration::from_secs(1000))).unwrap();
    cluster.operator().retire_keys_below(serial).unwrap();
    let mut new = cluster.own_relay();
    new.start();
    new.wait_until_ready();
    let address = cluster.witnesses.push_mut(new).address.clone();
    cluster.offer(3, Some(&cluster.false_term(u64::MAX)));
    assert_eq!(change(&cluster, Some(&address), None), Ok(4));
    cluster.stream("a").publish(5);
    cluster.finish(5);
}
