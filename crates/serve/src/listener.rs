//! Takes connections, and bounds what each can hold.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::SockRef;
use tickproof_core::query::MAX_QUERY_BYTES;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::routes::Routes;

/// How long a connection may take to send a request's head, or stay idle between two requests.
const HEAD_TIME: Duration = Duration::from_secs(10);
/// The longest query with every byte escaped, and the headers. No more than this of a stream is buffered, either.
const BUFFER_BYTES: usize = 4 * MAX_QUERY_BYTES;
/// The pause after a failed accept, which usually means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const FULL: &[u8] = b"HTTP/1.1 503 Service Unavailable\r\nretry-after: 1\r\nconnection: close\r\n\
    content-length: 21\r\n\r\ntoo many connections\n";

pub(crate) async fn accept(listener: TcpListener, routes: Arc<Routes>, most: usize) -> Infallible {
    let seats = Arc::new(Semaphore::new(most));
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        match seats.clone().try_acquire_owned() {
            Ok(seat) => _ = tokio::spawn(converse(socket, routes.clone()).map(|()| drop(seat))),
            Err(_) => _ = SockRef::from(&socket).send(FULL),
        }
    }
}

async fn converse(mut socket: TcpStream, routes: Arc<Routes>) {
    _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    {
        /// A result's freshness has been judged before it waits in the kernel, so little may wait there.
        const UNSENT_BYTES: u32 = 16 * 1024;
        /// A reader that takes no byte for this long loses its connection, and can resume.
        const STUCK_TIME: Duration = Duration::from_secs(60);
        _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        _ = SockRef::from(&socket).set_tcp_user_timeout(Some(STUCK_TIME));
    }
    let (raw, flat) = (std::env::var_os("TRY_RAW").is_some(), std::env::var_os("TRY_FLAT").is_some());
    let (hand_over, mut handed) = tokio::sync::mpsc::unbounded_channel();
    let service = service_fn(|request: hyper::Request<_>| async {
        let response = routes.answer(request.into_parts().0).await;
        if raw && response.headers().contains_key("x-accel-buffering") {
            _ = hand_over.send(response);
            return std::future::pending().await;
        }
        Ok::<_, Infallible>(response)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIME).max_buf_size(BUFFER_BYTES).writev(!flat);
    let mut response = tokio::select! {
        _ = Box::pin(http.serve_connection(TokioIo::new(&mut socket), service)) => return,
        Some(response) = handed.recv() => response,
    };
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let slot = response.extensions_mut().remove::<Arc<parking_lot::Mutex<crate::reader::Reader>>>();
    let mut reader = Arc::into_inner(slot.unwrap()).unwrap().into_inner();
    let mut text = bytes::Bytes::from_static(
        b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\nconnection: close\r\n\r\n",
    );
    while socket.write_all(&text).await.is_ok() {
        tokio::select! {
            biased;
            next = reader.next() => match next { Some(next) => text = next, None => return },
            _ = socket.read_u8() => return,
        }
    }
}
