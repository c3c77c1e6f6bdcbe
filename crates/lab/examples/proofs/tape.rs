//! A synthetic market in a forest of its own, with no sockets and no clock.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tempfile::TempDir;
use tickproof_core::{Digest, Epoch, Feed, Keyring, PublicKey, RootKey, Seq, Signer, Word};
use tickproof_forest::{Batch, Body, Forest, Retention};
use tickproof_lab::market::Market;

pub const EPOCH_MS: u64 = 100;
pub const EPOCHS_A_SECOND: u64 = 1000 / EPOCH_MS;
const ROOT_SECRET: [u8; 32] = [1; 32];

pub struct Tape {
    pub market: Market,
    pub feed: Feed,
    pub forest: Forest,
    pub signer: Signer,
    _dir: TempDir,
}

impl Tape {
    pub fn feed() -> Feed {
        let root_key = RootKey::new(&ROOT_SECRET).public();
        Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: EPOCH_MS * 1_000_000 }
    }

    /// With the market's first `epochs` in its forest.
    pub fn new(market: Market, epochs: u64) -> Result<Self> {
        let (root, secret, dir) = (RootKey::new(&ROOT_SECRET), [2; 32], tempfile::tempdir()?);
        let feed = Self::feed();
        let delegation = root.delegate(&feed, 1, PublicKey::of(&secret), Epoch(0), Epoch::MAX);
        let signer = Signer::new(&secret, delegation).context("the key is the delegated one")?;
        let forest = Forest::create(&dir, feed, Retention::FOR_EVER)?;
        let mut tape = Self { market, feed, forest, signer, _dir: dir };
        for start in (0..epochs).step_by(64) {
            let (market, epochs) = (&tape.market, start..epochs.min(start + 64));
            for body in epochs.into_par_iter().map(|epoch| body(market, &feed, epoch).0).collect::<Vec<_>>() {
                tape.forest.backfill(body, &tape.signer)?;
            }
        }
        Ok(tape)
    }

    pub fn keyring(&self) -> Result<Keyring> {
        let mut keyring = Keyring::new(self.feed, 0);
        keyring.admit(self.signer.delegation())?;
        Ok(keyring)
    }

    /// The next epoch's body, and the time that it took to make from the trades.
    pub fn next_body(&self) -> (Body, Duration) {
        body(&self.market, &self.feed, self.forest.view().end().0)
    }

    /// The next epoch's trades.
    pub fn next_batch(&self) -> Batch {
        batch(&self.market, &self.feed, self.forest.view().end().0).0
    }
}

fn body(market: &Market, feed: &Feed, epoch: u64) -> (Body, Duration) {
    let (batch, started) = batch(market, feed, epoch);
    let body = batch.index(feed, Epoch(epoch));
    let body = word(epoch).iter().fold(body, |body, word| body.with_word(word, &[]));
    (if epoch == 0 { body.beginning_stint(Epoch(1)) } else { body }, started.elapsed())
}

/// With `SIGN_PROGRESS` in the environment, that of sources which are named from the start and keep up.
fn word(epoch: u64) -> Option<Word> {
    std::env::var_os("SIGN_PROGRESS")?;
    let after =
        |before: Option<Word>, epoch| Some(Word::after(before.as_ref(), Epoch(epoch), Some(40), 1000));
    (0..epoch.min(2)).chain([epoch]).fold(None, after)
}

/// An epoch's trades, and when the market had made them.
fn batch(market: &Market, feed: &Feed, epoch: u64) -> (Batch, Instant) {
    let (mut fills, mut ends, start_ms) = (Vec::new(), vec![0], (epoch * EPOCH_MS) as i64);
    for ms in start_ms..start_ms + EPOCH_MS as i64 {
        market.slice(ms, &mut fills);
        ends.push(fills.len());
    }
    let (started, mut batch) = (Instant::now(), Batch::new(Seq(market.count_before(start_ms) as u64 + 1)));
    for (ms, slice) in (0..).zip(ends.windows(2)) {
        let time_ns = feed.start_ns(Epoch(epoch)) + ms * 1_000_000;
        fills[slice[0]..slice[1]].iter().for_each(|fill| batch.push(time_ns, &market.submission(fill)));
    }
    (batch, started)
}
