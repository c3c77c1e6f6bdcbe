//! One publisher's connection to this node.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_publisher::link::{Incoming, Link, Outgoing};
use tickproof_publisher::protocol::{KEEPALIVE, MAX_BATCH_BYTES, Mode, Open, Reply, Rows};
use tickproof_publisher::{Fingerprint, TradeBatch};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::command::{Command, Outcome};
use crate::ledger::MAX_LIVE_STREAMS;
use crate::peer::GREETING_TIME;
use crate::shared::{Door, Shared};

/// Why a connection ends.
enum End {
    /// The publisher should try again, wherever the leader is.
    Dropped,
    Refused(String),
}

impl From<io::Error> for End {
    fn from(_: io::Error) -> Self {
        Self::Dropped
    }
}

fn take_seat(shared: &Shared, publisher: u64) -> Option<OwnedSemaphorePermit> {
    let seats = || Arc::new(Semaphore::new(MAX_LIVE_STREAMS));
    shared.seats.lock().entry(publisher).or_insert_with(seats).clone().try_acquire_owned().ok()
}

pub(crate) async fn serve(shared: &Shared, publisher: u64, mut link: Link) {
    let Err(end) = converse(shared, publisher, &mut link).await;
    if let End::Refused(reason) = end {
        tracing::info!(publisher, reason, "refused a publisher");
        let farewell = async {
            link.outgoing.send(&Reply::Refused(reason)).await?;
            // Closing with rows unread would reset the connection, and could lose the reason.
            while link.incoming.receive::<Rows>().await.is_ok() {}
            io::Result::Ok(())
        };
        timeout(GREETING_TIME, farewell).await.ok();
    }
}

async fn converse(shared: &Shared, publisher: u64, link: &mut Link) -> Result<Infallible, End> {
    let open: Open = timeout(GREETING_TIME, link.incoming.receive()).await.map_err(io::Error::from)??;
    let Some(_seat) = take_seat(shared, publisher) else {
        let reason = format!("this publisher has {MAX_LIVE_STREAMS} connections here already");
        link.outgoing.send(&Reply::Waiting { reason, members: Vec::new() }).await?;
        return Err(End::Dropped);
    };
    let door = wait_to_lead(shared, &mut link.outgoing).await?;
    let invalid = Mutex::new(None);
    let session = async {
        let (next_row, fingerprint) = open_stream(shared, publisher, &open, link).await?;
        link.outgoing.send(&Reply::Opened { next_row, fingerprint }).await?;
        let acknowledger =
            Acknowledger { shared, door: &door, publisher, writer: open.writer, invalid: &invalid };
        tokio::select! {
            end = take_rows(&mut link.incoming, &door, open.writer, &invalid) => end,
            end = acknowledger.run(&mut link.outgoing, open.first_unseen_row.min(next_row)) => end,
        }
    };
    tokio::select! {
        end = session => end,
        () = door.rows.closed() => Err(End::Dropped),
    }
}

/// Keeps the publisher told why this node takes no trades, until it does.
async fn wait_to_lead(shared: &Shared, outgoing: &mut Outgoing) -> io::Result<Door> {
    let mut doors = shared.door.subscribe();
    loop {
        let door = doors.borrow_and_update().clone();
        let reason = match door {
            Ok(door) => return Ok(door),
            Err(reason) => shared.consensus.waiting().unwrap_or(reason),
        };
        let members = shared
            .consensus
            .members()
            .borrow()
            .addresses
            .values()
            .map(|member| member.address.clone())
            .collect();
        outgoing.send(&Reply::Waiting { reason, members }).await?;
        timeout(4 * KEEPALIVE, doors.changed()).await.ok();
    }
}

/// Returns the first row that the stream lacks, and the fingerprint of those before. Going through the log makes the answer current.
async fn open_stream(
    shared: &Shared,
    publisher: u64,
    open: &Open,
    link: &mut Link,
) -> Result<(u64, Option<Fingerprint>), End> {
    shared.ledger.lock().streams.may_open(publisher, open).map_err(End::Refused)?;
    let writer = || shared.ledger.lock().streams.writer_of(publisher, &open.stream);
    // Noted before the publisher shows that it is alive, so it replaces no writer that came after its death.
    let replaces = writer();
    if open.mode != Mode::Reconnect {
        link.outgoing.send(&Reply::Repeat).await?;
        timeout(GREETING_TIME, link.incoming.receive::<Open>()).await.map_err(io::Error::from)??;
    }
    let starts = open.mode == Mode::Resume && shared.ledger.lock().streams.is_unused(publisher, &open.stream);
    let logged = Open { mode: if starts { Mode::New } else { open.mode }, ..open.clone() };
    let outcome = shared.consensus.commit(Command::Open { publisher, open: logged, replaces }).await;
    if let Outcome::Refused(reason) = outcome.map_err(|_| End::Dropped)? {
        return Err(if writer() == replaces { End::Refused(reason) } else { End::Dropped });
    }
    let (next_row, fingerprint, last_ack) = {
        let ledger = shared.ledger.lock();
        let stream = ledger.streams.get(publisher, open.writer).map_err(End::Refused)?;
        let kept_from = stream.first_kept_row();
        if open.first_unseen_row < kept_from {
            let last = kept_from - 1;
            return Err(End::Refused(format!(
                "rows to {last} are published, and their acknowledgements are no longer kept"
            )));
        }
        if open.mode == Mode::Reconnect && open.first_unseen_row > stream.next_row {
            let (first, last) = (stream.next_row, open.first_unseen_row - 1);
            return Err(End::Refused(format!(
                "it acknowledged rows {first} to {last} and no longer has them, as after a restore from copies"
            )));
        }
        (stream.next_row, ledger.streams.fingerprint(open.writer), stream.acks.back().copied())
    };
    // A new writer takes the rows before `next_row` as acknowledged, so they must be signed first.
    if let Some(ack) = last_ack.filter(|_| open.mode == Mode::Resume) {
        shared.outlet.signed().wait_for(|end| end.0 > ack.epoch).await.ok();
    }
    Ok((next_row, fingerprint))
}

/// The first row of a batch that failed its check, and what was wrong.
type Invalid = Mutex<Option<(u64, String)>>;

async fn take_rows(
    incoming: &mut Incoming,
    door: &Door,
    writer: u64,
    invalid: &Invalid,
) -> Result<Infallible, End> {
    loop {
        let rows: Rows = incoming.receive().await?;
        let checked = if rows.trades.len() > MAX_BATCH_BYTES {
            Err("a batch is too large".into())
        } else {
            rows.check()
        };
        match checked {
            Ok(()) => door.rows.send((writer, rows)).await.map_err(|_| End::Dropped)?,
            // The stream's later batches are ignored, as they follow a gap.
            Err(reason) => drop(invalid.lock().get_or_insert((rows.first_row, reason))),
        }
    }
}

struct Acknowledger<'a> {
    shared: &'a Shared,
    door: &'a Door,
    publisher: u64,
    writer: u64,
    invalid: &'a Invalid,
}

impl Acknowledger<'_> {
    /// Acknowledges from `row` on, as epochs are signed and offered to relays. A refusal comes only
    /// after the acknowledgement of every row before it.
    async fn run(&self, outgoing: &mut Outgoing, mut row: u64) -> Result<Infallible, End> {
        let mut signed = self.shared.outlet.signed();
        loop {
            let end = signed.borrow_and_update().0;
            let acks: Vec<_> = {
                let ledger = self.shared.ledger.lock();
                let stream = ledger.streams.get(self.publisher, self.writer).map_err(End::Refused)?;
                let invalid = self.invalid.lock().clone();
                let refusal = stream.refusal.clone().map(|reason| (stream.next_row, reason)).or(invalid);
                if let Some((_, reason)) = refusal.filter(|(refused_row, _)| *refused_row <= row) {
                    return Err(End::Refused(reason));
                }
                // Its next opening is refused, with the reason.
                if row < stream.first_kept_row() {
                    return Err(End::Dropped);
                }
                if ledger.streams.is_fading(stream) {
                    // No stream expects row 0, so this adds nothing, and only counts as a use.
                    self.door.rows.try_send((self.writer, TradeBatch::default().into_rows(0))).ok();
                }
                let unsent = stream.acks.range(stream.acks.partition_point(|ack| ack.end_row() <= row)..);
                unsent.take_while(|ack| ack.epoch < end).copied().collect()
            };
            row = acks.last().map_or(row, |ack| ack.end_row());
            outgoing.send(&Reply::Acks(acks)).await?;
            timeout(KEEPALIVE, signed.changed()).await.ok();
        }
    }
}
