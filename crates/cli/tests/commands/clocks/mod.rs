//! A real `watch` that is stopped or suspended, or whose wall clock is wrong.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Ledger, Network, QUERIES, Run, command, preload, watch_args};

const MINUTE_S: i64 = 60;
const HOUR_S: i64 = 3600;

/// The clocks of the processes that it starts.
struct Clocks<'a> {
    network: &'a Network,
    library: PathBuf,
    shifts: PathBuf,
}

impl<'a> Clocks<'a> {
    fn new(network: &'a Network) -> Self {
        let library = preload(network.dir(), "shift", include_str!("shift.rs"));
        let shifts = network.dir().join("shifts");
        let clocks = Self { network, library, shifts };
        // `status` does read the wall clock, so it shows that the shift takes hold in this program.
        clocks.shift(HOUR_S, 0);
        let status = clocks.run(&["status", "--feed", "feed.toml"]).ends_with(1);
        // It reads the clock before it asks, so the newest epoch may have ended a little later.
        let text = status.stdout();
        let age_s: f64 =
            text.split("the newest epoch ended ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!((3590.0..3700.0).contains(&age_s), "{text}");
        clocks
    }

    /// Sets how far ahead the wall clock is, and the clock that counts suspend.
    fn shift(&self, wall_s: i64, boot_s: i64) {
        self.write(wall_s, boot_s, 0);
    }

    fn write(&self, wall_s: i64, boot_s: i64, all_s: i64) {
        let draft = self.shifts.with_extension("draft");
        fs::write(&draft, format!("{wall_s} {boot_s} {all_s}")).unwrap();
        fs::rename(draft, &self.shifts).unwrap();
    }

    fn run(&self, args: &[&str]) -> Run {
        let mut command = command(self.network.dir(), args);
        Run::start(command.env("LD_PRELOAD", &self.library).env("CLOCK_SHIFTS", &self.shifts))
    }

    fn watch(&self) -> Run {
        self.run(&watch_args(&[self.network.relay(0)], &[]))
    }
}

fn now_ns() -> u128 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos()
}

fn end_ns(event: &Value) -> Option<u128> {
    event["end_ns"].as_str().map(|end| end.parse().unwrap())
}

/// Waits until every query has a fresh result for a window that has yet to end.
#[track_caller]
fn wait_until_fresh(watch: &mut Run) {
    let from_ns = now_ns();
    for query in 0..QUERIES.len() {
        watch.wait_for_event("every query is fresh", |event| {
            event["query"] == query && event["fresh"] == true && end_ns(event) > Some(from_ns)
        });
    }
}

/// Stops `watch` for 3 s, in which `meanwhile` runs. What ages in its socket must not be fresh, and later results must.
#[track_caller]
fn assert_a_stop_shows(watch: &mut Run, meanwhile: impl FnOnce()) {
    wait_until_fresh(watch);
    watch.signal(Signal::STOP);
    // By then it has surely stopped, and the pipe has been read.
    thread::sleep(Duration::from_millis(500));
    let stopped_ns = now_ns();
    meanwhile();
    thread::sleep(Duration::from_secs(3));
    let woken_ns = now_ns();
    watch.signal(Signal::CONT);
    wait_until_fresh(watch);
    let mut aged = watch.events();
    aged.retain(|event| {
        end_ns(event).is_some_and(|end| (stopped_ns..woken_ns - 2_000_000_000).contains(&end))
    });
    assert!(aged.len() >= 9 && aged.iter().all(|result| result["fresh"] == false));
}

#[test]
#[ignore = "long"]
fn results_that_aged_in_the_socket_of_a_stopped_watch_are_not_fresh() {
    let network = Network::start(1);
    for flags in [&[][..], &["--no-datagrams"]] {
        assert_a_stop_shows(&mut network.watch(&[0], flags), || {});
    }
}

#[test]
#[ignore = "long"]
fn a_wall_clock_that_is_minutes_off_or_steps_makes_no_old_result_fresh_and_loses_none() {
    let network = Network::start(1);
    let (clocks, ledger) = (Clocks::new(&network), Ledger::new(network.dir(), 2000));
    ledger.publish(&["trades.csv"]).succeeds();
    for off_s in [-5 * MINUTE_S, 5 * MINUTE_S] {
        clocks.shift(off_s, 0);
        let mut watch = clocks.watch();
        // The second step hides the stop from the wall clock.
        let mut wall_s = off_s;
        for step_s in [0, -3, HOUR_S, -HOUR_S] {
            wall_s += step_s;
            assert_a_stop_shows(&mut watch, || clocks.shift(wall_s, 0));
        }
        ledger.check(&watch.events());
    }
}

#[test]
fn a_suspend_turns_every_query_stale_until_a_new_nonce_is_answered() {
    let network = Network::start(1);
    let clocks = Clocks::new(&network);
    clocks.shift(0, 0);
    let mut watch = clocks.watch();
    wait_until_fresh(&mut watch);
    let before = watch.events().len();
    // The wall clock is left alone, so only the right clock shows it.
    clocks.shift(0, HOUR_S);
    wait_until_fresh(&mut watch);
    let events = watch.events();
    for query in 0..QUERIES.len() {
        assert!(events[before..].iter().any(|event| event["event"] == "stale" && event["query"] == query));
    }
}

#[test]
#[ignore = "long"]
fn results_that_aged_while_every_clock_stood_still_are_not_fresh() {
    let network = Network::start(1);
    let clocks = Clocks::new(&network);
    for flags in [&[][..], &["--no-datagrams"]] {
        clocks.write(0, 0, 3);
        let mut watch = clocks.run(&watch_args(&[network.relay(0)], flags));
        assert_a_stop_shows(&mut watch, || clocks.write(0, 0, 0));
    }
}
