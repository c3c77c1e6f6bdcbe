//! Commits to the log the signed history that only relays hold.
//!
//! The first relay to answer may hold a history that was given up. So the choice waits for the operator's plan, and for
//! every witness that the plan does not give up.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tickproof_core::{Head, Relation, Timeline};
use tickproof_feed::wire::endpoint;
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, View};
use tokio::time::sleep;

use crate::command::Command;
use crate::consensus::Term;
use crate::recovery::known_relays::rank;
use crate::recovery::newest_page::{self, NewestPage};
use crate::recovery::relay_heads::{Finding, compare, of_fork, of_lacking, of_silence};
use crate::recovery::state::Recovery;
use crate::recovery::{reach, relay_files};

/// How long one relay is asked for its newest page before the next is too.
const HEAD_START: Duration = Duration::from_millis(500);

/// Commits a step towards the heads that relays have shown. Those at the `heard` endpoints have answered. Says whether
/// there was nothing to take back, as when this node has signed another history.
pub(crate) async fn take_back(node: &Recovery, term: Term, heard: &BTreeSet<String>) -> Result<bool> {
    let plan_changed = node.relays.plan_changed();
    // A node that builds other heads than the log's stops here, before it can call a relay's a fork.
    let open = node.ledger.lock().open.epoch;
    let recorded = node.ledger.lock().recorded.end;
    node.outlet.signed().wait_for(|signed| *signed >= recorded).await?;
    node.agreement.built(open).await;
    reach::review(node).await;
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
    let mut own = node.outlet.view().context("starting")?;
    if let Some(left) = cut_off_from(node, &own).filter(|_| ahead.is_empty()) {
        ahead = shown.iter().filter(|(_, head)| is_cut_off(node, head)).collect();
        own = left;
    }
    ahead.sort_by_key(|(_, head)| Reverse(rank(head)));
    let Some((first, newest)) = ahead.first() else {
        // A majority on another build would not come to the same head.
        if let Some(head) = unrecorded.into_iter().max_by_key(|head| head.epoch) {
            commit(node, term, Command::Record { epoch: head.epoch, head: head.digest(&node.feed).0 })
                .await?;
        }
        return Ok(true);
    };
    // The head is known only in memory, and members that are not in doubt would sign over it after a restart.
    if !node.agreement.doubt.blocks() && !node.ledger.lock().is_halted() {
        commit(node, term, Command::Halt).await?;
    }
    let silent = Vec::from_iter(node.relays.awaited().into_iter().filter(|it| !heard.contains(endpoint(it))));
    let has_plan = node.relays.plan().is_some();
    wait_for(node, of_silence(&silent).filter(|_| has_plan).unwrap_or_else(|| of_lacking(first, newest)));
    if !has_plan || !silent.is_empty() {
        return Ok(false);
    }
    let page = tokio::select! {
        page = next_page(node, &own, &ahead) => page?,
        // The operator may have given a slow relay up.
        () = plan_changed => None,
    };
    if let Some(page) = page {
        commit(node, term, page.command).await?;
    }
    Ok(false)
}

fn wait_for(node: &Recovery, reason: String) {
    if std::mem::replace(&mut *node.cold_start.lock(), reason.clone()) != reason {
        tracing::warn!(reason, "taking no trades");
    }
}

/// The view from which this node leapt to `own`, if every relay that has shown as much has since been given up. Files are
/// proven from the newest head backwards, so what such a relay never handed over would cut off all that the others hold.
///
/// A restart forgets which relay that was, so it is enough that some relay is given up and no other shows as much.
/// `tests/model/taking_back.rs` checks this.
fn cut_off_from(node: &Recovery, own: &View) -> Option<Arc<View>> {
    let taken = rank(&own.latest()?.head.head);
    let is_cut_off = node.agreement.doubt.taken_back_at() > 0
        && node
            .relays
            .all()
            .iter()
            .chain(node.relays.ever_shown().keys())
            .any(|it| node.relays.is_given_up(it))
        && node.relays.shown().values().all(|head| rank(head) < taken);
    node.left.lock().clone().filter(|_| is_cut_off)
}

/// Whether the log has to step back to `head`, since a missing page keeps its files from being proven. It drops a file of
/// trades that has come only if the other witnesses [show](reach) that those were not acknowledged. Otherwise the gap stays.
pub(crate) fn is_cut_off(node: &Recovery, head: &Head) -> bool {
    let is_later = |id: &FileId, kind| id.kind == kind && id.page >= head.epoch.next().0 / PAGE_EPOCHS;
    node.outlet.view().is_some_and(|own| {
        let archive = own.archive();
        cut_off_from(node, &own).is_some_and(|left| head.epoch >= left.end())
            && archive.missing(&own).iter().any(|id| is_later(id, Kind::Page))
            && (reach::is_attested(&node.relays, |_| true)
                || !archive.files().any(|id| is_later(&id, Kind::Trades) && archive.has(id)))
    })
}

/// What to take back next from the relays that are `ahead` of `own`, newest first. The part that the operator's own relays
/// hold comes first, with its files, so that another company can withhold only what it alone has.
async fn next_page(
    node: &Recovery,
    own: &Arc<View>,
    ahead: &[(&String, &Head)],
) -> Result<Option<NewestPage>> {
    if node.left.lock().is_some()
        && let Some(reason) = relay_files::lacking(node, &node.relays.awaited()).await?
    {
        wait_for(node, reason);
        return Ok(None);
    }
    let timeline = |(_, head): &(&String, &Head)| Timeline::of(head.serial);
    let latest = ahead.chunk_by(|a, b| timeline(a) == timeline(b)).next().unwrap_or_default();
    let Some(newest) = fetch_newest(node, own, latest).await else { return Ok(None) };
    let trusted = Vec::from_iter(ahead.iter().copied().filter(|(relay, _)| node.relays.is_own(relay)));
    if trusted.first().is_some_and(|(_, head)| head.epoch.0 / PAGE_EPOCHS < newest.head.epoch.0 / PAGE_EPOCHS)
        && let Some(part) = fetch_newest(node, own, &trusted).await
        && part.view.lineage().relation(&newest.view.lineage()) == Relation::Behind
    {
        return Ok(Some(part));
    }
    Ok(Some(newest))
}

/// The first page that reaches the head of the first of `relays`, or failing that the newest that any hands over. So one
/// that is silent, or gives a little at a time, holds up no other.
async fn fetch_newest(node: &Recovery, own: &Arc<View>, relays: &[(&String, &Head)]) -> Option<NewestPage> {
    let mut pages =
        FuturesUnordered::from_iter((0..).zip(relays).map(|(place, (relay, shown))| async move {
            sleep(HEAD_START * place).await;
            let page = newest_page::fetch(node, own, relay, shown).await;
            let page = page
                .inspect_err(|error| tracing::warn!(relay, "cannot take history back: {error:#}"))
                .ok()?;
            let is_new = page.head == **shown || compare(node, &page.head).await == Finding::Lacking;
            (is_new && Timeline::of(page.head.serial) >= Timeline::of(shown.serial)).then_some(page)
        }));
    let (wanted, mut newest) = (rank(relays.first()?.1), None);
    while let Some(page) = pages.next().await {
        newest = newest.into_iter().chain(page).max_by_key(|page| rank(&page.head));
        if newest.as_ref().is_some_and(|page| rank(&page.head) >= wanted) {
            break;
        }
    }
    newest
}

/// Halts the feed, since a relay holds another history.
pub(crate) async fn declare_fork(node: &Recovery, term: Term, relay: &str, head: &Head) -> Result<()> {
    if node.ledger.lock().fork.is_none() {
        commit(node, term, Command::Fork { serial: head.serial, reason: of_fork(relay, head) }).await?;
    }
    Ok(())
}

pub(crate) async fn commit(node: &Recovery, term: Term, command: Command) -> Result<()> {
    node.consensus.propose(term, command).await.await.map(drop).context("the lead was lost")
}
