//! A waker that makes a file descriptor readable.
//!
//! Python waits on that with `poll` or with its event loop. So Rust never blocks, and Ctrl-C, timeouts and
//! cancellation are Python's own.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::Wake;

pub struct Bell {
    reader: UnixStream,
    writer: UnixStream,
}

impl Bell {
    pub fn new() -> io::Result<Arc<Self>> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Arc::new(Self { reader, writer }))
    }

    pub fn descriptor(&self) -> RawFd {
        self.reader.as_raw_fd()
    }

    /// Call before polling, so that any later wake-up leaves the descriptor readable.
    pub fn silence(&self) {
        while matches!((&self.reader).read(&mut [0; 64]), Ok(64)) {}
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // If the socket is full, it is readable already.
        let _ = (&self.writer).write(&[0]);
    }
}
