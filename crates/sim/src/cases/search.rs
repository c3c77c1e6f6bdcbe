//! Finding an honest relay.

use std::time::Duration;

use tickproof_core::Refusal;
use tickproof_liar::Mode;

use super::Crowd;
use crate::judge::Waits;
use crate::{EPOCH, Taken, World, end_of, ms};

/// A way in which a relay keeps subscribers from being served on time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Its process has ended.
    Dead,
    /// It has no power.
    Off,
    /// Its process is stopped.
    Frozen,
    /// It gets each epoch so many milliseconds late.
    Behind(u64),
    /// It says that it lacks the history.
    HistoryGone,
    /// It admits nobody.
    NoSeats,
    /// It lies.
    Lie(Mode),
}

impl Trick {
    /// Those that need no liar.
    pub const FAULTS: [Self; 7] = [
        Self::Dead,
        Self::Off,
        Self::Frozen,
        Self::Behind(1700),
        Self::Behind(3000),
        Self::HistoryGone,
        Self::NoSeats,
    ];

    /// The faults, and every mode of the liar.
    pub fn all() -> impl Iterator<Item = Self> {
        Self::FAULTS.into_iter().chain(Mode::ALL.into_iter().chain(Mode::TRICKS).map(Self::Lie))
    }

    fn strike(self, world: &mut World, relay: usize) {
        match self {
            Self::Dead => world.kill(relay),
            Self::Off => world.switch_off(relay),
            Self::Frozen => world.conduct(relay).frozen = true,
            Self::Behind(milliseconds) => world.conduct(relay).lag = ms(milliseconds),
            Self::HistoryGone => world.conduct(relay).refuses = Some((|_| true, Refusal::HistoryGone)),
            Self::NoSeats => {
                world.relays[relay].limits.subscribers = 0;
                world.kill(relay);
                world.restart(relay);
            }
            Self::Lie(mode) => world.conduct(relay).lie = Some(mode),
        }
    }
}

/// A result counts as service if it waits no longer than this and the three round trips of a failover.
const SERVED_WITHIN: Duration = ms(630);

/// How long a run goes on for the results that are still owed at its end.
const LAST_WATCH: Duration = ms(20_000);

/// What the subscribers of the bad relays went through.
pub struct Search {
    /// Each one's time without service until an honest relay served it, or the run ended.
    pub unserved: Vec<Duration>,
    /// Each one's longest wait.
    pub longest: Vec<Duration>,
}

/// All but `honest` relays turn bad, and the run goes on until all but a two-hundredth have left them, or for `most_ms`.
pub fn find(crowd: &mut Crowd, honest: usize, trick: Trick, most_ms: u64) -> Search {
    let setup = crowd.setup;
    let (displaced, start) = (crowd.served_by(honest..setup.relays), crowd.world.now());
    (honest..setup.relays).for_each(|relay| trick.strike(&mut crowd.world, relay));
    while crowd.world.now() < start + ms(most_ms)
        && crowd.served_by(honest..setup.relays).len() * 200 > displaced.len()
    {
        crowd.world.run(1000);
    }
    let end = crowd.watch(0).end;
    // A result that is still owed is late by as long as it takes, and not lost.
    let is_owed = |world: &World| {
        Waits::of(world, start..end, displaced.iter().copied()).longest.contains(&Duration::MAX)
    };
    while is_owed(&crowd.world) && crowd.world.now() < end + LAST_WATCH {
        crowd.world.run(1000);
    }
    let world = &crowd.world;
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
    }
}

/// Half of the relays turn bad, and then as many join as were in. Gives each one's time to a first result, which is
/// [`Duration::MAX`] if it has none after a minute.
pub fn join(crowd: &mut Crowd, trick: Trick) -> Vec<Duration> {
    let setup = crowd.setup;
    (setup.relays / 2..setup.relays).for_each(|relay| trick.strike(&mut crowd.world, relay));
    crowd.world.run(3000);
    let joiners = crowd.join(setup.subscribers, 1000);
    let deadline = crowd.world.now() + ms(60_000);
    crowd.world.run(8000);
    while crowd.world.now() < deadline && crowd.first_waits(joiners.clone()).contains(&Duration::MAX) {
        crowd.world.run(1000);
    }
    crowd.first_waits(joiners)
}
