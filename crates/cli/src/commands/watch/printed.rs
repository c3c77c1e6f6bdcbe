//! Standard output as a regular file, which can tell a later run what was printed.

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
use tickproof_disk::{Lock, write_again};

use super::tail::{self, Piece};
use super::upgrade::{OldPlaces, OldRun};
use crate::show::lines::Printed;

/// Leads to standard output's file, under whatever name it has by now.
const STDOUT: &str = "/proc/self/fd/1";
/// The bytes before a length by which a file is known to have only grown since.
const FINGERPRINT_BYTES: u64 = 4096;

const TRUNCATED: &str = "the output has been truncated or overwritten, which can lose results. \
                         To rotate it, write it with --output FILE, rename it, and send SIGHUP";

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
    #[serde(flatten, skip_serializing)]
    old_places: OldPlaces,
}

/// Standard output, opened again for reading. No other `watch` with a cursor can write to it meanwhile.
pub struct OutputFile {
    lock: Lock,
    /// False for a temporary file, which its maker reads through a descriptor.
    had_name: bool,
    /// Its length and the bytes before that, when it was last looked at.
    end: (u64, Vec<u8>),
}

impl OutputFile {
    pub fn open() -> io::Result<Self> {
        let lock = Lock::file(File::open(STDOUT)?)?;
        let had_name = lock.held().metadata()?.nlink() > 0;
        Ok(Self { lock, had_name, end: (0, Vec::new()) })
    }

    /// Fails once the file has been removed, or has lost any of what it had or of the bytes `written` since the last call.
    /// Whoever did that may not have copied the last results.
    pub fn length(&mut self, written: usize) -> io::Result<u64> {
        let file = self.lock.held();
        let metadata = file.metadata()?;
        if self.had_name && metadata.nlink() == 0 {
            return Err(io::Error::other("the output has been removed"));
        }
        let end = bytes_before(file, metadata.len())?;
        if metadata.len() < self.end.0 + written as u64 || bytes_before(file, self.end.0)? != self.end.1 {
            return Err(io::Error::other(TRUNCATED));
        }
        self.end = (metadata.len(), end);
        Ok(metadata.len())
    }

    /// Ends any line that was left open, as by an error message on a full disk.
    pub fn end_line(&mut self) -> io::Result<()> {
        self.length(0)?;
        if self.end.1.last().is_none_or(|last| *last == b'\n') { Ok(()) } else { outln!("") }
    }

    /// Syncs the file, which must hold all the results before `cursor`, and none of its later ones.
    pub fn mark(&mut self, cursor: &Cursor, run: &str) -> io::Result<Mark> {
        let length = self.length(0)?;
        self.lock.held().sync_data()?;
        Ok(Mark {
            path: fs::read_link(STDOUT)?,
            identity: identity(STDOUT.as_ref()),
            length,
            fingerprint: fingerprint(&self.end.1),
            run: Some(run.into()),
            places: Some((0..cursor.next_epochs().count()).map(|query| cursor.place(query)).collect()),
            old_places: OldPlaces::default(),
        })
    }
}

impl Mark {
    /// Sets the cursor to just after the last result that the marked run has left whole in its file, and removes what a crash
    /// has spoilt. Returns false, and changes nothing, if that file is gone or has lost any of the marked bytes.
    pub fn reconcile(&self, saved: &mut CursorFile) -> io::Result<bool> {
        match self.find().filter(|_| self.places().len() <= saved.cursor().next_epochs().count()) {
            Some(path) if self.is_in(&File::open(&path)?)? => self.settle(&path, saved).map(|()| true),
            _ => Ok(false),
        }
    }

    fn places(&self) -> Vec<Place> {
        self.places.clone().unwrap_or_else(|| self.old_places.places())
    }

    fn is_in(&self, file: &File) -> io::Result<bool> {
        Ok(file.metadata()?.len() >= self.length
            && fingerprint(&bytes_before(file, self.length)?) == self.fingerprint)
    }

    /// Does the work of [`Self::reconcile`] on a file that has this mark.
    fn settle(&self, path: &Path, saved: &mut CursorFile) -> io::Result<()> {
        let (mut file, places) = (File::open(path)?, self.places());
        // That run may have ended at a failed sync. A file that allows only appending cannot be helped.
        match overwrite(path, &file, |writer| write_again(&file, writer, self.length)) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            written => written?,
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
        if !spoilt.is_empty() {
            overwrite(path, &file, |writer| remove(&file, writer, &spoilt))?;
        }
        // The results just found may be in the page cache alone.
        file.sync_data()
    }

    /// The file itself, under any name in its folder. If all has been moved to another disk, it is the file of the old name,
    /// or this run's output.
    fn find(&self) -> Option<PathBuf> {
        let likely = [self.path.clone(), STDOUT.into()];
        let folder = self.path.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        let mut paths = likely.clone().into_iter().chain(folder.map(|entry| entry.path()));
        // Without a byte to compare, nothing shows that another file is a copy.
        let may_be_copy = |path: &PathBuf| self.length > 0 || self.identity.is_none() && *path == self.path;
        let itself = self.identity.and_then(|own| paths.find(|path| identity(path) == Some(own)));
        itself.or_else(|| likely.into_iter().find(|path| path.is_file() && may_be_copy(path)))
    }
}

/// Gives `change` a handle that writes anywhere in `file`, which is at `path`.
fn overwrite(path: &Path, file: &File, change: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    // Whoever opened standard output may have had rights that this process lacks.
    let inode = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
    let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let writer = match File::options().write(true).open(path) {
        Err(_) if inode(&stdout)? == inode(file)? => stdout,
        opened => opened?,
    };
    let flags = fcntl_getfl(&writer)?;
    fcntl_setfl(&writer, flags - OFlags::APPEND)?;
    let changed = change(&writer);
    fcntl_setfl(&writer, flags)?;
    changed
}

/// Cuts off those of these bytes that end the file, and blanks the rest. Nothing is moved, since a kill or another
/// program's write meanwhile would lose text.
fn remove(file: &File, writer: &File, spoilt: &[Range<u64>]) -> io::Result<()> {
    for adjoining in spoilt.chunk_by(|bytes, next| bytes.end == next.start).rev() {
        let (start, end) = (adjoining[0].start, adjoining[adjoining.len() - 1].end);
        match read_range(file, end..end + 1)?.pop() {
            Some(next) => writer.write_all_at(&tail::blank((end - start) as usize, next), start)?,
            None => writer.set_len(start)?,
        }
    }
    Ok(())
}

/// As many of these bytes as the file has.
fn read_range(mut file: &File, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let mut text = Vec::with_capacity((bytes.end - bytes.start) as usize);
    file.seek(SeekFrom::Start(bytes.start))?;
    file.take(bytes.end - bytes.start).read_to_end(&mut text).map(|_| text)
}

fn identity(path: &Path) -> Option<Identity> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.created().ok()?))
}

fn bytes_before(file: &File, length: u64) -> io::Result<Vec<u8>> {
    read_range(file, length.saturating_sub(FINGERPRINT_BYTES)..length)
}

fn fingerprint(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..16])
}
