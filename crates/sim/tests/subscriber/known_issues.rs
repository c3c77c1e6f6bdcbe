//! The README's known issues of delivery. Each test says what should hold, and is expected to fail.

use tickproof_sim::net::End;
use tickproof_sim::{Trading, ms};

use crate::support::*;

/// A subscriber's old lease keeps its seat while it opens another.
#[test]
#[should_panic(expected = "were refused")]
fn nobody_is_refused_after_a_cut_by_a_relay_that_held_them_all() {
    let mut world = genesis(false, 1);
    world.relays[0].limits.subscribers = 110;
    world.kill(0);
    world.restart(0);
    world.run(5000);
    join(&mut world, 100, &[EVERY_SECOND]);
    for (is_cut, milliseconds) in [(false, 3000), (true, 8000), (false, 5000)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    let refused = world.users.iter().filter(|user| user.was_refused_since(ms(8000))).count();
    assert_eq!(refused, 0, "they were refused");
}

/// The honest relay is frozen too until it has had its turn, and a round of connections takes 135 s.
#[test]
#[should_panic(expected = "it took over two minutes")]
fn the_one_honest_relay_of_sixty_is_found_within_two_minutes() {
    let mut world = started(false, 60);
    world.join(&[EVERY_SECOND]);
    world.run(3000);
    freeze(&mut world, 0..60);
    while world.net.lines[30].packets[End::Relay as usize] == 0 {
        world.run(100);
    }
    world.run(6000);
    world.conduct(30).frozen = false;
    let honest_at = world.now();
    world.run(240_000);
    let found = world.users[0].results(0).iter().find(|taken| taken.relay == 30).expect("it is never found");
    assert!(found.at - honest_at < ms(120_000), "it took over two minutes");
}

/// No train holds one epoch of the burst, and no update is shorter than an epoch.
#[test]
#[should_panic(expected = "the burst has stopped it")]
fn a_burst_stops_no_list_of_trades_where_no_connection_passes() {
    let mut world = started(true, 1);
    join(&mut world, 2, &["SELECT * FROM trades WINDOW 1s"]);
    world.net.accesses[1].blocks_connections = true;
    for (most, milliseconds) in [(8, 2000), (40_000, 500), (8, 20_000)] {
        world.exchange.trading = Trading::Few(most);
        world.run(milliseconds);
    }
    let is_fresh =
        |user: usize| world.users[user].results(0).last().is_some_and(|it| it.at + ms(200) > world.now());
    assert!(is_fresh(0), "the control has stopped");
    assert!(is_fresh(1), "the burst has stopped it");
}
