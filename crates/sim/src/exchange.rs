//! Signs an epoch every 100 ms, unless it is down. All relays share its forest.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch, Feed, Nonce, PublicKey, RootKey, Seq, Signer, TimeProof, Word};
use tickproof_disk::Disk;
use tickproof_forest::Tree;
use tickproof_forest::{Batch, Forest, Location, Retention, View};
use tickproof_market::Random;
use tickproof_oracle::Oracle;

use crate::{Trading, ms};

/// The length of an epoch.
pub const EPOCH: Duration = ms(100);
/// From an epoch's end to its signature.
const COMMIT: Duration = ms(15);
/// A relay that is further behind than this many epochs keeps the view that it has.
const KEPT_VIEWS: usize = 320;

/// The one honest party.
pub struct Exchange {
    /// What subscribers trust.
    pub feed: Feed,
    /// Signs lists of relays.
    pub root: RootKey,
    /// Knows every trade.
    pub oracle: Oracle,
    /// While true it signs nothing and takes no nonce. Afterwards it signs all that is due at once.
    pub down: bool,
    /// The lag of its sources, once it signs their progress. It allows a second.
    pub lag_ms: Option<u32>,
    /// Where its trades come from.
    pub trading: Trading,
    /// By epoch: when it was signed, and the proof for the root of its nonces.
    signed: Vec<(Duration, Option<TimeProof>)>,
    views: VecDeque<Arc<View>>,
    signer: Signer,
    forest: Forest,
    /// The nonces that each epoch commits, and their tree once it is signed.
    nonces: Vec<(Vec<Nonce>, Tree)>,
    next_seq: u64,
    random: Random,
    _dir: TempDir,
}

/// Where the exchange has put a nonce.
#[derive(Clone, Copy)]
pub(crate) struct Receipt {
    pub epoch: Epoch,
    index: usize,
}

/// Nothing here outlives its run, so nothing waits for the disk.
struct Unsynced;

impl Disk for Unsynced {
    fn sync(&self, _: &Path, _: &File) -> io::Result<()> {
        Ok(())
    }

    fn sync_folder(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

/// When an epoch ends. Simulated time starts at the genesis.
pub fn end_of(epoch: Epoch) -> Duration {
    EPOCH * (epoch.0 as u32 + 1)
}

fn signer(root: &RootKey, feed: &Feed, serial: u32, first: Epoch) -> Signer {
    let secret = [serial as u8; 32];
    let delegation = root.delegate(feed, serial, PublicKey::of(&secret), first, Epoch::MAX);
    Signer::new(&secret, delegation).expect("the delegation is for this secret")
}

impl Exchange {
    pub(crate) fn new(seed: u64) -> Self {
        let (root, epoch_ns) = (RootKey::new(&[7; 32]), EPOCH.as_nanos() as u64);
        let genesis_ns = 17_991_504_703 * epoch_ns;
        let feed = Feed { id: Digest([1; 32]), root_key: root.public(), genesis_ns, epoch_ns };
        let dir = TempDir::new().expect("there is a temporary folder");
        let location = Location { dir: dir.path().into(), disk: Arc::new(Unsynced) };
        Self {
            oracle: Oracle::new(&feed),
            down: false,
            lag_ms: None,
            trading: Trading::Few(8),
            signed: Vec::new(),
            views: VecDeque::new(),
            signer: signer(&root, &feed, 1, Epoch(0)),
            forest: Forest::create(location, feed, Retention::FOR_EVER).expect("the folder is new"),
            nonces: Vec::new(),
            next_seq: 1,
            random: Random::keyed(seed, 2),
            feed,
            root,
            _dir: dir,
        }
    }

    /// The first epoch that it has not signed.
    pub fn end(&self) -> Epoch {
        Epoch(self.signed.len() as u64)
    }

    /// Signs with a new key from the next epoch on.
    pub fn rotate_key(&mut self) {
        self.signer = signer(&self.root, &self.feed, self.signer.delegation().serial + 1, self.end());
    }

    /// Puts a nonce in the epoch that is current.
    pub(crate) fn commit(&mut self, nonce: Nonce, now: Duration) -> Option<Receipt> {
        if self.down {
            return None;
        }
        let epoch = (now.as_nanos() / EPOCH.as_nanos()) as usize;
        self.nonces.resize_with(self.nonces.len().max(epoch + 1), Default::default);
        self.nonces[epoch].0.push(nonce);
        Some(Receipt { epoch: Epoch(epoch as u64), index: self.nonces[epoch].0.len() - 1 })
    }

    pub(crate) fn time_proof(&self, Receipt { epoch, index }: Receipt) -> TimeProof {
        let of_root = self.signed[epoch.0 as usize].1.clone().expect("the epoch holds a nonce");
        of_root.nested(self.nonces[epoch.0 as usize].1.path(index))
    }

    pub(crate) fn signed_at(&self, epoch: Epoch) -> Option<Duration> {
        self.signed.get(epoch.0 as usize).map(|(at, _)| *at)
    }

    /// The newest view that had been signed by `time`, if it reaches past `end`.
    pub(crate) fn view_after(&self, end: Epoch, time: Duration) -> Option<&Arc<View>> {
        let newer = self.signed[end.0 as usize..].partition_point(|(signed_at, _)| *signed_at <= time);
        let age = self.signed.len() - end.0 as usize - newer;
        self.views.iter().nth_back(age).filter(|_| newer > 0)
    }

    /// The view that ends with a signed `epoch`, or the oldest that is kept.
    pub(crate) fn view_of(&self, epoch: Epoch) -> Option<&Arc<View>> {
        self.views.iter().nth_back(self.signed.len() - epoch.0 as usize - 1).or(self.views.front())
    }

    pub(crate) fn step(&mut self, now: Duration) {
        while !self.down && end_of(self.end()) + COMMIT <= now {
            let (epoch, mut batch) = (self.end(), Batch::new(Seq(self.next_seq)));
            self.trading.fill(&mut batch, &self.feed, epoch, &mut self.random);
            self.next_seq += batch.len() as u64;
            let mut body = batch.index(&self.feed, epoch);
            if epoch == Epoch(0) {
                body = body.beginning_stint(epoch.next());
            }
            if self.lag_ms.is_some() {
                let before = self.forest.view().sources().map(|(word, _)| word);
                body = body.with_word(&Word::after(before.as_ref(), epoch, self.lag_ms, 1000), &[]);
            }
            self.oracle.record_trades(&body.trades(&self.feed, epoch));
            let root = self.nonces.get_mut(epoch.0 as usize).map(|(nonces, tree)| {
                *tree = Tree::new(nonces.iter().copied());
                tree.root()
            });
            let view =
                self.forest.extend(body, root.into_iter().collect(), &self.signer).expect("it is sound");
            self.signed.push((now, root.and_then(|root| view.time_proof(&root))));
            self.views.push_back(view);
            self.views.drain(..self.views.len().saturating_sub(KEPT_VIEWS));
        }
    }
}
