use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tickproof_lab::cluster::{NodeInfo, Ports};

use crate::support::{Ledger, Run, tickproof, wait_until, watch};

/// Starts `up` in `dir`, and returns once it is ready, with `nodes.json`.
pub fn up(dir: &Path, flags: &[&str]) -> (Run, Vec<NodeInfo>) {
    let mut run = tickproof(dir, &[&["up", "--dir", "."], flags].concat());
    run.wait_for_line("the cluster is ready", |line| line.starts_with("ready"));
    (run, serde_json::from_slice(&fs::read(dir.join("nodes.json")).unwrap()).unwrap())
}

pub fn pid(node: &NodeInfo) -> Pid {
    Pid::from_raw(node.pid as i32).unwrap()
}

#[test]
#[ignore = "long"]
fn a_folder_reopens_with_its_trades_and_addresses() {
    let dir = tempfile::tempdir().unwrap();
    let (first, nodes) = up(dir.path(), &["--relays", "2"]);
    let listed: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.path().join("nodes.json")).unwrap()).unwrap();
    let roles: Vec<_> =
        listed.as_array().unwrap().iter().map(|node| node["role"].as_str().unwrap()).collect();
    assert_eq!(roles, ["exchange", "exchange", "exchange", "relay", "relay", "witness"]);
    let ledger = Ledger::new(dir.path(), 1000);
    ledger.publish(&["trades.csv"]).succeeds();
    assert!(tickproof(dir.path(), &["up", "--dir", "."]).ends_with(1).stderr().contains("already running"));
    first.signal(Signal::INT);
    first.succeeds();
    assert!(nodes.iter().all(|node| test_kill_process(pid(node)).is_err()));

    tickproof(dir.path(), &["up", "--dir", ".", "--relays", "3"]).refuses("was made with --relays 2");
    let (_second, reopened) = up(dir.path(), &[]);
    assert!(nodes.iter().map(|node| &node.address).eq(reopened.iter().map(|node| &node.address)));
    ledger.check_watch(&mut watch(dir.path(), &[], &[]));
}

#[test]
#[ignore = "long"]
fn a_copy_of_a_folder_recovers_by_itself() {
    let [dir, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (first, _) = up(dir.path(), &["--relays", "1"]);
    let ledger = Ledger::new(dir.path(), 100);
    ledger.publish(&["trades.csv"]).succeeds();
    first.signal(Signal::INT);
    first.succeeds();
    assert!(
        Command::new("cp").arg("-a").arg(dir.path().join(".")).arg(copy.path()).status().unwrap().success()
    );

    let _second = up(copy.path(), &[]);
    ledger.check_watch(&mut watch(copy.path(), &[], &[]));
    tickproof(copy.path(), &["publish", "--to", "publisher.toml", "--stream", "next", "trades.csv"])
        .succeeds();
}

#[test]
fn a_dead_node_stays_dead_until_its_argv_is_run() {
    let dir = tempfile::tempdir().unwrap();
    let (mut cluster, nodes) = up(dir.path(), &["--relays", "1"]);
    let ledger = Ledger::new(dir.path(), 1000);
    ledger.publish(&["trades.csv"]).succeeds();
    let _restarted = [&nodes[0], &nodes[3]].map(|node| {
        kill_process(pid(node), Signal::KILL).unwrap();
        wait_until("the death is reported", || cluster.stderr().contains(&format!("{} stopped", node.name)));
        assert!(test_kill_process(pid(node)).is_err() && TcpStream::connect(&node.address).is_err());
        fs::remove_dir_all(&node.data_dir).unwrap();
        Run::start(Command::new(&node.argv[0]).args(&node.argv[1..]).current_dir("/"))
    });
    ledger.check_watch(&mut watch(dir.path(), &[], &[]));
    assert!(cluster.is_running());
}

#[test]
fn nobody_draws_the_ports_of_a_stopped_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, nodes) = up(dir.path(), &[]);
    cluster.killed();
    wait_until("every node has gone", || nodes.iter().all(|node| TcpListener::bind(&node.address).is_ok()));
    for _ in 0..10_000 {
        let drawn = Ports::new(None).take().unwrap();
        assert!(nodes.iter().all(|node| node.address != drawn), "{drawn} was drawn again");
    }
}

#[test]
fn no_node_outlives_a_killed_launcher() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, nodes) = up(dir.path(), &["--relays", "2"]);
    kill_process(pid(&nodes[4]), Signal::STOP).unwrap();
    cluster.killed();
    wait_until("every node has gone", || nodes.iter().all(|node| TcpListener::bind(&node.address).is_ok()));
}

#[test]
fn mistakes_are_reported_before_anything_starts() {
    let dir = tempfile::tempdir().unwrap();
    let up = |flags: &[&str]| tickproof(dir.path(), &[&["up", "--dir", "."], flags].concat());
    up(&["--lie", "4=drop"]).refuses("there are 4 relays, counted from 0");
    up(&["--lie", "0=fib"]).refuses("the modes are drop, forge");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    assert!(up(&["--base-port", &port]).ends_with(1).stderr().contains(&format!("cannot use port {port}")));
    assert!(!dir.path().join("feed.toml").exists());
}
