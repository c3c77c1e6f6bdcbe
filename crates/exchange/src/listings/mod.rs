//! Paces trades in *cold* symbols: those that are new, or have not traded in this page or the one before. Each takes as
//! long to sign as some hundreds of trades, and as long again at its page's end.
//!
//! Each publisher may have only so many unsigned, so they come as fast as they can be signed, and hold up only the
//! publisher that brings them.

pub(crate) mod pacer;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tickproof_core::{Epoch, MAX_EPOCH_SYMBOLS};
use tickproof_forest::PAGE_EPOCHS;
use tickproof_protocol::{Allowance, TokenBucket};
use tokio::sync::Mutex;
use tokio::time::Instant;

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
