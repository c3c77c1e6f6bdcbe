//! The epochs of a relay's open page, kept across a clean stop, and a crash while the feed stands still.
//!
//! The forest stores only whole pages, and a relay fetches the rest again. But if the feed has stopped because the
//! exchange lost its disks, relays have the only copy.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::{Epoch, Keyring};
use tickproof_disk::{Readers, RealDisk, replace};
use tickproof_forest::{Checkpoint, Forest, ForestError, PAGE_EPOCHS, SignedEpoch, View};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::node::Node;

const FILE: &str = "tail.bin";
/// The first bytes of that file, which end in its version. Then come the checkpoint, or none, and the epochs.
const MAGIC: &[u8] = b"TPT1";

/// The feed stands still once an epoch is this late, which is longer than an election takes.
const STILL_TIME: Duration = Duration::from_secs(1);

/// Moves the forest on by as much of the stored tail as verifies.
pub(super) fn load(dir: &Path, forest: &mut Forest) {
    let Ok(bytes) = fs::read(dir.join(FILE)) else { return };
    if let Err(error) = follow(bytes.strip_prefix(MAGIC).unwrap_or_default(), forest) {
        tracing::warn!(%error, "cannot read all of the open page, which is fetched again");
    }
}

fn follow(bytes: &[u8], forest: &mut Forest) -> Result<(), ForestError> {
    let (reader, keyring) = (&mut Reader::new(bytes), &mut Keyring::new(*forest.view().feed(), 0));
    let checkpoint =
        Some(reader.blob()?).filter(|it| !it.is_empty()).map(Checkpoint::from_bytes).transpose()?;
    // The forest does not store every checkpoint.
    if let Some(checkpoint) = checkpoint.filter(|it| it.epoch() >= forest.view().end()) {
        forest.jump(&checkpoint, keyring)?;
    }
    while !reader.rest().is_empty() {
        let signed = SignedEpoch::from_bytes(reader.blob()?)?;
        if signed.epoch() != forest.view().end() {
            break;
        }
        forest.follow(Arc::new(signed), keyring)?;
    }
    Ok(())
}

/// Stores a node's tail.
pub(super) struct Tail {
    path: PathBuf,
    /// Where the stored one ends.
    stored: Mutex<Epoch>,
}

impl Tail {
    /// `end` is where the forest ends after [`load`].
    pub fn new(dir: &Path, end: Epoch) -> Arc<Self> {
        Arc::new(Self { path: dir.join(FILE), stored: end.into() })
    }

    /// Does so each time that the feed stops.
    pub async fn keep(self: Arc<Self>, node: Arc<Node>) {
        let mut views = node.views.subscribe();
        while views.changed().await.is_ok() {
            while let Ok(Ok(())) = timeout(STILL_TIME + node.epoch_time(), views.changed()).await {}
            let (tail, node) = (self.clone(), node.clone());
            spawn_blocking(move || tail.store(&node)).await.ok();
        }
    }

    /// Blocks.
    pub fn store(&self, node: &Node) {
        let mut stored = self.stored.lock();
        let Some(view) = node.view().filter(|view| view.end() > *stored) else { return };
        match replace(&RealDisk, &self.path, &encoded(&view), Readers::All) {
            Ok(_) => *stored = view.end(),
            Err(error) => tracing::warn!(%error, "cannot store the open page"),
        }
    }
}

fn encoded(view: &View) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    bytes.put_blob(&view.checkpoint().map(|checkpoint| checkpoint.to_bytes()).unwrap_or_default());
    let open = view.end().0 / PAGE_EPOCHS * PAGE_EPOCHS..view.end().0;
    open.map_while(|epoch| view.epoch(Epoch(epoch)).ok())
        .for_each(|signed| bytes.put_blob(&signed.to_bytes()));
    bytes
}
