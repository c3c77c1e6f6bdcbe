//! A publisher that falls silent or lags does not look like a quiet market.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use jiff::Timestamp;
use parking_lot::Mutex;
use serde_json::Value;
use tickproof_lab::cluster::{Node, Ports};
use tickproof_lab::liar::Mode;

use crate::serve::rig::{Server, target};
use crate::support::{MEMBERS, Network, Run, monitoring, wait_until};

const WHAT: &str = "SELECT count FROM trades WHERE symbol = 'TIN'";
const LIVE: &str = "SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 1s";
const HOURLY: &str = "SELECT count FROM trades WINDOW 1s EVERY 1h";
const PUBLISH: [&str; 7] =
    ["publish", "--to", "publisher.toml", "--columns", "progress=time", "-", "--stream"];

/// A `publish` that reports its source's progress every 50 ms, until it is dropped.
struct Bridge(Arc<Mutex<(Run, Duration)>>);

impl Bridge {
    fn start(network: &Network, stream: &str) -> Self {
        let mut run = network.run(&[&PUBLISH[..], &[stream]].concat());
        run.write("symbol,price,qty,time\n");
        let bridge = Self(Arc::new(Mutex::new((run, Duration::ZERO))));
        let weak = Arc::downgrade(&bridge.0);
        thread::spawn(move || {
            while let Some(shared) = weak.upgrade() {
                let (run, lag) = &mut *shared.lock();
                run.write(&format!(",,,{}\n", Timestamp::now() - *lag));
                thread::sleep(Duration::from_millis(50));
            }
        });
        bridge
    }

    fn lag_by(&self, lag: Duration) {
        self.0.lock().1 = lag;
    }

    /// Sends a trade that was held up, and lags no longer.
    fn catch_up(&self) {
        let (run, lag) = &mut *self.0.lock();
        run.write("TIN,1,1,\n");
        *lag = Duration::ZERO;
    }
}

fn require_first(network: &Network) {
    network.operate(&["progress", "enable"]).succeeds();
    network.operate(&["progress", "require", "first"]).succeeds();
}

fn watch(network: &Network, flags: &[&str]) -> Run {
    network.run(&[&["watch", "--feed", "feed.toml", "--json"], flags].concat())
}

fn end_ns(result: &Value) -> u64 {
    result["end_ns"].as_str().unwrap().parse().unwrap()
}

/// The first result that ends after this call and says this of the sources.
fn next_result(watch: &mut Run, sources: &str) -> Value {
    let (now_ns, mut found) = (Timestamp::now().as_nanosecond() as u64, None);
    watch.wait_for_event(sources, |event| {
        found = Some(event.clone()).filter(|it| it["sources"] == sources && end_ns(it) > now_ns);
        found.is_some()
    });
    found.unwrap()
}

/// Asks for the window of a result of [`LIVE`].
fn receipt(network: &Network, result: &Value, flags: &[&str]) -> Run {
    let [start, end] = [end_ns(result) - 1_000_000_000, end_ns(result)].map(|ns| ns.to_string());
    network.run(
        &[&["query", "--feed", "feed.toml", "--json", "--start", &start, "--end", &end, WHAT], flags]
            .concat(),
    )
}

fn verify(network: &Network, flags: &[&str]) -> Run {
    network.run(&[&["verify", "--feed", "feed.toml"], flags].concat())
}

#[test]
fn a_lagging_publisher_is_told_of_everywhere_and_fails_its_receipts() {
    let mut ports = Ports::new(None);
    let metrics = ports.take().unwrap();
    let network =
        Network::with_topology(|spec| spec.relays = 1, |it| it.exchange[0].metrics = Some(metrics.clone()));
    let (bridge, mut live) = (Bridge::start(&network, "day"), watch(&network, &[LIVE]));
    let mut hourly = watch(&network, &[HOURLY]);
    hourly.wait_for_event("the first result", |event| event["event"] == "result");
    let early = hourly.events().pop().unwrap();
    require_first(&network);
    let sound = next_result(&mut live, "kept_up");

    bridge.lag_by(Duration::from_secs(60));
    let lacking = next_result(&mut live, "behind");
    assert_eq!(lacking["incomplete"], true);
    hourly.wait_for_event("a long step is told", |event| event["event"] == "sources_behind");
    assert!(network.report()["warnings"].to_string().contains("publisher first lags by"));
    let public = network.run(&["status", "--quick", "--feed", "feed.toml"]).ends_with(1);
    assert!(public.stdout().contains("a publisher has been silent or lagging since"));
    let page = monitoring::page(&metrics, "/metrics");
    assert!(page.contains("tickproof_exchange_publisher_lag_seconds{publisher=\"first\"}"));
    monitoring::check_alerts("publisher", &page);
    let server = Server::start(&network, &[]);
    let mut readers = [(); 2].map(|()| {
        let mut reader = server.watch(LIVE);
        reader.until(|event| event["event"] == "sources_behind");
        assert_eq!(reader.result()["sources"], "behind");
        reader
    });

    bridge.catch_up();
    next_result(&mut live, "kept_up");
    hourly.wait_for_event("the end is told", |event| event["event"] == "sources_caught_up");
    readers.iter_mut().for_each(|reader| drop(reader.until(|event| event["event"] == "sources_caught_up")));
    let with_late_trade = Vec::from_iter(live.events().into_iter().filter(|it| it["rows"][0]["count"] == 1));
    assert!(with_late_trade.len() == 10 && with_late_trade.iter().all(|result| result["incomplete"] == true));

    let kept_up = receipt(&network, &sound, &["--record", "sound"]).succeeds().events().remove(0);
    assert!(["start_lag_ms", "end_lag_ms"].iter().all(|edge| kept_up[edge].as_u64().unwrap() <= 1000));
    assert!(
        verify(&network, &["sound"])
            .succeeds()
            .stderr()
            .contains("kept up throughout; the slowest lagged by")
    );
    receipt(&network, &early, &["--record", "early"]).succeeds();
    assert!(verify(&network, &["early"]).succeeds().stderr().contains("no word of its publishers' progress"));

    let refusals = [
        receipt(&network, &lacking, &["--record", "lacking"]).ends_with(1),
        verify(&network, &["lacking"]).ends_with(1),
    ];
    assert!(
        refusals.iter().all(|run| run.stdout().is_empty() && run.stderr().contains("--accept-incomplete"))
    );
    let accepted = receipt(&network, &lacking, &["--accept-incomplete"]).succeeds().events().remove(0);
    assert_eq!(accepted["sources"], "behind");
    assert!(
        verify(&network, &["--accept-incomplete", "lacking"])
            .succeeds()
            .stdout()
            .contains(" sources=behind ")
    );
    let fixed = target("/query", accepted["text"].as_str().unwrap());
    server.get(&fixed).expect(409, "incomplete=accept");
    assert!(server.get_ok(&(fixed + "&incomplete=accept&format=csv")).ends_with(",behind\n"));
}

#[test]
fn the_operator_names_publishers_sets_their_lag_and_retires_them() {
    let network = Network::start(1);
    let progress = |args: &[&str]| network.operate(&[&["progress"], args].concat());
    assert!(progress(&["require", "first"]).ends_with(1).stderr().contains("tickproof progress enable"));
    require_first(&network);
    assert!(progress(&["require", "nobody"]).ends_with(1).stderr().contains("no publisher named"));
    progress(&["lag", "0"]).refuses("between 0.001 and 3600");
    assert!(network.report()["warnings"].to_string().contains("publisher first has reported no progress"));
    let (bridge, mut live) = (Bridge::start(&network, "day"), watch(&network, &[LIVE]));
    next_result(&mut live, "kept_up");
    bridge.lag_by(Duration::from_secs(2));
    next_result(&mut live, "behind");
    assert!(
        progress(&["lag", "30"])
            .succeeds()
            .stdout()
            .starts_with("publishers may lag by 30000 ms: first lags by")
    );
    next_result(&mut live, "kept_up");

    drop(bridge);
    progress(&["lag", "0.5"]).succeeds();
    network.operate(&["publishers", "revoke", "first"]).succeeds();
    next_result(&mut live, "behind");
    progress(&["retire", "first"]).succeeds();
    let retired_ns = Timestamp::now().as_nanosecond() as u64;
    live.wait_for_event("results have no word", |event| {
        event["event"] == "result" && end_ns(event) > retired_ns && event.get("sources").is_none()
    });
}

#[test]
fn a_stream_that_keeps_up_does_not_hide_another_of_its_publishers_that_has_died() {
    let network = Network::start(1);
    require_first(&network);
    let ([_metals, grains], mut live) =
        (["metals", "grains"].map(|stream| Bridge::start(&network, stream)), watch(&network, &[LIVE]));
    wait_until("both have reported", || network.report()["progress"]["streams"]["first"] == 2);
    next_result(&mut live, "kept_up");
    drop(grains);
    let lacking = next_result(&mut live, "behind");
    receipt(&network, &lacking, &[]).ends_with(1);
    wait_until("status warns", || {
        network.report()["warnings"].to_string().contains("the slowest of 2 streams")
    });

    for action in ["retire", "require"] {
        network.operate(&["progress", action, "first"]).succeeds();
    }
    next_result(&mut live, "kept_up");
}

#[test]
fn a_time_in_another_unit_is_refused() {
    let network = Network::start(0);
    let mut run = network.run(&[&PUBLISH[..], &["day"]].concat());
    run.write(&format!("symbol,price,qty,time\nTIN,1,1,{}\n", Timestamp::now().as_millisecond()));
    run.refuses("looks like Unix milliseconds");
}

#[test]
#[ignore = "long"]
fn a_relay_that_hides_a_lapse_is_rejected() {
    let network = Network::with(|spec| (spec.relays, spec.liars) = (1, [(0, Some(Mode::HideLag))].into()));
    let mut live = watch(&network, &[LIVE]);
    live.wait_for_event("a result", |event| event["event"] == "result");
    require_first(&network);
    let named_ns = Timestamp::now().as_nanosecond() as u64;
    live.wait_for_event("the lie is caught", |event| event["event"] == "rejected");
    network.lie(0, None).unwrap();
    next_result(&mut live, "behind");
    let later = |event: &Value| event["event"] == "result" && end_ns(event) > named_ns;
    assert!(live.events().into_iter().filter(later).all(|result| result["sources"] == "behind"));
}

#[test]
#[ignore = "long"]
fn progress_outlives_a_failover_a_cold_start_and_a_backup_from_before_it() {
    let network = Network::start(1);
    network.operate(&["backup", "--to", "backup"]).succeeds();
    require_first(&network);
    network.operate(&["progress", "lag", "0.8"]).succeeds();
    let (bridge, mut live) = (Bridge::start(&network, "day"), watch(&network, &[LIVE]));
    let sound = next_result(&mut live, "kept_up");
    let leader = network.leader().unwrap();
    network.kill(leader).unwrap();
    next_result(&mut live, "kept_up");
    network.wipe(leader).and_then(|()| network.restart(leader)).unwrap();
    network.wait_ready().unwrap();

    network.pass_pages(2);
    let all = [&MEMBERS[..], &[Node::Relay(0)]].concat();
    network.kill_together(&all).unwrap();
    all.iter().for_each(|node| network.restart(*node).unwrap());
    next_result(&mut live, "kept_up");

    drop(bridge);
    network.restore_all("backup");
    network.recover(&[]);
    let lacking = next_result(&mut live, "behind");
    wait_until("the members answer", || network.report()["progress"]["allowed_lag_ms"] == 800);
    let _bridge = Bridge::start(&network, "after");
    next_result(&mut live, "kept_up");
    receipt(&network, &sound, &[]).succeeds();
    receipt(&network, &lacking, &[]).ends_with(1);
    assert!(live.events().iter().all(|event| event["event"] != "rejected"));
}
