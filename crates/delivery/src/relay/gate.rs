//! What a driver gives the machine on a closed feed: the judge of tokens, and the accounts of their holders.

use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tickproof_core::{Nanos, PublicKey};
use tickproof_protocol::{Show, TokenBucket};

/// Says whose token opens the feed. Each reason is for people, and has no token in it.
pub trait Gate: Send + Sync {
    /// The time since 1970.
    fn now(&self) -> Nanos;

    /// Checks a token, and that its holder has shown it to this relay. That may take two signatures' time.
    fn admit(&self, show: &Show<'_>) -> Result<Grant, String>;

    /// Why a token that was once admitted no longer would be, if so.
    fn lapse(&self, grant: &Grant) -> Option<String>;

    /// Hears that a holder, or one of its queries, has been refused.
    fn note_refusal(&self, account: &Account, reason: &str);
}

/// A token that has been checked.
pub struct Grant {
    /// Its holder's.
    pub account: Arc<Account>,
    /// The key that signed it.
    pub issuer_key: PublicKey,
    /// When it expires, since 1970.
    pub expires: Nanos,
    /// What it allows.
    pub rights: Rights,
}

/// A token's limits. Each holds at each relay by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rights {
    /// Queries at once, over all of the holder's leases.
    pub queries: Option<u32>,
    /// The shortest step of a query.
    pub step: Option<Nanos>,
    /// Bytes a second, over all of those leases.
    pub bytes_per_second: Option<u64>,
    /// How long ago a query's first window may start.
    pub history: Option<Nanos>,
}

/// One holder at one relay. All of its machines share it.
#[derive(Default)]
pub struct Account {
    /// The name of the issuer that vouches for it.
    pub issuer: String,
    /// That issuer's name for it.
    pub holder: String,
    /// The queries that it has now.
    pub queries: AtomicU32,
    pub(super) ration: Mutex<TokenBucket>,
    usage: Mutex<Usage>,
}

/// What a holder has had since it was last written down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Queries that were opened.
    pub started: u64,
    /// Results that were proven, changed or not. One that is sent again counts once.
    pub results: u64,
    /// Bytes sent, without the transport's headers.
    pub bytes: u64,
    /// The time for which it had a lease, summed over its leases.
    pub connected: Nanos,
}

impl Account {
    /// One that has used nothing.
    pub fn new(issuer: String, holder: String) -> Self {
        Self { issuer, holder, ..Self::default() }
    }

    /// Adds to its usage.
    pub fn add(&self, more: Usage) {
        let mut usage = lock(&self.usage);
        usage.started += more.started;
        usage.results += more.results;
        usage.bytes += more.bytes;
        usage.connected += more.connected;
    }

    /// Its usage, which starts again from nothing.
    pub fn take(&self) -> Usage {
        std::mem::take(&mut lock(&self.usage))
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
