//! The current relay list, and which listed node a connection comes from.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::codec::Encoded;
use tickproof_core::{Feed, FeedFile, Rejection, RelayList};
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::wire;

const FILE: &str = "relays.bin";
/// The first bytes of that file, which end in its version.
const MAGIC: &[u8] = b"TPL1";
/// How often listed names are looked up again.
const LOOKUP_EVERY: Duration = Duration::from_secs(60);
/// Lookups in flight. Each takes a thread.
const MAX_LOOKUPS: usize = 16;
/// Addresses kept for one name, whose records a relay company controls.
const MAX_ADDRESSES: usize = 8;

pub(crate) struct Roster {
    feed: Feed,
    path: PathBuf,
    exchange: Vec<String>,
    unsigned: Vec<String>,
    signed: watch::Sender<Option<Arc<RelayList>>>,
    addresses: Mutex<HashMap<Arc<str>, Vec<SocketAddr>>>,
}

impl Roster {
    /// Starts from the list stored in `dir`, if that verifies, or else from the feed file's.
    pub fn open(file: &FeedFile, dir: &Path) -> Self {
        let path = dir.join(FILE);
        let stored = std::fs::read(&path).ok();
        let stored = stored.and_then(|bytes| RelayList::from_bytes(bytes.strip_prefix(MAGIC)?).ok());
        let roster = Self {
            feed: file.feed,
            path,
            exchange: file.upstreams.clone(),
            unsigned: file.relays.clone(),
            signed: watch::Sender::new(stored.filter(|list| list.verify(&file.feed).is_ok()).map(Arc::new)),
            addresses: Mutex::default(),
        };
        roster.admit_literals();
        roster
    }

    pub fn signed(&self) -> Option<Arc<RelayList>> {
        self.signed.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Option<Arc<RelayList>>> {
        self.signed.subscribe()
    }

    pub fn serial(&self) -> u64 {
        self.signed.borrow().as_ref().map_or(0, |list| list.serial)
    }

    /// Where the listed relays serve the feed.
    pub fn relays(&self) -> Vec<String> {
        let signed = self.signed.borrow();
        let relays = signed.as_ref().map_or(&self.unsigned, |list| &list.relays);
        relays.iter().map(|relay| wire::endpoint(relay).to_owned()).collect()
    }

    /// Takes `list` if it is newer than the current one, and says whether it was.
    pub fn offer(&self, list: RelayList) -> Result<bool, Rejection> {
        if list.serial <= self.serial() {
            return Ok(false);
        }
        list.verify(&self.feed)?;
        let newer = self.signed.send_if_modified(|current| {
            let newer = current.as_ref().is_none_or(|current| current.serial < list.serial);
            if newer {
                tracing::info!(serial = list.serial, relays = list.relays.len(), "took a new relay list");
                *current = Some(Arc::new(list));
            }
            newer
        });
        self.admit_literals();
        Ok(newer)
    }

    /// How many listed nodes live at `ip`.
    pub fn listed_at(&self, ip: IpAddr) -> usize {
        self.addresses.lock().values().filter(|all| all.iter().any(|address| address.ip() == ip)).count()
    }

    /// The entry of the node that listens at `address`.
    pub fn name(&self, address: SocketAddr) -> Option<Arc<str>> {
        let addresses = self.addresses.lock();
        addresses.iter().filter(|(_, all)| all.contains(&address)).map(|(name, _)| name).min().cloned()
    }

    /// Stores each new list, and keeps the addresses of names up to date.
    pub async fn maintain(&self) {
        let mut changes = self.watch();
        let store = async {
            let mut changes = self.watch();
            changes.mark_changed();
            while changes.changed().await.is_ok() {
                if let Err(error) = self.signed().map_or(Ok(()), |list| self.store(&list)) {
                    tracing::warn!(%error, path = %self.path.display(), "cannot store the relay list");
                }
            }
        };
        let look_up = async {
            loop {
                self.look_up().await;
                let _ = timeout(LOOKUP_EVERY, changes.changed()).await;
            }
        };
        tokio::join!(store, look_up);
    }

    /// Brings the entries in line with the list. Those that are IP addresses need no lookup.
    fn admit_literals(&self) {
        let mut addresses = self.addresses.lock();
        let mut old = std::mem::take(&mut *addresses);
        for name in self.relays().iter().chain(&self.exchange) {
            let known = old.remove(name.as_str()).unwrap_or_else(|| name.parse().into_iter().collect());
            addresses.entry(name.as_str().into()).or_insert(known);
        }
    }

    /// A name that fails to resolve keeps its old addresses.
    async fn look_up(&self) {
        let mut names: Vec<Arc<str>> = self.addresses.lock().keys().cloned().collect();
        let mut lookups = JoinSet::new();
        loop {
            while lookups.len() < MAX_LOOKUPS
                && let Some(name) = names.pop()
            {
                lookups.spawn(async move {
                    let found = tokio::net::lookup_host(&*name).await.ok()?.take(MAX_ADDRESSES).collect();
                    Some((name, found))
                });
            }
            let Some(done) = lookups.join_next().await else { return };
            if let Ok(Some((name, found))) = done {
                self.addresses.lock().entry(name).and_modify(|known| *known = found);
            }
        }
    }

    fn store(&self, list: &RelayList) -> io::Result<()> {
        replace(&RealDisk, &self.path, &[MAGIC, &list.to_bytes()].concat(), Readers::All).map(drop)
    }
}
