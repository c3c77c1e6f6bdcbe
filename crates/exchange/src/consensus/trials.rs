//! Finds out whether publishers that are behind would get more through to another member.
//!
//! To a leader, its own narrow line looks like a publisher's. So it offers a [`Trial`]: publishers that are behind send
//! padding to another member. The lead goes to that member if the padding arrives at over twice the rate of all that
//! the leader receives. That cannot happen if the publishers' own lines are the limit, or if the member's line is as
//! narrow as the leader's. `journal/narrow-leader.md` has the alternatives.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::{PADDING_BYTES, Trial};

use crate::member::{Members, NodeId};

/// A rate is measured over at least this time.
const WINDOW: Duration = Duration::from_millis(400);

/// A member must also beat the leader by this much, since packets arrive in bunches.
const MARGIN_BYTES_PER_S: u64 = 8 * PADDING_BYTES as u64;

/// How long each member is offered, and how long its trial lasts once padding arrives. A far publisher's new connection
/// needs a dozen round trips to gather speed.
const TRIAL_TIME: Duration = Duration::from_millis(1500);

/// The pauses after successive trials, each of which took part of a full line from its publisher. The last one repeats.
const PAUSES_S: [u64; 4] = [1, 4, 16, 30];

/// The pauses start from the shortest again once nobody has taken up an offer for this long.
const CALM_TIME: Duration = Duration::from_secs(10);

/// How long a node refuses the padding of a publisher to whose trials it has lost the lead once, twice and so on. So
/// neither a publisher that feigns to be behind nor two that prefer different members keep the lead moving.
const REFUSALS_MIN: [u64; 4] = [10, 60, 360, 1440];

fn step(steps: [u64; 4], times: usize) -> u64 {
    steps[times.min(steps.len() - 1)]
}

/// Measures a flow of bytes, for someone who asks several times a second.
#[derive(Default)]
pub(crate) struct Meter {
    bytes: AtomicU64,
    readings: Mutex<VecDeque<(Instant, u64)>>,
}

impl Meter {
    pub(crate) fn add(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    fn bytes_per_s(&self, now: Instant) -> u64 {
        let (mut readings, bytes) = (self.readings.lock(), self.bytes.load(Ordering::Relaxed));
        readings.push_back((now, bytes));
        while readings.get(1).is_some_and(|(at, _)| now - *at >= WINDOW) {
            readings.pop_front();
        }
        let (since, earlier) = readings[0];
        ((bytes - earlier) as f64 / (now - since).max(WINDOW).as_secs_f64()) as u64
    }
}

/// The padding that a member is receiving.
#[derive(Serialize, Deserialize)]
pub(super) struct Padding {
    bytes_per_s: u64,
    publishers: Vec<u64>,
}

/// A member that has won its trial.
pub(super) struct Winner {
    pub(super) member: NodeId,
    pub(super) publishers: Vec<u64>,
}

/// What a node knows of one publisher's trials.
#[derive(Default)]
struct Sender {
    heard: Option<Instant>,
    wins: usize,
    refused_until: Option<Instant>,
}

struct Offer {
    member: NodeId,
    ends: Instant,
    has_begun: bool,
    /// What the leader receives. It does not fall during the trial, when the padding may take a share of the same line.
    own_bytes_per_s: u64,
}

impl Offer {
    fn needed_bytes_per_s(&self) -> u64 {
        2 * self.own_bytes_per_s + MARGIN_BYTES_PER_S
    }

    /// Whether the padding only takes the place of rows, as it does when the publishers' own lines are the limit. A
    /// little padding shows nothing, since a far publisher's rows come unevenly.
    fn shares_a_line(&self, own_bytes_per_s: u64, padding_bytes_per_s: u64) -> bool {
        padding_bytes_per_s > self.own_bytes_per_s * 2 / 5
            && own_bytes_per_s + padding_bytes_per_s < self.own_bytes_per_s * 9 / 8
    }
}

#[derive(Default)]
struct Schedule {
    offer: Option<Offer>,
    last_offered: Option<NodeId>,
    /// Those since the last calm.
    trials: usize,
    paused_until: Option<Instant>,
}

/// A node's part in trials, as the leader and as the member that is tried.
#[derive(Default)]
pub(crate) struct Trials {
    /// All that arrives at this node's port.
    pub(crate) received: Meter,
    padding: Meter,
    senders: Mutex<BTreeMap<u64, Sender>>,
    schedule: Mutex<Schedule>,
}

impl Trials {
    /// Counts a publisher's padding, unless that is refused.
    pub(crate) fn take_padding(&self, publisher: u64, bytes: usize, now: Instant) -> bool {
        let mut senders = self.senders.lock();
        let sender = senders.entry(publisher).or_default();
        let is_welcome = sender.refused_until <= Some(now);
        if is_welcome {
            sender.heard = Some(now);
            self.padding.add(bytes);
        }
        is_welcome
    }

    /// What this node reports to the leader.
    pub(super) fn padding(&self, now: Instant) -> Padding {
        let senders = self.senders.lock();
        let present = senders.iter().filter(|(_, it)| it.heard.is_some_and(|at| now - at < WINDOW));
        Padding {
            bytes_per_s: self.padding.bytes_per_s(now),
            publishers: present.map(|(id, _)| *id).collect(),
        }
    }

    /// What this leader offers its publishers at present.
    pub(super) fn offer(&self, members: &Members) -> Option<Trial> {
        let schedule = self.schedule.lock();
        let offer = schedule.offer.as_ref()?;
        let address = members.addresses.get(&offer.member)?.address.clone();
        Some(Trial { address, bytes_per_s: offer.needed_bytes_per_s() * 3 / 2 })
    }

    /// Moves the trials on, given the reports of the members that could take the lead from this node.
    pub(super) fn judge(&self, reports: &BTreeMap<NodeId, &Padding>, now: Instant) -> Option<Winner> {
        let own_bytes_per_s = self.received.bytes_per_s(now);
        let Schedule { offer: slot, last_offered, trials, paused_until } = &mut *self.schedule.lock();
        if *paused_until > Some(now) {
            return None;
        }
        if paused_until.take_if(|until| now - *until >= CALM_TIME).is_some() {
            *trials = 0;
        }
        let mut offer = slot.take().or_else(|| {
            let member = *reports.keys().find(|id| Some(**id) > *last_offered).or(reports.keys().next())?;
            *last_offered = Some(member);
            Some(Offer { member, ends: now + TRIAL_TIME, has_begun: false, own_bytes_per_s })
        })?;
        let padding = reports.get(&offer.member).filter(|padding| !padding.publishers.is_empty());
        if padding.is_some() && !offer.has_begun {
            (offer.has_begun, offer.ends) = (true, now + TRIAL_TIME);
        }
        offer.own_bytes_per_s = own_bytes_per_s.max(if offer.has_begun { offer.own_bytes_per_s } else { 0 });
        let enough = padding.filter(|padding| padding.bytes_per_s > offer.needed_bytes_per_s());
        let winner = enough.map(|it| Winner { member: offer.member, publishers: it.publishers.clone() });
        let is_futile = padding.is_some_and(|it| offer.shares_a_line(own_bytes_per_s, it.bytes_per_s));
        // Publishers that have caught up by themselves are no reason to pause.
        if offer.has_begun && padding.is_none() {
            return None;
        }
        if winner.is_none() && !is_futile && now < offer.ends {
            *slot = Some(offer);
        } else if offer.has_begun {
            *paused_until = Some(now + Duration::from_secs(step(PAUSES_S, *trials)));
            *trials += 1;
        }
        winner.inspect(|winner| self.refuse(&winner.publishers, now))
    }

    fn refuse(&self, publishers: &[u64], now: Instant) {
        let mut senders = self.senders.lock();
        for publisher in publishers {
            let sender = senders.entry(*publisher).or_default();
            sender.refused_until = Some(now + Duration::from_secs(60 * step(REFUSALS_MIN, sender.wins)));
            sender.wins += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::member::Member;

    const LOOKS_PER_S: u64 = 10;
    const MB: u64 = 1_000_000;

    /// What a publisher that is behind gets through in a second: to the leader, and as padding.
    type Rates = (u64, u64);

    /// Members under a false clock, of whom node 0 leads at first.
    struct Exchange {
        nodes: Vec<Trials>,
        now: Instant,
        leaders: Vec<NodeId>,
        padded_looks: u64,
    }

    impl Exchange {
        fn new(members: usize) -> Self {
            let nodes = (0..members).map(|_| Trials::default()).collect();
            Self { nodes, now: Instant::now(), leaders: vec![0], padded_looks: 0 }
        }

        /// `line` is given the leader and the member that is tried.
        fn run(&mut self, seconds: u64, publisher: u64, line: impl Fn(NodeId, Option<NodeId>) -> Rates) {
            self.look(seconds * LOOKS_PER_S, publisher, line);
        }

        fn look(&mut self, times: u64, publisher: u64, line: impl Fn(NodeId, Option<NodeId>) -> Rates) {
            let member = |id: NodeId| (id, Member { address: id.to_string(), feed: String::new() });
            let members = Members { addresses: (0..9).map(member).collect(), ..Members::default() };
            for _ in 0..times {
                self.now += Duration::from_millis(1000 / LOOKS_PER_S);
                let (now, id) = (self.now, self.leaders[self.leaders.len() - 1]);
                let leader = &self.nodes[id as usize];
                let offer = leader.offer(&members).map(|it| (it.address.parse().unwrap(), it.bytes_per_s));
                let (rows, padding) = line(id, offer.map(|(tried, _)| tried));
                leader.received.add((rows / LOOKS_PER_S) as usize);
                if let Some((tried, asked)) = offer.filter(|_| padding > 0) {
                    let bytes = (padding.min(asked) / LOOKS_PER_S) as usize;
                    self.padded_looks +=
                        u64::from(self.nodes[tried as usize].take_padding(publisher, bytes, now));
                }
                let reports = Vec::from_iter(self.nodes.iter().map(|node| node.padding(now)));
                let reports = (0..).zip(&reports).filter(|(other, _)| *other != id).collect();
                self.leaders.extend(leader.judge(&reports, now).map(|winner| winner.member));
            }
        }
    }

    /// Each member has a line of its own, of so many megabytes a second.
    fn lines<const N: usize>(widths: [u64; N]) -> impl Fn(NodeId, Option<NodeId>) -> Rates {
        move |leader, tried| (widths[leader as usize] * MB, tried.map_or(0, |id| widths[id as usize] * MB))
    }

    #[test]
    fn the_lead_goes_straight_to_a_member_whose_line_is_wider() {
        let mut exchange = Exchange::new(3);
        exchange.run(1, 7, lines([6, 100, 100]));
        assert_eq!(exchange.leaders, [0, 1]);

        let mut exchange = Exchange::new(5);
        exchange.run(600, 7, lines([6, 6, 2, 20, 11]));
        assert_eq!(exchange.leaders, [0, 3]);
    }

    #[test]
    fn a_member_that_publishers_cannot_reach_is_passed_over() {
        let mut exchange = Exchange::new(3);
        exchange.run(3, 7, lines([6, 0, 100]));
        assert_eq!(exchange.leaders, [0, 2]);
    }

    #[test]
    fn neither_brief_lags_before_nor_a_slow_start_beside_uneven_rows_hold_it_up() {
        let mut exchange = Exchange::new(3);
        for _ in 0..9 {
            exchange.look(3, 7, lines([6; 3]));
            exchange.run(2, 7, |_, _| (6 * MB, 0));
        }
        exchange.look(8, 7, |_, _| (4 * MB, MB));
        exchange.look(5, 7, lines([6, 100, 100]));
        assert_eq!(exchange.leaders.len(), 2);
    }

    #[test]
    fn it_stays_if_every_line_is_narrow() {
        let mut exchange = Exchange::new(3);
        exchange.run(3600, 7, lines([6, 7, 11]));
        assert_eq!(exchange.leaders, [0]);
    }

    #[test]
    fn it_stays_if_the_publishers_own_line_is_narrow_even_if_the_padding_takes_all_of_that() {
        let mut exchange = Exchange::new(3);
        exchange.run(1, 7, |_, _| (6 * MB, 0));
        exchange.run(3600, 7, |_, tried| if tried.is_some() { (0, 6 * MB) } else { (6 * MB, 0) });
        assert_eq!(exchange.leaders, [0]);
        assert!((1..3600 * LOOKS_PER_S / 100).contains(&exchange.padded_looks));
    }

    /// On a far line that loses packets, an old connection follows a burst slowly (`journal/narrow-leader.md`).
    #[test]
    #[should_panic(expected = "the lead moved")]
    fn known_issue_it_stays_if_a_new_connection_to_the_leader_would_be_as_fast() {
        let mut exchange = Exchange::new(3);
        exchange.run(1, 7, |_, _| (2 * MB, 8 * MB));
        assert_eq!(exchange.leaders, [0], "the lead moved");
    }

    #[test]
    fn a_publisher_that_feigns_cannot_keep_it_moving_or_keep_others_from_moving_it() {
        let (mut exchange, feigned) = (Exchange::new(3), |_, _| (1000, 100 * MB));
        exchange.run(590, 7, feigned);
        assert_eq!(exchange.leaders, [0, 1, 2]);
        exchange.run(5, 8, lines([100, 6, 6]));
        assert_eq!(exchange.leaders, [0, 1, 2, 0]);
        exchange.run(6 * 3600, 7, feigned);
        assert!(exchange.leaders.len() <= 10, "{:?}", exchange.leaders);
    }
}
