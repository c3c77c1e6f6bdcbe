//! Windows that a bust makes a relay prove anew, between real processes.

use std::fs;

use serde_json::Value;

use crate::amendments::time_ns;
use crate::support::Network;

const QUERIES: [&str; 4] = [
    "SELECT high FROM amended_trades WHERE symbol = 'TIN' SINCE {today}",
    "SELECT high FROM amended_trades GROUP BY symbol SINCE {today}",
    "SELECT high FROM amended_trades GROUP BY symbol WINDOW 1h",
    "SELECT high FROM amended_trades WHERE qty >= 1 WINDOW 1h",
];

#[test]
fn live_queries_and_a_waiting_receipt_pass_a_bust_without_a_gap_or_blame() {
    let network = Network::brisk(2);
    fs::write(network.dir().join("tape.csv"), "symbol,price,qty\nTIN,5,1\nTIN,900,1\n").unwrap();
    network
        .run(&["publish", "--to", "publisher.toml", "--stream", "tape", "--acks", "acks", "tape.csv"])
        .succeeds();
    let rows = format!(
        "action,seq,symbol,was_price,was_qty,was_time_ns\nbust,2,TIN,900,1,{}\n",
        time_ns(&network, 2)
    );
    fs::write(network.dir().join("bust.csv"), rows).unwrap();
    network.operate(&["publishers", "add", "control", "--may-amend", "--out", "control.toml"]).succeeds();
    // No period is to end during the test.
    let since =
        (jiff::Timestamp::now() - jiff::SignedDuration::from_hours(1)).strftime("'%H:%M UTC'").to_string();
    let queries = QUERIES.map(|query| query.replace("{today}", &since));
    let flags = ["watch", "--feed", "feed.toml", "--json", "--record", "proofs"];
    let mut watch = network.run(&[&flags[..], &queries.each_ref().map(String::as_str)].concat());
    let mut wait_for_high = |high: &str| {
        for query in 0..QUERIES.len() {
            watch.wait_for_event("the high", |event| {
                event["query"] == query && event["rows"][0]["high"] == high
            });
        }
    };
    wait_for_high("900");
    let now = jiff::Timestamp::now().as_second();
    let [start, end, as_of] =
        [now - 600, now + 1, now + 5].map(|it| jiff::Timestamp::from_second(it).unwrap());
    let text = format!("SELECT high FROM amended_trades DURING '{start}' TO '{end}' AS OF '{as_of}'");
    let receipt = network.run(&["query", "--feed", "feed.toml", "--json", &text]);
    let ack = network.run(&["amend", "bust.csv", "--to", "control.toml"]).succeeds().events().remove(0);
    wait_for_high("5");

    let (events, epoch) = (watch.events(), |event: &Value| event["epoch"].as_u64().unwrap());
    assert!(events.iter().all(|event| event["event"] != "rejected"));
    for query in 0..QUERIES.len() {
        let results =
            Vec::from_iter(events.iter().filter(|it| it["event"] == "result" && it["query"] == query));
        assert!(results.windows(2).all(|pair| epoch(pair[0]) + 1 == epoch(pair[1])));
        assert!(
            results
                .iter()
                .all(|it| it["rows"][0]["high"] == if epoch(it) < epoch(&ack) { "900" } else { "5" })
        );
    }
    let told = events.iter().find(|event| event["restated"].is_array()).unwrap();
    let is_in_time = told["end_ns"].as_str().unwrap().parse::<i128>().unwrap() <= as_of.as_nanosecond();
    let receipt = receipt.succeeds();
    assert_eq!(receipt.events()[0]["rows"][0]["high"], if is_in_time { "5" } else { "900" });
}
