//! The columns and their expressions, and the clauses that choose rows: `HAVING`, `ORDER BY` and `LIMIT`.

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::ops::Range;

use super::{GROUPS, Parser};
use crate::Decimal;
use crate::number::{DECIMALS, parse_units};
use crate::query::lex::Class;
use crate::query::projection::{Projection, SortKey, Test};
use crate::query::term::{Operator, Term};
use crate::query::{Column, QueryError};

/// The most names and numbers in all of a query's expressions, which bounds the work for each row.
const MAX_OPERANDS: usize = 256;
/// The most parentheses and signs around one of them.
const MAX_DEPTH: usize = 32;
const MAX_WHOLE_DIGITS: u32 = 15;
const MAX_NAME_BYTES: usize = 64;

const COLUMNS: &str =
    "count, volume, turnover, vwap, open, high, low, close, last, prev_close, symbol or kind";
/// Keywords, and then the fields that stand beside the columns in a result's line of text.
const RESERVED: &str = "abs and as asc between by desc during every from group having limit of or order select since \
                        where window epoch history query rows run size timeline";
const COMPARISONS: [(&str, &[Ordering]); 7] = [
    ("=", &[Equal]),
    ("!=", &[Less, Greater]),
    ("<>", &[Less, Greater]),
    ("<", &[Less]),
    ("<=", &[Less, Equal]),
    (">", &[Greater]),
    (">=", &[Equal, Greater]),
];
/// From those that bind least.
const OPERATORS: [[(&str, Operator); 2]; 2] =
    [[("+", Operator::Add), ("-", Operator::Subtract)], [("*", Operator::Multiply), ("/", Operator::Divide)]];

/// What has been read of an aggregate's expressions.
#[derive(Default)]
pub(super) struct Selection {
    pub projection: Projection,
    /// The columns that must be proven, each with the place that first names it.
    pub proven: Vec<(Column, Range<usize>)>,
    operands: usize,
    /// How many of those each selected column has. It is filled after the last, since only later clauses may name them.
    operands_of: Vec<usize>,
}

impl Selection {
    /// Whether the proven columns are the result.
    pub fn is_plain(&self) -> bool {
        let Projection { shown, having, order, limit } = &self.projection;
        let is_bare =
            |(name, term): &(Box<str>, Term)| matches!(term, Term::Column(it) if it.name() == &**name);
        shown.iter().all(is_bare) && having.is_empty() && order.is_empty() && limit.is_none()
    }
}

impl Parser<'_> {
    /// All between `SELECT` and `FROM`.
    pub(super) fn columns(&mut self) -> Result<(), QueryError> {
        let mut operands_of = Vec::new();
        while operands_of.is_empty() || self.accept(",") {
            let (start, before) = (self.next.start, self.selection.operands);
            let term = self.column()?;
            let (place, name) = match term {
                _ if self.accept("AS") => (self.next.place(), self.name(&term)?),
                Term::Column(column) => (self.since(start), column.name().into()),
                _ => {
                    return Err(
                        self.error(self.since(start), "name this column, as in close - open AS change")
                    );
                }
            };
            if self.selection.projection.shown.iter().any(|(earlier, _)| earlier.eq_ignore_ascii_case(&name))
            {
                return Err(self.error(place, "this column is already selected; name each once"));
            }
            self.selection.projection.shown.push((name, term));
            operands_of.push(self.selection.operands - before);
        }
        self.selection.operands_of = operands_of;
        Ok(())
    }

    /// Any `HAVING`, `ORDER BY` and `LIMIT`.
    pub(super) fn choices(&mut self) -> Result<(), QueryError> {
        if self.selection.projection.shown.is_empty() && self.is_at_choice() {
            return Err(self.unexpected(
                "SELECT * lists every trade in order, and takes no HAVING, ORDER BY or LIMIT; use WHERE, or select aggregates",
            ));
        }
        let mut joint = "HAVING";
        while self.accept(std::mem::replace(&mut joint, "OR")) {
            let mut tests = Vec::new();
            while tests.is_empty() || self.accept("AND") {
                self.comparison(&mut tests)?;
            }
            self.selection.projection.having.push(tests);
        }
        if self.accept("ORDER") {
            self.expect("BY", "expected ORDER BY and a column, as in ORDER BY volume DESC")?;
            while self.selection.projection.order.is_empty() || self.accept(",") {
                let key = self.sort_key()?;
                self.selection.projection.order.push(key);
            }
        }
        if self.accept("LIMIT") {
            let advice = || self.unexpected(&format!("expected a whole number of rows, up to {}", u32::MAX));
            self.selection.projection.limit = Some(self.next.text.parse().map_err(|_| advice())?);
            self.take();
        }
        Ok(())
    }

    pub(super) fn is_at_choice(&self) -> bool {
        ["HAVING", "ORDER", "LIMIT"].iter().any(|word| self.next.is(word))
    }

    fn name(&mut self, term: &Term) -> Result<Box<str>, QueryError> {
        let name = self.next.text;
        let is_word = name.starts_with(|c: char| c.is_ascii_alphabetic())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        let others = Column::ALL.into_iter().filter(|it| *it != term.column()).map(Column::name);
        if !is_word || name.len() > MAX_NAME_BYTES {
            Err(self.unexpected(&format!(
                "expected a name without quotes, of up to {MAX_NAME_BYTES} ASCII letters, digits and _, that starts with a letter"
            )))
        } else if RESERVED.split(' ').chain(others).any(|word| self.next.is(word)) {
            Err(self.unexpected("this word has another meaning in queries or results; choose another name"))
        } else {
            Ok(self.take().text.into())
        }
    }

    fn comparison(&mut self, tests: &mut Vec<Test>) -> Result<(), QueryError> {
        let left = self.number_term(0, 0)?;
        let mut test = |passes, right| {
            tests.push(Test { difference: left.clone().pair(Operator::Subtract, right), passes })
        };
        if self.accept("BETWEEN") {
            test(&[Equal, Greater], self.number_term(0, 0)?);
            self.expect("AND", "expected AND and the upper bound, as in BETWEEN 1 AND 5")?;
            test(&[Less, Equal], self.number_term(0, 0)?);
        } else if let Some((_, passes)) = COMPARISONS.into_iter().find(|(sign, _)| self.accept(sign)) {
            test(passes, self.number_term(0, 0)?);
        } else {
            return Err(self.unexpected("expected a comparison: =, !=, <, <=, >, >= or BETWEEN a AND b"));
        }
        Ok(())
    }

    fn sort_key(&mut self) -> Result<SortKey, QueryError> {
        let (start, term) = (self.next.start, self.column()?);
        if matches!(term, Term::Number(_)) {
            return Err(self.error(self.since(start), "ORDER BY takes a column's name, not its position"));
        }
        Ok(SortKey { term, descends: !self.accept("ASC") && self.accept("DESC") })
    }

    /// An expression whose value is shown or sorted by.
    fn column(&mut self) -> Result<Term, QueryError> {
        let (start, term) = (self.next.start, self.term(0, 0)?);
        let advice = "with extreme trades this could pass the 67 digits that a column has before its point; use fewer factors";
        if term.fits() { Ok(term) } else { Err(self.error(self.since(start), advice)) }
    }

    /// An expression with the [operators](OPERATORS) from `level` on, inside `depth` parentheses and signs.
    fn term(&mut self, level: usize, depth: usize) -> Result<Term, QueryError> {
        let Some(operators) = OPERATORS.get(level) else { return self.factor(depth) };
        let (start, mut term) = (self.next.start, self.term(level + 1, depth)?);
        loop {
            self.next = self.next.before_sign();
            let Some((_, operator)) = operators.iter().find(|(sign, _)| self.next.is(sign)) else {
                return Ok(term);
            };
            self.check_number(&term, start)?;
            self.take();
            term = term.pair(*operator, self.number_term(level + 1, depth)?);
        }
    }

    fn number_term(&mut self, level: usize, depth: usize) -> Result<Term, QueryError> {
        let (start, term) = (self.next.start, self.term(level, depth)?);
        self.check_number(&term, start).map(|()| term)
    }

    fn check_number(&self, term: &Term, start: usize) -> Result<(), QueryError> {
        let advice = "this is text and no number; a condition on symbol or kind goes in WHERE";
        if GROUPS.contains(&term.column()) { Err(self.error(self.since(start), advice)) } else { Ok(()) }
    }

    fn factor(&mut self, depth: usize) -> Result<Term, QueryError> {
        self.next = self.next.before_sign();
        if depth > MAX_DEPTH {
            Err(self.unexpected(&format!("parentheses and signs nest at most {MAX_DEPTH} deep")))
        } else if self.accept("+") {
            self.number_term(OPERATORS.len(), depth + 1)
        } else if self.accept("-") {
            Ok(number(0).pair(Operator::Subtract, self.number_term(OPERATORS.len(), depth + 1)?))
        } else if self.next.is("abs") || self.next.is("(") {
            let is_abs = self.accept("abs");
            self.expect("(", "expected parentheses, as in abs(close - open)")?;
            let term = self.number_term(0, depth + 1)?;
            self.expect(")", "expected +, -, *, / or a closing parenthesis")?;
            Ok(if is_abs { Term::Abs(term.into()) } else { term })
        } else {
            let (term, operands) = self.operand()?;
            self.selection.operands += operands;
            if self.selection.operands > MAX_OPERANDS {
                return Err(self.unexpected(&format!(
                    "a query's expressions have at most {MAX_OPERANDS} names and numbers in all"
                )));
            }
            self.take();
            if self.next.is("(") {
                return Err(self.unexpected("columns take no arguments: write count or vwap alone"));
            }
            Ok(term)
        }
    }

    /// What the next token stands for, and as how many operands it counts.
    fn operand(&mut self) -> Result<(Term, usize), QueryError> {
        let (next, Selection { projection, proven, operands, operands_of }) =
            (self.next, &mut self.selection);
        let mut named = projection.shown.iter().zip(&*operands_of);
        if let Some(column) = Column::ALL.into_iter().find(|column| next.is(column.name())) {
            if proven.iter().all(|(earlier, _)| *earlier != column) {
                proven.push((column, next.place()));
            }
            Ok((Term::Column(column), 1))
        } else if let Some(((_, term), count)) = named.find(|((name, _), _)| next.is(name)) {
            let is_computed = term.column() == Column::Computed;
            Ok((if is_computed { Term::Rounded(term.clone().into()) } else { term.clone() }, *count))
        } else if next.class == Class::Word && next.text.starts_with(|c: char| c.is_ascii_digit() || c == '.')
        {
            match parse_units(next.text) {
                Ok(units) if units < 10i128.pow(MAX_WHOLE_DIGITS + u32::from(DECIMALS)) => {
                    Ok((number(units), 1))
                }
                Ok(_) => Err(self
                    .unexpected(&format!("a number has at most {MAX_WHOLE_DIGITS} digits before its point"))),
                Err(error) => Err(self.unexpected(&format!("{} {error}", next.text))),
            }
        } else {
            let other = match (*operands, operands_of.len()) {
                (0, _) => "* for whole trades, ",
                (_, 0) => "a number ",
                _ => "a number, a name from AS ",
            };
            Err(self.unexpected(&format!("expected {other}or a column: {COLUMNS}")))
        }
    }

    /// The bytes from `start` to the end of the last token that was taken.
    fn since(&self, start: usize) -> Range<usize> {
        start..self.text[..self.next.start].trim_end().len()
    }
}

/// So many billionths, with as few decimals as they need, which keeps products small.
fn number(mut units: i128) -> Term {
    let mut decimals = DECIMALS;
    while decimals > 0 && units % 10 == 0 {
        (units, decimals) = (units / 10, decimals - 1);
    }
    Term::Number(Decimal { units: units.into(), decimals })
}
