//! A workload's subscribers, who all join in the first second and stay.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tickproof_core::Epoch;
use tickproof_core::codec::Encoded;
use tickproof_forest::{PAGE_EPOCHS, Prover, View};
use tickproof_lab::market::{Market, Random};
use tickproof_lab::workload::{Template, Workload};

use crate::seat::Seat;
use crate::tape::{EPOCH_MS, EPOCHS_A_SECOND, Tape};

/// What one packet carries of a bundle at an MTU of 1,500, with IPv6 and a tunnel.
const PACKET_BYTES: usize = 1380;
/// The seconds that a copy of each subscriber misses, and then catches up on at another relay.
const OUTAGES: [u64; 2] = [1, 10];
/// Outages end this many epochs before the run. A catch-up runs to the newest head, which shortens the next update.
const AFTER_OUTAGES: u64 = 2 * EPOCHS_A_SECOND;

/// The first result; those whose window starts before the subscriber joined; and the rest.
const KINDS: [&str; 3] = ["first", "early", "later"];

#[derive(Clone, Copy, Default)]
struct Cost {
    sendings: u32,
    results: u32,
    bytes: usize,
    /// How many sendings were too long for one packet.
    long: u32,
    proving: Duration,
    verifying: Duration,
}

struct Member {
    group: usize,
    first: u64,
    seat: Seat,
    /// For each outage that has begun, the shortest first.
    copies: Vec<Displaced>,
}

/// A copy of a subscriber that has an outage.
struct Displaced {
    seat: Seat,
    /// The bytes that the original took during the outage, and after it.
    missed: [usize; 2],
    taken: usize,
}

/// What it takes to make and follow the feed.
#[derive(Default)]
struct FeedCost {
    indexing: Duration,
    signing: Duration,
    rebuilds: Vec<Duration>,
    page_ends: Vec<Duration>,
    cpu_seconds: f64,
    bytes: usize,
}

pub fn run(mut workload: Workload, subscribers: u64, seconds: u64) -> Result<()> {
    let (history, end) = (workload.history.as_millis() as u64 / EPOCH_MS, seconds * EPOCHS_A_SECOND);
    workload.market.burst.iter_mut().for_each(|burst| burst.at += workload.history);
    let mut tape = Tape::new(Market::new(&workload.market, workload.seed)?, history)?;
    let templates: Vec<Template> = workload
        .subscribers
        .iter()
        .map(|group| Template::new(&group.interest(), &tape.market))
        .collect::<Result<_>>()?;
    let member = |number: u64| -> Result<Member> {
        let (group, mut random) = (
            workload.group_of(number * 7919 % subscribers, subscribers),
            Random::keyed(workload.seed, number),
        );
        let draw = |_| templates[group].draw(&tape.market, (history * EPOCH_MS) as i64, &mut random);
        let queries = Vec::from_iter((0..workload.subscribers[group].per_connection).map(draw));
        let first = history + random.below(EPOCHS_A_SECOND);
        Ok(Member { group, first, seat: Seat::new(&tape.feed, &queries, Epoch(first))?, copies: Vec::new() })
    };
    let mut members: Vec<Member> = (0..subscribers).map(member).collect::<Result<_>>()?;
    let (mut prover, keyring, mut feed) = (Prover::default(), tape.keyring()?, FeedCost::default());
    let mut costs = vec![[Cost::default(); KINDS.len()]; templates.len()];
    for epoch in 0..end {
        feed.extend(&mut tape)?;
        let view = tape.forest.view();
        let mut due: Vec<&mut Member> =
            members.iter_mut().filter(|member| member.seat.is_due(&view)).collect();
        due.sort_by_key(|member| member.seat.locality());
        let mut kinds = Vec::new();
        for Member { group, first, seat, copies } in due.iter_mut().map(|member| &mut **member) {
            let own = &seat.subscriptions[0];
            let kind = if own.cursor().known.0 <= *first {
                0
            } else {
                2 - usize::from(own.due().0 <= *first + own.plan().window)
            };
            let ((bytes, took), cost) =
                (seat.prove(&view, &mut prover, usize::MAX)?, &mut costs[*group][kind]);
            (cost.sendings, cost.bytes, cost.proving) =
                (cost.sendings + 1, cost.bytes + bytes, cost.proving + took);
            cost.long += u32::from(bytes > PACKET_BYTES);
            copies
                .iter_mut()
                .for_each(|copy| copy.missed[usize::from(epoch + AFTER_OUTAGES >= end)] += bytes);
            kinds.push((*group, kind));
        }
        let verify = |member: &mut &mut Member| {
            member.seat.verify(&keyring).map(|(answers, took)| (answers.len(), took))
        };
        for ((group, kind), (results, took)) in
            kinds.into_iter().zip(due.par_iter_mut().map(verify).collect::<Result<Vec<_>>>()?)
        {
            let cost = &mut costs[group][kind];
            (cost.results, cost.verifying) = (cost.results + results as u32, cost.verifying + took);
        }
        for member in &mut members {
            if OUTAGES.iter().any(|outage| epoch + 1 + outage * EPOCHS_A_SECOND + AFTER_OUTAGES == end) {
                let mut seat = member.seat.clone();
                seat.fail_over()?;
                member.copies.insert(0, Displaced { seat, missed: [0; 2], taken: 0 });
            }
            for copy in member
                .copies
                .iter_mut()
                .filter(|copy| epoch + 1 + AFTER_OUTAGES >= end && copy.seat.is_due(&view))
            {
                copy.taken += copy.seat.prove(&view, &mut prover, usize::MAX)?.0;
                copy.seat.verify(&keyring)?;
            }
        }
    }
    tape.forest.flush()?;
    feed.print(&tape.forest.view(), end);
    print(&costs, subscribers, seconds);
    print_catch_ups(&members, templates.len());
    Ok(())
}

fn micros(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6
}

/// The processor time of this process, in all its threads.
fn cpu_seconds() -> Result<f64> {
    let nanos = |task: std::io::Result<std::fs::DirEntry>| -> Option<f64> {
        std::fs::read_to_string(task.ok()?.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
    };
    Ok(std::fs::read_dir("/proc/self/task")?.filter_map(nanos).sum::<f64>() / 1e9)
}

impl FeedCost {
    fn extend(&mut self, tape: &mut Tape) -> Result<()> {
        let ((body, indexing), cpu, started) = (tape.next_body(), cpu_seconds()?, Instant::now());
        let draft = tape.forest.view().tip().draft(body, Vec::new(), 1)?;
        let rebuilt = started.elapsed();
        self.cpu_seconds += cpu_seconds()? - cpu;
        let started = Instant::now();
        let view = tape.forest.sign(draft, &tape.signer)?;
        (self.indexing, self.signing) = (self.indexing + indexing, self.signing + started.elapsed());
        if view.end().0.is_multiple_of(PAGE_EPOCHS) { &mut self.page_ends } else { &mut self.rebuilds }
            .push(rebuilt);
        self.bytes += view.latest().context("an epoch was added")?.to_bytes().len();
        Ok(())
    }

    fn print(mut self, view: &View, epochs: u64) {
        let [rebuild, page_end] = [&mut self.rebuilds, &mut self.page_ends].map(|times| {
            times.sort();
            [times.len() / 2, times.len().saturating_sub(1)]
                .map(|at| times.get(at).copied().map_or(f64::NAN, micros))
        });
        let trades = view.latest().map_or(0, |signed| signed.details.trade_count) as f64;
        let (each, disk) =
            (|time| micros(time) / epochs as f64, view.archive().bytes_on_disk() as f64 / trades);
        println!(
            "an epoch: index {:.0} µs, rebuild {:.0} (at a page's end {:.0}, at most {:.0}; {:.0} of CPU on average), sign {:.0}",
            each(self.indexing),
            rebuild[0],
            page_end[0],
            page_end[1],
            self.cpu_seconds * 1e6 / epochs as f64,
            each(self.signing)
        );
        let checkpoint = view.checkpoint().map_or(0, |checkpoint| checkpoint.to_bytes().len());
        println!(
            "feed {} B an epoch, disk {disk:.2} B a trade, checkpoint {checkpoint} B",
            self.bytes / epochs as usize
        );
    }
}

fn print(costs: &[[Cost; KINDS.len()]], subscribers: u64, seconds: u64) {
    println!("group  kind   B a result  long %  prove µs  verify µs");
    for (group, kinds) in costs.iter().enumerate() {
        for (kind, cost) in KINDS.into_iter().zip(kinds).filter(|(_, cost)| cost.results > 0) {
            let (bytes, long) = (cost.bytes / cost.results as usize, 100 * cost.long / cost.sendings);
            let (proving, verifying) =
                (micros(cost.proving / cost.results), micros(cost.verifying / cost.results));
            println!("{group:5} {kind} {bytes:12} {long:7} {proving:9.2} {verifying:10.1}");
        }
    }
    let live = |of: fn(&Cost) -> f64| costs.iter().flat_map(|kinds| &kinds[1..]).map(of).sum::<f64>();
    let each = |of| live(of) / (subscribers * (seconds - 1)) as f64;
    println!(
        "a subscriber a second, after its first result: {:.0} B, {:.2} µs to prove, {:.0} µs to verify",
        each(|cost| cost.bytes as f64),
        each(|cost| micros(cost.proving)),
        each(|cost| micros(cost.verifying))
    );
}

/// Prints, for each outage and group, the bytes of a catch-up over those of the updates that it replaces.
fn print_catch_ups(members: &[Member], groups: usize) {
    for (index, outage) in OUTAGES.into_iter().enumerate() {
        let ratio = |group| {
            let copies = members
                .iter()
                .filter(|member| member.group == group)
                .filter_map(|member| member.copies.get(index));
            let sum = |of: fn(&Displaced) -> usize| copies.clone().map(of).sum::<usize>() as f64;
            format!(
                "{:.2}",
                (sum(|copy| copy.taken) - sum(|copy| copy.missed[1])) / sum(|copy| copy.missed[0])
            )
        };
        let ratios = Vec::from_iter((0..groups).map(ratio));
        println!("a catch-up of {outage} s at another relay, over the bytes missed: {}", ratios.join(" "));
    }
}
