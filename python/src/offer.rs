//! Events, as the arguments of their Python classes.

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};
use rustc_hash::FxHashMap;
use tickproof_client::{Amended, Answer, Content, Event, Overlap, Rows, TradeWindow};

use crate::content::{Table, Tape};

/// The name of a class, and the arguments for it.
pub type Fields = (&'static str, Py<PyTuple>);

/// An event that holds no Python object yet. Making one can run any finalizer, so no lock may be held then.
#[derive(Clone)]
pub enum Parts {
    Aggregate(Head, Arc<Rows>),
    /// With `reset`, `expired`, `size` and how many were added.
    Trades(Head, (bool, u64, u64, usize), Tape, Vec<Amended>),
    /// Any other event, in its JSON form.
    Notice(Vec<u8>),
}

/// Whether a result is fresh, and its query, epoch, start and end, relay and history.
type Head = (bool, u32, u64, [u64; 2], Option<Arc<str>>, History);
/// Its timeline, whether it follows a rewrite, the epoch of that, its word of the sources, and the epoch of a skip before it.
type History = (u32, bool, Option<u64>, Sources, Option<u64>);
/// How they did, and their lags at an interval's edges.
type Sources = (Option<&'static str>, Option<u32>, Option<u32>);

impl Parts {
    pub fn notice(event: &Event) -> Self {
        let mut json = Vec::new();
        tickproof_json::write_event(&mut json, event);
        Self::Notice(json)
    }

    pub fn into_fields(self, py: Python<'_>) -> PyResult<Fields> {
        let (class, fields) = match self {
            Self::Aggregate((fresh, query, epoch, [start_ns, end_ns], relay, history), rows) => {
                let restated =
                    Vec::from_iter(rows.restated().iter().map(|it| (&*it.symbol, it.from_ns, it.to_ns)));
                let (relay, table) = (relay.as_deref(), Table(rows.clone()));
                (
                    "Aggregate",
                    (fresh, query, epoch, start_ns, end_ns, relay, history, table, restated)
                        .into_pyobject(py)?,
                )
            }
            Self::Trades(
                (fresh, query, epoch, [start_ns, end_ns], relay, history),
                (reset, expired, size, added),
                tape,
                amended,
            ) => {
                let (relay, names_kinds) = (relay.as_deref(), tape.names_kinds);
                let fields = (
                    fresh, query, epoch, start_ns, end_ns, relay, history, reset, expired, size, added, tape,
                );
                let fields = fields.into_pyobject(py)?;
                (
                    "Trades",
                    if amended.is_empty() {
                        fields
                    } else {
                        fields.add((packed(amended, names_kinds),))?.cast_into()?
                    },
                )
            }
            Self::Notice(json) => ("notice", PyTuple::new(py, [PyBytes::new(py, &json)])?),
        };
        Ok((class, fields.unbind()))
    }
}

/// All the versions in order, and for each amendment whether it has `was`, has `now`, and is in the window.
fn packed(amended: Vec<Amended>, names_kinds: bool) -> (Tape, Vec<(bool, bool, bool)>) {
    let flags = amended.iter().map(|it| (it.was.is_some(), it.now.is_some(), it.in_window)).collect();
    let mut window = TradeWindow::default();
    window.extend(amended.into_iter().flat_map(|it| [it.was, it.now]).flatten().collect());
    (Tape { window, names_kinds }, flags)
}

/// The window of each `SELECT *`.
#[derive(Default)]
pub struct Windows(FxHashMap<u32, TradeWindow>);

impl Windows {
    /// A result that follows an earlier run's is the change from that one, as if nothing had stopped.
    pub fn result(
        &mut self,
        (query, fresh, relay): (u32, bool, Option<Arc<str>>),
        answer: Answer,
        overlap: Option<Overlap>,
    ) -> Parts {
        let from = answer.follows_rewrite().map(|rewrite| rewrite.from.map(|from| from.0));
        let sources = (answer.sources().map(|it| it.name()), answer.start_lag_ms(), answer.end_lag_ms());
        let skipped = answer.follows_skip().map(|from| from.0);
        let history = (answer.mark().timeline().0, from.is_some(), from.flatten(), sources, skipped);
        let head = (fresh, query, answer.epoch().0, [answer.start_ns(), answer.end_ns()], relay, history);
        let names_kinds = answer.names_kinds();
        let change = match answer.into_content() {
            Content::Trades(change) => change,
            Content::Rows(rows) => return Parts::Aggregate(head, rows.into()),
        };
        let (reset, expired, added) = match overlap {
            Some(Overlap { repeated, expired }) => (false, expired, change.added.len() - repeated),
            None => (change.reset, change.expired, change.added.len()),
        };
        let (size, amended, window) = (change.size, change.amended.clone(), self.0.entry(query).or_default());
        window.apply(change);
        Parts::Trades(
            head,
            (reset, expired, size, added),
            Tape { window: window.clone(), names_kinds },
            amended,
        )
    }

    pub fn remove(&mut self, query: u32) {
        self.0.remove(&query);
    }
}
