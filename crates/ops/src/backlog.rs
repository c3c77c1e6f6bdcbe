//! How long what is written to a pipe or a socket waits for its reader.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::effort::Effort;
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
    last_write_bytes: u64,
    /// How many bytes had been written at the ends of the last two reads, and when each was seen.
    reads: [(u64, Instant); 2],
    /// The unread writes, each with how many bytes had been written at its end, and when it began.
    writes: VecDeque<(u64, Instant)>,
    /// How long the first of them had waited at the last look.
    waiting: Duration,
    /// The same, just before the reader last read.
    waited: Duration,
    /// When a write was last seen unread.
    unread_at: Instant,
    effort: Effort,
}

impl Backlog {
    /// There is one only for a pipe or a socket.
    pub fn new(line: impl AsFd) -> Option<Self> {
        Some(Self {
            gauge: Gauge::of(line.as_fd())?,
            written_bytes: 0,
            last_write_bytes: 0,
            reads: [(0, Instant::now()); 2],
            writes: VecDeque::new(),
            waiting: Duration::ZERO,
            waited: Duration::ZERO,
            unread_at: Instant::now(),
            effort: Effort::default(),
        })
    }

    /// Call for each result of so many bytes that has been judged fresh, before [`Self::note_write`].
    pub fn note_fresh(&mut self, bytes: usize) {
        if bytes > 0 && self.gauge.is_exact() {
            self.effort.note_fresh(self.written_bytes, bytes as u64);
        }
    }

    /// Call just before writing so many bytes.
    pub fn note_write(&mut self, bytes: usize) {
        if bytes == 0 {
            return;
        }
        (self.written_bytes, self.last_write_bytes) = (self.written_bytes + bytes as u64, bytes as u64);
        match self.writes.back_mut() {
            Some((end, began)) if began.elapsed() < BURST => *end = self.written_bytes,
            _ => self.writes.push_back((self.written_bytes, Instant::now())),
        }
    }

    /// Notes what has been read. Call it now and then, since what another program writes later would pass for unread.
    pub fn look(&mut self, line: impl AsFd) {
        let now = Instant::now();
        if self.writes.front().is_some_and(|(_, began)| now - *began >= BURST) {
            // A line that has failed says so at the next write.
            let unread_bytes = self.gauge.unread_bytes(line.as_fd()).unwrap_or(0);
            self.effort.look(self.written_bytes.saturating_sub(unread_bytes), self.written_bytes, now);
            let read = self.writes.partition_point(|(end, _)| end + unread_bytes <= self.written_bytes);
            if let Some((end, _)) = self.writes.drain(..read).next_back() {
                (self.waited, self.reads) = (self.waiting, [self.reads[1], (end, now)]);
            }
            self.waiting = self.writes.front().map_or(Duration::ZERO, |(_, began)| now - *began);
            self.unread_at = if self.writes.is_empty() { self.unread_at } else { now };
        }
        // The reader has had as long again to deal with what it took.
        if self.writes.is_empty() && now - self.unread_at >= self.waited {
            self.waited = Duration::ZERO;
        }
    }

    /// How long one more write would wait behind the unread ones, if the reader kept to the pace of its last read.
    fn queue_time(&self) -> Duration {
        let [(before, before_at), (read, read_at)] = self.reads;
        // On a far path each write waits for a round trip, but many are on their way at once.
        let pace = self.waited.min(read_at - before_at + LONGEST_PAUSE);
        let bytes = self.written_bytes - read + self.last_write_bytes;
        let seconds = pace.as_secs_f64() * bytes as f64 / (read - before).max(1) as f64;
        Duration::from_secs_f64(if self.writes.is_empty() { 0.0 } else { seconds.min(1e6) })
    }

    /// How long a write would wait now, going by the last ones. It is zero for a reader that has never been seen late.
    pub fn lag(&self) -> Duration {
        self.waited.max(self.waiting)
    }

    fn keeps_up(&self, is_worth: impl Fn(Duration) -> bool) -> bool {
        self.waiting <= self.waited + GRACE
            && is_worth(self.queue_time().max(self.effort.queue_time()))
            && !(self.waited > GRACE && self.effort.is_untried())
    }

    /// Waits until the reader is as far as it usually is, or no longer `is_worth` waiting for. That is given how long
    /// the write may then wait.
    /// Cancelling this loses nothing.
    pub async fn wait(&mut self, line: impl AsFd, is_worth: impl Fn(Duration) -> bool) {
        let mut pause = SHORTEST_PAUSE;
        loop {
            self.look(&line);
            if !is_worth(self.lag()) || self.keeps_up(&is_worth) && has_room(line.as_fd()) {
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::thread::sleep;

    use super::*;

    #[test]
    fn a_reader_that_was_slow_over_a_fresh_result_is_still_so_after_it_has_skipped_others() {
        let (mut reader, writer) = std::io::pipe().unwrap();
        let mut backlog = Backlog::new(&writer).unwrap();
        let write = |backlog: &mut Backlog, fresh: usize, others: usize| {
            (0..fresh).for_each(|_| backlog.note_fresh(1));
            backlog.note_write(fresh + others);
            (&writer).write_all(&vec![0; fresh + others]).unwrap();
        };
        let mut take = |backlog: &mut Backlog, count, rest| {
            reader.read_exact(&mut vec![0; count]).unwrap();
            sleep(rest);
            backlog.look(&writer);
        };
        write(&mut backlog, 1, 1);
        take(&mut backlog, 1, BURST);
        take(&mut backlog, 0, Duration::from_millis(300));
        take(&mut backlog, 1, BURST);
        write(&mut backlog, 0, 100);
        take(&mut backlog, 100, BURST);
        let is_worth = |lag| lag < Duration::from_secs(1);
        assert!(backlog.keeps_up(is_worth));
        write(&mut backlog, 3, 0);
        assert!(!backlog.keeps_up(is_worth));
    }

    #[test]
    fn a_far_reader_is_not_taken_for_a_slow_one() {
        // Six writes are unread, and the last that was read had waited 600 ms.
        let queue_ms = |ms_between_reads| {
            let ((_reader, writer), now) = (std::io::pipe().unwrap(), Instant::now());
            let mut backlog = Backlog::new(&writer).unwrap();
            (0..8).for_each(|_| backlog.note_write(100));
            backlog.reads = [(100, now), (200, now + Duration::from_millis(ms_between_reads))];
            backlog.waited = Duration::from_millis(600);
            backlog.queue_time().as_millis()
        };
        assert!((600..1200).contains(&queue_ms(100)), "{}", queue_ms(100));
        assert!(queue_ms(600) >= 4000);
    }
}
