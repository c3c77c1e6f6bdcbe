use std::collections::HashMap;

use crate::support::{Network, tickproof};

#[test]
fn a_seed_gives_one_market_with_copper_near_9100() {
    let dir = tempfile::tempdir().unwrap();
    let csv = |seed| {
        let args = ["generate", "--rate", "20000", "--symbols", "30", "--seconds", "2", "--seed", seed];
        tickproof(dir.path(), &args).succeeds().stdout()
    };
    let market = csv("5");
    assert!(market == csv("5") && market != csv("6"));

    let mut prices = HashMap::<&str, Vec<f64>>::new();
    for fields in market.lines().skip(1).map(|line| line.split(',').collect::<Vec<_>>()) {
        prices.entry(fields[0]).or_default().push(fields[1].parse().unwrap());
    }
    assert_eq!(prices.len(), 30);
    assert!((36_000..44_000).contains(&prices.values().map(Vec::len).sum::<usize>()));
    assert!(prices["COPPER"].iter().all(|price| (8_800.0..9_400.0).contains(price)));
}

#[test]
#[ignore = "long"]
fn the_published_market_is_the_written_one() {
    let network = Network::start(1);
    let market = ["generate", "--rate", "2000", "--seconds", "1"];
    network.run(&[&market[..], &["--to", "publisher.toml"]].concat()).succeeds();
    let all = "SELECT * FROM trades WINDOW 1h";
    let events =
        network.run(&["watch", "--feed", "feed.toml", "--json", "--count", "1", all]).succeeds().events();
    let row = |trade: &serde_json::Value| {
        ["symbol", "price", "qty", "side"]
            .map(|field| format!("{},", trade[field].as_str().unwrap()))
            .concat()
    };
    let published: Vec<_> =
        crate::support::results(&events, 0)[0]["added"].as_array().unwrap().iter().map(row).collect();
    assert_eq!(published, network.run(&market).succeeds().stdout().lines().skip(1).collect::<Vec<_>>());
}

#[test]
fn an_impossible_market_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    tickproof(dir.path(), &["generate", "--symbols", "0"]).refuses("--symbols must be");
    tickproof(dir.path(), &["generate", "--seconds", "nan"]).refuses("expected a number of seconds");
}
