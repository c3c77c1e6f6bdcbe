//! The trades of a `SELECT *` window, of which each result keeps its own view at no cost.
//!
//! Trades are appended to blocks and never changed. A view shares the blocks, so taking one copies nothing,
//! and keeping one pins only its own window. An amendment copies the trades that follow the amended one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use tickproof_core::{Amended, Change, Seq, Trade};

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
        self.amend(&change.amended);
    }

    fn amend(&mut self, amended: &[Amended]) {
        let Some(first) = amended.iter().filter(|it| it.in_window).map(seq_of).min() else { return };
        let filled = &self.blocks[..self.span.end.div_ceil(BLOCK)];
        let block = filled.partition_point(|block| block.read()[0].seq <= first).saturating_sub(1);
        let (start, mut later) = ((block * BLOCK).max(self.span.start), Vec::new());
        let Ok(()) = self.visit(self.span.end - start, |trade| {
            later.push(trade.clone());
            Ok::<_, Infallible>(())
        });
        apply_amended(&mut later, amended);
        self.span.end = start;
        Arc::make_mut(&mut self.blocks).truncate(start.div_ceil(BLOCK));
        self.extend(later);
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

/// Gives trades in sequence order the versions that the amendments [in their window](Amended::in_window) leave.
pub fn apply_amended(trades: &mut Vec<Trade>, amended: &[Amended]) {
    let newest =
        BTreeMap::from_iter(amended.iter().filter(|it| it.in_window).map(|it| (seq_of(it), &it.now)));
    trades.retain(|trade| !newest.contains_key(&trade.seq));
    trades.extend(newest.into_values().flatten().cloned());
    trades.sort_by_key(|trade| trade.seq);
}

fn seq_of(Amended { was, now, .. }: &Amended) -> Seq {
    was.as_ref().or(now.as_ref()).map(|trade| trade.seq).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Price, Qty, Side};

    use super::*;

    fn trade(seq: u64) -> Trade {
        Trade {
            seq: Seq(seq),
            time_ns: 0,
            symbol: "TIN".into(),
            price: Price(1),
            qty: Qty(1),
            side: Side::Buy,
            kind: Default::default(),
            reference: Default::default(),
        }
    }

    fn slid(mut window: TradeWindow, expired: usize, added: impl Iterator<Item = u64>) -> TradeWindow {
        window.expire(expired);
        window.extend(added.map(trade).collect());
        window
    }

    fn seqs(window: &TradeWindow) -> Vec<u64> {
        let mut seqs = Vec::new();
        let Ok(()) = window.visit(usize::MAX, |trade| {
            seqs.push(trade.seq.0);
            Ok::<_, Infallible>(())
        });
        seqs
    }

    #[test]
    fn a_visitor_holds_no_lock_that_sliding_needs() {
        let window = slid(TradeWindow::default(), 0, 0..3);
        assert_eq!(window.visit(3, |_| window.blocks[0].try_write().map(drop).ok_or("locked")), Ok(()));
    }

    #[test]
    fn a_trade_leaves_or_enters_at_any_place_and_earlier_views_stay() {
        let evens = |range: Range<u64>| range.step_by(2);
        for (expired, end) in [(0, 0), (3, 6), (0, 4096), (1024, 4100), (700, 6000)] {
            let before = slid(slid(TradeWindow::default(), 0, evens(0..end)), expired, 0..0);
            for seq in [0, 1, 5, 1399, 1400, 2046, 2047, 2048, 2049, 4094, 4095, 4096, 5999] {
                let [was, now] = [0, 1].map(|rest| (seq % 2 == rest).then(|| trade(seq)));
                let (mut window, in_window) = (before.clone(), seq + 1 >= 2 * expired as u64);
                window.amend(&[Amended { was, now, in_window }]);
                let mut expected = Vec::from_iter(evens(2 * expired as u64..end).filter(|it| *it != seq));
                expected
                    .extend(Some(seq).filter(|_| in_window && seq % 2 == 1).into_iter().chain(7000..9000));
                expected.sort_unstable();
                assert_eq!(seqs(&slid(window, 0, 7000..9000)), expected);
                assert!(seqs(&before).into_iter().eq(evens(2 * expired as u64..end)));
            }
        }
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
