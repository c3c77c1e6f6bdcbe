//! Whatever the other relays do, an honest one is found.

use std::time::Duration;

use tickproof_liar::Mode;
use tickproof_protocol::RelayList;
use tickproof_sim::cases::search::{self, TRICKS, Trick};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Waits, quantile};
use tickproof_sim::ms;
use tickproof_sim::net::{Line, Paths};

use crate::misses::at_most;
use crate::{NO_LIMIT, each};

const CROWD: usize = 120;

/// Runs `case` for each trick. Of the times that it gives, 95% keep to the first of `limits_ms`, and 99% to the second.
fn each_trick(limits_ms: fn(Setup) -> [u64; 2], case: fn(Setup, Trick) -> Vec<Duration>) {
    each(2 * CROWD, NO_LIMIT, |setup| {
        let [p95, p99] = limits_ms(setup).map(ms);
        for (name, trick) in TRICKS {
            let times = case(Setup { symbols: 30, ..setup }, trick);
            assert!(quantile(&times, 0.95) <= p95, "{name}: {:?}", quantile(&times, 0.95));
            at_most(name, quantile(&times, 0.99).as_secs_f64(), p99.as_secs_f64());
        }
    });
}

#[test]
fn one_relay_of_sixty_is_honest() {
    let limits_ms = |setup: Setup| if setup.datagrams { [20_000, 30_000] } else { [90_000; 2] };
    each_trick(limits_ms, |setup, trick| {
        let search = search::find(setup, 1, trick, 200_000);
        assert!(search.burst <= 8.0, "a burst of {}", search.burst);
        search.unserved
    });
}

/// One subscriber in a hundred draws seven bad relays in a row.
#[test]
fn half_of_the_relays_are_honest() {
    let limits_ms = |setup: Setup| [if setup.paths == Paths::Far { 2000 } else { 2500 }; 2];
    each_trick(limits_ms, |setup, trick| search::find(setup, 30, trick, 30_000).longest);
}

#[test]
fn a_joiner_gets_past_half_of_the_relays() {
    each_trick(|_| [5000; 2], search::join);
}

#[test]
fn relays_that_slip_by_20_ms_a_second_are_left_before_anything_is_stale() {
    each(CROWD, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle(Setup { symbols: 30, ..setup });
        for tenths in 0..600 {
            (30..45).for_each(|relay| crowd.world.conduct(relay).lag = ms(2 * tenths));
            (45..60).for_each(|relay| crowd.world.conduct(relay).lie = Some(Mode::Slip));
            crowd.world.run(100);
        }
        let end = crowd.world.now();
        crowd.waits(0);
        let p99 = quantile(&Waits::of(&crowd.world, Crowd::SETTLED_AT..end, crowd.settled()).all, 0.99);
        assert!(p99 <= ms(1000) && crowd.served_by(30..45).is_empty(), "{p99:?}");
        assert!(crowd.world.relays[45..].iter().any(|relay| relay.lies() > 0));
    });
}

#[test]
fn all_relays_but_one_slip_by_20_ms_a_second() {
    each(CROWD, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle(Setup { symbols: 30, ..setup });
        // Half a second late after 25 s, and then the search has its usual time.
        for tenths in 0..if setup.datagrams { 250 + 450 } else { 250 + 900 } {
            (1..60).for_each(|relay| crowd.world.conduct(relay).lag = ms(2 * tenths));
            crowd.world.run(100);
        }
        crowd.waits(0);
        let found = crowd.served_by(0..1).len();
        assert!(found * 100 >= setup.subscribers * 99, "{found}");
    });
}

#[test]
fn relays_that_hold_nonces_make_nobody_stale() {
    each(60, NO_LIMIT, |setup| {
        for honest in [30, 1] {
            let mut crowd = Crowd::settle(Setup { symbols: 30, ..setup });
            (honest..60).for_each(|relay| crowd.world.conduct(relay).lie = Some(Mode::HoldNonces));
            let waits = crowd.waits(240_000);
            let is_stale =
                |user: &&tickproof_sim::User| user.results(0).iter().rev().take(60).any(|taken| !taken.fresh);
            let stale = crowd.world.users.iter().filter(is_stale).count();
            assert!(waits.is_normal() && stale <= 1, "{honest} honest: {stale} stale, {} late", waits.late());
            assert!(crowd.world.relays.iter().any(|relay| relay.lies() > 0));
        }
    });
}

#[test]
fn an_old_list_of_relays_hides_no_new_one() {
    each(CROWD, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle(Setup { symbols: 30, ..setup });
        for (serial, listed) in [(1, 1..60), (2, 0..60)] {
            let (exchange, relays) =
                (&crowd.world.exchange, listed.map(|relay| Line::address(relay).to_string()));
            let list = RelayList::sign(&exchange.feed, &exchange.root, serial, relays.collect());
            (0..60).for_each(|relay| crowd.world.conduct(relay).list = Some(list.clone()));
            crowd.world.run(4000);
        }
        (1..60).for_each(|relay| crowd.world.conduct(relay).lie = Some(Mode::OldList));
        crowd.world.run(2000);
        assert!(crowd.world.relays.iter().any(|relay| relay.lies() > 0));
        (1..60).for_each(|relay| crowd.world.kill(relay));
        crowd.waits(if setup.datagrams { 30_000 } else { 90_000 });
        assert!(
            crowd.served_by(0..1).len() * 100 >= setup.subscribers * 99,
            "{}",
            crowd.served_by(0..1).len()
        );
    });
}
