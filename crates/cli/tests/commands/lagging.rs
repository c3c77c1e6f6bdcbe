//! Readers of `watch` and `serve` that leave results in a pipe or a socket.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Child;
use std::thread::{scope, sleep};
use std::time::{Duration, UNIX_EPOCH};

use rustix::io::ioctl_fionread;

use crate::serve::rig::{Server, target};
use crate::support::{Network, command, wait_until};

const COUNT: &str = "SELECT count FROM trades WINDOW 1s";
const FRESH: &str = r#""fresh":true"#;
const TOO_LONG: Duration = Duration::from_millis(2200);

/// Kills the command at the test's end.
struct Watch(Child);

impl Drop for Watch {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs `test` on a reader of each kind, side by side, once it has had a fresh result and has read nothing further.
fn with_each_reader(test: impl Fn(&str, &mut std::fs::File) + Sync) {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let watch = |output: OwnedFd| {
        let args = ["watch", "--feed=feed.toml", "--json", COUNT];
        Watch(command(network.dir(), &args).stdout(output).spawn().unwrap())
    };
    let ((pipe, into_pipe), (socket, into_socket)) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    let _commands = [watch(into_pipe.into()), watch(into_socket.into())];
    let mut stream = TcpStream::connect(&server.address).unwrap();
    write!(stream, "GET {} HTTP/1.0\r\nHost: localhost\r\n\r\n", target("/watch", COUNT)).unwrap();
    let readers: [(_, OwnedFd); 3] =
        [("pipe", pipe.into()), ("socket", socket.into()), ("serve", stream.into())];
    scope(|scope| {
        for (kind, reader) in readers {
            let test = &test;
            scope.spawn(move || {
                let mut reader = std::fs::File::from(reader);
                await_fresh(&mut reader);
                test(kind, &mut reader);
            });
        }
    });
}

/// Reads on until a fresh result has come and nothing is left.
fn await_fresh(reader: &mut (impl Read + AsFd)) {
    let (mut lines, mut has_come) = (BufReader::new(reader), false);
    for _ in 0..2000 {
        let mut line = String::new();
        assert!(lines.read_line(&mut line).unwrap() > 0);
        has_come |= line.contains(FRESH);
        if has_come && lines.buffer().is_empty() {
            return;
        }
    }
    panic!("nothing is fresh");
}

/// What is there, or else the first that comes.
fn take(reader: &mut (impl Read + AsFd)) -> String {
    wait_until("something comes", || ioctl_fionread(&reader).unwrap() > 0);
    let mut text = vec![0; ioctl_fionread(&reader).unwrap() as usize];
    reader.read_exact(&mut text).unwrap();
    String::from_utf8(text).unwrap()
}

#[test]
#[ignore = "long"]
fn no_result_is_fresh_behind_one_that_the_reader_has_left_or_until_it_reads_promptly_again() {
    with_each_reader(|kind, reader| {
        wait_until("a result comes", || ioctl_fionread(&reader).unwrap() > 0);
        sleep(Duration::from_millis(500));
        let first = ioctl_fionread(&reader).unwrap() as usize;
        sleep(TOO_LONG + TOO_LONG);
        let text = take(reader);
        assert!(!text[first..].contains(FRESH) && text.contains(r#""event":"stale""#), "{kind}: {text}");
        // A program that works through its own buffer comes back as seldom as this.
        sleep(TOO_LONG);
        let text = take(reader);
        assert!(!text.contains(FRESH), "{kind}: {text}");
        await_fresh(reader);
    });
}

#[test]
#[ignore = "long"]
fn a_reader_that_takes_one_result_at_a_time_has_no_fresh_ones_queued_up() {
    with_each_reader(|kind, reader| {
        let mut lines = BufReader::with_capacity(1, reader).lines().map(Result::unwrap);
        let mut next_is_fresh = || {
            sleep(Duration::from_millis(700));
            lines.find(|line| line.contains("rows")).unwrap().contains(FRESH)
        };
        // Each is read 0.6 s later in its life than the one before.
        let marks = [(); 8].map(|()| next_is_fresh());
        assert!(!marks[6..].contains(&true), "{kind}: {marks:?}");
    });
}

#[test]
#[ignore = "long"]
fn a_reader_that_was_late_long_ago_gets_a_fresh_result() {
    let network = Network::start(1);
    let (mut reader, writer) = std::io::pipe().unwrap();
    let args = ["watch", "--feed=feed.toml", "--json", &format!("{COUNT} EVERY 7s")];
    let _watch = Watch(command(network.dir(), &args).stdout(writer).spawn().unwrap());
    wait_until("a result comes", || ioctl_fionread(&reader).unwrap() > 0);
    sleep(Duration::from_millis(2700));
    take(&mut reader);
    let text = take(&mut reader);
    assert!(text.contains(FRESH), "{text}");
}

/// An empty pipe or socket does not show whether anyone waits at its other end.
#[test]
#[ignore = "long"]
#[should_panic = "marked fresh"]
fn known_issue_the_first_result_that_a_reader_leaves_is_still_marked_fresh() {
    let texts = parking_lot::Mutex::new(String::new());
    with_each_reader(|_, reader| {
        sleep(TOO_LONG + Duration::from_millis(200));
        texts.lock().extend(take(reader).lines().find(|line| line.contains("rows")));
    });
    assert!(!texts.lock().contains(FRESH), "marked fresh");
}

#[test]
#[ignore = "long"]
fn but_it_says_until_when_and_a_reader_can_see_that_this_has_passed() {
    with_each_reader(|kind, reader| {
        sleep(TOO_LONG + Duration::from_millis(200));
        let read_at_ns = UNIX_EPOCH.elapsed().unwrap().as_nanos();
        let text = take(reader);
        let whole = text.split_inclusive('\n').filter(|line| line.contains("rows") && line.ends_with('\n'));
        for (index, line) in whole.enumerate() {
            let result: serde_json::Value = serde_json::from_str(line.trim_start_matches("data: ")).unwrap();
            let ns = |name: &str| result[name].as_str().map(|ns| ns.parse::<u128>().unwrap());
            assert_eq!(result["fresh"], ns("fresh_until_ns").is_some(), "{kind}: {line}");
            let Some((end_ns, until_ns)) = ns("end_ns").zip(ns("fresh_until_ns")) else { continue };
            // The exchange has this machine's clock too.
            assert!(end_ns < until_ns && until_ns <= end_ns + 2_000_000_000, "{kind}: {line}");
            assert!(index > 0 || until_ns < read_at_ns, "{kind}: {line}");
        }
    });
}
