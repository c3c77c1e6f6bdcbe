//! Which rows of another program's table are trades.

use std::collections::HashSet;

use tickproof_core::{KindError, Submission, TradeKind};

use crate::totals::is_label;
use crate::{
    Invisible, KindCodes, Sums, TradeError, Undecodable, check_reference, check_trade, clean_symbol,
};

/// Why a row is not taken for a trade.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    /// It has this label. See [`RowRules::no_totals`].
    #[error("{} may label a row of totals", quoted(.0))]
    Total(String),
    /// Its numbers are those of a total. See [`RowRules::no_totals`].
    #[error(
        "it may be a row of totals, since its qty is the sum of other rows', and its price their sum or average"
    )]
    Sum,
    /// It has this action. See [`RowRules::new_actions`].
    #[error("the action {} may not be a new trade, and publishing a row never cancels or corrects another", quoted(.0))]
    Action(String),
    /// It has this symbol. See [`RowRules::symbols`].
    #[error("the symbol {} is not listed", quoted(.0))]
    Unlisted(String),
    /// Its kind is this, which is no kind's name.
    #[error("{} is no kind of trade: {KindError}", quoted(.0))]
    Kind(String),
    /// Its kind has this code. See [`RowRules::kinds`].
    #[error("no kind of trade is given for {}", quoted(.0))]
    Code(String),
    /// Its symbol is damaged.
    #[error(transparent)]
    Symbol(#[from] Invisible),
    /// Its ref is damaged.
    #[error(transparent)]
    Reference(#[from] Undecodable),
    /// The feed cannot carry it.
    #[error(transparent)]
    Limit(#[from] TradeError),
}

/// What the user has said about a table's rows. By default, a row that may be something other than a trade is refused.
///
/// ```
/// # use tickproof_core::{Price, Qty, Side, Submission};
/// use tickproof_publisher::RowRules;
///
/// let row = Submission { symbol: "TOTAL", price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
/// assert!(RowRules::default().admit(row, []).is_err());
/// assert_eq!(RowRules { no_totals: true, ..RowRules::default() }.admit(row, []), Ok(row));
/// assert!(RowRules::default().check_action("cancel").is_err());
/// ```
#[derive(Clone, Debug, Default)]
pub struct RowRules {
    /// The table has no rows of totals, so a label such as `Total` or `SUM` belongs to a trade.
    pub no_totals: bool,
    /// The only symbols that may trade. None of them is taken for the label of a total.
    pub symbols: Option<HashSet<String>>,
    /// The actions that mean a new trade, besides `new` and the empty one.
    pub new_actions: Vec<String>,
    /// What the values in the column of kinds mean, unless they are the kinds' own names.
    pub kinds: Option<KindCodes>,
}

impl RowRules {
    /// Each value in a column with this heading, in any case, must pass [`check_action`](Self::check_action).
    pub const ACTION: &str = "action";

    /// Refuses a row that may cancel or correct a trade.
    pub fn check_action(&self, action: &str) -> Result<(), RowError> {
        let mut known = ["", "new"].into_iter().chain(self.new_actions.iter().map(String::as_str));
        match known.any(|word| word.eq_ignore_ascii_case(action.trim())) {
            true => Ok(()),
            false => Err(RowError::Action(action.into())),
        }
    }

    /// Refuses a trade that may be the total of the rows `above` it, and otherwise adds it to them. If the whole table is read
    /// before any row is published, end with [`Sums::are_in_first_row`].
    pub fn check_sums(&self, above: &mut Sums, trade: &Submission<'_>) -> Result<(), RowError> {
        if self.no_totals || self.symbols.is_some() {
            return Ok(());
        } else if above.are_in(trade) {
            return Err(RowError::Sum);
        }
        above.add(trade);
        Ok(())
    }

    /// Reads a value in the column of kinds.
    pub fn kind(&self, value: &str) -> Result<TradeKind, RowError> {
        match &self.kinds {
            Some(codes) => codes.kind(value).ok_or_else(|| RowError::Code(value.trim().into())),
            None => value.trim().parse().map_err(|_| RowError::Kind(value.trim().into())),
        }
    }

    /// Returns the row's trade with its symbol [cleaned](clean_symbol). `others` are the row's other fields, any of which
    /// may label a total.
    pub fn admit<'a: 'b, 'b>(
        &self,
        row: Submission<'a>,
        others: impl IntoIterator<Item = &'b [u8]>,
    ) -> Result<Submission<'a>, RowError> {
        check_reference(row.reference)?;
        let trade = Submission { symbol: clean_symbol(row.symbol)?, ..row };
        check_trade(&trade)?;
        if self.symbols.as_ref().is_some_and(|listed| !listed.contains(trade.symbol)) {
            return Err(RowError::Unlisted(trade.symbol.into()));
        }
        let symbol = if self.symbols.is_some() { "" } else { trade.symbol };
        [symbol, trade.reference].into_iter().try_for_each(|field| self.check_label(field.as_bytes()))?;
        others.into_iter().try_for_each(|field| self.check_label(field))?;
        Ok(trade)
    }

    fn check_label(&self, field: &[u8]) -> Result<(), RowError> {
        match !self.no_totals && is_label(field) {
            true => Err(RowError::Total(String::from_utf8_lossy(field).into())),
            false => Ok(()),
        }
    }
}

/// A table's text, made short and safe for a terminal.
pub fn quoted(text: &str) -> String {
    let shown: String = text.chars().take(40).collect();
    format!("{shown:?}{}", if shown.len() < text.len() { "…" } else { "" })
}
