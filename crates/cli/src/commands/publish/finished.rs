//! Notices when `--resume` is given a new file with exactly the few rows of one that has been published.
//!
//! Another day may well have the same few trades. So a list beside the publisher's file says which file each such
//! stream was finished with. Publishing goes ahead without it if that folder cannot be written.

use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// More lines than the exchange remembers streams. The list is cut to them once it has twice as many.
const KEPT_LINES: usize = 2048;

pub struct Finished {
    list: PathBuf,
    /// What outlasts a move of this run's file, and not a new export.
    identity: String,
}

impl Finished {
    pub fn new(publisher_file: &Path, trades: &Metadata) -> Self {
        let identity = format!("{}:{}.{}", trades.ino(), trades.mtime(), trades.mtime_nsec());
        Self { list: publisher_file.with_extension("finished"), identity }
    }

    /// Whether the stream was finished, and never with this file.
    pub fn had_other_file(&self, stream: &str) -> bool {
        let text = fs::read_to_string(&self.list).unwrap_or_default();
        let files =
            Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix(stream)?.strip_prefix(' ')));
        !files.is_empty() && !files.contains(&self.identity.as_str())
    }

    pub fn record(&self, stream: &str) {
        let (line, text) =
            (format!("{stream} {}\n", self.identity), fs::read_to_string(&self.list).unwrap_or_default());
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        if lines.len() >= 2 * KEPT_LINES {
            fs::write(&self.list, lines[lines.len() - KEPT_LINES..].concat() + &line).ok();
        } else if !lines.contains(&line.as_str()) {
            let list = File::options().create(true).append(true).open(&self.list);
            list.and_then(|mut list| list.write_all(line.as_bytes())).ok();
        }
    }
}
