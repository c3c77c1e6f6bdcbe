//! What delivery aims at on a busy network. The `table` example prints these, and each figure's limit is its target.

use std::sync::Arc;

use tickproof_core::QueryId;

use super::passing::{self, Aftermath, Ways};
use super::search::{self, Trick};
use super::{Bottleneck, Crowd, Setup};
use crate::judge::{Score, Waits, busiest_second, quantile, seconds};
use crate::net::{End, Paths, REGIONS};
use crate::{Mix, World, ms};

/// Troubles a crowd, and takes the figures.
pub type Play = Arc<dyn Fn(&mut Crowd, &mut Score) + Send + Sync>;

/// A line of the table.
pub struct Row {
    /// What happens.
    pub name: String,
    /// To whom. The transport and the seed are still to be chosen.
    pub setup: Setup,
    /// The ways in which it can happen, by name. The worst counts.
    pub variants: Vec<(String, Play)>,
}

/// For loads so high that chance alone would overfill some of the usual relays.
pub const BUSY: Setup = Setup { relays: 12, subscribers: 960, steps: 4, is_even: true, ..Setup::USUAL };
/// The relays and the market of the real runs that the costs were fitted to, with a tenth of their subscribers.
const REAL: Setup = Setup {
    paths: Paths::Near,
    bottleneck: Bottleneck::Processor,
    relays: 6,
    trades_per_symbol: 100,
    query: Mix::standard,
    ..Setup::USUAL
};
/// `workloads/tipping.toml`, for [`pause`].
pub const TIPPING: Setup = Setup { subscribers: 2300, load: 0.8, history_s: 65, steps: 16, ..REAL };
/// `workloads/bell.toml`, for [`bell`].
pub const BELL: Setup = Setup { subscribers: 2000, load: 0.7, history_s: 290, ..REAL };
/// The light subscribers of `workloads/heavy.toml`, in a smaller market, for [`costly_neighbours`].
pub const HEAVY: Setup = Setup {
    bottleneck: Bottleneck::Rebuilding,
    relays: 2,
    subscribers: 1056,
    load: 0.15,
    symbols: 2500,
    trades_per_symbol: 16,
    history_s: 60,
    query: Mix::light,
    ..REAL
};

/// How long the exchange signs nothing when its leader pauses or is lost.
pub(super) const PAUSE_MS: u64 = 400;

impl Row {
    /// With one variant.
    pub fn new(
        name: impl Into<String>,
        setup: Setup,
        play: impl Fn(&mut Crowd, &mut Score) + Send + Sync + 'static,
    ) -> Self {
        Self { name: name.into(), setup, variants: vec![(String::new(), Arc::new(play))] }
    }

    /// With a variant for each way in which a relay can be bad, and no bottleneck.
    pub fn of_tricks(name: &str, play: fn(&mut Crowd, &mut Score, Trick)) -> Self {
        let variant = |trick: Trick| -> (String, Play) {
            (format!("{trick:?}"), Arc::new(move |crowd, score| play(crowd, score, trick)))
        };
        let setup = Setup { subscribers: 240, symbols: 30, ..Setup::USUAL };
        Self { name: name.into(), setup, variants: Trick::all().map(variant).collect() }
    }
}

/// Every target.
pub fn rows() -> Vec<Row> {
    let processors = |load| Setup { bottleneck: Bottleneck::Processor, load, steps: 4, ..Setup::USUAL };
    let regions = |load| Setup { paths: Paths::Regions, has_burst: true, ..processors(load) };
    let mut rows = passing_rows(0.75, 10_000, f64::INFINITY);
    rows.extend(passing_rows(0.85, 20_000, 2.5));
    rows.extend([
        Row::new("tipping.toml at 80%", TIPPING, pause),
        Row::new("one relay dies at 60%", processors(0.6), lose_relay),
        Row::new("one of six relays dies at 60%", Setup { relays: 6, ..processors(0.6) }, lose_relay),
        Row::new("a region is lost, which leaves 75%", regions(0.536), lose_region),
        Row::new("two regions are lost, which leaves room for 64%", regions(0.58), leave_no_room),
        Row::new("bell.toml at 70%", BELL, bell),
        Row::new("heavy.toml", HEAVY, costly_neighbours),
        Row::of_tricks("half of the relays are bad", |crowd, score, trick| {
            let search = search::find(crowd, crowd.setup.relays / 2, trick, 30_000);
            score.within("longest wait p99", quantile(&search.longest, 0.99), 6000);
        }),
        Row::of_tricks("all relays but one are bad", |crowd, score, trick| {
            let search = search::find(crowd, 1, trick, 200_000);
            score.within("seconds unserved p99", quantile(&search.unserved, 0.99), 130_000);
        }),
    ]);
    rows
}

fn passing_rows(load: f64, most_ms: u64, most_packets: f64) -> Vec<Row> {
    type Trouble = fn(&mut Crowd) -> Aftermath;
    let troubles: [(&str, Trouble); 3] = [
        ("feed 1 s late", |crowd| passing::late_feed(crowd, 1000)),
        ("halt of 3 s", |crowd| passing::halt(crowd, 3000, 0)),
        ("cut of 5 s", |crowd| passing::cut(crowd, 5000, Ways::Both)),
    ];
    let row = |bottleneck, (name, trouble): (&str, Trouble)| {
        let name = format!("{name}, {bottleneck:?} at {:.0}%", 100.0 * load);
        Row::new(name, Setup { bottleneck, load, ..BUSY }, move |crowd, score| {
            trouble(crowd).score(score, most_ms);
            let calm = crowd.settled_at - ms(2300)..crowd.settled_at - ms(300);
            score.report("share late before", Waits::of(&crowd.world, calm, crowd.settled()).late());
            let busiest = busiest_second(&crowd.world, crowd.settled_at);
            score.at_most("times the steady packets", busiest / crowd.demand.packets, most_packets);
        })
    };
    let bottlenecks =
        [Bottleneck::Processor, Bottleneck::Packets, Bottleneck::Gateway(200), Bottleneck::Gateway(600)];
    bottlenecks.into_iter().flat_map(|bottleneck| troubles.map(|trouble| row(bottleneck, trouble))).collect()
}

fn pause_exchange(world: &mut World) {
    world.exchange.down = true;
    world.run(PAUSE_MS);
    world.exchange.down = false;
}

/// Six seconds into a run of forty, the feed pauses for a moment.
pub fn pause(crowd: &mut Crowd, score: &mut Score) {
    let received =
        |world: &World| world.net.lines.iter().map(|line| line.packets[End::Relay as usize]).sum::<u64>();
    crowd.world.run(6000);
    pause_exchange(&mut crowd.world);
    let mut most = 0;
    for _ in 0..35 {
        let before = received(&crowd.world);
        crowd.world.run(1000);
        most = most.max(received(&crowd.world) - before);
    }
    let waits = Waits::of(&crowd.world, crowd.settled_at..crowd.settled_at + ms(40_000), crowd.settled());
    let bad_seconds = waits.late_by_second().into_iter().filter(|late| *late > waits.normal()).count();
    score.at_most("seconds under 99% on time", bad_seconds as f64, 8.0);
    score.report("share late", waits.late());
    score.report("most packets from each in a second", most as f64 / crowd.setup.subscribers as f64);
}

/// A relay loses its power.
pub fn lose_relay(crowd: &mut Crowd, score: &mut Score) {
    score.within("longest wait p99", passing::lose(crowd, 1, World::switch_off).p99, 600);
}

/// The relays of so many regions fall silent. Returns the relays that are left.
fn silence_regions(crowd: &mut Crowd, count: usize) -> Vec<usize> {
    let (lost, left): (Vec<_>, _) =
        (0..crowd.setup.relays).partition(|relay| crowd.world.net.lines[*relay].region() < count);
    lost.into_iter().for_each(|relay| crowd.world.switch_off(relay));
    left
}

/// A third of the relays and the exchange's leader fall silent. The others' subscribers are judged from a second later.
pub fn lose_region(crowd: &mut Crowd, score: &mut Score) {
    let left = silence_regions(crowd, 1);
    let stayers = crowd.served_by(left);
    let displaced = crowd.settled().filter(|user| stayers.binary_search(user).is_err());
    pause_exchange(&mut crowd.world);
    let end = crowd.watch(10_000).end;
    crowd.world.run(10_000);
    let longest = Waits::of(&crowd.world, crowd.settled_at..end, displaced).longest;
    score.within("longest wait p99", quantile(&longest, 0.99), 2000);
    score.few_late(
        "share late of the others",
        &Waits::of(&crowd.world, crowd.settled_at + ms(1000)..end, stayers),
    );
    score.report("refused", crowd.refused(crowd.settled()) as f64);
}

/// The same with two thirds, so that not everybody fits. Judges the time from 20 to 30 s later.
pub fn leave_no_room(crowd: &mut Crowd, score: &mut Score) {
    let Setup { load, relays, subscribers, bottleneck, .. } = crowd.setup;
    let (left, rebuilding) =
        (silence_regions(crowd, REGIONS - 1), load * bottleneck.rebuilding().unwrap_or(0.0));
    let fit = (subscribers * left.len()) as f64 / relays as f64 * (1.0 - rebuilding) / (load - rebuilding);
    pause_exchange(&mut crowd.world);
    crowd.world.run(20_000 - PAUSE_MS);
    let span = crowd.watch(10_000);
    let held = Waits::of(&crowd.world, span.clone(), crowd.settled()).held;
    score.at_most("share of what fits that is not on time", 1.0 - held / fit.min(subscribers as f64), 0.1);
    let unserved = crowd
        .world
        .users
        .iter()
        .filter(|user| !user.results(0).iter().any(|taken| taken.fresh && span.contains(&taken.at)));
    score.none(
        "unserved and not told",
        unserved.filter(|user| !user.was_refused_since(crowd.settled_at)).count(),
    );
}

/// The crowd leaves and the relays restart. Then a crowd with the same queries joins within 10 s.
pub fn bell(crowd: &mut Crowd, score: &mut Score) {
    let queries = Vec::from_iter(crowd.world.users.iter().map(|user| user.queries[0].text.clone()));
    crowd.settled().for_each(|user| crowd.world.unsubscribe(user, QueryId(0)));
    for relay in 0..crowd.setup.relays {
        crowd.world.kill(relay);
        crowd.world.restart(relay);
    }
    crowd.world.run(3000);
    let joiners = crowd.join_with(&queries, 10_000);
    let span = crowd.watch(35_000);
    score.none("refused", crowd.refused(joiners.clone()));
    score.within("first result p99", quantile(&crowd.first_waits(joiners.clone()), 0.99), 12_000);
    score.report("share late afterwards", Waits::of(&crowd.world, span, joiners).late());
}

/// Costly queries join a light crowd over 10 s. Judges the 20 s after that.
///
/// The workload has under half as many of them, but in this smaller market it takes so many to make six times the work.
pub fn costly_neighbours(crowd: &mut Crowd, score: &mut Score) {
    let alone = quantile(&crowd.waits(3000).all, 0.99);
    let count = crowd.setup.subscribers / 3;
    let queries = Vec::from_iter((0..count).map(|turn| crowd.mix.costly(turn, &mut crowd.world.random)));
    let costly = crowd.join_with(&queries, 10_000);
    let (start, before) = (crowd.world.now(), crowd.usage().core_s);
    score.within("light wait p99", quantile(&crowd.waits(20_000).all, 0.99), 100);
    score.none("refused", crowd.refused(0..costly.end));
    score.none(
        "costly with no result",
        costly.filter(|user| crowd.world.users[*user].results(0).is_empty()).count(),
    );
    score.report("light wait p99 alone", seconds(alone));
    let cores = crowd.world.relays.iter().map(|relay| relay.processor.cores).sum::<f64>();
    score.report(
        "share of the processors used",
        (crowd.usage().core_s - before) / (crowd.world.now() - start).as_secs_f64() / cores,
    );
}
