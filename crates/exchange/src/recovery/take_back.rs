//! Commits to the log the signed history that only relays hold.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Head, Keyring, SignedHead};
use tickproof_feed::wire::Signed;
use tickproof_feed::{MAX_DATA_BYTES, Visit, decode};
use tickproof_forest::{Checkpoint, PAGE_EPOCHS, SignedEpoch};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::command::Command;
use crate::consensus::Term;
use crate::recovery::known_relays::rank;
use crate::recovery::relay_heads::{Finding, compare, of_fork, of_lacking};
use crate::recovery::state::Recovery;

/// How long one relay has to hand over its newest checkpoint, and again for each epoch after it.
const FETCH_TIME: Duration = Duration::from_secs(30);
/// What each symbol adds to that, since the checkpoint grows with them, and so does the relay's rest after packing it.
const SYMBOL_TIME: Duration = Duration::from_micros(100);
const LATE: &str = "no answer in time";

/// How long it is asked before the next is too.
const HEAD_START: Duration = Duration::from_millis(500);

/// Commits what the log lacks of the heads that relays have shown, as far as one relay hands it over. Says whether there
/// was nothing to take back, as when this node has signed another history.
pub(crate) async fn take_back(node: &Recovery, term: Term) -> Result<bool> {
    let plan_changed = node.relays.plan_changed();
    // A node that builds other heads than the log's stops here, before it can call a relay's a fork.
    let open = node.ledger.lock().open.epoch;
    let recorded = node.ledger.lock().recorded.end;
    node.outlet.signed().wait_for(|signed| *signed >= recorded).await?;
    node.agreement.built(open).await;
    let (shown, mut ahead, mut unrecorded) = (node.relays.shown(), Vec::new(), Vec::new());
    for (relay, head) in &shown {
        match compare(node, head).await {
            Finding::Nothing => {}
            Finding::Unrecorded => unrecorded.push(head),
            Finding::Lacking => ahead.push((relay, head)),
            Finding::Contradicted => {
                return declare_fork(node, term, relay, head).await.map(|()| true);
            }
        }
    }
    ahead.sort_by_key(|(_, head)| std::cmp::Reverse(rank(head)));
    let Some((first, newest)) = ahead.first() else {
        // A majority on another build would not come to the same head.
        if let Some(head) = unrecorded.into_iter().max_by_key(|head| head.epoch) {
            let command = Command::Record { epoch: head.epoch, head: head.digest(&node.feed).0 };
            node.consensus.propose(term, command).await.await.context("the lead was lost")?;
        }
        return Ok(true);
    };
    let reason = of_lacking(first, newest);
    if std::mem::replace(&mut *node.cold_start.lock(), reason.clone()) != reason {
        tracing::warn!(reason, "taking no trades");
    }
    let fetched = tokio::select! {
        command = fetch_newest(node, &ahead) => command,
        // The operator may have given a slow relay up.
        () = plan_changed => None,
    };
    let Some(command) = fetched else { return Ok(false) };
    node.consensus.propose(term, command).await.await.context("the lead was lost")?;
    Ok(false)
}

/// The first page that reaches the head of the first of `relays`, or failing that the newest that any hands over. So one
/// that is silent, or gives a little at a time, holds up no other.
async fn fetch_newest(node: &Recovery, relays: &[(&String, &Head)]) -> Option<Command> {
    let unpacking = &Arc::default();
    let mut pages = FuturesUnordered::from_iter((0..).zip(relays).map(|(place, (relay, head))| async move {
        sleep(HEAD_START * place).await;
        let page = fetch(node, relay, head.lanes, unpacking).await;
        page.inspect_err(|error| tracing::warn!(relay, "cannot take history back: {error:#}")).ok()
    }));
    let (wanted, mut newest) = (rank(relays.first()?.1), None);
    while let Some(page) = pages.next().await {
        newest = newest.into_iter().chain(page).max_by_key(|(head, _)| rank(head));
        if newest.as_ref().is_some_and(|(head, _)| rank(head) >= wanted) {
            break;
        }
    }
    newest.map(|(_, command)| command)
}

/// The relay's newest head and the command that takes back its page, if that verifies and is new. An entry that one node
/// could not apply would stop them all.
async fn fetch(
    node: &Recovery,
    relay: &str,
    symbols: u32,
    unpacking: &Arc<Mutex<()>>,
) -> Result<(Head, Command)> {
    let (feed, own) = (node.feed, node.outlet.view().context("starting")?);
    let signed = own.latest().map(|latest| latest.head);
    let checkpoint = async { Visit::start(&feed, relay).await?.packed_checkpoint().await };
    let limit = FETCH_TIME + SYMBOL_TIME * symbols;
    let packed = timeout(limit, checkpoint).await.context(LATE)??;
    let (mut view, checkpoint, mut keyring) = in_turn(unpacking, move || {
        let checkpoint: Option<Checkpoint> =
            packed.map(|packed| decode(&packed, MAX_DATA_BYTES)).transpose()?;
        let mut keyring = Keyring::new(feed, 0);
        Ok((own.at(checkpoint.as_ref(), &mut keyring)?, checkpoint, keyring))
    })
    .await?;
    let rest_of_page = view.end()..Epoch(view.end().0 + PAGE_EPOCHS - 1);
    // A checkpoint does not show what led to it.
    let joint = signed.map(|own| own.head.epoch).filter(|own| *own < view.end()).unwrap_or(view.end());
    let joint = joint..joint.next().min(view.end());
    let mut visit = timeout(FETCH_TIME, Visit::start(&feed, relay)).await.context(LATE)??;
    let (joint, packed) =
        (visit.packed_epochs(joint, limit).await?, visit.packed_epochs(rest_of_page, limit).await?);
    drop(visit);
    let (view, command) = in_turn(unpacking, move || {
        let check = |epoch: &SignedEpoch| {
            let is_other = |own: SignedHead| own.head.epoch == epoch.epoch() && own != epoch.head;
            ensure!(!signed.is_some_and(is_other), "it holds another history");
            Ok(())
        };
        joint.iter().try_for_each(|packed| check(&SignedEpoch::unpack(packed)?))?;
        let mut epochs = Vec::new();
        for packed in packed {
            let epoch = Arc::new(SignedEpoch::unpack(&packed)?);
            view = view.follow(epoch.clone(), &mut keyring)?;
            check(&epoch)?;
            epochs.push(epoch.to_bytes().into());
        }
        Ok((view, Command::TakeBack { checkpoint: checkpoint.map(|it| it.to_bytes().into()), epochs }))
    })
    .await?;
    let newest = view.latest().context("it has no epoch")?.head.head;
    ensure!(compare(node, &newest).await == Finding::Lacking, "it has nothing new");
    Ok((newest, command))
}

/// Unpacks and checks what one relay has sent, while no other's is. A few false bytes can unpack to gigabytes.
async fn in_turn<T: Send + 'static>(
    unpacking: &Arc<Mutex<()>>,
    check: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let turn = unpacking.clone().lock_owned().await;
    spawn_blocking(move || (check(), turn).0).await?
}

/// Halts the feed, since a relay holds another history.
pub(crate) async fn declare_fork(node: &Recovery, term: Term, relay: &str, head: &Head) -> Result<()> {
    if node.ledger.lock().fork.is_none() {
        let command = Command::Fork { serial: head.serial, reason: of_fork(relay, head) };
        node.consensus.propose(term, command).await.await.context("the lead was lost")?;
    }
    Ok(())
}
