//! Whatever the other relays do, an honest one is found.

use std::time::Duration;

use tickproof_liar::Mode;
use tickproof_protocol::RelayList;
use tickproof_sim::Transport::Datagram;
use tickproof_sim::cases::Bottleneck::Nothing;
use tickproof_sim::cases::search::{self, Trick};
use tickproof_sim::cases::{Crowd, Setup, scale};
use tickproof_sim::judge::{Score, Waits, quantile};
use tickproof_sim::net::{Line, Paths};
use tickproof_sim::{User, ms};

use crate::runs::{each, judge, judge_with};

/// The target for finding the only honest relay, which is the price of a search that cannot swamp a network.
const ONE_OF_SIXTY_MS: u64 = 130_000;

fn runs(subscribers: usize) -> [Setup; 4] {
    each(Setup { subscribers, symbols: 30, ..Setup::USUAL }, [Nothing; 4])
}

/// `Any` stands for the lies that fail verification. The liar's other modes have tests of their own below.
fn tricks() -> Vec<Trick> {
    let lies = [Mode::Full, Mode::Heads, Mode::Stall, Mode::Any, Mode::Late, Mode::Refuse];
    Trick::FAULTS.into_iter().chain(lies.map(Trick::Lie)).collect()
}

/// Of these times, 95% keep to the first limit and 99% to the second.
fn most_within(score: &mut Score, times: &[Duration], [p95_ms, p99_ms]: [u64; 2]) {
    score.within("seconds p95", quantile(times, 0.95), p95_ms);
    score.within("seconds p99", quantile(times, 0.99), p99_ms);
}

fn nearly_all_at_the_first(crowd: &Crowd, score: &mut Score) {
    let all = crowd.setup.subscribers;
    score.at_most("not at the honest relay", (all - crowd.served_by(0..1).len()) as f64, (all / 100) as f64);
}

/// A lost packet can cost a round of the list, but whoever is stale has a fresh result within three more.
fn assert_nobody_stays_stale(crowd: &mut Crowd) {
    let start = crowd.world.now();
    let is_stale =
        |user: &User| user.results(0).iter().rev().take_while(|it| it.at > start).all(|it| !it.fresh);
    while crowd.world.users.iter().any(is_stale) {
        assert!(crowd.world.now() < start + ms(3 * ONE_OF_SIXTY_MS), "a subscriber stays stale");
        crowd.world.run(1000);
    }
}

#[test]
#[ignore = "sweep"]
fn one_relay_of_sixty_is_honest() {
    judge_with(&runs(240), &tricks(), |crowd, score, trick| {
        most_within(score, &search::find(crowd, 1, trick, 200_000).unserved, [ONE_OF_SIXTY_MS; 2]);
    });
}

/// One subscriber in a hundred draws seven bad relays in a row.
pub fn half_are_honest(crowd: &mut Crowd, score: &mut Score, trick: Trick) {
    let most_ms =
        if (crowd.setup.paths, crowd.setup.transport) == (Paths::Far, Datagram) { 3500 } else { 6000 };
    most_within(score, &search::find(crowd, 30, trick, 30_000).longest, [most_ms; 2]);
}

#[test]
#[ignore = "sweep"]
fn half_of_the_relays_are_honest() {
    let holders = [Mode::FeignLate, Mode::Fitful, Mode::Queue].map(Trick::Lie);
    judge_with(&runs(240), &[tricks(), holders.into()].concat(), half_are_honest);
}

/// A tenth of the displaced have a slow liar as their standby, so the 99th percentile may take a second failover.
#[test]
#[ignore = "sweep"]
fn the_displaced_soon_get_past_slow_liars() {
    let setup = Setup { subscribers: 3000, symbols: 20, steps: 1, has_burst: false, ..scale::TENTH };
    judge(&[setup], |crowd, score| {
        score.within("longest wait p99", quantile(&scale::lose_roughly(crowd).concat(), 0.99), 550);
    });
}

#[test]
#[ignore = "sweep"]
fn a_joiner_gets_past_half_of_the_relays() {
    judge_with(&runs(240), &tricks(), |crowd, score, trick| {
        let waits = search::join(crowd, trick);
        assert!(!waits.contains(&Duration::MAX), "a joiner never got in");
        most_within(score, &waits, [5000; 2]);
    });
}

#[test]
#[ignore = "sweep"]
fn relays_that_slip_by_20_ms_a_second_are_left_before_anything_is_stale() {
    judge(&runs(120), |crowd, score| {
        for tenths in 0..600 {
            (30..45).for_each(|relay| crowd.world.conduct(relay).lag = ms(2 * tenths));
            (45..60).for_each(|relay| crowd.world.conduct(relay).lie = Some(Mode::Slip));
            crowd.world.run(100);
        }
        let span = crowd.settled_at..crowd.watch(0).end;
        score.within("wait p99", quantile(&Waits::of(&crowd.world, span, crowd.settled()).all, 0.99), 1000);
        score.none("still at a lagging relay", crowd.served_by(30..45).len());
        assert!(crowd.world.relays[45..].iter().any(|relay| relay.lies() > 0));
    });
}

#[test]
#[ignore = "sweep"]
fn all_relays_but_one_slip_by_20_ms_a_second() {
    judge(&runs(120), |crowd, score| {
        // Half a second late after 25 s, and then the search has its usual time.
        for tenths in 0..250 + ONE_OF_SIXTY_MS / 100 {
            (1..60).for_each(|relay| crowd.world.conduct(relay).lag = ms(2 * tenths));
            crowd.world.run(100);
        }
        crowd.world.run(1000);
        nearly_all_at_the_first(crowd, score);
        assert_nobody_stays_stale(crowd);
    });
}

/// The variants are the numbers of honest relays.
#[test]
#[ignore = "sweep"]
fn relays_that_hold_nonces_make_nobody_stale() {
    judge_with(&runs(60), &[30, 1], |crowd, score, honest| {
        (honest..60).for_each(|relay| crowd.world.conduct(relay).lie = Some(Mode::HoldNonces));
        score.few_late("share late", &crowd.waits(240_000));
        let is_stale = |user: &&User| user.results(0).iter().rev().take(60).any(|taken| !taken.fresh);
        score.at_most("stale", crowd.world.users.iter().filter(is_stale).count() as f64, 1.0);
        assert_nobody_stays_stale(crowd);
        assert!(crowd.world.relays.iter().any(|relay| relay.lies() > 0));
    });
}

#[test]
#[ignore = "sweep"]
fn an_old_list_of_relays_hides_no_new_one() {
    judge(&runs(120), |crowd, score| {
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
        crowd.watch(ONE_OF_SIXTY_MS);
        nearly_all_at_the_first(crowd, score);
    });
}
