//! `watch --cursor` and the readers of its pipe.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::ioctl_fionread;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tickproof_core::Epoch;

use crate::resume::{assert_each_once, traded, watch};
use crate::support::{Network, PROGRAM, QUERIES, command, results, wait_until};

const ONE_QUERY: [&str; 9] =
    ["watch", "--feed", "feed.toml", "--json", "--from", "0", "--cursor", "place", QUERIES[0]];

#[test]
fn a_slow_reader_that_dies_misses_no_result() {
    slow_reader_dies(|| std::io::pipe().map(|(reader, writer)| (reader.into(), writer.into())).unwrap());
}

/// Node gives its children such pipes.
#[test]
fn nor_does_one_whose_pipe_is_a_socket() {
    slow_reader_dies(|| UnixStream::pair().map(|(reader, writer)| (reader.into(), writer.into())).unwrap());
}

fn slow_reader_dies(pipe: fn() -> (OwnedFd, OwnedFd)) {
    let network = traded();
    let mut kept = Vec::<u64>::new();
    for signal in [Some(Signal::KILL), Some(Signal::INT), None, Some(Signal::KILL)] {
        let (reader, writer) = pipe();
        let mut child = command(network.dir(), &ONE_QUERY).stdout(writer).spawn().unwrap();
        let mut reader = BufReader::new(File::from(reader));
        let epoch = |line: String| serde_json::from_str::<Value>(&line).unwrap()["epoch"].as_u64();
        let slowly = (&mut reader).lines().inspect(|_| thread::sleep(Duration::from_millis(50)));
        kept.extend(slowly.filter_map(|line| epoch(line.unwrap())).take(3));
        wait_until("more is printed", || ioctl_fionread(reader.get_ref()).unwrap() > 0);
        // Unless `watch` is killed too, the reader may lose even the result that it has in hand.
        kept.pop_if(|_| signal != Some(Signal::KILL));
        signal.into_iter().for_each(|signal| kill_process(Pid::from_child(&child), signal).unwrap());
        drop(reader);
        child.wait().unwrap();
    }
    assert_eq!(kept, Vec::from_iter(0..10));
}

#[test]
fn a_signal_that_ends_the_reader_too_brings_back_its_result_although_nothing_is_unread() {
    let network = Network::start(1);
    let daily = "SELECT count FROM trades WINDOW 1s EVERY 24h";
    let flags = ["watch", "--feed", "feed.toml", "--json", "--from", "0", "--cursor", "place", daily];
    let place = || serde_json::from_slice::<Value>(&fs::read(network.dir().join("place")).ok()?).ok();
    let has_passed = || place().is_some_and(|it| it["queries"][0]["next_epoch"].as_u64() > Some(0));
    for is_ended_too in [true, false] {
        let mut child = command(network.dir(), &flags).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        lines.find(|line| line.as_ref().unwrap().contains("caught_up")).unwrap().unwrap();
        wait_until("the result is passed", has_passed);
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        let _reader = (!is_ended_too).then_some(lines);
        assert!(child.wait().unwrap().success());
        assert_eq!(has_passed(), !is_ended_too);
    }
}

/// As in `while true; do watch; done | reader`. The longer result is more than a pipe can hold.
#[test]
fn a_long_result_comes_whole_after_a_kill_into_the_pipe_that_was_getting_it() {
    let network = Network::start(1);
    let rows = String::from_iter((0..15_000).map(|row| format!("TIN,{row},1\n")));
    fs::write(network.dir().join("long.csv"), format!("symbol,price,qty\n{rows}")).unwrap();
    network.run(&["publish", "--to", "publisher.toml", "--acks", "acks", "long.csv"]).succeeds();
    let acks = fs::read_to_string(network.dir().join("acks")).unwrap();
    let from = serde_json::from_str::<Value>(acks.lines().last().unwrap()).unwrap()["epoch"].to_string();
    for (size, torn_lines) in [(2000, 0), (15_000, 1)] {
        let (query, place) =
            (format!("SELECT * FROM trades WHERE price < {size} WINDOW 1h"), size.to_string());
        let flags =
            ["watch", "--feed", "feed.toml", "--json", "--count", "1", "--from", &from, "--cursor", &place];
        let (reader, writer) = std::io::pipe().unwrap();
        let start =
            |writer: OwnedFd| command(network.dir(), &flags).arg(&query).stdout(writer).spawn().unwrap();
        let mut first = start(writer.try_clone().unwrap().into());
        wait_until("it is printing", || ioctl_fionread(&reader).unwrap() > 32_000);
        first.kill().and_then(|()| first.wait()).unwrap();
        let mut second = start(writer.into());
        let text = std::io::read_to_string(reader).unwrap();
        assert!(second.wait().unwrap().success());
        let events = Vec::from_iter(text.lines().filter_map(|line| serde_json::from_str(line).ok()));
        assert_eq!(results(&events, 0).last().unwrap()["size"], size);
        assert_eq!(text.lines().count() - events.len(), torn_lines);

        let fifo = network.dir().join(format!("fifo-{size}"));
        assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
        fs::remove_file(network.dir().join(&place)).unwrap();
        for is_read in [false, true] {
            let both = File::options().read(true).write(true).open(&fifo).unwrap();
            let (reader, mut child) =
                (File::open(&fifo).unwrap(), start(File::create(&fifo).unwrap().into()));
            drop(both);
            wait_until("it is printing", || ioctl_fionread(&reader).unwrap() > 32_000);
            let text = Some(reader).filter(|_| is_read).map(|it| std::io::read_to_string(it).unwrap());
            assert!(child.wait().unwrap().success());
            assert!(text.is_none_or(|text| text.starts_with('{')), "a new reader is told of a torn line");
        }
    }
}

/// Such a reader looks just like one that has failed on that result.
#[test]
#[should_panic = "it comes again"]
fn known_issue_a_reader_that_leaves_after_one_result_never_gets_the_next() {
    let network = Network::start(1);
    let first_epoch = || {
        let mut child = command(network.dir(), &ONE_QUERY).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let first = events.find(|event| event["event"] == "result").unwrap();
        drop(events);
        child.wait().unwrap();
        first["epoch"].as_u64()
    };
    assert!(first_epoch() != first_epoch(), "it comes again");
}

/// A run of two results a query, and the lines of its pipe.
fn counted(network: &Network) -> (Child, impl Iterator<Item = String> + use<>) {
    let mut child = watch(network, &["--json", "--cursor", "place", "--count", "2"]);
    let mut child = child.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines.map(|line| line.unwrap() + "\n"))
}

fn next_run(network: &Network) -> String {
    let (mut child, lines) = counted(network);
    let text = lines.collect();
    assert!(child.wait().unwrap().success());
    text
}

#[test]
fn a_parent_that_reads_only_after_the_end_has_every_result_by_then() {
    let network = traded();
    let (mut child, lines) = counted(&network);
    wait_until("it ends", || child.try_wait().unwrap().is_some());
    // No process is left that holds the cursor, or has more to write.
    let second = next_run(&network);
    let first: String = lines.collect();
    assert_eq!(first.matches(r#""event":"result""#).count(), 2 * QUERIES.len());
    assert_each_once(&(first + &second));
}

#[test]
fn so_has_the_parent_of_a_fixed_interval() {
    let network = Network::start(1);
    let feed = network.feed_file().feed;
    let [start, end] =
        [0, 1].map(|at| jiff::Timestamp::from_nanosecond(feed.end_ns(Epoch(at)).into()).unwrap());
    let query = format!("SELECT count FROM trades DURING '{start}' TO '{end}'");
    let flags = ["watch", "--feed", "feed.toml", "--json", "--cursor", "place", &query];
    let mut child = command(network.dir(), &flags).stdout(Stdio::piped()).spawn().unwrap();
    wait_until("it ends", || child.try_wait().unwrap().is_some());
    assert!(
        str::from_utf8(&child.wait_with_output().unwrap().stdout).unwrap().contains(r#""event":"result""#)
    );
}

#[test]
fn a_reader_that_has_read_nothing_and_leaves_before_the_end_misses_nothing() {
    let network = traded();
    let flags = ["--json", "--cursor", "place", "--count", "1000"];
    let mut child = watch(&network, &flags).stdout(Stdio::piped()).spawn().unwrap();
    let reader = child.stdout.take().unwrap();
    wait_until("it has stopped waiting", || ioctl_fionread(&reader).unwrap() > 30_000);
    drop(reader);
    assert!(child.wait().unwrap().success());
    assert_each_once(&next_run(&network));
}

/// One that was about to read looks the same.
#[test]
#[should_panic = "they are skipped"]
fn known_issue_nor_does_one_that_leaves_after_the_end() {
    let network = traded();
    let (mut child, lines) = counted(&network);
    wait_until("it ends", || child.try_wait().unwrap().is_some());
    drop(lines);
    let events = Vec::from_iter(next_run(&network).lines().map(|line| serde_json::from_str(line).unwrap()));
    assert!(results(&events, 0)[0]["epoch"] == 0, "they are skipped");
}

/// It may as well be about to leave.
#[test]
#[should_panic = "it comes twice"]
fn known_issue_a_stop_repeats_nothing_to_a_busy_reader_that_stays() {
    let network = traded();
    let child = command(network.dir(), &ONE_QUERY).stdout(Stdio::piped()).spawn();
    let (mut child, mut first) = (child.unwrap(), String::new());
    let mut reader = child.stdout.take().unwrap();
    wait_until("a result is printed", || ioctl_fionread(&reader).unwrap() > 0);
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    child.wait().unwrap();
    reader.read_to_string(&mut first).unwrap();
    assert!(first.contains(r#""epoch":0"#));
    let second = network.run(&[&ONE_QUERY[..], &["--count", "1"]].concat()).succeeds().events();
    assert!(results(&second, 0)[0]["epoch"] != 0, "it comes twice");
}

/// It looks just like a slow reader, whose results must not be passed over. A part of a line counts.
#[test]
#[should_panic = "it waits for its reader"]
fn known_issue_a_parent_that_begins_to_read_and_then_awaits_the_end_is_waited_for() {
    let network = traded();
    let mut child = watch(&network, &["--json", "--cursor", "place", "--count", "2"]);
    let mut child = child.stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    thread::sleep(Duration::from_secs(7));
    let has_ended = child.try_wait().unwrap().is_some();
    assert!(child.wait_with_output().unwrap().status.success());
    assert!(has_ended, "it waits for its reader");
}

/// A run of [`ONE_QUERY`], whose signals are as `env` sets them with `signals`.
fn start(network: &Network, signals: &str, flags: &[&str], pipe: PipeWriter) -> Child {
    let mut command = Command::new("env");
    command.current_dir(network.dir()).args([signals, PROGRAM]).args(ONE_QUERY).args(flags);
    command.stdout(pipe).spawn().unwrap()
}

fn epochs(pipe: impl Read) -> impl Iterator<Item = u64> {
    let events =
        BufReader::new(pipe).lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    events.filter(|event| event["event"] == "result").map(|event| event["epoch"].as_u64().unwrap())
}

fn next_epoch(network: &Network) -> u64 {
    let run = network.run(&[&ONE_QUERY[..], &["--count", "1"]].concat()).succeeds();
    epochs(run.stdout().as_bytes()).next().unwrap()
}

fn stop(mut child: Child, signal: Signal) {
    kill_process(Pid::from_child(&child), signal).unwrap();
    child.wait().unwrap();
}

/// Other events are shorter.
fn await_a_result(pipe: &PipeReader) {
    wait_until("a result is printed", || ioctl_fionread(pipe).unwrap() > 100);
}

/// As a parent does whose `finally` ends its child and waits. SIGTERM is for `watch` alone.
#[test]
fn a_reader_that_is_stopped_with_its_job_and_holds_the_pipe_gets_its_last_result_again() {
    let network = traded();
    for (signal, ahead) in [(Signal::INT, 0), (Signal::HUP, 0), (Signal::TERM, 1)] {
        let (pipe, writer) = std::io::pipe().unwrap();
        let child = start(&network, "--default-signal", &[], writer);
        let in_hand = epochs(&pipe).nth(1).unwrap();
        await_a_result(&pipe);
        stop(child, signal);
        assert_eq!(next_epoch(&network), in_hand + ahead, "{signal:?}");
    }
}

/// One that had stored its result looks the same.
#[test]
#[should_panic = "it is lost"]
fn known_issue_so_does_one_that_is_killed_with_watch() {
    let (network, (pipe, writer)) = (traded(), std::io::pipe().unwrap());
    let child = start(&network, "--default-signal", &[], writer);
    let in_hand = epochs(&pipe).nth(1).unwrap();
    await_a_result(&pipe);
    stop(child, Signal::KILL);
    assert!(next_epoch(&network) <= in_hand, "it is lost");
}

#[test]
fn a_hang_up_that_is_ignored_stays_so() {
    let (network, (pipe, writer)) = (Network::start(1), std::io::pipe().unwrap());
    let mut child = start(&network, "--ignore-signal=HUP", &["--count", "5"], writer);
    await_a_result(&pipe);
    kill_process(Pid::from_child(&child), Signal::HUP).unwrap();
    assert_eq!(Vec::from_iter(epochs(pipe)), [0, 1, 2, 3, 4]);
    assert!(child.wait().unwrap().success());
}

/// Stops a counted run that nobody has read, once it has filled its pipe. Returns how many results it printed, and
/// where the next run begins.
fn stop_unread(signal: Signal) -> (u64, u64) {
    let (network, (pipe, writer)) = (Network::start(1), std::io::pipe().unwrap());
    let room = rustix::pipe::fcntl_setpipe_size(&pipe, 1).unwrap() as u64;
    let child = start(&network, "--default-signal", &["--count", "100000"], writer);
    wait_until("the pipe is full", || ioctl_fionread(&pipe).unwrap() > room - 200);
    thread::sleep(Duration::from_millis(300));
    stop(child, signal);
    (epochs(pipe).count() as u64, next_epoch(&network))
}

#[test]
fn a_parent_that_stops_a_counted_run_and_then_reads_gets_nothing_twice() {
    let (printed, next) = stop_unread(Signal::TERM);
    assert_eq!(next, printed);
}

#[test]
fn one_that_is_stopped_with_it_misses_nothing() {
    assert_eq!(stop_unread(Signal::INT).1, 0);
}

/// It may as well have been killed too.
#[test]
#[should_panic = "they all come again"]
fn known_issue_one_that_kills_it_and_then_reads_gets_at_most_one_twice() {
    let (printed, next) = stop_unread(Signal::KILL);
    assert!(next + 1 >= printed, "they all come again");
}

/// One that has failed on the first of them, and ends its child, looks the same.
#[test]
#[should_panic = "they all come again"]
fn known_issue_so_does_a_late_reader_that_is_still_at_them_at_a_stop() {
    let (network, (mut pipe, writer)) = (Network::start(1), std::io::pipe().unwrap());
    let child = start(&network, "--default-signal", &["--count", "100000"], writer);
    wait_until("it has stopped waiting", || ioctl_fionread(&pipe).unwrap() > 4000);
    let mut begun = [0; 1000];
    pipe.read_exact(&mut begun).unwrap();
    stop(child, Signal::TERM);
    let printed = epochs(begun.chain(pipe)).count() as u64;
    assert!(next_epoch(&network) + 1 >= printed, "they all come again");
}

/// It looks just like a reader that is slow to start, and may yet fail.
#[test]
#[should_panic = "it is kept waiting"]
fn known_issue_a_parent_that_reads_only_after_the_end_is_not_kept_waiting() {
    let (network, (pipe, writer)) = (Network::start(1), std::io::pipe().unwrap());
    let mut child = start(&network, "--default-signal", &["--count", "1"], writer);
    await_a_result(&pipe);
    let printed = Instant::now();
    assert!(child.wait().unwrap().success());
    assert!(printed.elapsed() < Duration::from_secs(2), "it is kept waiting");
}

/// With more in the pipe, a reader's buffer could lose them.
#[test]
#[should_panic = "it gets one each time"]
fn known_issue_a_reader_on_a_timer_gets_all_that_is_due() {
    let (network, (pipe, writer)) = (traded(), std::io::pipe().unwrap());
    let child = start(&network, "--default-signal", &[], writer);
    await_a_result(&pipe);
    thread::sleep(Duration::from_millis(500));
    stop(child, Signal::KILL);
    assert!(epochs(pipe).count() > 1, "it gets one each time");
}

/// A pipe says how much it holds, and not whose that is.
#[test]
#[should_panic = "it prints no more"]
fn known_issue_a_pipe_that_another_writer_never_leaves_empty_gets_results() {
    let (network, (mut pipe, mut other)) = (traded(), std::io::pipe().unwrap());
    let child = start(&network, "--default-signal", &[], other.try_clone().unwrap());
    let mut text = Vec::new();
    await_a_result(&pipe);
    for _ in 0..50 {
        let waiting = ioctl_fionread(&pipe).unwrap();
        other.write_all(b"{}\n").unwrap();
        (&mut pipe).take(waiting).read_to_end(&mut text).unwrap();
        thread::sleep(Duration::from_millis(10));
    }
    stop(child, Signal::KILL);
    assert!(epochs(&text[..]).count() > 1, "it prints no more");
}
