//! Standard output as a regular file, which can tell a later run what was printed.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tickproof_client::{Cursor, CursorFile, Place, Timeline};
use tickproof_disk::Lock;

use super::tail::{self, Piece};
use super::upgrade::{OldPlaces, OldRun};
use crate::show::lines::Printed;

/// Leads to standard output's file, under whatever name it has by now.
const STDOUT: &str = "/proc/self/fd/1";
/// The bytes before a mark by which its file is recognised.
const FINGERPRINT_BYTES: u64 = 4096;

/// The bytes at its end by which a running `watch` knows that its file has only grown.
const END_BYTES: u64 = 256;

/// What a file keeps when it is renamed: its inode, and its time of birth, since inodes are used again.
type Identity = (u64, SystemTime);

/// A durable length of the output, and the places that it stands for.
#[derive(Serialize, Deserialize)]
pub struct Mark {
    pub path: PathBuf,
    identity: Option<Identity>,
    length: u64,
    fingerprint: String,
    /// The id that the run's results carry. Releases up to 0.3.0 printed none.
    run: Option<String>,
    places: Option<Vec<Place>>,
    #[serde(flatten, skip_serializing)]
    old_places: OldPlaces,
}

/// Standard output, opened again for reading. No other `watch` with a cursor can write to it meanwhile.
pub struct OutputFile {
    lock: Lock,
    run: String,
    /// False for a temporary file, which its maker reads through a descriptor.
    had_name: bool,
    /// Its length and its last bytes, when it was last looked at.
    end: RefCell<(u64, Vec<u8>)>,
}

impl OutputFile {
    pub fn open() -> io::Result<Self> {
        let lock = Lock::file(File::open(STDOUT)?)?;
        let had_name = lock.held().metadata()?.nlink() > 0;
        Ok(Self { lock, run: hex::encode(rand::random::<[u8; 6]>()), had_name, end: RefCell::default() })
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
        let (before, expected) = self.end.replace((metadata.len(), last_bytes(metadata.len())?));
        if metadata.len() < before + written as u64 || last_bytes(before)? != expected {
            return Err(io::Error::other(
                "standard output's file has been truncated or overwritten, which can lose results; rotate it by renaming",
            ));
        }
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
        Ok(Mark {
            path: fs::read_link(STDOUT)?,
            identity: identity(STDOUT.as_ref()),
            length,
            fingerprint: fingerprint(file, length)?.unwrap_or_default(),
            run: Some(self.run.clone()),
            places: Some((0..cursor.next_epochs().count()).map(|query| cursor.place(query)).collect()),
            old_places: OldPlaces::default(),
        })
    }
}

impl Mark {
    pub fn is_at_start(&self) -> bool {
        self.length == 0
    }

    /// Sets the cursor to just after the last result that the marked run has left whole in its file, and removes what a
    /// crash has spoilt. Returns false, and changes nothing, if the file cannot be found.
    pub fn reconcile(&self, saved: &mut CursorFile) -> io::Result<bool> {
        let places = self.places.clone().unwrap_or_else(|| self.old_places.places());
        let Some(path) = self.find().filter(|_| places.len() <= saved.cursor().next_epochs().count()) else {
            return Ok(false);
        };
        let mut file = File::open(&path)?;
        if fingerprint(&file, self.length)?.as_ref() != Some(&self.fingerprint) {
            return Ok(false);
        }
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
        Self::remove(&path, &file, &spoilt)?;
        // The results just found may be in the page cache alone.
        file.sync_data()?;
        // A shell's loop hands every run the same descriptor, whose position may no longer be the end.
        let mut stdout = stdout()?;
        if stdout.metadata()?.is_file() && stdout.stream_position()? > stdout.metadata()?.len() {
            stdout.seek(SeekFrom::End(0))?;
        }
        Ok(true)
    }

    /// The file itself, under any name in its folder, or else what may be a copy of it: the file of the old name, or this
    /// run's output.
    fn find(&self) -> Option<PathBuf> {
        let folder = fs::read_dir(self.path.parent()?).into_iter().flatten().flatten();
        let likely = [self.path.clone(), STDOUT.into()];
        let mut paths = likely.clone().into_iter().chain(folder.map(|entry| entry.path()));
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
