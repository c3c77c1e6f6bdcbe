//! Shares the server's memory out among results, of which a list of trades can be of any size.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use tickproof_client::{Client, Content, Event};

use crate::log::End;

/// What a trade takes as a value and as text, with room to grow.
const TRADE_BYTES: u64 = 640;
/// A result that needs no more is never refused, so heavy readers cannot stop light ones.
const LIGHT_BYTES: u64 = 4 << 20;

/// The bytes that results may take in all, and those that they do.
pub(crate) struct Memory {
    most: u64,
    used: AtomicU64,
}

/// What one client's results take. It is free again when this is dropped.
pub(crate) struct Share {
    memory: Arc<Memory>,
    bytes: u64,
}

impl Memory {
    pub fn new(most: u64) -> Arc<Self> {
        Arc::new(Self { most, used: 0.into() })
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { memory: self.clone(), bytes: 0 }
    }
}

impl Share {
    /// Counts the `kept` results, and the trades that the client is still gathering or has just `given`.
    pub fn weigh(&mut self, client: &Client, given: &Poll<Option<Event>>, kept: u64) -> Result<(), End> {
        let added = match given {
            Poll::Ready(Some(Event::Result { answer, .. }))
                if let Content::Trades(change) = answer.content() =>
            {
                change.added.len()
            }
            _ => 0,
        };
        self.claim(kept, (client.pending_trades() + added) as u64 * TRADE_BYTES)
    }

    /// Fails if the `coming` result needs over half of what is free.
    pub fn claim(&mut self, kept: u64, coming: u64) -> Result<(), End> {
        let most = self.memory.most;
        self.set(kept + coming);
        if coming <= LIGHT_BYTES.max(most.saturating_sub(self.memory.used.load(Relaxed))) {
            Ok(())
        } else if coming <= most / 2 {
            Err(End::Full)
        } else {
            Err(End::Refused(format!(
                "one result would take over {} MiB, which is a quarter of this server's memory; ask for a shorter window",
                most >> 21
            )))
        }
    }

    fn set(&mut self, bytes: u64) {
        if bytes != self.bytes {
            self.memory
                .used
                .fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}
