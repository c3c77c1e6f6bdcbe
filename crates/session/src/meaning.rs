//! What makes two texts the same query.

use std::ops::Range;

use tickproof_core::proof::plan::Plan;
use tickproof_core::{Column, Feed, Query, QueryError};

/// Equal for two spellings of one query.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Meaning {
    plan: Plan,
    columns: Vec<Column>,
    anchor: Option<(u16, String)>,
    interval: Option<Range<u64>>,
}

impl Meaning {
    /// Fails as [`Plan::new`] does.
    pub fn new(feed: &Feed, query: &Query) -> Result<Self, QueryError> {
        Ok(Self {
            plan: Plan::new(feed, query)?,
            columns: query.columns.clone(),
            anchor: query.anchor.as_ref().map(|anchor| (anchor.minutes, anchor.zone.to_lowercase())),
            interval: query.interval.clone(),
        })
    }
}
