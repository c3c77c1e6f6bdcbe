//! Finds how far back a lane's last price lies once its busted trades are left out.

use std::collections::BTreeMap;

use tickproof_core::proof::log::Log;

use crate::integers::offsets;
use crate::prove::tree::Walk;
use crate::span::{Span, last_page};
use crate::{PAGE_EPOCHS, Unproven};

impl Walk<'_> {
    /// The edge that it [looks back to](tickproof_core::proof::pass::Pass::recalling_from) in the lane with this `log`.
    pub(super) fn page_of_last(&self, lane: u32, log: Log) -> Result<u64, Unproven> {
        let state = &self.view.state;
        let place = state.directory.places.of(lane);
        let mut search = Search { walk: self, lane, unread: log, is_emptied: BTreeMap::new() };
        if search.has_trade(state.page_start(), state.lane(place).mask)? {
            return Ok(state.page_start());
        }
        for peak in std::iter::successors(state.past(place).peaks.newest(), |peak| peak.older.newest()) {
            if let Some(edge) = search.in_span(&peak.span())? {
                return Ok(edge);
            }
        }
        Ok(0)
    }
}

/// It goes from the newest page to the oldest, and reads no file that the proof will not need.
struct Search<'w, 'a> {
    walk: &'w Walk<'a>,
    lane: u32,
    /// The log without the notices that it has read.
    unread: Log,
    /// For each epoch that those amend, whether all its trades are busted.
    is_emptied: BTreeMap<u64, bool>,
}

impl Search<'_, '_> {
    /// The start of the span's newest page that [has a trade](Self::has_trade).
    fn in_span(&mut self, span: &Span<'_>) -> Result<Option<u64>, Unproven> {
        let (view, from) = (self.walk.view, self.walk.pass.epochs().start);
        let page_start = last_page(&span.epochs) * PAGE_EPOCHS;
        if span.epochs.start >= from {
            return Ok(None);
        } else if span.epochs.end <= from {
            self.read_notices(page_start)?;
            if self.is_emptied.range(page_start..span.epochs.end).all(|(_, is_emptied)| !is_emptied) {
                return Ok(Some(page_start));
            }
        }
        let file = view.page(last_page(&span.epochs))?;
        let record = file.record(&view.archive, self.lane)?;
        let Some(height) = span.height.checked_sub(1) else {
            return Ok(self.has_trade(page_start, record.page().mask)?.then_some(page_start));
        };
        let [left, right] = record.children(height);
        self.in_span(&right)?.map_or_else(|| self.in_span(&left), |edge| Ok(Some(edge)))
    }

    /// Whether one of the epochs in `mask` lies before the walk, and has a trade that is not busted.
    fn has_trade(&mut self, page_start: u64, mask: u32) -> Result<bool, Unproven> {
        self.read_notices(page_start)?;
        let from = self.walk.pass.epochs().start;
        let mut epochs = offsets(mask).map(|offset| page_start + offset as u64);
        Ok(epochs.any(|epoch| epoch < from && self.is_emptied.get(&epoch) != Some(&true)))
    }

    /// Reads those after the edge `since`, which are all that can amend an epoch from there on.
    fn read_notices(&mut self, since: u64) -> Result<(), Unproven> {
        let Walk { view, pass, .. } = self.walk;
        let (from, amending) = (pass.epochs().start, pass.recalling_from(Some(0)).amending());
        view.each_notice([(self.lane, self.unread, since)], |listed| {
            self.unread = listed.before;
            if listed.closed().0.start < from && amending.may_net(listed.edge, &listed.closed().0) {
                let notice = listed.open();
                for (epoch, places) in notice.by_epoch.range(..from) {
                    let newest = &notice.amendments[*places.last().expect("an amendment has listed it")];
                    let bar = if pass.scope.is_market() { &newest.market_bar } else { &newest.symbol_bar };
                    self.is_emptied.entry(*epoch).or_insert(bar.is_empty());
                }
            }
            self.walk.check_size()
        })
    }
}
