//! The newest [lineup](SignedLineup) of the exchange, which every node keeps. A restored member learns from it of those
//! that joined after its backup, and a relay that was away finds the upstreams by it.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::codec::Reader;
use tickproof_core::{FeedFile, Keyring};
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::task::spawn_blocking;

use crate::wire::{Field, SignedLineup};

const FILE: &str = "lineup.bin";
/// The first bytes of that file, which end in its version.
const MAGIC: &[u8] = b"TPM1";

pub(crate) struct NewestLineup {
    keyring: Keyring,
    path: PathBuf,
    known: Mutex<Option<SignedLineup>>,
    /// The one on disk.
    stored: tokio::sync::Mutex<Option<SignedLineup>>,
}

impl NewestLineup {
    /// Starts from the one stored in `dir`, if that verifies.
    pub fn open(file: &FeedFile, dir: &Path) -> Self {
        let (keyring, path) = (Keyring::new(file.feed, file.lowest_serial), dir.join(FILE));
        let read =
            |bytes: Bytes| SignedLineup::read(&mut Reader::new(bytes.strip_prefix(MAGIC)?), &bytes).ok();
        let stored = std::fs::read(&path).ok().and_then(|bytes| read(bytes.into()));
        let known = stored.filter(|it| it.verify(keyring.clone()).is_ok());
        Self { keyring, path, stored: known.clone().into(), known: known.into() }
    }

    pub fn get(&self) -> Option<SignedLineup> {
        self.known.lock().clone()
    }

    /// Takes and stores one that is genuine and newer.
    pub async fn offer(&self, offered: Option<SignedLineup>) {
        if let Some(offered) = offered {
            let mut known = self.known.lock();
            let is_newer = known.as_ref().is_none_or(|known| known.rank() < offered.rank());
            if is_newer && offered.verify(self.keyring.clone()).is_ok() {
                *known = Some(offered);
            }
        }
        let mut stored = self.stored.lock().await;
        let Some(newest) = self.get().filter(|it| Some(it) != stored.as_ref()) else { return };
        let (path, bytes) = (self.path.clone(), [MAGIC, &newest.bytes()].concat());
        match spawn_blocking(move || replace(&RealDisk, &path, &bytes, Readers::All)).await {
            Ok(Err(error)) => tracing::warn!(%error, path = %self.path.display(), "cannot store the lineup"),
            _ => *stored = Some(newest),
        }
    }
}
