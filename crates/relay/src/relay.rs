//! Starts, drains and stops a relay.

use std::fs;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use mio::{Poll, Waker};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tickproof_disk::Lock;
use tickproof_feed::{Event, Follower};
use tickproof_forest::{PAGE_EPOCHS, View};
use tickproof_ops::Registry;

use crate::admission::Admission;
use crate::backlog::{self, Backlog};
use crate::budget::Budget;
use crate::config::MAX_LINGER;
use crate::disk::DiskLimit;
use crate::door::Door;
use crate::health::Health;
use crate::mail::{Mail, Mailbox};
use crate::metrics::{self, Metrics};
use crate::worker::Worker;
use crate::{Config, datagram, upkeep};

/// A running relay, on threads of its own. Dropping it stops it at once.
pub struct Relay {
    address: SocketAddr,
    shared: Arc<Shared>,
    follower: Arc<Follower>,
    /// They end the threads that read no mail.
    closers: [Waker; 2],
    /// Wakes the upkeep thread, and ends it when dropped.
    upkeep: Option<mpsc::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
    /// Last, so that it outlasts whatever writes to the folder.
    _lock: Lock,
}

/// What all of a relay's threads see.
pub(crate) struct Shared {
    pub config: Config,
    pub admission: Admission,
    pub budget: Budget,
    pub backlog: Backlog,
    pub mailboxes: Vec<Arc<Mailbox>>,
    /// One for each worker, or none.
    pub udp: Vec<UdpSocket>,
    pub metrics: Metrics,
    pub health: Mutex<Health>,
    stalled: AtomicBool,
}

impl Relay {
    /// Follows the feed, and serves subscribers and downstream relays on `listener`.
    pub fn start(config: Config, listener: TcpListener) -> Result<Self> {
        ensure!((1..=255).contains(&config.threads), "a relay takes 1 to 255 threads");
        ensure!(config.linger <= MAX_LINGER, "a relay lingers for at most {MAX_LINGER:?}");
        ensure!(
            config.certificate.is_some() || !config.tls_only,
            "a relay needs a certificate to use only TLS"
        );
        let _lock = fs::create_dir_all(&config.dir)
            .and_then(|()| Lock::folder(&config.dir))
            .with_context(|| format!("cannot use {}", config.dir.display()))?;
        let address = listener.local_addr()?;
        let polls = (0..config.threads).map(|_| Poll::new()).collect::<Result<Vec<_>, _>>()?;
        let shared = Arc::new(Shared::new(config, address, &polls)?);
        let (door, close_door) =
            Door::new(listener, shared.admission.max_sockets).context("cannot set up the listener")?;
        let (inbox, close_inbox) = datagram::Inbox::new(&shared.udp)?;
        let closers = [close_door, close_inbox];
        let follower = Arc::new(follow(&shared, address.port())?);
        let (upkeep, asked) = mpsc::channel();
        let mut relay =
            Self { address, shared, follower, closers, upkeep: Some(upkeep), threads: Vec::new(), _lock };
        let follower = relay.follower.clone();
        upkeep::look(&relay.shared, &follower);
        relay.spawn("relay-upkeep", move |shared| upkeep::run(shared, &follower, &asked))?;
        for (index, poll) in polls.into_iter().enumerate() {
            let follower = relay.follower.clone();
            relay
                .spawn("relay-live", move |shared| Worker::new(index as u8, poll, shared, &follower).run())?;
        }
        for _ in 0..relay.shared.backlog.threads {
            relay.spawn("relay-backlog", backlog::run)?;
        }
        relay.spawn("relay-door", |shared| door.run(shared))?;
        relay.spawn("relay-inbox", |shared| inbox.run(shared))?;
        Ok(relay)
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The newest epoch that it has rebuilt, and all before.
    pub fn view(&self) -> Option<Arc<View>> {
        self.shared.backlog.view()
    }

    /// How many connections have a query.
    pub fn subscribers(&self) -> usize {
        self.shared.admission.seats.used()
    }

    /// Refuses new queries and asks subscribers to move. Each is served until it has.
    pub fn drain(&self) {
        self.shared.admission.draining.store(true, Relaxed);
        self.shared.tell_workers(|| Mail::Drain);
    }

    /// Reads the certificate's files now, without waiting for its next look at them.
    pub fn reload(&self) {
        self.upkeep.iter().for_each(|upkeep| _ = upkeep.send(()));
    }

    /// Adds its metrics.
    pub fn register(&self, registry: &mut Registry) {
        self.follower.register(registry);
        metrics::register(&self.shared, registry);
    }

    /// A check that says why subscribers should not be sent here, if so.
    pub fn readiness(&self) -> impl Fn() -> Result<(), String> + Send + Sync + use<> {
        let (shared, follower) = (self.shared.clone(), self.follower.clone());
        move || {
            let draining = shared.admission.draining.load(Relaxed).then(|| "draining".into());
            draining
                .or_else(|| shared.health.lock().faults.first().cloned())
                .map_or_else(|| follower.ready(), Err)
        }
    }

    fn spawn(&mut self, name: &str, body: impl FnOnce(&Shared) + Send + 'static) -> Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || body(&shared))?);
        Ok(())
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.closers.iter().for_each(|closer| drop(closer.wake()));
        self.shared.tell_workers(|| Mail::Stop);
        self.shared.backlog.stop();
        self.upkeep = None;
        for thread in self.threads.drain(..) {
            if thread.join().is_err() && !thread::panicking() {
                panic!("a thread of the relay panicked");
            }
        }
    }
}

impl Shared {
    fn new(config: Config, address: SocketAddr, polls: &[Poll]) -> Result<Self> {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let bind = || {
            let warn = |error: &_| tracing::warn!(%address, %error, "no UDP port, so all updates go by TCP");
            polls.iter().map(|_| datagram::bind(address)).collect::<Result<_, _>>().inspect_err(warn).ok()
        };
        Ok(Self {
            admission: Admission::new(config.limits, files),
            budget: Budget::new(&config.feed.feed, config.limits.query_bytes_per_second),
            backlog: Backlog::new(2 * config.threads),
            mailboxes: polls
                .iter()
                .map(|poll| Mailbox::new(poll.registry()).map(Arc::new))
                .collect::<Result<_, _>>()?,
            udp: (config.datagrams && !config.tls_only).then(bind).flatten().unwrap_or_default(),
            metrics: Metrics::default(),
            health: Mutex::default(),
            stalled: AtomicBool::new(false),
            config,
        })
    }

    /// Whether the exchange has gone quiet.
    pub fn is_stalled(&self) -> bool {
        self.stalled.load(Relaxed)
    }

    fn tell_workers(&self, mail: impl Fn() -> Mail) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(mail()));
    }
}

fn follow(shared: &Arc<Shared>, port: u16) -> Result<Follower> {
    let config = &shared.config;
    let disk = config.limits.disk_bytes.map(|bytes| Mutex::new(DiskLimit::new(bytes, config.retention())));
    let following = tickproof_feed::Config {
        retention: config.retention(),
        upstreams: config.upstreams.clone(),
        limits: tickproof_feed::Limits { slots: config.feed_slots, ..tickproof_feed::Limits::RELAY },
        ..tickproof_feed::Config::new(config.feed.clone(), config.dir.clone(), port)
    };
    let limit_disk = move |view: &View| disk.iter().for_each(|disk| disk.lock().enforce(view));
    let shared = shared.clone();
    let handle = move |event| match event {
        Event::View(view) => {
            shared.tell_workers(|| Mail::View(view.clone(), Instant::now()));
            let first = shared.backlog.view().is_none();
            shared.backlog.set_view(view.clone());
            if first || view.end().0.is_multiple_of(PAGE_EPOCHS) {
                limit_disk(&view);
            }
        }
        Event::Stalled(stalled) => {
            shared.stalled.store(stalled, Relaxed);
            if stalled {
                shared.tell_workers(|| Mail::Stalled);
            }
        }
        Event::Relays(list) => shared.tell_workers(|| Mail::Relays(list.clone())),
        // A query that lacks a file tries again at every tick.
        Event::Filled => shared.backlog.view().iter().for_each(|view| limit_disk(view)),
    };
    Ok(Follower::start(following, handle)?)
}
