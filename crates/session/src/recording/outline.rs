//! What a recording's frames claim, with no check of their proofs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::evidence::{MAX_FRAME_BYTES, split_frame};
use tickproof_core::recording::{DELIVERED, MAGIC, QUERY};
use tickproof_core::{Epoch, Feed, Query, Timetable};

use super::{HEADER_BYTES, whole_frames};
use crate::meaning::Meaning;

/// How far a subscriber's own recording has come, for the run that carries it on.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    length: u64,
    /// The queries of the present part.
    texts: BTreeMap<u32, Arc<str>>,
    /// Where each query started in the last part that names it.
    starts: HashMap<Arc<str>, Epoch>,
    last_results: HashMap<Arc<str>, Epoch>,
}

impl Outline {
    /// Reads the whole headers and frames that `bytes` start with, and returns their length.
    pub fn read(&mut self, bytes: &[u8]) -> Result<usize, Malformed> {
        let mut used = 0;
        while let Some(length) = self.read_next(&bytes[used..])? {
            used += length;
            self.length += length as u64;
        }
        Ok(used)
    }

    /// How much has been read, which after an error is where the bad frame starts.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The epoch of the latest result of the query with this text.
    pub fn last_result(&self, query: &str) -> Option<Epoch> {
        self.last_results.get(query).copied()
    }

    /// Like [`Self::last_result`], for the query in any spelling.
    pub fn last_result_by_meaning(&self, feed: &Feed, query: &str) -> Option<Epoch> {
        latest_by_meaning(&self.last_results, feed, query)
    }

    /// The epoch at which the query, in any spelling, last started.
    pub fn start(&self, feed: &Feed, query: &str) -> Option<Epoch> {
        latest_by_meaning(&self.starts, feed, query)
    }

    /// Whether any query has started.
    pub fn has_query(&self) -> bool {
        !self.starts.is_empty()
    }

    /// Whether `bytes` hold a frame that delivers a result of the present part, and end with a whole frame from there on.
    pub fn ends_whole(&self, bytes: &[u8]) -> bool {
        let delivers = |payload| {
            let mut reader = Reader::new(payload);
            reader.varint32().is_ok_and(|id| self.texts.contains_key(&id))
                && Epoch::from_bytes(reader.rest()).is_ok()
        };
        let is_delivery = |rest| matches!(split_frame(rest, MAX_FRAME_BYTES), Ok(Some(([DELIVERED, payload @ ..], _))) if delivers(payload));
        (0..bytes.len())
            .rev()
            .map(|start| &bytes[start..])
            .any(|rest| is_delivery(rest) && whole_frames(rest) == Ok(rest.len()))
    }

    fn read_next(&mut self, bytes: &[u8]) -> Result<Option<usize>, Malformed> {
        if bytes.starts_with(&MAGIC) {
            self.texts.clear();
            return Ok(bytes.get(..HEADER_BYTES).map(<[u8]>::len));
        }
        let Some((frame, length)) = split_frame(bytes, MAX_FRAME_BYTES)? else { return Ok(None) };
        let (&kind, payload) = frame.split_first().ok_or(Malformed("an empty frame"))?;
        if matches!(kind, QUERY | DELIVERED) {
            let mut reader = Reader::new(payload);
            let (id, epoch) = (reader.varint32()?, Epoch::decode(&mut reader)?);
            if kind == QUERY {
                let text: Arc<str> = reader.text()?.into();
                self.starts.insert(text.clone(), epoch);
                self.texts.insert(id, text);
            } else if let Some(text) = self.texts.get(&id) {
                let last = self.last_results.entry(text.clone()).or_insert(epoch);
                *last = epoch.max(*last);
            }
        }
        Ok(Some(length))
    }
}

fn latest_by_meaning(epochs: &HashMap<Arc<str>, Epoch>, feed: &Feed, query: &str) -> Option<Epoch> {
    let meaning = |text: &str| {
        let query: Query = text.parse().ok()?;
        Meaning::new(feed, &query, &Timetable::new(feed, &query).ok()?).ok()
    };
    let wanted = meaning(query)?;
    let twins = epochs.iter().filter(|(text, _)| meaning(text).as_ref() == Some(&wanted));
    twins.map(|(_, epoch)| *epoch).max()
}
