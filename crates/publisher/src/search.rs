//! Finds the node that leads, by calling all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::link::{Link, connect_tcp};
use crate::protocol::{Greeting, Listed, MAX_AMENDMENTS_BYTES, Mode, Reply, Update, UpdateExtensions};
use crate::tls::{Caller, Identity};
use crate::{PublishError, PublisherFile};

/// How long a handshake, or a waiting node's silence, may last. Other nodes are tried meanwhile.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The pause before calling a node again.
const REDIAL: Duration = Duration::from_millis(50);

/// A node that hangs up after its handshake has no room, and each call costs it another. So that pause doubles, up to this.
const LONGEST_REDIAL: Duration = Duration::from_secs(2);

pub(crate) struct Search {
    pub(crate) caller: Caller,
    pub(crate) patience: Duration,
    /// What the leader gets if it asks for amendments.
    pub(crate) amendments: Bytes,
    /// Each known node, with the reason that it last gave or was for not taking trades.
    nodes: BTreeMap<String, String>,
    pub(crate) replaced: Replaced,
}

/// The nodes that are known to have left for good. Their certificates still pass a handshake, and their machines may have
/// gone on with a history that is not the feed's. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Replaced(watch::Sender<BTreeSet<u64>>);

impl Replaced {
    pub(crate) fn note(&self, nodes: BTreeSet<u64>) {
        self.0.send_modify(|known| known.extend(nodes));
    }

    /// Fails if `link` leads to one of them.
    fn check(&self, link: &Link) -> io::Result<()> {
        let node = self.0.borrow().iter().copied().find(|id| link.incoming.is_from(Identity::Node(*id)));
        node.map_or(Ok(()), |id| {
            Err(io::Error::other(format!("exchange-{id} runs there, and has been replaced")))
        })
    }
}

/// A node's last word on a greeting.
pub(crate) struct Answer {
    pub(crate) address: String,
    /// The time that the handshake took.
    pub(crate) handshake: Duration,
    pub(crate) link: Link,
    pub(crate) reply: Reply,
    pub(crate) extensions: UpdateExtensions,
    /// The streams that came before it.
    pub(crate) listed: Vec<Listed>,
}

/// How a call to one node is going.
enum Progress {
    Waiting {
        address: String,
        reason: String,
        members: Vec<String>,
    },
    /// The node has done a part of the work.
    Advanced,
    Answered(Box<Answer>),
}

impl Search {
    pub(crate) fn new(file: &PublisherFile) -> Result<Self, PublishError> {
        if file.nodes.is_empty() {
            return Err(PublishError::Invalid("the publisher file lists no nodes".into()));
        }
        let caller = Caller::new(&file.tls, Identity::Publisher(file.id))
            .map_err(|error| PublishError::Invalid(error.to_string()))?;
        Ok(Self {
            caller,
            amendments: Bytes::new(),
            replaced: Replaced::default(),
            patience: Duration::from_secs(file.patience_s.min(u32::MAX.into())),
            nodes: file.nodes.iter().map(|address| (address.clone(), "no answer".into())).collect(),
        })
    }

    /// Records why a node takes no trades.
    pub(crate) fn note(&mut self, address: &str, reason: String) {
        self.nodes.insert(address.into(), reason);
    }

    /// Asks all nodes at once, so that a frozen one delays nothing and a new leader answers the moment
    /// that it is elected. Patience is counted from `since`, or from the last advance. A refusal is an error.
    pub(crate) async fn ask(&mut self, greeting: &Greeting, since: Instant) -> Result<Answer, PublishError> {
        let mut deadline = since + self.patience;
        let (report, mut reports) = mpsc::channel(self.nodes.len());
        let mut calls = JoinSet::new();
        let mut call = |address: String| {
            let request = (greeting.clone(), self.amendments.clone());
            calls.spawn(keep_calling(
                self.caller.clone(),
                self.replaced.clone(),
                address,
                request,
                report.clone(),
            ));
        };
        self.nodes.keys().cloned().for_each(&mut call);
        loop {
            let progress = tokio::select! {
                Some(progress) = reports.recv() => progress,
                () = sleep_until(deadline) => break,
            };
            match progress {
                Progress::Answered(answer) if self.replaced.check(&answer.link).is_ok() => {
                    let Reply::Refused(reason) = answer.reply else { return Ok(*answer) };
                    return Err(answer.extensions.refusal_for(reason).into());
                }
                Progress::Answered(answer) => call(answer.address),
                Progress::Advanced => deadline = Instant::now() + self.patience,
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
        Err(self.give_up())
    }

    pub(crate) fn give_up(&self) -> PublishError {
        let reasons: Vec<_> = self.nodes.iter().map(|(address, why)| format!("{address}: {why}")).collect();
        PublishError::Unavailable { seconds: self.patience.as_secs(), reasons: reasons.join("; ") }
    }
}

async fn keep_calling(
    caller: Caller,
    replaced: Replaced,
    address: String,
    request: (Greeting, Bytes),
    report: mpsc::Sender<Progress>,
) {
    let (greeting, mut pause) = (&request.0, REDIAL);
    // There is always room for a stream that is running.
    let may_be_turned_away = greeting.open.mode != Mode::Reconnect || greeting.survey.is_some();
    loop {
        let mut reached = Reached::Nothing;
        match call(&caller, &replaced, &address, &request, &report, &mut reached).await {
            Ok(answer) => return drop(report.send(Progress::Answered(answer.into())).await),
            // A node that says why and hangs up has told more than the hanging up does.
            Err(_) if reached == Reached::Reason => {}
            Err(error) => {
                let (address, reason) = (address.clone(), error.to_string());
                report.send(Progress::Waiting { address, reason, members: Vec::new() }).await.ok();
            }
        }
        pause = if may_be_turned_away && reached != Reached::Nothing { pause } else { REDIAL };
        sleep(pause).await;
        pause = LONGEST_REDIAL.min(2 * pause);
    }
}

/// How far a call has got.
#[derive(PartialEq)]
enum Reached {
    Nothing,
    Handshake,
    Reason,
}

/// Stays with one node until it has a last word.
async fn call(
    caller: &Caller,
    replaced: &Replaced,
    address: &str,
    (greeting, amendments): &(Greeting, Bytes),
    report: &mpsc::Sender<Progress>,
    reached: &mut Reached,
) -> io::Result<Answer> {
    let began = Instant::now();
    let mut link =
        timeout(CALL_TIMEOUT, async { caller.call(connect_tcp(address).await?, None).await }).await??;
    let handshake = began.elapsed();
    *reached = Reached::Handshake;
    replaced.check(&link)?;
    link.outgoing.send(greeting).await?;
    let mut listed = Vec::new();
    loop {
        let update: Update = timeout(CALL_TIMEOUT, link.incoming.receive()).await??;
        replaced.check(&link)?;
        match update.reply {
            Reply::Waiting { reason, members } => {
                replaced.note(update.replaced);
                *reached = Reached::Reason;
                report.send(Progress::Waiting { address: address.into(), reason, members }).await.ok();
            }
            Reply::Repeat => link.outgoing.send(&greeting.open).await?,
            Reply::SendAmendments => {
                link.incoming.allow(MAX_AMENDMENTS_BYTES);
                link.outgoing.send(amendments).await?;
            }
            Reply::Advanced => drop(report.send(Progress::Advanced).await),
            Reply::Acks(_) => {}
            Reply::Listed(stream) => listed.push(stream),
            reply => {
                let extensions = update.extensions;
                return Ok(Answer { address: address.into(), handshake, link, reply, extensions, listed });
            }
        }
    }
}
