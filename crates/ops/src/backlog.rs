//! How long what is written to a pipe or a socket waits for its reader.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::unread::Gauge;

/// A reader counts as stopped once it is this much later than the last time. One epoch's results go out within it.
const GRACE: Duration = Duration::from_millis(50);
/// Writes within this time are noted as one.
const BURST: Duration = Duration::from_millis(5);
/// Nothing tells a writer that its reader has caught up, so it looks again after this long, and later less often.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// What has been written to one *line*, and not read. Every call must be given that same line.
///
/// A verdict on freshness ages in the line. So a writer calls [`Self::wait`] before it judges, and counts [`Self::lag`]
/// towards the result's age.
#[derive(Debug)]
pub struct Backlog {
    gauge: Gauge,
    written_bytes: u64,
    /// The unread writes, each with how many bytes had been written at its end, and when it began.
    writes: VecDeque<(u64, Instant)>,
    /// How long the first of them had waited at the last look.
    waiting: Duration,
    /// The same, just before the reader last read.
    waited: Duration,
}

impl Backlog {
    /// There is one only for a pipe or a socket.
    pub fn new(line: impl AsFd) -> Option<Self> {
        Some(Self {
            gauge: Gauge::of(line.as_fd())?,
            written_bytes: 0,
            writes: VecDeque::new(),
            waiting: Duration::ZERO,
            waited: Duration::ZERO,
        })
    }

    /// Call just before writing so many bytes.
    pub fn note_write(&mut self, bytes: usize) {
        self.written_bytes += bytes as u64;
        match self.writes.back_mut() {
            _ if bytes == 0 => {}
            Some((end, began)) if began.elapsed() < BURST => *end = self.written_bytes,
            _ => self.writes.push_back((self.written_bytes, Instant::now())),
        }
    }

    /// Notes what has been read. Call it now and then, since what another program writes later would pass for unread.
    pub fn look(&mut self, line: impl AsFd) {
        let now = Instant::now();
        if self.writes.front().is_none_or(|(_, began)| now - *began < BURST) {
            return;
        }
        // A line that has failed says so at the next write.
        let read_bytes =
            self.written_bytes.saturating_sub(self.gauge.unread_bytes(line.as_fd()).unwrap_or(0));
        if self.writes.drain(..self.writes.partition_point(|(end, _)| *end <= read_bytes)).len() > 0 {
            self.waited = self.waiting;
        }
        self.waiting = self.writes.front().map_or(Duration::ZERO, |(_, began)| now - *began);
    }

    /// How long a write would wait now, going by the last ones. It is zero for a reader that has never been seen late.
    pub fn lag(&self) -> Duration {
        self.waited.max(self.waiting)
    }

    /// Waits until the reader is as far as it usually is, or no longer `is_worth` waiting for. That is given the lag.
    /// Cancelling this loses nothing.
    pub async fn wait(&mut self, line: impl AsFd, is_worth: impl Fn(Duration) -> bool) {
        let mut pause = SHORTEST_PAUSE;
        loop {
            self.look(&line);
            if !is_worth(self.lag()) || self.waiting <= self.waited + GRACE && has_room(line.as_fd()) {
                return;
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause + pause / 2);
        }
    }
}

/// Whether a write would begin at once, or fail.
fn has_room(line: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(&line, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
}
