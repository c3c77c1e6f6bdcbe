//! Results that are not always one step apart.

use tickproof_core::{Epoch, Start};
use tickproof_sim::{end_of, ms};

use super::DATAGRAMS;
use crate::support::*;

#[test]
fn results_at_a_time_of_day_stay_on_time_when_the_clocks_change() {
    // The genesis is at 12:01:10.3, and this zone goes forward by 7 s at 12:01:30.
    let zone = "AAA0BBB-0:00:07,J5/12:01:30,J100";
    for (step_s, ends_s) in [(10, &[20, 30, 33, 43, 53][..]), (20, &[20, 33, 53])] {
        let mut world = started(DATAGRAMS, 2);
        world.run(3000);
        let (user, now) = (world.join(NO_QUERY), world.now());
        let query = format!("SELECT count FROM trades WINDOW 10s EVERY {step_s}s ALIGNED TO '00:00 {zone}'");
        world.net.set_alarm(user, now);
        world.users[user].subscribe(&query, step_s * 10, Start::Now, now);
        world.run(45_000 - now.as_millis() as u64);
        let user = &world.users[user];
        let ends = user.results(0).iter().map(|taken| (end_of(taken.epoch()) + ms(10_300)).as_secs());
        assert_eq!(Vec::from_iter(ends), ends_s);
        assert!(user.results(0).iter().all(|taken| taken.fresh));
        assert!(!user.was_stale() && user.rejections().is_empty() && user.switches().is_empty());
    }
}

#[test]
fn a_replay_across_a_change_of_clocks_blames_no_relay() {
    // The window after the change starts at 12:01:20, where the relay's next update for the old cursor does.
    let zone = "AAA0BBB-0:00:07,J5/12:01:30,J100";
    let query = format!("SELECT count, high FROM trades WINDOW 13s EVERY 20s ALIGNED TO '00:00 {zone}'");
    let mut world = started(DATAGRAMS, 1);
    world.run(50_000);
    let (user, now) = (world.join(NO_QUERY), world.now());
    world.net.set_alarm(user, now);
    world.users[user].subscribe(&query, 200, Start::At(Epoch(0)), now);
    world.run(3000);
    let user = &world.users[user];
    let ends = user.results(0).iter().map(|taken| (end_of(taken.epoch()) + ms(10_300)).as_secs());
    assert_eq!((Vec::from_iter(ends), user.rejections()), (vec![20, 33, 53], vec![]));
}
