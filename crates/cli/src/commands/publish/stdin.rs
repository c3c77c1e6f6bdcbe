//! Standard input that waits for more, even if the program that opened it made it non-blocking.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};

pub struct Stdin;

impl Stdin {
    pub fn metadata() -> io::Result<Metadata> {
        File::from(io::stdin().as_fd().try_clone_to_owned()?).metadata()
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
