//! Starts, drains and stops a relay.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use mio::{Poll, Waker};
use parking_lot::Mutex;
use tickproof_delivery::relay::is_worth_serving;
use tickproof_disk::Lock;
use tickproof_feed::{Event, Follower};
use tickproof_forest::{PAGE_EPOCHS, View};
use tickproof_ops::Registry;
use tickproof_udp::Port;

use crate::disk::DiskLimit;
use crate::listener::Listener;
use crate::mailbox::{Mail, Mailbox};
use crate::priority::Priority;
use crate::shared::Shared;
use crate::worker::Worker;
use crate::{Config, archive, metrics, prover, upkeep};

/// A running relay, on threads of its own. Dropping it stops it at once.
pub struct Relay {
    address: SocketAddr,
    shared: Arc<Shared>,
    follower: Arc<Follower>,
    close_listener: Waker,
    /// Wakes the upkeep thread, and ends it when dropped.
    upkeep: Option<mpsc::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
    /// Last, so that it outlasts whatever writes to the folder.
    _lock: Lock,
}

impl Relay {
    /// Follows the feed, and serves subscribers and downstream relays on `listener` and on its port for UDP.
    pub fn start(config: Config, listener: TcpListener) -> Result<Self> {
        config.check()?;
        let _lock = fs::create_dir_all(&config.dir)
            .and_then(|()| Lock::folder(&config.dir))
            .with_context(|| format!("cannot use {}", config.dir.display()))?;
        archive::mark_folder(&config)?;
        let address = listener.local_addr()?;
        let ports = bind_ports(&config, address)?;
        let polls = ports.iter().map(|_| Poll::new()).collect::<Result<Vec<_>, _>>()?;
        let mailboxes = polls.iter().map(|poll| Mailbox::new(poll.registry()).map(Arc::new));
        let shared = Arc::new(Shared::new(config, mailboxes.collect::<Result<_, _>>()?));
        let (listener, close_listener) =
            Listener::new(listener, shared.files.max_connections).context("cannot set up the listener")?;
        let follower = Arc::new(follow(&shared, address)?);
        upkeep::look(&shared, &follower);

        let ((upkeep, asked), threads) = (mpsc::channel(), Vec::new());
        let mut relay =
            Self { address, shared, follower, close_listener, upkeep: Some(upkeep), threads, _lock };
        for (index, (poll, port)) in polls.into_iter().zip(ports).enumerate() {
            relay.spawn("relay-live", Priority::Live, move |shared, follower| {
                Worker::new(index, poll, port, shared, follower).run()
            })?;
        }
        // Twice as many, since they wait for the disk.
        for _ in 0..2 * relay.shared.config.threads {
            relay.spawn("relay-backlog", Priority::Backlog, |shared, follower| {
                prover::run(shared, follower, false)
            })?;
            relay.spawn("relay-patient", Priority::Patient, |shared, follower| {
                prover::run(shared, follower, true)
            })?;
        }
        relay.spawn("relay-listener", Priority::Live, |shared, _| listener.run(shared))?;
        relay.spawn("relay-upkeep", Priority::Feed, move |shared, follower| {
            upkeep::run(shared, follower, &asked)
        })?;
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

    /// How many leases are open.
    pub fn subscribers(&self) -> usize {
        self.shared.census.held().subscribers as usize
    }

    /// Admits nobody from now on, and asks subscribers to move. Each is served until it has.
    pub fn drain(&self) {
        self.shared.is_draining.store(true, Relaxed);
        // A load balancer passes a closed port by at once, even if it checks no health.
        _ = self.close_listener.wake();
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
            let draining = shared.is_draining.load(Relaxed).then(|| "draining".into());
            let fault = draining.or_else(|| shared.health.lock().faults.first().cloned());
            fault.or_else(|| shared.stuck_worker()).map_or_else(|| follower.ready(), Err)
        }
    }

    fn spawn(
        &mut self,
        name: &str,
        priority: Priority,
        body: impl FnOnce(&Shared, &Follower) + Send + 'static,
    ) -> Result<()> {
        let (shared, follower) = (self.shared.clone(), self.follower.clone());
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
            priority.take();
            body(&shared, &follower)
        })?);
        Ok(())
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        _ = self.close_listener.wake();
        self.shared.tell_workers(|| Mail::Stop);
        self.shared.backlog.stop();
        self.upkeep = None;
        for thread in self.threads.drain(..) {
            if thread.join().is_err() && !thread::panicking() {
                panic!("a thread of the relay panicked");
            }
        }
        self.shared.tokens.write_usage(&self.shared.config, true);
    }
}

/// Each worker's UDP socket. Workers that shared one would contend for it.
fn bind_ports(config: &Config, address: SocketAddr) -> Result<Vec<Option<Port>>> {
    let bind = |_| config.uses_datagrams().then(|| Port::bind(address)).transpose();
    let mut ports = match (0..config.threads).map(bind).collect::<Result<Vec<_>, _>>() {
        Err(error) if config.raw.is_none() => {
            tracing::warn!(%address, %error, "no UDP port, so every subscriber needs a connection");
            (0..config.threads).map(|_| None).collect()
        }
        ports => ports.with_context(|| format!("cannot listen on {address} for UDP"))?,
    };
    if let Some(interface) = &config.raw {
        ports.iter_mut().flatten().try_for_each(|port| port.send_raw(interface))?;
    }
    Ok(ports)
}

fn follow(shared: &Arc<Shared>, address: SocketAddr) -> Result<Follower> {
    let config = &shared.config;
    let disk = config.limits.disk_bytes.map(|bytes| Mutex::new(DiskLimit::new(bytes, config.retention())));
    let following = tickproof_feed::Config {
        retention: config.retention(),
        archive_of: config.archive_of.clone(),
        upstreams: config.upstreams.clone(),
        credentials: config.credentials.clone(),
        datagrams: SocketAddr::new(address.ip(), config.feed_port),
        limits: config.feed_limits,
        ..tickproof_feed::Config::new(config.feed.clone(), config.dir.clone())
    };
    let limit_disk = move |view: &View| disk.iter().for_each(|disk| disk.lock().enforce(view));
    let shared = shared.clone();
    let handle = move |event| match event {
        Event::View(view, waiting) if !is_worth_serving(view.end(), waiting) => {}
        Event::View(view, _) => {
            if shared.census.held().subscribers > 0 {
                view.share_steps();
            }
            let first = shared.backlog.view().is_none();
            shared.backlog.set_view(view.clone(), || shared.tell_workers(|| Mail::View(view.clone())));
            if first || view.end().0.is_multiple_of(PAGE_EPOCHS) {
                limit_disk(&view);
            }
        }
        Event::Relays(list) => shared.tell_workers(|| Mail::Relays(list.clone())),
        Event::Filled => shared.backlog.view().iter().for_each(|view| limit_disk(view)),
    };
    Ok(Follower::start(following, handle)?)
}
