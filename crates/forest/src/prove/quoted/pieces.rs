//! Each lane's bytes in a frame, made once for all of a thread's subscribers who come from the same edge.

use tickproof_core::codec::Put;
use tickproof_core::proof::quote::{Quote, Salt};
use tickproof_core::proof::totals::Depth;

use crate::View;
use crate::fetch::fetch;
use crate::quotes::Quotes;

/// How many pieces are kept: half a megabyte, and more than the lanes that many subscribers share.
const ENTRIES: usize = 1 << 13;
/// The same for older edges, once somebody catches up. A crowd that has missed seconds asks for those of dozens of edges.
const OLD_ENTRIES: usize = 1 << 16;
/// Nearly all pieces are shorter.
const PIECE_BYTES: usize = 41;

/// One cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Entry {
    /// It names the edge at which the piece ends, and that edge's history.
    salt: Salt,
    lane: u32,
    /// The epochs that it covers. No piece has none.
    age: u16,
    length: u8,
    bytes: [u8; PIECE_BYTES],
}

/// Each piece has one place, in which it replaces any other.
#[derive(Default)]
pub(super) struct Pieces(Vec<Entry>);

impl Pieces {
    #[inline]
    pub fn fetch(&self, view: &View, quotes: &Quotes, lane: u32, age: u16) {
        self.0.get(place(view, quotes, lane, age)).inspect(|entry| fetch(*entry));
    }

    /// Appends a lane's leaf. If the subscriber holds the lane, `base` is the age of that and its number in the frame.
    #[inline]
    pub fn put(
        &mut self,
        view: &View,
        quotes: &Quotes,
        lane: u32,
        base: Option<(u16, u32)>,
        out: &mut Vec<u8>,
    ) {
        let salt = quotes.signed(true, false).statement.salt.expect("it was asked for");
        if let Some((age, number)) = base
            && let Some(entry) = self.0.get(place(view, quotes, lane, age))
            && (entry.lane, entry.age, entry.salt) == (lane, age, salt)
        {
            out.put_varint(u64::from(number) + 1);
            // A copy of fixed length needs no call.
            out.extend_from_slice(&entry.bytes);
            return out.truncate(out.len() - PIECE_BYTES + usize::from(entry.length));
        }
        let quote = quotes.quote(lane).expect("it has a slot");
        let held = base.and_then(|(age, _)| view.quotes(quotes.edge() - u64::from(age))?.quote(lane));
        let is_alike = |held: &Quote<'_>| {
            (held.name.is_fenced, held.next, held.amended_at)
                == (quote.name.is_fenced, quote.next, quote.amended_at)
        };
        let Some((held, (age, number))) = held.filter(is_alike).zip(base) else {
            return quote.put_whole(out);
        };
        out.put_varint(u64::from(number) + 1);
        let start = out.len();
        quote.totals.put_change(&held.totals, Depth::Turnover, out);
        out.put_blob(quote.bars);

        let mut entry = Entry { salt, lane, age: 0, length: 0, bytes: [0; PIECE_BYTES] };
        let place = place(view, quotes, lane, age);
        if place >= self.0.len() {
            self.0.resize(ENTRIES + if place < ENTRIES { 0 } else { OLD_ENTRIES }, entry);
        }
        if let Some(bytes) = entry.bytes.get_mut(..out.len() - start) {
            bytes.copy_from_slice(&out[start..]);
            self.0[place] = Entry { age, length: (out.len() - start) as u8, ..entry };
        }
    }
}

/// Busy lanes have low numbers, so each age starts far from the next, and so does each older edge.
#[inline]
fn place(view: &View, quotes: &Quotes, lane: u32, age: u16) -> usize {
    let place = lane as usize + usize::from(age) * 1543;
    if quotes.edge() >= view.end().0 {
        place % ENTRIES
    } else {
        ENTRIES + place.wrapping_add((quotes.edge() as usize).wrapping_mul(40_503)) % OLD_ENTRIES
    }
}
