//! Bundles: all that a subscriber needs to verify the next updates of some of its queries.

use tickproof_core::evidence::Evidence;

use super::{Prover, Stream, TARGET_BYTES};
use crate::{Unavailable, View};

/// What a bundle may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Packing {
    /// The bundle ends once it has this many bytes, and a first window or a catch-up is cut near them. It always
    /// has one update, so an epoch that takes more passes the budget.
    pub budget_bytes: usize,
    /// Whether it starts with the delegation of the view's signing key, which the subscriber may lack.
    pub delegation: bool,
}

/// What went into a bundle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Packed {
    /// How many updates it has. With none, nothing was written.
    pub updates: u32,
    /// The streams whose history cannot be read. They have not moved, and the bundle is good without them.
    pub failed: Vec<(u32, Unavailable)>,
}

impl Prover {
    /// Appends one bundle that advances the due streams, in their order, as far as the view and the budget allow.
    /// Each comes with the id that its subscriber knows it by. Those that are still due need another bundle.
    pub fn bundle<'a>(
        &mut self,
        view: &View,
        streams: impl IntoIterator<Item = (u32, &'a mut Stream)>,
        packing: Packing,
        out: &mut Vec<u8>,
    ) -> Packed {
        let (start, mut packed) = (out.len(), Packed::default());
        let Some(latest) = view.latest() else { return packed };
        if packing.delegation {
            Evidence::Delegation(latest.delegation).encode(out);
        }
        Evidence::Head(latest.head).encode(out);
        self.target_bytes = packing.budget_bytes.min(TARGET_BYTES);
        'streams: for (id, stream) in streams {
            while stream.due() < view.end() {
                if packed.updates > 0 && out.len() - start >= packing.budget_bytes {
                    break 'streams;
                }
                if let Err(unavailable) = self.advance(view, stream, id, out) {
                    packed.failed.push((id, unavailable));
                    break;
                }
                packed.updates += 1;
            }
        }
        self.target_bytes = TARGET_BYTES;
        if packed.updates == 0 {
            out.truncate(start);
        }
        packed
    }
}
