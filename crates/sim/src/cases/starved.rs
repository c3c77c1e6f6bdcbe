//! Machines whose hosts take their cores. Subscribers should leave a relay that is slower than others, and stay if none is.

use std::time::Duration;

use super::targets::Row;
use super::{Bottleneck, Crowd, Setup};
use crate::judge::{Score, Waits};
use crate::{Activity, User, World, ms};

/// A tenth of its relays are two.
pub const STARVED: Setup = Setup {
    bottleneck: Bottleneck::Rebuilding,
    relays: 20,
    subscribers: 1200,
    load: 0.4,
    steps: 2,
    prepare: |world| (0..world.relays.len()).for_each(|relay| world.conduct(relay).lag = ms(FEED_MS)),
    ..Setup::USUAL
};
/// What the feed took on separate machines, beyond the simulator's usual time.
const FEED_MS: u64 = 50;
const SLICE_MS: u64 = 10;
/// How long the crowd has to find out who is slow, and how long it is then watched.
const FINDING_MS: u64 = 25_000;
const WATCHED_MS: u64 = 15_000;

/// How a machine is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowness {
    /// It stands still for this percentage of the time, in stalls of 20 to 300 ms.
    Stalls(u64),
    /// Its feed comes so many milliseconds later, and stalls for this percentage of the time.
    Lags(u64, u64),
}

/// What makes every result late, wherever it comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shared {
    /// All relays are slow, each at times of its own.
    Relays(Slowness),
    /// The exchange stalls for this percentage of the time.
    Exchange(u64),
    /// Each subscriber's own machine does.
    Subscribers(u64),
}

/// Draws the stalls of some machines.
struct Stalls {
    percent: u64,
    until: Vec<Duration>,
}

impl Stalls {
    const MEAN_SLICES: u64 = 16;

    fn new(percent: u64, machines: usize) -> Self {
        Self { percent, until: vec![Duration::ZERO; machines] }
    }

    /// Whether a machine stands still in the next slice.
    fn draw(&mut self, machine: usize, world: &mut World) -> bool {
        let (now, until) = (world.now(), &mut self.until[machine]);
        if now >= *until && world.random.below(Self::MEAN_SLICES * (100 - self.percent)) < self.percent {
            *until = now + ms(SLICE_MS * world.random.between(2, 2 * Self::MEAN_SLICES - 2));
        }
        now < *until
    }
}

/// Lets time pass, and calls `disturb` before each slice.
fn run(world: &mut World, milliseconds: u64, disturb: &mut impl FnMut(&mut World)) {
    for _ in 0..milliseconds / SLICE_MS {
        disturb(world);
        world.run(SLICE_MS);
    }
}

/// Makes the first so many relays slow.
fn slow_down(count: usize, slowness: Slowness) -> impl FnMut(&mut World) {
    let (Slowness::Stalls(percent) | Slowness::Lags(_, percent)) = slowness;
    let mut stalls = Stalls::new(percent, count);
    move |world| {
        for relay in 0..count {
            let (now, is_stalled) = (world.now(), stalls.draw(relay, world));
            if let Slowness::Lags(lag_ms, _) = slowness {
                let conduct = world.conduct(relay);
                conduct.lag = ms(FEED_MS + lag_ms);
                conduct.cut_off_at = is_stalled.then(|| conduct.cut_off_at.unwrap_or(now - conduct.lag));
            } else if is_stalled {
                world.relays[relay].processor.stall(ms(SLICE_MS), now);
            }
        }
    }
}

/// How many moves so far were to a quicker relay, and how many there were in all.
fn moves(world: &World) -> [f64; 2] {
    let reasons = Vec::from_iter(world.users.iter().flat_map(User::reasons_to_switch));
    [reasons.iter().filter(|reason| reason.contains("quicker")).count() as f64, reasons.len() as f64]
}

/// A tenth of the relays turn slow. Their subscribers are judged once they have had time to leave.
pub fn slow_tenth(crowd: &mut Crowd, score: &mut Score, slowness: Slowness) {
    let count = crowd.setup.relays.div_ceil(10);
    let (theirs, mut disturb) = (crowd.served_by(0..count), slow_down(count, slowness));
    let [_, moved] = moves(&crowd.world);
    run(&mut crowd.world, FINDING_MS, &mut disturb);
    let start = crowd.world.now();
    run(&mut crowd.world, WATCHED_MS + 1000, &mut disturb);
    let (world, span) = (&crowd.world, start..start + ms(WATCHED_MS));
    score.at_most("share that stays", crowd.served_by(0..count).len() as f64 / theirs.len() as f64, 0.2);
    score.at_most("moves for each of theirs", (moves(world)[1] - moved) / theirs.len() as f64, 2.0);
    score.report("share late of theirs", Waits::of(world, span.clone(), theirs).late());
    score.at_most("share late of all", Waits::of(world, span.clone(), crowd.settled()).late(), 0.005);
    score.report("share late meanwhile", Waits::of(world, crowd.settled_at..start, crowd.settled()).late());
}

/// Results are as late from one relay as from any other, so a move gains nothing.
pub fn all_late(crowd: &mut Crowd, score: &mut Score, shared: Shared) {
    let (Setup { relays, subscribers, .. }, moved) = (crowd.setup, moves(&crowd.world));
    let (world, milliseconds) = (&mut crowd.world, FINDING_MS + WATCHED_MS);
    match shared {
        Shared::Relays(slowness) => run(world, milliseconds, &mut slow_down(relays, slowness)),
        Shared::Exchange(percent) => {
            let mut stalls = Stalls::new(percent, 1);
            run(world, milliseconds, &mut |world| world.exchange.down = stalls.draw(0, world));
        }
        Shared::Subscribers(percent) => {
            let (mut stalls, mut were_stopped) =
                (Stalls::new(percent, subscribers), vec![false; subscribers]);
            run(world, milliseconds, &mut |world| {
                for (user, was_stopped) in were_stopped.iter_mut().enumerate() {
                    if std::mem::replace(was_stopped, stalls.draw(user, world)) != *was_stopped {
                        world.set_activity(
                            user,
                            if *was_stopped { Activity::Stopped } else { Activity::Reading },
                        );
                    }
                }
            });
        }
    }
    let (world, span) = (&crowd.world, crowd.settled_at..crowd.world.now() - ms(1000));
    let [quicker, all] = [0, 1].map(|kind| (moves(world)[kind] - moved[kind]) / subscribers as f64);
    score.at_most("moves each to a quicker relay", quicker, 0.1);
    score.report("moves each", all);
    score.report("share late", Waits::of(world, span, crowd.settled()).late());
}

/// The troubles of [`slow_tenth`], and those of [`all_late`].
pub const SLOW: [Slowness; 4] =
    [Slowness::Lags(100, 0), Slowness::Lags(100, 30), Slowness::Lags(0, 30), Slowness::Stalls(30)];
/// See [`SLOW`].
pub const SHARED: [Shared; 5] = [
    Shared::Relays(Slowness::Stalls(5)),
    Shared::Relays(Slowness::Stalls(30)),
    Shared::Relays(Slowness::Lags(100, 30)),
    Shared::Exchange(30),
    Shared::Subscribers(30),
];

/// A row for each.
pub fn rows() -> Vec<Row> {
    let tenth = |it| {
        Row::new(format!("a tenth of the relays are slow: {it:?}"), STARVED, move |crowd, score| {
            slow_tenth(crowd, score, it)
        })
    };
    let all = |it| {
        Row::new(format!("all are late: {it:?}"), STARVED, move |crowd, score| all_late(crowd, score, it))
    };
    SLOW.map(tenth).into_iter().chain(SHARED.map(all)).collect()
}
