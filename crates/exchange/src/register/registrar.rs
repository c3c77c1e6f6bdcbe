//! The leader's calls to the registers. Each witness has one call under way at most, so a slow one holds up no other.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tickproof_core::{Epoch, Signer, Timeline};
use tickproof_feed::register::{self, Link, LinkError, Mark, Offer, Shown, SignedOffer};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::marks::Obstacle;
use super::rules::{Seats, Verdict, judge};
use crate::command::Command;
use crate::consensus::{FALSE_TERM, Term, Trail, is_reachable};
use crate::recovery::state::Recovery;
use crate::recovery::take_back::commit;

/// The pause after a call that has failed, or has not had its effect.
const RETRY: Duration = Duration::from_millis(50);

/// How often a witness is called that needs nothing. That keeps its connection open, and shows if it was erased.
const REPEAT: Duration = Duration::from_millis(500);

/// A longer wait for most witnesses is a stall.
const STALL_TIME: Duration = Duration::from_secs(1);

/// How long a leader that cannot go on stays so before it asks anew.
const STUCK_TIME: Duration = Duration::from_millis(500);

/// How long the other witnesses have to show their marks at a start from cold, once most have.
const OTHERS_TIME: Duration = Duration::from_millis(200);

type Answer = (String, Link, Offer, Result<Shown, LinkError>);

/// What the leader knows of one witness.
struct Witness {
    /// Empty during a call.
    link: Option<Link>,
    shown: Option<Shown>,
    /// What was wrong with its last answer.
    failure: Option<String>,
    called_at: Instant,
}

/// Serves one term of one leader.
pub(crate) struct Registrar<'a> {
    node: &'a Recovery,
    term: Term,
    trail: watch::Receiver<Trail>,
    witnesses: BTreeMap<String, Witness>,
    calls: FuturesUnordered<BoxFuture<'static, Answer>>,
    /// When the witnesses last gave this leader anything that it waited for, or it waited for nothing.
    moved_at: Instant,
}

impl<'a> Registrar<'a> {
    pub(crate) fn new(node: &'a Recovery, term: Term) -> Self {
        node.marks.hold(None);
        let (trail, witnesses, calls) = (node.consensus.trail(), BTreeMap::new(), FuturesUnordered::new());
        Self { node, term, trail, witnesses, calls, moved_at: Instant::now() }
    }

    /// Raises the term at most witnesses and checks their marks, unless the log is halted. Says whether they may have marked an
    /// epoch whose head is not recorded, which a lost log may have recorded. Gives `None` at an obstacle that outlasts `patience`,
    /// and goes on from there at the next call.
    pub(crate) async fn fence(&mut self, patience: Duration) -> Result<Option<bool>> {
        let began = Instant::now();
        if self.witnesses.is_empty() {
            self.moved_at = began;
        }
        while !self.step(false).await? {
            if began.elapsed() > patience && self.node.marks.obstacle().is_some() {
                return Ok(None);
            }
            self.wait().await;
        }
        let hear_the_others = async {
            while self.witnesses.values().any(|it| it.shown.is_none() && it.failure.is_none()) {
                self.wait().await;
            }
        };
        timeout(OTHERS_TIME, hear_the_others).await.ok();
        let shown = self.shown(|_| true);
        let (recorded, may_hide_a_mark) = {
            let ledger = self.node.ledger.lock();
            (ledger.recorded.end, !ledger.is_halted() && !ledger.seats.have_all(&shown))
        };
        let mut closed = shown.iter().filter_map(|(_, it)| self.trail.borrow().closed_at(it.mark?.index));
        Ok(Some(may_hide_a_mark || closed.any(|closed| closed > recorded)))
    }

    /// Does the same, and then marks the log as it grows. It ends only with an error, once this term is of no more use.
    pub(crate) async fn keep_marking(&mut self) -> Result<()> {
        loop {
            self.step(true).await?;
            self.wait().await;
        }
    }

    /// Acts on what the witnesses have shown. Says whether the leader has nothing more to learn from them before it marks.
    async fn step(&mut self, may_mark: bool) -> Result<bool> {
        let Recovery { ledger, marks, .. } = self.node;
        let (signer, is_halted, due) = {
            let trail = self.trail.borrow_and_update();
            (trail.signer.clone().context("starting")?, trail.is_halted, trail.due)
        };
        // A recovery may have closed the registers, and will seat new ones.
        if is_halted {
            (self.witnesses, self.calls, self.moved_at) =
                (BTreeMap::new(), FuturesUnordered::new(), Instant::now());
            marks.set_obstacle(None);
            return Ok(true);
        }
        if let Some(Obstacle::RolledBack(ballot, reason)) = marks.obstacle()
            && ballot == self.term.ballot()
        {
            return self.stop(reason).await;
        }
        let (seats, seated_at, named) = {
            let ledger = ledger.lock();
            (ledger.seats.clone(), ledger.seated_at, Vec::from_iter(ledger.witnesses.present.iter().cloned()))
        };
        let (number, leader) = self.term.ballot();
        let term = register::Term { timeline: Timeline::of(signer.delegation().serial), number, leader };
        self.meet(seats.addresses().chain(&named).collect());
        let shown = self.shown(|_| true);
        let verdict = judge(term, &*self.trail.borrow(), &seats, &shown);
        let (is_clear, held) = match verdict {
            Verdict::Outranked(higher) if higher.ends(term.timeline) => {
                return self.stop(SUPERSEDED.into()).await;
            }
            Verdict::Outranked(higher) if !is_reachable(higher.number, self.node.dialer.host.wall_ns()) => {
                return self.stop(FALSE_TERM.into()).await;
            }
            Verdict::Outranked(higher) => {
                self.node.consensus.campaign_above(higher.number).await?;
                bail!("a witness has a higher term")
            }
            Verdict::Lacks(mark) => return self.stop(of_lack(mark, &shown)).await,
            Verdict::Unheard => (false, None),
            Verdict::Clear(held) => (true, held),
        };
        let closed = |index| (index, self.trail.borrow().closed_at(index).unwrap_or(Epoch(0)));
        if marks.hold(held.map(closed)) || is_clear && (held >= Some(due) || !may_mark) {
            self.moved_at = Instant::now();
        }
        marks.set_obstacle(self.obstacle(&seats, &shown, term, is_clear && may_mark, held));

        self.call(&signer, term, due, is_clear && may_mark);

        let answering = self.shown(|witness| witness.failure.is_none());
        if let Some(next) = seats.next(&named, &answering, held >= Some(seated_at)) {
            tracing::info!(seats = ?next.0, "the registers that count are changing");
            commit(self.node, self.term, Command::Seats(next)).await?;
        }
        Ok(is_clear)
    }

    /// Calls each idle witness that lacks the term, or a mark of the entry that is `due`, or has not been called for long.
    fn call(&mut self, signer: &Signer, term: register::Term, due: u64, may_mark: bool) {
        let (feed, trail, now) = (&self.node.feed, self.trail.borrow(), Instant::now());
        for (address, witness) in &mut self.witnesses {
            let replaces = witness.shown.map(|it| it.mark).filter(|_| may_mark);
            let is_behind = |mark: &Option<Mark>| !mark.is_some_and(|it| it.term == term && it.index >= due);
            let change = replaces.filter(is_behind).and_then(|replaces| trail.change(self.term, replaces));
            let is_urgent = change.is_some() || witness.shown.is_none_or(|it| it.term < Some(term));
            let may_call = match witness.failure {
                Some(_) => now >= witness.called_at + RETRY,
                None => is_urgent || now >= witness.called_at + REPEAT,
            };
            let Some(mut link) = witness.link.take_if(|_| may_call) else { continue };
            let (address, offer) =
                (address.clone(), SignedOffer::new(feed, signer, self.term.ballot(), change));
            witness.called_at = now;
            self.calls.push(Box::pin(async move {
                let shown = link.call(Some(&offer)).await;
                (address, link, *offer.as_ref(), shown)
            }));
        }
    }

    /// Waits for an answer, an urgent entry or the time to call again.
    async fn wait(&mut self) {
        let (address, link, offer, shown) = tokio::select! {
            biased;
            Some(answer) = self.calls.next() => answer,
            Ok(()) = self.trail.changed() => return,
            () = sleep(RETRY) => return,
        };
        let Some(witness) = self.witnesses.get_mut(&address) else { return };
        witness.link = Some(link);
        witness.failure = match shown {
            Ok(shown) => {
                witness.shown = Some(shown);
                let is_taken =
                    shown.term == Some(offer.term) && offer.mark().is_none_or(|it| shown.mark == Some(it));
                (!is_taken).then(|| "it does not take the offer".into())
            }
            Err(error) => Some(error.to_string()),
        };
    }

    /// Keeps to the witnesses at these addresses.
    fn meet(&mut self, addresses: Vec<&String>) {
        self.witnesses.retain(|address, _| addresses.contains(&address));
        for address in addresses {
            self.witnesses.entry(address.clone()).or_insert_with(|| Witness {
                link: Some(Link::new(&self.node.feed, address)),
                shown: None,
                failure: None,
                called_at: Instant::now(),
            });
        }
    }

    fn shown(&self, counts: impl Fn(&Witness) -> bool) -> Vec<(String, Shown)> {
        let counted = self.witnesses.iter().filter(|(_, witness)| counts(witness));
        counted.filter_map(|(address, witness)| Some((address.clone(), witness.shown?))).collect()
    }

    fn obstacle(
        &self,
        seats: &Seats,
        shown: &[(String, Shown)],
        term: register::Term,
        is_marking: bool,
        held: Option<u64>,
    ) -> Option<Obstacle> {
        let is_gone = |address: &String| {
            self.node.relays.is_given_up(address)
                && self.witnesses.get(address).is_some_and(|it| it.failure.is_some())
        };
        if let Some(lost) = seats.lost(shown, is_gone) {
            return Some(Obstacle::Lost(format!(
                "the registers of {} are lost, so the witnesses cannot show that the members' disks are the newest. Start those \
                 witnesses with their former folders, or run `tickproof recover`",
                lost.join(", ")
            )));
        }
        // The log grows during a stall, so a sound witness too is often being called. It is ahead of what most of them hold.
        let is_ahead = |it: Shown| match is_marking {
            true => it.mark.is_some_and(|mark| mark.term == term && Some(mark.index) > held),
            false => it.term == Some(term),
        };
        let is_late = |(_, witness): &(&String, &Witness)| {
            witness.failure.is_some() || witness.link.is_none() && !witness.shown.is_some_and(is_ahead)
        };
        let causes = self.witnesses.iter().filter(is_late).map(|(address, witness)| {
            format!("{address} ({})", witness.failure.as_deref().unwrap_or("no answer yet"))
        });
        let needed = if seats.0.is_empty() {
            "every witness has shown its register"
        } else {
            "most witnesses have recorded it"
        };
        (self.moved_at.elapsed() > STALL_TIME).then(|| {
            Obstacle::Stalled(format!(
                "nothing is signed until {needed}, and this waits for {}",
                Vec::from_iter(causes).join(", ")
            ))
        })
    }

    /// The next term begins from cold, and so takes back whatever the relays hold beyond this log.
    async fn stop(&mut self, reason: String) -> Result<bool> {
        self.node.marks.set_obstacle(Some(Obstacle::RolledBack(self.term.ballot(), reason.clone())));
        self.node.agreement.set_current(false);
        sleep(STUCK_TIME).await;
        bail!(reason)
    }
}

const SUPERSEDED: &str = "a recovery has ended this log's timeline at the witnesses, so these members are old copies. Stop them \
    if other members have taken their place, and otherwise run `tickproof recover`";

fn of_lack(mark: Mark, shown: &[(String, Shown)]) -> String {
    let holders = Vec::from_iter(shown.iter().filter(|(_, it)| it.mark == Some(mark)).map(|(at, _)| &**at));
    format!(
        "the register at {} has recorded entries that this log lacks, so the members were rolled back. Start them with their \
         newest disks, or run `tickproof recover`",
        holders.join(", ")
    )
}
