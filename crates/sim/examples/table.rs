//! Prints how the delivery layer fares in each kind of trouble, in simulated time.

use std::time::Duration;

use rayon::prelude::*;
use tickproof_sim::cases::{Crowd, Limit, Setup, overload, passing, search};
use tickproof_sim::judge::{Waits, quantile};
use tickproof_sim::net::Paths;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn time(span: Duration) -> String {
    if span == Duration::MAX { "never".into() } else { format!("{:.2} s", span.as_secs_f64()) }
}

fn after(aftermath: passing::Aftermath) -> String {
    format!("{}, burst {:.0}", time(aftermath.recovery), aftermath.burst)
}

fn found(times: Vec<Duration>) -> String {
    let lost = times.iter().filter(|time| time.as_secs() >= 45).count();
    format!("p50 {}, {lost} of {} not within 45 s", time(quantile(&times, 0.5)), times.len())
}

fn main() {
    type Case = (&'static str, Paths, Limit, usize, usize, fn(Setup) -> String);
    let quiet = |setup| {
        let mut crowd = Crowd::settle(setup);
        let (before, span) = (crowd.usage(), crowd.watch(9000));
        let [packets, bytes, _] =
            [0, 1, 2].map(|kind| (crowd.usage()[kind] - before[kind]) / 10.0 / setup.subscribers as f64);
        let p99 = quantile(&Waits::of(&crowd.world, span, crowd.settled()).all, 0.99);
        format!("p99 {p99:.0?}, {packets:.1} packets and {bytes:.0} B a second")
    };
    let twice = |setup| format!("{:.0}% held", 100.0 * overload::twice(setup, 2000));
    let cases: [Case; 13] = [
        ("quiet", Paths::Far, Limit::Packets, 6, 3000, quiet),
        ("cut 5 s, near", Paths::Near, Limit::Processor, 3, 3000, |setup| after(passing::cut(setup, 5000))),
        ("cut 5 s, far", Paths::Far, Limit::Packets, 3, 3000, |setup| after(passing::cut(setup, 5000))),
        ("cut 5 s, far, 60 relays", Paths::Far, Limit::ShortQueue, 60, 3000, |setup| {
            after(passing::cut(setup, 5000))
        }),
        ("59 frozen", Paths::Near, Limit::None, 60, 300, |setup| {
            found(search::find(setup, 1, |conduct| conduct.frozen = true, 100_000))
        }),
        ("9 of 10 feign", Paths::Near, Limit::None, 10, 300, |setup| {
            found(search::find(setup, 1, |conduct| conduct.feigns = true, 100_000))
        }),
        ("processor", Paths::Near, Limit::Processor, 4, 2000, twice),
        ("short queue", Paths::Near, Limit::ShortQueue, 2, 1500, twice),
        ("pause", Paths::Near, Limit::Packets, 6, 3600, |setup| {
            after(passing::halt(Setup { load: 0.7, ..setup }, 3000))
        }),
        ("hiccups", Paths::Near, Limit::Packets, 8, 4700, |setup| {
            after(passing::hiccups(Setup { load: 0.8, ..setup }))
        }),
        ("narrow", Paths::Near, Limit::Packets, 2, 3000, |setup| after(passing::narrow(setup))),
        ("narrow, far", Paths::Far, Limit::Bytes, 6, 3000, |setup| after(passing::narrow(setup))),
        ("halt 20 s, far", Paths::Far, Limit::Packets, 6, 3000, |setup| after(passing::halt(setup, 20_000))),
    ];
    let rows = cases.par_iter().with_max_len(1).map(|&(name, paths, limit, relays, subscribers, run)| {
        let cell = |datagrams| {
            run(Setup { paths, datagrams, limit, relays, subscribers, load: 0.5, symbols: 200, seed: 0 })
        };
        let (by_datagram, by_stream) = rayon::join(|| cell(true), || cell(false));
        format!("| {name} | {by_datagram} | {by_stream} |")
    });
    println!("| Case | By datagram | By stream |\n|---|---|---|\n{}", rows.collect::<Vec<_>>().join("\n"));
}
