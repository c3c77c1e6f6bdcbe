//! How much a server holds at once.

use tickproof_ops::raise_open_files;

/// A client has a socket for datagrams and two connections, and a few more while it looks for a relay.
const FILES_PER_SUBSCRIPTION: usize = 4;
/// Connections beyond the readers', so that a full server still answers `/query` and health checks.
const SPARE_CONNECTIONS: usize = 512;
/// For the listener, the runtime, logs and name lookups.
const OWN_FILES: usize = 64;

/// Past a limit, a request gets status 503 at once.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open `/watch` streams.
    pub readers: usize,
    /// Subscriptions at relays. Half of them may be replaying the past.
    pub subscriptions: usize,
}

impl Limits {
    pub(crate) fn connections(&self) -> usize {
        self.readers + SPARE_CONNECTIONS
    }

    /// Slow readers need replays, and must leave room for everybody else's queries.
    pub(crate) fn replays(&self) -> usize {
        self.subscriptions.div_ceil(2)
    }

    /// Raises the process's limit on open files, and shrinks in proportion if that is not enough.
    pub(crate) fn within_open_files(self) -> Self {
        let (fixed, scaled) =
            (SPARE_CONNECTIONS + OWN_FILES, self.readers + self.subscriptions * FILES_PER_SUBSCRIPTION);
        let wanted = (fixed + scaled) as u64;
        let files = raise_open_files(wanted);
        if files >= wanted {
            return self;
        }
        let [readers, subscriptions] = [self.readers, self.subscriptions]
            .map(|limit| (limit * (files as usize).saturating_sub(fixed) / scaled).max(1));
        tracing::warn!(files, readers, subscriptions, "the limit on open files is low: raise it to {wanted}");
        Self { readers, subscriptions }
    }
}
