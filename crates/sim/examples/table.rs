//! Prints how the delivery layer fares in each kind of trouble, in simulated time.
//!
//! A cell is the median of its runs, one for each seed and each kind of limit, with the worst in brackets.

use std::time::Duration;

use clap::Parser;
use tickproof_sim::cases::passing::{self, Aftermath};
use tickproof_sim::cases::search::{self, TRICKS};
use tickproof_sim::cases::{Crowd, Limit, Setup, overload};
use tickproof_sim::judge::quantile;
use tickproof_sim::net::Paths;
use tickproof_sim::{World, in_parallel};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LINKS: &[Limit] =
    &[Limit::Packets, Limit::ShortQueue, Limit::Bytes, Limit::SharedBytes, Limit::Policer];
const LIMITS: &[Limit] =
    &[Limit::Packets, Limit::ShortQueue, Limit::Bytes, Limit::SharedBytes, Limit::Policer, Limit::Processor];
const PROCESSOR: &[Limit] = &[Limit::Processor];
const NO_LIMIT: &[Limit] = &[Limit::None];

#[derive(Parser)]
struct Args {
    /// Runs only the cases whose names contain one of these
    cases: Vec<String>,
    /// How many are in before the trouble
    #[arg(long, default_value_t = 12_000)]
    subscribers: usize,
    /// How many are listed
    #[arg(long, default_value_t = 60)]
    relays: usize,
    /// How many trade
    #[arg(long, default_value_t = 1000)]
    symbols: u32,
    /// The share of capacity that they take
    #[arg(long, default_value_t = 0.5)]
    load: f64,
    /// Puts a near network, as on loopback, in the place of the far one
    #[arg(long)]
    near: bool,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Runs only the settings whose names contain this, such as `Far datagram Bytes`
    #[arg(long, default_value = "")]
    only: String,
    /// Prints each run
    #[arg(long)]
    verbose: bool,
}

impl Args {
    fn uniform(&self) -> Paths {
        if self.near { Paths::Near } else { Paths::Far }
    }
}

/// A name, the limits under which it runs, and its figure. A higher one is worse, unless the name ends in `%`.
type Case = (String, &'static [Limit], Box<dyn Fn(Setup) -> f64 + Sync>);

fn case(name: &str, limits: &'static [Limit], run: impl Fn(Setup) -> f64 + Sync + 'static) -> Case {
    (name.into(), limits, Box::new(run))
}

fn seconds(span: Duration) -> f64 {
    if span == Duration::MAX { f64::INFINITY } else { span.as_secs_f64() }
}

fn recovery(aftermath: Aftermath) -> f64 {
    seconds(aftermath.recovery)
}

fn cases() -> Vec<Case> {
    let near = |setup| Setup { paths: Paths::Near, ..setup };
    let mut cases = vec![
        case("undisturbed: wait p99, s", LIMITS, |setup| {
            seconds(quantile(&Crowd::settle(setup).waits(10_000).all, 0.99))
        }),
        case("undisturbed: packets a second", NO_LIMIT, |setup| {
            Crowd::settle(setup).demand[0] / setup.subscribers as f64
        }),
        case("near cut 5 s: recovery, s", NO_LIMIT, move |setup| {
            recovery(passing::cut(near(setup), 5000, (true, true)))
        }),
        case("cut 5 s: recovery, s", LIMITS, |setup| recovery(passing::cut(setup, 5000, (true, true)))),
        case("cut 30 s: recovery, s", LIMITS, |setup| recovery(passing::cut(setup, 30_000, (true, true)))),
        case("narrow 15 s: recovery, s", LINKS, |setup| recovery(passing::narrow(setup))),
        case("halt 3 s: recovery, s", LIMITS, |setup| recovery(passing::halt(setup, 3000, 0))),
        case("halt 20 s: recovery, s", LIMITS, |setup| recovery(passing::halt(setup, 20_000, 0))),
        case("hiccups: recovery, s", LIMITS, |setup| recovery(passing::hiccups(setup))),
        case("stalls: recovery, s", LIMITS, |setup| recovery(passing::stalls(setup))),
        case("relay off: longest wait p99, s", LIMITS, |setup| {
            seconds(passing::lose(Crowd::settle(setup), 1, World::switch_off).p99)
        }),
        case("near relay of four off: longest wait p99, s", NO_LIMIT, move |setup| {
            seconds(
                passing::lose(Crowd::settle(Setup { relays: 4, ..near(setup) }), 1, World::switch_off).p99,
            )
        }),
        case("twice, slowly: link held, %", LINKS, |setup| 100.0 * overload::twice(setup, 15_000).held),
        case("twice, in 2 s: link held, %", LINKS, |setup| 100.0 * overload::twice(setup, 2000).held),
        case("twice, slowly: processor held, %", PROCESSOR, |setup| {
            100.0 * overload::twice(setup, 15_000).held
        }),
        case("twice, in 2 s: processor held, %", PROCESSOR, |setup| {
            100.0 * overload::twice(setup, 2000).held
        }),
        case("returns empty: share, %", &[Limit::Bytes], |setup| 100.0 * passing::return_empty(setup).0),
        case("downloads: wait p99, s", &[Limit::Bytes], |setup| {
            seconds(quantile(&passing::downloads(setup, 4).all, 0.99))
        }),
        case("10,000 queries: stale", NO_LIMIT, |setup| {
            overload::many_queries(Setup { subscribers: 600, ..setup }, 10_000).0 as f64
        }),
    ];
    for (name, trick) in TRICKS {
        let few = |setup: Setup| Setup { subscribers: setup.subscribers.min(1200), symbols: 30, ..setup };
        cases.extend([
            case(&format!("one honest, {name}: unserved p99, s"), NO_LIMIT, move |setup| {
                seconds(quantile(&search::find(few(setup), 1, trick, 200_000).unserved, 0.99))
            }),
            case(&format!("half honest, {name}: longest wait p99, s"), NO_LIMIT, move |setup| {
                seconds(quantile(&search::find(few(setup), setup.relays / 2, trick, 30_000).longest, 0.99))
            }),
            case(&format!("joiner, {name}: first result p99, s"), NO_LIMIT, move |setup| {
                seconds(quantile(&search::join(few(setup), trick), 0.99))
            }),
        ]);
    }
    cases
}

fn cell(name: &str, mut figures: Vec<f64>) -> String {
    figures.sort_by(|a, b| if name.ends_with('%') { b.total_cmp(a) } else { a.total_cmp(b) });
    let show =
        |figure: f64| format!("{figure:.*}", [10.0, 1.0].iter().filter(|limit| figure < **limit).count());
    match figures[..] {
        [] => String::new(),
        [only] => show(only),
        [.., worst] => format!("{} ({})", show(figures[figures.len() / 2]), show(worst)),
    }
    .replace("inf", "never")
}

fn row(args: &Args, (name, limits, run): &Case) -> String {
    let Args { subscribers, relays, symbols, load, .. } = *args;
    let settings =
        [(args.uniform(), true), (args.uniform(), false), (Paths::Mixed, true), (Paths::Mixed, false)];
    let describe = |Setup { paths, datagrams, limit, .. }: Setup| {
        format!("{paths:?} {} {limit:?}", if datagrams { "datagram" } else { "stream" })
    };
    let runs = limits.iter().flat_map(|limit| (0..args.seeds).map(|seed| (*limit, seed)));
    let setups = runs.flat_map(|(limit, seed)| {
        settings.map(|(paths, datagrams)| Setup {
            paths,
            datagrams,
            limit,
            relays,
            subscribers,
            load,
            symbols,
            seed,
        })
    });
    let figures = in_parallel(setups.filter(|setup| describe(*setup).contains(&args.only)), |setup| {
        let figure = run(setup);
        if args.verbose {
            eprintln!("{name}, {}, seed {}: {figure:.3}", describe(setup), setup.seed);
        }
        ((setup.paths, setup.datagrams), figure)
    });
    let column =
        |setting| figures.iter().filter(|(other, _)| *other == setting).map(|(_, figure)| *figure).collect();
    format!("| {name} | {} |", settings.map(|setting| cell(name, column(setting))).join(" | "))
}

fn main() {
    let args = Args::parse();
    let is_wanted =
        |case: &&Case| args.cases.is_empty() || args.cases.iter().any(|part| case.0.contains(part));
    println!(
        "| Case | {0:?}, by datagram | {0:?}, by stream | Mixed, by datagram | Mixed, by stream |",
        args.uniform()
    );
    println!("|---|---|---|---|---|");
    cases().iter().filter(is_wanted).for_each(|case| println!("{}", row(&args, case)));
}
