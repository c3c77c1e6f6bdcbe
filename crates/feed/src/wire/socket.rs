//! Frames on sockets, each under a deadline.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{Hello, PREAMBLE, Request};

/// A connection that starts no frame for this long is dead.
pub const SILENCE: Duration = Duration::from_secs(3);
/// Long enough for one lost SYN.
const CONNECT_TIME: Duration = Duration::from_millis(1500);
/// A frame must move this fast, after a grace of [`SILENCE`], so that trickling holds nothing for long.
const MIN_BYTES_PER_S: f64 = 1e6;
/// Memory set aside on a length alone. A longer frame's buffer grows as its bytes arrive.
const MAX_RESERVED_BYTES: usize = 4 << 20;

/// The `host:port` of a listed address. A relay that offers subscribers TLS serves the feed, which is public
/// and signed, in the clear on the same port.
pub fn endpoint(address: &str) -> &str {
    address.strip_prefix("tls://").unwrap_or(address)
}

/// Opens a connection and says hello.
pub async fn connect(address: &str, hello: Hello) -> io::Result<TcpStream> {
    let mut socket = timeout(CONNECT_TIME, tickproof_dial::connect(endpoint(address))).await??;
    hasten(&socket)?;
    write_frame(&mut socket, &[&PREAMBLE[..], &Request::Hello(hello).frame()].concat()).await?;
    Ok(socket)
}

/// Has a socket send at once, and send a lost packet again after about 25 ms rather than 200.
pub(crate) fn hasten(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no safe library sets TCP_RTO_MIN_US")]
    {
        const TCP_RTO_MIN_US: libc::c_int = 45;
        let (fd, micros): (_, libc::c_int) = (std::os::fd::AsRawFd::as_raw_fd(socket), 25_000);
        let (value, length) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
        // SAFETY: the kernel reads `length` bytes of `value`. One older than 6.15 refuses, and keeps its default.
        unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length) };
    }
    socket.set_nodelay(true)
}

/// The next frame, its length included, unless that is over `limit`. Not cancel-safe.
pub async fn read_frame(socket: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Bytes> {
    let mut prefix = [0; 4];
    timeout(SILENCE, socket.read_exact(&mut prefix)).await??;
    let length = u32::from_le_bytes(prefix) as usize;
    if length > limit {
        return Err(invalid("frame too long"));
    }
    let mut frame = Vec::with_capacity(4 + length.min(MAX_RESERVED_BYTES));
    frame.extend_from_slice(&prefix);
    let started = tokio::time::Instant::now();
    let mut rest = socket.take(length as u64);
    while frame.len() < 4 + length {
        let left = time_for(frame.len()).saturating_sub(started.elapsed()).min(SILENCE);
        if timeout(left, rest.read_buf(&mut frame)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame.into())
}

/// Writes a whole frame.
pub async fn write_frame(socket: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    timeout(time_for(frame.len()), socket.write_all(frame)).await?
}

/// The error for a peer that breaks the protocol.
pub fn invalid(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

fn time_for(bytes: usize) -> Duration {
    SILENCE + Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_S)
}
