//! Relays that lie: a proxy in front of an honest relay, which knows nothing of it.

mod orders;
mod proxy;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::RwLock;
use rustix::process::{Resource, getrlimit};
use tickproof_core::Feed;
use tickproof_relay::{Config, Relay};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub use orders::told;
pub use tickproof_liar::{Doctor, Mode, Session, Treatment, Victim};

/// How soon new orders take effect.
const ORDERS_EVERY: Duration = Duration::from_millis(50);
/// How often the doctor looks for a new view while nobody waits for it.
const OBSERVE_EVERY: Duration = Duration::from_millis(20);

/// A running liar, honest until ordered otherwise. Dropping it stops it.
///
/// Each subscriber costs it three open files, so it holds a third as many as an honest relay.
pub struct Liar {
    relay: Arc<Relay>,
    address: SocketAddr,
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
}

type Job = (Victim, oneshot::Sender<Option<Vec<u8>>>);

struct Shared {
    feed: Feed,
    honest: SocketAddr,
    orders: RwLock<Option<Mode>>,
    told: AtomicU64,
    /// Bounded by the connections, as each waits for its one job.
    jobs: mpsc::Sender<Job>,
}

impl Shared {
    fn orders(&self) -> Option<Mode> {
        *self.orders.read()
    }

    async fn doctored(&self, victim: Victim) -> Option<Vec<u8>> {
        let (done, lie) = oneshot::channel();
        self.jobs.send((victim, done)).ok()?;
        lie.await.ok()?
    }
}

impl Liar {
    /// Starts an honest relay on a private port, and serves `listener` from it. Needs a Tokio runtime.
    pub fn start(mut config: Config, listener: TcpListener) -> Result<Self> {
        let (feed, address) = (config.feed.feed, listener.local_addr()?);
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        config.limits.files = config.limits.files.min(files / 3);
        let most = config.limits.files;
        listener.set_nonblocking(true)?;
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let relay = Arc::new(Relay::start(config, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?)?);
        let (jobs, waiting) = mpsc::channel();
        let watched = Arc::downgrade(&relay);
        thread::Builder::new().name("doctor".into()).spawn(move || run_doctor(&watched, &waiting))?;
        let shared =
            Arc::new(Shared { feed, honest: relay.address(), orders: None.into(), told: 0.into(), jobs });
        let mut tasks = JoinSet::new();
        tasks.spawn(accept(listener, shared.clone(), most));
        Ok(Self { relay, address, shared, tasks })
    }

    /// Where subscribers connect.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The honest relay behind it.
    pub fn relay(&self) -> &Relay {
        &self.relay
    }

    /// Starts lying, or with `None` stops, also on open connections.
    pub fn order(&self, mode: Option<Mode>) {
        *self.shared.orders.write() = mode;
    }

    /// The lies told so far.
    pub fn told(&self) -> u64 {
        self.shared.told.load(Relaxed)
    }

    /// From now on takes its orders from a file that holds a mode's name or `honest`, and reports for [`told`].
    pub fn obey(&mut self, orders: PathBuf) -> Result<()> {
        self.order(orders::read_orders(&orders)?);
        let shared = self.shared.clone();
        self.tasks.spawn(async move {
            let mut reported = None;
            loop {
                // A file that is being rewritten leaves the orders as they were.
                if let Ok(mode) = orders::read_orders(&orders) {
                    *shared.orders.write() = mode;
                }
                let told = shared.told.load(Relaxed);
                if reported != Some(told) && orders::report(&orders, told).is_ok() {
                    reported = Some(told);
                }
                tokio::time::sleep(ORDERS_EVERY).await;
            }
        });
        Ok(())
    }
}

/// Holds at most `most` connections, so that a crowd leaves the relay behind it the files for its history.
async fn accept(listener: tokio::net::TcpListener, shared: Arc<Shared>, most: usize) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= most {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((stream, _)) => {
                let shared = shared.clone();
                connections.spawn(async move { proxy::serve(&shared, stream).await });
            }
            // Out of files: wait for some connection to end.
            Err(_) => tokio::time::sleep(ORDERS_EVERY).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

/// Serves all who wait from one fork, so the cost of forking does not grow with the subscribers.
fn run_doctor(relay: &Weak<Relay>, waiting: &mpsc::Receiver<Job>) {
    let mut doctor = Doctor::new(rand::random());
    loop {
        let first = waiting.recv_timeout(OBSERVE_EVERY);
        let (victims, replies): (Vec<_>, Vec<_>) = first.into_iter().chain(waiting.try_iter()).unzip();
        let Some(view) = relay.upgrade().map(|relay| relay.view()) else { return };
        view.into_iter().for_each(|view| doctor.observe(view));
        if !victims.is_empty() {
            replies.into_iter().zip(doctor.lies(&victims)).for_each(|(reply, lie)| _ = reply.send(lie));
        }
    }
}
