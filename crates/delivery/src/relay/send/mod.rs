//! Turns a batch of leases into packets. It decides nothing: [the schedule](super::schedule) has chosen whose turn it
//! is, and learns only what each turn cost.
//!
//! A turn takes each of a lease's due queries from its cursor to the source's end, in one bundle. So a lease covers
//! several epochs by having its turn later, whether it is behind or its updates are merged.

mod notices;
mod packets;
mod prove;
mod recent;

use tickproof_core::Nanos;
use tickproof_protocol::{Advice, SAFE_DATAGRAM_BYTES, Train};

pub(super) use self::recent::{Kept, Recent};
use super::lease::Route;
use super::{Relay, Source, Wire};

/// The most that a train's frames take, whatever the path. It leaves room for a key and a few notices.
pub(super) const TRAIN_ROOM: usize = Train::capacity(SAFE_DATAGRAM_BYTES) - 1024;

/// The most queries of one lease that are fetched ahead. Of more, few are likely to be due.
const FETCHED_QUERIES: usize = 8;

/// A lease whose turn has come.
#[derive(Clone, Copy)]
pub(super) struct Due {
    pub slot: u32,
    /// What its evidence is to say about the relay.
    pub advice: Advice,
    /// Whether its packets should ask for an echo.
    pub wants_mark: bool,
    /// What the turn cost, once it has been taken.
    pub cost: Option<Cost>,
}

/// What a turn took, and what it left undone.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub packets: usize,
    pub bytes: usize,
    /// The number of the mark that was sent.
    pub mark: Option<u8>,
    /// The queries that were due, and too slow to prove while others wait.
    pub slow_queries: usize,
}

/// A batch ends once it has taken this much.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    pub packets: usize,
    pub bytes: usize,
}

impl<S: Source> Relay<S> {
    /// Gives turns to the leases of a batch, in any order, while the budget lasts. At least one gets its turn.
    #[inline]
    pub(super) fn send_batch(&mut self, batch: &mut [Due], budget: Budget, wire: &mut impl Wire, now: Nanos) {
        self.fetch_ahead(batch, wire);
        let (mut packets, mut bytes) = (0, 0);
        for due in batch {
            let cost = self.take_turn(due, wire, now);
            (due.cost, packets, bytes) = (Some(cost), packets + cost.packets, bytes + cost.bytes);
            if packets >= budget.packets || bytes >= budget.bytes {
                break;
            }
        }
    }

    /// Has the processor fetch a batch's queries together. Each was last read an epoch or more ago, and one after
    /// another their cache misses would cost as much as their proofs.
    #[inline]
    fn fetch_ahead(&mut self, batch: &[Due], wire: &impl Wire) {
        if batch.len() > 1 {
            for due in batch {
                if let Route::Stream(route) = &self.leases[due.slot as usize].route {
                    wire.fetch_ahead(route.id);
                }
            }
            let queries = batch
                .iter()
                .flat_map(|due| self.leases[due.slot as usize].queries.iter().take(FETCHED_QUERIES));
            queries.clone().for_each(super::fetch);
            self.source.fetch_ahead(queries.map(|query| &query.stream));
        }
    }

    #[inline]
    fn take_turn(&mut self, due: &mut Due, wire: &mut impl Wire, now: Nanos) -> Cost {
        self.frames.clear();
        match &self.leases[due.slot as usize].route {
            Route::Stream(route) if route.is_blocked => Cost::default(),
            Route::Stream(route) if route.written > 0 => self.write_more(due.slot, wire),
            Route::Datagrams(route) if route.holes.is_some() => self.fill_holes(due.slot, wire, now),
            _ => {
                let is_paused = self.leases[due.slot as usize].is_paused();
                self.gather_notices(due.slot, now);
                let slow_queries = if is_paused || self.lingers(due, now) { 0 } else { self.prove(due, now) };
                self.tell_spread(due.slot);
                self.source.amend(&mut self.frames);
                Cost { slow_queries, ..self.send(due, wire, now) }
            }
        }
    }
}
