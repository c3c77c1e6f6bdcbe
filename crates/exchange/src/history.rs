//! The leader's guard over the one history: it records the heads that may be signed, and compares them with the relays'.
//!
//! Members that were all restored from copies agree with each other, and only relays hold proof of what came after.
//! So a leader that started from cold hears them before anything is signed, and takes back what its log lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Head, Keyring, SignedHead};
use tickproof_feed::wire::Signed;
use tickproof_feed::{MAX_DATA_BYTES, Report, decode, inspect, packed_checkpoint, packed_epochs};
use tickproof_forest::{Checkpoint, PAGE_EPOCHS, SignedEpoch};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::command::Command;
use crate::consensus::Term;
use crate::shared::Shared;

/// How long the relays have to answer. Silence must not halt the exchange.
const HEARING_TIME: Duration = Duration::from_secs(3);

/// The pause before a relay is called again at a cold start, when it may be starting too.
const REDIAL: Duration = Duration::from_millis(50);

/// How often a running exchange asks the relays.
const HEAR_EVERY: Duration = Duration::from_secs(5);

/// How long one relay has to hand over its newest checkpoint, and again for the epochs after it.
const FETCH_TIME: Duration = Duration::from_secs(30);
const LATE: &str = "no answer in time";

/// How long it is asked before the next is too.
const HEAD_START: Duration = Duration::from_millis(500);

/// The least time between two heads in the log.
const RECORD_GAP: Duration = Duration::from_millis(2);

pub(crate) const HEARING: &str = "asking the relays for their newest heads, as after every start from cold";

/// Guards the history whenever this node leads.
pub(crate) async fn guard(shared: &Shared) {
    let (mut leader, mut shown) = (shared.consensus.leader(), Shown::new());
    loop {
        if *leader.borrow_and_update() != Some(shared.id) {
            leader.changed().await.ok();
            continue;
        }
        tokio::select! {
            _ = leader.changed() => {}
            _ = lead(shared, &mut shown) => sleep(REDIAL).await,
        }
    }
}

/// The newest genuine head that each relay has shown.
type Shown = BTreeMap<String, Head>;

/// Ends with an error once this node is out of touch with a majority.
async fn lead(shared: &Shared, shown: &mut Shown) -> Result<()> {
    let term = shared.consensus.lead().await?;
    if !shared.agreement.is_current() {
        start_from_cold(shared, term, shown).await?;
        shared.agreement.declare_current();
    }
    tokio::try_join!(record_heads(shared, term), watch_relays(shared, term)).map(drop)
}

async fn start_from_cold(shared: &Shared, term: Term, shown: &mut Shown) -> Result<()> {
    loop {
        shown.extend(hear_relays(shared, true).await);
        // A node that builds other heads than the log's stops here, before it can call a relay's a fork.
        let open = shared.ledger.lock().open.epoch;
        let recorded = shared.ledger.lock().recorded.end;
        shared.outlet.signed().wait_for(|signed| *signed >= recorded).await?;
        shared.agreement.built(open).await;
        let (mut ahead, mut unrecorded) = (Vec::new(), Vec::new());
        for (relay, head) in shown.iter() {
            match compare(shared, head).await {
                Finding::Nothing => {}
                Finding::Unrecorded => unrecorded.push(head),
                Finding::Lacking => ahead.push((relay, head)),
                Finding::Contradicted => return declare_fork(shared, term, relay, head).await,
            }
        }
        ahead.sort_by_key(|(_, head)| std::cmp::Reverse(rank(head)));
        let Some((first, newest)) = ahead.first() else {
            // A majority on another build would not come to the same head.
            if let Some(head) = unrecorded.into_iter().max_by_key(|head| head.epoch) {
                let command = Command::Record { epoch: head.epoch, head: head.digest(&shared.feed).0 };
                shared.consensus.propose(term, command).await.await.context("the lead was lost")?;
            }
            return Ok(());
        };
        let reason = format!(
            "relay {first} holds epoch {}, signed by this exchange, whose log lacks it, as after a restore from \
             copies. It goes on once a relay has handed that history over; `tickproof keys rotate` gives it up, \
             and signs those epochs a second time",
            newest.epoch
        );
        tracing::warn!(reason, "taking no trades");
        *shared.cold_start.lock() = reason;
        if let Some(command) = fetch_newest(shared, &ahead).await {
            shared.consensus.propose(term, command).await.await.context("the lead was lost")?;
        }
        sleep(REDIAL).await;
    }
}

/// The first page that reaches the head of the first of `relays`, or failing that the newest that any hands over. So one
/// that is silent, or gives a little at a time, holds up no other.
async fn fetch_newest(shared: &Shared, relays: &[(&String, &Head)]) -> Option<Command> {
    let unpacking = &Arc::default();
    let mut pages = FuturesUnordered::from_iter((0..).zip(relays).map(|(place, (relay, _))| async move {
        sleep(HEAD_START * place).await;
        let page = fetch(shared, relay, unpacking).await;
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

fn rank(head: &Head) -> (u32, Epoch) {
    (head.serial, head.epoch)
}

/// The relay's newest head and the command that takes back its page, if that verifies and is new. An entry that one node
/// could not apply would stop them all.
async fn fetch(shared: &Shared, relay: &str, unpacking: &Arc<Mutex<()>>) -> Result<(Head, Command)> {
    let (feed, own) = (shared.feed, shared.outlet.view().context("starting")?);
    let signed = own.latest().map(|latest| latest.head);
    let packed = timeout(FETCH_TIME, packed_checkpoint(&feed, relay)).await.context(LATE)??;
    let (mut view, checkpoint, mut keyring) = in_turn(unpacking, move || {
        let checkpoint: Option<Checkpoint> =
            packed.map(|packed| decode(&packed, MAX_DATA_BYTES)).transpose()?;
        let mut keyring = Keyring::new(feed, 0);
        Ok((own.at(checkpoint.as_ref(), &mut keyring)?, checkpoint, keyring))
    })
    .await?;
    let rest_of_page = view.end()..Epoch(view.end().0 + PAGE_EPOCHS - 1);
    let packed = timeout(FETCH_TIME, packed_epochs(&feed, relay, rest_of_page)).await.context(LATE)??;
    let (view, command) = in_turn(unpacking, move || {
        let mut epochs = Vec::new();
        for packed in packed {
            let epoch = Arc::new(SignedEpoch::unpack(&packed)?);
            view = view.follow(epoch.clone(), &mut keyring)?;
            let is_other = |own: SignedHead| own.head.epoch == epoch.epoch() && own != epoch.head;
            ensure!(!signed.is_some_and(is_other), "it holds another history");
            epochs.push(epoch.to_bytes().into());
        }
        Ok((view, Command::TakeBack { checkpoint: checkpoint.map(|it| it.to_bytes().into()), epochs }))
    })
    .await?;
    let newest = view.latest().context("it has no epoch")?.head.head;
    ensure!(compare(shared, &newest).await == Finding::Lacking, "it has nothing new");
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

/// Commits each head that a majority builds, upon which the nodes sign it.
async fn record_heads(shared: &Shared, term: Term) -> Result<()> {
    let (mut proposed, mut outcomes) = (shared.ledger.lock().recorded, FuturesUnordered::new());
    loop {
        let is_halted = shared.ledger.lock().fork.is_some();
        if !is_halted && let Some(agreed) = shared.agreement.agreed(proposed) {
            proposed = agreed;
            let command = Command::Record { epoch: Epoch(agreed.end.0 - 1), head: agreed.head.0 };
            outcomes.push(shared.consensus.propose(term, command).await);
            sleep(RECORD_GAP).await;
        }
        tokio::select! {
            Some(outcome) = outcomes.next() => drop(outcome.context("the lead was lost")?),
            () = shared.agreement.changed() => {}
        }
    }
}

/// Halts the feed if a relay shows a head that is not this history's.
async fn watch_relays(shared: &Shared, term: Term) -> Result<()> {
    loop {
        sleep(HEAR_EVERY).await;
        let shown = hear_relays(shared, false).await;
        if shown.is_empty() {
            continue;
        }
        // Followers may have signed what is not applied here yet, and a new leader what is not even logged here.
        shared.consensus.lead().await?;
        let open = shared.ledger.lock().open.epoch;
        shared.outlet.signed().wait_for(|signed| *signed >= open).await?;
        for (relay, head) in &shown {
            if matches!(compare(shared, head).await, Finding::Lacking | Finding::Contradicted) {
                declare_fork(shared, term, relay, head).await?;
            }
        }
    }
}

async fn declare_fork(shared: &Shared, term: Term, relay: &str, head: &Head) -> Result<()> {
    if shared.ledger.lock().fork.is_none() {
        let reason = format!(
            "relay {relay} holds a signed head for epoch {} that is not in this exchange's history, as when it was \
             restored from copies while no relay answered. Restore it again with that relay running, which gives up \
             what it has signed since; or keep this history with `tickproof keys rotate`, and erase the relays that \
             hold the other",
            head.epoch
        );
        let command = Command::Fork { serial: head.serial, reason };
        shared.consensus.propose(term, command).await.await.context("the lead was lost")?;
    }
    Ok(())
}

/// What a relay's head says about this node's history.
#[derive(PartialEq, Eq)]
enum Finding {
    Nothing,
    /// This node has built the same, and the log has not recorded it.
    Unrecorded,
    /// It is past the log, or differs from an epoch that is not signed yet.
    Lacking,
    /// It differs from a signed epoch.
    Contradicted,
}

async fn compare(shared: &Shared, head: &Head) -> Finding {
    let (open, key) = {
        let ledger = shared.ledger.lock();
        (ledger.open.epoch, ledger.delegation)
    };
    let (Some(view), epoch) = (shared.outlet.view(), head.epoch) else { return Finding::Nothing };
    // An earlier key may have been replaced for leaking, and its holder must not be able to halt or move the feed.
    if key.is_some_and(|key| head.serial < key.serial) {
        return Finding::Nothing;
    }
    if epoch >= open {
        return Finding::Lacking;
    }
    let is_signed = epoch < view.end();
    let own = match shared.agreement.own_head(epoch) {
        None if is_signed => shared.outlet.signed_head(epoch).await,
        recent => recent,
    };
    match (own.map(|own| own == head.digest(&shared.feed)), is_signed) {
        (None, _) | (Some(true), true) => Finding::Nothing,
        (Some(true), false) => Finding::Unrecorded,
        (Some(false), true) => Finding::Contradicted,
        (Some(false), false) => Finding::Lacking,
    }
}

/// Asks the operator's relays, and every listed one. This node's list may be old, so it takes theirs meanwhile. If it
/// must `insist` and knows of none, it gives them the same time to call: each hands its list to its upstreams.
async fn hear_relays(shared: &Shared, insist: bool) -> Shown {
    let (feed, deadline) = (shared.feed, Instant::now() + HEARING_TIME);
    let ask = |relay: String| async move {
        loop {
            match inspect(&feed, &relay).await {
                Err(_) if insist => sleep(REDIAL).await,
                answer => return (relay, answer.ok()),
            }
        }
    };
    let server = &shared.outlet.server;
    let (mut asked, mut answers, mut shown) = (BTreeSet::new(), FuturesUnordered::new(), Shown::new());
    loop {
        let relays_changed = server.relays_changed();
        let known = server.relays().into_iter().chain(shared.upstreams.iter().cloned());
        answers.extend(known.filter(|relay| asked.insert(relay.clone())).map(ask));
        let next = async {
            if insist && asked.is_empty() { std::future::pending().await } else { answers.next().await }
        };
        let answer = tokio::select! {
            answer = timeout_at(deadline, next) => answer,
            () = relays_changed => continue,
        };
        let Ok(Some((relay, answer))) = answer else { return shown };
        let Some(Report { newest, relays, .. }) = answer else { continue };
        relays.into_iter().for_each(|list| server.offer_relays(list));
        let mut keyring = Keyring::new(feed, 0);
        if let Some(Ok(head)) =
            newest.map(|(key, head)| keyring.admit(&key).and_then(|()| keyring.verify(&head)))
        {
            shared.shown_serial.fetch_max(head.head().serial, Ordering::Relaxed);
            shown.insert(relay, *head.head());
        }
    }
}
