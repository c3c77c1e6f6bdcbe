//! Tells whether the rows that are to start a stream may be in the feed already, where the stream's name does not show it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::{Alike, Listed, Source};
use tickproof_publisher::{Beginning, Trail, is_unnamed};

use super::beginnings::{Beginnings, UNNAMED};
use super::streams::{MAX_LIVE_STREAMS, Streams, checksum};

/// Beyond this many restores, the last range of epochs grows to cover the next.
const MAX_UNRECORDED: usize = 64;

pub(crate) const IF_NEW: &str = "If you have made sure that the feed has none of these rows, start the stream with --new-trades and \
    without --resume (in Python new_trades=True, and in Rust Start::NewTrades)";

/// Two fields that some stored snapshots have filled.
type Unused = (BTreeMap<String, Vec<(u32, Vec<u64>)>>, BTreeSet<String>);

/// By writer, how the streams begin whose first rows this leader has taken and not yet applied.
pub(crate) type Starting = BTreeMap<u64, Beginning>;

/// Nothing here decides anything when the log is applied, since members of release 0.4.0 do not keep it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Repeats {
    unused: Unused,
    /// The epochs that restores have taken back, and whose trades no stream accounts for.
    unrecorded: Vec<Range<u64>>,
}

/// The epochs to search for a new stream's first row.
pub(crate) struct Unrecorded {
    pub(crate) epochs: Vec<Range<u64>>,
    /// Whether this publisher's own streams may be among them.
    pub(crate) is_own: bool,
    /// Whether it has yet to publish a row. For a later stream that is not its own, trades that are gone refuse nothing, since no
    /// job could then ever run unattended again.
    pub(crate) is_first: bool,
}

impl Repeats {
    pub(super) fn add_unrecorded(&mut self, epochs: Range<u64>) {
        let is_full = self.unrecorded.len() == MAX_UNRECORDED;
        match self.unrecorded.last_mut() {
            Some(last) if is_full || epochs.start <= last.end => {
                *last = last.start.min(epochs.start)..last.end.max(epochs.end);
            }
            _ => self.unrecorded.push(epochs),
        }
    }
}

impl Streams {
    /// Which of a publisher's streams an input is like, given those that are remembered.
    pub(super) fn alike(&self, publisher: u64, source: &Source, streams: &[Listed]) -> Alike {
        let (name, none) = (self.publisher_name(publisher), Beginnings::default());
        self.beginnings.get(name).unwrap_or(&none).alike(source, streams)
    }

    /// Whether any publisher may have had an unnamed stream like this input, which is no longer listed. `hashes` are the names
    /// that the input would have had.
    pub(crate) fn forgot_unnamed(&self, publisher: u64, hashes: &[String], first: Beginning) -> bool {
        let kept = self.account(publisher).ok().and_then(|account| self.beginnings.get(&account.name));
        let names = Vec::from_iter(hashes.iter().cloned().chain(first.as_forgotten_name()));
        let has_forgotten = |(owner, id): (String, u64)| {
            let mut equal = self.beginnings.get(&owner).into_iter().flat_map(|kept| kept.equal(first));
            equal.any(|stream| self.may_have_been_unnamed(id, stream))
                || names.iter().any(|name| self.past(id, name).is_some_and(|past| past.is_certain))
        };
        let is_like = |Listed { name, summary, .. }: &Listed| {
            is_unnamed(name) && summary.trail.as_ref().is_some_and(|trail| trail.beginning().is_like(first))
        };
        kept.is_some_and(|kept| kept.like(first).any(|stream| stream == UNNAMED))
            || self.numbers().into_iter().any(has_forgotten)
            || self.records.revoked.values().flat_map(|revoked| &revoked.streams).any(is_like)
    }

    /// Checks the `first` rows of a writer's stream, and counts them among those that are `starting`. They must then be logged.
    pub(crate) fn begin(
        &self,
        publisher: u64,
        writer: u64,
        first: Beginning,
        can_overrule: bool,
        starting: &mut Starting,
    ) -> Result<(), String> {
        starting.retain(|writer, _| {
            self.by_writer.get(writer).is_some_and(|stream| stream.next_row == 1 && stream.refusal.is_none())
        });
        self.may_begin(publisher, &self.get(publisher, writer)?.name, first, can_overrule, starting)?;
        starting.insert(writer, first);
        Ok(())
    }

    /// Refuses to start a stream that begins like one of any publisher, unless their names say that they differ. Equal names do
    /// not say so, nor does one that a command made up. A named run is refused for that only if it `can_overrule` the refusal.
    pub(crate) fn may_begin(
        &self,
        publisher: u64,
        name: &str,
        first: Beginning,
        can_overrule: bool,
        starting: &Starting,
    ) -> Result<(), String> {
        let (own, meets_unnamed) = (&self.account(publisher)?.name, can_overrule || is_unnamed(name));
        let refuse = |stream: String, owner: &str, is_made_up: bool| {
            let if_new = if is_made_up && !is_unnamed(name) {
                IF_NEW
            } else {
                "If all are new trades, give the stream another name"
            };
            Err(format!(
                "these rows begin like {stream} of the publisher {owner:?}, so they may have been published already. \
                 Resume that stream with that publisher's file, or give only the rows that the feed lacks. {if_new}"
            ))
        };
        for (writer, other) in &self.by_writer {
            let applied = || self.records.trails.get(writer).map(Trail::beginning);
            if (other.name == name || meets_unnamed && is_unnamed(&other.name))
                && (other.publisher, &*other.name) != (publisher, name)
                && starting.get(writer).copied().or_else(applied).is_some_and(|other| other.is_like(first))
            {
                return refuse(
                    format!("the stream {:?}", other.name),
                    self.publisher_name(other.publisher),
                    is_unnamed(&other.name),
                );
            }
        }
        for (owner, kept) in &self.beginnings {
            for stream in kept.like(first) {
                if stream == UNNAMED && meets_unnamed {
                    return refuse("an unnamed stream".into(), owner, true);
                } else if stream == checksum(name) && owner != own && !self.is_empty_stream(owner, name) {
                    return refuse(format!("the stream {name:?}"), owner, false);
                }
            }
        }
        Ok(())
    }

    fn is_empty_stream(&self, owner: &str, name: &str) -> bool {
        let writer = self.numbers().get(owner).and_then(|publisher| self.writer_of(*publisher, name));
        writer.is_some_and(|writer| self.by_writer[&writer].next_row == 1)
    }

    /// Where a new stream may have had rows of which a restore has lost the record.
    pub(crate) fn unrecorded(&self, publisher: u64, name: &str) -> Unrecorded {
        let is_own = self.past(publisher, name).is_some();
        // A job that is retried with a new publisher's file is among that publisher's first.
        let own = || self.by_writer.values().filter(|stream| stream.publisher == publisher);
        let may_be_retried = || own().nth(MAX_LIVE_STREAMS).is_none();
        let is_first = own().all(|stream| stream.next_row == 1);
        let epochs =
            Some(&self.repeats.unrecorded).filter(|all| !all.is_empty() && (is_own || may_be_retried()));
        Unrecorded { epochs: epochs.cloned().unwrap_or_default(), is_own, is_first }
    }
}
