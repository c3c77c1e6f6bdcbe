//! Watches the exchange's own feeds for the promises that it makes to publishers.
//!
//! It hears every node announce its heads, and reads each whole epoch from one of them a little later.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Epoch, FeedFile, Keyring, Seq, VerifiedHead};
use tickproof_feed::wire::{self, KeyedHead, Receipt, Reply, Request, Signed};
use tickproof_feed::{Credentials, read_epochs};
use tickproof_forest::SignedEpoch;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::ledger::{Ledger, Placed};
use super::run::{Clock, MS, Run};
use super::waits::Waits;
use crate::market::Market;

/// The promised time from an acknowledgement to a signature.
const SIGNED_WITHIN_NS: u64 = 500 * MS;
/// A node that announces nothing for this many epochs has been disturbed.
const SILENT_EPOCHS: u64 = 4;
/// The pause before trying a node again, which is short because it delays the sight of a head.
const RETRY: Duration = Duration::from_millis(30);
/// Whole epochs are read in runs this far apart, of at most so many.
const READ_EVERY: Duration = Duration::from_millis(530);
const MAX_READ_EPOCHS: u64 = 512;
/// How long the reading may go without progress once the run is over.
const PATIENCE: Duration = Duration::from_secs(30);

/// Broken promises, and signs of faults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Acknowledged trades that are missing. An epoch that differs in any other way counts as one.
    pub lost: u64,
    /// Epochs with two different heads.
    pub signed_twice: u64,
    /// Trades whose head was first seen over 500 ms after their acknowledgement.
    pub late_signed: u64,
    /// When a node last spoke before a silence or a broken connection.
    pub silences_ns: Vec<u64>,
    /// From the end of each measured epoch until a node announced its head.
    pub head_waits: Waits,
}

/// An acknowledgement: its epoch, its number of trades and when it came.
pub type Acked = (Epoch, u64, u64);

/// A running audit.
pub struct Audit {
    notes: Arc<Mutex<Notes>>,
    tasks: JoinSet<()>,
}

#[derive(Default)]
struct Notes {
    /// Each digest that an epoch's head was shown or said to have.
    heads: BTreeMap<Epoch, Vec<Digest>>,
    /// When each head that was the newest so far was seen.
    sighted_ns: BTreeMap<Epoch, u64>,
    contents: BTreeMap<Epoch, Contents>,
    silences_ns: Vec<u64>,
}

/// An epoch's trades, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Contents {
    count: u64,
    fingerprint: u64,
}

impl Audit {
    /// Starts on the current runtime. Epochs are read from `first` on. A closed feed needs `credentials`.
    pub fn start(feed: &FeedFile, credentials: Option<Credentials>, first: Epoch) -> Self {
        let (notes, mut tasks) = (Arc::<Mutex<Notes>>::default(), JoinSet::new());
        for address in feed.upstreams.clone() {
            let (feed, credentials, notes) = (feed.clone(), credentials.clone(), notes.clone());
            tasks.spawn(async move {
                loop {
                    let _ = listen(&feed, (&address, credentials.as_ref()), &notes).await;
                    sleep(RETRY).await;
                }
            });
        }
        let (file, shared) = (feed.clone(), notes.clone());
        tasks.spawn(async move {
            let mut next = first;
            for address in file.upstreams.iter().cycle() {
                let _ = read(&file, (address, credentials.as_ref()), &mut next, &shared).await;
                sleep(RETRY).await;
            }
        });
        Self { notes, tasks }
    }

    /// Waits until the last acknowledged epoch is read, then compares what was acknowledged with what was signed.
    pub async fn finish(mut self, run: &Run, market: &Market, ledger: &Ledger, acked: &[Acked]) -> Findings {
        let read_up_to = || self.notes.lock().contents.last_key_value().map(|(epoch, _)| *epoch);
        let mut progress = (read_up_to(), Instant::now());
        while progress.0 < acked.last().map(|ack| ack.0) && progress.1.elapsed() < PATIENCE {
            sleep(RETRY).await;
            progress = if read_up_to() > progress.0 { (read_up_to(), Instant::now()) } else { progress };
        }
        self.tasks.shutdown().await;
        let summarise = |epoch, trades: &[Placed<'_>]| (epoch, Contents::of(trades.iter().copied()));
        let (notes, feed) = (self.notes.lock(), &run.feed.feed);
        let mut findings = notes.findings(&ledger.replay(market, feed, summarise), acked);
        for (epoch, sighted_ns) in &notes.sighted_ns {
            let end_ns = feed.end_ns(*epoch);
            findings
                .head_waits
                .record(sighted_ns.saturating_sub(end_ns), run.span().contains(&end_ns).into());
        }
        findings
    }
}

impl Notes {
    fn head(&mut self, epoch: Epoch, digest: Digest) {
        let digests = self.heads.entry(epoch).or_default();
        digests.extend((!digests.contains(&digest)).then_some(digest));
    }

    fn sight(&mut self, head: &VerifiedHead, now_ns: u64) {
        self.head(head.epoch(), head.head().digest(head.feed()));
        if self.sighted_ns.range(head.epoch()..).next().is_none() {
            self.sighted_ns.insert(head.epoch(), now_ns);
        }
    }

    fn findings(&self, expected: &[(Epoch, Contents)], acked: &[Acked]) -> Findings {
        let lost = |(epoch, expected): &(Epoch, Contents)| match self.contents.get(epoch) {
            Some(found) if found == expected => 0,
            found => expected.count.saturating_sub(found.map_or(0, |found| found.count)).max(1),
        };
        let is_late = |(epoch, _, acked_ns): &&Acked| {
            let sighted = self.sighted_ns.range(epoch..).next();
            sighted.is_none_or(|(_, sighted_ns)| *sighted_ns > acked_ns + SIGNED_WITHIN_NS)
        };
        Findings {
            lost: expected.iter().map(lost).sum(),
            signed_twice: self.heads.values().filter(|digests| digests.len() > 1).count() as u64,
            late_signed: acked.iter().filter(is_late).map(|(_, count, _)| count).sum(),
            silences_ns: self.silences_ns.clone(),
            head_waits: Waits::default(),
        }
    }
}

impl Contents {
    fn of<'a>(trades: impl Iterator<Item = Placed<'a>>) -> Self {
        trades.fold(Self::default(), |sum, (Seq(seq), time_ns, trade)| {
            let fields = (sum.fingerprint, seq, time_ns, trade.symbol, trade.price, trade.qty, trade.side);
            Self {
                count: sum.count + 1,
                fingerprint: FixedState::default().hash_one((fields, trade.reference)),
            }
        })
    }
}

/// An address, and what to show there.
type Node<'a> = (&'a str, Option<&'a Credentials>);

async fn connect(
    feed: &FeedFile,
    (address, credentials): Node<'_>,
    link: bool,
) -> Result<(TcpStream, Keyring)> {
    let socket = wire::connect(address, (feed.feed.id, 0), link, credentials).await?;
    Ok((socket, Keyring::new(feed.feed, feed.lowest_serial)))
}

/// Notes one node's heads until the connection fails.
async fn listen(feed: &FeedFile, node: Node<'_>, notes: &Mutex<Notes>) -> Result<()> {
    let ((mut socket, mut keyring), clock) = (connect(feed, node, true).await?, Clock::start());
    let (mut heard_ns, mut newest) = (None, None);
    let mut hear = async || -> Result<()> {
        loop {
            if let Reply::Beat(beat) = wire::read_reply(&mut socket, wire::MAX_REQUEST_BYTES).await?
                && let Some(KeyedHead(delegation, head)) = beat.newest
                && newest.replace(head) != Some(head)
            {
                keyring.admit(&delegation)?;
                let (head, now_ns, notes) = (keyring.verify(&head)?, clock.now_ns(), &mut *notes.lock());
                notes.sight(&head, now_ns);
                let before_ns = heard_ns.replace(now_ns);
                notes
                    .silences_ns
                    .extend(before_ns.filter(|ns| now_ns - ns > SILENT_EPOCHS * feed.feed.epoch_ns));
            }
            wire::write_frame(&mut socket, &Request::Receipt(Receipt::default()).frame()).await?;
        }
    };
    let outcome = hear().await;
    notes.lock().silences_ns.extend(heard_ns);
    outcome
}

/// Reads whole epochs in order from one node, until it fails to give one.
async fn read(feed: &FeedFile, node: Node<'_>, next: &mut Epoch, notes: &Mutex<Notes>) -> Result<()> {
    loop {
        sleep(READ_EVERY).await;
        let (mut socket, mut keyring) = connect(feed, node, false).await?;
        let to = notes.lock().sighted_ns.last_key_value().map_or(*next, |(newest, _)| *newest);
        let (from, mut packed) = (*next, Vec::new());
        let range = from..to.min(Epoch(from.0 + MAX_READ_EPOCHS));
        let whole = read_epochs(&mut socket, range, |_, bytes| packed.push(bytes)).await;
        for packed in packed {
            let signed = SignedEpoch::unpack(&packed)?;
            let epoch = signed.check(&mut keyring)?.epoch();
            ensure!(epoch == *next, "it gives another epoch");
            let trades = tokio::task::block_in_place(|| signed.body.trades(&feed.feed, epoch));
            let contents = Contents::of(trades.iter().map(|t| (t.seq, t.time_ns, t.submission())));
            let notes = &mut *notes.lock();
            notes.contents.insert(epoch, contents);
            notes.head(epoch, signed.head.head.digest(&feed.feed));
            epoch.0.checked_sub(1).inspect(|before| notes.head(Epoch(*before), signed.details.previous));
            *next = epoch.next();
        }
        ensure!(whole?, "it lacks the epoch");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_planted_violation_is_found() {
        let contents = |count, fingerprint| Contents { count, fingerprint };
        let expected = [(Epoch(1), contents(10, 7)), (Epoch(2), contents(5, 8))];
        let acked = [(Epoch(1), 10, 200 * MS), (Epoch(2), 5, 300 * MS)];
        let judge = |plant: &dyn Fn(&mut Notes)| {
            let sighted_ns = [(Epoch(1), 199 * MS), (Epoch(3), 800 * MS)].into();
            let mut notes = Notes { contents: expected.into(), sighted_ns, ..Notes::default() };
            [1, 1].into_iter().for_each(|byte| notes.head(Epoch(1), Digest([byte; 32])));
            plant(&mut notes);
            let Findings { lost, signed_twice, late_signed, .. } = notes.findings(&expected, &acked);
            [lost, signed_twice, late_signed]
        };
        assert_eq!(judge(&|_| {}), [0, 0, 0]);
        assert_eq!(judge(&|notes| notes.contents.extend([(Epoch(1), contents(7, 0))])), [3, 0, 0]);
        assert_eq!(judge(&|notes| notes.contents.extend([(Epoch(1), contents(10, 0))])), [1, 0, 0]);
        assert_eq!(judge(&|notes| notes.contents.clear()), [15, 0, 0]);
        assert_eq!(judge(&|notes| notes.head(Epoch(1), Digest([2; 32]))), [0, 1, 0]);
        assert_eq!(judge(&|notes| notes.sighted_ns.extend([(Epoch(3), 801 * MS)])), [0, 0, 5]);
    }
}
