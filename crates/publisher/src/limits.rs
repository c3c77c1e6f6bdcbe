//! What the feed can carry of one trade.

use tickproof_core::{MAX_REFERENCE_BYTES, MAX_SYMBOL_BYTES, Submission, TradeKind};

/// Why a submission cannot become a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TradeError {
    /// The empty name stands for the whole market in proofs.
    #[error("the symbol is empty")]
    EmptySymbol,
    /// See [`MAX_SYMBOL_BYTES`].
    #[error("the symbol is longer than {MAX_SYMBOL_BYTES} bytes")]
    LongSymbol,
    /// See [`MAX_REFERENCE_BYTES`].
    #[error("the ref is longer than {MAX_REFERENCE_BYTES} bytes")]
    LongReference,
    /// See [`TradeKind::MARK`].
    #[error("the symbol starts with the character U+001F, which marks a kind of trade")]
    MarkedSymbol,
}

/// Checks the limits on one trade.
pub fn check_trade(trade: &Submission<'_>) -> Result<(), TradeError> {
    match (trade.symbol.len(), trade.reference.len()) {
        (0, _) => Err(TradeError::EmptySymbol),
        (symbol, _) if symbol > MAX_SYMBOL_BYTES => Err(TradeError::LongSymbol),
        (_, reference) if reference > MAX_REFERENCE_BYTES => Err(TradeError::LongReference),
        _ if trade.symbol.starts_with(TradeKind::MARK) => Err(TradeError::MarkedSymbol),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trade_has_a_symbol_and_neither_that_nor_its_ref_is_too_long() {
        let check = |symbol, reference| {
            let ((price, qty, side), [symbol, reference]) =
                (Default::default(), [symbol, reference].map(|bytes| "s".repeat(bytes)));
            check_trade(&Submission { symbol: &symbol, price, qty, side, reference: &reference })
        };
        assert_eq!([check(1, 0), check(MAX_SYMBOL_BYTES, MAX_REFERENCE_BYTES)], [Ok(()), Ok(())]);
        assert_eq!(check(0, 0), Err(TradeError::EmptySymbol));
        assert_eq!(check(MAX_SYMBOL_BYTES + 1, 0), Err(TradeError::LongSymbol));
        assert_eq!(check(1, MAX_REFERENCE_BYTES + 1), Err(TradeError::LongReference));
    }
}
