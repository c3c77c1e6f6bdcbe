//! Tells the relays who the members are, so that a restore from before a replacement learns of it.
//!
//! A restored node asks them while it surveys, and then waits for the members that they name as for its own. If it learns
//! of one only after it has left the backup's generation, it stays in [doubt](crate::recovery::doubt) until that one shows that it
//! has no log.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tickproof_feed::Visit;
use tickproof_feed::wire::{Lineup, Seat};
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::recovery::relay_heads::{HEARING_TIME, REDIAL, known_relays};
use crate::recovery::resume::trusted_serial;
use crate::shared::Shared;

/// How often the leader looks for a change of the members or the key.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Signs a lineup whenever the newest is untrue. Relays that are silent then get it when they are next heard.
pub(crate) async fn publish(shared: &Shared) -> Result<()> {
    let (server, mut signed) = (&shared.outlet.server, None);
    loop {
        let members = shared.consensus.members().borrow().clone();
        let seat = |id| {
            let Member { address, feed } = members.addresses.get(id)?.clone();
            Some(Seat { id: *id, address, feed })
        };
        let seats = Vec::from_iter(members.sets.last().into_iter().flatten().filter_map(seat));
        let present = (shared.ledger.lock().delegation.map(|key| key.serial), seats, server.upstreams());
        let known = server.lineup().map(|it| (Some(it.serial()), it.lineup.members, it.lineup.upstreams));
        // One from a lost history may outrank any that this leader can sign.
        let state = Some((present.clone(), known.clone()));
        if known.as_ref() != Some(&present) && signed != state {
            let ((_, members, upstreams), place) = (present, shared.consensus.commit_place().await?);
            let key = shared.ledger.lock().key.clone().context("there is no key")?;
            let lineup = Lineup { place, members, upstreams }.sign(&shared.feed, &key.signer(&shared.vault)?);
            server.offer_lineup(Some(lineup)).await;
            signed = state;
            let mut changes = shared.consensus.members();
            tokio::select! {
                _ = join_all(known_relays(shared).into_iter().map(|relay| swap(shared, relay))) => {}
                _ = changes.changed() => {}
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Hands this node's lineup to a relay and takes its own. Says whether it has answered.
async fn swap(shared: &Shared, relay: String) -> bool {
    let server = &shared.outlet.server;
    let call = async { Visit::start(&shared.feed, &relay).await?.swap_lineups(server.lineup()).await };
    let Ok(Ok(its)) = timeout(HEARING_TIME, call).await else { return false };
    server.offer_lineup(its).await;
    true
}

/// Asks each relay until it answers or this node has its floor, if this node knows that it has lost its log.
pub(crate) async fn learn(shared: &Shared) {
    if !shared.agreement.doubt.knows_of_loss() {
        return;
    }
    let tell =
        || shared.outlet.server.lineup().into_iter().for_each(|it| shared.consensus.note_lineup(&it.lineup));
    let ask = async |relay: String| {
        while !shared.consensus.has_floor() && !swap(shared, relay.clone()).await {
            sleep(5 * REDIAL).await;
        }
        tell();
    };
    tell();
    join_all(known_relays(shared).into_iter().map(ask)).await;
}

/// Says so while a member that this node's log has never named may hold a later one. A `--vouch` answers for the silent.
pub(crate) async fn unknown_member(shared: &Shared) -> Option<String> {
    let serial = trusted_serial(shared).ok()?;
    let lineup = shared.outlet.server.lineup().filter(|it| it.serial() >= serial)?.lineup;
    if shared.consensus.was_restored_past(lineup.place).await {
        return None;
    }
    for Seat { id, address, feed } in lineup.members {
        let is_named = shared.consensus.members().borrow().addresses.contains_key(&id);
        if is_named || shared.ledger.lock().is_retired(id) {
            continue;
        }
        let joined = format!("exchange-{id} at {address} joined after this node's log ends");
        match shared.consensus.has_own_log(id, &Member { address, feed }).await {
            Some(false) => {}
            None if shared.agreement.doubt.is_vouched() => {}
            None => {
                return Some(format!(
                    "{joined}, and may hold trades that no relay has. Start it, with an empty folder if its disk is \
                     lost; or, to give those up, restart each node with --vouch"
                ));
            }
            Some(true) => {
                return Some(format!(
                    "{joined}, and has a later one, which this node learnt of too late to copy. Nothing was signed \
                     since: stop every node, erase all but that one, restore those again, and start them all"
                ));
            }
        }
    }
    None
}
