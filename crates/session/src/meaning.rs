//! What makes two texts the same query.

use std::collections::BTreeSet;
use std::ops::Range;

use tickproof_core::proof::plan::Plan;
use tickproof_core::query::{Last, Projection};
use tickproof_core::{Epoch, Feed, Query, QueryError, Timetable};

use crate::zone;

/// Equal for two spellings of one query, whatever the order of its columns or the name of its zone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Meaning {
    pub plan: Plan,
    pub latest_only: bool,
    pub last: Option<Last>,
    columns: BTreeSet<&'static str>,
    projection: Option<Projection>,
    beats: Vec<(Option<Epoch>, Epoch)>,
    interval: Option<Range<u64>>,
}

impl Meaning {
    /// See [`Query::may_skip`].
    pub fn may_skip(&self) -> bool {
        self.latest_only || matches!(self.last, Some(Last::Bars(_)))
    }

    /// Fails as [`Plan::new`] does.
    pub fn new(feed: &Feed, query: &Query, timetable: &Timetable) -> Result<Self, QueryError> {
        Ok(Self {
            // The beats tell whether the clocks do move a result.
            plan: Plan::new(feed, query)?.with_steady_clocks(),
            latest_only: query.latest_only,
            last: query.last,
            columns: query.columns.iter().map(|column| column.name()).collect(),
            projection: query.projection.as_deref().map(Projection::sorted),
            beats: zone::beats(feed, query, timetable.days().as_ref().unwrap_or(timetable)),
            interval: query.interval.clone(),
        })
    }
}
