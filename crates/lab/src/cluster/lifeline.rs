//! Ends a child when its parent dies, however it dies.
//!
//! The child's standard input is a pipe that only the parent can write to, so it closes with the parent.
//! A paused child reads nothing, so on Linux one that may be paused also has the kernel kill it then.

use std::process::{self, Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::{env, io, thread};

/// In the environment and not in the arguments, so that a node's `argv` also runs on its own.
const VARIABLE: &str = "TICKPROOF_LIFELINE";
const PAUSABLE: &str = "pausable";

/// Makes a `tickproof` command last only as long as its `Child`'s `stdin` stays open.
pub fn attach(command: &mut Command) -> &mut Command {
    command.env(VARIABLE, "1").stdin(Stdio::piped())
}

/// Waits for an attached child to end by itself. `Child::wait` alone would close the lifeline first.
pub fn wait(child: &mut Child) -> io::Result<ExitStatus> {
    let _lifeline = child.stdin.take();
    child.wait()
}

/// Starts an [`attach`]ed command that will end with this process even if it is paused at the time.
pub(super) fn spawn_pausable(mut command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    // Linux takes the thread that started a child for its parent, so this one never ends.
    static PARENT: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<Order>();
        thread::spawn(move || {
            for (mut command, reply) in orders {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    attach(&mut command).env(VARIABLE, PAUSABLE);
    let (reply, child) = mpsc::channel();
    let _ = PARENT.send((command, reply));
    child.recv().map_err(io::Error::other)?
}

/// The child's side. Does nothing unless the parent called [`attach`].
pub fn hold() {
    #[cfg(target_os = "linux")]
    if env::var_os(VARIABLE).is_some_and(|kind| kind == PAUSABLE) {
        let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
    }
    if env::var_os(VARIABLE).is_some() {
        // A session of its own keeps the terminal's Ctrl-C for the parent. Linux also shares busy cores by
        // session, so a node stands for a machine, and is not outvoted by a swarm's many threads.
        let _ = rustix::process::setsid();
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(1);
        });
    }
}
