//! Text that is safe to show.

use std::borrow::Cow;

use tickproof_json::is_harmless;

/// Someone else's text, with whatever a terminal would obey written as an escape.
pub fn harmless(text: &str) -> Cow<'_, str> {
    if text.chars().all(is_harmless) {
        return text.into();
    }
    let shown = |character: char| match is_harmless(character) {
        true => character.to_string(),
        false => character.escape_default().to_string(),
    };
    text.chars().map(shown).collect()
}
