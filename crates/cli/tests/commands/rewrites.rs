//! Whoever has had a result of a lost history is told, however its query goes on.

use std::fs::{self, File};

use rustix::process::{Pid, Signal, kill_process};
use tickproof_client::{Cursor, RecordFile};
use tickproof_core::evidence::{Evidence, MAX_FRAME_BYTES, Update, split_frame};
use tickproof_core::{Epoch, Query, Stint};
use tickproof_disk::copy_folder;

use crate::rollbacks::{publish, restart, roll_back};
use crate::support::{MEMBERS, Network, PROGRAM, Run, command, wait_until};

const SELECT: &str = "SELECT count FROM trades WHERE symbol = 'TIN'";
const SLIDING: &str = "SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 5m";

fn watch(network: &Network, args: &[&str]) -> Run {
    network.run(&[&["watch", "--feed=feed.toml", "--json", "--exec=cat"], args].concat())
}

/// The results' counts, with each rewrite and end.
fn story(run: &Run) -> String {
    let word = |event: serde_json::Value| match event["event"].as_str()? {
        name @ ("rewritten" | "ended") => Some(name.to_owned()),
        _ => Some(event["rows"][0]["count"].as_u64()?.to_string()),
    };
    Vec::from_iter(run.events().into_iter().filter_map(word)).join(" ")
}

/// A network with one trade in its images and two more since, and an epoch that has all three.
fn doomed() -> (Network, u64) {
    doom(Network::start(1))
}

fn doom(network: Network) -> (Network, u64) {
    publish(&network, "kept", 1);
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    publish(&network, "lost", 2);
    let events = watch(&network, &["--count=1", SLIDING]).succeeds().events();
    let epoch =
        events.iter().find(|event| event["rows"][0]["count"] == 3).unwrap()["epoch"].as_u64().unwrap();
    (network, epoch)
}

fn until(network: &Network, epoch: u64) -> String {
    let feed = network.feed_file().feed;
    Query::over(SELECT, feed.genesis_ns, feed.end_ns(Epoch(epoch))).unwrap().text
}

#[test]
fn an_interval_that_has_had_its_result_is_told_running_or_resumed() {
    let (network, epoch) = doomed();
    let [lost, kept] = [epoch, 0].map(|epoch| until(&network, epoch));
    let resume = |cursor, query| story(&watch(&network, &["--cursor", cursor, query]).succeeds());
    let mut running = watch(&network, &[&lost, "SELECT volume FROM trades WINDOW 1s"]);
    running.wait_for_event("the interval's result", |event| event["rows"][0]["count"] == 3);
    assert_eq!([resume("lost", &lost), resume("lost", &lost), resume("kept", &kept)], ["3", "", "0"]);

    restart(&network, roll_back);
    assert_eq!([resume("lost", &lost), resume("kept", &kept)], ["rewritten", ""]);
    running.wait_for_event("the rewrite", |event| event["event"] == "rewritten" && event["query"] == 0);
}

#[test]
fn the_past_is_served_without_the_exchange_only_to_those_who_ask_for_that() {
    let network = Network::start(1);
    let interval = until(&network, 1);
    let query = |flag| network.run(&["query", "--feed=feed.toml", "--json", flag, &interval]);
    query("--timeout=100").succeeds();
    network.kill_together(&MEMBERS).unwrap();
    assert!(query("--timeout=4").ends_with(1).stderr().contains("--unconfirmed"));
    assert_eq!(story(&query("--unconfirmed").succeeds()), "0");
}

#[test]
fn a_reader_is_told_by_what_it_says_that_it_has_and_a_command_by_what_it_was_given() {
    let (network, epoch) = doomed();
    let one = |flags: &[&str]| story(&watch(&network, &[flags, &["--count=1", SLIDING]].concat()).succeeds());
    // The command of the first batch waits until the second has every result.
    let command = "if [ -e begun ]; then ! grep -q '\"count\":3'; else touch begun; sleep 2; fi";
    let flags =
        ["watch", "--feed=feed.toml", "--json", "--from=0", "--cursor=given", "--exec", command, SLIDING];
    network.run(&flags).ends_with(1);

    restart(&network, roll_back);
    assert!(one(&["--cursor=given"]).starts_with("rewritten"));
    assert_eq!(one(&["--cursor=new"]), "1");
    for after in [format!("--after=0={epoch}@0"), format!("--after=0={epoch}")] {
        assert_eq!([one(&[&after]), one(&[&after, "--cursor=new"])], ["rewritten 1"; 2]);
    }
}

fn verify(network: &Network, recording: &str) -> Run {
    network.run(&["verify", "--feed=feed.toml", "--json", recording])
}

#[test]
fn a_receipt_fails_once_its_result_is_lost_or_else_says_that_this_was_not_checked() {
    let (network, epoch) = doomed();
    for (receipt, epoch) in [("lost", epoch), ("kept", 0)] {
        network.run(&["query", "--feed=feed.toml", "--record", receipt, &until(&network, epoch)]).succeeds();
    }
    restart(&network, roll_back);
    watch(&network, &["--count=1", SLIDING]).succeeds();
    // A starved machine can miss the time that relays have.
    let answered = |receipt| {
        let mut verdict = None;
        wait_until("a relay answers", || {
            let mut run = verify(&network, receipt);
            !verdict.insert((run.exit_code(), run.stderr())).1.contains("no relay has shown")
        });
        verdict.unwrap()
    };
    let [lost, kept] = ["lost", "kept"].map(answered);
    assert!(lost.0 == Some(1) && lost.1.contains("has since given up its history from epoch"), "{lost:?}");
    assert!(kept.0 == Some(0) && kept.1.contains("present history still has"), "{kept:?}");

    let offline = network.run(&["verify", "--feed=feed.toml", "--offline", "lost"]).succeeds();
    assert!(offline.stderr().contains("not checked: whether a later recovery"));
    network.kill_together(&MEMBERS).unwrap();
    assert!(verify(&network, "lost").succeeds().stderr().contains("no relay has shown the present"));
}

/// Its cursor knows nothing of them, so no later run would record that they are lost.
#[test]
fn results_that_still_wait_for_a_command_are_not_recorded() {
    let network = Network::start(1);
    let script = "cat >> given; while grep -q rows given && [ -e hold ]; do sleep 0.1; done";
    let [hold, given] = ["hold", "given"].map(|name| network.dir().join(name));
    fs::write(&hold, "").unwrap();
    let flags = ["--json", "--cursor=place", "--record=proofs", "--exec", script, SLIDING];
    let mut run =
        command(network.dir(), &[&["watch", "--feed=feed.toml"][..], &flags].concat()).spawn().unwrap();
    let given = || fs::read_to_string(&given).unwrap_or_default().matches("rows").count();
    wait_until("the command has a result", || given() > 0);
    watch(&network, &["--count=5", SLIDING]).succeeds();
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    fs::remove_file(hold).unwrap();
    assert!(run.wait().unwrap().success());
    assert_eq!(story(&verify(&network, "proofs").succeeds()), vec!["0"; given()].join(" "));
}

#[test]
fn nor_are_those_that_on_change_has_held_back_at_a_stop() {
    let network = Network::start(1);
    let alert = format!("{SLIDING} ON CHANGE");
    let mut run = watch(&network, &["--cursor=place", "--record=proofs", &alert]);
    run.wait_for_event("a result", |event| event["event"] == "result");
    watch(&network, &["--count=15", SLIDING]).succeeds();
    run.signal(Signal::TERM);
    run.succeeds();
    let feed = network.feed_file().feed;
    let [place, proofs] = ["place", "proofs"].map(|name| network.dir().join(name));
    let next = Cursor::read(&fs::read(place).unwrap(), &feed).unwrap().next_epoch(0);
    assert!(RecordFile::open(&proofs, &feed, true).unwrap().last_result(&feed, &alert) < next);
}

/// The reader is told of no rewrite, since it has lost nothing. Its recording has.
#[test]
#[ignore = "long"]
fn a_recording_tells_of_a_rollback_that_it_had_passed_although_its_reader_resumes_from_before() {
    let (network, epoch) = doomed();
    let record = |start: &str, count: u64| {
        watch(&network, &["--record=proofs", start, &format!("--count={count}"), SLIDING]).succeeds().events()
    };
    let kept = record("--from=0", epoch + 1).into_iter().find(|it| it["rows"][0]["count"] == 1).unwrap();
    restart(&network, roll_back);
    let (last, history) = (kept["epoch"].as_u64().unwrap(), kept["history"].as_str().unwrap_or("0"));
    record(&format!("--after=0={last}@{history}"), epoch - last);
    let story = story(&verify(&network, "proofs").succeeds());
    let (lost, kept) = story.split_once(" rewritten ").expect(&story);
    assert!(lost.ends_with('3') && kept.split(' ').all(|count| count == "1"), "{story}");
}

/// Release 0.3.0 recorded the same, without the stamps of the stints that had no result.
#[test]
#[ignore = "long"]
fn an_old_recording_across_many_restarts_verifies_with_the_stamps_that_a_relay_sends() {
    let network = Network::start(1);
    let mut run = watch(&network, &["--record=proofs", SLIDING]);
    run.wait_for_event("a result", |event| event["event"] == "result");
    run.signal(Signal::STOP);
    for round in 0..4 {
        restart(&network, |_, _| {});
        publish(&network, &format!("round-{round}"), 1);
    }
    run.signal(Signal::CONT);
    run.wait_for_event("it catches up", |event| event["rows"][0]["count"] == 4);
    run.signal(Signal::TERM);
    run.succeeds();
    let whole = fs::read(network.dir().join("proofs")).unwrap();
    let mut old = tickproof_core::recording::header(&network.feed_file().feed);
    let mut rest = &whole[old.len()..];
    while let Some((frame, length)) = split_frame(rest, MAX_FRAME_BYTES).unwrap() {
        match Evidence::decode(frame) {
            Ok(Evidence::Update(update)) => {
                let stamps = update.proof.chunks(32).map_while(Stint::from_stamp).count();
                Evidence::Update(Update { proof: &update.proof[32 * stamps..], ..update }).encode(&mut old)
            }
            _ => old.extend(&rest[..length]),
        }
        rest = &rest[length..];
    }
    fs::write(network.dir().join("old"), old).unwrap();

    let advice = verify(&network, "old").ends_with(1).stderr();
    let fetch = advice.lines().find_map(|line| line.strip_prefix("  tickproof")).expect(&advice);
    let mut shell = std::process::Command::new("sh");
    Run::start(shell.current_dir(network.dir()).args(["-c", &format!("\"$0\"{fetch}"), PROGRAM])).succeeds();
    let with = |stamps| network.run(&["verify", "--feed=feed.toml", "--json", "--stamps", stamps, "old"]);
    assert_eq!(with("stamps").succeeds().events(), verify(&network, "proofs").succeeds().events());
    with("feed.toml").refuses("it is no recording");
}

/// A power cut, or a result that `ON CHANGE` holds back, leaves the saved place at another result than the file's last.
#[test]
fn a_result_that_is_read_back_from_a_file_keeps_its_history() {
    let (network, epoch) = doomed();
    restart(&network, roll_back);
    let (alert, after) = (format!("{SLIDING} ON CHANGE"), format!("--after=0={epoch}@0"));
    for (name, form) in [("json", &["--json"][..]), ("plain", &[])] {
        let [out, place] = ["out", "place"].map(|kind| network.dir().join(format!("{name}.{kind}")));
        let start = |flag: &str| {
            let args = ["watch", "--feed=feed.toml", "--cursor", place.to_str().unwrap(), flag, &alert];
            let out = File::options().create(true).append(true).open(&out).unwrap();
            command(network.dir(), &[&args, form].concat()).stdout(out).spawn().unwrap()
        };
        let (mut run, text) = (start(&after), || fs::read_to_string(&out).unwrap());
        wait_until("a result is printed", || text().contains("count"));
        run.kill().and_then(|()| run.wait()).unwrap();
        let mut cursor: serde_json::Value = serde_json::from_slice(&fs::read(&place).unwrap()).unwrap();
        cursor["queries"][0]["next_epoch"] = (epoch + 5).into();
        fs::write(&place, cursor.to_string()).unwrap();
        assert!(start("--count=1").wait().unwrap().success());
        assert_eq!(text().matches("rewritten").count(), 1, "{}", text());
    }
}

#[test]
#[ignore = "long"]
fn a_query_that_no_relay_will_serve_is_told_before_it_ends() {
    let (network, epoch) =
        doom(Network::with(|spec| (spec.relays, spec.relay_args) = (1, vec!["--keep-trades=1s".into()])));
    restart(&network, roll_back);
    let trades = "SELECT * FROM trades WINDOW 5m";
    wait_until("the window has expired", || watch(&network, &["--count=1", trades]).exit_code() == Some(1));
    let resumed = watch(&network, &[&format!("--after=0={epoch}@0"), trades]).ends_with(1);
    assert_eq!(story(&resumed), "rewritten ended");
}

#[test]
fn each_of_many_answered_intervals_is_told_once() {
    let (network, epoch) = doomed();
    let lost = until(&network, epoch);
    let resume = || story(&watch(&network, &[&["--cursor=place"][..], &[&*lost; 300]].concat()).succeeds());
    assert_eq!(resume(), ["3"; 300].join(" "));
    restart(&network, roll_back);
    assert_eq!(resume(), ["rewritten"; 300].join(" "));
}
