//! Trouble that passes.

use std::time::Duration;

use super::{Bottleneck, Crowd};
use crate::judge::{Score, Waits, quantile};
use crate::net::{End, Link, Unit};
use crate::{World, ms};

/// A crowd that has not recovered by then never does.
pub(super) const LONGEST_RECOVERY: Duration = ms(40_000);

/// What became of a crowd after its trouble had ended.
#[derive(Clone, Copy, Debug)]
pub struct Aftermath {
    /// Until results were on time again for good, or [`Duration::MAX`].
    pub recovery: Duration,
    /// The subscribers that were refused since the trouble began.
    pub refused: usize,
    /// Those that still lacked a result of the time of trouble when the run ended.
    pub stuck: usize,
}

/// What the subscribers of a lost relay went through.
#[derive(Clone, Copy, Debug)]
pub struct Failover {
    /// The 99th percentile of their longest waits.
    pub p99: Duration,
    /// The share of them that turned stale.
    pub stale: f64,
}

/// Which packets a cut drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ways {
    /// Those to the relays.
    Up,
    /// Those from the relays.
    Down,
    /// All.
    Both,
}

impl Aftermath {
    /// Everyone should be on time again within so many milliseconds, and nobody refused.
    pub fn score(self, score: &mut Score, most_ms: u64) {
        score.within("seconds to recover", self.recovery, most_ms);
        score.none("refused", self.refused);
        score.none("stuck", self.stuck);
    }
}

/// Watches `watched` until all has been well with them for a while.
pub fn aftermath(crowd: &mut Crowd, watched: impl Iterator<Item = usize> + Clone) -> Aftermath {
    let (start, mut recovery) = (crowd.world.now(), Duration::MAX);
    let is_stuck = |world: &World, user: usize| {
        world.users[user].results(0).last().is_none_or(|last| last.at - last.wait() < start)
    };
    let stuck = |world: &World| watched.clone().filter(|user| is_stuck(world, *user)).count();
    crowd.world.run(2000);
    while (recovery == Duration::MAX || stuck(&crowd.world) > 0)
        && crowd.world.now() < start + LONGEST_RECOVERY
    {
        let end = crowd.watch(1000).end;
        recovery = Waits::of(&crowd.world, start..end, watched.clone()).recovery();
    }
    Aftermath { recovery, refused: crowd.refused(watched.clone()), stuck: stuck(&crowd.world) }
}

/// Makes sure that the trouble so far has made results late, and watches all who are behind the bottleneck.
#[track_caller]
fn after_harm(crowd: &mut Crowd, start: Duration) -> Aftermath {
    let watched: Vec<_> = match crowd.setup.bottleneck {
        Bottleneck::SmallGateway(_) => crowd.ninth().collect(),
        _ => crowd.settled().collect(),
    };
    let trouble = start..crowd.world.now();
    let aftermath = aftermath(crowd, watched.iter().copied());
    assert!(!Waits::of(&crowd.world, trouble, watched).is_normal(), "the trouble hit nothing");
    aftermath
}

/// Every subscriber is cut off.
pub fn cut(crowd: &mut Crowd, milliseconds: u64, ways: Ways) -> Aftermath {
    let start = crowd.world.now();
    crowd.set_cut(ways != Ways::Down, ways != Ways::Up);
    crowd.world.run(milliseconds);
    crowd.set_cut(false, false);
    assert!(crowd.world.net.accesses.iter().any(|access| access.dropped > 0), "the cut hit nothing");
    if ways == Ways::Up { aftermath(crowd, crowd.settled()) } else { after_harm(crowd, start) }
}

/// An epoch comes late to every relay, by half to one and a half times so many milliseconds. The trouble counts as over
/// after twice as many.
pub fn late_feed(crowd: &mut Crowd, milliseconds: u64) -> Aftermath {
    let (start, world) = (crowd.world.now(), &mut crowd.world);
    let delays =
        Vec::from_iter((0..crowd.setup.relays).map(|_| milliseconds / 2 + world.random.below(milliseconds)));
    world.run(25);
    for passed in 0..2 * milliseconds {
        for (relay, delay) in delays.iter().enumerate() {
            world.conduct(relay).cut_off_at = (passed < *delay).then_some(start);
        }
        world.run(1);
    }
    after_harm(crowd, start)
}

/// A tenth are behind a link of their own, which for 15 s carries this share of their demand. Also gives the others'
/// waits meanwhile.
pub fn tenth(crowd: &mut Crowd, share: f64) -> (Aftermath, Waits) {
    let (tenth, net) = (crowd.settled().step_by(10), &mut crowd.world.net);
    let demand = crowd.demand.bytes / 10.0;
    let link = net.add_link(Link::queueing(Unit::Bytes, demand * 4.0, ms(25)));
    net.links[link].rate = (demand * share).max(1.0);
    for user in tenth.clone() {
        let access = &mut net.accesses[user];
        (access.link, access.cut_up, access.cut_down) = (Some(link), share == 0.0, share == 0.0);
    }
    crowd.world.run(15_000);
    let trouble = crowd.settled_at..crowd.world.now();
    crowd.world.net.links[link].rate = demand * 4.0;
    crowd.set_cut(false, false);
    let aftermath = aftermath(crowd, tenth.clone());
    assert!(!Waits::of(&crowd.world, trouble.clone(), tenth).is_normal(), "the trouble hit nothing");
    (aftermath, Waits::of(&crowd.world, trouble, crowd.settled().filter(|user| user % 10 > 0)))
}

/// The links carry a third of the demand for 15 s.
pub fn narrow(crowd: &mut Crowd) -> Aftermath {
    let share = crowd.setup.load / 3.0;
    crowd.world.net.links.iter_mut().for_each(|link| link.rate *= share);
    crowd.world.run(15_000);
    crowd.world.net.links.iter_mut().for_each(|link| link.rate /= share);
    after_harm(crowd, crowd.settled_at)
}

/// Every relay's machine stalls for 200 ms in every 700, for 7 s.
pub fn stalls(crowd: &mut Crowd) -> Aftermath {
    for turn in 0..10 {
        crowd.world.run(if turn > 0 { 500 } else { 0 });
        let now = crowd.world.now();
        crowd.world.relays.iter_mut().for_each(|relay| relay.processor.stall(ms(200), now));
        crowd.world.run(200);
    }
    let trouble = crowd.settled_at..crowd.world.now();
    let aftermath = aftermath(crowd, crowd.settled());
    assert!(
        quantile(&Waits::of(&crowd.world, trouble, crowd.settled()).all, 0.9) > ms(150),
        "the stalls hit nothing"
    );
    aftermath
}

/// The exchange signs nothing for a while, and halfway so many relays lose their power.
pub fn halt(crowd: &mut Crowd, milliseconds: u64, lost: usize) -> Aftermath {
    crowd.world.exchange.down = true;
    crowd.world.run(milliseconds / 2);
    (0..lost).for_each(|relay| crowd.world.switch_off(relay));
    crowd.world.run(milliseconds / 2);
    crowd.world.exchange.down = false;
    after_harm(crowd, crowd.settled_at)
}

/// For 3 s the exchange stops for 200 ms in every 400, and a relay is killed.
pub fn hiccups(crowd: &mut Crowd) -> Aftermath {
    crowd.world.kill(0);
    for turn in 0..16 {
        crowd.world.exchange.down = turn % 2 == 0;
        crowd.world.run(200);
    }
    after_harm(crowd, crowd.settled_at)
}

/// A relay is lost just as an epoch with `ALIGNED` queries is about to leave, and a second later the next, `count` in all.
pub fn lose(crowd: &mut Crowd, count: usize, strike: fn(&mut World, usize)) -> Failover {
    let displaced = crowd.served_by(0..count);
    assert!(!displaced.is_empty(), "the lost relays served nobody; use more subscribers or fewer relays");
    crowd.world.run(20);
    for relay in 0..count {
        strike(&mut crowd.world, relay);
        crowd.world.run(1000);
    }
    let span = crowd.settled_at..crowd.watch(2000).end;
    Failover {
        p99: quantile(&Waits::of(&crowd.world, span, displaced.iter().copied()).longest, 0.99),
        stale: crowd.staled(&displaced) as f64 / displaced.len() as f64,
    }
}

/// A relay dies and returns empty. Gives its part of an even share a minute later, and the waits of that minute.
pub fn return_empty(crowd: &mut Crowd) -> (f64, Waits) {
    crowd.world.kill(0);
    crowd.world.run(4000);
    assert_eq!(crowd.served_by(0..1), []);
    crowd.world.restart(0);
    let waits = crowd.waits(59_000);
    ((crowd.served_by(0..1).len() * crowd.setup.relays) as f64 / crowd.setup.subscribers as f64, waits)
}

/// So many downloads by TCP share each relay's link. Gives the waits of ten seconds, after ten for them to grow.
pub fn downloads(crowd: &mut Crowd, count: usize) -> Waits {
    let mut flows = Vec::new();
    for relay in (0..crowd.setup.relays).flat_map(|relay| std::iter::repeat_n(relay, count)) {
        let user = crowd.world.join(&[""; 0]);
        flows.push((user, relay, crowd.world.net.compete(user, relay)));
    }
    crowd.world.run(10_000);
    // The others' queue may drop all of one's first packets, and TCP then backs off for a minute.
    while let Some((user, relay, flow)) = flows.iter_mut().find(|it| crowd.world.net.downloaded(it.2) == 0) {
        assert!(crowd.world.now() < crowd.settled_at + LONGEST_RECOVERY, "a download has not started");
        crowd.world.net.reset(*flow, End::User);
        *flow = crowd.world.net.compete(*user, *relay);
        crowd.world.run(3000);
    }
    crowd.waits(10_000)
}
