//! Machines that stall, and one that is too slow for its subscribers, are not taken for a relay's full link.

use std::sync::Arc;
use std::time::Duration;

use tickproof_market::{Market, MarketSpec};
use tickproof_sim::Transport::{Datagram, Stream};
use tickproof_sim::cases::Bottleneck::{Nothing, Processor};
use tickproof_sim::cases::shaky::Shaky;
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Score, Waits, busiest_second, quantile};
use tickproof_sim::net::Paths::{Far, Mixed};
use tickproof_sim::net::{Link, Unit};
use tickproof_sim::{Trading, World, ms};

use crate::runs::{PACKETS, each, judge, on};

fn judge_shaky(case: impl Fn(Shaky<'_>, &mut Score) + Sync) {
    let setup = Setup { subscribers: 1200, relays: 2, load: 0.4, ..Setup::USUAL };
    judge(&each(setup, [Processor; 4]), |crowd, score| case(Shaky::settle(crowd), score));
}

/// From the end of a trouble, the seconds until it makes under a twentieth of the results late for good. The stalls
/// alone make more late in some seconds, so those of a twin with the same stalls and no trouble are taken off.
fn recovery(shaky: &mut Shaky<'_>, score: &mut Score) -> f64 {
    let mut anyway = Vec::new();
    shaky.crowd.setup.play(|crowd, _| {
        let mut twin = Shaky::settle(crowd);
        twin.run((shaky.crowd.world.now() - twin.crowd.world.now()).as_millis() as u64);
        anyway = twin.waits(10_000).late_by_second();
    });
    anyway.iter().for_each(|late| score.at_most("share late in a second with no trouble", *late, 0.15));
    let late = shaky.waits(10_000).late_by_second();
    late.iter()
        .zip(anyway)
        .rposition(|(late, anyway)| late - anyway > 0.05)
        .map_or(0.0, |second| second as f64 + 1.0)
}

#[test]
#[ignore = "sweep"]
fn everyone_else_is_held_and_joiners_get_in() {
    judge_shaky(|mut shaky, score| {
        score.few_late("share late", &shaky.waits(10_000));
        for _ in 0..20 {
            shaky.crowd.join(10, 1);
            shaky.run(200);
        }
        score.none("refused", shaky.refused());
    });
}

#[test]
#[ignore = "sweep"]
fn everyone_is_cut_off_for_five_seconds() {
    judge_shaky(|mut shaky, score| {
        shaky.crowd.set_cut(true, true);
        shaky.run(5000);
        shaky.crowd.set_cut(false, false);
        let seconds = recovery(&mut shaky, score);
        assert!(seconds > 0.0, "the trouble hit nothing");
        score.at_most(
            "seconds to recover",
            seconds,
            if shaky.crowd.setup.transport == Datagram { 5.0 } else { 6.0 },
        );
    });
}

#[test]
#[ignore = "sweep"]
fn the_rate_returns_once_the_subscribers_machines_are_no_longer_swamped() {
    judge_shaky(|mut shaky, score| {
        shaky.set_speed(0.7);
        assert!(!shaky.waits(9000).is_normal(), "the trouble hit nothing");
        shaky.set_speed(3.0);
        let seconds = recovery(&mut shaky, score);
        score.at_most("seconds to recover", seconds, 5.0);
    });
}

/// The search of its subscribers must not keep a machine swamped that has room for twice their demand.
#[test]
#[ignore = "sweep"]
fn a_machine_that_was_swamped_for_two_seconds_gets_clear() {
    let runs =
        on(Setup { load: 0.3, ..Setup::USUAL }, [(Far, Datagram, Processor), (Mixed, Datagram, Processor)]);
    judge(&runs, |crowd, score| {
        let demand = crowd.demand.packets / 9.0;
        let link = crowd.world.net.add_link(Link::queueing(Unit::Packets, 2.0 * demand, ms(200)));
        crowd.ninth().for_each(|user| crowd.world.net.accesses[user].link = Some(link));
        for (speed, milliseconds) in [(0.4, 2000), (2.0, 0)] {
            crowd.world.net.links[link].rate = speed * demand;
            crowd.world.run(milliseconds);
        }
        let span = crowd.watch(15_000);
        let late = Waits::of(&crowd.world, span, crowd.ninth()).late_by_second();
        assert!(late[0] > 0.5, "the trouble hit too little: {late:.3?}");
        late[10..].iter().for_each(|late| score.at_most("share late in a second after ten", *late, 0.15));
    });
}

fn ramp_runs() -> [Setup; 4] {
    each(Setup { subscribers: 500, relays: 3, load: 0.12, ..Setup::USUAL }, [Processor; 4])
}

/// The load grows fourfold in 20 s on lines with jitter and loss, which for a moment is `burst`. Gives the joiners'
/// waits for a first result.
fn ramp(crowd: &mut Crowd, burst: f64, after_ms: u64) -> Vec<Duration> {
    const LOSS: f64 = 0.015;
    let mut shaky = Shaky::settle(crowd);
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
    crowd
        .first_waits((crowd.setup.subscribers..crowd.world.users.len()).filter(|user| !Shaky::is_slow(*user)))
}

/// Loss and jitter that no cut mends must not hold the rate down, and the door shut.
#[test]
#[ignore = "sweep"]
fn joiners_get_in_over_lossy_and_jittery_lines() {
    judge(&ramp_runs(), |crowd, score| {
        score.within("first result p99", quantile(&ramp(crowd, 0.0, 3000), 0.99), 5000)
    });
}

/// Those who were refused meanwhile have backed off for seconds.
#[test]
#[ignore = "sweep"]
fn a_burst_of_loss_keeps_no_door_shut() {
    judge(&ramp_runs(), |crowd, score| {
        score.within("first result p90", quantile(&ramp(crowd, 0.35, 10_000), 0.9), 10_000)
    });
}

/// A large update takes TCP several round trips, which are no queue on the relay's link.
#[test]
#[ignore = "sweep"]
fn large_updates_on_long_paths_do_not_cut_the_rate() {
    judge(
        &on(Setup { relays: 1, subscribers: 0, symbols: 20, ..Setup::USUAL }, [(Mixed, Stream, Nothing)]),
        |crowd, score| {
            let (world, spec): (&mut World, _) =
                (&mut crowd.world, MarketSpec { rate: 56_000, symbols: 1, ..MarketSpec::default() });
            world.exchange.trading = Trading::Market(Arc::new(Market::new(&spec, crowd.setup.seed).unwrap()));
            world.run(1000);
            for user in 0..150 {
                let step = if user % 5 == 0 { "100ms" } else { "1s" };
                world.join(&[format!("SELECT * FROM trades WINDOW 100ms EVERY {step}")]);
                world.run(7);
            }
            world.run(15_000);
            let link = world.relays[0].stats().link;
            assert!(link.rounds > 20, "{link:?}");
            score.at_most("share of the rate in use", link.usage, 0.25);
            // Each of 2.8 updates a second takes 20 packets, and TCP acknowledges every second one.
            score.at_most(PACKETS, busiest_second(world, crowd.settled_at) / 150.0, 2.5 * 2.8 * 30.0);
        },
    );
}
