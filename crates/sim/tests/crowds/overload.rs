//! Overload refuses or delays the newest and the heaviest, and the others stay held.

use tickproof_core::{QueryId, Start};
use tickproof_delivery::relay::Limits;
use tickproof_sim::Transport::{Datagram, Stream};
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::passing::{Aftermath, aftermath};
use tickproof_sim::cases::{Crowd, Setup, overload};
use tickproof_sim::judge::{Score, busiest_second, quantile};
use tickproof_sim::net::Paths::{Far, Near};
use tickproof_sim::{Activity, World, ms};

use crate::runs::{PACKETS, each, judge, on, on_links_for_the_directory};

const USUAL: Setup = Setup::USUAL;
pub const FOUR_RELAYS: Setup = Setup { subscribers: 1000, relays: 4, ..USUAL };
/// Eight machines on one link stand for two relays' threads.
pub const NEARLY_EMPTY: Setup = Setup { subscribers: 200, relays: 8, load: 0.1, ..USUAL };
const NO_QUERY: [&str; 0] = [];

pub fn twice(crowd: &mut Crowd, score: &mut Score, ramp_ms: u64) {
    let overload = overload::twice(crowd, ramp_ms);
    score.at_most("share of capacity not held", 1.0 - overload.held, 0.35);
    score.at_most("share late of the first", overload.late, 0.1);
}

/// With quotes, the policer is among the known issues.
fn links() -> [Setup; 4] {
    each(FOUR_RELAYS, [ShortQueue, Bytes, Policer, Packets])
        .map(|it| Setup { has_quotes: it.bottleneck != Policer, ..it })
}

fn set_limits(world: &mut World, limits: Limits) {
    for relay in 0..world.relays.len() {
        world.relays[relay].limits = limits;
        world.kill(relay);
        world.restart(relay);
    }
}

fn served(world: &World, users: impl Iterator<Item = usize>) -> usize {
    users.filter(|user| !world.users[*user].results(0).is_empty()).count()
}

/// All of these are on time within so many milliseconds, even if a relay refuses them first.
fn recover(crowd: &mut Crowd, score: &mut Score, users: impl Iterator<Item = usize> + Clone, most_ms: u64) {
    Aftermath { refused: 0, ..aftermath(crowd, users) }.score(score, most_ms);
}

#[test]
#[ignore = "sweep"]
fn twice_a_links_capacity_comes_slowly() {
    // The short queue is among the known issues.
    judge(&links()[1..], |crowd, score| twice(crowd, score, 15_000));
}

#[test]
#[ignore = "sweep"]
fn twice_a_links_capacity_comes_within_two_seconds() {
    judge(&links(), |crowd, score| twice(crowd, score, 2000));
}

pub fn rush(crowd: &mut Crowd, score: &mut Score) {
    let overload = overload::rush(crowd);
    score.at_most("share late", overload.late, if crowd.setup.paths == Far { 0.01 } else { 0.03 });
    score.at_most("share of capacity not held", 1.0 - overload.held, 0.35);
}

/// With quotes, this is among the known issues.
#[test]
#[ignore = "sweep"]
fn a_crowd_rushes_relays_that_share_a_link_and_those_who_get_in_are_on_time() {
    judge(&each(Setup { has_quotes: false, ..NEARLY_EMPTY }, [SharedBytes; 4]), rush);
}

#[test]
#[ignore = "sweep"]
fn twice_a_processors_capacity_comes_slowly() {
    judge(&each(FOUR_RELAYS, [Processor; 4]), |crowd, score| twice(crowd, score, 15_000));
}

#[test]
#[ignore = "sweep"]
fn twice_the_processors_capacity_comes_within_two_seconds() {
    judge(&each(Setup { subscribers: 1200, ..USUAL }, [Processor; 4]), |crowd, score| {
        twice(crowd, score, 2000)
    });
}

#[test]
#[ignore = "sweep"]
fn seats_and_open_files_run_out_and_a_lost_relays_subscribers_still_resume() {
    let prepare = |world: &mut World| {
        set_limits(world, Limits { subscribers: 250, streams: 250, reserve: 0.3, ..Limits::default() })
    };
    judge(&each(Setup { subscribers: 600, relays: 4, prepare, ..USUAL }, [Nothing; 4]), |crowd, score| {
        let joiners = crowd.join(if crowd.setup.transport == Datagram { 100 } else { 600 }, 2000);
        score.few_late("share late before", &crowd.waits(3000));
        crowd.world.switch_off(0);
        recover(crowd, score, crowd.settled(), 3000);
        let joiners = joiners.start..crowd.join(600, 1000).end;
        score.few_late("share late afterwards", &crowd.waits(3000));
        assert!((1..joiners.len()).contains(&served(&crowd.world, joiners)));
    });
}

#[test]
#[ignore = "sweep"]
fn a_relays_own_feed_lags_and_its_subscribers_leave() {
    judge(&each(USUAL, [Bytes, Policer, Processor, Packets]), |crowd, score| {
        (0..6).for_each(|relay| crowd.world.conduct(relay).lag = ms(1500));
        recover(crowd, score, crowd.settled(), 2000);
        score.none("still at a lagging relay", crowd.served_by(0..6).len());
    });
}

#[test]
#[ignore = "sweep"]
fn damaged_disks_harm_nobody_who_is_served_and_send_joiners_elsewhere() {
    judge(
        &each(
            Setup { subscribers: 600, relays: 6, load: 0.4, ..USUAL },
            [Packets, ShortQueue, Bytes, Policer],
        ),
        |crowd, score| {
            (0..2).for_each(|relay| crowd.world.conduct(relay).lacks_files = true);
            let joiners = crowd.join(100, 1000);
            score.few_late("share late", &crowd.waits(7000));
            score.within("longest first wait", quantile(&crowd.first_waits(joiners.clone()), 1.0), 5000);
            let firsts = crowd.world.users[joiners].iter().filter_map(|user| user.results(0).first());
            let at_damaged = firsts.filter(|first| first.relay < 2).count();
            assert!(at_damaged < 15, "the damage hit nothing: {at_damaged} first results came from there");
        },
    );
}

#[test]
#[ignore = "sweep"]
fn readers_stop_huge_queries_come_and_connections_say_nothing() {
    let prepare =
        |world: &mut World| set_limits(world, Limits { buffered_bytes: 1 << 20, ..Limits::default() });
    judge(
        &on_links_for_the_directory(&each(
            Setup { subscribers: 600, relays: 2, prepare, ..USUAL },
            [Bytes, Processor, Bytes, Processor],
        )),
        |crowd, score| {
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
            score.few_late("share late while they are stopped", &crowd.waits(27_000));
            readers.iter().for_each(|user| crowd.world.set_activity(*user, Activity::Reading));
            score.few_late("share late while they catch up", &crowd.waits(10_000));
            let is_fresh = |world: &World, user: &usize| {
                world.users[*user].results(0).last().is_some_and(|last| last.fresh)
            };
            let mut seconds = 11;
            while let Some(user) = readers.iter().chain([&huge]).find(|user| !is_fresh(&crowd.world, user)) {
                assert!(seconds < 120, "reader {user} is not fresh");
                crowd.world.run(1000);
                seconds += 1;
            }
            score.at_most("seconds until the readers are fresh", seconds.into(), 11.0);
        },
    );
}

#[test]
#[ignore = "sweep"]
fn a_dead_sites_subscribers_land_on_two_survivors_near_capacity_with_no_cascade() {
    judge(
        &each(
            Setup { subscribers: 1600, relays: 4, load: 0.375, ..USUAL },
            [Packets, ShortQueue, Bytes, Policer],
        ),
        |crowd, score| {
            let stayers = crowd.served_by(2..4);
            (0..2).for_each(|relay| crowd.world.switch_off(relay));
            aftermath(crowd, crowd.settled()).score(score, 6000);
            score.at_most(
                "stayers who turned stale",
                crowd.staled(&stayers) as f64,
                (stayers.len() / 100) as f64,
            );
        },
    );
}

#[test]
#[ignore = "sweep"]
fn a_fiftieth_want_megabytes_in_the_same_epoch_and_small_queries_wait_no_longer() {
    let prepare = |world: &mut World| world.relays[0].processor.cores = 0.1;
    judge(
        &each(Setup { subscribers: 600, relays: 1, symbols: 500, prepare, ..USUAL }, [Nothing; 4]),
        |crowd, score| {
            let before = quantile(&crowd.waits(22_000).all, 0.99);
            let query = "SELECT * FROM trades WINDOW 10s EVERY 10s ALIGNED";
            let heavy: Vec<_> = (0..12).map(|_| crowd.world.join(&[query])).collect();
            let bytes = crowd.usage().bytes;
            let during = quantile(&crowd.waits(22_000).all, 0.99);
            score.within("seconds added to the wait p99", during.saturating_sub(before), 30);
            assert!(served(&crowd.world, heavy.into_iter()) == 12 && crowd.usage().bytes - bytes > 12e6);
        },
    );
}

/// The network loses nothing, since a far one's loss holds one connection to 600 KB/s.
fn ten_thousand_queries(prepare: fn(&mut World)) {
    let runs = on(
        Setup { subscribers: 30, relays: 3, prepare, ..USUAL },
        [(Near, Datagram, Nothing), (Near, Stream, Nothing)],
    );
    judge(&runs, |crowd, score| {
        let (failed, longest) = overload::many_queries(crowd, 10_000);
        assert_eq!(failed, 0, "the longest wait was {longest:?}");
        // Each query has one result a second.
        score.at_most(PACKETS, busiest_second(&crowd.world, crowd.settled_at) / 10_000.0, 2.5);
    });
}

#[test]
#[ignore = "sweep"]
fn one_subscriber_holds_ten_thousand_queries_changes_thousands_and_fails_over() {
    ten_thousand_queries(|_| {});
}

#[test]
#[ignore = "sweep"]
fn so_does_one_that_is_40_ms_further_away() {
    ten_thousand_queries(|world| world.net.lines.iter_mut().for_each(|line| line.impairment.delay = ms(20)));
}

#[test]
#[ignore = "sweep"]
fn one_user_takes_all_that_it_may_and_others_still_join_and_resume() {
    let prepare = |world: &mut World| {
        set_limits(world, Limits { subscribers: 600, queries: 5000, ..Limits::default() })
    };
    judge(
        &each(
            Setup { subscribers: 300, relays: 2, load: 0.1, prepare, ..USUAL },
            [Processor, Bytes, Processor, Bytes],
        ),
        |crowd, score| {
            let letters = || ('A'..='Z').chain('a'..='z');
            let names: Vec<_> = letters()
                .flat_map(|first| letters().map(move |second| format!("'{first}{second}'")))
                .collect();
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
            let mut displaced = crowd.served_by(1..2);
            displaced.drain(40..).for_each(|user| crowd.world.unsubscribe(user, QueryId(0)));
            crowd.world.switch_off(1);
            let joiners = crowd.join(20, 1000);
            recover(crowd, score, displaced.into_iter().chain(joiners), 5000);
        },
    );
}
