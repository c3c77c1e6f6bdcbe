//! The file of `--record`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tickproof_core::Feed;
use tickproof_core::recording::{self, whole_frames};

use crate::exit::BadInput;

pub struct RecordFile {
    path: PathBuf,
    file: File,
}

impl RecordFile {
    /// Overwrites nothing but a recording that is only a header. A watch that `resumes` from a cursor carries
    /// on its own recording.
    pub fn open(path: &Path, feed: &Feed, resumes: bool) -> Result<Self> {
        let refuse =
            |why: &dyn ToString| BadInput(format!("--record {}: {}", path.display(), why.to_string()));
        let file = File::options().create(true).append(true).open(path).map_err(|error| refuse(&error))?;
        if file.metadata()?.len() > 0 {
            let mut reader = BufReader::with_capacity(1 << 20, File::open(path)?);
            let kept = match reader.fill_buf()?.strip_prefix(&recording::header(feed)[..]) {
                Some([]) => 0,
                Some(_) if resumes => whole_length(reader).map_err(|error| refuse(&error))?,
                _ => bail!(refuse(&"it exists; name another file, or remove it")),
            };
            file.set_len(kept)?;
        }
        Ok(Self { path: path.into(), file })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn sync(&self) -> Result<()> {
        if self.file.metadata()?.is_file() {
            self.file.sync_data().with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        Ok(())
    }
}

/// The length without a last frame that a crash has torn.
fn whole_length(mut reader: impl Read) -> io::Result<u64> {
    let (mut length, mut rest) = (0, Vec::new());
    while reader.by_ref().take(1 << 20).read_to_end(&mut rest)? > 0 {
        length += rest.drain(..whole_frames(&rest).map_err(io::Error::other)?).len() as u64;
    }
    Ok(length)
}
