//! Copies the trades that relays hold from within a gap into the operator's folder.
//!
//! No head of the present history proves them. They bear a signature, but so would those of a history that was given up,
//! or of a stolen key. So members take none, and every distinct version is kept for a person to judge.
//! What the members have taken from before a gap is copied too, since no query may be able to prove it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use tickproof_core::codec::Encoded;
use tickproof_core::{Amendment, Epoch, Feed, Keyring, Trade};
use tickproof_disk::{Readers, RealDisk};
use tickproof_feed::Visitor;
use tickproof_feed::wire::{Signed, unpacking};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, SignedEpoch};
use tokio::task::spawn_blocking;

use crate::consensus::{unwrap, wrap};
use crate::file_set::FileSet;
use crate::holding::{Holder, Holding};
use crate::recovery::loss;
use crate::recovery::relay_files::ASKED_AT_ONCE;
use crate::recovery::state::Recovery;

/// The folder, beside `operator.toml`.
pub(crate) const SALVAGE_DIR: &str = "salvage";

/// How long a relay has to hand over one epoch.
const EPOCH_TIME: Duration = Duration::from_secs(60);

/// One version of one page's trades.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Salvaged {
    /// The file, which holds the page's signed epochs.
    pub path: PathBuf,
    /// The page's number.
    pub page: u64,
    /// The relays and members that hold this version.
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
    visitor: Visitor,
    dir: PathBuf,
    most_bytes: u64,
    accounts: BTreeMap<String, Account>,
    /// The files that have been copied from the members.
    from_members: FileSet,
    files: Mutex<BTreeMap<PathBuf, Salvaged>>,
    /// One line for each relay that is being asked.
    pub(crate) doing: Arc<Mutex<BTreeSet<String>>>,
}

impl Salvage {
    pub(crate) fn new(visitor: Visitor, dir: PathBuf, most_bytes: u64) -> Self {
        Self {
            feed: visitor.feed,
            visitor,
            dir,
            most_bytes,
            accounts: BTreeMap::new(),
            from_members: FileSet::default(),
            files: Mutex::default(),
            doing: Arc::default(),
        }
    }

    pub(crate) fn files(&self) -> Vec<Salvaged> {
        self.files.lock().values().cloned().collect()
    }

    /// Fails unless each relay has handed over or denied each trades file of the gap. A later call goes on from there.
    /// A relay that cannot read one of the `forgone` files is not awaited for it.
    pub(crate) async fn copy(
        &mut self,
        gap: &FileSet,
        relays: &BTreeSet<String>,
        forgone: &FileSet,
    ) -> Result<()> {
        let accounts =
            relays.iter().map(|relay| (relay.clone(), self.accounts.remove(relay).unwrap_or_default()));
        let (accounts, this) = (Vec::from_iter(accounts), &*self);
        let ask = |(relay, mut account): (String, Account)| async move {
            let doing = format!(
                "copying trades from relay {relay} into {}, unless `--without` gives it up",
                this.dir.display()
            );
            this.doing.lock().insert(doing.clone());
            let outcome = this.copy_from(&relay, gap, forgone, &mut account).await;
            this.doing.lock().remove(&doing);
            ((relay, account), outcome.context(doing))
        };
        let (accounts, outcomes): (Vec<_>, Vec<_>) =
            stream::iter(accounts).map(ask).buffer_unordered(ASKED_AT_ONCE).unzip().await;
        self.accounts.extend(accounts);
        outcomes.into_iter().collect()
    }

    async fn copy_from(
        &self,
        relay: &str,
        gap: &FileSet,
        forgone: &FileSet,
        account: &mut Account,
    ) -> Result<()> {
        let wanted =
            Vec::from_iter(gap.without(&account.settled).newest_first().filter(|id| id.kind == Kind::Trades));
        let (feed, mut rest) = (self.feed, &wanted[..]);
        if !wanted.is_empty() {
            self.copy_open_page(relay, &wanted).await?;
        }
        while let Some((&id, later)) = rest.split_first() {
            ensure!(
                account.bytes <= self.most_bytes,
                "it has more than one relay may send; raise --salvage-gib"
            );
            let settled = match loss::packed_file(&self.visitor, relay, id, forgone).await? {
                Some(packed) => {
                    let open = move || SignedEpoch::in_trades_file(&feed, unpacking(&packed).ok()?).ok();
                    account.bytes +=
                        self.keep(relay, id.page, &spawn_blocking(open).await?.unwrap_or_default())?;
                    1
                }
                None => 1 + self.visitor.visit(relay).await?.denied(later).await?,
            };
            rest[..settled].iter().for_each(|id| account.settled.insert(*id));
            rest = &rest[settled..];
        }
        Ok(())
    }

    /// A relay that stopped within a page has that page's epochs, and no file of them.
    async fn copy_open_page(&self, relay: &str, wanted: &[FileId]) -> Result<()> {
        let mut visit = self.visitor.visit(relay).await?;
        let page = visit.report.newest.map(|(_, newest)| newest.head.epoch.0 / PAGE_EPOCHS);
        let Some(page) = page.filter(|page| wanted.iter().any(|id| id.page == *page)) else { return Ok(()) };
        let packed = visit
            .packed_epochs(Epoch(page * PAGE_EPOCHS)..Epoch((page + 1) * PAGE_EPOCHS), EPOCH_TIME)
            .await?;
        let mut keyring = Keyring::new(self.feed, 0);
        let open =
            |packed| SignedEpoch::unpack(packed).ok().filter(|epoch| epoch.check(&mut keyring).is_ok());
        self.keep(relay, page, &Vec::from_iter(packed.iter().map(|it| &it[..]).map_while(open).map(Arc::new)))
            .map(drop)
    }

    /// Copies these trades files from the member at `address`, unless they have been copied. They count against no relay.
    pub(crate) async fn copy_held(
        &mut self,
        address: &str,
        member: &mut impl Holder,
        files: &FileSet,
    ) -> Result<()> {
        let doing = format!("copying trades from the member at {address} into {}", self.dir.display());
        let (feed, lines) = (self.feed, self.doing.clone());
        let copy = async {
            for id in files.without(&self.from_members).newest_first() {
                lines.lock().insert(doing.clone());
                let Holding::Has(file) = member.holding(id).await? else { bail!("it no longer has {id}") };
                let epochs = spawn_blocking(move || SignedEpoch::in_trades_file(&feed, &file[..])).await??;
                self.keep(address, id.page, &epochs)?;
                self.from_members.insert(id);
            }
            Ok(())
        };
        let outcome = copy.await;
        lines.lock().remove(&doing);
        outcome.context(doing)
    }

    /// Stores what [`left_pages`] has given at the member with this address.
    pub(crate) fn keep_left(&self, member: &str, pages: Vec<Vec<Bytes>>) -> Result<()> {
        for page in pages {
            let epochs = page.iter().map(|epoch| SignedEpoch::from_bytes(epoch).map(Arc::new));
            let epochs = epochs.collect::<Result<Vec<_>, _>>()?;
            epochs
                .first()
                .map(|first| self.keep(member, first.epoch().0 / PAGE_EPOCHS, &epochs))
                .transpose()?;
        }
        Ok(())
    }

    /// Stores signed epochs, if they are of this page and hold any trade or amendment. Returns the bytes that they take.
    fn keep(&self, relay: &str, page: u64, epochs: &[Arc<SignedEpoch>]) -> Result<u64> {
        let is_its_page = (page * PAGE_EPOCHS..).zip(epochs).all(|(number, epoch)| epoch.epoch().0 == number);
        let is_empty = |epoch: &Arc<SignedEpoch>| {
            epoch.body.trades(&self.feed, epoch.epoch()).is_empty() && epoch.body.amendments().is_empty()
        };
        if !is_its_page || epochs.iter().all(is_empty) {
            return Ok(0);
        }
        let bytes =
            wrap(&self.feed.id.0, &Vec::from_iter(epochs.iter().map(|epoch| Bytes::from(epoch.to_bytes()))))?;
        let path = self
            .dir
            .join(format!("{page:010}-{}.trades", hex::encode(&digest(&SHA256, &bytes).as_ref()[..16])));
        let mut files = self.files.lock();
        if !files.contains_key(&path) {
            write(&self.dir, &path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
        }
        let file = files.entry(path.clone()).or_insert(Salvaged { path, page, relays: BTreeSet::new() });
        file.relays.insert(relay.into());
        let (holders, lines) =
            (file.path.with_extension("relays"), file.relays.iter().map(|it| format!("{it}\n")));
        write(&self.dir, &holders, String::from_iter(lines).as_bytes())
            .with_context(|| format!("cannot write {}", holders.display()))?;
        Ok(bytes.len() as u64)
    }
}

/// The encoded epochs of each open page that this member has left, and whose file has not come. That includes
/// one from which it has stepped back.
pub(crate) fn left_pages(node: &Recovery) -> Vec<Vec<Bytes>> {
    let is_lost = |last: &Arc<SignedEpoch>| {
        let id = FileId { kind: Kind::Trades, page: last.epoch().0 / PAGE_EPOCHS };
        node.outlet
            .view()
            .is_some_and(|view| last.epoch() >= view.end() || view.archive().is_missing(&view, id))
    };
    let mut pages = node.left_pages.lock().clone();
    pages.retain(|page| page.last().is_some_and(is_lost));
    pages.iter().map(|page| page.iter().map(|epoch| epoch.to_bytes().into()).collect()).collect()
}

fn write(dir: &Path, path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    fs::create_dir_all(dir)?;
    tickproof_disk::replace(&RealDisk, path, bytes, Readers::All).map(drop)
}

/// The trades and the amendments in the contents of a [`Salvaged`] file, once their signatures are checked.
pub fn salvaged_trades(feed: &Feed, contents: &[u8]) -> Result<(Vec<Trade>, Vec<Amendment>)> {
    let epochs: Vec<Bytes> =
        unwrap(&feed.id.0, contents)?.context("it is damaged, or another kind of file")?;
    let mut keyring = Keyring::new(*feed, 0);
    let open = |epoch: &Bytes| {
        let epoch = SignedEpoch::from_bytes(epoch)?;
        epoch.check(&mut keyring)?;
        Ok(Arc::new(epoch))
    };
    Ok(contents_of(feed, &epochs.iter().map(open).collect::<Result<Vec<_>>>()?))
}

/// The same for a history file of trades.
pub fn filed_trades(feed: &Feed, contents: &[u8]) -> Result<(Vec<Trade>, Vec<Amendment>)> {
    Ok(contents_of(feed, &SignedEpoch::in_trades_file(feed, contents)?))
}

fn contents_of(feed: &Feed, epochs: &[Arc<SignedEpoch>]) -> (Vec<Trade>, Vec<Amendment>) {
    let trades = epochs.iter().flat_map(|epoch| epoch.body.trades(feed, epoch.epoch()));
    (trades.collect(), epochs.iter().flat_map(|epoch| epoch.body.amendments()).collect())
}
