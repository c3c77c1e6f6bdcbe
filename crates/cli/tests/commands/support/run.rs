//! A running command, and all that it has printed.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::wait_until;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tickproof");

/// `tickproof` in `dir`, which is also where it puts temporary files.
pub fn command(dir: &Path, args: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).env("TMPDIR", dir).args(args);
    command
}

/// Starts that [`command`].
pub fn tickproof(dir: &Path, args: &[&str]) -> Run {
    Run::start(&mut command(dir, args))
}

/// The process group of every [`Run`]. Its leader kills it once this process has ended, however that came about.
///
/// In the test's own group a stopped process would be hung up on, if the shell that began the test ended.
fn group() -> i32 {
    static LEADER: LazyLock<Child> = LazyLock::new(|| {
        let mut shell = Command::new("sh");
        shell.args(["-c", "trap '' HUP; read _; kill -s KILL 0"]).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    });
    LEADER.id().cast_signed()
}

/// Killed when dropped, and when the test is.
pub struct Run {
    child: Child,
    stdout: Arc<Mutex<String>>,
    stderr: Arc<Mutex<String>>,
    readers: Vec<JoinHandle<()>>,
}

impl Run {
    pub fn start(command: &mut Command) -> Self {
        command.process_group(group());
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn().unwrap();
        let (stdout, stderr) = (Arc::default(), Arc::default());
        let readers = vec![
            collect(child.stdout.take().unwrap(), &stdout),
            collect(child.stderr.take().unwrap(), &stderr),
        ];
        Self { child, stdout, stderr, readers }
    }

    /// The whole lines so far.
    pub fn stdout(&self) -> String {
        self.stdout.lock().clone()
    }

    pub fn stderr(&self) -> String {
        self.stderr.lock().clone()
    }

    /// Standard output as JSON lines.
    pub fn events(&self) -> Vec<Value> {
        self.stdout().lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }

    pub fn write(&mut self, text: &str) {
        self.child.stdin.as_mut().unwrap().write_all(text.as_bytes()).unwrap();
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Signals those of the command's own processes that are running.
    pub fn signal_children(&self, signal: Signal) {
        let threads = fs::read_dir(format!("/proc/{}/task", self.child.id())).into_iter().flatten().flatten();
        let lists =
            threads.map(|thread| fs::read_to_string(thread.path().join("children")).unwrap_or_default());
        for pid in String::from_iter(lists).split_whitespace() {
            _ = kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal);
        }
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// Waits for a line of standard output, however long ago it came.
    #[track_caller]
    pub fn wait_for_line(&mut self, what: &str, mut wanted: impl FnMut(&str) -> bool) {
        let mut seen = 0;
        wait_until(what, || {
            let over = self.readers[0].is_finished();
            let new = self.stdout.lock()[seen..].to_string();
            seen += new.len();
            let found = new.lines().any(&mut wanted);
            assert!(found || !over, "the command ended before {what}");
            found
        });
    }

    #[track_caller]
    pub fn wait_for_event(&mut self, what: &str, mut wanted: impl FnMut(&Value) -> bool) {
        self.wait_for_line(what, |line| wanted(&serde_json::from_str(line).expect(line)));
    }

    /// Closes standard input and waits for the end. `None` is death by a signal.
    #[track_caller]
    pub fn exit_code(&mut self) -> Option<i32> {
        drop(self.child.stdin.take());
        wait_until("the command ends", || !self.is_running());
        self.readers.drain(..).for_each(|reader| reader.join().unwrap());
        self.child.wait().unwrap().code()
    }

    #[track_caller]
    pub fn ends_with(mut self, code: impl Into<Option<i32>>) -> Self {
        assert_eq!(self.exit_code(), code.into());
        self
    }

    #[track_caller]
    pub fn succeeds(self) -> Self {
        self.ends_with(0)
    }

    /// Expects the exit code for bad input, and an error that contains `cause`.
    #[track_caller]
    pub fn refuses(self, cause: &str) {
        let run = self.ends_with(2);
        assert!(run.stderr().contains(cause), "expected {cause:?}");
    }

    /// Ends it with SIGKILL, and checks that it had not ended by itself.
    #[track_caller]
    pub fn killed(self) -> Self {
        self.signal(Signal::KILL);
        self.ends_with(None)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if thread::panicking() {
            let stdout = self.stdout();
            let lines: Vec<_> = stdout.lines().collect();
            let notable = |(at, line): &(usize, &&str)| at + 5 >= lines.len() || !line.contains("\"result\"");
            eprintln!("--- process {}\n{}", self.child.id(), self.stderr());
            lines.iter().enumerate().filter(notable).take(100).for_each(|(_, line)| eprintln!("{line:.300}"));
        }
    }
}

/// Keeps whole lines only, since a kill may tear the last.
fn collect(pipe: impl Read + Send + 'static, text: &Arc<Mutex<String>>) -> JoinHandle<()> {
    let text = text.clone();
    thread::spawn(move || {
        let (mut pipe, mut line) = (BufReader::new(pipe), String::new());
        while pipe.read_line(&mut line).is_ok() && line.ends_with('\n') {
            text.lock().push_str(&std::mem::take(&mut line));
        }
    })
}
