//! On a closed feed, gives the workers their judge of tokens, and writes down what each holder has used.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use parking_lot::Mutex;
use tickproof_delivery::relay::Gate;
use tickproof_protocol::RelayList;
use tickproof_tokens::{Accounts, Issuers, wall_clock};

use crate::Config;

/// Workers count each lease within 5 s, so a crash loses under a minute.
const WRITE_EVERY: Duration = Duration::from_secs(50);

pub(crate) struct Tokens {
    accounts: Arc<Accounts>,
    /// When the usage was last tried, and last written.
    written: Mutex<(Instant, Timestamp)>,
}

impl Default for Tokens {
    fn default() -> Self {
        Self { accounts: Arc::default(), written: (Instant::now(), Timestamp::now()).into() }
    }
}

impl Tokens {
    /// The judge under this list, if it closes the feed.
    pub fn gate(&self, config: &Config, list: &RelayList) -> Option<Arc<dyn Gate>> {
        Some(Arc::new(Issuers {
            feed: config.feed.feed,
            access: list.closed.as_deref()?.clone(),
            address: config.credentials.as_ref().map(|it| it.address().into()),
            accounts: self.accounts.clone(),
            clock: Box::new(wall_clock),
        }))
    }

    /// Writes the usage if that is due, or if the relay `is_stopping`.
    pub fn write_usage(&self, config: &Config, is_stopping: bool) {
        let (tried_at, from) = &mut *self.written.lock();
        if is_stopping || tried_at.elapsed() >= WRITE_EVERY {
            let (path, to) =
                (config.usage.clone().unwrap_or_else(|| config.dir.join("usage.jsonl")), Timestamp::now());
            *tried_at = Instant::now();
            match self.accounts.write(&path, [*from, to]) {
                Ok(()) => *from = to,
                Err(error) => {
                    tracing::error!(%error, path = %path.display(), "cannot write the holders' usage")
                }
            }
        }
    }
}
