//! `backup` and `restore`, with real processes under load.

use std::fs;

use serde_json::Value;
use tickproof_lab::cluster::Node;
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::support::{Ledger, Network, WITNESS, wait_until};

const EXCHANGE: [Node; 3] = [Node::Exchange(0), Node::Exchange(1), Node::Exchange(2)];

pub fn backup(network: &Network) {
    network.run(&["backup", "--operator", "operator.toml", "--to", "backup"]).succeeds();
}

pub fn lose_every_disk_and_restore(network: &Network) {
    network.kill_together(&EXCHANGE).unwrap();
    for (number, node) in EXCHANGE.into_iter().enumerate() {
        let config = format!("exchange-{number}/node.toml");
        let restore = || network.run(&["restore", "--config", &config, "--from", "backup"]);
        assert!(restore().ends_with(1).stderr().contains("is not empty"));
        network.wipe(node).unwrap();
        restore().succeeds();
    }
}

pub fn start_exchange(network: &Network) {
    EXCHANGE.into_iter().for_each(|node| network.restart(node).unwrap());
}

fn wait_until_the_relay_has_all(network: &Network, ledger: &Ledger) {
    ledger.publish(&["trades.csv"]).succeeds();
    let last = ledger.acks().last().unwrap()["epoch"].as_u64();
    network.watch(&[0], &[]).wait_for_event("the relay has them", |event| event["epoch"].as_u64() > last);
}

#[test]
#[ignore = "long"]
fn a_restore_under_load_keeps_what_relays_hold_and_the_publisher_resumes() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (2, 20));
    let ledger = Ledger::new(network.dir(), 600_000);
    let publish = ledger.publish(&["--rate", "4000", "--stream", "day", "trades.csv"]);
    ledger.wait_for_more();
    let mut watch = network.watch(&[0, 1], &[]);
    let pass_pages = || {
        let epoch = || ledger.acks().last().unwrap()["epoch"].as_u64().unwrap();
        let target = epoch() + 100;
        wait_until("pages end", || epoch() > target);
    };
    for _ in 0..2 {
        pass_pages();
        backup(&network);
    }
    pass_pages();
    // No row is in flight, so the acknowledgements are all the trades, and the oracle can check every result.
    let acked = || ledger.acks().len();
    publish.killed();
    fs::write(network.dir().join("trades.csv"), ledger.csv(acked() + 20_000)).unwrap();
    ledger.publish(&["--resume", "--stream", "day", "trades.csv"]).succeeds();
    ledger.wait_for_end(&mut watch);

    lose_every_disk_and_restore(&network);
    start_exchange(&network);
    network.recover(&[]);
    network.wait_ready().unwrap();
    fs::write(network.dir().join("trades.csv"), ledger.csv(acked())).unwrap();
    let retry = ledger.publish(&["--resume", "--stream", "day", "trades.csv"]).succeeds();
    assert!(retry.stderr().contains("nothing was new"), "{}", retry.stderr());

    // Relays hold the history that they checked, so a fresh result shows that the exchange goes on from it.
    let restored = watch.events().iter().filter_map(|event| event["epoch"].as_u64()).max().map(|it| it + 50);
    watch.wait_for_event("results are fresh", |event| {
        event["fresh"] == true && event["epoch"].as_u64() > restored
    });
    ledger.check(&watch.events());
    wait_until("every node has all history", || {
        let mut status = network.run(&["status", "--operator", "operator.toml", "--json"]);
        status.exit_code();
        status.events()[0]["nodes"].as_array().unwrap().iter().all(|node| node["missing_files"] == 0)
    });
}

#[test]
#[ignore = "long"]
fn a_publisher_that_a_restore_has_lost_does_not_resume_at_row_1_when_it_is_added_again() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let ledger = Ledger::new(network.dir(), 10);
    let publishers = |args: &[&str]| {
        network.run(&[&["publishers"], args, &["--operator", "operator.toml"]].concat()).succeeds();
    };
    let resume = |file: &str, stream: &str| {
        network.run(&["publish", "--to", file, "--stream", stream, "--resume", "trades.csv"])
    };
    publishers(&["add", "replaced", "--out", "leaked.toml"]);
    resume("leaked.toml", "day").succeeds();
    backup(&network);
    publishers(&["revoke", "replaced"]);
    for name in ["replaced", "added"] {
        publishers(&["add", name, "--out", name]);
        resume(name, name).succeeds();
    }
    wait_until_the_relay_has_all(&network, &ledger);

    lose_every_disk_and_restore(&network);
    start_exchange(&network);
    network.recover(&[]);
    network.wait_ready().unwrap();
    for name in ["replaced", "added"] {
        publishers(&["add", name, "--out", &format!("{name}.again")]);
        let resumed = resume(&format!("{name}.again"), name).succeeds().stderr();
        assert!(resumed.contains("nothing was new"), "{name}: {resumed}");
    }
    assert!(resume("replaced.again", "day").succeeds().stderr().contains("nothing was new"));
    network
        .run(&["publish", "--to", "added.again", "--stream", "added", "trades.csv"])
        .refuses("is at row 10");
    fs::write(network.dir().join("rest.csv"), "symbol,price,qty,ref\nTIN,1,1,new\n").unwrap();
    network.run(&["publish", "--to", "added.again", "--stream", "rest", "--resume", "rest.csv"]).succeeds();
    publishers(&["add", "new", "--out", "new"]);
    resume("new", "day").refuses("of the publisher \"replaced\"");
    resume("new", "added").refuses("of the publisher \"added\"");
    fs::write(network.dir().join("trades.csv"), "symbol,price,qty,ref\nTIN,1,1,newer\n").unwrap();
    resume("new", "tomorrow").succeeds();
}

#[test]
#[ignore = "long"]
fn nor_does_it_if_the_operators_file_is_as_old_as_the_backup() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let ledger = Ledger::new(network.dir(), 10);
    let add_and_resume = |file: &str| {
        network.run(&["publishers", "add", "desk", "--out", file, "--operator", "operator.toml"]).succeeds();
        network.run(&["publish", "--to", file, "--stream", "day", "--resume", "trades.csv"])
    };
    backup(&network);
    let kept = fs::read(network.dir().join("operator.toml")).unwrap();
    add_and_resume("desk").succeeds();
    wait_until_the_relay_has_all(&network, &ledger);

    lose_every_disk_and_restore(&network);
    fs::write(network.dir().join("operator.toml"), kept).unwrap();
    start_exchange(&network);
    network.recover(&[]);
    network.wait_ready().unwrap();
    let resumed = add_and_resume("again").succeeds().stderr();
    assert!(resumed.contains("nothing was new"), "{resumed}");
}

#[test]
#[ignore = "long"]
fn nor_does_a_publisher_of_a_new_name_repeat_a_lost_stream_even_after_many_others() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let ledger = Ledger::new(network.dir(), 10);
    let add_and_start = |name: &str| {
        network.run(&["publishers", "add", name, "--out", name, "--operator", "operator.toml"]).succeeds();
        network.run(&["publish", "--to", name, "--stream", "day", "trades.csv"])
    };
    backup(&network);
    add_and_start("desk").succeeds();
    wait_until_the_relay_has_all(&network, &ledger);

    lose_every_disk_and_restore(&network);
    start_exchange(&network);
    network.recover(&[]);
    network.wait_ready().unwrap();
    add_and_start("new").refuses("of the publisher \"desk\"");
    let file = PublisherFile::load(&network.dir().join("new")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for number in 0..65 {
            Publisher::open(&file, &number.to_string(), Start::New).await.unwrap();
        }
    });
    network
        .run(&["publish", "--to", "new", "--stream", "day", "trades.csv"])
        .refuses("of the publisher \"desk\"");
}

#[test]
#[ignore = "long"]
fn nor_does_any_publisher_once_its_trades_have_expired() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let ledger = Ledger::new(network.dir(), 10);
    let start = |file: &str| network.run(&["publish", "--to", file, "--stream", "day", "trades.csv"]);
    network.operate(&["publishers", "add", "desk", "--out", "before"]).succeeds();
    backup(&network);
    start("before").succeeds();
    wait_until_the_relay_has_all(&network, &ledger);

    lose_every_disk_and_restore(&network);
    for member in 0..3 {
        let path = network.dir().join(format!("exchange-{member}/node.toml"));
        fs::write(&path, format!("retention_s = 2\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    start_exchange(&network);
    network.recover(&[]);
    for name in ["desk", "new"] {
        network.operate(&["publishers", "add", name, "--out", name]).succeeds();
    }
    fs::write(network.dir().join("new.csv"), "symbol,price,qty,ref\nTIN,1,1,new\n").unwrap();
    network.run(&["publish", "--to", "new", "--stream", "monday", "--resume", "new.csv"]).succeeds();
    network.pass_pages(6);
    start("desk").refuses("is at row 10");
    start("new").refuses("of the publisher \"desk\"");
}

#[test]
#[ignore = "long"]
fn a_publisher_that_runs_through_a_restore_is_told_and_no_result_is_taken_back() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let ledger = Ledger::new(network.dir(), 400_000);
    let publish = ledger.publish(&["--rate", "4000", "trades.csv"]);
    let mut watch = network.watch(&[0], &[]);
    ledger.wait_for_more();
    backup(&network);
    let count = |event: &Value| event["rows"][0]["count"].as_u64().filter(|_| event["query"] == 0);
    let later = ledger.acks().len() as u64 + 10_000;
    watch.wait_for_event("the relay has more than the backup", |event| count(event) > Some(later));
    lose_every_disk_and_restore(&network);
    let shown = watch.events().iter().filter_map(count).max();
    start_exchange(&network);
    network.recover(&[]);
    let told = publish.ends_with(1).stderr();
    assert!(told.contains("restored"), "{told}");

    let restored = ledger.acks().last().unwrap()["epoch"].as_u64().map(|epoch| epoch + 50);
    watch.wait_for_event("results are fresh", |event| {
        count(event).is_some() && event["fresh"] == true && event["epoch"].as_u64() > restored
    });
    let events = watch.events();
    let counts = Vec::from_iter(events.iter().filter_map(count));
    assert!(counts.is_sorted() && counts.last().copied() >= shown, "{counts:?}");
    assert!(events.iter().all(|event| event["event"] != "rejected" && event["event"] != "rewritten"));

    assert!(told.contains("publishers add"));
    network
        .run(&["publishers", "add", "second", "--out", "second.toml", "--operator", "operator.toml"])
        .succeeds();
    let resume =
        || network.run(&["publish", "--to", "second.toml", "--stream", "trades", "--resume", "trades.csv"]);
    fs::write(network.dir().join("trades.csv"), ledger.csv(10)).unwrap();
    resume().refuses("may have been published already");
    fs::write(network.dir().join("trades.csv"), "symbol,price,qty,ref\nTIN,1,1,new\n").unwrap();
    resume().succeeds();
}

#[test]
#[ignore = "long"]
fn a_relay_that_was_given_up_and_returns_sets_its_history_aside_and_halts_nothing() {
    let network = Network::start(2);
    network.kill(Node::Relay(1)).unwrap();
    network.wipe(Node::Relay(1)).unwrap();
    backup(&network);
    let ledger = Ledger::new(network.dir(), 100);
    ledger.publish(&["trades.csv"]).succeeds();
    ledger.wait_for_end(&mut network.watch(&[0], &[]));
    network.pause(Node::Relay(0)).unwrap();
    lose_every_disk_and_restore(&network);
    network.erase(WITNESS);
    start_exchange(&network);
    network.restart(Node::Relay(1)).unwrap();
    network.recover_with(&["--accept-loss=0-", "--without", &network.relay(0)]);
    let publish =
        |stream| network.run(&["publish", "--to", "publisher.toml", "--stream", stream, "trades.csv"]);
    publish("before").succeeds();
    network.resume(Node::Relay(0)).unwrap();
    wait_until("it follows the exchange", || {
        network.run(&["status", "--feed", "feed.toml"]).exit_code() == Some(0)
    });
    // It proves the trades that were published again, and not the lost ones too.
    ledger.check_watch(&mut network.watch(&[0], &[]));
    publish("after").succeeds();
}

#[test]
#[ignore = "long"]
fn a_backup_alone_has_every_trade_acknowledged_before_it_and_a_retry_makes_no_second() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let ledger = Ledger::new(network.dir(), 3000);
    ledger.publish(&["--rate", "2000", "--stream", "day", "trades.csv"]).succeeds();
    backup(&network);
    lose_every_disk_and_restore(&network);
    [Node::Relay(0), WITNESS].into_iter().for_each(|node| network.erase(node));
    start_exchange(&network);
    network.recover_at_a_loss();

    let retry = ledger.publish(&["--resume", "--stream", "day", "trades.csv"]).succeeds();
    assert!(retry.stderr().contains("resuming at row 3001"), "{}", retry.stderr());
    ledger.check_watch(&mut network.watch(&[0], &[]));
}

#[test]
fn a_folder_that_is_no_backup_is_left_alone() {
    let network = Network::start(0);
    let run = network.run(&["backup", "--operator", "operator.toml", "--to", "."]).ends_with(1);
    assert!(run.stderr().contains("so it is no backup"));
}

/// Release 0.4.0 adds files and leaves the record as it was.
#[test]
#[ignore = "long"]
fn a_folder_whose_record_lacks_a_cold_start_is_extended() {
    let network = Network::brisk(1);
    network.pass_pages(3);
    backup(&network);
    let record = network.dir().join("backup/forest/lineage");
    let outdated = fs::read(&record).unwrap();
    network.kill_together(&EXCHANGE).unwrap();
    start_exchange(&network);
    network.wait_ready().unwrap();
    wait_until("the backup has files from after the cold start", || {
        network.pass_pages(2);
        backup(&network);
        fs::read(&record).unwrap() != outdated
    });
    fs::write(&record, outdated).unwrap();
    network.pass_pages(8);
    assert!(!network.operate(&["backup", "--to", "backup"]).succeeds().stderr().contains("given up"));
}
