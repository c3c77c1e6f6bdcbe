//! Foresees a full disk.

use std::time::Duration;

use super::{Archive, Kind, Location, Retention};
use crate::PAGE_EPOCHS;

/// With less room than this, a member takes no trades and a witness confirms none. The rest is for empty epochs, of which
/// it holds half a day's, and for the entry of the log that lets them delete.
pub const RESERVE_BYTES: u64 = 256 << 20;
/// How long before a disk fills that is warned of.
const NOTICE: Duration = Duration::from_secs(24 * 3600);
/// Fewer pages say too little of the feed's rate.
const LEAST_PAGES: u64 = 20;

/// How the files of one kind grow.
#[derive(Clone, Copy)]
struct Growth {
    page_bytes: u64,
    /// After so many more pages, one expires for each that comes.
    pages: u64,
}

/// After how many pages they have taken `room`, if ever.
fn pages_to_fill(mut growths: [Growth; 2], room: u64) -> Option<u64> {
    growths.sort_by_key(|growth| growth.pages);
    let [short, long] = growths;
    let together = room.checked_div(short.page_bytes + long.page_bytes)?;
    if together < short.pages {
        return Some(together);
    }
    (room - short.pages * short.page_bytes).checked_div(long.page_bytes).filter(|pages| *pages < long.pages)
}

impl Archive {
    /// The room on its disk. A disk that does not say is taken to have enough.
    pub(super) fn free_bytes(&self) -> u64 {
        let Location { dir, disk } = &self.location;
        disk.free_bytes(dir).unwrap_or(u64::MAX)
    }

    /// Whether its disk has more room than the [reserve](RESERVE_BYTES).
    pub fn has_room(&self) -> bool {
        self.free_bytes() >= RESERVE_BYTES
    }

    /// How long the disk lasts at the feed's recent rate, unless history stops growing first. Once files outlast their
    /// retention for want of [another copy](super::Kept), this assumes that none will be made.
    pub fn time_to_full(&self) -> Option<Duration> {
        let (free, used, shelf) = (self.free_bytes(), self.bytes_on_disk(), self.shelf.lock());
        let room = if shelf.is_bound() { free.saturating_sub(RESERVE_BYTES) } else { free };
        let is_limited =
            !shelf.holds_back() && shelf.limit_bytes.is_some_and(|it| it.saturating_sub(used) < room);
        let growth = |kind| {
            let (held, retained) = (shelf.usage(kind).0, shelf.retained_pages(kind));
            let pages = if shelf.holds_back() { u64::MAX } else { retained.saturating_sub(held) };
            Growth { page_bytes: shelf.recent_page_bytes(kind), pages }
        };
        let pages = pages_to_fill([Kind::Page, Kind::Trades].map(growth), room)
            .filter(|_| !is_limited && shelf.pages >= LEAST_PAGES)?;
        Some(Duration::from_nanos(pages.saturating_mul(PAGE_EPOCHS * self.feed().epoch_ns)))
    }

    /// Says so, and what to do, if that is less than a day, or if a member or a witness is down to its reserve.
    pub fn room_warning(&self) -> Option<String> {
        let is_bound = self.shelf.lock().is_bound();
        let state = match is_bound && !self.has_room() {
            true => "its disk is full, which stops trading once most members or most witnesses are so",
            false => self
                .time_to_full()
                .filter(|left| *left < NOTICE)
                .map(|_| "its disk will fill within a day")?,
        };
        Some(format!("{state}: {}", self.room_advice()))
    }

    /// What to do about a disk that fills.
    pub fn room_advice(&self) -> &'static str {
        let shelf = self.shelf.lock();
        match shelf.retention {
            _ if shelf.holds_back() => {
                "it deletes only what both the archive and a backup hold, so run `tickproof backup`, or make room"
            }
            Retention::FOR_EVER => "make room",
            _ => "make room, or have it keep less",
        }
    }
}

#[test]
fn the_forecast_agrees_with_adding_page_after_page() {
    let growths =
        || (0..4).flat_map(|page_bytes| [0, 1, 5, u64::MAX].map(|pages| Growth { page_bytes, pages }));
    for (both, room) in
        growths().flat_map(|a| growths().map(move |b| [a, b])).flat_map(|it| [(it, 0), (it, 17)])
    {
        let taken = |pages: u64| both.iter().map(|it| it.page_bytes * it.pages.min(pages)).sum::<u64>();
        assert_eq!(pages_to_fill(both, room), (0..100).find(|pages| taken(pages + 1) > room));
    }
}
