//! Copies the trades that relays hold from within a gap into the operator's folder.
//!
//! No head of the present history proves them. They bear a signature, but so would those of a history that was given up,
//! or of a stolen key. So no member takes them, and every distinct version is kept for a person to judge.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use tickproof_core::Feed;
use tickproof_disk::{Readers, RealDisk};
use tickproof_feed::wire::unpack;
use tickproof_feed::{MAX_DATA_BYTES, Visit};
use tickproof_forest::{FileId, Kind, SignedEpoch};
use tokio::task::spawn_blocking;

use crate::file_set::FileSet;
use crate::recovery::relay_files::ASKED_AT_ONCE;

/// The folder, beside `operator.toml`.
pub(crate) const SALVAGE_DIR: &str = "salvage";

/// One version of one page's trades.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Salvaged {
    /// The file, which holds the page's signed epochs.
    pub path: PathBuf,
    /// The page's number.
    pub page: u64,
    /// The relays that hold this version.
    pub relays: BTreeSet<String>,
}

/// What one relay has done so far.
#[derive(Default)]
struct Account {
    /// The files that it has handed over or denied.
    settled: FileSet,
    bytes: u64,
}

pub(crate) struct Salvage {
    feed: Feed,
    dir: PathBuf,
    most_bytes: u64,
    accounts: BTreeMap<String, Account>,
    files: Mutex<BTreeMap<PathBuf, Salvaged>>,
}

impl Salvage {
    pub(crate) fn new(feed: Feed, dir: PathBuf, most_bytes: u64) -> Self {
        Self { feed, dir, most_bytes, accounts: BTreeMap::new(), files: Mutex::default() }
    }

    pub(crate) fn files(&self) -> Vec<Salvaged> {
        self.files.lock().values().cloned().collect()
    }

    /// Fails unless each relay has handed over or denied each trades file of the gap. A later call goes on from there.
    pub(crate) async fn copy(&mut self, gap: &FileSet, relays: &BTreeSet<String>) -> Result<()> {
        let accounts =
            relays.iter().map(|relay| (relay.clone(), self.accounts.remove(relay).unwrap_or_default()));
        let (accounts, this) = (Vec::from_iter(accounts), &*self);
        let ask = |(relay, mut account): (String, Account)| async move {
            let outcome = this.copy_from(&relay, gap, &mut account).await.with_context(|| {
                format!(
                    "copying trades from relay {relay} into {}, unless `--without` gives it up",
                    this.dir.display()
                )
            });
            ((relay, account), outcome)
        };
        let (accounts, outcomes): (Vec<_>, Vec<_>) =
            stream::iter(accounts).map(ask).buffer_unordered(ASKED_AT_ONCE).unzip().await;
        self.accounts.extend(accounts);
        outcomes.into_iter().collect()
    }

    async fn copy_from(&self, relay: &str, gap: &FileSet, account: &mut Account) -> Result<()> {
        let wanted =
            Vec::from_iter(gap.without(&account.settled).newest_first().filter(|id| id.kind == Kind::Trades));
        let (feed, mut rest) = (self.feed, &wanted[..]);
        while let Some((&id, later)) = rest.split_first() {
            ensure!(
                account.bytes <= self.most_bytes,
                "it has more than one relay may send; raise --salvage-gib"
            );
            let settled = match Visit::start(&feed, relay).await?.packed_file(id).await? {
                Some(packed) => {
                    if let Some((name, bytes)) =
                        spawn_blocking(move || signed_trades(&feed, id, &packed)).await?
                    {
                        self.store(self.dir.join(name), &bytes, id.page, relay)?;
                        account.bytes += bytes.len() as u64;
                    }
                    1
                }
                None => 1 + Visit::start(&feed, relay).await?.denied(later).await?,
            };
            rest[..settled].iter().for_each(|id| account.settled.insert(*id));
            rest = &rest[settled..];
        }
        Ok(())
    }

    fn store(&self, path: PathBuf, bytes: &[u8], page: u64, relay: &str) -> Result<()> {
        let mut files = self.files.lock();
        if !files.contains_key(&path) {
            write(&self.dir, &path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
        }
        let file = files.entry(path.clone()).or_insert(Salvaged { path, page, relays: BTreeSet::new() });
        file.relays.insert(relay.into());
        let (holders, lines) =
            (file.path.with_extension("relays"), file.relays.iter().map(|it| format!("{it}\n")));
        write(&self.dir, &holders, String::from_iter(lines).as_bytes())
            .with_context(|| format!("cannot write {}", holders.display()))
    }
}

fn write(dir: &Path, path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    fs::create_dir_all(dir)?;
    tickproof_disk::replace(&RealDisk, path, bytes, Readers::All).map(drop)
}

/// The name and contents of the file to keep, if the exchange's key has signed these epochs and they hold any trade.
fn signed_trades(feed: &Feed, id: FileId, packed: &Bytes) -> Option<(String, Vec<u8>)> {
    let bytes = unpack(packed, MAX_DATA_BYTES).ok()?;
    let epochs = SignedEpoch::in_trades_file(feed, &bytes).ok()?;
    let has_trades = epochs.iter().any(|epoch| !epoch.body.trades(feed, epoch.epoch()).is_empty());
    let is_its_page = epochs.first()?.epoch().0 == id.page * tickproof_forest::PAGE_EPOCHS;
    let heads = Vec::from_iter(epochs.iter().flat_map(|epoch| epoch.head.head.digest(feed).0));
    let name = format!("{:010}-{}.trades", id.page, hex::encode(&digest(&SHA256, &heads).as_ref()[..16]));
    (has_trades && is_its_page).then_some((name, bytes))
}
