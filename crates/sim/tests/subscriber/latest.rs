//! Queries that ask for only the latest result, and queries that are paused. All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Answer, Epoch, Event, QueryId, Start};
use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_market::{Market, MarketSpec};
use tickproof_oracle::{Outcome, Seen};
use tickproof_session::recording::{Entry, Replay};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{Line, Link, Unit};
use tickproof_sim::{Activity, Trading, World, ms};

use super::DATAGRAMS;
use crate::support::*;

const SINCE: &str = "SELECT symbol, last, volume FROM trades WHERE symbol IN ('COPPER', 'GOLD') GROUP BY symbol \
                     SINCE EACH 10s EVERY 500ms";

fn shapes(clause: &str) -> Vec<String> {
    [TRADES, VWAP, TABLE, BARS, SINCE].map(|query| format!("{query} {clause}")).into()
}

/// One subscriber, which has settled at the first relay.
fn settled(relays: usize, queries: &[String]) -> World {
    let mut world = started(DATAGRAMS, relays);
    (world.options.choice, world.options.record) = (Choice::InOrder, true);
    world.join(queries);
    world.run(3000);
    world
}

fn cut(world: &mut World, milliseconds: u64) {
    for is_cut in [true, false] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(if is_cut { milliseconds } else { 0 });
    }
}

fn set_paused(world: &mut World, queries: impl Iterator<Item = u32>, is_paused: bool) {
    world.call(0, |subscriber, now| {
        for query in queries.map(QueryId) {
            if is_paused {
                subscriber.pause_query(query, now)
            } else {
                _ = subscriber.resume_query(query, now)
            }
        }
    });
}

fn skips(world: &World) -> Vec<usize> {
    world.users[0].queries.iter().map(|query| query.skips.len()).collect()
}

fn bytes(world: &World) -> u64 {
    world.users[0].subscriber.stats(world.users[0].clock(world.now())).counts.bytes
}

/// The recording proves just the results that were taken, and the same skips.
#[track_caller]
fn assert_recorded(world: &mut World) {
    let (mut replay, mut entries) = (Replay::new(*world.options.keyring.feed(), 0), Vec::new());
    replay.read(&world.users[0].subscriber.take_recording(), &mut entries).unwrap();
    replay.finish().unwrap();
    for (asked, id) in world.users[0].queries.iter().zip(0..) {
        let answers = entries.iter().filter_map(|entry| match entry {
            Entry::Result(query, answer) if *query == id => Some(answer),
            _ => None,
        });
        assert!(
            answers.clone().map(Seen::of).eq(asked.results.iter().map(|taken| taken.seen)),
            "{}",
            asked.text
        );
        let skips = answers.enumerate().filter_map(|(at, it)| Some((at, it.follows_skip()?..it.epoch())));
        assert_eq!(Vec::from_iter(skips), asked.skips);
    }
}

#[test]
fn after_a_cut_each_shape_is_stale_then_skips_once_and_the_others_miss_nothing() {
    for seconds in [5, 20, 100] {
        let mut world = settled(3, &[shapes("LATEST ONLY"), shapes("")].concat());
        cut(&mut world, seconds * 1000);
        world.exchange.rotate_key();
        world.run(8000);
        assert_well(&world);
        assert_eq!(skips(&world), [[1; 5], [0; 5]].concat(), "{seconds} s");
        assert!(world.users[0].queries.iter().all(|query| !query.stales.is_empty()));
        assert_recorded(&mut world);
    }
}

#[test]
fn a_failover_skips_nothing() {
    let mut world = settled(3, &shapes("LATEST ONLY"));
    freeze(&mut world, [0]);
    world.run(5000);
    assert_well(&world);
    assert!(never_stale(&world) && skips(&world) == [0; 5]);
}

#[test]
fn an_application_that_was_away_gets_no_old_result() {
    for activity in [Activity::Busy, Activity::Stopped] {
        let mut world = settled(2, &shapes("LATEST ONLY"));
        world.set_activity(0, activity);
        world.run(30_000);
        world.set_activity(0, Activity::Reading);
        world.run(3000);
        assert_well(&world);
        assert_eq!(skips(&world), [1; 5], "{activity:?}");
        let queries = &world.users[0].queries;
        assert!(
            queries.iter().all(|it| it.stales.len() == 1 && it.results.iter().all(|it| it.wait() < ms(2000)))
        );
        assert_recorded(&mut world);
    }
}

#[test]
fn a_start_in_the_past_is_skipped() {
    let mut world = started(DATAGRAMS, 1);
    world.options.record = true;
    world.run(20_000);
    world.join(NO_QUERY);
    world.subscribe(0, &format!("{EVERY_SECOND} LATEST ONLY"), Start::At(Epoch(33)));
    world.run(2000);
    assert_well(&world);
    assert_eq!(world.users[0].queries[0].skips, [(0, Epoch(33)..Epoch(243))]);
    assert_recorded(&mut world);
}

/// Each gets as many relays as it would pass without the clause, with a search that its skips do not end.
#[test]
fn late_and_lying_relays_are_left_and_their_lateness_is_told() {
    let troubles: [fn(&mut World, usize); _] = [
        |world, relay| world.conduct(relay).withholds = Some(ANY),
        |world, relay| world.conduct(relay).lag = ms(4000),
        |world, relay| world.conduct(relay).lie = Some(Mode::Drop),
        |world, relay| world.conduct(relay).starts_after = 40,
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        let [plain, latest] = ["", "LATEST ONLY"].map(|clause| {
            let mut world = settled(20, &[format!("{TRADES} {clause}")]);
            (1..19).for_each(|relay| trouble(&mut world, relay));
            freeze(&mut world, [0]);
            let began = world.now();
            world.run(60_000);
            assert_safe(&world);
            let results = world.users[0].results(0);
            let last_trouble =
                results.windows(2).rfind(|pair| !pair[1].fresh || pair[1].at - pair[0].at > ms(500));
            last_trouble.map_or(Duration::ZERO, |pair| pair[1].at - began)
        });
        println!("trouble {number}, datagrams {DATAGRAMS}: {plain:.1?}, and {latest:.1?} with LATEST ONLY");
        assert!(latest < plain + ms(4000), "{number}");
    }
}

#[test]
fn a_first_window_that_takes_long_is_fetched_once() {
    let market = Market::new(&MarketSpec { rate: 40_000, symbols: 1, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(DATAGRAMS, 1);
    world.exchange.trading = Trading::Market(Arc::new(market));
    world.run(10_000);
    world.exchange.trading = Trading::Few(4);
    world.join(&["SELECT * FROM trades WINDOW 5m EVERY 1s LATEST ONLY"]);
    world.net.accesses[0].link = Some(world.net.add_link(Link::queueing(Unit::Bytes, 150e3, ms(300))));
    world.run(20_000);
    assert_well(&world);
    assert!(world.users[0].queries[0].first_wait() > ms(6000) && skips(&world) == [0]);
}

/// Twenty symbols in a browser, behind 1.6 Mbit/s and a round trip of 150 ms.
#[test]
#[ignore = "long"]
fn a_watchlist_is_current_soon_after_five_minutes_offline() {
    let market = Market::new(&MarketSpec { rate: 1000, symbols: 200, ..MarketSpec::default() }, 0).unwrap();
    let names = Vec::from_iter((0..20).map(|at| format!("'{}'", market.name(10 * at)))).join(", ");
    let query = format!(
        "SELECT symbol, last, prev_close, volume FROM amended_trades WHERE symbol IN ({names}) GROUP BY symbol \
         SINCE EACH 1h EVERY 1s"
    );
    let market = Arc::new(market);
    let [plain, latest] = ["", "LATEST ONLY"].map(|clause| {
        let mut world = genesis(DATAGRAMS, 3);
        world.exchange.trading = Trading::Market(market.clone());
        (0..3).for_each(|relay| delay(&mut world, relay, 75));
        world.run(5000);
        world.join(&[format!("{query} {clause}")]);
        world.net.accesses[0].is_browser = !DATAGRAMS;
        world.net.accesses[0].link = Some(world.net.add_link(Link::queueing(Unit::Bytes, 200e3, ms(300))));
        world.run(5000);
        cut(&mut world, 300_000);
        let (began, before, count) = (world.now(), bytes(&world), world.users[0].results(0).len());
        world.call(0, |subscriber, now| subscriber.retry_now(now));
        while !world.users[0].results(0)[count..].iter().any(|taken| taken.fresh) {
            world.run(10);
        }
        let cost = (world.now() - began, bytes(&world) - before);
        world.run(3000);
        assert_well(&world);
        cost
    });
    println!("datagrams {DATAGRAMS}: {plain:?}, and {latest:?} with LATEST ONLY");
    assert!(latest.0 < ms(1500) && latest.1 < 20_000);
}

#[test]
fn a_paused_subscriber_sends_and_gets_nothing_and_then_misses_nothing_unless_it_asked() {
    let mut world = settled(3, &[shapes("LATEST ONLY"), shapes("")].concat());
    set_paused(&mut world, 0..10, true);
    world.run(1000);
    let packets = world.net.accesses[0].packets;
    world.run(100_000);
    assert_eq!(world.net.accesses[0].packets, packets);
    assert!(world.users[0].queries.iter().all(|query| query.stales.len() == 1));
    world.kill(0);
    set_paused(&mut world, 0..10, false);
    world.run(4000);
    assert_well(&world);
    assert_eq!(skips(&world), [[1; 5], [0; 5]].concat());
    assert_recorded(&mut world);
}

/// A relay proves recent results against their own heads, and older ones against its newest.
#[test]
fn a_pause_of_some_seconds_is_made_up_for_at_once() {
    let mut world = settled(
        1,
        &[shapes(""), vec!["SELECT count FROM amended_trades WINDOW 5s EVERY 1s".into()]].concat(),
    );
    for seconds in 1..10 {
        set_paused(&mut world, 0..6, true);
        world.run(seconds * 1000);
        set_paused(&mut world, 0..6, false);
        let (user, first) = (world.join(NO_QUERY), Epoch(world.exchange.end().0 - 10 * seconds));
        shapes("").iter().for_each(|query| _ = world.subscribe(user, query, Start::At(first)));
        world.run(700);
        assert_well(&world);
    }
}

#[test]
fn a_paused_query_costs_nothing_beside_one_that_runs() {
    let cost = |queries: &[&str]| {
        let mut world = settled(2, &Vec::from_iter(queries.iter().map(|it| it.to_string())));
        set_paused(&mut world, 1..queries.len() as u32, true);
        world.run(1000);
        let before = bytes(&world);
        world.run(10_000);
        assert_current(&world, 0, 0);
        bytes(&world) - before
    };
    assert!(cost(&[VWAP, TRADES, TABLE, SINCE]) * 100 < cost(&[VWAP]) * 105);
}

/// Updates for the old place are on their way, and by datagram a relay may never learn that the query has left.
#[test]
fn pauses_of_any_length_at_any_moment_lose_nothing_and_blame_nobody() {
    let mut world = started(DATAGRAMS, 3);
    (0..3).for_each(|relay| delay(&mut world, relay, 40));
    world.options.record = true;
    world.join(&[shapes("LATEST ONLY"), shapes("")].concat());
    for round in 0..60_u32 {
        let chosen = || (0..10).filter(move |query| round % 7 == 0 || (query * 7 + round) % 3 == 0);
        set_paused(&mut world, chosen(), true);
        world.net.accesses[0].cut_up = round % 5 == 4;
        world.run([0, 30, 170, 1300, 2000, 3100][round as usize % 6]);
        world.net.accesses[0].cut_up = false;
        set_paused(&mut world, chosen(), false);
        world.run([0, 90, 700, 2500][round as usize % 4]);
    }
    world.run(8000);
    assert_well(&world);
    assert!(skips(&world)[..5].iter().all(|count| *count > 2), "{:?}", skips(&world));
    assert_recorded(&mut world);
}

/// The results that a busy application takes now and then, until so much time has passed.
fn take(world: &mut World, milliseconds: u64, answers: &mut [Vec<Answer>; 2]) {
    for _ in 0..milliseconds / 50 {
        world.run(50);
        world.call(0, |subscriber, now| {
            while let Some(event) = subscriber.poll_event(now) {
                match event {
                    Event::Result { query, answer, .. } => answers[query.0 as usize].push(answer),
                    Event::Rejected { relay, .. } => assert_eq!(Line::number_of(&relay), 0),
                    Event::Ended { .. } => panic!("{event:?}"),
                    _ => {}
                }
            }
        });
    }
}

#[test]
fn a_tape_and_bars_go_on_through_a_liar_a_failover_a_cut_a_pause_and_a_new_key() {
    const TAPE: &str = "SELECT * FROM trades WHERE symbol = 'GOLD' WINDOW 1h EVERY 200ms";
    const CHART: &str =
        "SELECT open, close, count FROM amended_trades WHERE symbol = 'GOLD' SINCE EACH 2s EVERY 200ms";
    // The first trouble strikes at each stage of the start.
    for delay_ms in (0..600).step_by(50) {
        let mut world = started(DATAGRAMS, 4);
        (0..4).for_each(|relay| delay(&mut world, relay, 20));
        (world.options.choice, world.conduct(0).lie) = (Choice::InOrder, Some(Mode::Drop));
        world.run(60_000);
        let (user, now, mut answers) = (world.join(NO_QUERY), world.now(), [Vec::new(), Vec::new()]);
        world.set_activity(user, Activity::Busy);
        for text in [format!("{TAPE} LAST 5 TRADES LATEST ONLY"), format!("{CHART} LAST 20 BARS")] {
            world.users[user].subscribe(&text, 2, Start::Now, now);
        }
        take(&mut world, delay_ms, &mut answers);
        world.kill(1);
        take(&mut world, 3000, &mut answers);
        assert!(answers.iter().all(|it| !it.is_empty()), "{delay_ms}");
        for is_cut in [true, false] {
            (world.net.accesses[0].cut_up, world.net.accesses[0].cut_down) = (is_cut, is_cut);
            take(&mut world, 9000, &mut answers);
        }
        for is_paused in [true, false, true, false] {
            set_paused(&mut world, 0..2, is_paused);
            world.exchange.rotate_key();
            take(&mut world, if is_paused { 5000 } else { delay_ms }, &mut answers);
        }
        take(&mut world, 3000, &mut answers);

        let (oracle, [tape, bars]) = (&world.exchange.oracle, &answers);
        assert!(
            answers.iter().all(|it| it.last().unwrap().epoch().0 + 5 > world.exchange.end().0),
            "{delay_ms}"
        );
        let mut shown = Vec::new();
        for answer in tape {
            let Outcome::Trades { reset, expired, added, .. } = Outcome::of(answer) else {
                panic!("it has rows")
            };
            shown.drain(..if reset { shown.len() } else { expired as usize });
            shown.extend(added);
            let all = oracle.expected(TAPE, &[answer.epoch()]).unwrap();
            assert!(
                matches!(&all[0], Outcome::Trades { added, .. } if shown.len() == 5 && added.ends_with(&shown))
            );
        }
        bars.iter().for_each(|bar| oracle.assert_exact(CHART, std::slice::from_ref(bar)));
        let starts =
            Vec::from_iter(bars.chunk_by(|a, b| a.start_ns() == b.start_ns()).map(|it| it.last().unwrap()));
        assert!(starts.len() > 35 && starts.windows(2).all(|pair| pair[0].end_ns() == pair[1].start_ns()));
    }
}
