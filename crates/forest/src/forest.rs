//! A node's growing forest: the newest view, and the archive that its pages go to.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Epoch, Feed, Format, Keyring, Nonce, Signer};

use crate::outages::Outages;
use crate::state::State;
use crate::store::{MAX_UNSYNCED_BYTES, MAX_UNSYNCED_FILES, Writer};
use crate::{
    Archive, Body, Checkpoint, Draft, FileId, Flusher, ForestError, Kind, Location, Quoting, Retention,
    SignedBody, SignedEpoch, Tip, View,
};

/// Grows by one epoch at a time. A restart resumes at the last stored checkpoint, which is at a page's end.
///
/// Dropping it waits for its files. Drop it before opening another on the same folder.
pub struct Forest {
    view: Arc<View>,
    /// The next epoch, if its body has come ahead of its head.
    prepared: Option<Draft>,
    outages: Option<Outages>,
    writer: Writer,
}

impl Forest {
    /// Starts at the feed's genesis.
    pub fn create(dir: impl Into<Location>, feed: Feed, retention: Retention) -> Result<Self, ForestError> {
        Self::start(View::start(Archive::open(dir.into(), feed, retention)?, State::genesis(), None))
    }

    /// Resumes from the folder's checkpoint, or failing that from its newest milestone. `None` means that it has no sound one.
    pub fn open(
        dir: impl Into<Location>,
        feed: Feed,
        retention: Retention,
    ) -> Result<Option<Self>, ForestError> {
        Self::resume(Archive::open(dir.into(), feed, retention)?)
    }

    /// The same for a witness, whose newest files may be the only copies. It fails if the disk cannot read its checkpoint or
    /// its records.
    pub fn open_strictly(
        dir: Location,
        feed: Feed,
        retention: Retention,
    ) -> Result<Option<Self>, ForestError> {
        Self::resume(Archive::open_as(dir, feed, retention, true)?)
    }

    fn resume(archive: Arc<Archive>) -> Result<Option<Self>, ForestError> {
        let feed = *archive.feed();
        let mut stored = archive.read_checkpoint()?.into_iter().chain(archive.milestones());
        let opened = stored.find_map(|checkpoint| checkpoint.open(&mut Keyring::new(feed, 0)).ok());
        drop(stored);
        opened.map(|(state, latest)| Self::start(View::start(archive, state, Some(latest)))).transpose()
    }

    /// Starts from another node's checkpoint. The folder's files of the same history, older or newer, stay in use.
    pub fn restore(
        dir: impl Into<Location>,
        retention: Retention,
        checkpoint: &Checkpoint,
        keyring: &mut Keyring,
    ) -> Result<Self, ForestError> {
        let (state, latest) = checkpoint.open(keyring)?;
        Self::start(View::start(Archive::open(dir.into(), *keyring.feed(), retention)?, state, Some(latest)))
    }

    /// Moves to another node's checkpoint, keeping the archive. Nothing changes if it does not verify.
    pub fn jump(&mut self, checkpoint: &Checkpoint, keyring: &mut Keyring) -> Result<Arc<View>, ForestError> {
        let view = self.view.at(Some(checkpoint), keyring)?;
        let parted = self.view.parts_from(&view);
        Ok(self.jump_to(view, parted))
    }

    /// The same for one that [`View::at`] has verified. `parted` is where its history leaves this forest's, if it does.
    pub fn jump_to(&mut self, mut view: View, parted: Option<Epoch>) -> Arc<View> {
        parted.inspect(|epoch| self.writer.forget_from(epoch.0 / PAGE_EPOCHS));
        self.writer.flush();
        self.archive().note_jump(true);
        Self::leap(&mut view, parted);
        self.view = Arc::new(view);
        self.note_outage(true);
        self.archive().expire(&self.view);
        self.view()
    }

    /// Sets aside the files that are not of the history of a view which this forest has not built.
    fn leap(view: &mut View, parted: Option<Epoch>) {
        let archive = view.archive.clone();
        view.latest().inspect(|latest| archive.note_key(&latest.delegation));
        archive.follow_lineage(view, parted);
        view.pages()
            .checked_sub(1)
            .inspect(|page| archive.audit(view, FileId { kind: Kind::Page, page: *page }));
    }

    fn start(mut view: View) -> Result<Self, ForestError> {
        view.archive.presume_lineage(&view)?;
        Self::leap(&mut view, None);
        view.archive.expire(&view);
        view.archive.check_from(view.pages())?;
        Ok(Self {
            writer: Writer::spawn(view.archive.clone(), view.end())?,
            view: Arc::new(view),
            prepared: None,
            outages: None,
        })
    }

    /// From now on, pages in which the exchange seems to have been down do not count towards the retention. The
    /// folder remembers them.
    pub fn spare_outages(&mut self) {
        self.outages = Some(Outages::since(&self.view));
    }

    fn note_outage(&mut self, has_jumped: bool) {
        self.outages.iter_mut().for_each(|outages| outages.pass(&self.view, has_jumped));
    }

    /// The newest view.
    pub fn view(&self) -> Arc<View> {
        self.view.clone()
    }

    /// Where its history lies.
    pub fn archive(&self) -> &Arc<Archive> {
        &self.view.archive
    }

    /// Adds and signs the next epoch.
    pub fn extend(
        &mut self,
        body: Body,
        nonces: Vec<Nonce>,
        signer: &Signer,
    ) -> Result<Arc<View>, ForestError> {
        Ok(self.adopt(self.view.extend(body, nonces, signer)?))
    }

    /// The same for an epoch that is long past, and so needs no nonces, no cut and no quotes.
    pub fn backfill(&mut self, body: Body, signer: &Signer) -> Result<Arc<View>, ForestError> {
        let mut tip = Tip { has_quotes: false, ..self.view.tip() };
        let draft = tip.draft(body, Vec::new(), signer.delegation().serial)?;
        self.sign(Draft { has_cut: false, ..draft }, signer)
    }

    /// Signs and adds the next epoch, which was built from [`View::tip`].
    pub fn sign(&mut self, draft: Draft, signer: &Signer) -> Result<Arc<View>, ForestError> {
        Ok(self.adopt(self.view.sign(draft, signer)?))
    }

    /// Rebuilds a checked body ahead of its head, which leaves [`Self::follow`] little to do if the head names it. Nothing
    /// is shown or stored, and any body but the first for the next epoch is ignored.
    pub fn prepare(&mut self, signed: &SignedBody) {
        if signed.epoch() == self.view.end() && self.prepared.is_none() {
            // An epoch is likely to come with signed quotes if the one before did.
            let has_quotes = self.view.quoting() != Quoting::Unsigned;
            self.prepared = self.view.rebuild(signed.body.clone(), Format::default(), has_quotes).ok();
        }
    }

    /// Does work that would otherwise delay the open page's end, until `poll` gives something or none is left. It polls
    /// about every half millisecond. No result depends on it.
    pub fn work_ahead_until<T>(&self, mut poll: impl FnMut() -> Option<T>) -> Option<T> {
        loop {
            let polled = poll();
            if polled.is_some() || !self.view.state.work_ahead() {
                return polled;
            }
        }
    }

    /// Adds the next epoch, if it rebuilds to its signed head.
    pub fn follow(
        &mut self,
        signed: Arc<SignedEpoch>,
        keyring: &mut Keyring,
    ) -> Result<Arc<View>, ForestError> {
        let view = self.view.follow_from(self.prepared.take(), signed, keyring)?;
        Ok(self.adopt(view))
    }

    /// Follows the epochs in its own files and in `more`, while they verify. Of its files it reads only as many as a crash
    /// can leave after a stored checkpoint, so a start without one does not rebuild the whole history.
    /// In a folder with milestones, those limit it. It fails if it ends at a file that the disk cannot read.
    pub fn replay(&mut self, mut more: BTreeMap<Epoch, Arc<SignedEpoch>>) -> io::Result<()> {
        let (keyring, first) = (&mut Keyring::new(*self.view.feed(), 0), self.view.pages());
        let mut bytes = 0;
        loop {
            let (pages, end) = (self.view.pages() - first, self.view.end());
            let synced =
                (pages.saturating_sub(MAX_UNSYNCED_FILES as u64 / 2), bytes - bytes.min(MAX_UNSYNCED_BYTES));
            let is_enough = !self.archive().has_milestones()
                && self.view.checkpoint().is_some_and(|it| it.is_worth_a_file(synced.0, synced.1));
            let Some(signed) =
                more.remove(&end).or_else(|| if is_enough { None } else { self.view.epoch(end).ok() })
            else {
                let id = FileId { kind: Kind::Trades, page: self.view.pages() };
                return match self.archive().has_failed_to_read(id) {
                    true => Err(io::Error::other(format!("cannot read the history file {id}"))),
                    false => Ok(()),
                };
            };
            bytes += signed.body.bytes().len();
            if self.follow(signed, keyring).is_err() {
                return Ok(());
            }
        }
    }

    fn adopt(&mut self, mut view: View) -> Arc<View> {
        view.latest().inspect(|latest| self.archive().note_key(&latest.delegation));
        let ends_page = view.end().0.is_multiple_of(PAGE_EPOCHS);
        if ends_page {
            self.archive().follow_lineage(&mut view, None);
            self.archive().note_jump(false);
        }
        self.view = Arc::new(view);
        if ends_page {
            self.note_outage(false);
            self.writer.write(self.view());
        }
        self.view()
    }

    /// The epoch before which every page that this forest finished is synced to disk.
    ///
    /// After a write has failed this is an error for good, although later pages are still written, and that one is tried again.
    pub fn durable(&self) -> io::Result<Epoch> {
        self.writer.durable()
    }

    /// For a thread that does not own the forest.
    pub fn flusher(&self) -> Flusher {
        self.writer.flusher()
    }

    /// Waits until every finished page is on disk, and returns [`Self::durable`].
    pub fn flush(&self) -> io::Result<Epoch> {
        self.writer.flush();
        self.durable()
    }
}
