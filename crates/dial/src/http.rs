//! Passes through a proxy or a web server, after which the connection is the caller's own.

use std::io;

use hyper::client::conn::http1::Builder;
use hyper::{Request, upgrade};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

/// The most that a server may say before it lets the caller through.
const MAX_ANSWER_BYTES: usize = 16 << 10;

/// Sends a `CONNECT`, or a request with `Upgrade`, and gives the connection back once that is granted. The caller must be
/// the first to speak from then on. It has no deadline of its own.
pub async fn upgrade<T>(connection: T, request: hyper::http::request::Builder) -> io::Result<T>
where
    T: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    let request: Request<String> = request.body(String::new()).map_err(io::Error::other)?;
    let (mut sender, driver) = Builder::new()
        .title_case_headers(true)
        .max_buf_size(MAX_ANSWER_BYTES)
        .handshake(TokioIo::new(connection))
        .await
        .map_err(io::Error::other)?;
    let granted = async {
        let answer = sender.send_request(request).await.map_err(io::Error::other)?;
        let status = answer.status().as_u16();
        upgrade::on(answer).await.map_err(|_| io::Error::other(format!("it answered with status {status}")))
    };
    let (upgraded, ()) =
        tokio::try_join!(biased; granted, async { driver.with_upgrades().await.map_err(io::Error::other) })?;
    Ok(upgraded.downcast::<TokioIo<T>>().expect("it is the connection that was given").io.into_inner())
}
