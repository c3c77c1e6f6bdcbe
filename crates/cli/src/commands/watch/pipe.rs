//! Standard output as a pipe, whose content dies with its reader.
//!
//! So a result counts as delivered only once it has been read. They go one at a time, since a reader's own buffer would
//! take in many that it is yet to deal with.

use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{ioctl_fionread, retry_on_intr};
use tickproof_client::Place;

use crate::output;

/// Nothing announces that a pipe has become empty. A reader that was waiting needs less than this.
const SPIN: Duration = Duration::from_micros(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(10);

/// A reader that has read nothing of a run that ends by itself, for this long, may be waiting for that end.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Pipe {
    /// The query of the result that is in the pipe, and the place after it.
    pub unread: Option<(usize, Place)>,
    /// The query of the result that was read last, and the place before it.
    pub in_hand: Option<(usize, Place)>,
    /// What is left of [`PATIENCE`], while that applies.
    patience: Option<Duration>,
}

impl Pipe {
    /// `None` unless standard output is a pipe.
    pub fn open(ends_by_itself: bool) -> Option<Self> {
        let is_pipe = FileType::from_raw_mode(fstat(io::stdout()).ok()?.st_mode).is_fifo();
        is_pipe.then_some(Self { unread: None, in_hand: None, patience: ends_by_itself.then_some(PATIENCE) })
    }

    /// Completes once all has been read. Fails as a write does, if the reader leaves before that.
    pub async fn drained(&mut self) -> io::Result<()> {
        let (stdout, began, mut has_left) = (io::stdout(), Instant::now(), false);
        while ioctl_fionread(&stdout)? > 0 {
            let waited = began.elapsed();
            if has_left {
                return Err(output::closed());
            } else if self.patience.is_some_and(|patience| waited >= patience) {
                self.patience = Some(Duration::ZERO);
                return Ok(());
            } else if waited < SPIN {
                thread::yield_now();
            } else {
                let pause = Timespec::try_from(LONGEST_PAUSE.min(waited / 4)).map_err(io::Error::other)?;
                // Only the error of a pipe with no reader can be reported.
                let events = || poll(&mut [PollFd::new(&stdout, PollFlags::empty())], Some(&pause));
                has_left = retry_on_intr(events)? > 0;
                tokio::task::yield_now().await;
            }
        }
        self.patience = None;
        Ok(())
    }
}
