//! Answers the other members' requests about the log.

use std::io;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use std::sync::atomic::Ordering;
use tickproof_publisher::link::{Incoming, Link};

use super::local::{Consensus, MAX_LOG_BYTES};
use super::machine::Raft;
use super::messages::{Message, Pace, Surveyed};
use super::replication::{Appended, unpacked};
use super::types::Snapshot;
use crate::command::Command;
use crate::member::NodeId;
use crate::recovery::doubt::Doubt;

impl Consensus {
    pub(super) fn surveyed(&self, doubt: &Doubt) -> Surveyed {
        let is_in_touch =
            |raft: &Raft| if self.leads() { self.is_followed(raft) } else { self.hears_leader(raft) };
        Surveyed {
            // Read first, so that it never speaks for a log from before the doubt ended.
            is_in_doubt: doubt.is_own(),
            is_in_touch: self.raft.get().is_some_and(is_in_touch),
            replaced: self.snapshots.replaced(),
            standing: self.standing(),
        }
    }

    /// Answers member `from`.
    pub(crate) async fn answer(&self, from: NodeId, message: Message, doubt: &Doubt) -> Result<Bytes> {
        fn encoded(answer: impl Serialize) -> Result<Bytes> {
            Ok(postcard::to_stdvec(&answer)?.into())
        }
        match message {
            Message::Standing => encoded(self.surveyed(doubt)),
            Message::Fence(fence) => encoded(self.fence(fence).await?),
            Message::Introduce(members) => {
                self.introduced.lock().extend(members);
                encoded(())
            }
            Message::KeepsUp => encoded(Pace {
                keeps_up: self.keeps_up.load(Ordering::Relaxed),
                padding: self.trials.padding(Instant::now()),
                waiting: self.reach.waiting(),
            }),
            Message::Vote(request) => {
                let raft = self.raft_above(request.last_log_id)?;
                self.admit_campaign(raft, false).await?;
                encoded(raft.vote(request).await?)
            }
            Message::PreVote(request) => {
                let raft = self.raft_above(request.last_log_id)?;
                self.admit_campaign(raft, true).await?;
                encoded(raft.pre_vote(request).await?)
            }
            Message::TakeOver(request) => {
                encoded(self.raft_above(self.log.last())?.handle_transfer_leader(request).await?)
            }
            Message::Snapshot(vote, meta, snapshot) => {
                encoded(self.raft()?.install_full_snapshot(vote, Snapshot { meta, snapshot }).await?)
            }
            Message::Boot(boot) => {
                let written = self.writer()?.client_write(Command::Boot { node: from, boot }).await;
                encoded(written.context("the boot id was not committed")?.log_id)
            }
        }
    }

    /// Takes a leader's entries without waiting for the fsync of those before, and answers in order. It ends the
    /// connection after a refusal, or once `is_welcome` is false.
    pub(crate) async fn follow(
        &self,
        Link { incoming, mut outgoing }: Link,
        is_welcome: impl Fn() -> bool + Clone + Send + 'static,
    ) -> io::Result<()> {
        let (raft, log) = (self.raft().map_err(io::Error::other)?, self.log.clone());
        let keeps_applied = self.applied_guard();
        let requests = stream::unfold(incoming, move |mut incoming: Incoming| {
            let (log, is_welcome, keeps_applied) = (log.clone(), is_welcome.clone(), keeps_applied.clone());
            async move {
                let mut request = unpacked(&incoming.receive::<Bytes>().await.ok()?)?;
                // A leader may have heard of a commit beyond its log, which a restored majority has lost since.
                request.leader_commit.take_if(|commit| commit.leader_id != *request.vote.leader_id());
                let has_room = request.entries.is_empty() || log.bytes() < 2 * MAX_LOG_BYTES;
                (has_room && is_welcome() && keeps_applied(&request)).then_some((request, incoming))
            }
        });
        let mut answers = std::pin::pin!(raft.stream_append(requests));
        while let Some(Ok(answer)) = answers.next().await {
            outgoing.send(&Appended::from(answer)).await?;
        }
        Ok(())
    }
}
