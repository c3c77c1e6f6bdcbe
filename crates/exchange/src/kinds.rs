//! The one-way step after which a feed takes trades of other kinds than the regular one. Members and relays of releases
//! up to 0.3.0 cannot build an epoch that has such a trade.

use anyhow::{Result, ensure};
use tickproof_core::kind::market_of;
use tickproof_publisher::protocol::Rows;

use crate::admin::{NodeStatus, Order};
use crate::listings::Symbols;
use crate::operator::Operator;
use crate::shared::Shared;

impl Operator {
    /// Lets publishers give trades a kind. It fails unless every member runs and knows of kinds.
    pub async fn enable_kinds(&self) -> Result<()> {
        let (_, leader) = self.wait_for_leader().await?;
        let ready = self.ask_each::<NodeStatus>(&Order::KnowsKinds, |_| true).await;
        for id in leader.members.keys() {
            ensure!(
                ready.iter().any(|member| member.id == *id),
                "exchange-{id} is down or runs a release that knows no kinds; upgrade and start every member first"
            );
        }
        self.tell_leader(&Order::EnableKinds).await.map(drop)
    }
}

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
