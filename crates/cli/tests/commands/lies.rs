//! Each lying mode, through `up --lie` and `watch`.

use rustix::process::{Signal, kill_process};
use tickproof_lab::liar::{self, Mode};

use crate::support::{Network, Scene, wait_until, watch};
use crate::up::{pid, up};

fn is_caught(mode: Mode) {
    let dir = tempfile::tempdir().unwrap();
    let (_cluster, nodes) = up(dir.path(), &["--relays", "2", "--lie", &format!("0={mode}")]);
    let [liar, honest] = [3, 4].map(|node| nodes[node].address.clone());
    // A liar starts out honest. Until it lies, a hiccup must not send the subscriber elsewhere.
    kill_process(pid(&nodes[4]), Signal::STOP).unwrap();
    let mut scene = Scene::start(dir.path(), || watch(dir.path(), &[liar.clone(), honest.clone()], &[]));
    wait_until("the liar has lied", || liar::told(&dir.path().join("relay-0/orders")) > 0);
    // Lateness and silence are no false statements, so there is nothing to reject.
    let is_false = ![Mode::Lag, Mode::Stall, Mode::Any].contains(&mode);
    // Nor is a true update out of its place, which is what some lies are by chance. So wait for one that is false.
    if is_false {
        scene.watch.wait_for_event("a lie is caught", |event| event["event"] == "rejected");
    }
    kill_process(pid(&nodes[4]), Signal::CONT).unwrap();
    scene.watch.wait_for_event("the subscriber leaves the liar", |event| {
        event["event"] == "switched" && event["from"] == *liar && event["to"] == *honest
    });
    scene.wait_until_live();

    let events = scene.finish();
    let rejected: Vec<_> = events.iter().filter(|event| event["event"] == "rejected").collect();
    assert!(rejected.iter().all(|event| event["relay"] == *liar), "{events:?}");
    assert!(!rejected.is_empty() || !is_false, "{events:?}");
}

macro_rules! modes {
    ($($(#[$tier:meta])? $mode:ident)*) => {
        $(#[test]
        $(#[$tier])?
        fn $mode() {
            is_caught(stringify!($mode).parse().unwrap());
        })*

        const _: () = assert!([$(stringify!($mode)),*].len() == Mode::ALL.len());
    };
}

modes! {
    drop
    #[ignore = "long"] forge
    #[ignore = "long"] alter
    #[ignore = "long"] replay
    #[ignore = "long"] swap
    #[ignore = "long"] skip
    #[ignore = "long"] lag
    #[ignore = "long"] stall
    #[ignore = "long"] garbage
    #[ignore = "long"] any
}

/// These two also show that a scene's queries are proven by quotes and by movers.
#[test]
#[ignore = "long"]
fn false_quote() {
    is_caught(Mode::FalseQuote);
}

#[test]
#[ignore = "long"]
fn false_movers() {
    is_caught(Mode::FalseMovers);
}

#[test]
#[ignore = "long"]
fn the_only_relay_starts_lying_on_an_open_connection_and_then_stops() {
    let network = Network::with(|spec| (spec.relays, spec.liars) = (1, [(0, None)].into()));
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    assert_eq!(network.lies_told(0), 0);
    network.lie(0, Some(Mode::Forge)).unwrap();
    scene.watch.wait_for_event("a lie is caught", |event| event["event"] == "rejected");
    wait_until("the lie is counted", || network.lies_told(0) > 0);
    network.lie(0, None).unwrap();
    scene.wait_until_live();
    scene.finish();
}
