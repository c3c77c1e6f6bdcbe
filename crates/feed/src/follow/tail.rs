//! Brings a relay back to the epoch at which it stopped. If the exchange has lost its disks, relays have the only copy.
//!
//! The forest stores only whole pages, and only some checkpoints. So the *tail*, which is the newest checkpoint and the
//! open page, is synced at a clean stop, after a jump and while the feed stands still. The [journal] has the rest.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::{Epoch, Feed, Keyring};
use tickproof_disk::{Readers, replace};
use tickproof_forest::{
    Archive, Checkpoint, Flusher, Forest, ForestError, Kind, Location, PAGE_EPOCHS, Retention, SignedEpoch,
    View,
};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::floor;
use super::journal::{self, Journal};
use crate::node::Node;
use crate::wire;

const FILE: &str = "tail.bin";
/// The first bytes of that file, which end in its version. Then come the checkpoint, or none, and the epochs.
const MAGIC: &[u8] = b"TPT1";

const UNREAD: &str = "It may hold the only copy of acknowledged trades. Start again once the disk reads it; or if the \
    exchange runs, move the folder aside and start with an empty one";

/// The feed stands still once an epoch is this late, which is longer than an election takes.
const STILL_TIME: Duration = Duration::from_secs(1);

/// The stored tail after its first bytes, or nothing if there is none.
fn read(location: &Location) -> io::Result<Vec<u8>> {
    journal::read(location, &location.dir.join(FILE), MAGIC)
}

/// A relay of the operator's does not start without what it has failed to read, which may be the only copy of confirmed
/// trades. It would go on from before them, and deny having them. Any other relay fetches that again.
fn unless_own<T: Default>(is_own: bool, read: io::Result<T>) -> io::Result<T> {
    read.or_else(|error| {
        if is_own {
            return Err(io::Error::new(error.kind(), format!("{error}. {UNREAD}")));
        }
        tracing::warn!(%error, "cannot read the newest epochs, which are fetched again");
        Ok(T::default())
    })
}

/// Opens the folder's forest. If its own checkpoint is absent or damaged, it starts at the tail's, or else at the genesis.
pub(super) fn open_forest(
    location: &Location,
    feed: Feed,
    retention: Retention,
    is_own: bool,
) -> Result<Forest, ForestError> {
    let opened = match is_own {
        true => Archive::bind(location).map(|()| Forest::open_strictly(location.clone(), feed, retention))?,
        false => Forest::open(location.clone(), feed, retention),
    };
    if let Some(forest) = opened? {
        return Ok(forest);
    }
    let tail = unless_own(is_own, read(location))?;
    let checkpoint = Reader::new(&tail).blob().and_then(Checkpoint::from_bytes);
    match checkpoint.map(|it| Forest::restore(location.clone(), retention, &it, &mut Keyring::new(feed, 0))) {
        Err(_) | Ok(Err(ForestError::Rejected(_))) => Forest::create(location.clone(), feed, retention),
        Ok(started) => started,
    }
}

/// Moves the forest on by as much of a stored tail as verifies.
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
    location: Location,
    /// The forest's, at a relay of the operator's.
    flusher: Option<Flusher>,
    stored: Mutex<Stored>,
}

struct Stored {
    /// Where the stored tail ends.
    end: Epoch,
    /// Whether the last try to store one failed, which has been logged.
    is_failing: bool,
}

impl Tail {
    /// Moves the forest on as far as the folder goes.
    pub fn open(location: Location, forest: &mut Forest, is_own: bool) -> io::Result<Arc<Self>> {
        // Before the forest writes a page, so that it does so at full priority.
        let flusher = is_own.then(|| forest.flusher());
        let tail = unless_own(is_own, read(&location))?;
        if let Some(Err(error)) = (!tail.is_empty()).then(|| follow(&tail, forest)) {
            tracing::warn!(%error, "the open page is damaged, and is fetched again");
        }
        let stored = Stored { end: forest.view().end(), is_failing: false }.into();
        forest.spare_outages();
        let journal = unless_own(is_own, journal::load(&location))?;
        unless_own(is_own, forest.replay(journal))?;
        Ok(Arc::new(Self { location, flusher, stored }))
    }

    /// Where the stored tail ends.
    pub fn end(&self) -> Epoch {
        self.stored.lock().end
    }

    /// Writes each view after `end` to the journal, and only then its head: one without its epochs halts a restore.
    pub async fn record(self: Arc<Self>, node: Arc<Node>, end: Epoch) {
        let (mut views, mut journal) = (node.views.subscribe(), None);
        views.mark_changed();
        while views.changed().await.is_ok() {
            let (Some(newest), Some(view)) = (node.newest(), node.view()) else { continue };
            let (tail, node) = (self.clone(), node.clone());
            let write = move || {
                let mut journal = journal.unwrap_or_else(|| tail.start_journal(&node, end));
                let follows_on = tail.extend(&mut journal, &node, &view);
                if (follows_on && journal.is_written()) || tail.end() >= view.end() {
                    // The forest reports a disk that fails.
                    floor::store(&tail.location.dir, &newest).ok();
                    journal.confirmed_end = view.end();
                    if !node.standing.lock().is_new && view.archive().has_room() {
                        note_stored(&node, &view, follows_on);
                    }
                }
                journal
            };
            let Ok(written) = spawn_blocking(write).await else { return };
            journal = Some(written);
        }
    }

    /// A new journal overwrites the last run's, so a relay that syncs first stores what that held.
    fn start_journal(&self, node: &Node, end: Epoch) -> Journal {
        if self.flusher.is_some() {
            self.store(node);
        }
        Journal::new(self.location.clone(), self.flusher.clone(), end)
    }

    /// The journal is of use only while it follows on from what is stored. Otherwise the tail makes a new beginning.
    /// Says whether it did follow on.
    fn extend(&self, journal: &mut Journal, node: &Node, view: &View) -> bool {
        let (from, synced_end) = (journal.next, node.standing.lock().synced_end);
        match (journal.extend(view) && !view.archive().has_unwritten(0..u64::MAX), synced_end) {
            (true, None) => {}
            (true, Some(synced_end)) if synced_end >= from && journal.sync() => node.note_synced(view.end()),
            _ => {
                self.store(node);
                return false;
            }
        }
        true
    }

    /// Stores it each time that the feed stops.
    pub async fn keep(self: Arc<Self>, node: Arc<Node>) {
        let mut views = node.views.subscribe();
        views.mark_changed();
        while views.changed().await.is_ok() {
            while let Ok(Ok(())) = timeout(STILL_TIME + node.epoch_time(), views.changed()).await {}
            let (tail, node) = (self.clone(), node.clone());
            spawn_blocking(move || tail.store(&node)).await.ok();
        }
    }

    /// Blocks.
    pub fn store(&self, node: &Node) {
        let mut stored = self.stored.lock();
        let Some(view) = node.view().filter(|view| view.end() > stored.end) else { return };
        // A start jumps to the tail's checkpoint, and so would not rebuild the pages before it from the journal.
        let pages = 0..view.end().0 / PAGE_EPOCHS;
        self.flusher.iter().for_each(|flusher| flusher.sync_until(view.end()));
        if view.archive().has_unwritten(pages.clone())
            || self.flusher.as_ref().is_some_and(|flusher| !flusher.has_synced(pages))
        {
            return;
        }
        let Location { dir, disk } = &self.location;
        match replace(&**disk, &dir.join(FILE), &encoded(&view), Readers::All) {
            Ok(_) => {
                *stored = Stored { end: view.end(), is_failing: false };
                node.note_synced(view.end());
            }
            Err(_) if std::mem::replace(&mut stored.is_failing, true) => {}
            Err(error) => tracing::warn!(%error, "cannot store the open page"),
        }
    }
}

/// Tells the exchange that `view` is stored, back to the newest file that is absent. The members count that only if it
/// reaches back to the page that witnesses [owe](tickproof_forest::Kept::owed).
fn note_stored(node: &Node, view: &View, follows_on: bool) {
    let (Some(latest), filling) = (view.latest(), node.filling.lock().upgrade()) else { return };
    let (mut settled, mut first) = (Epoch(0), Epoch(0));
    for run in view.archive().missing_runs(view) {
        first = first.max(Epoch(run.end.page * PAGE_EPOCHS));
        if !filling.as_ref().is_some_and(|it| it.are_gone(&run)) {
            settled = settled.max(Epoch(run.end.page * PAGE_EPOCHS));
        }
    }
    first = first.max(Epoch(view.archive().oldest(Kind::Trades) * PAGE_EPOCHS));
    if view.archive().has_unsynced_imports() {
        let (earlier, open) = (node.stored.borrow().filter(|_| follows_on), journal::page_start(view.end()));
        settled = settled.max(earlier.map_or(open, |it| it.settled));
        first = first.max(earlier.map_or(open, |it| it.first));
    }
    let (last, head) = (latest.epoch(), latest.head.head.digest(&node.feed));
    node.stored.send_replace(Some(wire::Stored { settled, first, last, head }));
}

fn encoded(view: &View) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    view.checkpoint().inspect(|checkpoint| checkpoint.encode(&mut bytes));
    bytes.close_blob(MAGIC.len());
    let open = view.end().0 / PAGE_EPOCHS * PAGE_EPOCHS..view.end().0;
    open.map_while(|epoch| view.epoch(Epoch(epoch)).ok())
        .for_each(|signed| bytes.put_blob(&signed.to_bytes()));
    bytes
}
