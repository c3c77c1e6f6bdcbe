//! No run that repeats an earlier command, or follows a message, signs a row twice.

use std::ops::Range;

use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::{PublishError, Publisher, PublisherFile, Start, TradeBatch};

use super::resuming::{pipe, publish, seqs, write};
use crate::support::Network;

pub fn csv(rows: Range<u32>) -> String {
    format!("symbol,price,qty,ref\n{}", String::from_iter(rows.map(|row| format!("TIN,{row},1,A-{row}\n"))))
}

/// Row 0 of [`csv`].
pub fn first_row() -> TradeBatch {
    let (mut batch, qty) = (TradeBatch::default(), Qty(1_000_000_000));
    batch.push(&Submission { symbol: "TIN", price: Price(0), qty, side: Side::Unknown, reference: "A-0" });
    batch
}

pub fn send_first_row(network: &Network, file: &str, stream: &str, start: Start) -> Result<(), PublishError> {
    let file = PublisherFile::load(&network.dir().join(file)).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (mut publisher, mut acks) = Publisher::open(&file, stream, start).await?;
        publisher.send(first_row()).await?;
        acks.next().await.map(drop)
    })
}

#[track_caller]
pub fn check_count(network: &Network, trades: u64) {
    pipe(network, &["--stream", "count", "--new-trades", "--acks", "count"], "symbol,price,qty\nLEAD,1,1\n")
        .succeeds();
    assert_eq!(seqs(network, "count"), [trades + 1]);
}

#[test]
#[ignore = "long"]
fn a_job_that_gets_another_publisher_s_file_does_not_start_again() {
    let network = Network::start(0);
    write(&network, "day.csv", &csv(0..10));
    let publishers =
        |args: &[&str]| network.run(&[&["publishers"], args, &["--operator", "operator.toml"]].concat());
    publishers(&["add", "old", "--out", "old.toml"]).succeeds();
    network.run(&["publish", "--to", "old.toml", "--stream", "monday", "--resume", "day.csv"]).succeeds();
    for is_revoked in [false, true] {
        if is_revoked {
            publishers(&["revoke", "old"]).succeeds();
        }
        publish(&network, &["--stream", "monday", "--resume", "day.csv"]).refuses("of the publisher \"old\"");
        assert!(send_first_row(&network, "publisher.toml", "monday", Start::New).is_err());
    }
    pipe(&network, &["--stream", "monday", "--resume"], &csv(10..12)).succeeds();
    check_count(&network, 12);
}

#[test]
fn an_edited_input_is_refused_wherever_the_edit_is() {
    let (network, whole) = (Network::start(0), "symbol,price,qty\nTIN,10,1\nTIN,11,1\nTIN,12,1\n");
    pipe(&network, &["--stream", "day"], whole).succeeds();
    for price in ["10", "11", "12"] {
        write(&network, "day.csv", &whole.replace(price, "9"));
        publish(&network, &["--stream", "day", "day.csv"]).refuses("is at row 3");
        publish(&network, &["--stream", "day", "--new-trades", "day.csv"]).refuses("is at row 3");
        publish(&network, &["--stream", "day", "--resume", "day.csv"]).refuses("not the ones");
    }
    check_count(&network, 3);
}

#[test]
fn batches_of_different_names_are_new_however_alike_they_are() {
    let network = Network::start(0);
    for (minute, last) in [("09:30", ""), ("09:31", ""), ("09:32", "LEAD,7,2\n")] {
        pipe(&network, &["--stream", minute, "--resume"], &format!("symbol,price,qty\nTIN,1,1\n{last}"))
            .succeeds();
    }
    check_count(&network, 4);
}

#[test]
fn of_two_publishers_that_start_one_stream_together_only_one_publishes_it() {
    let network = Network::start(0);
    network.operate(&["publishers", "add", "standby", "--out", "standby.toml"]).succeeds();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut runs = Vec::new();
        for file in ["publisher.toml", "standby.toml"] {
            let file = PublisherFile::load(&network.dir().join(file)).unwrap();
            runs.push(Publisher::open(&file, "monday", Start::New).await.unwrap());
        }
        for (publisher, _) in &mut runs {
            publisher.send(first_row()).await.unwrap();
        }
        for (_, acks) in &mut runs {
            acks.next().await.ok();
        }
    });
    check_count(&network, 1);
}

#[test]
fn no_input_is_published_without_a_name() {
    let network = Network::start(0);
    write(&network, "day.csv", &csv(0..3));
    for flags in [&[][..], &["--resume"]] {
        publish(&network, &[flags, &["day.csv"]].concat()).refuses("--stream NAME");
        publish(&network, &[flags, &["-"]].concat()).refuses("--stream NAME");
    }
    check_count(&network, 0);
}
