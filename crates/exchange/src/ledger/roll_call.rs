//! Repeats in later epochs how every stream has begun, so that a gap in the history does not take its name with it.
//!
//! The leader names a few streams in each page, in turn. A recovery that finds a gap reads them from the epochs after it, and
//! then refuses those jobs under any publisher. Only beginnings are repeated, since a count of rows could be out of date.

use tickproof_publisher::Beginning;

use super::streams::{Streams, checksum};

/// A round takes at most so many pages, which is 14 minutes with epochs of 100 ms, unless there are over a million streams.
const ROUND_PAGES: usize = 256;
/// The least and the most that a page takes of each list, if there are so many.
const AT_ONCE: [usize; 2] = [8, 4096];
/// More than a [`Began`] takes, with its publisher's name.
pub(crate) const MAX_BEGAN_BYTES: usize = 128;

/// A publisher's name, how one of its streams began, and the checksum of that stream's name.
pub(crate) type Began = (String, (Beginning, u32));

/// Where a node's round stands, which it keeps through elections: among the present streams by writer, and among the earlier ones.
#[derive(Default)]
pub(crate) struct RollCall {
    present: Option<u64>,
    earlier: Option<Began>,
}

/// One page's share of the `rest` of a list of so many. `next` becomes the key of the one after it, or none at the end.
fn share<K, T>(all: usize, mut rest: impl Iterator<Item = (K, T)>, next: &mut Option<K>) -> Vec<T> {
    let count = all.div_ceil(ROUND_PAGES).clamp(AT_ONCE[0], AT_ONCE[1]);
    let share = rest.by_ref().take(count).map(|(_, it)| it).collect();
    *next = rest.next().map(|(key, _)| key);
    share
}

impl RollCall {
    /// The streams whose turn it is.
    pub(crate) fn next(&mut self, streams: &Streams) -> Vec<Began> {
        let (trails, kept) = (&streams.records.trails, &streams.beginnings);
        let present = trails.range(self.present.unwrap_or(0)..).filter_map(|(writer, trail)| {
            let stream = streams.by_writer.get(writer)?;
            let owner = streams.publisher_name(stream.publisher).into();
            Some((*writer, (owner, (trail.beginning(), checksum(&stream.name)))))
        });
        let (first_owner, first) = self.earlier.clone().unwrap_or_default();
        let earlier = kept.range(first_owner.clone()..).flat_map(|(owner, beginnings)| {
            let rest = beginnings.from(if *owner == first_owner { first } else { Default::default() });
            rest.map(|it| ((owner.clone(), it), (owner.clone(), it)))
        });
        let earlier = share(kept.values().map(|it| it.len()).sum(), earlier, &mut self.earlier);
        [share(trails.len(), present, &mut self.present), earlier].concat()
    }
}
