//! Finding an honest relay.

use std::time::Duration;

use super::{Crowd, Setup};
use crate::judge::assert_safe;
use crate::{Conduct, ms};

/// All but `honest` relays turn bad. Gives each of their subscribers' time until an honest relay served it.
pub fn find(setup: Setup, honest: usize, trick: fn(&mut Conduct), most_ms: u64) -> Vec<Duration> {
    let Crowd { mut world, .. } = Crowd::settle(setup);
    let displaced: Vec<_> =
        (0..world.users.len()).filter(|user| world.users[*user].relay() >= Some(honest)).collect();
    world.relays[honest..].iter_mut().for_each(|relay| trick(&mut relay.conduct));
    let start = world.now();
    while world.now() < start + ms(most_ms) && world.users.iter().any(|user| user.relay() >= Some(honest)) {
        world.run(1000);
    }
    assert_safe(&world);
    let found = |user: usize| {
        let mut results = world.users[user].queries[0].results.iter();
        results
            .find(|taken| taken.at > start && taken.relay < honest)
            .map_or(Duration::MAX, |taken| taken.at - start)
    };
    displaced.into_iter().map(found).collect()
}
