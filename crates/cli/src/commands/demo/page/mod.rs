//! Serves the demo's page on loopback, and takes its orders for the relays.
//!
//! `built/` is made from `js/page` by `npm run page`, and committed so that Rust alone builds this program.

mod orders;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use parking_lot::Mutex;
use tickproof_lab::cluster::Cluster;
use tokio::net::TcpListener;

use super::show::Show;

/// Each file's path, type and content.
const FILES: [(&str, &str, &[u8]); 3] = [
    ("/", "text/html; charset=utf-8", include_bytes!("built/index.html")),
    ("/page.css", "text/css", include_bytes!("built/page.css")),
    ("/page.js", "text/javascript", include_bytes!("built/page.js")),
];

/// The page runs only its own code, reaches only this machine, and cannot be framed to steal a click.
const POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; \
    img-src data:; connect-src 'self' ws://127.0.0.1:* http://127.0.0.1:*; frame-ancestors 'none'";

/// A port that the page is going to be served on.
pub struct Page {
    listener: TcpListener,
    address: SocketAddr,
}

impl Page {
    /// With port 0, takes any that is free.
    pub async fn bind(port: u16) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        Ok(Self { address: listener.local_addr()?, listener })
    }

    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }

    /// Serves until it is dropped.
    pub async fn serve(self, cluster: Arc<Cluster>, show: Arc<Mutex<Show>>) -> io::Result<()> {
        let feed = cluster.feed_file().to_string();
        let mut router = Router::new()
            .route("/feed.toml", get(feed))
            .route("/relays", get(orders::list))
            .route("/relays/{number}/{order}", post(orders::give));
        for (path, kind, content) in FILES {
            router = router.route(path, get(([(header::CONTENT_TYPE, kind)], content)));
        }
        let router = router.layer(middleware::from_fn(guard)).with_state(orders::Demo { cluster, show });
        axum::serve(self.listener, router).await
    }
}

/// Any site that the user visits can send requests to loopback. Such a request names that site as its origin, or
/// as its host if the site has pointed its own name here.
fn is_from_own_page(request: &Request) -> bool {
    let text = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(header::HOST).unwrap_or_default();
    // Any port will do, since a tunnel may have changed it.
    matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"))
        && match text(header::ORIGIN) {
            Some(origin) => origin.strip_prefix("http://") == Some(host),
            None => request.method() == Method::GET,
        }
}

async fn guard(request: Request, next: Next) -> Response {
    if !is_from_own_page(&request) {
        return (StatusCode::FORBIDDEN, "only the demo's own page may ask this\n").into_response();
    }
    let mut response = next.run(request).await;
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        // The next demo on this port has another feed.
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
