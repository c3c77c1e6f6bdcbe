//! Results that change nothing, and wait for the next epoch's. All times are simulated.

use tickproof_sim::judge::assert_safe;
use tickproof_sim::{User, World, ms};

use super::DATAGRAMS;
use crate::support::*;

/// It changes now and then.
const ALERT: &str =
    "SELECT count, volume FROM trades WHERE symbol = 'COPPER' AND price > 9108 AND qty > 3 WINDOW 15s";
const SILENT: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9999 WINDOW 3s";

/// Subscribers of one relay that is so many milliseconds away, who have settled.
fn settled(query: &str, one_way_ms: u64) -> World {
    let mut world = started(DATAGRAMS, 1);
    delay(&mut world, 0, one_way_ms);
    join(&mut world, 10, &[query]);
    world.run(10_000);
    world
}

/// The packets that have brought a subscriber's last 200 results.
fn packets(user: &User) -> usize {
    user.results(0).windows(2).rev().take(200).filter(|pair| pair[0].at < pair[1].at).count()
}

#[test]
fn a_change_comes_at_once_and_the_rest_two_at_a_time() {
    let mut world = settled(ALERT, 5);
    world.run(180_000);
    assert_safe(&world);
    for user in &world.users {
        let pairs = user.results(0)[50..].windows(2);
        let changes = pairs.filter(|pair| pair[0].seen.fingerprint != pair[1].seen.fingerprint);
        let waits = Vec::from_iter(changes.map(|pair| pair[1].wait()));
        assert!(waits.len() > 5 && waits.iter().all(|wait| *wait < ms(50)), "{waits:?}");
        let lingered = user.results(0).iter().filter(|result| result.wait() > ms(100)).count();
        assert!(lingered > 300, "{lingered}");
        assert!(user.results(0)[50..].iter().all(|result| result.wait() < ms(150)));
        assert_eq!(user.subscriber.stats(user.clock(world.now())).counts.repairs, 0);
    }
}

#[test]
fn nothing_waits_on_a_long_path() {
    let mut world = settled(SILENT, 130);
    world.run(20_000);
    assert!(world.users.iter().all(|user| packets(user) == 200));
}

#[test]
fn nothing_waits_at_a_relay_whose_feed_is_late() {
    let mut world = settled(SILENT, 5);
    world.conduct(0).lag = ms(130);
    world.run(25_000);
    assert!(world.users.iter().all(|user| packets(user) == 200));
}

#[test]
fn nothing_waits_for_a_minute_after_repeated_losses() {
    let mut world = settled(SILENT, 5);
    for (loss, milliseconds) in [(0.05, 30_000), (0.0, 30_000)] {
        world.net.lines[0].impairment.loss = loss;
        world.run(milliseconds);
    }
    let all = |world: &World| Vec::from_iter(world.users.iter().map(packets));
    assert!(!DATAGRAMS || all(&world) == [200; 10], "{:?}", all(&world));
    world.run(55_000);
    assert!(all(&world).iter().all(|packets| *packets < 105), "{:?}", all(&world));
}
