//! Shares out the files that the process may open, so that callers cannot take those that the disk and the members need.

use tickproof_ops::raise_open_files;

/// Enough for every cap below at its highest, and for asking the longest list of relays.
const WANTED: u64 = 16_384;

/// For the log, the history, metrics, and connections with members and the operator.
const OWN: usize = tickproof_forest::MAX_OPEN_FILES + 256;

/// Caps on the connections that others open.
#[derive(Clone, Copy)]
pub(crate) struct Caps {
    /// Handshakes under way on the TLS port.
    pub(crate) handshakes: usize,
    /// Beyond this many on that port, only members and the operator are let in.
    pub(crate) connections: usize,
    /// Those on the feed's port.
    pub(crate) feed: usize,
}

impl Caps {
    /// Raises the process's limit as far as it is allowed to, and shares that out.
    pub(crate) fn of_process() -> Self {
        let files = raise_open_files(WANTED);
        let caps = Self::within(files as usize);
        if files < WANTED {
            let connections = caps.connections;
            tracing::warn!(files, connections, "the limit on open files is low: raise it to {WANTED}");
        }
        caps
    }

    /// A quarter of what others may have is left for calling relays.
    fn within(files: usize) -> Self {
        let rest = files - OWN.min(files / 2);
        let feed = tickproof_feed::Limits::EXCHANGE.connections;
        Self {
            handshakes: (rest / 8).min(512),
            connections: (rest / 2).min(4096),
            feed: (rest / 8).min(feed),
        }
    }
}
