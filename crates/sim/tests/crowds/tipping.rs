//! On a network that is well used throughout, what subscribers do about a trouble must not become the next trouble.

use tickproof_sim::Transport::{Browser, Datagram};
use tickproof_sim::cases::Bottleneck::{self, *};
use tickproof_sim::cases::passing::{self, Ways, aftermath};
use tickproof_sim::cases::{Crowd, Setup, targets};
use tickproof_sim::judge::Score;
use tickproof_sim::net::Paths::{Near, Regions};

use crate::runs::{judge, judge_with, on};

/// A moment's trouble for everybody, of so many milliseconds.
#[derive(Clone, Copy, Debug)]
pub enum Jolt {
    Feed(u64),
    Halt(u64),
    Cut(u64),
}

/// After three more seconds to get used to the bottleneck, a jolt, from which all recover within so many milliseconds.
pub fn jolt(crowd: &mut Crowd, score: &mut Score, (jolt, most_ms): (Jolt, u64)) {
    crowd.world.run(3000);
    match jolt {
        Jolt::Feed(milliseconds) => passing::late_feed(crowd, milliseconds).score(score, most_ms),
        Jolt::Halt(milliseconds) => passing::halt(crowd, milliseconds, 0).score(score, most_ms),
        Jolt::Cut(milliseconds) => passing::cut(crowd, milliseconds, Ways::Both).score(score, most_ms),
    }
}

/// At 60%, with 60 and with 180 relays.
fn long_lists(bottleneck: Bottleneck) -> [Setup; 2] {
    [60, 180].map(|relays| Setup { bottleneck, relays, subscribers: 2700, load: 0.6, ..Setup::USUAL })
}

#[test]
#[ignore = "sweep"]
fn relays_that_also_rebuild_get_clear() {
    judge_with(&long_lists(Rebuilding), &[(Jolt::Feed(160), 2000), (Jolt::Feed(3000), 8000)], jolt);
}

#[test]
#[ignore = "sweep"]
fn so_do_they_and_a_machine_that_all_subscribers_share() {
    judge_with(&long_lists(RebuildingAndGateway(200)), &[(Jolt::Feed(400), 4000)], jolt);
}

#[test]
#[ignore = "sweep"]
fn a_shared_machine_for_which_no_relay_slows_down_gets_clear() {
    let jolts = [(Jolt::Feed(400), 3000), (Jolt::Feed(1000), 8000), (Jolt::Cut(5000), 20_000)];
    judge_with(&long_lists(SmallGateway(200)), &jolts, jolt);
}

/// Release 0.2.0 failed from the second of these seeds.
#[test]
#[ignore = "sweep"]
fn the_searches_of_those_behind_a_deep_queue_let_it_drain() {
    let setup = Setup { bottleneck: SmallGateway(600), subscribers: 900, load: 0.6, ..Setup::USUAL };
    judge_with(
        &[0, 400].map(|seed| Setup { seed, ..setup }),
        &[(Jolt::Cut(300), 17_000), (Jolt::Cut(5000), 17_000)],
        jolt,
    );
}

pub const DEEP_QUEUE: Setup =
    Setup { transport: Browser, bottleneck: Gateway(600), load: 0.85, ..targets::BUSY };

/// Release 0.3.0 never did. A halt is among the known issues.
#[test]
#[ignore = "sweep"]
fn browsers_behind_a_deep_queue_get_clear() {
    judge_with(&[DEEP_QUEUE], &[Jolt::Feed(1000), Jolt::Cut(5000)].map(|it| (it, 20_000)), jolt);
}

/// As when the subscribers share a machine that is short of processor time.
#[test]
#[ignore = "sweep"]
fn a_crowd_with_a_long_list_gets_clear_of_a_queue_of_seconds() {
    let setup = Setup { bottleneck: Gateway(3000), load: 0.75, relays: 60, ..targets::BUSY };
    judge_with(&[setup], &[(Jolt::Halt(3000), 10_000)], jolt);
}

#[test]
#[ignore = "sweep"]
fn five_busy_relays_take_the_subscribers_of_a_sixth() {
    let setup = Setup { bottleneck: Processor, relays: 6, load: 0.6, steps: 4, ..Setup::USUAL };
    judge(&[Datagram, Browser].map(|transport| Setup { transport, ..setup }), targets::lose_relay);
}

#[test]
#[ignore = "sweep"]
fn a_region_is_lost_with_the_leader() {
    let setup = Setup {
        paths: Regions,
        bottleneck: Processor,
        load: 0.536,
        has_burst: true,
        steps: 4,
        ..Setup::USUAL
    };
    judge(&[Datagram, Browser].map(|transport| Setup { transport, ..setup }), targets::lose_region);
}

/// The same leases lose the end of every burst. Suspicion of them returns after 10 s, so the run goes on past that.
/// Release 0.2.0 failed on all but the first of these seeds.
#[test]
#[ignore = "sweep"]
fn a_policer_cannot_hide_its_losses_from_the_survivors_of_a_dead_site() {
    let setup = Setup { bottleneck: Policer, relays: 4, subscribers: 1600, load: 0.375, ..Setup::USUAL };
    judge(&[0, 101, 401, 406, 411].map(|seed| Setup { seed, ..setup }), |crowd, score| {
        (0..2).for_each(|relay| crowd.world.switch_off(relay));
        aftermath(crowd, crowd.settled()).score(score, 6000);
        score.few_late("share late afterwards", &crowd.waits(20_000));
    });
}

#[test]
#[ignore = "sweep"]
fn the_feed_pauses_at_80_percent() {
    judge(&on(targets::TIPPING, [(Near, Datagram, Processor), (Near, Browser, Processor)]), targets::pause);
}

/// Requests take the link's packets too, so each relapse would feed the next. The run goes on until merging has ended.
#[test]
#[ignore = "sweep"]
fn a_crowd_gets_clear_of_a_cut_on_links_that_are_nearly_full_of_packets() {
    let setup = Setup { bottleneck: Packets, load: 0.85, ..targets::BUSY };
    judge(&[setup], |crowd, score| {
        jolt(crowd, score, (Jolt::Cut(5000), 20_000));
        score.few_late("share late afterwards", &crowd.waits(40_000));
    });
}
