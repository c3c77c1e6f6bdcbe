//! The window of a `SELECT *`. The application keeps the trades, so this only counts them by epoch.

use std::collections::VecDeque;

use crate::advance::Advance;
use crate::proof::leaf::read_leaf;
use crate::verify::{Finding, Found};
use crate::{Change, Epoch, Fetch, Rejection, Symbol, Trade};

#[derive(Clone, Debug, Default)]
pub(super) struct TradeWindow {
    /// Verified trades that no result has carried yet, in sequence order.
    pending: Vec<Trade>,
    /// For each epoch with trades in the last result: where it ends in time, and how many it has.
    counts: VecDeque<(u64, u64)>,
    size: u64,
}

impl TradeWindow {
    /// Takes what the lanes have shown.
    pub fn apply(
        &mut self,
        advance: &Advance<'_>,
        findings: Vec<Finding<'_>>,
    ) -> Result<Vec<Change>, Rejection> {
        let mut entered = read_trades(advance, findings)?;
        if self.pending.is_empty() {
            self.pending = entered;
        } else {
            self.pending.append(&mut entered);
        }
        Ok(advance.ends().map(|end| self.slide(advance, end)).collect())
    }

    #[inline]
    pub fn fetch_ahead<F: Fetch>(&self) {
        self.counts.front().into_iter().chain(self.counts.back()).for_each(F::one);
    }

    fn slide(&mut self, advance: &Advance<'_>, end: u64) -> Change {
        let feed = advance.feed;
        let start_ns = feed.start_ns(Epoch(advance.start_of(end)));
        let mut expired = 0;
        while let Some((_, count)) = self.counts.pop_front_if(|(end_ns, _)| *end_ns <= start_ns) {
            expired += count;
        }
        let end_ns = feed.start_ns(Epoch(end));
        let later = self.pending.split_off(self.pending.partition_point(|trade| trade.time_ns < end_ns));
        let added = std::mem::replace(&mut self.pending, later);
        for trade in &added {
            match self.counts.back_mut() {
                Some((end_ns, count)) if trade.time_ns < *end_ns => *count += 1,
                _ => {
                    self.counts.push_back((trade.time_ns - trade.time_ns % feed.epoch_ns + feed.epoch_ns, 1))
                }
            }
        }
        self.size = self.size - expired + added.len() as u64;
        Change { reset: end == advance.schedule.first, expired, added, size: self.size }
    }
}

fn read_trades(advance: &Advance<'_>, findings: Vec<Finding<'_>>) -> Result<Vec<Trade>, Rejection> {
    let mut trades = Vec::new();
    let mut last_symbol: Option<Symbol> = None;
    for Finding { symbol, epochs, found } in findings {
        let label = match found {
            Found::Leaf(label) => label,
            _ => return Err(Rejection::Shape("a summary stands in for trades")),
        };
        let (kind, symbol) = advance.naming.read(symbol);
        let symbol = last_symbol.take().filter(|last| **last == *symbol).unwrap_or_else(|| symbol.into());
        let start_ns = advance.feed.start_ns(Epoch(epochs.start));
        read_leaf(label, |entry| {
            if advance.plan.filter.matches(entry.price, entry.qty, entry.side) {
                trades.push(entry.trade(kind, symbol.clone(), start_ns));
            }
        })?;
        last_symbol = Some(symbol);
    }
    trades.sort_by_key(|trade| trade.seq);
    Ok(trades)
}
