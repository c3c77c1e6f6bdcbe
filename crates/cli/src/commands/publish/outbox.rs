//! Carries trades from a thread that reads, and may block, to the publisher.
//!
//! The sender takes whatever has gathered, so a busy file goes in full batches, and a lone row from a pipe
//! goes at once without waiting for the next.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use tickproof_publisher::{Mismatch, Published, Publisher, TradeBatch};
use tokio::sync::{Notify, oneshot};

use super::input::Input;

/// How long a part-filled batch gathers. The publisher's window of batches then covers a second or more.
const GATHER: Duration = Duration::from_millis(1);

/// How much lost time `--rate` makes up. More would let a quiet pipe or a failover save up for a burst.
const MAX_CATCH_UP: Duration = Duration::from_millis(250);

/// The input does not continue the stream that it was to resume.
#[derive(Debug, thiserror::Error)]
#[error("{}, so nothing was published; {}", .0, self.advice())]
pub struct OtherRows(Mismatch);

impl OtherRows {
    fn advice(&self) -> String {
        match self.0 {
            Mismatch::Unknown(rows) => {
                format!("to go on, give only the rows after the first {rows}, and name another --stream")
            }
            _ => {
                "to continue that run, give it from its first row. To publish rows as new trades, give only \
                  those, and name another --stream"
                    .into()
            }
        }
    }
}

#[derive(Default)]
struct Outbox {
    state: Mutex<State>,
    filled: Notify,
    emptied: Condvar,
}

#[derive(Default)]
struct State {
    batch: TradeBatch,
    /// How the input ended, once it has.
    end: Option<Result<()>>,
}

/// Sends the rows that the exchange lacks. If the input fails, the rows before that are sent first.
/// `compared` is told once the input has shown all the `published` rows, and `begin` is awaited before the first new one
/// is sent.
pub async fn send(
    input: Input,
    mut publisher: Publisher,
    published: Published,
    compared: oneshot::Sender<()>,
    rate: Option<NonZeroU64>,
    begin: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut begin = Some(begin);
    let outbox = Arc::new(Outbox::default());
    let shared = outbox.clone();
    // Never joined: it may be blocked on a pipe when the command ends.
    thread::spawn(move || {
        let end = shared.fill(input, published, compared, rate);
        shared.state.lock().end = Some(end);
        shared.filled.notify_one();
    });
    loop {
        outbox.filled.notified().await;
        let deadline = tokio::time::Instant::now() + GATHER;
        while !outbox.state.lock().batch.is_full() {
            if tokio::time::timeout_at(deadline, outbox.filled.notified()).await.is_err() {
                break;
            }
        }
        let State { batch, end } = std::mem::take(&mut *outbox.state.lock());
        outbox.emptied.notify_one();
        if let Some(begin) = begin.take_if(|_| !batch.is_empty()) {
            begin.await?;
        }
        publisher.send(batch).await?;
        if let Some(end) = end {
            return end;
        }
    }
}

impl Outbox {
    fn fill(
        &self,
        mut input: Input,
        mut published: Published,
        compared: oneshot::Sender<()>,
        rate: Option<NonZeroU64>,
    ) -> Result<()> {
        while let Err(mismatch) = published.finish() {
            let row = input.next()?.ok_or(OtherRows(mismatch))?;
            published.skips_as(row.kind, &row.trade).map_err(OtherRows)?;
        }
        compared.send(()).ok();
        let mut pace = rate.map(Pace::new);
        while let Some(row) = input.next()? {
            pace.iter_mut().for_each(Pace::wait);
            let mut state = self.state.lock();
            self.emptied.wait_while(&mut state, |state| state.batch.is_full());
            state.batch.push_as(row.kind, &row.trade);
            if state.batch.len() == 1 || state.batch.is_full() {
                self.filled.notify_one();
            }
        }
        input.finish()
    }
}

/// A fixed schedule, which oversleeping does not slow.
struct Pace {
    rate: f64,
    start: Instant,
    rows: u64,
}

impl Pace {
    fn new(rate: NonZeroU64) -> Self {
        Self { rate: rate.get() as f64, start: Instant::now(), rows: 0 }
    }

    fn wait(&mut self) {
        let (due, now) = (self.start + Duration::from_secs_f64(self.rows as f64 / self.rate), Instant::now());
        self.rows += 1;
        match now.checked_duration_since(due) {
            Some(late) => self.start += late.saturating_sub(MAX_CATCH_UP),
            None => thread::sleep((due - now).max(GATHER)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_from_before_the_upgrade_is_not_told_to_start_from_its_first_row() {
        let told = OtherRows(Mismatch::Unknown(7)).to_string();
        assert!(told.ends_with("give only the rows after the first 7, and name another --stream"), "{told}");
        assert!(OtherRows(Mismatch::Different(7)).to_string().contains("give it from its first row"));
    }
}
