//! Standard output as a regular file, which can tell a later run what was printed.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tickproof_client::{Cursor, CursorFile, Epoch, Place};
use tickproof_disk::Lock;

use super::tail::{Found, Tail};
use super::writers::{Begun, STDOUT, Stamp, Writer};
use crate::show::lines::Printed;

/// The bytes before a mark by which its file is recognised.
const FINGERPRINT_BYTES: u64 = 4096;

/// A durable length of the output, and the place that it stands for.
#[derive(Serialize, Deserialize)]
pub struct Mark {
    path: PathBuf,
    length: u64,
    fingerprint: String,
    next_epochs: Vec<Option<Epoch>>,
    #[serde(default)]
    sizes: Vec<Option<u64>>,
    /// Whether another program has been seen to print results to the file.
    #[serde(default)]
    is_shared: bool,
    /// How many results the run had printed.
    #[serde(default)]
    results: Option<u64>,
}

/// Standard output, opened again for reading. No other `watch` with a cursor can write to it meanwhile.
pub struct OutputFile {
    lock: Lock,
    /// Its length at the last mark, and how many results have been printed since, with how many bytes.
    since_mark: Option<(u64, usize, u64)>,
    /// How many results this run has printed.
    results: u64,
    begun: Begun,
    /// See [`Mark::is_shared`].
    pub is_shared: bool,
}

/// The last result that a run began to print, by which the next run tells it from a torn one or another program's.
#[derive(Clone, Copy, Default)]
pub struct Printing {
    pub query: usize,
    pub epoch: Epoch,
    /// Beside a pipe it is the pipe's, while a line may be open there.
    pub checksum: u64,
    /// Of the result before it.
    pub previous: u64,
}

impl From<[u64; 4]> for Printing {
    fn from([query, epoch, checksum, previous]: [u64; 4]) -> Self {
        Self { query: query as usize, epoch: Epoch(epoch), checksum, previous }
    }
}

impl From<Printing> for [u64; 4] {
    fn from(Printing { query, epoch, checksum, previous }: Printing) -> Self {
        [query as u64, epoch.0, checksum, previous]
    }
}

impl OutputFile {
    /// `None` unless standard output is a regular file.
    pub fn open() -> io::Result<Option<Self>> {
        let open = || {
            File::open(STDOUT).and_then(Lock::file).map(|lock| Self {
                lock,
                since_mark: None,
                results: 0,
                begun: Begun::default(),
                is_shared: false,
            })
        };
        stdout()?.metadata()?.is_file().then(open).transpose()
    }

    /// Call before each result with its checksum, and after the run's first mark with none. It also ends any line that
    /// was left open, as by an error message on a full disk.
    pub fn begin(&mut self, checksum: Option<u64>) -> io::Result<()> {
        let (file, mut last) = (self.lock.held(), *b"\n");
        file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
        if last != *b"\n" {
            outln!("")?;
        }
        checksum.into_iter().for_each(|checksum| self.begun.add(self.results, checksum));
        self.begun.note(file);
        Ok(())
    }

    /// Whether the next result must wait for a mark.
    pub fn needs_mark(&self) -> bool {
        self.begun.is_full()
    }

    /// Call with the length of each result that has been printed.
    pub fn count(&mut self, length: usize) {
        self.results += 1;
        if let Some((_, results, bytes)) = &mut self.since_mark {
            (*results, *bytes) = (*results + 1, *bytes + length as u64);
        }
    }

    /// Syncs the file, which must hold all the results before `cursor`, and none of its later ones.
    pub fn mark(&mut self, cursor: &Cursor) -> io::Result<Mark> {
        let file = self.lock.held();
        let length = file.metadata()?.len();
        file.sync_data()?;
        self.begun.forget();
        if let Some((marked, results, bytes)) = self.since_mark.replace((length, 0, 0))
            && !self.is_shared
            && length > marked + bytes
        {
            self.is_shared = read_tail(file, marked..length)?.results.len() > results;
        }
        let (path, next_epochs) = (fs::read_link(STDOUT)?, Vec::from_iter(cursor.next_epochs()));
        let sizes = (0..next_epochs.len()).map(|query| cursor.place(query).size).collect();
        let fingerprint = fingerprint(file, length)?.unwrap_or_default();
        Ok(Mark {
            path,
            length,
            fingerprint,
            next_epochs,
            sizes,
            is_shared: self.is_shared,
            results: Some(self.results),
        })
    }
}

impl Mark {
    pub fn is_at_start(&self) -> bool {
        self.length == 0
    }

    /// Whether standard output is still the marked file, and another program prints results there too.
    pub fn is_still_shared(&self) -> bool {
        self.is_shared && fs::read_link(STDOUT).is_ok_and(|path| path == self.path)
    }

    /// Sets the cursor to just after the last result that the marked file holds whole, and cuts off what a crash has
    /// spoilt. Returns false, and changes nothing, if the file has been removed or rewritten.
    pub fn reconcile(&mut self, place: &mut CursorFile, writer: Writer) -> io::Result<bool> {
        if !self.path.is_file() || self.next_epochs.len() > place.cursor().next_epochs().count() {
            return Ok(false);
        }
        let file = File::open(&self.path)?;
        if fingerprint(&file, self.length)?.as_ref() != Some(&self.fingerprint) {
            return Ok(false);
        }
        let tail = read_tail(&file, self.length..u64::MAX)?;
        let mut marked = place.cursor().clone();
        // A query that had not started has printed nothing since, and keeps any place that it was given.
        for (query, &next_epoch) in self.next_epochs.iter().enumerate().filter(|(_, epoch)| epoch.is_some()) {
            marked.seek(
                query,
                Place { next_epoch, size: self.sizes.get(query).copied().flatten(), ..Place::default() },
            );
        }
        let begun = Begun::read(&file).filter(|_| writer.has_signed_last(&self.path));
        let stamps = begun.as_ref().zip(self.results).and_then(|(begun, marked)| begun.after(marked));
        self.is_shared |= writer.has_company(&self.path)
            || !self.is_own(&tail, marked.clone())
            || stamps.is_some_and(|stamps| has_others(&tail, stamps, place.cursor()));
        let (cursor, cut_at) = match self.is_shared {
            true => {
                let sure = believe_cursor(&tail, marked, place);
                (pass_stamped(&tail, stamps.unwrap_or_default(), sure, place), tail.unfinished_at)
            }
            false => believe_output(&tail, marked, place),
        };
        *place.cursor_mut() = cursor;
        if let Some(cut_at) = cut_at {
            self.cut(&file, &tail, cut_at)?;
        }
        // The results just found may be in the page cache alone.
        file.sync_data()?;
        // A shell's loop hands every run the same descriptor, whose position may no longer be the end.
        let mut stdout = stdout()?;
        if stdout.metadata()?.is_file() && stdout.stream_position()? > stdout.metadata()?.len() {
            stdout.seek(SeekFrom::End(0))?;
        }
        Ok(true)
    }

    /// Whether the marked run can have printed all of these results: each was due, and none follows a torn one.
    fn is_own(&self, tail: &Tail, mut cursor: Cursor) -> bool {
        tail.results.iter().all(|found| {
            self.next_epochs.get(found.result.query).is_some_and(Option::is_some)
                && tail.torn_at.is_none_or(|torn_at| found.at < torn_at)
                && pass(&mut cursor, found)
        })
    }

    /// Removes the events from `at` on, and keeps the other lines.
    fn cut(&self, file: &File, tail: &Tail, at: u64) -> io::Result<()> {
        let mut kept = Vec::new();
        for line in tail.others.iter().filter(|line| line.start >= at) {
            let start = kept.len();
            kept.resize(start + (line.end - line.start) as usize, 0);
            file.read_exact_at(&mut kept[start..], self.length + line.start)?;
        }
        // Whoever opened standard output may have had rights that this process lacks.
        let identity = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
        let mut file = match stdout()? {
            stdout if identity(&stdout)? == identity(file)? => stdout,
            _ => File::options().write(true).open(&self.path)?,
        };
        file.set_len(self.length + at)?;
        file.seek(SeekFrom::End(0))?;
        file.write_all(&kept)
    }
}

/// For a file with no other results in it, since a power cut can leave the cursor behind it or ahead. Also returns
/// from where the file is spoilt.
fn believe_output(tail: &Tail, mut cursor: Cursor, place: &CursorFile) -> (Cursor, Option<u64>) {
    for (index, found) in tail.results.iter().enumerate() {
        // Any other was followed by the next, so it was printed whole.
        let is_torn = index + 1 == tail.results.len() && may_be_torn(found, &cursor);
        if is_torn || place.lacks_proof(found.result.query, found.result.epoch) {
            return (cursor, Some(found.at));
        }
        pass(&mut cursor, found);
    }
    (cursor, [tail.torn_at, tail.hole_at, tail.unfinished_at].into_iter().flatten().min())
}

/// Whether it may be the start of the last result that was begun.
fn may_be_torn(found: &Found, cursor: &Cursor) -> bool {
    found.is_plain
        && cursor.printing.map(Printing::from).is_some_and(|it| {
            (it.query, it.epoch) == (found.result.query, found.result.epoch) && it.checksum != found.checksum
        })
}

/// For a file in which a result may be another program's. After a kill, only the last that was begun is in doubt. If
/// the file lacks one that the cursor has passed, as after a power cut, only the `marked` places are sure.
fn believe_cursor(tail: &Tail, marked: Cursor, place: &CursorFile) -> Cursor {
    let mut cursor = place.cursor().clone();
    let Some(Printing { query, epoch, checksum, previous }) = cursor.printing.map(Printing::from) else {
        return cursor;
    };
    let find = |checksum| tail.results.iter().find(|found| found.checksum == checksum);
    match find(checksum) {
        Some(found) if !place.lacks_proof(query, epoch) => _ = pass(&mut cursor, found),
        Some(_) => {}
        None if cursor.next_epoch(query) <= Some(epoch) && find(previous).is_some() => {}
        None => return marked,
    }
    cursor
}

/// Whether any result is not the one that the marked run began in its place.
fn has_others(tail: &Tail, stamps: &[Stamp], cursor: &Cursor) -> bool {
    let is_own = |(index, found): (usize, &Found)| match stamps.get(index) {
        Some(&stamp) if stamp == Stamp::of(found.checksum) => true,
        Some(_) => index + 1 == tail.results.len() && may_be_torn(found, cursor),
        None => false,
    };
    !tail.results.iter().enumerate().all(is_own)
}

/// Moves on past the results that the marked run is known to have printed, whatever lies between them.
fn pass_stamped(tail: &Tail, stamps: &[Stamp], mut cursor: Cursor, place: &CursorFile) -> Cursor {
    let own = tail.results.iter().filter(|found| stamps.contains(&Stamp::of(found.checksum)));
    for found in own.filter(|found| !place.lacks_proof(found.result.query, found.result.epoch)) {
        pass(&mut cursor, found);
    }
    cursor
}

/// Moves a query past a result, if that is its next.
fn pass(cursor: &mut Cursor, found: &Found) -> bool {
    let Printed { query, epoch, size } = found.result;
    let is_due = cursor.next_epoch(query) == Some(epoch);
    if is_due {
        cursor.seek(query, cursor.place_after_epoch(query, epoch, size));
    }
    is_due
}

fn read_tail(mut file: &File, bytes: Range<u64>) -> io::Result<Tail> {
    file.seek(SeekFrom::Start(bytes.start))?;
    Tail::read(BufReader::new(file.take(bytes.end - bytes.start)))
}

fn stdout() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// `None` if the file is shorter than `length`.
fn fingerprint(file: &File, length: u64) -> io::Result<Option<String>> {
    let mut bytes = vec![0; length.min(FINGERPRINT_BYTES) as usize];
    match file.read_exact_at(&mut bytes, length.saturating_sub(FINGERPRINT_BYTES)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(hex::encode(&Sha256::digest(bytes)[..16]))),
    }
}
