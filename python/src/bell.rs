//! A waker that makes a socket readable.
//!
//! Python waits on that with `poll` or with its event loop. So Rust never blocks, and Ctrl-C, timeouts and
//! cancellation are Python's own.

use std::io;
#[cfg(windows)]
use std::net::UdpSocket as Socket;
#[cfg(unix)]
use std::os::unix::net::UnixDatagram as Socket;
use std::sync::Arc;
use std::task::Wake;

pub struct Bell {
    reader: Socket,
    writer: Socket,
}

impl Bell {
    pub fn new() -> io::Result<Arc<Self>> {
        let (reader, writer) = pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Arc::new(Self { reader, writer }))
    }

    #[cfg(unix)]
    pub fn descriptor(&self) -> i64 {
        std::os::fd::AsRawFd::as_raw_fd(&self.reader).into()
    }

    #[cfg(windows)]
    pub fn descriptor(&self) -> i64 {
        std::os::windows::io::AsRawSocket::as_raw_socket(&self.reader).cast_signed()
    }

    /// Returns whether it had rung.
    pub fn silence(&self) -> bool {
        std::iter::from_fn(|| self.reader.recv(&mut [0]).ok()).count() > 0
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // If the socket is full, it is readable already.
        let _ = self.writer.send(&[0]);
    }
}

#[cfg(unix)]
fn pair() -> io::Result<(Socket, Socket)> {
    Socket::pair()
}

#[cfg(windows)]
fn pair() -> io::Result<(Socket, Socket)> {
    let (reader, writer) = (Socket::bind("127.0.0.1:0")?, Socket::bind("127.0.0.1:0")?);
    reader.connect(writer.local_addr()?)?;
    writer.connect(reader.local_addr()?)?;
    Ok((reader, writer))
}
