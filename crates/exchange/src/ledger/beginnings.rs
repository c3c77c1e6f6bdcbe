//! How a publisher's streams began, which outlasts the publisher and its streams.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::{Alike, Listed, Mode, Open, Source};
use tickproof_publisher::{Beginning, Trail};

use super::streams::checksum;

/// This many are kept, which is about two for each stream. Beyond that, no input can be shown to be new.
const MAX_BEGINNINGS: usize = 1 << 19;

/// In the place of a name's checksum, says that an unnamed stream which is no longer remembered had rows that began so.
pub(super) const UNNAMED: u32 = u32::MAX;

/// Each beginning, with the checksum of its stream's name. None is ever removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Beginnings(BTreeSet<(Beginning, u32)>);

impl Beginnings {
    pub(super) fn add(&mut self, beginning: Beginning, stream: u32) {
        if beginning != Beginning::default() && !self.is_full() {
            self.0.insert((beginning, stream));
        }
    }

    fn is_full(&self) -> bool {
        self.0.len() >= MAX_BEGINNINGS
    }

    /// The streams that began like `source`, given those that are remembered.
    pub(super) fn alike(&self, source: &Source, streams: &[Listed]) -> Alike {
        let recorded = source.beginnings.into_iter().flat_map(|own| self.like(own)).collect::<BTreeSet<_>>();
        let is_alike = |stream: &&Listed| {
            let trades = stream.summary.trail.as_ref().map(Trail::beginning).unwrap_or_default();
            recorded.contains(&checksum(&stream.name))
                || source.beginnings.iter().any(|own| own.is_like(trades))
        };
        let names = BTreeSet::from_iter(streams.iter().filter(is_alike).map(|stream| stream.name.clone()));
        let remembered = names.iter().map(|name| checksum(name)).collect();
        Alike { names, has_forgotten: self.is_full() || !recorded.is_subset(&remembered) }
    }

    /// The streams whose first eight rows were these.
    pub(super) fn equal(&self, beginning: Beginning) -> impl Iterator<Item = u32> {
        let equal = self.0.range((beginning, 0)..=(beginning, u32::MAX));
        equal.filter(move |_| beginning.is_whole()).map(|(_, stream)| *stream)
    }

    pub(super) fn like(&self, beginning: Beginning) -> impl Iterator<Item = u32> {
        let first = beginning.first_row();
        let near = self.0.range((first, 0)..).take_while(move |(other, _)| other.first_row() == first);
        near.filter(move |(other, _)| other.is_like(beginning)).map(|(_, stream)| *stream)
    }
}

/// The form that a source has in the log: a reconnection from row 0, which no stream has. A member of release 0.3.0
/// passes over that, but could not read a new kind of entry.
pub(crate) fn to_log(source: &Source, writer: u64) -> Open {
    let stream = hex::encode(postcard::to_stdvec(source).expect("a vector takes any length"));
    Open { stream, writer, mode: Mode::Reconnect, first_unseen_row: 0 }
}

pub(super) fn from_log(open: &Open) -> Option<Source> {
    let Open { stream, mode: Mode::Reconnect, first_unseen_row: 0, .. } = open else { return None };
    postcard::from_bytes(&hex::decode(stream).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_are_bounded_and_no_input_is_then_taken_for_new() {
        let mut kept = Beginnings::default();
        let new = Source { beginnings: [Beginning::new(&[2]); 2], stream: None };
        (1..MAX_BEGINNINGS as u32).for_each(|stream| kept.add(Beginning::new(&[1]), stream));
        assert!(!kept.alike(&new, &[]).has_forgotten);
        (3..5).for_each(|row| kept.add(Beginning::new(&[row]), 0));
        assert_eq!((kept.0.len(), kept.alike(&new, &[]).has_forgotten), (MAX_BEGINNINGS, true));
    }
}
