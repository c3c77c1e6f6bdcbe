//! One node's copy of the exchange: applies committed commands to the ledger and hands closed epochs to
//! the signing thread. Nothing else reaches that thread, so only what is committed is signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tickproof_core::{Epoch, Feed, MAX_SYMBOLS, Nonce, Seq, Signer};
use tickproof_forest::{Batch, PAGE_EPOCHS};
use tickproof_publisher::protocol::Rows;

use crate::command::{Command, Outcome, Stamped};
use crate::ledger::{Ledger, OpenEpoch};
use crate::peer::NodeId;
use crate::sealer::{ClosedEpoch, PendingCheckpoint, Sealer};
use crate::vault::{Secret, WrappedKey};

/// The first epoch of the page after `epoch`'s.
pub(crate) fn page_end(epoch: Epoch) -> Epoch {
    Epoch((epoch.0 + 1).next_multiple_of(PAGE_EPOCHS))
}

/// A snapshot's contents: the ledger, and the forest's checkpoint unless the feed has no epoch yet.
pub(crate) fn image(ledger: &[u8], checkpoint: Option<&[u8]>) -> Result<Bytes> {
    Ok(postcard::to_stdvec(&(Bytes::copy_from_slice(ledger), checkpoint.map(Bytes::copy_from_slice)))?.into())
}

/// The replica at a page end, whose files may not be on disk yet.
#[derive(Clone)]
pub(crate) struct PendingImage {
    ledger: Bytes,
    checkpoint: PendingCheckpoint,
}

impl PendingImage {
    /// Waits for the files; `None` if a leader's snapshot has overtaken this one.
    pub(crate) async fn durable(self) -> Result<Option<Bytes>> {
        self.checkpoint.durable().await.map(|checkpoint| image(&self.ledger, Some(&checkpoint))).transpose()
    }
}

pub(crate) struct Replica {
    feed: Feed,
    vault_key: Secret,
    ledger: Arc<Mutex<Ledger>>,
    sealer: Sealer,
    signer: Option<Arc<Signer>>,
    /// Every symbol that has traded. A snapshot has them in its checkpoint.
    symbols: FxHashSet<Box<str>>,
    /// The open epoch's trades and roots. They are empty at a page end, so no snapshot holds them.
    trades: Batch,
    nonce_roots: Vec<Nonce>,
    image: Option<PendingImage>,
}

impl Replica {
    /// Takes no commands before [`restore`](Self::restore).
    pub(crate) fn new(feed: Feed, vault_key: Secret, ledger: Arc<Mutex<Ledger>>, sealer: Sealer) -> Self {
        let trades = Batch::new(Seq(1));
        Self {
            feed,
            vault_key,
            ledger,
            sealer,
            signer: None,
            symbols: FxHashSet::default(),
            trades,
            nonce_roots: Vec::new(),
            image: None,
        }
    }

    /// An error is this node's own failure, and stops it.
    pub(crate) async fn apply(&mut self, command: Command) -> Result<Outcome> {
        Ok(match command {
            Command::Add { epoch, batches, nonce_roots } => self.add(epoch, &batches, nonce_roots)?,
            Command::Seal { until } => self.seal(until).await?,
            Command::Open { publisher, open, replaces } => {
                self.ledger.lock().streams.open(publisher, open, replaces).into()
            }
            Command::Boot { .. } => Outcome::Done,
            Command::AddPublisher { name, id } => self.ledger.lock().streams.add_publisher(name, id).into(),
            Command::RevokePublisher { name } => self.ledger.lock().streams.revoke_publisher(&name).into(),
            Command::Rotate(key) => self.rotate(key)?,
        })
    }

    fn add(&mut self, epoch: Epoch, batches: &[Stamped], nonce_roots: Vec<Nonce>) -> Result<Outcome> {
        if self.ledger.lock().open.epoch != epoch {
            return Ok(Outcome::Refused(format!("epoch {epoch} is not open")));
        }
        for batch in batches {
            let symbols_fit = self.symbols_fit(&batch.rows);
            // The ledger is unlocked for the slow part, as the sequencer and the publishers' tasks read it.
            let Some(time_ns) = self.ledger.lock().add(&self.feed, batch, symbols_fit) else { continue };
            for trade in batch.rows.submissions() {
                let (trade, symbols_before) = (trade?, self.trades.symbol_count());
                self.trades.push(time_ns, &trade);
                // Only a symbol that is new to the epoch can be new to the feed.
                if self.trades.symbol_count() > symbols_before && !self.symbols.contains(trade.symbol) {
                    self.symbols.insert(trade.symbol.into());
                }
            }
        }
        let mut ledger = self.ledger.lock();
        self.nonce_roots.extend(nonce_roots.into_iter().filter(|_| ledger.open.admit_nonce_root()));
        Ok(Outcome::Done)
    }

    fn symbols_fit(&self, rows: &Rows) -> bool {
        let new = || {
            let names = rows.submissions().map_while(Result::ok).map(|trade| trade.symbol);
            names.filter(|name| !self.symbols.contains(*name)).collect::<FxHashSet<_>>().len()
        };
        let room = MAX_SYMBOLS - self.symbols.len();
        rows.count as usize <= room || new() <= room
    }

    async fn seal(&mut self, until: Epoch) -> Result<Outcome> {
        let signer = self.signer.clone().context("there is no signing key")?;
        let (first, next_seq) = {
            let ledger = self.ledger.lock();
            (ledger.open.epoch, Seq(ledger.trades + 1))
        };
        if until <= first || until > page_end(first) || until > signer.delegation().last.next() {
            return Ok(Outcome::Refused(format!("epochs {first} to {until} cannot be closed in one step")));
        }
        self.ledger.lock().open = OpenEpoch::new(until);
        for epoch in (first.0..until.0).map(Epoch) {
            let trades = std::mem::replace(&mut self.trades, Batch::new(next_seq));
            let nonce_roots = std::mem::take(&mut self.nonce_roots);
            self.sealer.sign(ClosedEpoch { epoch, trades, nonce_roots, signer: signer.clone() }).await?;
        }
        if until == page_end(first) {
            let ledger = self.ledger.lock().encode()?.into();
            self.image = Some(PendingImage { ledger, checkpoint: self.sealer.checkpoint().await? });
        }
        Ok(Outcome::Done)
    }

    fn rotate(&mut self, key: WrappedKey) -> Result<Outcome> {
        let signer = key.signer(&self.vault_key)?;
        let (new, mut ledger) = (*signer.delegation(), self.ledger.lock());
        if ledger.key.as_ref() == Some(&key) {
            return Ok(Outcome::Done);
        }
        if ledger.delegation.is_some_and(|old| old.serial >= new.serial) || !new.covers(ledger.open.epoch) {
            return Ok(Outcome::Refused(
                "the new key needs a higher serial, and must cover the open epoch".into(),
            ));
        }
        tracing::info!(serial = new.serial, first_epoch = ledger.open.epoch.0, "the signing key changed");
        (ledger.key, ledger.delegation, self.signer) = (Some(key), Some(new), Some(Arc::new(signer)));
        Ok(Outcome::Done)
    }

    pub(crate) fn set_members(&mut self, members: BTreeSet<NodeId>) {
        self.ledger.lock().set_members(members);
    }

    /// The replica as it is now, if the last command ended a page.
    pub(crate) fn take_image(&mut self) -> Option<PendingImage> {
        self.image.take()
    }

    /// Replaces all state by that of an [`image`].
    pub(crate) async fn restore(&mut self, image: &[u8]) -> Result<()> {
        let (ledger, checkpoint): (&[u8], Option<&[u8]>) = postcard::from_bytes(image)?;
        let mut ledger = Ledger::decode(ledger)?;
        let signer =
            ledger.key.as_ref().context("the snapshot has no signing key")?.signer(&self.vault_key)?;
        ledger.delegation = Some(*signer.delegation());
        self.symbols = self.sealer.restore(checkpoint).await?.symbols().map(Into::into).collect();
        self.signer = Some(Arc::new(signer));
        self.trades = Batch::new(Seq(ledger.trades + 1));
        self.nonce_roots.clear();
        *self.ledger.lock() = ledger;
        Ok(())
    }
}
