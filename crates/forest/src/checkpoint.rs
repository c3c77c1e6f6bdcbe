//! The state at a page's end: all that a node needs to follow the feed from there.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::node::{LaneLabel, PAGE_EPOCHS, Totals};
use tickproof_core::{Digest, Epoch, Keyring, Rejection};

use crate::SignedEpoch;
use crate::span::Peaks;
use crate::state::State;

/// A page's last epoch, and every lane's label and peaks. Its head proves all of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    latest: Arc<SignedEpoch>,
    trees: Vec<u8>,
}

impl Checkpoint {
    pub(crate) fn new(state: &State, latest: Arc<SignedEpoch>) -> Self {
        let mut trees = state.tables.peaks.to_bytes();
        for id in 0..state.lanes() as u32 {
            let spans = state.peaks(id).spans();
            trees.put_blob(state.lane(id).1);
            trees.put_varint(spans.len() as u64);
            for span in spans {
                trees.put_blob(span.label);
                span.child.encode(&mut trees);
            }
        }
        Self { latest, trees }
    }

    /// The last epoch that it covers.
    pub fn epoch(&self) -> Epoch {
        self.latest.epoch()
    }

    /// The state that it holds, if that is what its head signs.
    pub(crate) fn open(&self, keyring: &mut Keyring) -> Result<(State, Arc<SignedEpoch>), Rejection> {
        let head = *self.latest.check(keyring)?.head();
        let (reader, end) = (&mut Reader::new(&self.trees), head.epoch.0 + 1);
        let table_peaks: Vec<Digest> = Vec::decode(reader)?;
        let lanes: Vec<_> = (0..head.lanes).map(|_| read_lane(reader)).collect::<Result<_, _>>()?;
        reader.finish()?;

        let mut state = State::with_lanes(lanes);
        (state.end, state.page) = (end, self.latest.details.page);
        state.tables.peaks = table_peaks;
        state.tables.newest = state.table();
        // Encoding the state again rules out other bytes that happen to lead to the same roots.
        let genuine = end.is_multiple_of(PAGE_EPOCHS)
            && state.directory.root() == head.directory
            && state.tables.peaks.len() == (end / PAGE_EPOCHS).count_ones() as usize
            && state.tables.root() == self.latest.details.tables
            && Self::new(&state, self.latest.clone()).trees == self.trees;
        if genuine { Ok((state, self.latest.clone())) } else { Err(Rejection::WrongRoot) }
    }
}

fn read_lane<'a>(reader: &mut Reader<'a>) -> Result<(&'a str, Totals, Peaks), Malformed> {
    let LaneLabel { name, totals, .. } = LaneLabel::read(reader.blob()?)?;
    let mut peaks = Peaks::default();
    for _ in 0..reader.length()?.min(64) {
        peaks = peaks.with(reader.blob()?, Digest::decode(reader)?)?;
    }
    Ok((name, totals, peaks))
}

impl Encoded for Checkpoint {
    fn encode(&self, out: &mut Vec<u8>) {
        self.latest.encode(out);
        out.put_blob(&self.trees);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { latest: Arc::new(SignedEpoch::read_stored(reader)?), trees: reader.blob()?.to_vec() })
    }
}
