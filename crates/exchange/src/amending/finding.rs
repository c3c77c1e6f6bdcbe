//! Finds trades by their symbols, refs and approximate times.

use std::collections::{BTreeSet, HashSet};

use tickproof_core::{Epoch, Trade};
use tickproof_forest::{Unavailable, View};
use tickproof_publisher::protocol::Found;
use tickproof_publisher::{Sought, Unmatched, quoted};

use super::round::Basis;

/// Each row's trade, unless some row has none or several. A busted trade counts, so that a repeat never moves on to another.
///
/// It calls `goes_on` after each epoch that it has read. Once that says no, the outcome means nothing.
pub(super) fn find(
    basis: &Basis,
    rows: &[Sought],
    goes_on: &dyn Fn() -> bool,
) -> Result<Result<Vec<Found>, Unmatched>, Unavailable> {
    let (mut trades, mut reasons) = (Vec::new(), Vec::new());
    for (index, (row, matches)) in rows.iter().zip(search(&basis.view, rows, goes_on)?).enumerate() {
        let described = || {
            let (symbol, reference) = (quoted(&row.symbol), quoted(&row.reference));
            format!("in {symbol} with the ref {reference} within a minute of that time")
        };
        let reason = match matches.as_deref() {
            Some([only]) => {
                trades.push(only.clone());
                continue;
            }
            Some([]) => format!("the exchange has signed no trade {}", described()),
            Some([one, other, ..]) => format!(
                "trades {} and {} are both {}; amend the one that you mean by its seq",
                one.seq.0,
                other.seq.0,
                described()
            ),
            None => "the minute before that time is older than the exchange keeps trades".into(),
        };
        reasons.push((index, reason));
    }
    if reasons.is_empty() {
        return basis.present(&trades).map(Ok);
    }
    let count = reasons.len();
    reasons.truncate(Unmatched::MAX_REASONS);
    Ok(Err(Unmatched { count, reasons, applied: 0 }))
}

/// Up to two matches for each row, or `None` if trades near it have expired. No epoch is read twice.
fn search(
    view: &View,
    rows: &[Sought],
    goes_on: &dyn Fn() -> bool,
) -> Result<Vec<Option<Vec<Trade>>>, Unavailable> {
    let around = |ns: u64| (ns.saturating_sub(Sought::MARGIN_NS), ns.saturating_add(Sought::MARGIN_NS));
    let epochs_of = |row: &Sought| {
        let ((from_ns, to_ns), epoch_at) = (around(row.near_ns), |ns| view.feed().epoch_at(ns));
        epoch_at(from_ns).map_or(0, |first| first.0)
            ..epoch_at(to_ns).map_or(0, |last| last.0 + 1).min(view.end().0)
    };
    let refs: HashSet<_> = rows.iter().map(|row| &*row.reference).collect();
    let mut wanting: BTreeSet<_> = rows
        .iter()
        .enumerate()
        .map(|(index, row)| (&*row.reference, &*row.symbol, row.near_ns, index))
        .collect();
    let symbols: HashSet<_> = rows.iter().map(|row| &*row.symbol).collect();
    let mut spans = Vec::from_iter(rows.iter().map(epochs_of));
    spans.sort_unstable_by_key(|span| span.start);

    let (mut matches, mut next, mut kept_from) = (vec![Vec::new(); rows.len()], 0, 0);
    for span in spans {
        for epoch in (next.max(span.start)..span.end).take_while(|_| goes_on()) {
            next = epoch + 1;
            let is_sought =
                |symbol: &str, reference: &str| refs.contains(reference) && symbols.contains(symbol);
            let trades = match view.trades_where(Epoch(epoch), is_sought) {
                Err(Unavailable::Expired) => {
                    kept_from = next;
                    continue;
                }
                trades => trades?,
            };
            for trade in trades {
                let (Some(&reference), Some(&symbol)) =
                    (refs.get(&*trade.reference), symbols.get(&*trade.symbol))
                else {
                    continue;
                };
                let (from_ns, to_ns) = around(trade.time_ns);
                let near = (reference, symbol, from_ns, 0)..=(reference, symbol, to_ns, usize::MAX);
                for row @ (.., index) in Vec::from_iter(wanting.range(near).copied()) {
                    matches[index].push(trade.clone());
                    if matches[index].len() == 2 {
                        wanting.remove(&row);
                    }
                }
            }
        }
    }
    let is_kept = |row| epochs_of(row).start >= kept_from;
    Ok(rows.iter().zip(matches).map(|(row, matches)| is_kept(row).then_some(matches)).collect())
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, Feed, Price, PublicKey, Qty, RootKey, Seq, Side, Signer, Submission};
    use tickproof_forest::{Batch, Forest, Retention};

    use super::*;

    const SECOND: u64 = 1_000_000_000;

    /// Each epoch of 2 s starts with a trade. Symbols alternate, and refs come again every 100 s.
    #[test]
    fn a_search_finds_what_a_look_at_every_trade_does() {
        let (root, dir) = (RootKey::new(&[1; 32]), tempfile::tempdir().unwrap());
        let feed = Feed {
            id: Digest([2; 32]),
            root_key: root.public(),
            genesis_ns: 200 * SECOND,
            epoch_ns: 2 * SECOND,
        };
        let delegation = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let signer = Signer::new(&[3; 32], delegation).unwrap();
        let mut forest = Forest::create(dir.path(), feed, Retention::FOR_EVER).unwrap();
        let trades = Vec::from_iter((0..140).map(|epoch| Sought {
            symbol: ["TIN", "ZINC"][epoch as usize % 2].into(),
            reference: (epoch % 50 / 2).to_string(),
            near_ns: feed.start_ns(Epoch(epoch)),
        }));
        for (epoch, Sought { symbol, reference, near_ns }) in (0..).zip(&trades) {
            let mut batch = Batch::new(Seq(epoch + 1));
            batch.push(
                *near_ns,
                &Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference },
            );
            forest.extend(batch.index(&feed, Epoch(epoch)), Vec::new(), &signer).unwrap();
        }
        forest.flush().unwrap();

        let times =
            (0..300).rev().flat_map(|at| [0, 1, 2].map(|ns| (at * 2 * SECOND + ns).saturating_sub(1)));
        let rows =
            Vec::from_iter(times.chain([u64::MAX]).map(|near_ns| Sought { near_ns, ..trades[3].clone() }));
        let expected = |row: &Sought| {
            let fits = |trade: &Sought| {
                (&trade.symbol, &trade.reference) == (&row.symbol, &row.reference)
                    && trade.near_ns.abs_diff(row.near_ns) <= Sought::MARGIN_NS
            };
            Vec::from_iter((1..).zip(&trades).filter(|(_, trade)| fits(trade)).map(|(seq, _)| seq))
        };
        assert_eq!(BTreeSet::from_iter(rows.iter().map(|row| expected(row).len())), [0, 1, 2].into());
        for rows in rows.chunks(1).chain([&rows[..]]) {
            for (row, found) in rows.iter().zip(search(&forest.view(), rows, &|| true).unwrap()) {
                assert_eq!(
                    Vec::from_iter(found.unwrap().iter().map(|trade| trade.seq.0)),
                    expected(row),
                    "{row:?}"
                );
            }
        }
    }
}
