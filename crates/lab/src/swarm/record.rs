//! What simulated subscribers saw, kept raw so that judging it costs nothing during the run.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tickproof_core::{Answer, Column, Content, Epoch, Query, Row, Value};

use crate::oracle::Seen;
use crate::workload::Transport;

/// One subscriber, from joining to leaving. Times are nanoseconds since 1970.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Visit {
    /// The place in the swarm that it filled.
    pub seat: u64,
    /// Which `[[subscribers]]` it belongs to.
    pub group: usize,
    /// How it reached relays.
    pub transport: Transport,
    /// When it subscribed.
    pub joined_ns: u64,
    /// It was owed every result whose window ended before this.
    pub until_ns: u64,
    /// Its queries.
    pub tracks: Vec<Track>,
    /// The relays that it used, in order.
    pub stints: Vec<Stint>,
    /// When relays refused it.
    pub refusals_ns: Vec<u64>,
    /// When it sent a packet though none had just come.
    pub unprompted_ns: Vec<u64>,
    /// How often it blamed a relay for what failed verification.
    pub rejections: u64,
    /// How many messages failed verification, those included that it put down to the path and asked for again.
    pub unverified: u64,
    /// The first few things that it complained of, in words that are the same for the same trouble.
    pub complaints: Vec<String>,
}

/// A subscriber's time with one relay, which lasts until the next stint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stint {
    /// The relay's place in the feed file.
    pub relay: usize,
    /// When it turned to that relay.
    pub since_ns: u64,
}

/// One query's results.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Track {
    /// The query.
    pub query: String,
    /// Epochs between results.
    pub step: u64,
    /// With `ON CHANGE`, the most epochs between proofs.
    pub stride: Option<u64>,
    /// When it was subscribed.
    pub asked_ns: u64,
    /// If it is aligned, how long its first window still ran once the subscriber knew which that was. No relay can shorten this.
    pub aligning_ns: Option<u64>,
    /// It was owed every result whose window ended before this.
    pub until_ns: u64,
    /// What each result said.
    pub seen: Vec<Seen>,
    /// How each result came.
    pub arrivals: Vec<Arrival>,
    /// Each skip that it was told of: how many results came before, and the epochs that it named.
    pub skips: Vec<(usize, Range<Epoch>)>,
}

impl Track {
    /// How many results came before each skip that it has asked for, and that names just the results that it lacks.
    pub fn true_skips(&self) -> impl Iterator<Item = usize> {
        let epoch = |place: usize| self.seen.get(place).map(|seen| seen.epoch.0);
        let is_true = move |(count, epochs): &&(usize, Range<Epoch>)| {
            count.checked_sub(1).and_then(epoch).map(|last| last + self.step) == Some(epochs.start.0)
                && epoch(*count) == Some(epochs.end.0)
                && epochs.end.0.checked_sub(epochs.start.0).is_some_and(|gap| gap.is_multiple_of(self.step))
                && self.query.parse().is_ok_and(|query: Query| query.latest_only)
        };
        self.skips.iter().filter(is_true).map(|(count, _)| *count)
    }

    /// Its results between those skips. The oracle finds any other gap.
    pub fn runs(&self) -> impl Iterator<Item = &[Seen]> {
        let bounds = [0].into_iter().chain(self.true_skips()).zip(self.true_skips().chain([self.seen.len()]));
        bounds.map(|(from, to)| &self.seen[from..to])
    }
}

/// How one result came. Bytes and time are all that its subscriber spent since its last result.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Arrival {
    /// From the end of its window until it was verified.
    pub wait_us: u32,
    /// The most of that wait that can have passed while the swarm's thread was busy with other subscribers.
    pub queued_us: u32,
    /// Bytes read, heads and time proofs included.
    pub bytes: u32,
    /// See [`bare_bytes`].
    pub bare_bytes: u32,
    /// What a vendor would send for it, if that is counted.
    pub json_bytes: u32,
    /// Time in the state machine.
    pub verify_ns: u32,
    /// Whether it was marked fresh.
    pub fresh: bool,
    /// Whether `ON CHANGE` keeps it from an application.
    pub is_unchanged: bool,
}

/// What a service without proofs would send for a result: 8 bytes for its time and for each number, and the texts.
pub fn bare_bytes(answer: &Answer) -> u64 {
    let content: usize = match answer.content() {
        Content::Rows(rows) => {
            // Only names are looked at, as working out a VWAP would cost the swarm a division.
            let names = rows.columns().iter().filter(|column| **column == Column::Symbol).count();
            let name = |row: Row<'_>| match row.get(Column::Symbol) {
                Some(Value::Symbol(symbol)) => 1 + symbol.len(),
                _ => 8,
            };
            rows.iter().map(|row| 8 * (rows.columns().len() - names) + names * name(row)).sum()
        }
        Content::Trades(change) => {
            change.added.iter().map(|trade| 4 * 8 + 3 + trade.symbol.len() + trade.reference.len()).sum()
        }
    };
    8 + content as u64
}
