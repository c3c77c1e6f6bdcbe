//! Makes the updates that `tickproof_core::Subscription` checks.

mod bundle;
mod directory;
mod held;
mod segment;
mod stream;
mod table;
mod tree;

pub use bundle::{Packed, Packing};
pub use stream::{Estimate, Stream, StreamKey};
use tickproof_core::Epoch;
use tickproof_core::evidence::{Evidence, Method, Update};
use tickproof_core::proof::pass::{Pass, Use};

use self::tree::Walk;
use crate::{Unavailable, View};

/// What an update of one lane aims to stay under, so that a failover or a live result waits for little.
const TARGET_BYTES: usize = 256 << 10;
/// The most results times lanes in one update, which bounds what its leaving edges take.
const MAX_LANE_RESULTS: u64 = 1024;

/// Scratch space and shared proofs. Keep one for each thread.
pub struct Prover {
    target_bytes: usize,
    proof: Vec<u8>,
    /// Holds what is read from disk.
    buffer: Vec<u8>,
    tables: table::Memo,
}

impl Default for Prover {
    fn default() -> Self {
        Self {
            target_bytes: TARGET_BYTES,
            proof: Vec::new(),
            buffer: Vec::new(),
            tables: table::Memo::default(),
        }
    }
}

impl Prover {
    /// Appends the stream's next update as a frame, proven against the view's head, and advances the stream.
    /// Returns false if nothing is due. On an error, `out` and `stream` are as they were.
    pub fn advance(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        out: &mut Vec<u8>,
    ) -> Result<bool, Unavailable> {
        if stream.due() >= view.end() {
            return Ok(false);
        }
        let last_result = stream.schedule.last_end(view.state.end).expect("a result is due");
        self.advance_to(view, stream, id, Epoch(last_result), out)
    }

    /// Like [`Self::advance`], but ends the update before the epoch `limit`, even between two results.
    /// The protocol lets a relay cut anywhere, except that a table runs to its next result.
    pub fn advance_to(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        limit: Epoch,
        out: &mut Vec<u8>,
    ) -> Result<bool, Unavailable> {
        let (from, end, uses_table) = (stream.known, view.state.end, stream.plan.uses_table());
        let limit = if uses_table { stream.schedule.next_end(from) } else { limit.0.min(end) };
        if limit <= from || limit.max(stream.schedule.first) > end {
            return Ok(false);
        }
        self.proof.clear();
        let (method, to) = if uses_table {
            self.tables.prove(view, &stream.schedule, limit, &mut self.proof)?;
            (Method::Table, limit)
        } else {
            self.prove_lanes(view, stream, limit)?
        };
        Evidence::Update(Update { id, method, from: Epoch(from), to: Epoch(to), proof: &self.proof })
            .encode(out);
        stream.known = to;
        stream.has_totals = stream.plan.uses_totals() && to == end;
        Ok(true)
    }

    fn prove_lanes(
        &mut self,
        view: &View,
        stream: &mut Stream,
        limit: u64,
    ) -> Result<(Method, u64), Unavailable> {
        let Stream { plan, schedule, known: from, has_totals, lanes, held } = stream;
        let (schedule, from, end) = (*schedule, *from, view.state.end);
        lanes.resolve(&view.state, plan);
        let count = lanes.count(&view.state, plan.scope(from < schedule.first)).max(1);
        let results = (MAX_LANE_RESULTS / count as u64).clamp(1, plan.max_results(view.state.lanes() as u32));
        let to =
            limit.min(schedule.last_end(from).map_or(schedule.first, |last| last + results * schedule.step));

        let pass = Pass::entering(plan, schedule, from, to);
        let by_totals = *has_totals && to == end && pass.span_use(&(from..to)) == Use::Take;
        let mut walk = Walk::new(view, pass, &mut self.proof, &mut self.buffer);
        walk.lane_bytes = self.target_bytes / count.isqrt();
        lanes.open(&mut walk, !by_totals)?;
        if walk.pass.to() < to && count > 1 {
            // A lane that ran out of room ended the update early, after others had been proven to the old end.
            walk.out.clear();
            walk.lane_bytes = usize::MAX;
            lanes.open(&mut walk, true)?;
        }
        let to = walk.pass.to();
        if let Some(pass) = Pass::leaving(plan, schedule, from, to) {
            let mut walk = Walk::new(view, pass, &mut self.proof, &mut self.buffer);
            held.split(&mut walk, lanes, schedule.first, schedule.horizon(from)..schedule.horizon(to))?;
        }
        Ok((if by_totals { Method::Totals } else { Method::Trees }, to))
    }
}
