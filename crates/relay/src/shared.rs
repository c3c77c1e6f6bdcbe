//! What all of a relay's threads see.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tickproof_delivery::relay::{Census, Stats, User};
use tickproof_proving::Debts;
use tickproof_udp::Sent;

use crate::Config;
use crate::backlog::Backlog;
use crate::files::Files;
use crate::health::Health;
use crate::heaviest::Heaviest;
use crate::mailbox::{Mail, Mailbox};
use crate::tokens::Tokens;

/// A worker that has been behind for this long serves nobody. Under any load, each lease has a turn within a second or two.
const STUCK: Duration = Duration::from_secs(10);

pub(crate) struct Shared {
    pub config: Config,
    pub census: Arc<Census>,
    pub debts: Arc<Debts>,
    pub files: Files,
    pub backlog: Backlog,
    pub tokens: Tokens,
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
    pub panics: u64,
    pub load: f64,
    /// From when it has no time for a new connection, unless it gets through its work first.
    pub backed_up_at: Option<Instant>,
    /// Until when it had done all that was due.
    pub clear_at: Option<Instant>,
}

impl Shared {
    pub fn new(config: Config, mailboxes: Vec<Arc<Mailbox>>) -> Self {
        Self {
            census: Arc::default(),
            debts: Arc::default(),
            files: Files::new(config.limits.files),
            backlog: Backlog::default(),
            tokens: Tokens::default(),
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

    /// How near the fullest of its counted limits is to refusing a joiner, from 0 to 1 and beyond. All subscribers may
    /// come from one address, as behind a web server, so only what one address may take is counted as room.
    pub fn seats_used(&self) -> f64 {
        let (held, limits) = (self.census.held(), &self.config.limits);
        let for_joiners = (self.files.max_streams() as f64 * (1.0 - limits.reserve)) as usize;
        let counts = [
            (held.subscribers as usize, limits.subscribers),
            (held.queries as usize, limits.queries),
            (self.files.taken(), for_joiners),
        ];
        let thousandths = (0..1000).take_while(|taken| User::has_room(1000, *taken, *taken)).count();
        let fullest =
            counts.map(|(taken, limit)| taken as f64 / limit as f64).into_iter().fold(0.0, f64::max);
        fullest * 1000.0 / thousandths as f64
    }

    /// Says so if a worker has long sent nothing to those who wait, or has not looked up from its work.
    pub fn stuck_worker(&self) -> Option<String> {
        let behind = self.reports.iter().filter_map(|report| report.lock().clear_at).min()?.elapsed();
        (behind > STUCK)
            .then(|| format!("its subscribers have waited {} s for a live thread", behind.as_secs()))
    }

    /// The most subscribers that it admits.
    pub fn max_subscribers(&self) -> usize {
        let limits = &self.config.limits;
        let by_files = if self.config.uses_datagrams() { usize::MAX } else { self.files.max_streams() };
        limits.subscribers.min(limits.queries).min(by_files)
    }
}
