//! What a lane carries from page to page: its peaks, and the rungs of the spans that are still to be finished.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::proof::ladder::{Axis, Coding};
use tickproof_core::proof::stats::Scale;
use tickproof_core::{Digest, Price, Tag};

use crate::GENUINE;
use crate::ladder::{Rungs, SPAN_HEIGHT};
use crate::span::Peaks;

/// A lane's rungs by axis, where they are whole.
pub(super) type Both = [Option<Rungs>; 2];

#[derive(Clone, Debug, Default)]
pub(crate) struct Past {
    pub peaks: Peaks,
    /// The digest of these bytes, and then for the lower and the higher span a blob for each axis. An empty blob, like
    /// no bytes at all, says that a page lacked that ladder or that the span has no page yet.
    rungs: Option<Arc<[u8]>>,
}

impl Past {
    /// From [`Self::rungs`].
    pub fn new(peaks: Peaks, rungs: &[u8]) -> Self {
        let carries = rungs.iter().any(|byte| *byte != 0);
        Self { peaks, rungs: carries.then(|| [&Digest::of(Tag::Carry, rungs).0, rungs].concat().into()) }
    }

    /// The rungs as a checkpoint holds them.
    pub fn rungs(&self) -> &[u8] {
        self.rungs.as_ref().map_or(&[], |bytes| &bytes[size_of::<Digest>()..])
    }

    pub fn rungs_digest(&self) -> Digest {
        self.rungs
            .as_ref()
            .map_or(Digest::default(), |bytes| Digest::decode(&mut Reader::new(bytes)).expect(GENUINE))
    }

    /// Adds the rungs of the lane's next page. Returns those of the lower and the higher span if they end with it, and
    /// the bytes to carry on. `scale` and `base` serve to write them.
    pub(super) fn add_page(&self, page: Both, scale: Scale, base: Price) -> ([Both; 2], Vec<u8>) {
        let (mut reader, mut carried) = (Reader::new(self.rungs()), Vec::new());
        let (mut pages, mut entering, mut finished) =
            (self.peaks.pages(), Some(page), <[Both; 2]>::default());
        for level in &mut finished {
            let before = Axis::ALL.map(|_| reader.blob().unwrap_or_default());
            let Some(mut rungs) = entering.take() else {
                before.iter().for_each(|bytes| carried.put_blob(bytes));
                continue;
            };
            let parts = pages % (1 << SPAN_HEIGHT);
            for ((axis, before), rungs) in Axis::ALL.into_iter().zip(before).zip(&mut rungs) {
                if parts > 0 {
                    *rungs = rungs
                        .take()
                        .filter(|_| !before.is_empty())
                        .and_then(|added| Rungs::read(axis, before).expect(GENUINE).0.merged(&added));
                }
                let start = carried.len();
                if let Some(rungs) = rungs.as_ref().filter(|_| parts + 1 < 1 << SPAN_HEIGHT) {
                    rungs.put(&Coding { axis, scale, base, sides: [true; 3] }, &mut carried);
                }
                carried.close_blob(start);
            }
            if parts + 1 == 1 << SPAN_HEIGHT {
                (*level, entering) = (rungs.clone(), Some(rungs));
            }
            pages >>= SPAN_HEIGHT;
        }
        (finished, carried)
    }
}
