//! The names that publishers have had, as revocations. Every node keeps them, so that a restored exchange learns of them.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::Feed;
use tickproof_core::codec::Reader;
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::task::spawn_blocking;

use crate::wire::credentials::Revocation;
use crate::wire::{Field, invalid};

const FILE: &str = "revoked.bin";
/// The first bytes of that file, which end in its version.
const MAGIC: &[u8] = b"TPR1";

pub(crate) struct Revocations {
    feed: Feed,
    path: PathBuf,
    known: Mutex<BTreeMap<u64, Revocation>>,
    /// How many of them are on disk.
    stored: tokio::sync::Mutex<usize>,
}

impl Revocations {
    /// Starts from those stored in `dir` that verify.
    pub fn open(feed: Feed, dir: &Path) -> Self {
        let (path, read) = (dir.join(FILE), |bytes: Bytes| {
            Vec::<Revocation>::read(&mut Reader::new(bytes.strip_prefix(MAGIC)?), &bytes).ok()
        });
        let stored = std::fs::read(&path).ok().and_then(|bytes| read(bytes.into())).unwrap_or_default();
        let known = BTreeMap::from_iter(
            stored.into_iter().filter(|it| it.verify(&feed).is_ok()).map(|it| (it.publisher, it)),
        );
        Self { feed, path, stored: known.len().into(), known: known.into() }
    }

    pub fn all(&self) -> Vec<Revocation> {
        self.known.lock().values().cloned().collect()
    }

    /// Takes and stores those that are new, unless one is false.
    pub async fn offer(&self, mut offered: Vec<Revocation>) -> io::Result<()> {
        offered.retain(|it| !self.known.lock().contains_key(&it.publisher));
        let new = BTreeMap::from_iter(offered.into_iter().map(|it| (it.publisher, it)));
        new.values().try_for_each(|it| it.verify(&self.feed)).map_err(invalid)?;
        self.known.lock().extend(new);
        let (mut stored, all, path) = (self.stored.lock().await, self.all(), self.path.clone());
        if *stored < all.len() {
            let bytes = [MAGIC, &all.bytes()].concat();
            match spawn_blocking(move || replace(&RealDisk, &path, &bytes, Readers::All)).await? {
                Ok(_) => *stored = all.len(),
                Err(error) => tracing::warn!(%error, path = %self.path.display(), "cannot store revocations"),
            }
        }
        Ok(())
    }
}
