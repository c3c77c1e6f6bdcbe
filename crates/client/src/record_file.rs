//! A recording, written to a file as its results are taken.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

use tickproof_core::Feed;
use tickproof_core::recording;
use tickproof_disk::Lock;
use tickproof_session::recording::whole_frames;

/// Where the bytes of [`Client::take_recording`](crate::Client::take_recording) go. While it is open, no other
/// can be opened on the same file.
#[derive(Debug)]
pub struct RecordFile {
    file: File,
    /// A pipe or a device has none.
    lock: Option<Lock>,
}

impl RecordFile {
    /// Overwrites nothing but a recording that is only a header. A client that `resumes` from a cursor carries
    /// on its own recording.
    pub fn open(path: &Path, feed: &Feed, resumes: bool) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        if !file.metadata()?.is_file() {
            return Ok(Self { file, lock: None });
        }
        // On Windows only the handle that holds a lock may read or write.
        let lock = Lock::file(File::options().read(true).write(true).open(path)?)?;
        let mut reader = BufReader::with_capacity(1 << 20, lock.held());
        let start = reader.fill_buf()?;
        let kept = match start.strip_prefix(&recording::header(feed)[..]) {
            Some([]) => 0,
            Some(_) if resumes => whole_length(reader)?,
            None if start.is_empty() => 0,
            _ => {
                let advice = "it exists; name another file, or remove it";
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, advice));
            }
        };
        lock.held().set_len(kept)?;
        lock.held().seek(SeekFrom::End(0))?;
        Ok(Self { file: lock.held().try_clone()?, lock: Some(lock) })
    }

    /// Call before acting on a result, so that no result lacks its proof.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    /// Makes what was appended survive a loss of power.
    pub fn sync(&self) -> io::Result<()> {
        self.lock.as_ref().map_or(Ok(()), |lock| lock.held().sync_data())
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
