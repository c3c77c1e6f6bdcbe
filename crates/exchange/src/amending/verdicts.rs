//! Which of the rows for one trade are repeats, which are new, and which do not match.

use std::collections::{HashMap, HashSet};

use tickproof_core::Trade;
use tickproof_publisher::{Amendment, quoted};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It equals the trade's amendment with this index, which is an earlier one or a new row before it.
    Repeat(usize),
    /// It is the trade's next amendment.
    New,
    Unmatched(String),
}

/// Judges the `rows` that name one trade, in order, given all its `earlier` amendments. `read` gives the trade, or why no
/// amendment can be made to it, and is called only if some row is no repeat. So a repeat outlasts its trade's retention.
pub(super) fn judge<E>(
    rows: &[&Amendment],
    earlier: &[&Amendment],
    mut read: impl FnMut() -> Result<Result<Trade, String>, E>,
) -> Result<Vec<Verdict>, E> {
    // A time says which trade a row is for, and is no part of the change.
    let change = |row: &Amendment| Amendment { was_time_ns: 0, ..row.clone() };
    let mut places: HashMap<_, _> = earlier.iter().copied().map(change).zip(0..).collect();
    let time_ns = match earlier.first() {
        Some(amended) => Some(amended.was_time_ns),
        None => read()?.ok().map(|reported| reported.time_ns),
    };
    let (mut newest, mut count) = (earlier.last().copied(), earlier.len());
    let (mut verdicts, mut given) = (Vec::new(), HashSet::new());
    for (index, &row) in rows.iter().enumerate() {
        if let Some(reason) = time_ns.and_then(|time_ns| other_time(row, time_ns)) {
            verdicts.push(Verdict::Unmatched(reason));
            continue;
        }
        // It could be a repeat, or be meant to undo the row before it.
        let is_ambiguous = !given.insert(change(row)) && rows[index - 1].now == Some(row.was);
        verdicts.push(match places.get(&change(row)) {
            _ if is_ambiguous => Verdict::Unmatched(
                "an earlier row is the same; remove this one, or give it a new id to make the change again"
                    .into(),
            ),
            Some(place) => Verdict::Repeat(*place),
            None => match read()?.and_then(|reported| compare(row, reported, newest)) {
                Ok(()) => {
                    places.insert(change(row), count);
                    (newest, count) = (Some(row), count + 1);
                    Verdict::New
                }
                Err(reason) => Verdict::Unmatched(reason),
            },
        });
    }
    if let Some(last @ Verdict::Repeat(_)) = verdicts.last_mut()
        && newest.is_some_and(|newest| is_undone(rows, newest))
    {
        *last = Verdict::Unmatched(
            "this change was made before, and has been undone since; remove the row if you are repeating an earlier run, or \
             give it a new id to make the change again"
                .into(),
        );
    }
    Ok(verdicts)
}

/// Whether the `newest` amendment has put the trade back where these rows could change it again, and no id says if they are to.
fn is_undone(rows: &[&Amendment], newest: &Amendment) -> bool {
    rows.last().is_some_and(|last| last.id.is_empty() && last.now != newest.now)
        && rows.iter().any(|row| Some(row.was) == newest.now)
}

/// Why a row is for another trade than the one that has its number and this time.
fn other_time(row: &Amendment, time_ns: u64) -> Option<String> {
    let given = Some(row.was_time_ns).filter(|given| *given != time_ns)?;
    Some(format!(
        "trade {} has time_ns {time_ns}, not {given}; if a recovery or a rollback gave the row's trade up, remove the row",
        row.seq.0
    ))
}

fn compare(row: &Amendment, reported: Trade, newest: Option<&Amendment>) -> Result<(), String> {
    let (seq, Trade { symbol, price, qty, .. }) = (row.seq.0, reported);
    match newest.map_or(Some((price, qty)), |newest| newest.now) {
        _ if *symbol != *row.symbol => {
            Err(format!("trade {seq} is in {}, not {}", quoted(&symbol), quoted(&row.symbol)))
        }
        None => Err(format!("trade {seq} has been busted, and a bust is final")),
        Some((price, qty)) if (price, qty) != row.was => {
            let has = if newest.is_some() { "has been corrected to" } else { "has" };
            Err(format!("trade {seq} {has} price {price} and qty {qty}, not {} and {}", row.was.0, row.was.1))
        }
        Some(_) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Price, Qty, Seq, Side, TradeKind};

    use super::*;

    /// A price of 0 stands for a bust.
    fn row(was: i64, now: i64, id: &str) -> Amendment {
        let now = (now != 0).then_some((Price(now), Qty(1)));
        Amendment {
            seq: Seq(7),
            symbol: "TIN".into(),
            was: (Price(was), Qty(1)),
            now,
            id: id.into(),
            was_time_ns: 5,
        }
    }

    fn verdicts(rows: &[&Amendment], earlier: &[&Amendment]) -> Vec<Verdict> {
        judge(rows, earlier, reported).unwrap()
    }

    fn reported() -> Result<Result<Trade, String>, ()> {
        let (symbol, reference, side, kind) = ("TIN".into(), "".into(), Side::Buy, TradeKind::REGULAR);
        let trade =
            Trade { seq: Seq(7), time_ns: 5, symbol, price: Price(1), qty: Qty(1), side, reference, kind };
        Ok(Ok(trade))
    }

    #[test]
    fn a_row_for_a_lost_trade_is_neither_applied_to_its_successor_nor_taken_for_a_repeat() {
        let [own, lost] = &[5, 4].map(|was_time_ns| Amendment { was_time_ns, ..row(1, 0, "") });
        for earlier in [&[][..], &[own]] {
            let verdict = verdicts(&[lost], earlier).remove(0);
            assert!(matches!(verdict, Verdict::Unmatched(reason) if reason.contains("has time_ns 5, not 4")));
        }
    }

    /// The new ones, unless any row is refused.
    fn accepted<'a>(rows: &[&'a Amendment], earlier: &[&Amendment]) -> Option<Vec<&'a Amendment>> {
        let verdicts = verdicts(rows, earlier);
        let new = rows.iter().zip(&verdicts).filter(|(_, verdict)| **verdict == Verdict::New);
        (!verdicts.iter().any(|it| matches!(it, Verdict::Unmatched(_))))
            .then(|| new.map(|(row, _)| *row).collect())
    }

    #[test]
    fn a_row_that_does_not_match_is_told_what_the_trade_has() {
        let reason = |row: Amendment, earlier: &[&Amendment]| match &verdicts(&[&row], earlier)[0] {
            Verdict::Unmatched(reason) => reason.replace("0.00000000", ""),
            other => panic!("{other:?}"),
        };
        let zinc = Amendment { symbol: "ZINC".into(), ..row(1, 0, "") };
        assert_eq!(reason(zinc, &[]), "trade 7 is in \"TIN\", not \"ZINC\"");
        assert_eq!(reason(row(2, 0, ""), &[]), "trade 7 has price 1 and qty 1, not 2 and 1");
        let larger = Amendment { was: (Price(1), Qty(2)), ..row(1, 0, "") };
        assert_eq!(reason(larger, &[]), "trade 7 has price 1 and qty 1, not 1 and 2");
        assert!(reason(row(1, 0, ""), &[&row(1, 2, "")]).contains("has been corrected to price 2"));
        assert!(reason(row(1, 0, "again"), &[&row(1, 0, "")]).ends_with("a bust is final"));
    }

    #[test]
    fn the_same_change_is_made_again_only_with_a_new_id() {
        let [up, down, again] = &[row(1, 2, ""), row(2, 1, ""), row(1, 2, "again")];
        assert_eq!(verdicts(&[up, again], &[up, down]), [Verdict::Repeat(0), Verdict::New]);
        assert_eq!(verdicts(&[up, up], &[]), [Verdict::New, Verdict::Repeat(0)]);
        assert_eq!(accepted(&[up, down, up], &[]), None);
        assert_eq!(accepted(&[up], &[up, down]), None);
        assert_eq!(accepted(&[down, up], &[up]), None);
        assert_eq!(accepted(&[up, down], &[up, down]), Some(Vec::new()));
    }

    #[test]
    fn a_repeat_needs_no_trade() {
        let bust = &row(1, 0, "");
        assert_eq!(judge(&[bust], &[bust], || Err("expired")), Ok(vec![Verdict::Repeat(0)]));
    }

    /// Every list of up to `length` of these.
    fn lists(all: &[Amendment], length: usize) -> Vec<Vec<&Amendment>> {
        let shorter = if length > 0 { lists(all, length - 1) } else { Vec::new() };
        let longer = shorter.iter().flat_map(|list| all.iter().map(move |row| [&list[..], &[row]].concat()));
        longer.chain([Vec::new()]).collect()
    }

    /// A leader can fail when any number of a request's new rows are committed.
    #[test]
    fn every_short_request_ends_the_same_wherever_it_is_cut_and_repeated() {
        let changes = [(1, 0), (1, 2), (2, 0), (2, 1), (2, 3), (3, 1)];
        let all =
            Vec::from_iter(changes.iter().flat_map(|(was, now)| ["", "x"].map(|id| row(*was, *now, id))));
        let (requests, mut cuts) = (lists(&all, 3), 0);
        let logs: HashSet<_> = requests.iter().filter_map(|first| accepted(first, &[])).collect();
        for (log, request) in logs.iter().flat_map(|log| requests.iter().map(move |request| (log, request))) {
            let Some(new) = accepted(request, log) else { continue };
            let whole = [&log[..], &new].concat();
            let versions = [Some((Price(1), Qty(1)))].into_iter().chain(whole.iter().map(|row| row.now));
            assert!(versions.zip(&whole).all(|(present, row)| present == Some(row.was)), "{whole:?}");
            assert!(request.iter().all(|row| whole.iter().filter(|it| *it == row).count() == 1));
            for cut in log.len()..=whole.len() {
                assert_eq!(accepted(request, &whole[..cut]).as_deref(), Some(&whole[cut..]));
                cuts += 1;
            }
        }
        assert!(cuts > 1000, "{cuts}");
    }
}
