//! Ends this node's [doubt](crate::recovery::doubt), on evidence and never on silence.
//!
//! Either a majority that is not in doubt runs beside it, whose logs hold all that was committed. Or the operator runs
//! `tickproof recover`, and the [checklist](crate::recovery::checklist) shows that no relay holds more. The relays' files
//! cannot wait: relays count their retention in epochs, so signing an outage's epochs makes them delete what they hold.
//! For the same reason it lets a member that [keeps more](crate::recovery::retentions) go first.
//!
//! A node that has started [from cold](crate::register::cold) beside a sound log needs neither, once it has copied that.

use std::convert::Infallible;
use std::future::ready;
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::consensus::Mark;
use crate::recovery::checklist::{Case, Check};
use crate::recovery::checks::{Checks, Verdict, keeping_more};
use crate::recovery::state::Recovery;

/// The pause between two looks at what is still to be done.
const POLL: Duration = Duration::from_millis(50);

/// Returns only if the disk fails.
pub(crate) async fn run(node: &Recovery, mark: Mark) -> Result<()> {
    let doubt = &node.agreement.doubt;
    // Until then its log may never reach the floor, and the members' word may be of disks that are lost first.
    node.consensus.caught_up().await;
    let mut has_regained_log = node.consensus.has_sound_floor() && doubt.is_own();
    loop {
        node.set_ready(false);
        doubt.until_own(true).await;
        let taken_back_at = tokio::select! {
            () = doubt.until_own(false) => continue,
            () = ready(()), if std::mem::take(&mut has_regained_log) => 0,
            () = doubt.sound_majority() => doubt.taken_back_at(),
            // A relay that has just been given up may be in the middle of a slow answer.
            () = node.relays.plan_changed() => continue,
            passed = pass_checks(node) => passed?,
            never = announce_once_whole(node) => match never {},
        };
        let mark = mark.clone();
        spawn_blocking(move || mark.clear()).await??;
        doubt.clear(taken_back_at);
        node.left.lock().take_if(|_| !doubt.is_own());
        node.outlet.announce_held(|| !doubt.is_own());
    }
}

/// A relay that is behind would jump to the history that was taken back, and delete files that only it may hold. So
/// relays hear of that only once no member needs their files, or this node is cleared.
async fn announce_once_whole(node: &Recovery) -> Infallible {
    loop {
        node.outlet.announce_held(|| node.outlet.missing_files() == 0 && keeping_more(node).is_none());
        sleep(POLL).await;
    }
}

/// Gives the index in the log at which history was last taken back before they passed.
async fn pass_checks(node: &Recovery) -> Result<u64> {
    let doubt = &node.agreement.doubt;
    while !node.outlet.is_serving() {
        sleep(POLL).await;
    }
    if node.relays.plan().is_some() {
        doubt.set_reason("asking the relays for what was signed after this node's log ends");
    }
    let mut checks = Checks::new(node);
    loop {
        match checks.run(Case::Restore).await? {
            Verdict::Passed { taken_back_at } => return Ok(taken_back_at),
            Verdict::Failed(check, reason) => {
                node.set_ready(check == Check::Halt);
                if doubt.set_reason(&reason) {
                    tracing::warn!(reason, "signing nothing yet");
                }
            }
        }
        sleep(POLL).await;
    }
}

/// A plan is for one recovery. What it gives up must not stay given up at the next.
pub(crate) async fn forget_finished_plans(node: &Recovery) {
    loop {
        let changed = node.relays.plan_changed();
        if node.is_signing() {
            node.relays.forget_plan();
        }
        if node.relays.plan().is_some() { sleep(POLL).await } else { changed.await }
    }
}
