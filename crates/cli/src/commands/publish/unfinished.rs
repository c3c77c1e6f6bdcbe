//! Notices when `--resume` is given other trades than the interrupted run had, or would take another run for its own.
//!
//! While a run is unfinished, a note beside the publisher's file keeps its stream's name. Publishing goes ahead
//! without the note if that folder cannot be written.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Result, bail};
use tickproof_disk::SoleFile;

use super::names::path_hash;

/// Follows the name until the stream has been started anew.
const UNSTARTED: &str = "\nunstarted";

pub struct Unfinished {
    note: Option<PathBuf>,
}

/// The last run with this file, which did not finish.
pub struct Note {
    pub stream: String,
    /// It was to start its stream anew, and never reached the exchange.
    pub is_unstarted: bool,
}

/// Keeps other runs of the same path waiting. Until a run has a row at the exchange, they could not tell that their own
/// rows are on their way.
pub struct Turn {
    _lock: SoleFile,
    note: PathBuf,
}

impl Drop for Turn {
    fn drop(&mut self) {
        if fs::metadata(&self.note).is_ok_and(|note| note.len() == 0) {
            fs::remove_file(&self.note).ok();
        }
    }
}

impl Unfinished {
    /// `file` stands for the run: its trades, or a pipe's acknowledgements. Without one there is no note.
    pub fn new(publisher_file: &Path, file: Option<&Path>) -> Self {
        Self {
            note: file.map(|file| publisher_file.with_extension(format!("unfinished-{}", path_hash(file)))),
        }
    }

    /// Call before [`Self::read`].
    pub fn await_turn(&self, patience: Duration) -> Result<Option<Turn>> {
        let Some(note) = &self.note else { return Ok(None) };
        let (began, mut has_told) = (Instant::now(), false);
        loop {
            match SoleFile::open(note) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
                opened => return Ok(opened.ok().map(|_lock| Turn { _lock, note: note.clone() })),
            }
            if began.elapsed() >= patience {
                bail!(
                    "this run published nothing (run it again as it is): another run of this file has yet to begin"
                );
            } else if !std::mem::replace(&mut has_told, true) {
                errln!("waiting for another run of this file to begin");
            }
        }
    }

    pub fn read(&self) -> Option<Note> {
        let text = fs::read_to_string(self.note.as_ref()?).ok().filter(|text| !text.is_empty())?;
        let unstarted = text.strip_suffix(UNSTARTED);
        Some(Note { stream: unstarted.unwrap_or(&text).into(), is_unstarted: unstarted.is_some() })
    }

    pub fn record(&self, stream: &str, is_unstarted: bool) {
        let text = [stream, if is_unstarted { UNSTARTED } else { "" }].concat();
        self.note.iter().for_each(|note| drop(fs::write(note, &text)));
    }

    pub fn forget(&self) {
        self.note.iter().for_each(|note| drop(fs::remove_file(note)));
    }
}
