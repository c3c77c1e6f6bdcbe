//! Kinds of trade, from `publish` to queries and receipts.

use std::fs;

use serde_json::{Value, json};

use crate::support::{Network, Run};

const TAPE: &str =
    "symbol,price,qty,COND\nIBM,100,5,@\nIBM,90,1,@  I\nIBM,101,7,\nIBM,101,900,M\nTIN,3,2,I\n";
const KINDS: &str = "odd=I|@  I,info=M,regular=*";

fn publish(network: &Network, flags: &[&str]) -> Run {
    fs::write(network.dir().join("tape.csv"), TAPE).unwrap();
    network
        .run(&[&["publish", "--to", "publisher.toml", "tape.csv", "--columns", "kind=COND"], flags].concat())
}

#[test]
fn a_query_counts_the_kinds_that_it_names_and_its_receipt_proves_that() {
    let network = Network::start(1);
    publish(&network, &["--stream", "day", "--kinds", KINDS]).succeeds();
    let mut watch =
        network.run(&["watch", "--feed", "feed.toml", "--json", "SELECT count FROM trades WINDOW 1h"]);
    watch.wait_for_event("the relay has the trades", |event| event["rows"][0]["count"] == 2);
    let ask = |text: &str, field: &str| -> Value {
        let (text, receipt) = (format!("SELECT {text} WINDOW 1h"), format!("receipt-{}", text.len()));
        let run = network.run(&["query", "--feed", "feed.toml", "--json", "--record", &receipt, &text]);
        let result = run.succeeds().events().remove(0);
        let proven = network.run(&["verify", "--feed", "feed.toml", "--json", &receipt]).succeeds().events();
        assert_eq!(proven[0][field], result[field]);
        result[field].clone()
    };
    assert_eq!(ask("low, volume FROM trades", "rows"), json!([{"low": "100", "volume": "12"}]));
    assert_eq!(
        ask(
            "symbol, kind, volume FROM trades WHERE kind IN ('regular', 'odd') GROUP BY symbol, kind",
            "rows"
        ),
        json!([
            {"symbol": "IBM", "kind": "odd", "volume": "1"},
            {"symbol": "IBM", "kind": "regular", "volume": "12"},
            {"symbol": "TIN", "kind": "odd", "volume": "2"},
        ])
    );
    let listed = ask("* FROM trades WHERE kind IN ('regular', 'info')", "added");
    let kinds = Vec::from_iter(
        listed.as_array().unwrap().iter().map(|it| (it["symbol"].as_str(), it["kind"].as_str())),
    );
    assert_eq!(kinds, [None, None, Some("info")].map(|kind| (Some("IBM"), kind)));
    assert_eq!(network.run(&["symbols", "--feed", "feed.toml"]).succeeds().stdout(), "IBM\n");
    // A new feed has kinds already, and the step can be repeated.
    network.operate(&["kinds", "enable"]).succeeds();
}

#[test]
fn a_stream_is_not_resumed_with_other_kinds() {
    let network = Network::start(1);
    publish(&network, &["--stream", "day", "--kinds", KINDS]).succeeds();
    publish(&network, &["--stream", "day", "--resume", "--kinds", KINDS]).succeeds();
    publish(&network, &["--stream", "day", "--resume", "--kinds", "regular=*"])
        .refuses("not the ones that were published");
}
