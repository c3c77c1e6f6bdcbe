//! The leader's guard over the one history: it records the heads that may be signed, and compares them with the relays'.
//!
//! Members that were all restored from copies agree with each other, and only relays hold proof of what came after.
//! So a leader that has not seen the feed move since it started or lost touch with most members, or whose members are in [doubt](crate::recovery::doubt), hears
//! them before anything is signed, and takes back what its log lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tickproof_core::Epoch;
use tickproof_feed::wire::endpoint;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::agreement::Agreed;
use crate::clock::Clock;
use crate::command::Command;
use crate::consensus::Term;
use crate::recovery::lineup;
use crate::recovery::newest_page::{self, FETCH_TIME};
use crate::recovery::relay_heads::{Finding, REDIAL, compare, hear_relays, hear_until, needs_stints};
use crate::recovery::state::Recovery;
use crate::recovery::take_back::{commit, declare_fork, take_back};
use crate::register::Registrar;

/// How often the relays are asked while members are in doubt.
const HEAR_AGAIN: Duration = Duration::from_millis(500);

/// How often a running exchange asks the relays.
const HEAR_EVERY: Duration = Duration::from_secs(5);

/// The least time between two heads in the log.
const RECORD_GAP: Duration = Duration::from_millis(2);

/// How long a head waits for another member's quotes, if those of its first majority differ or are lacking. An epoch without
/// quotes costs every relay several times the bytes.
const QUOTES_TIME: Duration = Duration::from_millis(20);

pub(crate) const HEARING: &str =
    "asking the witnesses for their newest heads, as after every start from cold";

/// Guards the history whenever this node leads. `door` is `Ok` while it takes trades.
pub(crate) async fn guard<T>(node: &Recovery, clock: &Clock, door: &watch::Sender<Result<T, String>>) {
    let mut leader = node.consensus.leader();
    loop {
        if *leader.borrow_and_update() != Some(node.dialer.id) {
            node.marks.forget();
            leader.changed().await.ok();
            continue;
        }
        tokio::select! {
            _ = leader.changed() => {}
            _ = lead(node, clock, door) => sleep(REDIAL).await,
        }
        node.missing_witnesses.lock().clear();
    }
}

/// Ends once members are in doubt, or with an error once this node is out of touch with a majority.
async fn lead<T>(node: &Recovery, clock: &Clock, door: &watch::Sender<Result<T, String>>) -> Result<()> {
    let steering = node.steering.lock().await;
    let term = node.consensus.lead().await?;
    node.agreement.ask_anew();
    let mut registrar = Registrar::new(node, term);
    if !node.agreement.is_current() || node.ledger.lock().seats.0.is_empty() {
        start_from_cold(node, clock, term, door, &mut registrar).await?;
        node.agreement.set_current(true);
    }
    drop(steering);
    tokio::select! {
        ended = registrar.keep_marking() => ended,
        ended = record_heads(node, term) => ended,
        ended = watch_relays(node, term) => ended,
        ended = fetch_stints(node) => ended,
        ended = lineup::publish(node) => ended,
        () = node.agreement.doubt.until_blocks(true) => {
            node.agreement.set_current(false);
            Ok(())
        }
        () = node.agreement.until_not_current() => Ok(()),
    }
}

/// Returns once the witnesses have answered, the log has all that any relay has shown, and a majority trusts its log.
async fn start_from_cold<T>(
    node: &Recovery,
    clock: &Clock,
    term: Term,
    door: &watch::Sender<Result<T, String>>,
    registrar: &mut Registrar<'_>,
) -> Result<()> {
    let (agreement, doubt) = (&node.agreement, &node.agreement.doubt);
    let mut heard = BTreeSet::new();
    *node.cold_start.lock() = HEARING.into();
    loop {
        agreement.set_current(false);
        // No register knows what was signed before its first mark.
        let (witnesses, is_unmarked) = (node.relays.named(), node.ledger.lock().seats.0.is_empty());
        let is_enough = |heard: &BTreeMap<String, _>| {
            let has_all = witnesses.all().iter().all(|it| heard.contains_key(it));
            has_all || !is_unmarked && witnesses.is_majority(|it| heard.contains_key(it))
        };
        let answers = hear_until(node, true, |heard| node.relays.plan().is_none() && is_enough(heard)).await;
        heard.extend(answers.keys().map(|relay| endpoint(relay).to_owned()));
        // No publisher may be waiting for epochs that are about to be dropped.
        door.subscribe().wait_for(Result::is_err).await.map(drop)?;
        if !take_back(node, term, &heard).await? {
            sleep(if node.relays.plan().is_some() { REDIAL } else { HEAR_AGAIN }).await;
            continue;
        }
        if timeout(HEAR_AGAIN, doubt.until_blocks(false)).await.is_err() {
            let members =
                Vec::from_iter(doubt.blocking().iter().map(|id| format!("exchange-{id}"))).join(", ");
            *node.cold_start.lock() = format!(
                "waiting for {members} to hear the relays and fetch their history. After a restore, that takes \
                 `tickproof recover`"
            );
            continue;
        }
        let mut missing = Vec::from_iter(
            witnesses.all().into_iter().filter(|it| is_unmarked && !heard.contains(endpoint(it))),
        );
        // What is given up may be signed anew only in a new timeline.
        for (relay, head) in node.relays.ever_shown() {
            if matches!(compare(node, &head).await, Finding::Lacking | Finding::Contradicted) {
                missing.push(relay);
            }
        }
        // A halted log signs nothing before `branch` has heard every relay.
        missing.retain(|_| !node.ledger.lock().is_halted());
        node.missing_witnesses.lock().clone_from(&missing);
        if missing.is_empty() {
            if node.ledger.lock().witnesses.present.is_empty() && !node.ledger.lock().is_halted() {
                commit(node, term, Command::Witnesses(witnesses)).await?;
            }
            // Meanwhile a recovery may bring more history to take back.
            let Some(may_be_signed) = registrar.fence(HEAR_AGAIN).await? else { continue };
            let now = node.feed.epoch_at(clock.agreed().await).unwrap_or_default();
            let at = now.max(node.ledger.lock().open.epoch).next();
            // A history that not even the witnesses know of may have other epochs in the place of the closed ones.
            return commit(
                node,
                term,
                if may_be_signed { Command::Resume { at } } else { Command::Restart { at } },
            )
            .await;
        }
        *node.cold_start.lock() = format!(
            "no answer from {}. A feed's first start needs every witness, to confirm that the members' disks are not old \
             copies. Start those with their newest credentials, or run `tickproof recover --without ADDRESS` for each that is gone",
            missing.join(", ")
        );
        sleep(REDIAL).await;
    }
}

/// Commits each head that a majority builds and most witnesses have marked, upon which the nodes sign it.
async fn record_heads(node: &Recovery, term: Term) -> Result<()> {
    let (mut proposed, mut outcomes) = (node.ledger.lock().recorded, FuturesUnordered::new());
    let mut quotes_due = None;
    loop {
        // A new timeline voids the heads that were built before it.
        let is_halted;
        (is_halted, proposed.taken_back_at) = {
            let ledger = node.ledger.lock();
            (ledger.is_halted(), ledger.recorded.taken_back_at)
        };
        let (marked, end) = (node.marks.changed(), node.marks.end(proposed.taken_back_at));
        let agreed = node.agreement.agreed(proposed, end).filter(|_| !is_halted);
        quotes_due = (agreed.as_ref().filter(|it| it.awaits_quotes))
            .map(|_| quotes_due.unwrap_or(Instant::now() + QUOTES_TIME))
            .filter(|due| Instant::now() < *due);
        if let Some(Agreed { recorded, quotes, .. }) = agreed.filter(|_| quotes_due.is_none()) {
            proposed = recorded;
            let command =
                Command::RecordQuoted { epoch: Epoch(recorded.end.0 - 1), head: recorded.head.0, quotes };
            outcomes.push(node.consensus.propose(term, command).await);
            sleep(RECORD_GAP).await;
        }
        tokio::select! {
            Some(outcome) = outcomes.next() => drop(outcome.context("the lead was lost")?),
            () = node.agreement.changed() => {}
            () = marked => {}
            () = sleep_until(quotes_due.unwrap_or(Instant::now())), if quotes_due.is_some() => {}
        }
    }
}

/// Fetches the stints behind each head that cannot be judged without them. `watch_relays` acts on what they show.
async fn fetch_stints(node: &Recovery) -> Result<()> {
    let mut agreeing = BTreeMap::new();
    loop {
        sleep(HEAR_EVERY).await;
        for (relay, head) in node.relays.shown() {
            let own = node.outlet.view().context("starting")?;
            if agreeing.get(&relay) != Some(&head)
                && node.relays.asked().contains(&relay)
                && !node.relays.has_parted(&head)
                && needs_stints(node, &own, &head).await
                && let Ok(Ok(_)) = timeout(FETCH_TIME, newest_page::fetch(node, &own, &relay, &head)).await
            {
                agreeing.insert(relay, head);
            }
        }
    }
}

/// Halts the feed if a relay shows a head that is not this history's.
async fn watch_relays(node: &Recovery, term: Term) -> Result<()> {
    loop {
        sleep(HEAR_EVERY).await;
        let heard = hear_relays(node, false).await;
        let shown = Vec::from_iter(heard.into_iter().filter_map(|(relay, head)| Some((relay, head?))));
        if shown.is_empty() {
            continue;
        }
        if node.ledger.lock().is_recovering {
            // Nothing has been signed since the restore, so what a relay shows can still be taken back.
            for (_, head) in &shown {
                if matches!(compare(node, head).await, Finding::Unrecorded | Finding::Lacking) {
                    node.agreement.set_current(false);
                    return Ok(());
                }
            }
            continue;
        }
        // Followers may have signed what is not applied here yet, and a new leader what is not even logged here.
        node.consensus.lead().await?;
        // With members in doubt, a later head is one to take back.
        node.agreement.doubt.sound_majority().await;
        let open = node.ledger.lock().open.epoch;
        node.outlet.signed().wait_for(|signed| *signed >= open).await?;
        for (relay, head) in &shown {
            if matches!(compare(node, head).await, Finding::Lacking | Finding::Contradicted) {
                declare_fork(node, term, relay, head).await?;
            }
        }
    }
}
