//! The oracle's own reading of the columns, `HAVING`, `ORDER BY` and `LIMIT`. An expression stays a list of words, and is
//! worked out by splitting it at its weakest operator.

use std::cmp::Ordering;

use anyhow::{Context, Result};
use num_bigint::BigInt;
use num_rational::BigRational;

use super::Cell;
use super::question::billionths;
use super::tally::{decimal, divide_half_even};

type Words = Vec<String>;
/// Gives a row's plain columns by name.
type Row<'a> = &'a dyn Fn(&str) -> Cell;

#[derive(Debug, Default)]
pub(super) struct Computed {
    /// Each with the name that `AS` gives it.
    columns: Vec<(Words, Option<String>)>,
    having: Words,
    order: Words,
    limit: Option<usize>,
    pub looks_back: bool,
}

impl Computed {
    /// Also returns the rest of the query's text.
    pub fn read(text: &str) -> Result<(Self, String)> {
        let (starts, words): (Vec<usize>, Words) = unquoted_words(text).into_iter().unzip();
        let find = |any: &[&str]| words.iter().position(|word| any.contains(&word.as_str()));
        let from = find(&["from"]).context("no FROM")?;
        let time = find(&["window", "since", "during"]).context("no WINDOW")?;
        let limit = find(&["limit"]).unwrap_or(time);
        let order = find(&["order"]).unwrap_or(limit);
        let having = find(&["having"]).unwrap_or(order);
        let column = |words: &[String]| match words {
            [term @ .., word, name] if word == "as" => (term.to_vec(), Some(name.clone())),
            _ => (words.to_vec(), None),
        };
        let computed = Self {
            columns: words[1..from].split(|word| word == ",").map(column).collect(),
            having: words[having..order].iter().skip(1).cloned().collect(),
            order: words[order..limit].iter().skip(2).cloned().collect(),
            limit: words[limit..time].last().map(|count| count.parse()).transpose()?,
            looks_back: find(&["last", "prev_close"]).is_some(),
        };
        Ok((computed, format!("{} {}", &text[starts[from]..starts[having]], &text[starts[time]..])))
    }

    pub fn lists_trades(&self) -> bool {
        self.columns[0].0 == ["*"]
    }

    /// A result's cells, from its rows in the order of their symbols and kinds.
    pub fn cells(&self, rows: &[impl Fn(&str) -> Cell]) -> Vec<Cell> {
        let keys =
            Vec::from_iter(self.order.split(|word| word == ",").filter(|key| !key.is_empty()).map(|key| {
                match key {
                    [term @ .., way] if way == "asc" || way == "desc" => (term, way == "desc"),
                    _ => (key, false),
                }
            }));
        let mut kept = Vec::new();
        for row in rows {
            let named =
                |name: &str| match self.columns.iter().find(|(_, given)| given.as_deref() == Some(name)) {
                    Some((term, _)) => shown(term, row),
                    None => row(name),
                };
            if self.having.split(|word| word == "or").any(|tests| holds(tests, &named)) {
                kept.push((row, Vec::from_iter(keys.iter().map(|(term, _)| shown(term, &named)))));
            }
        }
        for (at, (_, descends)) in keys.iter().enumerate().rev() {
            kept.sort_by(|(_, one), (_, other)| compare(&one[at], &other[at], *descends));
        }
        kept.truncate(self.limit.unwrap_or(usize::MAX));
        kept.iter().flat_map(|(row, _)| self.columns.iter().map(move |(term, _)| shown(term, row))).collect()
    }
}

fn compare(one: &Cell, other: &Cell, descends: bool) -> Ordering {
    match (one, other) {
        (Cell::Null, _) | (_, Cell::Null) => (*one == Cell::Null).cmp(&(*other == Cell::Null)),
        _ if descends => compare(other, one, false),
        (Cell::Symbol(one), Cell::Symbol(other)) => one.cmp(other),
        _ => number(one).cmp(&number(other)),
    }
}

/// Whether a row passes comparisons that are joined by `AND`.
fn holds(tests: &[String], row: Row<'_>) -> bool {
    let mut parts = tests.split(|word| word == "and").filter(|part| !part.is_empty());
    while let Some(test) = parts.next() {
        let at = test.iter().position(|word| word == "between" || word.contains(['<', '=', '>']));
        let (left, rest) = test.split_at(at.expect("a test has a comparison"));
        let (Some(left), Some(right)) = (exact(left, row), exact(&rest[1..], row)) else { return false };
        let passes = match rest[0].as_str() {
            "between" => left >= right && Some(left) <= parts.next().and_then(|upper| exact(upper, row)),
            "!=" => left != right,
            sign => sign.contains(['<', '=', '>'][(left.cmp(&right) as i8 + 1) as usize]),
        };
        if !passes {
            return false;
        }
    }
    true
}

fn shown(term: &[String], row: Row<'_>) -> Cell {
    let mut bare = term.iter().filter(|word| !["(", ")", "+"].contains(&word.as_str()));
    match (bare.next(), bare.next()) {
        (Some(name), None) if name.starts_with(char::is_alphabetic) => row(name),
        _ => exact(term, row).map_or(Cell::Null, |value| {
            decimal(divide_half_even(&(value.numer() * 1_000_000_000), value.denom().magnitude().clone()), 9)
        }),
    }
}

fn exact(term: &[String], row: Row<'_>) -> Option<BigRational> {
    let last_outer = |signs: [&str; 2]| {
        let mut depth = 0;
        (1..term.len()).rev().find(|at| {
            depth += i32::from(term[*at] == ")") - i32::from(term[*at] == "(");
            depth == 0 && signs.contains(&term[*at].as_str()) && !"+-*/".contains(&term[at - 1])
        })
    };
    if let Some(at) = last_outer(["+", "-"]).or_else(|| last_outer(["*", "/"])) {
        let (left, right) = (exact(&term[..at], row)?, exact(&term[at + 1..], row)?);
        return match term[at].as_str() {
            "+" => Some(left + right),
            "-" => Some(left - right),
            "*" => Some(left * right),
            _ => (*right.numer() != BigInt::ZERO).then(|| left / right),
        };
    }
    match term[0].as_str() {
        "+" => exact(&term[1..], row),
        "-" => exact(&term[1..], row).map(|value| -value),
        "abs" => exact(&term[1..], row).map(|value| (-&value).max(value)),
        "(" => exact(&term[1..term.len() - 1], row),
        name if name.starts_with(char::is_alphabetic) => number(&row(name)),
        digits => number(&decimal(billionths(digits).expect("the query is valid"), 9)),
    }
}

fn number(cell: &Cell) -> Option<BigRational> {
    match cell {
        Cell::Null | Cell::Symbol(_) => None,
        Cell::Count(count) => Some(BigInt::from(*count).into()),
        Cell::Decimal(it) => {
            let units = BigInt::from_signed_bytes_le(&it.units.to_le_bytes());
            Some(BigRational::new_raw(units, BigInt::from(10).pow(it.decimals.into())))
        }
    }
}

/// The words and signs outside quotes, in lower case, each with the byte at which it starts.
fn unquoted_words(text: &str) -> Vec<(usize, String)> {
    let class = |c: char| [c.is_alphanumeric() || "_.".contains(c), "<=>!".contains(c)];
    let (mut words, mut is_quoted, mut last) = (Vec::<(usize, String)>::new(), false, ' ');
    for (start, c) in text.to_ascii_lowercase().char_indices() {
        is_quoted ^= c == '\'';
        match words.last_mut() {
            _ if is_quoted || c.is_whitespace() => {}
            Some((_, word)) if class(c) == class(last) && class(c) != [false; 2] => word.push(c),
            _ => words.push((start, c.into())),
        }
        last = c;
    }
    words
}
