//! What a view remembers of its last few seconds, so that a subscriber who has missed some updates gets the very ones
//! that it missed. Proving them from the newest head would take its lanes' trees, and twice the bytes.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use tickproof_core::{Digest, SignedHead, Stint, Vouch};

use crate::directory::{Directory, Places};
use crate::links::{Link, Strips};
use crate::prove::Steps;
use crate::state::State;
use crate::{Cut, SignedEpoch};

/// The most epochs remembered: a catch-up of ten seconds, and the step before it.
const MAX_MOMENTS: usize = 112;
/// About the most memory for them, which is enough for all of them if 4,000 symbols trade.
const MAX_BYTES: usize = 192 << 20;

/// The directory at the end of one epoch.
pub(crate) struct Moment {
    pub signed: SignedHead,
    pub stint: Stint,
    pub cut: Option<Cut>,
    pub directory: Arc<Directory>,
    /// The root of tables.
    pub tables: Digest,
    /// The epoch's segments, and the places that lanes had during it.
    strips: Option<(Strips, Places)>,
}

impl Moment {
    /// The edge that it is at.
    #[inline]
    pub fn end(&self) -> u64 {
        self.signed.head.epoch.0 + 1
    }

    /// The link of the lane's segment in its epoch, if it has one.
    #[inline]
    pub fn link(&self, lane: u32) -> Option<&Link> {
        let (strips, places) = self.strips.as_ref()?;
        strips.find_link(places.of(lane))
    }
}

/// Consecutive moments, of which the last is the view's own.
#[derive(Clone, Default)]
pub(crate) struct Moments {
    /// Each with its size.
    moments: VecDeque<(Arc<Moment>, usize)>,
    bytes: usize,
    /// Those to the last, if they have been prepared.
    pub steps: Arc<OnceLock<Steps>>,
    /// Those to the one before, which tell what will be asked for.
    pub earlier_steps: Arc<OnceLock<Steps>>,
    /// In an old view: what its proofs rest on, and the stints of the history that continues it.
    pub vouched: Option<Arc<(Vouch, Arc<Vec<Stint>>)>>,
}

impl Moments {
    /// Adds that of `state`. Only the first may lack its `strips`.
    pub fn push(&mut self, state: &State, signed: &SignedEpoch, strips: Option<(Strips, Places)>) {
        let (directory, tables) = (state.directory.clone(), signed.details.tables);
        let moment = Moment {
            signed: signed.head,
            stint: state.stint(),
            cut: signed.cut.clone(),
            directory,
            tables,
            strips,
        };
        let bytes = self.newest().map_or(0, |before| moment.directory.bytes_beyond(&before.directory))
            + moment.strips.as_ref().map_or(0, |(strips, _)| strips.memory_bytes());
        (self.bytes, self.earlier_steps) = (self.bytes + bytes, std::mem::take(&mut self.steps));
        self.moments.push_back((Arc::new(moment), bytes));
        while self.moments.len() > MAX_MOMENTS || (self.bytes > MAX_BYTES && self.moments.len() > 2) {
            self.bytes -= self.moments.pop_front().map_or(0, |(_, bytes)| bytes);
        }
    }

    #[inline]
    pub fn newest(&self) -> Option<&Moment> {
        self.moments.back().map(|(moment, _)| &**moment)
    }

    /// The same as [`Self::at`], if it has the newest key and stint. A subscriber that has met those refuses older ones.
    #[inline]
    pub fn current_at(&self, edge: u64) -> Option<&Moment> {
        let signer = |moment: &Moment| (moment.signed.head.serial, moment.stint);
        self.at(edge).filter(|moment| Some(signer(moment)) == self.newest().map(signer))
    }

    /// The one at `edge`, if it is remembered.
    #[inline]
    pub fn at(&self, edge: u64) -> Option<&Moment> {
        let age = usize::try_from(self.newest()?.end().checked_sub(edge)?).ok()?;
        Some(&self.moments[(self.moments.len() - 1).checked_sub(age)?].0)
    }
}
