//! Where a subscription's windows start and end.
//!
//! A plain `u64` here is an *edge*: edge `n` lies between epochs `n − 1` and `n`. The result for epoch
//! `e` covers the epochs from edge `e + 1 − window` to edge `e + 1`.

use super::stretch::Stretch;
use crate::Epoch;
use crate::codec::{Encoded, Malformed, Put, Reader};

/// The most steps in a window whose changes are kept: some megabytes for a market of thousands of symbols.
const MAX_KEPT_CHANGES: u64 = 600;

/// In an encoded cursor, says that [`Cursor::stints_since`] follows.
const ASKS_STINTS: u64 = 1 << 32;
/// The same for [`Cursor::stretch`].
const HAS_STRETCH: u64 = 1 << 33;
/// These say that [`Cursor::by_board`] is false, and that it is true. A relay of 0.3.0 takes them for siblings, and so
/// gets as far as refusing the query's text.
const ROUTES: [u64; 2] = [1 << 30, 1 << 31];

/// With the query, all that any relay needs to carry on a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cursor {
    /// The epoch of the last result that was proven from nothing: the first, until the window is renewed.
    pub first: Epoch,
    /// The first epoch that the subscriber knows nothing of.
    pub known: Epoch,
    /// Whether it holds its lanes, or its tables, as they were then. An update need only say how they changed.
    pub held: bool,
    /// How many siblings it holds of the paths from those lanes. An update may refer to them. With tables it is
    /// [`Self::RENEWABLE`] or 0.
    pub siblings: u32,
    /// Asks the next update to show the stints since the one that [resumed](crate::Stint::resumed) at this epoch.
    pub stints_since: Option<Epoch>,
    /// For a prefix that has a [board](super::plan::Plan::board), whether its window is proven by that. The window's first
    /// update chooses. For a list of symbols, see [`Self::quoted`].
    pub by_board: Option<bool>,
    /// The notices of amendments that it holds, and that an update need not show.
    pub stretch: Option<Stretch>,
}

impl Cursor {
    /// Says that a subscriber who holds tables takes a window that is proven anew. One that does not rejects it.
    pub const RENEWABLE: u32 = 1;

    /// The same place, if [quotes or movers](super::quoted) have brought a list of symbols there. Its subscriber holds what
    /// the next quotes build on, and nothing that the directory could. A relay of 0.5.0 reads only the latter.
    #[inline]
    pub fn quoted(self) -> Self {
        Self { held: false, siblings: 0, by_board: Some(false), ..self }
    }

    /// Whether it is such a cursor, if its query [takes quotes](super::plan::Plan::takes_quotes).
    #[inline]
    pub fn is_quoted(&self) -> bool {
        self.by_board == Some(false)
    }
}

impl Encoded for Cursor {
    fn encode(&self, out: &mut Vec<u8>) {
        self.first.encode(out);
        self.known.encode(out);
        let held = if self.held { 1 + u64::from(self.siblings) } else { 0 };
        let route = self.by_board.map_or(0, |by_board| ROUTES[usize::from(by_board)]);
        let stretch = self.stretch.map_or(0, |_| HAS_STRETCH);
        out.put_varint(held + route + stretch + self.stints_since.map_or(0, |_| ASKS_STINTS));
        self.stints_since.iter().for_each(|since| since.encode(out));
        self.stretch.iter().for_each(|stretch| stretch.encode(out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (first, known, code) = (Epoch::decode(reader)?, Epoch::decode(reader)?, reader.varint()?);
        let held = code % ROUTES[0];
        let by_board = match (code - held) & !(ASKS_STINTS | HAS_STRETCH) {
            0 => None,
            route if ROUTES.contains(&route) => Some(route == ROUTES[1]),
            _ => return Err(Malformed("too many siblings")),
        };
        let stints_since = (code & ASKS_STINTS > 0).then(|| Epoch::decode(reader)).transpose()?;
        Ok(Self {
            first,
            known,
            held: held > 0,
            siblings: held.saturating_sub(1) as u32,
            stints_since,
            by_board,
            stretch: (code & HAS_STRETCH > 0).then(|| Stretch::decode(reader)).transpose()?,
        })
    }
}

/// The windows of one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Schedule {
    /// Where the first window ends.
    pub first: u64,
    /// Epochs in a window.
    pub window: u64,
    /// Epochs from one window to the next.
    pub step: u64,
    /// Whether windows start at boundaries that only the subscriber knows, no earlier than [`Self::start_of`] says. Nothing
    /// is proven to leave them.
    pub grows: bool,
}

impl Schedule {
    /// Where the window that ends at `end` starts.
    #[inline]
    pub fn start_of(&self, end: u64) -> u64 {
        end.saturating_sub(self.window)
    }

    /// The first end of a window after `edge`.
    #[inline]
    pub fn next_end(&self, edge: u64) -> u64 {
        self.last_end(edge).map_or(self.first, |end| end + self.step)
    }

    /// The last end of a window at or before `edge`.
    #[inline]
    pub fn last_end(&self, edge: u64) -> Option<u64> {
        edge.checked_sub(self.first).map(|since| if self.step == 1 { edge } else { edge - since % self.step })
    }

    /// The first start of a window after `edge`.
    #[inline]
    pub fn next_start(&self, edge: u64) -> u64 {
        if self.grows { u64::MAX } else { self.next_end(edge + self.window) - self.window }
    }

    /// Where the window of a subscriber who knows all before `edge` starts.
    #[inline]
    pub fn horizon(&self, edge: u64) -> u64 {
        self.start_of(self.last_end(edge).unwrap_or(self.first))
    }

    /// Where the first window ends while that still shapes the updates from `edge` on, and otherwise 0.
    #[inline]
    pub fn shaping_first(&self, edge: u64) -> u64 {
        let is_past = if self.grows { edge >= self.first } else { self.horizon(edge) > self.first };
        if is_past { 0 } else { self.first }
    }

    /// The epoch of the next result for a subscriber who knows all before the edge `known`.
    #[inline]
    pub fn due(&self, known: u64) -> Epoch {
        Epoch(self.next_end(known) - 1)
    }

    /// That subscriber's cursor, if it holds no siblings.
    #[inline]
    pub fn cursor(&self, known: u64, held: bool) -> Cursor {
        Cursor {
            first: Epoch(self.first - 1),
            known: Epoch(known),
            held,
            siblings: 0,
            stints_since: None,
            by_board: None,
            stretch: None,
        }
    }

    /// Whether later windows start where earlier ones ended.
    pub fn starts_at_ends(&self) -> bool {
        self.window.is_multiple_of(self.step)
    }

    /// Whether a subscriber keeps the changes of its tables, to replay them at the window's start.
    pub fn keeps_changes(&self) -> bool {
        !self.grows && self.starts_at_ends() && self.window / self.step <= MAX_KEPT_CHANGES
    }

    /// Whether the table at the start of the window that ends at `end` needs a proof: it is neither the
    /// empty table nor one that a subscriber who `replays` can make.
    pub fn proves_start(&self, end: u64, replays: bool) -> bool {
        let start = self.start_of(end);
        start > 0 && (start <= self.first || !replays)
    }

    /// The ends of windows after `from`, up to and including `to`.
    pub fn ends(&self, from: u64, to: u64) -> impl Iterator<Item = u64> + use<> {
        (self.next_end(from)..=to).step_by(self.step as usize)
    }
}
