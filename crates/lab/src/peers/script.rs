//! Who is to be sent how many bytes when, taken from what a run's subscribers really received.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use crate::bench::local::Outcome;

/// One server's work. A tick is an epoch's end, counted from the first in the measured span.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    pub epoch_ns: u64,
    /// For each tick, the length of each topic's frame.
    pub ticks: Vec<BTreeMap<u32, u32>>,
    /// For each connection, what it listens to.
    pub seats: Vec<Vec<Interest>>,
}

/// A connection's interest in a topic, from one tick to another inclusive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interest {
    pub topic: u32,
    pub first: u32,
    pub last: u32,
}

impl Script {
    /// For every `servers`th seat from `server` on. A topic is a query and a phase, and its frame has the mean
    /// length of the bare result, or of its JSON, which is not sent if it is empty. First results are left out, which favours the peer.
    pub fn new(outcome: &Outcome, server: u64, servers: u64, as_json: bool) -> Self {
        let (feed, span) = (&outcome.run.feed.feed, outcome.run.span());
        let mut sums = vec![
            BTreeMap::<u32, (u64, u64)>::new();
            (span.end - span.start).div_ceil(feed.epoch_ns) as usize
        ];
        let mut seats = vec![
            Vec::<Interest>::new();
            (server..outcome.report.subscribers).step_by(servers as usize).count()
        ];
        let mut topics = HashMap::new();
        for visit in outcome.visits.iter().filter(|visit| visit.seat % servers == server) {
            let interests = &mut seats[(visit.seat / servers) as usize];
            for track in &visit.tracks {
                let (Some(first), unused) = (track.seen.first(), topics.len() as u32) else { continue };
                let topic = *topics.entry((&track.query, first.epoch.0 % track.step)).or_insert(unused);
                for (seen, arrival) in track.seen.iter().zip(&track.arrivals).skip(1) {
                    let end_ns = feed.end_ns(seen.epoch);
                    let length = if as_json { arrival.json_bytes } else { arrival.bare_bytes };
                    if length == 0 || !span.contains(&end_ns) {
                        continue;
                    }
                    let tick = ((end_ns - span.start) / feed.epoch_ns) as u32;
                    let (bytes, readers) = sums[tick as usize].entry(topic).or_default();
                    (*bytes, *readers) = (*bytes + u64::from(length), *readers + 1);
                    match interests.iter_mut().rfind(|interest| interest.topic == topic) {
                        Some(interest) => {
                            (interest.first, interest.last) =
                                (interest.first.min(tick), interest.last.max(tick))
                        }
                        None => interests.push(Interest { topic, first: tick, last: tick }),
                    }
                }
            }
        }
        let mean = |(topic, (bytes, readers)): (u32, (u64, u64))| (topic, (bytes / readers) as u32);
        Self {
            epoch_ns: feed.epoch_ns,
            ticks: sums.into_iter().map(|tick| tick.into_iter().map(mean).collect()).collect(),
            seats,
        }
    }

    /// The tick and length of each frame that an interest is owed.
    pub fn frames(&self, interest: Interest) -> impl Iterator<Item = (u32, u32)> {
        (interest.first..=interest.last)
            .filter_map(move |tick| Some((tick, *self.ticks[tick as usize].get(&interest.topic)?)))
    }
}
