//! The trades of a `SELECT *` window, of which each result keeps its own view at no cost.
//!
//! Trades are appended to blocks and never changed. A view shares the blocks, so taking one copies nothing,
//! and keeping one pins only its own window.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use tickproof_core::{Change, Trade};

/// Large enough that the list of blocks is seldom copied, and small enough to waste little at the edges.
const BLOCK: usize = 1024;

/// The whole result of a `SELECT *`. A clone copies no trade, and keeps showing the window as it was.
#[derive(Clone, Default)]
pub struct TradeWindow {
    blocks: Arc<Vec<Arc<RwLock<Vec<Trade>>>>>,
    /// Counted from the start of the first block.
    span: Range<usize>,
}

impl TradeWindow {
    /// How many trades it holds.
    pub fn len(&self) -> usize {
        self.span.len()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.span.is_empty()
    }

    /// Slides it to a query's next result.
    pub fn apply(&mut self, change: Change) {
        if change.reset {
            *self = Self::default();
        }
        self.expire(change.expired as usize);
        self.extend(change.added);
    }

    fn expire(&mut self, count: usize) {
        self.span.start += count;
        let expired_blocks = self.span.start / BLOCK;
        if expired_blocks > 0 {
            Arc::make_mut(&mut self.blocks).drain(..expired_blocks);
            self.span = self.span.start - expired_blocks * BLOCK..self.span.end - expired_blocks * BLOCK;
        }
    }

    /// Appends trades.
    pub fn extend(&mut self, added: Vec<Trade>) {
        let mut added = added.into_iter();
        while added.len() > 0 {
            let (index, filled) = (self.span.end / BLOCK, self.span.end % BLOCK);
            if index == self.blocks.len() {
                Arc::make_mut(&mut self.blocks).push(Arc::default());
            }
            let block = self.blocks[index].clone();
            let mut trades = block.write();
            if trades.len() > filled {
                // A clone has gone on in this block.
                Arc::make_mut(&mut self.blocks)[index] = Arc::new(RwLock::new(trades[..filled].to_vec()));
            } else {
                trades.extend(added.by_ref().take(BLOCK - filled));
                self.span.end += trades.len() - filled;
            }
        }
    }

    /// Visits the newest `count` trades, oldest first. No lock is held meanwhile, so `visit` may wait for a thread
    /// that slides the window.
    pub fn visit<E>(&self, count: usize, mut visit: impl FnMut(&Trade) -> Result<(), E>) -> Result<(), E> {
        let mut at = self.span.end - count.min(self.len());
        while at < self.span.end {
            let run = (self.span.end - at).min(BLOCK - at % BLOCK);
            let trades = self.blocks[at / BLOCK].read()[at % BLOCK..][..run].to_vec();
            trades.iter().try_for_each(&mut visit)?;
            at += run;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Price, Qty, Seq, Side};

    use super::*;

    fn slid(mut window: TradeWindow, expired: usize, added: Range<u64>) -> TradeWindow {
        let trade = |seq| Trade {
            seq: Seq(seq),
            time_ns: 0,
            symbol: "TIN".into(),
            price: Price(1),
            qty: Qty(1),
            side: Side::Buy,
            kind: Default::default(),
            reference: Default::default(),
        };
        window.expire(expired);
        window.extend(added.map(trade).collect());
        window
    }

    fn seqs(window: &TradeWindow) -> Vec<u64> {
        let mut seqs = Vec::new();
        let Ok(()) = window.visit(usize::MAX, |trade| {
            seqs.push(trade.seq.0);
            Ok::<_, std::convert::Infallible>(())
        });
        seqs
    }

    #[test]
    fn a_visitor_holds_no_lock_that_sliding_needs() {
        let window = slid(TradeWindow::default(), 0, 0..3);
        assert_eq!(window.visit(3, |_| window.blocks[0].try_write().map(drop).ok_or("locked")), Ok(()));
    }

    #[test]
    fn clones_slide_apart_across_blocks() {
        let first = slid(TradeWindow::default(), 0, 0..1500);
        let (one, other) = (slid(first.clone(), 1100, 1500..3000), slid(first.clone(), 1499, 7000..7002));
        assert_eq!(seqs(&first), Vec::from_iter(0..1500));
        assert_eq!(seqs(&one), Vec::from_iter(1100..3000));
        assert_eq!(seqs(&other), [1499, 7000, 7001]);
    }
}
