//! The `[[fault]]` tables.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::group::check_share;
use super::{FaultGoals, MAX_DURATION, Workload, one};
use crate::liar::Mode;

/// One `[[fault]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When, from the start of the measurement.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// What happens.
    #[serde(rename = "do")]
    pub action: Action,
    /// To which kind of node.
    pub target: Target,
    /// To how many of them.
    #[serde(default = "one")]
    pub count: u32,
    /// Exactly which relays, by their places in the feed file from 0. It replaces `count`.
    #[serde(default)]
    pub relays: Vec<usize>,
    /// Which region, from 0; otherwise the one in which the exchange's leader then is.
    pub region: Option<usize>,
    /// Which fraction of the subscribers; otherwise all. Of relays, it replaces `count`.
    pub share: Option<f64>,
    /// How long until it is undone; otherwise never.
    #[serde(default, with = "humantime_serde")]
    pub lasts: Option<Duration>,
    /// How to lie; otherwise in any way.
    pub mode: Option<Mode>,
    /// The megabits a second that a narrowed line carries.
    pub mbit: Option<f64>,
    /// What the run must reach in spite of it.
    #[serde(default)]
    pub goals: FaultGoals,
    /// How often it happens. Reading a workload makes a fault of each time.
    #[serde(default = "one")]
    times: u32,
    /// How far apart those times are.
    #[serde(default, with = "humantime_serde")]
    every: Option<Duration>,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// Ends the process at once.
    Kill,
    /// Asks the process to end, as an operator does before a restart.
    Stop,
    /// Freezes the process, leaving its connections open.
    Pause,
    /// Kills it and erases its disk.
    Wipe,
    /// Makes a relay lie.
    Lie,
    /// Lets nothing pass between subscribers and relays.
    Cut,
    /// Limits what passes from relays to subscribers.
    Narrow,
}

/// What a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Target {
    /// Relays.
    Relay,
    /// The exchange's leader, and with a larger count followers too.
    Leader,
    /// The exchange's followers.
    Follower,
    /// The exchange's next nodes round its list, whether or not they lead.
    Member,
    /// A region's relays and exchange nodes together.
    Region,
    /// The line between subscribers and all relays.
    Subscribers,
}

impl Fault {
    /// How many of so many relays it hits, unless it names them: its `count`, or its share to the nearest, and at least one.
    pub fn count_of(&self, relays: usize) -> usize {
        self.share.map_or(self.count as usize, |share| ((share * relays as f64).round() as usize).max(1))
    }

    /// Whether what it hits depends on which member then leads.
    pub fn depends_on_leader(&self) -> bool {
        matches!((self.target, self.region), (Target::Leader | Target::Follower, _) | (Target::Region, None))
    }

    /// One fault for each time that it happens.
    pub(super) fn repetitions(&self) -> impl Iterator<Item = Self> {
        let every = self.every.unwrap_or_default();
        (0..self.times).map(move |time| Self {
            at: self.at + every * time,
            times: 1,
            every: None,
            ..self.clone()
        })
    }

    pub(super) fn check(&self, workload: &Workload) -> Result<()> {
        ensure!((1..=10_000).contains(&self.times), "times must be from 1 to 10000");
        ensure!((self.times > 1) == self.every.is_some(), "every goes with times of 2 or more");
        let longest = self.lasts.max(self.every).unwrap_or_default().max(self.at);
        ensure!(longest <= MAX_DURATION, "at, lasts and every must be within a year");
        for Self { at, .. } in self.repetitions() {
            ensure!(
                at < workload.duration,
                "it comes at {at:?}, after the end of the run, and would hit nothing"
            );
        }
        let [on_relays, on_region, on_line] =
            [Target::Relay, Target::Region, Target::Subscribers].map(|target| self.target == target);
        ensure!(self.count > 0, "count must be at least 1");
        ensure!(on_relays || self.relays.is_empty(), "relays goes with target = \"relay\"");
        ensure!(on_region || self.region.is_none(), "region goes with target = \"region\"");
        ensure!(!on_region || workload.regions > 1, "target = \"region\" needs regions of 2 or more");
        ensure!(!on_region || self.count == 1, "a fault hits one region, so write a fault for each");
        ensure!(self.region < Some(workload.regions), "region counts from 0, and must be less than regions");
        ensure!(
            on_line || on_relays || self.share.is_none(),
            "share goes with target = \"subscribers\" or \"relay\""
        );
        self.share.map_or(Ok(()), check_share)?;
        ensure!(on_relays || self.action != Action::Lie, "only a relay can lie");
        ensure!(self.action == Action::Lie || self.mode.is_none(), "mode goes with do = \"lie\"");
        ensure!(
            matches!(self.action, Action::Cut | Action::Narrow) == on_line,
            "do = \"cut\" and do = \"narrow\" go with target = \"subscribers\", and nothing else does"
        );
        ensure!((self.action == Action::Narrow) == self.mbit.is_some(), "mbit goes with do = \"narrow\"");
        ensure!(self.mbit.is_none_or(|mbit| mbit >= 0.01), "mbit must be at least 0.01");
        Ok(())
    }
}
