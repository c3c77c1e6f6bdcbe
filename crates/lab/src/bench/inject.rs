//! Strikes a local cluster and its line with a workload's faults.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::faults::{Hit, Scope, members_in_turn};
use super::run::{Clock, Run};
use crate::cluster::{Cluster, Node};
use crate::liar::Mode;
use crate::line::Line;
use crate::workload::{Action, Fault, Target};

/// What faults strike.
pub struct Injector<'a> {
    /// The run.
    pub run: &'a Run,
    /// Its nodes.
    pub cluster: &'a Cluster,
    /// How many of those are the exchange's.
    pub members: usize,
    /// What lies between them and subscribers, unless that is loopback.
    pub line: Option<&'a Line>,
    /// How many subscribers there are.
    pub subscribers: u64,
}

/// The faults that have struck and are not yet undone, by their places, each with its nodes.
type Active = BTreeMap<usize, Vec<Node>>;

impl Injector<'_> {
    /// Blocks while it injects each fault at its time. What is still to be undone when the run ends is undone then.
    pub fn inject(&self) -> Result<Vec<Hit>> {
        let (run, clock, mut steps) = (self.run, Clock::start(), Vec::new());
        for (place, fault) in run.workload.fault.iter().enumerate() {
            steps.push((run.at(fault.at), true, place));
            steps.extend(
                fault.lasts.map(|lasts| (run.at(fault.at + lasts).min(run.span().end), false, place)),
            );
        }
        steps.sort_unstable();
        let (mut hits, mut active) = (Vec::new(), Active::new());
        for (time_ns, strikes, place) in steps {
            clock.sleep_until(time_ns);
            self.step(place, strikes, &mut active, &mut hits, clock)
                .with_context(|| format!("cannot carry out [[fault]] number {}", place + 1))?;
        }
        Ok(hits)
    }

    fn step(
        &self,
        place: usize,
        strikes: bool,
        active: &mut Active,
        hits: &mut Vec<Hit>,
        clock: Clock,
    ) -> Result<()> {
        let fault = &self.run.workload.fault[place];
        let nodes =
            if strikes { self.choose(place, active)? } else { active.remove(&place).unwrap_or_default() };
        active.extend(strikes.then(|| (place, nodes.clone())));
        let from_ns = clock.now_ns();
        if strikes && matches!(fault.action, Action::Kill | Action::Wipe) {
            self.cluster.kill_together(&nodes)?;
        }
        nodes.iter().try_for_each(|node| self.act(*node, fault, strikes))?;
        let mut scopes = Vec::from_iter(nodes.iter().map(|node| match node {
            Node::Relay(relay) => Scope::Relay(*relay),
            Node::Exchange(_) | Node::Witness(_) => Scope::Exchange,
        }));
        scopes.dedup();
        if fault.target == Target::Subscribers {
            self.act_on_line(place, active)?;
            scopes.push(if fault.share.is_some() { Scope::Share } else { Scope::Line });
        }
        let now_ns = clock.now_ns();
        for scope in scopes {
            if scope == Scope::Exchange {
                hits.push(Hit { fault: place, scope, span_ns: from_ns..now_ns });
            } else if strikes {
                hits.push(Hit { fault: place, scope, span_ns: from_ns..u64::MAX });
            } else {
                let open = hits.iter_mut().filter(|hit| (hit.fault, hit.scope) == (place, scope));
                open.for_each(|hit| hit.span_ns.end = now_ns);
            }
        }
        if fault.target == Target::Region { self.take_cores(active) } else { Ok(()) }
    }

    /// A lost region takes its cores with it. Otherwise the other relays would have all the room that there was before.
    fn take_cores(&self, active: &Active) -> Result<()> {
        let (workload, Some(line)) = (&self.run.workload, self.line) else { return Ok(()) };
        let lost = active.keys().filter(|place| workload.fault[**place].target == Target::Region).count();
        let relays =
            (0..self.run.feed.relays.len()).map(Node::Relay).filter(|relay| self.is_running(*relay, active));
        line.leave_cores(
            relays.map(|relay| self.cluster.node(relay).pid),
            workload.regions.saturating_sub(lost),
            workload.regions,
        )
    }

    fn is_running(&self, node: Node, active: &Active) -> bool {
        let stops = |place: &usize| self.run.workload.fault[*place].action != Action::Lie;
        !active.iter().any(|(place, nodes)| stops(place) && nodes.contains(&node))
    }

    fn choose(&self, place: usize, active: &Active) -> Result<Vec<Node>> {
        let (workload, fault) = (&self.run.workload, &self.run.workload.fault[place]);
        let is_running = |member: &usize| self.is_running(Node::Exchange(*member), active);
        let leader = || {
            self.cluster
                .leader()
                .map(|(Node::Exchange(number) | Node::Relay(number) | Node::Witness(number))| number)
        };
        let members: Vec<_> = match fault.target {
            Target::Relay | Target::Subscribers => {
                return Ok(fault.relays.iter().copied().map(Node::Relay).collect());
            }
            Target::Region => {
                let leaders = || leader().map(|leader| workload.region_of(leader, self.members));
                let region = fault.region.map_or_else(leaders, Ok)?;
                let relays =
                    workload.in_region(region, self.run.feed.relays.len()).into_iter().map(Node::Relay);
                let members = workload.in_region(region, self.members).into_iter().map(Node::Exchange);
                return Ok(relays.chain(members).filter(|node| self.is_running(*node, active)).collect());
            }
            Target::Member | Target::Leader | Target::Follower => {
                let leader = fault.depends_on_leader().then(leader).transpose()?;
                members_in_turn(workload, place, self.members, leader)
                    .into_iter()
                    .filter(is_running)
                    .collect()
            }
        };
        ensure!(members.len() >= fault.count as usize, "only {} such nodes are running", members.len());
        Ok(members.into_iter().take(fault.count as usize).map(Node::Exchange).collect())
    }

    fn act(&self, node: Node, fault: &Fault, strikes: bool) -> Result<()> {
        let cluster = self.cluster;
        match (fault.action, strikes, node) {
            (Action::Lie, _, Node::Relay(relay)) => {
                cluster.lie(relay, strikes.then(|| fault.mode.unwrap_or(Mode::Any)))
            }
            (Action::Lie | Action::Cut | Action::Narrow, ..) => {
                unreachable!("a checked workload has no such fault")
            }
            (Action::Kill, true, _) => Ok(()),
            (Action::Stop, true, _) => cluster.stop(node),
            (Action::Wipe, true, _) => cluster.wipe(node),
            (Action::Pause, true, _) => cluster.pause(node),
            (Action::Pause, false, _) => cluster.resume(node),
            (Action::Kill | Action::Stop | Action::Wipe, false, _) => {
                cluster.kill(node).and_then(|()| cluster.restart(node))
            }
        }
    }

    /// Brings the line into step with the fault at `place`, which has just struck or been undone.
    fn act_on_line(&self, place: usize, active: &Active) -> Result<()> {
        let (workload, line) = (&self.run.workload, self.line.context("there is no line")?);
        let addresses = |place: usize| {
            let all = (0..self.subscribers).map(|seat| workload.address_of(seat));
            all.filter(move |address| workload.hits_address(place, *address))
        };
        let kind = |place: usize| (workload.fault[place].action, workload.fault[place].share.is_some());
        let mut alike = active.keys().copied().filter(|other| kind(*other) == kind(place));
        match kind(place) {
            (Action::Cut, false) => line.set_cut(alike.next().is_some()),
            (Action::Cut, true) => line.set_cut_share(alike.flat_map(addresses).collect()),
            (_, is_share) => line.narrow(
                is_share.then(|| (place, addresses(place).collect())),
                workload.fault[place].mbit.filter(|_| active.contains_key(&place)),
            ),
        }
    }
}
