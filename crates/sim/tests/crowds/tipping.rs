//! At 60% of what is short, a moment's trouble for everybody does not tip the network over.

use tickproof_sim::cases::tipping::{self, Jolt, Short};
use tickproof_sim::cases::{Limit, Setup};
use tickproof_sim::net::Paths;
use tickproof_sim::{in_parallel, ms};

/// After each jolt, with 60 and with 180 relays, all are on time within so many milliseconds and none was refused.
#[track_caller]
fn assert_stable(short: Short, jolts: &[(Jolt, u64)]) {
    let seed = crate::seed();
    let runs = jolts.iter().flat_map(|run| [60, 180].map(|relays| (relays, *run)));
    let complaints = in_parallel(runs, |(relays, (jolt, most_ms))| {
        let (paths, limit) = (Paths::Far, Limit::None);
        let setup =
            Setup { paths, datagrams: true, limit, relays, subscribers: 2700, load: 0.6, symbols: 200, seed };
        let aftermath = tipping::jolt(setup, short, jolt);
        (aftermath.recovery > ms(most_ms) || aftermath.refused + aftermath.stuck > 0)
            .then(|| format!("{relays} relays, {jolt:?}: {aftermath:?}"))
    });
    assert_eq!(Vec::from_iter(complaints.into_iter().flatten()), [""; 0]);
}

#[test]
fn relays_that_also_rebuild_get_clear() {
    assert_stable(Short::Processors, &[(Jolt::Feed(160), 2000), (Jolt::Feed(3000), 8000)]);
}

#[test]
fn so_do_they_and_a_machine_that_all_subscribers_share() {
    assert_stable(Short::Both(200), &[(Jolt::Feed(400), 4000)]);
}

/// Each of these kept it swamped for 15 s or for good.
#[test]
fn a_shared_machine_for_which_no_relay_slows_down_gets_clear() {
    assert_stable(
        Short::Ninth(200),
        &[(Jolt::Feed(400), 3000), (Jolt::Feed(1000), 8000), (Jolt::Cut(5000), 20_000)],
    );
}
