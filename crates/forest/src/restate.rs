//! Finds signed trades by their numbers, and makes the records of their amendments.

use std::collections::HashMap;
use std::ops::Range;

use tickproof_core::codec::{Encoded, Malformed};
use tickproof_core::proof::stats::Stats;
use tickproof_core::{Amendment, Epoch, Feed, MAX_EDGE_AMENDMENTS, Price, Qty, Seq, Trade, TradeKind};

use crate::logs::Logs;
use crate::{Body, PAGE_EPOCHS, Unavailable, View};

impl View {
    /// The epoch that holds a trade, unless the feed has no such trade yet. Only that epoch's file need be readable.
    pub fn epoch_of(&self, Seq(seq): Seq) -> Result<Option<Epoch>, Unavailable> {
        if !(1..=self.latest().map_or(0, |latest| latest.details.trade_count)).contains(&seq) {
            return Ok(None);
        }
        // Files come and go during a search, so it only proposes an epoch, and signed counts or trades confirm it.
        let mut found = self.end().0 - 1;
        loop {
            found = self.first_readable_reaching(seq, found);
            match found.checked_sub(1).map(|before| self.trade_count(before)) {
                Some(Ok(count)) if count >= seq => found -= 1,
                Some(Ok(_)) | None => return Ok(Some(Epoch(found))),
                Some(Err(unavailable)) => {
                    let mut is_there = false;
                    self.epoch(Epoch(found))?.body.each_trade(|_, _, entry| is_there |= entry.seq.0 == seq);
                    return is_there.then_some(Some(Epoch(found))).ok_or(unavailable);
                }
            }
        }
    }

    /// An epoch's trades whose symbols and refs are sought, as they were reported.
    pub fn trades_where(
        &self,
        epoch: Epoch,
        is_sought: impl Fn(&str, &str) -> bool,
    ) -> Result<Vec<Trade>, Unavailable> {
        let mut trades = Vec::new();
        self.epoch(epoch)?.body.each_trade(|kind, symbol, entry| {
            if is_sought(symbol, entry.reference) {
                trades.push(entry.trade(kind, symbol.into(), self.feed().start_ns(epoch)));
            }
        });
        Ok(trades)
    }

    /// The first readable epoch that has a trade or follows it, given that `found` does.
    fn first_readable_reaching(&self, seq: u64, mut found: u64) -> u64 {
        let (mut start, mut end) = (0, found);
        while start < end {
            let middle = start.midpoint(end);
            let later_pages =
                (middle / PAGE_EPOCHS + 1..end.div_ceil(PAGE_EPOCHS)).map(|page| page * PAGE_EPOCHS);
            let mut counts =
                [middle].into_iter().chain(later_pages).map(|epoch| (epoch, self.trade_count(epoch)));
            match counts.find(|(_, count)| !matches!(count, Err(Unavailable::Missing(_)))) {
                Some((epoch, Ok(count))) if count >= seq => (end, found) = (middle, epoch),
                Some((epoch, _)) => start = epoch + 1,
                None => end = middle,
            }
        }
        found
    }

    /// The first epoch whose amendments have not expired, whether or not their files have been fetched yet.
    pub fn amendments_kept_from(&self) -> Epoch {
        let (mut start, mut end) = (0, self.end().0 / PAGE_EPOCHS);
        while start < end {
            let middle = u64::midpoint(start, end);
            match self.page(middle) {
                Err(Unavailable::Expired) => start = middle + 1,
                _ => end = middle,
            }
        }
        Epoch(start * PAGE_EPOCHS)
    }

    /// Whether an epoch after this view could hold these records. One that it could not would stop every node that builds it.
    pub fn check_amendments(&self, records: &[Amendment]) -> Result<(), Malformed> {
        let edge = (self.end().0 + 1).next_multiple_of(PAGE_EPOCHS);
        records.chunks(MAX_EDGE_AMENDMENTS).try_for_each(|page| {
            let mut encoded = Vec::new();
            page.iter().for_each(|record| record.encode(&mut encoded));
            Logs::default().extend(edge, &encoded, &self.state.names).map(drop)
        })
    }

    /// The trades up to the end of an epoch.
    fn trade_count(&self, epoch: u64) -> Result<u64, Unavailable> {
        if let Some(signed) = self.in_memory(epoch) {
            return Ok(signed.details.trade_count);
        }
        let file = self.archive.trades_file(epoch / PAGE_EPOCHS)?;
        self.archive.checked(file.id(), file.details(epoch)).map(|details| details.trade_count)
    }
}

/// Amends some chosen trades of one epoch. It reads the epoch once, and then each amendment takes logarithmic time.
pub struct Restater {
    epoch: Epoch,
    chosen: HashMap<Seq, Chosen>,
    /// A binary tree of merges, with its root at 1 and its leaves in the second half. Each lane has a leaf for all its trades
    /// that are not chosen, and then one for each that is. The lanes of a kind lie together.
    bars: Vec<Stats>,
    /// Each lane's kind and first leaf.
    lanes: Vec<(TradeKind, usize)>,
    /// Each kind's leaves.
    markets: HashMap<TradeKind, Range<usize>>,
}

struct Chosen {
    reported: Trade,
    present: Option<(Price, Qty)>,
    lane: usize,
    leaf: usize,
}

impl Restater {
    /// Starts from the trades as they were reported.
    ///
    /// # Panics
    /// As [`Body::trades`] does.
    pub fn new(feed: &Feed, epoch: Epoch, body: &Body, is_chosen: impl Fn(Seq) -> bool) -> Self {
        let (mut chosen, mut leaves, mut lanes) = (HashMap::new(), Vec::new(), Vec::new());
        let (mut present_lane, mut rest) = (None, 0);
        body.each_trade(|kind, symbol, entry| {
            if present_lane.replace((kind, symbol)) != Some((kind, symbol)) {
                rest = leaves.len();
                lanes.push((kind, rest));
                leaves.push(Stats::EMPTY);
            }
            if is_chosen(entry.seq) {
                let (reported, present) =
                    (entry.trade(kind, symbol.into(), feed.start_ns(epoch)), Some((entry.price, entry.qty)));
                chosen.insert(
                    entry.seq,
                    Chosen { reported, present, lane: lanes.len() - 1, leaf: leaves.len() },
                );
                leaves.push(entry.stats());
            } else {
                leaves[rest].merge(&entry.stats());
            }
        });
        let (mut markets, mut end) = (HashMap::new(), leaves.len());
        for (kind, start) in lanes.chunk_by(|a, b| a.0 == b.0).rev().map(|of_kind| of_kind[0]) {
            markets.insert(kind, start..std::mem::replace(&mut end, start));
        }
        let mut restater = Self { epoch, chosen, bars: leaves.repeat(2), lanes, markets };
        (1..leaves.len()).rev().for_each(|node| restater.merge_children(node));
        restater
    }

    /// A chosen trade, before any amendment.
    pub fn reported(&self, seq: Seq) -> Option<&Trade> {
        self.chosen.get(&seq).map(|chosen| &chosen.reported)
    }

    /// Gives a trade a new price and quantity, or busts it. `None` if it was not chosen, or has been busted.
    pub fn amend(&mut self, seq: Seq, now: Option<(Price, Qty)>, id: &str) -> Option<Amendment> {
        let chosen = self.chosen.get_mut(&seq)?;
        let ((price, qty), lane, leaves) = (chosen.present?, chosen.lane, self.bars.len() / 2);
        let (was, mut node) = (Trade { price, qty, ..chosen.reported.clone() }, leaves + chosen.leaf);
        chosen.present = now;
        self.bars[node] = now.map_or(Stats::EMPTY, |(price, qty)| Stats::of(seq, price, qty));
        while node > 1 {
            node /= 2;
            self.merge_children(node);
        }
        let symbol_bar = self.bar(self.lanes[lane].1..self.lanes.get(lane + 1).map_or(leaves, |next| next.1));
        let market_bar = self.bar(self.markets[&was.kind].clone());
        Some(Amendment { was, epoch: self.epoch, now, id: id.into(), symbol_bar, market_bar })
    }

    fn merge_children(&mut self, node: usize) {
        let mut bar = self.bars[2 * node];
        bar.merge(&self.bars[2 * node + 1]);
        self.bars[node] = bar;
    }

    fn bar(&self, leaves: Range<usize>) -> Stats {
        let ([mut start, mut end], mut bar) =
            ([leaves.start, leaves.end].map(|leaf| self.bars.len() / 2 + leaf), Stats::EMPTY);
        while start < end {
            for node in
                [(start % 2 == 1).then_some(start), (end % 2 == 1).then_some(end - 1)].into_iter().flatten()
            {
                bar.merge(&self.bars[node]);
            }
            (start, end) = (start.div_ceil(2), end / 2);
        }
        bar
    }
}
