//! How the file of `watch` is rotated, and the outputs that could lose what they hold.

use std::fs::{self, File};
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::outputs::{COUNT, Desk, RESUMING, with};
use crate::support::{Network, command, tickproof, wait_until};

fn printed(desk: &Desk<'_>, name: &str) -> usize {
    fs::read_to_string(desk.path(name)).unwrap_or_default().matches("count").count()
}

fn signal(run: &Child, signal: Signal) {
    kill_process(Pid::from_child(run), signal).unwrap();
}

fn assert_each_once_in(desk: &Desk<'_>, files: &[&str]) {
    fs::write(desk.path("out"), String::from_iter(files.iter().map(|name| desk.text(name)))).unwrap();
    desk.assert_each_once("count");
}

#[test]
fn a_hang_up_moves_the_output_to_a_new_file_and_frees_the_old_one() {
    let network = Network::start(1);
    for args in [&RESUMING[..], &RESUMING[2..]] {
        let (desk, mut old) = (Desk::new(&network), String::new());
        let mut run = desk.watch(&[args, &["--output=out", "--record=proofs"]].concat(), Stdio::null());
        for is_renamed in [true, false, true] {
            let before = printed(&desk, "out");
            wait_until("it prints", || printed(&desk, "out") > before + 1);
            if is_renamed {
                fs::rename(desk.path("out"), desk.path("out.1")).unwrap();
            }
            signal(&run, Signal::HUP);
            wait_until("it prints to that name", || printed(&desk, "out") > 1);
            if is_renamed {
                old += &desk.text("out.1");
                fs::remove_file(desk.path("out.1")).unwrap();
            }
        }
        let second = ["watch", "--feed=feed.toml", "--output=out", "--count=1", COUNT];
        tickproof(desk.dir.path(), &second).refuses("another process is using it");
        signal(&run, Signal::TERM);
        assert!(run.wait().unwrap().success());
        fs::write(desk.path("old"), old).unwrap();
        assert_eq!(desk.proven().len(), printed(&desk, "old") + printed(&desk, "out"));
        if args == RESUMING {
            assert_each_once_in(&desk, &["old", "out"]);
        }
    }
}

#[test]
fn a_kill_before_or_just_after_the_hang_up_loses_and_repeats_nothing() {
    let network = Network::start(1);
    let (desk, args, mut files) = (Desk::new(&network), with(&["--output=out"]), Vec::new());
    for round in 0..8 {
        let (before, mut run) = (printed(&desk, "out"), desk.watch(&args, Stdio::null()));
        wait_until("it prints", || printed(&desk, "out") > before);
        files.push(format!("out.{round}"));
        fs::rename(desk.path("out"), desk.path(&files[round])).unwrap();
        if round > 0 {
            signal(&run, Signal::HUP);
            std::thread::sleep(std::time::Duration::from_micros(100 << round));
        }
        run.kill().and_then(|()| run.wait()).unwrap();
    }
    assert!(desk.watch(&with(&["--output=out", "--count=2"]), Stdio::null()).wait().unwrap().success());
    assert_each_once_in(&desk, &Vec::from_iter(files.iter().map(String::as_str).chain(["out"])));
}

#[test]
fn an_output_that_is_the_cursor_the_recording_or_no_file_is_refused() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.finish(&with(&["--record=proofs", "--count=1"]));
    let stored = || ["place", "proofs"].map(|name| fs::read(desk.path(name)).unwrap());
    let before = stored();
    for (flags, cause) in [
        (["--output=place", "--cursor=place"], "another process"),
        (["--output=proofs", "--after=0=0"], "another process"),
        (["--output=.", "--after=0=0"], "not a regular file"),
    ] {
        let args = ["watch", "--feed=feed.toml", "--record=proofs", "--count=1", COUNT];
        tickproof(desk.dir.path(), &[&args[..], &flags].concat()).refuses(cause);
    }
    assert_eq!(stored(), before);
}

#[test]
fn without_a_cursor_a_torn_line_spoils_no_later_result() {
    let network = Network::start(1);
    let (desk, torn) = (Desk::new(&network), r#"{"event":"res"#);
    fs::write(desk.path("out"), torn).unwrap();
    for _ in 0..2 {
        let args = ["watch", "--feed=feed.toml", "--json", "--output=out", "--count=1", COUNT];
        tickproof(desk.dir.path(), &args).succeeds();
    }
    let text = desk.text("out");
    assert_eq!(text.lines().next(), Some(torn));
    text.lines().skip(1).for_each(|line| _ = serde_json::from_str::<Value>(line).expect(line));
}

#[test]
fn a_truncation_stops_this_run_and_the_next_whatever_copy_lies_beside_it() {
    let network = Network::start(1);
    for flags in [&[][..], &["--output=out"]] {
        let desk = Desk::new(&network);
        let mut run = desk.watch(&with(flags), desk.append("out"));
        wait_until("it prints", || printed(&desk, "out") > 1);
        network.pause(tickproof_lab::cluster::Node::Relay(0)).unwrap();
        fs::copy(desk.path("out"), desk.path("out.1")).unwrap();
        desk.append("out").set_len(0).unwrap();
        assert_eq!(run.wait().unwrap().code(), Some(1));
        network.resume(tickproof_lab::cluster::Node::Relay(0)).unwrap();
        let (left, args) = (desk.text("out"), ["watch", "--feed=feed.toml", "--count=1", "--output=out"]);
        tickproof(desk.dir.path(), &[&args, &RESUMING[..]].concat()).refuses("--after 0=EPOCH");
        assert_eq!(desk.text("out"), left);
    }
}

/// As systemd's `StandardOutput=file:` opens it: at its start, not emptied, and for errors too.
#[test]
fn a_file_that_is_not_in_append_mode_keeps_what_it_holds() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    desk.finish(&with(&["--count=3"]));
    for (flag, code, added) in
        [("--cursor=place", 2, "--output FILE"), ("--after=0=2", 0, " epoch=3 "), ("--no-such", 2, "error")]
    {
        let (before, output) =
            (desk.text("out"), File::options().write(true).open(desk.path("out")).unwrap());
        let mut run = command(desk.dir.path(), &["watch", "--feed=feed.toml", "--count=1", flag, COUNT]);
        let status = run.stdout(output.try_clone().unwrap()).stderr(output).status().unwrap();
        let text = desk.text("out");
        assert!(text.strip_prefix(&before).is_some_and(|new| new.contains(added)), "{text}");
        assert_eq!(status.code(), Some(code));
    }
}

#[test]
fn a_mark_of_0_5_0_still_serves_with_what_that_release_kept_for_copies() {
    let network = Network::start(1);
    let desk = Desk::new(&network);
    let mut place: Value = desk.kill(&RESUMING, || desk.append("out").into());
    (place["output"]["earlier"], place["output"]["is_unique"]) = (place["output"].clone(), json!(true));
    fs::write(desk.path("place"), place.to_string()).unwrap();
    desk.finish(&with(&["--count=5", "--output=out"]));
    desk.assert_each_once("count");
}
