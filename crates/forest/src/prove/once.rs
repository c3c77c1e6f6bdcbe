//! Costly bundles, proven once for all of a node's threads and subscribers. See `journal/costly-shapes.md`.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tickproof_core::SignedHead;
use tickproof_core::evidence::{Evidence, MAX_FRAME_BYTES, Update, split_frame};

use super::{Packed, Packing, Prover, Stream, StreamKey};
use crate::{GENUINE, PAGE_EPOCHS, View};

/// The most bundles that are kept, and about the most bytes. Those who ask for the same do so at about the same time.
const MAX_BUNDLES: usize = 256;
const MAX_BYTES: usize = 2 * MAX_FRAME_BYTES;

/// The bundles of the last few seconds, oldest first.
#[derive(Default)]
pub(crate) struct CostlyBundles(Mutex<VecDeque<Arc<Costly>>>);

struct Costly {
    key: (StreamKey, Packing),
    /// The newest head of whoever asked first.
    head: SignedHead,
    /// With the stream that it has advanced, and the head of the view that it was proven from.
    proven: OnceLock<(Vec<u8>, Packed, Stream, SignedHead)>,
}

/// Whether what was proven against `head` still serves as well as a proof from `view`.
fn serves(head: &SignedHead, view: &View) -> bool {
    let edge = head.head.epoch.0 + 1;
    // Once the exchange has caught up with a stop, new queries take no earlier signature.
    let resumed = view.lineage().stints.last().map_or(0, |stint| stint.resumed().0);
    view.state.end < edge + PAGE_EPOCHS
        && !(edge..view.state.end).contains(&resumed)
        && view.moments.current_at(edge).is_some_and(|moment| moment.signed == *head)
}

impl CostlyBundles {
    fn entry(&self, key: (StreamKey, Packing), view: &View, head: SignedHead) -> Arc<Costly> {
        let mut bundles = self.0.lock();
        if let Some(found) = bundles.iter().rfind(|costly| costly.key == key && serves(&costly.head, view)) {
            return found.clone();
        }
        let bytes = |costly: &Costly| costly.proven.get().map_or(0, |(bytes, ..)| bytes.capacity());
        let mut total: usize = bundles.iter().map(|costly| bytes(costly)).sum();
        while let Some(oldest) = bundles.front()
            && (bundles.len() >= MAX_BUNDLES
                || total > MAX_BYTES
                || oldest.head.head.epoch.0 + PAGE_EPOCHS < view.state.end)
        {
            total = total.saturating_sub(bytes(oldest));
            bundles.pop_front();
        }
        let new = Arc::new(Costly { key, head, proven: OnceLock::new() });
        bundles.push_back(new.clone());
        new
    }
}

impl Prover {
    /// What [`Self::bundle`] does for one stream. If an equal stream has lately had a bundle, this one gets a copy, and
    /// if another thread is proving that, this one waits for it. So no live thread may call this.
    pub fn bundle_once(
        &mut self,
        view: &View,
        (id, stream): (u32, &mut Stream),
        packing: Packing,
        out: &mut Vec<u8>,
    ) -> Packed {
        stream.choose_route(view);
        let Some(newest) = view.moments.newest().filter(|_| stream.plan.is_common()) else {
            return self.bundle(view, [(id, stream)], packing, out);
        };
        let (costly, mut is_own) =
            (view.memo.bundles.entry((stream.key(), packing), view, newest.signed), false);
        let (bytes, packed, proven, head) = costly.proven.get_or_init(|| {
            let mut bytes = Vec::new();
            let packed = self.bundle(view, [(id, &mut *stream)], packing, &mut bytes);
            is_own = true;
            (bytes, packed, stream.clone(), newest.signed)
        });
        // A later view, or a file that has come since, may give what this lacks.
        if packed.updates == 0 || !packed.failed.is_empty() {
            view.memo.bundles.0.lock().retain(|other| !Arc::ptr_eq(other, &costly));
        } else if !is_own && serves(head, view) {
            stream.share(proven);
            is_own = true;
        }
        if !is_own {
            return self.bundle(view, [(id, stream)], packing, out);
        }
        put_renumbered(bytes, id, out);
        packed.clone()
    }
}

/// Appends a bundle with all its updates under `id`.
fn put_renumbered(mut bundle: &[u8], id: u32, out: &mut Vec<u8>) {
    out.reserve(bundle.len());
    while let Some((frame, length)) = split_frame(bundle, usize::MAX).expect(GENUINE) {
        match Evidence::decode(frame).expect(GENUINE) {
            Evidence::Update(update) if update.id != id => {
                Evidence::Update(Update { id, ..update }).encode(out)
            }
            _ => out.extend_from_slice(&bundle[..length]),
        }
        bundle = &bundle[length..];
    }
}
