//! Standard output as a pipe, whose content dies with its reader. Node makes its pipes of Unix sockets.
//!
//! So a result counts as delivered only once it has been read. They go one at a time, since a reader's own buffer would
//! take in many that it is yet to deal with.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use tickproof_client::{CursorFile, Place};

use super::printed::Printing;
use super::tail::checksum;
use crate::output;

/// Nothing announces that a pipe has become empty. A reader that was waiting needs less than this.
const SPIN: Duration = Duration::from_micros(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(10);

/// A reader that has read nothing of a run that ends by itself, for this long, may be waiting for that end.
const PATIENCE: Duration = Duration::from_secs(5);
/// What Linux lets a user's pipe hold.
const LARGEST_PIPE_BYTES: usize = 1 << 20;
/// Room for the short events that may be unread before a result. Any pipe has as much again.
const SPARE_BYTES: usize = 32 << 10;

/// A query's number, and a place of that query.
pub type Step = (usize, Place);

pub struct Pipe {
    is_socket: bool,
    /// Tells it from other pipes.
    identity: u64,
    /// The places after the results that are in the pipe. There are several only once [`PATIENCE`] has run out.
    pub unread: Vec<Step>,
    /// The places before the results that were read last.
    pub in_hand: Vec<Step>,
    /// Only in a run that ends by itself, and until the reader begins.
    untouched: Option<Untouched>,
}

struct Untouched {
    /// The least that the pipe holds if nothing has been read.
    bytes: usize,
    /// When the first result was written.
    since: Option<Instant>,
}

impl Pipe {
    /// `None` unless standard output is a pipe.
    pub fn open(ends_by_itself: bool) -> Option<Self> {
        let socket = UnixStream::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
        let is_socket = socket.local_addr().is_ok();
        let stat = fstat(io::stdout()).ok()?;
        let identity = checksum(format!("{} {}", stat.st_dev, stat.st_ino).as_bytes());
        let untouched = ends_by_itself.then_some(Untouched { bytes: 0, since: None });
        let is_pipe = is_socket || FileType::from_raw_mode(stat.st_mode).is_fifo();
        is_pipe.then_some(Self { is_socket, identity, unread: Vec::new(), in_hand: Vec::new(), untouched })
    }

    /// Ends any line that the last run left open in this very pipe, so that no reader takes it for a whole one.
    pub fn end_torn_line(&self, place: &CursorFile) -> io::Result<()> {
        let is_torn = place.cursor().printing.is_some_and(|it| Printing::from(it).checksum == self.identity);
        if is_torn { outln!("#torn") } else { Ok(()) }
    }

    /// Writes an event, which for a result comes with the place `after` it.
    pub fn push(&mut self, text: &[u8], after: Option<Step>, place: &mut CursorFile) -> io::Result<()> {
        self.write(text, place)?;
        self.unread.extend(after);
        if let Some(untouched) = &mut self.untouched {
            untouched.bytes += text.len();
            untouched.since = untouched.since.or(after.map(|_| Instant::now()));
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
        let printed = output::print(text);
        // A FIFO's next reader has seen nothing of what the last one left.
        if printed.as_ref().err().is_none_or(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            place.note_printing(Printing::default().into())?;
        }
        printed
    }

    /// Whether all that is in the pipe is read by the `deadline`, or else within any [`PATIENCE`].
    /// Fails as a write does, if the reader leaves before that.
    pub async fn is_drained(&mut self, deadline: Option<Instant>) -> io::Result<bool> {
        let began = Instant::now();
        loop {
            let waited = began.elapsed();
            let is_late = deadline.is_some_and(|deadline| began + waited >= deadline);
            let pause = if waited < SPIN || is_late { Duration::ZERO } else { LONGEST_PAUSE.min(waited / 4) };
            let has_left = reader_leaves_within(pause)?;
            let queued = self.queued_bytes()?;
            self.untouched.take_if(|untouched| queued < mem::replace(&mut untouched.bytes, queued));
            // A socket's reader that leaves empties the queue too. If it held anything, an error is raised first.
            if queued == 0 && !(self.is_socket && trouble_within(Duration::ZERO)?.contains(PollFlags::ERR)) {
                return Ok(true);
            } else if has_left {
                return Err(output::closed());
            } else if is_late || deadline.is_none() && self.awaits_the_end() {
                return Ok(false);
            } else if pause.is_zero() {
                thread::yield_now();
            } else {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Whether the reader is taken for one that reads only once the run has ended.
    pub fn awaits_the_end(&self) -> bool {
        self.untouched.as_ref().and_then(|it| it.since).is_some_and(|since| since.elapsed() >= PATIENCE)
    }

    /// For a socket, that includes the kernel's overhead.
    #[allow(unsafe_code, reason = "no safe library asks for a socket's queue")]
    fn queued_bytes(&self) -> io::Result<usize> {
        if !self.is_socket {
            return Ok(ioctl_fionread(io::stdout())? as usize);
        }
        // SAFETY: this request writes one integer.
        let queued =
            unsafe { ioctl(io::stdout(), Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
        Ok(queued as usize)
    }
}

/// Lets a write that waits for room finish, so that a run which is being stopped can part from its reader.
pub fn unblock() {
    if fcntl_getpipe_size(io::stdout()).is_ok_and(|size| size < LARGEST_PIPE_BYTES) {
        let _ = fcntl_setpipe_size(io::stdout(), LARGEST_PIPE_BYTES);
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
