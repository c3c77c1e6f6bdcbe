//! Paces trades in *cold* symbols: those that are new, or have not traded in this page or the one before. Each takes as
//! long to sign as some hundreds of trades, and as long again at its page's end.
//!
//! Each publisher may have only so many unsigned, so they come as fast as they can be signed, and hold up only the
//! publisher that brings them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};
use tickproof_core::{Epoch, MAX_EPOCH_SYMBOLS, Nanos};
use tickproof_forest::PAGE_EPOCHS;
use tickproof_protocol::{Allowance, TokenBucket};
use tickproof_publisher::protocol::Rows;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use crate::shared::Shared;

/// A publisher's new symbols, which keeps a listing's page ends short. A whole market may open at once. Idle ones have no
/// such rate, since those held back would go idle in turn.
const LISTING: Allowance = Allowance { per_second: 10_000.0, burst: MAX_EPOCH_SYMBOLS as f64 };

/// A publisher's unsigned cold symbols, unless one batch has more. They take about 100 ms to sign.
const UNSIGNED_SYMBOLS: usize = 4096;

/// As many more may come in each second that a trade waits anyway, for its epoch's end and for the other members.
const WAITING_SYMBOLS_PER_S: f64 = 30_000.0;

/// Those that one connection may have without queueing behind its publisher's others.
const OWN_SYMBOLS: usize = 512;

#[derive(Default)]
pub(crate) struct Listings {
    /// Every symbol that has traded. A snapshot has their names in its checkpoint.
    pub(crate) symbols: RwLock<Symbols>,
    queues: parking_lot::Mutex<BTreeMap<u64, Arc<Mutex<Queue>>>>,
}

pub(crate) type Symbols = FxHashMap<Box<str>, LastTraded>;

/// The page of a symbol's last trade, or of the snapshot if that is later.
pub(crate) struct LastTraded(AtomicU64);

impl LastTraded {
    pub(crate) fn new(epoch: Epoch) -> Self {
        Self((epoch.0 / PAGE_EPOCHS).into())
    }

    pub(crate) fn set(&self, epoch: Epoch) {
        self.0.store(epoch.0 / PAGE_EPOCHS, Ordering::Relaxed);
    }

    fn is_cold(&self, now: Epoch) -> bool {
        self.0.load(Ordering::Relaxed) + 1 < now.0 / PAGE_EPOCHS
    }
}

/// What one publisher's connections take turns at.
#[derive(Default)]
struct Queue {
    unsigned: Unsigned,
    listing: TokenBucket,
    /// What the bucket's time counts from.
    began: Option<Instant>,
}

/// Cold symbols that were let in, by the epoch that they are due in.
#[derive(Default)]
struct Unsigned(VecDeque<(Epoch, usize)>);

impl Unsigned {
    /// Their number, once the epochs before `signed` are.
    fn left(&mut self, signed: Epoch) -> usize {
        while self.0.pop_front_if(|(due, _)| *due < signed).is_some() {}
        self.0.iter().map(|(_, count)| count).sum()
    }

    fn add(&mut self, due: Epoch, count: usize) {
        match self.0.back_mut() {
            Some((last, sum)) if *last >= due => *sum += count,
            _ => self.0.push_back((due, count)),
        }
    }
}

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
        let names = rows.submissions().map_while(Result::ok).map(|trade| trade.symbol);
        let cold =
            FxHashSet::from_iter(names.filter(|name| listed.get(*name).is_none_or(|last| last.is_cold(now))));
        (cold.len(), cold.into_iter().filter(|name| !listed.contains_key(*name)).count())
    }
}
