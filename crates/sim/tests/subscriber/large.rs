//! Results of many packets, and large first windows, on a path with round trips of 40 ms.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{QueryId, Start};
use tickproof_market::{Market, MarketSpec};
use tickproof_protocol::Datagram;
use tickproof_sim::judge::{assert_safe, assert_well, quantile};
use tickproof_sim::net::{End, Impairment, Paths};
use tickproof_sim::{Trading, World, ms};

use crate::support::*;

/// Each result takes about 18 packets.
const TAPE: &str = "SELECT * FROM trades WINDOW 1s EVERY 1s";
/// Its first window takes about ten trains, and it has a result in each epoch.
const LONG_TAPE: &str = "SELECT * FROM trades WINDOW 15s";

fn busy_symbol(paths: Paths, relays: usize) -> World {
    let market = Market::new(&MarketSpec { rate: 4000, symbols: 1, ..MarketSpec::default() }, 0).unwrap();
    let mut world = World::new(paths, relays, 0);
    world.exchange.trading = Trading::Market(Arc::new(market));
    world.run(16_000);
    world
}

/// How much longer than its neighbours a result waits whose fragment at this distance from the end is `late_ms` late,
/// and how many repairs that causes.
fn cost_of_a_late_fragment(from_end: u8, late_ms: u64) -> (Duration, u64) {
    let mut world = busy_symbol(Paths::Near, 1);
    delay(&mut world, 0, 19);
    world.join(&[TAPE]);
    world.run(3000);
    let (usual, repairs) =
        (world.users[0].results(0).last().unwrap().wait(), world.relays[0].stats().repairs);
    let next = world.users[0].results(0).len();
    world.net.lines[0].impairment.loss = 1.0;
    let mut train = Vec::new();
    while train.is_empty() {
        world.net.tap = Some(Vec::new());
        world.run(1);
        train.extend(world.net.tap.take().unwrap().into_iter().filter(|datagram| {
            datagram.to == End::User
                && matches!(Datagram::decode(&datagram.bytes), Ok((_, Datagram::Fragment(it))) if it.count > 10)
        }));
    }
    world.net.lines[0].impairment.loss = 0.0;
    let late = train.remove(train.len() - 1 - usize::from(from_end));
    train.into_iter().for_each(|datagram| world.net.send(datagram));
    world.run(late_ms);
    world.net.send(late);
    world.run(2000);
    assert_well(&world);
    (world.users[0].results(0)[next].wait().saturating_sub(usual), world.relays[0].stats().repairs - repairs)
}

#[test]
fn a_hole_costs_little_more_than_a_round_trip() {
    let (cost, repairs) = cost_of_a_late_fragment(5, 200);
    assert!(cost < ms(50) && repairs == 1, "{cost:?} and {repairs} repairs");
}

#[test]
fn a_lost_last_fragment_costs_less_than_two() {
    let (cost, repairs) = cost_of_a_late_fragment(0, 200);
    assert!(cost < ms(80) && repairs == 1, "{cost:?} and {repairs} repairs");
}

#[test]
fn a_fragment_that_is_only_just_overtaken_is_not_asked_for() {
    for (from_end, late_ms) in [(5, 3), (0, 25)] {
        assert_eq!(cost_of_a_late_fragment(from_end, late_ms).1, 0, "{from_end} from the end");
    }
}

#[test]
fn a_slow_link_is_not_taken_for_a_loss() {
    let mut world = busy_symbol(Paths::Near, 1);
    throttle(&mut world, 0, 40_000);
    world.join(&["SELECT * FROM trades WINDOW 300ms EVERY 2s"]);
    world.run(4000);
    let repairs = world.relays[0].stats().repairs;
    world.run(20_000);
    assert_well(&world);
    assert_eq!(world.relays[0].stats().repairs, repairs);
}

/// Forty join one after another. Returns how long each first result waited.
fn join_long_tapes(world: &mut World, blocks_connections: bool) -> Vec<Duration> {
    for _ in 0..40 {
        let user = world.join(&[LONG_TAPE]);
        world.net.accesses[user].blocks_connections = blocks_connections;
        world.run(53);
    }
    world.run(5000);
    assert_well(world);
    Vec::from_iter(world.users.iter().map(|user| user.results(0)[0].wait()))
}

#[test]
fn a_large_first_window_takes_a_stream_only_on_a_far_path_and_then_leaves_it() {
    for (paths, connects) in [(Paths::Near, false), (Paths::Far, true)] {
        let mut world = busy_symbol(paths, 1);
        let median = quantile(&join_long_tapes(&mut world, false), 0.5);
        assert!(median < ms(400), "{paths:?}: {median:?}");
        assert!(world.users.iter().all(|user| (user.connections > 0) == connects), "{paths:?}");
        world.run(20_000);
        let datagrams = world.relays[0].stats().datagrams;
        world.run(1000);
        // Each of 400 results takes two.
        assert!(world.relays[0].stats().datagrams >= datagrams + 800, "{paths:?}");
    }
}

#[test]
fn where_no_connection_passes_a_large_first_window_still_comes_fresh() {
    for relays in [1, 3] {
        let mut world = busy_symbol(Paths::Far, relays);
        let longest = quantile(&join_long_tapes(&mut world, true), 1.0);
        assert!(longest < ms(2000), "{relays} relays: {longest:?}");
    }
}

/// TCP alone would take 240 ms to find the loss.
#[test]
fn the_lost_end_of_a_streamed_result_is_soon_sent_again_whatever_the_transport() {
    for datagrams in [true, false] {
        let mut world = started(datagrams, 1);
        delay(&mut world, 0, 19);
        // No datagram holds this query.
        let names = Vec::from_iter((0..200).map(|number| format!("'S{number}'"))).join(", ");
        world.join(&[format!("SELECT volume FROM trades WHERE symbol IN ({names}) WINDOW 1s EVERY 1s")]);
        world.run(5000);
        let (next, last) = (world.users[0].results(0).len(), world.users[0].results(0).last().unwrap());
        let (usual, due_at) = (last.wait(), last.at + ms(1000));
        world.net.accesses[0].cut_down = true;
        world.run((due_at - world.now()).as_millis() as u64);
        world.net.accesses[0].cut_down = false;
        world.run(2000);
        assert_well(&world);
        let cost = world.users[0].results(0)[next].wait() - usual;
        assert!((ms(40)..ms(150)).contains(&cost), "datagrams {datagrams}: {cost:?}");
        assert_eq!(world.users[0].connections, 1);
    }
}

/// Trains are numbered by one byte, so the long ones here all have about the same number.
#[test]
fn a_fragment_that_comes_twice_joins_no_later_train() {
    let mut world = busy_symbol(Paths::Near, 1);
    for step_ms in (25_000..=25_600).step_by(100) {
        let tape = format!("SELECT * FROM trades WINDOW 100ms EVERY {step_ms}ms");
        join(&mut world, 2, &["SELECT count FROM trades WINDOW 1s", &tape]);
        world.run(100);
    }
    world.run(1000);
    let mut doubled = 0;
    for _ in 0..270 {
        world.net.tap = Some(Vec::new());
        world.run(150);
        let heard = world.net.tap.take().unwrap();
        world.run(150);
        for datagram in heard.into_iter().filter(|datagram| datagram.to == End::User) {
            if matches!(Datagram::decode(&datagram.bytes), Ok((_, Datagram::Fragment(it))) if it.count > 1 && it.index == 0)
            {
                doubled += 1;
                world.net.send(datagram);
            }
        }
    }
    assert_eq!((unverified(&world), doubled > 5), (0, true));
}

#[test]
#[ignore = "sweep"]
fn nothing_honest_fails_verification_while_paths_repeat_and_reorder_and_queries_change() {
    let mut world = busy_symbol(Paths::Mixed, 3);
    let impairment = Impairment { loss: 0.03, repeats: 0.05, jitter: ms(300), ..Impairment::default() };
    world.net.lines.iter_mut().for_each(|line| line.impairment = impairment);
    join(&mut world, 60, &["SELECT count FROM trades WINDOW 1s"]);
    let mut tapes = [None; 120];
    for turn in 0..1500 {
        let (place, step) = (world.random.below(120) as usize, world.random.between(5, 260));
        let tape = format!("SELECT * FROM trades WINDOW 200ms EVERY {step}00ms");
        if let Some(old) = tapes[place].replace(world.subscribe(place / 2, &tape, Start::Now)) {
            world.unsubscribe(place / 2, old);
        }
        if turn % 400 == 399 {
            world.kill(turn % 3);
            world.restart(turn % 3);
        }
        world.run(200);
    }
    assert_safe(&world);
    assert_eq!(unverified(&world), 0);
}

/// No stream opens, so each first window returns to trains on a new lease. A fragment of the old one then comes again.
fn unverified_after_new_leases(restarts: bool) -> u64 {
    let mut world = busy_symbol(Paths::Near, 1);
    delay(&mut world, 0, 19);
    for _ in 0..20 {
        let user = world.join(&[LONG_TAPE]);
        (world.net.accesses[user].blocks_connections, world.net.tap) = (true, Some(Vec::new()));
        while world.users[user].connections == 0 {
            world.run(1);
        }
        if restarts {
            world.kill(0);
            world.restart(0);
        }
        let (address, before) = (world.net.accesses[user].address(), admitted(&world));
        while admitted(&world) == before {
            world.run(1);
        }
        let is_long =
            |bytes| matches!(Datagram::decode(bytes), Ok((_, Datagram::Fragment(it))) if it.count > 10);
        let sent = world.net.tap.take().unwrap();
        let old = sent.iter().find(|it| (it.address, it.to) == (address, End::User) && is_long(&it.bytes));
        world.run(20);
        world.net.send(old.unwrap().clone());
        world.run(800);
        world.unsubscribe(user, QueryId(0));
    }
    assert_safe(&world);
    unverified(&world)
}

#[test]
fn a_late_fragment_joins_no_train_of_the_next_lease() {
    assert_eq!(unverified_after_new_leases(false), 0);
}

#[test]
fn nor_one_of_a_relay_that_has_restarted() {
    assert_eq!(unverified_after_new_leases(true), 0, "it has joined one");
}

fn unverified(world: &World) -> u64 {
    world.users.iter().map(|it| it.subscriber.stats(it.clock(world.now())).counts.unverified).sum()
}
