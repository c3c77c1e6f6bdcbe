//! The nodes over whole pages. A finished page becomes a peak, and two peaks of one height merge, so a
//! node never changes once it is made. The spine joins a lane's peaks.

use std::ops::Range;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::node::{EpochLabel, Node, PAGE_EPOCHS, SpanLabel};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Tag};

use crate::GENUINE;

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
#[derive(Clone, Debug)]
pub(crate) struct Peak {
    pub epochs: Range<u64>,
    /// The stored span.
    pub bytes: Arc<[u8]>,
    /// The digest over this peak and all older ones.
    pub spine: Digest,
}

impl Peak {
    /// The peak that follows `older`.
    pub fn new(older: &[Self], label: &[u8], child: Digest) -> Result<Self, Malformed> {
        let (epochs, digest) =
            (SpanLabel::read(label)?.epochs, Node { tag: Tag::Span, label }.digest(&[child]));
        let mut bytes = Vec::with_capacity(label.len() + 66);
        bytes.put_blob(label);
        bytes.extend_from_slice([child.0, digest.0].as_flattened());
        let spine = older.last().map_or(digest, |older| split(epochs.start, older.spine, digest));
        Ok(Self { epochs, bytes: bytes.into(), spine })
    }

    pub fn span(&self) -> Span<'_> {
        Span::read(&mut Reader::new(&self.bytes)).expect(GENUINE)
    }
}

/// The digest of a split.
pub(crate) fn split(at: u64, left: Digest, right: Digest) -> Digest {
    EpochLabel::new(at).node(Tag::Split).digest(&[left, right])
}

/// Adds a finished page to a lane's peaks. Returns the children of each merge that this causes, lowest first.
pub(crate) fn add_page(
    peaks: &mut Vec<Peak>,
    page: u64,
    mut summary: Summary,
    mut child: Digest,
) -> Vec<[Peak; 2]> {
    let (mut epochs, mut merges) = (page * PAGE_EPOCHS..(page + 1) * PAGE_EPOCHS, Vec::new());
    loop {
        let (height, mut label) = (merges.len() as u8, Vec::with_capacity(128));
        SpanLabel { height, epochs: epochs.clone(), summary: &[] }.put(&mut label);
        summary.encode(&mut label);
        let left = peaks.pop_if(|peak| peak.span().height == height);
        let right = Peak::new(if left.is_some() { &[] } else { peaks }, &label, child).expect(GENUINE);
        let Some(left) = left else {
            peaks.push(right);
            return merges;
        };
        summary.merge(&Summary::from_bytes(left.span().summary).expect(GENUINE));
        child = split(epochs.start, left.span().digest, right.span().digest);
        epochs.start = left.epochs.start;
        merges.push([left, right]);
    }
}
