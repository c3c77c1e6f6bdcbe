//! Spreads the [record](OwnRelays) of the operator's own relays, so that no new disk, new member or rollback forgets one.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tickproof_feed::Visit;
use tickproof_feed::wire::SignedWitnesses;
use tokio::time::{sleep, timeout};

use crate::host::{Host, RealHost};
use crate::peer::{GREETING_TIME, Peer, Service};
use crate::recovery::own_relays::OwnRelays;
use crate::recovery::questions::Question;
use crate::recovery::relay_heads::HEARING_TIME;
use crate::recovery::state::Recovery;

/// How often a member asks each other one for its record.
const ASK_EVERY: Duration = Duration::from_millis(250);

/// How often the leader looks for a change of the record or the key.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How far ahead the clock of the operator's machine may be.
const SKEW_MS: u64 = 24 * 3600 * 1000;

fn now_ms() -> u64 {
    RealHost.wall_ns() / 1_000_000
}

/// Keeps this member's record on its disk, merged with those of the other members.
pub(crate) async fn keep_alike(node: &Recovery) {
    let learn = async |mut record: OwnRelays| {
        record.merge(&node.relays.own());
        // A `node.toml` takes each upstream that it does not know as a member for a relay.
        for member in node.consensus.members().borrow().addresses.values() {
            if record.contains(&member.feed) {
                record.change(&member.feed, true, 0);
            }
        }
        if let Err(error) = node.relays.learn_own(&record).await {
            tracing::warn!("{error:#}");
        }
    };
    let learn = &learn;
    let ask = |mut peer: Peer| async move {
        loop {
            let answer = peer.call::<(bool, OwnRelays)>(&Question::Witnesses, GREETING_TIME).await;
            if let Ok((_, record)) = answer {
                learn(record).await;
            }
            sleep(ASK_EVERY).await;
        }
    };
    let store = async {
        loop {
            let changed = node.relays.changed();
            learn(OwnRelays::default()).await;
            changed.await;
        }
    };
    tokio::join!(node.dialer.with_each(node.consensus.members(), Service::Gaps, ask), store);
}

/// Signs the leader's record whenever it changes. Relays that are silent then get it when they are next heard.
pub(crate) async fn publish(node: &Recovery) -> Result<()> {
    let (server, mut signed) = (&node.outlet.server, None);
    loop {
        let (record, key) = (node.relays.own(), node.ledger.lock().key.clone().context("there is no key")?);
        if record != OwnRelays::default() && signed != Some((record.clone(), key.clone())) {
            let signed_ms = server.witnesses().map_or(0, |it| it.signed_ms.saturating_add(1)).max(now_ms());
            let signer = key.signer(&node.vault)?;
            server
                .offer_witnesses(Some(SignedWitnesses::sign(
                    &node.feed,
                    &signer,
                    record.to_string(),
                    signed_ms,
                )))
                .await;
            signed = Some((record, key));
            let tell = async |relay: String| {
                swap(node, &mut timeout(HEARING_TIME, Visit::start(&node.feed, &relay)).await.ok()?.ok()?)
                    .await
            };
            join_all(node.relays.awaited().into_iter().map(tell)).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Hands the signed record to a relay and takes its own. A key that this log has not yet replaced may have leaked, so a
/// relay's copy can only add witnesses.
pub(crate) async fn swap(node: &Recovery, visit: &mut Visit) -> Option<()> {
    let server = &node.outlet.server;
    server
        .offer_witnesses(timeout(HEARING_TIME, visit.swap_witnesses(server.witnesses())).await.ok()?.ok()?)
        .await;
    let serial = node.ledger.lock().delegation?.serial;
    let newest = server.witnesses().filter(|it| it.serial() >= serial)?;
    node.relays.learn_own(&OwnRelays::parse(&newest.record).additions(now_ms() + SKEW_MS)).await.ok()
}
