//! Kinds of trade, and the names of their lanes.
//!
//! Each kind has a lane for every symbol, and a *market* lane that holds all its trades. A regular lane has its symbol's
//! name, and the regular market's is empty. Any other kind puts `␟kind␟` before those, so its lanes lie together in the
//! order of names, with its market's first.
//!
//! Releases up to 0.3.0 would sign any text as a symbol, so a name alone proves no kind. See [`Naming`].

use std::borrow::Cow;
use std::{fmt, str::FromStr};

/// The most letters in a kind's name.
pub const MAX_KIND_BYTES: usize = 15;

/// What a publisher says that a trade is, such as `odd`, `block` or `late`. A query counts only the kinds that it names,
/// or else [regular](Self::REGULAR) trades. Get one from `str::parse`. Kinds sort by their names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeKind([u8; MAX_KIND_BYTES]);

/// Some text is no kind's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a kind has 1 to {MAX_KIND_BYTES} lower-case letters from a to z")]
pub struct KindError;

impl TradeKind {
    /// That of a trade for which none is given.
    pub const REGULAR: Self = Self(*b"regular\0\0\0\0\0\0\0\0");
    /// Stands on both sides of the kind in a lane's name. No new symbol may start with it.
    pub const MARK: char = '\x1f';

    /// Its name.
    pub fn name(&self) -> &str {
        let length = self.0.iter().position(|byte| *byte == 0).unwrap_or(MAX_KIND_BYTES);
        str::from_utf8(&self.0[..length]).expect("it has only letters")
    }

    /// Whether it is [`Self::REGULAR`].
    #[inline]
    pub fn is_regular(self) -> bool {
        self == Self::REGULAR
    }

    /// The name of the lane that holds a symbol's trades of this kind, or for the empty symbol all of them.
    #[inline]
    pub fn lane(self, symbol: &str) -> Cow<'_, str> {
        if self.is_regular() { symbol.into() } else { ["\x1f", self.name(), "\x1f", symbol].concat().into() }
    }

    /// The kind and the symbol in a lane's name.
    #[inline]
    pub fn of_lane(lane: &str) -> (Self, &str) {
        let (kind, symbol) = split(lane);
        (if symbol.len() == lane.len() { Self::REGULAR } else { Self::from_letters(kind) }, symbol)
    }

    fn from_letters(name: &str) -> Self {
        let mut letters = [0; MAX_KIND_BYTES];
        letters[..name.len()].copy_from_slice(name.as_bytes());
        Self(letters)
    }
}

fn is_name(text: &str) -> bool {
    (1..=MAX_KIND_BYTES).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_lowercase())
}

/// The names of a lane's kind and symbol.
#[inline]
fn split(lane: &str) -> (&str, &str) {
    let parts = lane.strip_prefix(TradeKind::MARK).and_then(|rest| rest.split_once(TradeKind::MARK));
    parts.filter(|(kind, _)| is_name(kind) && *kind != "regular").unwrap_or(("regular", lane))
}

/// The name of the market lane that also holds this lane's trades, on a feed with kinds.
#[inline]
pub fn market_of(lane: &str) -> &str {
    &lane[..lane.len() - split(lane).1.len()]
}

/// How to read the names in a proof. Each is a regular symbol's, whatever it looks like, until the proof shows a
/// [fence](crate::proof::name::SignedName). Only a feed with kinds signs one, and none of its symbols looks like a kind's
/// lane. A proof shows a kind's market, which has a fence, before any other lane of that kind.
#[derive(Clone, Copy, Debug, Default)]
pub struct Naming {
    /// Whether a fence has been shown.
    pub has_kinds: bool,
}

impl Naming {
    /// The names of a lane's kind and symbol.
    #[inline]
    pub(crate) fn split(self, lane: &str) -> (&str, &str) {
        if self.has_kinds { split(lane) } else { ("regular", lane) }
    }

    /// A lane's kind and symbol.
    #[inline]
    pub(crate) fn read(self, lane: &str) -> (TradeKind, &str) {
        if self.has_kinds { TradeKind::of_lane(lane) } else { (TradeKind::REGULAR, lane) }
    }

    /// The name of the market lane that also holds this lane's trades.
    #[inline]
    pub fn market_of(self, lane: &str) -> &str {
        if self.has_kinds { market_of(lane) } else { "" }
    }

    /// Whether a lane holds the trades of every symbol.
    #[inline]
    pub fn is_market(self, lane: &str) -> bool {
        self.split(lane).1.is_empty()
    }
}

impl Default for TradeKind {
    fn default() -> Self {
        Self::REGULAR
    }
}

/// The empty text is regular too.
impl FromStr for TradeKind {
    type Err = KindError;

    fn from_str(name: &str) -> Result<Self, KindError> {
        match name {
            "" => Ok(Self::REGULAR),
            _ if is_name(name) => Ok(Self::from_letters(name)),
            _ => Err(KindError),
        }
    }
}

impl fmt::Display for TradeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl fmt::Debug for TradeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_gives_back_its_kind_and_symbol() {
        for kind in ["", "regular", "a", "abcdefghijklmno"].map(|name| name.parse::<TradeKind>().unwrap()) {
            for symbol in ["", "IBM", "A\x1fodd", "é"] {
                assert_eq!(TradeKind::of_lane(&kind.lane(symbol)), (kind, symbol));
                assert_eq!(market_of(&kind.lane(symbol)), kind.lane(""));
            }
        }
    }

    #[test]
    fn a_symbol_that_only_resembles_a_lane_is_regular() {
        for symbol in ["\x1f", "\x1fodd", "\x1f\x1fA", "\x1fOdd\x1fA", "\x1fregular\x1fA", "A\x1fodd\x1f"] {
            assert_eq!(TradeKind::of_lane(symbol), (TradeKind::REGULAR, symbol));
        }
    }

    #[test]
    fn a_kind_has_up_to_fifteen_lower_case_letters() {
        for name in ["Odd", "odd lot", "o1", "é", "abcdefghijklmnop", " ", "a\0"] {
            assert_eq!(name.parse::<TradeKind>(), Err(KindError), "{name}");
        }
    }
}
