//! Streams entries to one follower, without waiting for the answer to each request.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use serde::{Deserialize, Serialize};
use tickproof_feed::wire::{pack, unpack};
use tickproof_publisher::link::Link;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::types::{LogId, Types, Vote, entry_bytes};
use crate::peer::{MAX_MESSAGE_BYTES, Peer};

/// How long a small request may take. openraft suggests the heartbeat interval, in which a follower
/// with a backlog or a slow fsync would never finish one.
const PATIENCE: Duration = Duration::from_secs(1);

/// The slowest link that the first try at a request waits for, on top of [`PATIENCE`].
const SLOWEST_BYTES_PER_MS: usize = 1000;

/// How often that time doubles for a follower whose answers miss it.
const DOUBLINGS: u32 = 5;

/// How long a request of this size may take at first.
pub(super) fn time_for(bytes: usize) -> Duration {
    PATIENCE + Duration::from_millis((bytes / SLOWEST_BYTES_PER_MS) as u64)
}

pub(super) type Append = AppendEntriesRequest<Types>;

/// An [`Append`] as it travels. Rows compress well, and a leader sends each to every follower: plain, a burst's would
/// take half of a gigabit line, and its queue would overflow when the epoch's body joins them.
fn packed(request: &Append) -> io::Result<Bytes> {
    postcard::to_stdvec(request).map(|bytes| pack(&bytes)).map_err(io::Error::other)
}

/// Undoes [`packed`].
pub(super) fn unpacked(packed: &[u8]) -> Option<Append> {
    postcard::from_bytes(&unpack(packed, MAX_MESSAGE_BYTES).ok()?).ok()
}

/// The answer to an [`Append`].
#[derive(Serialize, Deserialize)]
pub(super) enum Appended {
    Matched(Option<LogId>),
    /// With the ends of the follower's terms, which spare the leader a search.
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Matched(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(answer: Appended) -> Self {
        match answer {
            Appended::Matched(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// The two reasons for which a leader breaks off what it is sending.
#[derive(Default)]
pub(super) struct Brakes {
    /// The entries before this index are to be dropped. openraft would keep them for as long as a slow follower goes
    /// on taking them, until the log is full. Cut off, that follower gets the snapshot, as after being dead.
    pub(super) dropped_before: watch::Sender<u64>,
    /// While this is true it sends nothing, so that the others elect one of themselves.
    pub(super) silent: watch::Sender<bool>,
}

/// Sends `requests`, and passes on their answers until one is a refusal. The connection is kept only if all matched.
///
/// `misses` counts the answers that came too late, less the prompt ones since. A sender cannot see what is still on its way, so
/// each doubles the time for the next, until the follower's line and disk can meet it.
pub(super) async fn stream(
    peer: &mut Peer,
    brakes: &Brakes,
    misses: &mut u32,
    mut requests: impl Stream<Item = Append> + Unpin,
    answer: impl Fn(AppendResult<Types>),
) -> io::Result<()> {
    let (mut silent, mut dropped_before) = (brakes.silent.subscribe(), brakes.dropped_before.subscribe());
    let session = async {
        let Link { mut outgoing, mut incoming } = timeout(2 * PATIENCE, peer.take_link()).await??;
        // Each request's first index and size. The socket's buffers bound them.
        let (sent, mut unanswered) = mpsc::unbounded_channel();
        let send = async {
            let sent = sent;
            while let Some(request) = requests.next().await {
                let first = request.entries.first().map_or(u64::MAX, |entry| entry.log_id.index);
                sent.send((first, request.entries.iter().map(entry_bytes).sum())).ok();
                outgoing.send(&packed(&request)?).await?;
            }
            Ok(())
        };
        let receive = async {
            while let Some((first, bytes)) = unanswered.recv().await {
                let (began, limit) = (Instant::now(), time_for(bytes));
                let appended = tokio::select! {
                    biased;
                    _ = dropped_before.wait_for(|before| first < *before) => {
                        return Err(io::Error::other("the follower is too far behind"));
                    }
                    appended = timeout(limit * (1 << *misses), incoming.receive::<Appended>()) => appended,
                };
                // A line that is cut is not slow, and is best tried afresh.
                if appended.is_err() {
                    *misses =
                        if peer.was_heard_since(began + limit / 2) { DOUBLINGS.min(*misses + 1) } else { 0 };
                }
                let appended = appended??;
                if began.elapsed() < limit {
                    *misses = misses.saturating_sub(1);
                }
                let is_match = matches!(appended, Appended::Matched(_));
                answer(appended.into());
                if !is_match {
                    return Err(io::Error::other("the follower refused"));
                }
            }
            Ok(())
        };
        tokio::try_join!(biased; receive, send)?;
        peer.keep_link(Link { outgoing, incoming });
        Ok(())
    };
    tokio::select! {
        biased;
        _ = silent.wait_for(|silent| *silent) => Err(io::Error::other("this leader is giving way")),
        ended = session => ended,
    }
}
