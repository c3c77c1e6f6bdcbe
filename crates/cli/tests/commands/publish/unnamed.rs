//! What an earlier release published with no `--stream` is continued, and not published again under a name.

use std::fs::File;
use std::io::Write;

use flate2::write::GzEncoder;
use sha2::{Digest, Sha256};
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::protocol::Source;
use tickproof_publisher::{
    Beginning, PublishError, Publisher, PublisherFile, Start, TradeBatch, survey_source,
};

use super::repeats::{check_count, csv, send_first_row};
use super::resuming::{pipe, publish, seqs, write};
use crate::support::{Network, Run};

/// A name that those releases made up.
pub const PIPE: &str = "pipe-00000000000000aa";

/// The stream that a refusal offers to continue, after checking that it also offers to start anew.
pub fn offered(run: Run) -> String {
    let message = run.ends_with(2).stderr();
    assert!(message.contains("--new-trades"), "{message}");
    message.split_once("the stream").unwrap().1.split('"').nth(1).unwrap().into()
}

/// Its publisher has a named stream of one row, so a new name is not refused merely for being the first.
fn with_a_named_stream() -> Network {
    let network = Network::start(0);
    pipe(&network, &["--stream", "named"], "symbol,price,qty\nZINC,1,1\n").succeeds();
    network
}

/// As release 0.4.0 recorded the text of [`PIPE`]. Exchanges store these checksums, so they must not change.
fn record_text(network: &Network, checksums: &[u32]) {
    let beginnings = [Beginning::new(checksums), Beginning::default()];
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    let recording = survey_source(&file, &[], Source { beginnings, stream: Some(PIPE.into()) });
    tokio::runtime::Runtime::new().unwrap().block_on(recording).unwrap();
}

#[test]
#[ignore = "long"]
fn no_form_of_an_unnamed_input_is_published_again_under_a_name() {
    let (network, text) = (with_a_named_stream(), csv(0..11));
    for (file, rows) in [("same.csv", 11), ("grown.csv", 20), ("cut.csv", 9), ("one.csv", 1)] {
        write(&network, file, &csv(0..rows));
    }
    write(&network, "edited.csv", &text.replace("A-10", "x"));
    let mut packed = GzEncoder::new(File::create(network.dir().join("same.gz")).unwrap(), Default::default());
    packed.write_all(text.as_bytes()).unwrap();
    packed.finish().unwrap();
    pipe(&network, &["--stream", PIPE], &text).succeeds();
    record_text(&network, &[crc32fast::hash(b"TIN,0,1,A-0,")]);

    for flags in [&[][..], &["--resume"], &["--resume", "--new-trades"], &["--price-scale", "2"]] {
        let flags = [&["--stream", "day"], flags].concat();
        for file in ["same.csv", "grown.csv", "cut.csv", "one.csv", "edited.csv", "same.gz"] {
            assert_eq!(offered(publish(&network, &[&flags[..], &[file]].concat())), PIPE);
        }
        assert_eq!(offered(pipe(&network, &flags, &text)), PIPE);
    }
    publish(&network, &["--stream", PIPE, "--resume", "grown.csv"]).succeeds();
    check_count(&network, 21);
}

#[test]
fn an_unnamed_input_is_known_by_its_text_in_any_encoding_and_with_its_last_note_cut() {
    let network = with_a_named_stream();
    let text = "symbol,price,qty,ref,note\nTIN,1,1,é1,first\nTIN,2,1,é2,second\n";
    pipe(&network, &["--stream", PIPE], text).succeeds();
    let recorded = ["TIN,1,1,first,", "TIN,1,1,first,TIN,2,1,second,"];
    record_text(&network, &recorded.map(|text| crc32fast::hash(text.as_bytes())));
    for text in [text, text.strip_suffix("ond\n").unwrap()] {
        write(&network, "day.csv", text);
        for flags in [["--columns", "ref="], ["--encoding", "windows-1252"]] {
            let args = [&["--stream", "day", "day.csv"][..], &flags].concat();
            assert_eq!(offered(publish(&network, &args)), PIPE);
        }
    }
    check_count(&network, 3);
}

#[test]
fn a_day_that_has_only_its_first_trade_in_common_with_an_unnamed_one_is_new() {
    let network = with_a_named_stream();
    for (name, rows) in [(PIPE, "TIN,2,1\nTIN,3,1\n"), ("day", "TIN,5,1\n")] {
        write(&network, "day.csv", &format!("symbol,price,qty\nTIN,1,1\n{rows}"));
        publish(&network, &["--stream", name, "day.csv"]).succeeds();
    }
    check_count(&network, 6);
}

#[test]
fn an_unnamed_pipe_s_name_is_offered_to_a_run_with_its_acks() {
    let network = Network::start(0);
    let run = |name, rows| pipe(&network, &["--stream", name, "--resume", "--acks", "acks"], &csv(rows));
    run(PIPE, 0..2).succeeds();
    assert_eq!(offered(run("monday", 0..3)), PIPE);
    run(PIPE, 0..3).succeeds();
    assert_eq!(seqs(&network, "acks"), [1, 2, 3]);
}

#[test]
fn a_short_unnamed_input_with_no_refs_is_known_when_it_gets_a_name() {
    let (network, rows) = (with_a_named_stream(), "symbol,price,qty\nTIN,10,1\nTIN,11,2\nTIN,12,3\n");
    pipe(&network, &["--stream", PIPE], rows).succeeds();
    offered(pipe(&network, &["--stream", "monday"], rows));
    offered(pipe(&network, &["--stream", "monday", "--resume"], rows));
    pipe(&network, &["--stream", "tuesday", "--new-trades"], rows).succeeds();
    pipe(&network, &["--stream", "tuesday", "--resume"], rows).succeeds();
    check_count(&network, 7);
}

#[test]
fn an_unnamed_input_whose_first_row_was_edited_is_not_published_under_its_publisher_s_first_name() {
    let (network, whole) = (Network::start(0), csv(0..100));
    pipe(&network, &["--stream", PIPE], &whole).succeeds();
    for flags in [&["--stream", "monday"][..], &["--stream", "monday", "--resume"]] {
        assert_eq!(offered(pipe(&network, flags, &whole.replace("TIN,0,", "TIN,9,"))), PIPE);
    }
    pipe(&network, &["--stream", "tuesday", "--new-trades"], &csv(100..101)).succeeds();
    pipe(&network, &["--stream", "wednesday", "--resume"], &csv(101..102)).succeeds();
    check_count(&network, 102);

    network.operate(&["publishers", "add", "hashing", "--out", "hashing.toml"]).succeeds();
    for (name, rows) in [(format!("file-{:032}", 7), 200..201), ("friday".into(), 201..202)] {
        write(&network, "day.csv", &csv(rows));
        network.run(&["publish", "--to", "hashing.toml", "--stream", &name, "day.csv"]).succeeds();
    }
}

#[test]
#[ignore = "long"]
fn an_unnamed_input_is_known_once_its_stream_is_forgotten() {
    let network = Network::start(0);
    pipe(&network, &["--stream", PIPE], &csv(0..3)).succeeds();
    pipe(&network, &["--stream", "sunday", "--new-trades"], &csv(3..6)).succeeds();
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    let open = async |number: u32| Publisher::open(&file, &number.to_string(), Start::New).await.map(drop);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for first in (0..1024).step_by(16) {
            futures_util::future::try_join_all((first..first + 16).map(&open)).await.unwrap();
        }
    });
    pipe(&network, &["--stream", "monday"], &csv(0..3)).refuses("can no longer be resumed");
    pipe(&network, &["--stream", "monday"], &csv(3..6)).succeeds();
}

/// Release 0.3.0 named a pipe by its `--acks`, so a retried batch and a new one had the same name.
#[test]
fn the_commands_of_earlier_releases_do_not_repeat_their_unnamed_runs() {
    let network = Network::start(0);
    let start = |name| send_first_row(&network, "publisher.toml", name, Start::New);
    start(PIPE).unwrap();
    assert!(matches!(start(PIPE), Err(PublishError::StreamExists(_))));
    assert!(start("pipe-00000000000000bb").is_err());
    check_count(&network, 1);
}

#[test]
#[ignore = "long"]
fn a_file_that_release_0_3_published_is_known_by_its_text() {
    let network = with_a_named_stream();
    let name = "file-8cc3258fc48d0abbb671e8e3bfc53ad8~e3b0c44298fc1c14.ede5a144+6e955043";
    pipe(&network, &["--stream", name], "symbol,price,qty,ref\nTIN,1,1,é1\n").succeeds();
    for rows in [1, 70] {
        let rows = String::from_iter((1..=rows).map(|row| format!("TIN,{row},1,é{row}\n")));
        write(&network, "day.csv", &format!("symbol,price,qty,ref\n{rows}"));
        assert_eq!(offered(publish(&network, &["--stream", "day", "--price-scale", "2", "day.csv"])), name);
    }
}

#[test]
#[ignore = "long"]
fn streams_that_earlier_versions_named_are_resumed() {
    let network = with_a_named_stream();
    let third = format!("~{}.0a1b2c3d+0102030403", hex::encode(&Sha256::digest("a\nb\nc\n")[..8]));
    // One version kept a symbol's mark, and the next did not. Only the third took other columns into the name.
    for (published, price, rest) in [("\u{feff}TIN", 1, ""), ("TIN", 2, ""), ("TIN", 3, &third)] {
        let (price, qty) = (Price(price * 1_000_000_000), Qty(1_000_000_000));
        let trades = ["TIN", published, "TIN"].map(|symbol| Submission {
            symbol,
            price,
            qty,
            side: Side::Unknown,
            reference: "",
        });
        let (mut hash, mut batch) = (Sha256::new(), TradeBatch::default());
        for Submission { symbol, .. } in trades {
            hash.update(
                [
                    &[symbol.len() as u8, 0, 0][..],
                    &price.0.to_le_bytes(),
                    &qty.0.to_le_bytes(),
                    symbol.as_bytes(),
                ]
                .concat(),
            );
        }
        trades[..2].iter().for_each(|trade| batch.push(trade));
        let name = format!("file-{}{rest}", hex::encode(&hash.finalize()[..16]));
        let file = PublisherFile::load(&network.publisher_path()).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (mut publisher, mut acks) = Publisher::open(&file, &name, Start::New).await.unwrap();
            publisher.send(batch).await.unwrap();
            acks.next().await.unwrap();
        });
        write(
            &network,
            "day.csv",
            &format!("symbol,price,qty,id\nTIN,{price},1,a\n\u{feff}TIN,{price},1,b\nTIN,{price},1,c\n"),
        );
        assert_eq!(offered(publish(&network, &["--stream", "day", "day.csv"])), name);
        let resumed = publish(&network, &["--stream", &name, "--resume", "day.csv"]).succeeds();
        assert!(resumed.stderr().contains("published 1 trade in"));
    }
}

#[test]
fn neither_a_library_nor_another_publisher_repeats_an_unnamed_input() {
    let network = with_a_named_stream();
    write(&network, "day.csv", &csv(0..10));
    publish(&network, &["--stream", PIPE, "day.csv"]).succeeds();
    network.operate(&["publishers", "add", "second", "--out", "second.toml"]).succeeds();
    network.run(&["publish", "--to", "second.toml", "--stream", "day", "--resume", "day.csv"]).refuses(PIPE);
    let send = |start| send_first_row(&network, "publisher.toml", "engine", start);
    for start in [Start::New, Start::Resume { first_unseen_row: 1 }] {
        assert!(send(start).unwrap_err().to_string().contains(PIPE));
    }
    send(Start::NewTrades).unwrap();
    check_count(&network, 12);
}
