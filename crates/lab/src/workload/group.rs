//! The `[[subscribers]]` and `[[arrival]]` tables.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{MAX_DURATION, Span, Template, one};
use crate::market::Market;

/// A visit's queries are all drawn when it begins, so their number needs a bound.
const SHORTEST_QUERY: Duration = Duration::from_secs(1);
/// A line keeps packets in memory for half of this.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(10);

/// One `[[subscribers]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Its fraction of all subscribers.
    pub share: f64,
    /// A query with placeholders, which each subscriber keeps for its whole stay.
    pub query: String,
    /// How uneven interest in symbols is.
    #[serde(default = "one")]
    pub zipf: f64,
    /// The first and last rank to draw symbols from, where 1 is the busiest.
    pub symbol_ranks: Option<[u32; 2]>,
    /// Draws of the query on each connection.
    #[serde(default = "one")]
    pub per_connection: u32,
    /// Other queries on the same connection.
    #[serde(default)]
    pub also: Vec<Interest>,
    /// When its subscribers join; otherwise with an `[[arrival]]`, or before the start.
    pub join: Option<Span>,
    /// How long one stays before another takes its place.
    pub stay: Option<Span>,
    /// Whether they stop reading for seconds at a time.
    #[serde(default)]
    pub slow_reader: bool,
    /// How they reach relays.
    pub transport: Option<Transports>,
    /// The bounds of their round trips to every relay.
    pub round_trip: Option<Span>,
    /// The packets that they lose each way.
    pub loss_percent: Option<f64>,
    /// How long they have been coming and going before the start.
    #[serde(default, with = "humantime_serde")]
    pub age: Option<Duration>,
}

/// One kind of query on a connection: a group's own, or a `[[subscribers.also]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Interest {
    /// A query with placeholders.
    pub query: String,
    /// How uneven interest in symbols is.
    #[serde(default = "one")]
    pub zipf: f64,
    /// The first and last rank to draw symbols from, where 1 is the busiest.
    pub symbol_ranks: Option<[u32; 2]>,
    /// Draws of the query on each connection.
    #[serde(default = "one")]
    pub per_connection: u32,
    /// How long a draw is kept before a new one takes its place; otherwise for the whole stay.
    pub lasts: Option<Span>,
    /// How long passes between the two.
    pub gap: Option<Span>,
}

/// One `[[arrival]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wave {
    /// Its fraction of each group that has no `join` of its own.
    pub share: f64,
    /// When they join.
    pub join: Span,
}

/// How a subscriber reaches relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// By datagram, and by TCP where the protocol needs it.
    #[default]
    Datagram,
    /// By TCP alone.
    Stream,
    /// By WebSocket inside TLS.
    Browser,
}

/// The transports of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected \"datagram\", \"stream\", \"browser\", or shares such as { browser = 0.8, datagram = 0.2 }"
)]
pub enum Transports {
    /// All use this one.
    One(Transport),
    /// Each has a share of them.
    Shares(BTreeMap<Transport, f64>),
}

impl Transports {
    pub(super) fn shares(&self) -> Vec<(Transport, f64)> {
        match self {
            Self::One(transport) => vec![(*transport, 1.0)],
            Self::Shares(shares) => shares.clone().into_iter().collect(),
        }
    }
}

impl Group {
    /// Its own query.
    pub fn interest(&self) -> Interest {
        let Self { zipf, symbol_ranks, per_connection, .. } = *self;
        Interest { query: self.query.clone(), zipf, symbol_ranks, per_connection, lasts: None, gap: None }
    }

    /// Its own query, and then the others.
    pub fn interests(&self) -> impl Iterator<Item = Interest> {
        [self.interest()].into_iter().chain(self.also.iter().cloned())
    }

    pub(super) fn check(&self, market: &Market) -> Result<()> {
        check_share(self.share)?;
        self.join.iter().chain(&self.stay).try_for_each(|span| span.check("join and stay"))?;
        check_habits(self.transport.as_ref(), self.round_trip, self.loss_percent, self.age)?;
        self.interests().try_for_each(|interest| interest.check(market))
    }
}

impl Interest {
    fn check(&self, market: &Market) -> Result<()> {
        ensure!((0.0..=10.0).contains(&self.zipf), "zipf must be from 0 to 10");
        ensure!((1..=10_000).contains(&self.per_connection), "per_connection must be from 1 to 10000");
        self.lasts.iter().chain(&self.gap).try_for_each(|span| span.check("lasts and gap"))?;
        ensure!(self.lasts.is_none_or(|lasts| lasts.0 >= SHORTEST_QUERY), "lasts must be at least 1s");
        ensure!(self.lasts.is_some() || self.gap.is_none(), "gap goes with lasts");
        Template::new(self, market).map(drop)
    }
}

impl Wave {
    pub(super) fn check(&self) -> Result<()> {
        check_share(self.share)?;
        self.join.check("join")
    }
}

/// Checks the keys that a group may give, or a whole workload.
pub(super) fn check_habits(
    transport: Option<&Transports>,
    round_trip: Option<Span>,
    loss_percent: Option<f64>,
    age: Option<Duration>,
) -> Result<()> {
    if let Some(shares) = transport.map(Transports::shares) {
        shares.iter().try_for_each(|(_, share)| check_share(*share))?;
        let sum: f64 = shares.iter().map(|(_, share)| share).sum();
        ensure!((sum - 1.0).abs() < 1e-3, "the shares of transport add up to {sum}, not 1");
    }
    ensure!(
        round_trip.is_none_or(|Span(low, high)| low <= high && high <= LONGEST_ROUND_TRIP),
        "round_trip must rise, and be within {LONGEST_ROUND_TRIP:?}"
    );
    ensure!((0.0..=100.0).contains(&loss_percent.unwrap_or(0.0)), "loss_percent must be from 0 to 100");
    ensure!(age.unwrap_or_default() <= MAX_DURATION, "age must be within a year");
    Ok(())
}

pub(super) fn check_share(share: f64) -> Result<()> {
    ensure!((0.0..=1.0).contains(&share), "share must be from 0 to 1");
    Ok(())
}
