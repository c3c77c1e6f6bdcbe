//! Notices when a file was edited between an interrupted run and `--resume`.
//!
//! The edited file is a stream that the exchange has never seen, so it would start again at row 1 and repeat
//! trades. While a run is unfinished, a note beside the publisher's file keeps its stream's name. Publishing
//! goes ahead without the note if that folder cannot be written.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use sha2::{Digest, Sha256};

use crate::exit::BadInput;

pub struct Unfinished {
    /// `None` for a pipe.
    note: Option<PathBuf>,
}

impl Unfinished {
    pub fn new(publisher_file: &Path, trades: &Path) -> Self {
        let note = || publisher_file.with_extension(format!("unfinished-{}", path_hash(trades)));
        Self { note: trades.is_file().then(note) }
    }

    pub fn check_unchanged(&self, stream: &str) -> Result<()> {
        let earlier = self.note.as_ref().and_then(|note| fs::read_to_string(note).ok()).unwrap_or_default();
        if !earlier.is_empty() && earlier != stream {
            bail!(BadInput(format!(
                "the interrupted run read other trades from this file; if the rows that it published are \
                 unchanged, add --stream {earlier}"
            )));
        }
        Ok(())
    }

    pub fn record(&self, stream: &str) {
        self.note.iter().for_each(|note| drop(fs::write(note, stream)));
    }

    pub fn forget(&self) {
        self.note.iter().for_each(|note| drop(fs::remove_file(note)));
    }
}

/// The same for every spelling of a path, whether or not its file exists yet.
pub fn path_hash(path: &Path) -> String {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let in_folder = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    let resolved = path.canonicalize().ok().or_else(in_folder).unwrap_or(path);
    hex::encode(&Sha256::digest(resolved.as_os_str().as_encoded_bytes())[..8])
}
