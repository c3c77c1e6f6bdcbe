//! Nothing is signed until most witnesses have recorded it, whatever the members or one witness forget.

use std::fs;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tickproof_core::{Digest, Epoch, Feed, FeedFile, PublicKey, RootKey, Signer};
use tickproof_disk::copy_folder;
use tickproof_exchange::{NodeStatus, Operator};
use tickproof_feed::register::{Change, Link, Shown, SignedOffer};
use tickproof_feed::{Config, Credentials, Follower, Holder};
use tickproof_lab::cluster::{Node, Ports, Spec};

use super::{publish, roll_back};
use crate::support::{MEMBERS, Network, Run, Scene, wait_until};

const WITNESSES: [Node; 3] = [Node::Witness(0), Node::Witness(1), Node::Witness(2)];

/// How long something that must not happen is given.
const QUIET: Duration = Duration::from_secs(2);

fn three_witnesses(spec: &mut Spec) {
    (spec.relays, spec.witnesses) = (1, 3);
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

fn statuses(network: &Network) -> Vec<NodeStatus> {
    let operator = Operator::load(network.dir().join("operator.toml")).unwrap();
    block_on(operator.status()).into_iter().filter_map(|(_, status)| status.ok()).collect()
}

/// The first epoch that no member has signed.
fn next_epoch(network: &Network) -> u64 {
    statuses(network).iter().map(|status| status.next_epoch).max().unwrap()
}

#[track_caller]
fn wait_until_a_member_says(network: &Network, part: &str) {
    let says = |status: &NodeStatus| status.waiting.as_ref().is_some_and(|why| why.contains(part));
    wait_until(&format!("a member says {part:?}"), || statuses(network).iter().any(says));
}

#[track_caller]
fn assert_signs_nothing(network: &Network) {
    let before = next_epoch(network);
    thread::sleep(QUIET);
    assert_eq!(next_epoch(network), before, "epochs were signed");
}

/// Publishes one more, and requires that a new subscriber then proves exactly `trades`.
#[track_caller]
fn assert_goes_on_with(network: &Network, trades: u64) {
    publish(network, "last", 1);
    let mut watch =
        network.run(&["watch", "--feed", "feed.toml", "--json", "SELECT count FROM trades WINDOW 1h"]);
    watch.wait_for_event("it has every trade", |event| event["rows"][0]["count"] == trades + 1);
    assert_eq!(statuses(network).iter().map(|status| status.trades).max(), Some(trades + 1));
}

fn register(network: &Network, witness: Node) -> Shown {
    let (mut link, mut shown) = (Link::new(&network.feed_file().feed, &network.node(witness).address), None);
    wait_until("the witness shows its register", || {
        shown = block_on(link.call(None)).ok();
        shown.is_some()
    });
    shown.unwrap()
}

/// Waits until the witness has taken so many marks that its own seat must be among them.
fn wait_until_it_counts(network: &Network, witness: Node) {
    for _ in 0..5 {
        let before = register(network, witness).mark;
        wait_until("the witness takes a mark", || register(network, witness).mark != before);
    }
}

fn signer(feed: &Feed, root: &RootKey) -> Signer {
    Signer::new(&[7; 32], root.delegate(feed, 1, PublicKey::of(&[7; 32]), Epoch(0), Epoch(1 << 30))).unwrap()
}

fn root_key(network: &Network) -> RootKey {
    Operator::load(network.dir().join("operator.toml")).unwrap().root_key()
}

/// An address that leads to whichever machine the test chooses.
struct Switch(Arc<Mutex<String>>);

impl Switch {
    fn new(address: &str, to: &str) -> Self {
        let (listener, to) = (TcpListener::bind(address).unwrap(), Arc::new(Mutex::new(to.to_owned())));
        let target = to.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&*target.lock().unwrap()) else { continue };
                let [near, far] = [near, far].map(Arc::new);
                for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                    to.set_nodelay(true).ok();
                    thread::spawn(move || (io::copy(&mut &*from, &mut &*to), to.shutdown(Shutdown::Both)));
                }
            }
        });
        Self(to)
    }

    /// Gives the machine that it has led to.
    fn turn(&self, to: &str) -> String {
        std::mem::replace(&mut self.0.lock().unwrap(), to.into())
    }
}

/// Members whose memory is kept in their paused processes, while others go on from their disks at their addresses.
struct Images {
    network: Network,
    /// Each with the address that the paused member binds.
    switches: Vec<(Switch, String)>,
    successors: Vec<Run>,
    _ports: Ports,
}

impl Images {
    /// After one trade.
    fn take(members: usize) -> Self {
        let (mut ports, mut switches) = (Ports::new(None), Vec::new());
        let change = |spec: &mut Spec| (spec.exchange, ()) = (members, three_witnesses(spec));
        let network = Network::with_topology(change, |topology| {
            for node in &mut topology.exchange {
                for (address, bound) in
                    [(&node.address, &mut node.listen), (&node.feed, &mut node.feed_listen)]
                {
                    let bound = bound.insert(ports.take().unwrap());
                    switches.push((Switch::new(address, bound), bound.clone()));
                }
            }
        });
        publish(&network, "before", 1);
        MEMBERS[..members].iter().for_each(|member| network.pause(*member).unwrap());
        let mut start = |(id, switches): (usize, &[(Switch, String)])| {
            let [from, to] = ["exchange", "later"].map(|name| network.dir().join(format!("{name}-{id}")));
            copy_folder(&from, &to).unwrap();
            fs::write(to.join("data/raft/birth"), "").unwrap();
            let mut config = fs::read_to_string(to.join("node.toml")).unwrap();
            for (switch, bound) in switches {
                let other = ports.take().unwrap();
                config = config.replace(&format!("\"{bound}\""), &format!("\"{other}\""));
                switch.turn(&other);
            }
            let lines = config.lines().filter(|line| !line.starts_with("metrics"));
            fs::write(to.join("node.toml"), Vec::from_iter(lines).join("\n")).unwrap();
            network.run(&["exchange", "--config", &format!("later-{id}/node.toml")])
        };
        let successors = switches.chunks(2).enumerate().map(&mut start).collect();
        Self { network, switches, successors, _ports: ports }
    }

    /// Freezes the others, and wakes the members as they were. Gives the addresses that the others bind.
    fn go_back(&self) -> Vec<String> {
        self.successors.iter().for_each(|it| it.signal(Signal::STOP));
        let others = self.switches.iter().map(|(switch, bound)| switch.turn(bound)).collect();
        MEMBERS[..self.successors.len()].iter().for_each(|member| self.network.resume(*member).unwrap());
        others
    }
}

#[test]
#[ignore = "long"]
fn members_that_go_back_with_their_memory_sign_nothing_anew_although_a_witness_is_erased() {
    let mut images = Images::take(3);
    publish(&images.network, "since", 2);
    let signed = next_epoch(&images.network);
    images.successors.iter().for_each(|it| it.signal(Signal::KILL));
    images.network.erase(WITNESSES[1]);
    images.go_back();
    images.successors.clear();
    let network = &images.network;
    // They find out from the registers, or from the witnesses' heads if they have lost touch with each other on waking.
    wait_until_a_member_says(network, "`tickproof recover`");
    assert_signs_nothing(network);
    assert!(next_epoch(network) < signed);
    network.recover(&[]);
    assert_goes_on_with(network, 3);
}

#[test]
#[ignore = "long"]
fn members_that_outlive_a_recovery_sign_and_acknowledge_nothing() {
    let images = Images::take(1);
    let network = &images.network;
    publish(network, "since", 2);
    let (file, outlived) =
        (fs::read_to_string(network.dir().join("publisher.toml")).unwrap(), images.go_back());
    network.recover(&[]);

    let address = network.node(MEMBERS[0]).address;
    fs::write(network.dir().join("old.toml"), file.replace(&address, &outlived[0])).unwrap();
    images.successors[0].signal(Signal::CONT);
    wait_until("it notices", || {
        images.successors[0].stderr().contains("a recovery has ended this log's timeline")
    });
    let newest =
        || block_on(tickproof_feed::inspect(&network.feed_file().feed, &outlived[1])).unwrap().newest;
    let (before, mut late) =
        (newest(), network.run(&["publish", "--to=old.toml", "--stream=late", "trades.csv"]));
    thread::sleep(QUIET);
    assert!(newest() == before && (late.is_running() || late.exit_code() != Some(0)));
    assert_goes_on_with(network, 3);
}

/// This is what a leader finds that is restored with its memory before any election.
#[test]
fn a_leader_stops_at_a_mark_of_its_own_term_that_is_not_of_its_log() {
    let network = Network::with(three_witnesses);
    publish(&network, "before", 1);
    let feed = network.feed_file().feed;
    let signer = signer(&feed, &root_key(&network));
    wait_until("the witness takes another history's mark", || {
        let Some(held) = register(&network, WITNESSES[0]).mark else { return false };
        let change = Change { index: held.index + 1000, hash: Digest::default(), replaces: Some(held) };
        let offer = SignedOffer::new(&feed, &signer, (held.term.number, held.term.leader), Some(change));
        let mut link = Link::new(&feed, &network.node(WITNESSES[0]).address);
        block_on(link.call(Some(&offer))).unwrap().mark == offer.as_ref().mark()
    });
    wait_until_a_member_says(&network, "rolled back");
    assert_signs_nothing(&network);
    network.recover(&[]);
    assert_goes_on_with(&network, 1);
}

#[test]
fn without_two_witnesses_nothing_is_signed_and_no_order_confirmed_until_one_returns() {
    let network = Network::with(three_witnesses);
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    network.pause(WITNESSES[1]).unwrap();
    scene.wait_until_live();
    network.kill(WITNESSES[2]).unwrap();
    scene.watch.wait_for_event("a query is stale", |event| event["event"] == "stale");
    assert_signs_nothing(&network);
    assert_ne!(network.operate(&["publishers", "add", "late", "--out", "late.toml"]).exit_code(), Some(0));
    network.restart(WITNESSES[2]).unwrap();
    scene.wait_until_live();
    scene.finish();
}

#[test]
#[ignore = "long"]
fn witnesses_that_are_erased_in_turn_each_count_again_and_two_at_once_need_a_recovery() {
    let network = Network::with(three_witnesses);
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    for witness in WITNESSES {
        network.erase(witness);
        wait_until_it_counts(&network, witness);
        scene.wait_until_live();
    }
    scene.finish();
    let trades = statuses(&network).iter().map(|status| status.trades).max().unwrap();
    network.kill_together(&WITNESSES[1..]).unwrap();
    WITNESSES[1..].iter().for_each(|witness| network.erase(*witness));
    wait_until_a_member_says(&network, "are lost");
    assert_signs_nothing(&network);
    network.recover(&[]);
    assert_goes_on_with(&network, trades);
}

#[test]
#[ignore = "long"]
fn the_leader_and_a_witness_that_are_rolled_back_together_lose_nothing() {
    let network = Network::with(three_witnesses);
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    let nodes = [network.leader().unwrap(), WITNESSES[1]];
    for change in [|data: &_, image: &_| copy_folder(data, image).unwrap(), roll_back] {
        network.kill_together(&nodes).unwrap();
        for node in nodes {
            let data = network.node(node).data_dir;
            change(&data, &data.with_file_name("image"));
            network.restart(node).unwrap();
        }
        network.wait_ready().unwrap();
        scene.wait_until_live();
    }
    network.kill(WITNESSES[2]).unwrap();
    scene.wait_until_live();
    scene.finish();
}

/// A folder whose register has a mark of no log, with this ballot and under the first key of this root.
fn forged_register(network: &Network, root: &RootKey, ballot: (u64, u64)) -> tempfile::TempDir {
    let (feed, listener, dir) = (
        Feed { root_key: root.public(), ..network.feed_file().feed },
        TcpListener::bind("127.0.0.1:0").unwrap(),
        tempfile::tempdir().unwrap(),
    );
    let address = listener.local_addr().unwrap().to_string();
    let credentials = Some(Credentials::issue(&feed, root, &address, Holder::Operator, 1));
    let config = Config::new(FeedFile::new(feed, vec![address.clone()], Vec::new()), dir.path());
    let forger = Follower::start(Config { credentials, ..config }, |_| {}).unwrap();
    forger.listen(listener).unwrap();
    let change = Change { index: 1 << 40, hash: Digest::default(), replaces: None };
    let offer = SignedOffer::new(&feed, &signer(&feed, root), ballot, Some(change));
    block_on(Link::new(&feed, &address).call(Some(&offer))).unwrap();
    dir
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "it has stopped the feed")]
fn known_issue_a_witness_that_lies_with_a_retired_key_stops_nothing() {
    let network = Network::with(three_witnesses);
    network.operate(&["keys", "rotate"]).succeeds();
    let term = register(&network, WITNESSES[0]).term.unwrap();
    let dir = forged_register(&network, &root_key(&network), (term.number, term.leader));
    network.kill(WITNESSES[1]).unwrap();
    fs::copy(dir.path().join("register"), network.node(WITNESSES[1]).data_dir.join("register")).unwrap();
    network.restart(WITNESSES[1]).unwrap();
    register(&network, WITNESSES[1]);
    let (later, mut has_stopped) = (next_epoch(&network) + 100, false);
    wait_until("the feed goes on or stops", || {
        let says = |it: &NodeStatus| it.waiting.as_ref().is_some_and(|why| why.contains("rolled back"));
        has_stopped = statuses(&network).iter().any(says);
        has_stopped || next_epoch(&network) > later
    });
    assert!(!has_stopped, "it has stopped the feed");
}

#[test]
#[ignore = "long"]
fn a_witness_that_shows_a_forged_mark_stops_nothing_and_counts_for_nothing() {
    let network = Network::with(three_witnesses);
    let dir = forged_register(&network, &RootKey::new(&[9; 32]), (1 << 40, 0));
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    network.kill(WITNESSES[1]).unwrap();
    fs::copy(dir.path().join("register"), network.node(WITNESSES[1]).data_dir.join("register")).unwrap();
    let leader = network.leader().unwrap();
    network.restart(WITNESSES[1]).and_then(|()| network.kill(leader)).unwrap();
    scene.wait_until_live();
    network.pause(WITNESSES[2]).unwrap();
    wait_until_a_member_says(&network, "forged");
    assert_signs_nothing(&network);
    network.resume(WITNESSES[2]).unwrap();
    scene.wait_until_live();
    scene.finish();
}
