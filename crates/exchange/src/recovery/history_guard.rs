//! The leader's guard over the one history: it records the heads that may be signed, and compares them with the relays'.
//!
//! Members that were all restored from copies agree with each other, and only relays hold proof of what came after.
//! So a leader that started from cold, or whose members are in [doubt](crate::recovery::doubt), hears them before anything is
//! signed, and takes back what its log lacks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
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
use crate::recovery::relay_heads::{Finding, REDIAL, compare, hear_relays, known_relays, of_lacking, rank};
use crate::recovery::{lineup, revocation};
use crate::shared::Shared;

/// How often the relays are asked while members are in doubt.
const HEAR_AGAIN: Duration = Duration::from_millis(500);

/// How often a running exchange asks the relays.
const HEAR_EVERY: Duration = Duration::from_secs(5);

/// How long one relay has to hand over its newest checkpoint, and again for each epoch after it.
const FETCH_TIME: Duration = Duration::from_secs(30);
/// What each symbol adds to that, since the checkpoint grows with them, and so does the relay's rest after packing it.
const SYMBOL_TIME: Duration = Duration::from_micros(100);
const LATE: &str = "no answer in time";

/// How long it is asked before the next is too.
const HEAD_START: Duration = Duration::from_millis(500);

/// The least time between two heads in the log.
const RECORD_GAP: Duration = Duration::from_millis(2);

/// A feed that is younger than this starts without any relay.
const DEPLOYING_TIME: Duration = Duration::from_secs(60);

const UNHEARD: &str = "no relay has answered, and these are the folders that `init` made, so the feed may have run from other \
    copies of them. Start a listed relay, and any unlisted relay that feeds it; if the feed has run before, first \
    `restore` a backup";

pub(crate) const HEARING: &str = "asking the relays for their newest heads, as after every start from cold";

/// Guards the history whenever this node leads.
pub(crate) async fn guard(shared: &Shared) {
    let mut leader = shared.consensus.leader();
    loop {
        if *leader.borrow_and_update() != Some(shared.id) {
            leader.changed().await.ok();
            continue;
        }
        tokio::select! {
            _ = leader.changed() => {}
            _ = lead(shared) => sleep(REDIAL).await,
        }
        shared.is_withheld.store(false, Ordering::SeqCst);
    }
}

/// Ends once members are in doubt, or with an error once this node is out of touch with a majority.
async fn lead(shared: &Shared) -> Result<()> {
    let term = shared.consensus.lead().await?;
    shared.agreement.ask_anew();
    if !shared.agreement.is_current() {
        start_from_cold(shared, term).await?;
        shared.agreement.set_current(true);
    }
    tokio::select! {
        ended = record_heads(shared, term) => ended,
        ended = watch_relays(shared, term) => ended,
        ended = lineup::publish(shared) => ended,
        () = shared.agreement.doubt.until_blocks(true) => {
            shared.agreement.set_current(false);
            Ok(())
        }
    }
}

/// Silence delays a restart by one round, and no more unless members are in doubt. It is they who wait for every relay.
async fn start_from_cold(shared: &Shared, term: Term) -> Result<()> {
    let doubt = &shared.agreement.doubt;
    *shared.cold_start.lock() = HEARING.into();
    loop {
        shared.agreement.set_current(false);
        let heard = hear_relays(shared, true).await;
        if heard.is_empty() && may_be_redeployed(shared) {
            *shared.cold_start.lock() = UNHEARD.into();
            sleep(REDIAL).await;
            continue;
        }
        revocation::commit_known(shared).await?;
        let taken = take_back(shared, term).await?;
        let may_come = doubt.blocks() && known_relays(shared).iter().any(|relay| !heard.contains_key(relay));
        shared.is_withheld.store(taken == Taken::InVain && !may_come, Ordering::SeqCst);
        if taken != Taken::All {
            sleep(REDIAL).await;
        } else if timeout(HEAR_AGAIN, doubt.until_blocks(false)).await.is_ok() {
            // The members may just have heard a relay that this round has not, and it may know of a revocation.
            if may_come {
                hear_relays(shared, false).await;
                revocation::commit_known(shared).await?;
            }
            return Ok(());
        } else {
            let members =
                Vec::from_iter(doubt.blocking().iter().map(|id| format!("exchange-{id}"))).join(", ");
            *shared.cold_start.lock() = format!(
                "waiting for {members} to hear the relays and fetch their history, as after a restore"
            );
        }
    }
}

/// Whether the log is still `init`'s, although the feed may have run since. Those folders are meant to be copied, so only a
/// relay can tell a first deployment from another after all disks were lost.
fn may_be_redeployed(shared: &Shared) -> bool {
    let age_ns = shared.dialer.host.wall_ns().saturating_sub(shared.feed.genesis_ns);
    let is_unused = shared.ledger.lock().open.epoch == Epoch(0);
    is_unused && Duration::from_nanos(age_ns) > DEPLOYING_TIME && !known_relays(shared).is_empty()
}

/// What has been taken back, of the history behind the heads that relays have shown.
#[derive(PartialEq, Eq)]
enum Taken {
    /// There is no more, or it cannot be since this node has signed another.
    All,
    Some,
    /// No relay hands any over.
    InVain,
}

/// Commits what the log lacks of those heads, as far as one relay hands it over.
async fn take_back(shared: &Shared, term: Term) -> Result<Taken> {
    // No publisher may be waiting for epochs that are about to be dropped.
    shared.door.subscribe().wait_for(Result::is_err).await?;
    // A node that builds other heads than the log's stops here, before it can call a relay's a fork.
    let open = shared.ledger.lock().open.epoch;
    let recorded = shared.ledger.lock().recorded.end;
    shared.outlet.signed().wait_for(|signed| *signed >= recorded).await?;
    shared.agreement.built(open).await;
    let (shown, mut ahead, mut unrecorded) = (shared.shown.lock().clone(), Vec::new(), Vec::new());
    for (relay, head) in &shown {
        match compare(shared, head).await {
            Finding::Nothing => {}
            Finding::Unrecorded => unrecorded.push(head),
            Finding::Lacking => ahead.push((relay, head)),
            Finding::Contradicted => {
                return declare_fork(shared, term, relay, head).await.map(|()| Taken::All);
            }
        }
    }
    ahead.sort_by_key(|(_, head)| std::cmp::Reverse(rank(head)));
    let Some((first, newest)) = ahead.first() else {
        // A majority on another build would not come to the same head.
        if let Some(head) = unrecorded.into_iter().max_by_key(|head| head.epoch) {
            let command = Command::Record { epoch: head.epoch, head: head.digest(&shared.feed).0 };
            shared.consensus.propose(term, command).await.await.context("the lead was lost")?;
        }
        return Ok(Taken::All);
    };
    let reason = of_lacking(first, newest);
    if std::mem::replace(&mut *shared.cold_start.lock(), reason.clone()) != reason {
        tracing::warn!(reason, "taking no trades");
    }
    let Some(command) = fetch_newest(shared, &ahead).await else { return Ok(Taken::InVain) };
    shared.consensus.propose(term, command).await.await.context("the lead was lost")?;
    Ok(Taken::Some)
}

/// The first page that reaches the head of the first of `relays`, or failing that the newest that any hands over. So one
/// that is silent, or gives a little at a time, holds up no other.
async fn fetch_newest(shared: &Shared, relays: &[(&String, &Head)]) -> Option<Command> {
    let unpacking = &Arc::default();
    let mut pages = FuturesUnordered::from_iter((0..).zip(relays).map(|(place, (relay, head))| async move {
        sleep(HEAD_START * place).await;
        let page = fetch(shared, relay, head.lanes, unpacking).await;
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
    shared: &Shared,
    relay: &str,
    symbols: u32,
    unpacking: &Arc<Mutex<()>>,
) -> Result<(Head, Command)> {
    let (feed, own) = (shared.feed, shared.outlet.view().context("starting")?);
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
        let heard = hear_relays(shared, false).await;
        revocation::commit_known(shared).await?;
        let shown = Vec::from_iter(heard.into_iter().filter_map(|(relay, head)| Some((relay, head?))));
        if shown.is_empty() {
            continue;
        }
        // Followers may have signed what is not applied here yet, and a new leader what is not even logged here.
        shared.consensus.lead().await?;
        // With members in doubt, a later head is one to take back.
        shared.agreement.doubt.sound_majority().await;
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
             restored without that relay. Erase every relay that has followed it since, and restore it again from the \
             same backup with that relay running, which gives up what it has signed since; or keep this history with `tickproof keys rotate --give-up-other-history`, and erase the relays \
             that hold the other",
            head.epoch
        );
        let command = Command::Fork { serial: head.serial, reason };
        shared.consensus.propose(term, command).await.await.context("the lead was lost")?;
    }
    Ok(())
}
