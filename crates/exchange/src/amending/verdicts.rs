//! Which of the rows for one trade are repeats, which are new, and which do not match.

use std::collections::{HashMap, HashSet};

use tickproof_core::Trade;
use tickproof_publisher::{Amendment, quoted};

/// A trade as it was reported.
pub(super) struct Reported {
    pub(super) trade: Trade,
    /// Whether it was signed after a recovery, so that a trade which was given up may have had its number.
    pub(super) follows_recovery: bool,
}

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
    mut read: impl FnMut() -> Result<Result<Reported, String>, E>,
) -> Result<Vec<Verdict>, E> {
    // A time says which trade a row is for, and is no part of the change.
    let change = |row: &Amendment| Amendment { was_time_ns: None, ..row.clone() };
    let mut places: HashMap<_, _> = earlier.iter().copied().map(change).zip(0..).collect();
    let time_ns = match earlier.first() {
        Some(amended) => amended.was_time_ns,
        None => read()?.ok().map(|reported| reported.trade.time_ns),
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
    Ok(verdicts)
}

/// Why a row is for another trade than the one that has its number and this time.
fn other_time(row: &Amendment, time_ns: u64) -> Option<String> {
    let given = row.was_time_ns.filter(|given| *given != time_ns)?;
    Some(format!(
        "trade {} has time_ns {time_ns}, not {given}; if a recovery gave the row's trade up, remove the row",
        row.seq.0
    ))
}

fn compare(row: &Amendment, reported: Reported, newest: Option<&Amendment>) -> Result<(), String> {
    let (seq, Trade { symbol, price, qty, reference, .. }) = (row.seq.0, reported.trade);
    match newest.map_or(Some((price, qty)), |newest| newest.now) {
        _ if *symbol != *row.symbol => {
            Err(format!("trade {seq} is in {}, not {}", quoted(&symbol), quoted(&row.symbol)))
        }
        _ if reported.follows_recovery && row.was_time_ns.is_none() => Err(format!(
            "trade {seq}, with the ref {}, was signed after a recovery, so a trade that was given up may have had the \
             same number; add a column was_time_ns, with the time_ns from the acknowledgement or result that gave you \
             this seq. Release 0.4.0 ignores that column, so upgrade it first",
            quoted(&reference)
        )),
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
            was_time_ns: None,
        }
    }

    fn verdicts(rows: &[&Amendment], earlier: &[&Amendment]) -> Vec<Verdict> {
        judge(rows, earlier, || reported(false)).unwrap()
    }

    fn reported(follows_recovery: bool) -> Result<Result<Reported, String>, ()> {
        let (symbol, reference, side, kind) = ("TIN".into(), "".into(), Side::Buy, TradeKind::REGULAR);
        let trade =
            Trade { seq: Seq(7), time_ns: 5, symbol, price: Price(1), qty: Qty(1), side, reference, kind };
        Ok(Ok(Reported { trade, follows_recovery }))
    }

    #[test]
    fn a_number_that_may_have_been_used_twice_needs_its_trade_s_time() {
        let [untimed, own, lost] =
            &[None, Some(5), Some(4)].map(|was_time_ns| Amendment { was_time_ns, ..row(1, 0, "") });
        let after_recovery =
            |row, earlier: &[_]| judge(&[row], earlier, || reported(true)).unwrap().remove(0);
        let says = |verdict, part| matches!(verdict, Verdict::Unmatched(reason) if reason.contains(part));
        assert!(says(after_recovery(untimed, &[]), "add a column was_time_ns"));
        assert!(says(after_recovery(lost, &[]), "has time_ns 5, not 4"));
        assert!(says(after_recovery(lost, &[own]), "has time_ns 5, not 4"));
        assert!(says(verdicts(&[lost], &[]).remove(0), "has time_ns 5, not 4"));
        assert_eq!(after_recovery(own, &[]), Verdict::New);
        assert_eq!([own, untimed].map(|row| after_recovery(row, &[own])), [0, 0].map(Verdict::Repeat));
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
