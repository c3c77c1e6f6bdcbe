//! What all of a relay's threads see.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;
use tickproof_delivery::relay::{Census, Stats};
use tickproof_udp::Sent;

use crate::Config;
use crate::backlog::Backlog;
use crate::files::Files;
use crate::health::Health;
use crate::heaviest::Heaviest;
use crate::mailbox::{Mail, Mailbox};

pub(crate) struct Shared {
    pub config: Config,
    pub census: Arc<Census>,
    pub files: Files,
    pub backlog: Backlog,
    /// By worker.
    pub mailboxes: Vec<Arc<Mailbox>>,
    /// By worker.
    pub reports: Vec<Mutex<Report>>,
    pub heaviest: Mutex<Heaviest>,
    pub health: Mutex<Health>,
    /// Connections that found no open file.
    pub turned_away: AtomicU64,
    pub is_draining: AtomicBool,
}

/// How a worker stood when it last looked up from its work.
#[derive(Clone, Copy, Default)]
pub(crate) struct Report {
    pub machine: Stats,
    pub sent: Sent,
    pub writes: u64,
    /// Bytes that sockets have not taken yet.
    pub unsent_bytes: usize,
    pub evicted: u64,
    pub delayed: u64,
    pub load: f64,
    /// From when it has no time for a new connection, unless it gets through its work first.
    pub backed_up_at: Option<Instant>,
}

impl Shared {
    pub fn new(config: Config, mailboxes: Vec<Arc<Mailbox>>) -> Self {
        Self {
            census: Arc::default(),
            files: Files::new(config.limits.files),
            backlog: Backlog::default(),
            reports: mailboxes.iter().map(|_| Mutex::default()).collect(),
            mailboxes,
            heaviest: Mutex::default(),
            health: Mutex::default(),
            turned_away: 0.into(),
            is_draining: false.into(),
            config,
        }
    }

    pub fn tell_workers(&self, mail: impl Fn() -> Mail) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(mail()));
    }

    /// The most subscribers that it admits.
    pub fn max_subscribers(&self) -> usize {
        let limits = &self.config.limits;
        let by_files = if self.config.uses_datagrams() { usize::MAX } else { self.files.max_streams() };
        limits.subscribers.min(limits.queries).min(by_files)
    }
}
