//! What an earlier release published with no `--stream` is continued, and not published again under a name.

use tickproof_publisher::Start;

use super::repeats::{check_count, csv, send_first_row};
use super::resuming::{pipe, publish, seqs, write};
use crate::support::{Network, Run};

/// A name that those releases made up.
pub const PIPE: &str = "pipe-00000000000000aa";

/// Checks that a refusal offers both to continue [`PIPE`] and to start anew.
#[track_caller]
pub fn offers_the_unnamed_stream(run: Run) {
    let message = run.ends_with(2).stderr();
    assert!(message.contains("--new-trades") && message.contains(PIPE), "{message}");
}

#[test]
fn no_form_of_an_unnamed_input_is_published_again_under_a_name_even_after_another_has_got_one() {
    let (network, text) = (Network::start(0), csv(0..11));
    pipe(&network, &["--stream", PIPE], &text).succeeds();
    pipe(&network, &["--stream", "tuesday", "--new-trades"], &csv(100..101)).succeeds();
    for text in [&text, &csv(0..20), &csv(0..1), &csv(3..11), &text.replace("TIN,0,", "TIN,9,")] {
        write(&network, "day.csv", text);
        for flags in [&[][..], &["--resume"], &["--resume", "--new-trades"], &["--price-scale", "2"]] {
            let flags = [&["--stream", "day"], flags].concat();
            offers_the_unnamed_stream(publish(&network, &[&flags[..], &["day.csv"]].concat()));
            offers_the_unnamed_stream(pipe(&network, &flags, text));
        }
    }
    pipe(&network, &["--stream", PIPE, "--resume"], &csv(0..20)).succeeds();
    pipe(&network, &["--stream", "tuesday", "--resume"], &csv(100..102)).succeeds();
    check_count(&network, 22);
}

#[test]
fn an_idle_pipe_with_another_stream_s_acks_is_refused_at_once() {
    let network = Network::start(0);
    let run = |name, rows| pipe(&network, &["--stream", name, "--resume", "--acks", "acks"], &csv(rows));
    run(PIPE, 0..2).succeeds();
    let mut idle = run("monday", 0..0);
    crate::support::wait_until("it is refused", || idle.stderr().contains("--acks lists 2 rows"));
    assert_eq!(idle.exit_code(), Some(2));
    run(PIPE, 0..3).succeeds();
    assert_eq!(seqs(&network, "acks"), [1, 2, 3]);
}

#[test]
fn a_library_is_refused_too_and_a_successor_starts_any_stream_that_begins_otherwise() {
    let network = Network::start(0);
    pipe(&network, &["--stream", PIPE], &csv(0..10)).succeeds();
    network.operate(&["publishers", "add", "second", "--out", "second.toml"]).succeeds();
    for file in ["publisher.toml", "second.toml"] {
        for start in [Start::New, Start::Resume { first_unseen_row: 1 }] {
            assert!(send_first_row(&network, file, "engine", start).unwrap_err().to_string().contains(PIPE));
        }
    }
    let second = |name: &str, text: &str| {
        write(&network, "day.csv", text);
        network.run(&["publish", "--to", "second.toml", "--stream", name, "--resume", "day.csv"])
    };
    offers_the_unnamed_stream(second("day", &csv(0..10)));
    // A name of just a hash is a person's choice.
    second(&format!("file-{:032}", 7), &csv(0..3).replace("TIN,1,", "TIN,9,")).succeeds();
    second("friday", &csv(20..22)).succeeds();
    send_first_row(&network, "publisher.toml", "engine", Start::NewTrades).unwrap();
    check_count(&network, 16);
}
