//! Ends this node's [doubt](crate::recovery::doubt), on evidence and never on silence.
//!
//! Either a majority that is not in doubt runs beside it, whose logs hold all that was committed. Or every relay has
//! answered, the log has the newest head of each, and this node has every file that any of them will give. The files
//! cannot wait: relays count their retention in epochs, so signing an outage's epochs makes them delete what they hold.
//! For the same reason it lets a member that [keeps more](crate::recovery::retentions) go first.
//!
//! A disk that seems whole and is vouched for has the operator's word as its evidence. It gives the relays one round, as
//! any start from cold does.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use tickproof_core::{Epoch, Head, Keyring};
use tickproof_feed::wire::unpack;
use tickproof_feed::{MAX_DATA_BYTES, Visit, decode};
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::consensus::Mark;
use crate::recovery::own_relays::{self, OWN_RELAYS_FILE};
use crate::recovery::relay_heads::{
    Finding, HEARING_TIME, compare, hear_relays, known_relays, of_lacking, rank,
};
use crate::recovery::{lineup, rebuild_pages, salvage, unproven_files};
use crate::shared::Shared;

/// The pause between two looks at what is still to be done.
const POLL: Duration = Duration::from_millis(50);

/// Once no file has come for this long, the relays are asked whether they have any of the rest.
const STALL_TIME: Duration = Duration::from_secs(2);

/// Relays that are asked that at once. Each that has a file answers by sending it.
pub(crate) const ASKED_AT_ONCE: usize = 8;

/// Returns only if the disk fails.
pub(crate) async fn run(shared: &Shared, mark: Mark) -> Result<()> {
    let doubt = &shared.agreement.doubt;
    // Until then its log may never reach the floor, and the members' word may be of disks that are lost first.
    shared.consensus.caught_up().await;
    loop {
        doubt.until_own(true).await;
        let taken_back_at = tokio::select! {
            () = doubt.until_own(false) => continue,
            () = doubt.sound_majority() => doubt.taken_back_at(),
            held = hold_what_relays_hold(shared) => held?,
            never = announce_once_whole(shared) => match never {},
        };
        let mark = mark.clone();
        spawn_blocking(move || mark.clear()).await??;
        doubt.clear(taken_back_at);
        shared.left.lock().take_if(|_| !doubt.is_own());
        shared.outlet.announce_held(|| !doubt.is_own());
    }
}

/// A relay that is behind would jump to the history that was taken back, and delete files that only it may hold. So
/// relays hear of that only once no member needs their files, or this node is cleared.
async fn announce_once_whole(shared: &Shared) -> Infallible {
    loop {
        shared.outlet.announce_held(|| shared.outlet.missing_files() == 0 && keeping_more(shared).is_none());
        sleep(POLL).await;
    }
}

/// Gives the index in the log at which history was last taken back before that was so.
async fn hold_what_relays_hold(shared: &Shared) -> Result<u64> {
    while !shared.outlet.is_serving() {
        sleep(POLL).await;
    }
    // This node's list may be old, and only a relay that it does not name may have the newer.
    let lists_by = Instant::now() + HEARING_TIME;
    let mut heard = BTreeSet::from_iter(hear_relays(shared, true).await.into_keys());
    while !shared.agreement.doubt.knows_of_loss() {
        match lacking_head(shared, &known_relays(shared)).await {
            Some(reason) => wait_because(shared, reason),
            // It stays in doubt if history has been taken back meanwhile.
            None => return Ok(0),
        }
        sleep(POLL).await;
    }
    sleep_until(lists_by).await;
    loop {
        let (relays, taken_back_at) = (known_relays(shared), shared.agreement.doubt.taken_back_at());
        let silent = Vec::from_iter(relays.difference(&heard).cloned());
        if !silent.is_empty() {
            wait_because(shared, of_silence(shared, &silent));
            heard.extend(hear_relays(shared, true).await.into_keys());
        } else if let Some(reason) = lineup::unknown_member(shared).await {
            wait_because(shared, reason);
        } else if let Some(reason) = lacking(shared, &relays).await? {
            wait_because(shared, reason);
        } else if let Some(reason) = own_relays::untold(shared) {
            wait_because(shared, reason);
        } else if relays == known_relays(shared) && taken_back_at == shared.agreement.doubt.taken_back_at() {
            tracing::info!("every relay is heard, and this node holds what they hand over");
            return Ok(taken_back_at);
        }
        sleep(POLL).await;
    }
}

/// What this node still lacks of what these relays hold, if anything.
async fn lacking(shared: &Shared, relays: &BTreeSet<String>) -> Result<Option<String>> {
    if let Some(reason) = lacking_head(shared, relays).await {
        return Ok(Some(reason));
    }
    let files = lacking_files(shared, relays).await?;
    // An older head can be compared only once its file has come.
    Ok(files.or(lacking_head(shared, relays).await).or_else(|| keeping_more(shared)))
}

/// Says so while another member may need older files than this node has fetched.
fn keeping_more(shared: &Shared) -> Option<String> {
    let [unready, ready] = shared.agreement.doubt.others();
    let id = shared.retentions.longer(&unready, &ready)?;
    Some(format!(
        "waiting for exchange-{id}, which may keep more history than this node, to fetch what relays hold of that. If \
         it is down, start it; or restart this node with its retention_s; or, to give that history up, with --vouch"
    ))
}

fn wait_because(shared: &Shared, reason: String) {
    if shared.agreement.doubt.set_reason(&reason) {
        tracing::warn!(reason, "signing nothing yet");
    }
}

fn of_silence(shared: &Shared, silent: &[String]) -> String {
    let (relays, them) = if silent.len() == 1 { ("relay", "it") } else { ("relays", "them") };
    format!(
        "no answer from {relays} {}, which may hold trades that this node's log lacks, as after a restore. Start \
         {them}, with an empty folder if need be, and any unlisted relay that feeds {them}; or {}",
        silent.join(", "),
        how_to_give_up(shared, &silent[0])
    )
}

fn how_to_give_up(shared: &Shared, relay: &str) -> String {
    if own_relays::known(shared).iter().any(|own| own == relay) {
        format!(
            "give up what only {relay} holds: stop it and every node, take it out of each node.toml's `upstreams` \
             and each data folder's {OWN_RELAYS_FILE}, and only then start the nodes"
        )
    } else {
        format!("give up what only {relay} holds with `tickproof relays remove {relay}`")
    }
}

/// Says so unless this node has signed every head that these relays have shown. The leader sees to that (`history_guard`).
async fn lacking_head(shared: &Shared, relays: &BTreeSet<String>) -> Option<String> {
    let shown = shared.shown.lock().clone();
    for (relay, head) in shown.iter().filter(|(relay, _)| relays.contains(*relay)) {
        if compare(shared, head).await != Finding::Nothing {
            // The leader may never have been shown it.
            return Some(format!(
                "{}. If that is refused, {}",
                of_lacking(relay, head),
                how_to_give_up(shared, relay)
            ));
        }
    }
    None
}

/// Says so unless each of these relays denies having every file that this node lacks and could check. `missing_files` fetches
/// the files.
async fn lacking_files(shared: &Shared, relays: &BTreeSet<String>) -> Result<Option<String>> {
    const FETCHING: &str = "fetching the history that relays hold, before it can expire there";
    let view = shared.outlet.view().context("this node serves without any history")?;
    let missing = || {
        let view = view.clone();
        spawn_blocking(move || BTreeSet::from_iter(view.archive().missing(&view)))
    };
    let lacked = missing().await?;
    if !lacked.is_empty() {
        if !is_stalled(shared).await {
            return Ok(Some(FETCHING.into()));
        }
        let provable = Vec::from_iter(lacked.iter().copied().filter(|id| !lacked.contains(&id.prover())));
        let mut holder = holder(shared, relays, &provable).await;
        if holder.is_none() {
            holder = take_from_within_gaps(shared, relays, &view, &lacked).await;
        }
        if holder.is_none() && missing().await? == lacked {
            holder = rebuild_pages::run(shared, relays, &view, &lacked).await?;
        }
        if holder.is_none() && missing().await? == lacked {
            holder = salvage::run(shared, relays, &view, &lacked).await?;
        }
        if let Some(relay) = holder {
            return Ok(Some(format!(
                "{FETCHING}. Relay {relay} has neither handed over nor denied some of it. If that lasts, {}",
                how_to_give_up(shared, &relay)
            )));
        }
    }
    // A file that has come meanwhile proves others, which nobody was asked for. So does one that has been checked.
    if unproven_files::check(shared, view.clone()).await? || missing().await? != lacked {
        return Ok(Some(FETCHING.into()));
    }
    spawn_blocking(move || view.archive().sync_imported()).await?.context("cannot store history")?;
    Ok(None)
}

/// Stores the newest page of each relay that stopped within a gap. Only that relay's own checkpoint proves it, and it
/// then proves the files before. Gives a relay that does not answer.
async fn take_from_within_gaps(
    shared: &Shared,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    lacked: &BTreeSet<FileId>,
) -> Option<String> {
    let last_page =
        |end: Epoch| Some(FileId { kind: Kind::Page, page: (end.0 / PAGE_EPOCHS).checked_sub(1)? });
    let serial = trusted_serial(shared).ok()?;
    let is_wanted = |id: &FileId| lacked.contains(id) || shared.unproven.contains(*id);
    let is_within =
        |head: &Head| head.serial >= serial && last_page(head.epoch.next()).filter(is_wanted).is_some();
    let mut within = Vec::from_iter(shared.shown.lock().clone());
    within.retain(|(relay, head)| relays.contains(relay) && is_within(head));
    within.sort_by_key(|(_, head)| Reverse(rank(head)));
    for (relay, _) in within {
        let take = async {
            let packed = Visit::start(&shared.feed, &relay).await?.packed_checkpoint().await?;
            let (own, mut keyring) = (view.clone(), Keyring::new(shared.feed, serial));
            let open = move || own.at(Some(&decode(&packed?, MAX_DATA_BYTES).ok()?), &mut keyring).ok();
            // What is false is no worse than a denial.
            let Some(its) = spawn_blocking(open).await? else { return Ok(()) };
            let Some(id) = last_page(its.end()).filter(is_wanted) else { return Ok(()) };
            let Some(packed) = Visit::start(&shared.feed, &relay).await?.packed_file(id).await? else {
                return Ok(());
            };
            let import = move || its.archive().import(&its, id, &unpack(&packed, MAX_DATA_BYTES)?);
            match spawn_blocking(import).await? {
                Ok(()) => {
                    shared.unproven.forget(id);
                    shared.files_came.notify_one();
                }
                Err(ForestError::Io(error)) => bail!(error),
                Err(_) => {}
            }
            Ok(())
        };
        if take.await.is_err() {
            return Some(relay);
        }
    }
    None
}

/// The first key whose signature alone counts. One from before the restored log's own may have leaked, or have signed
/// a history that was given up.
pub(crate) fn trusted_serial(shared: &Shared) -> Result<u32> {
    let key = shared.ledger.lock().key.clone().context("there is no signing key")?;
    Ok(key.signer(&shared.vault)?.delegation().serial)
}

/// Waits for the count of missing files to change, and says if it does not.
async fn is_stalled(shared: &Shared) -> bool {
    let (before, until) = (shared.outlet.missing_files(), Instant::now() + STALL_TIME);
    while Instant::now() < until {
        sleep(POLL).await;
        if shared.outlet.missing_files() != before {
            return false;
        }
    }
    true
}

/// A relay that has not denied having each of these files.
async fn holder(shared: &Shared, relays: &BTreeSet<String>, files: &[FileId]) -> Option<String> {
    let ask = |relay: String| async move {
        let lacks_all = async { Visit::start(&shared.feed, &relay).await?.lacks_all(files).await };
        (!lacks_all.await.unwrap_or(false)).then_some(relay)
    };
    let mut answers = stream::iter(relays.clone()).map(ask).buffered(ASKED_AT_ONCE);
    while let Some(answer) = answers.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    None
}
