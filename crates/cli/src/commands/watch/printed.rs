//! Standard output as a regular file, which can tell a later run what was printed.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use memchr::memmem;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tickproof_client::{Cursor, CursorFile, Place, Timeline};
use tickproof_disk::Lock;

use super::tail::{self, Piece};
use super::upgrade::{OldPlaces, OldRun};
use crate::show::harmless;
use crate::show::lines::Printed;

/// Leads to standard output's file, under whatever name it has by now.
const STDOUT: &str = "/proc/self/fd/1";
/// The bytes before a mark by which its file is recognised.
const FINGERPRINT_BYTES: u64 = 4096;

/// The bytes at its end by which a running `watch` knows that its file has only grown.
const END_BYTES: u64 = 256;

/// A copy of the output is recognised if it was made at most this long before the output was truncated.
const COPY_TIME: Duration = Duration::from_secs(120);

/// The cause of an error of [`OutputFile::length`], after which a new run may find a copy to go on from.
#[derive(Debug, thiserror::Error)]
#[error("standard output's file has been truncated or overwritten")]
pub struct Truncated;

impl Truncated {
    pub fn has_caused(error: &anyhow::Error) -> bool {
        error
            .chain()
            .filter_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref())
            .any(|it| it.is::<Self>())
    }
}

/// What a file keeps when it is renamed: its inode, and its time of birth, since inodes are used again.
type Identity = (u64, SystemTime);

/// A durable length of the output, and the places that it stands for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    pub path: PathBuf,
    identity: Option<Identity>,
    length: u64,
    fingerprint: String,
    /// The id that the run's results carry. Releases up to 0.3.0 printed none.
    run: Option<String>,
    places: Option<Vec<Place>>,
    /// Whether the fingerprint covers that id, so that only a copy of this very file can match it.
    #[serde(default)]
    is_unique: bool,
    /// An earlier unique mark of the same run, for a copy of the file that ends before this one.
    earlier: Option<Box<Mark>>,
    #[serde(flatten, skip_serializing)]
    old_places: OldPlaces,
}

/// A file that has a mark of the output, and so may be its copy.
struct Candidate<'a> {
    /// Its length, if it is known to be of this run.
    reach: Option<u64>,
    modified: Option<SystemTime>,
    path: PathBuf,
    mark: &'a Mark,
}

/// Standard output, opened again for reading. No other `watch` with a cursor can write to it meanwhile.
pub struct OutputFile {
    lock: Lock,
    run: String,
    /// False for a temporary file, which its maker reads through a descriptor.
    had_name: bool,
    /// Its length and its last bytes, when it was last looked at.
    end: RefCell<(u64, Vec<u8>)>,
    /// The mark that new ones have as their earlier one, and the next to be that. Each with when it was made.
    kept: RefCell<Vec<(Instant, Mark)>>,
}

impl OutputFile {
    pub fn open() -> io::Result<Self> {
        let lock = Lock::file(File::open(STDOUT)?)?;
        let had_name = lock.held().metadata()?.nlink() > 0;
        Ok(Self {
            lock,
            run: hex::encode(rand::random::<[u8; 6]>()),
            had_name,
            end: RefCell::default(),
            kept: RefCell::default(),
        })
    }

    /// Fails once the file has been removed, or has lost any of what it had or of the bytes `written` since the last call.
    /// Whoever did that may not have copied the last results.
    pub fn length(&self, written: usize) -> io::Result<u64> {
        let file = self.lock.held();
        let metadata = file.metadata()?;
        if self.had_name && metadata.nlink() == 0 {
            return Err(io::Error::other("standard output's file has been removed"));
        }
        let last_bytes = |length: u64| read_range(file, length.saturating_sub(END_BYTES)..length);
        let (end, mut known) = (last_bytes(metadata.len())?, self.end.borrow_mut());
        if metadata.len() < known.0 + written as u64 || last_bytes(known.0)? != known.1 {
            return Err(io::Error::other(Truncated));
        }
        *known = (metadata.len(), end);
        Ok(metadata.len())
    }

    /// Random, so that no other program's lines carry it.
    pub fn run(&self) -> &str {
        &self.run
    }

    /// Ends any line that was left open, as by an error message on a full disk.
    pub fn end_line(&self) -> io::Result<()> {
        let (file, mut last) = (self.lock.held(), *b"\n");
        file.read_at(&mut last, self.length(0)?.saturating_sub(1))?;
        if last == *b"\n" { Ok(()) } else { outln!("") }
    }

    /// Syncs the file, which must hold all the results before `cursor`, and none of its later ones.
    pub fn mark(&self, cursor: &Cursor) -> io::Result<Mark> {
        let file = self.lock.held();
        let length = self.length(0)?;
        file.sync_data()?;
        let end = read_range(file, length.saturating_sub(FINGERPRINT_BYTES)..length)?;
        let mut mark = Mark {
            path: fs::read_link(STDOUT)?,
            identity: identity(STDOUT.as_ref()),
            length,
            fingerprint: fingerprint(file, length)?.unwrap_or_default(),
            run: Some(self.run.clone()),
            places: Some((0..cursor.next_epochs().count()).map(|query| cursor.place(query)).collect()),
            is_unique: end.windows(self.run.len()).any(|bytes| bytes == self.run.as_bytes()),
            earlier: None,
            old_places: OldPlaces::default(),
        };
        // The sync can take long, and the fingerprint must not be of a file that was truncated meanwhile.
        self.length(0)?;
        mark.earlier = self.exchange_for_earlier(&mark).map(Box::new);
        Ok(mark)
    }

    fn exchange_for_earlier(&self, mark: &Mark) -> Option<Mark> {
        let mut kept = self.kept.borrow_mut();
        // A query that has started since has printed nothing before this mark.
        for places in kept.iter_mut().flat_map(|(_, earlier)| &mut earlier.places) {
            let pairs = places.iter_mut().zip(mark.places.iter().flatten());
            pairs.filter(|(place, _)| place.next_epoch.is_none()).for_each(|(place, first)| *place = *first);
        }
        if mark.is_unique && kept.last().is_none_or(|(made, _)| made.elapsed() >= COPY_TIME) {
            kept.push((Instant::now(), mark.clone()));
        }
        if kept.len() > 2 {
            kept.remove(0);
        }
        kept.first().map(|(_, earlier)| earlier.clone())
    }
}

impl Mark {
    /// Whether the run has yet to mark a result of its own.
    pub fn is_provisional(&self) -> bool {
        self.earlier.is_none()
    }

    fn is_at_start(&self) -> bool {
        self.length == 0
    }

    /// Sets the cursor to just after the last result that the marked run has left whole in its file, or in a copy if the file
    /// has been truncated, and removes what a crash has spoilt. Returns false, and changes nothing, if neither can be found.
    pub fn reconcile(&self, saved: &mut CursorFile) -> io::Result<bool> {
        let Some(path) = self.find().filter(|_| self.places().len() <= saved.cursor().next_epochs().count())
        else {
            return Ok(false);
        };
        let whole_copy = self.find_whole_copy(&path)?;
        let copy = if whole_copy.is_none() && self.is_in(&File::open(&path)?)? {
            self.settle(&path, saved).map(|()| None)?
        } else if identity(&path) == self.identity
            && let Some((copy, mark)) =
                whole_copy.map(|copy| (copy, self)).or_else(|| self.find_copy(saved.cursor()))
            && self.remove_stray(&path)?
        {
            mark.settle(&copy, saved).map(|()| Some(copy))?
        } else {
            return Ok(false);
        };
        // A shell's loop hands every run the same descriptor, whose position may no longer be the end.
        let mut stdout = stdout()?;
        if stdout.metadata()?.is_file() && stdout.stream_position()? > stdout.metadata()?.len() {
            stdout.seek(SeekFrom::End(0))?;
        }
        // Standard error may share that position.
        if let Some(copy) = copy {
            let name = copy.to_string_lossy();
            errln!("the output has been truncated, so it goes on from the end of {}", harmless(&name));
        }
        Ok(true)
    }

    fn places(&self) -> Vec<Place> {
        self.places.clone().unwrap_or_else(|| self.old_places.places())
    }

    fn is_in(&self, file: &File) -> io::Result<bool> {
        Ok(fingerprint(file, self.length)?.as_ref() == Some(&self.fingerprint))
    }

    /// Whether a file has a whole result of this run beyond the mark.
    fn has_result_after(&self, mut file: &File) -> bool {
        let Some(run) = &self.run else { return false };
        let pieces = file
            .seek(SeekFrom::Start(self.length))
            .and_then(|_| tail::read(BufReader::new(file), self.length, Some(run)));
        pieces.is_ok_and(|pieces| pieces.iter().any(|piece| piece.result.is_some()))
    }

    /// Every file has a mark of no bytes, so only a copy with the run's first result shows that the file at `path` has lost it.
    fn find_whole_copy(&self, path: &Path) -> io::Result<Option<PathBuf>> {
        let Some(run) = self.run.as_ref().filter(|_| self.is_at_start() && identity(path) == self.identity)
        else {
            return Ok(None);
        };
        let first_result = |file: File| {
            let pieces = tail::read(BufReader::new(file), 0, Some(run))?;
            io::Result::Ok(pieces.iter().find_map(|piece| piece.result).map(|it| (it.query, it.epoch)))
        };
        let own_first = first_result(File::open(path)?)?;
        let length_if_copy = |copy: &Path| {
            let file = File::open(copy).ok()?;
            let length = file.metadata().ok()?.len();
            let has_id = |at: u64| {
                read_range(&file, at..at + FINGERPRINT_BYTES)
                    .is_ok_and(|bytes| memmem::find(&bytes, run.as_bytes()).is_some())
            };
            // Only such a file is worth reading. The cursor is one, and has no result.
            [0, length.saturating_sub(FINGERPRINT_BYTES)].into_iter().find(|at| has_id(*at))?;
            (Some(first_result(File::open(copy).ok()?).ok()??) != own_first).then_some(length)
        };
        let copies = self
            .folder()
            .filter(|copy| copy.is_file())
            .filter_map(|copy| Some((length_if_copy(&copy)?, copy)));
        // A longer one may be a log that follows the output, and has results that the copy lacks.
        Ok(copies.min().map(|(_, copy)| copy))
    }

    /// The file in the folder that has this run's results, and the later of the two marks that it has. There is none if two
    /// such differ in length: a copy beside a log that follows the output looks like an older backup beside a copy.
    fn find_copy(&self, saved: &Cursor) -> Option<(PathBuf, &Self)> {
        // An earlier rotation's copy may have a mark that is not unique, and would hide what has been printed since.
        let has_moved = !saved.next_epochs().zip(self.places()).all(|(next, place)| next == place.next_epoch);
        let copy = |path: PathBuf| {
            let file = File::open(&path).ok()?;
            let [latest, earlier] = [Some(self), self.earlier.as_deref()]
                .map(|mark| mark.filter(|mark| mark.is_in(&file).unwrap_or(false)));
            let mark = latest.or(earlier)?;
            let is_known = mark.is_unique || earlier.is_some() || mark.has_result_after(&file);
            if !is_known && (has_moved || !self.is_provisional()) {
                return None;
            }
            let metadata = file.metadata().ok()?;
            let reach = is_known.then_some(metadata.len());
            Some(Candidate { reach, modified: metadata.modified().ok(), path, mark })
        };
        let copies = Vec::from_iter(self.folder().filter(|path| path.is_file()).filter_map(copy));
        let furthest = copies.iter().max_by_key(|it| (it.reach, it.modified))?;
        if let Some(shorter) = copies.iter().find(|it| it.reach.is_some() && it.reach != furthest.reach) {
            let [one, other] =
                [furthest, shorter].map(|it| harmless(&it.path.to_string_lossy()).into_owned());
            errln!("either {one} or {other} may be the output's copy; move the other out of that folder");
            return None;
        }
        Some((furthest.path.clone(), furthest.mark))
    }

    /// Removes the result that the run may have printed before it saw the truncation, which would be out of order.
    /// Returns false if the file has more of its results, since it has then been edited.
    fn remove_stray(&self, path: &Path) -> io::Result<bool> {
        let file = File::open(path)?;
        let pieces = tail::read(BufReader::new(&file), 0, self.run.as_deref())?;
        if pieces.iter().filter(|piece| piece.result.is_some()).count() > 1 {
            return Ok(false);
        }
        Self::remove(path, &file, &Vec::from_iter(pieces.into_iter().map(|piece| piece.bytes))).map(|()| true)
    }

    /// Does the work of [`Self::reconcile`] on a file that has this mark.
    fn settle(&self, path: &Path, saved: &mut CursorFile) -> io::Result<()> {
        let (mut file, places) = (File::open(path)?, self.places());
        // A power cut can leave the saved places behind the file or ahead of it, so only the mark's count. A query that
        // had not started has printed nothing since, and keeps any place that it was given.
        let mut cursor = saved.cursor().clone();
        // A saved place knows more of its history than a line or the mark shows.
        let or_noted = |query, place: Place| {
            let noted = saved.cursor().place(query);
            if (noted.last_epoch, noted.next_epoch) == (place.last_epoch, place.next_epoch) {
                noted
            } else {
                place
            }
        };
        for (query, place) in places.into_iter().enumerate().filter(|(_, it)| it.next_epoch.is_some()) {
            cursor.seek(query, or_noted(query, place));
        }
        let old_run = self.run.is_none().then(|| OldRun::new(&file, saved));
        let mut spoilt = Vec::new();
        file.seek(SeekFrom::Start(self.length))?;
        for Piece { bytes, result } in tail::read(BufReader::new(&file), self.length, self.run.as_deref())? {
            let Some(result) = result else {
                spoilt.push(bytes);
                continue;
            };
            if let Some(old_run) = &old_run
                && !old_run.has_printed(&result, &read_range(&file, bytes.clone())?)
            {
                continue;
            }
            // What is spoilt may have been a change.
            let may_skip = cursor.skips_results(result.query) && spoilt.is_empty();
            let next = cursor.next_epoch(result.query);
            let is_due = next.is_some_and(|next| next == result.epoch || may_skip && next < result.epoch);
            if saved.lacks_proof(result.query, result.epoch) || !is_due && !spoilt.is_empty() {
                spoilt.push(bytes);
            } else if is_due {
                let timeline = result.timeline.or(self.run.is_some().then_some(Timeline(0)));
                let read = Printed { timeline, ..result }.place_after(&cursor);
                cursor.seek(result.query, or_noted(result.query, read));
            }
        }
        *saved.cursor_mut() = cursor;
        Self::remove(path, &file, &spoilt)?;
        // The results just found may be in the page cache alone.
        file.sync_data()
    }

    fn folder(&self) -> impl Iterator<Item = PathBuf> {
        self.path.parent().into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path())
    }

    /// The file itself, under any name in its folder, or else what may be a copy of it: the file of the old name, or this
    /// run's output.
    fn find(&self) -> Option<PathBuf> {
        let likely = [self.path.clone(), STDOUT.into()];
        let mut paths = likely.clone().into_iter().chain(self.folder());
        // Without a byte to compare, nothing shows that another file is a copy.
        let may_be_copy =
            |path: &PathBuf| !self.is_at_start() || self.identity.is_none() && *path == self.path;
        let itself = self.identity.and_then(|own| paths.find(|path| identity(path) == Some(own)));
        itself.or_else(|| likely.into_iter().find(|path| path.is_file() && may_be_copy(path)))
    }

    /// Cuts off those of these bytes that end the file, and blanks the rest. Nothing is moved, since a kill or another
    /// program's write meanwhile would lose text.
    fn remove(path: &Path, file: &File, spoilt: &[Range<u64>]) -> io::Result<()> {
        if spoilt.is_empty() {
            return Ok(());
        }
        // Whoever opened standard output may have had rights that this process lacks.
        let inode = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
        let writer = match (File::options().write(true).open(path), stdout()?) {
            (Err(_), stdout) if inode(&stdout)? == inode(file)? => stdout,
            (opened, _) => opened?,
        };
        for adjoining in spoilt.chunk_by(|bytes, next| bytes.end == next.start).rev() {
            let (start, end) = (adjoining[0].start, adjoining[adjoining.len() - 1].end);
            let Some(next) = read_range(file, end..end + 1)?.pop() else {
                writer.set_len(start)?;
                continue;
            };
            let flags = fcntl_getfl(&writer)?;
            fcntl_setfl(&writer, flags - OFlags::APPEND)?;
            let written = writer.write_all_at(&tail::blank((end - start) as usize, next), start);
            fcntl_setfl(&writer, flags)?;
            written?;
        }
        Ok(())
    }
}

/// As many of these bytes as the file has.
fn read_range(mut file: &File, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let mut text = Vec::new();
    file.seek(SeekFrom::Start(bytes.start))?;
    file.take(bytes.end - bytes.start).read_to_end(&mut text).map(|_| text)
}

fn identity(path: &Path) -> Option<Identity> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.created().ok()?))
}

fn stdout() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// `None` if the file is shorter than `length`.
fn fingerprint(file: &File, length: u64) -> io::Result<Option<String>> {
    let bytes = read_range(file, length.saturating_sub(FINGERPRINT_BYTES)..length)?;
    let is_whole = bytes.len() as u64 == length.min(FINGERPRINT_BYTES);
    Ok(is_whole.then(|| hex::encode(&Sha256::digest(bytes)[..16])))
}
