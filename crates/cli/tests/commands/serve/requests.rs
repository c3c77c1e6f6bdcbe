//! `/query`, health, and what is refused.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use serde_json::Value;
use tickproof_lab::cluster::Node;

use super::rig::{Server, target};
use crate::support::{Network, wait_until};

const COUNT: &str = "SELECT count FROM trades WINDOW 1h";

#[test]
#[ignore = "long"]
fn a_query_gives_json_or_csv_and_nothing_once_results_are_stale() {
    let network = Network::start(1);
    let trades = "symbol,price,qty,side,ref\nTIN,-1.5,2,buy,=1+1\nTIN,3,1,,\n\"A,\"\"B\",7,1,sell,r\n";
    fs::write(network.dir().join("trades.csv"), trades).unwrap();
    network.run(&["publish", "--stream", "day", "--to", "publisher.toml", "trades.csv"]).succeeds();
    let server = Server::start(&network, &[]);
    let json = |target: &str| serde_json::from_str::<Value>(&server.get_ok(target)).unwrap();
    let csv = |query: &str| {
        let text = server.get_ok(&(target("/query", query) + "&format=csv"));
        assert!(text.lines().next().unwrap().ends_with(",epoch,end_ns,fresh,fresh_until_ns,sources"));
        assert!(text.lines().skip(1).all(|line| {
            line.strip_suffix(',').unwrap().trim_end_matches(char::is_numeric).ends_with(",true,")
        }));
        assert!(!text.contains(",true,,\n"));
        Vec::from_iter(text.lines().map(|line| line.rsplitn(6, ',').last().unwrap().to_owned()))
    };
    assert_eq!(
        csv("SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 1h"),
        ["symbol,vwap", "\"A,\"\"B\",7", "TIN,0"]
    );
    assert_eq!(csv("SELECT vwap, symbol FROM trades GROUP BY symbol WINDOW 1h")[2], "0,TIN");
    assert_eq!(csv("SELECT count, low FROM trades WHERE price > 9 WINDOW 1h"), ["count,low", "0,"]);
    assert_eq!(csv("SELECT symbol FROM trades WHERE price > 9 GROUP BY symbol WINDOW 1h"), ["symbol"]);
    for (order, row) in [("DESC", "4"), ("ASC", "2")] {
        let top = format!(
            "SELECT count * 2 AS twice FROM trades GROUP BY symbol ORDER BY twice {order} LIMIT 1 WINDOW 1h"
        );
        assert_eq!(csv(&top), ["twice", row]);
    }
    // The reader has the subscription move on from its whole window.
    let mut reader = server.watch("SELECT * FROM trades WINDOW 1h");
    _ = (reader.result(), reader.result());
    let listed = csv("SELECT * FROM trades WINDOW 1h");
    assert_eq!((listed.len(), &*listed[0]), (4, "seq,time_ns,symbol,price,qty,side,kind,ref"));
    assert!(listed[1].ends_with(",TIN,-1.5,2,buy,regular,\"'=1+1\""), "{listed:?}");

    let newest = json(&target("/query", COUNT));
    assert!(newest["fresh"] == true && newest["rows"][0]["count"] == 3 && newest["text"] == COUNT);
    let once = network.run(&["query", "--feed=feed.toml", "--json", COUNT]).succeeds().events().remove(0);
    assert!([&newest, &once].iter().all(|it| it["fresh"] == it["fresh_until_ns"].is_string()));
    let [start, end] = ["start_ns", "end_ns"].map(|name| newest[name].as_str().unwrap());
    let fixed = json(&format!("{}&start={start}&end={end}", target("/query", "SELECT count FROM trades")));
    assert_eq!((&fixed["rows"], &fixed["epoch"]), (&newest["rows"], &newest["epoch"]));
    let during = fixed["text"].as_str().unwrap();
    server.watch(during).expect(200, r#""rows":[{"count":3}]"#);
    server.available(|| server.resume(during, &fixed["epoch"].to_string())).expect(204, "");
    let [start, end] = [300_000_000, 0]
        .map(|back| jiff::Timestamp::from_nanosecond(end.parse::<i128>().unwrap() - back).unwrap());
    let parts = format!("SELECT count FROM trades DURING '{start}' TO '{end}' EVERY 100ms");
    assert_eq!(server.get_ok(&target("/query", &parts)).lines().count(), 3);
    assert_eq!(server.get_ok(&(target("/query", &parts) + "&format=csv")).lines().count(), 4);
    let first = (newest["epoch"].as_u64().unwrap() - 2).to_string();
    assert_eq!(server.resume(&parts, &first).expect(200, "").matches(r#""event":"result""#).count(), 2);
    for (prefix, count) in [("T", "2"), ("A", "1")] {
        assert_eq!(
            csv(&format!("SELECT count FROM trades WHERE symbol LIKE '{prefix}%' GROUP BY symbol WINDOW 1h"))
                [1..],
            [count]
        );
    }
    let bars = target("/query", "SELECT count FROM trades WINDOW 4s EVERY 4s ALIGNED");
    wait_until("the newest bar is no longer fresh", || json(&bars)["fresh"] == false);

    network.pause(Node::Relay(0)).unwrap();
    reader.until(|event| event["event"] == "stale");
    for target in ["/readyz", &target("/query", COUNT), &bars] {
        wait_until("nothing is fresh", || server.get(target).status == 503);
    }
    for (method, headers) in [("OPTIONS", "Host: localhost"), ("GET", "Accept: */*")] {
        assert_eq!(server.ask(method, "/readyz", &[headers]).status, 503);
    }
    server.get("/healthz").expect(200, "alive");
    network.resume(Node::Relay(0)).unwrap();
    assert_eq!(json(&target("/query", COUNT))["fresh"], true);
    server.run.signal(Signal::TERM);
    server.run.succeeds();
}

#[test]
fn strangers_mistakes_and_requests_past_a_limit_are_refused() {
    const BROWSER: &str = "User-Agent: Mozilla/5.0 (X11; Linux x86_64)\r\nAccept-Language: en";
    let network = Network::start(1);
    let flags = [
        "--allow-host=ticks.example",
        "--allow-origin=https://Desk.example:443",
        "--max-readers=3",
        "--max-subscriptions=2",
    ];
    let (usual, server) = (Server::start(&network, &[]), Server::start(&network, &flags));
    for (headers, statuses) in [
        (&["Host: 127.0.0.1:1"][..], [200, 200]),
        (&["Host: [::1]:1", "Sec-Fetch-Site: none"], [200, 200]),
        (&["Host: Ticks.example:80"], [403, 200]),
        (&["Host: localhost.other.example"], [403, 403]),
        (&["Accept: */*"], [403, 403]),
        (&["Host: localhost", "Origin: https://desk.example"], [403, 200]),
        (&["Host: localhost", "Origin: https://desk.example.other.example"], [403, 403]),
        (&["Host: localhost", "Origin: null"], [403, 403]),
        (&["Host: localhost", "Sec-Fetch-Site: cross-site"], [403, 403]),
        (&["Host: 127.0.0.2", BROWSER], [403, 403]),
        (&["Host: 127.0.0.2", BROWSER, "Referer: http://other.example/"], [403, 403]),
        (&["Host: ticks.example", BROWSER, "Referer: http://ticks.example/desk"], [403, 200]),
        (&["Host: 127.0.0.2", "User-Agent: Mozilla/5.0 PowerShell/7.4"], [200, 200]),
    ] {
        assert_eq!(
            [&usual, &server].map(|it| it.ask("GET", "/metrics", headers).status),
            statuses,
            "{headers:?}"
        );
    }
    let page = ["Host: localhost", "Origin: https://desk.example"];
    usual.ask("GET", &target("/watch", COUNT), &page).expect(403, "--allow-origin");
    let head = server.ask("OPTIONS", "/watch", &page).head;
    assert!(
        ["allow-origin: https://desk.example\r", "last-event-id", "no-store"]
            .iter()
            .all(|it| head.contains(it))
    );
    network.run(&["serve", "--feed=feed.toml", "--allow-origin=*"]).refuses("expected one origin");

    for (target, reason) in [
        ("/query".into(), "give the query as q"),
        (target("/query", "SELECT vwop FROM trades WINDOW 1s"), "vwop"),
        (target("/watch", "SELECT count FROM trades WINDOW 150ms"), "epoch"),
        (target("/watch", &format!("{COUNT}{}", " ".repeat(16 << 10))), "query"),
        (target("/query", COUNT) + "&fromat=csv", "unknown parameter"),
        (target("/query", COUNT) + "&format=xml", "json or csv"),
        (target("/query", COUNT) + "&q=", "twice"),
        (target("/query", "SELECT count AS fresh FROM trades WINDOW 1s") + "&format=csv", "own column fresh"),
        (target("/watch", COUNT) + "&from=noon", "from: "),
        (target("/watch", COUNT) + "&after=41@0-1", "whole id"),
    ] {
        usual.get(&target).expect(400, reason);
    }
    usual.ask("POST", "/query", &["Host: localhost"]).expect(405, "GET");
    usual.get("/").expect(404, "/watch");
    usual.resume(COUNT, "99999999").expect(200, "not from this feed");

    let mut readers = vec![server.watch(COUNT), server.watch("SELECT volume FROM trades WINDOW 1h")];
    server.watch("SELECT low FROM trades WINDOW 1h").expect(503, "--max-subscriptions");
    readers[0].result();
    readers.push(server.resume(COUNT, &readers[0].last_id));
    server.watch(COUNT).expect(503, "--max-readers");
    readers.iter_mut().for_each(|reader| _ = reader.result());
    assert_eq!(server.metric("unavailable_total"), 2);
}

#[test]
fn on_one_core_a_stream_follows_earlier_answers_in_whole_chunks_and_marks_its_end() {
    let (network, all, mut core) = (Network::start(1), sched_getaffinity(None).unwrap(), CpuSet::new());
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
    let server = Server::start(&network, &[]);
    sched_setaffinity(None, &all).unwrap();
    let end_ns: i128 = server.watch(COUNT).result()["end_ns"].as_str().unwrap().parse().unwrap();
    server.wait_for("readers", 0);
    let [start, end] =
        [end_ns, end_ns + 2_000_000_000].map(|ns| jiff::Timestamp::from_nanosecond(ns).unwrap());
    let parts =
        target("/watch", &format!("SELECT count FROM trades DURING '{start}' TO '{end}' EVERY 100ms"));
    let requests = ["GET /healthz".into(), format!("GET {parts}")]
        .map(|line| line + " HTTP/1.1\r\nHost: localhost\r\n\r\n");

    assert_eq!(server.ask("HEAD", &target("/watch", COUNT), &["Host: localhost"]).expect(200, ""), "");
    // The second time, all results are ready at once.
    for _ in 0..2 {
        let (mut socket, mut text) = (TcpStream::connect(&server.address).unwrap(), String::new());
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        socket.write_all(requests.concat().as_bytes()).unwrap();
        socket.read_to_string(&mut text).unwrap();
        let (head, mut rest) =
            text.split("HTTP/1.1 200 OK").nth(2).expect(&text).split_once("\r\n\r\n").unwrap();
        assert!(head.contains("transfer-encoding: chunked") && head.contains("connection: close"), "{head}");
        let mut events = String::new();
        while rest != "0\r\n\r\n" {
            let (size, more) = rest.split_once("\r\n").expect(&text);
            let (chunk, more) = more.split_at(usize::from_str_radix(size, 16).unwrap());
            events += chunk;
            rest = more.strip_prefix("\r\n").expect(&text);
        }
        assert_eq!(events.matches(r#"{"event":"result""#).count(), 20, "{text}");
    }
}

#[test]
fn a_full_server_takes_a_new_reader_of_a_query_that_it_follows() {
    // Each new reader of it needs a proof that the symbol has still not traded.
    const UNKNOWN: &str = "SELECT count FROM trades WHERE symbol = 'NONE' WINDOW 1s";
    let network = Network::start(1);
    let server = Server::start(&network, &["--max-subscriptions=1"]);
    let mut first = server.watch(UNKNOWN);
    (0..40).for_each(|_| _ = first.result());
    let mut second = server.watch(UNKNOWN);
    assert_eq!(second.status, 200);
    second.until(|event| event["event"] == "never_traded");
    second.result();
    server.watch(COUNT).expect(503, "--max-subscriptions");
}

#[test]
fn one_program_leaves_a_subscription_for_another_machine() {
    let network = Network::start(1);
    let server = Server::start(&network, &["--max-subscriptions=4"]);
    let streams = [1, 2, 3, 4].map(|hours| server.watch(&format!("SELECT low FROM trades WINDOW {hours}h")));
    assert_eq!(streams.each_ref().map(|it| it.status), [200, 200, 200, 503]);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let connect = async {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind("127.0.0.2:0".parse().unwrap())?;
        socket.connect(server.address.parse().unwrap()).await?.into_std()
    };
    let (mut other, mut status) = (runtime.block_on(connect).unwrap(), [0; 12]);
    other.set_nonblocking(false).unwrap();
    write!(other, "GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", target("/watch", COUNT)).unwrap();
    other.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}
