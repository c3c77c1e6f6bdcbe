//! Asks the relays for their newest heads, and judges those against this node's history.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tickproof_core::{Delegation, Head, Keyring, SignedHead, Timeline};
use tickproof_feed::wire::{Knowledge, endpoint, invalid};
use tickproof_feed::{CallError, Report, Visit};
use tickproof_forest::View;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::recovery::newest_page::is_of_later_timeline;
use crate::recovery::state::Recovery;

/// How long a relay has for each answer, and how long one that is not on this node's list has to call.
pub(crate) const HEARING_TIME: Duration = Duration::from_secs(3);

/// How long other relays have once enough have answered.
const OTHERS_TIME: Duration = Duration::from_millis(200);

/// The pause before a relay is called again at a cold start, when it may be starting too.
pub(crate) const REDIAL: Duration = Duration::from_millis(50);

/// Asks the relays, and gives the genuine head, if any, of each that answers. This node's list may be old, so it takes theirs
/// meanwhile, and swaps spent names and lineups. If it must `insist`, it calls again those that do not answer.
pub(crate) async fn hear_relays(node: &Recovery, insist: bool) -> BTreeMap<String, Option<Head>> {
    hear_until(node, insist, |_| false).await
}

/// The same, but it ends soon after those that have answered are enough.
pub(crate) async fn hear_until(
    node: &Recovery,
    insist: bool,
    is_enough: impl Fn(&BTreeMap<String, Option<Head>>) -> bool,
) -> BTreeMap<String, Option<Head>> {
    let deadline = Instant::now() + HEARING_TIME;
    let ask = |relay: String| async move {
        loop {
            let answer = hear(node, &relay, insist, deadline).await;
            if answer.is_ok() || !insist || Instant::now() >= deadline {
                node.relays.note_call(&relay, answer.is_ok());
                return (relay, answer);
            }
            sleep(REDIAL).await;
        }
    };
    let (mut asked, mut answers, mut heard) = (BTreeSet::new(), FuturesUnordered::new(), BTreeMap::new());
    let mut ends_at = None;
    loop {
        let relays_changed = node.relays.changed();
        answers.extend(node.relays.asked().into_iter().filter(|relay| asked.insert(relay.clone())).map(ask));
        if is_enough(&heard) {
            ends_at.get_or_insert(Instant::now() + OTHERS_TIME);
        }
        let answer = tokio::select! {
            answer = answers.next() => answer,
            () = sleep_until(ends_at.unwrap_or(deadline)), if ends_at.is_some() => None,
            () = relays_changed => continue,
        };
        let Some((relay, answer)) = answer else { return heard };
        heard.extend(answer.map(|head| (relay, head)));
    }
}

/// The genuine head, if any, that one relay shows. If this must `insist`, one that expects more has not answered yet, and
/// neither has a witness that does not prove who it is.
async fn hear(
    node: &Recovery,
    relay: &str,
    insist: bool,
    greets_by: Instant,
) -> Result<Option<Head>, CallError> {
    let mut visit = answer_by(greets_by, Visit::start(&node.feed, relay)).await?;
    // What it has shown counts even if this call is dropped.
    let mut head = note_report(node, relay, &visit.report);
    let (server, soon) = (&node.outlet.server, || Instant::now() + HEARING_TIME);
    let finished = async {
        let revocations = answer_by(soon(), visit.swap_revocations(server.revocations())).await?;
        server.offer_revocations(revocations).await.ok();
        let lineup = answer_by(soon(), visit.swap_lineups(server.lineup())).await?;
        if insist {
            answer_by(soon(), visit.final_report()).await?;
            head = note_report(node, relay, &visit.report);
        }
        if insist && node.relays.is_witness(relay) {
            let knowledge = answer_by(soon(), testimony(node, relay, &mut visit)).await?;
            head = note_head(node, relay, knowledge.newest.map(|it| (it.0, it.1))).or(head);
            node.relays.note_folder(relay, knowledge.is_new || head.is_none());
            node.relays.note_lineup(&node.feed, lineup);
        }
        Ok(())
    };
    finished.await.err().filter(|_| insist).map_or(Ok(head), Err)
}

/// What a witness knows, unless the relay at its address lacks its newest credentials.
pub(crate) async fn testimony(
    node: &Recovery,
    relay: &str,
    visit: &mut Visit,
) -> Result<Knowledge, CallError> {
    let (knowledge, issued_ms) = visit.knowledge(&node.feed, relay).await?;
    let is_proven =
        issued_ms.is_some_and(|issued_ms| node.outlet.server.is_newest_issue(endpoint(relay), issued_ms));
    is_proven.then_some(knowledge).ok_or_else(|| invalid("it lacks the witness's credentials").into())
}

async fn answer_by<T>(
    deadline: Instant,
    call: impl Future<Output = Result<T, CallError>>,
) -> Result<T, CallError> {
    timeout_at(deadline, call).await.map_err(io::Error::from)?
}

/// Takes a relay's list of relays, and gives its head if that is genuine.
fn note_report(node: &Recovery, relay: &str, report: &Report) -> Option<Head> {
    report.relays.iter().for_each(|list| node.outlet.server.offer_relays(list.clone()));
    note_head(node, relay, report.newest)
}

fn note_head(node: &Recovery, relay: &str, newest: Option<(Delegation, SignedHead)>) -> Option<Head> {
    let ((key, head), mut keyring) = (newest?, Keyring::new(node.feed, 0));
    let head = *keyring.admit(&key).and_then(|()| keyring.verify(&head)).ok()?.head();
    node.relays.note_shown(relay, head);
    Some(head)
}

/// What a relay's head says about this node's history.
#[derive(PartialEq, Eq)]
pub(crate) enum Finding {
    Nothing,
    /// This node has built the same, and the log has not recorded it.
    Unrecorded,
    /// It is past the log or of a later timeline, or differs from an epoch that is not signed yet.
    Lacking,
    /// It differs from a signed epoch.
    Contradicted,
}

pub(crate) async fn compare(node: &Recovery, head: &Head) -> Finding {
    // An earlier key may have been replaced for leaking, and its holder must not be able to halt or move the feed.
    // But a rotation counts only once its key has signed, since a history that was rolled back may have gone on without it.
    let signed = node.outlet.view().and_then(|view| Some(view.latest()?.head.head.serial));
    let timeline = node.ledger.lock().delegation.map(|key| Timeline::of(key.serial));
    if Some(head.serial) < signed || Some(Timeline::of(head.serial)) < timeline {
        return Finding::Nothing;
    }
    if node.relays.has_parted(head) {
        return Finding::Contradicted;
    }
    let is_signed = node.outlet.view().is_some_and(|view| head.epoch < view.end());
    if is_signed && node.outlet.view().is_some_and(|view| is_of_later_timeline(&view, head)) {
        return Finding::Lacking;
    }
    let own = match node.agreement.own_head(head.epoch) {
        None if is_signed => node.outlet.signed_head(head.epoch).await,
        recent => recent,
    };
    match (own.map(|own| own == head.digest(&node.feed)), is_signed) {
        (None | Some(true), true) => Finding::Nothing,
        (Some(true), false) => Finding::Unrecorded,
        (Some(false), true) => Finding::Contradicted,
        (None | Some(false), false) => Finding::Lacking,
    }
}

/// Whether only its relay's stints can tell if `head` is of this history. This node has deleted that epoch, which lies within
/// a stop of the exchange, as every epoch that was signed twice does.
pub(crate) async fn needs_stints(node: &Recovery, own: &View, head: &Head) -> bool {
    own.lineage().stint_at(head.epoch).is_some_and(|stint| head.epoch < stint.resumed())
        && own.latest().is_some_and(|latest| latest.head.head.serial <= head.serial)
        && node.agreement.own_head(head.epoch).is_none()
        && node.outlet.signed_head(head.epoch).await.is_none()
}

/// Whether every relay answers, and none shows a head that is not this history's.
pub(crate) async fn all_agree(node: &Recovery) -> bool {
    let heard = hear_relays(node, false).await;
    for head in heard.values().flatten() {
        if matches!(compare(node, head).await, Finding::Lacking | Finding::Contradicted) {
            return false;
        }
    }
    node.relays.asked().iter().all(|relay| heard.contains_key(relay))
}

pub(crate) fn how_to_give_up(address: &str) -> String {
    format!("give up what only {address} holds with `tickproof recover --without {address}`")
}

/// What to tell the operator while a recovery waits for these relays, if there are any.
pub(crate) fn of_silence(silent: &[String]) -> Option<String> {
    let advice = how_to_give_up(silent.first()?);
    let (relays, them) = if silent.len() == 1 { ("relay", "it") } else { ("relays", "them") };
    Some(format!(
        "no answer from {relays} {}, which may hold trades that this node's log lacks, as after a restore. Start \
         {them}, and any unlisted relay that feeds {them}; or {advice}",
        silent.join(", "),
    ))
}

/// What to tell the operator while `head` is [`Finding::Lacking`].
pub(crate) fn of_lacking(relay: &str, head: &Head) -> String {
    format!(
        "relay {relay} holds epoch {}, signed by this exchange, whose log lacks it, as after a restore. To take \
         that history back, run `tickproof recover`. If no relay hands it over, {}",
        head.epoch,
        how_to_give_up(relay)
    )
}

/// The same for one that is [`Finding::Contradicted`].
pub(crate) fn of_fork(relay: &str, head: &Head) -> String {
    format!(
        "relay {relay} holds a signed head for epoch {} that is not in this exchange's history, as when the members' \
         disks were rolled back. To keep the relay's history, stop every relay that has followed the exchange since, \
         keep their folders, and restore a backup from before the two parted, as the manual says under \"Two histories\". \
         To keep the exchange's, {}",
        head.epoch,
        how_to_give_up(relay)
    )
}
