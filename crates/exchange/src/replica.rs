//! One node's copy of the exchange: applies committed commands to the ledger and hands closed epochs to
//! the signing thread. Nothing else reaches that thread, so only what is committed is signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::{Amendment, Delegation, Digest, Epoch, Feed, Format, Nonce, Seq, Signer, Timeline};
use tickproof_forest::{Batch, Checkpoint, PAGE_EPOCHS, SignedEpoch, View};
use tickproof_publisher::Note;
use tokio::sync::watch;

use crate::agreement::{AgreedQuotes, Agreement, Recorded};
use crate::command::{Command, Outcome, Stamped};
use crate::kinds;
use crate::ledger::{Ledger, OpenEpoch, RecordsKey, Said};
use crate::listings::{LastTraded, Listings};
use crate::member::NodeId;
use crate::sealer::{Anew, ClosedEpoch, Origin, Sealer, SignedPlace};
use crate::symbols::passed_limit;
use crate::vault::{Vault, WrappedKey};

/// The first epoch of the page after `epoch`'s.
pub(crate) fn page_end(epoch: Epoch) -> Epoch {
    Epoch((epoch.0 + 1).next_multiple_of(PAGE_EPOCHS))
}

/// A snapshot's contents: the ledger, and the forest's checkpoint unless the feed has no epoch yet.
pub(crate) fn image(ledger: Bytes, checkpoint: Option<Checkpoint>) -> Result<Bytes> {
    let checkpoint = checkpoint.map(|checkpoint| Bytes::from(checkpoint.to_bytes()));
    Ok(postcard::to_stdvec(&(ledger, checkpoint))?.into())
}

/// The checkpoint in an [`image`].
pub(crate) fn checkpoint_in(image: &[u8]) -> Result<Option<Checkpoint>> {
    let (_, checkpoint): (&[u8], Option<&[u8]>) = postcard::from_bytes(image)?;
    Ok(checkpoint.map(Checkpoint::from_bytes).transpose()?)
}

/// The ledger in one.
pub(crate) fn ledger_in(image: &[u8]) -> Result<Ledger> {
    Ok(Ledger::decode(postcard::from_bytes(image)?)?)
}

/// The replica at a page end, whose files may not be on disk yet.
#[derive(Clone)]
pub(crate) struct PendingImage {
    ledger: Bytes,
    checkpoint: watch::Receiver<Option<Checkpoint>>,
}

impl PendingImage {
    /// Waits for the files, and gives the checkpoint; `None` if a leader's snapshot has overtaken this one.
    pub(crate) async fn durable(&mut self) -> Option<Checkpoint> {
        self.checkpoint.wait_for(Option::is_some).await.ok()?.clone()
    }

    /// Takes time in proportion to the symbols listed.
    pub(crate) fn encode(self, checkpoint: Checkpoint) -> Result<Bytes> {
        image(self.ledger, Some(checkpoint))
    }
}

pub(crate) struct Replica {
    feed: Feed,
    vault: Vault,
    records_key: RecordsKey,
    ledger: Arc<Mutex<Ledger>>,
    agreement: Arc<Agreement>,
    sealer: Sealer,
    signer: Option<Arc<Signer>>,
    /// That of the open epoch.
    format: Format,
    listings: Arc<Listings>,
    /// Whether the history that it resumed has kinds, of which a restored ledger may not know.
    signed_kinds: bool,
    /// The open epoch's trades and roots. They are empty at a page end, so no snapshot holds them.
    trades: Batch,
    nonce_roots: Vec<Nonce>,
    /// See [`Command::Resume`]. No snapshot holds this either.
    resumed: Epoch,
    said: Said,
    image: Option<PendingImage>,
}

impl Replica {
    /// Takes no commands before [`restore`](Self::restore).
    pub(crate) fn new(
        feed: Feed,
        vault: Vault,
        ledger: Arc<Mutex<Ledger>>,
        agreement: Arc<Agreement>,
        listings: Arc<Listings>,
        sealer: Sealer,
    ) -> Self {
        let trades = Batch::new(Seq(1));
        Self {
            feed,
            records_key: RecordsKey::new(&vault.common),
            vault,
            ledger,
            agreement,
            sealer,
            signer: None,
            format: Format::One,
            listings,
            signed_kinds: false,
            trades,
            nonce_roots: Vec::new(),
            resumed: Epoch(0),
            said: Said::default(),
            image: None,
        }
    }

    /// Applies the log's entry at `index`. An error is this node's own failure, and stops it.
    pub(crate) async fn apply(&mut self, index: u64, command: Command) -> Result<Outcome> {
        Ok(match command {
            Command::Add { epoch, batches, nonce_roots } => {
                let batches = Vec::from_iter(batches.into_iter().map(|batch| (batch, Note::default())));
                self.add(epoch, &batches, nonce_roots)?
            }
            Command::AddNoted { epoch, batches, nonce_roots } => self.add(epoch, &batches, nonce_roots)?,
            Command::Seal { until } => self.seal(until).await?,
            Command::Open { publisher, open, replaces } => {
                self.ledger.lock().streams.open(publisher, open, replaces).into()
            }
            Command::Boot { boot, .. } => {
                let (doubt, is_recovering) = (&self.agreement.doubt, self.ledger.lock().is_recovering);
                doubt.set_recovery_id(doubt.recovery_id().or(is_recovering.then_some(boot)));
                Outcome::Done
            }
            Command::AddPublisher { name, id } => self.ledger.lock().streams.add_publisher(name, id).into(),
            Command::ReadmitPublisher { name, id } => {
                self.ledger.lock().streams.readmit_publisher(name, id).into()
            }
            Command::RevokePublisher { name } => self.ledger.lock().streams.revoke_publisher(&name).into(),
            Command::Rotate(key) => self.rotate(key)?,
            Command::Record { epoch, head } => self.record(epoch, Digest(head), AgreedQuotes::new()).await?,
            Command::RecordQuoted { epoch, head, quotes } => self.record(epoch, Digest(head), quotes).await?,
            Command::TakeBack { checkpoint, epochs } => self.take_back(index, checkpoint, &epochs).await?,
            Command::Fork { serial, reason } => self.fork(serial, reason),
            Command::Halt => {
                self.agreement.doubt.note_halt(index);
                self.ledger.lock().is_recovering = true;
                Outcome::Done
            }
            Command::Branch { key, replaced } => self.branch(index, key, replaced).await?,
            Command::Resume { at } => {
                self.note_stop(at);
                Outcome::Done
            }
            Command::Restart { at } => {
                self.sealer.rebuild(index, Anew::Stint(at)).await?;
                self.note_stop(at);
                self.ledger.lock().recorded.taken_back_at = index;
                Outcome::Done
            }
            Command::EnableKinds => {
                let is_done = self.signed_kinds || self.ledger.lock().has_kinds;
                let checked =
                    if is_done { Ok(()) } else { kinds::check_symbols(&self.listings.symbols.read()) };
                self.ledger.lock().has_kinds |= checked.is_ok();
                checked.into()
            }
            Command::EnableAmendments | Command::Progress(_) if self.format == Format::One => {
                Outcome::Refused(
                    "the feed has the format of release 0.1.0 until its open page ends; repeat this then"
                        .into(),
                )
            }
            Command::EnableAmendments => {
                self.ledger.lock().has_amendments = true;
                Outcome::Done
            }
            Command::Progress(change) => {
                let Ledger { sources, streams, .. } = &mut *self.ledger.lock();
                sources.change(change, &streams.publishers()).into()
            }
            Command::AllowAmending { id } => self.ledger.lock().allow_amending(id).into(),
            Command::Amend { publisher, version, records } => self.amend(publisher, version, &records)?,
            Command::Witnesses(next) => {
                let ledger = &mut *self.ledger.lock();
                let changed = ledger.witnesses.change(next, ledger.is_recovering);
                self.agreement.note_witnesses(&ledger.witnesses);
                changed.into()
            }
            Command::Streams(change) => {
                let ledger = &mut *self.ledger.lock();
                ledger.streams.apply(change, ledger.open.epoch).into()
            }
            Command::Seats(seats) => {
                let ledger = &mut *self.ledger.lock();
                (ledger.seats, ledger.seated_at) = (seats, index);
                Outcome::Done
            }
            Command::Kept(entry) => {
                let kept = &mut self.ledger.lock().kept;
                *kept = Some(kept.take().unwrap_or_default().with(&entry));
                Outcome::Done
            }
            Command::Upgrade => {
                self.ledger.lock().upgraded = true;
                self.choose_format();
                Outcome::Done
            }
        })
    }

    fn note_stop(&mut self, resumed: Epoch) {
        let mut ledger = self.ledger.lock();
        (self.resumed, ledger.resumed) = (self.resumed.max(resumed), ledger.resumed.max(resumed));
    }

    fn add(&mut self, epoch: Epoch, batches: &[(Stamped, Note)], nonce_roots: Vec<Nonce>) -> Result<Outcome> {
        if self.ledger.lock().open.epoch != epoch {
            return Ok(Outcome::Refused(format!("epoch {epoch} is not open")));
        }
        for (batch, note) in batches {
            let (listed, mut new) = (self.listings.symbols.read(), Vec::new());
            let limit = passed_limit(&batch.rows, self.format, &listed, &self.trades);
            // The ledger is unlocked for the slow part, as the sequencer and the publishers' tasks read it.
            let Some(time_ns) = self.ledger.lock().add(&self.feed, batch, note, limit) else { continue };
            for trade in batch.rows.trades() {
                let ((kind, trade), symbols_before) = (trade?, self.trades.symbol_count());
                self.trades.push_as(kind, time_ns, &trade);
                // Only a lane that is new to the epoch can be new to the feed. The second is its kind's market.
                for symbol in &[trade.symbol, ""][..self.trades.symbol_count() - symbols_before] {
                    let lane = kind.lane(symbol);
                    match listed.get(&*lane) {
                        Some(last) => last.set(epoch),
                        None => new.push((lane.into(), LastTraded::new(epoch))),
                    }
                }
            }
            drop(listed);
            if !new.is_empty() {
                self.listings.symbols.write().extend(new);
            }
        }
        let mut ledger = self.ledger.lock();
        self.nonce_roots.extend(nonce_roots.into_iter().filter(|_| ledger.open.admit_nonce_root()));
        Ok(Outcome::Done)
    }

    fn amend(&mut self, publisher: u64, version: u64, records: &[u8]) -> Result<Outcome> {
        let reader = &mut Reader::new(records);
        let records = std::iter::from_fn(|| (!reader.is_empty()).then(|| Amendment::decode(reader)));
        let (records, mut ledger) = (records.collect::<Result<_, _>>()?, self.ledger.lock());
        Ok(ledger.may_amend(publisher).and_then(|()| ledger.pending.add(version, records)).into())
    }

    /// Moves to format 2 if the log has decided so and the open epoch starts a page.
    fn choose_format(&mut self) {
        let ledger = self.ledger.lock();
        if self.format == Format::One && ledger.upgraded && ledger.open.epoch.0.is_multiple_of(PAGE_EPOCHS) {
            self.format = Format::Two;
        }
    }

    async fn seal(&mut self, until: Epoch) -> Result<Outcome> {
        let signer = self.signer.clone().context("there is no signing key")?;
        let (first, next_seq, signable) = {
            let ledger = self.ledger.lock();
            (ledger.open.epoch, Seq(ledger.trades + 1), ledger.signable())
        };
        if until <= first || until > page_end(first).min(signable) {
            return Ok(Outcome::Refused(format!("epochs {first} to {until} cannot be closed in one step")));
        }
        self.ledger.lock().open = OpenEpoch::new(until);
        let mut closed = Vec::new();
        for epoch in (first.0..until.0).map(Epoch) {
            let trades = std::mem::replace(&mut self.trades, Batch::new(next_seq));
            let (nonce_roots, mut checkpoint) = (std::mem::take(&mut self.nonce_roots), None);
            let (changed, mut amendments) = (self.ledger.lock().streams.take_changed(), Vec::new());
            let repeated = self.ledger.lock().streams.take_repeated();
            if epoch.next() == page_end(first) {
                amendments = self.ledger.lock().pending.end_page();
                let ledger = self.ledger.lock().encode()?.into();
                let checkpoint = checkpoint.insert(watch::Sender::default()).subscribe();
                self.image = Some(PendingImage { ledger, checkpoint });
            }
            let (format, resumed, signer) = (self.format, std::mem::take(&mut self.resumed), signer.clone());
            closed.push(ClosedEpoch {
                epoch,
                format,
                resumed,
                trades,
                streams: self.records_key.encrypt(&changed, &repeated),
                sources: self
                    .said
                    .close(&self.ledger.lock().sources, &self.feed, epoch)
                    .filter(|_| format == Format::Two),
                amendments,
                nonce_roots,
                signer,
                checkpoint,
            });
        }
        self.sealer.close(closed).await?;
        self.choose_format();
        Ok(Outcome::Done)
    }

    async fn record(&mut self, epoch: Epoch, head: Digest, quotes: AgreedQuotes) -> Result<Outcome> {
        self.sealer.record(epoch, head, quotes).await?;
        let mut ledger = self.ledger.lock();
        if epoch >= ledger.recorded.end {
            (ledger.recorded.end, ledger.recorded.head) = (epoch.next(), head);
        }
        self.agreement.note_record(epoch, ledger.open.epoch);
        Ok(Outcome::Done)
    }

    async fn take_back(
        &mut self,
        index: u64,
        checkpoint: Option<Bytes>,
        epochs: &[Bytes],
    ) -> Result<Outcome> {
        self.agreement.doubt.note_taking_back(index);
        let checkpoint = checkpoint.as_deref().map(Checkpoint::from_bytes).transpose()?;
        let epochs = epochs.iter().map(|epoch| SignedEpoch::from_bytes(epoch).map(Arc::new));
        let (view, parted) = self
            .sealer
            .restore(SignedPlace {
                index,
                checkpoint,
                epochs: epochs.collect::<Result<_, _>>()?,
                origin: Origin::Relay,
            })
            .await?;
        let latest = view.latest().context("no epoch was taken back")?;
        tracing::warn!(epoch = latest.epoch().0, "took back history that only a relay held");
        let had_open_trades = !self.trades.is_empty();
        self.resume_at(&view);
        let mut ledger = self.ledger.lock();
        // The streams stand only if no trade is new to the log, and none of the log's is dropped.
        let drops_any = parted.is_some() || had_open_trades || view.end() < ledger.open.epoch;
        if latest.details.trade_count != ledger.trades || drops_any {
            ledger.streams.retire_all();
        }
        let lost = ledger.recorded.end.min(view.end())..view.end();
        ledger.streams.note_lost(index, lost, parted);
        // Earlier releases count no versions, and a snapshot of theirs must lead to the same state as the log before it.
        if ledger.has_amendments {
            ledger.pending.give_up();
        }
        ledger.sources.take_back(&self.feed, view.sources(), parted.is_some())?;
        ledger.open = OpenEpoch::new(view.end());
        ledger.recorded = Recorded { end: view.end(), head: view.head(), taken_back_at: index };
        ledger.trades = latest.details.trade_count;
        if ledger.delegation.is_none_or(|own| own.serial < latest.delegation.serial) {
            // That key is lost with the log, and subscribers refuse earlier ones, so the feed waits for a later one.
            ledger.delegation = Some(Delegation { last: latest.epoch(), ..latest.delegation });
        }
        drop(ledger);
        self.choose_format();
        Ok(Outcome::Done)
    }

    fn fork(&mut self, serial: u32, reason: String) -> Outcome {
        let mut ledger = self.ledger.lock();
        if ledger.delegation.is_none_or(|own| own.serial <= serial) {
            tracing::error!("the feed is halted: {reason}");
            ledger.fork = Some((serial, reason));
        }
        Outcome::Done
    }

    fn rotate(&mut self, key: WrappedKey) -> Result<Outcome> {
        let signer = key.signer(&self.vault)?;
        let (new, mut ledger) = (*signer.delegation(), self.ledger.lock());
        if ledger.key.as_ref() == Some(&key) {
            return Ok(Outcome::Done);
        }
        if ledger.is_recovering {
            return Ok(Outcome::Refused(
                "a recovery is under way; finish it with `tickproof recover`".into(),
            ));
        }
        if ledger.delegation.is_some_and(|old| old.serial >= new.serial) || !new.covers(ledger.open.epoch) {
            return Ok(Outcome::Refused(
                "the new key needs a higher serial, and must cover the open epoch".into(),
            ));
        }
        tracing::info!(serial = new.serial, first_epoch = ledger.open.epoch.0, "the signing key changed");
        ledger.fork.take_if(|(serial, _)| *serial < new.serial);
        (ledger.key, ledger.delegation, self.signer) = (Some(key), Some(new), Some(Arc::new(signer)));
        Ok(Outcome::Done)
    }

    /// The epochs that are closed and not signed may differ from those of the lost history, so they get the new key too.
    async fn branch(&mut self, index: u64, key: WrappedKey, replaced: BTreeSet<NodeId>) -> Result<Outcome> {
        let signer = Arc::new(key.signer(&self.vault)?);
        let new = *signer.delegation();
        let fits = |ledger: &Ledger| {
            let is_later =
                ledger.delegation.is_none_or(|old| Timeline::of(old.serial) < Timeline::of(new.serial));
            ledger.is_recovering
                && is_later
                && new.first == ledger.recorded.end
                && new.covers(ledger.open.epoch)
        };
        if !fits(&self.ledger.lock()) {
            return Ok(Outcome::Refused("the log has moved on since the new timeline's key was made".into()));
        }
        self.sealer.rebuild(index, Anew::Key(signer.clone())).await?;
        self.agreement.doubt.set_recovery_id(None);
        let mut ledger = self.ledger.lock();
        let revoked = ledger.streams.start_timeline();
        tracing::warn!(serial = new.serial, first_epoch = new.first.0, ?revoked, "a new timeline starts");
        ledger.retire(replaced);
        ledger.first_timeline = Timeline::of(new.serial);
        (ledger.is_recovering, ledger.fork, ledger.recorded.taken_back_at) = (false, None, index);
        (ledger.key, ledger.delegation, self.signer) = (Some(key), Some(new), Some(signer));
        Ok(Outcome::Done)
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub(crate) fn signer(&self) -> Option<Arc<Signer>> {
        self.signer.clone()
    }

    pub(crate) fn set_members(&mut self, members: BTreeSet<NodeId>) {
        self.ledger.lock().set_members(members);
    }

    /// The replica as it is now, if the last command ended a page.
    pub(crate) fn take_image(&mut self) -> Option<PendingImage> {
        self.image.take()
    }

    /// Replaces all state by that of an [`image`], which was made at the log's `index`.
    pub(crate) async fn restore(&mut self, index: u64, image: &[u8], origin: Origin) -> Result<()> {
        let (mut ledger, checkpoint) = (ledger_in(image)?, checkpoint_in(image)?);
        let signer = ledger.key.as_ref().context("the snapshot has no signing key")?.signer(&self.vault)?;
        ledger.delegation = Some(*signer.delegation());
        let (view, _) =
            self.sealer.restore(SignedPlace { index, checkpoint, epochs: Vec::new(), origin }).await?;
        self.resume_at(&view);
        ledger.recorded = Recorded { end: view.end(), head: view.head(), taken_back_at: 0 };
        ledger.resumed = view.tip().stint().resumed();
        ledger.first_page = view.end().0 / PAGE_EPOCHS;
        ledger.initial_end = if index == 0 { view.end() } else { Epoch(0) };
        self.agreement.doubt.note_taking_back(0);
        self.agreement.doubt.set_recovery_id(None);
        self.signer = Some(Arc::new(signer));
        self.agreement.note_witnesses(&ledger.witnesses);
        *self.ledger.lock() = ledger;
        self.choose_format();
        Ok(())
    }

    /// Opens the epoch after `view`, empty.
    fn resume_at(&mut self, view: &View) {
        self.format = view.latest().map_or(Format::One, |latest| latest.head.head.format);
        self.signed_kinds = view.has_kinds();
        self.said = Said::after(view.sources());
        *self.listings.symbols.write() =
            view.symbols().map(|name| (name.into(), LastTraded::new(view.end()))).collect();
        self.trades = Batch::new(Seq(view.latest().map_or(0, |latest| latest.details.trade_count) + 1));
        self.nonce_roots.clear();
        self.resumed = Epoch(0);
    }
}
