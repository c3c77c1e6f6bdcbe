//! Takes relays' nonce roots from any node to the leader, which commits each in the epoch that is open then.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tickproof_core::Nonce;
use tokio::sync::mpsc;

use crate::outlet::WAITING_ROOTS;
use crate::peer::{Peer, Service};
use crate::shared::Shared;

/// How long the leader has to take roots.
const FORWARD_TIME: Duration = Duration::from_secs(1);

pub(crate) async fn forward(shared: &Shared, mut roots_in: mpsc::Receiver<Nonce>) {
    let (mut roots, mut to_leader) = (Vec::new(), None::<Peer>);
    while roots_in.recv_many(&mut roots, WAITING_ROOTS).await > 0 {
        let (roots, leader) = (std::mem::take(&mut roots), *shared.consensus.leader().borrow());
        if leader == Some(shared.id) {
            take(shared, roots).ok();
            continue;
        }
        let dial = || {
            let member = shared.consensus.members().borrow().addresses.get(&leader?)?.clone();
            Some(shared.dialer.peer(leader?, &member, Service::NonceRoots))
        };
        to_leader = to_leader.filter(|peer| Some(peer.id) == leader).or_else(dial);
        if let Some(peer) = &mut to_leader {
            let mut leaders = shared.consensus.leader();
            tokio::select! {
                _ = peer.call::<()>(&roots, FORWARD_TIME) => {}
                _ = leaders.wait_for(|now| *now != leader) => {}
            }
        }
    }
}

/// Queues roots for the open epoch, if this node is sequencing and has room.
pub(crate) fn take(shared: &Shared, roots: Vec<Nonce>) -> Result<()> {
    let door = shared.door.borrow().clone().map_err(|reason| anyhow!(reason))?;
    ensure!(door.nonce_roots.try_send(roots).is_ok(), "too many nonce roots are waiting");
    Ok(())
}
