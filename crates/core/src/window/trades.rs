//! The window of a `SELECT *`. The application keeps the trades, so this only counts them by epoch.

use std::collections::{BTreeMap, VecDeque};

use super::netted::Netted;
use super::{Subscription, Window};
use crate::advance::Advance;
use crate::proof::leaf::read_leaf;
use crate::query::Filter;
use crate::verify::{Finding, Found, Notice};
use crate::{Amended, Amendment, Change, Epoch, Fetch, Rejection, Seq, Symbol, Trade};

#[derive(Clone, Debug, Default)]
pub(super) struct TradeWindow {
    /// Verified trades that no result has carried yet, in sequence order.
    pending: Vec<Trade>,
    /// For each epoch with trades in the last result: where it ends in time, and how many it has.
    counts: VecDeque<(u64, u64)>,
    size: u64,
    /// The amendments that no result has told of yet, each with the edge of its notice.
    untold: Vec<(u64, Amendment)>,
}

impl Subscription {
    /// How many verified trades it holds for results that are not whole yet.
    pub(crate) fn pending_trades(&self) -> usize {
        if let Window::Trades(window) = &self.window { window.pending.len() } else { 0 }
    }
}

impl TradeWindow {
    /// Takes what the lanes have shown.
    pub fn apply(
        &mut self,
        advance: &Advance<'_>,
        notices: &[Notice<'_>],
        findings: Vec<Finding<'_>>,
    ) -> Result<Vec<Change>, Rejection> {
        let mut entered = read_trades(advance, findings)?;
        if !notices.is_empty() {
            let pass = advance.entering();
            substitute(&mut entered, &Netted::new(&pass, notices).trades, &pass.plan.filter);
            for notice in notices {
                let tells = advance.tells(notice.edge);
                let is_told = |it: &&Amendment| tells || advance.tells_late(notice.edge, &it.epochs());
                let told = notice.amendments.iter().filter(|it| is_told(it) && it.concerns(pass.plan));
                self.untold.extend(told.map(|amendment| (notice.edge, amendment.clone())));
            }
            self.untold.sort_by_key(|(_, amendment)| amendment.was.seq);
        }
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
        let mut added = std::mem::replace(&mut self.pending, later);
        let amended = if self.untold.is_empty() { Vec::new() } else { self.tell(advance, end, &mut added) };
        for trade in &added {
            match self.counts.back_mut() {
                Some((end_ns, count)) if trade.time_ns < *end_ns => *count += 1,
                _ => {
                    self.counts.push_back((trade.time_ns - trade.time_ns % feed.epoch_ns + feed.epoch_ns, 1))
                }
            }
        }
        // A tape has not counted its window's oldest trades, whose amendments still come.
        self.size = self.size.saturating_sub(expired) + added.len() as u64;
        Change { reset: end == advance.schedule.first, expired, added, amended, size: self.size }
    }

    /// What the result that ends at edge `end` tells of. For `amended_trades` that changes the counts, and the trades that
    /// are `added` and yet to be counted. A first window is netted already, so there it changes nothing.
    fn tell(&mut self, advance: &Advance<'_>, end: u64, added: &mut Vec<Trade>) -> Vec<Amended> {
        let Advance { feed, plan, schedule, .. } = *advance;
        let told = Vec::from_iter(self.untold.extract_if(.., |(edge, _)| *edge <= end).map(|(_, told)| told));
        let (nets, mut newest) = (plan.nets && end > schedule.first, BTreeMap::new());
        for amendment in told.iter().filter(|told| nets && told.epoch.0 >= advance.start_of(end)) {
            if amendment.epoch.0 >= end - schedule.step {
                newest.insert(amendment.was.seq, amendment);
                continue;
            }
            let (Amended { was, now, .. }, end_ns) =
                (amendment.amended(&plan.filter), feed.end_ns(amendment.epoch));
            let found = self.counts.binary_search_by_key(&end_ns, |(end_ns, _)| *end_ns);
            let (Ok(at) | Err(at)) = found.inspect_err(|at| self.counts.insert(*at, (end_ns, 0)));
            for count in [&mut self.counts[at].1, &mut self.size] {
                *count = (*count + u64::from(now.is_some())).saturating_sub(was.is_some().into());
            }
        }
        substitute(added, &newest, &plan.filter);
        let in_window = |told: &Amendment| plan.nets && told.epoch.0 >= advance.start_of(end);
        told.iter().map(|told| Amended { in_window: in_window(told), ..told.amended(&plan.filter) }).collect()
    }
}

/// Leaves each trade that has a `newest` amendment among `trades` just if that makes it match, and as that makes it.
fn substitute(trades: &mut Vec<Trade>, newest: &BTreeMap<Seq, &Amendment>, filter: &Filter) {
    trades.retain(|trade| !newest.contains_key(&trade.seq));
    trades.extend(newest.values().filter_map(|amendment| amendment.amended(filter).now));
    trades.sort_by_key(|trade| trade.seq);
}

fn read_trades(advance: &Advance<'_>, findings: Vec<Finding<'_>>) -> Result<Vec<Trade>, Rejection> {
    let mut trades = Vec::new();
    let mut last_symbol: Option<Symbol> = None;
    for Finding { symbol, epochs, found } in findings {
        let label = match found {
            Found::Leaf(label) => label,
            Found::Notice(..) => continue,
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
