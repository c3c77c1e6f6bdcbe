//! A run that follows a failed sync still reads that sync's bytes, but the disk has them only if they are written again.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::outputs::{Desk, with};
use crate::support::{Ledger, Network, Run, command, preload};

/// Fails the `NTH` sync that finds the file `FAILING` longer, and keeps in the file `lost` the range that has yet to be
/// written again.
const DISK: &str = r#"
    use std::{env, ffi::*, fs, mem, sync::Mutex};
    unsafe extern "C" {
        safe fn close(fd: i32) -> i32;
        safe fn lseek(fd: i32, offset: i64, whence: i32) -> i64;
        fn dlsym(handle: isize, name: *const c_char) -> usize;
    }
    fn is_failing(fd: i32) -> bool {
        fs::read_link(format!("/proc/self/fd/{fd}")).is_ok_and(|it| it.ends_with(env::var("FAILING").unwrap()))
    }
    #[unsafe(no_mangle)] extern "C" fn fdatasync(fd: i32) -> i32 {
        static SYNCED: Mutex<(u64, u32)> = Mutex::new((0, 0));
        let (length, mut synced) = (fs::metadata(format!("/proc/self/fd/{fd}")).unwrap().len(), SYNCED.lock().unwrap());
        if is_failing(fd) && length > synced.0 {
            let start = mem::replace(&mut synced.0, length);
            synced.1 += 1;
            if env::var("NTH") == Ok(synced.1.to_string()) {
                fs::write("lost", format!("{start} {length}")).unwrap();
                return close(-1);
            }
        }
        0
    }
    #[unsafe(no_mangle)] extern "C" fn write(fd: i32, bytes: *const u8, count: usize) -> isize {
        let real: extern "C" fn(i32, *const u8, usize) -> isize = unsafe { mem::transmute(dlsym(-1, c"write".as_ptr())) };
        let written = real(fd, bytes, count);
        if written > 0 && is_failing(fd) && let Ok(lost) = fs::read_to_string("lost") {
            let ((start, end), at) = (lost.split_once(' ').unwrap(), lseek(fd, 0, 1));
            if (at - written as i64..at).contains(&start.parse().unwrap()) {
                fs::write("lost", format!("{at} {end}")).unwrap();
            }
        }
        written
    }
"#;

/// Runs `first` until the `nth` sync of `file` fails and `second` to its end, and then takes away what only the cache had.
fn fail_and_resume(dir: &Path, (file, nth): (&str, &str), first: &[&str], second: &[&str]) {
    let disk = preload(dir, "disk", DISK);
    for (args, nth, code) in [(first, nth, 1), (second, "never", 0)] {
        Run::start(command(dir, args).env("LD_PRELOAD", &disk).envs([("FAILING", file), ("NTH", nth)]))
            .ends_with(code);
    }
    let lost = fs::read_to_string(dir.join("lost")).unwrap();
    let [start, end] = [0, 1].map(|at| lost.split(' ').nth(at).unwrap().parse::<u64>().unwrap());
    let file = File::options().write(true).open(dir.join(file)).unwrap();
    file.write_all_at(&vec![0; end.saturating_sub(start) as usize], start).unwrap();
}

#[test]
fn the_output_and_the_recording_of_watch_are_whole() {
    let network = Network::start(1);
    for failing in [("out", "2"), ("proofs", "4")] {
        let desk = Desk::new(&network);
        let args = [&["watch", "--feed=feed.toml"], &with(&["--output=out", "--record=proofs"])[..]].concat();
        fail_and_resume(desk.dir.path(), failing, &args, &[&args[..], &["--count=5"]].concat());
        assert!(!desk.text("out").contains('\0'));
        desk.assert_each_once("count");
        assert!(desk.proven().len() >= desk.text("out").matches("count").count());
    }
}

#[test]
fn so_are_the_acknowledgements_of_publish() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 50);
    let args = ["publish", "--to=publisher.toml", "--stream=day", "--acks=acks.jsonl", "trades.csv"];
    fail_and_resume(network.dir(), ("acks.jsonl", "1"), &args, &[&args[..], &["--resume"]].concat());
    assert_eq!(ledger.trades().len(), 50);
}
