//! Frames on TCP connections, each under a deadline.

use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::Digest;
use tickproof_protocol::Address;
pub use tickproof_protocol::endpoint;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};

use super::credentials::Credentials;
use super::messages::{Hello, MAX_REQUEST_BYTES, Refusal, Reply, Request};

/// How a feed connection starts, in every version.
pub const PREFIX: [u8; 3] = *b"TPF";
/// A follower's first bytes: [`PREFIX`] and the protocol's version.
pub const PREAMBLE: [u8; 4] = *b"TPF2";
/// The same before a hello with extensions. A node of 0.5.0 then says [`Refusal::Version`], where it would have hung up.
pub const EXTENDED_PREAMBLE: [u8; 4] = *b"TPF3";
/// A connection that moves nothing for this long is dead.
pub const SILENCE: Duration = Duration::from_secs(3);
/// An empty frame, which says that a reply is still being made. That takes seconds for a checkpoint of millions of symbols.
const WORKING: [u8; 4] = [0; 4];
/// How often one is sent, once a call has waited for [`SILENCE`].
const WORKING_EVERY: Duration = Duration::from_secs(1);
/// The most before any reply.
const MAX_WORKING: u64 = 300;
/// Long enough for one lost SYN.
pub(crate) const CONNECT_TIME: Duration = Duration::from_millis(1500);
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

impl CallError {
    /// Whether the node closed the connection, as an earlier release does at a request that it does not know.
    pub fn is_hang_up(&self) -> bool {
        matches!(self, Self::Io(error) if matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset))
    }
}

/// Opens a link or a connection for calls, says hello as `node` of `feed`, and shows any credentials.
pub async fn connect(
    address: &str,
    (feed, node): (Digest, u64),
    link: bool,
    credentials: Option<&Credentials>,
) -> Result<TcpStream, CallError> {
    connect_with(address, Hello::new(feed, node, link), credentials).await
}

/// The same with any `hello`.
pub async fn connect_with(
    address: &str,
    hello: Hello,
    credentials: Option<&Credentials>,
) -> Result<TcpStream, CallError> {
    let server = address.parse::<Address>().map_err(invalid)?.endpoint();
    let connecting = timeout(CONNECT_TIME, tickproof_dial::connect(&server));
    let mut socket = connecting.await.map_err(io::Error::from)??;
    tickproof_dial::suit_far_line(&socket);
    let reached = socket.peer_addr()?.to_string();
    greet(&mut socket, hello, credentials, [endpoint(address).into(), reached]).await.map(|()| socket)
}

/// Says hello to a `server`, as it was dialled and reached, and shows any credentials.
pub(super) async fn greet(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    hello: Hello,
    credentials: Option<&Credentials>,
    server: [String; 2],
) -> Result<(), CallError> {
    write_frame(socket, &opening(Hello { certified: credentials.is_some(), ..hello })).await?;
    if let Some(credentials) = credentials {
        let Reply::Challenge(challenge) = read_reply(socket, MAX_REQUEST_BYTES).await? else {
            return Err(invalid("no challenge").into());
        };
        write_frame(socket, &Request::Answer(Box::new(credentials.answer(&challenge, server))).frame())
            .await?;
    }
    Ok(())
}

/// A connection's first bytes.
fn opening(hello: Hello) -> Vec<u8> {
    let preamble = if hello.extensions == Default::default() { PREAMBLE } else { EXTENDED_PREAMBLE };
    [&preamble[..], &Request::Hello(hello).frame()].concat()
}

/// The next frame, its length included, unless that is over `limit`. Not cancel-safe.
pub async fn read_frame(socket: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Bytes> {
    read_frame_within(SILENCE, socket, limit).await
}

/// The same, if it starts within `patience`.
pub(crate) async fn read_frame_within(
    patience: Duration,
    socket: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<Bytes> {
    let mut prefix = [0; 4];
    timeout(patience, socket.read_exact(&mut prefix)).await??;
    let length = u32::from_le_bytes(prefix) as usize;
    if length > limit {
        return Err(invalid("frame too long"));
    }
    let mut frame = Vec::with_capacity(4 + length.min(MAX_RESERVED_BYTES));
    frame.extend_from_slice(&prefix);
    let started = Instant::now();
    let mut rest = socket.take(length as u64);
    while frame.len() < 4 + length {
        let left = time_for(frame.len()).saturating_sub(started.elapsed()).min(SILENCE);
        if timeout(left, rest.read_buf(&mut frame)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame.into())
}

/// Keeps a caller that has waited `since` then from giving up while `work` makes its reply.
pub(crate) async fn while_working<T>(
    socket: &mut (impl AsyncWrite + Unpin),
    since: Instant,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let (mut work, mut due) = (pin!(work), (since + SILENCE).max(Instant::now()));
    loop {
        if let Ok(done) = timeout_at(due, &mut work).await {
            return Ok(done);
        }
        write_frame(socket, &WORKING).await?;
        due += WORKING_EVERY;
    }
}

/// The next frame that is not [`WORKING`]. Only a file or a checkpoint is slow to make, so nothing shorter is waited for.
async fn read_past_working(socket: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Bytes> {
    let (most, patience) =
        if limit > super::MAX_EPOCH_BYTES { (MAX_WORKING, SILENCE + WORKING_EVERY) } else { (0, SILENCE) };
    for _ in 0..=most {
        let frame = read_frame_within(patience, socket, limit).await?;
        if *frame != WORKING {
            return Ok(frame);
        }
    }
    Err(invalid("its answer takes too long"))
}

/// The next reply, unless it is a refusal. Not cancel-safe.
pub async fn read_reply(socket: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<Reply, CallError> {
    let frame = read_past_working(socket, limit).await.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => {
            io::Error::new(error.kind(), "it hung up without an answer: it has stopped, or must be upgraded")
        }
        _ => error,
    })?;
    match Reply::decode(&frame).map_err(invalid)? {
        Reply::Refused(refusal) => Err(refusal.into()),
        reply => Ok(reply),
    }
}

/// Writes a whole frame.
pub async fn write_frame(socket: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    timeout(time_for(frame.len()), async { socket.write_all(frame).await.and(socket.flush().await) }).await?
}

/// The error for a peer that breaks the protocol.
pub fn invalid(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

fn time_for(bytes: usize) -> Duration {
    SILENCE + Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_S)
}
