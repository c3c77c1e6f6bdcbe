//! All that the demo knows, kept up to date from the subscriber's events.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tickproof_core::Event;
use tickproof_core::{Answer, Feed};
use tickproof_lab::cluster::{NodeInfo, Role};
use tickproof_lab::liar::Mode;

use crate::show::Screen;

pub const QUERIES: [&str; 2] = [
    "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m",
    "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s",
];
/// The time between each query's results, if longer than an epoch.
const STEPS: [Duration; 2] = [Duration::ZERO, Duration::from_secs(1)];

/// More notes than a screen has room for.
const KEPT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Something that the demo broke on purpose, or its symptom.
    Fault,
    Caught,
    Recovery,
}

pub struct Note {
    pub at: Duration,
    pub kind: Kind,
    pub text: String,
}

/// One query's last result.
pub struct Latest {
    pub answer: Answer,
    pub fresh: bool,
    pub relay: String,
    pub bytes: u32,
}

pub struct Show {
    pub started: Instant,
    pub page_url: String,
    pub nodes: Vec<NodeInfo>,
    pub leader: String,
    pub down: BTreeSet<String>,
    pub lying: BTreeMap<String, Mode>,
    pub shunned: BTreeSet<String>,
    /// Acknowledged so far.
    pub trades: u64,
    pub latest: [Option<Latest>; 2],
    /// The tables of results.
    pub tables: Screen,
    pub results: u64,
    /// Results that did not come exactly one step after the last.
    pub out_of_step: u64,
    pub lies: u64,
    pub failovers: u64,
    pub notes: VecDeque<Note>,
    feed: Feed,
}

impl Show {
    pub fn new(nodes: Vec<NodeInfo>, feed: Feed, page_url: String) -> Self {
        Self {
            started: Instant::now(),
            page_url,
            nodes,
            leader: String::new(),
            down: BTreeSet::new(),
            lying: BTreeMap::new(),
            shunned: BTreeSet::new(),
            trades: 0,
            latest: [None, None],
            tables: Screen::new(&QUERIES),
            results: 0,
            out_of_step: 0,
            lies: 0,
            failovers: 0,
            notes: VecDeque::new(),
            feed,
        }
    }

    pub fn apply(&mut self, event: Event) {
        if matches!(event, Event::Result { .. } | Event::Stale { .. }) {
            self.tables.update(event.clone());
        }
        match event {
            Event::Result { query, answer, fresh, relay, bytes, .. } => {
                let latest = Latest { answer, fresh, relay: self.name(&relay), bytes };
                self.take_result(query.0 as usize, latest);
            }
            Event::Stale { query } => {
                self.latest[query.0 as usize].iter_mut().for_each(|latest| latest.fresh = false);
                self.note(Kind::Fault, format!("query {} is stale", query.0));
            }
            Event::Rejected { relay, rejection } => {
                let relay = self.name(&relay);
                self.lies += 1;
                self.note(
                    Kind::Caught,
                    format!("lie caught: {relay}'s answer fails verification ({rejection})"),
                );
                self.shunned.insert(relay);
            }
            Event::Started { .. }
            | Event::Unchanged { .. }
            | Event::Skipped { .. }
            | Event::CaughtUp { .. }
            | Event::SourcesBehind { .. }
            | Event::SourcesCaughtUp { .. }
            | Event::NeverTraded { .. }
            | Event::Rewritten { .. } => {}
            Event::Switched { from, to, .. } => {
                let (from, to) = (self.name(&from), self.name(&to));
                self.failovers += 1;
                self.note(Kind::Recovery, format!("failover: {from} → {to}, resuming each window mid-slide"));
            }
            Event::Refused { relay, reason, .. } => {
                self.note(Kind::Fault, format!("{} refuses: {reason:?}", self.name(&relay)));
            }
            Event::Ended { query, reason } => {
                self.note(Kind::Fault, format!("query {} ended: {reason:?}", query.0))
            }
            Event::Unreachable { .. } => {}
        }
    }

    fn take_result(&mut self, query: usize, latest: Latest) {
        let step_ns = (STEPS[query].as_nanos() as u64).max(self.feed.epoch_ns);
        let due_ns = self.latest[query].as_ref().map(|earlier| earlier.answer.end_ns() + step_ns);
        self.results += 1;
        self.out_of_step += u64::from(due_ns.is_some_and(|due_ns| due_ns != latest.answer.end_ns()));
        self.latest[query] = Some(latest);
    }

    /// The number of the relay that sent the last result of both queries.
    pub fn relay_serving_all(&self) -> Option<usize> {
        let serves = |relay: &NodeInfo| {
            self.latest.iter().all(|latest| latest.as_ref().is_some_and(|latest| latest.relay == relay.name))
        };
        self.nodes.iter().filter(|node| node.role == Role::Relay).position(serves)
    }

    pub fn note(&mut self, kind: Kind, text: String) {
        self.notes.drain(..self.notes.len().saturating_sub(KEPT));
        self.notes.push_back(Note { at: self.started.elapsed(), kind, text });
    }

    pub fn killed(&mut self, node: &str, role: &str) {
        self.note(Kind::Fault, format!("kill -9 {node}, {role}"));
        self.down.insert(node.into());
    }

    pub fn restarted(&mut self, node: &str) {
        self.note(Kind::Recovery, format!("{node} is started again, and catches up"));
        self.down.remove(node);
    }

    fn name(&self, address: &str) -> String {
        self.nodes.iter().find(|node| node.address == address).map_or(address, |node| &node.name).into()
    }
}
