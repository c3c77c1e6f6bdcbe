//! Asks the relays for their newest heads, and judges those against this node's history.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tickproof_core::{Epoch, Head, Keyring};
use tickproof_feed::{CallError, Report, Visit};
use tokio::time::{Instant, sleep, timeout_at};

use crate::recovery::own_relays;
use crate::shared::Shared;

/// How long the relays have to answer in one round, and how long one that is not on this node's list has to call.
pub(crate) const HEARING_TIME: Duration = Duration::from_secs(3);

/// The pause before a relay is called again at a cold start, when it may be starting too.
pub(crate) const REDIAL: Duration = Duration::from_millis(50);

/// A genuine head that each relay has shown.
pub(crate) type Shown = BTreeMap<String, Head>;

/// Orders heads, across keys too.
pub(crate) fn rank(head: &Head) -> (u32, Epoch) {
    (head.serial, head.epoch)
}

/// The listed relays, and the operator's own.
pub(crate) fn known_relays(shared: &Shared) -> BTreeSet<String> {
    shared.outlet.server.relays().into_iter().chain(own_relays::known(shared)).collect()
}

/// Asks the known relays, and gives the genuine head, if any, of each that answers. The newest of each is also kept in
/// [`Shared::shown`]. This node's list may be old, so it takes theirs meanwhile, and swaps revocations and lineups.
/// If it must `insist` and knows of none,
/// it gives them the same time to call: each hands its list to its upstreams.
pub(crate) async fn hear_relays(shared: &Shared, insist: bool) -> BTreeMap<String, Option<Head>> {
    let (server, deadline) = (&shared.outlet.server, Instant::now() + HEARING_TIME);
    let ask = |relay: String| async move {
        loop {
            match hear(shared, &relay, insist).await {
                Err(_) if insist => sleep(REDIAL).await,
                answer => return (relay, answer),
            }
        }
    };
    let (mut asked, mut answers, mut heard) = (BTreeSet::new(), FuturesUnordered::new(), BTreeMap::new());
    loop {
        let relays_changed = server.relays_changed();
        answers.extend(known_relays(shared).into_iter().filter(|relay| asked.insert(relay.clone())).map(ask));
        let next = async {
            if insist && asked.is_empty() { std::future::pending().await } else { answers.next().await }
        };
        let answer = tokio::select! {
            answer = timeout_at(deadline, next) => answer,
            () = relays_changed => continue,
        };
        let Ok(Some((relay, answer))) = answer else { return heard };
        heard.extend(answer.map(|head| (relay, head)));
    }
}

/// The genuine head, if any, that one relay shows. If this must `insist`, one that expects more has not answered yet.
async fn hear(shared: &Shared, relay: &str, insist: bool) -> Result<Option<Head>, CallError> {
    let (mut visit, server) = (Visit::start(&shared.feed, relay).await?, &shared.outlet.server);
    let finished = match visit.swap_revocations(server.revocations()).await {
        Ok(revocations) => {
            server.offer_revocations(revocations).await.ok();
            let swapped = visit.swap_lineups(server.lineup()).await;
            server.offer_lineup(swapped.as_ref().ok().cloned().flatten()).await;
            if insist && swapped.is_ok() { visit.final_report().await } else { swapped.map(drop) }
        }
        // A relay of the release before hangs up, having no more to say.
        Err(CallError::Io(error)) if error.kind() == ErrorKind::UnexpectedEof => Ok(()),
        Err(error) => Err(error),
    };
    let Report { newest, relays, .. } = visit.report;
    relays.into_iter().for_each(|list| server.offer_relays(list));
    let mut keyring = Keyring::new(shared.feed, 0);
    let head = newest.and_then(|(key, head)| keyring.admit(&key).and_then(|()| keyring.verify(&head)).ok());
    let head = head.map(|verified| *verified.head());
    if let Some(head) = head {
        let mut shown = shared.shown.lock();
        let kept = shown.entry(relay.into()).or_insert(head);
        *kept = std::cmp::max_by_key(*kept, head, rank);
    }
    finished.err().filter(|_| insist).map_or(Ok(head), Err)
}

/// What a relay's head says about this node's history.
#[derive(PartialEq, Eq)]
pub(crate) enum Finding {
    Nothing,
    /// This node has built the same, and the log has not recorded it.
    Unrecorded,
    /// It is past the log, or differs from an epoch that is not signed yet.
    Lacking,
    /// It differs from a signed epoch.
    Contradicted,
}

pub(crate) async fn compare(shared: &Shared, head: &Head) -> Finding {
    // An earlier key may have been replaced for leaking, and its holder must not be able to halt or move the feed.
    if shared.ledger.lock().delegation.is_some_and(|key| head.serial < key.serial) {
        return Finding::Nothing;
    }
    let is_signed = shared.outlet.view().is_some_and(|view| head.epoch < view.end());
    let own = match shared.agreement.own_head(head.epoch) {
        None if is_signed => shared.outlet.signed_head(head.epoch).await,
        recent => recent,
    };
    match (own.map(|own| own == head.digest(&shared.feed)), is_signed) {
        (None | Some(true), true) => Finding::Nothing,
        (Some(true), false) => Finding::Unrecorded,
        (Some(false), true) => Finding::Contradicted,
        (None | Some(false), false) => Finding::Lacking,
    }
}

/// What to tell the operator while `head` is [`Finding::Lacking`].
pub(crate) fn of_lacking(relay: &str, head: &Head) -> String {
    format!(
        "relay {relay} holds epoch {}, signed by this exchange, whose log lacks it, as after a restore. It goes on \
         once a relay has handed that history over. If none can, `tickproof keys rotate --give-up-other-history` \
         signs those epochs a second time, without their trades, and the relays that hold \
         them must be erased",
        head.epoch
    )
}
