//! Chooses where an update by lanes ends. What is sent was always proven to an end that was fixed beforehand.

use std::ops::Range;

use tickproof_core::evidence::MAX_FRAME_BYTES;

use crate::Unproven;

/// Each piece of a first window opens every lane again. So a lane's room grows with each so many of them, and a piece
/// brings about as much as it repeats.
const LANES_PER_ROOM: usize = 256;

/// The sizes at which updates are cut or given up. The default's are within a verifier's limits.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// What each of several lanes may write, whatever the budget.
    pub lane_bytes: usize,
    /// What a whole update may take, beyond what it would with only its first epoch.
    pub update_bytes: usize,
    /// What no update may pass.
    pub frame_bytes: usize,
    /// What the notices of amendments in one walk may take. More come ahead of it, in pieces.
    pub log_bytes: usize,
    /// About what such a piece takes.
    /// Where a first window by tables passes a frame, each piece ends with the era in which it has this much.
    /// A window that an amendment has disturbed comes in pieces too, if it takes more.
    pub piece_bytes: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            lane_bytes: 32 << 10,
            update_bytes: 24 << 20,
            frame_bytes: MAX_FRAME_BYTES,
            log_bytes: MAX_FRAME_BYTES / 4 * 3,
            piece_bytes: 2 << 20,
        }
    }
}

/// One try at an update.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    /// The edge that it is to end at.
    pub to: u64,
    /// A lane that has written this much asks for an earlier end.
    pub lane_bytes: usize,
    /// With more than this it is given up.
    pub most_bytes: usize,
}

/// What came of an [`Attempt`].
pub(super) enum Tried {
    /// It is whole, and has so many bytes.
    Proven(usize),
    /// A lane ran out of room at this edge.
    Cut(u64),
    /// It passed its most bytes.
    Full,
    /// It takes a tree, which only the newest moment has.
    NeedsTrees,
}

impl Room {
    /// What each of `lanes` may write of an update that aims for `target_bytes`.
    pub(super) fn for_each_of(&self, lanes: usize, target_bytes: usize) -> usize {
        let least =
            if lanes > 1 { self.lane_bytes.saturating_mul((lanes / LANES_PER_ROOM).max(1)) } else { 0 };
        (target_bytes / lanes.isqrt()).max(least)
    }

    /// Calls `attempt` until it has proven as many of `epochs` as fit, and returns their end. With no `lane_bytes`
    /// they cannot be cut. `None` says that it needs trees.
    pub(super) fn fit(
        &self,
        epochs: Range<u64>,
        lane_bytes: Option<usize>,
        mut attempt: impl FnMut(Attempt) -> Result<Tried, Unproven>,
    ) -> Result<Option<u64>, Unproven> {
        let shortest = if lane_bytes.is_some() { epochs.start + 1 } else { epochs.end };
        let uncut = Attempt { to: shortest, lane_bytes: usize::MAX, most_bytes: self.frame_bytes };
        let (mut to, mut lane_bytes, mut least_bytes) = (epochs.end, lane_bytes.unwrap_or(usize::MAX), None);
        loop {
            // The rest of the frame is for the paths, and for the updates that come before in its bundle.
            let most_bytes = (self.update_bytes + least_bytes.unwrap_or(0)).min(self.frame_bytes / 8 * 7);
            match attempt(if to == shortest { uncut } else { Attempt { to, lane_bytes, most_bytes } })? {
                Tried::Proven(_) => return Ok(Some(to)),
                Tried::NeedsTrees => return Ok(None),
                // Which nodes are opened depends on the end, also among those that were written before the cut.
                Tried::Cut(edge) => (to, lane_bytes) = (edge, usize::MAX),
                Tried::Full if to == shortest => return Err(Unproven::TooManyBytes),
                Tried::Full if least_bytes.is_some() => to = epochs.start.midpoint(to),
                Tried::Full => match attempt(uncut)? {
                    Tried::Proven(bytes) => least_bytes = Some(bytes),
                    Tried::NeedsTrees => return Ok(None),
                    Tried::Full | Tried::Cut(_) => return Err(Unproven::TooManyBytes),
                },
            }
        }
    }
}
