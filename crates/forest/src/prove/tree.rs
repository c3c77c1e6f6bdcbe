//! Walks a lane's tree over time. Each function writes what the verifier's walk reads at the same node.

use std::ops::Range;

use tickproof_core::codec::Encoded;
use tickproof_core::proof::node::{EpochLabel, Node};
use tickproof_core::proof::pass::{Pass, Use, Verdict};
use tickproof_core::{Digest, Tag};

use super::segment::{GENUINE, Source};
use crate::body::Place;
use crate::lane::{EMPTY, Link, Peak, Span, Tip};
use crate::store::LaneRecord;
use crate::{Unavailable, View};

type Walked = Result<(), Unavailable>;

pub(super) struct Walk<'a> {
    pub view: &'a View,
    pub pass: Pass<'a>,
    pub out: &'a mut Vec<u8>,
    buffer: &'a mut Vec<u8>,
    /// Once a lane has written this much, the walk ends with the epoch that it is at.
    pub lane_bytes: usize,
    lane_start: usize,
    id: u32,
}

impl<'a> Walk<'a> {
    pub fn new(view: &'a View, pass: Pass<'a>, out: &'a mut Vec<u8>, buffer: &'a mut Vec<u8>) -> Self {
        Self { view, pass, out, buffer, lane_bytes: usize::MAX, lane_start: 0, id: 0 }
    }

    /// Proves the tree of lane `id`.
    pub fn lane(&mut self, id: u32) -> Walked {
        let (lane, all) = (&self.view.state.lanes[id as usize], 0..self.view.state.end);
        (self.id, self.lane_start) = (id, self.out.len());
        match &lane.tip {
            _ if self.closes(&all, &lane.root) => Ok(()),
            Some(tip) if !lane.peaks.is_empty() => {
                self.put_epoch(Tag::Split, tip.page_start());
                self.spine(&lane.peaks, 0..tip.page_start())?;
                self.open_chain(Some(tip), tip.page_start()..all.end)
            }
            None if !lane.peaks.is_empty() => self.spine(&lane.peaks, all),
            tip => self.open_chain(tip.as_deref(), all),
        }
    }

    /// Writes just `digest` if none of `epochs` is wanted, and says whether it did.
    fn closes(&mut self, epochs: &Range<u64>, digest: &Digest) -> bool {
        let closes = !self.pass.wants(epochs);
        if closes {
            digest.encode(self.out);
        }
        closes
    }

    fn put_epoch(&mut self, tag: Tag, epoch: u64) {
        EpochLabel::new(epoch).node(tag).put(self.out);
    }

    /// Ends the walk at `edge` if the lane is out of room. Nothing written so far depends on the old end.
    fn check_room(&mut self, edge: u64) {
        if self.out.len() - self.lane_start > self.lane_bytes {
            self.pass.end_at(edge);
        }
    }

    fn spine(&mut self, peaks: &[Peak], epochs: Range<u64>) -> Walked {
        let (Peak { span, spine }, older) = peaks.split_last().expect("a spine has a peak");
        if older.is_empty() {
            return self.span(span, epochs);
        }
        if !self.closes(&epochs, spine) {
            self.put_epoch(Tag::Split, span.epochs.start);
            self.spine(older, epochs.start..span.epochs.start)?;
            self.span(span, span.epochs.start..epochs.end)?;
        }
        Ok(())
    }

    fn span(&mut self, span: &Span, epochs: Range<u64>) -> Walked {
        if self.closes(&epochs, &span.digest) {
            return Ok(());
        }
        Node { tag: Tag::Span, label: &span.label }.put(self.out);
        if self.pass.opens(self.pass.span_use(&span.epochs), span.summary()).expect(GENUINE) {
            return self.under_span(span);
        }
        span.child.encode(self.out);
        Ok(())
    }

    fn under_span(&mut self, span: &Span) -> Walked {
        let record = self.view.record(span.page(), self.id)?;
        let Some(height) = usize::from(span.height).checked_sub(1) else {
            return self.page(&record, &span.epochs);
        };
        let (left, right) = (&record.lefts[height], &record.spans[height]);
        self.put_epoch(Tag::Split, right.epochs.start);
        self.span(left, span.epochs.start..right.epochs.start)?;
        self.span(right, right.epochs.start..span.epochs.end)
    }

    fn page(&mut self, record: &LaneRecord, epochs: &Range<u64>) -> Walked {
        Node::PAGE.put(self.out);
        if self.pass.plan.uses_bars {
            Node { tag: Tag::Bars, label: &record.bars }.put(self.out);
            record.chain.encode(self.out);
            self.check_room(epochs.end);
            return Ok(());
        }
        record.bars_digest.encode(self.out);
        self.finished_chain(record, record.segments.len(), epochs.clone())
    }

    /// Proves the chain of a finished page's first `count` segments.
    fn finished_chain(&mut self, record: &LaneRecord, count: usize, epochs: Range<u64>) -> Walked {
        let Some(index) = count.checked_sub(1) else { return self.open_chain(None, epochs) };
        if !self.pass.wants(&epochs) {
            self.links(record)?[index].chain.encode(self.out);
            return Ok(());
        }
        let (epoch, place) = record.segments[index];
        self.put_epoch(Tag::Link, epoch);
        self.finished_chain(record, index, epochs.start..epoch)?;
        if self.pass.wants(&(epoch..epoch + 1)) {
            return self.segment(epoch, place);
        }
        self.links(record)?[index].segment.encode(self.out);
        Ok(())
    }

    /// Proves the open page's chain up to `tip`.
    fn open_chain(&mut self, tip: Option<&Tip>, epochs: Range<u64>) -> Walked {
        if self.closes(&epochs, tip.map_or(&EMPTY, |tip| &tip.link.chain)) {
            return Ok(());
        }
        let Some(Tip { older, epoch, place, link, .. }) = tip else {
            Node::EMPTY.put(self.out);
            return Ok(());
        };
        self.put_epoch(Tag::Link, *epoch);
        self.open_chain(older.as_deref(), epochs.start..*epoch)?;
        if self.closes(&(*epoch..epoch + 1), &link.segment) { Ok(()) } else { self.segment(*epoch, *place) }
    }

    fn segment(&mut self, epoch: u64, place: Place) -> Walked {
        Source::new(self.view, epoch, place, self.buffer)?.prove(&self.pass, self.id != 0, self.out)?;
        self.check_room(epoch + 1);
        Ok(())
    }

    /// The digests along a finished page's chain.
    fn links<'r>(&mut self, record: &'r LaneRecord) -> Result<&'r [Link], Unavailable> {
        if let Some(links) = record.links.get() {
            return Ok(links);
        }
        let mut links = Vec::with_capacity(record.segments.len());
        for (epoch, place) in &record.segments {
            let segment = Source::new(self.view, *epoch, *place, self.buffer)?.digest()?;
            links.push(Link::after(links.last(), *epoch, segment));
        }
        Ok(record.links.get_or_init(|| links))
    }

    /// Opens each node of lane `id` that the subscriber holds and a window now starts in. `was_cut` tells
    /// the nodes that an edge had already opened.
    pub fn split_held(&mut self, id: u32, was_cut: &impl Fn(&Range<u64>) -> bool) -> Walked {
        self.id = id;
        self.view.state.lanes[id as usize]
            .peaks
            .iter()
            .try_for_each(|peak| self.find_held(&peak.span, was_cut))
    }

    fn find_held(&mut self, span: &Span, was_cut: &impl Fn(&Range<u64>) -> bool) -> Walked {
        if !self.pass.wants(&span.epochs) || !self.pass.has_cut(&span.epochs) {
            return Ok(());
        }
        if !was_cut(&span.epochs) {
            if self.pass.plan.uses_bars {
                return self.under_span(span);
            }
            match self.pass.verdict(Use::Hold, span.summary()).expect(GENUINE) {
                Verdict::Skip => return Ok(()),
                Verdict::Count(_) => return self.under_span(span),
                Verdict::Open => {}
            }
        }
        let Some(height) = usize::from(span.height).checked_sub(1) else { return Ok(()) };
        let record = self.view.record(span.page(), self.id)?;
        self.find_held(&record.lefts[height], was_cut)?;
        self.find_held(&record.spans[height], was_cut)
    }
}
