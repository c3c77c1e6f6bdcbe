//! More than the relays can serve.

use std::time::Duration;

use tickproof_core::{QueryId, Start};

use super::{Crowd, Setup};
use crate::judge::{Waits, assert_safe};
use crate::ms;
use crate::net::Paths;

/// How relays fared with twice the subscribers that they hold.
#[derive(Clone, Copy, Debug)]
pub struct Overload {
    /// The share of capacity that was served on time.
    pub held: f64,
    /// The share of late results among those who were in first.
    pub late: f64,
}

/// Joiners bring the load to twice capacity within `ramp_ms`. Judges the time from 10 to 15 s after the last.
pub fn twice(setup: Setup, ramp_ms: u64) -> Overload {
    let (mut crowd, capacity) = (Crowd::settle(setup), setup.subscribers as f64 / setup.load);
    let everyone = 0..crowd.join((2.0 * capacity) as usize - setup.subscribers, ramp_ms).end;
    crowd.world.run(10_000);
    let span = crowd.watch(5000);
    assert_safe(&crowd.world);
    Overload {
        held: Waits::of(&crowd.world, span.clone(), everyone).held / capacity,
        late: Waits::of(&crowd.world, span, crowd.settled()).late(),
    }
}

/// The same within 2 s, at relays that were nearly empty, and so have learnt nothing of their limits. Lateness counts for
/// everyone who was let in, from a second after the last came.
pub fn rush(setup: Setup) -> Overload {
    let first = Setup { subscribers: setup.subscribers / 5, load: setup.load / 5.0, ..setup };
    let (mut crowd, capacity) = (Crowd::settle(first), setup.subscribers as f64 / setup.load);
    let everyone = 0..crowd.join((2.0 * capacity) as usize - first.subscribers, 2000).end;
    crowd.world.run(1000);
    let span = crowd.watch(14_000);
    assert_safe(&crowd.world);
    Overload {
        held: Waits::of(&crowd.world, span.clone(), everyone.clone()).held / capacity,
        late: Waits::of(&crowd.world, span, everyone).late(),
    }
}

/// One subscriber takes `count` queries, replaces a quarter of them at once, and then loses its relay. Gives how many
/// turned stale or ended since they had a result, and the longest wait after the loss.
///
/// The network loses nothing, since far's loss holds one connection to 600 KB/s. In place of a mixed one it adds 40 ms.
pub fn many_queries(setup: Setup, count: usize) -> (usize, Duration) {
    let delay = ms(if setup.paths == Paths::Mixed { 20 } else { 0 });
    let mut crowd = Crowd::settle_in(Setup { paths: Paths::Near, ..setup }, |world| {
        world.net.lines.iter_mut().for_each(|line| line.impairment.delay = delay);
    });
    let user = crowd.world.join(&[""; 0]);
    for count in [count, count / 4] {
        for _ in 0..count {
            let query = crowd.mix.draw_one_symbol(&mut crowd.world.random);
            crowd.world.subscribe(user, &query, Start::Now);
        }
        let extra = crowd.world.users[user].queries.len() - count;
        (0..extra.min(count) as u32).for_each(|id| crowd.world.unsubscribe(user, QueryId(id)));
        crowd.world.run(8000);
    }
    let home = crowd.world.users[user].relay().expect("it is served");
    crowd.world.switch_off(home);
    let span = crowd.watch(5000);
    assert_safe(&crowd.world);
    let kept = &crowd.world.users[user].queries[count / 4..];
    let has_failed = |query: &&crate::Asked| {
        query.until.is_some()
            || query.results.first().is_none_or(|first| query.stales.iter().any(|at| *at > first.at))
    };
    (kept.iter().filter(has_failed).count(), Waits::of(&crowd.world, span, [user]).longest[0])
}
