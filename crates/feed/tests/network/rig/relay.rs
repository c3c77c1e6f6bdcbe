//! A follower with nothing but a record of its events.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tempfile::TempDir;
use tickproof_core::{Epoch, FeedFile};
use tickproof_feed::{Config, Event, Follower};
use tickproof_forest::View;
use tickproof_ops::Registry;

use super::{Exchange, eventually};

pub struct Relay {
    pub follower: Follower,
    pub address: String,
    pub seen: Arc<Mutex<Seen>>,
    registry: Registry,
    dir: TempDir,
}

#[derive(Default)]
pub struct Seen {
    pub view: Option<Arc<View>>,
    /// Each view's newest epoch, and when it came.
    pub epochs: Vec<(Epoch, Instant)>,
    pub list_serial: u64,
}

impl Relay {
    /// An unlisted relay that follows `upstreams`.
    pub fn of(exchange: &Exchange, upstreams: &[&String]) -> Self {
        Self::in_folder(exchange, upstreams, TempDir::new().unwrap())
    }

    pub fn in_folder(exchange: &Exchange, upstreams: &[&String], dir: TempDir) -> Self {
        let upstreams = upstreams.iter().copied().cloned().collect();
        Self::start(&exchange.file, super::listener().0, dir, |config| config.upstreams = upstreams)
    }

    pub fn start(
        file: &FeedFile,
        listener: TcpListener,
        dir: TempDir,
        adjust: impl FnOnce(&mut Config),
    ) -> Self {
        let (address, seen) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Seen::default())));
        let mut config = Config::new(file.clone(), dir.path());
        adjust(&mut config);
        let record = seen.clone();
        let follower = Follower::start(config, move |event| record.lock().note(event)).unwrap();
        follower.listen(listener).unwrap();
        let mut registry = Registry::default();
        follower.register(&mut registry);
        Self { follower, address: address.to_string(), seen, registry, dir }
    }

    /// Stops it, and keeps its folder.
    pub fn stop(self) -> TempDir {
        self.dir
    }

    pub fn dir(&self) -> &std::path::Path {
        self.dir.path()
    }

    pub fn metric(&self, name: &str) -> f64 {
        super::metric(&self.registry, name)
    }

    pub fn view(&self) -> Arc<View> {
        self.seen.lock().view.clone().unwrap()
    }

    /// Waits until it has rebuilt `more` epochs beyond those that the exchange has signed so far.
    #[track_caller]
    pub fn passes(&self, exchange: &Exchange, more: u64) {
        self.reaches(Epoch(exchange.view().end().0 + more));
    }

    /// Waits until it has rebuilt the epochs before `end`.
    #[track_caller]
    pub fn reaches(&self, end: Epoch) {
        eventually("the relay caught up", || {
            self.seen.lock().view.as_ref().is_some_and(|view| view.end() >= end)
        });
    }

    /// How often a view did not follow on from the one before. None may go back.
    pub fn jumps(&self) -> usize {
        let epochs = &self.seen.lock().epochs;
        assert!(epochs.is_sorted_by(|earlier, later| earlier.0 < later.0));
        epochs.windows(2).filter(|pair| pair[0].0.next() != pair[1].0).count()
    }
}

impl Seen {
    fn note(&mut self, event: Event) {
        match event {
            Event::View(view, _) => {
                self.epochs.push((view.latest().unwrap().epoch(), Instant::now()));
                self.view = Some(view);
            }
            Event::Relays(list) => self.list_serial = list.serial,
            Event::Filled => {}
        }
    }
}
