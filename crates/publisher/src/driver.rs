//! The task behind a stream: finds the leader, sends, and after a failover sends again what the new
//! leader lacks.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::link::{Link, connect_tcp};
use crate::protocol::{Ack, Mode, Open, Reply, Rows};
use crate::tls::{Caller, Identity};
use crate::{PublishError, Published, PublisherFile};

/// A leader that is silent this long is left. It is about what the others need to replace it, and
/// leaving a live one costs only a handshake. The handshake's own time is added, up to as much again: a far leader's
/// lost packets take longer to repair.
const LEADER_SILENCE: Duration = Duration::from_millis(300);

/// How long a handshake, or a waiting node's silence, may last. Other nodes are tried meanwhile.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The pause before calling a node again.
const REDIAL: Duration = Duration::from_millis(50);

/// A place in the window, held from sending a batch until the application takes its acknowledgement.
pub(crate) type Slot = OwnedSemaphorePermit;

pub(crate) struct Driver {
    caller: Caller,
    patience: Duration,
    /// How long the present leader may be silent.
    silence: Duration,
    /// Each known node, with the reason that it last gave or was for not taking trades.
    nodes: BTreeMap<String, String>,
    open: Open,
    /// The row after the last one queued.
    end_row: u64,
    unacknowledged: VecDeque<(Rows, Slot)>,
    batches: mpsc::UnboundedReceiver<(Rows, Slot)>,
    acks: mpsc::UnboundedSender<(Ack, Option<Slot>)>,
}

/// How a call to one node is going.
enum Progress {
    Waiting {
        address: String,
        reason: String,
        members: Vec<String>,
    },
    /// With the time that the handshake took.
    Opened(Box<Link>, Published, Duration),
    Refused(String),
}

impl Driver {
    pub(crate) fn new(
        file: &PublisherFile,
        open: Open,
        batches: mpsc::UnboundedReceiver<(Rows, Slot)>,
        acks: mpsc::UnboundedSender<(Ack, Option<Slot>)>,
    ) -> Result<Self, PublishError> {
        if file.nodes.is_empty() {
            return Err(PublishError::Invalid("the publisher file lists no nodes".into()));
        }
        let caller = Caller::new(&file.tls, Identity::Publisher(file.id))
            .map_err(|error| PublishError::Invalid(error.to_string()))?;
        Ok(Self {
            caller,
            patience: Duration::from_secs(file.patience_s.min(u32::MAX.into())),
            silence: LEADER_SILENCE,
            nodes: file.nodes.iter().map(|address| (address.clone(), "no answer".into())).collect(),
            open,
            end_row: 1,
            unacknowledged: VecDeque::new(),
            batches,
            acks,
        })
    }

    /// Asks all nodes at once, so that a frozen one delays nothing and a new leader answers the moment
    /// that it is elected. Returns the leader's link and the rows that it has.
    pub(crate) async fn find_leader(&mut self) -> Result<(Link, Published), PublishError> {
        let deadline = Instant::now() + self.patience;
        let (report, mut reports) = mpsc::channel(self.nodes.len());
        let mut calls = JoinSet::new();
        let mut call = |address: String| {
            calls.spawn(keep_calling(self.caller.clone(), address, self.open.clone(), report.clone()));
        };
        self.nodes.keys().cloned().for_each(&mut call);
        loop {
            let progress = tokio::select! {
                Some(progress) = reports.recv() => progress,
                () = sleep_until(deadline) => break,
            };
            match progress {
                Progress::Opened(link, published, handshake) => {
                    self.silence = LEADER_SILENCE + handshake.min(LEADER_SILENCE);
                    return Ok((*link, published));
                }
                Progress::Refused(reason) => return Err(PublishError::Refused(reason)),
                Progress::Waiting { address, reason, members } => {
                    self.nodes.insert(address, reason);
                    for member in members {
                        self.nodes.entry(member).or_insert_with_key(|member| {
                            call(member.clone());
                            "no answer".into()
                        });
                    }
                }
            }
        }
        let reasons: Vec<_> = self.nodes.iter().map(|(address, why)| format!("{address}: {why}")).collect();
        Err(PublishError::Unavailable { seconds: self.patience.as_secs(), reasons: reasons.join("; ") })
    }

    /// Runs the stream that was opened on `link` until every row is acknowledged.
    pub(crate) async fn run(&mut self, mut link: Link, mut next_row: u64) -> Result<(), PublishError> {
        self.end_row = next_row;
        self.open.mode = Mode::Reconnect;
        self.open.first_unseen_row = self.open.first_unseen_row.min(next_row);
        while let Some(cause) = self.converse(link, next_row).await? {
            tracing::debug!(%cause, "lost the exchange's leader");
            let (leader, published) = self.find_leader().await?;
            (link, next_row) = (leader, published.rows() + 1);
        }
        Ok(())
    }

    /// Sends and receives until the stream is finished, or returns what broke the link.
    async fn converse(&mut self, link: Link, next_row: u64) -> Result<Option<io::Error>, PublishError> {
        let Link { mut outgoing, mut incoming } = link;
        // Writing goes on beside reading, so a full socket holds up no acknowledgement.
        let (queue, mut queued) = mpsc::unbounded_channel::<Rows>();
        let mut writing = std::pin::pin!(async move {
            while let Some(rows) = queued.recv().await {
                outgoing.send(&rows).await?;
            }
            std::future::pending::<io::Result<Infallible>>().await
        });
        for (rows, _) in self.unacknowledged.iter().filter(|(rows, _)| rows.first_row >= next_row) {
            queue.send(rows.clone()).ok();
        }
        let (mut more, mut heard) = (true, Instant::now());
        while more || self.open.first_unseen_row < self.end_row {
            tokio::select! {
                biased;
                reply = incoming.receive() => match reply {
                    Ok(Reply::Acks(acks)) => {
                        heard = Instant::now();
                        acks.into_iter().try_for_each(|ack| self.deliver(ack))?;
                    }
                    Ok(Reply::Refused(reason)) => return Err(PublishError::Refused(reason)),
                    Ok(other) => return Ok(Some(io::Error::other(format!("unexpected {other:?}")))),
                    Err(cause) => return Ok(Some(cause)),
                },
                Err(cause) = &mut writing => return Ok(Some(cause)),
                batch = self.batches.recv(), if more => match batch {
                    Some((rows, slot)) => {
                        self.end_row += u64::from(rows.count);
                        queue.send(rows.clone()).ok();
                        self.unacknowledged.push_back((rows, slot));
                    }
                    None => more = false,
                },
                () = sleep_until(heard + self.silence) => return Ok(Some(io::ErrorKind::TimedOut.into())),
            }
        }
        Ok(None)
    }

    /// Hands the application the part of `ack` that it has not seen.
    fn deliver(&mut self, mut ack: Ack) -> Result<(), PublishError> {
        let due = self.open.first_unseen_row;
        let seen = due.checked_sub(ack.first_row).filter(|seen| *seen < ack.count).ok_or_else(|| {
            PublishError::Refused(format!("it no longer has the acknowledgement of row {due}"))
        })?;
        (ack.first_row, ack.first_seq, ack.count) = (due, ack.first_seq + seen, ack.count - seen);
        self.open.first_unseen_row = ack.end_row();
        // Rows before the first batch queued here are an earlier writer's, and hold no slot.
        let slot = self.unacknowledged.pop_front_if(|(rows, _)| rows.first_row == due).map(|(_, slot)| slot);
        self.acks.send((ack, slot)).ok();
        Ok(())
    }
}

async fn keep_calling(caller: Caller, address: String, open: Open, report: mpsc::Sender<Progress>) {
    loop {
        let progress = call(&caller, &address, &open, &report).await.unwrap_or_else(|error| {
            Progress::Waiting { address: address.clone(), reason: error.to_string(), members: Vec::new() }
        });
        let settled = !matches!(progress, Progress::Waiting { .. });
        if report.send(progress).await.is_err() || settled {
            return;
        }
        sleep(REDIAL).await;
    }
}

/// Stays with one node until it opens or refuses the stream.
async fn call(
    caller: &Caller,
    address: &str,
    open: &Open,
    report: &mpsc::Sender<Progress>,
) -> io::Result<Progress> {
    let began = Instant::now();
    let mut link =
        timeout(CALL_TIMEOUT, async { caller.call(connect_tcp(address).await?, None).await }).await??;
    let handshake = began.elapsed();
    link.outgoing.send(open).await?;
    loop {
        match timeout(CALL_TIMEOUT, link.incoming.receive()).await?? {
            Reply::Opened { next_row, fingerprint } => {
                return Ok(Progress::Opened(
                    Box::new(link),
                    Published::new(next_row - 1, fingerprint),
                    handshake,
                ));
            }
            Reply::Refused(reason) => return Ok(Progress::Refused(reason)),
            Reply::Waiting { reason, members } => {
                report.send(Progress::Waiting { address: address.into(), reason, members }).await.ok();
            }
            Reply::Repeat => link.outgoing.send(open).await?,
            Reply::Acks(_) => {}
        }
    }
}
