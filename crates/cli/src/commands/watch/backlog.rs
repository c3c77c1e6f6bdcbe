//! The results that wait in a pipe. A result that is printed behind an old one will be old too when it is read.

use std::collections::VecDeque;
use std::io;

use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;
use tickproof_client::{Client, Epoch};

pub struct Backlog {
    printed_bytes: u64,
    /// The results that were recent when they were printed, each with how many bytes had been printed at its end.
    results: VecDeque<(u64, Epoch)>,
}

impl Backlog {
    /// There is one only if standard output is a pipe.
    pub fn new() -> Option<Self> {
        let kind = fstat(io::stdout()).map(|stat| FileType::from_raw_mode(stat.st_mode));
        (kind == Ok(FileType::Fifo)).then(|| Self { printed_bytes: 0, results: VecDeque::new() })
    }

    /// Call after printing so many bytes, with the epoch of any recent result among them.
    pub fn note_printed(&mut self, bytes: usize, recent: Option<Epoch>) {
        self.printed_bytes += bytes as u64;
        self.results.extend(recent.filter(|_| bytes > 0).map(|epoch| (self.printed_bytes, epoch)));
    }

    /// Call now and then, since what another program writes later would pass for results that are still unread.
    pub fn forget_read(&mut self) -> io::Result<()> {
        let read_bytes = self.printed_bytes.saturating_sub(ioctl_fionread(io::stdout())?);
        self.results.drain(..self.results.partition_point(|(end, _)| *end <= read_bytes));
        Ok(())
    }

    /// Whether the reader's next result has grown old in the pipe.
    pub fn is_old(&mut self, client: &Client) -> io::Result<bool> {
        self.forget_read()?;
        Ok(self.results.front().is_some_and(|(_, epoch)| !client.is_fresh(*epoch)))
    }
}
