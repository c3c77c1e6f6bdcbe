//! Leaves this node's [position](super::stop_positions) with other members as it stops, so that its next run needs only those.
//!
//! They are one fewer than a majority, so each majority without this node has one of them in it. That one voids the position
//! if a later run is let in by a boot id, or if the members change.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{ready, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use super::generation::generation;
use super::local::Consensus;
use super::messages::{Floor, Message, Parting, Position, Standing, Ticket, ask};
use crate::member::Members;
use crate::peer::Peer;

/// How long a stopping node waits for each answer of those who are to keep its position, and for a start to finish. A member
/// that has died costs nothing, unless it is needed.
const LEAVING_TIME: Duration = Duration::from_secs(3);

const LOOK_AGAIN: Duration = Duration::from_millis(20);

pub(super) const NO_TICKET: &str = "this node's members may not be the same";

impl Consensus {
    /// Whether this run goes on exactly where a [proven](crate::recovery::runs) one stopped.
    pub(crate) fn continues_proven_run(&self) -> bool {
        self.continues_proven.load(Ordering::SeqCst)
    }

    /// Whether this node has caught up with a run that stopped cleanly and free of doubt. It has then forgotten nothing,
    /// whatever became of its disk. Its floor was never lowered, so a later leader of the same generation has all of that
    /// run's committed entries.
    pub(crate) fn has_regained_sound_log(&self) -> bool {
        let (stop, last) = (*self.sound_stop.lock(), self.last());
        stop.is_some() && stop <= last && generation(stop) == generation(last)
    }

    /// Whether its log covers all that this node has ever promised.
    pub(super) fn has_reached_floor(&self) -> bool {
        self.reached_floor.load(Ordering::SeqCst)
    }

    /// Gives this node, and running members whom it needs as keepers, a moment to reach their floors. Either may need the
    /// other for that, so Raft must still run.
    pub(crate) async fn let_starts_finish(&self) {
        let is_unfinished = async || {
            let members = self.members.borrow().clone();
            let (needed, mut answers) = (members.voters.len() / 2, self.tickets(&members));
            let (mut given, mut refused) = (0, 0);
            while given < needed {
                match answers.next().await {
                    Some(Ok(_)) => given += 1,
                    Some(Err(error)) => refused += usize::from(error.to_string() == NO_TICKET),
                    None => return given + refused >= needed,
                }
            }
            needed > 0 && !self.has_reached_floor()
        };
        let finishing = async {
            while is_unfinished().await {
                sleep(LOOK_AGAIN).await;
            }
        };
        timeout(LEAVING_TIME, finishing).await.ok();
    }

    /// Raft must be closed.
    pub(crate) async fn leave_position(&self, is_proven: bool) {
        let parting = Parting {
            is_proven: is_proven || self.continues_proven_run(),
            committed: self.raft.get().and_then(|raft| raft.metrics().borrow_watched().last_applied),
            was_sound: self.was_sound.load(Ordering::SeqCst),
            admissions: self.log.admissions().into_iter().flatten().collect(),
        };
        if let Err(reason) = self.try_to_leave_position(parting).await {
            tracing::warn!(
                "{reason:#}, so its next start waits for every member, unless a majority is running without it"
            );
        }
    }

    fn tickets(&self, members: &Members) -> impl Stream<Item = Result<(Peer, Ticket)>> + Unpin {
        let mut peers = BTreeMap::new();
        self.meet(&mut peers, &members.addresses);
        FuturesUnordered::from_iter(peers.into_values().map(|mut peer| async {
            let ticket = ask(&mut peer, Message::Ticket(members.clone()), LEAVING_TIME).await?;
            Ok((peer, ticket))
        }))
    }

    async fn try_to_leave_position(&self, parting: Parting) -> Result<()> {
        let Standing { boot, ballot, last, members, .. } = self.standing();
        let needed = members.voters.len() / 2;
        if members.addresses.len() == 1 {
            return Ok(());
        }
        ensure!(self.has_reached_floor(), "this node stops before it has caught up");
        let is_logged = self.log.membership().is_none_or(|logged| Members::from(&logged) == members);
        ensure!(is_logged && self.is_settled(), "this node stops while a member is being replaced");
        ensure!(!members.voters.len().is_multiple_of(2), "this node is one of an even number");
        let mut keepers: Vec<_> =
            self.tickets(&members).filter_map(|it| ready(it.ok())).take(needed).collect().await;
        ensure!(keepers.len() == needed, "too few members are up to note where this node stopped");
        let (floor, ids) = (Floor { ballot, last }, keepers.iter().map(|(peer, _)| peer.id).collect());
        let position = Position { boot, floor, keepers: ids };
        let keep = keepers.iter_mut().map(|(peer, ticket)| {
            ask::<()>(peer, Message::Keep(*ticket, position.clone(), parting.clone()), LEAVING_TIME)
        });
        ensure!(try_join_all(keep).await.is_ok(), "a member may not have noted where this node stopped");
        Ok(())
    }
}
