//! Symbols as other programs write them. Symbols are compared by their bytes, so one unseen character would
//! split an instrument in two.

/// A symbol holds a character that no screen shows, or the one that stands for bytes that could not be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the symbol has the {} character U+{:04X}", self.kind(), u32::from(*.0))]
pub struct Invisible(char);

impl Invisible {
    fn kind(self) -> &'static str {
        if self.0 == char::REPLACEMENT_CHARACTER { "undecodable" } else { "invisible" }
    }
}

/// A ref was damaged by decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ref has the undecodable character U+FFFD")]
pub struct Undecodable;

/// Refuses a ref in which a decoder has replaced bytes.
pub fn check_reference(text: &str) -> Result<(), Undecodable> {
    if text.contains(char::REPLACEMENT_CHARACTER) { Err(Undecodable) } else { Ok(()) }
}

/// Unicode's `Default_Ignorable_Code_Point`.
fn is_ignorable(c: char) -> bool {
    matches!(
        u32::from(c),
        0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0x200b..=0x200f | 0x202a..=0x202e
            | 0x2060..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
}

/// `text` without spaces or byte-order marks around it, or the NULs that fill a field of fixed width after it.
pub fn clean_symbol(text: &str) -> Result<&str, Invisible> {
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(text);
    }
    let is_padding = |c: char| c.is_whitespace() || c == '\u{feff}';
    let symbol = text.trim_start_matches(is_padding).trim_end_matches(|c| is_padding(c) || c == '\0');
    let is_invisible = |c: &char| {
        c.is_control()
            || c.is_whitespace() && *c != ' '
            || is_ignorable(*c)
            // The empty Braille pattern, and what stands for annotations, objects and undecodable bytes.
            || matches!(c, '\u{2800}' | '\u{fff9}'..='\u{fffd}')
    };
    // In emoji and many scripts, joiners and variation selectors shape what is shown.
    let shapes = |c: &char| {
        matches!(c, '\u{200c}' | '\u{200d}' | '\u{fe0f}')
            && symbol.chars().any(|c| !c.is_ascii() && !is_invisible(&c))
    };
    symbol.chars().find(|c| is_invisible(c) && !shapes(c)).map_or(Ok(symbol), |c| Err(Invisible(c)))
}
