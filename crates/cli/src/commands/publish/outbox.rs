//! Carries trades from a thread that reads, and may block, to the publisher.
//!
//! The sender takes whatever has gathered, so a busy file goes in full batches, and a lone row from a pipe
//! goes at once without waiting for the next.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use tickproof_publisher::{Mismatch, Published, Publisher, TradeBatch};
use tokio::sync::{Notify, oneshot};

use super::input::Input;
use crate::trade_file::Line;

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
                "to continue that run, give it from its first row, or all that follows --after. To publish rows as new trades, give only \
                  those, and name another --stream"
                    .into()
            }
        }
    }
}

/// The input's rows after those that the stream was known to have.
pub struct Outbox {
    shared: Arc<Shared>,
    /// What has been gathered, and not yet sent.
    gathered: Option<State>,
}

#[derive(Default)]
struct Shared {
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

impl Outbox {
    /// Starts reading, and returns once the input has shown all the `published` rows.
    pub async fn after(
        mut input: Input,
        mut published: Published,
        rate: Option<NonZeroU64>,
    ) -> Result<(Self, Published)> {
        let (shared, (compared, is_compared)) = (Arc::new(Shared::default()), oneshot::channel());
        let outbox = Self { shared: shared.clone(), gathered: None };
        // Never joined: it may be blocked on a pipe when the command ends.
        thread::spawn(move || {
            if let Err(error) = compare(&mut input, &mut published) {
                return drop(compared.send(Err(error)));
            }
            compared.send(Ok(published)).ok();
            let end = shared.fill(input, rate);
            shared.state.lock().end = Some(end);
            shared.filled.notify_one();
        });
        Ok((outbox, is_compared.await??))
    }

    /// Waits for the first line or the end, and fails if the input does before it has a line.
    pub async fn wait(&mut self) -> Result<()> {
        match self.gather().await {
            State { batch, end: Some(Err(error)) } if batch.is_blank() => return Err(error),
            state => self.gathered = Some(state),
        }
        Ok(())
    }

    async fn gather(&mut self) -> State {
        let Self { shared, gathered } = self;
        loop {
            if let Some(state) =
                gathered.take().filter(|state| !state.batch.is_blank() || state.end.is_some())
            {
                return state;
            }
            shared.filled.notified().await;
            let deadline = tokio::time::Instant::now() + GATHER;
            while !shared.state.lock().batch.is_full() {
                if tokio::time::timeout_at(deadline, shared.filled.notified()).await.is_err() {
                    break;
                }
            }
            *gathered = Some(std::mem::take(&mut *shared.state.lock()));
            shared.emptied.notify_one();
        }
    }

    /// Compares and drops the rows that an earlier writer has published since the comparison began.
    pub async fn catch_up(&mut self, mut published: Published) -> Result<()> {
        while let Err(mismatch) = published.finish() {
            ensure!(matches!(mismatch, Mismatch::Short { .. }), OtherRows(mismatch));
            let State { batch, end } = self.gather().await;
            if batch.is_blank() {
                return end.unwrap_or(Ok(())).and(Err(OtherRows(mismatch).into()));
            }
            self.gathered = Some(State { batch: published.rest_of(batch).map_err(OtherRows)?, end });
        }
        Ok(())
    }

    /// If the input fails, the rows before that are sent first.
    pub async fn send(mut self, mut publisher: Publisher) -> Result<()> {
        loop {
            let State { batch, end } = self.gather().await;
            publisher.send(batch).await?;
            if let Some(end) = end {
                return end;
            }
        }
    }
}

fn compare(input: &mut Input, published: &mut Published) -> Result<()> {
    while let Err(mismatch) = published.finish() {
        if let Some(row) = input.next()?.ok_or(OtherRows(mismatch))?.row {
            published.skips_as(row.kind, &row.trade).map_err(OtherRows)?;
        }
    }
    Ok(())
}

impl Shared {
    fn fill(&self, mut input: Input, rate: Option<NonZeroU64>) -> Result<()> {
        let mut pace = rate.map(Pace::new);
        while let Some(Line { row, position, through_ns }) = input.next()? {
            pace.iter_mut().filter(|_| row.is_some()).for_each(Pace::wait);
            let mut state = self.state.lock();
            self.emptied.wait_while(&mut state, |state| state.batch.is_full());
            let is_first = state.batch.is_blank();
            row.iter().for_each(|row| state.batch.push_as(row.kind, &row.trade));
            position.iter().for_each(|position| state.batch.set_position(position));
            through_ns.into_iter().for_each(|time_ns| state.batch.complete_through(time_ns));
            if is_first || state.batch.is_full() {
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
