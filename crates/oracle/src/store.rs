//! The raw trades, in runs of one symbol, kind, epoch and side.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use tickproof_core::{Seq, Side, Submission, TradeKind};

use super::TradeMark;
use super::amendments::Amendment;
use super::question::{Comparison, Question};
use super::tally::{Record, Tally};

/// Runs shorter than this are tallied when needed, as a kept tally would add much to their size.
const TALLIED_FROM: usize = 16;

/// A symbol's plain tallies are kept once so many questions have asked for them. All symbols' would take gigabytes.
const KEPT_FROM_READS: u32 = 16;

/// Trades of one symbol, kind, epoch and side, sorted by quantity.
#[derive(Clone)]
pub(super) struct Run {
    pub kind: TradeKind,
    side: Side,
    records: Arc<[Record]>,
    tally: Option<Box<Tally>>,
}

/// The tally of each epoch in which a symbol has regular trades. They lie together, where its runs are scattered.
#[derive(Default)]
struct Plain {
    reads: AtomicU32,
    tallies: OnceLock<Box<[(u64, Tally)]>>,
}

/// Each symbol's runs with their epochs, in order once [`Store::sort`] has run.
#[derive(Default)]
pub(super) struct Store {
    runs: HashMap<String, Vec<(u64, Run)>>,
    /// Each sorting starts these anew.
    plain: HashMap<String, Plain>,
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
        self.plain = self.runs.keys().map(|symbol| (symbol.clone(), Plain::default())).collect();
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
        let runs = within(&self.runs[symbol], epochs);
        // They were made epoch by epoch, and lie far apart. In a loop this short the cache misses overlap.
        std::hint::black_box(runs.iter().fold(0, |sum, (_, run)| sum ^ run.touch()));
        runs.iter().map(|(epoch, run)| (*epoch, run))
    }

    /// What the tallies of those runs add up to in each epoch, if the question names the symbol and has no other
    /// condition, and if many have done so.
    pub fn plain_tallies(
        &self,
        symbol: &str,
        question: &Question,
        epochs: &Range<u64>,
    ) -> Option<&[(u64, Tally)]> {
        let Question { sides, price, qty, kind_lists, by_kind, .. } = question;
        let is_plain =
            sides.is_empty() && price.is_empty() && qty.is_empty() && kind_lists.is_empty() && !by_kind;
        let Plain { reads, tallies } =
            self.plain.get(symbol).filter(|_| is_plain && !question.symbol_lists.is_empty())?;
        let sum = |runs: &[(u64, Run)]| {
            (runs[0].0, runs.iter().fold(Tally::EMPTY, |sum, (_, run)| sum.plus(&run.tally(question))))
        };
        let all = || self.runs[symbol].chunk_by(|one, other| one.0 == other.0).map(sum).collect();
        let is_kept = tallies.get().is_some() || reads.fetch_add(1, Ordering::Relaxed) >= KEPT_FROM_READS;
        is_kept.then(|| within(tallies.get_or_init(all), epochs))
    }
}

fn within<'a, T>(items: &'a [(u64, T)], epochs: &Range<u64>) -> &'a [(u64, T)] {
    let [start, end] =
        [epochs.start, epochs.end].map(|edge| items.partition_point(|(epoch, _)| *epoch < edge));
    &items[start..end]
}

impl Run {
    fn new(kind: TradeKind, side: Side, mut records: Vec<Record>) -> Self {
        records.sort_unstable_by_key(|record| record.qty);
        let tally = (records.len() >= TALLIED_FROM).then(|| Box::new(Tally::of(&records)));
        Self { kind, side, records: records.as_slice().into(), tally }
    }

    /// Reads both ends of what tallying it reads.
    fn touch(&self) -> u64 {
        match (&self.tally, &self.records[..]) {
            (Some(tally), _) => tally.count ^ tally.low as u64,
            (None, [first, .., last] | [first @ last]) => first.mark.seq ^ last.qty,
            (None, []) => 0,
        }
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
