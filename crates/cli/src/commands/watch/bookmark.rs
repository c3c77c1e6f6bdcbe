//! The file of `--cursor`, kept in step with standard output.
//!
//! No system call both prints and saves. So where the output is a regular file it is the truth, and the cursor
//! says from where to read it back. Anywhere else the cursor follows each result by one write, which for a pipe waits
//! until the result has been read.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, mem};

use anyhow::{Context, Result, bail};
use tickproof_client::{Cursor, CursorError, CursorFile, Epoch, Feed, RecordFile};

use super::pipe::{self, Pipe, Step};
use super::printed::{Mark, OutputFile, Printing};
use super::tail::checksum;
use super::writers::Writer;
use crate::exit::BadInput;
use crate::output;
use crate::show::harmless;
use crate::signals::Stopping;

/// How often the output is synced and marked, which bounds what a resume reads back.
const MARK_EVERY: Duration = Duration::from_millis(900);
/// How long a run that a signal ends waits to see what the reader of a pipe does.
const LAST_READ: Duration = Duration::from_secs(1);
const UNSAVED: &str = "cannot save the cursor";

pub struct Bookmark {
    file: CursorFile,
    output: Option<OutputFile>,
    pipe: Option<Pipe>,
    writer: Writer,
    mark_at: Instant,
    /// Whether a query has started since the last mark, which therefore cannot account for its results.
    unmarked: bool,
    printing: Printing,
}

impl Bookmark {
    /// Changes no file, but creates a missing one.
    pub fn open(path: &Path, feed: &Feed, queries: &[String], is_counted: bool) -> Result<Self> {
        let refuse = |error: CursorError| BadInput(format!("--cursor {}: {error}", path.display()));
        let file = CursorFile::read(path, feed).map_err(refuse)?;
        let ends_by_itself = file.cursor().follow(queries).map_err(refuse)?.is_finite() || is_counted;
        let output = match OutputFile::open() {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                bail!(BadInput(format!("standard output's file: {error}")))
            }
            opened => opened.unwrap_or_else(|error| {
                errln!("cannot read standard output back, so a kill may repeat one result: {error}");
                None
            }),
        };
        Ok(Self {
            file,
            output,
            pipe: Pipe::open(ends_by_itself),
            writer: Writer::with_cursor(path),
            mark_at: Instant::now(),
            unmarked: false,
            printing: Printing::default(),
        })
    }

    pub fn cursor(&self) -> &Cursor {
        self.file.cursor()
    }

    pub fn resumes(&self) -> bool {
        self.cursor().next_epochs().any(|epoch| epoch.is_some())
    }

    /// See [`CursorFile::open_recording`].
    pub fn open_recording(&mut self, path: &Path, feed: &Feed, resumes: bool) -> io::Result<RecordFile> {
        self.file.open_recording(path, feed, resumes)
    }

    /// Settles what a run that was cut short has printed, and then lets `overrule` change the place of `queries`.
    pub fn recover(&mut self, queries: &[String], overrule: impl FnOnce(&mut Cursor)) -> Result<()> {
        let resumes = self.resumes();
        self.pipe.iter().try_for_each(|pipe| pipe.end_torn_line(&self.file))?;
        if let Some(mark) = self.file.cursor_mut().output.take() {
            let mut mark: Mark = serde_json::from_value(mark).context("the cursor is damaged")?;
            if !mark
                .reconcile(&mut self.file, self.writer)
                .context("cannot read the last run's output back")?
            {
                errln!(
                    "the last run was cut short and its output is gone, so its last result may come again"
                );
            }
            self.output.iter_mut().for_each(|output| output.is_shared = mark.is_still_shared());
        }
        let cursor = self.file.cursor_mut();
        *cursor = cursor.follow(queries)?;
        for (query, _) in cursor.next_epochs().enumerate().filter(|(_, next)| resumes && next.is_none()) {
            errln!("query {query} is new to the cursor");
        }
        cursor.resting().for_each(|query| errln!("the cursor also keeps the place of: {}", harmless(query)));
        overrule(cursor);
        cursor.printing = self.output.as_ref().map(|_| self.printing.into());
        self.mark().context(UNSAVED)?;
        // Only now, since the last run's mark needed the earlier name.
        self.output.iter_mut().try_for_each(|output| output.begin(None))?;
        self.writer.sign();
        Ok(())
    }

    /// See [`CursorFile::anchor`].
    pub fn anchor(&mut self, query: usize, first: Epoch) -> Result<()> {
        self.unmarked |= self.output.is_some() && self.cursor().next_epoch(query).is_none();
        self.file.anchor(query, first).context(UNSAVED)
    }

    /// Call before printing a result.
    pub fn prepare(&mut self) -> Result<()> {
        if self.unmarked { self.mark().context(UNSAVED) } else { Ok(()) }
    }

    /// Call with a result's text, just before it is printed.
    pub fn announce(&mut self, query: usize, epoch: Epoch, text: &[u8]) -> Result<()> {
        if let Some(output) = &mut self.output {
            self.printing = Printing { query, epoch, checksum: checksum(text), ..self.printing };
            output.begin(Some(self.printing.checksum))?;
            self.file.note_printing(self.printing.into()).context(UNSAVED)?;
        }
        Ok(())
    }

    /// See [`CursorFile::keep_up`].
    pub fn keep_up(&mut self, lowest_serial: u32) -> Result<()> {
        self.file.keep_up(lowest_serial).context(UNSAVED)
    }

    /// Prints an event, and moves to the place `after` a result. In a pipe, the move waits for [the reader](Self::follow_reader).
    pub fn print(&mut self, text: &[u8], after: Option<Step>, lowest_serial: u32) -> Result<()> {
        if let Some(pipe) = &mut self.pipe {
            pipe.push(text, after, &mut self.file)?;
            return self.keep_up(lowest_serial);
        }
        output::print(text)?;
        let Some((query, place)) = after else { return Ok(()) };
        self.printing.previous = self.printing.checksum;
        self.output.iter_mut().for_each(|output| output.count(text.len()));
        self.file.advance(query, place, lowest_serial).context(UNSAVED)?;
        if self.output.as_ref().is_some_and(|output| output.needs_mark() || Instant::now() >= self.mark_at) {
            self.mark().context(UNSAVED)?;
        }
        Ok(())
    }

    /// Call between events. Moves past what is in a pipe, if it is read by the `deadline`. Cancelling loses nothing.
    pub async fn follow_reader(&mut self, deadline: Option<Instant>) -> Result<()> {
        if let Some(pipe) = self.pipe.as_mut().filter(|pipe| !pipe.unread.is_empty())
            && pipe.is_drained(deadline).await?
        {
            let before = |(query, _): &Step| (*query, self.file.cursor().place(*query));
            pipe.in_hand = pipe.unread.iter().map(before).collect();
            let read = mem::take(&mut pipe.unread);
            self.move_to(read)?;
        }
        Ok(())
    }

    fn move_to(&mut self, places: Vec<Step>) -> Result<()> {
        places.into_iter().try_for_each(|(query, place)| self.file.advance(query, place, 0)).context(UNSAVED)
    }

    /// Call with how a run has ended, which is passed on: how it was `interrupted`, or its error.
    ///
    /// A signal may be ending the reader of a pipe too, which gets a moment to read on or to leave. One that has left may
    /// not have dealt with what it read last, so that will come again. So it will if the whole job is being stopped and
    /// the reader does not read on, since a parent keeps the pipe open until its child has gone. What is unread is passed
    /// only for a reader that is still there, and has been waiting for the end.
    pub async fn part_from_reader(
        &mut self,
        interrupted: Result<Option<Stopping>>,
    ) -> Result<Option<Stopping>> {
        let has_left = match &interrupted {
            Ok(Some(_)) if self.pipe.is_some() => {
                let deadline = Instant::now() + LAST_READ;
                match self.follow_reader(Some(deadline)).await {
                    Err(error) if !output::was_closed(&error) => return Err(error),
                    _ => pipe::reader_leaves_within(deadline.saturating_duration_since(Instant::now()))?,
                }
            }
            outcome => outcome.as_ref().is_err_and(output::was_closed),
        };
        let is_stopped_too = matches!(interrupted, Ok(Some(Stopping::Job)));
        match self.pipe.take() {
            Some(pipe) if has_left || is_stopped_too && !pipe.unread.is_empty() => {
                self.move_to(pipe.in_hand)?
            }
            Some(pipe) if interrupted.is_ok() && pipe.awaits_the_end() => self.move_to(pipe.unread)?,
            _ => {}
        }
        interrupted
    }

    /// After a clean end the cursor stands alone, and the output may be moved or changed.
    pub fn close(mut self) -> Result<()> {
        self.output
            .iter_mut()
            .try_for_each(|output| output.mark(self.file.cursor()).map(drop))
            .context(UNSAVED)?;
        self.file.cursor_mut().printing = None;
        self.file.save(None).context(UNSAVED)
    }

    fn mark(&mut self) -> io::Result<()> {
        let mark = self.output.as_mut().map(|output| output.mark(self.file.cursor())).transpose()?;
        // Any file begins with no bytes, so such a mark is replaced after the first result.
        let lasts = if mark.as_ref().is_some_and(Mark::is_at_start) { Duration::ZERO } else { MARK_EVERY };
        // JSON cannot hold a path that is not UTF-8. That output then counts as a pipe.
        self.file.save(mark.and_then(|mark| serde_json::to_value(mark).ok()))?;
        (self.mark_at, self.unmarked) = (Instant::now() + lasts, false);
        Ok(())
    }
}
