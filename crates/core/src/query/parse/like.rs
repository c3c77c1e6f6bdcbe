//! `LIKE`, of which only a prefix can be proven: the names that share one lie together.

use super::{Conditions, Parser};
use crate::{MAX_SYMBOL_BYTES, QueryError, TradeKind};

impl Parser<'_> {
    /// Reads a pattern, and narrows `conditions` to it.
    pub(super) fn like(&mut self, conditions: &mut Conditions) -> Result<(), QueryError> {
        let prefix =
            prefix(&self.next.unquoted().unwrap_or_default()).map_err(|advice| self.unexpected(advice))?;
        if prefix.len() > MAX_SYMBOL_BYTES || prefix.starts_with(TradeKind::MARK) {
            return Err(self.unexpected(&format!(
                "a prefix has at most {MAX_SYMBOL_BYTES} bytes, and does not start with U+001F"
            )));
        } else if prefix.starts_with(&conditions.prefix) {
            conditions.prefix = prefix;
        } else if !conditions.prefix.starts_with(&prefix) {
            conditions.symbols = Some(Vec::new());
        }
        self.take();
        Ok(())
    }
}

fn prefix(pattern: &str) -> Result<String, &'static str> {
    let (mut rest, mut prefix) = (pattern.chars(), String::new());
    loop {
        match rest.next() {
            Some('%') if rest.as_str().is_empty() => return Ok(prefix),
            None | Some('%') => {
                return Err("LIKE takes a prefix and then one %, in single quotes, as in LIKE 'CU%'");
            }
            Some('_') => {
                return Err(
                    r"LIKE takes only a prefix, and no _ for any one character; write \_ for an underscore",
                );
            }
            Some('\\') => prefix
                .push(rest.next().filter(|next| r"%_\".contains(*next)).ok_or(r"write \\ for a backslash")?),
            Some(other) => prefix.push(other),
        }
    }
}
