//! The leaving edge: opens the spans that a subscriber holds as its window's start comes to them.

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tickproof_core::proof::amending::Holes;
use tickproof_core::proof::packed::PACKED_EDGE;
use tickproof_core::query::Overlap;

use super::lanes::Lanes;
use super::logs::holes_in;
use super::packed::replace_if_shorter;
use super::tree::{Walk, Walked};
use crate::fetch::fetch;
use crate::span::{Span, last_page};
use crate::write::packed::pack_edge;
use crate::{GENUINE, PAGE_EPOCHS, Unavailable, Unproven};
use tickproof_core::proof::pass::{PRUNED, Use};

/// The most spans that a stream remembers: 32 KB, or about a hundred lanes. Longer lists are found anew.
const MAX_REMEMBERED: usize = 1024;

/// A span with matching trades.
#[derive(Clone, Debug)]
pub(super) struct Pending {
    lane: u32,
    height: u8,
    /// If not, it has a hole or the filter cuts it and any ladder of it, and the subscriber holds only spans beneath it.
    settled: bool,
    epochs: Range<u64>,
    /// The horizon that cuts it.
    cut_at: u64,
}

/// What is left of a first window. The default knows nothing, and starts from the lanes' peaks.
#[derive(Clone, Debug, Default)]
pub(super) struct Held {
    /// No earlier horizon cuts anything.
    next_cut: u64,
    /// The highest spans that are still to be cut, by name and then by time.
    spans: Option<Vec<Pending>>,
}

impl Held {
    pub fn heap_bytes(&self) -> usize {
        self.spans.as_ref().map_or(0, |spans| spans.capacity() * size_of::<Pending>())
    }

    /// What that may come to, for a first window of so many `lanes` and `epochs`.
    pub fn most_heap_bytes(lanes: usize, epochs: u64) -> usize {
        let levels = (epochs / PAGE_EPOCHS + 1).ilog2() as usize;
        (lanes * levels).min(MAX_REMEMBERED) * size_of::<Pending>()
    }

    /// What another stream at the same place may take over.
    pub fn without_spans(&self) -> Self {
        Self { next_cut: self.next_cut, spans: None }
    }

    /// Whether a move of the horizon to `horizon` may cut anything.
    #[inline]
    pub fn is_cut(&self, horizon: u64) -> bool {
        horizon >= self.next_cut
    }

    #[inline]
    pub fn fetch(&self) {
        self.spans.iter().for_each(|spans| fetch(&spans[..]));
    }

    /// The page and lane of each record that a move of the horizon to `horizon` is likely to read. If it `descends` to a
    /// span's first page at once, the way there is guessed as if the lane had traded in every page.
    #[inline]
    pub fn records(&self, horizon: u64, descends: bool) -> impl Iterator<Item = (u64, u32)> {
        let cut = self.spans.iter().flatten().filter(move |span| span.cut_at <= horizon);
        cut.flat_map(move |Pending { lane, height, epochs, .. }| {
            let lefts = (0..if descends { *height } else { 0 })
                .map(|height| epochs.start / PAGE_EPOCHS + (1 << height) - 1);
            lefts.chain([last_page(epochs)]).map(|page| (page, *lane))
        })
    }

    /// Opens the held spans that a move of the horizon across `horizons` cuts. `first` ends the first window.
    /// `left` is scratch space.
    pub fn split(
        &mut self,
        walk: &mut Walk<'_>,
        lanes: &Lanes,
        first: u64,
        horizons: Range<u64>,
        left: &mut Vec<Pending>,
    ) -> Walked {
        if !self.is_cut(horizons.end) {
            return Ok(());
        }
        let (view, scope, mut known) = (walk.view, walk.pass.scope, self.spans.take());
        left.clear();
        // No held span has a hole.
        walk.holes = Holes::default();
        let holes = match walk.pass.plan.nets && view.state.directory.logs.edge > horizons.start {
            true => find_holes(walk, lanes, known.as_deref(), &horizons)?,
            false => FxHashMap::default(),
        };
        let start = walk.out.len();
        let mut search = Search { walk, first, horizons, holes, left, opened: SmallVec::new() };
        match &mut known {
            Some(spans) => spans.drain(..).try_for_each(|span| search.visit(span, false))?,
            None => {
                lanes.each(&view.state, scope).filter(|(_, wanted)| *wanted).try_for_each(|(lane, _)| {
                    let peaks = &view.state.past(view.state.directory.places.of(lane)).peaks;
                    let nexts = peaks.spans().skip(1).map(|next| next.epochs.start).chain([u64::MAX]);
                    peaks
                        .spans()
                        .zip(nexts)
                        .try_for_each(|(span, next)| search.judge(lane, &span, next, false))
                })?
            }
        }
        search.pack(start);
        self.next_cut = search.left.iter().map(|span| span.cut_at).min().unwrap_or(u64::MAX);
        if left.len() <= MAX_REMEMBERED {
            // Its own memory is in the cache by now, and new memory would not be.
            let spans = self
                .spans
                .insert(known.filter(|spans| spans.capacity() <= 2 * left.len()).unwrap_or_default());
            spans.reserve_exact(left.len());
            spans.append(left);
        }
        Ok(())
    }
}

/// By lane, the holes beneath the `known` spans that a move across `horizons` opens, or else beneath all.
///
/// A span that starts before the old horizon is no longer held in any case, so older holes do not matter.
#[cold]
fn find_holes(
    walk: &Walk<'_>,
    lanes: &Lanes,
    known: Option<&[Pending]>,
    horizons: &Range<u64>,
) -> Result<FxHashMap<u32, Holes>, Unproven> {
    let (view, mut reaches) = (walk.view, FxHashMap::<u32, Range<u64>>::default());
    match known {
        Some(spans) => {
            for Pending { lane, epochs, .. } in
                spans.iter().filter(|it| it.height > 0 && it.cut_at <= horizons.end)
            {
                reaches.entry(*lane).or_insert(epochs.clone()).end = epochs.end;
            }
        }
        None => {
            let wanted = lanes.each(&view.state, walk.pass.scope).filter(|(_, is_wanted)| *is_wanted);
            reaches.extend(wanted.map(|(lane, _)| (lane, horizons.start..u64::MAX)));
        }
    }
    let (amending, mut holes) =
        (walk.pass.amending().recalling(horizons.start), FxHashMap::<_, Vec<_>>::default());
    let log = |(lane, epochs): (&u32, &Range<u64>)| {
        (*lane, view.state.directory.logs.of(*lane), epochs.start.max(horizons.start))
    };
    view.each_notice(reaches.iter().map(log), |listed| {
        if amending.may_net(listed.edge, &listed.closed().0) {
            let (notice, epochs) = (listed.open(), reaches[&listed.lane].clone());
            holes.entry(listed.lane).or_default().extend(holes_in(&notice, epochs, amending));
        }
        walk.check_size()
    })?;
    Ok(holes.into_iter().map(|(lane, epochs)| (lane, epochs.into())).collect())
}

struct Search<'w, 'a> {
    walk: &'w mut Walk<'a>,
    first: u64,
    horizons: Range<u64>,
    holes: FxHashMap<u32, Holes>,
    left: &'w mut Vec<Pending>,
    /// The epochs of the held spans whose children it has written.
    opened: SmallVec<[Range<u64>; 32]>,
}

impl Search<'_, '_> {
    /// Packs what it has written from `start` on, if its subscriber reads that.
    fn pack(&mut self, start: usize) {
        let Walk { pass, out, packs, .. } = &mut *self.walk;
        if !*packs || !pass.plan.uses_bars || self.opened.is_empty() {
            return;
        } else if let Ok(packed) = pack_edge(&out[start..], pass, &self.opened) {
            replace_if_shorter(out, start, &[&[PACKED_EDGE], &packed]);
        }
        if pass.plan.reads_only_newest() {
            out.insert(start, PRUNED);
        }
    }

    /// Visits a span, unless nothing in it can be held and cut. `proven` says that this update has shown it. Its `next`
    /// sibling starts at that edge, if it has one.
    fn judge(&mut self, lane: u32, span: &Span<'_>, next: u64, proven: bool) -> Walked {
        let pass = &self.walk.pass;
        if self.walk.packs && pass.is_moot(next) {
            return Ok(());
        }
        // One that ends by the next window's start leaves whole, and its pages may be gone.
        let may_be_cut =
            pass.wants(&span.epochs) && pass.cut_at(&(self.horizons.start..span.epochs.end)).is_some();
        let Some(cut_at) = pass.cut_at(&span.epochs).filter(|_| may_be_cut) else {
            return Ok(());
        };
        let settled = match pass.overlap(span.summary).expect(GENUINE) {
            Overlap::Outside => return Ok(()),
            _ if self.holes.get(&lane).is_some_and(|holes| holes.any_in(&span.epochs)) => false,
            overlap => overlap == Overlap::Inside || self.ladder_settles(lane, span)?,
        };
        self.visit(
            Pending { lane, height: span.height, settled, epochs: span.epochs.clone(), cut_at },
            proven,
        )
    }

    fn ladder_settles(&mut self, lane: u32, span: &Span<'_>) -> Result<bool, Unavailable> {
        let Some(axis) = self.walk.axis(Use::Hold, span) else { return Ok(false) };
        let file = self.walk.view.page(last_page(&span.epochs))?;
        self.walk.lane = lane;
        let ladder = self.walk.ladder(&file, span.height, Some(axis))?;
        Ok(ladder.is_some_and(|ladder| ladder.settles(&self.walk.pass.plan.filter)))
    }

    #[inline]
    fn visit(&mut self, span: Pending, proven: bool) -> Walked {
        if span.cut_at > self.horizons.end && span.epochs.end <= self.first {
            self.left.push(span);
            return Ok(());
        }
        self.open(&span, proven)
    }

    fn open(&mut self, span: &Pending, proven: bool) -> Walked {
        let held = span.settled && span.epochs.end <= self.first && span.cut_at > self.horizons.start;
        let (view, proves) = (self.walk.view, held && !proven);
        if span.height == 0 && !proves {
            return Ok(());
        }
        let file = view.page(last_page(&span.epochs))?;
        if proves {
            self.walk.lane = span.lane;
            self.opened.push(span.epochs.clone());
            self.walk.under_span(span.height, &span.epochs, None, Some(&file))?;
            self.walk.check_size()?;
        }
        let Some(height) = span.height.checked_sub(1) else { return Ok(()) };
        let [left, right] = file.record(&view.archive, span.lane)?.children(height);
        self.judge(span.lane, &left, right.epochs.start, proven || held)?;
        self.judge(span.lane, &right, u64::MAX, proven || held)
    }
}
