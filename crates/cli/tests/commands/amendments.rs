//! Busts and corrections, from `amend` to subscribers and receipts.

use std::fs;

use serde_json::{Value, json};
use tickproof_disk::copy_folder;
use tickproof_lab::cluster::Node;

use crate::rollbacks::{restart, roll_back};
use crate::support::{Network, Run};

const TAPE: &str = "symbol,price,qty\nCOPPER,9100,1\nCOPPER,91015,2\nCOPPER,9001.5,3\nTIN,5,1\n";
const BREAKS: &str = "action;seq;was_time_ns;symbol;was_price;was_qty;price;qty\r\n\r\n\
                      bust;2;@2;COPPER;91015;2;;\r\ncorrect;3;@3;COPPER;9001,5;3;9101,5;4\r\n";
const BAR: &str = "SELECT high, low, volume FROM amended_trades WHERE symbol = 'COPPER'";
const LIST: &str = "SELECT * FROM amended_trades WHERE price > 9050 WINDOW 1h EVERY 100ms";

fn with_tape() -> Network {
    let network = Network::brisk(1);
    fs::write(network.dir().join("tape.csv"), TAPE).unwrap();
    network
        .run(&["publish", "--to", "publisher.toml", "--stream", "tape", "--acks", "acks", "tape.csv"])
        .succeeds();
    network.operate(&["publishers", "add", "control", "--may-amend", "--out", "control.toml"]).succeeds();
    network
}

/// A trade's time, from the file `acks`.
pub fn time_ns(network: &Network, seq: usize) -> String {
    let acks = fs::read_to_string(network.dir().join("acks")).unwrap();
    serde_json::from_str::<Value>(acks.lines().nth(seq - 1).unwrap()).unwrap()["time_ns"]
        .as_str()
        .unwrap()
        .into()
}

/// `@2` stands for the time of trade 2.
fn amend(network: &Network, rows: &str, flags: &[&str]) -> Run {
    let rows =
        (1..=4).fold(rows.to_owned(), |rows, seq| rows.replace(&format!("@{seq}"), &time_ns(network, seq)));
    fs::write(network.dir().join("breaks.csv"), rows).unwrap();
    network.run(&[&["amend", "breaks.csv", "--to"], flags].concat())
}

fn bar(is_amended: bool) -> Value {
    match is_amended {
        true => json!([{"high": "9101.5", "low": "9100", "volume": "5"}]),
        false => json!([{"high": "91015", "low": "9001.5", "volume": "6"}]),
    }
}

#[test]
fn subscribers_are_told_of_amendments_and_a_receipt_proves_the_restated_bar() {
    let network = with_tape();
    let [amended, reported] = [BAR.into(), BAR.replace("amended_", "")].map(|bar| format!("{bar} WINDOW 1h"));
    let mut watch = network.run(&["watch", "--feed", "feed.toml", "--json", &amended, &reported, LIST]);
    let mut before = Value::Null;
    watch.wait_for_event("the relay has the trades", |event| (before = event.clone(), event["size"] == 2).1);

    let acks = amend(&network, BREAKS, &["control.toml"]).succeeds().events();
    let epoch = &acks[0]["epoch"];
    let ack =
        |line, seq| json!({"line": line, "seq": seq, "epoch": epoch, "repeat": false, "superseded": false});
    assert_eq!(acks, [ack(3, 2), ack(4, 3)]);
    let mut told = |query: u64, field: &str| {
        watch.wait_for_event("it is told", |event| event["query"] == query && event[field].is_array());
        watch.events().into_iter().find(|event| event["query"] == query && event[field].is_array()).unwrap()
    };
    let [netted, kept, listed] = [told(0, "restated"), told(1, "restated"), told(2, "amended")];
    assert_eq!([&netted["epoch"], &netted["rows"], &kept["rows"]], [epoch, &bar(true), &bar(false)]);
    let changes = listed["amended"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| json!([it["was"]["price"], it["now"]["price"], it["in_window"]]));
    assert_eq!(Value::from_iter(changes), json!([["91015", null, true], [null, "9101.5", true]]));

    let time = |ns: &Value| jiff::Timestamp::from_nanosecond(ns.as_str().unwrap().parse().unwrap()).unwrap();
    let [from, to] = ["from_ns", "to_ns"].map(|name| kept["restated"][0][name].as_str().unwrap());
    for (as_of, is_amended) in [(&before, false), (&kept, true)] {
        let (text, receipt) = (format!("{BAR} AS OF '{}'", time(&as_of["end_ns"])), is_amended.to_string());
        let flags = ["--start", from, "--end", to, "--record", &receipt, &text];
        network.run(&[&["query", "--feed", "feed.toml"], &flags[..]].concat()).succeeds();
        let proven = network.run(&["verify", "--feed", "feed.toml", "--json", &receipt]).succeeds().events();
        assert_eq!(proven[0]["rows"], bar(is_amended));
    }
}

#[test]
fn a_file_is_applied_whole_or_not_at_all_and_only_by_a_publisher_that_may() {
    let network = with_tape();
    let wrong = format!("{BREAKS}bust;4;@4;ZINC;5;1;;\n");
    let cause = "breaks.csv: line 5: trade 4 is in \"TIN\", not \"ZINC\"\nno row was applied";
    amend(&network, &wrong, &["control.toml"]).refuses(cause);
    amend(&network, &wrong, &["control.toml", "--dry-run"]).refuses(cause);
    assert!(amend(&network, BREAKS, &["publisher.toml"]).ends_with(1).stderr().contains("--may-amend"));
    let checked = amend(&network, BREAKS, &["control.toml", "--dry-run"]).succeeds();
    assert!(
        checked
            .stdout()
            .ends_with(&format!("\ncorrect,3,COPPER,9001.5,3,9101.5,4,,{}\n", time_ns(&network, 3)))
    );
    // A new feed has amendments already, and the step can be repeated.
    network.operate(&["amendments", "enable"]).succeeds();
    assert!(amend(&network, BREAKS, &["control.toml"]).succeeds().stderr().contains("2 new, and 0"));

    let mut piped = network.run(&["amend", "--to", "control.toml", "-"]);
    piped.write(&format!(
        "action,seq,symbol,was_price,was_qty,was_time_ns\nbust,3,COPPER,9101.5,4,{}\n",
        time_ns(&network, 3)
    ));
    piped.succeeds();
    let said = amend(&network, BREAKS, &["control.toml"]).succeeds().stderr();
    assert!(said.contains("0 new, and 2") && said.contains("line 4 was applied before"), "{said}");
}

#[test]
fn a_ref_names_a_trade_only_if_no_other_fits_and_a_repeat_changes_nothing() {
    let network = with_tape();
    let publish = |stream, rows: &str| {
        let mut run = network.run(&["publish", "--to", "publisher.toml", "--stream", stream, "-"]);
        run.write(&format!("symbol,price,qty,ref\n{rows}"));
        run.succeeds();
    };
    publish("refs", "LEAD,10,1,F1\nLEAD,11,1,F17\nZINC,12,1,F1\nLEAD,13,1,twice\nLEAD,14,1,twice\n");
    let (header, now) = ("action,symbol,time,was_price,was_qty,price,qty,ref", jiff::Timestamp::now());
    let by_ref = |rows: &str, flags: &[&str]| {
        let rows = rows.replace("NOW", &now.to_string());
        amend(&network, &format!("{header}\n{rows}"), &[&["control.toml", "--by-ref"], flags].concat())
    };
    let bust = "bust,LEAD,NOW,,,,,F1\n";
    for (row, cause) in [
        ("bust,LEAD,NOW,,,,,twice\n", "line 3: trades 8 and 9 are both in \"LEAD\""),
        ("bust,TIN,NOW,,,,,F1\n", "line 3: the exchange has signed no trade in \"TIN\""),
        ("bust,LEAD,2020-01-01T00:00:00Z,,,,,F17\n", "line 3: the exchange has signed no trade"),
        ("bust,LEAD,NOW,99,1,,,F17\n", "line 3: trade 6 has price 11"),
        ("bust,TIN,NOW,,,,,\n", "line 3: a ref has 1 to"),
        ("bust,LEAD,09:30,,,,,F17\n", "line 3: time \"09:30\""),
        ("correct,LEAD,NOW,,,5,1,F17\n", "line 3: it needs both was_price"),
        ("bust,ZINC,NOW,,,,,F1", "line 3: it has no line end"),
    ] {
        by_ref(&format!("{bust}{row}"), &[]).refuses(cause);
    }
    let rows =
        format!("{bust}correct,LEAD,NOW,11,1,5,1,F17\nbust,LEAD,NOW,,,,,F17\ncorrect,ZINC,NOW,12,1,7,1,F1\n");
    assert!(by_ref(&rows, &["--dry-run"]).succeeds().stdout().contains("\nbust,6,LEAD,5,1,,,,"));
    for is_repeat in [false, true] {
        let acks = by_ref(&rows, &[]).succeeds().events();
        let acks = Vec::from_iter(acks.iter().map(|ack| json!([ack["seq"], ack["repeat"]])));
        assert_eq!(acks, [5, 6, 6, 7].map(|seq| json!([seq, is_repeat])));
    }
    assert!(by_ref("bust,ZINC,NOW,,,,,F1\n", &[]).succeeds().stderr().contains("1 new"));

    // The busted trade still counts, so a repeat leaves the one that replaces it alone.
    publish("again", "LEAD,10,1,F1\n");
    by_ref(bust, &[]).refuses("trades 5 and 10 are both");
}

#[test]
fn a_subscriber_that_resumes_at_every_result_is_told_of_each_amendment_once() {
    let network = with_tape();
    let bar = format!("{BAR} WINDOW 1h EVERY 100ms");
    let epoch = amend(&network, BREAKS, &["control.toml"]).succeeds().events()[0]["epoch"].as_u64().unwrap();
    let from = (epoch - 12).to_string();
    for (query, cursor, line) in [
        (LIST, "list", " amends=2 symbol=COPPER was_price=91015 was_qty=2 now_price=null now_qty=null"),
        (&bar, "bar", " restated_from="),
    ] {
        let flags = [
            "watch",
            "--feed",
            "feed.toml",
            "--cursor",
            cursor,
            "--from",
            &from,
            "--count",
            "1",
            "--exec",
            "cat",
            query,
        ];
        let printed = String::from_iter((0..6).map(|_| network.run(&flags).succeeds().stdout()));
        assert_eq!(printed.matches(line).count(), 1, "{printed}");
    }
}

#[test]
#[ignore = "long"]
fn a_backup_alone_restores_an_acknowledged_amendment() {
    let network = with_tape();
    let first = amend(&network, BREAKS, &["control.toml"]).succeeds().stdout();
    network.operate(&["backup", "--to", "backup"]).succeeds();
    network.kill_together(&[Node::Relay(0)]).unwrap();
    network.wipe(Node::Relay(0)).unwrap();
    network.restore_all_without_the_witness("backup");
    network.recover_at_a_loss();
    network.restart(Node::Relay(0)).unwrap();

    network.operate(&["publishers", "add", "control", "--may-amend", "--out", "again.toml"]).succeeds();
    let second = amend(&network, BREAKS, &["again.toml"]).succeeds().stdout();
    assert_eq!(second, first.replace("\"repeat\": false", "\"repeat\": true"));
    let result = network.run(&["query", "--feed", "feed.toml", "--json", &format!("{BAR} WINDOW 1h")]);
    assert_eq!(result.succeeds().events()[0]["rows"], bar(true));
}

#[test]
#[ignore = "long"]
fn a_row_that_was_written_before_a_rollback_never_hits_the_trade_that_got_its_number() {
    let network = Network::brisk(1);
    network.operate(&["publishers", "add", "control", "--may-amend", "--out", "control.toml"]).succeeds();
    fs::write(network.dir().join("tape.csv"), TAPE).unwrap();
    let publish = |acks| {
        network.run(&["publish", "--to", "publisher.toml", "--stream", acks, "--acks", acks, "tape.csv"])
    };
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    publish("acks").succeeds();
    restart(&network, roll_back);
    publish("later").succeeds();
    let untimed = "action,seq,symbol,was_price,was_qty\nbust,4,TIN,5,1\n";
    amend(&network, untimed, &["control.toml"]).refuses("add was_time_ns");
    amend(&network, BREAKS, &["control.toml"]).refuses("line 3: trade 2 has time_ns");
}

#[test]
fn a_correction_that_was_undone_is_neither_dropped_nor_made_again_unasked() {
    let network = with_tape();
    let correct = |was, now, id| {
        let rows = format!(
            "action,seq,was_time_ns,symbol,was_price,was_qty,price,qty,id\ncorrect,4,@4,TIN,{was},1,{now},1,{id}\n"
        );
        amend(&network, &rows, &["control.toml"])
    };
    correct(5, 6, "").succeeds();
    correct(6, 5, "").succeeds();
    correct(5, 6, "").refuses("has been undone since");
    assert!(correct(5, 6, "again").succeeds().stderr().contains("1 new"));
}
