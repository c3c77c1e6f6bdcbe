//! Shares the server's memory out among results, of which a list of trades can be of any size.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tickproof_client::Client;

use crate::log::End;
use crate::topic::Topic;

/// A trade takes about 10 bytes in a proof, and up to 640 as a value and as text, with room to grow.
const BYTES_PER_PROOF_BYTE: u64 = 64;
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
    lists_trades: bool,
    /// How many bytes the client had received by its last result.
    received: u64,
}

impl Memory {
    pub fn new(most: u64) -> Arc<Self> {
        Arc::new(Self { most, used: 0.into() })
    }

    pub fn share(self: &Arc<Self>, topic: &Topic) -> Share {
        Share { memory: self.clone(), bytes: 0, lists_trades: topic.query.columns.is_empty(), received: 0 }
    }
}

impl Share {
    /// Counts the `kept` results, and the one that the client is still receiving.
    pub fn weigh(&mut self, client: &Client, kept: u64) -> Result<(), End> {
        let proof_bytes = if self.lists_trades { client.stats().counts.bytes - self.received } else { 0 };
        self.claim(kept, proof_bytes * BYTES_PER_PROOF_BYTE)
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

    /// Call with each result of the client.
    pub fn note_result(&mut self, client: &Client) {
        if self.lists_trades {
            self.received = client.stats().counts.bytes;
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
