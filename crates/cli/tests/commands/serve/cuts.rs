//! A reader can tell a stream that was cut from one that has ended, and can resume it.

use std::process::Command;

use super::rig::{Server, target};
use crate::support::{Ledger, Network, PROGRAM, Run, nginx};

const COUNT: &str = "SELECT count FROM trades WINDOW 1h";

/// A query with a part for each epoch of the next ten minutes.
fn running(server: &Server, columns: &str) -> String {
    lasting(server, columns, 600)
}

fn lasting(server: &Server, columns: &str, seconds: i128) -> String {
    let newest: serde_json::Value = serde_json::from_str(&server.get_ok(&target("/query", COUNT))).unwrap();
    let now_ns: i128 = newest["end_ns"].as_str().unwrap().parse().unwrap();
    let [start, end] =
        [now_ns, now_ns + seconds * 1_000_000_000].map(|ns| jiff::Timestamp::from_nanosecond(ns).unwrap());
    format!("SELECT {columns} FROM trades DURING '{start}' TO '{end}' EVERY 100ms")
}

#[test]
fn a_resumed_stream_opens_with_its_readers_id() {
    let network = Network::start(1);
    let (server, query) = (Server::start(&network, &[]), format!("{COUNT} EVERY 1h"));
    let mut first = server.watch(&query);
    first.result();
    assert_eq!(
        server.resume(&query, &first.last_id).block(),
        format!("retry: 1000\nid: {}\n\n", first.last_id)
    );
}

#[test]
fn only_a_whole_stream_ends_with_the_mark() {
    let network = Network::start(1);
    let mut server = Server::start(&network, &[]);
    assert!(server.watch(&lasting(&server, "count", 1)).rest().unwrap().ends_with("\n\n: end\n\n"));
    let mut reader = server
        .send(&format!("GET {} HTTP/1.1\r\nHost: localhost", target("/watch", &running(&server, "count"))));
    reader.result();
    server.run.signal(rustix::process::Signal::TERM);
    server.run.exit_code();
    assert!(!reader.rest().unwrap().contains(": end"));
}

#[test]
#[ignore = "long"]
fn a_slow_reader_for_whom_no_replay_is_free_sees_a_cut() {
    const TRADES: usize = 80_000;
    let network = Network::start(1);
    let server = Server::start(&network, &["--max-subscriptions=1"]);
    let query = running(&server, "*");
    let (mut quick, plain) = (server.watch(&query), server.watch(&query));
    let chunked = server.send(&format!("GET {} HTTP/1.1\r\nHost: localhost", target("/watch", &query)));
    let _publisher = Ledger::new(network.dir(), TRADES).publish(&["--rate", "40000", "trades.csv"]);
    quick.until(|event| {
        event["added"].as_array().and_then(|it| it.last()).is_some_and(|it| it["seq"] == TRADES)
    });
    (0..10).for_each(|_| _ = quick.result());
    assert!(!chunked.rest().unwrap().ends_with("\r\n0\r\n\r\n"));
    assert!(plain.rest().is_err());
}

#[test]
fn nginx_as_the_manual_sets_it_up_shows_a_cut_and_has_a_browser_try_again() {
    let network = Network::start(1);
    let mut server = Server::start(&network, &[]);
    let Some((_nginx, front)) = nginx(&network, "serve.md", &[&server.address]) else { return };
    server.address = front;
    let request = format!(
        "GET {} HTTP/1.1\r\nHost: localhost\r\nConnection: close",
        target("/watch", &running(&server, "count"))
    );
    assert_eq!(server.watch(COUNT).status, 505, "nginx would hide a cut from HTTP/1.0");
    let mut reader = server.send(&request);
    reader.result();
    server.run.signal(rustix::process::Signal::KILL);
    server.run.exit_code();
    assert!(!reader.rest().unwrap().ends_with("\r\n0\r\n\r\n"));
    assert_eq!(server.send(&request).status, 502);
    let browser = server.send(&format!("{request}\r\nAccept: text/event-stream"));
    assert!(browser.head.contains("text/event-stream"), "{}", browser.head);
    browser.expect(200, "retry: 1000");
}

#[test]
#[ignore = "long"]
fn a_window_that_is_too_large_for_the_servers_memory_ends_only_its_own_reader() {
    let network = Network::start(1);
    Ledger::new(network.dir(), 500_000).publish(&["trades.csv"]).succeeds();
    let mut small = Command::new("prlimit");
    small.args(["--data=300000000", PROGRAM, "serve", "--feed=feed.toml", "--listen=127.0.0.1:0"]);
    let server = Server::of(Run::start(small.current_dir(network.dir()).env("TOKIO_WORKER_THREADS", "2")));
    let (mut light, all) = (server.watch(COUNT), "SELECT * FROM trades WINDOW 1h");
    let outcome = server.watch(all).until(|event| event["event"] == "ended" || event["event"] == "result");
    assert!(outcome["reason"].as_str().is_some_and(|reason| reason.contains("server's memory")));
    assert_eq!(light.result()["rows"][0]["count"], 500_000);
    server.get_ok(&target("/query", COUNT));
}
