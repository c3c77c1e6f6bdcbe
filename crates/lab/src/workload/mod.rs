//! Workload files: a market, the subscribers who watch it and the faults that hit them.

mod template;

use std::collections::HashSet;
use std::time::Duration;
use std::{fs, path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Feed, Query};

use crate::liar::Mode;
use crate::market::{Market, MarketSpec, Random};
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
    /// What is traded.
    #[serde(default)]
    pub market: MarketSpec,
    /// The classes of subscriber.
    pub subscribers: Vec<Group>,
    /// What goes wrong.
    #[serde(default)]
    pub fault: Vec<Fault>,
}

/// One `[[subscribers]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Its fraction of all subscribers.
    pub share: f64,
    /// A query with placeholders.
    pub query: String,
    /// How uneven interest in symbols is.
    #[serde(default = "one")]
    pub zipf: f64,
    /// The first and last rank to draw symbols from, where 1 is the busiest.
    pub symbol_ranks: Option<[u32; 2]>,
    /// Queries on each connection.
    #[serde(default = "one")]
    pub per_connection: u32,
    /// When its subscribers join; otherwise before the start.
    pub join: Option<Span>,
    /// How long one stays before another takes its place.
    pub stay: Option<Span>,
    /// Whether they stop reading for seconds at a time.
    #[serde(default)]
    pub slow_reader: bool,
}

/// The bounds of a random duration.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span(#[serde(with = "humantime_serde")] Duration, #[serde(with = "humantime_serde")] Duration);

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
    /// How long until it is undone; otherwise never.
    #[serde(default, with = "humantime_serde")]
    pub lasts: Option<Duration>,
    /// How to lie; otherwise in any way.
    pub mode: Option<Mode>,
    /// The megabits a second that a narrowed line carries.
    pub mbit: Option<f64>,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// Ends the process at once.
    Kill,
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
    /// The line between all subscribers and all relays.
    Subscribers,
}

fn one<T: From<u8>>() -> T {
    1.into()
}

impl Workload {
    /// Reads and checks a file. If it names a `base` file, it takes from that each top-level key that it lacks.
    pub fn load(path: &Path) -> Result<Self> {
        let read = |path: &Path| {
            let table = || anyhow::Ok(fs::read_to_string(path)?.parse::<toml::Table>()?);
            table().with_context(|| format!("cannot read {}", path.display()))
        };
        let mut table = read(path)?;
        let mut bases = HashSet::new();
        while let Some(base) = table.remove("base") {
            ensure!(bases.insert(base.to_string()), "{base} is a base of itself");
            let base = read(&path.with_file_name(base.as_str().context("base must be a file's name")?))?;
            table = base.into_iter().chain(table).collect();
        }
        Self::checked(table.try_into()).with_context(|| format!("{} is no valid workload", path.display()))
    }

    fn checked(parsed: Result<Self, toml::de::Error>) -> Result<Self> {
        let workload = parsed?;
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
        for (index, fault) in self.fault.iter().enumerate() {
            fault.check(self.duration).with_context(|| format!("in [[fault]] number {}", index + 1))?;
        }
        Ok(())
    }

    /// Checks that some draws of each template are queries that fit the feed's epochs.
    pub fn check_queries(&self, feed: &Feed) -> Result<()> {
        let market = Market::new(&self.market, self.seed)?;
        for group in &self.subscribers {
            let template = Template::new(group, &market)?;
            for key in 0..TRIAL_DRAWS {
                let query: Query = template.draw(&market, 0, &mut Random::keyed(self.seed, key)).parse()?;
                Plan::new(feed, &query)?;
            }
        }
        Ok(())
    }

    /// The group of subscriber number `seat` of `total`. Each group takes a run of numbers.
    pub fn group_of(&self, seat: u64, total: u64) -> usize {
        let mut place = (seat as f64 + 0.5) / total as f64;
        let holds = |group: &Group| {
            place -= group.share;
            place < 0.0
        };
        self.subscribers.iter().position(holds).unwrap_or(self.subscribers.len() - 1)
    }
}

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::checked(toml::from_str(text))
    }
}

impl Group {
    fn check(&self, market: &Market) -> Result<()> {
        ensure!((0.0..=1.0).contains(&self.share), "share must be from 0 to 1");
        ensure!((0.0..=10.0).contains(&self.zipf), "zipf must be from 0 to 10");
        ensure!((1..=10_000).contains(&self.per_connection), "per_connection must be from 1 to 10000");
        for Span(low, high) in self.join.iter().chain(&self.stay) {
            ensure!(low <= high && *high <= MAX_DURATION, "join and stay must rise, and be within a year");
        }
        Template::new(self, market).map(drop)
    }
}

impl Span {
    /// A duration within the bounds, in nanoseconds.
    pub fn draw_ns(self, random: &mut Random) -> u64 {
        random.between(self.0.as_nanos() as u64, self.1.as_nanos() as u64)
    }
}

impl Fault {
    fn check(&self, duration: Duration) -> Result<()> {
        ensure!(
            self.at < duration,
            "it comes at {:?}, after the end of the run, and would hit nothing",
            self.at
        );
        let on_relays = self.target == Target::Relay;
        ensure!(self.count > 0, "count must be at least 1");
        ensure!(self.lasts.unwrap_or_default() <= MAX_DURATION, "lasts must be within a year");
        ensure!(on_relays || self.relays.is_empty(), "relays goes with target = \"relay\"");
        ensure!(on_relays || self.action != Action::Lie, "only a relay can lie");
        ensure!(self.action == Action::Lie || self.mode.is_none(), "mode goes with do = \"lie\"");
        ensure!(
            matches!(self.action, Action::Cut | Action::Narrow) == (self.target == Target::Subscribers),
            "do = \"cut\" and do = \"narrow\" go with target = \"subscribers\", and nothing else does"
        );
        ensure!((self.action == Action::Narrow) == self.mbit.is_some(), "mbit goes with do = \"narrow\"");
        ensure!(self.mbit.is_none_or(|mbit| mbit >= 0.01), "mbit must be at least 0.01");
        Ok(())
    }
}

#[cfg(test)]
mod tests;
