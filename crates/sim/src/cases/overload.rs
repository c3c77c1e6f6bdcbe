//! More than the relays can serve.

use std::ops::Range;
use std::time::Duration;

use tickproof_core::{QueryId, Start};

use super::Crowd;
use crate::judge::Waits;

/// How relays fared with twice the subscribers that they hold.
#[derive(Clone, Copy, Debug)]
pub struct Overload {
    /// The share of capacity that was served on time.
    pub held: f64,
    /// The share of late results among those who were in first.
    pub late: f64,
}

/// Gives how many subscribers fit, and the numbers of all who have come once twice as many have.
fn overfill(crowd: &mut Crowd, ramp_ms: u64) -> (f64, Range<usize>) {
    let capacity = crowd.setup.subscribers as f64 / crowd.setup.load;
    (capacity, 0..crowd.join((2.0 * capacity) as usize - crowd.setup.subscribers, ramp_ms).end)
}

/// Joiners bring the load to twice capacity within `ramp_ms`. Judges the time from 10 to 15 s after the last.
pub fn twice(crowd: &mut Crowd, ramp_ms: u64) -> Overload {
    let (capacity, everyone) = overfill(crowd, ramp_ms);
    crowd.world.run(10_000);
    let span = crowd.watch(5000);
    Overload {
        held: Waits::of(&crowd.world, span.clone(), everyone).held / capacity,
        late: Waits::of(&crowd.world, span, crowd.settled()).late(),
    }
}

/// The same within 2 s, for relays that are nearly empty, and so have learnt nothing of their limits. Lateness counts for
/// everyone who was let in, from a second after the last came.
pub fn rush(crowd: &mut Crowd) -> Overload {
    let (capacity, everyone) = overfill(crowd, 2000);
    crowd.world.run(1000);
    let span = crowd.watch(14_000);
    Overload {
        held: Waits::of(&crowd.world, span.clone(), everyone.clone()).held / capacity,
        late: Waits::of(&crowd.world, span, everyone).late(),
    }
}

/// One subscriber takes `count` queries, replaces a quarter of them at once, and then loses its relay. Gives how many
/// turned stale or ended since they had a result, and the longest wait after the loss.
pub fn many_queries(crowd: &mut Crowd, count: usize) -> (usize, Duration) {
    let user = crowd.world.join(&[""; 0]);
    for count in [count, count / 4] {
        for _ in 0..count {
            let query = crowd.mix.one_symbol(&mut crowd.world.random);
            crowd.world.subscribe(user, &query, Start::Now);
        }
        let extra = crowd.world.users[user].queries.len() - count;
        (0..extra.min(count) as u32).for_each(|id| crowd.world.unsubscribe(user, QueryId(id)));
        crowd.world.run(8000);
    }
    let home = crowd.world.users[user].relay().expect("it is served");
    crowd.world.switch_off(home);
    let span = crowd.watch(5000);
    let kept = &crowd.world.users[user].queries[count / 4..];
    let has_failed = |query: &&crate::Asked| {
        query.until.is_some()
            || query.results.first().is_none_or(|first| query.stales.iter().any(|at| *at > first.at))
    };
    (kept.iter().filter(has_failed).count(), Waits::of(&crowd.world, span, [user]).longest[0])
}
