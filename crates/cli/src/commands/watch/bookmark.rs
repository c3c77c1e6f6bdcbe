//! The file of `--cursor`, which moves only when a result has been acknowledged.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use tickproof_client::{Cursor, CursorError, CursorFile, Epoch, Event, Feed, Place, RecordFile};

use super::printed::{Mark, OutputFile};
use super::{Args, Taken};
use crate::exit::BadInput;
use crate::show::harmless;

/// How often the output is synced and marked, which bounds what a resume reads back.
const MARK_EVERY: Duration = Duration::from_millis(900);
const UNSAVED: &str = "cannot save the cursor";
const NO_PIPES: &str = "--cursor cannot follow a pipe or a socket, which never says what its reader has stored. Choose one:
  --exec CMD           runs CMD on the results, and moves the cursor when it exits with 0
  --output FILE        appends each result to a file exactly once
  --after QUERY=EPOCH  for every query, names the last result that the reader has stored; until it has one of each, \
leave out --cursor and give --from";
const NOT_APPENDING: &str = "--cursor needs an output in append mode, or the next run could overwrite results. \
Give --output FILE. In a shell >> FILE will do too, and under systemd StandardOutput=append:FILE";

/// A query's number, and a place of that query.
pub type Step = (usize, Place);

/// What acknowledges a result.
enum Receipt {
    /// Its being in this file. No system call both prints and saves, so the cursor says from where to read the file back.
    File(OutputFile),
    /// Its having been written, to a terminal or anything else that has no reader to fail.
    Write,
    /// The exit of `--exec`, or the next run's `--after`.
    Reader,
}

pub struct Bookmark {
    file: CursorFile,
    receipt: Receipt,
    /// What results in a file carry. It is random, so that no other program's lines do.
    run: String,
    mark_at: Instant,
    /// Whether the output has yet to get a result. Until one is marked, the next run cannot notice a truncation.
    awaits_result: bool,
    /// Whether the next event must wait for a mark, as when the last cannot account for a query that has started since.
    unmarked: bool,
}

impl Receipt {
    fn choose(args: &Args) -> Result<Self> {
        let names_all = (0..args.queries.len()).all(|query| is_named(args, query));
        match FileType::from_raw_mode(fstat(io::stdout())?.st_mode) {
            _ if args.exec.is_some() => Ok(Self::Reader),
            FileType::Fifo | FileType::Socket if names_all => Ok(Self::Reader),
            FileType::Fifo | FileType::Socket => bail!(BadInput(NO_PIPES.into())),
            FileType::RegularFile if !fcntl_getfl(io::stdout())?.contains(OFlags::APPEND) => {
                bail!(BadInput(NOT_APPENDING.into()))
            }
            FileType::RegularFile => match OutputFile::open() {
                Ok(output) => Ok(Self::File(output)),
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                    bail!(BadInput(format!("the output: {error}")))
                }
                Err(error) => {
                    errln!("cannot read standard output back, so a kill may repeat one result: {error}");
                    Ok(Self::Write)
                }
            },
            _ => Ok(Self::Write),
        }
    }

    fn output(&mut self) -> Option<&mut OutputFile> {
        if let Self::File(output) = self { Some(output) } else { None }
    }
}

impl Bookmark {
    /// Changes no file, but creates a missing one.
    pub fn open(path: &Path, feed: &Feed, args: &Args) -> Result<Self> {
        let receipt = Receipt::choose(args)?;
        let refuse = |error: CursorError| BadInput(format!("--cursor {}: {error}", path.display()));
        if !path.exists() {
            // Opening it reports whatever stands in the way.
            create_whole(path, &Cursor::new(feed, &args.queries)?).ok();
        }
        let file = CursorFile::read(path, feed).map_err(refuse)?;
        file.cursor().follow(&args.queries).map_err(refuse)?;
        let run = hex::encode(rand::random::<[u8; 6]>());
        Ok(Self { file, receipt, run, mark_at: Instant::now(), awaits_result: true, unmarked: false })
    }

    pub fn cursor(&self) -> &Cursor {
        self.file.cursor()
    }

    /// Where the input of a command of `--exec` lies until it is acknowledged.
    pub fn batch_path(&self) -> PathBuf {
        let mut path = self.file.path().as_os_str().to_owned();
        path.push(".exec-batch");
        path.into()
    }

    pub fn resumes(&self) -> bool {
        self.cursor().next_epochs().any(|epoch| epoch.is_some())
    }

    /// The id that this run's results must carry, if they go to a file.
    pub fn run(&self) -> Option<&str> {
        matches!(self.receipt, Receipt::File(_)).then_some(&self.run)
    }

    /// See [`CursorFile::open_recording`].
    pub fn open_recording(&mut self, path: &Path, feed: &Feed, resumes: bool) -> io::Result<RecordFile> {
        self.file.open_recording(path, feed, resumes)
    }

    /// Settles what a run that was cut short has printed, and then lets `overrule` change the queries' places.
    pub fn recover(&mut self, args: &Args, overrule: impl FnOnce(&mut Cursor)) -> Result<()> {
        let resumes = self.resumes();
        if let Some(mark) = self.file.cursor_mut().output.take() {
            let mark: Mark = serde_json::from_value(mark).context("the cursor is damaged")?;
            let is_found =
                mark.reconcile(&mut self.file).context("cannot read the last run's output back")?;
            if resumes && !is_found {
                self.require_after(&mark.path, args)?;
            }
        }
        let cursor = self.file.cursor_mut();
        *cursor = cursor.follow(&args.queries)?;
        for (query, _) in cursor.next_epochs().enumerate().filter(|(_, next)| resumes && next.is_none()) {
            errln!("query {query} is new to the cursor");
        }
        cursor.resting().for_each(|query| errln!("the cursor also keeps the place of: {}", harmless(query)));
        overrule(cursor);
        if let Err(ref error @ CursorError::Unstated { ref query, last }) = cursor.check_stated() {
            let number = args.queries.iter().position(|text| text == query);
            let flag = number
                .map(|number| format!(". If it has had that result, --after {number}={last} will do too"));
            bail!(BadInput(format!("--cursor: {error}{}", flag.unwrap_or_default())));
        }
        // This stores the run's id before anything is printed with it.
        self.mark().context(UNSAVED)
    }

    /// Only the output knows which results are whole in it, so a saved place could skip or repeat some.
    fn require_after(&self, output: &Path, args: &Args) -> Result<()> {
        let cursor = self.cursor().follow(&args.queries)?;
        let noted =
            Vec::from_iter((0..args.queries.len()).filter(|query| cursor.place(*query).has_passed_result()));
        if !args.after.is_empty() && noted.iter().all(|query| is_named(args, *query)) {
            return Ok(());
        }
        let flags = String::from_iter(noted.iter().map(|query| format!(" --after {query}=EPOCH@HISTORY")));
        let remedy = match cursor.next_epochs().flatten().min().filter(|_| noted.is_empty()) {
            Some(next) => {
                format!("remove the cursor and give --from {next}, the first result that it has not noted")
            }
            None => {
                format!("name each query's last result that you have with none missing before it, as{flags}")
            }
        };
        bail!(BadInput(format!(
            "the last run was cut short, and its output {} has been moved, removed or truncated. Put it back as it was, or {remedy}",
            harmless(&output.to_string_lossy())
        )))
    }

    /// See [`CursorFile::anchor`].
    pub fn anchor(&mut self, query: usize, first: Epoch) -> Result<()> {
        self.unmarked |= self.receipt.output().is_some() && self.cursor().next_epoch(query).is_none();
        self.file.anchor(query, first).context(UNSAVED)
    }

    /// See [`CursorFile::keep_up`].
    pub fn keep_up(&mut self, lowest_serial: u32) -> Result<()> {
        self.file.keep_up(lowest_serial).context(UNSAVED)
    }

    /// Makes sure that no power cut keeps a later result and loses what has been printed so far.
    pub fn sync_before_next(&mut self) {
        self.unmarked = self.receipt.output().is_some();
    }

    /// Call before making an event's text.
    pub fn prepare(&mut self, event: &Event) -> Result<()> {
        if let (Event::Result { query, answer, .. }, Receipt::Write) = (event, &self.receipt)
            && let Some(place) = self.cursor().place_in_hand(query.0 as usize, answer)
        {
            self.file.hand_out(query.0 as usize, place).context(UNSAVED)?;
        }
        if self.unmarked {
            self.mark().context(UNSAVED)?;
        }
        Ok(())
    }

    /// Call just before printing. It fails if the output has lost anything.
    pub fn end_line(&mut self) -> io::Result<()> {
        self.receipt.output().map_or(Ok(()), OutputFile::end_line)
    }

    /// Call after printing so many bytes.
    pub fn check_output(&mut self, written: usize) -> io::Result<()> {
        self.receipt.output().map_or(Ok(()), |output| output.length(written).map(drop))
    }

    /// Call before a command gets a batch, any part of which it may store and never acknowledge.
    pub fn hand_out(&mut self, batch: &[Taken]) -> Result<()> {
        let (mut rewritten, mut has_changed) = (BTreeSet::new(), false);
        for Taken { event, .. } in batch {
            let Event::Result { query, answer, .. } = event else { continue };
            match self.cursor().place_in_hand(query.0 as usize, answer).filter(|_| !rewritten.contains(query))
            {
                Some(place) => {
                    self.file.cursor_mut().seek(query.0 as usize, place);
                    has_changed = true;
                }
                None => _ = rewritten.insert(query),
            }
        }
        if has_changed { self.file.save(None).context(UNSAVED) } else { Ok(()) }
    }

    /// Call after printing a result or passing an unchanged one, with the place after it.
    pub fn printed(&mut self, (query, place): Step, is_result: bool, lowest_serial: u32) -> Result<()> {
        if matches!(self.receipt, Receipt::Reader) {
            return Ok(());
        }
        self.file.advance_unsynced(query, place, lowest_serial).context(UNSAVED)?;
        let is_first = is_result && std::mem::take(&mut self.awaits_result);
        if self.receipt.output().is_some() && (is_first || Instant::now() >= self.mark_at) {
            self.mark().context(UNSAVED)?;
        }
        Ok(())
    }

    /// Makes all of these moves durably, or none.
    pub fn acknowledge(&mut self, steps: Vec<Step>) -> Result<()> {
        if steps.is_empty() {
            return Ok(());
        }
        steps.into_iter().for_each(|(query, place)| self.file.cursor_mut().seek(query, place));
        self.file.save(None).context(UNSAVED)
    }

    /// After a clean end the cursor stands alone, and the output may be moved or changed.
    pub fn close(&mut self) -> Result<()> {
        self.sync_output().and_then(|_| self.file.save(None)).context(UNSAVED)?;
        self.receipt = Receipt::Reader;
        Ok(())
    }

    /// After [`Self::close`], goes on in whatever file standard output is by now.
    pub fn reopen(&mut self, args: &Args) -> Result<()> {
        (self.receipt, self.awaits_result) = (Receipt::choose(args)?, true);
        self.mark().context(UNSAVED)
    }

    fn sync_output(&mut self) -> io::Result<Option<Mark>> {
        self.receipt.output().map(|output| output.mark(self.file.cursor(), &self.run)).transpose()
    }

    fn mark(&mut self) -> io::Result<()> {
        let mark = self.sync_output()?;
        // JSON cannot hold a path that is not UTF-8. That output is then not read back.
        self.file.save(mark.and_then(|mark| serde_json::to_value(mark).ok()))?;
        (self.mark_at, self.unmarked) = (Instant::now() + MARK_EVERY, false);
        Ok(())
    }
}

fn is_named(args: &Args, query: usize) -> bool {
    args.after.iter().any(|kept| kept.query == query)
}

/// Makes a new file that nobody can find empty. It never overwrites one.
fn create_whole(path: &Path, cursor: &Cursor) -> io::Result<()> {
    let mut draft = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.with_file_name("."))?;
    draft.write_all(cursor.to_string().as_bytes())?;
    draft.as_file().sync_data()?;
    Ok(draft.persist_noclobber(path).map(drop)?)
}
