//! Connections from one member to another.

mod motion;
mod round_trips;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tickproof_publisher::link::Link;
use tickproof_publisher::tls::Caller;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub(crate) use self::motion::Motion;
use self::round_trips::RoundTrips;
use crate::host::Host;
use crate::member::{Member, Members, NodeId};
use crate::refusal::Refusal;

/// The largest message between members, which a snapshot of the most symbols must fit in: all that a length can say.
pub(crate) const MAX_MESSAGE_BYTES: usize = u32::MAX as usize;

/// How long a caller has for its handshake, and then for its first request.
pub(crate) const GREETING_TIME: Duration = Duration::from_secs(5);

/// What a member's connection is for, which is its first message. A request is answered by a `Result<T, Refusal>`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Service {
    /// Raft's requests, and those of recovery.
    Consensus,
    /// A leader's entries and heartbeats, many requests at a time.
    Entries,
    /// `()` is answered by the member's wall clock.
    Clock,
    /// Lists of roots for the leader to commit, each answered by `()`.
    NonceRoots,
    /// The member reports the heads that it has built, unasked.
    Heads,
    /// Questions about the history files before a gap.
    Gaps,
}

/// Connections to each member that are kept ready: for a pre-vote, a vote, heartbeats, entries, whether it keeps up, and
/// its heads. A handshake takes two round trips, which an election would otherwise pay four times over.
const SPARE_LINKS: usize = 6;

/// How often they are topped up.
const SPARE_EVERY: Duration = Duration::from_millis(100);

/// One is replaced at this age, since a firewall may forget an idle connection without a word.
pub(crate) const SPARE_LIFE: Duration = Duration::from_secs(30);

/// Makes [`Peer`]s.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub(crate) id: NodeId,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) round_trips: Arc<RoundTrips>,
    caller: Caller,
    spares: Arc<Mutex<Vec<Spare>>>,
}

struct Spare {
    to: NodeId,
    made: Instant,
    link: Link,
    motion: Motion,
}

impl Dialer {
    pub(crate) fn new(id: NodeId, host: Arc<dyn Host>, caller: Caller) -> Self {
        Self { id, host, round_trips: Arc::default(), caller, spares: Arc::default() }
    }

    /// Keeps connections to the other members ready, for ever.
    pub(crate) async fn keep_spares(&self, members: watch::Receiver<Members>) {
        let top_up = |peer: Peer| async move {
            loop {
                let ready = self.live_spares().iter().filter(|spare| spare.to == peer.id).count();
                let motion = Motion::new();
                if ready < SPARE_LINKS
                    && let Ok(Ok(link)) = timeout(GREETING_TIME, peer.dial(&motion)).await
                {
                    self.spares.lock().push(Spare { to: peer.id, made: Instant::now(), link, motion });
                } else {
                    sleep(SPARE_EVERY).await;
                }
            }
        };
        self.with_each(members, Service::Consensus, top_up).await;
    }

    fn live_spares(&self) -> MutexGuard<'_, Vec<Spare>> {
        let mut spares = self.spares.lock();
        // Nothing arrives on a spare but its end.
        let is_open = |link: &mut Link| link.incoming.receive::<()>().now_or_never().is_none();
        spares.retain_mut(|spare| spare.made.elapsed() < SPARE_LIFE && is_open(&mut spare.link));
        spares
    }

    pub(crate) fn peer(&self, id: NodeId, member: &Member, service: Service) -> Peer {
        let address = member.address.clone();
        Peer { dialer: self.clone(), id, address, service, link: None, motion: Motion::new() }
    }

    /// Runs `task` for each other member, and starts them all again whenever the members change.
    pub(crate) async fn with_each<F: Future<Output = ()>>(
        &self,
        mut members: watch::Receiver<Members>,
        service: Service,
        task: impl Fn(Peer) -> F,
    ) {
        loop {
            let others = members.borrow_and_update().addresses.clone();
            let others = others.iter().filter(|(id, _)| **id != self.id);
            let tasks = join_all(others.map(|(id, member)| task(self.peer(*id, member, service))));
            tokio::select! {
                changed = members.changed() => if changed.is_err() { return },
                _ = async { (tasks.await, std::future::pending::<()>().await) } => {}
            }
        }
    }
}

/// One connection to a member, made when needed, with one request at a time.
pub(crate) struct Peer {
    dialer: Dialer,
    pub(crate) id: NodeId,
    pub(crate) address: String,
    service: Service,
    link: Option<Link>,
    /// That of the last connection that it took.
    motion: Motion,
}

impl Peer {
    /// The connection, for the caller to keep.
    pub(crate) async fn take_link(&mut self) -> io::Result<Link> {
        if let Some(link) = self.link.take() {
            return Ok(link);
        }
        self.dialer.host.before_calling().await;
        let spare = self.dialer.live_spares().extract_if(.., |spare| spare.to == self.id).next();
        let mut link = match spare {
            Some(spare) => {
                self.motion = spare.motion;
                spare.link
            }
            None => self.dial(&self.motion).await?,
        };
        link.incoming.allow(MAX_MESSAGE_BYTES);
        link.outgoing.send(&self.service).await?;
        Ok(link)
    }

    /// The same member and service, on a connection of its own.
    pub(crate) fn another(&self) -> Self {
        let (dialer, address) = (self.dialer.clone(), self.address.clone());
        Self { dialer, address, link: None, motion: Motion::new(), ..*self }
    }

    /// Whether the member has answered on another connection since `then`.
    pub(crate) fn was_heard_since(&self, then: Instant) -> bool {
        self.dialer.round_trips.last_answer(self.id) > Some(then)
    }

    /// Takes back a connection on which every request has been answered.
    pub(crate) fn keep_link(&mut self, link: Link) {
        self.link = Some(link);
    }

    async fn dial(&self, motion: &Motion) -> io::Result<Link> {
        let socket = self.dialer.host.connect(&self.address).await?;
        self.dialer.caller.call(motion.watch(socket), Some(self.id)).await
    }

    /// Gives up once nothing has moved for `limit`, so neither a handshake nor a long message counts against it.
    /// A call that fails or is cancelled drops the connection, so no answer meets the wrong request.
    pub(crate) async fn call<T: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        limit: Duration,
    ) -> Result<T> {
        const LATE: &str = "no answer in time";
        let mut link = self.motion.clone().unless_still(limit, self.take_link()).await.context(LATE)??;
        let exchange = async {
            link.outgoing.send(request).await?;
            link.incoming.receive::<Result<T, Refusal>>().await
        };
        let answer = self.motion.unless_still(limit, exchange).await.context(LATE)??;
        self.link = Some(link);
        Ok(answer?)
    }
}
