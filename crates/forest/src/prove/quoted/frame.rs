//! The frame in the making: its queries' entries, and the lanes whose quotes they need.

use tickproof_core::codec::{Encoded, Put};
use tickproof_core::evidence::put_frame;
use tickproof_core::proof::quoted::{Entry, MAX_QUOTES, QUOTED};
use tickproof_core::query::MAX_NAMED_LANES;

use super::pieces::Pieces;
use super::step::Update;
use crate::quotes::Quotes;
use crate::{Stream, View};

/// About what a lane takes with its share of the paths.
const LANE_BYTES: usize = 80;

/// A lane that some query needs.
#[derive(Clone, Copy)]
struct Wanted {
    lane: u32,
    /// How many epochs ago the subscriber's totals of it are from, or 0 if it has none to build on.
    age: u16,
    /// The number by which the frame names those.
    number: u32,
}

#[derive(Default)]
pub(super) struct Frame {
    entries: Vec<u8>,
    count: u64,
    has_movers: bool,
    /// How many names the queries have that quotes prove.
    names: u32,
    wanted: Vec<Wanted>,
    /// For each of those its slot, then whether it lacks a base, and then its index.
    order: Vec<u64>,
    slots: Vec<u32>,
    codes: Vec<u8>,
    nodes: Vec<u8>,
}

impl Frame {
    #[inline]
    pub fn clear(&mut self) {
        (self.count, self.has_movers, self.names) = (0, false, 0);
        self.entries.clear();
        self.wanted.clear();
        self.order.clear();
    }

    /// Whether it has about so many `bytes`, or may have no room for another query.
    #[inline]
    pub fn is_full(&self, bytes: usize) -> bool {
        self.entries.len() + LANE_BYTES * self.wanted.len() >= bytes
            || self.wanted.len() + 2 * MAX_NAMED_LANES > MAX_QUOTES
    }

    /// Adds a stream's next update, whose leaving edge is `tail`.
    #[inline]
    pub fn add(&mut self, view: &View, id: u32, stream: &Stream, update: &Update<'_>, tail: &[u8]) {
        let (epochs, by_movers) = (update.quotes.edge() - stream.known, update.drifts.is_some());
        Entry { id, epochs, by_movers, tail }.put(&mut self.entries);
        (self.count, self.has_movers) = (self.count + 1, self.has_movers || by_movers);
        if by_movers {
            return;
        }
        let (names, lanes) = (stream.plan.symbols.as_deref().unwrap_or_default(), stream.lanes.known());
        let has_own_lanes = lanes.len() == names.len() && lanes.iter().all(|(_, is_wanted)| *is_wanted);
        let age = update.base.map_or(0, |_| epochs as u16);
        for (index, &(lane, _)) in lanes.iter().enumerate() {
            // The directory also opens the market of each kind.
            let Some(index) = (if has_own_lanes { Some(index) } else { first_covered(view, lane, names) })
            else {
                continue;
            };
            let slot = update.quotes.slot(lane).expect("its update was chosen for that");
            self.order.push(u64::from(slot) << 32 | u64::from(age == 0) << 31 | self.wanted.len() as u64);
            self.wanted.push(Wanted { lane, age, number: self.names + index as u32 });
        }
        self.names += names.len() as u32;
    }

    /// Appends it under the statement of these `quotes`, unless it has no entry.
    #[inline]
    pub fn put(&mut self, view: &View, quotes: &Quotes, pieces: &mut Pieces, out: &mut Vec<u8>) {
        if self.count == 0 {
            return;
        }
        put_frame(out, QUOTED, |out| {
            quotes.signed(!self.wanted.is_empty(), self.has_movers).encode(out);
            out.put_varint(self.count);
            out.extend_from_slice(&self.entries);
            if !self.wanted.is_empty() {
                self.write_paths(view, quotes, pieces);
                out.put_blob(&self.codes);
                out.extend_from_slice(&self.nodes);
            }
        });
    }

    fn write_paths(&mut self, view: &View, quotes: &Quotes, pieces: &mut Pieces) {
        let Self { wanted, order, slots, codes, nodes, .. } = self;
        order.sort_unstable();
        order.dedup_by_key(|key| *key >> 32);
        slots.clear();
        slots.extend(order.iter().map(|key| (key >> 32) as u32));
        // Those of a live update have been fetched with its batch.
        for key in order.iter().filter(|_| quotes.edge() < view.end().0) {
            let Wanted { lane, age, .. } = wanted[*key as usize & (i32::MAX as usize)];
            pieces.fetch(view, quotes, lane, age);
            quotes.fetch_path((key >> 32) as u32);
        }
        codes.clear();
        nodes.clear();
        quotes.put_paths(slots, [codes, nodes], |nth, out| {
            let Wanted { lane, age, number } = wanted[order[nth] as usize & (i32::MAX as usize)];
            pieces.put(view, quotes, lane, (age > 0).then_some((age, number)), out);
        });
    }
}

/// The index of the first of some sorted `names` that a lane covers.
#[cold]
fn first_covered(view: &View, lane: u32, names: &[tickproof_core::Symbol]) -> Option<usize> {
    let index = names.partition_point(|name| **name < **view.state.names.get(lane));
    names.get(index).filter(|name| view.state.names.cover(name) == lane).map(|_| index)
}
