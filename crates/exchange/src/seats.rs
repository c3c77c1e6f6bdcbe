//! Limits each publisher's streams on this node, without ever shutting out one that is running.
//!
//! The others wait in line on their connections. Hanging up would bring them back at once, each time with a handshake.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_publisher::protocol::{Mode, Open};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::ledger::MAX_LIVE_STREAMS;

/// Connections of one publisher that may wait, however many those of others are.
const OWN_PLACES: usize = MAX_LIVE_STREAMS / 2;

/// The requests of one publisher that the leader works on at once, other than running streams. A survey can list 2,048 streams.
const TURNS: usize = 4;

pub(crate) struct Seats {
    publishers: Mutex<BTreeMap<u64, Taken>>,
    /// Beyond so many waiting connections in all, a publisher has only its [`OWN_PLACES`].
    shared_places: usize,
}

#[derive(Default)]
struct Taken {
    /// The connections for each stream's name.
    streams: BTreeMap<String, usize>,
    waiting: usize,
    line: Arc<Line>,
}

struct Line {
    /// Held by the connection that gets the next seat.
    front: tokio::sync::Mutex<()>,
    freed: Notify,
    turns: Arc<Semaphore>,
}

impl Default for Line {
    fn default() -> Self {
        Self { front: Default::default(), freed: Notify::new(), turns: Arc::new(Semaphore::new(TURNS)) }
    }
}

/// Given back when dropped. One with no stream is a place to wait in.
pub(crate) struct Seat<'a> {
    seats: &'a Seats,
    publisher: u64,
    stream: Option<String>,
}

impl Seats {
    pub(crate) fn new(shared_places: usize) -> Self {
        Self { publishers: Mutex::default(), shared_places }
    }

    /// A place to wait in.
    pub(crate) fn wait(&self, publisher: u64) -> Option<Seat<'_>> {
        let mut all = self.publishers.lock();
        let has_room = all.values().map(|taken| taken.waiting).sum::<usize>() < self.shared_places;
        let waiting = &mut all.entry(publisher).or_default().waiting;
        (has_room || *waiting < OWN_PLACES).then(|| {
            *waiting += 1;
            Seat { seats: self, publisher, stream: None }
        })
    }

    /// How many of a publisher's connections have such a place.
    pub(crate) fn waiting(&self, publisher: u64) -> usize {
        self.publishers.lock().get(&publisher).map_or(0, |taken| taken.waiting)
    }

    /// A stream's connections share one seat, since all but the last are dead or about to be refused.
    pub(crate) fn take(&self, publisher: u64, open: &Open) -> Option<Seat<'_>> {
        let mut all = self.publishers.lock();
        let streams = &mut all.entry(publisher).or_default().streams;
        let has_room = streams.len() < MAX_LIVE_STREAMS || streams.contains_key(&open.stream);
        (has_room || open.mode == Mode::Reconnect).then(|| {
            *streams.entry(open.stream.clone()).or_default() += 1;
            Seat { seats: self, publisher, stream: Some(open.stream.clone()) }
        })
    }

    /// Takes a seat once those who came earlier have theirs.
    pub(crate) async fn queue(&self, publisher: u64, open: &Open) -> Seat<'_> {
        let line = self.line(publisher);
        let _front = line.front.lock().await;
        loop {
            match self.take(publisher, open) {
                Some(seat) => return seat,
                None => line.freed.notified().await,
            }
        }
    }

    /// Waits until the leader may work on another of this publisher's requests.
    pub(crate) async fn turn(&self, publisher: u64) -> OwnedSemaphorePermit {
        self.line(publisher).turns.clone().acquire_owned().await.expect("it is never closed")
    }

    fn line(&self, publisher: u64) -> Arc<Line> {
        self.publishers.lock().entry(publisher).or_default().line.clone()
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut all = self.seats.publishers.lock();
        let Taken { streams, waiting, line } = all.entry(self.publisher).or_default();
        match self.stream.take() {
            Some(stream) => {
                streams.entry(stream).and_modify(|connections| *connections -= 1);
                streams.retain(|_, connections| *connections > 0);
                line.freed.notify_one();
            }
            None => *waiting -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn open(stream: usize) -> Open {
        Open { stream: stream.to_string(), writer: 0, mode: Mode::New, first_unseen_row: 1 }
    }

    #[test]
    fn seats_go_to_those_who_wait_in_their_order() {
        let (seats, opens) = (Seats::new(0), [100, 101, 102].map(open));
        let mut seated =
            Vec::from_iter((0..MAX_LIVE_STREAMS).map(|stream| seats.take(1, &open(stream)).unwrap()));
        let [mut gone, mut second, mut third] = opens.each_ref().map(|open| Box::pin(seats.queue(1, open)));
        assert!([&mut gone, &mut second, &mut third].into_iter().all(|it| it.now_or_never().is_none()));
        assert!(seats.take(2, &open(0)).is_some());
        drop((gone, seated.pop()));
        assert!((&mut third).now_or_never().is_none());
        let seat = second.now_or_never().unwrap();
        assert!((&mut third).now_or_never().is_none());
        drop(seat);
        assert!(third.now_or_never().is_some());
    }

    #[test]
    fn one_publisher_cannot_take_another_s_places() {
        let seats = Seats::new(100);
        let places = [1, 2].map(|publisher| Vec::from_iter(std::iter::from_fn(|| seats.wait(publisher))));
        assert_eq!(places.each_ref().map(Vec::len), [100, OWN_PLACES]);
    }
}
