//! Symbols as other programs write them. Symbols are compared by their bytes, so one unseen character would
//! split an instrument in two.

/// A symbol holds a character that no screen shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the symbol has the invisible character U+{:04X}", u32::from(*.0))]
pub struct Invisible(char);

/// `text` without a byte-order mark, spaces around it or the NULs that fill a field of fixed width.
pub fn clean_symbol(text: &str) -> Result<&str, Invisible> {
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(text);
    }
    let is_padding = |c: char| c.is_whitespace() || c == '\u{feff}';
    let symbol = text.trim_start_matches(is_padding).trim_end_matches(|c| is_padding(c) || c == '\0');
    let is_invisible = |c: &char| {
        c.is_control()
            || c.is_whitespace() && *c != ' '
            || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}')
            || matches!(c, '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
    };
    // In emoji and many scripts, joiners and variation selectors shape what is shown.
    let shapes = |c: &char| {
        matches!(c, '\u{200c}' | '\u{200d}' | '\u{fe0f}')
            && symbol.chars().any(|c| !c.is_ascii() && !is_invisible(&c))
    };
    symbol.chars().find(|c| is_invisible(c) && !shapes(c)).map_or(Ok(symbol), |c| Err(Invisible(c)))
}
