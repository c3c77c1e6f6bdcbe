//! What it costs to bring a whole crowd up to date that has missed the same epochs, beside a second of its service.

use std::time::Duration;

use anyhow::Result;
use derive_more::{Add, AddAssign};
use rayon::prelude::*;
use tickproof_core::Epoch;
use tickproof_forest::{Prover, View};
use tickproof_lab::market::{Market, Random};
use tickproof_lab::workload::{Template, Workload};

use crate::seat::Seat;
use crate::tape::{EPOCH_MS, EPOCHS_A_SECOND, Tape};

/// The seconds of service before the gap. The second half of them is counted.
const LIVE_SECONDS: u64 = 10;
/// What a packet carries of a send, at an MTU of 1,500.
const PACKET_BYTES: usize = 1420;

#[derive(Clone, Copy, Default, Add, AddAssign)]
struct Cost {
    bytes: usize,
    packets: usize,
    proving: Duration,
}

/// Proves what is due on one thread, and adds the cost to each group's. Then the subscribers check it.
fn serve(seats: &mut [(usize, Seat)], tape: &Tape, view: &View, costs: &mut [Cost]) -> Result<()> {
    let (mut prover, keyring) = (Prover::default(), tape.keyring()?);
    for (group, seat) in seats.iter_mut() {
        let (bytes, proving) = seat.prove(view, &mut prover, usize::MAX)?;
        if bytes > 0 {
            costs[*group] += Cost { bytes, packets: bytes.div_ceil(PACKET_BYTES), proving };
        }
    }
    seats.par_iter_mut().try_for_each(|(_, seat)| seat.verify(&keyring).map(drop))
}

pub fn run(mut workload: Workload, subscribers: u64, gaps_ms: &[u64]) -> Result<()> {
    let history = workload.history.as_millis() as u64 / EPOCH_MS;
    workload.market.burst.clear();
    let mut tape = Tape::new(Market::new(&workload.market, workload.seed)?, history)?;
    tape.forest.view().lend_to_quotes(512 << 20);
    let groups = workload.subscribers.iter().map(|group| Template::new(&group.interest(), &tape.market));
    let templates: Vec<_> = groups.collect::<Result<_>>()?;
    let seat = |number: u64| {
        let group = workload.group_of(number * 7919 % subscribers, subscribers);
        let random = &mut Random::keyed(workload.seed, number);
        let first = Epoch(history + random.below(EPOCHS_A_SECOND));
        let draw = |_| templates[group].draw(&tape.market, (history * EPOCH_MS) as i64, random);
        let queries = Vec::from_iter((0..workload.subscribers[group].per_connection).map(draw));
        Ok((group, Seat::new(&tape.feed, &queries, first)?))
    };
    let mut seats: Vec<_> = (0..subscribers).map(seat).collect::<Result<_>>()?;
    let extend = |tape: &mut Tape| {
        let view = tape.forest.extend(tape.next_body().0, Vec::new(), &tape.signer)?;
        view.share_steps();
        anyhow::Ok(view)
    };

    println!("For a subscriber of each group, and of all: µs of proving / bytes / packets");
    let counts = |seats: &[(usize, Seat)], times: u64| {
        let count = |group| seats.iter().filter(|seat| seat.0 == group).count() as u64 * times;
        Vec::from_iter((0..templates.len()).map(count))
    };
    let [mut warming, mut live] = [(); 2].map(|()| vec![Cost::default(); templates.len()]);
    for epoch in 0..LIVE_SECONDS * EPOCHS_A_SECOND {
        let (view, is_counted) = (extend(&mut tape)?, epoch >= LIVE_SECONDS * EPOCHS_A_SECOND / 2);
        serve(&mut seats, &tape, &view, if is_counted { &mut live } else { &mut warming })?;
    }
    print("a second, live", &live, &counts(&seats, LIVE_SECONDS / 2));
    let mut missed = 0;
    for gap_ms in gaps_ms {
        while missed < gap_ms / EPOCH_MS {
            (_, missed) = (extend(&mut tape)?, missed + 1);
        }
        let (mut behind, mut costs) = (seats.clone(), vec![Cost::default(); templates.len()]);
        behind.iter_mut().try_for_each(|(_, seat)| seat.fail_over())?;
        crate::serve::name_thread("catch-up")?;
        serve(&mut behind, &tape, &tape.forest.view(), &mut costs)?;
        crate::serve::name_thread("proofs")?;
        print(&format!("{gap_ms} ms behind"), &costs, &counts(&seats, 1));
    }
    Ok(())
}

fn print(name: &str, costs: &[Cost], counts: &[u64]) {
    let all = (costs.iter().fold(Cost::default(), |all, cost| all + *cost), counts.iter().sum());
    let cell = |(cost, count): (Cost, u64)| {
        let each = |sum: f64| sum / count.max(1) as f64;
        let (micros, bytes) = (each(cost.proving.as_secs_f64() * 1e6), each(cost.bytes as f64));
        format!("{:>18}", format!("{micros:.0}/{bytes:.0}/{:.1}", each(cost.packets as f64)))
    };
    let cells = costs.iter().copied().zip(counts.iter().copied()).chain([all]).map(cell);
    println!("{name:>16}{}", String::from_iter(cells));
}
