//! Exchange nodes that are far, slow, cut off or damaged, while `publish` and `watch` run.

mod limits;
mod lines;

use std::fs;
use std::path::PathBuf;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tickproof_exchange::{NodeStatus, Operator};
use tickproof_feed::offer_relays;
use tickproof_lab::cluster::{Node, Ports};
use tickproof_protocol::RelayList;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use self::lines::Lines;
use crate::support::{Ledger, Network, Scene, preload, wait_until};

/// A network whose exchange nodes each have a `machine` and are joined by `lines`.
struct Members {
    network: Network,
    lines: Lines,
    runtime: Runtime,
    faults: TempDir,
    _ports: Ports,
}

impl Members {
    fn start(nodes: usize, epoch_ms: u64, round_trip: Duration) -> Self {
        let (faults, mut ports, lines) = (tempfile::tempdir().unwrap(), Ports::new(None), Lines::default());
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        lines.lock().round_trip = round_trip;
        let library = preload(faults.path(), "machine", include_str!("machine.rs"));
        let launcher = |node: usize| {
            let folder = faults.path().join(node.to_string());
            fs::create_dir(&folder).unwrap();
            vec![
                "env".into(),
                format!("LD_PRELOAD={}", library.display()),
                format!("MACHINE_ADDRESS={}", lines::host(node)),
                format!("MACHINE_FAULTS={}", folder.display()),
            ]
        };
        let network = Network::with_topology(
            |spec| {
                (spec.exchange, spec.relays, spec.epoch_ms) = (nodes, 1, epoch_ms);
                spec.exchange_launchers = (0..nodes).map(launcher).collect();
            },
            |topology| {
                for (node, addresses) in topology.exchange.iter_mut().enumerate() {
                    let listener = runtime.block_on(TcpListener::bind(&addresses.address)).unwrap();
                    let listen = addresses.listen.insert(ports.take().unwrap()).clone();
                    runtime.spawn(lines::carry(lines.clone(), listener, node, listen));
                }
            },
        );
        Self { network, lines, runtime, faults, _ports: ports }
    }

    fn scene(&self) -> Scene {
        let mut scene = Scene::start(self.network.dir(), || self.network.watch(&[0], &[]));
        scene.wait_until_live();
        scene
    }

    /// The leader, and then the others.
    fn roles<const N: usize>(&self) -> [usize; N] {
        let Node::Exchange(leader) = self.network.leader().unwrap() else { unreachable!() };
        std::array::from_fn(|place| (leader + place) % N)
    }

    fn statuses(&self) -> Vec<NodeStatus> {
        let operator = Operator::load(self.network.dir().join("operator.toml")).unwrap();
        self.runtime.block_on(operator.status()).into_iter().filter_map(|(_, status)| status.ok()).collect()
    }

    fn fault(&self, node: usize, name: &str) -> PathBuf {
        self.faults.path().join(node.to_string()).join(name)
    }

    /// Keeps one part of a node slow until `done` is true of the other nodes.
    fn slow_until(&self, node: usize, part: Part, what: &str, done: impl Fn(&[NodeStatus]) -> bool + Sync) {
        match part {
            Part::Link => self.lines.lock().narrow = Some(node),
            Part::Disk => fs::write(self.fault(node, "slow-disk"), "").unwrap(),
            Part::Processor => {}
        }
        let others = || Vec::from_iter(self.statuses().into_iter().filter(|it| it.id != node as u64));
        thread::scope(|scope| {
            let waiting = scope.spawn(|| wait_until(what, || done(&others())));
            while part == Part::Processor && !waiting.is_finished() {
                self.network.pause(Node::Exchange(node)).unwrap();
                sleep(Duration::from_millis(48));
                self.network.resume(Node::Exchange(node)).unwrap();
                sleep(Duration::from_millis(2));
            }
        });
        self.lines.lock().narrow = None;
        fs::remove_file(self.fault(node, "slow-disk")).ok();
        wait_until("all work again", || {
            self.statuses().iter().filter(|it| it.waiting.is_none()).count() == 3
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Link,
    Disk,
    Processor,
}

/// The first wait may be met by what was already on its way.
fn goes_on(scene: &mut Scene) {
    scene.wait_until_live();
    scene.wait_until_live();
}

#[test]
#[ignore = "long"]
fn a_connected_majority_goes_on_although_one_of_it_still_hears_the_old_leader() {
    let members = Members::start(5, 100, Duration::ZERO);
    let mut scene = members.scene();
    let [leader, dead, _between, d, e] = members.roles();
    members.network.kill(Node::Exchange(dead)).unwrap();
    // A leader to whom a majority has lately said that it keeps up would give way for its slow link.
    members.lines.lock().cut = [[leader, d]].into();
    sleep(Duration::from_secs(3));
    members.lines.lock().cut.insert([leader, e]);
    goes_on(&mut scene);
    assert!(members.network.leader().unwrap() != Node::Exchange(leader));
    scene.finish();
}

#[test]
#[ignore = "long"]
fn members_and_publishers_that_are_far_apart_work_and_fail_over() {
    let members = Members::start(3, 100, Duration::from_millis(120));
    let mut scene = members.scene();
    let [leader, _, _] = members.roles();
    members.network.kill(Node::Exchange(leader)).unwrap();
    goes_on(&mut scene);
    scene.finish();
}

#[test]
#[ignore = "long"]
fn a_node_restarts_cleanly_while_another_is_dead() {
    let members = Members::start(3, 100, Duration::ZERO);
    let (network, mut scene) = (&members.network, members.scene());
    let [leader, dead, follower] = members.roles();
    network.kill(Node::Exchange(dead)).unwrap();
    for node in [follower, leader].map(Node::Exchange) {
        kill_process(Pid::from_raw(network.node(node).pid as i32).unwrap(), Signal::TERM).unwrap();
        wait_until("the node stops", || !network.exited().is_empty());
        assert!(network.exited()[0].1.success());
        network.restart(node).unwrap();
        goes_on(&mut scene);
    }
    scene.finish();
}

#[test]
#[ignore = "long"]
fn a_log_that_cannot_be_read_is_repaired_from_the_others() {
    let members = Members::start(3, 100, Duration::ZERO);
    let (network, mut scene) = (&members.network, members.scene());
    network.kill(Node::Exchange(0)).unwrap();
    let log = network.node(Node::Exchange(0)).data_dir.join("raft/log-0000000000");
    fs::hard_link(log, members.fault(0, "unreadable")).unwrap();
    network.restart(Node::Exchange(0)).and_then(|()| network.wait_ready()).unwrap();
    assert!(network.log(Node::Exchange(0)).contains("part of the log is lost"));
    network.kill(Node::Exchange(1)).unwrap();
    goes_on(&mut scene);
    scene.finish();
}

#[test]
fn no_trade_is_acknowledged_before_its_head_has_left_for_the_relays() {
    let members = Members::start(1, 20, Duration::ZERO);
    let (ledger, starved) = (Ledger::new(members.network.dir(), 1), members.fault(0, "starved-feed"));
    let wait_for_epochs = || {
        let first = members.statuses()[0].next_epoch;
        wait_until("epochs are signed", || members.statuses()[0].next_epoch > first + 30);
    };
    fs::write(&starved, "").unwrap();
    wait_for_epochs();
    let publish = ledger.publish(&["trades.csv"]);
    wait_until("the trade is committed", || members.statuses()[0].trades == 1);
    wait_for_epochs();
    let early = ledger.acks();
    fs::remove_file(starved).unwrap();
    publish.succeeds();
    assert_eq!((early.len(), ledger.acks().len()), (0, 1));
}

#[test]
#[ignore = "long"]
fn silent_name_servers_do_not_stop_the_feed() {
    /// As many as Tokio has threads for blocking work.
    const NAMES: usize = 512;
    let members = Members::start(1, 20, Duration::ZERO);
    let operator = Operator::load(members.network.dir().join("operator.toml")).unwrap();
    let names = (0..NAMES).map(|number| format!("relay-{number}.invalid:7100"));
    let names = names.chain([members.network.relay(0)]).collect();
    let list = RelayList::sign(operator.feed(), &operator.root_key(), 1, names);
    members.runtime.block_on(offer_relays(operator.feed(), &operator.members()[&0].feed, &list)).unwrap();
    let threads = format!("/proc/{}/task", members.network.node(Node::Exchange(0)).pid);
    wait_until("the node looks them up", || fs::read_dir(&threads).unwrap().count() > NAMES);
    members.network.pass_pages(2);
    Ledger::new(members.network.dir(), 1).publish(&["trades.csv"]).succeeds();
}

/// Fewer than a row of the [`Ledger`] takes in the log.
const ROW_BYTES: u64 = 16;

fn a_slow_node_costs_no_more_than_a_dead_one(part: Part) {
    let members = Members::start(3, 20, Duration::ZERO);
    let ledger = Ledger::new(members.network.dir(), 400_000);
    let publish = ledger.publish(&["--rate", "4000", "--stream", "day", "trades.csv"]);
    let mut watch = members.network.watch(&[0], &[]);

    // Two or three pages stay. A log that waited for the slow node would keep most of all that was published.
    let [_, _, follower] = members.roles();
    members.slow_until(follower, part, "the others' logs are a fraction of the feed", |others| {
        others.iter().filter(|it| it.trades > 10_000 && it.log_bytes < it.trades * ROW_BYTES).count() == 2
    });
    let [leader, _, _] = members.roles();
    members.slow_until(leader, part, "another node takes trades", |others| {
        others.iter().any(|it| it.leading && it.waiting.is_none())
    });

    ledger.wait_for_more();
    publish.killed();
    let rows = members.statuses().iter().map(|it| it.trades as usize).max().unwrap() + 20_000;
    fs::write(members.network.dir().join("trades.csv"), ledger.csv(rows)).unwrap();
    ledger.publish(&["--resume", "--stream", "day", "trades.csv"]).succeeds();
    ledger.check_watch(&mut watch);
}

#[test]
#[ignore = "long"]
fn a_slow_link() {
    a_slow_node_costs_no_more_than_a_dead_one(Part::Link);
}

#[test]
#[ignore = "long"]
fn a_leader_gives_way_if_its_line_is_too_narrow_only_for_publishers() {
    let members = Members::start(3, 100, Duration::ZERO);
    let ([leader, _, _], ledger) = (members.roles(), Ledger::new(members.network.dir(), 8000));
    ledger.publish(&["trades.csv"]).succeeds();
    fs::remove_file(members.network.dir().join("acks.jsonl")).unwrap();
    members.lines.lock().narrow_for_others = [leader].into();
    let began = Instant::now();
    let publish = ledger.publish(&["--stream", "again", "trades.csv"]);
    wait_until("four seconds pass, or all is published", || {
        began.elapsed().as_secs() >= 4 || ledger.acks().len() == 8000
    });
    let published = ledger.acks().len();
    assert!(published == 8000, "it kept the lead, and took {published} trades in four seconds");
    publish.succeeds();
}

#[test]
#[ignore = "long"]
fn the_lead_stays_while_every_line_is_narrow_and_goes_to_the_one_that_widens() {
    let members = Members::start(3, 100, Duration::ZERO);
    let ([leader, _, wide], ledger) = (members.roles(), Ledger::new(members.network.dir(), 80_000));
    let hand_overs = |node| members.network.log(Node::Exchange(node)).matches("have a wider line").count();
    members.lines.lock().narrow_for_others = [0, 1, 2].into();
    let publish = ledger.publish(&["trades.csv"]);
    // Long enough to try both of the others.
    sleep(Duration::from_secs(5));
    assert_eq!([0, 1, 2].map(hand_overs), [0; 3]);
    members.lines.lock().narrow_for_others.remove(&wide);
    publish.succeeds();
    assert_eq!([0, 1, 2].map(hand_overs), [0, 1, 2].map(|node| usize::from(node == leader)));
    assert_eq!((members.roles::<3>()[0], ledger.trades().len()), (wide, 80_000));
}

#[test]
#[ignore = "long"]
fn a_slow_disk() {
    a_slow_node_costs_no_more_than_a_dead_one(Part::Disk);
}

#[test]
#[ignore = "long"]
fn a_slow_processor() {
    a_slow_node_costs_no_more_than_a_dead_one(Part::Processor);
}
