//! Works out every result again from the raw trades.
//!
//! It takes only plain data types from the product. It reads the query text, places trades in epochs, sums and
//! rounds by its own code, so a mistake has to be made twice to go unseen.

mod amendments;
mod computed;
mod expect;
mod lags;
mod needs;
mod outcome;
mod question;
mod store;
mod tally;

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use rayon::prelude::*;
use tickproof_core::{Answer, Epoch, Feed, Price, Qty, Seq, Submission, Trade, TradeKind};

use amendments::Amendment;
pub use amendments::Told;
pub use lags::Lags;
pub use outcome::{Cell, Outcome, Seen, TradeMark};
use question::Question;
use store::Store;

/// Broken promises described in a [`Verdict`], which is enough to start looking.
const MAX_EXAMPLES: usize = 10;

/// Every trade of a feed, and the results that follow from them.
pub struct Oracle {
    feed: Feed,
    store: RwLock<Store>,
    needs: Option<needs::Needs>,
    lags: Lags,
}

/// What one subscription was given.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    /// The query's text.
    pub query: &'a str,
    /// Its results in the order of delivery, from the first.
    pub results: &'a [Seen],
}

/// What a check found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// Results compared.
    pub checked: u64,
    /// Results that differ from the oracle's, or lie off their query's steps.
    pub wrong: u64,
    /// Results missing between two that were delivered.
    pub skipped: u64,
    /// Results for an epoch no later than one already delivered.
    pub repeated: u64,
    /// The first few of these, in words.
    pub examples: Vec<String>,
}

impl Verdict {
    fn plus(mut self, other: Self) -> Self {
        self.checked += other.checked;
        self.wrong += other.wrong;
        self.skipped += other.skipped;
        self.repeated += other.repeated;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
        self
    }

    fn note(&mut self, query: &str, epoch: u64, what: &str) {
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(format!("epoch {epoch} {what}: {query}"));
        }
    }
}

impl Oracle {
    /// Knows no trades yet.
    pub fn new(feed: &Feed) -> Self {
        Self { feed: *feed, store: RwLock::default(), needs: None, lags: Lags::default() }
    }

    /// The same for a feed that signs its sources' progress.
    pub fn with_lags(self, lags: Lags) -> Self {
        Self { lags, ..self }
    }

    /// Adds regular trades, each with its sequence number and time, in any order and from any thread.
    ///
    /// Each takes 32 bytes. Checks are fastest if a call brings about a whole epoch.
    pub fn record<'a>(&self, trades: impl IntoIterator<Item = (Seq, u64, Submission<'a>)>) {
        self.record_kinds(
            trades.into_iter().map(|(seq, time_ns, trade)| (seq, time_ns, TradeKind::REGULAR, trade)),
        );
    }

    fn record_kinds<'a>(&self, trades: impl IntoIterator<Item = (Seq, u64, TradeKind, Submission<'a>)>) {
        let mut runs =
            store::runs_of(trades, |time_ns| (time_ns - self.feed.genesis_ns) / self.feed.epoch_ns);
        if let Some(needs) = &self.needs {
            runs.iter_mut().for_each(|(symbol, _, run)| needs.trim(symbol, run));
        }
        self.store.write().add(runs);
    }

    /// Adds whole trades.
    pub fn record_trades(&self, trades: &[Trade]) {
        self.record_kinds(
            trades.iter().map(|trade| (trade.seq, trade.time_ns, trade.kind, trade.submission())),
        );
    }

    /// Adds an amendment of a trade that it has or will get, which took effect at the start of epoch `edge`. A bust has no
    /// new price and quantity. Those of one edge must come in their order.
    pub fn record_amendment(&self, edge: u64, was: &Trade, now: Option<(Price, Qty)>) {
        let epoch = (was.time_ns - self.feed.genesis_ns) / self.feed.epoch_ns;
        let (now, store) =
            (now.map(|(price, qty)| Trade { price, qty, ..was.clone() }), &mut self.store.write());
        let at = store.amendments.partition_point(|earlier| earlier.edge <= edge);
        store.amendments.insert(at, Amendment { edge, epoch, was: was.clone(), now });
    }

    /// The epochs between a query's results.
    pub fn step(&self, query: &str) -> Result<u64> {
        Ok(self.read(query)?.step)
    }

    /// The results for `epochs`, of a subscription that starts with the first of them.
    pub fn expected(&self, query: &str, epochs: &[Epoch]) -> Result<Vec<Outcome>> {
        let asked: Vec<_> = epochs.iter().enumerate().map(|(index, epoch)| (epoch.0, index == 0)).collect();
        Ok(amendments::outcomes((&self.feed, &self.sorted()), &self.read(query)?, &asked, |outcome| outcome))
    }

    /// Checks the content and order of every result, on all cores. A missing tail is the caller's to notice.
    pub fn check(&self, deliveries: &[Delivery<'_>]) -> Result<Verdict> {
        let mut by_query: BTreeMap<&str, Vec<&[Seen]>> = BTreeMap::new();
        for delivery in deliveries {
            by_query.entry(delivery.query).or_default().push(delivery.results);
        }
        let store = &*self.sorted();
        Vec::from_iter(by_query)
            .into_par_iter()
            .with_max_len(1)
            .map(|(query, subscriptions)| self.check_query(store, query, &subscriptions))
            .try_reduce(Verdict::default, |left, right| Ok(left.plus(right)))
    }

    /// For tests: panics, showing both sides, unless `answers` are a subscription's results from its first on.
    #[track_caller]
    pub fn assert_exact(&self, query: &str, answers: &[Answer]) {
        let epochs: Vec<Epoch> = answers.iter().map(Answer::epoch).collect();
        let expected = self.expected(query, &epochs).expect("the oracle reads the query");
        for (answer, expected) in answers.iter().zip(expected) {
            let Epoch(epoch) = answer.epoch();
            assert_eq!(Outcome::of(answer), expected, "epoch {epoch}, first {}, of {query}", epochs[0]);
            assert_eq!(answer.end_ns(), self.feed.genesis_ns + (epoch + 1) * self.feed.epoch_ns);
        }
        let question = self.read(query).expect("it was read above");
        for answer in answers.iter().filter(|_| question.since.is_some()) {
            let start = question.window_to(answer.epoch().0 + 1).start;
            assert_eq!(answer.start_ns(), self.feed.genesis_ns + start * self.feed.epoch_ns, "{query}");
        }
        for answer in answers {
            let epochs = question.window_to(answer.epoch().0 + 1);
            let lag_at =
                |edge, of_interval: Option<u64>| self.lags.at(edge).filter(|_| of_interval == Some(edge));
            let [start, end] = question.interval.map_or([None; 2], |edges| edges.map(Some));
            assert_eq!(
                (answer.sources(), answer.start_lag_ms(), answer.end_lag_ms()),
                (self.lags.over(epochs.clone()), lag_at(epochs.start, start), lag_at(epochs.end, end)),
                "epochs {epochs:?} of {query}"
            );
        }
        let results: Vec<Seen> = answers.iter().map(Seen::of).collect();
        let verdict = self.check_query(&self.sorted(), query, &[&results]).expect("it was read above");
        assert_eq!(verdict, Verdict { checked: answers.len() as u64, ..Verdict::default() });
    }

    fn sorted(&self) -> RwLockReadGuard<'_, Store> {
        if let Some(store) = Some(self.store.read()).filter(|store| !store.unsorted) {
            return store;
        }
        let mut store = self.store.write();
        store.sort();
        RwLockWriteGuard::downgrade(store)
    }

    fn read(&self, query: &str) -> Result<Question> {
        anyhow::ensure!(
            self.needs.as_ref().is_none_or(|needs| needs.has(query)),
            "the oracle was not made for {query:?}"
        );
        Question::read(query, &self.feed).with_context(|| format!("the oracle cannot read {query:?}"))
    }

    fn check_query(&self, store: &Store, query: &str, subscriptions: &[&[Seen]]) -> Result<Verdict> {
        let question = self.read(query)?;
        let key = |index: usize, seen: &Seen| (seen.epoch.0, index == 0 && question.lists_trades());
        let mut asked: Vec<(u64, bool)> = subscriptions
            .iter()
            .flat_map(|results| results.iter().enumerate().map(|(index, seen)| key(index, seen)))
            .collect();
        asked.sort_unstable();
        asked.dedup();
        let fingerprints =
            amendments::outcomes((&self.feed, store), &question, &asked, |outcome| outcome.fingerprint());

        let mut verdict = Verdict::default();
        let step = question.step;
        for results in subscriptions {
            let mut newest: Option<u64> = None;
            for (index, seen) in results.iter().enumerate() {
                let epoch = seen.epoch.0;
                let expected = asked.binary_search(&key(index, seen)).map(|at| fingerprints[at]);
                let on_step = epoch % step == results[0].epoch.0 % step && question.allows_end(epoch + 1);
                verdict.checked += 1;
                if expected != Ok(seen.fingerprint) || !on_step {
                    verdict.wrong += 1;
                    verdict.note(query, epoch, if on_step { "is wrong" } else { "is off the step" });
                }
                match newest {
                    Some(newest) if epoch <= newest => {
                        verdict.repeated += 1;
                        verdict.note(query, epoch, "is repeated");
                    }
                    Some(newest) if epoch > newest + step => {
                        verdict.skipped += (epoch - newest - 1) / step;
                        verdict.note(query, newest + step, "is skipped");
                    }
                    _ => {}
                }
                newest = newest.max(Some(epoch));
            }
        }
        Ok(verdict)
    }
}
