//! Passes relays' nonce roots to the leader. The feed is not served yet.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tickproof_core::Nonce;
use tokio::sync::mpsc;

use crate::node::Shared;
use crate::peer::{Peer, Request};
use crate::server::take_nonce_roots;

/// Roots that may wait for the leader. The feed server offers a lost one again.
const WAITING_ROOTS: usize = 256;

/// How long the leader has to take roots.
const FORWARD_TIME: Duration = Duration::from_millis(200);

pub(crate) struct Outlet {
    serving: AtomicBool,
}

impl Outlet {
    pub(crate) fn start() -> (Self, mpsc::Receiver<Nonce>) {
        (Self { serving: AtomicBool::new(false) }, mpsc::channel(WAITING_ROOTS).1)
    }

    pub(crate) fn listen(&self) {
        self.serving.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.serving.load(Ordering::Relaxed)
    }

    pub(crate) fn missing_files(&self) -> u64 {
        0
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
