//! One case of each kind with a small crowd, under the sweep's limits. These run by default.

use tickproof_liar::Mode;
use tickproof_sim::Transport::{Browser, Datagram, Stream};
use tickproof_sim::World;
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::passing::{Ways, halt};
use tickproof_sim::cases::search::Trick;
use tickproof_sim::cases::{Setup, targets};
use tickproof_sim::net::Paths::{Far, Near};

use crate::runs::{judge, judge_with, on};
use crate::{overload, passing, search};

const SMALL: Setup = Setup { subscribers: 400, relays: 4, symbols: 30, ..Setup::USUAL };

#[test]
fn everyone_is_cut_off_for_five_seconds() {
    judge(&on(SMALL, [(Far, Datagram, Packets), (Far, Browser, Nothing)]), |crowd, score| {
        passing::short_cut(crowd, score, 5000, Ways::Both)
    });
}

#[test]
fn the_exchange_halts_for_three_seconds() {
    judge(&on(SMALL, [(Far, Stream, Bytes)]), |crowd, score| halt(crowd, 3000, 0).score(score, 3000));
}

#[test]
fn a_relay_loses_its_power() {
    judge(&on(SMALL, [(Far, Datagram, Nothing)]), |crowd, score| {
        passing::failover(crowd, score, 1, World::switch_off, [500, 1250])
    });
}

#[test]
fn twice_the_capacity_comes_within_two_seconds() {
    judge(
        &on(Setup { subscribers: 200, relays: 2, ..SMALL }, [(Far, Datagram, Processor)]),
        |crowd, score| overload::twice(crowd, score, 2000),
    );
}

#[test]
fn half_of_the_relays_lie() {
    let runs = on(Setup { subscribers: 240, relays: 60, ..SMALL }, [(Far, Datagram, Nothing)]);
    judge_with(&runs, &[Trick::Lie(Mode::Any)], search::half_are_honest);
}

/// Real relays ride this out.
#[test]
#[ignore = "sweep"]
fn the_feed_pauses_at_60_percent() {
    judge(&on(Setup { load: 0.6, steps: 10, ..SMALL }, [(Near, Datagram, Processor)]), targets::pause);
}

/// This tipped real relays of release 0.3.0 over.
#[test]
fn the_feed_pauses_at_90_percent() {
    judge(&on(Setup { load: 0.9, steps: 10, ..SMALL }, [(Near, Datagram, Processor)]), targets::pause);
}
