//! Standard output that a reader may close, as `head` does.

use std::io::{self, IsTerminal, Write};

/// `println!` that returns an error where that would panic.
macro_rules! outln {
    ($($arg:tt)*) => {
        std::io::Write::write_all(&mut $crate::output::Stdout, (format!($($arg)*) + "\n").as_bytes())
    };
}

/// `eprintln!` that carries on when nobody is listening.
macro_rules! errln {
    ($($arg:tt)*) => {
        drop(std::io::Write::write_all(&mut std::io::stderr(), (format!($($arg)*) + "\n").as_bytes()))
    };
}

/// Standard output, flushed at each line end. Its errors tell a closed pipe from a broken socket, so that
/// only the first ends the command quietly.
pub struct Stdout;

#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
struct Closed;

fn mark(error: io::Error) -> io::Error {
    match error.kind() {
        kind @ io::ErrorKind::BrokenPipe => io::Error::new(kind, Closed),
        _ => error,
    }
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        io::stdout().write(bytes).map_err(mark)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush().map_err(mark)
    }
}

/// Whether standard output is a terminal that can be redrawn.
pub fn is_terminal() -> bool {
    io::stdout().is_terminal() && std::env::var_os("TERM").is_none_or(|term| term != "dumb")
}

/// Whether `error` came from writing to [`Stdout`] after its reader had left.
pub fn was_closed(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref()).any(|e| e.is::<Closed>())
}
