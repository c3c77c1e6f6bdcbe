//! The application's two handles on a stream: one sends batches, the other yields acknowledgements.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::driver::{Driver, Queued, Slot};
use crate::protocol::{Ack, MAX_BATCH_BYTES, MAX_STREAM_NAME_BYTES, Mode, Open, WINDOW_BATCHES};
use crate::{
    AmendAck, AmendError, Amendment, LastPosition, Note, PublishError, Published, PublisherFile, TradeBatch,
};

/// Where a stream starts.
#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// At row 1. It fails with [`PublishError::StreamExists`] if rows were published under this name before.
    New,
    /// The same, for rows that someone has found to be absent from the feed. After a restore, the exchange does not look for
    /// them among the trades whose streams it has lost, so a job that may be retried must not use this.
    NewTrades,
    /// After the last row that the exchange has under this name, or at row 1 if there is none.
    Resume {
        /// The original acknowledgements are repeated from this row on; `u64::MAX` asks for none.
        first_unseen_row: u64,
    },
}

/// How a stream's task ended. It is set before the task lets go of its channels, unless the task is dropped.
#[derive(Clone, Default)]
struct Outcome(Arc<OnceLock<Result<(), PublishError>>>);

impl Outcome {
    /// Call it once the task is gone.
    fn get(&self) -> Result<(), PublishError> {
        self.0.get().cloned().unwrap_or_else(|| Err(PublishError::Invalid("the runtime has stopped".into())))
    }
}

/// Sends the batches of one stream. Dropping it ends the stream once all of them are acknowledged.
pub struct Publisher {
    file: PublisherFile,
    published: Published,
    /// What a source that has sought its position must give again, once it has.
    repeated: Option<Published>,
    last_position: LastPosition,
    next_row: u64,
    /// The batches that were queued, and those of them that are acknowledged.
    sent: u64,
    acknowledged: watch::Receiver<u64>,
    window: Arc<Semaphore>,
    batches: mpsc::UnboundedSender<Queued>,
    outcome: Outcome,
}

/// The acknowledgements of one stream, one for each batch that has trades, in order.
pub struct Acks {
    acks: mpsc::UnboundedReceiver<(Ack, Option<Slot>)>,
    outcome: Outcome,
}

impl Publisher {
    /// Finds the leader and opens a stream. Any earlier writer of the stream can add nothing more.
    pub async fn open(
        file: &PublisherFile,
        stream: &str,
        start: Start,
    ) -> Result<(Self, Acks), PublishError> {
        if stream.len() > MAX_STREAM_NAME_BYTES {
            let problem = format!("a stream's name may have at most {MAX_STREAM_NAME_BYTES} bytes");
            return Err(PublishError::Invalid(problem));
        }
        let (mode, first_unseen_row) = match start {
            Start::New | Start::NewTrades => (Mode::New, 1),
            Start::Resume { first_unseen_row } => (Mode::Resume, first_unseen_row.max(1)),
        };
        let open = Open { stream: stream.into(), writer: rand::random(), mode, first_unseen_row };
        // The window bounds both channels.
        let (batches, batches_in) = mpsc::unbounded_channel();
        let (acks_out, acks) = mpsc::unbounded_channel();
        let mut driver = Driver::new(file, open, batches_in, acks_out)?;
        driver.has_new_trades = matches!(start, Start::NewTrades);
        let (link, published) = driver.find_leader().await?;
        let next_row = published.rows() + 1;

        let window = Arc::new(Semaphore::new(WINDOW_BATCHES));
        let outcome = Outcome::default();
        let publisher = Self {
            file: file.clone(),
            published,
            repeated: None,
            last_position: LastPosition::default(),
            next_row,
            sent: 0,
            acknowledged: driver.acknowledged.subscribe(),
            window: window.clone(),
            batches,
            outcome: outcome.clone(),
        };
        let acks = Acks { acks, outcome: outcome.clone() };
        tokio::spawn(async move {
            outcome.0.set(driver.run(link, next_row).await).ok();
            window.close();
        });
        Ok((publisher, acks))
    }

    /// The rows that the stream had when it was opened.
    pub fn published(&self) -> Published {
        self.published.clone()
    }

    /// The row that the next trade sent will have.
    pub fn next_row(&self) -> u64 {
        self.next_row
    }

    /// For a source that can seek: the last [position](TradeBatch::set_position) that the stream had when it was opened.
    ///
    /// Call it before the first [`send`](Self::send). Then send all that follows the position, or the whole source if there is
    /// none. Trades that had been published after it are compared and left out.
    pub fn position(&mut self) -> Option<Bytes> {
        let mut repeated = self.published();
        let position = repeated.seek();
        if self.sent == 0 && self.repeated.is_none() {
            (self.repeated, self.last_position) = (Some(repeated), LastPosition::at(position.clone()));
        }
        position
    }

    /// Queues a batch and returns its first row. A batch that has no trades and says nothing else is ignored. Trades that
    /// follow a batch's position go as a second batch.
    ///
    /// Waits while [`WINDOW_BATCHES`] batches have not been taken from [`Acks`], so read those meanwhile.
    /// If cancelled, the batch is not sent.
    pub async fn send(&mut self, mut batch: TradeBatch) -> Result<u64, PublishError> {
        if batch.is_blank() {
            return Ok(self.next_row);
        }
        let mut slots = self
            .window
            .clone()
            .acquire_many_owned(1 + u32::from(batch.has_tail()))
            .await
            .map_err(|_| self.failure())?;
        if batch.bytes() > MAX_BATCH_BYTES {
            return Err(PublishError::Invalid("a batch is too large: send it once `is_full` says so".into()));
        }
        let tail = batch.take_tail();
        let parts = Vec::from_iter([batch].into_iter().chain(tail));
        for part in &parts {
            self.last_position
                .pass(!part.is_empty(), part.note.position.as_deref())
                .map_err(PublishError::Invalid)?;
        }
        let first_row = self.next_row;
        for part in parts {
            self.queue(part, slots.split(1).expect("each part has a slot"))?;
        }
        Ok(first_row)
    }

    /// No trade follows the batch's position.
    fn queue(&mut self, mut batch: TradeBatch, slot: Slot) -> Result<(), PublishError> {
        if let Some(repeated) = &mut self.repeated {
            batch = repeated.rest_of(batch).map_err(|mismatch| {
                PublishError::Invalid(format!("{mismatch}; send all that follows the stream's position"))
            })?;
        }
        if !batch.is_blank() {
            let note = Note { number: self.sent + 1, ..std::mem::take(&mut batch.note) };
            let rows = batch.into_rows(self.next_row);
            let next_row = self.next_row + u64::from(rows.count);
            self.batches.send(Queued { rows, note, slot }).map_err(|_| self.failure())?;
            (self.next_row, self.sent) = (next_row, self.sent + 1);
        }
        Ok(())
    }

    /// Waits until the batches sent so far are acknowledged. That includes those with no trades, of which [`Acks`] tells nothing.
    /// The future does not borrow the publisher.
    pub fn flush(&self) -> impl Future<Output = Result<(), PublishError>> + use<> {
        let (sent, mut acknowledged, outcome) = (self.sent, self.acknowledged.clone(), self.outcome.clone());
        async move { acknowledged.wait_for(|count| *count >= sent).await.map(drop).or_else(|_| outcome.get()) }
    }

    /// Calls [`amend`](crate::amend()) with this publisher's file. The future does not borrow the publisher, which can go on
    /// sending meanwhile.
    pub fn amend<'a>(
        &self,
        rows: &'a [Amendment],
    ) -> impl Future<Output = Result<Vec<AmendAck>, AmendError>> + use<'a> {
        let file = self.file.clone();
        async move { crate::amend(&file, rows).await }
    }

    fn failure(&self) -> PublishError {
        self.outcome.get().expect_err("a stream ends well only once its publisher is dropped")
    }
}

impl Acks {
    /// The next acknowledgement, or `None` once the [`Publisher`] is dropped and every row is acknowledged.
    /// Cancelling loses nothing.
    pub async fn next(&mut self) -> Result<Option<Ack>, PublishError> {
        match self.acks.recv().await {
            Some((ack, _slot)) => Ok(Some(ack)),
            None => self.outcome.get().map(|()| None),
        }
    }
}
