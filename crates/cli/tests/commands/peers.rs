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

fn delivers_what_the_relay_did(peer: &str) {
    if let Err(error) = peer.parse::<tickproof_lab::peers::Peer>().unwrap().check_installed() {
        return skip(&error.to_string());
    }
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("calm.toml"), WORKLOAD).unwrap();
    let args = ["bench", "calm.toml", "--subscribers", "20", "--exchange", "1", "--against", peer, "--json"];
    let report = &tickproof(dir.path(), &args).succeeds().events()[0];
    assert_eq!(report["peers"][peer]["results_per_second"], report["results_per_second"], "{report}");
    assert_eq!(
        report["peers"][peer]["bytes_per_subscriber_second"],
        report["bare_bytes_per_subscriber_second"]
    );
}

#[test]
#[ignore = "needs valkey-server, nats-server and bun: see docs/peers.md"]
fn each_broker_delivers_what_the_relay_did() {
    ["valkey", "nats", "nats-wss", "uws"].into_iter().for_each(delivers_what_the_relay_did);
}
