//! Tells whether the rows that are to start a stream may be in the feed already, where the stream's name does not show it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::{Alike, Listed, Rows, Source};
use tickproof_publisher::{Beginning, Trail, is_unnamed};

use super::beginnings::{Beginnings, UNNAMED};
use super::samples::Samples;
use super::streams::{MAX_LIVE_STREAMS, Streams, checksum};

/// Beyond this many restores, the last range of epochs grows to cover the next.
const MAX_UNRECORDED: usize = 64;

/// Nothing here decides anything when the log is applied, since members of release 0.4.0 do not keep it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Repeats {
    /// By the publisher's name.
    pub(super) samples: BTreeMap<String, Samples>,
    /// The names of the publishers that have had an unnamed stream whose input was never recorded, as under release 0.3.0.
    must_name: BTreeSet<String>,
    /// The epochs that restores have taken back, and whose trades no stream accounts for.
    unrecorded: Vec<Range<u64>>,
}

/// The epochs to search for a new stream's first row.
pub(crate) struct Unrecorded {
    pub(crate) epochs: Vec<Range<u64>>,
    /// Whether this publisher's own streams may be among them. Otherwise a search that fails refuses nothing, since a publisher of
    /// a new name is the only way on from such a refusal.
    pub(crate) is_own: bool,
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
    pub(super) fn alike(
        &self,
        publisher: u64,
        source: &Source,
        samples: &[u64],
        streams: &[Listed],
    ) -> Alike {
        let (name, none) = (self.publisher_name(publisher), Beginnings::default());
        let sharing = self.repeats.samples.get(name).into_iter().flat_map(|kept| kept.sharing(samples));
        let mut alike = self.beginnings.get(name).unwrap_or(&none).alike(source, sharing, streams);
        let mut old_names = source.beginnings.into_iter().filter_map(Beginning::as_forgotten_name);
        alike.has_forgotten |=
            self.repeats.must_name.contains(name) || old_names.any(|name| !self.is_unused(publisher, &name));
        alike
    }

    /// Notes it if the stream is unnamed and has rows, but its input was not recorded.
    pub(super) fn check_recorded(&mut self, writer: u64) {
        let stream = &self.by_writer[&writer];
        if stream.next_row > 1 && is_unnamed(&stream.name) {
            let name = self.publisher_name(stream.publisher);
            let like =
                |kept: &Beginnings| kept.like(self.beginning(writer)).any(|it| it == checksum(&stream.name));
            if !self.beginnings.get(name).is_some_and(like) {
                self.repeats.must_name.insert(name.into());
            }
        }
    }

    /// The same for every stream of an earlier release's snapshot.
    pub(super) fn check_all_recorded(&mut self) {
        Vec::from_iter(self.by_writer.keys().copied())
            .into_iter()
            .for_each(|writer| self.check_recorded(writer));
    }

    fn beginning(&self, writer: u64) -> Beginning {
        self.records.trails.get(&writer).map(Trail::beginning).unwrap_or_default()
    }

    /// Refuses to start a stream that begins like one of any publisher, unless their names say that they differ. Equal names do
    /// not say so. Nor does a missing one, except beside a name that a run has given without `resumes`, or
    /// for a few rows with no ref.
    pub(crate) fn may_begin(
        &self,
        publisher: u64,
        name: &str,
        resumes: bool,
        rows: &Rows,
    ) -> Result<(), String> {
        let (own, first) = (&self.account(publisher)?.name, Beginning::of(rows));
        let meets_unnamed =
            |other: Beginning| is_unnamed(name) || resumes && (other.is_full() || rows.starts_with_ref());
        let refuse = |stream: String, owner: &str| {
            Err(format!(
                "these rows begin like {stream} of the publisher {owner:?}, so they may have been published already. \
                 Resume that stream with that publisher's file, or give only the rows that the feed lacks. If all are new \
                 trades, start a stream of another name, without resuming"
            ))
        };
        for (writer, other) in &self.by_writer {
            let is_same =
                other.name == name || is_unnamed(&other.name) && meets_unnamed(self.beginning(*writer));
            if is_same
                && (other.publisher, &*other.name) != (publisher, name)
                && self.beginning(*writer).is_like(first)
            {
                let stream = format!("the {} rows in the stream {:?}", other.next_row - 1, other.name);
                return refuse(stream, self.publisher_name(other.publisher));
            }
        }
        for (owner, kept) in &self.beginnings {
            for (beginning, stream) in kept.entries_like(first) {
                if stream == UNNAMED && meets_unnamed(beginning) {
                    return refuse("an unnamed stream".into(), owner);
                } else if stream == checksum(name) && owner != own && !self.is_empty_stream(owner, name) {
                    return refuse(format!("the stream {name:?}"), owner);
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
    pub(crate) fn unrecorded(&self, publisher: u64, name: &str, resumes: bool) -> Unrecorded {
        let is_own = self.past(publisher, name).is_some();
        // A job that is retried with a new publisher's file is among that publisher's first.
        let may_be_retried = || {
            let mut own = self.by_writer.values().filter(|stream| stream.publisher == publisher);
            (resumes || is_unnamed(name)) && own.nth(MAX_LIVE_STREAMS).is_none()
        };
        let epochs =
            Some(&self.repeats.unrecorded).filter(|all| !all.is_empty() && (is_own || may_be_retried()));
        Unrecorded { epochs: epochs.cloned().unwrap_or_default(), is_own }
    }
}
