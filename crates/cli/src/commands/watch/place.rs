//! The file of `--cursor`, kept in step with standard output.
//!
//! No system call both prints and saves. So where the output is a regular file it is the truth, and the cursor
//! says from where to read it back. Anywhere else the cursor follows each result by one write.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tickproof_client::{Cursor, CursorFile, Epoch, Feed};

use super::printed::{Mark, OutputFile};
use crate::exit::BadInput;

/// How often the output is synced and marked, which bounds what a resume reads back.
const MARK_EVERY: Duration = Duration::from_millis(900);
const UNSAVED: &str = "cannot save the cursor";

pub struct Place {
    file: CursorFile,
    output: Option<OutputFile>,
    mark_at: Instant,
}

impl Place {
    /// Changes no file.
    pub fn open(path: &Path, feed: &Feed, queries: &[String]) -> Result<Self> {
        let file = CursorFile::open(path, feed, queries)
            .map_err(|error| BadInput(format!("--cursor {}: {error}", path.display())))?;
        let output = OutputFile::open().unwrap_or_else(|error| {
            errln!("cannot read standard output back, so a kill may repeat one result: {error}");
            None
        });
        Ok(Self { file, output, mark_at: Instant::now() })
    }

    pub fn cursor(&self) -> &Cursor {
        self.file.cursor()
    }

    pub fn resumes(&self) -> bool {
        self.cursor().next_epochs().any(|epoch| epoch.is_some())
    }

    /// Settles what a run that was cut short has printed, and then lets `overrule` change the place.
    pub fn recover(&mut self, overrule: impl FnOnce(&mut Cursor)) -> Result<()> {
        if let Some(mark) = self.file.output() {
            let mark: Mark = serde_json::from_value(mark.clone()).context("the cursor is damaged")?;
            if !mark.reconcile(self.file.cursor_mut()).context("cannot read the last run's output back")? {
                errln!(
                    "the last run was cut short and its output is gone, so its last result may come again"
                );
            }
        }
        overrule(self.file.cursor_mut());
        if self.resumes() { self.mark().context(UNSAVED) } else { Ok(()) }
    }

    /// Call before printing a result. See [`CursorFile::anchor`].
    pub fn anchor(&mut self, query: usize, epoch: Epoch) -> Result<()> {
        if self.cursor().next_epoch(query).is_none() {
            self.file.cursor_mut().seek(query, Some(epoch));
            self.mark().context(UNSAVED)?;
        }
        Ok(())
    }

    /// Call after printing a result.
    pub fn advance(&mut self, query: usize, epoch: Epoch, lowest_serial: u32) -> Result<()> {
        self.file.advance(query, epoch, lowest_serial).context(UNSAVED)?;
        if self.output.is_some() && Instant::now() >= self.mark_at {
            self.mark().context(UNSAVED)?;
        }
        Ok(())
    }

    /// After a clean end the cursor stands alone, and the output may be moved or changed.
    pub fn close(mut self) -> Result<()> {
        if self.resumes() {
            self.output
                .iter()
                .try_for_each(|output| output.mark(self.cursor()).map(drop))
                .context(UNSAVED)?;
            self.file.save(None).context(UNSAVED)?;
        }
        Ok(())
    }

    fn mark(&mut self) -> io::Result<()> {
        let mark = self.output.as_ref().map(|output| output.mark(self.cursor())).transpose()?;
        // Any file begins with no bytes, so such a mark is replaced after the first result.
        let lasts = if mark.as_ref().is_some_and(Mark::is_at_start) { Duration::ZERO } else { MARK_EVERY };
        // JSON cannot hold a path that is not UTF-8. That output then counts as a pipe.
        self.file.save(mark.and_then(|mark| serde_json::to_value(mark).ok()))?;
        self.mark_at = Instant::now() + lasts;
        Ok(())
    }
}
