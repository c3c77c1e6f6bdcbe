//! What the windows take from the notices of an update that has verified.

use std::collections::BTreeMap;
use std::ops::Range;

use super::pieces::Piece;
use crate::advance::Advance;
use crate::proof::node::PAGE_EPOCHS;
use crate::proof::pass::Pass;
use crate::proof::stats::Stats;
use crate::verify::{Finding, Found, Notice};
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
        for &Notice { lane, edge, recalled, ref bars, ref amendments, .. } in notices {
            let amending = pass.recalling_from(recalled).amending();
            let bars =
                bars.iter().filter(|&&(at, _)| amending.may_net(edge, &(at..at + 1)) && pass.reads_bar(at));
            netted.bars.extend(bars.map(|(epoch, bar)| ((lane, *epoch), bar)));
            let trades = amending.nets(edge, amendments).filter(|it| pass.wants(&it.epochs()));
            netted.trades.extend(trades.map(|amendment| (amendment.was.seq, amendment)));
        }
        netted
    }
}

/// By lane, the epochs over which a proof looks back past amendments.
pub(super) struct Recalls<'a>(BTreeMap<&'a str, Range<u64>>);

impl<'a> Recalls<'a> {
    #[inline]
    pub fn among(findings: &[Finding<'a>]) -> Self {
        let recalls = findings.iter().filter(|finding| matches!(finding.found, Found::Recall));
        Self(recalls.map(|finding| (finding.symbol, finding.epochs.clone())).collect())
    }

    /// Fails unless each starts with the page of its lane's last trade among the netted `pieces` that precede its end. A
    /// span has a trade in its last page.
    #[inline]
    pub fn check(&self, pieces: &[(&str, Piece)]) -> Result<(), Rejection> {
        let mut pages = BTreeMap::new();
        for (lane, Piece { epochs, .. }) in pieces {
            if self.0.get(lane).is_some_and(|recall| epochs.end <= recall.end) {
                let page = pages.entry(*lane).or_insert(0);
                *page = ((epochs.end - 1) / PAGE_EPOCHS).max(*page);
            }
        }
        let is_found =
            self.0.iter().all(|(lane, it)| pages.get(lane).unwrap_or(&0) * PAGE_EPOCHS == it.start);
        if is_found { Ok(()) } else { Err(Rejection::Shape("a last price lies in another page")) }
    }
}

/// Whether any of the notices has an amendment that disturbs a window of this update.
#[inline]
pub(super) fn is_disturbed(advance: &Advance<'_>, notices: &[Notice<'_>]) -> bool {
    notices.iter().any(|notice| {
        advance.entering().amending().is_disturbed(notice.edge, &notice.epochs, &notice.amendments)
    })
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
        for notice in
            notices.iter().filter(|it| advance.tells(it.edge) || advance.tells_late(it.edge, &it.epochs))
        {
            let own = (!advance.naming.is_market(notice.lane)).then(|| (notice.lane, notice.epochs.clone()));
            for (lane, Range { start, end }) in notice.symbols.iter().cloned().chain(own) {
                let [from_ns, to_ns] = [start, end].map(|edge| advance.feed.start_ns(Epoch(edge)));
                self.0.push((
                    notice.edge,
                    Restated { symbol: advance.naming.split(lane).1.into(), from_ns, to_ns },
                ));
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
