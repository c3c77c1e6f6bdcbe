//! Counts and histograms of what subscribers saw, in a form that adds up across machines.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use super::recovery::Punctuality;
use super::unprompted::Unprompted;
use super::waits::{RoughWaits, Waits};
use crate::workload::Transport;

/// All that is kept of some subscribers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Over all groups.
    pub counts: Counts,
    /// For each `[[subscribers]]`.
    pub groups: Vec<GroupTally>,
    /// For each transport that was used.
    pub transports: BTreeMap<Transport, TransportTally>,
    /// For each `[[fault]]`.
    pub faults: Vec<FaultTally>,
    /// Each displaced subscriber's longest wait, over all faults.
    pub failover: Waits,
    /// For each whose relay a fault struck, the time without service until it had a sound one.
    pub without_service: Waits,
    /// For each second of the run, by when windows ended: undisturbed waits past the limit.
    pub late_by_second: Vec<u64>,
    /// For each tenth of a second, by when windows ended.
    pub punctuality: Vec<Punctuality>,
    /// What subscribers sent of their own accord.
    pub unprompted: Unprompted,
    /// For each relay of the feed file.
    pub by_relay: Vec<RelayTally>,
    /// How many subscribers complained of each thing.
    pub complaints: BTreeMap<String, u64>,
    /// A few broken promises, in words.
    pub examples: Vec<String>,
    /// A few subscribers who are not held whatever their class's waits, in words.
    pub not_held: Vec<String>,
}

/// The report's counts of results and events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, AddAssign, Serialize, Deserialize)]
pub struct Counts {
    /// Subscribers who were refused and not served promptly elsewhere.
    pub refused: u64,
    /// Subscribers who, refused or not, had no first result in time.
    pub unserved: u64,
    /// Subscribers who were still owed a result at the end, or never caught up after a fault.
    pub behind: u64,
    /// Subscribers who were unserved or behind, and whom no relay had refused.
    pub untold: u64,
    /// Results delivered, those before the measured span included.
    pub results: u64,
    /// Results compared with the oracle.
    pub checked: u64,
    /// Results that differ from the oracle's.
    pub wrong: u64,
    /// Results that are missing between two that came.
    pub skipped: u64,
    /// Results that were due, after the last that came.
    pub owed: u64,
    /// Results that came twice or out of order.
    pub repeated: u64,
    /// Results marked fresh that were over 2 s old.
    pub unmarked_stale: u64,
    /// Results delivered late and marked so.
    pub stale: u64,
    /// Times that a subscriber blamed a relay for what failed verification.
    pub rejections: u64,
    /// Messages that failed verification, whoever was blamed.
    #[serde(default)]
    pub unverified: u64,
    /// Refusals, whatever came of them.
    pub refusals: u64,
    /// Moves from one relay to another.
    pub switches: u64,
}

/// One class of subscribers.
#[derive(Clone, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct GroupTally {
    /// How many there are.
    pub subscribers: u64,
    /// Those who are held if the class's waits are short enough.
    pub sound: u64,
    /// Undisturbed waits.
    pub waits: Waits,
    /// The same, less what is allowed for long paths.
    pub judged_waits: Waits,
    /// The same again, less the most that each can have waited for other subscribers of the swarm.
    pub unqueued_waits: Waits,
    /// All its results, disturbed or not.
    pub punctuality: Punctuality,
    /// From joining during the run to a first result.
    pub first_results: Waits,
    /// The same, less what is allowed for long paths.
    pub judged_first_results: Waits,
    /// The same again, less an aligned query's wait for its window to end.
    pub net_first_results: Waits,
    /// From adding a query to a connection to its first result.
    pub added_queries: Waits,
    /// Results in the measured span, other than first ones.
    pub live: Cost,
    /// First results.
    pub first: Cost,
}

/// The subscribers of one transport.
#[derive(Clone, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct TransportTally {
    /// How many there are.
    pub subscribers: u64,
    /// Undisturbed waits.
    pub waits: Waits,
    /// All their results, disturbed or not.
    pub punctuality: Punctuality,
    /// Each displaced one's longest wait, over all faults.
    pub failover: Waits,
}

/// The results whose windows ended while their subscribers were on one relay.
#[derive(Clone, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct RelayTally {
    /// Those who used it when the run ended.
    pub subscribers: u64,
    /// All the results.
    pub punctuality: Punctuality,
    /// Those that no fault disturbed.
    pub undisturbed: Punctuality,
    /// Their judged waits.
    pub judged_waits: RoughWaits,
}

/// What some results cost their subscribers.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Cost {
    /// How many results.
    pub results: u64,
    /// Bytes read.
    pub bytes: u64,
    /// Bytes of the results alone.
    pub bare_bytes: u64,
    /// Time in the state machine.
    pub verify_ns: u64,
}

/// What one fault did to subscribers.
#[derive(Clone, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct FaultTally {
    /// The longest wait of each that it displaced.
    pub longest_waits: Waits,
    /// The same, less what is allowed for long paths.
    pub judged_longest_waits: Waits,
    /// How many left a relay while it was hit.
    pub left: u64,
    /// The results of those that it did not displace, in its first seconds.
    pub others: Punctuality,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.counts += other.counts;
        self.failover += other.failover;
        self.without_service += other.without_service;
        self.unprompted += other.unprompted;
        add_each(&mut self.by_relay, other.by_relay);
        add_each(&mut self.groups, other.groups);
        add_each(&mut self.faults, other.faults);
        add_each(&mut self.late_by_second, other.late_by_second);
        add_each(&mut self.punctuality, other.punctuality);
        for (complaint, count) in other.complaints {
            *self.complaints.entry(complaint).or_default() += count;
        }
        for (transport, tally) in other.transports {
            *self.transports.entry(transport).or_default() += tally;
        }
        self.examples.extend(other.examples);
        self.not_held.extend(other.not_held);
    }
}

/// Adds the items of `others` to those at the same places.
pub fn add_each<T: AddAssign + Default>(sums: &mut Vec<T>, others: Vec<T>) {
    sums.resize_with(sums.len().max(others.len()), T::default);
    sums.iter_mut().zip(others).for_each(|(sum, other)| *sum += other);
}
