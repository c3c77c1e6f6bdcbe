//! The history files that a node held before it leapt past their pages, which may be of a history that was given up.
//!
//! They come from an interrupted backup, or from a member's life before a restore or a false `--vouch`. Each is checked
//! once the file that proves it is known to be sound, and a false one is fetched again. A crash forgets none of them.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tickproof_disk::Readers;
use tickproof_forest::{Archive, FileId, ForestError, Kind, Location, PAGE_EPOCHS, View};

use crate::consensus::{unwrap, wrap};
use crate::file_set::FileSet;

/// Their list, in the forest's folder.
const FILE: &str = "unproven";

/// The files that one look reads, so that a node can stop between two.
const FILES_A_LOOK: usize = 64;

pub(crate) struct Unproven {
    location: Location,
    files: Mutex<FileSet>,
    /// Held while the list is changed and written, and says whether the stored one could not be read.
    storing: Mutex<bool>,
    looking: Mutex<()>,
}

impl Unproven {
    pub(crate) fn open(location: Location, feed_id: &[u8]) -> Result<Self> {
        let files = match fs::read(location.dir.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Some(FileSet::default()),
            read => read.ok().map_or(Ok(None), |bytes| unwrap(feed_id, &bytes))?,
        };
        let (storing, looking) = (files.is_none().into(), Mutex::default());
        Ok(Self { location, files: files.unwrap_or_default().into(), storing, looking })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.files.lock().is_empty()
    }

    pub(crate) fn contains(&self, id: FileId) -> bool {
        self.files.lock().contains(id)
    }

    /// Notes that a file has been replaced by one that is checked.
    pub(crate) fn forget(&self, id: FileId) {
        self.files.lock().remove(id);
    }

    /// Notes the files that the archive holds of these `pages`, as after a leap over them. Blocks.
    pub(crate) fn note(&self, archive: &Archive, pages: Range<u64>) -> Result<()> {
        let mut is_lost = self.storing.lock();
        let pages = if std::mem::take(&mut *is_lost) { 0..u64::MAX } else { pages };
        let held = archive.files().map(|id| id.page).filter(|page| pages.contains(page));
        let Some((first, last)) = held.clone().min().zip(held.max()) else { return Ok(()) };
        // One that is absent among them could yet be taken on a false one's proof.
        for kind in [Kind::Page, Kind::Trades] {
            self.files.lock().insert_pages(kind, first..last + 1);
        }
        self.store(archive)
    }

    fn store(&self, archive: &Archive) -> Result<()> {
        let (Location { dir, disk }, files) = (&self.location, self.files.lock().clone());
        let (path, bytes) = (dir.join(FILE), wrap(&archive.feed().id.0, &files)?);
        let stored = archive.sync_imported().and_then(|()| match files.is_empty() {
            true => fs::remove_file(&path),
            false => tickproof_disk::replace(&**disk, &path, &bytes, Readers::All).map(drop),
        });
        stored.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Checks some of those that `view` can prove, newest first. Says how many were sound, and how many false. Blocks.
    pub(crate) fn look(&self, view: &View) -> [usize; 2] {
        let (_alone, archive, end) = (self.looking.lock(), view.archive(), view.end().0 / PAGE_EPOCHS);
        let (files, [mut sound, mut foreign]) = (self.files.lock().clone(), [0; 2]);
        for id in files.newest_first().filter(|id| id.page < end) {
            let prover = id.prover();
            let is_provable =
                prover.page == end || !(self.contains(prover) || archive.is_missing(view, prover));
            if id.page < archive.oldest(id.kind) && !archive.has(id) {
                self.forget(id);
            } else if is_provable && let Ok(bytes) = archive.export(id) {
                match archive.vet(view, id, &bytes[..]) {
                    Ok(()) => {
                        self.forget(id);
                        sound += 1;
                    }
                    Err(ForestError::Rejected(_)) => {
                        tracing::warn!(%id, "replacing a file of a history that was given up");
                        // The same trades may stand under other heads.
                        [id, FileId { kind: Kind::Trades, ..id }]
                            .into_iter()
                            .for_each(|id| archive.discard(id));
                        foreign += 1;
                    }
                    Err(_) => {}
                }
            }
            if sound + foreign == FILES_A_LOOK {
                break;
            }
        }
        let _storing = self.storing.lock();
        if *self.files.lock() != files
            && let Err(error) = self.store(archive)
        {
            tracing::warn!("files that are checked will be checked again: {error:#}");
        }
        [sound, foreign]
    }
}
