//! The Rust library, and the corners of `watch`: its files, TLS and other people's text.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use rustix::process::Signal;
use tickproof_client::{Client, Event, QueryId};
use tickproof_core::{Digest, Side, Submission};
use tickproof_publisher::{Publisher, PublisherFile, Start, TradeBatch};

use crate::support::{Network, Run, results, wait_until};

#[path = "../../../client/examples/exactly_once.rs"]
#[expect(dead_code, reason = "its `main`")]
mod exactly_once;

const COUNT: &str = "SELECT count FROM trades WINDOW 1s";

fn watch(network: &Network, args: &[&str]) -> Run {
    let exec = if args.contains(&"--cursor") { &["--exec=cat"][..] } else { &[] };
    network.run(&[&["watch", "--feed", "feed.toml"], exec, args].concat())
}

fn epochs(run: &Run) -> Vec<u64> {
    results(&run.events(), 0).iter().map(|result| result["epoch"].as_u64().unwrap()).collect()
}

#[tokio::test]
#[ignore = "long"]
async fn the_library_loses_nothing_to_cancelling_and_takes_queries_at_any_time() {
    let network = Network::start(2);
    let mut client = Client::new(&network.feed_file());
    assert_eq!(client.next().await, None);
    client.subscribe(COUNT).unwrap();
    let task = tokio::spawn(async move {
        let mut epochs = [Vec::new(), Vec::new()];
        loop {
            match tokio::time::timeout(Duration::from_millis(3), client.next()).await {
                Ok(Some(Event::Result { query, answer, .. })) => {
                    epochs[query.0 as usize].push(answer.epoch().0);
                    match (query, epochs[query.0 as usize].len()) {
                        (QueryId(0), 5) => _ = client.subscribe(COUNT).unwrap(),
                        (_, 10) => client.unsubscribe(query),
                        _ => {}
                    }
                }
                Ok(None) => return epochs,
                _ => {}
            }
        }
    });
    for epochs in task.await.unwrap() {
        assert_eq!(epochs, Vec::from_iter(epochs[0]..epochs[0] + 10));
    }
}

#[tokio::test]
#[ignore = "long"]
async fn single_queries_use_up_no_number() {
    let network = Network::start(1);
    let mut client = Client::new(&network.feed_file());
    for number in [0, 1].map(QueryId) {
        client.symbols(drop).await.unwrap();
        assert_eq!(client.subscribe(COUNT), Ok(number));
        assert_eq!(client.stats().ages[0].0, number);
        let query = loop {
            if let Event::Result { query, .. } = client.next().await.unwrap() {
                break query;
            }
        };
        client.unsubscribe(number);
        assert_eq!((query, client.stats().ages.len()), (number, 0));
    }
}

#[tokio::test]
#[ignore = "long"]
async fn the_librarys_example_counts_each_trade_once_however_often_it_is_stopped() {
    let network = Network::start(1);
    let (feed, state) = (network.dir().join("feed.toml"), network.dir().join("state"));
    let stored = || serde_json::from_slice::<serde_json::Value>(&fs::read(&state).ok()?).ok();
    let run_until = async |done: &dyn Fn(serde_json::Value) -> bool| {
        let watching = async {
            while !stored().is_some_and(done) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            outcome = exactly_once::count(&feed, &state) => panic!("it ended: {outcome:?}"),
            stopped = tokio::time::timeout(Duration::from_secs(60), watching) => stopped.unwrap(),
        }
    };
    run_until(&|_| true).await;
    fs::write(network.dir().join("trades.csv"), format!("symbol,price,qty\n{}", "COPPER,1,1\n".repeat(7)))
        .unwrap();
    for round in 1..=4 {
        network
            .run(&["publish", "--to", "publisher.toml", "--stream", &round.to_string(), "trades.csv"])
            .succeeds();
        run_until(&|state| state["trades"].as_u64() >= Some(7 * round)).await;
        assert_eq!(stored().unwrap()["trades"], 7 * round);
    }
}

#[test]
#[ignore = "long"]
fn a_resumed_watch_carries_on_its_recording_past_a_torn_frame() {
    let network = Network::start(1);
    let args = ["--json", "--count", "3", "--from", "2", "--cursor", "place", "--record", "proofs", COUNT];
    assert_eq!(epochs(&watch(&network, &args).succeeds()), [2, 3, 4]);
    let path = network.dir().join("proofs");
    fs::write(&path, [&fs::read(&path).unwrap()[..], &[100, 4, 1]].concat()).unwrap();
    let verify = || network.run(&["verify", "--feed", "feed.toml", "--json", "proofs"]);
    assert!(verify().ends_with(1).stderr().contains("cut short"));

    assert_eq!(epochs(&watch(&network, &args).succeeds()), [5, 6, 7]);
    let verified = verify().succeeds();
    assert_eq!(epochs(&verified), [2, 3, 4, 5, 6, 7]);
    assert!(verified.stderr().contains(COUNT));

    let end_ns: i128 = verified.events()[1]["end_ns"].as_str().unwrap().parse().unwrap();
    let time = |time_ns| jiff::Timestamp::from_nanosecond(time_ns).unwrap().to_string();
    for (from, epoch) in [(end_ns.to_string(), 3), (time(end_ns), 3), (time(end_ns + 1), 4), (time(0), 0)] {
        assert_eq!(
            epochs(&watch(&network, &["--json", "--count", "1", "--from", &from, COUNT]).succeeds()),
            [epoch]
        );
    }
}

#[test]
#[ignore = "long"]
fn a_watch_stopped_before_any_result_leaves_a_recording_of_none_and_can_run_again() {
    let network = Network::start(1);
    let verify = || network.run(&["verify", "--feed", "feed.toml", "--json", "proofs"]);
    for (signal, code) in [(Signal::TERM, Some(0)), (Signal::KILL, None)] {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        silent.set_nonblocking(true).unwrap();
        let relay = silent.local_addr().unwrap().to_string();
        let run = watch(&network, &["--relay", &relay, "--record", "proofs", COUNT]);
        let mut connection = None;
        wait_until("it dials", || {
            connection = silent.accept().ok();
            connection.is_some()
        });
        run.signal(signal);
        run.ends_with(code);
        assert!(verify().ends_with(1).stderr().contains("it proves no result"));
    }
    watch(&network, &["--count", "2", "--from", "2", "--record", "proofs", COUNT]).succeeds();
    assert_eq!(epochs(&verify().succeeds()), [2, 3]);
}

#[test]
#[ignore = "long"]
fn files_that_hold_something_else_are_refused_and_kept() {
    let network = Network::start(1);
    watch(&network, &["--count", "1", "--cursor", "place", "--record", "proofs", COUNT]).succeeds();
    let contents =
        || ["place", "proofs", "feed.toml"].map(|name| fs::read(network.dir().join(name)).unwrap());
    let before = contents();
    watch(&network, &["--cursor", "place", "SELECT vwap FROM trades WINDOW 1s"]).refuses("other queries");
    watch(&network, &["--cursor", "feed.toml", COUNT]).refuses("it is no cursor file");
    watch(&network, &["--cursor", "absent/place", COUNT]).refuses("--cursor absent/place");
    watch(&network, &["--record", "proofs", COUNT]).refuses("exists");
    watch(&network, &["--cursor", "place", "--record", "feed.toml", COUNT]).refuses("exists");
    watch(&network, &["--from", "yesterday", COUNT]).refuses("2027-01-05T13:00:00Z");
    watch(&network, &["--from", "1799150470000", COUNT]).refuses("Unix milliseconds");
    watch(&network, &["--cursor", ".", COUNT]).refuses("not a regular file");
    watch(&network, &["--relay", "7101", COUNT]).refuses("HOST:PORT");

    let mut other = network.feed_file();
    other.feed.id = Digest([1; 32]);
    fs::write(network.dir().join("other.toml"), other.to_string()).unwrap();
    network
        .run(&["watch", "--feed", "other.toml", "--exec=cat", "--cursor", "place", COUNT])
        .refuses("another feed");
    let ended = network.run(&["watch", "--feed", "other.toml", "--json", COUNT]).ends_with(1);
    assert_eq!(ended.events().pop().unwrap()["event"], "ended");
    assert_eq!(contents(), before);
}

#[test]
#[ignore = "long"]
fn a_tls_relay_is_used_only_if_its_certificate_is_trusted() {
    let keys = tempfile::tempdir().unwrap();
    let save = |name: &str, pem: String| {
        fs::write(keys.path().join(name), pem).unwrap();
        keys.path().join(name).to_str().unwrap().to_owned()
    };
    let [ours, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let (chain, other) = (save("chain", ours.cert.pem()), save("other", other.cert.pem()));
    let key = save("key", ours.signing_key.serialize_pem());
    let network = Network::with(|spec| {
        spec.relays = 1;
        spec.relay_args = ["--tls-cert", &chain, "--tls-key", &key].map(String::from).into();
    });
    let relay = format!("tls://{}", network.relay(0));
    let trusting =
        |roots| watch(&network, &["--json", "--count", "20", "--relay", &relay, "--tls-ca", roots, COUNT]);
    assert_eq!(epochs(&trusting(&chain).succeeds()).len(), 20);
    trusting(&key).refuses("no usable PEM certificate");

    let mut doubting = trusting(&other);
    doubting.wait_for_event("it turns stale", |event| event["event"] == "stale");
    let doubting = doubting.killed();
    assert!(epochs(&doubting).is_empty() && doubting.stderr().contains("certificate"));
}

#[tokio::test]
async fn symbols_and_refs_stay_text_in_every_form() {
    let network = Network::start(1);
    let (symbol, reference) = ("\u{1b}[2J\u{9b}A\u{202e}", "x qty=9\n# fresh");
    // `publish` refuses such a symbol, and the library does not.
    let (mut batch, (price, qty)) = (TradeBatch::default(), ("1.50".parse().unwrap(), "2".parse().unwrap()));
    batch.push(&Submission { symbol, price, qty, side: Side::ALL[0], reference });
    let file = PublisherFile::load(&network.dir().join("publisher.toml")).unwrap();
    let (mut publisher, mut acks) = Publisher::open(&file, "odd", Start::New).await.unwrap();
    publisher.send(batch).await.unwrap();
    acks.next().await.unwrap().unwrap();
    let queries =
        ["SELECT * FROM trades WINDOW 1h", "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 1h"];
    let [plain, json] = [&[][..], &["--json"]]
        .map(|flags| watch(&network, &[flags, &["--count", "1"], &queries].concat()).succeeds());
    for output in [plain.stdout(), json.stdout()] {
        assert!(output.chars().all(|character| matches!(character, ' '..='~' | '\n')), "{output:?}");
    }
    assert!(plain.stdout().contains(r#"price=1.5 qty=2 ref="x qty=9\\n# fresh""#), "{}", plain.stdout());
    let events = json.events();
    let trade = &results(&events, 0)[0]["added"][0];
    assert_eq!((&trade["symbol"], &trade["ref"]), (&symbol.into(), &reference.into()));
}
