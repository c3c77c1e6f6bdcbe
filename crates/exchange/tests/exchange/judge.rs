//! Records all that any node signs and any publisher is told, and judges it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tickproof_core::proof::stats::Stats;
use tickproof_core::{Amendment as Record, Price, Qty, Side, SignedHead, Submission, Timeline, Trade};
use tickproof_exchange::{Host, RealHost};
use tickproof_forest::{Attestation, SignedEpoch, View};
use tickproof_publisher::{Ack, AmendAck, Amendment, TradeBatch};

/// Rows of a stream. Each trade's ref says which row it is.
pub fn batch(stream: &str, first_row: u64, count: u64) -> TradeBatch {
    let mut batch = TradeBatch::default();
    for row in first_row..first_row + count {
        let (symbol, reference) = (["COPPER", "GOLD", "TIN"][row as usize % 3], &format!("{stream}/{row}"));
        batch.push(&Submission { symbol, price: Price(row as i64), qty: Qty(1), side: Side::Buy, reference });
    }
    batch
}

#[derive(Default)]
pub struct Judge {
    pub heads: BTreeMap<u64, SignedHead>,
    /// Each epoch as it was last shown.
    pub epochs: BTreeMap<u64, Arc<SignedEpoch>>,
    /// By sequence number, with their epochs.
    pub trades: BTreeMap<u64, (u64, Trade)>,
    /// By the epoch that holds them.
    pub amendments: BTreeMap<u64, Vec<Record>>,
    /// An epoch, and its view once that is signed.
    pub wanted: Option<(u64, Option<Arc<View>>)>,
    /// Whether the test loses signed epochs for good, so that a later timeline may sign them anew.
    pub may_branch: bool,
    /// Whether it goes beyond the fault model, so that a recovery may give up acknowledged trades.
    pub may_lose: bool,
    /// Whether a member's own log has one of the heads that such a timeline has replaced, and so passes it when it is applied.
    pub may_replay_lost: bool,
    /// The epochs that had ended at the loss and were not signed yet. That log may have their heads too.
    pub unsigned_at_loss: Range<u64>,
    /// The heads that such a timeline has replaced.
    lost: BTreeMap<u64, SignedHead>,
    /// By the signature of their head.
    attestations: BTreeMap<[u8; 64], Arc<Attestation>>,
    /// The epochs that any member has signed quotes for.
    pub quoted: BTreeSet<u64>,
    broken: Vec<String>,
}

impl Judge {
    /// Takes a view from a member whose latest key since it started is `shown`.
    pub fn signed(&mut self, view: &View, shown: &AtomicU32) {
        let Some(latest) = view.latest() else { return };
        let reached = Timeline::of(shown.fetch_max(latest.head.head.serial, Relaxed));
        let epoch = latest.head.head.epoch;
        if view.feed().end_ns(epoch) > RealHost.wall_ns() + 250_000_000 {
            self.broken.push(format!("epoch {epoch} was signed in the future"));
        }
        let timeline = |signed: &SignedHead| Timeline::of(signed.head.serial);
        // None may return to one.
        let is_replayed = self.may_replay_lost && reached <= timeline(&latest.head);
        let is_replaced = self.heads.get(&epoch.0).is_some_and(|it| timeline(&latest.head) < timeline(it));
        if is_replaced && self.unsigned_at_loss.contains(&epoch.0) {
            self.lost.entry(epoch.0).or_insert(latest.head);
        }
        if is_replayed && self.lost.get(&epoch.0) == Some(&latest.head) {
            return;
        }
        if self.may_branch && self.heads.get(&epoch.0).is_some_and(|it| timeline(it) < timeline(&latest.head))
        {
            self.lost.extend(self.heads.split_off(&epoch.0));
            self.amendments.split_off(&epoch.0);
            self.trades.retain(|_, (its, _)| *its < epoch.0);
        }
        let first = *self.heads.entry(epoch.0).or_insert(latest.head);
        if first != latest.head {
            let keys = [first, latest.head].map(|signed| signed.head.serial);
            self.broken.push(format!("epoch {epoch} was signed two ways, by the keys {keys:?}"));
        }
        if let Some(quoted) = &latest.attestation
            && self.attestations.entry(latest.head.signature).or_insert(quoted.clone()) != quoted
        {
            self.broken.push(format!("the quotes of epoch {epoch} were signed two ways"));
        }
        self.quoted.extend(latest.attestation.as_ref().map(|_| epoch.0));
        if let Some((_, kept)) = self.wanted.as_mut().filter(|(wanted, _)| *wanted == epoch.0) {
            *kept = Some(Arc::new(view.clone()));
        }
        self.epochs.insert(epoch.0, latest.clone());
        let trades = latest.body.trades(view.feed(), epoch);
        self.trades.extend(trades.into_iter().map(|trade| (trade.seq.0, (epoch.0, trade))));
        self.amendments.extend(Some((epoch.0, latest.body.amendments())).filter(|(_, all)| !all.is_empty()));
    }

    /// Checks that the rows are signed already, as the acknowledgement describes them.
    pub fn acknowledged(&self, stream: &str, ack: &Ack) {
        for (row, seq) in (ack.first_row..ack.end_row()).zip(ack.first_seq..) {
            let (epoch, trade) = self.trades.get(&seq).expect("an acknowledged trade is in a signed epoch");
            assert_eq!(
                (&*trade.reference, trade.time_ns, *epoch),
                (&*format!("{stream}/{row}"), ack.time_ns, ack.epoch)
            );
        }
    }

    /// The same for amendments.
    pub fn amendments_acknowledged(&self, rows: &[Amendment], acks: &[AmendAck]) {
        assert_eq!(rows.len(), acks.len());
        for (row, ack) in rows.iter().zip(acks) {
            let is_row = |Record { was, now, id, .. }: &Record| {
                (was.seq, (was.price, was.qty), *now, &**id) == (row.seq, row.was, row.now, &*row.id)
            };
            assert!(self.amendments[&ack.epoch].iter().any(is_row), "{row:?}");
        }
    }

    /// Each record starts from the trade as the records before left it, and has the bars that they and it leave.
    fn check_amendments(&self) {
        let mut trades = self.trades.clone();
        for Record { was, epoch, now, symbol_bar, market_bar, .. } in self.amendments.values().flatten() {
            assert_eq!(trades.remove(&was.seq.0), Some((epoch.0, was.clone())));
            trades
                .extend(now.map(|(price, qty)| (was.seq.0, (epoch.0, Trade { price, qty, ..was.clone() }))));
            let mut bars = [Stats::EMPTY; 2];
            for (_, trade) in trades.values().filter(|(its, _)| *its == epoch.0) {
                let bars = &mut bars[usize::from(trade.symbol != was.symbol)..];
                bars.iter_mut().for_each(|bar| bar.merge(&Stats::of(trade.seq, trade.price, trade.qty)));
            }
            assert_eq!(bars, [*symbol_bar, *market_bar]);
        }
    }

    /// One head an epoch, none missing, and each row at most once. As each head commits to all before
    /// it, a node that signs the latest has lost no trade.
    pub fn check(&self) {
        assert_eq!(self.broken, [""; 0]);
        assert!(self.heads.keys().copied().eq(0..self.heads.len() as u64), "an epoch was skipped");
        assert!(self.trades.keys().copied().eq(1..=self.trades.len() as u64), "sequence numbers have a gap");
        assert!(self.trades.values().is_sorted_by_key(|(_, trade)| trade.time_ns), "time went back");
        let rows: BTreeSet<_> = self.trades.values().map(|(_, trade)| &trade.reference).collect();
        assert_eq!(rows.len(), self.trades.len(), "a row became two trades");
        self.check_amendments();
    }
}
