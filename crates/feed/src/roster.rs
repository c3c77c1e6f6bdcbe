//! The operator's newest relay list, its revocations, and the exchange's lineup.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tickproof_core::codec::Encoded;
use tickproof_core::{Feed, FeedFile, PublicKey, Rejection};
use tickproof_disk::{Readers, RealDisk, replace};
use tickproof_protocol::RelayList;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::newest::Newest;
use crate::revocations::Revocations;
use crate::wire::{SignedLineup, endpoint};

/// The file in a node's folder that holds its relay list.
pub const RELAYS_FILE: &str = "relays.bin";
/// The first bytes of that file, which end in its version.
const MAGIC: &[u8] = b"TPL1";

/// What [`RELAYS_FILE`] holds.
pub(crate) fn stored(list: &RelayList) -> Vec<u8> {
    [MAGIC, &list.to_bytes()].concat()
}

/// The list in that file of `dir`, unless it is absent, damaged or false.
pub fn stored_relays(feed: &Feed, dir: &Path) -> Option<RelayList> {
    let bytes = std::fs::read(dir.join(RELAYS_FILE)).ok()?;
    RelayList::from_bytes(bytes.strip_prefix(MAGIC)?).ok().filter(|list| list.verify(feed).is_ok())
}

/// The relays that a node knows of when it starts with this file and folder.
pub fn listed_relays(file: &FeedFile, dir: &Path) -> Vec<String> {
    Roster::open(file, dir).relays()
}

pub(crate) struct Roster {
    feed: Feed,
    path: PathBuf,
    /// The feed file's, which counts until there is a signed one.
    unsigned: Vec<String>,
    signed: watch::Sender<Option<Arc<RelayList>>>,
    pub revocations: Revocations,
    pub lineup: Newest<SignedLineup>,
}

impl Roster {
    /// Starts from the list stored in `dir` or the feed file's: the newer that verifies, or else the file's as it is.
    pub fn open(file: &FeedFile, dir: &Path) -> Self {
        let of_file = RelayList::of_file(file).filter(|list| list.verify(&file.feed).is_ok());
        let genuine = stored_relays(&file.feed, dir).into_iter().chain(of_file);
        let signed = watch::Sender::new(genuine.max_by_key(|list| list.serial).map(Arc::new));
        Self {
            feed: file.feed,
            path: dir.join(RELAYS_FILE),
            unsigned: file.relays.clone(),
            signed,
            revocations: Revocations::open(file.feed, dir),
            lineup: Newest::open(file, dir),
        }
    }

    pub fn signed(&self) -> Option<Arc<RelayList>> {
        self.signed.borrow().clone()
    }

    /// Shows a change at once, and then with each new list.
    pub fn watch(&self) -> watch::Receiver<Option<Arc<RelayList>>> {
        let mut changes = self.signed.subscribe();
        changes.mark_changed();
        changes
    }

    pub fn serial(&self) -> u64 {
        self.signed.borrow().as_ref().map_or(0, |list| list.serial)
    }

    /// If the feed is closed, the key of the exchange's members.
    pub fn members_key(&self) -> Option<PublicKey> {
        Some(self.signed.borrow().as_ref()?.closed.as_ref()?.members_key)
    }

    pub fn is_closed(&self) -> bool {
        self.members_key().is_some()
    }

    /// The relays, as they are listed.
    pub fn relays(&self) -> Vec<String> {
        self.read(<[String]>::to_vec)
    }

    /// Where `address` stands on the list.
    pub fn place(&self, address: &str) -> Option<usize> {
        self.read(|relays| relays.iter().position(|relay| endpoint(relay) == address))
    }

    fn read<T>(&self, read: impl FnOnce(&[String]) -> T) -> T {
        read(self.signed.borrow().as_ref().map_or(&self.unsigned, |list| &list.relays))
    }

    /// Takes `list` if it is newer than the current one.
    pub fn offer(&self, list: RelayList) -> Result<(), Rejection> {
        if list.serial <= self.serial() {
            return Ok(());
        }
        list.verify(&self.feed)?;
        self.signed.send_if_modified(|current| {
            let newer = current.as_ref().is_none_or(|current| current.serial < list.serial);
            if newer {
                tracing::info!(serial = list.serial, relays = list.relays.len(), "took a new relay list");
                *current = Some(Arc::new(list));
            }
            newer
        });
        Ok(())
    }

    /// Stores each new list.
    pub async fn store(&self) {
        let mut changes = self.watch();
        while changes.changed().await.is_ok() {
            let (Some(list), path) = (self.signed(), self.path.clone()) else { continue };
            let write = move || replace(&RealDisk, &path, &stored(&list), Readers::All);
            if let Ok(Err(error)) = spawn_blocking(write).await {
                tracing::warn!(%error, path = %self.path.display(), "cannot store the relay list");
            }
        }
    }
}
