//! The application's two handles on a stream: one sends batches, the other yields acknowledgements.

use std::sync::{Arc, OnceLock};

use tokio::sync::{Semaphore, mpsc};

use crate::driver::{Driver, Slot};
use crate::protocol::{Ack, MAX_BATCH_BYTES, MAX_STREAM_NAME_BYTES, Mode, Open, Rows, WINDOW_BATCHES};
use crate::{AmendAck, AmendError, Amendment, PublishError, Published, PublisherFile, TradeBatch};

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
    next_row: u64,
    window: Arc<Semaphore>,
    batches: mpsc::UnboundedSender<(Rows, Slot)>,
    outcome: Outcome,
}

/// The acknowledgements of one stream, one for each batch, in order.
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
            next_row,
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

    /// Queues a batch and returns its first row. An empty batch is ignored.
    ///
    /// Waits while [`WINDOW_BATCHES`] batches have not been taken from [`Acks`], so read those meanwhile.
    /// If cancelled, the batch is not sent.
    pub async fn send(&mut self, batch: TradeBatch) -> Result<u64, PublishError> {
        let rows = batch.into_rows(self.next_row);
        if rows.trades.len() > MAX_BATCH_BYTES {
            return Err(PublishError::Invalid("a batch is too large: send it once `is_full` says so".into()));
        }
        let (first_row, count) = (rows.first_row, rows.count);
        if count > 0 {
            let slot = self.window.clone().acquire_owned().await.map_err(|_| self.failure())?;
            self.batches.send((rows, slot)).map_err(|_| self.failure())?;
            self.next_row += u64::from(count);
        }
        Ok(first_row)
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
