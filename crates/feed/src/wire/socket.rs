//! Frames on TCP connections, each under a deadline.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::Digest;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::messages::{Hello, MAX_REQUEST_BYTES, Refusal, Reply, Request};
use crate::credentials::Credentials;

/// How a feed connection starts, in every version.
pub const PREFIX: [u8; 3] = *b"TPF";
/// A follower's first bytes: [`PREFIX`] and the protocol's version.
pub const PREAMBLE: [u8; 4] = *b"TPF2";
/// A connection that moves nothing for this long is dead.
pub const SILENCE: Duration = Duration::from_secs(3);
/// Long enough for one lost SYN.
const CONNECT_TIME: Duration = Duration::from_millis(1500);
/// A frame must move this fast, after a grace of [`SILENCE`], so that trickling holds nothing for ever.
const MIN_BYTES_PER_S: f64 = 1e5;
/// Memory set aside on a length alone. A longer frame's buffer grows as its bytes arrive.
const MAX_RESERVED_BYTES: usize = 4 << 20;

/// Why a connection or a call failed.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The node could not be reached, or broke the protocol.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The node declined the connection.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// The `host:port` of a listed address. A relay that offers subscribers TLS serves the feed, which is public
/// and signed, in the clear on the same port.
pub fn endpoint(address: &str) -> &str {
    address.strip_prefix("tls://").unwrap_or(address)
}

/// Opens a link or a connection for calls, says hello as `node` of `feed`, and shows any credentials.
pub async fn connect(
    address: &str,
    (feed, node): (Digest, u64),
    link: bool,
    credentials: Option<&Credentials>,
) -> Result<TcpStream, CallError> {
    let connecting = timeout(CONNECT_TIME, tickproof_dial::connect(endpoint(address)));
    let mut socket = connecting.await.map_err(io::Error::from)??;
    tune(&socket);
    let hello = Request::Hello(Hello { feed, node, link, certified: credentials.is_some() });
    write_frame(&mut socket, &[&PREAMBLE[..], &hello.frame()].concat()).await?;
    if let Some(credentials) = credentials {
        let Reply::Challenge(challenge) = read_reply(&mut socket, MAX_REQUEST_BYTES).await? else {
            return Err(invalid("no challenge").into());
        };
        let answer =
            credentials.answer(&challenge, [endpoint(address).into(), socket.peer_addr()?.to_string()]);
        write_frame(&mut socket, &Request::Answer(Box::new(answer)).frame()).await?;
    }
    Ok(socket)
}

/// Suits a socket to a long line that loses packets, whatever the system's defaults are. False if it keeps the
/// system's congestion control, which then may take that loss for a full line.
pub(crate) fn tune(socket: &TcpStream) -> bool {
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no safe library sets TCP_RTO_MIN_US")]
    {
        const TCP_RTO_MIN_US: libc::c_int = 45;
        let (fd, micros): (_, libc::c_int) = (std::os::fd::AsRawFd::as_raw_fd(socket), 25_000);
        let (value, length) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
        // SAFETY: the kernel reads `length` bytes of `value`. One older than 6.15 refuses, and keeps its default.
        unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length) };
        let socket = socket2::SockRef::from(socket);
        // What waits in the kernel can no longer be made to yield.
        let _ = socket.set_tcp_notsent_lowat(64 << 10);
        socket.set_tcp_congestion(b"bbr").is_ok()
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// The kernel's estimate of a connection's round trip, where it gives one.
pub(crate) fn round_trip(socket: &TcpStream) -> Duration {
    tickproof_dial::TcpInfo::of(socket).round_trip
}

/// Has BBR measure a path afresh if its pace is under `bytes_per_s`, and says whether it did. A stream with gaps gives
/// BBR few samples, so one poor sample can cut its pace to a fiftieth, from which it takes seconds to rise.
///
/// BBR starts from the shortest round trip of the last five minutes, so a path that has since grown, or has a long
/// queue, is left alone.
pub(crate) fn remeasure(socket: &TcpStream, bytes_per_s: f64) -> bool {
    #[cfg(target_os = "linux")]
    if let (info, socket) = (tickproof_dial::TcpInfo::of(socket), socket2::SockRef::from(socket))
        && (info.bytes_per_s as f64) < bytes_per_s
        && info.round_trip < 2 * info.shortest_trip
        && socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
    {
        return socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_congestion(b"bbr")).is_ok();
    }
    #[cfg(not(target_os = "linux"))]
    let _ = (socket, bytes_per_s);
    false
}

/// Acknowledges whatever it reads at once. The sender of a file would take a delayed acknowledgement for a queue,
/// and the slower it then sent, the longer the delay would be.
pub(crate) struct Acking<'a>(pub &'a mut TcpStream);

impl AsyncRead for Acking<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut *self.0).poll_read(context, buffer);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&*self.0).set_tcp_quickack(true);
        read
    }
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

/// The next reply, unless it is a refusal. Not cancel-safe.
pub async fn read_reply(socket: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<Reply, CallError> {
    let frame = read_frame(socket, limit).await.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => io::Error::new(
            error.kind(),
            "it hung up without an answer: it has stopped, or runs an earlier release",
        ),
        _ => error,
    })?;
    match Reply::decode(&frame).map_err(invalid)? {
        Reply::Refused(refusal) => Err(refusal.into()),
        reply => Ok(reply),
    }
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
