//! Busts and corrections. The oracle nets them by changing a copy of the trades, and working the result out from that.

use std::collections::{BTreeMap, BTreeSet};

use tickproof_core::{Answer, Content, Feed, Trade};

use super::question::{Comparison, Question};
use super::store::Store;
use super::{Outcome, TradeMark, expect};

pub(super) struct Amendment {
    /// Results that end here or later reflect it.
    pub edge: u64,
    /// The epoch of its trade.
    pub epoch: u64,
    pub was: Trade,
    pub now: Option<Trade>,
}

/// What a result says of the amendments in its last step.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Told {
    /// A trade's matching versions, before and after.
    Amended([Option<TradeMark>; 2]),
    /// A symbol, and an interval in nanoseconds.
    Restated(String, u64, u64),
}

impl Told {
    pub(super) fn by(answer: &Answer) -> Vec<Self> {
        match answer.content() {
            Content::Rows(rows) => rows
                .restated()
                .iter()
                .map(|it| Self::Restated(it.symbol.to_string(), it.from_ns, it.to_ns))
                .collect(),
            Content::Trades(change) => {
                let marks = change
                    .amended
                    .iter()
                    .map(|it| [&it.was, &it.now].map(|it| it.as_ref().map(TradeMark::of)));
                marks.map(Self::Amended).collect()
            }
        }
    }
}

/// What [`expect::outcomes`] gives, with the store's amendments.
pub(super) fn outcomes<T>(
    (feed, store): (&Feed, &Store),
    question: &Question,
    asked: &[(u64, bool)],
    keep: impl Fn(Outcome) -> T,
) -> Vec<T> {
    let is_own = |Amendment { was, .. }: &&Amendment| question.allows_kind(was.kind.name());
    let symbols = if store.amendments.is_empty() { Vec::new() } else { store.symbols(question) };
    let own =
        store.amendments.iter().filter(is_own).filter(|it| symbols.binary_search(&&*it.was.symbol).is_ok());
    let own = Vec::from_iter(own.filter(|_| question.can_match()));
    if own.is_empty() {
        return expect::outcomes(store, question, asked, keep);
    }
    let count_at = |edge: u64| own.partition_point(|it| it.edge <= question.as_of.unwrap_or(edge));
    let last_step =
        |&(epoch, _): &(u64, bool)| count_at((epoch + 1).saturating_sub(question.step))..count_at(epoch + 1);
    let mut all = Vec::new();
    for run in asked.chunk_by(|one, other| last_step(one) == last_step(other)) {
        let starts =
            run.iter().map(|(epoch, _)| question.window_to((epoch + 1).saturating_sub(question.step)).start);
        let start = starts.min().filter(|_| !question.looks_back());
        let epochs = start.unwrap_or(0)..run.iter().map(|(epoch, _)| epoch + 1).max().unwrap_or(0);
        let after = |count: usize| match question.nets {
            true => {
                expect::outcomes(&store.amended(&symbols, &epochs, &own[..count]), question, run, |it| it)
            }
            false => expect::outcomes(store, question, run, |it| it),
        };
        let step = last_step(&run[0]);
        let (mut outcomes, told) = (after(step.end), told(feed, question, &own[step.clone()]));
        if question.lists_trades() && !step.is_empty() {
            // The trades that leave are those that the result before had.
            for pair in outcomes.iter_mut().zip(after(step.start)) {
                if let (Outcome::Trades { expired, .. }, Outcome::Trades { expired: held, .. }) = pair {
                    *expired = held;
                }
            }
        }
        all.extend(outcomes.into_iter().map(|outcome| keep(outcome.telling(told.clone()))));
    }
    all
}

fn told(feed: &Feed, question: &Question, amendments: &[&Amendment]) -> Vec<Told> {
    if question.lists_trades() {
        let mut by_seq = amendments.to_vec();
        by_seq.sort_by_key(|amendment| amendment.was.seq);
        let mark = |trade: Option<&Trade>| trade.filter(|trade| question.matches(trade)).map(TradeMark::of);
        let marks = by_seq.into_iter().map(|it| [Some(&it.was), it.now.as_ref()].map(mark));
        return marks.filter(|marks| *marks != [None; 2]).map(Told::Amended).collect();
    }
    let mut epochs = BTreeMap::<_, BTreeSet<u64>>::new();
    for Amendment { edge, epoch, was, .. } in amendments {
        epochs.entry((&*was.symbol, was.kind, edge)).or_default().insert(*epoch);
    }
    let time_ns = |edge: u64| feed.genesis_ns + edge * feed.epoch_ns;
    let spans =
        epochs.iter().filter_map(|((symbol, ..), all)| Some((*symbol, *all.first()?, all.last()? + 1)));
    let told =
        |(symbol, start, end): (&str, _, _)| Told::Restated(symbol.into(), time_ns(start), time_ns(end));
    BTreeSet::from_iter(spans).into_iter().map(told).collect()
}

impl Question {
    fn matches(&self, trade: &Trade) -> bool {
        self.sides.iter().all(|side| *side == trade.side)
            && self.price.iter().all(|test| test.holds(trade.price.0))
            && self.qty.iter().all(|test| test.holds(trade.qty.0))
    }

    /// Whether some price, quantity and side pass its conditions.
    fn can_match(&self) -> bool {
        self.sides.iter().all(|side| *side == self.sides[0])
            && can_hold(&self.price, i64::MIN.into(), i64::MAX.into())
            && can_hold(&self.qty, 0, u64::MAX.into())
    }
}

/// The values that pass are one range, whose lowest is `low`, a bound, or the next above a bound.
fn can_hold(tests: &[Comparison], low: i128, high: i128) -> bool {
    let mut values = tests.iter().flat_map(|test| [test.bound, test.bound + 1]).chain([low]);
    values.any(|value| (low..=high).contains(&value) && tests.iter().all(|test| test.holds(value)))
}
