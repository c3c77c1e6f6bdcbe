//! A run that is refused or mistaken neither stops a live one nor uses up the publisher's records.

use tickproof_publisher::{Publisher, PublisherFile, Start, survey};

use super::repeats::{csv, first_row};
use super::resuming::{pipe, publish, seqs, write};
use super::unnamed::{PIPE, offers_the_unnamed_stream};
use crate::support::{Network, wait_until};

#[test]
fn a_resumed_run_takes_the_stream_over_only_once_it_has_shown_its_rows() {
    let (network, resume) = (Network::start(0), ["--stream", "day", "--resume"]);
    write(&network, "acks", "");
    let mut live = pipe(&network, &["--stream", "day", "--acks", "acks"], &csv(0..2));
    wait_until("its rows are acknowledged", || seqs(&network, "acks").len() == 2);
    let _comparing = pipe(&network, &resume, &csv(0..1));
    pipe(&network, &resume, &csv(5..9)).refuses("not the ones");
    write(&network, "day.csv", &csv(0..2));
    let same_acks = publish(&network, &[&resume[..], &["--acks", "acks", "day.csv"]].concat());
    assert!(same_acks.ends_with(1).stderr().contains("another run is writing it"));
    live.write("TIN,2,1,A-2\n");
    live.succeeds();
    assert_eq!(seqs(&network, "acks"), [1, 2, 3]);
}

#[test]
fn rows_that_the_earlier_run_adds_during_the_comparison_are_compared_too() {
    let network = Network::start(0);
    write(&network, "acks", "");
    let mut live = pipe(&network, &["--stream", "day", "--acks", "acks"], &csv(0..2));
    wait_until("its rows are acknowledged", || seqs(&network, "acks").len() == 2);
    // More blank lines than a pipe and its reader hold, so the run is comparing once they are written.
    let mut next = pipe(&network, &["--stream", "day", "--resume", "--acks", "next"], &csv(0..1));
    next.write(&(" ".repeat(30_000) + "\n").repeat(10));
    live.write(&csv(2..5)[csv(0..0).len()..]);
    live.succeeds();
    next.write(&csv(1..7)[csv(0..0).len()..]);
    next.succeeds();
    assert_eq!(seqs(&network, "next"), Vec::from_iter(1..=7));
}

#[test]
fn a_refused_pipe_leaves_no_stream() {
    let network = Network::start(0);
    pipe(&network, &["--stream", PIPE], &csv(0..1)).succeeds();
    (2..5).for_each(|rows| {
        offers_the_unnamed_stream(pipe(&network, &["--stream", &rows.to_string()], &csv(0..rows)))
    });
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    assert_eq!(
        tokio::runtime::Runtime::new().unwrap().block_on(survey(&file, &[])).unwrap().streams.len(),
        1
    );
}

#[test]
fn a_second_start_leaves_the_first_time_to_send_its_rows() {
    let network = Network::start(0);
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let _silent = Publisher::open(&file, "day", Start::New).await.unwrap();
        let began = std::time::Instant::now();
        let (mut second, mut acks) = Publisher::open(&file, "day", Start::New).await.unwrap();
        assert!(began.elapsed().as_secs() >= 1);
        second.send(first_row()).await.unwrap();
        assert_eq!(acks.next().await.unwrap().unwrap().first_seq, 1);
    });
    write(&network, "day.csv", &csv(0..1));
    publish(&network, &["--stream", "day", "day.csv"]).refuses("add --resume");
}
