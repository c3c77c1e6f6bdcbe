//! The limits on symbols: in a feed, and in one epoch, whose body needs room for each. Each lane of a further kind
//! counts as a symbol.

use rustc_hash::FxHashSet;
use tickproof_core::{Format, MAX_EPOCH_SYMBOLS, MAX_SYMBOLS};
use tickproof_forest::Batch;
use tickproof_publisher::protocol::Rows;

use crate::listings::Symbols;

/// The limit that `rows` would pass, if any, in a feed that has `listed` and in the open epoch `trades`.
pub(crate) fn passed_limit(rows: &Rows, format: Format, listed: &Symbols, trades: &Batch) -> Option<String> {
    let pass = |room: usize, is_known: &dyn Fn(&str) -> bool| {
        rows.most_lanes() > room
            && rows.lanes().filter(|name| !is_known(name)).collect::<FxHashSet<_>>().len() > room
    };
    // Format 1 had one limit for both, and its log must give the trades that it gave then.
    let most = if format == Format::One { MAX_EPOCH_SYMBOLS } else { MAX_SYMBOLS };
    if pass(most - listed.len(), &|name| listed.contains_key(name)) {
        return Some(format!("its {most} symbols"));
    }
    pass(MAX_EPOCH_SYMBOLS - trades.symbol_count(), &|name| trades.has_symbol(name))
        .then(|| format!("{MAX_EPOCH_SYMBOLS} symbols in one epoch"))
}

/// A leader's bound on the open epoch's symbols, so that a publisher who lists many at once waits and is not refused.
/// Each trade counts as new until that would fill the epoch, so names are read only in a burst.
#[derive(Default)]
pub(crate) struct EpochSymbols {
    names: FxHashSet<Box<str>>,
    unread: Vec<(usize, Rows)>,
    unread_lanes: usize,
    /// The most symbols that an earlier leader put in the epoch.
    inherited: usize,
}

impl EpochSymbols {
    pub(crate) fn new(inherited: usize) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// Whether rows with up to so many `lanes` may join the epoch. No batch is too large for an empty one.
    pub(crate) fn has_room(&mut self, lanes: usize) -> bool {
        let fits = |bound: usize| bound + lanes <= MAX_EPOCH_SYMBOLS;
        while !fits(self.inherited + self.names.len() + self.unread_lanes) {
            let Some((counted, unread)) = self.unread.pop() else { return false };
            for lane in unread.lanes() {
                if !self.names.contains(&*lane) {
                    self.names.insert(lane.into());
                }
            }
            self.unread_lanes -= counted;
        }
        true
    }

    pub(crate) fn add(&mut self, lanes: usize, rows: &Rows) {
        self.unread_lanes += lanes;
        self.unread.push((lanes, rows.clone()));
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Epoch, Price, Qty, Seq, Side, Submission};
    use tickproof_publisher::TradeBatch;

    use super::*;
    use crate::listings::LastTraded;

    fn trade(symbol: &str) -> Submission<'_> {
        Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Unknown, reference: "" }
    }

    fn rows(symbols: &[&str]) -> Rows {
        let mut batch = TradeBatch::default();
        symbols.iter().for_each(|symbol| batch.push(&trade(symbol)));
        batch.into_rows(1)
    }

    #[test]
    #[ignore = "long"]
    fn only_a_new_symbol_past_a_limit_is_refused() {
        let names = |count: usize| {
            Symbols::from_iter(
                (1..count).map(|number| (number.to_string().into(), LastTraded::new(Epoch(0)))),
            )
        };
        let (fits, passes, mut open) =
            (rows(&["1", "new", "new"]), rows(&["1", "new", "newer"]), Batch::new(Seq(1)));
        for (format, most) in [(Format::One, MAX_EPOCH_SYMBOLS), (Format::Two, MAX_SYMBOLS)] {
            let listed = names(most);
            assert_eq!(passed_limit(&fits, format, &listed, &open), None);
            assert_eq!(passed_limit(&passes, format, &listed, &open), Some(format!("its {most} symbols")));
        }
        let listed = names(MAX_EPOCH_SYMBOLS);
        listed.keys().for_each(|name| open.push(0, &trade(name)));
        assert_eq!(passed_limit(&fits, Format::Two, &listed, &open), None);
        assert!(passed_limit(&passes, Format::Two, &listed, &open).unwrap().contains("one epoch"));
    }
}
