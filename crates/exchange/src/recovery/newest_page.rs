//! Fetches a relay's newest page, which shows whose history the relay holds.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Head, Keyring, Relation, Timeline};
use tickproof_feed::wire::Signed;
use tickproof_feed::{MAX_DATA_BYTES, decode};
use tickproof_forest::{Checkpoint, PAGE_EPOCHS, SignedEpoch, View};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::command::Command;
use crate::recovery::state::Recovery;

/// How long one relay has to hand over its newest checkpoint, and again for each epoch after it.
pub(crate) const FETCH_TIME: Duration = Duration::from_secs(30);
/// What each symbol adds to that, since the checkpoint grows with them, and so does the relay's rest after packing it.
const SYMBOL_TIME: Duration = Duration::from_micros(100);
const OTHER_HISTORY: &str = "it holds another history";
const LATE: &str = "no answer in time";

/// A checkpoint and the epochs after it, all verified. An entry that one node could not apply would stop them all.
pub(crate) struct NewestPage {
    pub(crate) head: Head,
    pub(crate) view: View,
    /// What takes it back.
    pub(crate) command: Command,
}

/// Whether the operator has started a timeline after `own`'s, and so given up whatever of `own` that does not share.
pub(crate) fn is_of_later_timeline(own: &View, head: &Head) -> bool {
    own.latest().is_some_and(|own| Timeline::of(own.head.head.serial) < Timeline::of(head.serial))
}

/// That of a relay which has `shown` a head. If its history parts from `own` with no later timeline, this notes that and
/// fails.
pub(crate) async fn fetch(node: &Recovery, own: &Arc<View>, relay: &str, shown: &Head) -> Result<NewestPage> {
    let (feed, signed, base) = (node.feed, own.latest().map(|latest| latest.head), own.clone());
    let limit = FETCH_TIME + SYMBOL_TIME * shown.lanes;
    let checkpoint = async { node.outlet.visitor.visit(relay).await?.packed_checkpoint().await };
    let packed = timeout(limit, checkpoint).await.context(LATE)??;
    let (mut view, checkpoint, mut keyring) = in_turn(node, move || {
        let checkpoint: Option<Checkpoint> =
            packed.map(|packed| decode(&packed, MAX_DATA_BYTES)).transpose()?;
        let mut keyring = Keyring::new(feed, 0);
        Ok((base.at(checkpoint.as_ref(), &mut keyring)?, checkpoint, keyring))
    })
    .await?;
    let rest_of_page = view.end()..Epoch(view.end().0 + PAGE_EPOCHS - 1);
    // Histories may part before their stints do.
    let joint = signed.map(|own| own.head.epoch).filter(|own| *own < view.end()).unwrap_or(view.end());
    let joint = joint..joint.next().min(view.end());
    let mut visit = timeout(FETCH_TIME, node.outlet.visitor.visit(relay)).await.context(LATE)??;
    let (joint, packed) =
        (visit.packed_epochs(joint, limit).await?, visit.packed_epochs(rest_of_page, limit).await?);
    drop(visit);
    let (view, command, [differs, misfits]) = in_turn(node, move || {
        let is_other = |epoch: &SignedEpoch| {
            signed.is_some_and(|own| own.head.epoch == epoch.epoch() && own != epoch.head)
        };
        let mut misfits = false;
        for packed in joint {
            misfits |= is_other(&SignedEpoch::unpack(&packed)?);
        }
        let (mut epochs, mut differs) = (Vec::new(), false);
        for packed in packed {
            let epoch = Arc::new(SignedEpoch::unpack(&packed)?);
            view = view.follow(epoch.clone(), &mut keyring)?;
            differs |= is_other(&epoch);
            epochs.push(epoch.to_bytes().into());
        }
        Ok((
            view,
            Command::TakeBack { checkpoint: checkpoint.map(|it| it.to_bytes().into()), epochs },
            [differs, misfits],
        ))
    })
    .await?;
    let head = view.latest().context("it has no epoch")?.head.head;
    if is_of_later_timeline(own, &head) {
        return Ok(NewestPage { head, view, command });
    }
    if differs || matches!(own.lineage().relation(&view.lineage()), Relation::Parted(_)) {
        node.relays.note_parted(relay, head);
        bail!(OTHER_HISTORY);
    }
    // Nothing links the joint to the relay's head, so it proves no fork.
    ensure!(!misfits, OTHER_HISTORY);
    Ok(NewestPage { head, view, command })
}

/// Unpacks and checks what one relay has sent, while no other's is. A few false bytes can unpack to gigabytes.
pub(crate) async fn in_turn<T: Send + 'static>(
    node: &Recovery,
    check: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let turn = node.unpacking.clone().lock_owned().await;
    spawn_blocking(move || (check(), turn).0).await?
}
