//! Tells when the results of a query cannot have changed, so that their proof may wait.
//!
//! A result changes only if a matching trade enters or leaves its window. Trades are judged by each epoch's bounds, so a
//! mistake costs a packet, and never delays a change.

use tickproof_core::proof::plan::Scope;
use tickproof_core::proof::summary::Summary;
use tickproof_core::query::{Filter, Overlap};

use super::Stream;
use super::segment::read_links;
use crate::integers::offsets;
use crate::links::Link;
use crate::span::{Span, last_page};
use crate::{GENUINE, PAGE_EPOCHS, Unavailable, View};

/// More lanes than this are seldom all quiet, and a search of their history would hold up other updates.
pub(super) const MAX_LANES: usize = 64;
/// Every zone's day starts on a whole minute.
const MINUTE_NS: u64 = 60_000_000_000;

/// What is known of the next trades to leave one stream's window.
#[derive(Clone, Debug, Default)]
pub struct Quiet {
    /// The end of a page. Before it, only the epochs of that page in `mask` can have matching trades yet to leave.
    until: u64,
    mask: u32,
}

impl Quiet {
    /// Whether the stream's due results all equal its last, and their proof is not due yet. The stream may only move on.
    pub fn holds(&mut self, view: &View, stream: &mut Stream) -> bool {
        stream.plan.proof_due(&stream.schedule, stream.known) >= view.end() && self.is_unchanged(view, stream)
    }

    /// The same, whenever their proof is due.
    pub fn is_unchanged(&mut self, view: &View, stream: &mut Stream) -> bool {
        let (schedule, end) = (stream.schedule, view.state.end);
        let (Some(from), Some(to)) = (schedule.last_end(stream.known), schedule.last_end(end)) else {
            return false;
        };
        // What a result says of the sources is part of it.
        if let Some(standing) = view.standing()
            && (standing.since.0 >= from
                || standing.over(schedule.start_of(from)) != standing.over(schedule.start_of(to)))
        {
            return false;
        }
        stream.lanes.resolve(&view.state, &stream.plan);
        if stream.lanes.is_wide || stream.logs_after(view, from).next().is_some() {
            return false;
        }
        let search = Search { view, stream, filter: &stream.plan.filter };
        let may_enter = || (from..to).any(|epoch| search.recent(epoch) != Some(false));
        if search.lanes().count() > MAX_LANES
            || !(from == stream.known && stream.is_clear_to(view, to)) && may_enter()
        {
            return false;
        }
        if schedule.grows {
            let (feed, period_ns) = (view.feed(), schedule.window * view.feed().epoch_ns);
            let mut starts_ns = (from..to).map(|edge| feed.genesis_ns + edge * feed.epoch_ns);
            return !starts_ns.any(|ns| ns.is_multiple_of(period_ns) || ns.is_multiple_of(MINUTE_NS));
        }
        (schedule.start_of(from)..schedule.start_of(to))
            .all(|epoch| search.recent(epoch).or_else(|| self.older(&search, epoch)) == Some(false))
    }

    /// Whether an epoch of a finished page may have a matching trade, if that can be told.
    fn older(&mut self, search: &Search<'_>, epoch: u64) -> Option<bool> {
        if epoch >= self.until {
            *self = search.next_page(epoch).ok().filter(|next| epoch < next.until)?;
        }
        Some(epoch + PAGE_EPOCHS >= self.until && self.mask >> (epoch % PAGE_EPOCHS) & 1 == 1)
    }
}

struct Search<'a> {
    view: &'a View,
    stream: &'a Stream,
    filter: &'a Filter,
}

impl Search<'_> {
    /// The named lanes, or else the markets'.
    fn lanes(&self) -> impl Iterator<Item = u32> {
        let opened = self.stream.lanes.each(&self.view.state, Scope::Market(&self.stream.plan.markets));
        opened.filter(|(_, is_wanted)| *is_wanted).map(|(lane, _)| lane)
    }

    fn may_match(&self, link: &Link) -> bool {
        self.filter.overlap(&link.bounds) != Overlap::Outside
    }

    /// Whether an epoch may have a matching trade, if the view remembers it.
    fn recent(&self, epoch: u64) -> Option<bool> {
        // The oldest moment may lack its links.
        let moment = self.view.moments.at(epoch).and(self.view.moments.at(epoch + 1))?;
        Some(self.lanes().filter_map(|lane| moment.link(lane)).any(|link| self.may_match(link)))
    }

    /// The first finished page that ends after `epoch` and may have a matching trade, or else the last.
    fn next_page(&self, epoch: u64) -> Result<Quiet, Unavailable> {
        let (state, mut firsts) = (&self.view.state, Vec::new());
        for lane in self.lanes() {
            let peaks = state.past(state.directory.places.of(lane)).peaks.spans();
            firsts.extend(self.first_page(lane, peaks, epoch)?.map(|page| (page, lane)));
        }
        let Some(&(page, _)) = firsts.iter().min() else {
            return Ok(Quiet { until: state.page_start(), mask: 0 });
        };
        let mut lanes = firsts.iter().filter(|(first, _)| *first == page);
        let mask = lanes.try_fold(0, |mask, (_, lane)| self.epochs_in(page, *lane).map(|own| mask | own))?;
        Ok(Quiet { until: (page + 1) * PAGE_EPOCHS, mask })
    }

    fn first_page<'s>(
        &self,
        lane: u32,
        spans: impl IntoIterator<Item = Span<'s>>,
        epoch: u64,
    ) -> Result<Option<u64>, Unavailable> {
        for span in spans.into_iter().filter(|span| span.epochs.end > epoch) {
            if Summary::overlap(span.summary, self.filter, |_| {}).expect(GENUINE) == Overlap::Outside {
                continue;
            }
            let page = last_page(&span.epochs);
            let Some(height) = span.height.checked_sub(1) else { return Ok(Some(page)) };
            let file = self.view.page(page)?;
            let found =
                self.first_page(lane, file.record(&self.view.archive, lane)?.children(height), epoch)?;
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The mask of a page's epochs in which a lane may have a matching trade.
    fn epochs_in(&self, page: u64, lane: u32) -> Result<u32, Unavailable> {
        let (view, file) = (self.view, self.view.page(page)?);
        let record = file.record(&view.archive, lane)?.page();
        if !self.filter.has_bounds() {
            return Ok(record.mask);
        }
        let read = || read_links(view, &file, lane, &record, false, &mut Vec::new());
        let links = file.links(&view.archive, lane, false, read)?;
        let matching =
            offsets(record.mask).enumerate().filter(|(index, _)| self.may_match(links.get(*index)));
        Ok(matching.fold(0, |mask, (_, offset)| mask | 1 << offset))
    }
}
