//! One node's process.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use super::lifeline;

/// How much of a log an error quotes.
const TAIL_LINES: usize = 8;

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Sequences and signs.
    Exchange,
    /// Serves subscribers.
    Relay,
    /// Stores each epoch before its trades are acknowledged.
    Witness,
}

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeInfo {
    /// `exchange-0`, `relay-0` and so on.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// The process that was last started for it.
    pub pid: u32,
    /// Where publishers or subscribers reach it.
    pub address: String,
    /// Data alone, so that erasing it is a lost disk.
    pub data_dir: PathBuf,
    /// The command that starts it, from any folder.
    pub argv: Vec<String>,
}

pub(crate) struct Process {
    pub(crate) info: NodeInfo,
    log: PathBuf,
    /// `None` while the node is down on purpose.
    child: Option<Child>,
    paused: bool,
    /// Whether it has been asked to end.
    stopping: bool,
    /// How an earlier process of this node failed, after it was asked to end.
    failed_stop: Option<ExitStatus>,
}

impl Process {
    pub(crate) fn new(info: NodeInfo, log: PathBuf) -> Self {
        Self { info, log, child: None, paused: false, stopping: false, failed_stop: None }
    }

    pub(crate) fn start(&mut self) -> Result<()> {
        ensure!(!self.is_alive(), "{} is already running", self.info.name);
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.info.argv[0]);
        command.args(&self.info.argv[1..]).stdout(log.try_clone()?).stderr(log);
        let child = lifeline::spawn_pausable(command);
        let child = child.with_context(|| format!("cannot run {}", self.info.argv[0]))?;
        (self.info.pid, self.child, self.paused, self.stopping) = (child.id(), Some(child), false, false);
        Ok(())
    }

    /// How it ended, if it ended without [`Self::kill`], and not cleanly after [`Self::stop`]. Reaps it.
    pub(crate) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.failed_stop.or_else(|| {
            self.child.as_mut()?.try_wait().ok()?.filter(|status| !(self.stopping && status.success()))
        })
    }

    pub(crate) fn is_alive(&mut self) -> bool {
        self.child.as_mut().is_some_and(|child| !matches!(child.try_wait(), Ok(Some(_))))
    }

    /// Whether it was left running, and so should answer.
    pub(crate) fn is_wanted(&self) -> bool {
        self.child.is_some() && !self.paused && !self.stopping
    }

    /// Only an unreaped child is signalled, so the id cannot be another process's by now.
    pub(crate) fn signal(&mut self, signal: Signal) -> Result<()> {
        let alive = self.is_alive();
        let child = self.child.as_ref().filter(|_| alive);
        let child = child.with_context(|| format!("{} is not running", self.info.name))?;
        kill_process(Pid::from_child(child), signal)?;
        self.paused = signal == Signal::STOP;
        self.stopping &= signal != Signal::KILL;
        Ok(())
    }

    pub(crate) fn stop(&mut self) -> Result<()> {
        self.stopping = true;
        self.signal(Signal::TERM)
    }

    /// Returns once the process has gone.
    pub(crate) fn kill(&mut self) -> Result<()> {
        if self.stopping {
            self.failed_stop = self.exit_status();
        }
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// The node's name and the end of its log, for an error message.
    pub(crate) fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(TAIL_LINES)..];
        format!("{} ends:\n  {}", self.log.display(), tail.join("\n  "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_dies_in_its_stop_is_reported_even_after_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        // It has no handler for the signal, so it does not end cleanly.
        let argv = vec!["sleep".into(), "600".into()];
        let info = NodeInfo {
            name: "relay-0".into(),
            role: Role::Relay,
            pid: 0,
            address: String::new(),
            data_dir: PathBuf::new(),
            argv,
        };
        let mut process = Process::new(info, dir.path().join("log"));
        process.start().and_then(|()| process.stop()).unwrap();
        process.child.as_mut().unwrap().wait().unwrap();
        process.kill().and_then(|()| process.start()).unwrap();
        let status = process.exit_status();
        process.kill().unwrap();
        assert!(status.is_some());
    }
}
