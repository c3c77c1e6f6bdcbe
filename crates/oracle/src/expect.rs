//! One query's results, from the store.

use std::ops::Range;

use rayon::prelude::*;

use super::question::Question;
use super::store::Store;
use super::tally::{RangeSums, Tally};
use super::{Outcome, TradeMark};

/// The rows of one query that are worked out together, which take about 300 MB.
const MAX_TALLIES: usize = 1 << 20;

/// The result for each of `asked`, an epoch and whether it is its subscription's first, passed through `keep`.
pub(super) fn outcomes<T>(
    store: &Store,
    question: &Question,
    asked: &[(u64, bool)],
    keep: impl Fn(Outcome) -> T,
) -> Vec<T> {
    let window = |end: u64| question.window_to(end);
    let windows: Vec<Range<u64>> = asked.iter().map(|(epoch, _)| window(epoch + 1)).collect();
    if !question.lists_trades() {
        let rows = if question.by_symbol { store.symbols(question).len().max(1) } else { 1 };
        let batches = windows.chunks(MAX_TALLIES.div_ceil(rows));
        return batches.flat_map(|windows| aggregates(store, question, windows)).map(keep).collect();
    }
    let before =
        |&(epoch, first): &(u64, bool)| (!first).then(|| window((epoch + 1).saturating_sub(question.step)));
    let befores: Vec<Option<Range<u64>>> = asked.iter().map(before).collect();
    let trades = matching_trades(store, question, &hull(windows.iter().chain(befores.iter().flatten())));
    let position = |epoch: u64| trades.partition_point(|(at, _)| *at < epoch);
    let outcome = |(now, before): (&Range<u64>, &Option<Range<u64>>)| {
        let (start, end) = (position(now.start), position(now.end));
        let old = before.as_ref().map_or(start..start, |before| position(before.start)..position(before.end));
        keep(Outcome::Trades {
            reset: before.is_none(),
            expired: (old.end.min(start) - old.start) as u64,
            size: (end - start) as u64,
            added: trades[old.end.max(start)..end].iter().map(|(_, mark)| *mark).collect(),
        })
    };
    windows.iter().zip(&befores).map(outcome).collect()
}

/// Each with its epoch, in sequence order.
fn matching_trades(store: &Store, question: &Question, epochs: &Range<u64>) -> Vec<(u64, TradeMark)> {
    let mut trades = Vec::new();
    for symbol in store.symbols(question) {
        for (epoch, run) in store.runs(symbol, epochs) {
            trades.extend(run.matches(question).map(|record| (epoch, record.mark)));
        }
    }
    trades.sort_unstable();
    trades
}

fn aggregates(store: &Store, question: &Question, windows: &[Range<u64>]) -> Vec<Outcome> {
    let (epochs, symbols) = (hull(windows.iter()), store.symbols(question));
    // The first tally is of all that is read from before the windows.
    let index = |epoch: u64| (epoch + 1).saturating_sub(epochs.start) as usize;
    let read = if question.looks_back() { 0 } else { epochs.start }..epochs.end;
    let lists: Vec<&[&str]> = if question.by_symbol { symbols.chunks(1).collect() } else { vec![&symbols] };
    let kinds: Vec<Option<&str>> = match question.kind_lists.first() {
        _ if !question.by_kind => vec![None],
        Some(list) => list.iter().map(|kind| Some(kind.as_str())).collect(),
        None => vec![Some("regular")],
    };
    let groups = Vec::from_iter(lists.iter().flat_map(|list| kinds.iter().map(move |kind| (*list, *kind))));
    let sum = |(list, kind): &(&[&str], Option<&str>)| {
        let mut by_epoch = vec![Tally::EMPTY; index(epochs.end)];
        let mut add = |epoch, tally: &Tally| by_epoch[index(epoch)] = by_epoch[index(epoch)].plus(tally);
        for symbol in *list {
            match store.plain_tallies(symbol, question, &read) {
                Some(tallies) => tallies.iter().for_each(|(epoch, tally)| add(*epoch, tally)),
                None => store
                    .runs(symbol, &read)
                    .filter(|(_, run)| kind.is_none_or(|kind| kind == run.kind.name()))
                    .for_each(|(epoch, run)| add(epoch, &run.tally(question))),
            }
        }
        let sums = RangeSums::new(&by_epoch);
        let last = |edge: u64| question.looks_back().then(|| sums.sum(0, index(edge)).last()).flatten();
        let tally =
            |&Range { start, end }: &_| (sums.sum(index(start), index(end)), [last(end), last(start)]);
        windows.iter().map(tally).collect()
    };
    let tallies: Vec<Vec<(Tally, [Option<i64>; 2])>> = groups.par_iter().map(sum).collect();
    let outcome = |window: usize| {
        let mut rows = Vec::new();
        for ((list, kind), tallies) in groups.iter().zip(&tallies) {
            let ((tally, lasts), symbol) = (&tallies[window], list.first().copied().unwrap_or_default());
            if tally.count > 0 || lasts[0].is_some() || !(question.by_symbol || question.by_kind) {
                rows.push(move |column: &str| tally.cell(column, symbol, kind.unwrap_or_default(), *lasts));
            }
        }
        Outcome::Cells(question.computed.cells(&rows))
    };
    (0..windows.len()).into_par_iter().with_min_len(64).map(outcome).collect()
}

/// The shortest range that holds all of `ranges`.
fn hull<'a>(ranges: impl Iterator<Item = &'a Range<u64>>) -> Range<u64> {
    ranges.cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}
