//! What a recording's results say together: which epochs each query covers, and that they agree.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};

use tickproof_core::codec::Malformed;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{
    Answer, Content, Epoch, Feed, HistoryMark, Query, QueryError, Rewrite, Timeline, Timetable,
};

use super::RecordingError;
use super::branches::Branches;
use super::parts::Parts;
use crate::meaning::Meaning;

/// The results that a recording proves for one query, with none missing between the first and the last unless it was skipped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    /// The query, as it was first written.
    pub query: Query,
    /// How many epochs have a result.
    pub results: u64,
    /// How many times a query with `LATEST ONLY` has passed over some.
    pub skips: u64,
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
    /// The same for each [generation](HistoryMark::generation).
    generations: BTreeMap<(Timeline, Epoch), HistoryMark>,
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
    /// The last parts of a key are the window's start, which depends on the recorder's zone rules, and the epoch at which
    /// the result's stint resumed.
    fingerprints: BTreeMap<(Epoch, Timeline, u64, Epoch), u64>,
    /// The results of each [era](HistoryMark::era) that shows its stint.
    eras: BTreeMap<(u32, Epoch), Era>,
    /// The era of the last result that was compared with those, and how much was [known](Branches::known) then.
    compared: ((u32, Epoch), usize),
    /// The epochs of those that this release's zone rules do not give.
    strays: BTreeSet<Epoch>,
    /// The epoch of each that follows a skip, and that of the first result that was passed over.
    skips: BTreeMap<Epoch, Epoch>,
    /// For an interval in parts, until those have been released.
    parts: Option<Parts>,
}

/// Some results of one query, short of those that a later rewrite has told of.
#[derive(Debug)]
struct Era {
    first: Epoch,
    last: Epoch,
    /// The last one's.
    mark: HistoryMark,
    /// The earliest epoch from which a later rewrite has said that history differs, unless a result since reaches it.
    told: Epoch,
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
                compared: Default::default(),
                strays: BTreeSet::new(),
                skips: BTreeMap::new(),
                parts,
            });
            self.queries.len() - 1
        }))
    }

    pub fn timetable(&self, place: usize) -> &Timetable {
        &self.queries[place].timetable
    }

    /// Fails if the query has had another result for that epoch from the same stint, or can have none. Returns the
    /// result, which follows a rewrite wherever the file shows that its history has replaced earlier results.
    pub fn add(
        &mut self,
        place: usize,
        answer: Answer,
        strays: bool,
        feed: &Feed,
        branches: &mut Branches,
    ) -> Result<Answer, RecordingError> {
        let (results, hasher) = (&mut self.queries[place], &mut self.hasher.build_hasher());
        if !results.timetable.fits_some_rules(answer.epoch()) {
            return Err(Malformed("a result at a time that its query does not allow").into());
        }
        results.strays.extend(strays.then_some(answer.epoch()));
        if let Some(from) = answer.follows_skip() {
            results.skips.entry(answer.epoch()).and_modify(|it| *it = from.min(*it)).or_insert(from);
        }
        // What the result after a skip tells of depends on where that began.
        let tells_alike = !results.query.latest_only;
        match answer.content() {
            Content::Rows(rows) => {
                // Another spelling may have the columns in another order.
                let names = results.query.names();
                let cells = rows.iter().flat_map(|row| names.iter().map(move |name| row.named(name)));
                cells.for_each(|cell| cell.hash(hasher));
                tells_alike.then(|| rows.restated()).hash(hasher);
            }
            // A first result has the whole window, and a later one only its last step.
            Content::Trades(change) => {
                let step_ns =
                    feed.start_ns(Epoch(answer.epoch().next().0.saturating_sub(results.timetable.step())));
                (change.size, tells_alike.then_some(&change.amended)).hash(hasher);
                change
                    .added
                    .iter()
                    .filter(|trade| trade.time_ns >= step_ns)
                    .for_each(|trade| trade.hash(hasher));
            }
        }
        let (epoch, mark) = (answer.epoch(), answer.mark());
        let ((timeline, stint), fingerprint) = (mark.generation(), hasher.finish());
        let key = |stint| (epoch, timeline, answer.start_ns(), stint);
        let versions = results.fingerprints.range(key(Epoch(0))..=key(Epoch::MAX));
        for ((.., its_stint), _) in versions.filter(|(_, other)| **other != fingerprint) {
            if *its_stint == stint {
                return Err(RecordingError::Fork(epoch));
            }
            branches.note_fork(timeline, [*its_stint, stint], epoch);
        }
        results.fingerprints.insert(key(stint), fingerprint);
        answer.follows_rewrite().inspect(|told| results.withdraw(*told, mark));
        if mark.stint().is_none() {
            return Ok(answer);
        }
        let latest = self.latest.entry(timeline).or_insert(mark);
        *latest = std::cmp::max_by_key(*latest, mark, HistoryMark::era);
        self.generations.insert(mark.generation(), mark);
        let (shown, results) = (self.untold_loss(place, mark, branches), &mut self.queries[place]);
        shown.inspect(|shown| results.withdraw(*shown, mark));
        results.extend_era(epoch, mark);
        // Parts that have not been released have no reader to tell.
        Ok(match shown.filter(|_| results.parts.is_none()) {
            Some(rewrite) => answer.after(rewrite),
            None => answer,
        })
    }

    /// What a reader must be told before a result with this `mark`, beyond what the recorder has said.
    fn untold_loss(&mut self, place: usize, mark: HistoryMark, branches: &Branches) -> Option<Rewrite> {
        let state = (mark.era(), branches.known());
        if std::mem::replace(&mut self.queries[place].compared, state) == state {
            return None;
        }
        let Results { eras, as_of, .. } = &self.queries[place];
        let tips = self.tips(branches);
        let lost_from = |era: &Era| {
            let end = era.last.next().max(*as_of);
            let across = branches.shared(era.mark, mark).unwrap_or(branches.unrecovered(era.mark, mark));
            let from = self
                .rolled_back_from(era, end, &tips, branches)
                .into_iter()
                .chain((across < end).then_some(across));
            let from = from.min().or(branches.has_replaced(era.mark, end, mark).then_some(Epoch(0)));
            // Under `AS OF`, a branch after a result's window undoes it too.
            from.map(|from| if from < *as_of { from.min(era.first) } else { from })
        };
        let from = eras.range(..mark.era()).filter_map(|(_, era)| lost_from(era)).min()?;
        Some(Rewrite { from: (from > Epoch(0)).then_some(from) })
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

    /// Whether the file shows that a result was lost, or may have been, and no rewrite has told of that.
    fn mixes_histories(&self, branches: &Branches) -> bool {
        let mut eras = self.queries.iter().flat_map(|it| it.eras.values().map(|era| (era, it.as_of)));
        let tips = self.tips(branches);
        eras.any(|(era, as_of)| {
            self.rolled_back_from(era, era.last.next().max(as_of), &tips, branches).is_some()
        })
    }

    /// The generations that the next does not continue. Whatever another has replaced, one of these has too.
    fn tips(&self, branches: &Branches) -> Vec<&HistoryMark> {
        let nexts = self.generations.values().skip(1).map(Some).chain([None]);
        let is_tip = |(mark, next): &(&HistoryMark, Option<&HistoryMark>)| {
            next.is_none_or(|next| next.timeline() != mark.timeline() || !branches.continues(mark, next))
        };
        self.generations.values().zip(nexts).filter(is_tip).map(|(mark, _)| mark).collect()
    }

    /// If these results, which depend on the epochs before `end`, may not hold in a later history of their timeline: from
    /// which epoch on, or 0 if that is not known.
    fn rolled_back_from(
        &self,
        era: &Era,
        end: Epoch,
        tips: &[&HistoryMark],
        branches: &Branches,
    ) -> Option<Epoch> {
        let (timeline, resumed) = era.mark.generation();
        let shared = |later: &HistoryMark| branches.shared(era.mark, *later);
        let later =
            tips.iter().copied().filter(|it| it.timeline() == timeline && it.generation().1 >= resumed);
        let linked = later.chain([&self.latest[&timeline]]).filter_map(shared).filter(|shared| *shared < end);
        let forks = branches.forks.iter().filter(|((of, [_, later]), _)| *of == timeline && *later > resumed);
        let unlinked = forks.filter_map(|((_, stints), fork)| {
            let [lost, later] = stints.map(|stint| self.generations.get(&(timeline, stint)));
            // With no link, the fork says only that its earlier side was lost from there, or from before.
            let is_on_lost_side = lost.is_none_or(|lost| {
                shared(lost).is_some_and(|shared| shared > *fork || resumed <= lost.generation().1)
            });
            (shared(later?).is_none() && is_on_lost_side && end.max(era.told) > *fork).then_some(Epoch(0))
        });
        linked.chain(unlinked).min()
    }

    /// Fails on the first gap, and if a result that is owed is missing or there is none at all.
    pub fn finish(self, branches: &Branches) -> Result<Vec<Extent>, RecordingError> {
        if let Some(fork) = branches.forks.values().min().filter(|_| self.mixes_histories(branches)) {
            return Err(RecordingError::Fork(*fork));
        }
        if let Some(stale) = self.queries.iter().find(|it| it.has_replaced_results(branches)) {
            return Err(RecordingError::Replaced(stale.query.text.clone()));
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
    /// Forgets the results that `rewrite` tells of, before one with this `mark`.
    fn withdraw(&mut self, rewrite: Rewrite, mark: HistoryMark) {
        let from = rewrite.from.unwrap_or(Epoch(0));
        self.eras.retain(|era, it| *era >= mark.era() || it.first < from);
        for (_, era) in self.eras.range_mut(..mark.era()) {
            (era.last, era.told) = (era.last.min(Epoch(from.0 - 1)), era.told.min(from));
        }
    }

    /// Whether a reader is left with results that its others have replaced. Parts are only released from one history.
    fn has_replaced_results(&self, branches: &Branches) -> bool {
        let is_replaced = |(at, era): (_, &Era)| {
            let (mut later, end) = (self.eras.range(at..).skip(1), era.last.next().max(self.as_of));
            later.any(|(_, later)| branches.has_replaced(era.mark, end, later.mark))
        };
        !self.query.has_parts() && self.eras.iter().map(|(at, era)| (*at, era)).any(is_replaced)
    }

    fn extend_era(&mut self, epoch: Epoch, mark: HistoryMark) {
        let new = Era { first: epoch, last: epoch, mark, told: Epoch::MAX };
        let era = self.eras.entry(mark.era()).or_insert(new);
        era.first = epoch.min(era.first);
        if epoch >= era.told {
            era.told = Epoch::MAX;
        }
        if epoch >= era.last {
            (era.last, era.mark) = (epoch, mark);
        }
    }

    fn finish(self) -> Result<Extent, RecordingError> {
        let Self { query, timetable, mut fingerprints, strays, skips, parts, .. } = self;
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
        let is_skipped = |(after, before): &(Epoch, Epoch)| {
            skips.range(before..).any(|(_, from)| Some(*from) <= timetable.after(*after))
        };
        if let Some((after, before)) = pairs.find(|pair| is_gap(pair) && !is_skipped(pair)) {
            return Err(RecordingError::Gap { query: query.text, after, before });
        }
        Ok(Extent {
            keeps_timetable: strays.is_empty(),
            query,
            results: all.len() as u64,
            skips: skips.len() as u64,
            start_ns: fingerprints.keys().map(|(_, _, start_ns, _)| *start_ns).min(),
            timelines: fingerprints.keys().map(|(epoch, timeline, ..)| (*timeline, *epoch)).collect(),
            epochs: epochs.clone().next().zip(epochs.next_back()),
        })
    }
}
