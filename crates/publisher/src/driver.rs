//! The task behind a stream: finds the leader, sends, and after a failover sends again what the new
//! leader lacks.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::link::Link;
use crate::protocol::{Ack, Batch, Evidence, Greeting, Mode, Open, Reply, Rows, Summary, Trial, Update};
use crate::search::{Answer, Search};
use crate::trial::Padder;
use crate::{Note, PublishError, Published, PublisherFile};

/// A leader that is silent this long is left. It is about what the others need to replace it, and
/// leaving a live one costs only a handshake. The handshake's own time is added, up to as much again: a far leader's
/// lost packets take longer to repair.
const LEADER_SILENCE: Duration = Duration::from_millis(300);

/// On a slow line, a publisher's own rows hold up the leader's signs of life. So each connection that falls silent with
/// nothing acknowledged doubles that time, at most this often.
const MAX_DOUBLINGS: u32 = 6;

/// A stream is behind once a batch has been on its way to the leader for this long, beyond the handshake's time. That is
/// more than one lost packet costs.
const BEHIND: Duration = Duration::from_millis(300);

/// A sound exchange takes an epoch to acknowledge a row, whatever the publisher's patience.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

const UNANSWERED: &str = "it leads and answers, but has acknowledged no row; either it holds the rows back, or the line to \
    it drops large packets";

/// A place in the window, held from sending a batch until the application takes its acknowledgement.
pub(crate) type Slot = OwnedSemaphorePermit;

/// A batch that is not acknowledged yet.
pub(crate) struct Queued {
    pub(crate) rows: Rows,
    pub(crate) note: Note,
    pub(crate) slot: Slot,
}

impl Queued {
    fn message(&self) -> Batch {
        let mut batch = Batch::from(self.rows.clone());
        batch.extensions.note = Some(self.note.clone()).filter(|note| !note.is_empty());
        batch
    }
}

pub(crate) struct Driver {
    search: Search,
    open: Open,
    pub(crate) has_new_trades: bool,
    /// The node that last led, and how long its handshake took.
    leader: (String, Duration),
    doublings: u32,
    /// When a connection was first lost, if rows have been waiting since with no acknowledgement.
    stuck_since: Option<Instant>,
    /// For how long leaders have given signs of life, and no acknowledgement, while rows were waiting.
    unanswered: Duration,
    /// The row after the last one queued.
    end_row: u64,
    unacknowledged: VecDeque<Queued>,
    /// How many batches are acknowledged.
    pub(crate) acknowledged: watch::Sender<u64>,
    batches: mpsc::UnboundedReceiver<Queued>,
    acks: mpsc::UnboundedSender<(Ack, Option<Slot>)>,
}

impl Driver {
    pub(crate) fn new(
        file: &PublisherFile,
        open: Open,
        batches: mpsc::UnboundedReceiver<Queued>,
        acks: mpsc::UnboundedSender<(Ack, Option<Slot>)>,
    ) -> Result<Self, PublishError> {
        Ok(Self {
            search: Search::new(file)?,
            open,
            has_new_trades: false,
            leader: Default::default(),
            doublings: 0,
            stuck_since: None,
            unanswered: Duration::ZERO,
            end_row: 1,
            unacknowledged: VecDeque::new(),
            acknowledged: watch::Sender::new(0),
            batches,
            acks,
        })
    }

    /// Opens the stream. Returns the leader's link and the rows that it has.
    pub(crate) async fn find_leader(&mut self) -> Result<(Link, Published), PublishError> {
        let greeting =
            Greeting { has_new_trades: Some(self.has_new_trades), ..Greeting::new(self.open.clone()) };
        let since = self.stuck_since.unwrap_or_else(Instant::now);
        let Answer { address, handshake, link, reply, extensions, .. } =
            self.search.ask(&greeting, since).await?;
        if address != self.leader.0 {
            self.doublings = 0;
        }
        self.leader = (address, handshake);
        match reply {
            Reply::Opened { next_row, fingerprint, evidence: Evidence { trail, last_seen_seq } } => Ok((
                link,
                Published::new(
                    Summary { rows: next_row - 1, fingerprint, trail },
                    last_seen_seq,
                    extensions.position,
                ),
            )),
            other => Err(PublishError::Refused(format!("unexpected {other:?}"))),
        }
    }

    /// Runs the stream that was opened on `link` until every row is acknowledged.
    pub(crate) async fn run(&mut self, mut link: Link, mut next_row: u64) -> Result<(), PublishError> {
        self.end_row = next_row;
        self.open.mode = Mode::Reconnect;
        self.open.first_unseen_row = self.open.first_unseen_row.min(next_row);
        loop {
            let due = self.open.first_unseen_row;
            let Some(cause) = self.converse(link, next_row).await? else { return Ok(()) };
            tracing::debug!(%cause, "lost the exchange's leader");
            if self.open.first_unseen_row == due && due < self.end_row {
                self.doublings =
                    MAX_DOUBLINGS.min(self.doublings + u32::from(cause.kind() == io::ErrorKind::TimedOut));
                self.search.note(&self.leader.0, format!("it led, and acknowledged nothing ({cause})"));
            }
            self.stuck_since.get_or_insert_with(Instant::now);
            let (leader, published) = self.find_leader().await?;
            (link, next_row) = (leader, published.rows() + 1);
            self.stuck_since = self.stuck_since.filter(|_| self.is_waiting());
        }
    }

    /// Whether anything has yet to be acknowledged.
    fn is_waiting(&self) -> bool {
        self.open.first_unseen_row < self.end_row || !self.unacknowledged.is_empty()
    }

    /// How long the present leader may be silent.
    fn silence(&self) -> Duration {
        (LEADER_SILENCE + self.leader.1.min(LEADER_SILENCE)) * 2_u32.pow(self.doublings)
    }

    /// Sends and receives until the stream is finished, or returns what broke the link.
    async fn converse(&mut self, link: Link, next_row: u64) -> Result<Option<io::Error>, PublishError> {
        let Link { mut outgoing, mut incoming } = link;
        // Writing goes on beside reading, so a full socket holds up no acknowledgement.
        let (queue, mut queued) = mpsc::unbounded_channel::<Batch>();
        let mut writing = std::pin::pin!(async move {
            while let Some(batch) = queued.recv().await {
                outgoing.send(&batch).await?;
            }
            std::future::pending::<io::Result<Infallible>>().await
        });
        // The first row of each unacknowledged batch, and when it was queued on this link.
        let (mut sent, mut padder) = (VecDeque::new(), None::<Padder>);
        for batch in self.unacknowledged.iter().filter(|batch| batch.rows.first_row >= next_row) {
            sent.extend((batch.rows.count > 0).then(|| (batch.rows.first_row, Instant::now())));
            queue.send(batch.message()).ok();
        }
        let (mut more, mut heard, mut has_warned) = (true, Instant::now(), false);
        while more || self.is_waiting() {
            let overdue = heard + self.silence();
            tokio::select! {
                biased;
                reply = incoming.receive() => match reply {
                    Ok(Update { reply: Reply::Acks(acks), awaited, held, extensions, .. }) => {
                        if self.is_waiting() {
                            // A longer silence was this process's own pause.
                            self.unanswered += heard.elapsed().min(self.silence());
                        }
                        heard = Instant::now();
                        acks.into_iter().try_for_each(|ack| self.deliver(ack))?;
                        self.settle_empty(|batch| extensions.safe_note >= Some(batch.note.number));
                        let is_long = self.unanswered > LEAST_PATIENCE;
                        if let Some(reason) = held.as_ref().filter(|_| is_long && !has_warned) {
                            tracing::warn!("waiting for the exchange at {}: {reason}", self.leader.0);
                        }
                        has_warned = is_long && (has_warned || held.is_some());
                        if self.unanswered > self.search.patience.max(LEAST_PATIENCE) {
                            self.search.note(&self.leader.0, held.unwrap_or(UNANSWERED.into()));
                            return Err(self.search.give_up());
                        }
                        while sent.pop_front_if(|(row, _)| *row < self.open.first_unseen_row).is_some() {}
                        let trial = awaited.filter(|(row, _)| self.is_behind(&sent, *row));
                        padder = trial.map(|(_, trial)| self.pad(padder, trial));
                    }
                    Ok(Update { reply: Reply::Waiting { members, .. }, replaced, .. }) => {
                        self.search.replaced.note(replaced);
                        members.iter().for_each(|member| self.search.note(member, "no answer".into()));
                    }
                    Ok(Update { reply: Reply::Refused(reason), extensions, .. }) => {
                        return Err(extensions.refusal_for(reason).into());
                    }
                    Ok(other) => return Ok(Some(io::Error::other(format!("unexpected {other:?}")))),
                    Err(cause) => return Ok(Some(cause)),
                },
                Err(cause) = &mut writing => return Ok(Some(cause)),
                batch = self.batches.recv(), if more => match batch {
                    Some(batch) => {
                        self.end_row += u64::from(batch.rows.count);
                        sent.extend((batch.rows.count > 0).then(|| (batch.rows.first_row, Instant::now())));
                        queue.send(batch.message()).ok();
                        self.unacknowledged.push_back(batch);
                    }
                    None => more = false,
                },
                () = sleep_until(overdue) => return Ok(Some(io::ErrorKind::TimedOut.into())),
            }
        }
        Ok(None)
    }

    /// Whether the batch that the leader awaits was `sent` long ago.
    fn is_behind(&self, sent: &VecDeque<(u64, Instant)>, awaited_row: u64) -> bool {
        let batch = sent.get(sent.partition_point(|(row, _)| *row < awaited_row));
        batch.is_some_and(|(_, at)| at.elapsed() >= BEHIND + self.leader.1)
    }

    /// Takes part in `trial`, on the connection of `running` if that leads to the same member.
    fn pad(&self, running: Option<Padder>, trial: Trial) -> Padder {
        let start = || Padder::start(self.search.caller.clone(), self.open.clone(), &trial);
        let padder = running.filter(|it| it.address == trial.address).unwrap_or_else(start);
        padder.bytes_per_s.store(trial.bytes_per_s, Ordering::Relaxed);
        padder
    }

    /// Hands the application the part of `ack` that it has not seen.
    fn deliver(&mut self, mut ack: Ack) -> Result<(), PublishError> {
        let due = self.open.first_unseen_row;
        let seen = due.checked_sub(ack.first_row).filter(|seen| *seen < ack.count).ok_or_else(|| {
            PublishError::Refused(format!("it no longer has the acknowledgement of row {due}"))
        })?;
        (ack.first_row, ack.first_seq, ack.count) = (due, ack.first_seq + seen, ack.count - seen);
        (self.open.first_unseen_row, self.stuck_since, self.unanswered) =
            (ack.end_row(), None, Duration::ZERO);
        if ack.end_row() == self.end_row {
            self.doublings = 0;
        }
        self.settle_empty(|batch| batch.rows.first_row <= due);
        // Rows before the first batch queued here are an earlier writer's, and hold no slot.
        let batch = self.unacknowledged.pop_front_if(|batch| batch.rows.first_row == due);
        let number = batch.as_ref().map(|batch| batch.note.number);
        self.acks.send((ack, batch.map(|batch| batch.slot))).ok();
        number.map(|number| self.acknowledged.send_replace(number));
        Ok(())
    }

    /// Lets go of the first batches, as far as they have no rows and are acknowledged.
    fn settle_empty(&mut self, is_acknowledged: impl Fn(&Queued) -> bool) {
        while let Some(batch) =
            self.unacknowledged.pop_front_if(|it| it.rows.count == 0 && is_acknowledged(it))
        {
            (self.stuck_since, self.unanswered) = (None, Duration::ZERO);
            self.acknowledged.send_replace(batch.note.number);
        }
    }
}
