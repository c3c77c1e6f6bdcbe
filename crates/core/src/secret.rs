//! Keeps secrets out of events, errors, logs and `Debug`. Whatever quotes an address or a file does so through here.
//!
//! A secret has one of two forms: a part of a URL, or a key in hex or base64. Neither is recognised by its name.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use serde::de::DeserializeOwned;

use crate::Event;

const HIDDEN: &str = "…";
const SCHEMES: [&str; 5] = ["ws", "wss", "tls", "http", "https"];
/// Fewer characters than any key or line of one has, and more than a word.
const KEY_CHARACTERS: usize = 24;

/// An address, valid or not, with only its scheme, host and port. A password or a token may be in any other part.
pub fn hide_address(address: &str) -> Cow<'_, str> {
    let scheme = address.split_once("://").filter(|(it, _)| it.bytes().all(|it| it.is_ascii_alphanumeric()));
    let (scheme, rest) = address.split_at(scheme.map_or(0, |(scheme, _)| scheme.len() + "://".len()));
    let (authority, path) = rest.split_at(rest.find(['/', '?', '#']).unwrap_or(rest.len()));
    let (has_path, has_user) = (!matches!(path, "" | "/"), authority.contains('@'));
    if !has_path && !has_user {
        return address.into();
    } else if path.contains('@') {
        // A password may have a slash in it.
        return [scheme, HIDDEN].concat().into();
    }
    let host = authority.rsplit('@').next().unwrap_or_default();
    [scheme, if has_user { "…@" } else { "" }, host, if has_path { "/…" } else { path }].concat().into()
}

/// Text in which each URL is as [`hide_address`] shows it.
pub fn hide_urls(text: &str) -> Cow<'_, str> {
    if !text.contains("://") {
        return text.into();
    }
    let hide = |word: &str| {
        let before = word.split_once("://")?.0.to_ascii_lowercase();
        let start = SCHEMES.iter().find_map(|scheme| before.strip_suffix(scheme))?.len();
        let end = word.trim_end().trim_end_matches(['"', '\'', '`', ')', ']', ',', ';', ':', '.']).len();
        Some([&word[..start], &hide_address(&word[start..end]), &word[end..]].concat())
    };
    text.split_inclusive(char::is_whitespace).map(|word| hide(word).unwrap_or_else(|| word.into())).collect()
}

/// Text from a file, without any run of characters that is long enough to be a key.
pub fn hide_keys(text: &str) -> String {
    let is_break = |character: char| !character.is_ascii_alphanumeric() && !matches!(character, '+' | '/');
    let runs = text.split_inclusive(is_break).map(|it| it.split_at(it.trim_end_matches(is_break).len()));
    runs.flat_map(|(run, end)| [if run.len() < KEY_CHARACTERS { run } else { HIDDEN }, end]).collect()
}

/// Gives a value that holds addresses a `Debug` that [hides](hide_urls) their secrets.
pub struct Addresses<T>(pub T);

impl<T: fmt::Debug> fmt::Debug for Addresses<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hide_urls(&format!("{:?}", self.0)))
    }
}

/// What is wrong with a TOML file. The parser's own error holds the whole file, and prints the line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct TomlError {
    line: usize,
    message: String,
}

/// Parses any file that a user names, since one of keys may have been named by mistake.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        // A string of the wrong type or value is quoted whole.
        let around =
            error.message().split_once('"').and_then(|(start, rest)| Some([start, rest.rsplit_once('"')?.1]));
        let message = around.map_or_else(|| error.message().into(), |parts| parts.join(HIDDEN));
        TomlError {
            line: before.filter(|byte| *byte == b'\n').count() + 1,
            message: hide_keys(&hide_urls(&message)),
        }
    })
}

impl Event {
    /// The event as an application gets it. See [`hide_address`].
    pub fn without_secrets(mut self) -> Self {
        let (relays, reason) = match &mut self {
            Self::Result { relay, .. } | Self::Rejected { relay, .. } => ([Some(relay), None], None),
            Self::Refused { relay, reason, .. } | Self::Unreachable { relay, reason } => {
                ([Some(relay), None], Some(reason))
            }
            Self::Switched { from, to, reason } => ([Some(from), Some(to)], Some(reason)),
            Self::Ended { reason, .. } => ([None, None], Some(reason)),
            Self::Started { .. }
            | Self::Unchanged { .. }
            | Self::CaughtUp { .. }
            | Self::NeverTraded { .. }
            | Self::Skipped { .. }
            | Self::Stale { .. }
            | Self::SourcesBehind { .. }
            | Self::SourcesCaughtUp { .. }
            | Self::Rewritten { .. } => ([None, None], None),
        };
        relays.into_iter().flatten().for_each(hide_in_place);
        reason.into_iter().for_each(|reason| *reason = hide_urls(reason).into_owned());
        self
    }
}

/// [`hide_address`], with no allocation for an address that has nothing to hide.
pub fn hide_in_place(address: &mut Arc<str>) {
    if let Cow::Owned(hidden) = hide_address(address) {
        *address = hidden.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_may_be_secret_is_hidden() {
        for public in ["a.example:7101", "tls://[::1]:443", "wss://a.example/"] {
            assert_eq!(hide_address(public), public);
        }
        for (text, shown) in [
            ("to wss://a:1/v2/KEY: it closed", "to wss://a:1/…: it closed"),
            (r#"["WS://a?KEY", "ws://b#KEY"]"#, r#"["WS://a/…", "ws://b/…"]"#),
            ("--relay=https://me:K@EY@a/\n", "--relay=https://…@a/\n"),
            ("wss://me:K/EY@a", "wss://…"),
            ("run `x ws://a/KEY`.", "run `x ws://a/…`."),
            ("a ws:// or wss:// URL, in é://", "a ws:// or wss:// URL, in é://"),
        ] {
            assert_eq!([hide_urls(text), hide_urls(shown)], [shown; 2]);
        }
        assert_eq!(
            hide_keys(&format!("LastTransactionPrice = \"{}\"", "a+/1".repeat(6))),
            "LastTransactionPrice = \"…\""
        );
    }
}
