//! A reader gets what a subscription of its own would give, whatever other readers do.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tickproof_core::Query;
use tickproof_disk::copy_folder;
use tickproof_lab::cluster::Node;
use tickproof_lab::liar::Mode;

use super::rig::{Server, target};
use crate::rollbacks::{publish, restart, roll_back};
use crate::support::{Ledger, MEMBERS, Network, Run, command, preload, wait_until};

const COUNT: &str = "SELECT count FROM trades WINDOW 1h";

fn is_fresh(event: &Value) -> bool {
    event["fresh"] == true
}

#[test]
fn every_reader_is_told_of_a_symbol_that_has_never_traded() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let join = || {
        let mut reader = server.watch("SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 1h");
        reader.until(is_fresh);
        reader
    };
    let (mut early, late) = (join(), join());
    publish(&network, "tin", 1);
    early.until(|event| event["rows"][0]["count"] == 1);
    assert_eq!([early, late, join()].map(|reader| reader.count("never_traded")), [1, 1, 0]);
}

#[test]
fn an_id_of_a_timeline_that_the_feed_never_had_blames_no_relay() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let id = format!("{}@7", server.watch(COUNT).result()["epoch"]);
    // Only a fresh result shows which timelines there have been.
    wait_until("the id is refused", || server.resume(COUNT, &id).status == 400);
}

#[test]
fn a_subscription_that_nobody_reads_yields_its_seat_and_ends() {
    let network = Network::start(1);
    let server = Server::start(&network, &["--max-subscriptions=1"]);
    // Each subscription's client has one.
    let datagram_sockets = || {
        let process = format!("/proc/{}", server.run.pid());
        let tables = ["udp", "udp6"]
            .map(|name| fs::read_to_string(format!("{process}/net/{name}")).unwrap_or_default());
        let sockets =
            tables.iter().flat_map(|table| table.lines()).filter_map(|line| line.split_whitespace().nth(9));
        let links =
            fs::read_dir(format!("{process}/fd")).unwrap().flatten().flat_map(|it| fs::read_link(it.path()));
        let links = Vec::from_iter(links);
        sockets.filter(|inode| links.contains(&format!("socket:[{inode}]").into())).count()
    };
    for seconds in 1..8 {
        let mut reader = server.watch(&format!("SELECT count FROM trades WINDOW {seconds}s EVERY 1h"));
        assert_eq!(reader.status, 200);
        reader.result();
        // Beside this one and the server's own, the last may be just ending.
        assert!((1..=3).contains(&datagram_sockets()), "evicted subscriptions run on");
        drop(reader);
        server.wait_for("readers", 0);
    }
}

#[test]
#[ignore = "long"]
fn a_result_of_a_lost_history_is_given_to_no_later_reader() {
    let network = Network::start(1);
    let (server, hourly) = (Server::start(&network, &[]), format!("{COUNT} EVERY 1h"));
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    publish(&network, "lost", 1);
    let mut live = server.watch(COUNT);
    let lost = live.until(|event| event["rows"][0]["count"] == 1);
    let (epoch, end_ns) = (&lost["epoch"], lost["end_ns"].as_str().unwrap().parse::<u64>().unwrap());
    let (id, interval) = (
        live.last_id.clone(),
        Query::over("SELECT count FROM trades", end_ns - 100_000_000, end_ns).unwrap(),
    );
    let from = format!("{}&from={epoch}", target("/watch", &hourly));
    let mut first = server.get(&from);
    assert_eq!(first.result()["rows"][0]["count"], 1);
    restart(&network, roll_back);
    live.until(|event| event["rows"][0]["count"] == 0);
    assert_eq!(server.get(&from).result()["rows"][0]["count"], 0);
    server.available(|| server.resume(&interval.text, &id)).expect(200, r#""event":"rewritten""#);
}

#[test]
#[ignore = "long"]
fn a_reader_that_is_slow_over_its_replays_first_window_needs_no_second() {
    const TAPE: &str = "SELECT * FROM trades WINDOW 1h";
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    publish(&network, "first", 100_000);
    let mut quick = server.watch(TAPE);
    quick.until(|event| event["size"] == 100_000);
    let from = &quick.result()["epoch"];
    let mut slow = server.get(&format!("{}&from={from}", target("/watch", TAPE)));
    publish(&network, "second", 50_000);
    quick.until(|event| event["size"] == 150_000);
    let last = (0..10).map(|_| quick.result()).last().unwrap();
    slow.until(|event| event["epoch"] == last["epoch"]);
    assert_eq!(slow.events.iter().filter(|event| event["reset"] == true).count(), 1);
}

#[test]
#[ignore = "long"]
fn late_readers_of_a_long_step_share_it_or_start_at_the_present_if_its_trades_are_gone() {
    let network = Network::with(|spec| {
        (spec.relays, spec.epoch_ms, spec.relay_args) = (1, 20, vec!["--keep-trades=5s".into()])
    });
    let ledger = Ledger::new(network.dir(), 20_000);
    let _publisher = ledger.publish(&["--rate", "100", "trades.csv"]);
    ledger.wait_for_more();
    let [totals, tape] = ["count", "*"].map(|it| format!("SELECT {it} FROM trades WINDOW 2s EVERY 1h"));
    let [sharing, listing] = [(); 2].map(|()| Server::start(&network, &[]));
    let mut early = [sharing.watch(&totals), listing.watch(&tape)];
    let first = early.each_mut().map(|reader| reader.result()["epoch"].as_u64());
    // The server remembers events for 30 s.
    std::thread::sleep(std::time::Duration::from_secs(37));
    let mut late = [sharing.watch(&totals), listing.watch(&tape)];
    let [same, later] = late.each_mut().map(|reader| reader.result()["epoch"].as_u64());
    assert!(same == first[0] && later > first[1] && late[1].count("refused") == 0);
    sharing.wait_for("subscriptions", 1);
}

#[test]
#[ignore = "long"]
fn a_reader_that_resumes_after_old_results_in_an_outage_is_told_that_it_is_stale() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let mut early = server.watch(COUNT);
    early.until(is_fresh);
    network.pause(Node::Relay(0)).unwrap();
    early.until(|event| event["event"] == "stale");
    server.run.signal(Signal::STOP);
    network.resume(Node::Relay(0)).unwrap();
    publish(&network, "last", 1);
    let has_it = |event: &Value| event["rows"][0]["count"] == 1;
    network.run(&["watch", "--feed=feed.toml", "--json", COUNT]).wait_for_event("the relay has it", has_it);
    MEMBERS.into_iter().for_each(|member| network.pause(member).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(3));
    server.run.signal(Signal::CONT);
    early.until(has_it);
    while early.block() != ":\n\n" {}
    server.resume(COUNT, &early.last_id).until(|event| event["event"] == "stale");
}

#[test]
#[ignore = "long"]
fn no_old_result_is_fresh_after_a_pause_that_only_the_readers_subscription_has_noticed() {
    const PAUSE_S: u64 = 6;
    let network = Network::start(2);
    let ([near, other], shifts) = ([0, 1].map(|relay| network.relay(relay)), network.dir().join("shifts"));
    std::fs::write(&shifts, "0 0 0").unwrap();
    let args = ["serve", "--feed=feed.toml", "--listen=127.0.0.1:0", "--relay", &near, "--relay", &other];
    let mut serve = command(network.dir(), &args);
    serve.env("LD_PRELOAD", preload(network.dir(), "shift", include_str!("../clocks/shift.rs")));
    // The server's own query settles at the other relay, which then falls silent.
    network.pause(Node::Relay(0)).unwrap();
    let server = Server::of(Run::start(serve.env("CLOCK_SHIFTS", &shifts)));
    network.resume(Node::Relay(0)).unwrap();
    let mut reader = server.watch(COUNT);
    reader.until(is_fresh);
    server.run.signal(Signal::STOP);
    network.pause(Node::Relay(1)).unwrap();
    let now_ns = jiff::Timestamp::now().as_nanosecond() as u64;
    let stopped = network.feed_file().feed.epoch_ending(now_ns).0;
    std::thread::sleep(std::time::Duration::from_secs(PAUSE_S));
    std::fs::write(&shifts, format!("0 0 -{PAUSE_S}")).unwrap();
    server.run.signal(Signal::CONT);
    // The first few epochs of the pause could still be on time by its clocks.
    let old = stopped + 15..stopped + 35;
    reader.until(|event| {
        assert!(!(is_fresh(event) && old.contains(&event["epoch"].as_u64().unwrap())), "{event}");
        event["epoch"] == old.end
    });
}

#[test]
fn a_new_reader_gets_past_a_relay_that_refuses() {
    let network = Network::with(|spec| (spec.relays, spec.liars) = (2, [(0, Some(Mode::Refuse))].into()));
    let server = Server::start(&network, &["--relay", &network.relay(0), "--relay", &network.relay(1)]);
    // Each reader of a symbol that has never traded has its first result proven again.
    let query = "SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 1s";
    let mut early = server.watch(query);
    (0..3).for_each(|_| _ = early.result());
    assert_eq!(server.watch(query).result()["relay"], network.relay(1));
}

#[test]
#[ignore = "long"]
fn a_reader_that_resumes_behind_another_and_loses_ground_is_told_that_it_is_stale() {
    const TAPE: &str = "SELECT * FROM trades WINDOW 300ms";
    const TRADES: usize = 15_000;
    let is_last = |event: &Value| {
        event["added"].as_array().and_then(|it| it.last()).is_some_and(|it| it["seq"] == TRADES)
    };
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let mut quick = server.watch(TAPE);
    (0..30).for_each(|_| _ = quick.result());
    let id = quick.last_id.clone();
    let _publisher = Ledger::new(network.dir(), TRADES).publish(&["--rate", "15000", "trades.csv"]);
    quick.until(is_last);
    (0..25).for_each(|_| _ = quick.result());
    let mut slow = server.resume(TAPE, &id);
    (0..25).for_each(|_| _ = quick.result());
    slow.until(is_last);
    assert!(slow.count("stale") > 0);
}
