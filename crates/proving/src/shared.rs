//! Bundles of queries over the whole market or a prefix. They are the largest, and many subscribers ask for the same.

use std::collections::HashMap;

use tickproof_forest::{Packed, Packing, Prover, Stream, StreamKey, View};

/// What is kept of one view's bundles: some hundreds of boards.
const MAX_BYTES: usize = 4 << 20;
/// About what an entry takes beside its bundle and its stream.
const ENTRY_BYTES: usize = 256;

struct Bundle {
    bytes: Vec<u8>,
    packed: Packed,
    /// The stream that it was proven for, afterwards.
    stream: Stream,
}

/// The bundles that have been proven against one view.
#[derive(Default)]
pub(crate) struct SharedBundles {
    /// Subscribers choose the keys, so the hash is keyed.
    bundles: HashMap<(StreamKey, u32, Packing), Bundle>,
    bytes: usize,
}

impl SharedBundles {
    /// Whether it is worth a search.
    #[inline]
    pub fn suits(stream: &Stream) -> bool {
        stream.plan().is_common()
    }

    /// Call it for each new view.
    pub fn clear(&mut self) {
        self.bundles.clear();
        self.bytes = 0;
    }

    /// What [`Prover::bundle`] does for one stream.
    pub fn bundle(
        &mut self,
        prover: &mut Prover,
        view: &View,
        (id, stream): (u32, &mut Stream),
        packing: Packing,
        out: &mut Vec<u8>,
    ) -> Packed {
        let (key, start) = ((stream.key(), id, packing), out.len());
        if let Some(Bundle { bytes, packed, stream: proven }) = self.bundles.get(&key) {
            out.extend_from_slice(bytes);
            stream.share(proven);
            return packed.clone();
        }
        let packed = prover.bundle(view, [(id, &mut *stream)], packing, out);
        self.bytes += out.len() - start + stream.memory_bytes() + ENTRY_BYTES;
        if self.bytes <= MAX_BYTES && packed.failed.is_empty() {
            self.bundles.insert(
                key,
                Bundle { bytes: out[start..].into(), packed: packed.clone(), stream: stream.clone() },
            );
        }
        packed
    }
}
