//! Strings and numbers, written without allocating in the usual cases.

use tickproof_core::Decimal;

/// False for characters that a terminal obeys, that break a line, or that reorder the text around them.
pub fn is_harmless(character: char) -> bool {
    !character.is_control()
        && !matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Appends text as a JSON string, with all that is not [harmless](is_harmless) escaped.
pub fn write_string(out: &mut Vec<u8>, text: &str) {
    out.push(b'"');
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~') && byte != b'"' && byte != b'\\') {
        out.extend_from_slice(text.as_bytes());
    } else {
        for character in text.chars() {
            match character {
                '"' | '\\' => out.extend_from_slice(&[b'\\', character as u8]),
                _ if is_harmless(character) => {
                    out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes())
                }
                _ => out.extend_from_slice(format!("\\u{:04x}", u32::from(character)).as_bytes()),
            }
        }
    }
    out.push(b'"');
}

/// Appends an integer's digits.
pub fn write_integer(out: &mut Vec<u8>, value: u64) {
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// Appends what the decimal's `Display` prints, several times faster where it fits 128 bits.
pub fn write_decimal(out: &mut Vec<u8>, decimal: Decimal) {
    let (magnitude, mut buffer) = (decimal.units.unsigned_abs(), itoa::Buffer::new());
    let digits = match (u64::try_from(magnitude), u128::try_from(magnitude)) {
        (Ok(narrow), _) => buffer.format(narrow),
        (_, Ok(wide)) => buffer.format(wide),
        _ => return out.extend_from_slice(decimal.to_string().as_bytes()),
    };
    if decimal.units < 0 {
        out.push(b'-');
    }
    let decimals = usize::from(decimal.decimals);
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(decimals));
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole.as_bytes() });
    let significant = fraction.trim_end_matches('0');
    if !significant.is_empty() {
        out.push(b'.');
        out.resize(out.len() + decimals - fraction.len(), b'0');
        out.extend_from_slice(significant.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::I256;

    use super::*;

    #[test]
    fn decimals_print_as_display_does() {
        let powers =
            (0..70).map(|power| I256::new(10).pow(power)).chain((0..250u32).map(|bits| I256::ONE << bits));
        for units in powers.flat_map(|power| [power - 1, power, power + 1, -power, power * 5]) {
            for decimals in [9, 18] {
                let (decimal, mut out) = (Decimal { units, decimals }, Vec::new());
                write_decimal(&mut out, decimal);
                assert_eq!(String::from_utf8(out).unwrap(), decimal.to_string());
            }
        }
    }

    #[test]
    fn any_text_round_trips_and_is_harmless() {
        let every: String = ('\0'..='\u{3000}').chain(['😀']).collect();
        for text in ["", "COPPER", "a\"b", "a\\b", "\u{7f}", &every] {
            let mut out = Vec::new();
            write_string(&mut out, text);
            assert_eq!(serde_json::from_slice::<String>(&out).unwrap(), text);
            assert!(String::from_utf8(out).unwrap().chars().all(is_harmless));
        }
    }
}
