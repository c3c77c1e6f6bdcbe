//! Sends a joiner's first windows with the answer to its nonce, which spares it a round trip.
//!
//! The relay only foresees where the queries start. The subscriber decides that, and its next Want says so as if nothing had
//! been offered. So an offer that is ignored, refused or started in the wrong place costs only that round trip.

use tickproof_core::{Epoch, Nonce};
use tickproof_protocol::{Entry, Offer, SAFE_DATAGRAM_BYTES, Want};

use super::{Relay, Source};

/// Those of a lease's last Want.
pub(super) struct Offers {
    nonce: Nonce,
    queries: Vec<Offered>,
}

struct Offered {
    id: u32,
    text: Box<str>,
    /// Where its first window ends, once it is served.
    first: Option<Epoch>,
}

impl<S: Source> Relay<S> {
    /// Call before a Want's queries are read. It ends what was begun for the last Want's offers, unless this one asks for
    /// just that, and keeps its own. They count against no limit yet, so only a datagram's worth is kept.
    pub(super) fn read_offers(&mut self, slot: u32, want: &Want<'_>) {
        let mut bytes = 0;
        let fits = |offer: &&Offer<'_>| {
            bytes += Entry::MAX_HEADER_BYTES + offer.text.len();
            bytes <= SAFE_DATAGRAM_BYTES
        };
        let keep = |offer: &Offer<'_>| Offered { id: offer.id, text: offer.text.into(), first: None };
        let queries = Vec::from_iter(want.offers.iter().take_while(fits).map(keep));
        let offers =
            want.nonce.filter(|_| !queries.is_empty()).map(|nonce| Box::new(Offers { nonce, queries }));
        let Some(earlier) = std::mem::replace(&mut self.leases[slot as usize].offers, offers) else { return };
        for Offered { id, text, first } in earlier.queries {
            let is_same = |it: &Entry<'_>| (it.id, it.text, Some(it.cursor.first)) == (id, &*text, first);
            if first.is_some() && !want.entries.iter().any(is_same) {
                self.drop_query(slot, id);
            }
        }
    }

    /// Serves the offers whose nonce this `time` proof answers. Any refusal is left for the Want that follows.
    pub(super) fn start_offers(&mut self, slot: u32, time: &[u8]) {
        let Some(mut offers) = self.leases[slot as usize].offers.take() else { return };
        for Offered { id, text, first } in &mut offers.queries {
            if self.leases[slot as usize].queries.find(*id).is_none()
                && let Some(cursor) = self.source.first_cursor(text, offers.nonce, time)
                && self.add_query(slot, &Entry { id: *id, lacking: false, cursor, text }).is_ok()
            {
                *first = Some(cursor.first);
            }
        }
        self.leases[slot as usize].offers = Some(offers);
    }
}
