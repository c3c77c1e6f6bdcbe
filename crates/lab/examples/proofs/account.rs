//! The bytes, sends and packets of a workload's subscribers, who come, go and change their queries as in the benchmark.
//!
//! The real prover makes every byte and the real verifier checks it. Time proofs, about 40 bytes a second, are left out.

use std::time::Duration;

use anyhow::Result;
use derive_more::{Add, AddAssign};
use rayon::prelude::*;
use tickproof_core::{Epoch, Feed, FeedFile, Keyring};
use tickproof_forest::{Prover, View};
use tickproof_lab::bench::agenda::{Agenda, Agendas, Booking};
use tickproof_lab::bench::run::{Run, SECOND};
use tickproof_lab::workload::Workload;

use crate::seat::Seat;
use crate::tape::{EPOCH_MS, EPOCHS_A_SECOND, Tape};

/// The first subscribers join this long before anything is counted.
const WARM_UP: Duration = Duration::from_secs(8);
/// What a packet carries of a send, at an MTU of 1,500.
const PACKET_BYTES: usize = 1420;

#[derive(Clone, Copy, Default, Add, AddAssign)]
struct Cost {
    epochs: usize,
    bytes: usize,
    /// Those of the sends that had part of a first window.
    joining_bytes: usize,
    sends: usize,
    packets: usize,
    proving: Duration,
    verifying: Duration,
}

/// A place that one subscriber after another fills.
struct Place {
    booking: Booking,
    /// The queries that are yet to be asked, and the end of the visit.
    agenda: Agenda,
    /// When each of the seat's queries ends.
    ends_ns: Vec<u64>,
    seat: Seat,
    cost: Cost,
}

impl Place {
    /// Has its subscriber do what it does in the epoch at `now_ns`.
    fn live(&mut self, agendas: &Agendas, feed: &Feed, now_ns: u64) -> Result<()> {
        let mut phase = 0;
        if now_ns >= self.agenda.until_ns {
            self.agenda = agendas.visit(&mut self.booking, now_ns)?;
            phase = self.booking.random.below(EPOCHS_A_SECOND);
        }
        while let Some(ended) = self.ends_ns.iter().position(|end_ns| *end_ns <= now_ns) {
            self.ends_ns.remove(ended);
            self.seat.remove(ended);
        }
        for ask in self.agenda.asks.extract_if(.., |ask| ask.since_ns <= now_ns) {
            let now = Epoch(now_ns / feed.epoch_ns + phase % ask.step);
            self.seat.add(feed, &ask.query, ask.start.epoch().unwrap_or(now))?;
            self.ends_ns.push(ask.until_ns);
        }
        Ok(())
    }

    fn serve(&mut self, view: &View, prover: &mut Prover, keyring: &Keyring) -> Result<()> {
        self.cost.epochs += 1;
        if self.seat.is_due(view) {
            let mut cursors = self.seat.subscriptions.iter().map(|own| (own.cursor(), own.due()));
            let joins = cursors.any(|(cursor, due)| cursor.known <= cursor.first && due < view.end());
            let (bytes, proving) = self.seat.prove(view, prover, usize::MAX)?;
            let (verifying, packets) = (self.seat.verify(keyring)?.1, bytes.div_ceil(PACKET_BYTES));
            let joining_bytes = if joins { bytes } else { 0 };
            self.cost += Cost { epochs: 0, bytes, joining_bytes, sends: 1, packets, proving, verifying };
        }
        Ok(())
    }
}

pub fn run(workload: Workload, subscribers: u64) -> Result<()> {
    let history = workload.history.saturating_sub(WARM_UP).as_millis() as u64 / EPOCH_MS;
    let start_ns = workload.history.max(WARM_UP).as_nanos() as u64;
    let run = Run::new(workload, FeedFile::new(Tape::feed(), vec![], vec![]), start_ns)?;
    let (mut tape, agendas) = (Tape::new(run.market()?, history)?, Agendas::new(&run)?);
    let (feed, keyring, join_ns) = (tape.feed, tape.keyring()?, history * tape.feed.epoch_ns);
    let place = |number| {
        let booking = agendas.seat(number, subscribers, &(join_ns..join_ns + 2 * SECOND));
        let agenda = Agenda { until_ns: booking.join_ns, asks: Vec::new() };
        Place { booking, agenda, ends_ns: Vec::new(), seat: Seat::default(), cost: Cost::default() }
    };
    let mut places = Vec::from_iter((0..subscribers).map(place));
    for now_ns in (join_ns..run.span().end).step_by(feed.epoch_ns as usize) {
        let view = tape.forest.extend(tape.next_body().0, Vec::new(), &tape.signer)?;
        view.share_steps();
        places.par_iter_mut().try_for_each_init(Prover::default, |prover, place| {
            if now_ns <= start_ns {
                place.cost = Cost::default();
            }
            place.live(&agendas, &feed, now_ns)?;
            place.serve(&view, prover, &keyring)
        })?;
    }
    println!("for a subscriber in a second");
    println!(
        "group  bytes  of them joining  sends  packets  µs to prove  µs to verify  bytes in the whole mix"
    );
    let sum = |places: &[Place]| places.iter().fold(Cost::default(), |sum, place| sum + place.cost);
    let groups = places.chunk_by(|one, other| one.booking.group == other.booking.group);
    let groups = groups.map(|group| ((group[0].booking.group + 1).to_string(), group));
    for (name, group) in groups.chain([("all".into(), &places[..])]) {
        let Cost { epochs, bytes, joining_bytes, sends, packets, proving, verifying } = sum(group);
        let (proving, verifying) = (proving.as_micros() as usize, verifying.as_micros() as usize);
        let [bytes, joining, sends, packets, proving, verifying] =
            [bytes, joining_bytes, sends, packets, proving, verifying]
                .map(|sum| (sum * EPOCHS_A_SECOND as usize) as f64 / epochs as f64);
        let share = bytes * group.len() as f64 / subscribers as f64;
        println!(
            "{name:>5} {bytes:6.0} {joining:16.0} {sends:6.2} {packets:8.2} {proving:12.1} {verifying:13.0} {share:23.0}"
        );
    }
    Ok(())
}
