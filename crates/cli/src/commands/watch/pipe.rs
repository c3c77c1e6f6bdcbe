//! Standard output as a pipe, whose content dies with its reader. Node makes its pipes of Unix sockets.
//!
//! So a result counts as delivered only once it has been read. They go one at a time, since a reader's own buffer would
//! take in many that it is yet to deal with. Behind a reader that has paused, the next ones wait here.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::ioctl::{Getter, Opcode, ioctl};
use serde::{Deserialize, Serialize};
use tickproof_client::Place;

use crate::output;

/// Nothing announces that a pipe has become empty. A reader that was waiting needs less than this.
const SPIN: Duration = Duration::from_micros(200);
pub const LONGEST_PAUSE: Duration = Duration::from_millis(10);

/// A reader that leaves a result unread for this long may be waiting for the run's end.
const PATIENCE: Duration = Duration::from_secs(5);
/// No more events are taken once so many bytes wait. The largest pipe holds as much.
const WAITING_BYTES: usize = 1 << 20;

/// A query's number, and a place of that query.
pub type Step = (usize, Place);

#[derive(Default, Serialize, Deserialize)]
pub struct Pipe {
    is_socket: bool,
    /// The events that are yet to enter the pipe, and for each result the place after it.
    waiting: VecDeque<(Vec<u8>, Option<Step>)>,
    waiting_bytes: usize,
    /// The place after the result that is in the pipe.
    pub unread: Option<Step>,
    /// When that result was written, unless another process wrote it.
    #[serde(skip)]
    written_at: Option<Instant>,
    /// The place before the result that was read last.
    pub in_hand: Option<Step>,
}

impl Pipe {
    /// `None` unless standard output is a pipe.
    pub fn open() -> Option<Self> {
        let socket = UnixStream::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
        let is_socket = socket.local_addr().is_ok();
        let is_fifo = FileType::from_raw_mode(fstat(io::stdout()).ok()?.st_mode).is_fifo();
        (is_socket || is_fifo).then(|| Self { is_socket, ..Self::default() })
    }

    /// Writes an event as soon as every result before it has been read.
    pub fn push(&mut self, text: Vec<u8>, after: Option<Step>) -> io::Result<()> {
        self.waiting_bytes += text.len();
        self.waiting.push_back((text, after));
        self.refill()
    }

    /// Writes waiting events until a result is unread.
    pub fn refill(&mut self) -> io::Result<()> {
        while self.unread.is_none()
            && let Some((text, after)) = self.waiting.pop_front()
        {
            self.waiting_bytes -= text.len();
            output::print(&text)?;
            (self.unread, self.written_at) = (after, Some(Instant::now()));
        }
        Ok(())
    }

    /// From when the run is to go on although the reader has not.
    pub fn patient_until(&self) -> Option<Instant> {
        self.written_at.filter(|_| self.waiting_bytes < WAITING_BYTES).map(|at| at + PATIENCE)
    }

    /// Whether all that is in the pipe is read by the `deadline`. Fails as a write does, if the reader leaves before that.
    pub async fn is_drained(&self, deadline: Option<Instant>) -> io::Result<bool> {
        let began = Instant::now();
        loop {
            let waited = began.elapsed();
            let is_late = deadline.is_some_and(|deadline| began + waited >= deadline);
            let pause = if waited < SPIN || is_late { Duration::ZERO } else { LONGEST_PAUSE.min(waited / 4) };
            let has_left = reader_leaves_within(pause)?;
            if self.is_all_read()? {
                return Ok(true);
            } else if has_left {
                return Err(output::closed());
            } else if is_late {
                return Ok(false);
            } else if pause.is_zero() {
                thread::yield_now();
            } else {
                tokio::task::yield_now().await;
            }
        }
    }

    #[allow(unsafe_code, reason = "no safe library asks for a socket's queue")]
    fn is_all_read(&self) -> io::Result<bool> {
        if !self.is_socket {
            return Ok(ioctl_fionread(io::stdout())? == 0);
        }
        // SAFETY: this request writes one integer.
        let queued =
            unsafe { ioctl(io::stdout(), Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
        // A reader that leaves empties the queue too. If it held anything, an error is raised first.
        Ok(queued == 0 && !trouble_within(Duration::ZERO)?.contains(PollFlags::ERR))
    }
}

/// Blocks until the reader has left, or for `time`. Returns whether it has.
pub fn reader_leaves_within(time: Duration) -> io::Result<bool> {
    Ok(!trouble_within(time)?.is_empty())
}

/// Nothing is asked for, so only an error or a hang-up is reported.
fn trouble_within(time: Duration) -> io::Result<PollFlags> {
    let (stdout, time) = (io::stdout(), Timespec::try_from(time).map_err(io::Error::other)?);
    let mut polled = [PollFd::new(&stdout, PollFlags::empty())];
    retry_on_intr(|| poll(&mut polled, Some(&time)))?;
    Ok(polled[0].revents())
}
