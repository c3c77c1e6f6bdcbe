//! What a recording's results say together: which epochs each query covers, and that they agree.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};

use tickproof_core::codec::Malformed;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Answer, Content, Epoch, Feed, HistoryMark, Query, QueryError, Timeline, Timetable};

use super::RecordingError;
use super::branches::Branches;
use super::parts::Parts;
use crate::meaning::Meaning;

/// The results that a recording proves for one query, with none missing between the first and the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    /// The query, as it was first written.
    pub query: Query,
    /// How many epochs have a result.
    pub results: u64,
    /// The first and the last of them, if there is any.
    pub epochs: Option<(Epoch, Epoch)>,
    /// The first instant of their windows.
    pub start_ns: Option<u64>,
    /// False if they start or end at other instants than this release's zone rules give, as they do when those rules have changed
    /// since. Each result is still proven for the window that it states.
    pub keeps_timetable: bool,
    /// The timelines that they are of, each with the epoch of its last.
    pub timelines: BTreeMap<Timeline, Epoch>,
}

/// A query is known by its meaning, so that neither another number nor another spelling hides a gap.
#[derive(Debug, Default)]
pub(super) struct Extents {
    places: HashMap<Meaning, usize>,
    queries: Vec<Results>,
    /// The latest history of each timeline that has had a result, even if all of those were withdrawn.
    latest: BTreeMap<Timeline, HistoryMark>,
    /// The places of the receipts' queries.
    owed: BTreeSet<usize>,
    /// Whether some part is no receipt.
    has_runs: bool,
    /// Keyed at random, so that no two results can be made to share a fingerprint.
    hasher: RandomState,
}

#[derive(Debug)]
struct Results {
    query: Query,
    timetable: Timetable,
    /// The edge of its `AS OF`.
    as_of: Epoch,
    /// The last part of a key is the window's start, which depends on the recorder's zone rules. With each fingerprint is
    /// the epoch at which its stint resumed.
    fingerprints: BTreeMap<(Epoch, Timeline, u64), (Epoch, u64)>,
    /// The first and the last result of each [era](HistoryMark::era), if it shows its stint, and short of those that a later
    /// rewrite has told of. The mark is the last one's.
    eras: BTreeMap<(u32, Epoch), (Epoch, Epoch, HistoryMark)>,
    /// The epochs of those that this release's zone rules do not give.
    strays: BTreeSet<Epoch>,
    /// For an interval in parts, until those have been released.
    parts: Option<Parts>,
}

impl Extents {
    /// Returns the query's place, for [`Self::add`].
    pub fn place(&mut self, query: &Query, feed: &Feed) -> Result<usize, QueryError> {
        let (timetable, as_of) = (Timetable::new(feed, query)?, Epoch(Plan::new(feed, query)?.as_of));
        let parts = timetable.count().filter(|_| query.has_parts()).map(|count| Parts::new(count, as_of));
        Ok(*self.places.entry(Meaning::new(feed, query, &timetable)?).or_insert_with(|| {
            self.queries.push(Results {
                query: query.clone(),
                timetable,
                as_of,
                fingerprints: BTreeMap::new(),
                eras: BTreeMap::new(),
                strays: BTreeSet::new(),
                parts,
            });
            self.queries.len() - 1
        }))
    }

    pub fn timetable(&self, place: usize) -> &Timetable {
        &self.queries[place].timetable
    }

    /// Fails if the query has had another result for that epoch from the same stint, or can have none.
    pub fn add(
        &mut self,
        place: usize,
        answer: &Answer,
        strays: bool,
        feed: &Feed,
        branches: &mut Branches,
    ) -> Result<(), RecordingError> {
        let (results, hasher) = (&mut self.queries[place], &mut self.hasher.build_hasher());
        if !results.timetable.fits_some_rules(answer.epoch()) {
            return Err(Malformed("a result at a time that its query does not allow").into());
        }
        results.strays.extend(strays.then_some(answer.epoch()));
        match answer.content() {
            Content::Rows(rows) => {
                // Another spelling may have the columns in another order.
                let names = results.query.names();
                let cells = rows.iter().flat_map(|row| names.iter().map(move |name| row.named(name)));
                cells.for_each(|cell| cell.hash(hasher));
                rows.restated().hash(hasher);
            }
            // A first result has the whole window, and a later one only its last step.
            Content::Trades(change) => {
                let step_ns =
                    feed.start_ns(Epoch(answer.epoch().next().0.saturating_sub(results.timetable.step())));
                (change.size, &change.amended).hash(hasher);
                change
                    .added
                    .iter()
                    .filter(|trade| trade.time_ns >= step_ns)
                    .for_each(|trade| trade.hash(hasher));
            }
        }
        let (epoch, mark) = (answer.epoch(), answer.mark());
        let (window, stint, fingerprint) =
            ((epoch, mark.timeline(), answer.start_ns()), mark.generation().1, hasher.finish());
        match results.fingerprints.insert(window, (stint, fingerprint)).filter(|other| other.1 != fingerprint)
        {
            Some((its_stint, _)) if its_stint == stint => return Err(RecordingError::Fork(epoch)),
            Some(_) => _ = branches.fork.get_or_insert(epoch),
            None => {}
        }
        if let Some(rewrite) = answer.follows_rewrite() {
            let kept = rewrite.from.and_then(|from| from.0.checked_sub(1)).map(Epoch);
            results.eras.retain(|era, (first, last, _)| {
                let kept = kept.filter(|kept| kept >= first);
                *era >= mark.era() || kept.inspect(|kept| *last = *kept.min(last)).is_some()
            });
        }
        if mark.stint().is_some() {
            let latest = self.latest.entry(mark.timeline()).or_insert(mark);
            *latest = std::cmp::max_by_key(*latest, mark, HistoryMark::era);
            let (first, last, last_mark) = results.eras.entry(mark.era()).or_insert((epoch, epoch, mark));
            *first = epoch.min(*first);
            if epoch >= *last {
                (*last, *last_mark) = (epoch, mark);
            }
        }
        Ok(())
    }

    /// The results that a reader may have now that `answer` has been [added](Self::add).
    pub fn release(&mut self, place: usize, answer: Answer, branches: &Branches) -> Vec<Answer> {
        let Results { query, parts, .. } = &mut self.queries[place];
        if !query.has_parts() {
            return vec![answer];
        } else if let Some(parts) = parts {
            parts.add(answer);
        }
        parts.take_if(|parts| parts.is_whole(branches)).map_or_else(Vec::new, Parts::into_answers)
    }

    /// Call with the places of a part's queries. If it has one, over a fixed interval, it is a receipt. A recording of
    /// nothing but receipts owes all their results.
    pub fn end_part(&mut self, places: impl Iterator<Item = usize>) {
        match Vec::from_iter(places)[..] {
            [] => {}
            [place] if self.queries[place].query.interval.is_some() => _ = self.owed.insert(place),
            _ => self.has_runs = true,
        }
    }

    /// Whether a result is not shown to hold in the latest history of its timeline, and no rewrite has told of that.
    fn mixes_histories(&self, branches: &Branches) -> bool {
        self.queries.iter().any(|Results { as_of, eras, .. }| {
            eras.values().any(|(_, epoch, mark)| {
                branches.shared(*mark, self.latest[&mark.timeline()]) < epoch.next().max(*as_of)
            })
        })
    }

    /// Fails on the first gap, and if a result that is owed is missing or there is none at all.
    pub fn finish(self, branches: &Branches) -> Result<Vec<Extent>, RecordingError> {
        if let Some(fork) = branches.fork.filter(|_| self.mixes_histories(branches)) {
            return Err(RecordingError::Fork(fork));
        }
        if !self.has_runs
            && let Some(mixed) = self.queries.iter().find(|it| it.parts.as_ref().is_some_and(Parts::has_all))
        {
            return Err(RecordingError::Mixed(mixed.query.text.clone()));
        }
        let counts = Vec::from_iter(self.queries.iter().map(|it| it.timetable.count()));
        let extents = self.queries.into_iter().map(Results::finish).collect::<Result<Vec<_>, _>>()?;
        if !self.has_runs
            && let Some(place) =
                self.owed.into_iter().find(|place| Some(extents[*place].results) < counts[*place])
        {
            Err(RecordingError::Unanswered(extents[place].query.text.clone()))
        } else if extents.iter().all(|extent| extent.results == 0) {
            Err(RecordingError::Empty)
        } else {
            Ok(extents)
        }
    }
}

impl Results {
    fn finish(self) -> Result<Extent, RecordingError> {
        let Self { query, timetable, mut fingerprints, strays, parts, .. } = self;
        if parts.is_some() {
            fingerprints.clear();
        }
        let all = BTreeSet::from_iter(fingerprints.keys().map(|(epoch, ..)| *epoch));
        let mut epochs = all.iter().copied();
        let mut pairs = epochs.clone().zip(epochs.clone().skip(1));
        // Other zone rules excuse a missing result only where the reader has been shown that they applied.
        let is_gap =
            |(after, before): &(Epoch, Epoch)| match strays.contains(after) || strays.contains(before) {
                true => timetable.is_gap(*after, *before),
                false => timetable.after(*after) < Some(*before),
            };
        if let Some((after, before)) = pairs.find(is_gap) {
            return Err(RecordingError::Gap { query: query.text, after, before });
        }
        Ok(Extent {
            keeps_timetable: strays.is_empty(),
            query,
            results: all.len() as u64,
            start_ns: fingerprints.keys().map(|(.., start_ns)| *start_ns).min(),
            timelines: fingerprints.keys().map(|(epoch, timeline, _)| (*timeline, *epoch)).collect(),
            epochs: epochs.clone().next().zip(epochs.next_back()),
        })
    }
}
