//! Turns text into a query.

mod ending;
mod like;
mod select;
mod time;

use std::{ops::Range, str::FromStr};

use self::ending::Ending;
use self::select::Selection;
use self::time::Timing;
use super::lex::{Class, Token};
use super::{Column, Filter, MAX_NAMED_LANES, MAX_QUERY_BYTES, MAX_QUERY_KINDS, Query, QueryError};
use crate::number::parse_units;
use crate::{KindError, MAX_SYMBOL_BYTES, Price, Qty, Side, Symbol, TradeKind};

const CLAUSES: &str =
    "the clauses go in this order: WHERE, GROUP BY, HAVING, ORDER BY, LIMIT and then the window";
const GROUPS: [Column; 2] = [Column::Symbol, Column::Kind];

impl FromStr for Query {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        if text.len() > MAX_QUERY_BYTES {
            let shown = &text[..text.floor_char_boundary(60)];
            return Err(QueryError {
                message: format!(
                    "a query has at most {MAX_QUERY_BYTES} bytes, and this one has {}; split it into several",
                    text.len()
                ),
                text: format!("{shown}..."),
                place: shown.len()..shown.len() + 3,
            });
        }
        Parser { text, next: Token::after(text, 0), as_of: None, selection: Selection::default() }.query()
    }
}

/// What the conditions allow so far. The bounds are inclusive, and wider than prices and quantities so that
/// a strict comparison with the last number of either range needs no special case.
struct Conditions {
    symbols: Option<Vec<Symbol>>,
    prefix: String,
    kinds: Option<Vec<TradeKind>>,
    price: (i128, i128),
    qty: (i128, i128),
    sides: [bool; 3],
}

impl Conditions {
    const NONE: Self = Self {
        symbols: None,
        prefix: String::new(),
        kinds: None,
        price: (i64::MIN as i128, i64::MAX as i128),
        qty: (0, u64::MAX as i128),
        sides: [true; 3],
    };

    fn check_size(&self) -> Result<(), String> {
        let kinds = self.kinds.as_ref().map_or(1, Vec::len);
        if kinds > MAX_QUERY_KINDS {
            Err(format!("a query names at most {MAX_QUERY_KINDS} kinds; split it into several"))
        } else if kinds * self.symbols.as_ref().map_or(1, Vec::len) > MAX_NAMED_LANES {
            Err(format!("a query names at most {MAX_NAMED_LANES} symbols times kinds; split it into several"))
        } else {
            Ok(())
        }
    }

    /// Every contradiction becomes the one filter that wants no side.
    fn filter(&self) -> Filter {
        let Self { price, qty, sides, .. } = *self;
        if price.0 > price.1 || qty.0 > qty.1 || sides == [false; 3] {
            return Filter { sides: [false; 3], ..Filter::ALL };
        }
        // Bounds only narrow, so those that have not crossed are in range.
        Filter {
            price: (Price(price.0 as i64), Price(price.1 as i64)),
            qty: (Qty(qty.0 as u64), Qty(qty.1 as u64)),
            sides,
        }
    }
}

struct Parser<'a> {
    text: &'a str,
    next: Token<'a>,
    /// The time of `AS OF` and its place, once that has been read.
    as_of: Option<(u64, Range<usize>)>,
    selection: Selection,
}

impl<'a> Parser<'a> {
    fn query(mut self) -> Result<Query, QueryError> {
        self.expect("SELECT", "a query starts with SELECT, as in SELECT * FROM trades WINDOW 5m")?;
        let star = self.next;
        let lists_trades = self.accept("*");
        if !lists_trades {
            self.columns()?;
        }
        let (from, separator) =
            (self.next.start, if lists_trades { "" } else { ", or a comma and another column" });
        self.expect("FROM", &format!("expected FROM trades{separator}"))?;
        let is_amended = self.accept("amended_trades");
        if !is_amended {
            self.expect("trades", "the tables are trades and amended_trades")?;
        }

        let mut conditions = Conditions::NONE;
        let mut may_follow = "WHERE, GROUP BY symbol or ";
        if self.accept("WHERE") {
            let start = self.next.start;
            self.condition(&mut conditions)?;
            while self.accept("AND") {
                self.condition(&mut conditions)?;
            }
            if self.next.is("OR") {
                return Err(self.unexpected(
                    "conditions are joined by AND only; for several symbols write symbol IN ('A', 'B')",
                ));
            }
            conditions.symbols.iter_mut().for_each(|all| all.retain(|it| it.starts_with(&conditions.prefix)));
            conditions.check_size().map_err(|message| self.error(start..self.next.start, &message))?;
            may_follow = "AND, GROUP BY symbol or ";
        }

        let groups = if self.accept("GROUP") { self.groups()? } else { Vec::new() };
        let choices = self.next.start;
        self.choices()?;
        let time = self.next.start;
        if !groups.is_empty() || time > choices {
            may_follow = "";
        }
        let timing = match () {
            () if self.accept("WINDOW") => Self::sliding,
            () if self.accept("SINCE") => Self::growing,
            () if self.accept("DURING") => Self::fixed,
            () if self.is_at_choice() || self.next.is("WHERE") || self.next.is("GROUP") => {
                return Err(self.unexpected(CLAUSES));
            }
            () => {
                let advice = format!("expected {may_follow}a window, as in WINDOW 5m or SINCE EACH 1m");
                return Err(self.unexpected(&advice));
            }
        };
        if !groups.is_empty() && lists_trades {
            return Err(self.error(
                star.place(),
                "SELECT * lists trades and takes no GROUP BY; select aggregates, as in SELECT symbol, vwap",
            ));
        }
        let is_plain = self.selection.is_plain();
        let Selection { projection, proven: mut columns, .. } = std::mem::take(&mut self.selection);
        if columns.is_empty() && !lists_trades {
            columns.push((Column::Count, 0..0));
        }
        let is_ungrouped = |column: &Column| GROUPS.contains(column) && !groups.contains(column);
        if let Some((column, place)) = columns.iter().find(|(column, _)| is_ungrouped(column)) {
            let advice = format!("the column {0} needs GROUP BY {0} before the window", column.name());
            return Err(self.error(place.clone(), &advice));
        }

        let looks_back = |column: &Column| matches!(column, Column::Last | Column::PrevClose);
        if let Some((column, place)) = columns.iter().find(|(column, _)| looks_back(column))
            && conditions.filter() != Filter::ALL
        {
            let advice = "takes no condition on price, qty or side; drop those, or select close";
            return Err(self.error(place.clone(), &format!("{} {advice}", column.name())));
        }

        let Timing { window, since, every, aligned, anchor, interval, ending } = timing(&mut self)?;
        if let Some((_, place)) = self.as_of.clone().filter(|_| !is_amended) {
            return Err(self.error(place, "AS OF needs FROM amended_trades, since trades never change"));
        }
        ending.check(self.text, lists_trades, since && anchor.is_none())?;
        let Ending { on_change, latest_only, last, sent_until } = ending;
        let sent = sent_until.map(|until| {
            format!("{}{}", self.text[..until].trim_end(), if on_change { " ON CHANGE" } else { "" })
        });
        let base = || {
            let names = Vec::from_iter(columns.iter().map(|(column, _)| column.name())).join(",");
            let timing = &sent.as_deref().unwrap_or(self.text)[time..];
            format!("SELECT {names} {} {timing}", self.text[from..choices].trim_end())
        };
        Ok(Query {
            is_amended,
            as_of: self.as_of.map(|(time_ns, _)| time_ns),
            base: (!is_plain).then(base).or(sent),
            projection: (!is_plain).then(|| projection.into()),
            text: self.text.to_owned(),
            columns: columns.into_iter().map(|(column, _)| column).collect(),
            filter: conditions.filter(),
            prefix: (conditions.symbols.is_none() && !conditions.prefix.is_empty())
                .then(|| conditions.prefix.into()),
            symbols: conditions.symbols,
            kinds: conditions.kinds.unwrap_or_else(|| vec![TradeKind::REGULAR]),
            grouped: groups.contains(&Column::Symbol),
            by_kind: groups.contains(&Column::Kind),
            window,
            since,
            every,
            aligned,
            anchor,
            interval,
            on_change,
            latest_only,
            last: last.map(|(last, _)| last),
            has_old_shape: false,
            zone_rules: None,
        })
    }

    /// All that follows `GROUP`.
    fn groups(&mut self) -> Result<Vec<Column>, QueryError> {
        self.expect("BY", "expected GROUP BY symbol")?;
        let mut groups = Vec::new();
        while groups.is_empty() || self.accept(",") {
            let group = GROUPS.into_iter().find(|it| !groups.contains(it) && self.accept(it.name()));
            groups.push(group.ok_or_else(|| self.unexpected("GROUP BY takes symbol, kind or both"))?);
        }
        Ok(groups)
    }

    fn condition(&mut self, conditions: &mut Conditions) -> Result<(), QueryError> {
        if self.accept("symbol") {
            if self.accept("LIKE") {
                return self.like(conditions);
            }
            self.restrict(&mut conditions.symbols, ["symbol", "COPPER", "ZINC"], Self::symbol)?;
        } else if self.accept("kind") {
            self.restrict(&mut conditions.kinds, ["kind", "regular", "odd"], Self::kind)?;
        } else if self.accept("price") {
            self.narrow(&mut conditions.price)?;
        } else if self.accept("qty") {
            self.narrow(&mut conditions.qty)?;
        } else if self.accept("side") {
            let advice = "expected side = 'buy' or side = 'sell'";
            self.expect("=", advice)?;
            let sides = [("'buy'", Side::Buy), ("'sell'", Side::Sell)];
            let (_, side) = sides
                .into_iter()
                .find(|(name, _)| self.accept(name))
                .ok_or_else(|| self.unexpected(advice))?;
            conditions.sides = Side::ALL.map(|other| other == side && conditions.sides[other as usize]);
        } else {
            return Err(self.unexpected("expected a condition on symbol, kind, price, qty or side"));
        }
        Ok(())
    }

    /// Reads `=` and a name or `IN` and a list, and narrows what is `allowed` to that.
    fn restrict<T: Ord>(
        &mut self,
        allowed: &mut Option<Vec<T>>,
        [field, example, other]: [&str; 3],
        name: fn(&mut Self) -> Result<T, QueryError>,
    ) -> Result<(), QueryError> {
        let is_list = !self.accept("=");
        if is_list {
            let list = format!("IN ('{example}', '{other}')");
            self.expect("IN", &format!("expected {field} = '{example}' or {field} {list}"))?;
            self.expect("(", &format!("expected a list in parentheses, as in {list}"))?;
        }
        let mut named = vec![name(self)?];
        while is_list && !self.accept(")") {
            if !self.accept(",") {
                return Err(self
                    .unexpected(&format!("expected a comma and another {field}, or a closing parenthesis")));
            }
            named.push(name(self)?);
        }
        named.sort_unstable();
        named.dedup();
        if let Some(earlier) = allowed {
            named.retain(|name| earlier.binary_search(name).is_ok());
        }
        *allowed = Some(named);
        Ok(())
    }

    fn kind(&mut self) -> Result<TradeKind, QueryError> {
        let name = self.next.unquoted();
        let name = name.ok_or_else(|| self.unexpected("expected a kind in single quotes, such as 'odd'"))?;
        let kind = name.to_ascii_lowercase().parse();
        let kind = kind.map_err(|error: KindError| self.unexpected(&error.to_string()))?;
        self.take();
        Ok(kind)
    }

    fn symbol(&mut self) -> Result<Symbol, QueryError> {
        match self.next.unquoted() {
            Some(name) if !TradeKind::of_lane(&name).0.is_regular() => Err(self
                .unexpected("this names a kind's lane and no symbol; add a condition such as kind = 'odd'")),
            Some(name) if (1..=MAX_SYMBOL_BYTES).contains(&name.len()) => {
                self.take();
                Ok(name.into())
            }
            Some(_) => Err(self.unexpected(&format!("a symbol has 1 to {MAX_SYMBOL_BYTES} bytes"))),
            None => Err(self.unexpected("expected a symbol in single quotes, such as 'COPPER'")),
        }
    }

    /// Reads a comparison, and narrows `bounds` to what also passes it.
    fn narrow(&mut self, bounds: &mut (i128, i128)) -> Result<(), QueryError> {
        let (low, high) = if self.accept("BETWEEN") {
            let low = self.number()?;
            self.expect("AND", "expected AND and the upper bound, as in BETWEEN 9000 AND 9100")?;
            (low, self.number()?)
        } else if self.accept("=") {
            let only = self.number()?;
            (only, only)
        } else if self.accept("<") {
            (i128::MIN, self.number()? - 1)
        } else if self.accept("<=") {
            (i128::MIN, self.number()?)
        } else if self.accept(">") {
            (self.number()? + 1, i128::MAX)
        } else if self.accept(">=") {
            (self.number()?, i128::MAX)
        } else {
            return Err(self.unexpected("expected a comparison: =, <, <=, >, >= or BETWEEN a AND b"));
        };
        *bounds = (bounds.0.max(low), bounds.1.min(high));
        Ok(())
    }

    /// A number in billionths.
    fn number(&mut self) -> Result<i128, QueryError> {
        if self.next.class != Class::Word {
            return Err(self.unexpected("expected a number without quotes, such as 9101.25"));
        }
        let token = self.take();
        if self.next.is(",") {
            let rest = &self.text[token.start..];
            let written =
                rest.split(|c: char| !c.is_ascii_digit() && !",.+-".contains(c)).next().unwrap_or(rest);
            let advice = format!(
                "a number has no comma: write {}, or a point before decimals",
                written.replace(',', "")
            );
            return Err(self.error(token.start..token.start + written.len(), &advice));
        }
        parse_units(token.text).map_err(|error| self.error(token.place(), &format!("{} {error}", token.text)))
    }

    fn end(&mut self, advice: &str) -> Result<(), QueryError> {
        let advice = match () {
            () if self.accept(";") => "expected the end of the query; give each separately",
            () if self.is_at_choice() => CLAUSES,
            () => advice,
        };
        if self.next.class == Class::End { Ok(()) } else { Err(self.unexpected(advice)) }
    }

    fn take(&mut self) -> Token<'a> {
        let after = Token::after(self.text, self.next.place().end);
        std::mem::replace(&mut self.next, after)
    }

    /// Takes the next token if it is `text`.
    fn accept(&mut self, text: &str) -> bool {
        self.next.is(text).then(|| self.take()).is_some()
    }

    fn expect(&mut self, text: &str, advice: &str) -> Result<(), QueryError> {
        if self.accept(text) { Ok(()) } else { Err(self.unexpected(advice)) }
    }

    /// An error at the next token.
    fn unexpected(&self, advice: &str) -> QueryError {
        let unclosed = "this quote is never closed; a quote within a symbol is written twice";
        self.error(self.next.place(), if self.next.class == Class::Unclosed { unclosed } else { advice })
    }

    fn error(&self, place: Range<usize>, message: &str) -> QueryError {
        QueryError::new(self.text, &place, message)
    }
}

#[cfg(test)]
mod tests;
