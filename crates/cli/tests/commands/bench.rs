use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use tickproof_lab::cluster::{Node, Ports};

use crate::support::{Network, tickproof, wait_until};

const WORKLOAD: &str = r#"
seed = 1
history = "10s"
duration = "5s"

[market]
rate = 2000
symbols = 30

[[subscribers]]
share = 0.5
query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW {pick 2s 8s} EVERY 1s"

[[subscribers]]
share = 0.5
query = "SELECT * FROM trades WHERE symbol = {symbol} AND price > {price -0.001 0.001} WINDOW 5s"

[[fault]]
at = "2s"
do = "kill"
target = "relay"
"#;

/// The report at the end of `output`, which must have checked every result and found no promise broken.
#[track_caller]
fn checked_report(output: &str) -> serde_json::Value {
    let report: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    for broken in
        ["wrong", "skipped", "owed", "repeated", "unmarked_stale", "lost", "signed_twice", "late_signed"]
    {
        assert_eq!(report[broken], 0, "{broken}");
    }
    assert!(report["results"].as_u64() > Some(0) && report["checked"] == report["results"], "{report}");
    report
}

#[test]
#[ignore = "long"]
fn a_workload_with_a_fault_is_run_checked_and_reported() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), WORKLOAD).unwrap();
    let args = ["bench", "small.toml", "--subscribers", "40", "--relays", "2", "--json"];
    let report = checked_report(&tickproof(dir.path(), &args).succeeds().stdout());
    assert!(report["failover_wait_ms"]["max"].is_number(), "{report}");
    assert_eq!((&report["subscribers"], report["groups"].as_array().unwrap().len()), (&40.into(), 2));
    assert_eq!(dir.path().read_dir().unwrap().count(), 1, "only the workload is left");
}

#[test]
#[ignore = "long"]
fn acknowledgements_wait_for_witnesses_that_are_far_away_or_slow() {
    if !std::process::Command::new("sh")
        .args(["-c", "unshare --map-root-user --net ip link && strace true"])
        .output()
        .unwrap()
        .status
        .success()
    {
        return crate::support::skip("it needs unshare, ip, strace and the right to make namespaces");
    }
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), WORKLOAD.split_once("[[fault]]").unwrap().0).unwrap();
    // An epoch takes 100 ms, so nothing else makes the median that long.
    let args = "bench small.toml --subscribers 10 --json --witnesses=3 --witness-round-trip=200ms --slow-witness=200ms";
    let report = checked_report(&tickproof(dir.path(), &Vec::from_iter(args.split(' '))).succeeds().stdout());
    assert!(report["ack_ms"]["p50"].as_f64() > Some(200.0), "{}", report["ack_ms"]);
}

#[test]
#[ignore = "long"]
fn results_are_checked_against_the_trades_that_a_workload_busts() {
    let (dir, bust) = (tempfile::tempdir().unwrap(), "[[bust]]\nat = '0s'\ncount = 50\nover = '2s'");
    let workload =
        WORKLOAD.replace("FROM trades", "FROM {pick trades amended_trades}").replace(" 8s}", " 60s}");
    std::fs::write(dir.path().join("small.toml"), workload + bust).unwrap();
    let args = ["bench", "small.toml", "--subscribers", "40", "--relays", "2", "--json"];
    checked_report(&tickproof(dir.path(), &args).succeeds().stdout());
}

#[test]
#[ignore = "long"]
fn honest_results_verify_through_bursts_and_prices_that_fall_below_zero() {
    let (calm, _) = WORKLOAD.split_once("[[fault]]").unwrap();
    let bursts = r#"
        [[market.burst]]
        at = "1s"
        lasts = "1s"
        factor = 10
        symbol_rank = 1

        [[market.burst]]
        at = "3s"
        lasts = "1s"
        factor = 10
        price_move = -2
    "#;
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("bursts.toml"), [calm, bursts].concat()).unwrap();
    let args = ["bench", "bursts.toml", "--subscribers", "40", "--relays", "2", "--json"];
    let report = checked_report(&tickproof(dir.path(), &args).succeeds().stdout());
    assert!(report["trades_per_second"].as_u64() > Some(8000) && report["rejections"] == 0, "{report}");
}

#[test]
#[ignore = "long"]
fn a_liar_is_caught_on_every_transport() {
    let dir = tempfile::tempdir().unwrap();
    let lying = WORKLOAD.replace("do = \"kill\"", "do = \"lie\"\nmode = \"forge\"");
    std::fs::write(dir.path().join("lying.toml"), lying).unwrap();
    let args = ["bench", "lying.toml", "--subscribers", "40", "--relays", "2", "--json"];
    for transport in [&[][..], &["--no-datagrams"], &["--browsers"]] {
        let run = tickproof(dir.path(), &[&args[..], transport].concat()).succeeds();
        let report = checked_report(&run.stdout());
        assert!(report["rejections"].as_u64() > Some(0), "{transport:?}: {report}");
        assert!(report["faults"][0]["left"].as_u64() > Some(0), "{transport:?}: {report}");
        assert!(report["subscribers_by_relay"][1].as_u64() >= Some(35), "{transport:?}: {report}");
    }
}

#[test]
#[ignore = "long"]
fn subscribers_who_change_threads_for_large_results_miss_none_of_their_small_ones() {
    let workload = r#"
        history = "30s"
        duration = "4s"
        market = { rate = 20000, symbols = 30 }
        transport = { datagram = 0.5, browser = 0.5 }

        [[subscribers]]
        share = 1
        query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW 2s"
        also = [{ query = "SELECT * FROM trades WINDOW {pick 3s 30s} EVERY 1s", lasts = "2s" }]
    "#;
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("large.toml"), workload).unwrap();
    let args = ["bench", "large.toml", "--subscribers", "4", "--exchange", "1", "--json"];
    let report = checked_report(&tickproof(dir.path(), &args).succeeds().stdout());
    assert!(report["bytes_per_subscriber_second"].as_f64() > Some(3e5), "{report}");
}

#[test]
fn a_liar_of_every_kind_outlasts_a_market_of_mostly_idle_symbols() {
    let dir = tempfile::tempdir().unwrap();
    let board = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 8s EVERY 1s";
    let idle = WORKLOAD
        .replace("rate = 2000\nsymbols = 30", "rate = 500\nsymbols = 10000")
        .replace("share = 0.5", "share = 0.4")
        .replace("at = \"2s\"\ndo = \"kill\"", "at = \"1s\"\ndo = \"lie\"\nmode = \"any\"");
    let idle = format!("{idle}[[subscribers]]\nshare = 0.2\nquery = \"{board}\"");
    std::fs::write(dir.path().join("idle.toml"), idle).unwrap();
    // A run fails if any of its processes dies.
    let args = ["bench", "idle.toml", "--subscribers", "200", "--relays", "2", "--json"];
    let report = checked_report(&tickproof(dir.path(), &args).succeeds().stdout());
    assert!(report["rejections"].as_u64() > Some(0), "{report}");
}

#[test]
#[ignore = "long"]
fn a_run_whose_fault_hits_nobody_or_whose_liar_tells_no_lie_fails() {
    // Where no trade matches none can be dropped.
    let truthful = WORKLOAD.replace("{symbol}", "'NONE'").replace("{price -0.001 0.001}", "0");
    let truthful = truthful.replace("do = \"kill\"", "do = \"lie\"\nmode = \"drop\"");
    for (workload, subscribers) in [(WORKLOAD.to_owned(), "0"), (truthful, "10")] {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("idle.toml"), workload).unwrap();
        let args = ["bench", "idle.toml", "--subscribers", subscribers, "--relays", "2", "--ramp", "1s"];
        let run = tickproof(dir.path(), &args).ends_with(1);
        assert!((run.stdout() + &run.stderr()).contains("hit nothing"));
    }
}

#[test]
#[ignore = "long"]
fn the_floor_delivers_what_the_relay_did() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("calm.toml"), WORKLOAD.split("[[fault]]").next().unwrap()).unwrap();
    let args = ["bench", "calm.toml", "--subscribers", "20", "--duration", "2s", "--epoch", "50ms"];
    let run =
        tickproof(dir.path(), &[&args[..], &["--against", "floor,datagrams", "--json"]].concat()).succeeds();
    let report = &run.events()[0];
    assert_eq!(report["epoch_ms"], 50);
    assert!(report["results_per_second"].as_u64() > Some(0), "{report}");
    // A first result that falls in the measured span is left out on both sides.
    for peer in ["floor", "datagrams"] {
        assert_eq!(report["peers"][peer]["results_per_second"], report["results_per_second"]);
    }
}

#[test]
#[ignore = "long"]
fn a_run_goes_on_after_its_processes_are_stopped_and_continued() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("calm.toml"), WORKLOAD.split("[[fault]]").next().unwrap()).unwrap();
    let args = ["bench", "calm.toml", "--subscribers", "20", "--duration", "2s", "--against", "floor"];
    let mut run = tickproof(dir.path(), &args);
    wait_until("the floor's turn comes", || run.stderr().contains("measuring floor") || !run.is_running());
    wait_until("the run ends", || {
        run.signal_children(Signal::STOP);
        std::thread::sleep(Duration::from_millis(1));
        run.signal_children(Signal::CONT);
        std::thread::sleep(Duration::from_millis(200));
        !run.is_running()
    });
    run.succeeds();
}

#[test]
#[ignore = "long"]
fn parts_that_ran_apart_merge_into_one_report_with_a_fault_from_outside() {
    let network = Network::start(2);
    std::fs::write(network.dir().join("small.toml"), WORKLOAD).unwrap();
    let now_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let start_s = now_s() + 6;
    let mut ports = Ports::new(None);
    let ledger = ports.take().unwrap();
    let bench = |words: &str| network.run(&format!("bench {words}").split(' ').collect::<Vec<_>>());
    let play = |part: &str, rest: String| {
        bench(&format!("{part} small.toml --feed feed.toml --start {start_s} {rest}"))
    };

    let _load = play("load", format!("--to publisher.toml --listen {ledger} --out load"));
    let swarm = |part| {
        let crowd = format!("--subscribers 40 --part {part} --parts 2");
        play("swarm", format!("{crowd} --ledger {ledger} --fault-slack 1m --out swarm-{part}"))
    };
    let [first, second] = [0, 1].map(|relay| network.node(Node::Relay(relay)).pid);
    let parts = [swarm(0), swarm(1), play("meter", format!("--relay {first} --relay {second} --out meter"))];
    wait_until("the fault is due", || now_s() >= start_s + 2);
    network.kill(Node::Relay(0)).unwrap();
    parts.into_iter().for_each(|part| drop(part.succeeds()));

    let report = &bench("merge load swarm-0 swarm-1 meter --json").succeeds().events()[0];
    assert!(report["results"].as_u64() > Some(0) && report["checked"] == report["results"], "{report}");
    assert!(report["faults"][0]["displaced"].as_u64() > Some(0), "{report}");
    assert!(report["subscribers"] == 40 && report["relay_rss_mb"].as_u64() > Some(0), "{report}");
    assert!(bench("merge load swarm-1").ends_with(1).stdout().contains("swarm parts are missing: [0]"));
    bench("merge load swarm-1 swarm-1").refuses("repeats part 1");
    play("swarm", format!("--subscribers 1 --part 0 --parts 1 --ledger {ledger} --out x --browsers"))
        .refuses("--certificate");
    assert!(bench("certificate tls").succeeds().stdout().contains("--tls-key=tls/"));
}

/// The report on 40 subscribers. `None` if this user may not make network namespaces.
fn on_a_line(workload: &str, flags: &[&str]) -> Option<serde_json::Value> {
    let trial = "--map-root-user --net --mount sh -c"
        .split(' ')
        .chain(["ip tuntap add t mode tun && mount -t sysfs sysfs /sys"]);
    if !std::process::Command::new("unshare").args(trial).status().is_ok_and(|status| status.success()) {
        crate::support::skip("it needs unshare, ip, /dev/net/tun and the right to make namespaces");
        return None;
    }
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), workload).unwrap();
    let args = [&["bench", "small.toml", "--subscribers", "40", "--json"], flags].concat();
    Some(checked_report(&tickproof(dir.path(), &args).succeeds().stdout()))
}

/// The workload with a cut of 1 s in place of its fault.
fn with_a_cut() -> String {
    WORKLOAD.replace("\"kill\"", "\"cut\"").replace("\"relay\"", "\"subscribers\"\nlasts = \"1s\"")
}

fn cut_off(flags: &[&str]) -> Option<serde_json::Value> {
    let report = on_a_line(&with_a_cut(), flags)?;
    for direction in ["packets_to_relays", "packets_to_subscribers"] {
        assert!(report[direction]["mean"].as_f64() > Some(1.0), "{report}");
    }
    let fault = &report["faults"][0];
    assert!(
        fault["failover_wait_ms"]["max"].as_f64() > Some(500.0) && fault.get("recovery_ms").is_some(),
        "{report}"
    );
    Some(report)
}

#[test]
#[ignore = "long"]
fn subscribers_who_are_cut_off_on_a_wire_lose_nothing() {
    let Some(report) = cut_off(&["--wire", "--against", "floor"]) else { return };
    let bytes = |report: &serde_json::Value| report["bytes_per_subscriber_second"].as_f64().unwrap();
    assert!((1.0..bytes(&report)).contains(&bytes(&report["peers"]["floor"])), "{report}");
}

#[test]
#[ignore = "long"]
fn a_wire_that_coalesces_interrupts_serves_browsers_or_says_what_it_needs() {
    let flags = ["--wire", "--coalesce", "--browsers"];
    if tickproof_lab::line::can_poll() {
        cut_off(&flags);
    } else {
        let design =
            tickproof_lab::line::Design { conditions: None, cores: None, coalesces: true, last_address: 0 };
        assert!(tickproof_lab::line::Line::open(design).is_err_and(|it| it.to_string().contains("ethtool")));
    }
}

#[test]
#[ignore = "long"]
fn far_subscribers_who_are_cut_off_lose_nothing() {
    let Some(report) = cut_off(&["--far"]) else { return };
    assert!(report["wait_ms"]["p50"].as_f64().is_none_or(|ms| ms >= 20.0), "{report}");
}

#[test]
#[ignore = "long"]
fn subscribers_can_be_browsers() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("calm.toml"), WORKLOAD.split_once("[[fault]]").unwrap().0).unwrap();
    let args =
        ["bench", "calm.toml", "--subscribers", "10", "--browsers", "--relay-arg=--no-datagrams", "--json"];
    checked_report(&tickproof(dir.path(), &args).succeeds().stdout());
}

#[test]
#[ignore = "long"]
fn a_cut_of_a_share_displaces_only_that_share_on_a_wire_and_on_a_far_line() {
    if std::process::Command::new("nft").arg("--version").output().is_err() {
        return crate::support::skip("it needs nft");
    }
    for line in ["--wire", "--round-trip=10ms"] {
        let Some(report) = on_a_line(&(with_a_cut() + "share = 0.25"), &[line]) else { return };
        let fault = &report["faults"][0];
        assert!((9..=11).contains(&fault["displaced"].as_u64().unwrap()), "{report}");
        assert!(fault["failover_wait_ms"]["max"].as_f64() > Some(500.0), "{report}");
        assert!(fault["others_on_time"].is_number() && report["on_time"].as_f64() < Some(0.99), "{report}");
    }
}

#[test]
#[ignore = "long"]
fn groups_with_their_own_paths_transports_and_changing_queries_lose_a_region() {
    let workload = r#"
        history = "10s"
        duration = "6s"
        market = { rate = 2000, symbols = 30 }
        age = "1h"
        regions = 3
        arrival = [{ share = 0.25, join = ["0s", "1s"] }]
        fault = [{ at = "3s", do = "kill", target = "region" }]

        [[subscribers]]
        share = 0.5
        query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW 8s"
        transport = { browser = 0.5, stream = 0.5 }
        also = [{ query = "SELECT * FROM trades WHERE symbol = {symbol} WINDOW 2s", lasts = ["1s", "2s"] }]

        [[subscribers]]
        share = 0.5
        query = "SELECT high, low FROM trades WHERE symbol = {symbol} WINDOW 5s"
        round_trip = "200ms"
    "#;
    let Some(report) = on_a_line(workload, &[]) else { return };
    assert!(report["relays"] == 3 && report["transports"].as_object().unwrap().len() == 3, "{report}");
    assert!(report["groups"][1]["first_result_ms"]["p50"].as_f64() >= Some(200.0), "{report}");
    assert!(report["added_query_ms"]["max"].is_number(), "{report}");
    assert!((1..40).contains(&report["faults"][0]["displaced"].as_u64().unwrap()), "{report}");
}

#[test]
#[ignore = "long"]
fn nodes_of_a_named_build_are_restarted_in_turn() {
    use std::os::unix::fs::PermissionsExt;
    let dir = tempfile::tempdir().unwrap();
    let (build, calls) = (dir.path().join("build"), dir.path().join("calls"));
    let script =
        format!("#!/bin/sh\necho $1 >> {calls:?}\nexec {:?} \"$@\"", env!("CARGO_BIN_EXE_tickproof"));
    std::fs::write(&build, script).unwrap();
    std::fs::set_permissions(build, PermissionsExt::from_mode(0o755)).unwrap();
    let restarts = "lasts = '2s'\n[[fault]]\nat = '1s'\ndo = 'stop'\ntarget = 'member'\nlasts = '1s'";
    std::fs::write(dir.path().join("small.toml"), WORKLOAD.replace("kill", "stop") + restarts).unwrap();
    let args = "bench small.toml --subscribers 40 --history 1s --nodes build --json";
    checked_report(&tickproof(dir.path(), &Vec::from_iter(args.split(' '))).succeeds().stdout());
    let calls = std::fs::read_to_string(calls).unwrap();
    assert_eq!(["init", "exchange", "relay", "bench"].map(|name| calls.matches(name).count()), [1, 4, 4, 1]);
}
