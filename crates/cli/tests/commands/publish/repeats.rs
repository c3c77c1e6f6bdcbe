//! No run that repeats an earlier command, or follows a message, signs a row twice.

use std::ops::Range;

use rustix::process::Signal;
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::{PublishError, Publisher, PublisherFile, Start, TradeBatch};

use super::resuming::{offered, pipe, publish, seqs, write};
use crate::support::{Network, wait_until};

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
fn check_count(network: &Network, trades: u64) {
    pipe(network, &["--stream", "count", "--acks", "count"], "symbol,price,qty\nLEAD,1,1\n").succeeds();
    assert_eq!(seqs(network, "count"), [trades + 1]);
}

#[test]
fn a_pipe_that_stops_before_its_first_row_is_offered_no_stream() {
    let network = Network::start(0);
    let stopped = pipe(&network, &[], "symbol,price,qty,note\n");
    wait_until("it has read the header", || stopped.stderr().contains("ignoring"));
    stopped.signal(Signal::TERM);
    for run in
        [stopped.ends_with(130), pipe(&network, &[], "symbol,price,qty,side\nTIN,1,1,B\n").ends_with(2)]
    {
        assert!(!run.stderr().contains("--stream"), "{}", run.stderr());
    }
}

#[test]
fn resuming_under_a_new_name_never_repeats_a_run_that_had_none() {
    let network = Network::start(0);
    write(&network, "day.csv", &csv(0..100));
    publish(&network, &["day.csv"]).succeeds();
    write(&network, "day.csv", &csv(0..150));
    let stream = offered(publish(&network, &["--stream", "monday", "--resume", "day.csv"]));
    let resumed = send_first_row(&network, "publisher.toml", "engine", Start::Resume { first_unseen_row: 1 });
    assert!(resumed.unwrap_err().to_string().contains(&stream));
    publish(&network, &["--stream", &stream, "--resume", "day.csv"]).succeeds();
    check_count(&network, 150);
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
#[ignore = "long"]
fn an_edited_copy_of_an_unnamed_input_is_refused_wherever_the_edit_is() {
    for flags in [&[][..], &["--columns", "ref="]] {
        let (network, whole) = (Network::start(0), csv(0..1000));
        write(&network, "day.csv", &whole);
        publish(&network, &[flags, &["day.csv"]].concat()).succeeds();
        let repriced = (0..9).map(|row| whole.replace(&format!("TIN,{row},"), "TIN,5000,"));
        for edited in repriced.chain([csv(20..1000), whole.replace("ref\n", "ref\nTIN,7,7,late\n")]) {
            write(&network, "day.csv", &edited);
            offered(publish(&network, &[flags, &["day.csv"]].concat()));
            offered(publish(&network, &[flags, &["--stream", "monday", "--resume", "day.csv"]].concat()));
        }
        write(&network, "day.csv", &csv(1000..2000));
        publish(&network, &[flags, &["day.csv"]].concat()).succeeds();
        check_count(&network, 2000);
    }
}

/// That release's command made up names of these forms, and recorded no input.
#[test]
#[ignore = "long"]
fn unnamed_runs_of_release_0_3_and_of_this_one_do_not_repeat_each_other() {
    let network = Network::start(0);
    send_first_row(&network, "publisher.toml", "pipe-00000000000000aa", Start::New).unwrap();
    pipe(&network, &["--columns", "ref="], &csv(0..9)).refuses("release 0.3.0");
    check_count(&network, 1);

    let network = Network::start(0);
    pipe(&network, &[], &csv(0..9)).succeeds();
    let name = "file-8cc3258fc48d0abbb671e8e3bfc53ad8~e3b0c44298fc1c14.ede5a144+6e955043";
    assert!(send_first_row(&network, "publisher.toml", name, Start::New).is_err());
    check_count(&network, 9);
}

#[test]
fn trades_that_recur_by_chance_refuse_neither_a_new_file_nor_a_named_batch() {
    let network = Network::start(0);
    for hour in [7, 8] {
        write(&network, "hour.csv", &format!("symbol,price,qty\nTIN,{hour},1\n{}", "TIN,5,1\n".repeat(40)));
        publish(&network, &["hour.csv"]).succeeds();
    }
    pipe(&network, &[], "symbol,price,qty\nTIN,1,1\n").succeeds();
    pipe(&network, &["--stream", "09:30", "--resume"], "symbol,price,qty\nTIN,1,1\nTIN,2,1\n").succeeds();
    check_count(&network, 85);
}
