//! What each of some queries costs, on a market in which some trades may be odd lots.

use std::time::Instant;

use anyhow::Result;
use tickproof_core::{Epoch, TradeKind};
use tickproof_forest::{Batch, Prover};
use tickproof_lab::market::{Market, MarketSpec};

use crate::seat::Seat;
use crate::tape::Tape;

/// The first result comes late in a minute, and a whole minute follows it.
const FIRST: u64 = 1149;
const EPOCHS: u64 = FIRST + 601;

pub fn run(rate: u64, symbols: u32, odd_percent: u64, queries: &[String]) -> Result<()> {
    let mut tape = Tape::new(Market::new(&MarketSpec { rate, symbols, ..MarketSpec::default() }, 1)?, 0)?;
    let (feed, keyring, prover, odd) = (tape.feed, tape.keyring()?, &mut Prover::default(), "odd".parse()?);
    let seat = |query| Ok((Seat::new(&feed, std::slice::from_ref(query), Epoch(FIRST))?, Vec::new()));
    let (mut seats, mut building) = (queries.iter().map(seat).collect::<Result<Vec<_>>>()?, Vec::new());
    for epoch in (0..EPOCHS).map(Epoch) {
        let trades = tape.next_body().0.trades(&feed, epoch);
        let (started, mut batch) =
            (Instant::now(), Batch::new(trades.first().map(|it| it.seq).unwrap_or_default()));
        for trade in &trades {
            let kind = if trade.seq.0 * 37 % 100 < odd_percent { odd } else { TradeKind::REGULAR };
            batch.push_as(kind, trade.time_ns, &trade.submission());
        }
        let view = tape.forest.extend(batch.index(&feed, epoch), Vec::new(), &tape.signer)?;
        building.push(started.elapsed());
        view.share_steps();
        for (seat, costs) in seats.iter_mut().filter(|(seat, _)| seat.is_due(&view)) {
            let ((bytes, proving), (_, verifying)) =
                (seat.prove(&view, prover, usize::MAX)?, seat.verify(&keyring)?);
            costs.push([bytes as f64, proving.as_secs_f64() * 1e6, verifying.as_secs_f64() * 1e6]);
        }
    }
    building.sort_unstable();
    println!("the median epoch takes {:.1?} to index, build and sign", building[building.len() / 2]);
    println!("bytes, µs to prove and µs to verify, of the first result and then the mean of the later ones");
    for (query, (_, costs)) in queries.iter().zip(seats) {
        for part in <[_; 2]>::from(costs.split_at(costs.len().min(1))) {
            let [bytes, proving, verifying] =
                [0, 1, 2].map(|at| part.iter().map(|cost| cost[at]).sum::<f64>() / part.len() as f64);
            print!("{bytes:>9.0} {proving:>8.1} {verifying:>8.1}  ");
        }
        println!("{query}");
    }
    Ok(())
}
