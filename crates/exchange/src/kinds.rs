//! Which feeds can take trades of other kinds than the regular one, and from when. See [`Feature::Kinds`](crate::Feature).

use tickproof_core::kind::market_of;
use tickproof_publisher::protocol::Rows;

use crate::listings::Symbols;
use crate::shared::Shared;

/// Refuses a feed that has no kinds yet, if a symbol of an earlier release would pass for a kind's lane.
pub(crate) fn check_symbols(listed: &Symbols) -> Result<(), String> {
    let first = listed.keys().filter(|name| !market_of(name).is_empty()).min();
    first.map_or(Ok(()), |name| {
        Err(format!("this feed has the symbol {name:?}, which would pass for a kind of another"))
    })
}

/// Returns the most lanes of rows that have so many `irregular` trades, unless the feed takes none of those yet.
pub(crate) fn admit(shared: &Shared, rows: &Rows, irregular: usize) -> Result<usize, String> {
    if irregular == 0 || shared.ledger.lock().has_kinds {
        return Ok(rows.count as usize + irregular);
    }
    let regular = rows.trades().map_while(Result::ok).take_while(|(kind, _)| kind.is_regular()).count();
    Err(format!(
        "row {} has a kind, and this feed takes only regular trades until its operator runs `tickproof kinds enable`",
        rows.first_row.saturating_add(regular as u64)
    ))
}

#[test]
fn only_a_symbol_that_reads_as_a_lane_bars_kinds() {
    let check = |names: &[&str]| {
        let listed =
            names.iter().map(|name| ((*name).into(), crate::listings::LastTraded::new(Default::default())));
        check_symbols(&listed.collect())
    };
    assert_eq!(check(&["A", "A\x1fodd", "\x1fB"]), Ok(()));
    assert!(check(&["\x1fodd\x1f"]).is_err() && check(&["\x1fodd\x1f", "\x1fodd\x1fA"]).is_err());
    assert!(check(&["A", "\x1fodd\x1fA"]).unwrap_err().contains("\\u{1f}odd\\u{1f}A"));
}
