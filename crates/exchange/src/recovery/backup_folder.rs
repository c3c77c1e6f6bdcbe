//! What a backup's folder holds: the history files in `forest`, the committed log in `log`, the lists of relays, and in
//! `gone` the files that the exchange no longer had. `forest` also has a spare copy of the log, and `salvage` copies the
//! operator's folder of that name. A backup holds no secret in the clear.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use tickproof_core::codec::Encoded;
use tickproof_core::{Feed, Keyring};
use tickproof_disk::{Disk, Lock, Readers, RealDisk};
use tickproof_forest::{Checkpoint, Forest, Retention};

use crate::command::Command;
use crate::consensus::{LogCopy, unwrap, wrap};
use crate::file_set::FileSet;
use crate::replica::{checkpoint_in, ledger_in};
use crate::sealer::FOREST_DIR;
use crate::vault::WrappedKey;

pub(crate) const LOG_FILE: &str = "log";
pub(crate) const GONE_FILE: &str = "gone";

/// What a file system makes in its top folder.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

/// What tells a whole backup from part of one: the files that it lacks, and why.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gone {
    /// Those that were past every member's retention at the folder's first backup.
    pub(crate) expired: FileSet,
    /// The others that every member has denied.
    pub(crate) gap: FileSet,
    /// Those that it lacks although some member may have them.
    pub(crate) missing: FileSet,
    /// Whether the exchange had no signed list of relays.
    pub(crate) is_unlisted: bool,
}

impl Gone {
    /// The folder's record, if it has a sound one.
    pub(crate) fn read(dir: &Path, feed: &Feed) -> Option<Self> {
        unwrap(&feed.id.0, &fs::read(dir.join(GONE_FILE)).ok()?).ok()?
    }

    /// Counts as a gap, and not as expired, each file that had not expired by the `earlier` backup. A folder owes every
    /// file from its first backup on.
    pub(crate) fn note_losses_since(&mut self, earlier: &Self) {
        self.gap = self.gap.with(&self.expired.without(&earlier.expired));
        self.expired = self.expired.within(&earlier.expired);
    }

    pub(crate) fn write(&self, dir: &Path, feed: &Feed) -> Result<()> {
        store(&dir.join(GONE_FILE), &wrap(&feed.id.0, self)?)
    }
}

pub(crate) fn store(path: &Path, bytes: &[u8]) -> Result<()> {
    let stored = tickproof_disk::replace(&RealDisk, path, bytes, Readers::All);
    stored.map(drop).with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn lock(dir: &Path) -> Result<Lock> {
    fs::create_dir_all(dir)
        .and_then(|()| RealDisk.sync_folder(&dir.join("..")))
        .and_then(|()| Lock::folder(dir))
        .with_context(|| format!("cannot use {}", dir.display()))
}

/// The folder's log, and the file that it came from. That is the spare copy if `log` is damaged.
pub(crate) fn read_log(dir: &Path, feed: &Feed) -> Result<(LogCopy, PathBuf)> {
    let read = |path: PathBuf| {
        let log = fs::read(&path)
            .map_err(|error| anyhow!(error))
            .and_then(|it| LogCopy::from_bytes(&feed.id.0, &it));
        Ok((log.with_context(|| format!("cannot read {}", path.display()))?, path))
    };
    match read(dir.join(LOG_FILE)) {
        Err(error) if !is_intact(&dir.join(LOG_FILE), feed)? => read(spare_log(dir)).or(Err(error)),
        read => read,
    }
}

/// Whether a file can be read, and passes its checksum. One of another feed or version is an error.
pub(crate) fn is_intact(path: &Path, feed: &Feed) -> Result<bool> {
    let contents = match fs::read(path) {
        Ok(bytes) => unwrap::<()>(&feed.id.0, &bytes),
        Err(error) if error.kind() == ErrorKind::NotFound || tickproof_disk::is_damage(&error) => Ok(None),
        Err(error) => Err(error.into()),
    };
    Ok(contents.with_context(|| format!("cannot read {}", path.display()))?.is_some())
}

/// Earlier releases refuse a folder with any other name at its top.
fn spare_log(dir: &Path) -> PathBuf {
    dir.join(FOREST_DIR).join(LOG_FILE)
}

/// Stores it twice, since no history file can be restored without it.
pub(crate) fn write_log(dir: &Path, log: &[u8]) -> Result<()> {
    fs::create_dir_all(dir.join(FOREST_DIR))?;
    [spare_log(dir), dir.join(LOG_FILE)].iter().try_for_each(|path| store(path, log))
}

/// The snapshot's signing key, and then each that the log changes to.
pub(crate) fn signing_keys(log: &LogCopy) -> Result<Vec<WrappedKey>> {
    let later = log.commands().filter_map(|command| match command {
        Command::Rotate(key) | Command::Branch { key, .. } => Some(key.clone()),
        _ => None,
    });
    Ok(ledger_in(&log.image)?.key.into_iter().chain(later).collect())
}

/// The last page end that the log does not build itself, so that only files hold the epochs before it.
pub(crate) fn filed_until(log: &LogCopy) -> Result<Option<Checkpoint>> {
    let taken_back = log.commands().rev().find_map(|command| match command {
        Command::TakeBack { checkpoint, .. } => Some(checkpoint.as_deref()),
        _ => None,
    });
    match taken_back {
        Some(checkpoint) => Ok(checkpoint.map(Checkpoint::from_bytes).transpose()?),
        None => checkpoint_in(&log.image),
    }
}

/// The forest under `dir` as of that place, unless no page has ended by then.
pub(crate) fn unread_forest(dir: &Path, feed: &Feed, log: &LogCopy) -> Result<Option<Forest>> {
    let open =
        |at| Forest::restore(dir.join(FOREST_DIR), Retention::FOR_EVER, &at, &mut Keyring::new(*feed, 0));
    Ok(filed_until(log)?.map(open).transpose()?)
}

/// The same, once every file has been read.
pub(crate) fn open_forest(dir: &Path, feed: &Feed, log: &LogCopy) -> Result<Option<Forest>> {
    let forest = unread_forest(dir, feed, log)?;
    if let Some((view, archive)) = forest.as_ref().map(|forest| (forest.view(), forest.archive())) {
        // A file that cannot be read counts as missing from then on.
        archive.files().for_each(|id| drop(archive.export(id)));
        // Those that an interrupted run has left. Nothing is written into a folder of another history.
        for id in archive.missing(&view).into_iter().take_while(|_| !archive.has_met_foreign()) {
            _ = archive.reclaim(&view, id);
        }
    }
    Ok(forest)
}
