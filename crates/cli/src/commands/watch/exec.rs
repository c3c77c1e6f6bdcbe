//! The command of `--exec`, which acknowledges results by exiting with 0.
//!
//! One runs at a time. Events that come meanwhile wait for the next, so a slow command gets larger batches and keeps up.

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, Write};
use std::mem;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};
use tickproof_client::{Content, Event};
use tokio::process::{Child, Command};

use super::Taken;
use super::bookmark::Step;

/// How many events, rows and trades may wait, at about 150 bytes each, shown or not. Further results wait at the relay.
const MAX_WAITING_LINES: usize = 100_000;
const RETRY_EVERY: Duration = Duration::from_millis(20);

pub struct Exec<'a> {
    command: &'a str,
    /// With a cursor, the file that is the command's input. See [`await_earlier`].
    batch: Option<PathBuf>,
    waiting: Vec<Taken>,
    waiting_lines: usize,
    /// With the places after the results that it was given.
    running: Option<(Child, Vec<Step>)>,
}

impl<'a> Exec<'a> {
    pub fn new(command: &'a str, batch: Option<PathBuf>) -> Self {
        Self { command, batch, waiting: Vec::new(), waiting_lines: 0, running: None }
    }

    pub fn has_room(&self) -> bool {
        self.waiting_lines < MAX_WAITING_LINES
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn waiting(&self) -> &[Taken] {
        &self.waiting
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn push(&mut self, taken: Taken) {
        self.waiting_lines += 1;
        if let Event::Result { answer, .. } | Event::Unchanged { answer, .. } = &taken.event {
            self.waiting_lines += match answer.content() {
                Content::Rows(rows) => rows.proven_count() + rows.restated().len(),
                Content::Trades(change) => change.added.len() + change.amended.len(),
            };
        }
        self.waiting.push(taken);
    }

    /// Runs the command on the text that `show` makes of the waiting events. If there is none, it returns the places
    /// that they have moved to.
    pub fn start(&mut self, show: impl FnOnce(Vec<Taken>) -> Vec<u8>) -> Result<Vec<Step>> {
        let steps = self.waiting.iter().filter_map(|taken| taken.after).collect();
        let text = show(mem::take(&mut self.waiting));
        self.waiting_lines = 0;
        if text.is_empty() {
            return Ok(steps);
        }
        self.running = Some((self.spawn(&text).context("cannot start the command of --exec")?, steps));
        Ok(Vec::new())
    }

    /// Waits for the command, and returns the places that it has acknowledged. Cancelling loses nothing.
    pub async fn finish(&mut self) -> Result<Vec<Step>> {
        let Some((child, _)) = &mut self.running else { return Ok(Vec::new()) };
        let status = child.wait().await?;
        // The command is not quoted, since it may hold a password.
        ensure!(
            status.success(),
            "the command of --exec failed ({status}), so its results are not acknowledged"
        );
        self.batch.iter().try_for_each(fs::remove_file).context("cannot remove the command's input")?;
        Ok(self.running.take().map(|(_, steps)| steps).unwrap_or_default())
    }

    /// The input is a whole file. A pipe would end early if `watch` were killed, in the middle of a number.
    fn spawn(&self, text: &[u8]) -> Result<Child> {
        let mut input = match &self.batch {
            Some(path) => File::create_new(path)?,
            None => File::from(memfd_create("results", MemfdFlags::CLOEXEC)?),
        };
        input.lock()?;
        input.write_all(text)?;
        input.rewind()?;
        // The trap keeps the shell, and so the lock, until the end, even if the command closes its input sooner.
        let script = format!("trap : EXIT; {}", self.command);
        Ok(Command::new("/bin/sh").args(["-c", &script]).stdin(input).spawn()?)
    }
}

/// Waits for any command that an earlier run has left on its `batch`, which would otherwise store old results beside or
/// after new ones. The lock on that file lasts while any process has it as its input.
pub async fn await_earlier(batch: &Path) -> io::Result<()> {
    let input = match File::open(batch) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    let is_held = || matches!(input.try_lock(), Err(TryLockError::WouldBlock));
    if is_held() {
        errln!("waiting for the last run's command of --exec, which still has {} open", batch.display());
    }
    while is_held() {
        tokio::time::sleep(RETRY_EVERY).await;
    }
    fs::remove_file(batch)
}
