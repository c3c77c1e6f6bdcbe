//! The replicated log and the vote: held in memory, and written behind by one thread in order.

#[cfg(test)]
mod conformance;
mod segments;
mod stopwatch;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::fmt::Debug;
use std::ops::{Bound, RangeBounds};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use anyhow::{Context, Result};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

use self::segments::{Record, Scan, Segments};
use self::stopwatch::Stopwatch;
use super::folder::Folder;
use super::types::{Entry, LogId, Membership, Types, Vote, entry_bytes};
use crate::halt::Halt;

const VOTE_FILE: &str = "vote";

/// Entries sent to a follower in one request. Many are under way at once, but a probe goes alone.
const REPLICATION_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct VoteFile {
    vote: Option<Vote>,
    /// False from finding the disk empty or damaged until the log has caught up again.
    whole: bool,
}

enum Work {
    Write(Vec<Record>, IOFlushed<Types>),
    SaveVote(VoteFile, oneshot::Sender<()>),
    Purge(u64),
    SetAside,
    Stop,
}

#[derive(Default)]
struct Memory {
    vote: VoteFile,
    purged: Option<LogId>,
    /// Consecutive entries.
    entries: VecDeque<Entry>,
    bytes: usize,
    is_saving_vote: bool,
}

impl Memory {
    fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    fn push(&mut self, entry: Entry) {
        self.bytes += entry_bytes(&entry);
        self.entries.push_back(entry);
    }

    fn truncate(&mut self, from: u64) {
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.log_id.index >= from) {
            self.bytes -= entry_bytes(&entry);
        }
    }

    fn purge(&mut self, through: LogId) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.log_id.index <= through.index) {
            self.bytes -= entry_bytes(&entry);
        }
        self.purged = Some(through);
    }

    /// Rebuilds the entries that follow `snapshot`; `None` if the records do not continue it.
    fn replay(records: Vec<Record>, snapshot: Option<LogId>) -> Option<Self> {
        let mut memory = Self { purged: snapshot, ..Self::default() };
        for record in records {
            match record {
                Record::Truncate(from) => memory.truncate(from),
                Record::Entry(entry) if entry.log_id.index < snapshot.next_index() => {}
                Record::Entry(entry) => memory.push(entry),
            }
        }
        // A crash while a leader's snapshot was installed can leave an older leader's entries after it.
        if memory.entries.front().is_some_and(|first| Some(first.log_id) < snapshot) {
            memory.truncate(0);
        }
        let mut indexes = memory.entries.iter().zip(snapshot.next_index()..);
        indexes.all(|(entry, index)| entry.log_id.index == index).then_some(memory)
    }

    fn range(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = &Entry> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let first = self.entries.front().map_or(0, |entry| entry.log_id.index);
        let skipped = start.saturating_sub(first).min(self.entries.len() as u64);
        self.entries.range(skipped as usize..).take_while(move |entry| range.contains(&entry.log_id.index))
    }
}

/// A handle on the log. Clones share it.
#[derive(Clone)]
pub(super) struct Log {
    memory: Arc<Mutex<Memory>>,
    /// Bounded by the log's own size, which [`Log::bytes`] lets callers limit.
    work: mpsc::Sender<Work>,
    writer: Arc<Mutex<Option<thread::JoinHandle<()>>>>,
    /// The entry that last became durable.
    stored: watch::Receiver<Option<LogId>>,
    pub(super) stopwatch: Arc<Stopwatch>,
}

impl Log {
    /// Marks an empty log as the start of a history, and not as a lost disk.
    pub(super) fn create(folder: &Folder) -> Result<()> {
        folder.replace(VOTE_FILE, &VoteFile { vote: None, whole: true })
    }

    /// Reads whatever of the log continues `snapshot` and is intact.
    pub(super) fn open(folder: Folder, snapshot: Option<LogId>, halt: Halt) -> Result<Self> {
        let mut vote: VoteFile = folder.read(VOTE_FILE)?.unwrap_or_default();
        let mut scan = Scan::read(&folder, snapshot.next_index())?;
        let mut memory = Memory::replay(std::mem::take(&mut scan.records), snapshot).unwrap_or_else(|| {
            scan.condemn(format!("the log in {} does not continue the snapshot", folder.path.display()));
            Memory { purged: snapshot, ..Memory::default() }
        });
        if let Some(damage) = &scan.damage {
            tracing::warn!(damage, "part of the log is lost, and must come from other members");
        }
        if vote.whole && (scan.damage.is_some() || snapshot.is_none()) {
            // Saved before the repair below removes the evidence.
            vote.whole = false;
            folder.replace(VOTE_FILE, &vote)?;
        }
        memory.vote = vote;
        let writing = scan.into_writer(folder.clone());
        let mut segments = writing.with_context(|| format!("cannot write in {}", folder.path.display()))?;
        segments.push(&Record::Truncate(memory.last().next_index()));

        let (work, queue) = mpsc::channel();
        let stopwatch = Arc::new(Stopwatch::new(folder.path.clone()));
        let (timing, (storing, stored)) = (stopwatch.clone(), watch::channel(memory.last()));
        let writer = thread::Builder::new().name("raft-log".into()).spawn(move || {
            write_behind(&queue, segments, &folder, &timing, &storing, &halt);
        })?;
        Ok(Self {
            memory: Arc::new(Mutex::new(memory)),
            work,
            writer: Arc::new(Mutex::new(Some(writer))),
            stored,
            stopwatch,
        })
    }

    pub(super) fn vote(&self) -> Option<Vote> {
        self.memory.lock().vote.vote
    }

    /// Whether entries are being written, or [`vote`](Self::vote) is not stored yet.
    pub(super) fn is_writing(&self) -> bool {
        self.stopwatch.is_writing() || self.memory.lock().is_saving_vote
    }

    /// Whether nothing is known to be missing. An older copy of a disk looks whole.
    pub(super) fn is_whole(&self) -> bool {
        self.memory.lock().vote.whole
    }

    /// Records that the entries appended so far make up for what was lost.
    pub(super) async fn declare_whole(&self) -> io::Result<()> {
        self.change_vote_file(|file| file.whole = true).await
    }

    /// Keeps the files for the operator, and goes on without entries. The snapshot must be gone.
    pub(super) async fn set_aside(&self) -> io::Result<()> {
        {
            let memory = &mut *self.memory.lock();
            *memory = Memory { vote: memory.vote, ..Memory::default() };
            self.queue(Work::SetAside)?;
        }
        // This waits for that. It stays whole, since a majority that is not would keep the newest log's holder from starting.
        self.change_vote_file(|_| {}).await
    }

    /// The last entry, durable or not.
    pub(super) fn last(&self) -> Option<LogId> {
        self.memory.lock().last()
    }

    /// Waits until the entries up to `last` are durable. False if the disk has failed.
    pub(super) async fn has_stored(&self, last: Option<LogId>) -> bool {
        self.stored.clone().wait_for(|stored| *stored >= last).await.is_ok()
    }

    /// The memory that the entries take.
    pub(super) fn bytes(&self) -> usize {
        self.memory.lock().bytes
    }

    /// The same for those after `position`.
    pub(super) fn bytes_after(&self, position: Option<LogId>) -> usize {
        self.memory.lock().range(position.next_index()..).map(entry_bytes).sum()
    }

    /// The last membership among the entries.
    pub(super) fn membership(&self) -> Option<Membership> {
        self.memory.lock().entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership.clone()),
            _ => None,
        })
    }

    /// That of the entry at `index`, unless it is dropped.
    pub(super) fn id_at(&self, index: u64) -> Option<LogId> {
        self.memory.lock().range(index..=index).next().map(|entry| entry.log_id)
    }

    /// Finishes the queued writes and ends the thread.
    pub(super) fn close(&self) {
        self.work.send(Work::Stop).ok();
        if let Some(writer) = self.writer.lock().take() {
            writer.join().ok();
        }
    }

    async fn change_vote_file(&self, change: impl FnOnce(&mut VoteFile)) -> io::Result<()> {
        let (done, saved) = oneshot::channel();
        {
            let mut memory = self.memory.lock();
            change(&mut memory.vote);
            self.queue(Work::SaveVote(memory.vote, done))?;
        }
        saved.await.map_err(|_| stopped())
    }

    fn queue(&self, work: Work) -> io::Result<()> {
        self.work.send(work).map_err(|_| stopped())
    }
}

fn stopped() -> io::Error {
    io::Error::other("the log can no longer be written")
}

/// Does the queued work in order, with one fsync for all the entries that are waiting. On an error
/// nothing more is reported durable: after a failed fsync, the kernel may have dropped any of it.
fn write_behind(
    queue: &mpsc::Receiver<Work>,
    mut segments: Segments,
    folder: &Folder,
    stopwatch: &Stopwatch,
    stored: &watch::Sender<Option<LogId>>,
    halt: &Halt,
) {
    let fail = |error: anyhow::Error| {
        halt.because(&error.context("the disk failed, so this node acknowledges nothing more"))
    };
    let mut removal: Option<thread::JoinHandle<VecDeque<PathBuf>>> = None;
    while let Ok(first) = queue.recv() {
        let mut flushed = Vec::new();
        let (mut other, mut last) = (None, *stored.borrow());
        for work in std::iter::once(first).chain(queue.try_iter()) {
            let Work::Write(records, callback) = work else {
                other = Some(work);
                break;
            };
            for record in &records {
                segments.push(record);
                if let Record::Entry(entry) = record {
                    last = Some(entry.log_id);
                }
            }
            flushed.push(callback);
        }
        if let Err(error) = stopwatch.time(|| segments.sync()) {
            return fail(error);
        }
        stored.send_replace(last);
        flushed.into_iter().for_each(|callback| callback.io_completed(Ok(())));
        match other {
            Some(Work::SaveVote(file, done)) => {
                if let Err(error) = stopwatch.time_vote(|| folder.replace(VOTE_FILE, &file)) {
                    return fail(error);
                }
                done.send(()).ok();
            }
            // Unlinking large files is slow, and no commit should wait for it.
            Some(Work::Purge(index)) => {
                let (earlier, released, folder) = (removal.take(), segments.release(index), folder.clone());
                removal = Some(thread::spawn(move || {
                    let mut paths = earlier.and_then(|earlier| earlier.join().ok()).unwrap_or_default();
                    paths.extend(released);
                    remove_in_order(&folder, paths)
                }));
            }
            Some(Work::SetAside) => match Scan::read(folder, 0).and_then(|mut scan| {
                scan.condemn("the log is of an earlier generation".into());
                scan.into_writer(folder.clone())
            }) {
                Ok(empty) => segments = empty,
                Err(error) => return fail(error),
            },
            Some(Work::Stop) => break,
            Some(Work::Write(..)) | None => {}
        }
    }
    removal.map(thread::JoinHandle::join);
}

/// Removes each file durably before the next, since a gap among them would read as damage to all that
/// follows. Returns those that are left for the next try.
fn remove_in_order(folder: &Folder, mut paths: VecDeque<PathBuf>) -> VecDeque<PathBuf> {
    while let Some(path) = paths.front() {
        let removed = match std::fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => folder.sync(),
        };
        if let Err(error) = removed {
            tracing::warn!(path = %path.display(), %error, "cannot remove an old file of the log");
            break;
        }
        paths.pop_front();
    }
    paths
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.memory.lock().range(range).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let has_room = |entry: &&Entry| {
            let before = bytes;
            bytes += entry_bytes(entry);
            before < REPLICATION_BYTES
        };
        Ok(self.memory.lock().range(start..end).take_while(has_room).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = self.memory.lock();
        Ok(LogState { last_purged_log_id: memory.purged, last_log_id: memory.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.memory.lock().is_saving_vote = true;
        self.change_vote_file(|file| file.vote = Some(*vote)).await?;
        self.memory.lock().is_saving_vote = false;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mut memory = self.memory.lock();
        let records =
            entries.into_iter().inspect(|entry| memory.push(entry.clone())).map(Record::Entry).collect();
        self.queue(Work::Write(records, callback))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.memory.lock().truncate(last.next_index());
        self.queue(Work::Write(vec![Record::Truncate(last.next_index())], IOFlushed::noop()))
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.memory.lock().purge(through);
        self.queue(Work::Purge(through.index))
    }
}
