//! A closed feed, on real processes.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use tickproof_core::evidence::split_frame;
use tickproof_core::{Digest, Epoch, Feed};
use tickproof_exchange::{Openness, Operator};
use tickproof_feed::wire::{self, Hello};
use tickproof_feed::{CallError, Credentials, Visit};
use tickproof_forest::{FileId, Kind};
use tickproof_lab::cluster::{Node, Ports, Spec};
use tickproof_protocol::{
    Datagram, FeedPrefix, MAX_REPLY_BYTES, PREAMBLE, Reply, Request, Revision, Tag, Want,
};

use crate::support::{Ledger, Network, QUERIES, Run, WITNESS, nginx, tickproof, wait_until};

const AS_ALICE: [&str; 4] = ["--token", "alice.jwt", "--token-key", "alice.jwk"];

fn closed(change: impl FnOnce(&mut Spec)) -> Network {
    let network = Network::with_topology(change, |topology| topology.access = Some(Openness::Closed));
    let key = new_key(&network, "broker");
    network.operate(&["tokens", "allow", &format!("broker={key}")]).succeeds();
    new_key(&network, "alice");
    issue(&network, "1h", &[]);
    network
}

/// Makes `NAME.jwk`, and returns its public half.
fn new_key(network: &Network, name: &str) -> String {
    network.run(&["tokens", "key", "--out", &format!("{name}.jwk")]).succeeds().stdout().trim().into()
}

/// Has the broker replace `alice.jwt`.
fn issue(network: &Network, life: &str, limits: &[&str]) {
    let jwk: Value = serde_json::from_slice(&fs::read(network.dir().join("alice.jwk")).unwrap()).unwrap();
    let words = "tokens issue --feed feed.toml --issuer broker --issuer-key broker.jwk --holder alice --out alice.jwt";
    let more = ["--key", jwk["x"].as_str().unwrap(), "--for", life];
    network.run(&[&Vec::from_iter(words.split(' '))[..], &more, limits].concat()).succeeds();
}

fn query(network: &Network, flags: &[&str], text: &str) -> Run {
    network.run(&[&["query", "--feed", "feed.toml", "--json"], flags, &[text]].concat())
}

fn is_fresh(event: &Value) -> bool {
    event["event"] == "result" && event["fresh"] == true
}

fn usage(network: &Network, node: Node) -> Vec<Value> {
    let text = fs::read_to_string(network.node(node).data_dir.join("usage.jsonl")).unwrap_or_default();
    let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter(|line| line["holder"] == "alice").collect()
}

/// The refusal of one call, or with none of a link.
#[tokio::main(flavor = "current_thread")]
async fn refusal_of(
    feed: &Feed,
    address: &str,
    credentials: Option<&Credentials>,
    knows: bool,
    call: Option<&wire::Request>,
) -> Option<wire::Refusal> {
    let hello = Hello::new(feed.id, 1, call.is_none()).knowing(knows);
    let mut socket = wire::connect_with(address, hello, credentials).await.unwrap();
    if let Some(call) = call {
        wire::write_frame(&mut socket, &call.frame()).await.unwrap();
    }
    match wire::read_reply(&mut socket, wire::MAX_EPOCH_BYTES).await {
        Err(CallError::Refused(refusal)) => Some(refusal),
        _ => None,
    }
}

/// The refusal of each way to ask a feed's port for trades, or nothing if some way was not refused.
fn feed_refusal(
    feed: &Feed,
    address: &str,
    credentials: Option<&Credentials>,
    knows: bool,
) -> Option<wire::Refusal> {
    let files = [Kind::Trades, Kind::Page].map(|kind| FileId { kind, page: 0 });
    let calls = [
        wire::Request::Checkpoint,
        wire::Request::Epochs(Epoch(0)..Epoch(9)),
        wire::Request::Brink(Epoch(31)),
    ];
    let calls = calls
        .into_iter()
        .chain(files.map(wire::Request::File))
        .chain([wire::Request::Edge(files[1]..files[1])]);
    let mut refusals = Vec::new();
    for call in calls.map(Some).chain([None]) {
        refusals.push(refusal_of(feed, address, credentials, knows, call.as_ref())?);
    }
    refusals.dedup();
    assert_eq!(refusals.len(), 1);
    refusals.pop()
}

/// Asks a subscribers' port for the time and for trades, by both transports, and checks that only a challenge or a refusal comes.
fn assert_no_results(feed: &Feed, address: &str, revision: Revision) {
    let Ok(Request::Want(blank)) = Request::decode(&[0; 32]) else { panic!() };
    let offers = vec![tickproof_protocol::Offer { id: 0, text: "SELECT * FROM trades WINDOW 1h" }];
    let want = Want {
        counter: 2,
        feed: FeedPrefix::of(feed),
        revision,
        nonce: Some(Digest([1; 32])),
        offers,
        ..blank
    };
    let assert_empty = |mut frames: &[u8]| {
        assert!(!frames.is_empty(), "{address} has not answered");
        while let Some((frame, length)) = split_frame(frames, MAX_REPLY_BYTES).unwrap() {
            let reply = Reply::decode(frame).unwrap();
            assert!(
                matches!(reply, Reply::Refused { .. } | Reply::Extensions(_) | Reply::Mark(_) | Reply::Bye),
                "{reply:?}"
            );
            frames = &frames[length..];
        }
    };
    let (mut stream, mut bytes) = (TcpStream::connect(address).unwrap(), PREAMBLE.to_vec());
    Request::Want(want.clone()).encode_frame(&mut bytes);
    stream.write_all(&bytes).unwrap();
    bytes.clear();
    stream.read_to_end(&mut bytes).ok();
    assert_empty(&bytes);

    let (socket, mut buffer, mut cookie) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 1500], None);
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    wait_until("a datagram with a cookie is answered", || {
        socket.send_to(&Request::Want(Want { cookie, ..want.clone() }).to_datagram(Tag(1)), address).unwrap();
        let mut is_answered = false;
        while let Ok(length) = socket.recv(&mut buffer) {
            match Datagram::decode(&buffer[..length]).unwrap().1 {
                Datagram::Cookie { cookie: new, .. } => cookie = Some(new),
                Datagram::Fragment(fragment) => {
                    assert_empty(fragment.bytes);
                    is_answered = true;
                }
            }
        }
        is_answered
    });
}

fn assert_every_port_is_closed(network: &Network) {
    let operator = Operator::load(network.dir().join("operator.toml")).unwrap();
    let (feed, members) = (operator.feed(), operator.members().values().map(|member| member.feed.clone()));
    let relays = Vec::from_iter(network.nodes().into_iter().skip(members.len()).map(|node| node.address));
    let own_root = tickproof_core::RootKey::new(&[5; 32]);
    let forged = Credentials::issue(
        feed,
        &own_root,
        &network.relay(0),
        tickproof_feed::Holder::Operator,
        u64::MAX >> 2,
    );
    let unlisted =
        Credentials::issue(feed, &operator.root_key(), "unlisted:1", tickproof_feed::Holder::Company, 1);
    std::thread::scope(|scope| {
        for (address, revision) in
            relays.iter().flat_map(|it| [(it, Revision::OLDEST), (it, Revision::NEWEST)])
        {
            scope.spawn(move || assert_no_results(feed, address, revision));
        }
        for address in members.chain(relays.iter().cloned()) {
            for credentials in
                [None, Some(&forged), Some(&unlisted), Some(&Credentials::of_member("a:1", &[6; 32]))]
            {
                for knows in [false, true] {
                    assert_eq!(
                        feed_refusal(feed, &address, credentials, knows),
                        Some(wire::Refusal::Closed),
                        "{address}"
                    );
                }
            }
            // The same requests are answered for a member, so the refusals are for the callers.
            assert_eq!(feed_refusal(feed, &address, Some(&operator.visitor().credentials), false), None);
        }
    });
}

#[test]
fn no_port_of_any_node_gives_a_stranger_anything_and_every_command_works_with_a_token() {
    let network = closed(|spec| (spec.relays, spec.witnesses, spec.has_archive) = (2, 3, true));
    let ledger = Ledger::new(network.dir(), 200);
    ledger.publish(&["trades.csv"]).succeeds();
    assert_every_port_is_closed(&network);
    // A listed relay of an older release does not say that it checks tokens.
    let (file, feed) = (network.feed_file(), network.feed_file().feed);
    let listed = Credentials::load(&network.dir().join("relay-0.toml"), &feed).unwrap();
    assert_eq!(feed_refusal(&feed, &file.upstreams[0], Some(&listed), false), Some(wire::Refusal::Version));
    assert!(query(&network, &[], QUERIES[0]).ends_with(1).stderr().contains("this client has no token"));

    for address in file.relays.iter().chain(&file.archive) {
        for more in [&[][..], &["--no-datagrams"]] {
            let flags = [&AS_ALICE[..], &["--relay", address], more].concat();
            assert!(query(&network, &flags, QUERIES[0]).succeeds().stdout().contains("200"));
        }
    }
    query(&network, &[&AS_ALICE[..], &["--record", "receipt"]].concat(), &network.trades_until_now())
        .succeeds();
    let verify =
        network.run(&[&["verify", "--feed", "feed.toml", "receipt"], &AS_ALICE[..]].concat()).succeeds();
    assert!(verify.stderr().contains("checked: the feed's present history"));
    let inspect = network.run(&["tokens", "inspect", "--feed", "feed.toml", "alice.jwt"]).succeeds();
    assert_eq!(inspect.events()[0]["sub"], "alice");
    for flags in [&["--operator", "operator.toml"][..], &[&["--feed", "feed.toml"], &AS_ALICE[..]].concat()] {
        let mut status = network.run(&[&["status", "--json"], flags].concat());
        status.exit_code();
        let printed = status.events().remove(0);
        assert!(
            printed["issuers"][0] == "broker" && !printed.to_string().contains("cannot serve"),
            "{printed}"
        );
    }

    let mut ports = Ports::new(None);
    let [http, metrics] = [(); 2].map(|()| ports.take().unwrap());
    let _serve = network.run(&[&["serve", "--feed", "feed.toml", "--listen", &http], &AS_ALICE[..]].concat());
    let _probe =
        network.run(&[&["probe", "--feed", "feed.toml", "--metrics", &metrics], &AS_ALICE[..]].concat());
    let get = |address: &str, path: &str| {
        let (mut socket, mut answer) = (TcpStream::connect(address).ok()?, String::new());
        write!(socket, "GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").ok()?;
        socket.read_to_string(&mut answer).ok().map(|_| answer)
    };
    wait_until("serve answers", || {
        get(&http, "/query?q=SELECT+*+FROM+trades+WINDOW+1h").is_some_and(|answer| answer.contains("COPPER"))
    });
    let is_served =
        |line: &&str| line.contains("epochs_total") && line.contains("on_time") && !line.ends_with(" 0");
    wait_until("the probe is served", || {
        get(&metrics, "/metrics").is_some_and(|it| it.lines().filter(is_served).count() == 4)
    });
}

#[test]
#[ignore = "long"]
fn a_running_feed_is_closed_under_a_holder_whose_token_is_renewed_billed_and_withdrawn() {
    let network = Network::start(2);
    let broker = new_key(&network, "broker");
    new_key(&network, "alice");
    issue(&network, "10s", &[]);
    let open_file = fs::read(network.dir().join("feed.toml")).unwrap();
    let (ledger, mut stranger) = (Ledger::new(network.dir(), 2000), network.watch(&[], &[]));
    let mut holder = network.watch(&[0, 1], &[&AS_ALICE[..], &["--from", "0"]].concat());
    [&mut stranger, &mut holder].into_iter().for_each(|it| it.wait_for_event("a result", is_fresh));
    network.operate(&["tokens", "close", "--issuer", &format!("broker={broker}")]).succeeds();
    ledger.publish(&["trades.csv"]).succeeds();

    // Nodes that come back with no disk, and with files from when the feed was open, learn that it is closed.
    let closed_file = fs::read(network.dir().join("feed.toml")).unwrap();
    fs::write(network.dir().join("feed.toml"), open_file).unwrap();
    [Node::Relay(1), Node::Exchange(1)].into_iter().for_each(|node| network.erase(node));
    network.wait_ready().unwrap();
    fs::write(network.dir().join("feed.toml"), closed_file).unwrap();
    issue(&network, "10s", &[]);
    assert_every_port_is_closed(&network);

    let mut issued_at = Instant::now() - Duration::from_secs(3);
    wait_until("the relay has written usage", || {
        if issued_at.elapsed() > Duration::from_secs(2) {
            issue(&network, "10s", &[]);
            issued_at = Instant::now();
        }
        !usage(&network, Node::Relay(0)).is_empty()
    });
    assert!(stranger.ends_with(1).stdout().contains("no token"));
    assert!(
        holder.events().iter().all(|event| event["event"] != "refused" || event["refusal"] != "unauthorized")
    );
    issue(&network, "1h", &[]);
    network.kill(Node::Relay(0)).unwrap();
    let line = usage(&network, Node::Relay(0)).remove(0);
    assert!(["results", "bytes", "connected_s"].iter().all(|name| line[name].as_f64() > Some(0.0)), "{line}");
    let other = network.relay(1);
    holder.wait_for_event("a failover", |event| is_fresh(event) && event["relay"] == other);
    network.restart(Node::Relay(0)).unwrap();
    ledger.check_watch(&mut holder);

    network.operate(&["tokens", "withdraw", "broker"]).succeeds();
    let holder = holder.ends_with(1);
    assert!(holder.stdout().contains("issuer has been withdrawn"));
    assert!(network.log(Node::Relay(1)).contains(r#"holder="alice""#));
    let logs = [Node::Relay(0), Node::Relay(1)].map(|node| network.log(node)).concat();
    assert!(![logs, holder.stdout(), holder.stderr()].concat().contains("eyJ"));
    network.stop(Node::Relay(1)).unwrap();
    wait_until("a relay that stops has written usage", || !usage(&network, Node::Relay(1)).is_empty());

    network.operate(&["tokens", "open"]).succeeds();
    wait_until("a stranger is served", || {
        query(&network, &["--relay", &network.relay(0)], QUERIES[0]).exit_code() == Some(0)
    });
}

#[test]
#[ignore = "long"]
fn a_restored_exchange_fetches_a_closed_feeds_history_from_its_witness() {
    let network = closed(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    network.operate(&["backup", "--to", "backup"]).succeeds();
    let ledger = Ledger::new(network.dir(), 500);
    ledger.publish(&["trades.csv"]).succeeds();
    network.pass_pages(3);
    network.restore_all("backup");
    network.recover(&[]);
    network.wait_ready().unwrap();
    // It then has only what the members have fetched back.
    network.erase(Node::Relay(0));
    let mut watch = network.watch(&[0], &[&AS_ALICE[..], &["--from", "0"]].concat());
    ledger.check_watch(&mut watch);
    watch.signal(Signal::TERM);
    assert_every_port_is_closed(&network);

    // Credentials that have been replaced get nothing, from a witness either.
    let (feed, address) = (network.feed_file().feed, network.relay(0));
    let old = Credentials::load(&network.dir().join("relay-0.toml"), &feed).unwrap();
    network.operate(&["relays", "issue", "--out", "new.toml", &address]).succeeds();
    assert_eq!(
        feed_refusal(&feed, &network.node(WITNESS).address, Some(&old), true),
        Some(wire::Refusal::Closed)
    );
    network.operate(&["relays", "add", "later.invalid:1"]).succeeds();
    assert!(fs::read_to_string(network.dir().join("feed.toml")).unwrap().contains("[closed.issuers]"));
}

#[test]
fn a_witness_learns_which_credentials_were_voided_while_the_feed_was_open_or_before_it_got_its_disk() {
    let network = Network::start(1);
    let (feed, witness) = (network.feed_file().feed, network.node(WITNESS).address);
    network.operate(&["relays", "issue", "--out", "new.toml", &network.relay(0)]).succeeds();
    network.operate(&["relays", "issue", "--own", "--out", "own.toml", "own.invalid:1"]).succeeds();
    network.operate(&["relays", "remove", "own.invalid:1"]).succeeds();
    network.operate(&["tokens", "close"]).succeeds();
    let refusal = |file: &str| {
        let credentials = Credentials::load(&network.dir().join(file), &feed).unwrap();
        refusal_of(&feed, &witness, Some(&credentials), true, Some(&wire::Request::Checkpoint))
    };
    for is_new in [false, true] {
        if is_new {
            network.erase(WITNESS);
            wait_until("the witness listens", || TcpStream::connect(&witness).is_ok());
        }
        for file in ["relay-0.toml", "own.toml"] {
            wait_until("void credentials are refused", || refusal(file) == Some(wire::Refusal::Closed));
        }
        assert_eq!(refusal("new.toml"), None);
    }
}

#[test]
fn behind_nginx_a_relay_serves_a_holder_and_a_member_and_no_stranger() {
    let (network, mut ports) = (closed(|spec| spec.relays = 1), Ports::new(None));
    let own = ports.take().unwrap();
    let Some((_nginx, front)) = nginx(&network, "relay.md", &[&own]) else { return };
    let url = format!("ws://{front}");
    network.operate(&["relays", "add", "--out", "front.toml", &url]).succeeds();
    let words = "relay --feed feed.toml --credentials front.toml --dir front --listen";
    let _relay = network.run(&Vec::from_iter(words.split(' ').chain([&*own])));
    query(&network, &[&AS_ALICE[..], &["--relay", &url]].concat(), QUERIES[0]).succeeds();
    assert!(query(&network, &["--relay", &url], QUERIES[0]).ends_with(1).stderr().contains("has no token"));

    let visitor = Operator::load(network.dir().join("operator.toml")).unwrap().visitor();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let stranger = Visit::start(&visitor.feed, &url).await.unwrap().packed_checkpoint().await;
        assert!(matches!(stranger, Err(CallError::Refused(wire::Refusal::Closed))));
        visitor.visit(&url).await.unwrap().packed_checkpoint().await.unwrap();
    });
}

#[test]
#[ignore = "long"]
fn the_benchmark_runs_on_a_closed_feed() {
    let dir = tempfile::tempdir().unwrap();
    let workload = "closed = true\nhistory = '3s'\nduration = '5s'\n[market]\nrate = 200\nsymbols = 10\n\
                    [[subscribers]]\nshare = 1.0\nquery = 'SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW 1s'\n";
    fs::write(dir.path().join("closed.toml"), workload).unwrap();
    let bench =
        tickproof(dir.path(), &["bench", "closed.toml", "--subscribers", "20", "--dir", "run", "--json"]);
    let report: Value = serde_json::from_str(bench.succeeds().stdout().lines().last().unwrap()).unwrap();
    assert!(report["results"].as_u64() > Some(0) && report["checked"] == report["results"], "{report}");
    assert!(fs::read_to_string(dir.path().join("run/feed.toml")).unwrap().contains("[closed]"));
}

#[test]
fn off_loopback_a_topology_says_who_may_read_the_feed() {
    let dir = tempfile::tempdir().unwrap();
    let init = |line: &str| {
        let rest = "archive = 'b.invalid:3'\nwitnesses = ['c.invalid:3', 'd.invalid:3']\n\
                    [[exchange]]\naddress = 'a.invalid:1'\nfeed = 'a.invalid:2'\n";
        fs::write(dir.path().join("topology.toml"), format!("{line}\n{rest}")).unwrap();
        tickproof(dir.path(), &["init", "--topology", "topology.toml", "--dir", "net"])
    };
    init("").refuses("access = \"closed\"");
    init("access = 'closed'").succeeds();
    assert!(fs::read_to_string(dir.path().join("net/feed.toml")).unwrap().contains("[closed]"));
}
