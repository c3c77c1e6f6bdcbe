//! More subscribers than the relays can hold.

use super::{Crowd, Setup};
use crate::judge::{Waits, assert_safe};

/// Joiners bring the load to twice capacity. Gives the share of capacity that is held 15 to 25 s after the last.
pub fn twice(setup: Setup, ramp_ms: u64) -> f64 {
    let (mut crowd, capacity) = (Crowd::settle(setup), setup.subscribers as f64 / setup.load);
    let everyone = 0..crowd.join((2.0 * capacity) as usize - setup.subscribers, ramp_ms).end;
    crowd.world.run(15_000);
    let span = crowd.watch(10_000);
    assert_safe(&crowd.world);
    Waits::of(&crowd.world, span, everyone).held / capacity
}
