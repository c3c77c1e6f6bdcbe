//! The leader's side of a request to bust and correct trades. [`settle`] has the whole order.
//!
//! Signed history is the only lasting record of amendments. So a repeat is recognised by any leader, after any restore that
//! has kept the amendment, and the replicated state holds only those that wait for the end of the open page.

mod finding;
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
use tickproof_publisher::protocol::{Amending, Found, MAX_AMENDMENTS_BYTES, Reply};
use tickproof_publisher::{AmendAck, Amendment, AmendmentError, MAX_AMENDMENTS, Sought, Unmatched};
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
    let reply = match how {
        Amending::Find => {
            let rows = decode(encoded, |_| Ok(())).await?;
            Reply::Found(find(shared, publisher, rows, &mut link.outgoing).await?)
        }
        Amending::Check | Amending::Apply => {
            let rows = decode(encoded, Amendment::check).await?;
            Reply::Amended(settle(shared, publisher, how, rows, &mut link.outgoing).await?)
        }
    };
    Ok(link.outgoing.send(&reply).await?)
}

async fn decode<T: Encoded + Send + Sync + 'static>(
    encoded: Bytes,
    check: fn(&T) -> Result<(), AmendmentError>,
) -> Result<Arc<[T]>, End> {
    let decoding = spawn_blocking(move || {
        let (reader, mut rows) = (&mut Reader::new(&encoded), Vec::new());
        while !reader.is_empty() {
            if rows.len() == MAX_AMENDMENTS {
                return Err(format!("at most {MAX_AMENDMENTS} rows can be amended at once"));
            }
            let row = T::decode(reader).map_err(|error| error.to_string())?;
            check(&row).map_err(|error| format!("row {}: {error}", rows.len() + 1))?;
            rows.push(row);
        }
        Ok(rows.into())
    });
    decoding.await.map_err(|_| End::Dropped)?.map_err(End::Refused)
}

async fn find(
    shared: &Shared,
    publisher: u64,
    rows: Arc<[Sought]>,
    outgoing: &mut Outgoing,
) -> Result<Result<Vec<Found>, Unmatched>, End> {
    let mut reading = Reading::default();
    loop {
        let rows = rows.clone();
        let work = move |basis: &Basis, goes_on: &dyn Fn() -> bool| Ok(finding::find(basis, &rows, goes_on));
        let Some((found, basis, _turn)) = reading.read(shared, outgoing, work).await? else { continue };
        // A deposed leader may lack a second trade that fits.
        if commit(shared, publisher, basis.version, &[], outgoing).await? {
            return Ok(found);
        }
    }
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
    let (mut are_repeats, mut reading) = (vec![true; rows.len()], Reading::default());
    loop {
        // 1. Judge the rows by the signed history and the open page's amendments, and make a record of each new one.
        //    The records are checked here, where a failure is only a refusal.
        //    Requests take turns, only so that a long one is not made to start again and again.
        let rows = rows.clone();
        let work = move |basis: &Basis, goes_on: &dyn Fn() -> bool| basis.round(&rows, || _ = goes_on());
        let Some((round, basis, turn)) = reading.read(shared, outgoing, work).await? else { continue };
        let Round { acks, new, unmatched, mut records } = round;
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

/// One request's readings of the history.
#[derive(Default)]
struct Reading {
    /// The most epochs that one of them has read.
    most_read: usize,
    awaited: Awaited,
}

impl Reading {
    /// Runs `work` in this request's turn. It calls its second argument at each epoch, and learns whether anybody still waits.
    /// `None` says to try again, after a pause for a history file that is missing.
    ///
    /// Reading many epochs can take minutes, so the publisher is told whenever more are read than before.
    async fn read<T: Send + 'static>(
        &mut self,
        shared: &Shared,
        outgoing: &mut Outgoing,
        work: impl FnOnce(&Basis, &dyn Fn() -> bool) -> Result<Result<T, Unavailable>, String> + Send + 'static,
    ) -> Result<Option<(T, Basis, OwnedMutexGuard<()>)>, End> {
        let (count, epochs_read) = watch::channel(0);
        let mut working = pin!(async {
            let (turn, basis) = (shared.amending.clone().lock_owned().await, Basis::of(shared).await?);
            let goes_on = move || {
                count.send_modify(|count| *count += 1);
                !count.is_closed()
            };
            spawn_blocking(move || (work(&basis, &goes_on), basis, turn)).await.ok()
        });
        let (outcome, basis, turn) = loop {
            if let Ok(done) = keep_told(outgoing, READING, timeout(REPORT_EVERY, &mut working)).await? {
                break done.ok_or(End::Dropped)?;
            }
            let read = *epochs_read.borrow();
            if read > self.most_read {
                self.most_read = read;
                outgoing.send(&Reply::Advanced).await?;
            }
        };
        let missing = match outcome.map_err(End::Refused)? {
            Ok(outcome) => return Ok(Some((outcome, basis, turn))),
            Err(missing) => missing,
        };
        drop(turn);
        let reason = format!("it leads, and its {missing}");
        if keep_told(outgoing, &reason, self.awaited.is_in_gap(shared, missing)).await? {
            return Err(End::Refused(format!(
                "{missing} at every member, and may hold a trade of these rows or an amendment of one. They cannot be \
                 applied across that gap"
            )));
        }
        // Each of these waits is too short for `keep_told` to speak, and the publisher leaves a silent node.
        outgoing.send(&Reply::Waiting { reason, members: Vec::new() }).await?;
        sleep(MENDING_TIME).await;
        Ok(None)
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
