//! The HTTP listener for `/metrics`, `/healthz` and `/readyz`.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode, header::CONTENT_TYPE};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::info::Info;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::{Background, Registry};

/// Connections served at once. Each takes a descriptor that a subscriber could have had.
const MAX_CONNECTIONS: usize = 16;
/// How long one may take over its one request.
const MAX_CONNECTION_TIME: Duration = Duration::from_secs(3);
/// The pause after a failed accept, which usually means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PLAIN: &str = "text/plain; charset=utf-8";

/// Serves until it is dropped.
#[derive(Debug)]
pub struct Endpoint {
    address: SocketAddr,
    _background: Background,
}

/// `/metrics`, `/healthz` and `/readyz`, for an [`Endpoint`] or for a server that has a listener of its own.
pub struct Pages {
    registry: Registry,
    ready: Arc<dyn Fn() -> Result<(), String> + Send + Sync>,
}

impl Endpoint {
    /// Listens on `address`. `ready` says whether the node should be given work, or why not.
    pub fn start(
        address: &str,
        registry: Registry,
        ready: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let background = Background::start("metrics")?;
        let entered = background.handle().enter();
        tokio::spawn(accept(TcpListener::from_std(listener)?, Arc::new(Pages::new(registry, ready))));
        drop(entered);
        Ok(Self { address, _background: background })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

async fn accept(listener: TcpListener, pages: Arc<Pages>) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let pages = pages.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(pages.get(request.uri().path())))
        });
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
        tokio::spawn(async move {
            let _ = timeout(MAX_CONNECTION_TIME, connection).await;
            drop(place);
        });
    }
}

impl Pages {
    /// `ready` says whether the node should be given work, or why not.
    pub fn new(
        mut registry: Registry,
        ready: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        let version = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
        registry.register("build", "The version of the program, as a label", version);
        let ready = Arc::new(ready);
        let checked = ready.clone();
        crate::gauge(&mut registry, "ready", "1 while /readyz answers 200", move || {
            u8::from(checked().is_ok()).into()
        });
        Self { registry, ready }
    }

    /// The page at `path`, or status 404.
    pub fn get(&self, path: &str) -> Response<String> {
        let (status, kind, body) = match path {
            "/metrics" => {
                let mut text = String::new();
                encode(&mut text, &self.registry).expect("a string takes any text");
                (StatusCode::OK, OPEN_METRICS, text)
            }
            "/healthz" => (StatusCode::OK, PLAIN, "alive\n".into()),
            "/readyz" => match (self.ready)() {
                Ok(()) => (StatusCode::OK, PLAIN, "ready\n".into()),
                Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, PLAIN, reason + "\n"),
            },
            _ => (StatusCode::NOT_FOUND, PLAIN, "try /metrics, /healthz or /readyz\n".into()),
        };
        Response::builder().status(status).header(CONTENT_TYPE, kind).body(body).expect("the header is valid")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    #[test]
    fn pages_follow_the_state_of_the_node() {
        let epochs = Arc::new(AtomicU64::new(0));
        let (counted, checked) = (epochs.clone(), epochs.clone());
        let mut registry = Registry::with_prefix("tickproof");
        crate::counter(&mut registry, "epochs", "Epochs seen", move || counted.load(Relaxed));
        let ready = move || if checked.load(Relaxed) > 0 { Ok(()) } else { Err("no epoch yet".into()) };
        let endpoint = Endpoint::start("127.0.0.1:0", registry, ready).unwrap();
        let get = |path: &str| {
            let mut socket = std::net::TcpStream::connect(endpoint.address()).unwrap();
            write!(socket, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
            let mut reply = String::new();
            socket.read_to_string(&mut reply).unwrap();
            reply
        };
        let _silent = std::net::TcpStream::connect(endpoint.address()).unwrap();
        assert!(get("/healthz").starts_with("HTTP/1.1 200"));
        let reply = get("/readyz");
        assert!(reply.starts_with("HTTP/1.1 503") && reply.ends_with("no epoch yet\n"));
        assert!(get("/metrics").contains("\ntickproof_ready 0"));
        epochs.store(7, Relaxed);
        assert!(get("/readyz").starts_with("HTTP/1.1 200"));
        assert!(get("/metrics").contains("\ntickproof_epochs_total 7\n"));
        let version = format!("\ntickproof_build_info{{version=\"{}\"}} 1\n", env!("CARGO_PKG_VERSION"));
        assert!(get("/metrics").contains(&version));
        assert!(get("/other").starts_with("HTTP/1.1 404"));
    }
}
