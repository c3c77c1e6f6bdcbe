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
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use serde::{Deserialize, Serialize};
use tickproof_client::{CursorFile, Place};

use super::printed::Printing;
use super::tail::checksum;
use crate::output;

/// Nothing announces that a pipe has become empty. A reader that was waiting needs less than this.
const SPIN: Duration = Duration::from_micros(200);
pub const LONGEST_PAUSE: Duration = Duration::from_millis(10);

/// A reader that leaves a result unread for this long may be waiting for the run's end.
const PATIENCE: Duration = Duration::from_secs(5);
/// What Linux lets a user's pipe hold. No more events are taken once as much waits.
const LARGEST_PIPE_BYTES: usize = 1 << 20;
/// Room for the short events that may be unread before a result. Any pipe has as much again.
const SPARE_BYTES: usize = 32 << 10;

/// A query's number, and a place of that query.
pub type Step = (usize, Place);

#[derive(Default, Serialize, Deserialize)]
pub struct Pipe {
    is_socket: bool,
    /// Tells it from other pipes.
    identity: u64,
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
        let stat = fstat(io::stdout()).ok()?;
        let identity = checksum(format!("{} {}", stat.st_dev, stat.st_ino).as_bytes());
        let is_pipe = is_socket || FileType::from_raw_mode(stat.st_mode).is_fifo();
        is_pipe.then(|| Self { is_socket, identity, ..Self::default() })
    }

    /// Ends any line that the last run left open in this very pipe, so that no reader takes it for a whole one.
    pub fn end_torn_line(&self, place: &CursorFile) -> io::Result<()> {
        let is_torn = place.cursor().printing.is_some_and(|it| Printing::from(it).checksum == self.identity);
        if is_torn { outln!("#torn") } else { Ok(()) }
    }

    /// Writes an event as soon as every result before it has been read.
    pub fn push(&mut self, text: Vec<u8>, after: Option<Step>, place: &mut CursorFile) -> io::Result<()> {
        self.waiting_bytes += text.len();
        self.waiting.push_back((text, after));
        self.refill(place)
    }

    /// Writes waiting events until a result is unread.
    pub fn refill(&mut self, place: &mut CursorFile) -> io::Result<()> {
        while self.unread.is_none()
            && let Some((text, after)) = self.waiting.pop_front()
        {
            self.waiting_bytes -= text.len();
            self.write(&text, place)?;
            (self.unread, self.written_at) = (after, Some(Instant::now()));
        }
        Ok(())
    }

    /// A write that has to wait for room can be cut short. So the pipe is widened, or else the cursor notes the risk.
    fn write(&self, text: &[u8], place: &mut CursorFile) -> io::Result<()> {
        let needed = text.len() + SPARE_BYTES;
        let is_wide = || fcntl_getpipe_size(io::stdout()).is_ok_and(|size| size >= needed);
        let widens = || needed <= LARGEST_PIPE_BYTES && fcntl_setpipe_size(io::stdout(), needed).is_ok();
        if text.len() <= SPARE_BYTES || is_wide() || widens() {
            return output::print(text);
        }
        place.note_printing(Printing { checksum: self.identity, ..Printing::default() }.into())?;
        output::print(text)?;
        place.note_printing(Printing::default().into())
    }

    /// From when the run is to go on although the reader has not.
    pub fn patient_until(&self) -> Option<Instant> {
        self.written_at.filter(|_| self.waiting_bytes < LARGEST_PIPE_BYTES).map(|at| at + PATIENCE)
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
