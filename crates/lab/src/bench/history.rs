//! Writes the feed that exists before a run, backdated, with the forest's own code.

use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use tickproof_core::{Epoch, Feed, Seq, Signer};
use tickproof_forest::{Batch, Body, Forest, PAGE_EPOCHS as PAGE};

use super::ledger::{Entry, Ledger};
use super::run::{Clock, MS};
use crate::market::Market;

/// A genesis early enough for `history` in whole pages.
pub fn genesis_ns(history: Duration, epoch_ns: u64) -> u64 {
    let history_ns = (history.as_nanos() as u64).next_multiple_of(PAGE * epoch_ns);
    (Clock::start().now_ns() - history_ns) / epoch_ns * epoch_ns
}

/// Writes pages from the genesis until it has caught up with the clock, or has twice what was there at first.
pub fn write(market: &Market, feed: &Feed, forest: &mut Forest, signer: &Signer) -> Result<Ledger> {
    let clock = Clock::start();
    let past_pages = || (clock.now_ns() - feed.genesis_ns) / (PAGE * feed.epoch_ns);
    let most_pages = 2 * past_pages();
    let index = |page: u64| -> Vec<Body> {
        (page * PAGE..(page + 1) * PAGE)
            .into_par_iter()
            .map(|epoch| body(market, feed, Epoch(epoch)))
            .collect()
    };
    let (mut pages, mut bodies) = (0, index(0));
    while pages < past_pages().min(most_pages) {
        pages += 1;
        let extend = || bodies.into_iter().try_for_each(|body| forest.backfill(body, signer).map(drop));
        let (extended, next) = rayon::join(extend, || index(pages));
        extended?;
        bodies = next;
    }
    let mut ledger = Ledger::default();
    for ms in 0..(pages * PAGE * feed.epoch_ns / MS) as i64 {
        let [index, end] = [ms, ms + 1].map(|ms| market.count_before(ms) as u64);
        ledger.push(Entry { index, count: end - index, first_seq: index + 1, time_ns: time_ns(feed, ms) });
    }
    Ok(ledger)
}

fn body(market: &Market, feed: &Feed, epoch: Epoch) -> Body {
    let [first_ms, end_ms] = [epoch, epoch.next()].map(|Epoch(epoch)| (epoch * feed.epoch_ns / MS) as i64);
    let (mut batch, mut fills) = (Batch::new(Seq(market.count_before(first_ms) as u64 + 1)), Vec::new());
    for ms in first_ms..end_ms {
        market.slice(ms, &mut fills);
        fills.drain(..).for_each(|fill| batch.push(time_ns(feed, ms), &market.submission(&fill)));
    }
    batch.index(feed, epoch)
}

fn time_ns(feed: &Feed, ms: i64) -> u64 {
    feed.genesis_ns + ms as u64 * MS
}
