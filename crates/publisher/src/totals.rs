//! The labels that reports give their rows of totals. No list of them is complete.

/// A label begins or ends with one of these, in any case.
const WORDS: [&str; 8] = ["total", "totals", "sum", "summa", "summe", "gesamt", "totale", "totaal"];

/// The same, but a `-` or `_` may stand inside them. The shortest is first.
const LONG_WORDS: [&str; 5] = ["subtotal", "grandtotal", "gesamtergebnis", "gesamtsumme", "zwischensumme"];

/// After one of [`WORDS`], these say what has been added up.
const ADDED_UP: [&str; 12] =
    ["all", "buy", "buys", "for", "of", "qty", "quantity", "sell", "sells", "trades", "value", "volume"];

/// `symbol` is the one that the row gives in another field, if it does. A name may then stand in this field.
pub(crate) fn is_label(field: &[u8], symbol: Option<&str>) -> bool {
    match field.trim_ascii() {
        // A number or a time.
        [] | [b'0'..=b'9', .., b'0'..=b'9'] => false,
        // `All` heads the margin of a pivot table in pandas, and `ALL` is a ticker.
        field if field == b"All" || field.eq_ignore_ascii_case(b"average") => true,
        field => {
            let mut words = words(field);
            words.next().is_some_and(is_word) && !symbol.is_some_and(|symbol| is_name(field, symbol))
                || words.next_back().is_some_and(is_word)
        }
    }
}

/// Like `Total Gas` or `Total Return Swap`: it goes on with a capital, and not to say what has been added up.
fn is_name(field: &[u8], symbol: &str) -> bool {
    let (first, rest) = field.split_at(field.iter().position(|byte| *byte == b' ').unwrap_or(0));
    let is_symbol = |word: &[u8]| words(symbol.as_bytes()).any(|own| own.eq_ignore_ascii_case(word));
    is_among(&WORDS, first)
        && words(rest).next().is_some_and(|next| {
            next[0].is_ascii_uppercase() && !is_among(&ADDED_UP, next) && !is_symbol(next)
        })
}

fn is_among(known: &[&str], word: &[u8]) -> bool {
    known.iter().any(|known| word.eq_ignore_ascii_case(known.as_bytes()))
}

fn words(field: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    field
        .split(|byte| matches!(byte, b' ' | b'\t' | b':' | b'*' | b'(' | b')' | b'"'))
        .map(|word| word.strip_suffix(b".").unwrap_or(word))
        .filter(|word| !word.is_empty())
}

fn is_word(word: &[u8]) -> bool {
    let letters = word.iter().filter(|byte| !matches!(byte, b'-' | b'_')).map(u8::to_ascii_lowercase);
    is_among(&WORDS, word)
        || word.len() >= LONG_WORDS[0].len()
            && LONG_WORDS.iter().any(|known| letters.clone().eq(known.bytes()))
}
