//! A host whose clock, network and disk fail when a test says so.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tickproof_core::{Epoch, Seq};
use tickproof_exchange::{Host, RealHost};
use tickproof_forest::{Batch, Draft};
use tickproof_publisher::link::{Socket, connect_tcp};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf, split};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::platter::{Names, Platter};

/// What a sync takes. The [`Platter`] says what is durable, so a real one would add only other programs' delays.
const SYNC_TIME: Duration = Duration::from_millis(1);

/// The only empty message that a member sends, in its TLS record.
const CLOCK_QUESTION_BYTES: usize = 26;

/// An ending in a hyphen stands for packs of any number.
pub fn has_ending(path: &Path, ending: &str) -> bool {
    path.to_str()
        .unwrap()
        .trim_end_matches(".pack")
        .trim_end_matches(|c: char| c.is_ascii_digit())
        .ends_with(ending)
}

/// Whether bytes on their way to a disk hold a member's address, by which a membership is known.
pub fn names(bytes: &[u8], address: &str) -> bool {
    bytes.windows(address.len()).any(|part| part == address.as_bytes())
}

/// The links between members, which are named by their addresses.
#[derive(Default)]
pub struct Network {
    cuts: BTreeSet<(String, String)>,
    /// Like `cuts`, but only for the connections that the sender has opened.
    held_calls: BTreeSet<(String, String)>,
    /// A connection that this member begins is never answered, as by a machine without power.
    pub loses_calls: Option<String>,
    spares_clocks: bool,
    blocked: Vec<Waker>,
    /// The bytes a second that a member's link carries of what is sent to it, or by it, and when it is next free.
    narrow: BTreeMap<String, (u32, Instant)>,
}

impl Network {
    /// Holds up what `from` sends to `to`. As with TCP, it arrives after the healing.
    pub fn cut(&mut self, from: &str, to: &str) {
        self.cuts.insert((from.into(), to.into()));
    }

    /// Holds up what `from` asks of `to`, and not what it answers.
    pub fn hold_calls(&mut self, from: &str, to: &str) {
        self.held_calls.insert((from.into(), to.into()));
    }

    /// While this is on, readings of clocks pass the cuts.
    pub fn spare_clocks(&mut self, spares: bool) {
        self.spares_clocks = spares;
        self.blocked.drain(..).for_each(Waker::wake);
    }

    pub fn narrow(&mut self, address: &str, bytes_per_s: u32) {
        self.narrow.insert(address.into(), (bytes_per_s, Instant::now()));
    }

    /// When bytes that are sent now will have passed the narrow links at either end.
    fn passage(&mut self, ends: [&str; 2], bytes: usize) -> Option<Instant> {
        let pass = |end: &str| {
            let (rate, free) = self.narrow.get_mut(end)?;
            *free = Instant::now().max(*free) + Duration::from_secs(bytes as u64) / *rate;
            Some(*free)
        };
        ends.into_iter().filter_map(pass).max()
    }

    pub fn heal(&mut self) {
        self.narrow.clear();
        self.cut_only(BTreeSet::new());
    }

    /// Replaces all cuts at one moment.
    pub fn cut_only(&mut self, cuts: BTreeSet<(String, String)>) {
        (self.cuts, self.held_calls) = (cuts, BTreeSet::new());
        self.blocked.drain(..).for_each(Waker::wake);
    }

    fn poll_open(&mut self, from: &str, to: &str, reads_clock: bool, context: &Context<'_>) -> Poll<()> {
        if reads_clock && self.spares_clocks || !self.cuts.contains(&(from.into(), to.into())) {
            return Poll::Ready(());
        }
        self.blocked.push(context.waker().clone());
        Poll::Pending
    }

    fn poll_call(&mut self, from: &str, to: &str, reads_clock: bool, context: &Context<'_>) -> Poll<()> {
        if !self.held_calls.contains(&(from.into(), to.into())) {
            return self.poll_open(from, to, reads_clock, context);
        }
        self.blocked.push(context.waker().clone());
        Poll::Pending
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Disk {
    #[default]
    Working,
    /// A write stores half of its bytes and fails.
    Full,
    SyncFails,
    /// Every sync waits until this changes.
    Hangs,
    /// Only those of the forest's files do.
    HistoryHangs,
}

/// Sees bytes before they are written to the log or the files beside it, and so before they are confirmed.
pub type OnWrite = Box<dyn FnMut(&[u8]) + Send>;

/// While this is true, the machine puts no new connection to use. Each campaign needs new ones, and following needs none.
pub type Muzzle = Box<dyn Fn() -> bool + Send>;

pub struct Machine {
    pub address: String,
    pub clock_offset_ns: AtomicI64,
    /// How late the answers are on connections that it opens. One opened while this is zero never delays them.
    pub answer_delay: Arc<Mutex<Duration>>,
    pub disk: Mutex<Disk>,
    /// Whether the disk says that it is nearly full, and still takes every write.
    pub is_down_to_reserve: AtomicBool,
    /// After this many more syncs, not counting the log's, they all fail.
    pub fuse: Mutex<Option<usize>>,
    /// They also all fail from the next sync of a path with this ending on, or if that one passes, from just after it.
    pub trip: Mutex<Option<(&'static str, bool)>>,
    /// The next sync of a file whose name has this part fails, and the disk works again. As on Linux, what that sync
    /// was for stays readable until [`Self::remount`], and no later one stores it.
    pub hiccup: Mutex<Option<&'static str>>,
    /// A file whose second half cannot be read.
    pub bad_sector: Mutex<Option<PathBuf>>,
    /// What only the page cache holds.
    cached_only: Mutex<Vec<(File, Range<u64>)>>,
    /// From this epoch on, it builds other heads than a sound machine does.
    pub miscomputes_from: Mutex<Option<Epoch>>,
    /// If it derives wrong quotes beside right heads, whether the fault is in the movers.
    pub misquotes: Mutex<Option<bool>>,
    /// What each sync takes, and the building of each epoch, beyond the usual.
    pub sync_delay: Mutex<Duration>,
    pub build_delay: Mutex<Duration>,
    pub on_write: Mutex<Option<OnWrite>>,
    pub muzzle: Mutex<Option<Muzzle>>,
    platter: Mutex<Platter>,
    network: Arc<Mutex<Network>>,
    /// The durable length of each file of the log.
    synced: Mutex<BTreeMap<PathBuf, u64>>,
}

impl Machine {
    pub fn new(address: &str, network: Arc<Mutex<Network>>) -> Arc<Self> {
        let (clock_offset_ns, disk, fuse, trip, on_write, platter, synced) = Default::default();
        Arc::new(Self {
            address: address.into(),
            clock_offset_ns,
            answer_delay: Arc::default(),
            disk,
            is_down_to_reserve: false.into(),
            fuse,
            trip,
            hiccup: Mutex::default(),
            bad_sector: Mutex::default(),
            cached_only: Mutex::default(),
            miscomputes_from: Mutex::default(),
            misquotes: Mutex::default(),
            sync_delay: Mutex::default(),
            build_delay: Mutex::default(),
            on_write,
            muzzle: Mutex::default(),
            platter,
            network,
            synced,
        })
    }

    /// Mends the disk, and takes what these folders hold to be durable.
    pub fn switch_on(&self, folders: &[PathBuf]) {
        (*self.platter.lock(), *self.disk.lock()) = (Platter::of(folders), Disk::Working);
    }

    /// Undoes any of what a stopped node did not sync, and returns the files that this changed.
    pub fn cut_power(&self, names: Names) -> BTreeSet<PathBuf> {
        self.synced.lock().clear();
        std::mem::take(&mut *self.platter.lock()).cut_power(names)
    }

    /// Empties the page cache under a stopped node.
    pub fn remount(&self) {
        for (file, lost) in self.cached_only.lock().drain(..) {
            file.write_all_at(&vec![0; (lost.end - lost.start) as usize], lost.start).unwrap();
        }
    }

    /// Lets the sync of `path` happen as the disk's state allows, and has `note` remember it.
    fn attempt(&self, path: &Path, note: impl FnOnce(&mut Platter)) -> io::Result<()> {
        let is_history = !path.iter().any(|part| part == "raft");
        while [Some(Disk::Hangs), is_history.then_some(Disk::HistoryHangs)].contains(&Some(*self.disk.lock()))
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        let (mut disk, mut fuse) = (self.disk.lock(), self.fuse.lock());
        if !path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"log-")) {
            if *fuse == Some(0) {
                *disk = Disk::SyncFails;
            }
            *fuse = fuse.and_then(|left| left.checked_sub(1));
        }
        let trip = self.trip.lock().take_if(|(name, _)| has_ending(path, name));
        let passes = *disk != Disk::SyncFails && trip.is_none_or(|(_, passes)| passes);
        if trip.is_some() {
            *disk = Disk::SyncFails;
        }
        if !passes {
            return Err(io::Error::other("input/output error"));
        }
        note(&mut self.platter.lock());
        Ok(())
    }

    /// Drops what a stopped node wrote to its log and did not sync, but for a torn piece of it.
    pub fn lose_unsynced_writes(&self) {
        for (path, synced) in std::mem::take(&mut *self.synced.lock()) {
            if let Ok(file) = File::options().write(true).open(path) {
                file.set_len(synced.midpoint(file.metadata().unwrap().len())).unwrap();
            }
        }
    }
}

impl Host for Machine {
    fn before_building(&self, epoch: Epoch, trades: &mut Batch) {
        let delay = *self.build_delay.lock();
        std::thread::sleep(delay);
        if self.miscomputes_from.lock().is_some_and(|from| from <= epoch) {
            *trades = Batch::new(Seq(1));
        }
    }

    fn after_building(&self, draft: &mut Draft) {
        self.misquotes.lock().into_iter().for_each(|damages_movers| draft.misquote(damages_movers));
    }

    fn wall_ns(&self) -> u64 {
        RealHost.wall_ns().strict_add_signed(self.clock_offset_ns.load(Ordering::Relaxed))
    }

    fn before_calling(&self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            while self.muzzle.lock().as_ref().is_some_and(|holds| holds()) {
                sleep(Duration::from_millis(1)).await;
            }
        })
    }

    /// So a copy of a node's folder stands for an image of its disk, which the node cannot tell from its own.
    fn birth_ns(&self, _: &File) -> Option<u128> {
        None
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            if self.network.lock().loses_calls.as_ref() == Some(&self.address) {
                std::future::pending::<()>().await;
            }
            let (near, far, network) = (self.address.clone(), address.into(), self.network.clone());
            let socket = delay_answers(connect_tcp(address).await?, self.answer_delay.clone());
            Ok(Box::new(Cable { socket, near, far, network, sending: None, reads_clock: false })
                as Box<dyn Socket>)
        })
    }
}

impl tickproof_disk::Disk for Machine {
    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(if self.is_down_to_reserve.load(Ordering::Relaxed) { 1 << 20 } else { u64::MAX })
    }

    fn read(&self, path: &Path, bytes: &mut Vec<u8>) -> io::Result<()> {
        RealHost.read(path, bytes)?;
        if self.bad_sector.lock().take_if(|bad| bad == path).is_some() {
            bytes.truncate(bytes.len() / 2);
            return Err(io::Error::from_raw_os_error(5));
        }
        Ok(())
    }

    fn write(&self, path: &Path, mut file: &File, bytes: &[u8]) -> io::Result<()> {
        self.on_write.lock().iter_mut().for_each(|on_write| on_write(bytes));
        if *self.disk.lock() == Disk::Full {
            file.write_all(&bytes[..bytes.len() / 2])?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        RealHost.write(path, file, bytes)
    }

    fn sync(&self, path: &Path, file: &File) -> io::Result<()> {
        let name = path.file_name().unwrap().to_str().unwrap();
        if self.hiccup.lock().take_if(|part| name.contains(*part)).is_some() {
            let lost = self.platter.lock().durable_length(file)..file.metadata()?.len();
            self.cached_only.lock().push((File::options().write(true).open(path)?, lost));
            return Err(io::Error::other("input/output error"));
        }
        self.attempt(path, |platter| platter.synced(file))?;
        self.synced.lock().insert(path.into(), file.metadata()?.len());
        let delay = *self.sync_delay.lock();
        std::thread::sleep(SYNC_TIME + delay);
        Ok(())
    }

    fn sync_folder(&self, path: &Path) -> io::Result<()> {
        self.attempt(path, |platter| platter.synced_folder(path))?;
        std::thread::sleep(SYNC_TIME);
        Ok(())
    }
}

fn delay_answers(socket: Box<dyn Socket>, delay: Arc<Mutex<Duration>>) -> Box<dyn Socket> {
    if delay.lock().is_zero() {
        return socket;
    }
    let (near, inner) = tokio::io::duplex(1 << 20);
    let ((mut requests, mut to_near), (mut answers, mut to_far)) = (split(inner), split(socket));
    let (line, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let read = async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = answers.read(&mut buffer).await {
                line.send((Instant::now() + *delay.lock(), buffer[..length].to_vec())).ok();
            }
        };
        let deliver = async {
            while let Some((due, bytes)) = arrivals.recv().await {
                sleep_until(due).await;
                to_near.write_all(&bytes).await.ok();
            }
        };
        tokio::select! {
            _ = tokio::io::copy(&mut requests, &mut to_far) => {}
            _ = async { tokio::join!(read, deliver) } => {}
        }
    });
    Box::new(near)
}

struct Cable {
    socket: Box<dyn Socket>,
    near: String,
    far: String,
    network: Arc<Mutex<Network>>,
    /// Until the last write has passed a narrow link.
    sending: Option<Pin<Box<Sleep>>>,
    reads_clock: bool,
}

impl AsyncRead for Cable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.network.lock().poll_open(&self.far, &self.near, self.reads_clock, cx));
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Cable {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.reads_clock = bytes.len() == CLOCK_QUESTION_BYTES;
        ready!(self.network.lock().poll_call(&self.near, &self.far, self.reads_clock, cx));
        ready!(self.sending.as_mut().map_or(Poll::Ready(()), |sending| sending.as_mut().poll(cx)));
        // In packets, so that connections share a narrow link as TCP's do.
        let is_narrow = !self.network.lock().narrow.is_empty();
        let bytes = if is_narrow { &bytes[..bytes.len().min(500)] } else { bytes };
        let written = ready!(Pin::new(&mut self.socket).poll_write(cx, bytes))?;
        let passed = self.network.lock().passage([&self.near, &self.far], written);
        self.sending = passed.map(|at| Box::pin(sleep_until(at)));
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
