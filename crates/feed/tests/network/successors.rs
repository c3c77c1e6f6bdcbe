//! A relay outlives the upstreams of its feed file.

use tempfile::TempDir;
use tickproof_core::FeedFile;

use crate::rig::{Exchange, Relay, eventually, listener};

#[test]
fn a_relay_follows_the_successors_of_all_its_upstreams_and_remembers_them() {
    let exchange = Exchange::small(4);
    let nodes = &exchange.file.upstreams;
    let file = FeedFile { upstreams: nodes[..2].to_vec(), ..exchange.file.clone() };
    exchange.set_upstreams(&nodes[..2]);
    let relay = Relay::start(&file, listener().0, TempDir::new().unwrap(), |_| {});
    relay.passes(&exchange, 2);
    for old in 0..2 {
        exchange.set_upstreams(&nodes[old + 1..old + 3]);
        exchange.kill(old);
        let stored = || std::fs::read_to_string(relay.dir().join("upstreams.txt")).unwrap_or_default();
        eventually("it knows the successor", || stored().contains(&nodes[old + 2]));
        relay.passes(&exchange, 2);
    }
    Relay::start(&file, listener().0, relay.stop(), |_| {}).passes(&exchange, 2);
}

#[test]
fn a_false_successor_cuts_nobody_off() {
    let (exchange, dir) = (Exchange::small(1), TempDir::new().unwrap());
    std::fs::write(dir.path().join("upstreams.txt"), listener().1).unwrap();
    Relay::start(&exchange.file, listener().0, dir, |_| {}).passes(&exchange, 2);
}
