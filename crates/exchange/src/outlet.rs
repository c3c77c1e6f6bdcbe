//! The node's feed server: offers signed epochs to relays, passes their nonce roots to the leader, and
//! fetches missing history from the other members.

use std::net::TcpListener;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use tickproof_core::{FeedFile, Nonce};
use tickproof_feed::{Limits, Server};
use tokio::sync::mpsc;

use crate::node::Shared;
use crate::peer::{Peer, Request};
use crate::server::take_nonce_roots;

/// Roots that may wait for the leader. The feed server offers a lost one again.
const WAITING_ROOTS: usize = 256;

/// How long the leader has to take roots.
const FORWARD_TIME: Duration = Duration::from_millis(200);

pub(crate) struct Outlet {
    pub(crate) server: Server,
    serving: AtomicBool,
}

impl Outlet {
    /// Returns the nonce roots that relays send, for [`forward_nonce_roots`].
    pub(crate) fn start(
        feed: &FeedFile,
        data_dir: &Path,
        slots: Option<usize>,
    ) -> Result<(Self, mpsc::Receiver<Nonce>)> {
        let (roots, roots_in) = mpsc::channel(WAITING_ROOTS);
        let limits = Limits { slots: slots.unwrap_or(Limits::EXCHANGE.slots), ..Limits::EXCHANGE };
        let server = Server::start(feed, data_dir, limits, move |root| _ = roots.try_send(root))?;
        Ok((Self { server, serving: AtomicBool::new(false) }, roots_in))
    }

    /// Starts to answer relays, and returns the port.
    pub(crate) fn listen(&self, address: &str) -> Result<u16> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let port = listener.local_addr()?.port();
        self.server.listen(listener)?;
        self.serving.store(true, Ordering::Relaxed);
        Ok(port)
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.serving.load(Ordering::Relaxed)
    }

    pub(crate) fn missing_files(&self) -> u64 {
        self.server.missing_files() as u64
    }
}

/// Keeps the history complete, from whoever the other members are.
pub(crate) async fn fill_history(shared: &Shared, own_feed_port: u16) {
    let mut members = shared.consensus.members();
    loop {
        let mut others = members.borrow_and_update().addresses.clone();
        others.remove(&shared.id);
        let sources = others.into_values().map(|member| member.feed).collect();
        let _filler = shared.outlet.server.fill(sources, own_feed_port);
        if members.changed().await.is_err() {
            return;
        }
    }
}

/// Hands roots to the leader, which commits each in the epoch that is open when it gets it.
pub(crate) async fn forward_nonce_roots(shared: &Shared, mut roots_in: mpsc::Receiver<Nonce>) {
    let (mut roots, mut to_leader) = (Vec::new(), None::<Peer>);
    while roots_in.recv_many(&mut roots, WAITING_ROOTS).await > 0 {
        let (roots, leader) = (std::mem::take(&mut roots), *shared.consensus.leader().borrow());
        if leader == Some(shared.id) {
            take_nonce_roots(shared, roots).ok();
            continue;
        }
        let dial = || {
            Some(shared.dialer.peer(leader?, shared.consensus.members().borrow().addresses.get(&leader?)?))
        };
        to_leader = to_leader.filter(|peer| Some(peer.id) == leader).or_else(dial);
        if let Some(peer) = &mut to_leader {
            peer.call::<()>(&Request::NonceRoots(roots), FORWARD_TIME).await.ok();
        }
    }
}
