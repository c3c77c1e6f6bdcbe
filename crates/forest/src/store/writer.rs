//! Stores finished pages so that the disk delays no epoch: one thread writes them, and another syncs them.
//!
//! A page must be readable from its files before it leaves memory, which takes only the page cache. So a slow
//! sync holds nothing up until much waits for it. A file that cannot be written is [kept](super::unwritten) and tried again.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Once};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tickproof_core::Epoch;

use super::{FileId, Kind};
use crate::{Archive, Checkpoint, PAGE_EPOCHS, View};

/// Files are synced once no page has followed for this long, so that a catch-up is not synced page by page.
const QUIET: Duration = Duration::from_millis(20);
/// The longest [`stagger`], which is three quarters of a page of 100 ms epochs.
const MAX_STAGGER: Duration = Duration::from_millis(2400);
/// The most files, and about the most bytes, that are not yet synced: half a minute of the busiest feed.
pub(crate) const MAX_UNSYNCED_FILES: usize = 2048;
pub(crate) const MAX_UNSYNCED_BYTES: usize = 256 << 20;
/// The pause before a file that could not be written is tried again.
const RETRY: Duration = Duration::from_millis(250);
/// A sync that takes this long is worth a warning.
const SLOW: Duration = Duration::from_secs(3);

/// Writing a busy page takes a core for as long as an epoch lasts, and begins just as the page's last epoch, which is the
/// slowest, is to be served. It has until the next page ends, so it yields even to a relay's live threads.
/// But not once a [`Flusher`] exists, since acknowledgements then wait for it.
#[cfg(target_os = "linux")]
const WRITING_NICENESS: i32 = 10;

/// A file and its size.
type Written = (FileId, usize);

enum Job {
    Write(Arc<View>),
    /// Drops the unwritten files from this page on.
    Forget(u64),
    /// Dropping the sender says that the sync is over.
    Flush(SyncSender<()>),
}

pub(crate) struct Writer {
    /// Has no buffer: handing over a page waits for the one before, which views still hold in memory.
    jobs: Option<SyncSender<Job>>,
    threads: Vec<JoinHandle<()>>,
    shared: Arc<Shared>,
}

/// Lets another thread wait for a forest's pages to be on disk, without holding the forest up.
#[derive(Clone)]
pub struct Flusher(Arc<Shared>);

impl Flusher {
    /// Whether it is sure that those of these pages which the forest has finished have reached the disk.
    pub fn has_synced(&self, pages: Range<u64>) -> bool {
        let backlog = self.0.backlog.lock();
        !backlog.has_failed && !backlog.has_any(&pages) && !self.0.archive.has_unwritten(pages)
    }

    /// Waits until the pages that the forest has finished before `end` are synced, and hurries them. One that cannot be
    /// stored is not waited for.
    pub fn sync_until(&self, end: Epoch) {
        let (backlog, pages) = (&mut self.0.backlog.lock(), end.0 / PAGE_EPOCHS);
        backlog.hurried_pages = pages.max(backlog.hurried_pages);
        self.0.changed.notify_all();
        self.0.changed.wait_while(backlog, |backlog| backlog.has_any(&(0..pages)));
    }
}

struct Shared {
    archive: Arc<Archive>,
    backlog: Mutex<Backlog>,
    changed: Condvar,
    progress: Mutex<io::Result<Epoch>>,
}

#[derive(Default)]
struct Backlog {
    /// The pages that have been handed over, and are not yet written.
    unwritten: Vec<u64>,
    /// The files that are written and not yet synced, oldest first.
    files: Vec<Written>,
    /// The newest checkpoint that no unwritten file lies before, unless its sync has begun. A view would keep seconds of
    /// directories.
    newest: Option<Checkpoint>,
    /// Whether somebody waits for all of them to be synced.
    flushing: bool,
    /// Somebody has waited for the pages before this one.
    hurried_pages: u64,
    has_flusher: bool,
    /// Whether the last sync has failed.
    has_failed: bool,
    closed: bool,
}

impl Backlog {
    fn has_any(&self, pages: &Range<u64>) -> bool {
        self.unwritten
            .iter()
            .chain(self.files.iter().map(|(id, _)| &id.page))
            .any(|page| pages.contains(page))
    }

    /// Whether it has reached this part of a limit.
    fn fills(&self, part: usize) -> bool {
        let bytes: usize = self.files.iter().map(|(_, bytes)| bytes).sum();
        self.files.len() * part >= MAX_UNSYNCED_FILES || bytes * part >= MAX_UNSYNCED_BYTES
    }

    /// Large pages are not put off, since an exchange node holds their entries in memory until they are synced.
    fn may_wait(&self) -> bool {
        let is_hurried = self.files.first().is_some_and(|(id, _)| id.page < self.hurried_pages);
        !self.is_awaited() && !is_hurried && !self.fills(4)
    }

    fn is_awaited(&self) -> bool {
        self.flushing || self.closed
    }
}

/// How long to put off a sync: a random time that ends well before the next page does.
///
/// Every node ends a page at the same moment. If all synced it then, a majority's log writes would wait behind
/// their own pages, and on a shared disk behind everybody's.
fn stagger(epoch_ns: u64) -> Duration {
    let longest = (Duration::from_nanos(epoch_ns) * PAGE_EPOCHS as u32 * 3 / 4).min(MAX_STAGGER);
    longest.mul_f64(rand::random())
}

impl Writer {
    pub fn spawn(archive: Arc<Archive>, durable: Epoch) -> io::Result<Self> {
        let ((jobs, queue), (backlog, changed)) = (mpsc::sync_channel(0), Default::default());
        let shared = Arc::new(Shared { archive, backlog, changed, progress: Mutex::new(Ok(durable)) });
        let mut writer = Self { jobs: Some(jobs), threads: Vec::new(), shared: shared.clone() };
        let syncing = shared.clone();
        writer
            .threads
            .push(thread::Builder::new().name("archive".into()).spawn(move || shared.write_all(&queue))?);
        writer
            .threads
            .push(thread::Builder::new().name("archive-sync".into()).spawn(move || syncing.sync_all())?);
        Ok(writer)
    }

    /// Stores the page that `view` has just finished.
    pub fn write(&self, view: Arc<View>) {
        self.shared.backlog.lock().unwritten.push(view.pages() - 1);
        self.send(Job::Write(view));
    }

    pub fn flusher(&self) -> Flusher {
        self.shared.backlog.lock().has_flusher = true;
        Flusher(self.shared.clone())
    }

    /// Never writes the files from `page` on that have failed so far. That holds once a flush has returned.
    pub fn forget_from(&self, page: u64) {
        self.send(Job::Forget(page));
    }

    pub fn flush(&self) {
        let (done, wait) = mpsc::sync_channel(0);
        self.send(Job::Flush(done));
        _ = wait.recv();
    }

    pub fn durable(&self) -> io::Result<Epoch> {
        let progress = self.shared.progress.lock();
        progress.as_ref().copied().map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }

    fn send(&self, job: Job) {
        self.jobs
            .as_ref()
            .and_then(|jobs| jobs.send(job).ok())
            .expect("the archive's thread runs until it is dropped");
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.jobs = None;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Shared {
    fn write_all(&self, queue: &Receiver<Job>) {
        let first_page = Once::new();
        while let Some(job) = self.next_job(queue) {
            match job {
                Job::Write(view) => {
                    first_page.call_once(|| self.give_way());
                    self.changed.wait_while(&mut self.backlog.lock(), |backlog| backlog.fills(1));
                    self.note(self.write(view));
                    self.backlog.lock().unwritten.remove(0);
                    self.changed.notify_all();
                }
                Job::Forget(page) => self.archive.unwritten.lock().retain(|id| id.page < page),
                Job::Flush(_done) => {
                    let backlog = &mut self.backlog.lock();
                    backlog.flushing = true;
                    self.changed.notify_all();
                    self.changed.wait_while(backlog, |backlog| !backlog.files.is_empty());
                    backlog.flushing = false;
                }
            }
        }
        self.write_again();
        self.backlog.lock().closed = true;
        self.changed.notify_all();
    }

    /// No thread can take a priority back, so this is decided once.
    fn give_way(&self) {
        if !self.backlog.lock().has_flusher {
            // Elsewhere it would apply to the whole process.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(WRITING_NICENESS);
        }
    }

    /// Tries the unwritten files again while it waits.
    fn next_job(&self, queue: &Receiver<Job>) -> Option<Job> {
        while self.archive.has_unwritten(0..u64::MAX) {
            match queue.recv_timeout(RETRY) {
                Err(RecvTimeoutError::Timeout) => self.write_again(),
                job => return job.ok(),
            }
        }
        queue.recv().ok()
    }

    fn write(&self, view: Arc<View>) -> io::Result<()> {
        let (page, archive) = (view.pages() - 1, &self.archive);
        let recent = view.recent_page(page).expect("the view has just finished a page");
        archive.expire(&view);
        let (mut written, mut outcome) = (Vec::new(), Ok(()));
        // The newest go first, since subscribers need them most.
        for (id, contents) in recent.files(page) {
            outcome = outcome.and_then(|()| archive.write_made(id, &contents));
            match outcome {
                Ok(()) => written.push((id, contents.len())),
                Err(_) => archive.unwritten.lock().insert(id, contents),
            }
        }
        self.write_again();
        // A page that a view holds in memory never counts as missing, so it must go on counting as unwritten.
        if !archive.shelf.lock().is_bound() {
            archive.unwritten.lock().trim(page.saturating_sub(1));
        }
        let mut backlog = self.backlog.lock();
        backlog.files.extend(written);
        // A start from a later checkpoint would not make the unwritten pages again.
        if outcome.is_ok() && !archive.has_unwritten(0..u64::MAX) {
            backlog.newest = view.checkpoint();
        }
        self.changed.notify_all();
        outcome
    }

    /// Writes the unwritten files that have not expired, until one fails.
    fn write_again(&self) {
        let (archive, oldest) = (&self.archive, || self.archive.unwritten.lock().oldest());
        while let Some((id, contents)) = oldest() {
            let is_due = !archive.may_delete(id);
            if is_due && archive.write_made(id, &contents).is_err() {
                return;
            }
            // Under this lock, so that the file is always seen in one of the two.
            let mut backlog = self.backlog.lock();
            backlog.files.extend(is_due.then_some((id, contents.len())));
            archive.unwritten.lock().retain(|other| other != id);
            self.changed.notify_all();
        }
    }

    fn sync_all(&self) {
        // The files of a sync that failed. No checkpoint may stand on them until they are written again.
        let mut doubtful = Vec::new();
        // The pages and bytes since the stored checkpoint.
        let mut since = (0, 0);
        let archive = &self.archive;
        while let Some((checkpoint, files)) = self.next_sync() {
            let (began, (ids, sizes)): (_, (Vec<_>, Vec<_>)) = (Instant::now(), files.into_iter().unzip());
            since = (
                since.0 + ids.iter().filter(|id| id.kind == Kind::Page).count() as u64,
                since.1 + sizes.iter().sum::<usize>(),
            );
            // The checkpoint goes last. A crash before it leaves the one before, and these pages are made again.
            let mut store = || {
                archive.sync(&ids).inspect_err(|_| doubtful.extend(&ids))?;
                while let Some(id) = doubtful.last() {
                    archive.rewrite(*id)?.map(|_| archive.sync(&[*id])).transpose()?;
                    doubtful.pop();
                }
                let Some(checkpoint) = &checkpoint else { return Ok(()) };
                let is_awaited = self.backlog.lock().is_awaited();
                // A start replays the trades since the stored one, so it must be replaced well before they expire.
                let is_old = 2 * since.0 * PAGE_EPOCHS >= archive.shelf.lock().retention.trades_epochs;
                if is_awaited || is_old || checkpoint.is_worth_a_file(since.0, since.1) {
                    archive.write_checkpoint(checkpoint)?;
                    since = (0, 0);
                }
                archive.offer_milestone(checkpoint)
            };
            *archive.syncing_since.lock() = Some(began);
            let stored = store();
            self.backlog.lock().has_failed = stored.is_err();
            self.note(stored);
            *archive.syncing_since.lock() = None;
            if let (Ok(durable), Some(checkpoint)) = (&mut *self.progress.lock(), checkpoint) {
                *durable = checkpoint.epoch().next();
            }
            self.backlog.lock().files.drain(..ids.len());
            self.changed.notify_all();
            let took = began.elapsed();
            if took >= SLOW {
                let (folder, took_ms) = (archive.location.dir.display(), took.as_millis() as u64);
                tracing::warn!(%folder, took_ms, "the disk is slow, and history waits for it");
            }
        }
    }

    /// Waits for files to sync. `None` once there will be no more.
    fn next_sync(&self) -> Option<(Option<Checkpoint>, Vec<Written>)> {
        let backlog = &mut self.backlog.lock();
        self.changed.wait_while(backlog, |backlog| backlog.files.is_empty() && !backlog.closed);
        if backlog.files.is_empty() {
            return None;
        }
        let delay = stagger(self.archive.feed().epoch_ns);
        self.changed.wait_while_for(backlog, |backlog| backlog.may_wait(), delay);
        // Half, so that writing can go on meanwhile.
        while !backlog.closed && !backlog.fills(2) && !self.changed.wait_for(backlog, QUIET).timed_out() {}
        Some((backlog.newest.take(), backlog.files.clone()))
    }

    fn note(&self, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::error!(%error, "cannot store history");
            *self.progress.lock() = Err(error);
        }
    }
}
