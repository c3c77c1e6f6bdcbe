//! The places at which a lying relay differs from an honest one. Only tests and demonstrations use them.

use std::sync::Arc;

use tickproof_core::Epoch;
use tickproof_core::proof::plan::Plan;
use tickproof_delivery::relay::Declined;
use tickproof_forest::{Stream, View};
use tickproof_protocol::RelayList;

/// Falsifies what a [`Proving`](crate::Proving) sends. A subscription is known by its stream, its id, and the end of
/// the view at which it was `opened`.
pub trait Tamper: Send {
    /// Sees each view that is served from.
    fn observe(&mut self, view: &Arc<View>);

    /// Sees each list of relays.
    fn observe_list(&mut self, list: &RelayList);

    /// Refuses a query, when it is opened and whenever it is taken.
    fn declines(&mut self, plan: &Plan) -> Option<Declined>;

    /// Whether the next update of a due stream is [answered](Self::answer) here, and not by the honest prover.
    fn takes(&self, stream: &Stream, opened: Epoch) -> bool;

    /// Appends a whole bundle, or else leaves the stream where it is. It is asked again in the next epoch.
    fn answer(&mut self, id: u32, stream: &mut Stream, opened: Epoch, out: &mut Vec<u8>);

    /// Sees a stream that the honest prover has moved on.
    fn note(&mut self, id: u32, stream: &Stream, opened: Epoch);

    /// Whether a query that is opened gets no quotes, as from a relay of release 0.5.0.
    fn withholds_quotes(&self) -> bool {
        false
    }

    /// Whether a nonce is dropped.
    fn drops_nonce(&mut self) -> bool;

    /// Changes the frames of replies that are about to leave.
    fn amend(&mut self, replies: &mut Vec<u8>);
}
