//! What the windows take from the notices of an update that has verified.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::advance::Advance;
use crate::proof::pass::Pass;
use crate::proof::stats::Stats;
use crate::verify::Notice;
use crate::{Amendment, Epoch, Rejection, Restated, Seq};

/// The newest state of each hole in an update's own epochs.
#[derive(Default)]
pub(super) struct Netted<'a> {
    /// The last amendment of each trade, unless the query reads bars.
    pub trades: BTreeMap<Seq, &'a Amendment>,
    /// If it does, the restated bar of each lane and epoch.
    pub bars: BTreeMap<(&'a str, u64), &'a Stats>,
}

impl<'a> Netted<'a> {
    #[inline]
    pub fn new(pass: &Pass<'_>, notices: &'a [Notice<'_>]) -> Self {
        let mut netted = Self::default();
        for &Notice { lane, edge, ref amendments, .. } in notices {
            for amendment in pass.amending().nets(edge, amendments).filter(|it| pass.wants(&it.epochs())) {
                let Amendment { was, epoch, symbol_bar, market_bar, .. } = amendment;
                if pass.plan.uses_bars {
                    netted.bars.insert(
                        (lane, epoch.0),
                        if pass.scope.is_market() { market_bar } else { symbol_bar },
                    );
                } else {
                    netted.trades.insert(was.seq, amendment);
                }
            }
        }
        netted
    }
}

/// Whether any of the notices has an amendment that disturbs a window of this update.
#[inline]
pub(super) fn is_disturbed(advance: &Advance<'_>, notices: &[Notice<'_>]) -> bool {
    notices.iter().any(|notice| advance.entering().amending().is_disturbed(notice.edge, &notice.amendments))
}

/// Fails if that is so. An honest relay has ended its earlier updates before the result that is disturbed.
#[inline]
pub(super) fn check_undisturbed(advance: &Advance<'_>, notices: &[Notice<'_>]) -> Result<(), Rejection> {
    match is_disturbed(advance, notices) {
        false => Ok(()),
        true if advance.to <= advance.schedule.next_end(advance.from) => Err(Rejection::Disturbed),
        true => Err(Rejection::Shape("it runs into a result that an amendment disturbs")),
    }
}

/// What an aggregate's next results are to tell of, each with the edge of its notice.
#[derive(Clone, Debug, Default)]
pub(super) struct Untold(Vec<(u64, Restated)>);

impl Untold {
    #[inline]
    pub fn add(&mut self, advance: &Advance<'_>, notices: &[Notice<'_>]) {
        for notice in notices.iter().filter(|notice| advance.entering().amending().tells(notice.edge)) {
            let mut by_symbol = BTreeMap::<&str, Range<u64>>::new();
            if !advance.naming.is_market(notice.lane) {
                by_symbol.insert(advance.naming.split(notice.lane).1, notice.epochs.clone());
            }
            for amendment in notice.amendments.iter().filter(|it| advance.plan.allows(&it.was)) {
                let (own, all) = (amendment.epochs(), by_symbol.entry(&amendment.was.symbol));
                all.and_modify(|all| *all = all.start.min(own.start)..all.end.max(own.end)).or_insert(own);
            }
            for (symbol, Range { start, end }) in by_symbol {
                let [from_ns, to_ns] = [start, end].map(|edge| advance.feed.start_ns(Epoch(edge)));
                self.0.push((notice.edge, Restated { symbol: symbol.into(), from_ns, to_ns }));
            }
        }
    }

    /// That of the result that ends at edge `end`.
    #[inline]
    pub fn take(&mut self, end: u64) -> Vec<Restated> {
        let mut told = Vec::from_iter(self.0.extract_if(.., |(edge, _)| *edge <= end).map(|(_, told)| told));
        told.sort_unstable();
        told.dedup();
        told
    }
}
