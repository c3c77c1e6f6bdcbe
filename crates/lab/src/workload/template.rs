//! Queries with placeholders, drawn afresh for each subscriber.

use std::fmt::Write;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};

use super::Interest;
use crate::market::{Market, Random, Zipf};

/// A query, ready to draw from.
#[derive(Clone, Debug)]
pub struct Template {
    parts: Vec<Part>,
    ranks: std::ops::Range<u32>,
    interest: Zipf,
    /// A symbol that the text names itself, which `{price}` then follows.
    named: Option<u32>,
}

#[derive(Clone, Debug)]
enum Part {
    Text(String),
    Symbol,
    Symbols(u64, u64),
    Price(f64, f64),
    Qty(f64, f64),
    Pick(Vec<String>),
    Seconds(u64, u64),
}

impl Template {
    /// Reads the placeholders of a query. Ranks past the market's last are ignored.
    pub fn new(interest: &Interest, market: &Market) -> Result<Self> {
        let symbols = market.spec().symbols;
        let [first, last] = interest.symbol_ranks.unwrap_or([1, symbols]);
        let last = last.min(symbols);
        ensure!((1..=last).contains(&first), "symbol_ranks must rise from a rank between 1 and {symbols}");
        let mut pieces = interest.query.split('{');
        let mut parts = vec![Part::Text(pieces.next().unwrap_or_default().into())];
        for piece in pieces {
            let (inside, text) = piece.split_once('}').context("a { in the query has no }")?;
            parts.push(inside.parse().with_context(|| format!("in the placeholder {{{inside}}}"))?);
            parts.push(Part::Text(text.into()));
        }
        let drawn = parts.iter().any(|part| matches!(part, Part::Symbol | Part::Symbols(..)));
        let is_named = |rank: &u32| !drawn && interest.query.contains(&format!("'{}'", market.name(*rank)));
        let (named, ranks) = ((0..symbols).find(is_named), first - 1..last);
        Ok(Self { parts, interest: Zipf::new(ranks.clone(), interest.zipf), ranks, named })
    }

    /// The query of a subscriber who joins at the market's millisecond `ms`.
    pub fn draw(&self, market: &Market, ms: i64, random: &mut Random) -> String {
        let symbol = self.named.unwrap_or_else(|| self.interest.draw(random));
        let quoted = |symbol: u32| format!("'{}'", market.name(symbol));
        let mut out = String::new();
        for part in &self.parts {
            let _ = match part {
                Part::Text(text) => write!(out, "{text}"),
                Part::Symbol => write!(out, "{}", quoted(symbol)),
                Part::Symbols(low, high) => {
                    let symbols = self.distinct(symbol, random.between(*low, *high), random);
                    write!(out, "{}", symbols.into_iter().map(quoted).collect::<Vec<_>>().join(", "))
                }
                Part::Price(low, high) => {
                    write!(out, "{}", market.price(symbol, ms, random.within(*low, *high)))
                }
                Part::Qty(low, high) => write!(out, "{}", Market::qty_quantile(random.within(*low, *high))),
                Part::Pick(words) => write!(out, "{}", words[random.below(words.len() as u64) as usize]),
                Part::Seconds(low, high) => write!(out, "{}s", random.between(*low, *high)),
            };
        }
        out
    }

    /// `first` and others up to `count`. A repeated draw takes the next free rank, so that this always ends.
    fn distinct(&self, first: u32, count: u64, random: &mut Random) -> Vec<u32> {
        let mut chosen = std::collections::BTreeSet::from([first]);
        while chosen.len() < self.ranks.len().min(count as usize) {
            let mut from_draw = (self.interest.draw(random)..self.ranks.end).chain(self.ranks.clone());
            from_draw.find(|rank| chosen.insert(*rank));
        }
        chosen.into_iter().collect()
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(inside: &str) -> Result<Self> {
        Ok(match inside.split_whitespace().collect::<Vec<_>>()[..] {
            ["symbol"] => Self::Symbol,
            ["symbols", low, high] => span(low, high, 1, 50_000, Self::Symbols)?,
            ["price", low, high] => span(low, high, -10.0, 10.0, Self::Price)?,
            ["qty", low, high] => span(low, high, 0.0, 1.0, Self::Qty)?,
            ["seconds", low, high] => span(low, high, 1, 86_400, Self::Seconds)?,
            ["pick", ref words @ ..] if !words.is_empty() => {
                Self::Pick(words.iter().map(|w| (*w).into()).collect())
            }
            _ => bail!(
                "expected {{symbol}}, {{symbols 2 20}}, {{price -0.01 0.01}}, {{qty 0.99 0.9999}}, \
                 {{pick a b c}} or {{seconds 10 300}}"
            ),
        })
    }
}

fn span<T>(low: &str, high: &str, least: T, most: T, part: fn(T, T) -> Part) -> Result<Part>
where
    T: FromStr + PartialOrd + std::fmt::Display,
{
    match (low.parse(), high.parse()) {
        (Ok(low), Ok(high)) if least <= low && low <= high && high <= most => Ok(part(low, high)),
        _ => bail!("expected two numbers from {least} to {most}, the lower first"),
    }
}
