//! The labels that reports give their rows of totals. No list of them is complete.

/// A label begins or ends with one of these, in any case.
const WORDS: [&str; 8] = ["total", "totals", "sum", "summa", "summe", "gesamt", "totale", "totaal"];

/// The same, but a `-` or `_` may stand inside them. The shortest is first.
const LONG_WORDS: [&str; 5] = ["subtotal", "grandtotal", "gesamtergebnis", "gesamtsumme", "zwischensumme"];

pub(crate) fn is_label(field: &[u8]) -> bool {
    match field.trim_ascii() {
        // A number or a time.
        [] | [b'0'..=b'9', .., b'0'..=b'9'] => false,
        // `All` heads the margin of a pivot table in pandas, and `ALL` is a ticker.
        field if field == b"All" || field.eq_ignore_ascii_case(b"average") => true,
        field => {
            let mut words = words(field);
            words.next().is_some_and(is_word) || words.next_back().is_some_and(is_word)
        }
    }
}

fn words(field: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    field
        .split(|byte| matches!(byte, b' ' | b'\t' | b':' | b'*' | b'(' | b')' | b'"'))
        .map(|word| word.strip_suffix(b".").unwrap_or(word))
        .filter(|word| !word.is_empty())
}

fn is_word(word: &[u8]) -> bool {
    let letters = word.iter().filter(|byte| !matches!(byte, b'-' | b'_')).map(u8::to_ascii_lowercase);
    WORDS.iter().any(|known| word.eq_ignore_ascii_case(known.as_bytes()))
        || word.len() >= LONG_WORDS[0].len()
            && LONG_WORDS.iter().any(|known| letters.clone().eq(known.bytes()))
}
