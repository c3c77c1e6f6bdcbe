//! Ends a child when its parent dies, however it dies.
//!
//! The child's standard input is a pipe that only the parent can write to, so it closes with the parent.
//! A paused child reads nothing, but it leads its own process group, and the kernel sends SIGHUP and
//! SIGCONT to an orphaned group with a stopped member.

use std::os::unix::process::CommandExt;
use std::process::{self, Child, Command, ExitStatus, Stdio};
use std::{env, io, thread};

/// In the environment and not in the arguments, so that a node's `argv` also runs on its own.
const VARIABLE: &str = "TICKPROOF_LIFELINE";

/// Makes a `tickproof` command last only as long as its `Child`'s `stdin` stays open.
pub fn attach(command: &mut Command) -> &mut Command {
    command.env(VARIABLE, "1").stdin(Stdio::piped()).process_group(0)
}

/// Waits for an attached child to end by itself. `Child::wait` alone would close the lifeline first.
pub fn wait(child: &mut Child) -> io::Result<ExitStatus> {
    let _lifeline = child.stdin.take();
    child.wait()
}

/// The child's side. Does nothing unless the parent called [`attach`].
pub fn hold() {
    if env::var_os(VARIABLE).is_some() {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(1);
        });
    }
}
