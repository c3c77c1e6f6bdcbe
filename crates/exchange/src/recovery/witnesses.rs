//! Spreads the [record](OwnRelays) of the operator's own relays, so that no new disk, new member or rollback forgets one.
//!
//! One of them is *established* once it has synced the present epochs, and each of the others has stored a record that names
//! it, and for the first, half of the listed relays have been handed one. It stays so until it is removed. Only then may
//! [acknowledgements](crate::custody) rest on it alone.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tickproof_feed::wire::{SignedWitnesses, endpoint};
use tickproof_feed::{CallError, Visit};
use tickproof_forest::PAGE_EPOCHS;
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

/// In a signed record, the own relays come before this line and the established ones after it.
const ESTABLISHED: &str = "established:\n";

fn parse(signed: &str) -> [OwnRelays; 2] {
    <[_; 2]>::from(signed.split_once(ESTABLISHED).unwrap_or((signed, ""))).map(OwnRelays::parse)
}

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
        let mut last = OwnRelays::default();
        loop {
            let answer = peer.call::<(bool, OwnRelays)>(&Question::Witnesses, GREETING_TIME).await;
            if let Ok((_, record)) = answer {
                learn(record.clone()).await;
                // A member of release 0.4.0 hangs up at this question.
                let has_changed = std::mem::replace(&mut last, record) != last;
                if (has_changed || last.present().count() > node.relays.established().len())
                    && let Ok(record) = peer.call(&Question::Established, GREETING_TIME).await
                {
                    learn_established(node, &record).await;
                }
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
    tokio::join!(node.dialer.with_each(node.consensus.members(), Service::Gaps, ask), store, establish(node));
}

async fn learn_established(node: &Recovery, record: &OwnRelays) {
    if let Err(error) = node.relays.learn_established(record).await {
        tracing::warn!("{error:#}");
    }
}

/// Establishes each own relay as soon as it may be.
async fn establish(node: &Recovery) {
    let mut reports = node.outlet.server.synced();
    while reports.changed().await.is_ok() {
        let (synced, mut record) = (reports.borrow().clone(), node.relays.established_record());
        let relays = node.relays.custodians();
        for relay in &relays.own {
            let has_stored_it = |other: &String| match relays.own.contains(other) {
                true => synced.get(endpoint(other)).is_some_and(|it| parse(&it.witnesses)[0].contains(relay)),
                false => node.relays.knows_of(other, relay),
            };
            if !record.contains(relay)
                && let Some(its) = synced.get(endpoint(relay))
                && relays.may_establish(relay, has_stored_it)
                && its.epochs.last.0 >= node.outlet.announced().0.saturating_sub(PAGE_EPOCHS)
                && node.outlet.signed_head(its.epochs.last).await == Some(its.epochs.head)
            {
                tracing::info!(relay, "a witness is established");
                record.change(endpoint(relay), false, now_ms());
                learn_established(node, &record).await;
            }
        }
    }
}

/// Signs the leader's record whenever it changes. Relays that are silent then get it when they are next heard.
pub(crate) async fn publish(node: &Recovery) -> Result<()> {
    let (server, mut signed) = (&node.outlet.server, None);
    loop {
        let (own, key) = (node.relays.own(), node.ledger.lock().key.clone().context("there is no key")?);
        let record = format!("{own}{ESTABLISHED}{}", node.relays.established_record());
        if own != OwnRelays::default() && signed != Some((record.clone(), key.clone())) {
            let signed_ms = server.witnesses().map_or(0, |it| it.signed_ms.saturating_add(1)).max(now_ms());
            let signer = key.signer(&node.vault)?;
            server
                .offer_witnesses(Some(SignedWitnesses::sign(&node.feed, &signer, record.clone(), signed_ms)))
                .await;
            signed = Some((record, key));
            let tell = async |relay: String| {
                if let Ok(Ok(mut visit)) = timeout(HEARING_TIME, Visit::start(&node.feed, &relay)).await {
                    swap(node, &relay, &mut visit).await.ok();
                }
            };
            join_all(node.relays.awaited().into_iter().map(tell)).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Hands the signed record to a relay and takes its own. Says whether the relay is of a release that keeps one.
///
/// A relay that refuses the record counts as told, since no wait would make it tell of a witness.
pub(crate) async fn swap(node: &Recovery, relay: &str, visit: &mut Visit) -> Result<bool, CallError> {
    let offered = node.outlet.server.witnesses();
    let swapped = async {
        match visit.swap_witnesses(offered.clone()).await {
            Ok(its) => Ok(Some(its)),
            Err(error) if error.is_hang_up() && hangs_up_again(node, relay).await? => Ok(None),
            Err(error) => Err(error),
        }
    };
    let its = timeout(HEARING_TIME, swapped).await.map_err(io::Error::from)??;
    if let Some([own, _]) = offered.map(|it| parse(&it.record)) {
        node.relays.note_record(relay, own);
    }
    let keeps_one = its.is_some();
    take(node, its.flatten()).await;
    Ok(keeps_one)
}

/// Tells a relay of release 0.4.0 from one that has just stopped.
async fn hangs_up_again(node: &Recovery, relay: &str) -> Result<bool, CallError> {
    Ok(Visit::start(&node.feed, relay).await?.swap_witnesses(None).await.is_err_and(|it| it.is_hang_up()))
}

/// Takes a relay's copy of the signed record. A key that this log has not yet replaced may have leaked, so it can only add
/// witnesses.
pub(crate) async fn take(node: &Recovery, its: Option<SignedWitnesses>) {
    let server = &node.outlet.server;
    server.offer_witnesses(its).await;
    let key = node.ledger.lock().delegation;
    if let Some(newest) = server.witnesses().filter(|it| key.is_some_and(|key| it.serial() >= key.serial)) {
        let [own, established] = parse(&newest.record).map(|it| it.additions(now_ms() + SKEW_MS));
        node.relays.learn_own(&own).await.ok();
        learn_established(node, &established).await;
    }
}
