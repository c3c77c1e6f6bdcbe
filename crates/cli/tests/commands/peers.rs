//! Other makers' servers, given a run's bare results.

use crate::support::{skip, tickproof};

const WORKLOAD: &str = r#"
history = "2s"
duration = "2s"

[market]
rate = 1000
symbols = 30

[[subscribers]]
share = 1.0
query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW 2s EVERY {pick 100ms 1s}"
"#;

fn report_beside(peer: &str) -> Option<serde_json::Value> {
    if let Err(error) = peer.parse::<tickproof_lab::peers::Peer>().unwrap().check_installed() {
        skip(&error.to_string());
        return None;
    }
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("calm.toml"), WORKLOAD).unwrap();
    let args = ["bench", "calm.toml", "--subscribers", "20", "--exchange", "1", "--against", peer, "--json"];
    Some(tickproof(dir.path(), &args).succeeds().events().remove(0))
}

fn delivers_what_the_relay_did(peer: &str) {
    let Some(report) = report_beside(peer) else { return };
    assert_eq!(report["peers"][peer]["results_per_second"], report["results_per_second"], "{report}");
    assert_eq!(
        report["peers"][peer]["bytes_per_subscriber_second"],
        report["bare_bytes_per_subscriber_second"]
    );
}

#[test]
#[ignore = "needs valkey-server, nats-server and bun: see docs/benchmarking.md"]
fn each_broker_delivers_what_the_relay_did() {
    ["valkey", "nats", "nats-wss", "uws"].into_iter().for_each(delivers_what_the_relay_did);
}

#[test]
#[ignore = "needs bun: see docs/benchmarking.md"]
fn a_vendors_json_has_one_message_for_each_row_that_changed() {
    let Some(report) = report_beside("uws-json") else { return };
    let number = |value: &serde_json::Value| value.as_f64().unwrap();
    let peer = &report["peers"]["uws-json"];
    let messages = number(&peer["results_per_second"]);
    assert!(
        0.0 < messages && messages < number(&report["results_per_second"]),
        "quiet symbols send nothing: {report}"
    );
    let bytes_each = number(&peer["bytes_per_subscriber_second"]) * 20.0 / messages;
    assert!((150.0..200.0).contains(&bytes_each), "{bytes_each}");
}
