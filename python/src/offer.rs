//! Events, as the arguments of their Python classes.

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};
use rustc_hash::FxHashMap;
use tickproof_client::{Answer, Content, Event, Overlap, Rows, TradeWindow};

use crate::content::{Table, Tape};

/// The name of a class, and the arguments for it.
pub type Fields = (&'static str, Py<PyTuple>);

/// An event that holds no Python object yet. Making one can run any finalizer, so no lock may be held then.
#[derive(Clone)]
pub enum Parts {
    Aggregate(Head, Arc<Rows>),
    /// With `reset`, `expired`, `size` and how many were added.
    Trades(Head, (bool, u64, u64, usize), Tape),
    /// Any other event, in its JSON form.
    Notice(Vec<u8>),
}

/// Whether a result is fresh, and its query, epoch, start and end, relay and history.
type Head = (bool, u32, u64, [u64; 2], Option<Arc<str>>, History);
/// Its timeline, whether it follows a rewrite, and the epoch of that.
type History = (u32, bool, Option<u64>);

impl Parts {
    pub fn notice(event: &Event) -> Self {
        let mut json = Vec::new();
        tickproof_json::write_event(&mut json, event);
        Self::Notice(json)
    }

    pub fn into_fields(self, py: Python<'_>) -> PyResult<Fields> {
        let (class, fields) = match self {
            Self::Aggregate((fresh, query, epoch, [start_ns, end_ns], relay, history), rows) => (
                "Aggregate",
                (fresh, query, epoch, start_ns, end_ns, relay.as_deref(), history, Table(rows))
                    .into_pyobject(py)?,
            ),
            Self::Trades(
                (fresh, query, epoch, [start_ns, end_ns], relay, history),
                (reset, expired, size, added),
                tape,
            ) => {
                let relay = relay.as_deref();
                let fields = (
                    fresh, query, epoch, start_ns, end_ns, relay, history, reset, expired, size, added, tape,
                );
                ("Trades", fields.into_pyobject(py)?)
            }
            Self::Notice(json) => ("notice", PyTuple::new(py, [PyBytes::new(py, &json)])?),
        };
        Ok((class, fields.unbind()))
    }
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
        let history = (answer.mark().timeline().0, from.is_some(), from.flatten());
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
        let (size, window) = (change.size, self.0.entry(query).or_default());
        window.apply(change);
        Parts::Trades(head, (reset, expired, size, added), Tape { window: window.clone(), names_kinds })
    }

    pub fn remove(&mut self, query: u32) {
        self.0.remove(&query);
    }
}
