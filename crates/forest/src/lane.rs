//! One symbol's tree over time, or the market's.
//!
//! The open page is a chain of segments with the newest on top. A finished page becomes a peak, and two
//! peaks of one height merge, so a node never changes once it is made. The spine joins the peaks.

use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use tickproof_core::codec::{Encoded, Malformed};
use tickproof_core::proof::bars::put_bar;
use tickproof_core::proof::node::{EpochLabel, LaneLabel, Node, PAGE_EPOCHS, SpanLabel, Totals};
use tickproof_core::proof::stats::Mark;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Symbol, Tag};

use crate::body::{Place, Segment};
use crate::store::LaneRecord;

/// The digest of no trades.
pub(crate) static EMPTY: LazyLock<Digest> = LazyLock::new(|| Node::EMPTY.digest(&[]));

/// The digests at one link of a chain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub segment: Digest,
    /// Of the chain up to and including this link.
    pub chain: Digest,
}

impl Link {
    /// The link that adds the segment of `epoch` to the chain that ends in `last`.
    pub fn after(last: Option<&Self>, epoch: u64, segment: Digest) -> Self {
        let older = last.map_or(*EMPTY, |link| link.chain);
        Self { segment, chain: EpochLabel::new(epoch).node(Tag::Link).digest(&[older, segment]) }
    }
}

/// A node over whole pages.
#[derive(Clone, Debug)]
pub(crate) struct Span {
    pub label: Arc<[u8]>,
    pub height: u8,
    pub epochs: Range<u64>,
    summary_at: usize,
    pub child: Digest,
    pub digest: Digest,
}

impl Span {
    pub fn from_label(label: &[u8], child: Digest) -> Result<Self, Malformed> {
        let SpanLabel { height, epochs, summary } = SpanLabel::read(label)?;
        let digest = Node { tag: Tag::Span, label }.digest(&[child]);
        Ok(Self {
            label: label.into(),
            height,
            epochs,
            summary_at: label.len() - summary.len(),
            child,
            digest,
        })
    }

    fn new(height: u8, epochs: Range<u64>, summary: &Summary, child: Digest) -> Result<Self, Malformed> {
        let mut label = Vec::with_capacity(128);
        SpanLabel { height, epochs, summary: &[] }.put(&mut label);
        summary.encode(&mut label);
        Self::from_label(&label, child)
    }

    pub fn summary(&self) -> &[u8] {
        &self.label[self.summary_at..]
    }

    /// The page whose file holds this node.
    pub fn page(&self) -> u64 {
        self.epochs.end / PAGE_EPOCHS - 1
    }
}

/// A span with no parent yet.
#[derive(Clone, Debug)]
pub(crate) struct Peak {
    pub span: Span,
    /// The digest over this peak and all older ones.
    pub spine: Digest,
}

/// Appends the newest peak.
pub(crate) fn push_peak(peaks: &mut Vec<Peak>, span: Span) {
    let spine = peaks.last().map_or(span.digest, |older| split(span.epochs.start, older.spine, span.digest));
    peaks.push(Peak { span, spine });
}

fn split(at: u64, left: Digest, right: Digest) -> Digest {
    EpochLabel::new(at).node(Tag::Split).digest(&[left, right])
}

/// A lane as of one epoch.
#[derive(Clone, Debug)]
pub(crate) struct Lane {
    pub name: Symbol,
    pub next: Symbol,
    pub totals: Totals,
    /// Oldest first.
    pub peaks: Arc<[Peak]>,
    /// The open page's newest segment.
    pub tip: Option<Arc<Tip>>,
    /// The encoded [`LaneLabel`], as of the last [`Self::rehash`].
    pub label: Vec<u8>,
    /// The digest of the tree, as of the last [`Self::rehash`].
    pub root: Digest,
}

/// A segment of the open page. Views share these, so an epoch copies nothing of the ones before.
#[derive(Debug)]
pub(crate) struct Tip {
    pub older: Option<Arc<Tip>>,
    pub epoch: u64,
    pub place: Place,
    pub link: Link,
    summary: Summary,
}

impl Lane {
    pub fn new(name: Symbol) -> Self {
        Self {
            name,
            next: Symbol::default(),
            totals: Totals::ZERO,
            peaks: Arc::default(),
            tip: None,
            label: Vec::new(),
            root: *EMPTY,
        }
    }

    /// Adds an epoch's segment to the open page.
    pub fn append(&mut self, epoch: u64, segment: &Segment<'_>) -> Result<(), Malformed> {
        let (summary, older) = (segment.summary()?, self.tip.take());
        if older.as_ref().is_some_and(|tip| tip.epoch == epoch) {
            return Err(Malformed("a symbol has two segments in one epoch"));
        }
        let sums = summary.sides.iter().fold(self.totals.sums, |sums, side| sums.plus(&side.sums));
        self.totals = Totals { sums, scale: self.totals.scale.common(summary.scale) };
        let link = Link::after(older.as_ref().map(|tip| &tip.link), epoch, segment.digest);
        self.tip = Some(Arc::new(Tip { older, epoch, place: segment.place, link, summary }));
        Ok(())
    }

    /// Turns the open page, if it has trades, into a peak. Returns the nodes that this makes.
    pub fn seal(&mut self, page: u64) -> Result<Option<LaneRecord>, Malformed> {
        let Some(newest) = self.tip.take() else { return Ok(None) };
        let mut tips: Vec<&Tip> = std::iter::successors(Some(&*newest), |tip| tip.older.as_deref()).collect();
        tips.reverse();
        let (mut summary, mut bars, mut base) =
            (Summary::EMPTY, Vec::with_capacity(24 * tips.len()), Mark::default());
        for tip in &tips {
            let stats = tip.summary.total();
            put_bar((tip.epoch % PAGE_EPOCHS) as u8, tip.summary.scale, &stats, base, &mut bars);
            base = stats.base();
            summary.merge(&tip.summary);
        }
        let (bars_digest, chain) = (Node { tag: Tag::Bars, label: &bars }.digest(&[]), newest.link.chain);
        let epochs = page * PAGE_EPOCHS..(page + 1) * PAGE_EPOCHS;
        let mut span = Span::new(0, epochs.clone(), &summary, Node::PAGE.digest(&[bars_digest, chain]))?;

        let (mut peaks, mut spans, mut lefts) = (self.peaks.to_vec(), vec![span.clone()], Vec::new());
        while let Some(Peak { span: left, .. }) = peaks.pop_if(|peak| peak.span.height == span.height) {
            summary.merge(&Summary::from_bytes(left.summary())?);
            let child = split(span.epochs.start, left.digest, span.digest);
            span = Span::new(span.height + 1, left.epochs.start..epochs.end, &summary, child)?;
            lefts.push(left);
            spans.push(span.clone());
        }
        push_peak(&mut peaks, span);
        self.peaks = peaks.into();
        let segments = tips.iter().map(|tip| (tip.epoch, tip.place)).collect();
        let links = OnceLock::from(tips.iter().map(|tip| tip.link).collect::<Vec<Link>>());
        Ok(Some(LaneRecord { spans, lefts, bars: bars.into(), bars_digest, chain, segments, links }))
    }

    /// Brings `label` and `root` up to date, and returns the lane's leaf in the directory.
    pub fn rehash(&mut self) -> Digest {
        self.root = match (self.peaks.last(), &self.tip) {
            (Some(peak), Some(tip)) => split(tip.page_start(), peak.spine, tip.link.chain),
            (Some(peak), None) => peak.spine,
            (None, tip) => tip.as_ref().map_or(*EMPTY, |tip| tip.link.chain),
        };
        self.label.clear();
        LaneLabel { name: &self.name, next: &self.next, totals: self.totals }.put(&mut self.label);
        Node { tag: Tag::Lane, label: &self.label }.digest(&[self.root])
    }
}

impl Tip {
    /// The first epoch of its page.
    pub fn page_start(&self) -> u64 {
        self.epoch - self.epoch % PAGE_EPOCHS
    }
}
