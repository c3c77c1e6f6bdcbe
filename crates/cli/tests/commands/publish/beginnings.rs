//! An input with no name is refused if it begins like an earlier one, as text or as trades.

use std::fs::File;
use std::io::Write;

use flate2::write::GzEncoder;
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::protocol::Source;
use tickproof_publisher::{Beginning, Publisher, PublisherFile, Start, TradeBatch, survey_source};

use super::resuming::{offered, pipe, publish, seqs, write};
use crate::support::Network;

fn csv(symbol: &str, rows: u32) -> String {
    let rows = String::from_iter((1..=rows).map(|row| format!("{symbol},{row},1,é{row}\n")));
    format!("symbol,price,qty,ref\n{rows}")
}

/// The first row of [`csv`] for `TIN`.
fn first_trade() -> TradeBatch {
    let (mut batch, price, qty) = (TradeBatch::default(), Price(1_000_000_000), Qty(1_000_000_000));
    batch.push(&Submission { symbol: "TIN", price, qty, side: Side::Unknown, reference: "é1" });
    batch
}

#[test]
#[ignore = "long"]
fn no_form_of_a_published_input_is_published_again_without_a_name() {
    let network = Network::start(0);
    let firsts = [
        ("A", &[][..], false),
        ("B", &["--stream", "b"], false),
        ("C", &[], true),
        ("D", &["--stream", "d"], true),
    ];
    for (symbol, name, is_piped) in firsts {
        for (file, rows) in [("same.csv", 11), ("grown.csv", 20), ("cut.csv", 9), ("one.csv", 1)] {
            write(&network, file, &csv(symbol, rows));
        }
        let text = csv(symbol, 11);
        write(&network, "edited.csv", &text.replace("é10", "x"));
        let mut packed =
            GzEncoder::new(File::create(network.dir().join("same.gz")).unwrap(), Default::default());
        packed.write_all(text.as_bytes()).unwrap();
        packed.finish().unwrap();
        match is_piped {
            true => pipe(&network, name, &text).succeeds(),
            false => publish(&network, &[name, &["same.csv"]].concat()).succeeds(),
        };
        for flags in [&[][..], &["--columns", "ref=", "--price-scale", "2", "--encoding", "windows-1252"]] {
            for file in ["same.csv", "grown.csv", "cut.csv", "one.csv", "edited.csv", "same.gz"] {
                publish(&network, &[flags, &[file]].concat()).refuses("This run published nothing");
            }
            pipe(&network, flags, &text).refuses("begins like");
        }
    }
    pipe(&network, &["--stream", "again", "--acks", "acks"], &csv("A", 1)).succeeds();
    assert_eq!(seqs(&network, "acks"), [45]);
}

#[test]
#[ignore = "long"]
fn a_day_that_has_only_its_first_trade_in_common_is_new() {
    let network = Network::start(0);
    for rows in ["TIN,2,1\nTIN,3,1\n", "TIN,5,1\n"] {
        write(&network, "day.csv", &format!("symbol,price,qty\nTIN,1,1\n{rows}"));
        publish(&network, &["--acks", "acks", "day.csv"]).succeeds();
    }
    assert_eq!(seqs(&network, "acks"), [4, 5]);
}

#[test]
fn a_file_is_known_after_an_ignored_field_of_its_last_line_has_grown() {
    let network = Network::start(0);
    write(&network, "day.csv", "symbol,price,qty,note\nTIN,1,1,first\nTIN,2,1,sec");
    publish(&network, &["--stream", "monday", "day.csv"]).succeeds();
    write(&network, "day.csv", "symbol,price,qty,note\nTIN,1,1,first\nTIN,2,1,second\n");
    assert_eq!(offered(publish(&network, &["--columns", "ref=note", "day.csv"])), "monday");
}

#[test]
#[ignore = "long"]
fn the_rows_of_a_program_s_stream_are_not_repeated_from_a_file_or_a_pipe() {
    let network = Network::start(0);
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (mut publisher, mut acks) = Publisher::open(&file, "engine", Start::New).await.unwrap();
        publisher.send(first_trade()).await.unwrap();
        acks.next().await.unwrap();
    });
    write(&network, "day.csv", &csv("TIN", 3));
    assert_eq!(offered(publish(&network, &["day.csv"])), "engine");
    assert_eq!(offered(pipe(&network, &[], &csv("TIN", 3))), "engine");
    publish(&network, &["--stream", "engine", "--resume", "--acks", "acks", "day.csv"]).succeeds();
    assert_eq!(seqs(&network, "acks"), [1, 2, 3]);
}

/// The other run has declared its text, and its rows are still on their way. Exchanges store the checksum, so it must not change.
#[test]
#[ignore = "long"]
fn a_run_that_starts_stops_one_that_reads_the_same_file_in_another_way() {
    let network = Network::start(0);
    write(&network, "day.csv", &csv("TIN", 1));
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (mut other, mut acks) = Publisher::open(&file, "other", Start::New).await.unwrap();
        let beginnings = [Beginning::new(&[crc32fast::hash(b"TIN,1,1,")]), Beginning::default()];
        survey_source(&file, &[], Source { beginnings, stream: Some("other".into()) }, None).await.unwrap();
        publish(&network, &["--columns", "ref=", "day.csv"]).succeeds();
        other.send(first_trade()).await.ok();
        assert!(acks.next().await.unwrap_err().to_string().contains("another process"));
    });
}

#[test]
#[ignore = "long"]
fn a_file_that_release_0_3_published_is_known_by_its_text() {
    let network = Network::start(0);
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    let name = "file-8cc3258fc48d0abbb671e8e3bfc53ad8~e3b0c44298fc1c14.ede5a144+6e955043";
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (mut publisher, mut acks) = Publisher::open(&file, name, Start::New).await.unwrap();
        publisher.send(first_trade()).await.unwrap();
        acks.next().await.unwrap();
    });
    for rows in [1, 70] {
        write(&network, "day.csv", &csv("TIN", rows));
        assert_eq!(offered(publish(&network, &["--price-scale", "2", "day.csv"])), name);
    }
}
