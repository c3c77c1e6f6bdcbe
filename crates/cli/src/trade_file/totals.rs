//! Tells a report's totals from its trades. A row needs both the label and the sum, since `SUM` is also a ticker.

use std::collections::HashSet;

use tickproof_core::{Price, Side, Submission};

const WORDS: [&str; 8] = ["total", "totals", "subtotal", "sum", "summe", "gesamt", "totale", "totaal"];

/// Bounds what a pipe's free text can make us hold.
const MAX_LABELS: usize = 4096;

/// What the rows so far add up to.
#[derive(Default)]
pub struct Totals {
    rows: u64,
    volume: u128,
    /// The last row's symbol and price, and the volume of that symbol's rows since another's.
    symbol: String,
    price: Price,
    run_volume: u128,
    /// The labels that trades have had, which are therefore no sign of a total.
    traded: HashSet<Vec<u8>>,
}

impl Totals {
    /// Whether the row is a total. If not, it is added. `others` are its fields apart from the trade's own.
    pub fn is_total<'a>(&mut self, trade: &Submission<'a>, others: impl Iterator<Item = &'a [u8]>) -> bool {
        let qty = u128::from(trade.qty.0);
        let own = [trade.symbol, trade.reference].map(str::as_bytes);
        for label in others.chain(own).filter(|field| is_label(field)) {
            if self.traded.contains(label) {
                continue;
            }
            let is_ticker = label == own[0] && label.iter().all(u8::is_ascii_uppercase);
            let sums = match self.rows {
                0 => false,
                // One trade's size is often the next one's too.
                1 if is_ticker => qty == self.volume && trade.price == self.price,
                _ => qty == self.volume || !is_ticker && qty == self.run_volume,
            };
            if trade.side == Side::Unknown && (sums || self.is_unmistakable(label)) {
                return true;
            }
            if self.traded.len() < MAX_LABELS {
                self.traded.insert(label.into());
            }
        }
        if self.symbol != trade.symbol {
            trade.symbol.clone_into(&mut self.symbol);
            self.run_volume = 0;
        }
        (self.rows, self.price) = (self.rows + 1, trade.price);
        (self.volume, self.run_volume) = (self.volume + qty, self.run_volume + qty);
        false
    }

    /// Like `Grand Total`, or `TIN Total` below a trade in `TIN`.
    fn is_unmistakable(&self, label: &[u8]) -> bool {
        let rest = Vec::from_iter(words(label).filter(|word| !is_word(word)));
        let is = |text: &str| rest.iter().copied().eq(words(text.as_bytes()));
        self.rows > 0 && !rest.is_empty() && is(&self.symbol)
            || matches!(rest[..], [word] if word.eq_ignore_ascii_case(b"grand") || word.eq_ignore_ascii_case(b"sub"))
            || words(label).any(|word| word.eq_ignore_ascii_case(b"subtotal"))
    }
}

fn words(field: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    field.split(|byte| b" \t:*()".contains(byte)).filter(|word| !word.is_empty())
}

fn is_word(word: &[u8]) -> bool {
    WORDS.iter().any(|known| word.eq_ignore_ascii_case(known.as_bytes()))
}

fn is_label(field: &[u8]) -> bool {
    let mut words = words(field);
    words.next().is_some_and(is_word) || words.next_back().is_some_and(is_word)
}
