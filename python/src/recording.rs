//! Checks a recording offline.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use pyo3::create_exception;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tickproof_client::load_feed;
use tickproof_session::recording::{self, Entry, Replay};

use crate::errors::{file_error, load_error};
use crate::offer::{Fields, Windows};

const PIECE_BYTES: usize = 1 << 16;

create_exception!(tickproof, RecordingError, PyValueError, "A recording does not prove its results.");

/// Each result, after its query's text. It gives none unless all hold.
#[pyfunction]
#[pyo3(signature = (feed, path, lowest_serial, accept_incomplete, accept_other_zone_rules))]
pub fn verify(
    py: Python<'_>,
    feed: PathBuf,
    path: PathBuf,
    lowest_serial: Option<u32>,
    accept_incomplete: bool,
    accept_other_zone_rules: bool,
) -> PyResult<Vec<(String, Fields)>> {
    let feed = load_feed(feed).map_err(load_error)?;
    let unreadable = |error| file_error(path.display(), error);
    let unproven = |error: recording::RecordingError| {
        let hint = match error {
            recording::RecordingError::Incomplete(_) => {
                ". To take it all the same, pass accept_incomplete=True"
            }
            recording::RecordingError::Strays { .. } => {
                ". To take it all the same, pass accept_other_zone_rules=True"
            }
            _ => "",
        };
        RecordingError::new_err(format!("{}: {error}{hint}", path.display()))
    };
    let mut file = File::open(&path).map_err(unreadable)?;
    let mut replay = Replay::new(feed.feed, lowest_serial.unwrap_or(feed.lowest_serial))
        .accepting_incomplete(accept_incomplete)
        .accepting_other_zone_rules(accept_other_zone_rules);
    let (mut piece, mut entries, mut results) = (vec![0; PIECE_BYTES], Vec::new(), Vec::new());
    let (mut queries, mut windows) = (BTreeMap::new(), Windows::default());
    while let length @ 1.. = file.read(&mut piece).map_err(unreadable)? {
        py.detach(|| replay.read(&piece[..length], &mut entries)).map_err(unproven)?;
        for entry in entries.drain(..) {
            match entry {
                Entry::Query(number, query) => _ = queries.insert(number, query),
                Entry::Result(number, answer) => {
                    let parts = windows.result((number, false, None), answer, None);
                    results.push((queries[&number].text.clone(), parts.into_fields(py)?));
                }
            }
        }
        py.check_signals()?;
    }
    replay.finish().map(|_| results).map_err(unproven)
}
