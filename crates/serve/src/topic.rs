//! A query, as readers share it.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use tickproof_client::{Ages, Cursor, Epoch, Feed, Query, QueryError};
use tickproof_core::{SKIP_AFTER, Timetable};

use crate::place::Place;

/// Equal for texts that parse alike. So the order of columns counts, and spaces, letter case and units do not.
pub(crate) struct Topic {
    pub query: Query,
    pub timetable: Timetable,
    /// The query with no trace of its spelling.
    bare: Query,
    /// Has only this query, and no place for it.
    cursor: Cursor,
    epoch_ns: u64,
}

impl Topic {
    pub fn new(feed: &Feed, query: Query) -> Result<Self, QueryError> {
        let mut bare = query.clone();
        (bare.text, bare.base, bare.window.place) = Default::default();
        bare.every.iter_mut().for_each(|every| every.place = 0..0);
        bare.anchor.iter_mut().for_each(|anchor| anchor.place = 0..0);
        Ok(Self {
            cursor: Cursor::new(feed, &[&query.text])?,
            timetable: Timetable::new(feed, &query)?,
            epoch_ns: feed.epoch_ns,
            bare,
            query,
        })
    }

    /// Whether it is over a fixed interval.
    pub fn is_fixed(&self) -> bool {
        self.query.interval.is_some()
    }

    /// Where a new reader starts, unless the query has no result `from` that epoch on.
    pub fn first_place(&self, from: Option<Epoch>) -> Option<Place> {
        match from.or(self.is_fixed().then_some(Epoch(0))) {
            Some(epoch) => self.timetable.first_from(epoch).map(Place::At),
            None => Some(Place::Newest),
        }
    }

    /// The epoch of the next result, if that is known and there is one.
    pub fn due(&self, place: Place) -> Option<Epoch> {
        match place {
            Place::Newest => None,
            Place::At(epoch) => Some(epoch),
            Place::After(id) => match self.timetable.last_by(id.epoch) {
                Some(last) => self.timetable.after(last),
                None => self.timetable.first_from(id.epoch),
            },
        }
    }

    /// Whether a reader at `place` has results to catch up on.
    pub fn starts_in_past(&self, place: Place) -> bool {
        place != Place::Newest || self.query.has_bars()
    }

    /// Whether it may skip, and a reader should get a later result in place of that for `epoch`.
    pub fn has_outdated(&self, epoch: Epoch, ages: &Ages) -> bool {
        let patience = (self.timetable.step() * self.epoch_ns).max(SKIP_AFTER.cast_unsigned());
        self.query.may_skip() && ages.of(epoch).is_none_or(|age| age > Duration::from_nanos(patience))
    }

    /// Whether two places are known to lie whole steps apart.
    pub fn is_in_step(&self, one: Place, other: Place) -> bool {
        let epochs = self.due(one).zip(self.due(other));
        epochs.is_some_and(|(one, other)| one.0.abs_diff(other.0).is_multiple_of(self.timetable.step()))
    }

    /// A cursor whose query 0 is at `place`.
    pub fn cursor_at(&self, place: Place) -> Cursor {
        let mut cursor = self.cursor.clone();
        match place {
            Place::Newest => {}
            Place::At(epoch) => _ = cursor.anchor(0, epoch),
            Place::After(id) => cursor.seek(0, cursor.place_after_kept(0, id.epoch, Some(id.history))),
        }
        cursor
    }
}

impl PartialEq for Topic {
    fn eq(&self, other: &Self) -> bool {
        self.bare == other.bare
    }
}

impl Eq for Topic {}

impl Hash for Topic {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.bare.symbols, self.bare.window.duration, &self.bare.filter, &self.bare.interval).hash(state);
    }
}
