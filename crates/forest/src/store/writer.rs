//! Writes finished pages on a thread of its own, so that the disk delays no epoch.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::Epoch;

use super::{FileId, Kind, TradesFile};
use crate::View;

/// Files are synced once no page has followed for this long, so that a catch-up is not synced page by page.
const QUIET: Duration = Duration::from_millis(20);
/// The most files, and about the most bytes, that wait for a sync.
pub(super) const MAX_UNSYNCED_FILES: usize = 2048;
pub(super) const MAX_UNSYNCED_BYTES: usize = 256 << 20;

enum Job {
    Write(Arc<View>),
    /// Dropping the sender says that the sync is over.
    Flush(SyncSender<()>),
}

type Progress = Arc<Mutex<io::Result<Epoch>>>;

pub(crate) struct Writer {
    /// Has no buffer: handing over a page waits for the one before, which views still hold in memory.
    jobs: Option<SyncSender<Job>>,
    thread: Option<JoinHandle<()>>,
    progress: Progress,
}

impl Writer {
    pub fn spawn(durable: Epoch) -> io::Result<Self> {
        let ((jobs, queue), progress) = (mpsc::sync_channel(0), Arc::new(Mutex::new(Ok(durable))));
        let worker =
            Worker { progress: progress.clone(), newest: None, unsynced: Vec::new(), unsynced_bytes: 0 };
        let thread = thread::Builder::new().name("archive".into()).spawn(move || worker.run(&queue))?;
        Ok(Self { jobs: Some(jobs), thread: Some(thread), progress })
    }

    /// Stores the page that `view` has just finished.
    pub fn write(&self, view: Arc<View>) {
        self.send(Job::Write(view));
    }

    pub fn flush(&self) {
        let (done, wait) = mpsc::sync_channel(0);
        self.send(Job::Flush(done));
        _ = wait.recv();
    }

    pub fn durable(&self) -> io::Result<Epoch> {
        self.progress
            .lock()
            .as_ref()
            .copied()
            .map_err(|error| io::Error::new(error.kind(), error.to_string()))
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
        self.thread.take().map(JoinHandle::join);
    }
}

struct Worker {
    progress: Progress,
    /// The newest view whose page is written and not synced.
    newest: Option<Arc<View>>,
    unsynced: Vec<FileId>,
    unsynced_bytes: usize,
}

impl Worker {
    fn run(mut self, queue: &Receiver<Job>) {
        loop {
            let patience = if self.newest.is_some() { QUIET } else { Duration::MAX };
            match queue.recv_timeout(patience) {
                Ok(Job::Write(view)) => {
                    let written = self.write(view);
                    self.note(written);
                    if self.unsynced.len() >= MAX_UNSYNCED_FILES || self.unsynced_bytes >= MAX_UNSYNCED_BYTES
                    {
                        self.sync();
                    }
                }
                Ok(Job::Flush(_done)) => self.sync(),
                Err(RecvTimeoutError::Timeout) => self.sync(),
                Err(RecvTimeoutError::Disconnected) => return self.sync(),
            }
        }
    }

    fn write(&mut self, view: Arc<View>) -> io::Result<()> {
        let page = view.pages() - 1;
        let recent = view.recent_page(page).expect("the view has just finished a page");
        view.archive.expire(view.pages());
        let (nodes, trades) =
            (recent.finished.file.bytes().expect("it is in memory"), TradesFile::build(&recent.epochs));
        for (kind, contents) in [(Kind::Page, nodes), (Kind::Trades, &trades)] {
            view.archive.write(FileId { kind, page }, contents, false)?;
            self.unsynced.push(FileId { kind, page });
            self.unsynced_bytes += contents.len();
        }
        self.newest = Some(view);
        Ok(())
    }

    /// The checkpoint goes last. A crash before it leaves the one before, and these pages are made again.
    fn sync(&mut self) {
        let Some(view) = self.newest.take() else { return };
        let checkpoint = view.checkpoint().expect("the view has finished a page");
        let synced =
            view.archive.sync(&self.unsynced).and_then(|()| view.archive.write_checkpoint(&checkpoint));
        (self.unsynced, self.unsynced_bytes) = (Vec::new(), 0);
        self.note(synced);
        if let Ok(durable) = &mut *self.progress.lock() {
            *durable = view.end();
        }
    }

    fn note(&self, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::error!(%error, "cannot store history");
            *self.progress.lock() = Err(error);
        }
    }
}
