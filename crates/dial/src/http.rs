//! Passes through a proxy or a web server, after which the connection is the caller's own.

use std::{fmt, io};

use hyper::body::Bytes;
use hyper::client::conn::http1::Builder;
use hyper::http::request;
use hyper::upgrade::Parts;
use hyper::{HeaderMap, Request, upgrade};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

/// The most that a server may say before it lets the caller through.
const MAX_ANSWER_BYTES: usize = 16 << 10;

/// A connection that a server has let through.
pub struct Upgraded<T> {
    /// The connection that was given.
    pub connection: T,
    /// Those of the server's answer.
    pub headers: HeaderMap,
    /// What has been read beyond that answer. It is empty where the caller is the first to speak.
    pub early: Bytes,
}

/// What the error of [`upgrade`] holds if the server answered with this status instead.
#[derive(Debug)]
pub struct Declined(pub u16);

impl fmt::Display for Declined {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it answered with status {}", self.0)
    }
}

impl std::error::Error for Declined {}

/// Asks the web server at a `host:port` to switch to `protocol`.
pub fn upgrade_request(server: &str, is_tls: bool, path: &str, protocol: &str) -> request::Builder {
    // Browsers leave the default port out, and a server may choose a site by the exact text.
    let host = server.strip_suffix(if is_tls { ":443" } else { ":80" }).unwrap_or(server);
    Request::get(path).header("host", host).header("connection", "Upgrade").header("upgrade", protocol)
}

/// Sends a `CONNECT` or an [`upgrade_request`], and gives the connection back once that is granted. It has no deadline of
/// its own.
pub async fn upgrade<T>(connection: T, request: request::Builder) -> io::Result<Upgraded<T>>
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
        let (status, headers) = (answer.status().as_u16(), answer.headers().clone());
        Ok((upgrade::on(answer).await.map_err(|_| io::Error::other(Declined(status)))?, headers))
    };
    let ((upgraded, headers), ()) =
        tokio::try_join!(biased; granted, async { driver.with_upgrades().await.map_err(io::Error::other) })?;
    let Parts { io, read_buf, .. } =
        upgraded.downcast::<TokioIo<T>>().expect("it is the connection that was given");
    Ok(Upgraded { connection: io.into_inner(), headers, early: read_buf })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_default_port_is_left_out_of_the_host() {
        for (server, is_tls, host) in [
            ("relay.example:443", true, "relay.example"),
            ("[::443]:80", false, "[::443]"),
            ("relay.example:80", true, "relay.example:80"),
            ("relay.example:443", false, "relay.example:443"),
            ("relay.example:8443", true, "relay.example:8443"),
        ] {
            assert_eq!(upgrade_request(server, is_tls, "/", "any").headers_ref().unwrap()["host"], host);
        }
    }
}
