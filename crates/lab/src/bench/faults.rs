//! When and where a workload's faults strike, and striking a local cluster with them.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use super::run::{Clock, Run};
use crate::cluster::{Cluster, Node};
use crate::liar::Mode;
use crate::line::Line;
use crate::workload::{Action, Fault, Target, Workload};

/// A time during which a fault was striking a relay, the exchange or the line.
#[derive(Clone, Debug)]
pub struct Hit {
    /// The fault's place in the workload.
    pub fault: usize,
    /// The relay's place in the feed file, or `None` if everyone was hit.
    pub relay: Option<usize>,
    /// For a relay or the line, all the time that it was unsound. For the exchange, the moment of a stop or of a return.
    pub span_ns: Range<u64>,
}

/// Gives each fault on relays its `relays`: the next ones round the list, unless it names them itself.
pub fn aim(workload: &mut Workload, relays: usize) -> Result<()> {
    let mut next = (0..relays).cycle();
    for fault in workload.fault.iter_mut().filter(|fault| fault.target == Target::Relay) {
        if fault.relays.is_empty() {
            ensure!(
                fault.count as usize <= relays,
                "a fault hits {} relays, and there are {relays}",
                fault.count
            );
            fault.relays = next.by_ref().take(fault.count as usize).collect();
        }
        ensure!(
            fault.relays.iter().all(|relay| *relay < relays),
            "a fault names a relay past the last of {relays}"
        );
    }
    Ok(())
}

/// The hits of faults that somebody else injects, at most `slack_ns` before or after their time.
pub fn planned(run: &Run, slack_ns: u64) -> Vec<Hit> {
    let mut hits = Vec::new();
    for (place, fault) in run.workload.fault.iter().enumerate() {
        let (at_ns, undone_ns) = (run.at(fault.at), fault.lasts.map(|lasts| run.at(fault.at + lasts)));
        let mut hit = |relay, from_ns: u64, to_ns: u64| {
            hits.push(Hit {
                fault: place,
                relay,
                span_ns: from_ns - slack_ns..to_ns.saturating_add(slack_ns),
            });
        };
        // A liar from the start is taken to have lied while subscribers connected.
        let from_ns = if fault.at.is_zero() { slack_ns } else { at_ns };
        fault.relays.iter().for_each(|relay| hit(Some(*relay), from_ns, undone_ns.unwrap_or(u64::MAX)));
        if fault.target == Target::Subscribers {
            hit(None, from_ns, undone_ns.unwrap_or(u64::MAX));
        } else if fault.target != Target::Relay {
            [at_ns].into_iter().chain(undone_ns).for_each(|moment_ns| hit(None, moment_ns, moment_ns));
        }
    }
    hits
}

/// Blocks while it injects each fault at its time. What is still to be undone when the run ends is undone then.
pub fn inject(run: &Run, cluster: &Cluster, exchange_nodes: usize, line: Option<&Line>) -> Result<Vec<Hit>> {
    let (clock, faults) = (Clock::start(), &run.workload.fault);
    let mut steps = Vec::new();
    for (place, fault) in faults.iter().enumerate() {
        steps.push((run.at(fault.at), true, place));
        steps.extend(fault.lasts.map(|lasts| (run.at(fault.at + lasts).min(run.span().end), false, place)));
    }
    steps.sort_unstable();
    let (mut hits, mut victims) = (Vec::<Hit>::new(), vec![Vec::new(); faults.len()]);
    let mut stopped = HashSet::new();
    for (time_ns, strikes, place) in steps {
        clock.sleep_until(time_ns);
        let fault = &faults[place];
        let context = || format!("cannot carry out [[fault]] number {}", place + 1);
        if strikes {
            victims[place] = choose(fault, cluster, exchange_nodes, &stopped).with_context(context)?;
        }
        let from_ns = clock.now_ns();
        if strikes && matches!(fault.action, Action::Kill | Action::Wipe) {
            cluster.kill_together(&victims[place]).with_context(context)?;
        }
        match (fault.action, line) {
            (Action::Cut, Some(line)) => line.set_cut(strikes).with_context(context)?,
            (Action::Narrow, Some(line)) => {
                line.narrow(fault.mbit.filter(|_| strikes)).with_context(context)?
            }
            _ => {}
        }
        for node in &victims[place] {
            act(cluster, *node, fault, strikes).with_context(context)?;
            if strikes {
                stopped.insert(*node)
            } else {
                stopped.remove(node)
            };
        }
        let now_ns = clock.now_ns();
        if matches!(fault.target, Target::Leader | Target::Follower) {
            hits.push(Hit { fault: place, relay: None, span_ns: from_ns..now_ns });
        } else if strikes && fault.target == Target::Subscribers {
            hits.push(Hit { fault: place, relay: None, span_ns: from_ns..u64::MAX });
        } else if strikes {
            let hit = |relay: &usize| Hit { fault: place, relay: Some(*relay), span_ns: from_ns..u64::MAX };
            hits.extend(fault.relays.iter().map(hit));
        } else {
            hits.iter_mut().filter(|hit| hit.fault == place).for_each(|hit| hit.span_ns.end = now_ns);
        }
    }
    Ok(hits)
}

fn choose(
    fault: &Fault,
    cluster: &Cluster,
    exchange_nodes: usize,
    stopped: &HashSet<Node>,
) -> Result<Vec<Node>> {
    if matches!(fault.target, Target::Relay | Target::Subscribers) {
        return Ok(fault.relays.iter().copied().map(Node::Relay).collect());
    }
    let leader = cluster.leader()?;
    let followers =
        (0..exchange_nodes).map(Node::Exchange).filter(|node| *node != leader && !stopped.contains(node));
    let nodes = (fault.target == Target::Leader).then_some(leader).into_iter().chain(followers);
    let nodes: Vec<_> = nodes.take(fault.count as usize).collect();
    ensure!(nodes.len() == fault.count as usize, "only {} such nodes are running", nodes.len());
    Ok(nodes)
}

fn act(cluster: &Cluster, node: Node, fault: &Fault, strikes: bool) -> Result<()> {
    match (fault.action, strikes, node) {
        (Action::Lie, _, Node::Relay(relay)) => {
            cluster.lie(relay, strikes.then(|| fault.mode.unwrap_or(Mode::Any)))
        }
        (Action::Lie, _, Node::Exchange(_)) => unreachable!("a checked workload has only relays lie"),
        (Action::Kill, true, _) | (Action::Cut | Action::Narrow, ..) => Ok(()),
        (Action::Stop, true, _) => cluster.stop(node),
        (Action::Stop, false, _) => cluster.kill(node).and_then(|()| cluster.restart(node)),
        (Action::Wipe, true, _) => cluster.wipe(node),
        (Action::Pause, true, _) => cluster.pause(node),
        (Action::Pause, false, _) => cluster.resume(node),
        (Action::Kill | Action::Wipe, false, _) => cluster.restart(node),
    }
}
