//! Length-prefixed messages over an authenticated socket.

use std::io;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadHalf, WriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

pub use crate::congestion::Connection;
use crate::tls::Identity;

/// The largest message that a link takes until [`Incoming::allow`] says otherwise: a full batch, with room.
const DEFAULT_MESSAGE_BYTES: usize = 1 << 20;

/// Any byte stream that can carry a link.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// Opens a [`Connection`] to `host:port`.
pub async fn connect_tcp(address: &str) -> io::Result<Box<dyn Socket>> {
    let socket = tickproof_dial::connect(address).await?;
    // Whoever hangs up has given up on what is unsent, which would only hold up its next connection.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    Ok(Box::new(Connection::new(socket)))
}

/// Both directions of a connection, which can be driven separately.
pub struct Link {
    /// The sending half.
    pub outgoing: Outgoing,
    /// The receiving half.
    pub incoming: Incoming,
}

impl Link {
    pub(crate) fn new(socket: Box<dyn Socket>, peer: CertificateDer<'static>) -> Self {
        let codec = |limit| LengthDelimitedCodec::builder().max_frame_length(limit).new_codec();
        let (read, write) = tokio::io::split(socket);
        Self {
            outgoing: Outgoing(FramedWrite::new(write, codec(u32::MAX as usize))),
            incoming: Incoming(FramedRead::new(read, codec(DEFAULT_MESSAGE_BYTES)), peer),
        }
    }
}

/// The sending half of a [`Link`].
pub struct Outgoing(FramedWrite<WriteHalf<Box<dyn Socket>>, LengthDelimitedCodec>);

impl Outgoing {
    /// Writes and flushes one message.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.0.send(bytes::Bytes::from(bytes)).await
    }
}

/// The receiving half of a [`Link`].
pub struct Incoming(FramedRead<ReadHalf<Box<dyn Socket>>, LengthDelimitedCodec>, CertificateDer<'static>);

impl Incoming {
    /// Whether the other end's certificate was issued to `identity`.
    pub fn is_from(&self, identity: Identity) -> bool {
        identity.holds(&self.1)
    }

    /// Sets the largest message that the peer may send.
    pub fn allow(&mut self, message_bytes: usize) {
        self.0.decoder_mut().set_max_frame_length(message_bytes);
    }

    /// Reads one message; a closed connection is an error. Cancelling loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let closed = || io::Error::new(io::ErrorKind::UnexpectedEof, "the connection closed");
        let frame = self.0.next().await.ok_or_else(closed)??;
        postcard::from_bytes(&frame).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
