//! A copy of a running exchange, and a node's data made from one.
//!
//! A backup is a folder with the history files in `forest`, the committed log in `log`, and the list of relays. It holds
//! no secret in the clear. What was signed after it is taken back from relays when the restored nodes start (`history`).

use std::collections::BTreeSet;
use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use tickproof_core::codec::Encoded;
use tickproof_core::{Digest, Epoch, Feed, Keyring};
use tickproof_disk::{Disk, Lock, Readers, RealDisk};
use tickproof_feed::RELAYS_FILE;
use tickproof_forest::{FileId, Forest, ForestError, Kind, PAGE_EPOCHS, Retention, SignedEpoch, View};

use crate::admin::Order;
use crate::command::Command;
use crate::consensus::{Folder, LogCopy};
use crate::files::NodeFile;
use crate::holding::{Holder, Holding, seek};
use crate::host::RealHost;
use crate::operator::{Operator, OrderLink};
use crate::replica::checkpoint_in;
use crate::sealer::FOREST_DIR;

const LOG_FILE: &str = "log";

/// Followed by its last epoch, this names an earlier log that was kept.
const KEPT_LOG: &str = "log-until-";

/// What a backup or a restore has copied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copied {
    /// History files copied this time.
    pub files: u64,
    /// Those of which there was no sound copy, unless every member said that they have expired.
    pub missing_files: u64,
    /// Where the folder's earlier log was put, since it may hold trades that nothing else there does.
    pub kept_log: Option<PathBuf>,
}

/// The signed epochs that a backup holds in its log, and in no history file.
struct Tail {
    first: Epoch,
    last: Epoch,
    /// The digest of the last head, which stands for all before it.
    head: Digest,
}

impl Tail {
    fn of(log: &LogCopy, feed: &Feed) -> Result<Option<Self>> {
        let (mut first, mut newest) =
            (checkpoint_in(&log.image)?.map_or(Epoch(0), |at| at.epoch().next()), None);
        for command in log.commands() {
            match command {
                Command::Record { epoch, head } => newest = Some((*epoch, Digest(*head))),
                Command::TakeBack { epochs, .. } => {
                    for epoch in epochs {
                        let head = SignedEpoch::from_bytes(epoch)?.head.head;
                        (first, newest) = (first.min(head.epoch), Some((head.epoch, head.digest(feed))));
                    }
                }
                _ => {}
            }
        }
        Ok(newest.map(|(last, head)| Self { first, last, head }))
    }

    /// Whether a backup of the same history, whose log starts at `view`, has the files of these epochs.
    fn is_filed(&self, view: &View) -> bool {
        let pages =
            self.first.0 / PAGE_EPOCHS..(self.last.0 / PAGE_EPOCHS + 1).min(view.end().0 / PAGE_EPOCHS);
        pages.into_iter().all(|page| view.archive().has(FileId { kind: Kind::Trades, page }))
    }
}

impl Operator {
    /// Copies into `dir` every trade that was acknowledged before this call and has not expired. An earlier backup
    /// there is read back, repaired and extended, and stays good if this is interrupted. It loses no trade: a folder
    /// with another history is refused, and a log that the new backup is not shown to cover is kept.
    pub async fn backup(&self, dir: &Path) -> Result<Copied> {
        let feed = *self.feed();
        let _lock = lock(dir)?;
        let is_ours = |name: &str| {
            [FOREST_DIR, LOG_FILE, RELAYS_FILE].contains(&name.trim_end_matches(".new"))
                || name.starts_with(KEPT_LOG)
        };
        let given_up =
            || anyhow!("{} holds a history that the exchange has given up; use a new folder", dir.display());
        for entry in fs::read_dir(dir)? {
            let name = entry?.file_name();
            ensure!(
                name.to_str().is_some_and(is_ours),
                "{} holds {name:?}, so it is no backup",
                dir.display()
            );
        }
        let earlier = dir.join(LOG_FILE).exists().then(|| read_log(dir, &feed)).transpose()?;
        let tail = earlier.as_ref().map(|log| Tail::of(log, &feed)).transpose()?.flatten();
        let earlier = earlier.map(|log| checkpoint_in(&log.image)).transpose()?.flatten();

        let mut nodes = self.links_to_members().await?;
        let log: Bytes = nodes.last_mut().context("there is no leader")?.ask(&Order::CopyLog).await?;
        let copy = LogCopy::from_bytes(&feed.id.0, &log)?;
        let mut is_covered = false;
        if let Some(tail) = &tail {
            for node in &mut nodes {
                if let Ok(Some(head)) = node.ask::<Option<[u8; 32]>>(&Order::CopyHead(tail.last)).await {
                    ensure!(head == tail.head.0, given_up());
                    // History that is taken back leaps over epochs.
                    is_covered = !copy.commands().any(|command| matches!(command, Command::TakeBack { .. }));
                }
            }
        }
        let mut relays = None;
        for node in &mut nodes {
            relays = relays.max(node.ask::<Option<(u64, Vec<u8>)>>(&Order::CopyRelays).await.ok().flatten());
        }
        let mut copied = Copied::default();
        if let Some(forest) = open_forest(dir, &feed, &copy)? {
            let view = forest.view();
            // A file that cannot be read counts as missing from then on.
            view.archive().files().for_each(|id| drop(view.archive().export(id)));
            copied = fetch_missing(&view, &mut nodes).await?;
            // An interrupted run may have left files unsynced.
            let synced = view.archive().sync_imported().and_then(|()| sync_files(&dir.join(FOREST_DIR)));
            synced.with_context(|| format!("cannot write in {}", dir.display()))?;
            // Each page file names the one before, so the earlier backup's newest stands for all of its own.
            let joint = earlier.map(|at| FileId { kind: Kind::Page, page: at.epoch().0 / PAGE_EPOCHS });
            if let Some((id, Ok(bytes))) = joint.map(|id| (id, view.archive().export(id)))
                && let Err(ForestError::Rejected(_)) = view.archive().import(&view, id, &bytes)
            {
                return Err(given_up());
            }
            is_covered &= tail.as_ref().is_some_and(|tail| tail.is_filed(&view));
        }
        if let Some(tail) = tail.filter(|_| !is_covered) {
            let kept = copied.kept_log.insert(dir.join(format!("{KEPT_LOG}{}", tail.last)));
            store(kept, &fs::read(dir.join(LOG_FILE))?)?;
        }
        relays.map(|(_, relays)| store(&dir.join(RELAYS_FILE), &relays)).transpose()?;
        store(&dir.join(LOG_FILE), &log).map(|()| copied)
    }
}

fn store(path: &Path, bytes: &[u8]) -> Result<()> {
    let stored = tickproof_disk::replace(&RealDisk, path, bytes, Readers::All);
    stored.map(drop).with_context(|| format!("cannot write {}", path.display()))
}

fn sync_files(dir: &Path) -> io::Result<()> {
    fs::read_dir(dir)?.try_for_each(|entry| fs::File::open(entry?.path())?.sync_data())?;
    RealDisk.sync_folder(dir)
}

impl Holder for OrderLink<'_> {
    async fn holding(&mut self, id: FileId) -> Result<Holding> {
        self.ask(&Order::CopyFile(id.to_bytes())).await
    }
}

/// Asks the nodes in turn for each file that the archive lacks, and checks it against the view's head, or across a gap
/// against the file at its edge.
async fn fetch_missing(view: &View, nodes: &mut [OrderLink<'_>]) -> Result<Copied> {
    let (mut copied, mut expired) = (Copied::default(), BTreeSet::new());
    // Files that some member may have. They are no gap, so nothing before them is taken on a member's word.
    let mut unsure = BTreeSet::new();
    // They come newest first, so whatever follows an expired one of its kind has expired too.
    for id in view.archive().missing(view) {
        if expired.contains(&id.kind) {
            continue;
        }
        if unsure.contains(&id.prover()) {
            unsure.insert(id);
            continue;
        }
        // A copy that cannot be stored ends the search, and the backup with it.
        let import = |bytes: Bytes| match view.archive().import_from_member(view, id, &bytes) {
            Err(ForestError::Io(error)) => Ok(Err(error)),
            checked => Ok(Ok(checked?)),
        };
        match seek(nodes, id, |bytes| ready(import(bytes))).await {
            Ok(Holding::Has(stored)) => {
                stored.with_context(|| format!("cannot store {id}"))?;
                copied.files += 1;
            }
            Ok(Holding::Expired) => _ = expired.insert(id.kind),
            Ok(Holding::Lacks) => copied.missing_files += 1,
            Err(_) => _ = unsure.insert(id),
        }
    }
    copied.missing_files += unsure.len() as u64;
    Ok(copied)
}

/// Makes the node's data folder, which must be empty, from the backup in `from`. That is only read.
pub async fn restore(node: &NodeFile, from: &Path) -> Result<Copied> {
    let (feed, dir) = (node.feed.feed, &node.data_dir);
    let log = read_log(from, &feed)?;
    let _lock = lock(dir)?;
    ensure!(
        fs::read_dir(dir)?.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found")),
        "{} is not empty, and may hold trades that the backup lacks; move it aside first",
        dir.display()
    );
    let (source, mut copied) = (from.join(FOREST_DIR), Copied::default());
    if source.exists() {
        tickproof_disk::copy_folder(&source, &dir.join(FOREST_DIR))
            .with_context(|| format!("cannot copy {}", source.display()))?;
    }
    if let Some(forest) = open_forest(dir, &feed, &log)? {
        for id in forest.archive().files() {
            *if forest.archive().export(id).is_ok() {
                &mut copied.files
            } else {
                &mut copied.missing_files
            } += 1;
        }
    }
    let relays = from.join(RELAYS_FILE);
    if relays.exists() {
        let list = fs::read(&relays).with_context(|| format!("cannot read {}", relays.display()))?;
        store(&dir.join(RELAYS_FILE), &list)?;
    }
    log.install(Folder::open(dir, &feed.id.0, Arc::new(RealHost))?).await?;
    Ok(copied)
}

fn lock(dir: &Path) -> Result<Lock> {
    fs::create_dir_all(dir)
        .and_then(|()| RealDisk.sync_folder(&dir.join("..")))
        .and_then(|()| Lock::folder(dir))
        .with_context(|| format!("cannot use {}", dir.display()))
}

fn read_log(dir: &Path, feed: &Feed) -> Result<LogCopy> {
    let path = dir.join(LOG_FILE);
    let log =
        fs::read(&path).map_err(|error| anyhow!(error)).and_then(|it| LogCopy::from_bytes(&feed.id.0, &it));
    log.with_context(|| format!("cannot read {}", path.display()))
}

/// The forest under `dir` as of the log's snapshot, unless no page has ended by then.
fn open_forest(dir: &Path, feed: &Feed, log: &LogCopy) -> Result<Option<Forest>> {
    let open =
        |at| Forest::restore(dir.join(FOREST_DIR), Retention::FOR_EVER, &at, &mut Keyring::new(*feed, 0));
    Ok(checkpoint_in(&log.image)?.map(open).transpose()?)
}
