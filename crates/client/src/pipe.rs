//! A connection, whatever it is wrapped in.

use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) trait Pipe: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Pipe for T {}
