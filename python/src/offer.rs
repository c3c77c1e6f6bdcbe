//! Events, as the arguments of their Python classes.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};
use rustc_hash::FxHashMap;
use tickproof_client::{Answer, Content, Event, Overlap, TradeWindow};

use crate::content::{Table, Tape};

/// The name of a class, and the arguments for it.
pub type Fields = (&'static str, Py<PyTuple>);

/// The window of each `SELECT *`.
#[derive(Default)]
pub struct Windows(FxHashMap<u32, TradeWindow>);

impl Windows {
    /// A result that follows an earlier run's is the change from that one, as if nothing had stopped.
    pub fn result(
        &mut self,
        py: Python<'_>,
        (query, fresh, relay): (u32, bool, Option<&str>),
        answer: Answer,
        overlap: Option<Overlap>,
    ) -> PyResult<Fields> {
        let (epoch, end_ns) = (answer.epoch().0, answer.end_ns());
        let change = match answer.into_content() {
            Content::Trades(change) => change,
            Content::Rows(rows) => {
                let fields = (fresh, query, epoch, end_ns, relay, Table(rows));
                return Ok(("Aggregate", fields.into_pyobject(py)?.unbind()));
            }
        };
        let (reset, expired, added) = match overlap {
            Some(Overlap { repeated, expired }) => (false, expired, change.added.len() - repeated),
            None => (change.reset, change.expired, change.added.len()),
        };
        let (size, window) = (change.size, self.0.entry(query).or_default());
        window.apply(change);
        let fields = (fresh, query, epoch, end_ns, relay, reset, expired, size, added, Tape(window.clone()));
        Ok(("Trades", fields.into_pyobject(py)?.unbind()))
    }

    pub fn remove(&mut self, query: u32) {
        self.0.remove(&query);
    }
}

/// Any other event, in its JSON form.
pub fn notice(py: Python<'_>, event: &Event) -> PyResult<Fields> {
    let mut json = Vec::new();
    tickproof_json::write_event(&mut json, event);
    Ok(("notice", PyTuple::new(py, [PyBytes::new(py, &json)])?.unbind()))
}
