//! Trouble that passes.

use std::time::Duration;

use super::{Crowd, Setup};
use crate::judge::{Waits, assert_safe};

/// What became of a crowd after its trouble had ended.
#[derive(Clone, Copy, Debug)]
pub struct Aftermath {
    /// Until results were on time again for good, or [`Duration::MAX`].
    pub recovery: Duration,
    /// The subscribers that were refused at any time.
    pub refused: usize,
    /// The largest burst of unprompted packets that any needed on top of 4 a second.
    pub burst: f64,
}

/// Watches for up to `most_ms`, and less once all has been well for a while.
pub fn aftermath(crowd: &mut Crowd, most_ms: u64) -> Aftermath {
    let (start, mut recovery) = (crowd.world.now(), Duration::MAX);
    while recovery == Duration::MAX && crowd.world.now() < start + crate::ms(most_ms) {
        let end = crowd.watch(3000).end;
        recovery = Waits::of(&crowd.world, start..end, crowd.settled()).recovery();
    }
    assert_safe(&crowd.world);
    let users = &crowd.world.users[crowd.settled()];
    Aftermath {
        recovery,
        refused: users.iter().filter(|user| !user.refusals().is_empty()).count(),
        burst: users.iter().map(|user| user.packets.burst).fold(0.0, f64::max),
    }
}

/// Every subscriber is cut off.
pub fn cut(setup: Setup, milliseconds: u64) -> Aftermath {
    let mut crowd = Crowd::settle(setup);
    crowd.world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (true, true));
    crowd.world.run(milliseconds);
    crowd.world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (false, false));
    aftermath(&mut crowd, 60_000)
}

/// The links carry a third of the demand for 15 s.
pub fn narrow(setup: Setup) -> Aftermath {
    let (mut crowd, share) = (Crowd::settle(setup), setup.load / 3.0);
    crowd.world.net.links.iter_mut().for_each(|link| link.rate *= share);
    crowd.world.run(15_000);
    crowd.world.net.links.iter_mut().for_each(|link| link.rate /= share);
    aftermath(&mut crowd, 60_000)
}

/// The exchange signs nothing for a while.
pub fn halt(setup: Setup, milliseconds: u64) -> Aftermath {
    let mut crowd = Crowd::settle(setup);
    crowd.world.exchange.down = true;
    crowd.world.run(milliseconds);
    crowd.world.exchange.down = false;
    aftermath(&mut crowd, 60_000)
}

/// For 3 s the exchange stops for 200 ms in every 400, and a relay is killed.
pub fn hiccups(setup: Setup) -> Aftermath {
    let mut crowd = Crowd::settle(setup);
    crowd.world.kill(0);
    for turn in 0..16 {
        crowd.world.exchange.down = turn % 2 == 0;
        crowd.world.run(200);
    }
    aftermath(&mut crowd, 60_000)
}
