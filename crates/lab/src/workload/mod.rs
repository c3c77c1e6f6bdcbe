//! Workload files: a market, the subscribers who watch it and the faults that hit them.

mod bust;
mod fault;
mod goals;
mod group;
mod seats;
mod span;
mod template;

use std::collections::HashSet;
use std::time::Duration;
use std::{fs, path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Feed, Query};

use crate::market::{Market, MarketSpec, Random};
pub use bust::Bust;
pub use fault::{Action, Fault, Target};
pub use goals::{FaultGoals, Goals};
pub use group::{Group, Interest, Transport, Transports, Wave};
pub use seats::NetworkPath;
pub use span::Span;
pub use template::Template;

/// The longest duration in a workload, so that sums of them fit in nanoseconds.
const MAX_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);
/// Draws of each template that must be valid queries before a run starts.
const TRIAL_DRAWS: u64 = 64;

/// A whole workload file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Decides the trades and the queries.
    #[serde(default)]
    pub seed: u64,
    /// How much feed exists before the measurement.
    #[serde(default, with = "humantime_serde")]
    pub history: Duration,
    /// How long the measurement lasts.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// Whether the feed of a run on one machine is closed, so that each subscriber shows a token of its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub closed: bool,
    /// What is traded.
    #[serde(default)]
    pub market: MarketSpec,
    /// For the groups that give none.
    pub transport: Option<Transports>,
    /// For the groups that give none.
    pub round_trip: Option<Span>,
    /// For the groups that give none.
    pub loss_percent: Option<f64>,
    /// For the groups that give none.
    #[serde(default, with = "humantime_serde")]
    pub age: Option<Duration>,
    /// Into how many runs the relays are split, and the exchange's nodes too.
    #[serde(default = "one")]
    pub regions: usize,
    /// The classes of subscriber.
    pub subscribers: Vec<Group>,
    /// The shares of them that join during the run.
    #[serde(default)]
    pub arrival: Vec<Wave>,
    /// The trades that are busted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bust: Vec<Bust>,
    /// What goes wrong.
    #[serde(default)]
    pub fault: Vec<Fault>,
    /// What the run must reach.
    #[serde(default)]
    pub goals: Goals,
}

fn one<T: From<u8>>() -> T {
    1.into()
}

impl Workload {
    /// Reads and checks a file. If it names a `base` file, it takes from that each top-level key that it lacks.
    pub fn load(path: &Path) -> Result<Self> {
        let read = |path: &Path| {
            let table =
                || anyhow::Ok(tickproof_core::secret::from_toml::<toml::Table>(&fs::read_to_string(path)?)?);
            table().with_context(|| format!("cannot read {}", path.display()))
        };
        let mut table = read(path)?;
        let (mut bases, mut last) = (HashSet::new(), path.to_owned());
        while let Some(base) = table.remove("base") {
            ensure!(bases.insert(base.to_string()), "{base} is a base of itself");
            last.set_file_name(base.as_str().context("base must be a file's name")?);
            table = read(&last)?.into_iter().chain(table).collect();
        }
        Self::checked(table.try_into()).with_context(|| format!("{} is no valid workload", path.display()))
    }

    fn checked(parsed: Result<Self, toml::de::Error>) -> Result<Self> {
        let mut workload = parsed
            .map_err(|error| anyhow::Error::msg(tickproof_core::secret::hide_keys(&error.to_string())))?;
        workload.check_faults()?;
        workload.fault = workload.fault.iter().flat_map(Fault::repetitions).collect();
        workload.check().map(|()| workload)
    }

    /// Checks all but what depends on the length of an epoch.
    pub fn check(&self) -> Result<()> {
        let market = Market::new(&self.market, self.seed).context("in [market]")?;
        ensure!(self.duration >= Duration::from_secs(1), "duration must be at least 1s");
        ensure!(
            self.duration.max(self.history) <= MAX_DURATION,
            "duration and history must be within a year"
        );
        let shares: f64 = self.subscribers.iter().map(|group| group.share).sum();
        ensure!((shares - 1.0).abs() < 1e-3, "the shares of [[subscribers]] add up to {shares}, not 1");
        for (index, group) in self.subscribers.iter().enumerate() {
            group.check(&market).with_context(|| format!("in [[subscribers]] number {}", index + 1))?;
        }
        group::check_habits(self.transport.as_ref(), self.round_trip, self.loss_percent, self.age)?;
        self.arrival.iter().try_for_each(Wave::check).context("in [[arrival]]")?;
        self.bust.iter().try_for_each(|bust| bust.check(self)).context("in [[bust]]")?;
        let arriving: f64 = self.arrival.iter().map(|wave| wave.share).sum();
        ensure!(arriving < 1.001, "the shares of [[arrival]] add up to {arriving}, which is over 1");
        self.check_faults()
    }

    fn check_faults(&self) -> Result<()> {
        ensure!((1..=1000).contains(&self.regions), "regions must be from 1 to 1000");
        for (index, fault) in self.fault.iter().enumerate() {
            fault.check(self).with_context(|| format!("in [[fault]] number {}", index + 1))?;
        }
        Ok(())
    }

    /// Checks that some draws of each template are queries that fit the feed's epochs.
    pub fn check_queries(&self, feed: &Feed) -> Result<()> {
        let market = Market::new(&self.market, self.seed)?;
        for interest in self.subscribers.iter().flat_map(Group::interests) {
            let template = Template::new(&interest, &market)?;
            for key in 0..TRIAL_DRAWS {
                let query: Query = template.draw(&market, 0, &mut Random::keyed(self.seed, key)).parse()?;
                Plan::new(feed, &query)?;
                ensure!(query.last.is_none(), "a workload's query cannot have LAST: {}", query.text);
            }
        }
        Ok(())
    }

    /// Whether any fault hits a region.
    pub fn loses_a_region(&self) -> bool {
        self.fault.iter().any(|fault| fault.target == Target::Region)
    }

    /// The places of a region's nodes in a list of `count`.
    pub fn in_region(&self, region: usize, count: usize) -> Vec<usize> {
        (0..count).filter(|place| self.region_of(*place, count) == region).collect()
    }

    /// The region of the node at `place` in a list of `count`.
    pub fn region_of(&self, place: usize, count: usize) -> usize {
        crate::cluster::region_of(place, count, self.regions)
    }
}

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::checked(toml::from_str(text))
    }
}

#[cfg(test)]
mod tests;
