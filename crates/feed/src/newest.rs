//! What the exchange has signed about its own machines, of which every node keeps the newest. A member with an old disk
//! learns from it of later members, and a relay that was away finds the upstreams by it.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::codec::Reader;
use tickproof_core::{FeedFile, Keyring, Rejection};
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::task::spawn_blocking;

use crate::wire::Field;

/// One kind of such a statement.
pub(crate) trait Notice: Field + Clone + PartialEq {
    const FILE: &str;
    /// The first bytes of that file, which end in its version.
    const MAGIC: &[u8];

    /// Orders them. An earlier key may have leaked, so it outranks no later one.
    fn rank(&self) -> impl Ord;

    fn verify(&self, keyring: Keyring) -> Result<(), Rejection>;
}

pub(crate) struct Newest<T> {
    keyring: Keyring,
    path: PathBuf,
    known: Mutex<Option<T>>,
    /// The one on disk.
    stored: tokio::sync::Mutex<Option<T>>,
}

impl<T: Notice> Newest<T> {
    /// Starts from the one stored in `dir`, if that verifies.
    pub fn open(file: &FeedFile, dir: &Path) -> Self {
        let (keyring, path) = (Keyring::new(file.feed, file.lowest_serial), dir.join(T::FILE));
        let read = |bytes: Bytes| T::read(&mut Reader::new(bytes.strip_prefix(T::MAGIC)?), &bytes).ok();
        let stored = std::fs::read(&path).ok().and_then(|bytes| read(bytes.into()));
        let known = stored.filter(|it| it.verify(keyring.clone()).is_ok());
        Self { keyring, path, stored: known.clone().into(), known: known.into() }
    }

    pub fn get(&self) -> Option<T> {
        self.known.lock().clone()
    }

    /// Takes and stores one that is genuine and newer.
    pub async fn offer(&self, offered: Option<T>) {
        if let Some(offered) = offered {
            let mut known = self.known.lock();
            let is_newer = known.as_ref().is_none_or(|known| known.rank() < offered.rank());
            if is_newer && offered.verify(self.keyring.clone()).is_ok() {
                *known = Some(offered);
            }
        }
        let mut stored = self.stored.lock().await;
        let Some(newest) = self.get().filter(|it| Some(it) != stored.as_ref()) else { return };
        let (path, bytes) = (self.path.clone(), [T::MAGIC, &newest.bytes()].concat());
        match spawn_blocking(move || replace(&RealDisk, &path, &bytes, Readers::All)).await {
            Ok(Err(error)) => {
                tracing::warn!(%error, path = %self.path.display(), "cannot store what the exchange has signed")
            }
            _ => *stored = Some(newest),
        }
    }
}
