//! Verifies a feed once for a whole firm, and gives its results to any program over HTTP. See `docs/serve.md`.
//!
//! Each `subscription` has a client of its own, and appends its events to a `log`, which any number of `reader`s follow
//! at their own pace. A reader's whole state is its `place`. When it connects, falls behind its log, or finds that log
//! closed, the `hub` gives it a log that goes on from that place, and subscribes only if there is none.

mod csv;
mod driver;
mod entry;
mod failure;
mod guard;
mod hub;
mod limits;
mod listener;
mod log;
mod memory;
mod metrics;
mod once;
mod parameters;
mod place;
mod probe;
mod reader;
mod routes;
mod seats;
mod stream;
mod subscription;
mod topic;

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;

pub use guard::{Guard, parse_host, parse_origin};
pub use limits::Limits;
use tickproof_client::{Client, Feed};

use crate::hub::Hub;
use crate::routes::Routes;

/// What a server needs.
pub struct Config {
    /// The feed that its clients verify.
    pub feed: Feed,
    /// Makes the client of each subscription.
    pub new_client: Box<dyn Fn() -> Client + Send + Sync>,
    /// Who may ask.
    pub guard: Guard,
    /// How much they may ask for.
    pub limits: Limits,
}

/// Serves until its runtime ends. It raises the process's limit on open files as far as `config.limits` need.
pub async fn serve(config: Config, listener: TcpListener) -> io::Result<Infallible> {
    listener.set_nonblocking(true)?;
    let (listener, limits) = (listener.try_into()?, config.limits.within_open_files());
    let hub = Arc::new(Hub::new(config.feed, config.new_client, limits));
    tokio::spawn(probe::follow(hub.clone()));
    let routes = Routes::new(hub, config.guard);
    Ok(listener::accept(listener, Arc::new(routes), limits.connections()).await)
}
