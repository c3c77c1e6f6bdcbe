//! Paces the listing of new symbols, each of which takes as long to sign as some hundreds of trades.
//!
//! Only so many are on their way to being signed at a time. So a listing goes as fast as the machine allows, and holds
//! up only the connections that list.

use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use tickproof_core::Epoch;
use tickproof_publisher::protocol::Rows;
use tokio::sync::{Mutex, watch};

/// The unsigned new symbols of all listers together, unless one batch has more. They take about 100 ms to sign.
const SHARED_SYMBOLS: usize = 4096;

/// Those that one connection may have without queueing behind the listers.
const OWN_SYMBOLS: usize = 32;

#[derive(Default)]
pub(crate) struct Listings {
    /// Every symbol that has traded. A snapshot has them in its checkpoint.
    pub(crate) symbols: RwLock<FxHashSet<Box<str>>>,
    shared: Mutex<Unsigned>,
}

/// New symbols that were let in, and the epoch that the last of them is due in.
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
        let new = self.count_new(rows);
        if new == 0 {
            return;
        }
        let count = own.left(*signed.borrow()) + new;
        if count <= OWN_SYMBOLS {
            *own = Unsigned { count, epoch: due() };
            return;
        }
        let mut shared = self.shared.lock().await;
        // Those ahead in the queue may have listed the same.
        let new = self.count_new(rows);
        let has_room = |end: &Epoch| shared.left(*end) <= SHARED_SYMBOLS.saturating_sub(new);
        let left = signed.wait_for(has_room).await.map_or(0, |end| shared.left(*end));
        *shared = Unsigned { count: left + new, epoch: due() };
    }

    fn count_new(&self, rows: &Rows) -> usize {
        let (listed, names) =
            (self.symbols.read(), rows.submissions().map_while(Result::ok).map(|it| it.symbol));
        names.filter(|name| !listed.contains(*name)).collect::<FxHashSet<_>>().len()
    }
}
