//! What a subscriber works out from verified rows: expressions, `HAVING`, `ORDER BY` and `LIMIT`. No relay hears of it.

use std::cmp::Ordering;

use ethnum::I256;

use super::Column;
use super::term::{Cells, Term};
use crate::Value;

/// The part of a query that follows the proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Projection {
    /// The columns of a result, each with its name.
    pub(crate) shown: Vec<(Box<str>, Term)>,
    /// A row stays if it passes all the tests in any one list, or if there is no list.
    pub(crate) having: Vec<Vec<Test>>,
    pub(crate) order: Vec<SortKey>,
    pub(crate) limit: Option<u32>,
}

/// A comparison, which a null never passes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Test {
    /// The left side less the right.
    pub difference: Term,
    pub passes: &'static [Ordering],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SortKey {
    pub term: Term,
    pub descends: bool,
}

/// A value in a form that sorts. Those of one key are all text, or all numbers with the same decimals.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank<'a> {
    Number(I256),
    Text(&'a str),
}

impl Projection {
    /// The same with its columns in the order of their names, so that two spellings of one query are equal.
    pub fn sorted(&self) -> Self {
        let mut sorted = self.clone();
        sorted.shown.sort_by(|(one, _), (other, _)| one.cmp(other));
        sorted
    }

    /// Which of `count` rows a result has, in order. Rows that tie keep their order.
    pub(crate) fn choose<'a, R: Fn(Column) -> Value<'a>>(
        &self,
        count: usize,
        row: impl Fn(usize) -> R,
    ) -> Vec<usize> {
        // Each row that stays, with the place of its first rank.
        let (mut kept, mut ranks) = (Vec::with_capacity(count), Vec::with_capacity(count * self.order.len()));
        for (index, cells) in (0..count).map(row).enumerate().filter(|(_, cells)| self.keeps(cells)) {
            kept.push((index, ranks.len()));
            ranks.extend(self.order.iter().map(|key| Rank::of(key.term.value(&cells))));
        }
        let compare = |&(one, ours): &(usize, usize), &(other, theirs): &(usize, usize)| {
            let mut by_key = self.order.iter().zip(ranks[ours..].iter().zip(&ranks[theirs..])).map(
                |(key, pair)| match pair {
                    (Some(ours), Some(theirs)) if !key.descends => ours.cmp(theirs),
                    // This also puts a null last.
                    (ours, theirs) => theirs.cmp(ours),
                },
            );
            by_key.find(|order| order.is_ne()).unwrap_or(one.cmp(&other))
        };
        if let Some(limit) = self.limit.map(|limit| limit as usize).filter(|limit| *limit < kept.len()) {
            kept.select_nth_unstable_by(limit, compare);
            kept.truncate(limit);
        }
        kept.sort_unstable_by(compare);
        kept.iter().map(|(index, _)| *index).collect()
    }

    fn keeps(&self, cells: Cells<'_, '_>) -> bool {
        let passes =
            |test: &Test| test.difference.sign(cells).is_some_and(|sign| test.passes.contains(&sign));
        self.having.is_empty() || self.having.iter().any(|tests| tests.iter().all(passes))
    }
}

impl<'a> Rank<'a> {
    fn of(value: Value<'a>) -> Option<Self> {
        match value {
            Value::Null => None,
            Value::Symbol(text) => Some(Self::Text(text)),
            Value::Count(count) => Some(Self::Number(count.into())),
            Value::Decimal(decimal) => Some(Self::Number(decimal.units)),
        }
    }
}
