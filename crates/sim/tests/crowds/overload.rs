//! Overload refuses or delays the newest and the heaviest, and the others stay held.

use tickproof_core::Start;
use tickproof_delivery::relay::Limits;
use tickproof_sim::cases::overload::{self, Overload};
use tickproof_sim::cases::passing::aftermath;
use tickproof_sim::cases::{Crowd, Limit, Setup};
use tickproof_sim::judge::{Waits, assert_safe, quantile};
use tickproof_sim::net::Paths;
use tickproof_sim::{Activity, World, ms};

use crate::misses::{at_most, few_late};
use crate::{LIMITS, LINKS, NO_LIMIT, each};

const NO_QUERY: [&str; 0] = [];

#[track_caller]
fn assert_holds(overload: Overload) {
    assert!(overload.held >= 0.65 && overload.late <= 0.1, "{overload:?}");
}

#[track_caller]
fn assert_normal(waits: &Waits) {
    assert!(waits.is_normal(), "late: {:.3?}", waits.late_by_second());
}

fn limited(setup: Setup, limits: Limits) -> Crowd {
    Crowd::settle_in(setup, |world| {
        for relay in 0..setup.relays {
            world.relays[relay].limits = limits;
            world.kill(relay);
            world.restart(relay);
        }
    })
}

fn served(world: &World, users: impl Iterator<Item = usize>) -> usize {
    users.filter(|user| !world.users[*user].results(0).is_empty()).count()
}

#[test]
fn twice_a_links_capacity_comes_slowly() {
    each(1000, LINKS, |setup| assert_holds(overload::twice(Setup { relays: 4, ..setup }, 15_000)));
}

#[test]
fn twice_a_links_capacity_comes_within_two_seconds() {
    each(1000, LINKS, |setup| assert_holds(overload::twice(Setup { relays: 4, ..setup }, 2000)));
}

/// Eight machines on one link stand for two relays' threads.
#[test]
fn a_crowd_rushes_relays_that_share_a_link_and_those_who_get_in_are_on_time() {
    each(1000, &[Limit::SharedBytes], |setup| {
        let overload = overload::rush(Setup { relays: 8, ..setup });
        let normal = if setup.paths == Paths::Far { 0.01 } else { 0.03 };
        assert!(overload.late <= normal, "{overload:?}");
        at_most("share of capacity not held", 1.0 - overload.held, 0.35);
    });
}

#[test]
fn twice_a_processors_capacity_comes_slowly() {
    each(1000, &[Limit::Processor], |setup| {
        assert_holds(overload::twice(Setup { relays: 4, ..setup }, 15_000))
    });
}

#[test]
fn twice_the_processors_capacity_comes_within_two_seconds() {
    each(1200, &[Limit::Processor], |setup| assert_holds(overload::twice(setup, 2000)));
}

#[test]
fn seats_and_open_files_run_out_and_a_lost_relays_subscribers_still_resume() {
    each(600, NO_LIMIT, |setup| {
        let limits = Limits { subscribers: 250, streams: 250, reserve: 0.3, ..Limits::default() };
        let mut crowd = limited(Setup { relays: 4, ..setup }, limits);
        let joiners = crowd.join(if setup.datagrams { 100 } else { 600 }, 2000);
        assert_normal(&crowd.waits(3000));
        crowd.world.switch_off(0);
        let everyone = crowd.settled();
        let aftermath = aftermath(&mut crowd, everyone);
        assert!(aftermath.recovery <= ms(3000) && aftermath.stuck == 0, "{aftermath:?}");
        let joiners = joiners.start..crowd.join(600, 1000).end;
        assert_normal(&crowd.waits(3000));
        assert!((1..joiners.len()).contains(&served(&crowd.world, joiners)));
    });
}

#[test]
fn a_relays_own_feed_lags_and_its_subscribers_leave() {
    each(1800, LIMITS, |setup| {
        let mut crowd = Crowd::settle(setup);
        (0..6).for_each(|relay| crowd.world.conduct(relay).lag = ms(1500));
        let everyone = crowd.settled();
        let aftermath = aftermath(&mut crowd, everyone);
        assert!(aftermath.recovery <= ms(2000) && crowd.served_by(0..6).is_empty(), "{aftermath:?}");
    });
}

#[test]
fn damaged_disks_harm_nobody_who_is_served_and_send_joiners_elsewhere() {
    each(600, LIMITS, |setup| {
        let mut crowd = Crowd::settle(Setup { relays: 6, load: 0.4, ..setup });
        (0..2).for_each(|relay| crowd.world.conduct(relay).lacks_files = true);
        let joiners = crowd.join(100, 1000);
        assert_normal(&crowd.waits(7000));
        let joiners = || crowd.world.users[joiners.clone()].iter();
        let longest = joiners().map(|user| user.queries[0].first_wait()).max().unwrap();
        assert!(longest <= ms(5000), "{longest:?}");
        let at_damaged = joiners().filter(|user| user.results(0)[0].relay < 2).count();
        assert!(at_damaged < 15, "the damage hit nothing: {at_damaged} first results came from there");
    });
}

#[test]
fn readers_stop_huge_queries_come_and_connections_say_nothing() {
    each(600, &[Limit::Bytes, Limit::Processor], |setup| {
        let limits = Limits { buffered_bytes: 1 << 20, ..Limits::default() };
        let mut crowd = limited(Setup { relays: 2, ..setup }, limits);
        let world = &mut crowd.world;
        let readers: Vec<_> =
            (0..10).map(|_| world.join(&["SELECT * FROM trades WHERE qty > 5 WINDOW 10s"])).collect();
        world.run(2000);
        readers.iter().for_each(|user| world.set_activity(*user, Activity::Stopped));
        let huge = world.join(&["SELECT * FROM trades WINDOW 1h"]);
        for relay in (0..500).map(|count| count % 2) {
            let silent = world.join(&NO_QUERY);
            world.net.connect(silent, relay);
            world.run(4);
        }
        few_late("late while they are stopped", &crowd.waits(27_000));
        readers.iter().for_each(|user| crowd.world.set_activity(*user, Activity::Reading));
        few_late("late while they catch up", &crowd.waits(10_000));
        let is_fresh =
            |world: &World, user: &usize| world.users[*user].results(0).last().is_some_and(|last| last.fresh);
        let mut seconds = 11;
        while let Some(user) = readers.iter().chain([&huge]).find(|user| !is_fresh(&crowd.world, user)) {
            assert!(seconds < 120, "reader {user} is not fresh");
            crowd.world.run(1000);
            seconds += 1;
        }
        assert_safe(&crowd.world);
        at_most("seconds until the readers are fresh", seconds.into(), 11.0);
    });
}

#[test]
fn a_dead_sites_subscribers_land_on_two_survivors_near_capacity_with_no_cascade() {
    each(1600, LIMITS, |setup| {
        let mut crowd = Crowd::settle(Setup { relays: 4, load: 0.375, ..setup });
        let stayers = crowd.served_by(2..4);
        (0..2).for_each(|relay| crowd.world.switch_off(relay));
        let everyone = crowd.settled();
        let aftermath = aftermath(&mut crowd, everyone);
        assert!(aftermath.stuck + aftermath.refused == 0, "{aftermath:?}");
        at_most("seconds to recover", aftermath.recovery.as_secs_f64(), 6.0);
        let has_staled =
            |user: &&usize| crowd.world.users[**user].stales(0).iter().any(|at| *at > Crowd::SETTLED_AT);
        let stale = stayers.iter().filter(has_staled).count();
        at_most("stayers who turned stale", stale as f64, (stayers.len() / 100) as f64);
    });
}

#[test]
fn a_fiftieth_want_megabytes_in_the_same_epoch_and_small_queries_wait_no_longer() {
    each(600, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle_in(Setup { relays: 1, symbols: 500, ..setup }, |world| {
            world.relays[0].processor.cores = 0.1;
        });
        let before = quantile(&crowd.waits(22_000).all, 0.99);
        let query = "SELECT * FROM trades WINDOW 10s EVERY 10s ALIGNED";
        let heavy: Vec<_> = (0..12).map(|_| crowd.world.join(&[query])).collect();
        let bytes = crowd.usage()[1];
        let during = quantile(&crowd.waits(22_000).all, 0.99);
        assert!(during <= before + ms(30), "{before:?}, then {during:?}");
        assert!(served(&crowd.world, heavy.into_iter()) == 12 && crowd.usage()[1] - bytes > 12e6);
    });
}

#[test]
fn one_subscriber_holds_ten_thousand_queries_changes_thousands_and_fails_over() {
    each(30, NO_LIMIT, |setup| {
        let (failed, longest) = overload::many_queries(Setup { relays: 3, ..setup }, 10_000);
        assert_eq!(failed, 0, "the longest wait was {longest:?}");
    });
}

#[test]
fn one_user_takes_all_that_it_may_and_others_still_join_and_resume() {
    each(300, &[Limit::Bytes, Limit::Processor], |setup| {
        let limits = Limits { subscribers: 600, queries: 5000, ..Limits::default() };
        let mut crowd = limited(Setup { relays: 2, load: 0.1, ..setup }, limits);
        let letters = || ('A'..='Z').chain('a'..='z');
        let names: Vec<_> =
            letters().flat_map(|first| letters().map(move |second| format!("'{first}{second}'"))).collect();
        let wide =
            format!("SELECT count FROM trades WHERE symbol IN ({}) WINDOW 1s EVERY 24h", names.join(","));
        let costly = "SELECT symbol, vwap FROM trades WHERE qty > 1 GROUP BY symbol WINDOW 1s";
        let world = &mut crowd.world;
        world.options.relays = World::listed([0]);
        let seats = std::iter::repeat_n(("SELECT count FROM trades WINDOW 1s EVERY 1h", 1), 600);
        for (query, count) in
            [(&*wide, 100), (&wide, 100), (&wide, 100), (costly, 1000)].into_iter().chain(seats)
        {
            let user = world.join(&NO_QUERY);
            world.net.accesses[user].shares_address = true;
            (0..count).for_each(|_| _ = world.subscribe(user, query, Start::Now));
            world.run(if count > 1 { 500 } else { 2 });
        }
        assert!(world.relays[0].stats().refused > 0, "the user has reached no limit");
        world.options.relays = World::listed([0, 1]);
        let displaced = crowd.served_by(1..2).into_iter().take(40).collect::<Vec<_>>();
        let others: Vec<_> = crowd.served_by(1..2).into_iter().skip(40).collect();
        others.into_iter().for_each(|user| crowd.world.unsubscribe(user, tickproof_core::QueryId(0)));
        crowd.world.switch_off(1);
        let joiners = crowd.join(20, 1000);
        let aftermath = aftermath(&mut crowd, displaced.into_iter().chain(joiners));
        assert!(aftermath.recovery <= ms(5000) && aftermath.stuck == 0, "{aftermath:?}");
    });
}
