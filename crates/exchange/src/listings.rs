//! Paces trades in *cold* symbols: those that are new, or have not traded in this page or the one before. Each takes as
//! long to sign as some hundreds of trades, and as long again at its page's end.
//!
//! Only so many come in a second, and fewer if signing is slower. That holds up only the connections that bring them.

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

/// A whole market may open at once.
const PACE: Allowance = Allowance { per_second: 10_000.0, burst: MAX_EPOCH_SYMBOLS as f64 };

/// The unsigned cold symbols of all connections together, unless one batch has more. They take about 100 ms to sign.
const SHARED_SYMBOLS: usize = 4096;

/// Those that one connection may have without queueing behind the others.
const OWN_SYMBOLS: usize = 32;

#[derive(Default)]
pub(crate) struct Listings {
    /// Every symbol that has traded. A snapshot has their names in its checkpoint.
    pub(crate) symbols: RwLock<Symbols>,
    queue: Mutex<Queue>,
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

#[derive(Default)]
struct Queue {
    unsigned: Unsigned,
    bucket: TokenBucket,
    /// What the bucket's time counts from.
    began: Option<Instant>,
}

/// Cold symbols that were let in, and the epoch that the last of them is due in.
#[derive(Default)]
pub(crate) struct Unsigned {
    count: usize,
    epoch: Epoch,
}

impl Unsigned {
    /// Their number, once the epochs before `signed` are.
    fn left(&self, signed: Epoch) -> usize {
        if signed > self.epoch { 0 } else { self.count }
    }
}

impl Listings {
    /// Waits until `rows` may go to the sequencer. `own` is their connection's, and `due` says which epoch they would join.
    pub(crate) async fn admit(
        &self,
        rows: &Rows,
        own: &mut Unsigned,
        signed: &mut watch::Receiver<Epoch>,
        due: impl Fn() -> Epoch,
    ) {
        let epoch = due();
        let cold = self.count_cold(rows, epoch);
        if cold == 0 {
            return;
        }
        let count = own.left(*signed.borrow()) + cold;
        if count <= OWN_SYMBOLS {
            *own = Unsigned { count, epoch };
            return;
        }
        let Queue { unsigned, bucket, began } = &mut *self.queue.lock().await;
        let began = began.get_or_insert_with(Instant::now);
        let now = || began.elapsed().as_nanos() as Nanos;
        if let debt @ 1.. = bucket.ready_at(PACE, 0.0) - now() {
            sleep(Duration::from_nanos(debt as u64)).await;
        }
        let has_room = |end: &Epoch| unsigned.left(*end) <= SHARED_SYMBOLS.saturating_sub(cold);
        let left = signed.wait_for(has_room).await.map_or(0, |end| unsigned.left(*end));
        // Those ahead in the queue may have brought the same.
        let cold = self.count_cold(rows, due());
        bucket.spend(PACE, cold as f64, now());
        *unsigned = Unsigned { count: left + cold, epoch: due() };
    }

    fn count_cold(&self, rows: &Rows, now: Epoch) -> usize {
        let (listed, names) =
            (self.symbols.read(), rows.submissions().map_while(Result::ok).map(|it| it.symbol));
        let is_cold = |name: &&str| listed.get(*name).is_none_or(|last| last.is_cold(now));
        names.filter(is_cold).collect::<FxHashSet<_>>().len()
    }
}
