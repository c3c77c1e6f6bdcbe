//! A pipe or a socket that a supervisor may keep from one run to the next.
//!
//! A run that is killed can leave a line torn there, and whatever is printed next is then lost with that line. So a run
//! that may follow such a one first prints a `started` event, which no reader needs.

use std::io;

use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;

use super::Args;

/// Well under what a pipe takes whole or not at all, since a result's length varies a little from run to run.
const SURELY_WHOLE_BYTES: usize = 2048;

/// Tells, from the first text that a run prints, whether a `started` event must come before it.
pub enum Opening {
    Never,
    /// The last run, of which the reader has stored nothing, began with the same result.
    IfLong,
    Always,
}

impl Opening {
    pub fn choose(args: &Args) -> Self {
        let kind = fstat(io::stdout()).map(|stat| FileType::from_raw_mode(stat.st_mode));
        let may_follow_a_run = args.from.is_some() || !args.after.is_empty();
        // A socket may tear a write of any length, and does not show what its reader has left.
        let is_empty_pipe = kind == Ok(FileType::Fifo) && ioctl_fionread(io::stdout()) == Ok(0);
        if !may_follow_a_run || !matches!(kind, Ok(FileType::Fifo | FileType::Socket)) {
            Self::Never
        } else if args.after.is_empty() && args.queries.len() == 1 && is_empty_pipe {
            Self::IfLong
        } else {
            Self::Always
        }
    }

    pub fn is_due_before(&self, text: &[u8]) -> bool {
        match self {
            Self::Never => false,
            Self::IfLong => text.len() > SURELY_WHOLE_BYTES,
            Self::Always => true,
        }
    }
}
