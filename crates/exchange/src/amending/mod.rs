//! The leader's side of a request to bust and correct trades. [`settle`] has the whole order.
//!
//! Signed history is the only lasting record of amendments. So a repeat is recognised by any leader, after any restore that
//! has kept the amendment, and the replicated state holds only those that wait for the end of the open page.

mod gaps;
mod round;
mod verdicts;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::{Amendment as Record, Epoch};
use tickproof_forest::Unavailable;
use tickproof_publisher::link::{Link, Outgoing};
use tickproof_publisher::protocol::{Amending, MAX_AMENDMENTS_BYTES, Reply};
use tickproof_publisher::{AmendAck, Amendment, MAX_AMENDMENTS, Unmatched};
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::gaps::Awaited;
use self::round::{Basis, Round};
use crate::command::{Command, Outcome};
use crate::conversation::{End, keep_told, until_safe};
use crate::replica::page_end;
use crate::shared::Shared;

const READING: &str = "it leads, and is comparing the amendments with the trades";
const SIGNING: &str = "it leads, and signs amendments when the open page ends";

const REPORT_EVERY: Duration = Duration::from_millis(500);

/// The pause before a history file that is being fetched is tried again.
const MENDING_TIME: Duration = Duration::from_millis(500);

/// Takes a publisher's amendments, and gives the last word on them.
pub(crate) async fn answer(
    shared: &Shared,
    publisher: u64,
    how: Amending,
    link: &mut Link,
) -> Result<(), End> {
    shared.ledger.lock().may_amend(publisher).map_err(End::Refused)?;
    link.incoming.allow(MAX_AMENDMENTS_BYTES);
    link.outgoing.send(&Reply::SendAmendments).await?;
    let encoded: Bytes = keep_told(&mut link.outgoing, READING, link.incoming.receive()).await??;
    let rows = spawn_blocking(move || decode(&encoded)).await.map_err(|_| End::Dropped)?;
    let outcome = settle(shared, publisher, how, rows.map_err(End::Refused)?, &mut link.outgoing).await?;
    Ok(link.outgoing.send(&Reply::Amended(outcome)).await?)
}

fn decode(encoded: &[u8]) -> Result<Arc<[Amendment]>, String> {
    let (reader, mut rows) = (&mut Reader::new(encoded), Vec::new());
    while !reader.is_empty() {
        if rows.len() == MAX_AMENDMENTS {
            return Err(format!("at most {MAX_AMENDMENTS} rows can be amended at once"));
        }
        let row = Amendment::decode(reader).map_err(|error| error.to_string())?;
        row.check().map_err(|error| format!("row {}: {error}", rows.len() + 1))?;
        rows.push(row);
    }
    Ok(rows.into())
}

/// Goes round until every row is in signed history. A failure at any step leaves nothing to clear up: the publisher gives the
/// same rows to the next leader, which finds those that were committed.
async fn settle(
    shared: &Shared,
    publisher: u64,
    how: Amending,
    rows: Arc<[Amendment]>,
    outgoing: &mut Outgoing,
) -> Result<Result<Vec<AmendAck>, Unmatched>, End> {
    let (mut are_repeats, mut most_read, mut awaited) = (vec![true; rows.len()], 0, Awaited::default());
    loop {
        // 1. Judge the rows by the signed history and the open page's amendments, and make a record of each new one.
        //    The records are checked here, where a failure is only a refusal.
        //    Requests take turns, only so that a long one is not made to start again and again.
        let (round, basis, turn) = judge(shared, rows.clone(), &mut most_read, outgoing).await?;
        let Round { acks, new, unmatched, mut records } = match round {
            Ok(round) => round,
            Err(missing) => {
                drop(turn);
                let reason = format!("it leads, and its {missing}");
                if keep_told(outgoing, &reason, awaited.is_in_gap(shared, missing)).await? {
                    return Err(End::Refused(format!(
                        "{missing} at every member, and may hold a trade of these rows or an amendment of one. They cannot be \
                         applied across that gap"
                    )));
                }
                // Each of these waits is too short for `keep_told` to speak, and the publisher leaves a silent node.
                outgoing.send(&Reply::Waiting { reason, members: Vec::new() }).await?;
                sleep(MENDING_TIME).await;
                continue;
            }
        };
        let is_last_word = how == Amending::Check || unmatched.count > 0;
        if is_last_word {
            records.clear();
        }

        new.into_iter().for_each(|index| are_repeats[index] = false);

        // 2. Commit the records. The log takes them only if no other amendment has come since step 1, from any leader or from
        //    history that was taken back. With no records, this shows that the judgement was not that of a deposed leader.
        if !commit(shared, publisher, basis.version, &records, outgoing).await? {
            continue;
        }
        drop(turn);
        if unmatched.count > 0 {
            return Ok(Err(unmatched));
        }

        // 3. Every node adds them to the body of the page's last epoch, which is signed as any other (`sealer`). Only what is
        //    read back from an epoch that is safe at a relay (`custody`) is acknowledged.
        let newest = acks.iter().flatten().map(|ack| Epoch(ack.epoch)).max();
        match newest.filter(|newest| *newest >= basis.open) {
            _ if is_last_word => return Ok(Ok(acks.into_iter().flatten().collect())),
            _ if !records.is_empty() => {}
            Some(unsigned) => keep_told(outgoing, SIGNING, shared.outlet.until_announced(unsigned)).await?,
            None => {
                until_safe(shared, outgoing, acks.iter().flatten().map(|ack| ack.epoch).collect()).await?;
                let acks = acks.into_iter().flatten().zip(are_repeats);
                return Ok(Ok(acks.map(|(ack, is_repeat)| AmendAck { is_repeat, ..ack }).collect()));
            }
        }
    }
}

/// Reading many epochs can take minutes, so the publisher is told whenever more are read than the `most_read` before.
async fn judge(
    shared: &Shared,
    rows: Arc<[Amendment]>,
    most_read: &mut usize,
    outgoing: &mut Outgoing,
) -> Result<(Result<Round, Unavailable>, Basis, OwnedMutexGuard<()>), End> {
    let (count, epochs_read) = watch::channel(0);
    let mut judging = pin!(async {
        let (turn, basis) = (shared.amending.clone().lock_owned().await, Basis::of(shared).await?);
        let on_epoch = move || count.send_modify(|count| *count += 1);
        let judged = spawn_blocking(move || basis.round(&rows, on_epoch).map(|round| (round, basis, turn)));
        judged.await.ok()
    });
    loop {
        if let Ok(judged) = keep_told(outgoing, READING, timeout(REPORT_EVERY, &mut judging)).await? {
            return judged.ok_or(End::Dropped)?.map_err(End::Refused);
        }
        let read = *epochs_read.borrow();
        if read > *most_read {
            *most_read = read;
            outgoing.send(&Reply::Advanced).await?;
        }
    }
}

/// Commits records in order, as many in each page as fit. False if another amendment has come since `version`.
async fn commit(
    shared: &Shared,
    publisher: u64,
    mut version: u64,
    mut records: &[Record],
    outgoing: &mut Outgoing,
) -> Result<bool, End> {
    loop {
        let (count, open) = {
            let ledger = shared.ledger.lock();
            (ledger.pending.room().min(records.len()), ledger.open.epoch)
        };
        let mut part = Vec::new();
        records.split_off(..count).into_iter().flatten().for_each(|record| record.encode(&mut part));
        let command = Command::Amend { publisher, version, records: part.into() };
        let outcome = keep_told(outgoing, SIGNING, shared.consensus.commit(command)).await?;
        if outcome.map_err(|_| End::Dropped)? != Outcome::Done {
            return shared.ledger.lock().may_amend(publisher).map(|()| false).map_err(End::Refused);
        }
        if count > 0 {
            tracing::info!(publisher, count, "committed amendments");
            version += 1;
        }
        if records.is_empty() {
            return Ok(true);
        }
        keep_told(outgoing, SIGNING, shared.outlet.until_announced(Epoch(page_end(open).0 - 1))).await?;
        outgoing.send(&Reply::Advanced).await?;
    }
}
