//! `watch` killed and started again.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tickproof_core::Epoch;
use tickproof_lab::market::Random;

use crate::support::{Ledger, Network, PROGRAM, QUERIES, Run, Scene, results, wait_until};

/// Each query's epochs between results.
const STEPS: [u64; QUERIES.len()] = [1, 1, 5, 2, 1, 1];
const KILLS: usize = 30;

pub fn watch(network: &Network, flags: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(network.dir()).args(["watch", "--feed", "feed.toml", "--from", "0"]);
    command.args(flags).args(QUERIES);
    command
}

/// A feed with trades, and a backlog of results.
pub fn traded() -> Network {
    let network = Network::start(1);
    Ledger::new(network.dir(), 3000).publish(&["--rate", "3000", "trades.csv"]).succeeds();
    network
}

/// Kills the command at a random moment just after it has printed to `output`.
fn kill_while_printing(mut command: Command, output: &File, random: &mut Random) {
    let length = || output.metadata().unwrap().len();
    let (before, mut child) = (length(), command.stdout(output.try_clone().unwrap()).spawn().unwrap());
    while length() <= before {
        assert!(child.try_wait().unwrap().is_none());
        thread::sleep(Duration::from_micros(20));
    }
    thread::sleep(Duration::from_micros(random.below(2) * random.below(500)));
    child.kill().unwrap();
    child.wait().unwrap();
}

#[track_caller]
pub fn assert_each_once(json: &str) {
    let events: Vec<Value> = json.lines().map(|line| serde_json::from_str(line).expect(line)).collect();
    for (query, step) in STEPS.into_iter().enumerate() {
        let epochs = Vec::from_iter(results(&events, query).iter().map(|it| it["epoch"].as_u64().unwrap()));
        assert_eq!(epochs, Vec::from_iter((0..epochs.len().max(2) as u64).map(|index| index * step)));
    }
}

#[test]
#[ignore = "long"]
fn files_hold_each_result_once_through_kills_at_random_moments() {
    let (network, mut random) = (traded(), Random::keyed(1, 0));
    let (flags, mut paths) = (["--json", "--cursor", "place"], Vec::new());
    let mut next_file = || {
        paths.push(network.dir().join(format!("out{}", paths.len())));
        File::options().create(true).append(true).open(paths.last().unwrap()).unwrap()
    };
    let mut output = next_file();
    for _ in 0..KILLS {
        kill_while_printing(watch(&network, &flags), &output, &mut random);
        if random.below(3) == 0 {
            output = next_file();
        }
    }
    assert!(watch(&network, &flags).args(["--count", "2"]).stdout(output).status().unwrap().success());
    assert_each_once(&String::from_iter(paths.iter().map(|path| fs::read_to_string(path).unwrap())));
}

/// All runs share one descriptor, as in a shell's loop. After each kill, any part of what was not synced is lost.
#[test]
#[ignore = "long"]
fn plain_lines_come_out_whole_and_once_through_power_cuts() {
    let (network, mut random) = (traded(), Random::keyed(2, 0));
    let (flags, path) = (["--cursor", "place"], network.dir().join("out"));
    let (output, mut lost) = (File::options().create(true).append(true).open(&path).unwrap(), 0);
    for _ in 0..KILLS {
        kill_while_printing(watch(&network, &flags), &output, &mut random);
        let place: Value = serde_json::from_slice(&fs::read(network.dir().join("place")).unwrap()).unwrap();
        let (synced, length) =
            (place["output"]["length"].as_u64().unwrap(), output.metadata().unwrap().len());
        let kept = synced + random.below(length - synced + 1);
        output.set_len(kept).unwrap();
        lost += length - kept;
    }
    assert!(watch(&network, &flags).args(["--count", "2"]).stdout(output).status().unwrap().success());
    assert!(lost > 0);

    // A resumed `SELECT *` gives its whole window, so only its count of lines can be compared.
    let text = fs::read_to_string(&path).unwrap();
    let lines_of = |text: &str, query: usize| -> Vec<String> {
        let places = text.lines().filter_map(|line| line.split_once(&format!(" query={query} ")));
        let results = places.map(|(_, rest)| rest.split(" run=").next().unwrap());
        results.map(|result| result.split(" history=").next().unwrap().into()).collect()
    };
    let trades = lines_of(&text, 1);
    let windows = Vec::from_iter(trades.chunk_by(|_, next| !next.contains(" size=")));
    for (epoch, lines) in windows.iter().enumerate() {
        assert!(lines.iter().all(|line| line.starts_with(&format!("epoch={epoch} "))), "{lines:?}");
        assert!(lines[0].ends_with(&format!(" added={}", lines.len() - 1)), "{lines:?}");
    }
    for query in [0, 2, 3, 4] {
        let printed = lines_of(&text, query);
        let count = printed.chunk_by(|a, b| a.split(' ').next() == b.split(' ').next()).count().to_string();
        let args = ["watch", "--feed", "feed.toml", "--from", "0", "--count", &count, QUERIES[query]];
        assert_eq!(printed, lines_of(&network.run(&args).succeeds().stdout(), 0));
    }
}

/// The reader dies too, with results unread in the pipe.
#[test]
#[ignore = "long"]
fn a_reader_that_names_what_it_kept_gets_each_result_once() {
    let (network, mut random) = (traded(), Random::keyed(3, 0));
    let first = network.watch(&[0], &["--from", "0", "--count", "2"]).succeeds();
    let (mut kept, mut events) = (first.stdout(), first.events());
    for kill in 0..KILLS {
        let mut command = watch(&network, &["--json", "--cursor", "place"][..1 + kill % 2 * 2]);
        for query in 0..QUERIES.len() {
            command
                .args(["--after", &format!("{query}={}", results(&events, query).last().unwrap()["epoch"])]);
        }
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        for line in lines.take(1 + random.below(4) as usize).map(Result::unwrap) {
            events.push(serde_json::from_str(&line).unwrap());
            kept += &(line + "\n");
        }
        child.kill().unwrap();
        child.wait().unwrap();
    }
    assert_each_once(&kept);
    network.watch(&[0], &["--after", "6=7"]).refuses("no query 6");
}

#[test]
#[ignore = "long"]
fn a_cursor_carries_on_through_another_relay_with_none_skipped_or_repeated() {
    let (network, flags) = (Network::start(2), ["--cursor", "place", "--exec=cat"]);
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &flags));
    let mut runs = Vec::new();
    for relay in [1, 0] {
        scene.wait_until_live();
        scene.wait_until_live();
        scene.watch.signal(Signal::TERM);
        runs.push(scene.watch.succeeds().events());
        scene.ledger.wait_for_more();
        scene.watch = network.watch(&[relay], &flags);
    }
    let (ledger, last) = scene.finish_unchecked();
    runs.push(last);
    runs.iter().for_each(|events| ledger.check(events));
    for pair in runs.windows(2) {
        for (query, step) in STEPS.into_iter().enumerate() {
            let (last, next) = (*results(&pair[0], query).last().unwrap(), results(&pair[1], query)[0]);
            assert_eq!(next["epoch"], last["epoch"].as_u64().unwrap() + step);
        }
    }
}

#[test]
#[ignore = "long"]
fn a_cursor_holds_the_place_of_a_first_result_that_was_not_acknowledged() {
    let network = Network::start(1);
    let run = |flags: &[&str]| network.watch(&[0], &[&["--count", "1"], flags].concat());
    run(&["--cursor", "place", "--exec=false"]).ends_with(1);
    let epoch = |flags: &[&str]| results(&run(flags).succeeds().events(), 0)[0]["epoch"].as_u64();
    let later = epoch(&[]);
    assert!(epoch(&["--cursor", "place", "--exec=cat"]) < later);
}

#[test]
#[ignore = "long"]
fn a_pipe_or_a_socket_never_moves_a_cursor() {
    let network = Network::start(1);
    let after =
        "--cursor place --count 3 --after=0=4 --after=1=4 --after=2=0 --after=3=4 --after=4=4 --after=5=4";
    let after = Vec::from_iter(after.split(' '));
    for remedy in ["--exec CMD", "--output FILE", "--after QUERY=EPOCH"] {
        network.watch(&[0], &after[..after.len() - 1]).refuses(remedy);
    }
    let (socket, _reader) = UnixStream::pair().unwrap();
    assert_eq!(
        watch(&network, &after[..4]).stdout(OwnedFd::from(socket)).output().unwrap().status.code(),
        Some(2)
    );
    assert!(!network.dir().join("place").exists());

    for flags in [&after[..], &["--cursor", "place", "--count", "1", "--exec=cat"]] {
        assert_eq!(results(&network.watch(&[0], flags).succeeds().events(), 0)[0]["epoch"], 5);
    }
}

#[test]
#[ignore = "long"]
fn a_hang_up_that_is_ignored_stays_so() {
    let (network, mut command) = (Network::start(1), Command::new("env"));
    command.current_dir(network.dir()).args(["--ignore-signal=HUP", PROGRAM]);
    let mut run =
        Run::start(command.args(["watch", "--feed", "feed.toml", "--json", "--count", "10", QUERIES[0]]));
    run.wait_for_event("a result", |event| event["event"] == "result");
    run.signal(Signal::HUP);
    assert_eq!(results(&run.succeeds().events(), 0).len(), 10);
}

#[test]
fn a_cursor_holds_the_place_of_a_first_result_that_is_not_due_yet() {
    let network = Network::start(1);
    let query = "SELECT count FROM trades WINDOW 1s EVERY 24h ALIGNED";
    let saved = || {
        let place: Value = serde_json::from_slice(&fs::read(network.dir().join("place")).ok()?).ok()?;
        place["queries"][0]["next_epoch"].as_u64()
    };
    let run = network.run(&["watch", "--feed", "feed.toml", "--cursor", "place", "--exec=cat", query]);
    wait_until("the place is saved", || saved().is_some());
    run.killed();
    assert_eq!(network.feed_file().feed.end_ns(Epoch(saved().unwrap())) % (86_400 * 1_000_000_000), 0);
}

#[test]
#[ignore = "long"]
fn a_resumed_window_says_which_trades_it_repeats_whatever_queries_come_and_go() {
    let network = traded();
    let trades = "SELECT * FROM trades WINDOW 1h EVERY 200ms";
    let (mut seqs, mut repeats) = (Vec::new(), 0);
    for queries in [&[trades][..], &[QUERIES[0], trades], &[trades, QUERIES[2]]].into_iter().cycle() {
        let flags = [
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
        let events = network.run(&[&flags, queries].concat()).succeeds().events();
        let result = results(&events, queries.iter().position(|query| *query == trades).unwrap())[0];
        let repeated = result["repeated"].as_u64().unwrap_or(0) as usize;
        seqs.extend(
            result["added"].as_array().unwrap()[repeated..].iter().map(|it| it["seq"].as_u64().unwrap()),
        );
        repeats += repeated;
        if result["size"] == 3000 {
            break;
        }
    }
    assert!(repeats > 0);
    assert_eq!(seqs, Vec::from_iter(1..=3000));
}

#[test]
#[ignore = "long"]
fn a_second_writer_is_refused() {
    let network = Network::start(1);
    let watch = |flags: &[&str]| network.watch(&[0], &[flags, &["--exec=cat"]].concat());
    let mut first = watch(&["--cursor", "place", "--record", "proofs"]);
    first.wait_for_event("a result", |event| event["event"] == "result");
    symlink("place", network.dir().join("link")).unwrap();
    let seconds =
        [&["--cursor", "place"][..], &["--cursor", "link"], &["--after", "0=1", "--record", "proofs"]];
    seconds.map(watch).into_iter().for_each(|second| second.refuses("another process is using it"));
    first.killed();
    watch(&["--cursor", "link", "--record", "proofs", "--count", "1"]).succeeds();
    assert!(network.dir().join("link").is_symlink());
}

#[test]
#[ignore = "long"]
fn a_full_pipe_that_does_not_block_is_waited_for() {
    let network = traded();
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    let flags = ["--json", "--count", "30"];
    let mut child = watch(&network, &flags).stdout(writer).spawn().unwrap();
    thread::sleep(Duration::from_secs(1));
    let mut text = String::new();
    reader.read_to_string(&mut text).unwrap();
    assert!(child.wait().unwrap().success());
    assert_each_once(text.trim_start());
}

/// A run that is refused leaves the cursor as another program, or a kill, could find it while any run starts.
#[test]
#[ignore = "long"]
fn a_new_cursor_is_whole_from_its_first_moment() {
    let network = Network::start(1);
    network.watch(&[0], &["--cursor", "place", "--exec=cat", "--record", "feed.toml"]).refuses("exists");
    let place: Value = serde_json::from_slice(&fs::read(network.dir().join("place")).unwrap()).unwrap();
    assert_eq!(place["queries"][0]["query"], QUERIES[0]);
}

#[test]
fn a_place_of_the_first_release_in_a_list_of_trades_needs_the_readers_word() {
    let (network, query) = (traded(), "SELECT * FROM trades WINDOW 1h");
    let watch = |flags: &[&str]| {
        network.run(
            &[
                &["watch", "--feed=feed.toml", "--json", "--count=1", "--cursor=place", "--exec=cat", query],
                flags,
            ]
            .concat(),
        )
    };
    let events = watch(&[]).succeeds().events();
    let (last, path) = (results(&events, 0)[0], network.dir().join("place"));
    let mut place: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    place["queries"][0].as_object_mut().unwrap().retain(|field, _| field == "query" || field == "next_epoch");
    fs::write(&path, place.to_string()).unwrap();
    watch(&[]).refuses(&format!("--after 0={}", last["epoch"]));
    assert_eq!(fs::read_to_string(&path).unwrap(), place.to_string());
    let events = watch(&[&format!("--after=0={}", last["epoch"])]).succeeds().events();
    assert_eq!(results(&events, 0)[0]["repeated"], last["size"]);
}
