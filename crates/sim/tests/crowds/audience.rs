//! A broker's audience on busy relays. The loads are those of the crowds that took 60 to 70% of release 0.5.0's relays.

use tickproof_sim::Transport::{Browser, Datagram};
use tickproof_sim::cases::Bottleneck::Processor;
use tickproof_sim::cases::audience::{self, AUDIENCE};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Score, busiest_second};
use tickproof_sim::net::Paths::Wide;

use crate::runs::{PACKETS, judge, on};

/// Its subscribers have several queries each, so the standard mix's bound on packets does not suit it.
fn judge_audience(setup: Setup, case: fn(&mut Crowd, &mut Score)) {
    judge(&on(setup, [(Wide, Datagram, Processor), (Wide, Browser, Processor)]), |crowd, score| {
        case(crowd, score);
        score.report(PACKETS, busiest_second(&crowd.world, crowd.settled_at) / setup.subscribers as f64);
    });
}

#[test]
#[ignore = "sweep"]
fn a_region_is_lost() {
    judge_audience(Setup { load: 0.44, has_burst: true, ..AUDIENCE }, audience::lose_region);
}

#[test]
#[ignore = "sweep"]
fn everybody_is_cut_off() {
    judge_audience(Setup { load: 0.45, ..AUDIENCE }, audience::cut);
}
