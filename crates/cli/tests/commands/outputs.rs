//! What `watch --cursor` makes of files that a crash or another program has had a hand in.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::XattrFlags;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tickproof_client::{Cursor, RecordFile};
use tickproof_core::{Epoch, Query};
use tickproof_lab::cluster::Node;

use crate::support::{Network, PROGRAM, command, results, skip, wait_until};

pub const COUNT: &str = "SELECT count FROM trades WINDOW 1s";
const VOLUME: &str = "SELECT volume FROM trades WINDOW 1s";

/// A folder of its own for each case, on one network.
pub struct Desk<'a> {
    network: &'a Network,
    pub dir: tempfile::TempDir,
}

impl<'a> Desk<'a> {
    pub fn new(network: &'a Network) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::copy(network.dir().join("feed.toml"), dir.path().join("feed.toml")).unwrap();
        Self { network, dir }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn append(&self, name: &str) -> File {
        File::options().create(true).append(true).open(self.path(name)).unwrap()
    }

    pub fn text(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn watch(&self, args: &[&str], output: impl Into<Stdio>) -> std::process::Child {
        let args = [&["watch", "--feed", "feed.toml"], args].concat();
        command(self.dir.path(), &args).stdout(output).spawn().unwrap()
    }

    pub fn finish(&self, args: &[&str]) {
        assert!(self.watch(args, self.append("out")).wait().unwrap().success());
    }

    /// Kills a run that has passed several results since it last synced, and returns its cursor.
    pub fn kill(&self, args: &[&str], output: impl Fn() -> Stdio) -> Value {
        let place = || serde_json::from_slice::<Value>(&fs::read(self.path("place")).ok()?).ok();
        let next = |place: &Value| place["queries"][0]["next_epoch"].as_u64();
        let is_ahead = |place: &Value| {
            let synced =
                [&place["output"]["places"][0]["next_epoch"], &place["proven"]["places"][0]["next_epoch"]];
            next(place) > Some(synced.into_iter().find_map(Value::as_u64).unwrap_or(0).max(1) + 3)
        };
        loop {
            let (before, mut child) = (place().as_ref().and_then(next), self.watch(args, output()));
            wait_until("it is ahead", || place().is_some_and(|it| is_ahead(&it) && next(&it) != before));
            child.kill().and_then(|()| child.wait()).unwrap();
            if let Some(place) = place().filter(is_ahead) {
                return place;
            }
        }
    }

    /// The epochs of the lines that have `column`, which must all be whole.
    pub fn assert_each_once(&self, column: &str) {
        let text = self.text("out");
        let epoch = |line: &str| -> u64 {
            assert!(without_history(line).contains(&format!(" {column}=0 run=")), "{line:?}");
            line.split(" epoch=").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap()
        };
        let epochs = Vec::from_iter(text.lines().filter(|line| line.contains(column)).map(epoch));
        assert_eq!(epochs, Vec::from_iter(0..epochs.len().max(5) as u64), "each once");
    }

    pub fn proven(&self) -> Vec<Value> {
        let proofs = self.path("proofs");
        let args = ["verify", "--feed", "feed.toml", "--json", proofs.to_str().unwrap()];
        self.network.run(&args).succeeds().events()
    }
}

/// The first few epochs have a history, since they ended before the exchange was up.
fn without_history(text: &str) -> String {
    Vec::from_iter(text.split(' ').filter(|field| !field.starts_with("history="))).join(" ")
}

pub const RESUMING: [&str; 5] = ["--cursor", "place", "--from", "0", COUNT];

pub fn with<'a>(more: &[&'a str]) -> Vec<&'a str> {
    [&RESUMING[..], more].concat()
}

#[test]
#[ignore = "long"]
fn another_programs_results_are_not_taken_for_its_own() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let place = desk.kill(&RESUMING, || desk.append("out").into());
    let from = (place["queries"][0]["next_epoch"].as_u64().unwrap() - 1).to_string();
    desk.finish(&["--from", &from, "--count", "5", VOLUME]);
    desk.finish(&with(&["--count", "5"]));
    desk.assert_each_once("count");
    assert_eq!(desk.text("out").matches("volume").count(), 5);
}

/// Kills a run, and lets another program print just the results that were due next.
fn imitate(desk: &Desk<'_>, flags: &[&str]) -> std::process::Child {
    desk.kill(&RESUMING, || desk.append("out").into());
    let next = desk.text("out").matches("count").count().to_string();
    let other = desk.watch(&[&["--from", &next, VOLUME], flags].concat(), desk.append("out"));
    wait_until("the other prints", || desk.text("out").matches("volume").count() >= 3);
    other
}

#[test]
#[ignore = "long"]
fn nor_are_they_if_they_follow_its_own_exactly_and_that_program_still_runs() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let mut other = imitate(&desk, &[]);
    desk.finish(&with(&["--count", "5"]));
    other.kill().and_then(|()| other.wait()).unwrap();
    desk.assert_each_once("count");
}

#[test]
#[ignore = "long"]
fn nor_if_that_program_came_after_the_kill_and_has_gone() {
    let network = Network::start(1);
    for flags in [&["--count", "3"][..], &["--count", "3", "--cursor", "other"]] {
        let desk = Desk::new(&network);
        imitate(&desk, flags).wait().unwrap();
        desk.finish(&with(&["--count", "5"]));
        desk.assert_each_once("count");
        assert_eq!(desk.text("out").matches("volume").count(), 3);
    }
}

/// Kills a run, lets `mishap` change its output, and pipes in just the results that were due next.
fn pipe_in_after(mishap: impl Fn(&Desk<'_>)) {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.kill(&RESUMING, || desk.append("out").into());
    mishap(&desk);
    let next = desk.text("out").matches("count").count().to_string();
    let other = desk.watch(&["--from", &next, "--count", "2", VOLUME], Stdio::piped());
    desk.append("out").write_all(&other.wait_with_output().unwrap().stdout).unwrap();
    desk.finish(&with(&["--count", "5"]));
    desk.assert_each_once("count");
}

#[test]
#[ignore = "long"]
fn nor_if_they_came_through_a_pipe_after_the_kill() {
    pipe_in_after(|_| {});
}

#[test]
#[ignore = "long"]
fn nor_in_a_copy_of_the_file() {
    pipe_in_after(|desk| {
        let text = desk.text("out");
        fs::remove_file(desk.path("out")).unwrap();
        fs::write(desk.path("out"), text).unwrap();
    });
}

#[test]
fn nor_if_they_take_the_place_of_results_that_a_power_cut_lost() {
    pipe_in_after(|desk| {
        let text = desk.text("out");
        let lost = text.rmatch_indices("count").nth(3).unwrap().0;
        desk.append("out").set_len(text[..lost].rfind('\n').map_or(0, |end| end as u64 + 1)).unwrap();
    });
}

/// Its earlier lines are not printed again. The last was cut short, and other text has made it look whole.
#[test]
fn after_a_power_cut_a_result_counts_only_if_the_file_has_its_very_bytes() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.kill(&RESUMING, || desk.append("out").into());
    let text = desk.text("out");
    let torn = text.rmatch_indices("count=0").nth(2).unwrap().0 + "count=".len();
    desk.append("out").set_len(torn as u64).unwrap();
    desk.append("out").write_all(b"1\n").unwrap();
    desk.finish(&with(&["--count", "5"]));
    let whole =
        desk.text("out").lines().filter(|line| !line.ends_with("count=1")).collect::<Vec<_>>().join("\n");
    fs::write(desk.path("out"), whole).unwrap();
    desk.assert_each_once("count");
}

/// As where a service manager opens the file, and another user runs the command.
#[test]
fn a_torn_result_is_cut_from_a_file_that_only_standard_output_can_write() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.kill(&RESUMING, || desk.append("out").into());
    let output = desk.append("out");
    output.set_len(desk.text("out").rfind("count=0").unwrap() as u64).unwrap();
    output.set_permissions(fs::Permissions::from_mode(0o444)).unwrap();
    let restart = || {
        // It binds only this thread's children, and only root needs it.
        remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE).ok();
        desk.watch(&with(&["--count", "2"]), output).wait().unwrap()
    };
    assert!(std::thread::scope(|scope| scope.spawn(restart).join()).unwrap().success());
    desk.assert_each_once("count");
}

#[test]
fn a_torn_result_is_printed_again_although_other_text_has_ended_its_line() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.kill(&RESUMING, || desk.append("out").into());
    let torn = desk.text("out").rfind("count=0").unwrap() + "count=".len();
    desk.append("out").set_len(torn as u64).unwrap();
    desk.append("out").write_all(b"error: no room\nrestarting\n").unwrap();
    desk.finish(&with(&["--count", "2"]));
    desk.assert_each_once("count");
    assert!(desk.text("out").contains("\nrestarting\n"));
}

#[test]
fn another_programs_text_is_never_moved() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    tear_and_move(&desk, "out");
    desk.append("out").write_all(b"Killed\nits only copy\n").unwrap();
    let place = desk.text("out").find("its only copy");
    desk.finish(&with(&["--count", "5"]));
    assert_eq!(desk.text("out").find("its only copy"), place);
    desk.assert_each_once("count");
}

/// Kills a run, and leaves its output torn three results before the cursor and under another name.
fn tear_and_move(desk: &Desk<'_>, name: &str) {
    desk.kill(&RESUMING, || desk.append("out").into());
    let torn = desk.text("out").rmatch_indices("count=0").nth(2).unwrap().0;
    desk.append("out").set_len(torn as u64).unwrap();
    fs::rename(desk.path("out"), desk.path(name)).unwrap();
}

#[test]
fn a_renamed_file_is_mended_and_carried_on_in_a_new_one() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    tear_and_move(&desk, "out.1");
    desk.finish(&with(&["--count", "5"]));
    fs::write(desk.path("out"), desk.text("out.1") + &desk.text("out")).unwrap();
    desk.assert_each_once("count");
}

#[test]
fn a_run_whose_file_is_gone_resumes_only_with_the_file_or_the_users_word() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    fs::create_dir(desk.path("away")).unwrap();
    tear_and_move(&desk, "away/out");
    let place = desk.text("place");
    let args = [&["watch", "--feed", "feed.toml", "--exec=cat"], &with(&["--count", "1"])[..]].concat();
    crate::support::tickproof(desk.dir.path(), &args).refuses("--after 0=");
    assert_eq!(desk.text("place"), place);

    desk.finish(&with(&["--count", "1", "--after", "0=1"]));
    assert!(desk.text("out").contains(" epoch=2 "));

    fs::write(desk.path("place"), place).unwrap();
    fs::rename(desk.path("away/out"), desk.path("out")).unwrap();
    desk.finish(&with(&["--count", "5"]));
    desk.assert_each_once("count");
}

#[test]
fn the_users_word_must_cover_every_query_that_has_had_a_result_in_any_release() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let mut place = desk.kill(&with(&[VOLUME]), || desk.append("out").into());
    fs::remove_file(desk.path("out")).unwrap();
    // Release 0.3.0 noted a result's size, but not its epoch.
    (place["queries"][1]["size"], place["queries"][1]["last_epoch"]) = (json!(0), Value::Null);
    fs::write(desk.path("place"), place.to_string()).unwrap();
    let flags = ["watch", "--feed", "feed.toml", "--exec=cat", "--count=1", "--after=0=1"];
    crate::support::tickproof(desk.dir.path(), &[&flags, &with(&[VOLUME])[..]].concat())
        .refuses("--after 1=EPOCH");
    desk.finish(&with(&[VOLUME, "--count=1", "--after=0=1", "--after=1=0"]));
}

#[test]
fn a_crashed_run_goes_on_in_a_copy_of_its_folder() {
    let network = Network::start(1);
    let (desk, copy) = (Desk::new(&network), Desk::new(&network));
    tear_and_move(&desk, "out");
    for name in ["out", "place"] {
        fs::copy(desk.path(name), copy.path(name)).unwrap();
    }
    drop(desk);
    copy.finish(&with(&["--count", "5"]));
    copy.assert_each_once("count");
}

#[test]
fn a_run_does_not_lose_its_first_result_to_a_line_that_the_last_left_torn_in_a_pipe_or_a_socket() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let starts = [&["--after=0=4@0"][..], &["--from=5"], &["--from=5", VOLUME]];
    for (flags, is_pipe) in starts.into_iter().flat_map(|flags| [(flags, true), (flags, false)]) {
        let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
        let ends: [OwnedFd; 2] =
            if is_pipe { [pipe.0.into(), pipe.1.into()] } else { [socket.0.into(), socket.1.into()] };
        let [reader, mut writer] = ends.map(File::from);
        writer.write_all(br#"{"event":"result","query":0,"epoch":5,"#).unwrap();
        let args = [flags, &["--json", "--count=1", COUNT]].concat();
        assert!(desk.watch(&args, writer).wait().unwrap().success());
        let text = std::io::read_to_string(reader).unwrap();
        let events = Vec::from_iter(text.lines().flat_map(serde_json::from_str::<Value>));
        (0..flags.len()).for_each(|query| assert_eq!(results(&events, query).len(), 1, "{text}"));
    }
}

#[test]
fn a_run_stops_when_its_file_is_removed() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let mut run = desk.watch(&with(&["--count", "200"]), desk.append("out"));
    wait_until("it prints", || desk.text("out").matches("count").count() > 1);
    fs::remove_file(desk.path("out")).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(1));
    assert_eq!(desk.watch(&with(&["--count", "1"]), desk.append("out")).wait().unwrap().code(), Some(2));
}

#[test]
#[ignore = "long"]
fn a_power_cut_after_the_exchanges_restart_is_not_taken_for_a_rewrite() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.finish(&with(&["--count", "5"]));
    let members = [0, 1, 2].map(Node::Exchange);
    network.kill_together(&members).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    let now_ns = UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    let within_stop = network.feed_file().feed.epoch_at(now_ns).unwrap().0 - 1;
    members.into_iter().for_each(|member| network.restart(member).unwrap());
    network.run(&["watch", "--feed", "feed.toml", "--count", "20", COUNT]).succeeds();
    let synced = desk.kill(&RESUMING, || desk.append("out").into())["output"]["length"].as_u64().unwrap();
    let text = desk.text("out");
    let kept = text.find(&format!(" epoch={within_stop} ")).unwrap_or(text.len());
    desk.append("out").set_len(synced.max(kept as u64)).unwrap();
    desk.finish(&with(&["--count", "5"]));
    assert!(!desk.text("out").contains("rewritten"));
    desk.assert_each_once("count");
}

#[test]
fn a_result_does_not_continue_a_torn_error_message() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.finish(&with(&["--count", "2"]));
    desk.append("out").write_all(b"error: cannot save t").unwrap();
    desk.finish(&with(&["--count", "3"]));
    desk.assert_each_once("count");
    assert!(desk.text("out").contains("\nerror: cannot save t\n"));
}

#[test]
fn a_hole_is_cut_off_with_the_results_after_it() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let synced = desk.kill(&RESUMING, || desk.append("out").into())["output"]["length"].as_u64().unwrap();
    let mut bytes = fs::read(desk.path("out")).unwrap();
    bytes[synced as usize + 10..][..60].fill(0);
    fs::write(desk.path("out"), bytes).unwrap();
    desk.finish(&with(&["--count", "6"]));
    desk.assert_each_once("count");
    assert!(!desk.text("out").contains('\0'));
}

#[test]
#[ignore = "long"]
fn a_recording_has_no_gap_after_losing_what_was_not_synced() {
    let network = Network::start(1);
    for (is_file, leaves_zeros) in [(true, false), (false, false), (false, true)] {
        let (desk, args) = (Desk::new(&network), with(&["--record", "proofs"]));
        let output = || if is_file { desk.append("out").into() } else { Stdio::null() };
        let place = desk.kill(&args, output);
        let (proofs, synced) = (desk.append("proofs"), place["proven"]["length"].as_u64().unwrap_or(36));
        let length = proofs.metadata().unwrap().len();
        proofs.set_len(synced).unwrap();
        proofs.set_len(if leaves_zeros { length } else { synced }).unwrap();
        assert!(desk.watch(&[&args[..], &["--count", "6"]].concat(), output()).wait().unwrap().success());
        let proven = desk.proven();
        assert_eq!(proven[0]["epoch"], 0);
        if is_file {
            desk.assert_each_once("count");
            assert_eq!(proven.len(), desk.text("out").matches("count").count());
        }
    }
}

#[test]
#[ignore = "long"]
fn nor_has_it_if_the_reader_has_kept_results_whose_proofs_were_lost() {
    let network = Network::start(1);
    for args in [&RESUMING[..], &RESUMING[2..]] {
        let desk = Desk::new(&network);
        let args = [args, &["--record", "proofs", VOLUME, "--count", "2"]].concat();
        desk.finish(&args);
        fs::remove_file(desk.path("out")).unwrap();
        let respelt = VOLUME.to_lowercase();
        let args = Vec::from_iter(args.iter().map(|&arg| if arg == VOLUME { &respelt } else { arg }));
        desk.finish(&[&args[..], &["--after", "0=1", "--after", "1=6"]].concat());
        assert!(desk.text("out").contains("query=1 epoch=7") && !desk.text("out").contains("epoch=6"));
        let proven = desk.proven();
        let epochs =
            |query| Vec::from_iter(results(&proven, query).iter().map(|it| it["epoch"].as_u64().unwrap()));
        assert_eq!([epochs(0), epochs(1)], [Vec::from_iter(0..4), Vec::from_iter(0..9)]);
    }
}

#[test]
fn nor_if_it_has_lost_even_a_querys_first_result() {
    let network = Network::start(1);
    let (desk, args) = (Desk::new(&network), ["--from", "0", COUNT, "--record", "proofs", "--count", "1"]);
    desk.finish(&args);
    let proofs = fs::read(desk.path("proofs")).unwrap();
    let text_at = proofs.windows(COUNT.len()).position(|bytes| bytes == COUNT.as_bytes()).unwrap();
    desk.append("proofs").set_len((text_at + COUNT.len() + 40) as u64).unwrap();
    desk.finish(&[&args[2..], &["--after", "0=3"]].concat());
    assert_eq!(
        Vec::from_iter(results(&desk.proven(), 0).iter().map(|it| it["epoch"].as_u64().unwrap())),
        [0, 1, 2, 3, 4]
    );
}

#[test]
fn a_recording_that_would_lack_an_intervals_first_parts_is_refused() {
    let network = Network::start(1);
    let [start, end] = [0, 10].map(|epoch| network.feed_file().feed.start_ns(Epoch(epoch)));
    let parts = Query::over("SELECT count FROM trades EVERY 200ms", start, end).unwrap().text;
    let watch = |from| network.run(&["watch", "--feed=feed.toml", "--record=parts", "--from", from, &parts]);
    watch("5").refuses("only all together");
    watch("0").succeeds();
    network.run(&["verify", "--feed=feed.toml", "parts"]).succeeds();
}

#[test]
#[ignore = "long"]
fn the_last_results_before_a_lull_are_synced_during_it() {
    let network = Network::start(1);
    let (desk, daily) = (Desk::new(&network), "SELECT count FROM trades WINDOW 1s EVERY 24h");
    let args = ["--cursor", "place", "--record", "proofs", "--from", "0", daily];
    let mut run = desk.watch(&args, Stdio::null());
    // With a recording, a sync shows in the file.
    let place = || serde_json::from_slice::<Value>(&fs::read(desk.path("place")).ok()?).ok();
    wait_until("it has synced", || {
        place().is_some_and(|it| it["proven"]["places"][0]["next_epoch"].as_u64() > Some(0))
    });
    run.kill().and_then(|()| run.wait()).unwrap();
}

#[test]
fn an_interval_that_has_had_its_result_is_passed_over_and_keeps_its_number() {
    let network = Network::start(1);
    let [start_ns, end_ns] = [0, 2].map(|epoch| network.feed_file().feed.start_ns(Epoch(epoch)));
    let interval = Query::over("SELECT count FROM trades", start_ns, end_ns).unwrap().text;
    let args = [
        "watch",
        "--feed",
        "feed.toml",
        "--json",
        "--cursor",
        "place",
        "--exec=cat",
        "--from",
        "0",
        "--count",
        "1",
    ];
    for (answers, epoch) in [(1, 0), (0, 1)] {
        let events = network.run(&[&args[..], &[&interval, COUNT]].concat()).succeeds().events();
        assert_eq!((results(&events, 0).len(), &results(&events, 1)[0]["epoch"]), (answers, &epoch.into()));
    }
}

#[test]
#[ignore = "long"]
fn a_new_key_is_saved_although_no_result_shows_it() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let args = ["--cursor", "place", "--from", "0", "SELECT count FROM trades WINDOW 1s EVERY 24h"];
    desk.finish(&[&args[..], &["--count", "1"]].concat());
    network.run(&["keys", "rotate", "--operator", "operator.toml"]).succeeds();
    network.run(&["watch", "--feed", "feed.toml", "--count", "20", COUNT]).succeeds();
    let run = crate::support::tickproof(
        desk.dir.path(),
        &[&["watch", "--feed", "feed.toml", "--exec=cat"], &args[..]].concat(),
    );
    wait_until("the key is saved", || desk.text("place").contains("\"lowest_serial\": 2"));
    run.killed();
}

/// The files as a kill left them under earlier releases, after six results and with the cursor at `next_epoch`.
#[test]
#[ignore = "long"]
fn a_killed_run_of_an_earlier_release_is_carried_on_exactly() {
    let network = Network::start(1);
    let line = |epoch, column| format!("2027-01-05T13:00:00.000Z stale query=0 epoch={epoch} {column}=0\n");
    let checksum = |text: &str| u64::from_le_bytes(Sha256::digest(text).as_chunks().0[0]) >> 16;
    for (release, next_epoch, has_stamps) in [(2, 2, false), (3, 5, false), (3, 6, false), (3, 2, true)] {
        let (desk, own) = (Desk::new(&network), Vec::from_iter((0..6).map(|epoch| line(epoch, "count"))));
        let others = if release == 3 { line(6, "volume") + &line(7, "volume") } else { String::new() };
        fs::write(desk.path("out"), own.concat() + &others + &line(8, "volume")[..40]).unwrap();
        let fingerprint = hex::encode(&Sha256::digest(&own[0])[..16]);
        let cursor = json!({
            "version": 1, "feed": network.feed_file().feed.id, "lowest_serial": 1,
            "printing": (release == 3).then(|| [0, 5, checksum(&own[5]), checksum(&own[4])]),
            "queries": [{ "query": COUNT, "next_epoch": next_epoch }],
            "output": { "path": desk.path("out"), "length": own[0].len(), "fingerprint": fingerprint, "next_epochs": [1] },
        });
        fs::write(desk.path("place"), cursor.to_string()).unwrap();
        if has_stamps {
            let writer = checksum(fs::canonicalize(desk.path("place")).unwrap().to_str().unwrap());
            let stamps = own.iter().flat_map(|text| (checksum(text) as u32).to_le_bytes());
            let begun = Vec::from_iter(6u64.to_le_bytes().into_iter().chain(stamps));
            let set =
                |name, value: &[u8]| rustix::fs::setxattr(desk.path("out"), name, value, XattrFlags::empty());
            if set("user.tickproof.writer", &writer.to_le_bytes())
                .and(set("user.tickproof.begun", &begun))
                .is_err()
            {
                return crate::support::skip("it needs extended attributes");
            }
        }
        desk.finish(&with(&["--count", "1"]));
        let text = desk.text("out");
        let new = text.strip_prefix(&(own.concat() + &others)).expect(&text);
        assert!(
            without_history(new).contains(" epoch=6 count=0 run=") && new.matches("query=").count() == 1,
            "{text}"
        );
    }
}

#[test]
#[ignore = "long"]
fn a_reader_that_leaves_results_in_the_pipe_is_told_that_it_has_fallen_behind() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    // They all fit in the pipe.
    let mut watch = desk.watch(&["--json", "--count", "50", COUNT], Stdio::piped());
    assert!(watch.wait().unwrap().success());
    let events = serde_json::Deserializer::from_reader(watch.stdout.unwrap()).into_iter::<Value>();
    let events = Vec::from_iter(events.map(Result::unwrap));
    assert_eq!(results(&events, 0).last().unwrap()["fresh"], false);
    assert!(events.iter().any(|event| event["event"] == "stale"));
}

#[test]
#[ignore = "long"]
fn but_not_one_that_has_left_only_another_programs_line_there() {
    let network = Network::start(1);
    let (desk, (reader, mut writer)) = (Desk::new(&network), std::io::pipe().unwrap());
    let query = format!("{COUNT} EVERY 4s");
    let mut watch = desk.watch(&["--json", "--count", "2", &query], writer.try_clone().unwrap());
    let mut lines = BufReader::new(reader).lines().map(Result::unwrap).filter(|it| it.contains("rows"));
    lines.next().unwrap();
    desk.finish(&["--count", "15", COUNT]);
    writer.write_all(b"another program\n").unwrap();
    assert!(watch.wait().unwrap().success());
    assert!(lines.next().unwrap().contains(r#""fresh":true"#));
}

/// The query of each result that a run shows on a terminal, and `None` for each sync of the cursor.
fn shown_and_synced(desk: &Desk<'_>, args: &[&str]) -> Option<Vec<Option<usize>>> {
    let traced = Command::new("strace")
        .args([
            "-y",
            "-s",
            "60",
            "-o",
            "calls",
            "-e",
            "trace=write,fsync,fdatasync",
            PROGRAM,
            "watch",
            "--feed=feed.toml",
        ])
        .args(args)
        .current_dir(desk.dir.path())
        .stdout(Stdio::null())
        .status();
    assert!(traced.inspect_err(|_| skip("strace is not installed")).ok()?.success());
    let step = |call: &str| match call.split_once(r#"write(1</dev/null>, "2"#) {
        // A result's line starts with its year.
        Some((_, line)) => Some(line.split_once("query=")?.1.split(' ').next()?.parse().ok()),
        None => (call.contains("sync(") && call.contains("place")).then_some(None),
    };
    Some(desk.text("calls").lines().filter_map(step).collect())
}

#[test]
fn a_terminals_cursor_is_synced_before_each_result_however_fast_they_come() {
    let network = Network::start(1);
    for more in [&[][..], &["--record", "proofs"]] {
        let desk = Desk::new(&network);
        desk.finish(&["--from", "20", "--count", "1", COUNT]);
        let Some(steps) = shown_and_synced(&desk, &with(&[more, &["--count", "20"]].concat())) else {
            return;
        };
        let gaps = Vec::from_iter(steps.split(Option::is_some));
        assert!(gaps.len() == 21 && gaps.iter().all(|gap| !gap.is_empty()), "{steps:?}");
    }
}

#[test]
fn but_queries_share_a_sync_until_one_of_them_has_another_result() {
    let network = Network::start(1);
    let queries = Vec::from_iter(
        (1..=10).map(|seconds| format!("SELECT count FROM trades WINDOW {seconds}s EVERY 500ms ALIGNED")),
    );
    let args =
        Vec::from_iter(["--cursor=place", "--count=4"].into_iter().chain(queries.iter().map(String::as_str)));
    let Some(steps) = shown_and_synced(&Desk::new(&network), &args) else { return };
    let batches = Vec::from_iter(steps.split(Option::is_none));
    let is_once_each = |batch: &[Option<usize>]| BTreeSet::from_iter(batch).len() == batch.len();
    assert!(batches.iter().all(|batch| is_once_each(batch)), "{steps:?}");
    assert!(batches.iter().any(|batch| batch.len() > 1), "each result has waited for the disk");
}

#[test]
fn the_cursor_passes_every_result_of_a_quiet_query_that_another_has_had_recorded() {
    let network = Network::start(1);
    let (desk, alert) = (Desk::new(&network), format!("{VOLUME} ON CHANGE"));
    let mut run = desk.watch(&["--cursor=place", "--record=proofs", &alert, COUNT], desk.append("out"));
    wait_until("it prints", || {
        desk.text("out").contains("volume") && desk.text("out").matches("count").count() > 15
    });
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    assert!(run.wait().unwrap().success());
    let feed = network.feed_file().feed;
    let next = Cursor::read(desk.text("place").as_bytes(), &feed).unwrap().next_epoch(0);
    assert!(RecordFile::open(&desk.path("proofs"), &feed, true).unwrap().last_result(&feed, &alert) < next);
}
