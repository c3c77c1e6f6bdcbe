//! Whatever the other relays do, an honest one is found.

use tickproof_core::RelayList;
use tickproof_liar::Mode;
use tickproof_sim::cases::search::{self, TRICKS};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Waits, quantile};
use tickproof_sim::ms;
use tickproof_sim::net::{Line, Paths};

use crate::{NO_LIMIT, each};

const CROWD: usize = 240;

/// Runs `case` for each trick, and reports every one that gives a complaint.
fn each_trick(case: impl Fn(Setup, search::Trick) -> Option<String> + Sync + std::panic::RefUnwindSafe) {
    each(CROWD, NO_LIMIT, |setup| {
        let complain =
            |(name, trick)| Some(format!("{name}: {}", case(Setup { symbols: 30, ..setup }, trick)?));
        let complaints: Vec<_> = TRICKS.into_iter().filter_map(complain).collect();
        assert!(complaints.is_empty(), "{}", complaints.join("; "));
    });
}

#[test]
fn one_relay_of_sixty_is_honest() {
    each_trick(|setup, trick| {
        let search = search::find(setup, 1, trick, 200_000);
        let times = [0.95, 0.99].map(|share| quantile(&search.unserved, share));
        let limits = if setup.datagrams { [20_000, 30_000] } else { [90_000; 2] }.map(ms);
        (times[0] > limits[0] || times[1] > limits[1] || search.burst > 8.0)
            .then(|| format!("{times:.1?} {}", search.burst))
    });
}

/// One subscriber in a hundred draws seven bad relays in a row.
#[test]
fn half_of_the_relays_are_honest() {
    each_trick(|setup, trick| {
        let p99 = quantile(&search::find(setup, 30, trick, 30_000).longest, 0.99);
        (p99 > ms(if setup.paths == Paths::Far { 2000 } else { 2500 })).then(|| format!("{p99:.2?}"))
    });
}

#[test]
fn a_joiner_gets_past_half_of_the_relays() {
    each_trick(|setup, trick| {
        let p99 = quantile(&search::join(setup, trick), 0.99);
        (p99 > ms(5000)).then(|| format!("{p99:.2?}"))
    });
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
fn relays_that_hold_nonces_make_nobody_stale() {
    each(CROWD / 2, NO_LIMIT, |setup| {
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
