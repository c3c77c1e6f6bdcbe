//! Tells the relays who the members are, so that a restore from before a replacement learns of it.
//!
//! A restored node asks the witnesses while it surveys, and then waits for the members that they name as for its own. If it learns
//! of one only after it has left the backup's generation, it stays in [doubt](crate::recovery::doubt) until that one shows that it
//! has no log.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tickproof_feed::Visit;
use tickproof_feed::wire::{Lineup, Place, Seat};
use tokio::time::{sleep, timeout};

use crate::consensus::LineupSource;
use crate::member::{Member, NodeId};
use crate::recovery::backup_folder::signing_keys;
use crate::recovery::relay_heads::{HEARING_TIME, REDIAL, how_to_give_up, testimony};
use crate::recovery::state::Recovery;

/// How often the leader looks for a change of the members or the key.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Signs a lineup whenever the newest is untrue. Relays that are silent then get it when they are next heard.
pub(crate) async fn publish(node: &Recovery) -> Result<()> {
    let (server, mut signed) = (&node.outlet.server, None);
    loop {
        let members = node.consensus.members().borrow().clone();
        let seat = |id| {
            let Member { address, feed } = members.addresses.get(id)?.clone();
            Some(Seat { id: *id, address, feed })
        };
        let seats = Vec::from_iter(members.sets.last().into_iter().flatten().filter_map(seat));
        let present = (node.ledger.lock().delegation.map(|key| key.serial), seats, server.upstreams());
        let known = server.lineup().map(|it| (Some(it.serial()), it.lineup.members, it.lineup.upstreams));
        // One from a lost history may outrank any that this leader can sign.
        let state = Some((present.clone(), known.clone()));
        if known.as_ref() != Some(&present) && signed != state {
            let ((_, members, upstreams), place) = (present, node.consensus.commit_place().await?);
            let key = node.ledger.lock().key.clone().context("there is no key")?;
            let lineup = Lineup { place, members, upstreams }.sign(&node.feed, &key.signer(&node.vault)?);
            server.offer_lineup(Some(lineup)).await;
            signed = state;
            let mut changes = node.consensus.members();
            tokio::select! {
                _ = join_all(node.relays.asked().into_iter().map(|relay| hand(node, relay))) => {}
                _ = changes.changed() => {}
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Hands this node's lineup to a relay.
async fn hand(node: &Recovery, relay: String) {
    let call =
        async { Visit::start(&node.feed, &relay).await?.swap_lineups(node.outlet.server.lineup()).await };
    timeout(2 * HEARING_TIME, call).await.ok();
}

/// Takes a witness's lineup. Says whether it has answered.
async fn take(node: &Recovery, witness: &str) -> bool {
    let call = async {
        let mut visit = Visit::start(&node.feed, witness).await?;
        testimony(node, witness, &mut visit).await?;
        visit.swap_lineups(None).await
    };
    let Ok(Ok(lineup)) = timeout(2 * HEARING_TIME, call).await else { return false };
    node.relays.note_lineup(&node.feed, lineup);
    true
}

/// Asks each witness until it answers or this node has its floor, if this node knows that it has lost its log.
pub(crate) async fn learn(node: &Recovery) {
    if !node.agreement.doubt.is_own() {
        return;
    }
    // The ledger is empty until Raft runs.
    let Ok(log) = node.consensus.copy_own_log().await else { return };
    let witnesses = log.witnesses().unwrap_or_else(|| node.relays.first.clone());
    let key = signing_keys(&log).unwrap_or_default().pop();
    let serial = key.and_then(|key| key.delegation().ok()).map_or(0, |key| key.serial);
    let tell = || {
        if let Some((place, members)) = signed_since(node, serial) {
            node.consensus.note_lineup(LineupSource::Relays, place, members);
        }
    };
    let ask = async |relay: String| {
        while !node.consensus.has_floor() && !take(node, &relay).await {
            sleep(5 * REDIAL).await;
        }
        tell();
    };
    join_all(witnesses.all().into_iter().map(ask)).await;
}

/// The witnesses' lineup, unless its key is earlier than the log's own, which has this `serial`. Such a key may have leaked.
fn signed_since(node: &Recovery, serial: u32) -> Option<(Place, BTreeMap<NodeId, Member>)> {
    let lineup = node.relays.lineup().filter(|it| it.serial() >= serial)?.lineup;
    let member = |Seat { id, address, feed }| (id, Member { address, feed });
    Some((lineup.place, lineup.members.into_iter().map(member).collect()))
}

/// The members of that lineup, if it may be later than this node's log.
async fn named_by_relays(node: &Recovery) -> Option<BTreeMap<NodeId, Member>> {
    let key = node.ledger.lock().key.clone()?;
    let (place, members) = signed_since(node, key.delegation().ok()?.serial)?;
    (!node.consensus.was_restored_past(place).await).then_some(members)
}

/// Says so while a member that this node's log has never named may hold a later one.
pub(crate) async fn unknown_member(node: &Recovery) -> Option<String> {
    let mut members = named_by_relays(node).await.unwrap_or_default();
    members.extend(node.relays.plan().into_iter().flat_map(|plan| plan.members.clone()));
    for (id, member) in members {
        let (address, is_named) =
            (&member.address, node.consensus.members().borrow().addresses.contains_key(&id));
        if is_named || node.ledger.lock().is_retired(id) {
            continue;
        }
        let joined = format!("exchange-{id} at {address} joined after this node's log ends");
        match node.consensus.has_own_log(id, &member).await {
            Some(false) => {}
            None if node.relays.is_given_up(address) => {}
            None => {
                return Some(format!(
                    "{joined}, and may hold trades that no relay has. Start it, with an empty folder if its disk is \
                     lost; or {}",
                    how_to_give_up(address)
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
