//! The nodes over whole pages. A finished page becomes a peak, and two peaks of one height merge, so a
//! node never changes once it is made. The spine joins a lane's peaks.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use smallvec::SmallVec;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::node::{EpochLabel, Node, PAGE_EPOCHS, SpanLabel};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Tag};

use crate::GENUINE;
use crate::fetch::{fetch, fetch_count};
use crate::write::put_span_label;

/// The digest of no trades.
pub(crate) static EMPTY: LazyLock<Digest> = LazyLock::new(|| Node::EMPTY.digest(&[]));

/// A node over whole pages, read in place. It is stored as its label, its child's digest and its own.
#[derive(Clone, Debug)]
pub(crate) struct Span<'a> {
    pub label: &'a [u8],
    pub height: u8,
    pub epochs: Range<u64>,
    pub summary: &'a [u8],
    pub child: Digest,
    pub digest: Digest,
}

impl<'a> Span<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let label = reader.blob()?;
        let SpanLabel { height, epochs, summary } = SpanLabel::read(label)?;
        Ok(Self {
            label,
            height,
            epochs,
            summary,
            child: Digest::decode(reader)?,
            digest: Digest::decode(reader)?,
        })
    }
}

/// The page whose file holds the children of the span over `epochs`.
pub(crate) fn last_page(epochs: &Range<u64>) -> u64 {
    epochs.end / PAGE_EPOCHS - 1
}

/// A span with no parent yet.
#[derive(Debug)]
pub(crate) struct Peak {
    /// The digest over this peak and all older ones.
    pub spine: Digest,
    pub older: Peaks,
    /// How many pages with trades lie beneath it and them.
    pages: u64,
    /// The stored span.
    bytes: Box<[u8]>,
}

impl Peak {
    /// Fetches what merging it reads.
    #[inline]
    pub fn fetch_span(&self) {
        fetch(&*self.bytes);
        self.older.newest().into_iter().for_each(fetch);
    }

    #[inline]
    pub fn span(&self) -> Span<'_> {
        Span::read(&mut Reader::new(&self.bytes)).expect(GENUINE)
    }
}

/// A lane's peaks, as a list from the newest, so that a page's end copies none of those that stay.
#[derive(Clone, Debug, Default)]
pub(crate) struct Peaks(Option<Arc<Peak>>);

impl Peaks {
    #[inline]
    pub fn newest(&self) -> Option<&Peak> {
        self.0.as_deref()
    }

    /// Fetches what a copy touches.
    #[inline]
    pub fn fetch_count(&self) {
        self.0.iter().for_each(fetch_count);
    }

    /// The digest over them all.
    pub fn spine(&self) -> Digest {
        self.newest().map_or(*EMPTY, |peak| peak.spine)
    }

    /// How many pages with trades lie beneath them.
    pub fn pages(&self) -> u64 {
        self.newest().map_or(0, |peak| peak.pages)
    }

    /// Oldest first.
    pub fn spans(&self) -> impl ExactSizeIterator<Item = Span<'_>> {
        let peaks: SmallVec<[&Peak; 16]> =
            std::iter::successors(self.newest(), |peak| peak.older.newest()).collect();
        peaks.into_iter().rev().map(Peak::span)
    }

    /// These and a newer one.
    pub fn with(&self, label: &[u8], child: Digest) -> Result<Self, Malformed> {
        let (SpanLabel { height, epochs, .. }, mut bytes) = (SpanLabel::read(label)?, Vec::new());
        let digest = put_span(label, child, &mut bytes);
        Ok(self.with_stored(height, epochs.start, &bytes, digest))
    }

    fn with_stored(&self, height: u8, start: u64, bytes: &[u8], digest: Digest) -> Self {
        let spine = self.newest().map_or(digest, |older| split(start, older.spine, digest));
        let pages = self.pages().wrapping_add(1u64.wrapping_shl(height.into()));
        Self(Some(Arc::new(Peak { spine, pages, older: self.clone(), bytes: bytes.into() })))
    }

    /// These and a finished page. Appends the number of merges that this causes, and then the two children of
    /// each as a blob, lowest first. There are at most `most_merges`. `wrap` makes the child of a new span from its height, its summary and its split.
    pub fn with_page(
        &self,
        page: u64,
        most_merges: u32,
        mut summary: Summary,
        mut child: Digest,
        mut wrap: impl FnMut(u8, &Summary, Digest) -> Digest,
        out: &mut Vec<u8>,
    ) -> Self {
        let (mut epochs, mut older, count_at) =
            (page * PAGE_EPOCHS..(page + 1) * PAGE_EPOCHS, self, out.len());
        let label = &mut Vec::with_capacity(128);
        out.push(0);
        loop {
            let (height, start) = (out[count_at], out.len());
            label.clear();
            put_span_label(&SpanLabel { height, epochs: epochs.clone(), summary: &[] }, label);
            summary.encode(label);
            let left = older
                .newest()
                .map(|peak| (peak, peak.span()))
                .filter(|(_, span)| span.height == height && u32::from(height) < most_merges);
            let Some((peak, left)) = left else {
                let digest = put_span(label, child, out);
                let peaks = older.with_stored(height, epochs.start, &out[start..], digest);
                out.truncate(start);
                return peaks;
            };
            out.extend_from_slice(&peak.bytes);
            child = split(epochs.start, left.digest, put_span(label, child, out));
            out.close_blob(start);
            out[count_at] += 1;
            summary.merge(&Summary::from_bytes(left.summary).expect(GENUINE));
            child = wrap(out[count_at], &summary, child);
            (epochs.start, older) = (left.epochs.start, &peak.older);
        }
    }
}

/// Appends a span as it is stored, and returns its digest.
fn put_span(label: &[u8], child: Digest, out: &mut Vec<u8>) -> Digest {
    let digest = Node { tag: Tag::Span, label }.digest(&[child]);
    out.put_blob(label);
    out.extend_from_slice([child.0, digest.0].as_flattened());
    digest
}

/// The digest of a split.
pub(crate) fn split(at: u64, left: Digest, right: Digest) -> Digest {
    EpochLabel::new(at).node(Tag::Split).digest(&[left, right])
}
