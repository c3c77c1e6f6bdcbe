//! Starts and stops a relay.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tickproof_feed::Follower;
use tickproof_forest::View;
use tickproof_ops::Registry;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::Config;
use crate::connection::Connection;
use crate::hub::Hub;

/// A running relay, on threads of its own. Dropping it stops it.
pub struct Relay {
    address: SocketAddr,
    hub: Arc<Hub>,
    follower: Arc<Follower>,
    runtime: Option<Runtime>,
}

impl Relay {
    /// Follows the feed, and serves subscribers and downstream relays on `listener`.
    pub fn start(config: Config, listener: TcpListener) -> Result<Self> {
        let (address, feed) = (listener.local_addr()?, config.feed.feed);
        let hub = Arc::new(Hub::default());
        let following = tickproof_feed::Config {
            retention: config.retention(),
            upstreams: config.upstreams,
            ..tickproof_feed::Config::new(config.feed, config.dir, address.port())
        };
        let events = hub.clone();
        let follower = Arc::new(Follower::start(following, move |event| events.handle(event))?);
        let runtime = Builder::new_multi_thread().worker_threads(config.threads).enable_all().build()?;
        listener.set_nonblocking(true)?;
        let _entered = runtime.enter();
        let listener = tokio::net::TcpSocket::from_std_stream(std::os::fd::OwnedFd::from(listener).into())
            .listen(4096)?;
        let kept = (hub.clone(), follower.clone());
        let seats = Arc::new(Semaphore::new(config.limits.subscribers));
        runtime.spawn(async move {
            loop {
                let Ok((socket, peer)) = listener.accept().await else {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    continue;
                };
                let connection = Connection::new(feed, hub.clone(), follower.clone());
                let seat = seats.clone().try_acquire_owned();
                tokio::spawn(async move {
                    if let Err(error) = connection.run(socket, seat.is_ok()).await {
                        tracing::debug!(%peer, %error, "connection closed");
                    }
                    drop(seat);
                });
            }
        });
        Ok(Self { address, hub: kept.0, follower: kept.1, runtime: Some(runtime) })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The newest epoch that it has rebuilt, and all before.
    pub fn view(&self) -> Option<Arc<View>> {
        self.hub.view.read().clone()
    }

    /// Adds its metrics.
    pub fn register(&self, registry: &mut Registry) {
        self.follower.register(registry);
    }

    /// A check that says why subscribers should not be sent here, if so.
    pub fn readiness(&self) -> impl Fn() -> Result<(), String> + Send + Sync + use<> {
        let follower = self.follower.clone();
        move || follower.ready()
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
