//! The raw trades, in runs of one symbol, kind, epoch and side.

use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tickproof_core::{Seq, Side, Submission, TradeKind};

use super::TradeMark;
use super::amendments::Amendment;
use super::question::{Comparison, Question};
use super::tally::{Record, Tally};

/// Runs shorter than this are tallied when needed, as a kept tally would add much to their size.
const TALLIED_FROM: usize = 16;

/// Trades of one symbol, kind, epoch and side, sorted by quantity.
#[derive(Clone)]
pub(super) struct Run {
    pub kind: TradeKind,
    side: Side,
    records: Arc<[Record]>,
    tally: Option<Box<Tally>>,
}

/// Each symbol's runs with their epochs, in order once [`Store::sort`] has run.
#[derive(Default)]
pub(super) struct Store {
    runs: HashMap<String, Vec<(u64, Run)>>,
    pub unsorted: bool,
    /// In the order in which they took effect.
    pub amendments: Vec<Amendment>,
}

/// Sorts trades into runs, each with its symbol and epoch.
pub(super) fn runs_of<'a>(
    trades: impl IntoIterator<Item = (Seq, u64, TradeKind, Submission<'a>)>,
    epoch_at: impl Fn(u64) -> u64,
) -> Vec<(&'a str, u64, Run)> {
    let mut lists: HashMap<_, Vec<Record>> = HashMap::default();
    for (seq, time_ns, kind, trade) in trades {
        let record = Record {
            mark: TradeMark::new(seq, time_ns, kind, &trade),
            price: trade.price.0,
            qty: trade.qty.0,
        };
        lists.entry((trade.symbol, epoch_at(time_ns), kind, trade.side)).or_default().push(record);
    }
    let run = |((symbol, epoch, kind, side), records)| (symbol, epoch, Run::new(kind, side, records));
    lists.into_iter().map(run).collect()
}

impl Store {
    pub fn add(&mut self, runs: Vec<(&str, u64, Run)>) {
        self.unsorted = true;
        for (symbol, epoch, run) in runs {
            match self.runs.get_mut(symbol) {
                Some(runs) => runs.push((epoch, run)),
                None => drop(self.runs.insert(symbol.into(), vec![(epoch, run)])),
            }
        }
    }

    pub fn sort(&mut self) {
        self.runs.values_mut().for_each(|runs| runs.sort_unstable_by_key(|(epoch, _)| *epoch));
        self.unsorted = false;
    }

    /// The trades of some `symbols` in `epochs`, as they are after these amendments.
    pub fn amended(&self, symbols: &[&str], epochs: &Range<u64>, amendments: &[&Amendment]) -> Self {
        let newest = HashMap::from_iter(amendments.iter().map(|it| (it.was.seq.0, it.now.as_ref())));
        let version = |record: &Record| match newest.get(&record.mark.seq) {
            Some(now) => {
                now.map(|now| Record { mark: TradeMark::of(now), price: now.price.0, qty: now.qty.0 })
            }
            None => Some(*record),
        };
        let touched = HashSet::from_iter(amendments.iter().map(|it| (&*it.was.symbol, it.epoch)));
        let run = |symbol: &str, (epoch, run): (u64, &Run)| match touched.contains(&(symbol, epoch)) {
            true => (epoch, Run::new(run.kind, run.side, run.records.iter().filter_map(version).collect())),
            false => (epoch, run.clone()),
        };
        let runs = symbols
            .iter()
            .map(|it| (it.to_string(), self.runs(it, epochs).map(|own| run(it, own)).collect()));
        Self { runs: runs.collect(), ..Self::default() }
    }

    /// The symbols that have traded and that the question allows, in order.
    pub fn symbols<'a>(&'a self, question: &'a Question) -> Vec<&'a str> {
        let mut candidates: Vec<&String> = match question.symbol_lists.first() {
            Some(list) => list.iter().filter(|symbol| self.runs.contains_key(*symbol)).collect(),
            None => self.runs.keys().collect(),
        };
        candidates.sort_unstable();
        let allowed = |symbol: &&String| {
            question.symbol_lists.iter().all(|list| list.contains(*symbol))
                && question.prefixes.iter().all(|prefix| symbol.starts_with(prefix))
        };
        candidates.into_iter().filter(allowed).map(String::as_str).collect()
    }

    /// The runs of one of [`Self::symbols`] in `epochs`, each with its epoch.
    pub fn runs(&self, symbol: &str, epochs: &Range<u64>) -> impl Iterator<Item = (u64, &Run)> {
        let runs = &self.runs[symbol];
        let [start, end] =
            [epochs.start, epochs.end].map(|edge| runs.partition_point(|(epoch, _)| *epoch < edge));
        runs[start..end].iter().map(|(epoch, run)| (*epoch, run))
    }
}

impl Run {
    fn new(kind: TradeKind, side: Side, mut records: Vec<Record>) -> Self {
        records.sort_unstable_by_key(|record| record.qty);
        let tally = (records.len() >= TALLIED_FROM).then(|| Box::new(Tally::of(&records)));
        Self { kind, side, records: records.as_slice().into(), tally }
    }

    /// The trades that pass the conditions on kind, side, price and quantity.
    pub fn matches<'a>(&'a self, question: &'a Question) -> impl Iterator<Item = &'a Record> {
        let passes =
            |record: &&Record| all_hold(&question.price, record.price) && all_hold(&question.qty, record.qty);
        self.candidates(question).iter().filter(passes)
    }

    /// The tally of [`Self::matches`].
    pub fn tally(&self, question: &Question) -> Tally {
        self.kept_tally(question).unwrap_or_else(|| Tally::of(self.matches(question)))
    }

    /// Drops the records that none of `questions` reads, if it has a tally for all other questions.
    pub fn trim<'a>(&mut self, questions: impl Iterator<Item = &'a Question>) {
        if self.tally.is_some() {
            let readers =
                questions.filter(|question| question.lists_trades() || self.kept_tally(question).is_none());
            let count = readers.map(|question| self.candidates(question).len()).max().unwrap_or(0);
            self.records = self.records[self.records.len() - count..].into();
        }
    }

    /// The tally that it keeps, if all its trades match.
    fn kept_tally(&self, question: &Question) -> Option<Tally> {
        // Each comparison holds for one unbroken range of values, so its ends speak for all between.
        let all_match = |tally: &&Tally| {
            self.is_allowed(question)
                && question.qty.is_empty()
                && all_hold(&question.price, tally.low)
                && all_hold(&question.price, tally.high)
        };
        self.tally.as_deref().filter(all_match).copied()
    }

    fn is_allowed(&self, question: &Question) -> bool {
        question.sides.iter().all(|side| *side == self.side) && question.allows_kind(self.kind.name())
    }

    /// Leaves out trades that cannot match, which only saves time.
    fn candidates(&self, question: &Question) -> &[Record] {
        let priced_out =
            |tally: &Tally| question.price.iter().any(|test| !test.may_hold(tally.low, tally.high));
        if !self.is_allowed(question) || self.tally.as_deref().is_some_and(priced_out) {
            return &[];
        }
        let too_small = |record: &Record| question.qty.iter().any(|test| !test.may_hold(0, record.qty));
        match self.records.last() {
            Some(largest) if too_small(largest) => &[],
            _ => &self.records[self.records.partition_point(too_small)..],
        }
    }
}

fn all_hold(comparisons: &[Comparison], value: impl Into<i128> + Copy) -> bool {
    comparisons.iter().all(|comparison| comparison.holds(value))
}
