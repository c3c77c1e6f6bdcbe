//! Finding an honest relay.

use std::time::Duration;

use tickproof_core::Refusal;
use tickproof_liar::Mode;

use super::{Crowd, Setup};
use crate::judge::{Waits, assert_safe};
use crate::{EPOCH, Taken, World, end_of, ms};

/// Turns one relay bad.
pub type Trick = fn(&mut World, usize);

/// The ways in which relays keep subscribers from being served on time.
pub const TRICKS: [(&str, Trick); 13] = [
    ("dead", World::kill),
    ("off", World::switch_off),
    ("frozen", |world, relay| world.conduct(relay).frozen = true),
    ("full", |world, relay| world.conduct(relay).lie = Some(Mode::Full)),
    ("heads", |world, relay| world.conduct(relay).lie = Some(Mode::Heads)),
    ("stall", |world, relay| world.conduct(relay).lie = Some(Mode::Stall)),
    ("any", |world, relay| world.conduct(relay).lie = Some(Mode::Any)),
    ("late", |world, relay| world.conduct(relay).lie = Some(Mode::Late)),
    ("behind 1.7 s", |world, relay| world.conduct(relay).lag = ms(1700)),
    ("behind 3 s", |world, relay| world.conduct(relay).lag = ms(3000)),
    ("refuse", |world, relay| world.conduct(relay).lie = Some(Mode::Refuse)),
    ("history gone", |world, relay| world.conduct(relay).refuses = Some((|_| true, Refusal::HistoryGone))),
    ("no seats", |world, relay| {
        world.relays[relay].limits.subscribers = 0;
        world.kill(relay);
        world.restart(relay);
    }),
];

/// A result counts as service if it waits no longer than this and the three round trips of a failover.
const SERVED_WITHIN: Duration = ms(630);

/// What the subscribers of the bad relays went through.
pub struct Search {
    /// Each one's time without service until an honest relay served it, or the run ended.
    pub unserved: Vec<Duration>,
    /// Each one's longest wait.
    pub longest: Vec<Duration>,
    /// The largest burst of unprompted packets that any needed on top of 4 a second.
    pub burst: f64,
}

/// All but `honest` relays turn bad, and the run goes on until all but a two-hundredth have left them, or for `most_ms`.
pub fn find(setup: Setup, honest: usize, trick: Trick, most_ms: u64) -> Search {
    let mut crowd = Crowd::settle(setup);
    let (displaced, start) = (crowd.served_by(honest..setup.relays), crowd.world.now());
    (honest..setup.relays).for_each(|relay| trick(&mut crowd.world, relay));
    while crowd.world.now() < start + ms(most_ms)
        && crowd.served_by(honest..setup.relays).len() * 200 > displaced.len()
    {
        crowd.world.run(1000);
    }
    let end = crowd.watch(0).end;
    let world = &crowd.world;
    assert_safe(world);
    assert!(world.users.iter().all(|user| user.endings().is_empty()), "a query has ended");
    let unserved = |user: &usize| {
        let query = &world.users[*user].queries[0];
        let found = query
            .results
            .iter()
            .find(|taken| taken.at > start && taken.relay < honest)
            .map_or(end, |taken| taken.at);
        let is_service = |taken: &&Taken| {
            (start..found).contains(&end_of(taken.epoch()))
                && taken.wait() <= SERVED_WITHIN + 3 * world.net.round_trip(*user, taken.relay)
        };
        (found - start)
            .saturating_sub(EPOCH * query.step * query.results.iter().filter(is_service).count() as u32)
    };
    Search {
        unserved: displaced.iter().map(unserved).collect(),
        longest: Waits::of(world, start..end, displaced).longest,
        burst: world.users.iter().map(|user| user.packets.burst).fold(0.0, f64::max),
    }
}

/// Half of the relays turn bad, and then as many join as were in. Gives each one's time to a first result.
pub fn join(setup: Setup, trick: Trick) -> Vec<Duration> {
    let mut crowd = Crowd::settle(setup);
    (setup.relays / 2..setup.relays).for_each(|relay| trick(&mut crowd.world, relay));
    crowd.world.run(3000);
    let joiners = crowd.join(setup.subscribers, 1000);
    let deadline = crowd.world.now() + ms(60_000);
    crowd.world.run(8000);
    while crowd.world.users[joiners.clone()].iter().any(|user| user.results(0).is_empty()) {
        assert!(crowd.world.now() < deadline, "a joiner never got in");
        crowd.world.run(1000);
    }
    assert_safe(&crowd.world);
    joiners.map(|user| crowd.world.users[user].queries[0].first_wait()).collect()
}
