//! Tells a report's totals from its trades. `SUM` is also a ticker, and `Total` a kind of fill, so a label that a trade
//! could have needs a sum to go with it.

use std::collections::{HashMap, HashSet};

use tickproof_core::{Price, Side, Submission};

const WORDS: [&str; 7] = ["total", "totals", "sum", "summe", "gesamt", "totale", "totaal"];

/// No ticker or kind of fill is called so, with or without a `-` or `_` inside. The shortest is first.
const LONG_WORDS: [&str; 5] = ["subtotal", "grandtotal", "gesamtergebnis", "gesamtsumme", "zwischensumme"];

/// Heads the margin of a pivot table in pandas. `ALL` is a ticker.
const MARGIN: &[u8] = b"All";

/// Bounds what a pipe's free text can make us hold, and the symbols that a label is compared with.
const MAX_LABELS: usize = 4096;

/// A quantity of 1.
const WHOLE: u128 = 1_000_000_000;

/// Some trades.
#[derive(Clone, Copy, Debug, Default)]
struct Group {
    rows: u64,
    volume: u128,
    last_price: Price,
    /// How many have each side.
    sides: [u64; 3],
}

impl Group {
    fn add(&mut self, trade: &Submission<'_>) {
        (self.rows, self.last_price) = (self.rows + 1, trade.price);
        self.volume += u128::from(trade.qty.0);
        self.sides[trade.side as usize] += 1;
    }

    fn is_summed_by(&self, row: &Submission<'_>) -> bool {
        // One trade's size is often the next one's too.
        (self.rows > 1 || self.rows == 1 && row.price == self.last_price)
            && self.rounds_to(row.qty.0.into())
            && (row.side == Side::Unknown || self.sides[row.side as usize] == self.rows)
    }

    /// Whether `qty` is the volume, but for a report's rounding of it or of the rows' fractions, which is 2% at most.
    fn rounds_to(&self, qty: u128) -> bool {
        let (error, finest) = (qty.abs_diff(self.volume), last_place(qty).min(last_place(self.volume)));
        let of_rows = if finest < WHOLE { finest * u128::from(self.rows) } else { 0 };
        2 * error <= last_place(qty) + of_rows && 50 * error <= self.volume
    }
}

/// What a quantity's last decimal counts, or [`WHOLE`] if it has none.
fn last_place(qty: u128) -> u128 {
    std::iter::successors(Some(WHOLE), |place| Some(place / 10))
        .find(|place| qty.is_multiple_of(*place))
        .expect("1 divides it")
}

/// What a table's rows so far add up to.
#[derive(Debug, Default)]
pub struct Totals {
    /// A missing side then marks no row, whatever earlier tables had.
    lacks_side_column: bool,
    all: Group,
    /// With the source's earlier tables, which may be pieces of the same one.
    ever: Group,
    /// The last row's symbol, and its rows since another's.
    symbol: String,
    run: Group,
    /// All the rows of each symbol, for totals that stand together below them.
    by_symbol: HashMap<String, Group>,
    /// The labels that trades have had, each with its field. They are no sign of a total there.
    traded: HashSet<(usize, Vec<u8>)>,
}

impl Totals {
    /// For another table of the same source, whose trades have the same labels.
    pub fn for_next_table(&self, has_side_column: bool) -> Self {
        Self {
            lacks_side_column: !has_side_column,
            ever: self.ever,
            traded: self.traded.clone(),
            by_symbol: self.by_symbol.clone(),
            ..Self::default()
        }
    }

    /// Whether the row is a total. If not, it is added. `heading` is the field that says what the row is, usually the
    /// symbol, and `others` are those that give no part of the trade.
    pub fn is_total<'a>(
        &mut self,
        trade: &Submission<'a>,
        heading: &'a [u8],
        others: impl Iterator<Item = &'a [u8]>,
    ) -> bool {
        if heading == MARGIN {
            return true;
        }
        let fields = [heading, trade.reference.as_bytes()].into_iter().chain(others);
        for (at, label) in fields.enumerate().filter(|(_, field)| is_label(field)) {
            let key = (at, label.to_vec());
            if self.traded.contains(&key) {
                continue;
            }
            let is_bare = words(label).all(is_word);
            let is_ticker = label.iter().all(u8::is_ascii_uppercase);
            let lacks_side = trade.side == Side::Unknown
                && !self.lacks_side_column
                && [self.all, self.ever]
                    .iter()
                    .any(|it| it.rows > 0 && it.sides[Side::Unknown as usize] == 0);
            // Another field may be a name, such as `Total SA`, that merely has some ticker in it.
            let earlier = self.by_symbol.keys().map(String::as_str).filter(|_| at == 0);
            let groups = [Some(&self.run), self.by_symbol.get(trade.symbol)];
            if at == 0 && is_bare && (!is_ticker || lacks_side)
                || is_unmistakable(label, [&self.symbol, trade.symbol].into_iter().chain(earlier))
                || self.all.is_summed_by(trade)
                || self.ever.is_summed_by(trade)
                || !is_ticker && groups.into_iter().flatten().any(|group| group.is_summed_by(trade))
            {
                return true;
            }
            if self.traded.len() < MAX_LABELS {
                self.traded.insert(key);
            }
        }
        if self.symbol != trade.symbol {
            trade.symbol.clone_into(&mut self.symbol);
            self.run = Group::default();
        }
        self.all.add(trade);
        self.ever.add(trade);
        self.run.add(trade);
        if let Some(group) = self.by_symbol.get_mut(trade.symbol) {
            group.add(trade);
        } else if self.by_symbol.len() < MAX_LABELS {
            self.by_symbol.entry(trade.symbol.into()).or_default().add(trade);
        }
        false
    }
}

/// Like `Grand Total`, or `TIN Total` if `TIN` is one of the `symbols`.
fn is_unmistakable<'a>(label: &[u8], mut symbols: impl Iterator<Item = &'a str>) -> bool {
    let rest = Vec::from_iter(words(label).filter(|word| !is_word(word)));
    !rest.is_empty() && symbols.any(|symbol| rest.iter().copied().eq(words(symbol.as_bytes())))
        || matches!(rest[..], [word] if word.eq_ignore_ascii_case(b"grand") || word.eq_ignore_ascii_case(b"sub"))
        || words(label).any(is_long_word)
}

fn words(field: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    field
        .split(|byte| matches!(byte, b' ' | b'\t' | b':' | b'*' | b'(' | b')'))
        .map(|word| word.strip_suffix(b".").unwrap_or(word))
        .filter(|word| !word.is_empty())
}

fn is_word(word: &[u8]) -> bool {
    WORDS.iter().any(|known| word.eq_ignore_ascii_case(known.as_bytes())) || is_long_word(word)
}

fn is_long_word(word: &[u8]) -> bool {
    let letters = word.iter().filter(|byte| !matches!(byte, b'-' | b'_')).map(u8::to_ascii_lowercase);
    word.len() >= LONG_WORDS[0].len() && LONG_WORDS.iter().any(|known| letters.clone().eq(known.bytes()))
}

fn is_label(field: &[u8]) -> bool {
    let mut words = words(field);
    let is_numeric = matches!(field, [] | [b'0'..=b'9', .., b'0'..=b'9']);
    !is_numeric && (words.next().is_some_and(is_word) || words.next_back().is_some_and(is_word))
}
