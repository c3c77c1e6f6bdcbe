//! A running network of the oldest supported release is upgraded. `.ci/upgrade` builds that, and names it in `TICKPROOF_OLDEST`.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tickproof_lab::cluster::Ports;

use crate::resume::assert_each_once;
use crate::support::{Ledger, PROGRAM, QUERIES, Run, results, skip, wait_until, watch};

const MEMBERS: [&str; 3] = ["exchange-0", "exchange-1", "exchange-2"];
const WITNESSES: [&str; 3] = ["archive", "witness-0", "witness-1"];
const RELAYS: [&str; 2] = ["relay-0", "relay-1"];

const ROWS: usize = 3000;
/// The rows that are published across each step.
const ROWS_A_STEP: usize = 200;

const UPGRADE_ORDER: &str =
    "Upgrade all members together with the operator's commands, and then the publishers";

/// Each process is started from a program of the test's choice.
struct Network {
    running: BTreeMap<&'static str, Run>,
    addresses: BTreeMap<&'static str, String>,
    dir: TempDir,
    _ports: Ports,
}

impl Network {
    fn start(program: &str) -> Self {
        let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new(None));
        let names = [&MEMBERS[..], &WITNESSES, &RELAYS].concat();
        let addresses = BTreeMap::from_iter(names.iter().map(|name| (*name, ports.take().unwrap())));
        let [archive, witnesses @ ..] = WITNESSES.map(|name| &addresses[name]);
        let relays = RELAYS.map(|name| &addresses[name]);
        let mut topology = format!("relays = {relays:?}\narchive = {archive:?}\nwitnesses = {witnesses:?}\n");
        for name in MEMBERS {
            topology += &format!(
                "[[exchange]]\naddress = {:?}\nfeed = {:?}\n",
                addresses[name],
                ports.take().unwrap()
            );
        }
        fs::write(dir.path().join("topology.toml"), topology).unwrap();
        let mut network = Self { running: BTreeMap::new(), addresses, dir, _ports: ports };
        network.run(program, &["init", "--topology", "topology.toml", "--dir", "."]).succeeds();
        names.into_iter().for_each(|name| network.launch(program, name));
        network
    }

    fn run(&self, program: &str, args: &[&str]) -> Run {
        Run::start(Command::new(program).current_dir(&self.dir).args(args))
    }

    fn launch(&mut self, program: &str, name: &'static str) {
        let args = match MEMBERS.contains(&name) {
            true => format!("exchange --config {name}/node.toml"),
            false => format!(
                "relay --feed feed.toml --credentials {name}.toml --dir {name}-data --listen {} --drain 1s",
                self.addresses[name]
            ),
        };
        self.running.insert(name, self.run(program, &Vec::from_iter(args.split(' '))));
    }

    /// Stops all of these, and then starts them from `program`.
    fn restart(&mut self, program: &str, names: &[&'static str]) {
        names.iter().for_each(|name| self.running[name].signal(Signal::TERM));
        names.iter().for_each(|name| drop(self.running.remove(name).unwrap().succeeds()));
        names.iter().for_each(|name| self.launch(program, name));
    }

    /// Waits until a subscriber that has no other relay gets a fresh result.
    fn wait_until_serving(&self, subscriber: &str, relay: &str) {
        let args = ["watch", "--feed", "feed.toml", "--json", "--relay", &self.addresses[relay], QUERIES[0]];
        let is_fresh = |event: &Value| event["event"] == "result" && event["fresh"] == true;
        self.run(subscriber, &args).wait_for_event("a fresh result", is_fresh);
    }

    fn publish(&self, program: &str, input: &str) -> Run {
        let args =
            ["publish", "--to", "publisher.toml", "--stream", "a", "--acks", "acks.jsonl", "--resume", input];
        self.run(program, &args)
    }

    /// Starts a subscriber that goes on from its cursor, and adds its results to a file.
    fn resume(&self, program: &str) -> Run {
        let script =
            r#"exec "$0" watch --feed feed.toml --json --from 0 --cursor place "$@" >>results.jsonl"#;
        self.run("sh", &[&["-c", script, program], &QUERIES[..]].concat())
    }

    fn resumed_events(&self) -> Vec<Value> {
        let text = fs::read_to_string(self.dir.path().join("results.jsonl")).unwrap_or_default();
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| serde_json::from_str(line).expect(line)).collect()
    }
}

fn oldest() -> Option<String> {
    let program = std::env::var("TICKPROOF_OLDEST").ok();
    program.is_none().then(|| skip("run this through .ci/upgrade"));
    program
}

/// The members go between the two relays, so that each release's relay follows the other's members.
#[test]
#[ignore = "upgrade"]
fn relays_go_one_at_a_time_and_subscribers_last_and_nothing_is_lost() {
    let Some(old) = &oldest() else { return };
    let mut network = Network::start(old);
    let ledger = Ledger::new(network.dir.path(), ROWS);
    let mut never_upgraded = network
        .run(old, &[&["watch", "--feed", "feed.toml", "--json", "--from", "0"], &QUERIES[..]].concat());
    let (subscriber, mut publisher, mut sent) = (network.resume(old), network.publish(old, "-"), 0);
    publisher.write(&ledger.csv(0));
    // Half of a step's rows are on their way when it begins.
    let mut step = |action: &mut dyn FnMut()| {
        let (before, half) = (ledger.csv(sent).len(), ledger.csv(sent + ROWS_A_STEP / 2));
        sent += ROWS_A_STEP;
        publisher.write(&half[before..]);
        action();
        publisher.write(&ledger.csv(sent)[half.len()..]);
        wait_until("the step's rows are acknowledged", || ledger.acks().len() == sent);
    };
    step(&mut || RELAYS.into_iter().for_each(|relay| network.wait_until_serving(old, relay)));
    let upgrade_relay = |network: &mut Network, name| {
        network.restart(PROGRAM, &[name]);
        network.wait_until_serving(old, name);
    };
    for name in WITNESSES.into_iter().chain([RELAYS[0]]) {
        step(&mut || upgrade_relay(&mut network, name));
    }
    step(&mut || network.restart(PROGRAM, &MEMBERS));
    step(&mut || [old, PROGRAM].into_iter().for_each(|it| network.wait_until_serving(it, RELAYS[1])));
    step(&mut || drop(network.run(PROGRAM, &["keys", "rotate", "--operator", "operator.toml"]).succeeds()));
    step(&mut || upgrade_relay(&mut network, RELAYS[1]));
    publisher.succeeds();

    subscriber.signal(Signal::TERM);
    subscriber.succeeds();
    let (before, subscriber) = (network.resumed_events().len(), network.resume(PROGRAM));
    network.publish(PROGRAM, "trades.csv").succeeds();
    assert_eq!(ledger.trades().len(), ROWS);
    ledger.check_watch(&mut never_upgraded);
    let last = ledger.acks()[ROWS - 1]["epoch"].as_u64();
    wait_until("the upgraded subscriber passes the last trade", || {
        let events = network.resumed_events();
        (0..QUERIES.len()).all(|query| results(&events, query).iter().any(|it| it["epoch"].as_u64() > last))
    });
    drop(subscriber);
    // A list of trades starts with its whole window in each run.
    let events = network.resumed_events();
    [&events[..before], &events[before..]].into_iter().for_each(|run| ledger.check(run));
    assert_each_once(&String::from_iter(events.iter().map(|event| format!("{event}\n"))));
}

#[test]
#[ignore = "upgrade"]
fn a_program_that_is_upgraded_out_of_turn_is_told_the_order() {
    let Some(old) = &oldest() else { return };
    let mut network = Network::start(old);
    let ledger = Ledger::new(network.dir.path(), ROWS_A_STEP);
    network.wait_until_serving(old, RELAYS[0]);
    let says = |run: Run, words: &str| {
        let run = run.ends_with(1);
        assert!((run.stdout() + &run.stderr()).contains(words), "expected {words:?}");
    };
    let status = ["status", "--operator", "operator.toml", "--quick"];

    // A publisher and the operator's command, before the members.
    let file = fs::read_to_string(network.dir.path().join("publisher.toml")).unwrap();
    let hasty = file.lines().map(|line| if line.starts_with("patience_s") { "patience_s = 3" } else { line });
    fs::write(network.dir.path().join("hasty.toml"), Vec::from_iter(hasty).join("\n")).unwrap();
    says(
        network.run(PROGRAM, &["publish", "--to", "hasty.toml", "--stream", "a", "trades.csv"]),
        UPGRADE_ORDER,
    );
    says(network.run(PROGRAM, &status), UPGRADE_ORDER);

    // A member and the operator's command that are left behind.
    WITNESSES.into_iter().for_each(|name| network.restart(PROGRAM, &[name]));
    network.restart(PROGRAM, &MEMBERS[..2]);
    wait_until("an upgraded member logs why it refuses the other", || {
        network.running[MEMBERS[0]].stderr().contains(UPGRADE_ORDER)
    });
    says(network.run(old, &status), UPGRADE_ORDER);

    network.restart(PROGRAM, &MEMBERS[2..]);
    network.publish(old, "trades.csv").succeeds();
    assert_eq!(ledger.trades().len(), ROWS_A_STEP);
    // It still knows this refusal by its words.
    network
        .run(old, &["publish", "--to", "publisher.toml", "--stream", "a", "trades.csv"])
        .refuses("add --resume");
}

#[test]
#[ignore = "upgrade"]
fn its_subscribers_are_told_to_upgrade_once_the_feed_signs_progress() {
    let Some(old) = &oldest() else { return };
    let network = Network::start(PROGRAM);
    let watch = |flags: &[&str]| {
        network.run(old, &[&["watch", "--feed", "feed.toml", "--json", QUERIES[0]], flags].concat())
    };
    let mut running = [watch(&[]), watch(&["--no-datagrams"])];
    running.iter_mut().for_each(|it| it.wait_for_event("a result", |event| event["event"] == "result"));
    network.run(PROGRAM, &["progress", "enable", "--operator", "operator.toml"]).succeeds();
    let is_told = |event: &Value| {
        event["reason"].as_str().is_some_and(|it| it.contains("upgrade this client to release 0.6.0"))
    };
    running.iter_mut().for_each(|it| it.wait_for_event("the refusal", is_told));
    for mut watch in running.into_iter().chain([watch(&[]), watch(&["--no-datagrams"])]) {
        watch.wait_for_event("the refusal", is_told);
        assert!(watch.events().iter().all(|event| event["event"] != "rejected"));
    }
}

#[test]
#[ignore = "upgrade"]
fn its_streams_outlive_a_restore_once_that_is_enabled() {
    let Some(old) = &oldest() else { return };
    let mut network = Network::start(old);
    let operate = |network: &Network, program: &str, args: &[&str]| {
        network.run(program, &[args, &["--operator", "operator.toml"]].concat()).succeeds()
    };
    let resume = |network: &Network, program: &str, file: &str, stream: &str, rows: u32| {
        let rows = String::from_iter((0..rows).map(|row| format!("TIN,{row},1,{stream}\n")));
        fs::write(network.dir.path().join("day.csv"), format!("symbol,price,qty,ref\n{rows}")).unwrap();
        network.run(program, &["publish", "--to", file, "--stream", stream, "--resume", "day.csv"])
    };
    let resumes_at =
        |run: Run, row: u32| assert!(run.succeeds().stderr().contains(&format!("resuming at row {row}\n")));
    let restore = |network: &mut Network| {
        for name in MEMBERS {
            drop(network.running.remove(name));
            fs::remove_dir_all(network.dir.path().join(name).join("data")).unwrap();
        }
        for name in MEMBERS {
            network
                .run(PROGRAM, &["restore", "--config", &format!("{name}/node.toml"), "--from", "backup"])
                .succeeds();
            network.launch(PROGRAM, name);
        }
        operate(network, PROGRAM, &["recover"]);
    };
    network.wait_until_serving(old, RELAYS[0]);
    operate(&network, old, &["publishers", "add", "desk", "--out", "1.toml"]);
    resume(&network, old, "1.toml", "monday", 3).succeeds();
    operate(&network, old, &["publishers", "revoke", "desk"]);
    // That ends a page, so a snapshot holds the revoked stream.
    operate(&network, old, &["backup", "--to", "old backup"]);
    for names in [&WITNESSES[..], &RELAYS, &MEMBERS] {
        network.restart(PROGRAM, names);
    }
    operate(&network, PROGRAM, &["publishers", "add", "desk", "--out", "2.toml"]);
    resumes_at(resume(&network, old, "2.toml", "monday", 5), 4);

    operate(&network, PROGRAM, &["streams", "enable"]);
    operate(&network, PROGRAM, &["backup", "--to", "backup"]);
    resumes_at(resume(&network, PROGRAM, "2.toml", "monday", 9), 6);
    restore(&mut network);
    operate(&network, PROGRAM, &["publishers", "add", "desk", "--out", "3.toml"]);
    resumes_at(resume(&network, PROGRAM, "3.toml", "monday", 10), 10);

    // The rows between this backup and that step have no record.
    fs::remove_dir_all(network.dir.path().join("backup")).unwrap();
    fs::rename(network.dir.path().join("old backup"), network.dir.path().join("backup")).unwrap();
    restore(&mut network);
    operate(&network, PROGRAM, &["publishers", "add", "desk", "--out", "4.toml"]);
    resumes_at(resume(&network, PROGRAM, "4.toml", "monday", 11), 11);
    resume(&network, PROGRAM, "4.toml", "tuesday", 1).refuses("can only resume");
}

#[test]
#[ignore = "upgrade"]
fn a_folder_of_its_up_gains_a_witness_and_keeps_its_trades() {
    let Some(old) = &oldest() else { return };
    let dir = tempfile::tempdir().unwrap();
    let run =
        |program: &str, args: &str| Run::start(Command::new(program).current_dir(&dir).args(args.split(' ')));
    let up = |program| {
        let mut up = run(program, "up --dir . --relays 1");
        up.wait_for_line("the cluster is ready", |line| line.starts_with("ready"));
        up
    };
    let witnesses = || {
        let nodes: Vec<Value> =
            serde_json::from_slice(&fs::read(dir.path().join("nodes.json")).unwrap()).unwrap();
        nodes.iter().filter(|node| node["role"] == "witness").count()
    };

    let mut cluster = up(old);
    let ledger = Ledger::new(dir.path(), 3 * ROWS_A_STEP);
    let publish = |program, steps| {
        fs::write(dir.path().join("trades.csv"), ledger.csv(steps * ROWS_A_STEP)).unwrap();
        run(program, "publish --to publisher.toml --stream a --acks acks.jsonl --resume trades.csv")
            .succeeds();
        assert_eq!(ledger.trades().len(), steps * ROWS_A_STEP);
    };
    publish(old, 1);
    assert_eq!(witnesses(), 0);

    // The second start finds the witness that the first has added.
    for steps in [2, 3] {
        cluster.signal(Signal::INT);
        cluster.succeeds();
        cluster = up(PROGRAM);
        assert_eq!(witnesses(), 1);
        publish(PROGRAM, steps);
        ledger.check_watch(&mut watch(dir.path(), &[], &["--from", "0"]));
    }
}
