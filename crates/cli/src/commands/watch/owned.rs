//! The file of `--output`, which takes the place of standard output and is opened again at each SIGHUP.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tickproof_disk::{Disk, Lock, RealDisk};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::exit::BadInput;

pub struct OwnedOutput {
    path: PathBuf,
    /// A cursor takes the lock itself.
    has_cursor: bool,
    lock: Option<Lock>,
    hang_up: Signal,
}

impl OwnedOutput {
    pub fn open(path: &Path, has_cursor: bool) -> Result<Self> {
        let hang_up = signal(SignalKind::hangup())?;
        let mut output = Self { path: path.into(), has_cursor, lock: None, hang_up };
        output.redirect().map_err(|error| BadInput(format!("--output {}: {error}", path.display())))?;
        Ok(output)
    }

    /// Completes at a SIGHUP. Cancelling this loses none.
    pub async fn hung_up(output: &mut Option<Self>) -> Option<()> {
        output.as_mut()?.hang_up.recv().await
    }

    pub fn reopen(&mut self) -> Result<()> {
        self.redirect().with_context(|| format!("cannot open {} again", self.path.display()))
    }

    /// Keeps a line that a crash or a full disk has torn from spoiling the next result. A cursor sees to that itself.
    pub fn end_torn_line(&self) -> io::Result<()> {
        let Some(mut file) = self.lock.as_ref().map(Lock::held) else { return Ok(()) };
        let mut last = *b"\n";
        file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
        if last == *b"\n" { Ok(()) } else { file.write_all(b"\n") }
    }

    fn redirect(&mut self) -> io::Result<()> {
        if fs::metadata(&self.path).is_ok_and(|found| !found.is_file()) {
            return Err(io::Error::other("it is not a regular file"));
        }
        let file = File::options().read(true).append(true).create(true).open(&self.path)?;
        // A new file's name must outlast a power cut, as its results will.
        RealDisk.sync_folder(fs::canonicalize(&self.path)?.parent().expect("a file is in a folder"))?;
        self.lock = None;
        self.lock = (!self.has_cursor).then(|| Lock::file(file.try_clone()?)).transpose()?;
        Ok(rustix::stdio::dup2_stdout(file)?)
    }
}
