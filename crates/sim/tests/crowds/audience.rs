//! A broker's audience on busy relays. `table --audience` has the same troubles at higher loads, which are not all met.

use tickproof_sim::Transport::{Browser, Datagram};
use tickproof_sim::cases::audience::{self, AUDIENCE};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Score, busiest_second};

use crate::runs::{PACKETS, judge};

/// Its subscribers have several queries each, so the standard mix's bound on packets does not suit it.
fn judge_audience(setups: &[Setup], case: fn(&mut Crowd, &mut Score)) {
    judge(setups, |crowd, score| {
        case(crowd, score);
        let busiest = busiest_second(&crowd.world, crowd.settled_at);
        score.report(PACKETS, busiest / crowd.setup.subscribers as f64);
    });
}

/// With as many subscribers for each core as took 65% of a relay of release 0.5.0.
#[test]
#[ignore = "sweep"]
fn a_region_is_lost() {
    let setups = [(Datagram, 0.38), (Browser, 0.42)];
    let setups = setups.map(|(transport, load)| Setup { transport, load, has_burst: true, ..AUDIENCE });
    judge_audience(&setups, audience::lose_region);
}

#[test]
#[ignore = "sweep"]
fn everybody_is_cut_off() {
    let setups = [Datagram, Browser].map(|transport| Setup { transport, load: 0.45, ..AUDIENCE });
    judge_audience(&setups, audience::cut);
}
