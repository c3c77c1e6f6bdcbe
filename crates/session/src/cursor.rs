//! A subscriber's place, as a value that an application can store with its own state.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tickproof_core::{
    Amended, Answer, Content, Digest, Epoch, Feed, HistoryMark, Query, QueryError, Start, Timeline,
    Timetable, Trade,
};

use crate::History;
use crate::first::{FirstError, check_epoch};
use crate::meaning::Meaning;
use crate::recording::Outline;
use crate::zone::check_coverage;

const VERSION: u32 = 1;
/// A disk writes this much whole or not at all, and so does a process that is killed.
const SECTOR_BYTES: usize = 512;
/// Room for any 64-bit number.
const NUMBER_WIDTH: usize = 20;
/// Room for any [`HistoryMark`], whose twelve numbers are shorter than nine of those.
const MARK_WIDTH: usize = 9 * (NUMBER_WIDTH + 1) + 1;

/// The [`Place`] of each of a client's queries, which it numbers as the client does. It prints as JSON, which
/// [`Self::resume`] reads.
///
/// Stored in the same transaction as a result's effect, it makes that effect happen exactly once.
#[derive(Clone, Debug)]
pub struct Cursor {
    feed: Feed,
    lowest_serial: u32,
    queries: BTreeMap<usize, Entry>,
    /// Queries that this run does not follow. They keep their places for a run that does.
    resting: VecDeque<Entry>,
    /// The texts and places of those that this run has taken for a respelling, in case it comes to follow them too.
    respelt: BTreeMap<String, Place>,
    next_number: usize,
    /// How many queries the run began with.
    first_count: usize,
    /// What the program that saved it knew of its output at that moment.
    pub output: Option<serde_json::Value>,
    /// What `watch` of release 0.3.0 noted of the last result that it began to print. It is read, and never stored.
    pub printing: Option<[u64; 4]>,
    proven: Option<Proven>,
}

/// How far one query has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The epoch of its next result, once that has been chosen.
    pub next_epoch: Option<Epoch>,
    /// How many trades its last result listed, if it has had a result and that is known.
    pub size: Option<u64>,
    /// The epoch of its last result, which the timetable cannot tell once a zone's rules have changed.
    pub last_epoch: Option<Epoch>,
    /// The history of the furthest result that the application may have, if that is known. That can be one which is to
    /// come again. See [`Cursor::place_in_hand`].
    pub mark: Option<HistoryMark>,
}

/// How the first result of a resumed `SELECT *`, which carries its whole window, follows the last run's last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overlap {
    /// How many trades at the start of `added` were in that result.
    pub repeated: usize,
    /// How many trades of that result have left. It is 0 if that result's size is not known.
    pub expired: u64,
}

#[derive(Clone, Debug)]
struct Entry {
    text: String,
    meaning: Meaning,
    timetable: Timetable,
    place: Place,
    /// Whether the first release stored its place, and so did not say whether a result came before.
    is_unstated: bool,
    /// The number that it had, if this run has ended it. Adding it again then starts afresh.
    ended: Option<usize>,
    /// Where it is stored among the others. Equal queries take their places in that order.
    rank: usize,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    feed: Digest,
    lowest_serial: u32,
    queries: Vec<StoredQuery>,
    #[serde(default)]
    output: Option<serde_json::Value>,
    #[serde(default, skip_serializing)]
    printing: Option<[u64; 4]>,
    #[serde(default, skip_serializing)]
    proven: Option<Proven>,
}

#[derive(Serialize, Deserialize)]
struct StoredQuery {
    query: String,
    next_epoch: Option<Epoch>,
    /// The first release stored none, and a place of its may come before any result. See [`Cursor::check_stated`].
    #[serde(default, deserialize_with = "stated")]
    size: Option<Option<u64>>,
    #[serde(default)]
    last_epoch: Option<Epoch>,
    #[serde(default)]
    mark: Option<HistoryMark>,
}

/// The places whose results were in a recording when that was last synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Proven {
    recording: String,
    length: u64,
    places: Vec<Place>,
}

/// Why a cursor cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CursorError {
    /// Its file cannot be read or written, or is in use.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// One of the queries is not valid.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// It holds something else.
    #[error("it is no cursor file: {0}")]
    Damaged(serde_json::Error),
    /// Another release wrote it.
    #[error("it has version {0}, and this program reads version {VERSION}")]
    Version(u32),
    /// It has a number that is too high for an epoch.
    #[error(transparent)]
    Epoch(#[from] FirstError),
    /// See [`Cursor::check_sizes`].
    #[error(
        "`watch --after` has set this query's place, and could not tell how many trades its window had; let `watch` \
         pass a result of it first, or give a start in place of the cursor: {0:?}"
    )]
    UnknownSize(String),
    /// See [`Cursor::check_stated`].
    #[error(
        "release 0.1.0 saved it, and did not note whether this query has had a result: {query:?}. Beside its \
         \"next_epoch\", add \"size\": null if it has had none, or else \"size\" and the number of trades in the window of \
         its result for epoch {last}"
    )]
    Unstated {
        /// The query's text.
        query: String,
        /// The epoch of the result before its place.
        last: Epoch,
    },
    /// See [`Cursor::check_recordable`].
    #[error(
        "a recording proves an interval's parts only all together; give no start, or a shorter interval: {0:?}"
    )]
    Partial(String),
    /// It names another feed.
    #[error("it belongs to another feed")]
    OtherFeed,
    /// It names these queries, and none of those that were given.
    #[error("it holds only the place of other queries; use another, or give one of these too: {0:?}")]
    OtherQueries(Vec<String>),
}

impl Entry {
    fn new(feed: &Feed, text: &str) -> Result<Self, QueryError> {
        let query: Query = text.parse()?;
        let timetable = Timetable::new(feed, &query)?;
        let meaning = Meaning::new(feed, &query, &timetable)?;
        Ok(Self {
            text: text.into(),
            meaning,
            timetable,
            place: Place::default(),
            is_unstated: false,
            ended: None,
            rank: usize::MAX,
        })
    }

    fn result_before(&self, epoch: Epoch) -> Option<Epoch> {
        let step_back = epoch.0.checked_sub(self.timetable.step()).map(Epoch);
        let previous = step_back.filter(|at| self.timetable.first_from(*at) == Some(*at));
        let previous = previous.filter(|at| self.timetable.after(*at) == Some(epoch));
        // An application may have changed a stored `next_epoch` alone.
        let is_neighbour = |last: &Epoch| *last < epoch && !self.timetable.is_gap(*last, epoch);
        let previous = self.place.last_epoch.filter(is_neighbour).or(previous);
        previous.or_else(|| self.timetable.last_by(Epoch(epoch.0.checked_sub(1)?)))
    }
}

impl Cursor {
    /// The place of queries that have not started.
    pub fn new(feed: &Feed, queries: &[impl AsRef<str>]) -> Result<Self, QueryError> {
        let mut cursor = Self {
            feed: *feed,
            lowest_serial: 0,
            queries: BTreeMap::new(),
            resting: VecDeque::new(),
            respelt: BTreeMap::new(),
            next_number: 0,
            first_count: queries.len(),
            output: None,
            printing: None,
            proven: None,
        };
        queries.iter().try_for_each(|query| cursor.add(query.as_ref()).map(drop)).map(|()| cursor)
    }

    /// Reads a cursor that was stored, for these queries. See [`Self::follow`] and [`Self::check_stated`].
    pub fn resume(stored: &[u8], feed: &Feed, queries: &[impl AsRef<str>]) -> Result<Self, CursorError> {
        let cursor = Self::read(stored, feed)?.follow(queries)?;
        cursor.check_stated().map(|()| cursor)
    }

    /// Reads a cursor that was stored, with its queries numbered as they were then.
    pub fn read(stored: &[u8], feed: &Feed) -> Result<Self, CursorError> {
        let stored: Stored = serde_json::from_slice(stored).map_err(CursorError::Damaged)?;
        if stored.version != VERSION {
            return Err(CursorError::Version(stored.version));
        } else if stored.feed != feed.id {
            return Err(CursorError::OtherFeed);
        }
        let Stored { lowest_serial, queries, output, printing, proven, .. } = stored;
        let first_count = queries.len();
        let mut cursor =
            Self { lowest_serial, first_count, output, printing, proven, ..Self::new(feed, &[""; 0])? };
        for StoredQuery { query, next_epoch, size, last_epoch, mark } in queries {
            next_epoch.into_iter().chain(last_epoch).try_for_each(|epoch| check_epoch(feed, epoch))?;
            let place = Place { next_epoch, size: next_epoch.and(size.flatten()), last_epoch, mark };
            let mut entry = Entry { place, is_unstated: size.is_none(), ..Entry::new(feed, &query)? };
            entry.place.mark = next_epoch.and_then(|next| match mark {
                Some(mark)
                    if mark.is_before(next) || last_epoch.map_or(size == Some(None), |last| last < next) =>
                {
                    Some(mark)
                }
                // An application has taken the place back.
                Some(mark) => Some(mark.at(entry.result_before(next)?)),
                None if size == Some(None) => None,
                // Earlier releases stored only the key.
                None => Some(HistoryMark::new(entry.result_before(next)?, Timeline::of(lowest_serial))),
            });
            // An application that takes its place back to a result after a gap must be told of that gap again.
            if let Some(last) = last_epoch.filter(|last| entry.meaning.may_skip() && Some(*last) < next_epoch)
            {
                entry.place.next_epoch = next_epoch.min(entry.timetable.after(last));
            }
            cursor.push(entry);
        }
        Ok(cursor)
    }

    /// The cursor for a run with these queries. Each keeps its place, whatever its order or spelling, and so does
    /// any that is left out. If it knows none of them and others have places, it is taken for the wrong cursor.
    pub fn follow(&self, queries: &[impl AsRef<str>]) -> Result<Self, CursorError> {
        let mut cursor = Self {
            lowest_serial: self.lowest_serial,
            resting: self
                .entries()
                .map(|entry| Entry { ended: None, rank: usize::MAX, ..entry.clone() })
                .collect(),
            first_count: queries.len(),
            ..Self::new(&self.feed, &[""; 0])?
        };
        queries.iter().try_for_each(|query| cursor.add(query.as_ref()).map(drop))?;
        cursor.resting.retain(|entry| entry.place.next_epoch.is_some());
        let is_known = |entry: &Entry| self.entries().any(|known| known.meaning == entry.meaning);
        if !queries.is_empty() && !cursor.resting.is_empty() && !cursor.queries.values().any(is_known) {
            return Err(CursorError::OtherQueries(cursor.resting().map(String::from).collect()));
        }
        Ok(cursor)
    }

    /// Adds a query under the next number, which it returns. It has the place that an earlier run left it.
    pub fn add(&mut self, query: &str) -> Result<usize, QueryError> {
        check_coverage(&self.feed, &query.parse()?)?;
        let mut entry = Entry::new(&self.feed, query)?;
        // Two spellings that ran side by side each keep their own place.
        let twin = self.resting.iter().position(|it| it.text == entry.text);
        if let Some(place) = self.respelt.remove(query).filter(|_| twin.is_none()) {
            return Ok(self.push(Entry { place, ..entry }));
        }
        let twin = twin.or_else(|| self.resting.iter().position(|it| it.meaning == entry.meaning));
        match twin.and_then(|at| self.resting.remove(at)) {
            Some(twin) if twin.ended.is_some() => entry.rank = twin.rank,
            Some(twin) => {
                (entry.place, entry.is_unstated) = (twin.place, twin.is_unstated);
                self.respelt.extend((twin.text != entry.text).then_some((twin.text, twin.place)));
            }
            None => {}
        }
        Ok(self.push(entry))
    }

    /// Ends a query. One that the run began with keeps its place, since the next run will begin with it too. A result
    /// of it that was taken earlier can still be [passed](Self::seek).
    pub fn remove(&mut self, query: usize) {
        if let Some(entry) = self.queries.remove(&query).filter(|_| query < self.first_count) {
            // The next run takes the first twin, and any that this run did not follow is older.
            let at = self.resting.partition_point(|it| it.ended.is_some_and(|number| number < query));
            self.resting.insert(at, Entry { ended: Some(query), ..entry });
        }
    }

    /// For each query in the order of the JSON, its number if this run has followed it.
    pub fn numbers(&self) -> impl Iterator<Item = Option<usize>> {
        self.numbered().map(|(number, _)| number)
    }

    /// Fails if the first release has stored the place of a `SELECT *`, whose first window may be all new or mostly repeated.
    ///
    /// After [`Self::read`], call it before the cursor is stored again, which settles that doubt for good.
    pub fn check_stated(&self) -> Result<(), CursorError> {
        let is_doubtful =
            |it: &&Entry| it.is_unstated && it.meaning.plan.lists_trades && !it.place.has_passed_result();
        let unstated = |entry: &Entry| {
            let last = entry.result_before(entry.place.next_epoch?)?;
            Some(CursorError::Unstated { query: entry.text.clone(), last })
        };
        self.entries().filter(is_doubtful).find_map(unstated).map_or(Ok(()), Err)
    }

    /// Fails as [`Self::check_stated`] does, and if some query's [`Overlap::expired`] would not be known.
    pub fn check_sizes(&self) -> Result<(), CursorError> {
        self.check_stated()?;
        let unknown =
            self.entries().find(|entry| entry.place.has_passed_result() && entry.place.size.is_none());
        unknown.map_or(Ok(()), |entry| Err(CursorError::UnknownSize(entry.text.clone())))
    }

    /// A query's text.
    pub fn text(&self, query: usize) -> Option<&str> {
        self.queries.get(&query).map(|entry| entry.text.as_str())
    }

    /// Whether a query is over a fixed interval, and has had its result.
    pub fn is_answered(&self, query: usize) -> bool {
        let is_past =
            |entry: &Entry| entry.place.next_epoch.is_some_and(|at| entry.timetable.first_from(at).is_none());
        self.queries.get(&query).is_some_and(is_past)
    }

    /// Fails if a query cannot be recorded. One that starts as `wanted` may leave out parts of its interval, and so prove none.
    pub fn check_recordable(&self, wanted: Start) -> Result<(), CursorError> {
        self.queries.values().try_for_each(|entry| entry.text.parse::<Query>()?.check_recordable())?;
        let skips_parts = |Entry { timetable, .. }: &&Entry| {
            let first = timetable.start(wanted).epoch().and_then(|epoch| timetable.first_from(epoch));
            timetable.count() > Some(1) && first != timetable.first_from(Epoch(0))
        };
        self.queries
            .values()
            .find(skips_parts)
            .map_or(Ok(()), |it| Err(CursorError::Partial(it.text.clone())))
    }

    /// Whether a query's next result may lie past its place.
    pub fn skips_results(&self, query: usize) -> bool {
        self.is_on_change(query) || self.queries.get(&query).is_some_and(|entry| entry.meaning.may_skip())
    }

    /// Whether a query has `ON CHANGE`.
    pub fn is_on_change(&self, query: usize) -> bool {
        self.queries.get(&query).is_some_and(|entry| entry.meaning.plan.on_change)
    }

    /// The usual time between a query's results.
    pub fn step(&self, query: usize) -> Option<Duration> {
        Some(Duration::from_nanos(self.queries.get(&query)?.timetable.step() * self.feed.epoch_ns))
    }

    /// The queries that have a place here and are not being followed.
    pub fn resting(&self) -> impl Iterator<Item = &str> {
        self.resting.iter().map(|entry| entry.text.as_str())
    }

    /// Signing keys below this are retired. Put it in the feed file's value when resuming.
    pub fn lowest_serial(&self) -> u32 {
        self.lowest_serial
    }

    /// Notes a client's lowest serial, and says whether it was news.
    pub fn retire_keys(&mut self, lowest_serial: u32) -> bool {
        let before = self.lowest_serial;
        self.lowest_serial = before.max(lowest_serial);
        lowest_serial > before
    }

    /// A query's place.
    pub fn place(&self, query: usize) -> Place {
        self.queries.get(&query).map(|entry| entry.place).unwrap_or_default()
    }

    /// Where a query resumes, if that has been chosen.
    pub fn next_epoch(&self, query: usize) -> Option<Epoch> {
        self.place(query).next_epoch
    }

    /// [`Self::next_epoch`] of every query that is being followed.
    pub fn next_epochs(&self) -> impl Iterator<Item = Option<Epoch>> {
        self.queries.values().map(|entry| entry.place.next_epoch)
    }

    /// Where to start a query: at its place, or else as `wanted`. An epoch that is known now becomes its place.
    pub fn start(&mut self, query: usize, wanted: Start) -> Start {
        let wanted = self.queries.get(&query).map_or(wanted, |Entry { timetable, .. }| {
            // One start is often given for all of a run's queries, and has nothing to choose in this one.
            timetable.start(if timetable.count() == Some(1) { Start::Now } else { wanted })
        });
        if let Start::At(first) = wanted {
            self.anchor(query, first);
        }
        self.next_epoch(query).map_or(wanted, |next| Start::Resume(next, self.place(query).mark))
    }

    /// Notes the first epoch that was chosen for a query, and says whether it was news.
    pub fn anchor(&mut self, query: usize, first: Epoch) -> bool {
        let unplaced = self.queries.get_mut(&query).filter(|entry| entry.place.next_epoch.is_none());
        unplaced
            .map(|entry| entry.place.next_epoch = entry.timetable.first_from(first).or(Some(first)))
            .is_some()
    }

    /// Puts a query at a place.
    pub fn seek(&mut self, query: usize, place: Place) {
        let mut resting = self.resting.iter_mut();
        let ended = move || resting.find(|entry| entry.ended == Some(query));
        self.queries.get_mut(&query).or_else(ended).into_iter().for_each(|entry| entry.place = place);
    }

    /// Notes that a query has had this result.
    pub fn pass(&mut self, query: usize, answer: &Answer) {
        self.seek(query, self.place_after(query, answer));
    }

    /// Like [`Self::pass`], for a result of which only the epoch is known.
    pub fn advance(&mut self, query: usize, epoch: Epoch) {
        self.seek(query, self.place_after_epoch(query, epoch, 0));
    }

    /// A query's place after this result.
    pub fn place_after(&self, query: usize, answer: &Answer) -> Place {
        let size = match answer.content() {
            Content::Trades(change) => change.size,
            Content::Rows(_) => 0,
        };
        Place { mark: Some(answer.mark()), ..self.place_after_epoch(query, answer.epoch(), size) }
    }

    /// A query's place while the application may or may not have stored this result, or the earlier ones that it has yet
    /// to acknowledge. A run that resumes there gives them again, and first tells if they have been rewritten.
    ///
    /// After a rewrite the place must stay as it is until it is passed, so that the rewrite is told again.
    pub fn place_in_hand(&self, query: usize, answer: &Answer) -> Option<Place> {
        answer.follows_rewrite().is_none().then(|| Place { mark: Some(answer.mark()), ..self.place(query) })
    }

    /// The same for each query whose next result is due by that of `mark`, and is of the history that it is in already.
    pub fn places_in_hand_by(&self, mark: HistoryMark) -> impl Iterator<Item = (usize, Place)> {
        self.queries.iter().filter_map(move |(query, Entry { place, .. })| {
            let (next, own) = (place.next_epoch?, place.mark?);
            let is_due = own.is_before(next) && !mark.is_before(next) && own.at(next) == mark.at(next);
            is_due.then(|| (*query, Place { mark: Some(own.at(next)), ..*place }))
        })
    }

    /// A query's place for a reader that has kept its results up to `epoch`, which need not have one itself.
    ///
    /// Without their `history`, the last counts as lost if it lies within a stop of the exchange, as every lost result does.
    pub fn place_after_kept(&self, query: usize, epoch: Epoch, history: Option<History>) -> Place {
        let Some(Entry { timetable, meaning, place, .. }) = self.queries.get(&query) else {
            return Place::default();
        };
        let Some(last) = timetable.last_by(epoch) else {
            return Place { next_epoch: timetable.first_from(epoch), ..Place::default() };
        };
        let mark = history.map_or(HistoryMark::of_any_timeline(last), |history| history.mark(last));
        let is_noted =
            place.last_epoch == Some(last) && place.mark.map(|it| History::of_mark(it, last)) == history;
        let size = if meaning.plan.lists_trades { place.size.filter(|_| is_noted) } else { Some(0) };
        Place { mark: Some(mark), size, ..self.place_after_epoch(query, last, 0) }
    }

    /// A query's place after its result for `epoch`, which listed `size` trades.
    pub fn place_after_epoch(&self, query: usize, epoch: Epoch, size: u64) -> Place {
        let next = self.queries.get(&query).and_then(|entry| entry.timetable.after(epoch));
        Place {
            next_epoch: next.or(Some(Epoch(epoch.0.saturating_add(1)))),
            size: Some(size),
            last_epoch: Some(epoch),
            mark: self.place(query).mark.map(|mark| mark.at(epoch)),
        }
    }

    /// For the result at a query's place, before it is passed: what an earlier run has already had of it.
    pub fn overlap(&self, query: usize, answer: &Answer) -> Option<Overlap> {
        let (Content::Trades(change), entry) = (answer.content(), self.queries.get(&query)?) else {
            return None;
        };
        let goes_on = change.reset && answer.follows_rewrite().is_none() && answer.follows_skip().is_none();
        // An amendment may have moved an older trade onto a tape.
        let goes_on = goes_on && (entry.meaning.last.is_none() || change.amended.is_empty());
        // The results that `ON CHANGE` has held back since had the same trades as the last.
        let is_next = |next| next == answer.epoch() || entry.meaning.plan.on_change && next < answer.epoch();
        let size = entry.place.size.or(entry.place.has_passed_result().then_some(0));
        let size = size.filter(|_| goes_on && entry.place.next_epoch.is_some_and(is_next))?;
        let last_end_ns = entry.result_before(answer.epoch()).map_or(0, |last| self.feed.end_ns(last));
        let repeated = change.added.partition_point(|trade| trade.time_ns < last_end_ns);
        // The earlier run had those trades as they were before this result's amendments.
        let netted = if entry.meaning.plan.nets { answer.start_ns()..last_end_ns } else { 0..0 };
        let count = |version: fn(&Amended) -> Option<&Trade>| {
            change.amended.iter().filter_map(version).filter(|trade| netted.contains(&trade.time_ns)).count()
        };
        let stayed = (repeated + count(|it| it.was.as_ref())).saturating_sub(count(|it| it.now.as_ref()));
        Some(Overlap { repeated, expired: size.saturating_sub(stayed as u64) })
    }

    /// Notes for [`Self::lay_out`] the name and length of a recording that durably holds every result before these places.
    pub fn note_proven(&mut self, recording: Option<(String, u64)>) {
        let places = || self.entries().map(|entry| entry.place).collect();
        self.proven = recording.map(|(recording, length)| Proven { recording, length, places: places() });
    }

    /// For a cursor that has just been [read](Self::read): the length that was noted for this recording.
    pub fn proven_length(&self, recording: &str) -> Option<u64> {
        self.proven.as_ref().filter(|proven| proven.recording == recording).map(|proven| proven.length)
    }

    /// Takes each query whose last result that recording has lost, as by a power cut, back to where it was proven.
    pub fn fall_back(&mut self, recording: &Outline) {
        for (entry, proven) in self.queries.values_mut().zip(self.proven.iter().flat_map(|it| &it.places)) {
            let last = entry.place.next_epoch.and_then(|next| entry.result_before(next));
            if proven.next_epoch.is_some() && recording.last_result(&entry.text) < last {
                let later = std::mem::replace(&mut entry.place, *proven).mark;
                // Earlier releases stored no mark.
                let last = proven.size.and(proven.next_epoch).and_then(|next| entry.result_before(next));
                // The application may have the later results all the same. One of another history may follow a rewrite,
                // which must be told again.
                let is_alike = |later: &HistoryMark| match proven.mark {
                    Some(mark) => mark.generation() == later.generation(),
                    None => proven.size.is_none(),
                };
                entry.place.mark = later
                    .filter(is_alike)
                    .or(proven.mark)
                    .or(later.zip(last).map(|(mark, last)| mark.at(last)));
            }
        }
    }

    /// The JSON for a file, and where in it each query's [`Place::field`] is. No field crosses a sector's end.
    pub fn lay_out(&self) -> (String, BTreeMap<usize, u64>) {
        let mut text = format!("{{\n  \"version\": {VERSION},\n  \"feed\": {},\n", json(&self.feed.id));
        text += &format!("  \"lowest_serial\": {},\n  \"queries\": [", self.lowest_serial);
        let mut offsets = Vec::new();
        for entry in self.entries() {
            text += if offsets.is_empty() { "\n" } else { ",\n" };
            text += &format!("    {{ \"query\": {}, ", json(&entry.text));
            let field = entry.place.field();
            while text.len() % SECTOR_BYTES + field.len() > SECTOR_BYTES {
                text.push(' ');
            }
            offsets.push(text.len() as u64);
            text += &(field + "}");
        }
        text += "\n  ],\n";
        text.extend(self.proven.iter().map(|proven| format!("  \"proven\": {},\n", json(proven))));
        text += &format!("  \"output\": {}\n}}\n", json(&self.output));
        (text, self.numbers().zip(offsets).filter_map(|(number, offset)| Some((number?, offset))).collect())
    }

    fn push(&mut self, entry: Entry) -> usize {
        self.queries.insert(self.next_number, Entry { rank: entry.rank.min(self.next_number), ..entry });
        self.next_number += 1;
        self.next_number - 1
    }

    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.numbered().map(|(_, entry)| entry)
    }

    /// In the order of the JSON, each with its number if this run has followed it.
    fn numbered(&self) -> impl Iterator<Item = (Option<usize>, &Entry)> {
        let followed = self.queries.iter().map(|(number, entry)| (Some(*number), entry));
        let mut all = Vec::from_iter(followed.chain(self.resting.iter().map(|entry| (entry.ended, entry))));
        all.sort_by_key(|(_, entry)| entry.rank);
        all.into_iter()
    }
}

impl Place {
    /// Whether it is known to lie after a result.
    pub fn has_passed_result(&self) -> bool {
        self.size.is_some() || self.last_epoch.is_some_and(|last| Some(last) < self.next_epoch)
    }

    /// Its part of a cursor's JSON, always of the same length, so that a file can be changed in place.
    pub fn field(&self) -> String {
        let (next, size, last) = (json(&self.next_epoch), json(&self.size), json(&self.last_epoch));
        let mark = json(&self.mark);
        format!(
            "\"next_epoch\": {next:NUMBER_WIDTH$}, \"size\": {size:NUMBER_WIDTH$}, \"last_epoch\": {last:NUMBER_WIDTH$}, \
             \"mark\": {mark:MARK_WIDTH$}"
        )
    }
}

impl Serialize for Cursor {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = |Entry { text, place, .. }: &Entry| StoredQuery {
            query: text.clone(),
            next_epoch: place.next_epoch,
            size: Some(place.size),
            mark: place.mark,
            last_epoch: place.last_epoch,
        };
        let (queries, output) = (self.entries().map(stored).collect(), self.output.clone());
        let (feed, lowest_serial) = (self.feed.id, self.lowest_serial);
        Stored { version: VERSION, feed, lowest_serial, queries, output, printing: None, proven: None }
            .serialize(serializer)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&json(self))
    }
}

/// Tells a field that is null from one that is missing.
fn stated<'de, D: serde::Deserializer<'de>>(field: D) -> Result<Option<Option<u64>>, D::Error> {
    Option::deserialize(field).map(Some)
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a cursor holds only what JSON can")
}
