//! Holds one connection's trades back while its publisher has too many cold symbols unsigned.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tickproof_core::{Epoch, Nanos};
use tickproof_publisher::protocol::Rows;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use super::{LISTING, OWN_SYMBOLS, Queue, UNSIGNED_SYMBOLS, Unsigned, WAITING_SYMBOLS_PER_S};
use crate::shared::Shared;

/// Paces one connection.
pub(crate) struct Pacer<'a> {
    shared: &'a Shared,
    queue: Arc<Mutex<Queue>>,
    own: Unsigned,
    signed: watch::Receiver<Epoch>,
}

impl<'a> Pacer<'a> {
    pub(crate) fn new(shared: &'a Shared, publisher: u64) -> Self {
        let queue = shared.listings.queues.lock().entry(publisher).or_default().clone();
        Self { shared, queue, own: Unsigned::default(), signed: shared.outlet.signed() }
    }

    /// Waits until `rows` may go to the sequencer.
    pub(crate) async fn admit(&mut self, rows: &Rows) {
        let (cold, _) = self.count(rows);
        if cold == 0 {
            return;
        }
        if self.own.left(*self.signed.borrow()) + cold <= OWN_SYMBOLS {
            return self.own.add(self.due(), cold);
        }
        let Queue { unsigned, listing, began } = &mut *self.queue.lock().await;
        let began = began.get_or_insert_with(Instant::now);
        let now = || began.elapsed().as_nanos() as Nanos;
        if let debt @ 1.. = listing.ready_at(LISTING, 0.0) - now() {
            sleep(Duration::from_nanos(debt as u64)).await;
        }
        let room = self.most_unsigned().saturating_sub(cold);
        self.signed.wait_for(|end| unsigned.left(*end) <= room).await.ok();
        // Those ahead in the queue may have brought the same.
        let (cold, new) = self.count(rows);
        listing.spend(LISTING, new as f64, now());
        unsigned.add(self.due(), cold);
    }

    fn most_unsigned(&self) -> usize {
        let round_trip =
            self.shared.dialer.round_trips.usual(&self.shared.consensus.members().borrow().voters);
        let wait = Duration::from_nanos(self.shared.feed.epoch_ns) + 4 * round_trip;
        UNSIGNED_SYMBOLS + (wait.as_secs_f64() * WAITING_SYMBOLS_PER_S) as usize
    }

    /// The epoch that a trade would join now.
    fn due(&self) -> Epoch {
        self.shared.clock.now().and_then(|now_ns| self.shared.feed.epoch_at(now_ns)).unwrap_or_default()
    }

    /// The cold symbols in `rows`, and how many of those are new.
    fn count(&self, rows: &Rows) -> (usize, usize) {
        let (now, listed) = (self.due(), self.shared.listings.symbols.read());
        let cold = FxHashSet::from_iter(
            rows.lanes().filter(|name| listed.get(&**name).is_none_or(|last| last.is_cold(now))),
        );
        (cold.len(), cold.into_iter().filter(|name| !listed.contains_key(&**name)).count())
    }
}
