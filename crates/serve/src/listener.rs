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
use crate::stream::{Handover, Stream};

/// How long a connection may take to send a request's head, or stay idle between two requests.
const HEAD_TIME: Duration = Duration::from_secs(10);
/// The longest query with every byte escaped, and the headers.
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
    // Boxed, so that its memory is free again while the stream lasts.
    if let Some(mut stream) = Box::pin(answer_requests(&mut socket, &routes)).await {
        stream.run(&mut socket).await;
    }
}

/// Answers until the connection ends, or a stream takes it over.
async fn answer_requests(socket: &mut TcpStream, routes: &Routes) -> Option<Box<Stream>> {
    let from = socket.peer_addr().ok()?.ip();
    let (input, output) = socket.split();
    let (mut output, claim) = Handover::new(output);
    let service =
        service_fn(|request| routes.answer(request.into_parts().0, &claim, from).map(Ok::<_, Infallible>));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIME).max_buf_size(BUFFER_BYTES);
    _ = http.serve_connection(TokioIo::new(tokio::io::join(input, &mut output)), service).await;
    output.stream
}
