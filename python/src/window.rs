//! The trades of a `SELECT *` window, of which each result keeps its own view at no cost.
//!
//! Trades are appended to blocks and never changed. A view shares the blocks, so taking one copies nothing,
//! and keeping one pins only its own window.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use tickproof_client::{Change, Trade};

/// Large enough that the list of blocks is seldom copied, and small enough to waste little at the edges.
const BLOCK: usize = 1024;

#[derive(Clone, Default)]
pub struct Window {
    blocks: Arc<Vec<Arc<RwLock<Vec<Trade>>>>>,
    /// Counted from the start of the first block.
    span: Range<usize>,
}

impl Window {
    pub fn len(&self) -> usize {
        self.span.len()
    }

    /// Slides the window. Only the newest view may do so.
    pub fn apply(&mut self, change: Change) {
        if change.reset {
            *self = Self::default();
        }
        self.span.start += change.expired as usize;
        let expired_blocks = self.span.start / BLOCK;
        if expired_blocks > 0 {
            Arc::make_mut(&mut self.blocks).drain(..expired_blocks);
            self.span = self.span.start - expired_blocks * BLOCK..self.span.end - expired_blocks * BLOCK;
        }
        self.extend(change.added);
    }

    pub fn extend(&mut self, added: Vec<Trade>) {
        let mut added = added.into_iter();
        while added.len() > 0 {
            if self.span.end == self.blocks.len() * BLOCK {
                Arc::make_mut(&mut self.blocks).push(Arc::default());
            }
            let count = added.len().min(BLOCK - self.span.end % BLOCK);
            self.blocks[self.span.end / BLOCK].write().extend(added.by_ref().take(count));
            self.span.end += count;
        }
    }

    /// Visits the newest `count` trades, oldest first.
    pub fn visit<E>(&self, count: usize, mut visit: impl FnMut(&Trade) -> Result<(), E>) -> Result<(), E> {
        let mut at = self.span.end - count.min(self.len());
        while at < self.span.end {
            let run = (self.span.end - at).min(BLOCK - at % BLOCK);
            self.blocks[at / BLOCK].read()[at % BLOCK..][..run].iter().try_for_each(&mut visit)?;
            at += run;
        }
        Ok(())
    }
}
