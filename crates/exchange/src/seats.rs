//! Limits each publisher's streams on this node, without ever shutting out one that is running.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tickproof_publisher::protocol::{Mode, Open};

use crate::ledger::MAX_LIVE_STREAMS;

/// Connections that may stay while they have no seat, until this node leads. They leave room for every running stream
/// to come back.
const MAX_WAITING: usize = MAX_LIVE_STREAMS / 2;

/// By publisher, the connections for each stream's name, and under `None` those that wait.
#[derive(Default)]
pub(crate) struct Seats(Mutex<BTreeMap<u64, BTreeMap<Option<String>, usize>>>);

/// Given back when dropped.
pub(crate) struct Seat<'a> {
    seats: &'a Seats,
    publisher: u64,
    stream: Option<String>,
}

impl Seats {
    /// A place to wait in.
    pub(crate) fn wait(&self, publisher: u64) -> Option<Seat<'_>> {
        self.take_if(publisher, None, |_, waiting| waiting < MAX_WAITING)
    }

    /// A stream's connections share one seat, since all but the last are dead or about to be refused.
    pub(crate) fn take(&self, publisher: u64, open: &Open) -> Option<Seat<'_>> {
        self.take_if(publisher, Some(open.stream.clone()), |streams, own| {
            open.mode == Mode::Reconnect || own > 0 || streams < MAX_LIVE_STREAMS
        })
    }

    /// `has_room` is given the streams that are seated, and the connections that this one has.
    fn take_if(
        &self,
        publisher: u64,
        stream: Option<String>,
        has_room: impl Fn(usize, usize) -> bool,
    ) -> Option<Seat<'_>> {
        let mut all = self.0.lock();
        let taken = all.entry(publisher).or_default();
        has_room(taken.keys().flatten().count(), taken.get(&stream).copied().unwrap_or(0)).then(|| {
            *taken.entry(stream.clone()).or_default() += 1;
            Seat { seats: self, publisher, stream }
        })
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut all = self.seats.0.lock();
        let taken = all.entry(self.publisher).or_default();
        taken.entry(self.stream.take()).and_modify(|connections| *connections -= 1);
        taken.retain(|_, connections| *connections > 0);
    }
}
