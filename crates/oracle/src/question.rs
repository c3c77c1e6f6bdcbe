//! The oracle's own reading of a query. It is meant for valid queries, and explains nothing.

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use jiff::civil::Time;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use num_bigint::BigInt;
use tickproof_core::{Feed, Side};

use super::computed::Computed;

/// What a query asks.
#[derive(Debug, Default)]
pub(super) struct Question {
    /// Whether it reads `amended_trades`.
    pub nets: bool,
    /// The last edge by the time of `AS OF`.
    pub as_of: Option<u64>,
    /// The edges of `DURING`.
    pub interval: Option<[u64; 2]>,
    pub computed: Computed,
    /// A trade's symbol must be in each of these.
    pub symbol_lists: Vec<BTreeSet<String>>,
    /// It must start with each of these.
    pub prefixes: Vec<String>,
    /// And its kind in each of these, or regular if there is none.
    pub kind_lists: Vec<BTreeSet<String>>,
    /// A trade's side must be each of these.
    pub sides: Vec<Side>,
    pub price: Vec<Comparison>,
    pub qty: Vec<Comparison>,
    pub by_symbol: bool,
    pub by_kind: bool,
    /// In epochs, as is the step.
    pub window: u64,
    pub step: u64,
    pub aligned: bool,
    pub since: Option<Since>,
    /// The epochs from 1970 to the genesis, and the length of one.
    genesis: u64,
    epoch_ns: u64,
}

/// Where the windows of `SINCE` start.
#[derive(Debug)]
pub(super) enum Since {
    /// At each multiple of the window.
    Each,
    /// At a time of day, which the zone's clocks must show once a day.
    Daily(Time, TimeZone),
}

/// Holds for a value that compares with `bound`, in billionths, in one of these ways.
#[derive(Debug)]
pub(super) struct Comparison {
    ways: &'static [Ordering],
    pub bound: i128,
}

impl Comparison {
    pub fn holds(&self, value: impl Into<i128>) -> bool {
        self.ways.contains(&value.into().cmp(&self.bound))
    }

    /// Whether it holds for any value from `low` to `high`.
    pub fn may_hold(&self, low: impl Into<i128>, high: impl Into<i128>) -> bool {
        let (low, high) = (low.into(), high.into());
        self.holds(low) || self.holds(high) || self.holds(self.bound.clamp(low, high))
    }
}

impl Question {
    pub fn read(text: &str, &Feed { genesis_ns, epoch_ns, .. }: &Feed) -> Result<Self> {
        let (computed, text) = Computed::read(text)?;
        let words = words(&text);
        let words: Vec<&str> = words.iter().map(String::as_str).collect();
        let epochs = |word: &str| {
            let (number, unit) = word.split_at(word.find(char::is_alphabetic).context("no unit")?);
            let (_, unit_ms) = [("ms", 1), ("s", 1_000), ("m", 60_000), ("h", 3_600_000), ("d", 86_400_000)]
                .into_iter()
                .find(|(name, _)| *name == unit)
                .context("unknown unit")?;
            let (picoseconds, epoch_ps) = (billionths(number)? * unit_ms, i128::from(epoch_ns) * 1_000);
            ensure!(picoseconds > 0 && picoseconds % epoch_ps == 0, "{word} is not whole epochs");
            Ok(u64::try_from(picoseconds / epoch_ps)?)
        };
        let edge = |time: &str| {
            let time_ns = u64::try_from(time[1..].parse::<Timestamp>()?.as_nanosecond())?;
            anyhow::Ok(time_ns.saturating_sub(genesis_ns) / epoch_ns)
        };
        let mut question =
            Self { computed, step: 1, genesis: genesis_ns / epoch_ns, epoch_ns, ..Self::default() };
        let mut rest = words.as_slice();
        while !rest.is_empty() {
            let used = match *rest {
                ["from", "trades", ..] => 2,
                ["from", "amended_trades", ..] => {
                    question.nets = true;
                    2
                }
                ["as", "of", time, ..] => {
                    question.as_of = Some(edge(time)?);
                    3
                }
                ["where" | "and", ..] => 1 + question.condition(&rest[1..])?,
                ["group", "by", ref after @ ..] => {
                    let count = after.iter().take_while(|word| ["symbol", "kind"].contains(word)).count();
                    question.by_symbol = after[..count].contains(&"symbol");
                    question.by_kind = after[..count].contains(&"kind");
                    2 + count
                }
                ["window", length, ..] => {
                    question.window = epochs(length)?;
                    2
                }
                ["during", start, "to", end, "every", length, ..] => {
                    question.interval = Some([edge(start)?, edge(end)?]);
                    (question.window, question.step) = (epochs(length)?, epochs(length)?);
                    6
                }
                ["since", "each", length, ..] => {
                    (question.window, question.since) = (epochs(length)?, Some(Since::Each));
                    3
                }
                ["since", anchor, ..] => {
                    let (time, zone) = anchor[1..].split_once(' ').context("no zone")?;
                    let zone =
                        DateTimeParser::new().parse_time_zone_with(&TimeZoneDatabase::bundled(), zone)?;
                    (question.window, question.since) =
                        (epochs("1d")?, Some(Since::Daily(time.parse()?, zone)));
                    2
                }
                ["every", length, ref after @ ..] => {
                    question.step = epochs(length)?;
                    question.aligned = after.starts_with(&["aligned"]);
                    2 + usize::from(question.aligned)
                }
                // Every result is still verified, and judged here.
                ["on", "change", ..] => 2,
                // Whoever judges such a query starts a new delivery at each skip.
                ["latest", "only", ..] => 2,
                _ => bail!("unknown clause {rest:?}"),
            };
            rest = &rest[used..];
        }
        ensure!(question.window > 0, "no WINDOW");
        Ok(question)
    }

    /// The epochs of the window that ends before epoch `end`.
    pub fn window_to(&self, end: u64) -> Range<u64> {
        let last = (self.genesis + end).saturating_sub(1);
        let length = match &self.since {
            None => self.window,
            Some(Since::Each) => last % self.window + 1,
            Some(Since::Daily(time, zone)) => {
                let now = Timestamp::from_nanosecond((last * self.epoch_ns).into()).expect("it has 64 bits");
                let today = zone.to_datetime(now).date();
                let starts = today
                    .series(jiff::Span::new().days(-1))
                    .flat_map(|day| zone.to_timestamp(day.to_datetime(*time)));
                let ago = starts.map(|start| now.duration_since(start)).find(|ago| !ago.is_negative());
                ago.expect("some day has begun").as_nanos() as u64 / self.epoch_ns + 1
            }
        };
        end.saturating_sub(length)..end
    }

    /// Whether a window may end before epoch `end`, as far as the query alone says.
    pub fn allows_end(&self, end: u64) -> bool {
        match (&self.since, self.window_to(end).start) {
            (Some(Since::Daily(..)), start) => start == 0 || (end - start).is_multiple_of(self.step),
            (None, _) if !self.aligned => true,
            _ => (self.genesis + end).is_multiple_of(self.step),
        }
    }

    /// Whether it reads trades from before its windows.
    pub fn looks_back(&self) -> bool {
        self.computed.looks_back
    }

    pub fn lists_trades(&self) -> bool {
        self.computed.lists_trades()
    }

    pub fn allows_kind(&self, kind: &str) -> bool {
        self.kind_lists.iter().all(|list| list.contains(kind))
            && (kind == "regular" || !self.kind_lists.is_empty())
    }

    /// Takes in the condition that `words` start with, and returns how many words it has.
    fn condition(&mut self, words: &[&str]) -> Result<usize> {
        match *words {
            ["symbol", "=" | "in", ref after @ ..] => {
                let names: Vec<&str> = after.iter().map_while(|word| word.strip_prefix('\'')).collect();
                self.symbol_lists.push(names.iter().map(|name| name.to_string()).collect());
                Ok(2 + names.len())
            }
            ["symbol", "like", pattern, ..] => {
                let parts = pattern[1..pattern.len() - 1].split(r"\\").map(|part| part.replace('\\', ""));
                self.prefixes.push(Vec::from_iter(parts).join(r"\"));
                Ok(3)
            }
            ["kind", "=" | "in", ref after @ ..] => {
                let names: Vec<&str> = after.iter().map_while(|word| word.strip_prefix('\'')).collect();
                let name = |name: &&str| if name.is_empty() { "regular".into() } else { name.to_lowercase() };
                self.kind_lists.push(names.iter().map(name).collect());
                Ok(2 + names.len())
            }
            ["side", "=", side, ..] => {
                self.sides.push(match side.to_lowercase().as_str() {
                    "'buy" => Side::Buy,
                    "'sell" => Side::Sell,
                    _ => bail!("unknown side"),
                });
                Ok(3)
            }
            [field @ ("price" | "qty"), sign, number, ref after @ ..] => {
                let comparisons = if field == "price" { &mut self.price } else { &mut self.qty };
                let ways: &[Ordering] = match sign {
                    "=" => &[Equal],
                    "<" => &[Less],
                    "<=" => &[Less, Equal],
                    ">" => &[Greater],
                    ">=" | "between" => &[Greater, Equal],
                    _ => bail!("unknown comparison {sign}"),
                };
                comparisons.push(Comparison { ways, bound: billionths(number)? });
                let ("between", ["and", upper, ..]) = (sign, after) else { return Ok(3) };
                comparisons.push(Comparison { ways: &[Less, Equal], bound: billionths(upper)? });
                Ok(5)
            }
            _ => bail!("unknown condition {words:?}"),
        }
    }
}

/// The words in lower case, without punctuation. Quoted text keeps its case and its opening quote.
fn words(text: &str) -> Vec<String> {
    let mut words: Vec<String> = Vec::new();
    let parts: Vec<&str> = text.split('\'').collect();
    for (index, part) in parts.iter().enumerate() {
        if index % 2 == 0 {
            let spaced = part.to_lowercase().replace(['(', ')', ',', ';'], " ");
            let spaced = spaced.replace('<', " < ").replace('>', " > ").replace('=', " = ");
            let spaced = spaced.replace("<  =", "<=").replace(">  =", ">=");
            words.extend(spaced.split_whitespace().map(str::to_owned));
        } else if let ("", Some(last)) = (parts[index - 1], words.last_mut()) {
            // Two quotes in a row stand for one.
            *last = format!("{last}'{part}");
        } else {
            words.push(format!("'{part}"));
        }
    }
    words
}

pub(super) fn billionths(number: &str) -> Result<i128> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let fraction = fraction.trim_end_matches('0');
    ensure!(fraction.len() <= 9, "{number} has over 9 decimals");
    // Numbers too long to hold compare like any other that is beyond all data.
    let units: BigInt = format!("{whole}{fraction:0<9}").parse()?;
    Ok(units.clamp((-1i128 << 100).into(), (1i128 << 100).into()).try_into()?)
}
