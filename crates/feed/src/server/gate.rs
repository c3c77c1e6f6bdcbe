//! Who may connect, and the allowance that each caller draws on.
//!
//! A listed node has an allowance of its own, so nobody can use it up. All strangers share one.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::Limits;
use crate::pace::Pace;
use crate::roster::Roster;

/// Connections from one IP address, beside those of listed nodes there. Loopback has no such limit.
const CONNECTIONS_PER_IP: usize = 16;
/// Connections of one listed node: a link, its fetches, and as many again that it has lost track of.
const CONNECTIONS_PER_LISTED: usize = 10;
/// Unanswered nonce roots of a listed node: all that it can have in flight, offered several times.
const LISTED_ROOTS: usize = 256;
/// Unanswered nonce roots of all strangers.
const STRANGER_ROOTS: usize = 1024;
/// Requests a second from a listed node, which sends about 100.
const LISTED_REQUESTS_PER_S: u64 = 1000;
/// Requests a second from all strangers.
const STRANGER_REQUESTS_PER_S: u64 = 4000;
/// Files that are in memory on their way to listed nodes, and to strangers.
const LISTED_TRANSFERS: usize = 6;
const STRANGER_TRANSFERS: usize = 3;

pub(super) struct Gate {
    limits: Limits,
    places: Arc<Semaphore>,
    stranger_places: Arc<Semaphore>,
    per_ip: Arc<Mutex<HashMap<IpAddr, usize>>>,
    /// At most one for each name that was ever listed.
    listed: Mutex<HashMap<Arc<str>, Arc<Allowance>>>,
    listed_files: Arc<Files>,
    strangers: Arc<Allowance>,
}

/// What one listed node, or all strangers together, may use.
pub(super) struct Allowance {
    /// The entry on the list, for a listed node.
    pub name: Option<Arc<str>>,
    pub requests: Pace,
    pub pulls: Pace,
    pub roots: Arc<Semaphore>,
    pub files: Arc<Files>,
    /// Ends a listed node's older link when it opens another.
    pub relinked: Notify,
    /// When it last took a slot from another.
    pub displaced_at: Mutex<Option<Instant>>,
}

pub(super) struct Files {
    pub transfers: Semaphore,
    pub bytes: Pace,
}

/// A connection's place, given back when it is dropped.
pub(super) struct Ticket {
    ip: IpAddr,
    per_ip: Arc<Mutex<HashMap<IpAddr, usize>>>,
    _place: OwnedSemaphorePermit,
    stranger_place: Option<OwnedSemaphorePermit>,
}

/// A connection that has said who it is.
pub(super) struct Pass {
    pub allowance: Arc<Allowance>,
    /// Where it listens, by its own word for the port.
    pub address: SocketAddr,
    _ticket: Ticket,
}

impl Gate {
    pub fn new(limits: Limits) -> Self {
        let files = |transfers, per_s| {
            Arc::new(Files { transfers: Semaphore::new(transfers), bytes: Pace::new(per_s) })
        };
        let stranger_files = files(STRANGER_TRANSFERS, limits.history_bytes_per_s / 4);
        Self {
            limits,
            places: Arc::new(Semaphore::new(limits.connections)),
            stranger_places: Arc::new(Semaphore::new(limits.strangers)),
            per_ip: Arc::default(),
            listed: Mutex::default(),
            listed_files: files(LISTED_TRANSFERS, limits.history_bytes_per_s),
            strangers: Allowance::new(None, &limits, stranger_files),
        }
    }

    pub fn connections(&self) -> usize {
        self.limits.connections - self.places.available_permits()
    }

    /// Gives a place to a connection from `ip`, before it has said anything.
    pub fn enter(&self, ip: IpAddr, roster: &Roster) -> Option<Ticket> {
        let listed = roster.listed_at(ip);
        let place = self.places.clone().try_acquire_owned().ok()?;
        let stranger_place = if listed == 0 { Some(self.stranger_place()?) } else { None };
        let mut per_ip = self.per_ip.lock();
        let open = per_ip.entry(ip).or_default();
        if *open >= CONNECTIONS_PER_IP + listed * CONNECTIONS_PER_LISTED && !ip.is_loopback() {
            return None;
        }
        *open += 1;
        Some(Ticket { ip, per_ip: self.per_ip.clone(), _place: place, stranger_place })
    }

    /// Finds the allowance of the caller that listens on `port`.
    pub fn identify(&self, mut ticket: Ticket, port: u16, roster: &Roster) -> Option<Pass> {
        let address = SocketAddr::new(ticket.ip, port);
        let allowance = if let Some(name) = roster.name(address) {
            let new = || Allowance::new(Some(name.clone()), &self.limits, self.listed_files.clone());
            self.listed.lock().entry(name.clone()).or_insert_with(new).clone()
        } else {
            ticket.stranger_place = Some(ticket.stranger_place.take().or_else(|| self.stranger_place())?);
            self.strangers.clone()
        };
        Some(Pass { allowance, address, _ticket: ticket })
    }

    fn stranger_place(&self) -> Option<OwnedSemaphorePermit> {
        self.stranger_places.clone().try_acquire_owned().ok()
    }
}

impl Allowance {
    fn new(name: Option<Arc<str>>, limits: &Limits, files: Arc<Files>) -> Arc<Self> {
        let (requests, roots) = match name {
            Some(_) => (LISTED_REQUESTS_PER_S, LISTED_ROOTS),
            None => (STRANGER_REQUESTS_PER_S, STRANGER_ROOTS),
        };
        Arc::new(Self {
            name,
            requests: Pace::new(requests),
            pulls: Pace::new(limits.pull_bytes_per_s),
            roots: Arc::new(Semaphore::new(roots)),
            files,
            relinked: Notify::new(),
            displaced_at: Mutex::default(),
        })
    }

    /// Waits for the turn of a request of `bytes`. A long one counts as many.
    pub async fn request(&self, bytes: usize) {
        self.requests.pass(1 + bytes / 1024).await;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut per_ip = self.per_ip.lock();
        if let Some(open) = per_ip.remove(&self.ip).filter(|open| *open > 1) {
            per_ip.insert(self.ip, open - 1);
        }
    }
}
