//! The faults of `workloads/scale.toml`, on its whole list of relays with fewer subscribers at each.

use std::time::Duration;

use tickproof_core::Site;
use tickproof_liar::Mode;

use super::passing::{self, Ways};
use super::targets::{PAUSE_MS, Row};
use super::{Bottleneck, Crowd, Setup};
use crate::judge::{Score, Waits, quantile};
use crate::net::Line;
use crate::{World, ms};

const SITE_RELAYS: usize = 4;
const RELAYS: usize = 60 * SITE_RELAYS;

/// The run on a tenth of the machines, for [`lose_in_turn`]. Its list names no companies, and two of its relays lie.
pub const TENTH: Setup = Setup {
    relays: 18,
    subscribers: 7200,
    steps: 4,
    has_burst: true,
    prepare: |world| (1..=2).for_each(|last| world.conduct(world.relays.len() - last).lie = Some(Mode::Any)),
    ..Setup::USUAL
};

/// Each site is one company's, and the last tenth of them lie.
fn prepare(world: &mut World) {
    let relays = world.relays.len();
    let site = |relay: usize| {
        let company = format!("company-{}", relay / SITE_RELAYS).parse().ok();
        (Line::address(relay).to_string(), Site { company, ..Site::default() })
    };
    world.options.relays = World::listed(0..relays).with_sites(&(0..relays).map(site).collect());
    (relays - relays / 10..relays).for_each(|relay| world.conduct(relay).lie = Some(Mode::Any));
}

/// Each fault behind links that are a quarter used, as 9,300 subscribers use 120,000 packets a second, and on
/// processors that are half used.
pub fn rows() -> Vec<Row> {
    type Fault = fn(&mut Crowd, &mut Score);
    let faults: [(&str, Fault); 6] = [
        ("joiners come", join),
        ("a site loses power", lose_site),
        ("the leader is lost", |crowd, score| {
            passing::halt(crowd, PAUSE_MS, 0).score(score, 3000 - PAUSE_MS)
        }),
        ("a short cut", |crowd, score| passing::cut(crowd, 5000, Ways::Both).score(score, 5000)),
        ("two fifths are cut off for a minute", cut_two_fifths),
        ("every relay restarts", restart_in_turn),
    ];
    let row = |(bottleneck, load): (Bottleneck, f64), (name, fault): (&str, Fault)| {
        let setup =
            Setup { bottleneck, load, relays: RELAYS, subscribers: 7200, steps: 4, prepare, ..Setup::USUAL };
        Row::new(format!("at scale, {name}, {bottleneck:?} at {:.0}%", 100.0 * load), setup, fault)
    };
    let sizes = [(Bottleneck::Packets, 0.25), (Bottleneck::Rebuilding, 0.5)];
    let tenth = |(bottleneck, load)| {
        let name = format!("a tenth, three relays fail in turn, {bottleneck:?} at {:.0}%", 100.0 * load);
        Row::new(name, Setup { bottleneck, load, ..TENTH }, lose_in_turn)
    };
    sizes.into_iter().flat_map(|size| faults.map(|fault| row(size, fault))).chain(sizes.map(tenth)).collect()
}

/// A relay's process is killed in the burst and comes back, a second is stopped, and a third is killed, at the times of
/// `workloads/scale-short.toml`.
pub fn lose_in_turn(crowd: &mut Crowd, score: &mut Score) {
    let mut lose = |crowd: &mut Crowd, relay: usize, name, fault: fn(&mut World, usize)| {
        let displaced = crowd.served_by([relay]);
        fault(&mut crowd.world, relay);
        let span = crowd.watch(14_000);
        score.within(name, quantile(&Waits::of(&crowd.world, span, displaced).longest, 0.99), 600);
    };
    lose(crowd, 0, "first wait p99", World::kill);
    crowd.world.restart(0);
    crowd.world.run(14_000);
    lose(crowd, 1, "second wait p99", |world, relay| world.conduct(relay).frozen = true);
    lose(crowd, 2, "third wait p99", World::kill);
}

/// Lets so many epochs pass as they did on separate machines. The feed comes 35 to 50 ms late, and now and then an honest
/// relay stalls for an epoch. A liar forges on the thread that serves, so it stalls for up to 350 ms most of the time.
fn run_roughly(world: &mut World, epochs: u64) {
    const SLICE_MS: u64 = 10;
    let mut stalled_until = vec![world.now(); world.relays.len()];
    for slice in 0..10 * epochs {
        for (relay, until) in stalled_until.iter_mut().enumerate() {
            let (now, lies) = (world.now(), world.conduct(relay).lie.is_some());
            if now > *until && world.random.below(if lies { 4 } else { 300 }) == 0 {
                *until = now + ms(SLICE_MS * if lies { world.random.between(3, 35) } else { 10 });
            }
            world.conduct(relay).frozen = now < *until;
            if slice % 10 == 0 {
                world.conduct(relay).lag = ms(world.random.between(35, 50));
            }
        }
        world.run(SLICE_MS);
    }
}

/// Three relays of a [`TENTH`] lose power in turn, on machines that stall. Gives for each fault the longest wait of each
/// subscriber that it displaced.
pub fn lose_roughly(crowd: &mut Crowd) -> [Vec<Duration>; 3] {
    run_roughly(&mut crowd.world, 100);
    [0, 1, 2].map(|relay| {
        let (displaced, start) = (crowd.served_by([relay]), crowd.world.now());
        crowd.world.switch_off(relay);
        run_roughly(&mut crowd.world, 150);
        Waits::of(&crowd.world, start..start + ms(5000), displaced).longest
    })
}

/// A fifth as many as are in come within ten seconds. Half of the liars keep them in a queue, as overloaded relays do.
fn join(crowd: &mut Crowd, score: &mut Score) {
    let Setup { relays, subscribers, .. } = crowd.setup;
    (relays - relays / 20..relays).for_each(|relay| crowd.world.conduct(relay).lie = Some(Mode::Queue));
    let joiners = crowd.join(subscribers / 5, 10_000);
    crowd.world.run(5000);
    // An `ALIGNED` query has no result before its next boundary.
    let prompt = joiners.clone().filter(|user| !crowd.world.users[*user].queries[0].text.contains("ALIGNED"));
    score.within("first result p99", quantile(&crowd.first_waits(prompt), 0.99), 1000);
    score.none("refused", crowd.refused(joiners));
}

/// All relays of the first site fall silent together, just as an epoch with `ALIGNED` queries is about to leave.
pub fn lose_site(crowd: &mut Crowd, score: &mut Score) {
    let displaced = crowd.served_by(0..SITE_RELAYS);
    crowd.world.run(20);
    (0..SITE_RELAYS).for_each(|relay| crowd.world.switch_off(relay));
    let span = crowd.settled_at..crowd.watch(3000).end;
    score.within("longest wait p99", quantile(&Waits::of(&crowd.world, span, displaced).longest, 0.99), 600);
}

fn cut_two_fifths(crowd: &mut Crowd, score: &mut Score) {
    for access in crowd.world.net.accesses.chunks_mut(5).flat_map(|five| five.iter_mut().take(2)) {
        (access.cut_up, access.cut_down) = (true, true);
    }
    crowd.world.run(60_000);
    crowd.set_cut(false, false);
    passing::aftermath(crowd, crowd.settled()).score(score, 10_000);
}

/// A sixth of the relays at a time drain as SIGTERM has them do, until they are empty or for 10 s. They are then down for 3 s.
pub fn restart_in_turn(crowd: &mut Crowd, score: &mut Score) {
    let relays = Vec::from_iter(0..crowd.setup.relays);
    for group in relays.chunks(relays.len().div_ceil(6)) {
        group.iter().for_each(|relay| crowd.world.drain(*relay));
        for _ in 0..10 {
            if group.iter().any(|relay| crowd.world.relays[*relay].stats().leases > 0) {
                crowd.world.run(1000);
            }
        }
        for act in [World::kill, World::restart] {
            group.iter().for_each(|relay| act(&mut crowd.world, *relay));
            crowd.world.run(3000);
        }
    }
    let span = crowd.settled_at..crowd.watch(0).end;
    score.none("stale", crowd.staled(&Vec::from_iter(crowd.settled())));
    score.few_late("share late", &Waits::of(&crowd.world, span, crowd.settled()));
}
