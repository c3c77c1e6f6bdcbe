//! Chooses an edge's movers: the lanes to leave out, so that the bound on all others is tight.

use std::cmp::Reverse;

use tickproof_core::Price;
use tickproof_core::kind::Naming;
use tickproof_core::proof::movers::{Fingerprint, Movers};

use crate::names::Names;

/// The most lanes that are left out. Each adds two bytes to every packet of movers.
const MOST_LISTED: usize = 48;
/// About the bytes that a bound twice as wide adds to such a packet, in quotes for the alerts that it no longer clears.
const DOUBLING_BYTES: u32 = 48;
/// Hardly an alert lies nearer to its price than the first of these reaches, or further than the second.
const ALERT_REACHES: (u64, u64) = (8, 8192);

/// The lanes that have reached furthest so far.
#[derive(Default)]
pub(super) struct Furthest {
    reaches: Vec<(Reverse<u64>, u32)>,
    /// Enough of those reach this far.
    floor: u64,
}

impl Furthest {
    /// Takes a lane whose prices lie within this range. Lanes must rise.
    #[inline]
    pub fn add(&mut self, lane: u32, (low, high): (Price, Price), names: &Names) {
        if !Movers::is_within(self.floor, low, high)
            && !(Naming { has_kinds: names.has_kinds }).is_market(names.get(lane))
        {
            self.reaches.push((Reverse(Movers::reach(low, high)), lane));
            if self.reaches.len() > 4 * MOST_LISTED {
                self.floor = self.reaches.select_nth_unstable(MOST_LISTED).1.0.0;
                self.reaches.truncate(MOST_LISTED + 1);
            }
        }
    }

    /// Takes in those of other lanes.
    pub fn extend(&mut self, other: Self) {
        self.reaches.extend(other.reaches);
    }

    /// Leaves out as many as make the smallest packets.
    pub fn movers(mut self, names: &Names) -> Movers {
        if self.reaches.len() > MOST_LISTED {
            self.reaches.select_nth_unstable(MOST_LISTED);
            self.reaches.truncate(MOST_LISTED + 1);
        }
        self.reaches.sort_unstable();
        let bound = |listed: usize| self.reaches.get(listed).map_or(0, |(Reverse(reach), _)| *reach);
        // Its sixth power gives the bound's logarithm in sixths. Every build must come to the same, so there are no floats.
        let bytes = |listed: &usize| {
            let sixths = u128::from(bound(*listed).clamp(ALERT_REACHES.0, ALERT_REACHES.1)).pow(6).ilog2();
            listed * size_of::<Fingerprint>() + (sixths * DOUBLING_BYTES / 6) as usize
        };
        let count = (0..=self.reaches.len().min(MOST_LISTED)).min_by_key(bytes).unwrap_or(0);
        let listed = self.reaches[..count].iter().map(|(_, lane)| Fingerprint::of(names.get(*lane)));
        Movers { bound: bound(count), listed: listed.collect() }
    }
}
