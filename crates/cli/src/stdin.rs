//! Standard input that waits for more, even if the program that opened it made it non-blocking.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, poll};

pub struct Stdin;

impl Stdin {
    /// What to call the input at `path`, where `-` is this one.
    pub fn name_or(path: &Path) -> String {
        if path == Path::new("-") { "standard input".into() } else { path.display().to_string() }
    }

    pub fn file() -> io::Result<File> {
        io::stdin().as_fd().try_clone_to_owned().map(File::from)
    }
}

impl Read for Stdin {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match io::stdin().read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    rustix::io::retry_on_intr(|| {
                        poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None)
                    })?;
                }
                outcome => return outcome,
            }
        }
    }
}
