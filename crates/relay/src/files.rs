//! Shares out the files that the process may open.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tickproof_delivery::relay::User;

/// Open files kept for history, upstreams, downstream relays and metrics.
const MAX_OWN_FILES: usize =
    tickproof_forest::MAX_OPEN_FILES + tickproof_feed::Limits::RELAY.connections + 64;
/// One connection in this many is kept for those who have yet to ask, so that a full relay can say so.
const CONNECTIONS_PER_SPARE: usize = 100;

/// The files for subscribers' connections.
pub(crate) struct Files {
    pub max_connections: usize,
    taken: Arc<Mutex<HashMap<User, usize>>>,
}

/// One of the [`Files`], until it is dropped.
pub(crate) struct File {
    user: User,
    taken: Arc<Mutex<HashMap<User, usize>>>,
}

impl Files {
    /// For a relay that may open `files`, or as many as its process if that is fewer.
    pub fn new(files: usize) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(files, |limit| files.min(limit as usize));
        Self { max_connections: files - MAX_OWN_FILES.min(files / 4), taken: Arc::default() }
    }

    /// The connections that may have a lease.
    pub fn max_streams(&self) -> usize {
        self.max_connections - self.max_connections.div_ceil(CONNECTIONS_PER_SPARE)
    }

    pub fn taken(&self) -> usize {
        Arc::strong_count(&self.taken) - 1
    }

    pub fn are_taken(&self) -> bool {
        self.taken() >= self.max_connections
    }

    /// Fails if none is left, or `address` has its share.
    pub fn take(&self, address: IpAddr) -> Option<File> {
        let (user, mut taken) = (User::of(address), self.taken.lock());
        User::has_room(self.max_connections, self.taken(), taken.get(&user).copied().unwrap_or(0)).then(
            || {
                *taken.entry(user).or_default() += 1;
                File { user, taken: self.taken.clone() }
            },
        )
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        if let Some(left) = taken.remove(&self.user).map(|own| own - 1).filter(|left| *left > 0) {
            taken.insert(self.user, left);
        }
    }
}
