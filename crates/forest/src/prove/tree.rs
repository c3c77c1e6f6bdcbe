//! Walks a lane's tree over time. Each function writes what the verifier's walk reads at the same node.

use std::ops::Range;
use std::sync::Weak;

use smallvec::SmallVec;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::proof::amending::Holes;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::{EpochLabel, NEAR_LINK, Node, PAGE_EPOCHS, SHORT_RANGE};
use tickproof_core::proof::pass::{Pass, Use};
use tickproof_core::query::{Filter, Overlap};
use tickproof_core::{Digest, Tag};

use super::logs::ShownLogs;
use super::sample::{Met, Surplus};
use super::segment::{Source, read_links};
use crate::body::Place;
use crate::fetch::fetch;
use crate::integers::offsets;
use crate::ladder::{Ladder, SPAN_HEIGHT};
use crate::links::{Link, Links, Strips};
use crate::span::{EMPTY, Peak, Span, last_page, split};
use crate::store::{PageFile, Record};
use crate::{GENUINE, Unavailable, Unproven, View};
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::stretch::Stretch;
use tickproof_core::proof::summary::Summary;

/// What a proof that opens a segment nearly always reads of it: its root and the first tier beneath.
const OPENED_BYTES: u32 = 384;

/// Something for each epoch of a page, at most.
type PageOf<T> = SmallVec<[T; PAGE_EPOCHS as usize]>;

pub(super) type Walked = Result<(), Unproven>;

pub(super) struct Walk<'a> {
    pub view: &'a View,
    pub pass: Pass<'a>,
    pub out: &'a mut Vec<u8>,
    buffer: &'a mut Vec<u8>,
    /// Once a lane has written this much, the walk ends with the epoch that it is at, and must be made again.
    pub lane_bytes: usize,
    /// It fails once `out` is longer than this.
    pub full_at: usize,
    lane_start: usize,
    /// The lane that it is in.
    pub lane: u32,
    pub met_idle_lane: bool,
    /// Whether its subscriber reads a leaving edge that is [packed](tickproof_core::proof::packed) or pruned.
    pub packs: bool,
    /// Those of that lane.
    pub holes: Holes,
    pub met: Met,
    pub surplus: Surplus,
    pub logs: ShownLogs,
    /// The notices that its update builds on, and does not show.
    pub stretch: Option<Stretch>,
    /// See [`Prover::work_for`](super::Prover::work_for).
    waiter: Option<&'a Weak<()>>,
}

/// Where the links of a page's chain are.
#[derive(Clone, Copy)]
enum Stored<'a> {
    /// By epoch, for the newest pages, and the lane's place in them.
    Strips(&'a [Strips], u32),
    /// The lane's own, in order.
    Links(&'a Links),
}

/// One lane's chain of links through a page.
struct Chain<'a> {
    stored: Stored<'a>,
    page_start: u64,
    /// The digest over the pages before.
    spine: &'a Digest,
}

impl<'a> Chain<'a> {
    /// The link at `offset` in the page, and the list that holds it. `mask` has that link and all before it.
    #[inline]
    fn link(&self, mask: u32, offset: usize) -> (&'a Links, &'a Link) {
        let (links, index) = match self.stored {
            Stored::Strips(strips, place) => strips[offset].link(place),
            Stored::Links(links) => (links, (mask & ((1 << offset) - 1)).count_ones() as usize),
        };
        (links, links.get(index))
    }
}

impl<'a> Walk<'a> {
    pub fn new(
        view: &'a View,
        pass: Pass<'a>,
        out: &'a mut Vec<u8>,
        buffer: &'a mut Vec<u8>,
        waiter: Option<&'a Weak<()>>,
    ) -> Self {
        Self {
            view,
            pass,
            out,
            buffer,
            lane_bytes: usize::MAX,
            full_at: usize::MAX,
            lane_start: 0,
            lane: 0,
            met_idle_lane: false,
            packs: false,
            holes: Holes::default(),
            met: Met::default(),
            surplus: Surplus::default(),
            logs: ShownLogs::default(),
            stretch: None,
            waiter,
        }
    }

    /// Proves the tree of the lane at `place`.
    pub fn tree(&mut self, place: u32) -> Walked {
        let state = &*self.view.state;
        let (leaf, lane, epochs) = (state.directory.at(place), state.lane(place), 0..state.end);
        (self.lane, self.lane_start) = (leaf.lane, self.out.len());
        self.met = Met::default();
        if lane.mask == 0 {
            return self.finished_pages(&leaf.tree, epochs);
        } else if self.closes(&epochs, &leaf.tree) {
            return Ok(());
        }
        let ([bars, links], page_start) = (&lane.chains, state.page_start());
        Node::PAGE.put(self.out);
        if self.pass.plan.uses_bars {
            self.bars(place, lane.mask, &lane.spine)?;
            links.encode(self.out);
            return Ok(());
        }
        bars.encode(self.out);
        let chain = Chain { stored: Stored::Strips(&state.strips, place), page_start, spine: &lane.spine };
        self.fetch_chain(&chain, lane.mask);
        self.chain(&chain, lane.mask, epochs, links)
    }

    /// Proves the open page's chain of bars, of which there is at least one in `mask`.
    fn bars(&mut self, place: u32, mut mask: u32, spine: &Digest) -> Walked {
        let state = &*self.view.state;
        loop {
            let offset = mask.ilog2();
            let (older, label) = state.strips[offset as usize].bar(place);
            let epochs = 0..state.page_start() + u64::from(offset);
            Node { tag: Tag::Bar, label }.put(self.out);
            self.meet_bars(state.page_start(), 1 << offset);
            mask ^= 1 << offset;
            if !self.pass.reaches(&epochs) {
                self.out.extend_from_slice(older);
                return Ok(());
            } else if mask == 0 {
                return self.chain_base(state.page_start(), spine, epochs);
            }
        }
    }

    /// Notes the bars in `mask` of the page that starts at `page_start`.
    #[inline]
    fn meet_bars(&mut self, page_start: u64, mask: u32) {
        let before = |edge: u64| {
            (u64::from(mask) & ((1 << edge.saturating_sub(page_start).min(PAGE_EPOCHS)) - 1)).count_ones()
        };
        let wanted = before(self.pass.to()).saturating_sub(before(self.pass.epochs().start));
        self.met.epochs += wanted as usize;
        self.met.needs_tree |= wanted > 0 && self.pass.plan.columns == COLUMNS;
    }

    /// Proves what a chain begins with. Under a finished page, `epochs` leaves out the pages before.
    fn chain_base(&mut self, page_start: u64, spine: &Digest, epochs: Range<u64>) -> Walked {
        self.put_epoch(Tag::Split, page_start);
        self.finished_pages(spine, epochs.start..page_start)?;
        self.empty(&(page_start..epochs.end));
        Ok(())
    }

    fn empty(&mut self, epochs: &Range<u64>) {
        if !self.closes(epochs, &EMPTY) {
            Node::EMPTY.put(self.out);
        }
    }

    /// Proves all the lane's finished pages, whose digest is `spine`.
    fn finished_pages(&mut self, spine: &Digest, epochs: Range<u64>) -> Walked {
        if !self.closes(&epochs, spine) {
            let state = &self.view.state;
            match state.past(state.directory.places.of(self.lane)).peaks.newest() {
                None => Node::EMPTY.put(self.out),
                Some(peak) => self.spine(peak, epochs)?,
            }
        }
        Ok(())
    }

    /// Writes just `digest` if none of `epochs` is wanted, and says whether it did.
    #[inline]
    fn closes(&mut self, epochs: &Range<u64>, digest: &Digest) -> bool {
        let closes = !self.pass.reaches(epochs);
        if closes {
            digest.encode(self.out);
        }
        closes
    }

    fn put_epoch(&mut self, tag: Tag, epoch: u64) {
        EpochLabel::new(epoch).node(tag).put(self.out);
    }

    /// Ends the walk at `edge` if the lane is out of room.
    fn check_room(&mut self, edge: u64) -> Walked {
        if self.out.len() - self.lane_start > self.lane_bytes && edge > self.pass.epochs().start {
            self.pass.end_at(edge);
        }
        self.check_size()
    }

    /// Fails if the walk has written too much, or nobody waits for it.
    #[inline]
    pub fn check_size(&self) -> Walked {
        if self.waiter.is_some_and(|waiter| waiter.strong_count() == 0) {
            return Err(Unproven::Abandoned);
        }
        if self.out.len() > self.full_at { Err(Unproven::TooManyBytes) } else { Ok(()) }
    }

    fn spine(&mut self, peak: &Peak, epochs: Range<u64>) -> Walked {
        if self.closes(&epochs, &peak.spine) {
            return Ok(());
        }
        let (span, mut start) = (peak.span(), epochs.start);
        if let Some(older) = peak.older.newest() {
            start = span.epochs.start;
            self.put_epoch(Tag::Split, start);
            self.spine(older, epochs.start..start)?;
        }
        self.span(&span, start..epochs.end, None)
    }

    /// `file` is that of the span's last page, if the caller has it.
    fn span(&mut self, span: &Span<'_>, epochs: Range<u64>, file: Option<&PageFile>) -> Walked {
        if self.closes(&epochs, &span.digest) {
            return Ok(());
        }
        Node { tag: Tag::Span, label: span.label }.put(self.out);
        self.pass.is_over_hole = self.holes.any_in(&span.epochs);
        let usable = self.pass.span_use(&span.epochs);
        if self.pass.opens(usable, span.summary).expect(GENUINE) {
            return self.under_span(span.height, &span.epochs, self.axis(usable, span), file);
        }
        span.child.encode(self.out);
        Ok(())
    }

    /// The ladder that a verifier will climb under an opened span, if the span has it.
    pub fn axis(&self, usable: Use, span: &Span<'_>) -> Option<Axis> {
        let bounds = || Summary::from_bytes(span.summary).expect(GENUINE).total().bounds();
        let may_have = self.pass.plan.filter.has_bounds() && span.height.is_multiple_of(SPAN_HEIGHT);
        may_have.then(|| self.pass.axis(usable, &bounds())).flatten()
    }

    /// The lane's ladder on `axis` under the span of `height` that ends with the page of `file`, if it has one.
    pub fn ladder<'f>(
        &self,
        file: &'f PageFile,
        height: u8,
        axis: Option<Axis>,
    ) -> Result<Option<&'f Ladder>, Unavailable> {
        let Some(axis) = axis else { return Ok(None) };
        file.ladder(&self.view.archive, self.lane, height, axis)
    }

    /// Proves the child of the span of `height` over `epochs`.
    pub fn under_span(
        &mut self,
        height: u8,
        epochs: &Range<u64>,
        axis: Option<Axis>,
        file: Option<&PageFile>,
    ) -> Walked {
        let Some(file) = file else {
            return self.under_span(height, epochs, axis, Some(&*self.view.page(last_page(epochs))?));
        };
        let (record, climbed) =
            (file.record(&self.view.archive, self.lane)?, self.ladder(file, height, axis)?);
        if height == 0 {
            return self.page(file, record, epochs, climbed);
        }
        let [left, right] = record.children(height - 1);
        let by_time = || split(right.epochs.start, left.digest, right.digest);
        if record.ladders(height).prove(climbed, &self.pass, by_time, self.out) {
            return self.check_room(epochs.end);
        }
        self.put_epoch(Tag::Split, right.epochs.start);
        self.span(&left, epochs.start..right.epochs.start, None)?;
        self.span(&right, right.epochs.start..epochs.end, Some(file))
    }

    fn page(
        &mut self,
        file: &PageFile,
        record: Record<'_>,
        epochs: &Range<u64>,
        climbed: Option<&Ladder>,
    ) -> Walked {
        let (view, lane, ladders, record) = (self.view, self.lane, || record.ladders(0), record.page());
        Node::PAGE.put(self.out);
        if self.pass.plan.uses_bars {
            let opened = self.pass.columns;
            self.meet_bars(epochs.start, record.mask);
            self.out.push(Tag::Column as u8);
            record.columns[..opened].iter().for_each(|label| self.out.put_blob(label));
            record.digests.get(opened).unwrap_or(&EMPTY).encode(self.out);
            file.closed_trades(&view.archive, lane, || ladders().digest(record.chain))?.encode(self.out);
            return self.check_room(epochs.end);
        }
        record.digests[0].encode(self.out);
        if ladders().prove(climbed, &self.pass, || record.chain, self.out) {
            return self.check_room(epochs.end);
        }
        let stored = match view.recent_page(file.header.page) {
            Some(recent) => Stored::Strips(&recent.finished.strips, recent.finished.places.of(lane)),
            None => {
                // Only an aggregate climbs a segment's ladder, and only if a bound on quantity cuts that.
                let climbs = !self.pass.plan.lists_trades && self.pass.plan.filter.qty != Filter::ALL.qty;
                let read = || read_links(view, file, lane, &record, climbs, self.buffer);
                Stored::Links(file.links(&view.archive, lane, climbs, read)?)
            }
        };
        let chain = Chain { stored, page_start: epochs.start, spine: &record.spine };
        self.fetch_chain(&chain, record.mask);
        self.chain(&chain, record.mask, epochs.clone(), &record.chain)
    }

    /// Fetches the wanted links of a chain, then their segments' roots, and then what a proof opens first under those.
    fn fetch_chain(&self, chain: &Chain<'_>, mask: u32) {
        let (pass, epoch) = (&self.pass, |offset: usize| chain.page_start + offset as u64);
        let wanted = offsets(mask).filter(|offset| pass.epochs().contains(&epoch(*offset)));
        let wanted: PageOf<_> = wanted.map(|offset| (epoch(offset), chain.link(mask, offset))).collect();
        wanted.iter().for_each(|(_, (_, link))| fetch(*link));
        let mut climbed = PageOf::new();
        for (epoch, (links, link)) in wanted {
            fetch(links.top(link));
            link.ladder.as_deref().into_iter().for_each(fetch);
            if pass.plan.filter.overlap(&link.bounds) == Overlap::Cut && link.root_len < link.place.len {
                let climbs =
                    pass.axis(pass.sum_use(!pass.scope.is_market()), &link.bounds) == Some(Axis::Qty);
                climbed.extend(link.ladder.as_deref().filter(|_| climbs));
                let opened = Place { len: link.place.len.min(OPENED_BYTES), ..link.place };
                self.view.in_memory(epoch).inspect(|signed| fetch(&signed.body.bytes()[opened.range()]));
            }
        }
        let ladders = climbed.iter().filter_map(|hung| hung.ladder.as_deref());
        ladders.clone().for_each(fetch);
        ladders.for_each(Ladder::fetch);
    }

    /// Proves the part of a chain that has the segments in `mask` and the digest `digest`.
    fn chain(&mut self, chain: &Chain<'_>, mask: u32, epochs: Range<u64>, digest: &Digest) -> Walked {
        let Chain { page_start, spine, .. } = *chain;
        if self.closes(&epochs, digest) {
            return Ok(());
        }
        let Some(offset) = mask.checked_ilog2() else { return self.chain_base(page_start, spine, epochs) };
        let (epoch, older) = (page_start + u64::from(offset), mask ^ (1 << offset));
        let (links, link) = chain.link(mask, offset as usize);
        match epochs.end - 1 - epoch {
            back if back < SHORT_RANGE.into() => self.out.push(NEAR_LINK + back as u8),
            _ => self.put_epoch(Tag::Link, epoch),
        }
        self.chain(chain, older, epochs.start..epoch, &link.older)?;
        if self.pass.wants(&(epoch..epoch + 1)) {
            self.segment(epoch, link, links.top(link))?;
            self.check_room(epoch + 1)?;
        } else {
            link.segment_digest(links.top(link)).encode(self.out);
        }
        Ok(())
    }

    /// Proves a segment that starts with `top`. Its bounds mostly tell how, without reading its summary.
    #[inline]
    fn segment(&mut self, epoch: u64, link: &Link, top: &[u8]) -> Walked {
        self.pass.is_over_hole = self.holes.any_in(&(epoch..epoch + 1));
        let (plan, one_symbol, root) =
            (self.pass.plan, !self.pass.scope.is_market(), &top[..link.root_len as usize]);
        let overlap = plan.filter.overlap(&link.bounds);
        self.met.epochs += 1;
        self.met.needs_tree |= overlap != Overlap::Outside;
        let taken = overlap == Overlap::Inside && self.pass.sum_use(one_symbol) == Use::Take;
        if taken || overlap == Overlap::Outside || link.root_len == link.place.len {
            self.out.extend_from_slice(root);
            if let Some(hung) = link.ladder.as_deref() {
                self.out.last_chunk_mut().into_iter().for_each(|digest| *digest = hung.digest.0);
            }
            return Ok(());
        }
        let mut source = Source::new(self.view, epoch, link.place, top, self.buffer);
        if !source.prove_ladder(link, &self.pass, one_symbol, self.out)? {
            Ok(())
        } else if overlap == Overlap::Inside && plan.lists_trades && plan.filter.sides == [true; 3] {
            Ok(source.prove_all(self.out)?)
        } else {
            Ok(source.prove(&self.pass, one_symbol, self.out)?)
        }
    }
}
