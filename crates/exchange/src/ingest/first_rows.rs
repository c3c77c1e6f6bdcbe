//! The leader's check of the rows that start a stream, for the repeats that the stream's name cannot show.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tickproof_core::{Epoch, Seq};
use tickproof_forest::{FileId, Unavailable, View};
use tickproof_publisher::Beginning;
use tickproof_publisher::protocol::{Proposal, Rows};
use tokio::task::spawn_blocking;

use super::gone_files::are_gone;
use crate::ledger::{IF_NEW, Starting, Unrecorded};
use crate::replica::page_end;
use crate::shared::Shared;

pub(super) const SEARCHING: &str = "it leads, and is comparing the rows with the trades that a restore took back. If that outlasts \
    the publisher's patience, raise patience_s in its file, and start any member that is down";

/// What a search that found nothing could not read.
#[derive(Default)]
struct Unread {
    missing: BTreeSet<FileId>,
    has_expired: bool,
}

/// Says beforehand why a run should not start its stream. `hashes` are the names that its input would have had with no `--stream`.
pub(super) async fn consider(
    shared: &Shared,
    publisher: u64,
    hashes: &[String],
    Proposal { stream, first }: &Proposal,
) -> Result<(), String> {
    first.check()?;
    let beginning = Beginning::of(first);
    if shared.ledger.lock().streams.forgot_unnamed(publisher, hashes, beginning) {
        return Err(format!(
            "these rows begin like a stream of an earlier release, which can no longer be resumed, so they may have \
             been published already. Give only the rows that the feed lacks. {IF_NEW}"
        ));
    }
    shared.ledger.lock().streams.may_begin(publisher, stream, beginning, true, &Starting::new())?;
    check_unrecorded(shared, publisher, stream, first, true).await
}

/// Refuses rows that may be among the trades whose streams a restore has lost. They have passed [`Rows::check`].
/// A publisher of release 0.4.0 cannot overrule a refusal.
pub(super) async fn check_unrecorded(
    shared: &Shared,
    publisher: u64,
    stream: &str,
    first: &Rows,
    can_overrule: bool,
) -> Result<(), String> {
    let Unrecorded { epochs, is_own, is_first } = shared.ledger.lock().streams.unrecorded(publisher, stream);
    let Some(end) = epochs.iter().map(|epochs| epochs.end).max() else { return Ok(()) };
    shared.outlet.until_announced(Epoch(end.saturating_sub(1))).await;
    // The search has no limit of its own. It ends when the publisher hangs up, which drops `wanted`.
    let wanted = Arc::new(());
    let obstacle = loop {
        let view = shared.outlet.view().ok_or("it is stopping")?;
        let (own, epochs, first, wanted) =
            (view.clone(), epochs.clone(), first.clone(), Arc::downgrade(&wanted));
        let searched = spawn_blocking(move || search(&own, &epochs, &first, || wanted.strong_count() > 0));
        let Unread { missing, has_expired } = match searched.await.map_err(|error| error.to_string())? {
            Ok(Seq(seq)) => {
                return Err(format!(
                    "the first row equals trade {seq}, whose stream's record was lost in a restore. Look at the feed's last \
                     trades, and give only the rows that it lacks. {IF_NEW}"
                ));
            }
            Err(unread) => unread,
        };
        match missing.first() {
            Some(id) if are_gone(shared, &view, &missing).await => break Unavailable::Missing(*id),
            Some(_) => {}
            None if has_expired => break Unavailable::Expired,
            None => return Ok(()),
        }
    };
    match is_own {
        true => Err(format!(
            "this publisher's record of streams was lost in a restore, and the trades that were signed after the backup \
             cannot be searched for these rows ({obstacle}). {IF_NEW}. For jobs that began after the restore, \
             the operator can make a publisher of a new name with `tickproof publishers add`"
        )),
        false if is_first && can_overrule => Err(format!(
            "this is the publisher's first stream, and a job that ran before a restore could repeat its rows with it. The \
             trades whose streams were lost in that restore cannot be searched for these rows ({obstacle}). {IF_NEW}. \
             Later streams do not need that"
        )),
        false => Ok(()),
    }
}

/// Looks for the first of `rows` in every page that can be read. An earlier run may have got no further.
fn search(
    view: &View,
    unrecorded: &[Range<u64>],
    rows: &Rows,
    is_wanted: impl Fn() -> bool,
) -> Result<Seq, Unread> {
    let mut unread = Unread::default();
    let Some(Ok((kind, row))) = rows.trades().next() else { return Err(unread) };
    for epochs in unrecorded {
        let mut next = Some(Epoch(epochs.start));
        while let Some(epoch) = next.filter(|epoch| epoch.0 < epochs.end && is_wanted()) {
            next = match view.epoch(epoch) {
                Ok(signed) => match signed.body.find(kind, &row) {
                    Some(seq) => return Ok(seq),
                    // Empty epochs are passed over where the files allow it.
                    None => view.epoch_of(Seq(signed.details.trade_count + 1)).unwrap_or(Some(epoch.next())),
                },
                Err(unavailable) => {
                    match unavailable {
                        Unavailable::Missing(id) => _ = unread.missing.insert(id),
                        Unavailable::Expired => unread.has_expired = true,
                    }
                    Some(page_end(epoch))
                }
            };
        }
    }
    Err(unread)
}
