//! Standard output that a reader may close, as `head` does.

use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, SeekFrom, fstat, seek};
use rustix::io::retry_on_intr;

/// `println!` that returns an error where that would panic.
macro_rules! outln {
    ($($arg:tt)*) => {
        std::io::Write::write_all(&mut $crate::output::Stdout, (format!($($arg)*) + "\n").as_bytes())
    };
}

/// `eprintln!` that carries on when nobody is listening, and hides the secrets in URLs.
macro_rules! errln {
    ($($arg:tt)*) => {
        $crate::output::note_exactly(&tickproof_core::secret::hide_urls(&format!($($arg)*)))
    };
}

/// Has output and errors follow whatever their files hold. systemd's `StandardOutput=file:` opens a file at its start
/// without emptying it, so even a refusal would overwrite the last run's results.
pub fn overwrite_nothing() {
    for stream in [io::stdout().as_fd(), io::stderr().as_fd()] {
        if fstat(stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_file()) {
            seek(stream, SeekFrom::End(0)).ok();
        }
    }
}

/// Writes a line to standard error, with nothing hidden.
pub fn note_exactly(line: &str) {
    drop(io::stderr().write_all([line, "\n"].concat().as_bytes()));
}

/// Standard output, flushed at each line end. Its errors tell a closed pipe from a broken socket, so that
/// only the first ends the command quietly.
pub struct Stdout;

#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
struct Closed;

fn mark(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => {
            io::Error::new(io::ErrorKind::BrokenPipe, Closed)
        }
        _ => error,
    }
}

/// Waits for room in a pipe that the parent has made non-blocking, as Node does.
fn patiently<T>(mut write: impl FnMut(&mut io::Stdout) -> io::Result<T>) -> io::Result<T> {
    let mut stdout = io::stdout();
    loop {
        match write(&mut stdout) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                retry_on_intr(|| poll(&mut [PollFd::new(&stdout, PollFlags::OUT)], None))?;
            }
            outcome => return outcome.map_err(mark),
        }
    }
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        patiently(|stdout| stdout.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        patiently(io::Stdout::flush)
    }
}

/// Writes all of `text` to [`Stdout`] now.
pub fn print(text: &[u8]) -> io::Result<()> {
    Stdout.write_all(text).and_then(|()| Stdout.flush())
}

/// Whether standard output is a terminal that can be redrawn.
pub fn is_terminal() -> bool {
    io::stdout().is_terminal() && std::env::var_os("TERM").is_none_or(|term| term != "dumb")
}

/// Whether `error` came from writing to [`Stdout`] after its reader had left.
pub fn was_closed(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref()).any(|e| e.is::<Closed>())
}
