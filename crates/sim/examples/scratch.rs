//! Scratch.
use tickproof_delivery::Event;
use tickproof_sim::cases::{audience::*, *};
use tickproof_sim::judge::*;
use tickproof_sim::*;
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let env = |n: &str| std::env::var(n).ok().map(|s| s.parse::<f64>().unwrap());
    let mut runs = Vec::new();
    for scene in a[1].split(',') {
        for t in a[2].chars() {
            for seed in parse_seeds(&a[3]).unwrap() {
                runs.push((scene, t, seed));
            }
        }
    }
    let lines = in_parallel(runs.clone(), |(scene, t, seed)| {
        let rows = rows();
        let row = &rows[["r3", "r4", "cut", "restart"].iter().position(|it| *it == scene).unwrap_or(2)];
        let mut setup = Setup {
            seed,
            transport: if t == 'd' { Transport::Datagram } else { Transport::Browser },
            ..row.setup
        };
        if let Some(l) = env("LOAD") {
            setup.load = l / 100.0;
        }
        if let Some(l) = env("TIMES") {
            setup.subscribers = (setup.subscribers as f64 * l) as usize;
        }
        let mut crowd = Crowd::settle(setup);
        let mut score = Score::default();
        let dials = |c: &Crowd| c.world.users.iter().map(|u| u.connections).sum::<usize>();
        let d0 = dials(&crowd);
        if scene == "calm" {
            let s = crowd.watch(10000);
            let w = Waits::of(&crowd.world, s, crowd.settled());
            score.report("late", w.late());
        } else {
            (row.variants[0].1)(&mut crowd, &mut score);
        }
        let w = &crowd.world;
        let stay = || (0..w.users.len()).filter(|u| w.users[*u].queries[0].until.is_none());
        let n = setup.subscribers as f64;
        let before = Waits::of(w, crowd.settled_at - ms(3000)..crowd.settled_at - ms(1000), stay()).late();
        let mut out = format!(
            "{scene} {t} {seed}: {} | before {before:.3} dials {} us {:.1} pk {:.2} B {:.0}",
            Vec::from_iter(score.figures().iter().map(|f| format!(
                "{}{}",
                rounded(f.value),
                if f.is_miss() { "*" } else { "" }
            )))
            .join(" "),
            dials(&crowd) - d0,
            crowd.demand.core_s / n * 1e6,
            crowd.demand.packets / n,
            crowd.demand.bytes / n
        );
        let span = crowd.settled_at..w.now() - ms(1000);
        if env("V").is_some() {
            out += &format!("\n late {:.2?}", Waits::of(w, span.clone(), stay()).late_by_second());
        }
        let longest = |u: &usize| Waits::of(w, span.clone(), [*u]).longest.first().copied();
        let mut hit = Vec::from_iter(stay());
        if let Some(k) = env("SLOW") {
            hit.sort_by_cached_key(|u| std::cmp::Reverse(longest(u)));
            for u in hit.iter().take(k as usize) {
                let ev = w.users[*u].events.iter().filter(|(at, _)| *at > span.start).take(8).map(
                    |(at, e)| match e {
                        Event::Switched { to, .. } => format!(" {:.2} {to}", at.as_secs_f64()),
                        other => format!(" {:.2} {:.12}", at.as_secs_f64(), format!("{other:?}")),
                    },
                );
                let q = &w.users[*u].queries[0].text;
                out += &format!(
                    "\n  {u} rtt {} {:.2?} {:.30}..{} ({});{}",
                    w.net.round_trip(*u, 0).as_millis(),
                    longest(u).unwrap_or_default().min(ms(99000)),
                    q,
                    &q[q.len() - 14..],
                    q.len(),
                    String::from_iter(ev)
                );
            }
        }
        out
    });
    lines.iter().for_each(|l| println!("{l}"));
}
