//! The leaving edge: opens the spans that a subscriber holds as its window's start comes to them.

use std::ops::Range;

use rustc_hash::FxHashMap;
use tickproof_core::proof::amending::Holes;
use tickproof_core::proof::packed::{PACKED_EDGE, most_unpacked};
use tickproof_core::query::Overlap;

use super::lanes::Lanes;
use super::logs::holes_in;
use super::openings::{Key, Print};
use super::tree::{Walk, Walked};
use crate::fetch::fetch;
use crate::span::{Span, last_page};
use crate::write::packed::{Beneath, Opening};
use crate::{GENUINE, PAGE_EPOCHS, Unavailable, Unproven};
use tickproof_core::proof::pass::{PRUNED, Pass, Use};

/// The most spans that a stream remembers: 40 KB, or about a hundred lanes. Longer lists are found anew.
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
    print: Print,
}

impl Pending {
    /// The page of each record that opening it is likely to read. If that `descends` to its first page at once, the way
    /// there is guessed as if the lane had traded in every page.
    #[inline]
    pub fn records(&self, descends: bool) -> impl Iterator<Item = (u64, u32)> {
        let lefts = (0..if descends { self.height } else { 0 })
            .map(|height| self.epochs.start / PAGE_EPOCHS + (1 << height) - 1);
        lefts.chain([last_page(&self.epochs)]).map(|page| (page, self.lane))
    }

    #[inline]
    pub fn key(&self, pass: &Pass<'_>) -> Key {
        Key::new(self.lane, self.print, pass)
    }
}

/// A prover's scratch space.
#[derive(Default)]
pub(super) struct Scratch {
    left: Vec<Pending>,
    opening: Opening,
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

    /// The spans that a move of the horizon to `horizon` opens, as far as they are remembered.
    #[inline]
    pub fn cut(&self, horizon: u64) -> impl Iterator<Item = &Pending> {
        self.spans.iter().flatten().filter(move |span| span.cut_at <= horizon)
    }

    /// Opens the held spans that a move of the horizon across `horizons` cuts. `first` ends the first window.
    pub fn split(
        &mut self,
        walk: &mut Walk<'_>,
        lanes: &Lanes,
        first: u64,
        horizons: Range<u64>,
        scratch: &mut Scratch,
    ) -> Walked {
        if !self.is_cut(horizons.end) {
            return Ok(());
        }
        let (view, known) = (walk.view, self.spans.take());
        // No held span has a hole.
        walk.holes = Holes::default();
        let holes = match walk.pass.plan.nets && view.state.directory.logs.edge > horizons.start {
            true => find_holes(walk, lanes, known.as_deref(), &horizons)?,
            false => FxHashMap::default(),
        };
        let (start, plan) = (walk.out.len(), walk.pass.plan);
        let is_new = walk.packs && plan.uses_bars;
        let mut search = Search { walk, first, horizons, holes, scratch, packing: Packing::Never };
        if !(is_new && search.run_packed(lanes, known.as_deref())?) {
            search.walk.out.truncate(start);
            search.run(lanes, known.as_deref())?;
        }
        if is_new && plan.reads_only_newest() && walk.out.len() > start {
            walk.out.insert(start, PRUNED);
        }
        let left = &mut scratch.left;
        self.next_cut = left.iter().map(|span| span.cut_at).min().unwrap_or(u64::MAX);
        if left.len() <= MAX_REMEMBERED {
            // Its own memory is in the cache by now, and new memory would not be.
            let spans = self
                .spans
                .insert(known.filter(|spans| spans.capacity() <= 2 * left.len()).unwrap_or_default());
            spans.clear();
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

/// The horizon that cuts a span over `epochs`, unless nothing in it can be held and cut after a move across `horizons` begins.
#[inline]
fn cut_at(pass: &Pass<'_>, horizons: &Range<u64>, epochs: &Range<u64>) -> Option<u64> {
    // One that ends by the next window's start leaves whole, and its pages may be gone.
    let may_be_cut = pass.wants(epochs) && pass.cut_at(&(horizons.start..epochs.end)).is_some();
    may_be_cut.then(|| pass.cut_at(epochs)).flatten()
}

struct Search<'w, 'a> {
    walk: &'w mut Walk<'a>,
    first: u64,
    horizons: Range<u64>,
    holes: FxHashMap<u32, Holes>,
    scratch: &'w mut Scratch,
    packing: Packing,
}

#[derive(Clone, Copy)]
enum Packing {
    Never,
    /// What it has written stands for so many of the usual bytes.
    Of(usize),
    /// A number was too wide.
    Failed,
}

impl Search<'_, '_> {
    /// Writes the edge, given the spans that are `known` to be held.
    fn run(&mut self, lanes: &Lanes, known: Option<&[Pending]>) -> Walked {
        self.scratch.left.clear();
        if let Some(spans) = known {
            return spans.iter().try_for_each(|span| self.visit(span.clone(), false));
        }
        let state = &self.walk.view.state;
        lanes.each(state, self.walk.pass.scope).filter(|(_, wanted)| *wanted).try_for_each(|(lane, _)| {
            let peaks = &state.past(state.directory.places.of(lane)).peaks;
            let nexts = peaks.spans().skip(1).map(|next| next.epochs.start).chain([u64::MAX]);
            peaks.spans().zip(nexts).try_for_each(|(span, next)| self.judge(lane, &span, next, false))
        })
    }

    /// The same in the packed form. Says whether that has fewer bytes, and a verifier takes them.
    fn run_packed(&mut self, lanes: &Lanes, known: Option<&[Pending]>) -> Result<bool, Unproven> {
        let start = self.walk.out.len();
        self.walk.out.push(PACKED_EDGE);
        self.packing = Packing::Of(0);
        self.run(lanes, known)?;
        let bytes = self.walk.out.len() - start;
        Ok(match std::mem::replace(&mut self.packing, Packing::Never) {
            Packing::Of(0) => self.walk.out.pop().is_some(),
            Packing::Of(plain) => bytes < plain && plain <= most_unpacked(bytes),
            _ => false,
        })
    }

    /// Writes a held span's packed child, and notes the spans that it leaves held.
    #[inline]
    fn open_packed(&mut self, span: &Pending, plain_bytes: usize) -> Walked {
        let Self { walk, horizons, scratch: Scratch { left, opening }, packing, .. } = self;
        let (openings, pass, start) = (&walk.view.memo.openings, walk.pass, walk.out.len());
        let mut take = |opening: &Opening, out: &mut Vec<u8>| {
            out.extend_from_slice(&opening.bytes);
            *packing = Packing::Of(plain_bytes + opening.plain_bytes);
            let mut spans = &opening.spans[..];
            while let Some(child) = spans.split_off_first() {
                let next = if child.is_left { child.within.end } else { u64::MAX };
                let Beneath { height, print, .. } = *child;
                match cut_at(&pass, horizons, &child.epochs()).filter(|_| !pass.is_moot(next)) {
                    Some(cut_at) if cut_at <= horizons.end => continue,
                    Some(cut_at) => {
                        left.push(Pending { height, epochs: child.epochs(), cut_at, print, ..*span })
                    }
                    None => {}
                }
                spans = &spans[child.beneath as usize..];
            }
        };
        if !openings.read(span.key(&pass), &pass, |opening| take(opening, walk.out)) {
            walk.lane = span.lane;
            walk.under_span(span.height, &span.epochs, None, None)?;
            let packed = opening.pack(&walk.out[start..], &pass, &span.epochs);
            walk.out.truncate(start);
            if packed.is_ok() {
                openings.keep(span.key(&pass), opening);
                take(opening, walk.out);
            } else {
                *packing = Packing::Failed;
            }
        }
        // The verifier's limits are on what it unpacks.
        match *packing {
            Packing::Of(plain) if plain > walk.full_at => Err(Unproven::TooManyBytes),
            _ => walk.check_size(),
        }
    }

    /// Visits a span, unless nothing in it can be held and cut. `proven` says that this update has shown it. Its `next`
    /// sibling starts at that edge, if it has one.
    fn judge(&mut self, lane: u32, span: &Span<'_>, next: u64, proven: bool) -> Walked {
        let pass = &self.walk.pass;
        if self.walk.packs && pass.is_moot(next) {
            return Ok(());
        }
        let Some(cut_at) = cut_at(pass, &self.horizons, &span.epochs) else { return Ok(()) };
        let settled = match pass.overlap(span.summary).expect(GENUINE) {
            Overlap::Outside => return Ok(()),
            _ if self.holes.get(&lane).is_some_and(|holes| holes.any_in(&span.epochs)) => false,
            overlap => overlap == Overlap::Inside || self.ladder_settles(lane, span)?,
        };
        let (height, epochs, print) = (span.height, span.epochs.clone(), Print::of(&span.child));
        self.visit(Pending { lane, height, settled, epochs, cut_at, print }, proven)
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
            self.scratch.left.push(span);
            return Ok(());
        }
        self.open(&span, proven)
    }

    fn open(&mut self, span: &Pending, proven: bool) -> Walked {
        let held = span.settled && span.epochs.end <= self.first && span.cut_at > self.horizons.start;
        let (view, proves) = (self.walk.view, held && !proven);
        match self.packing {
            Packing::Of(plain_bytes) if proves => return self.open_packed(span, plain_bytes),
            Packing::Failed => return Ok(()),
            _ if span.height == 0 && !proves => return Ok(()),
            _ => {}
        }
        let file = view.page(last_page(&span.epochs))?;
        if proves {
            self.walk.lane = span.lane;
            self.walk.under_span(span.height, &span.epochs, None, Some(&file))?;
            self.walk.check_size()?;
        }
        let Some(height) = span.height.checked_sub(1) else { return Ok(()) };
        let [left, right] = file.record(&view.archive, span.lane)?.children(height);
        self.judge(span.lane, &left, right.epochs.start, proven || held)?;
        self.judge(span.lane, &right, u64::MAX, proven || held)
    }
}
