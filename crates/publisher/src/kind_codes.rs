//! Turns a venue's own codes, such as sale conditions, into kinds of trade.

use std::collections::HashMap;

use tickproof_core::{KindError, TradeKind};

use crate::quoted;

/// Stands for every code that is not listed.
const REST: &str = "*";

/// Says which kind each code means. A code is trimmed and then matched whole, in its letter case too.
///
/// ```
/// use tickproof_publisher::KindCodes;
///
/// let codes = KindCodes::new([("odd", "I"), ("odd", "@F I"), ("regular", "*")]).unwrap();
/// assert_eq!(codes.kind(" @F I").unwrap().name(), "odd");
/// assert!(codes.kind("@F").unwrap().is_regular());
/// ```
#[derive(Clone, Debug, Default)]
pub struct KindCodes(HashMap<String, TradeKind>);

/// Why some pairs are no [`KindCodes`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KindCodesError {
    /// This is no kind's name.
    #[error("{} is no kind: {KindError}", quoted(.0))]
    Kind(String),
    /// This code has two meanings.
    #[error("{} is given twice", quoted(.0))]
    Twice(String),
    /// The empty code is given another kind.
    #[error("an empty value always means a regular trade")]
    Empty,
}

impl KindCodes {
    /// From pairs of a kind's name and one of its codes. The code `*` stands for all that are not listed.
    pub fn new<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Self, KindCodesError> {
        let mut codes = HashMap::new();
        for (name, code) in pairs {
            let kind: TradeKind = name.trim().parse().map_err(|_| KindCodesError::Kind(name.into()))?;
            if code.trim().is_empty() && !kind.is_regular() {
                return Err(KindCodesError::Empty);
            } else if codes.insert(code.trim().to_owned(), kind).is_some_and(|earlier| earlier != kind) {
                return Err(KindCodesError::Twice(code.trim().into()));
            }
        }
        Ok(Self(codes))
    }

    /// What a code means, if that has been said. The empty one is regular.
    pub fn kind(&self, code: &str) -> Option<TradeKind> {
        // Whoever lists `F|I` may mean this one code, so `*` does not stand for it.
        let may_be_listed =
            |code: &str| code.contains('|') && code.split('|').all(|part| self.0.contains_key(part.trim()));
        match code.trim() {
            "" => Some(TradeKind::REGULAR),
            code => self.0.get(code).or_else(|| self.0.get(REST).filter(|_| !may_be_listed(code))).copied(),
        }
    }
}
