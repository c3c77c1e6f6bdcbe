//! Machines that stall, and one that is too slow for its subscribers, are not taken for a relay's full link.

use std::sync::Arc;
use std::time::Duration;

use tickproof_market::{Market, MarketSpec};
use tickproof_sim::cases::shaky::Shaky;
use tickproof_sim::cases::{Crowd, Limit, Setup};
use tickproof_sim::judge::{Waits, quantile};

use tickproof_sim::net::{Link, Paths, Unit};
use tickproof_sim::{Trading, World, ms};

use crate::each;

fn each_shaky(case: impl Fn(Shaky) + Sync + std::panic::RefUnwindSafe) {
    each(1200, &[Limit::Processor], |setup| case(Shaky::settle(Setup { relays: 2, load: 0.4, ..setup })));
}

/// From the end of a trouble, the seconds until it makes under a twentieth of the results late for good. The stalls
/// alone make more late in some seconds, so those of a twin with the same stalls and no trouble are taken off.
fn recovery(shaky: &mut Shaky) -> (usize, Vec<f64>) {
    let mut twin = Shaky::settle(shaky.crowd.setup);
    twin.run((shaky.crowd.world.now() - twin.crowd.world.now()).as_millis() as u64);
    let (late, anyway) = (shaky.waits(10_000).late_by_second(), twin.waits(10_000).late_by_second());
    assert!(anyway.iter().all(|late| *late < 0.15), "late with no trouble: {anyway:.3?}");
    let excess = Vec::from_iter(late.iter().zip(anyway).map(|(late, anyway)| late - anyway));
    (excess.iter().rposition(|excess| *excess > 0.05).map_or(0, |second| second + 1), excess)
}

#[test]
fn everyone_else_is_held_and_joiners_get_in() {
    each_shaky(|mut shaky| {
        let waits = shaky.waits(10_000);
        assert!(waits.is_normal(), "late: {:.3?}", waits.late_by_second());
        for _ in 0..20 {
            shaky.crowd.join(10, 1);
            shaky.run(200);
        }
        assert_eq!(shaky.refused(), 0);
    });
}

#[test]
fn everyone_is_cut_off_for_five_seconds() {
    each_shaky(|mut shaky| {
        for (is_cut, milliseconds) in [(true, 5000), (false, 0)] {
            let accesses = shaky.crowd.world.net.accesses.iter_mut();
            accesses.for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
            shaky.run(milliseconds);
        }
        let (seconds, late) = recovery(&mut shaky);
        let most = if shaky.crowd.setup.datagrams { 5 } else { 6 };
        assert!((1..=most).contains(&seconds), "late: {late:.3?}");
    });
}

#[test]
fn the_rate_returns_once_the_subscribers_machines_are_no_longer_swamped() {
    each_shaky(|mut shaky| {
        shaky.set_speed(0.7);
        assert!(!shaky.waits(9000).is_normal(), "the trouble hit nothing");
        shaky.set_speed(3.0);
        let (seconds, late) = recovery(&mut shaky);
        assert!(seconds <= 5, "late: {late:.3?}");
    });
}

/// The search of its subscribers must not keep a machine swamped that has room for twice their demand.
#[test]
fn a_machine_that_was_swamped_for_two_seconds_gets_clear() {
    each(1800, &[Limit::Processor], |setup| {
        let mut crowd = Crowd::settle(Setup { load: 0.3, datagrams: true, ..setup });
        let (net, demand) = (&mut crowd.world.net, crowd.demand[0] / 9.0);
        let link = net.add_link(Link::queueing(Unit::Packets, 2.0 * demand, ms(200)));
        let sharing = (0..setup.subscribers).step_by(9);
        sharing.clone().for_each(|user| net.accesses[user].link = Some(link));
        for (speed, milliseconds) in [(0.4, 2000), (2.0, 0)] {
            crowd.world.net.links[link].rate = speed * demand;
            crowd.world.run(milliseconds);
        }
        let span = crowd.watch(15_000);
        let late = Waits::of(&crowd.world, span, sharing).late_by_second();
        assert!(late[0] > 0.5 && late[10..].iter().all(|late| *late < 0.15), "late: {late:.3?}");
    });
}

/// The load grows fourfold in 20 s on lines with jitter and loss, which for a moment is `burst`. Gives the joiners'
/// waits for a first result.
fn ramp(setup: Setup, burst: f64, after_ms: u64) -> Vec<Duration> {
    const LOSS: f64 = 0.015;
    let mut shaky = Shaky::settle(Setup { relays: 3, load: 0.12, ..setup });
    let net = &mut shaky.crowd.world.net;
    net.links.iter_mut().for_each(|link| link.rate *= 4.0);
    net.lines.iter_mut().for_each(|line| (line.impairment.jitter, line.impairment.loss) = (ms(30), LOSS));
    shaky.run(8000);
    for turn in 0..100 {
        let loss = if (12..16).contains(&turn) { burst.max(LOSS) } else { LOSS };
        shaky.crowd.world.net.lines.iter_mut().for_each(|line| line.impairment.loss = loss);
        shaky.crowd.join(15, 1);
        shaky.run(200);
    }
    shaky.run(after_ms);
    let joiners = shaky.crowd.world.users.iter().enumerate().skip(setup.subscribers);
    joiners.filter(|(user, _)| !Shaky::is_slow(*user)).map(|(_, user)| user.queries[0].first_wait()).collect()
}

/// Loss and jitter that no cut mends must not hold the rate down, and the door shut.
#[test]
fn joiners_get_in_over_lossy_and_jittery_lines() {
    each(500, &[Limit::Processor], |setup| {
        let p99 = quantile(&ramp(setup, 0.0, 3000), 0.99);
        assert!(p99 <= ms(5000), "{p99:?}");
    });
}

/// Those who were refused meanwhile have backed off for seconds.
#[test]
fn a_burst_of_loss_keeps_no_door_shut() {
    each(500, &[Limit::Processor], |setup| {
        let p90 = quantile(&ramp(setup, 0.35, 10_000), 0.9);
        assert!(p90 <= ms(10_000), "{p90:?}");
    });
}

/// A large update takes TCP several round trips, which are no queue on the relay's link.
#[test]
fn large_updates_on_long_paths_do_not_cut_the_rate() {
    let (mut world, spec) =
        (World::new(Paths::Mixed, 1, 0), MarketSpec { rate: 56_000, symbols: 1, ..MarketSpec::default() });
    world.exchange.trading = Trading::Market(Arc::new(Market::new(&spec, 0).unwrap()));
    world.options.datagrams = false;
    world.run(1000);
    for user in 0..150 {
        world.join(&[format!(
            "SELECT * FROM trades WINDOW 100ms EVERY {}",
            if user % 5 == 0 { "100ms" } else { "1s" }
        )]);
        world.run(7);
    }
    world.run(15_000);
    let stats = world.relays[0].stats();
    assert!(stats.link.rounds > 20 && stats.link.usage < 0.25, "{stats:?}");
}
