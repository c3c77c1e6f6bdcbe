//! What a lane carries from page to page: its peaks, and the rungs of the spans that are still to be finished.
//!
//! A page's end is on every result's way, so a page's trades join the spans' rungs only during a later page of the lane.
//! Rungs may lack trades, such as those from before an upgrade. Their span then gets no ladder.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::ladder::Axis;
use tickproof_core::{Digest, Format, HashInput, Tag};

use crate::GENUINE;
use crate::fetch::{fetch, fetch_shared};
use crate::ladder::{Both, Rungs, SPAN_HEIGHT, tally_loose};
use crate::span::Peaks;

/// The pages of the lower span with ladders, and the lower spans of the higher.
const SPAN_PARTS: u64 = 1 << SPAN_HEIGHT;
/// Loose trades of fewer bytes wait for more, unless a span is about to end or has.
const LOOSE_BYTES: usize = 256;

/// Blobs behind their digest. A missing one is empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct Carried(Option<Arc<[u8]>>);

impl Carried {
    fn new(blobs: &[u8]) -> Self {
        Self(blobs.iter().any(|byte| *byte != 0).then(|| {
            let mut bytes = Arc::from_iter(std::iter::repeat_n(0, size_of::<Digest>() + blobs.len()));
            let (digest, rest) =
                Arc::get_mut(&mut bytes).expect("it is new").split_at_mut(size_of::<Digest>());
            digest.copy_from_slice(&Digest::of(Tag::Carry, blobs).0);
            rest.copy_from_slice(blobs);
            bytes
        }))
    }

    fn bytes(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |bytes| &bytes[size_of::<Digest>()..])
    }

    /// Two blobs of rungs, by axis, and the bytes after them.
    fn split(&self) -> ([&[u8]; 2], &[u8]) {
        split(self.bytes())
    }

    /// Zeros if it holds nothing.
    #[inline]
    fn digest(&self) -> &[u8; size_of::<Digest>()] {
        self.0.as_ref().and_then(|bytes| bytes.first_chunk()).unwrap_or(&[0; _])
    }
}

impl Encoded for Carried {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_blob(self.bytes());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.blob().map(Self::new)
    }
}

fn split(bytes: &[u8]) -> ([&[u8]; 2], &[u8]) {
    let mut reader = Reader::new(bytes);
    (Axis::ALL.map(|_| reader.blob().unwrap_or_default()), reader.rest())
}

/// `rungs` and those in `blobs`.
fn plus(blobs: [&[u8]; 2], mut rungs: Both) -> Both {
    for ((axis, blob), rungs) in
        Axis::ALL.into_iter().zip(blobs).zip(&mut rungs).filter(|((_, blob), _)| !blob.is_empty())
    {
        let read = Rungs::read(axis, blob).expect(GENUINE);
        *rungs = match rungs {
            Some(rungs) => read.merged(rungs),
            None => Some(read),
        };
    }
    rungs
}

fn put(rungs: &Both, out: &mut Vec<u8>) {
    for rungs in rungs {
        let start = out.len();
        rungs.iter().for_each(|rungs| _ = rungs.put(out));
        out.close_blob(start);
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Past {
    /// The leaf has this too, but a page's end reads it of every lane, and leaves are four times as large.
    pub lane: u32,
    pub peaks: Peaks,
    /// What a checkpoint and a head hold of [`Self::pages`]: 0, or 1 more.
    pub pages_code: u64,
    /// The rungs of the lower span, and then those of the higher without it.
    pub spans: Carried,
    /// What has yet to join them: the newest page's rungs, and then the *loose* trades of each page that had too few
    /// for rungs.
    pub waiting: Carried,
}

impl Past {
    /// Its pages since its *origin*, once it has had that. No span reaches back past it. Lanes that trade in every page
    /// would otherwise all end their spans with one page, which would take several times as long as the others.
    pub(super) fn pages(&self) -> Option<u64> {
        self.pages_code.checked_sub(1)
    }

    /// Fetches what its next page's end reads first.
    #[inline]
    pub(super) fn fetch(&self) {
        self.fetch_counts();
        self.peaks.newest().into_iter().for_each(fetch);
        fetch(self.waiting.bytes());
    }

    /// Fetches what settling it reads.
    #[inline]
    pub(super) fn fetch_rungs(&self) {
        [&self.spans, &self.waiting].into_iter().for_each(|carried| fetch(carried.bytes()));
    }

    /// Fetches all that some lanes point to. It follows their peaks side by side, so that the cache misses overlap.
    pub fn fetch_whole<'a>(pasts: impl Iterator<Item = &'a Self> + Clone) {
        let mut peaks =
            Vec::from_iter(pasts.clone().flat_map(|past| past.peaks.newest()).inspect(|it| fetch(*it)));
        pasts.flat_map(|past| [&past.spans, &past.waiting]).for_each(|carried| fetch(carried.bytes()));
        while !peaks.is_empty() {
            peaks.iter().for_each(|peak| peak.fetch_span());
            peaks.retain_mut(|peak| peak.older.newest().map(|older| *peak = older).is_some());
        }
    }

    /// Fetches what a copy touches.
    #[inline]
    pub(super) fn fetch_counts(&self) {
        self.peaks.fetch_count();
        self.fetch_carried();
    }

    /// Fetches what [`Self::put_carried`] reads.
    #[inline]
    pub(super) fn fetch_carried(&self) {
        self.spans.0.iter().chain(&self.waiting.0).for_each(|bytes| fetch_shared(bytes, size_of::<Digest>()));
    }

    /// Puts its share of its block's digest.
    #[inline]
    pub(super) fn put_carried(&self, input: &mut impl HashInput) {
        input.put(&self.lane.to_le_bytes()).put(&self.pages_code.to_le_bytes());
        input.put(self.spans.digest()).put(self.waiting.digest());
    }

    /// The same, ready for the end of its next page. Its origin is the first time in format 2 that it has as many pages as
    /// the number of its lane, modulo those of the lower span.
    pub(super) fn settled(&self, format: Format) -> Self {
        let lane = self.lane;
        let Some(pages) = self.pages() else {
            let is_origin =
                format == Format::Two && self.peaks.pages() % SPAN_PARTS == u64::from(lane) % SPAN_PARTS;
            return Self { lane, peaks: self.peaks.clone(), pages_code: is_origin.into(), ..Self::default() };
        };
        let ((page, loose), parts) = (self.waiting.split(), pages % SPAN_PARTS);
        let is_due = page != [[]; 2] || loose.len() >= LOOSE_BYTES || parts == 0 || parts == SPAN_PARTS - 1;
        if !is_due {
            return self.clone();
        }
        let room = 2 * (self.spans.bytes().len() + self.waiting.bytes().len()) + 1024;
        let ((lower, higher), mut spans) = (self.spans.split(), Vec::with_capacity(room));
        let lower = plus(lower, plus(page, tally_loose(loose)));
        if parts == 0 {
            put(&Both::default(), &mut spans);
            put(&plus(split(higher).0, lower), &mut spans);
        } else {
            put(&lower, &mut spans);
            spans.extend_from_slice(higher);
        }
        Self { spans: Carried::new(&spans), waiting: Carried::default(), ..self.clone() }
    }

    /// The rungs of the span of `height` that ends with a settled lane's next page, given those of that page.
    pub(super) fn span_rungs(&self, height: u8, page: Both) -> Both {
        let (lower, higher) = self.spans.split();
        let lower = plus(lower, page);
        if height == SPAN_HEIGHT { lower } else { plus(split(higher).0, lower) }
    }

    /// A settled lane once `peaks` have its next page, whose rungs by axis or else `loose` trades are given as blobs.
    pub(super) fn with_page(&self, peaks: Peaks, rungs: &[u8], loose: &[u8]) -> Self {
        let (lane, pages) = (self.lane, self.pages().map(|pages| pages + 1));
        let pages_code = pages.map_or(0, |pages| pages + 1);
        if pages.is_none_or(|pages| pages.is_multiple_of(SPAN_PARTS * SPAN_PARTS)) {
            return Self { lane, peaks, pages_code, ..Self::default() };
        }
        Self {
            lane,
            peaks,
            pages_code,
            spans: self.spans.clone(),
            waiting: Carried::new(&[rungs, self.waiting.split().1, loose].concat()),
        }
    }
}
