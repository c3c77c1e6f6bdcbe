//! Signs an epoch of a small market every 100 ms, unless it is down.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use tempfile::TempDir;
use tickproof_core::merkle::Tree;
use tickproof_core::{
    Digest, Epoch, Feed, Nonce, Price, PublicKey, Qty, RootKey, Seq, Side, Signer, Submission, TimeProof,
};
use tickproof_forest::{Batch, Forest, Retention, View};
use tickproof_lab::oracle::Oracle;

use super::ms;

pub const EPOCH: Duration = ms(100);
/// From an epoch's end to its signature.
const COMMIT: Duration = ms(15);

pub struct Exchange {
    pub feed: Feed,
    pub root: RootKey,
    pub oracle: Oracle,
    pub down: bool,
    /// The most trades in an epoch.
    pub busy: u64,
    /// By epoch, with when each was signed.
    pub views: Vec<(Duration, Arc<View>)>,
    signer: Signer,
    forest: Forest,
    /// The nonces that each epoch commits, and their tree once it is signed.
    nonces: Vec<(Vec<Nonce>, Tree)>,
    next_seq: u64,
    rng: StdRng,
    _dir: TempDir,
}

/// Where the exchange has put a nonce.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub epoch: usize,
    index: usize,
}

/// When an epoch ends. Simulated time starts at the genesis.
pub fn end_of(epoch: Epoch) -> Duration {
    EPOCH * (epoch.0 as u32 + 1)
}

fn signer(root: &RootKey, feed: &Feed, serial: u32, first: Epoch) -> Signer {
    let secret = [serial as u8; 32];
    Signer::new(&secret, root.delegate(feed, serial, PublicKey::of(&secret), first, Epoch::MAX)).unwrap()
}

impl Exchange {
    pub fn new(seed: u64) -> Self {
        let (root, dir, epoch_ns) =
            (RootKey::new(&[7; 32]), TempDir::new().unwrap(), EPOCH.as_nanos() as u64);
        let feed = Feed {
            id: Digest([1; 32]),
            root_key: root.public(),
            genesis_ns: 17_991_504_703 * epoch_ns,
            epoch_ns,
        };
        Self {
            oracle: Oracle::new(&feed),
            down: false,
            busy: 8,
            views: Vec::new(),
            signer: signer(&root, &feed, 1, Epoch(0)),
            forest: Forest::create(dir.path(), feed, Retention::FOR_EVER).unwrap(),
            nonces: Vec::new(),
            next_seq: 1,
            rng: StdRng::seed_from_u64(seed),
            feed,
            root,
            _dir: dir,
        }
    }

    pub fn rotate_key(&mut self) {
        let (serial, first) = (self.signer.delegation().serial + 1, Epoch(self.views.len() as u64));
        self.signer = signer(&self.root, &self.feed, serial, first);
    }

    /// Puts a nonce in the epoch that is current.
    pub fn commit(&mut self, nonce: Nonce, now: Duration) -> Option<Receipt> {
        if self.down {
            return None;
        }
        let epoch = now.div_duration_f64(EPOCH) as usize;
        self.nonces.resize_with(self.nonces.len().max(epoch + 1), Default::default);
        self.nonces[epoch].0.push(nonce);
        Some(Receipt { epoch, index: self.nonces[epoch].0.len() - 1 })
    }

    pub fn time_proof(&self, Receipt { epoch, index }: Receipt) -> TimeProof {
        let tree = &self.nonces[epoch].1;
        self.views[epoch].1.time_proof(&tree.root()).unwrap().nested(tree.path(index))
    }

    /// How many epochs had been signed by `time`.
    pub fn signed_by(&self, time: Duration) -> usize {
        self.views.partition_point(|(signed_at, _)| *signed_at <= time)
    }

    pub fn step(&mut self, now: Duration) {
        while !self.down && end_of(Epoch(self.views.len() as u64)) + COMMIT <= now {
            let epoch = Epoch(self.views.len() as u64);
            let body = self.trade(epoch).index(&self.feed, epoch);
            self.oracle.record_trades(&body.trades(&self.feed, epoch));
            let root = self.nonces.get_mut(epoch.0 as usize).map(|(nonces, tree)| {
                *tree = Tree::new(nonces.iter().copied());
                tree.root()
            });
            self.views
                .push((now, self.forest.extend(body, root.into_iter().collect(), &self.signer).unwrap()));
        }
    }

    fn trade(&mut self, epoch: Epoch) -> Batch {
        let mut batch = Batch::new(Seq(self.next_seq));
        for offset in 0..self.rng.random_range(0..=self.busy) {
            let trade = Submission {
                symbol: ["COPPER", "GOLD", "TIN", "ZINC"].choose(&mut self.rng).unwrap(),
                price: Price(self.rng.random_range(9090..9110) * 1_000_000_000),
                qty: Qty(self.rng.random_range(0..9) * 500_000_000),
                side: *Side::ALL.choose(&mut self.rng).unwrap(),
                reference: "",
            };
            batch.push(self.feed.start_ns(epoch) + offset, &trade);
            self.next_seq += 1;
        }
        batch
    }
}
