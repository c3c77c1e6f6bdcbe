//! The leader's reading of the records of streams in the history that a recovery has taken back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tickproof_core::Epoch;
use tickproof_forest::Unavailable;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::command::Command;
use crate::ledger::{Change, Finding, RecordsKey};
use crate::shared::Shared;

/// What a publisher is told meanwhile.
pub(crate) const READING: &str = "it leads, and is reading which streams the trades that a recovery took back belong to. If \
    that does not end, start any member or witness that is down";

/// So many findings make an entry of under a megabyte.
const FINDINGS_AT_ONCE: usize = 256;

/// The pause before it reads again, while a file is missing.
const FETCH_PAUSE: Duration = Duration::from_secs(1);

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Restores the streams whenever this node takes trades, which is once the history is final.
pub(crate) async fn keep_restored(shared: &Shared) {
    let mut door = shared.door.subscribe();
    while door.wait_for(Result::is_ok).await.is_ok() {
        tokio::select! {
            restored = restore(shared) => if let Err(error) = restored {
                tracing::warn!("cannot restore the streams: {error:#}");
            },
            _ = door.wait_for(Result::is_err) => {}
        }
        sleep(LOOK_EVERY).await;
    }
}

pub(crate) async fn until_restored(shared: &Shared) {
    while shared.ledger.lock().streams.lost().is_some() {
        sleep(LOOK_EVERY).await;
    }
}

async fn restore(shared: &Shared) -> Result<()> {
    let (lost, ahead) = {
        let streams = &shared.ledger.lock().streams;
        let Some(lost) = streams.lost() else { return Ok(()) };
        (lost.clone(), streams.ahead(lost))
    };
    let (view, key) =
        (shared.outlet.view().context("it is stopping")?, RecordsKey::new(&shared.vault.common));
    // The reading can take minutes. It ends early if this future is dropped, and `wanted` with it.
    let (index, wanted) = (lost.index, Arc::new(()));
    let is_wanted = Arc::downgrade(&wanted);
    let read = move || {
        let (mut missing, mut began) = (BTreeSet::new(), BTreeSet::new());
        let records_of = |epoch: Epoch| match is_wanted.upgrade().map(|_| view.epoch(epoch))? {
            Ok(signed) => match signed.body.streams() {
                Some(encrypted) => key.decrypt(encrypted).map(|(records, repeated)| {
                    began.extend(repeated);
                    records
                }),
                None => (!signed.body.has_trades()).then(Vec::new),
            },
            Err(Unavailable::Missing(id)) => {
                missing.insert(id);
                None
            }
            Err(Unavailable::Expired) => None,
        };
        let findings = lost.read(ahead, records_of);
        if !findings.contains(&Finding::Gap) {
            began.clear();
        }
        (Vec::from_iter(began.into_iter().map(Finding::Began).chain(findings)), missing)
    };
    let began = Instant::now();
    let (findings, missing) = spawn_blocking(read).await?;
    // Only the operator gives a file up. Any other is on its way from a member or a witness.
    let keeping = shared.ledger.lock().keeping();
    let gaps = keeping.gaps.with_unproven();
    if missing.iter().any(|id| id.page >= keeping.page && !gaps.contains(*id)) {
        sleep(FETCH_PAUSE).await;
        return Ok(());
    }
    tracing::info!(took = ?began.elapsed(), "read the records of streams in the history that was taken back");
    if findings.contains(&Finding::Gap) {
        tracing::warn!(
            "some trades that were taken back have no record of their streams; make publishers of new names"
        );
    }
    for findings in findings.chunks(FINDINGS_AT_ONCE) {
        shared
            .consensus
            .commit(Command::Streams(Change::Restore { index, findings: findings.into() }))
            .await?;
    }
    Ok(())
}
