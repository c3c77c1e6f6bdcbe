//! Copies a running exchange into a folder, and never at the cost of what the folder already holds.

use std::collections::BTreeSet;
use std::fs;
use std::future::ready;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use tickproof_core::codec::Encoded;
use tickproof_core::{Digest, Epoch, Feed, Timeline};
use tickproof_feed::{RELAYS_FILE, stored_relays};
use tickproof_forest::{FileId, Forest, ForestError, Kind, PAGE_EPOCHS, SignedEpoch, View};
use tokio::time::sleep;

use crate::admin::Order;
use crate::command::Command;
use crate::consensus::LogCopy;
use crate::file_set::FileSet;
use crate::first_witnesses::OWN_RELAYS_FILE;
use crate::holding::{Holder, Holding, seek};
use crate::inventory::Inventory;
use crate::operator::Operator;
use crate::orders::OrderLink;
use crate::recovery::backup_folder::{
    GONE_FILE, Gone, LOG_FILE, LOST_AND_FOUND, filed_until, is_intact, lock, open_forest, read_log,
    signing_keys, store, unread_forest, write_log,
};
use crate::recovery::brinks::{self, Lender, Wanted};
use crate::recovery::salvage::SALVAGE_DIR;
use crate::replica::checkpoint_in;
use crate::sealer::FOREST_DIR;

/// Followed by its last epoch, this names an earlier log that was kept.
const KEPT_LOG: &str = "log-until-";

/// Where an earlier log is kept that cannot be read.
const DAMAGED_LOG: &str = "log-damaged";

/// A member that can fetch a file from a relay has tried again within this time.
const REFILL_TIME: Duration = Duration::from_secs(3);

/// How long a member has to read a file: at first, and once the others turn out to lack some.
const READ_TIME: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(100)];

/// What a backup has copied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copied {
    /// History files copied this time.
    pub files: u64,
    /// Those that it lacks although some member may have them.
    pub missing: FileSet,
    /// Those that every member has said it lacks, unless they had expired before the folder's first backup.
    pub gap: FileSet,
    /// Where the folder's earlier log was put, since it may hold trades that nothing else there does, or mend a fork.
    pub kept_log: Option<PathBuf>,
    /// Why the feed has halted, if a relay holds another history. The backup lacks that one's trades.
    pub fork: Option<String>,
    /// Why members and witnesses may not yet delete all that it holds.
    pub unreleased: Option<String>,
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
                Command::Record { epoch, head } | Command::RecordQuoted { epoch, head, .. } => {
                    newest = Some((*epoch, Digest(*head)))
                }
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
    /// with another history is refused, and a log that the new backup is not shown to cover is kept. So is
    /// one from which a relay's other history could still be restored.
    pub async fn backup(&self, dir: &Path) -> Result<Copied> {
        let (feed, _lock) = (*self.feed(), lock(dir)?);
        check_names(dir)?;
        let (has_log, earlier) = (is_intact(&dir.join(LOG_FILE), &feed)?, read_log(dir, &feed));
        let (earlier, earlier_path) = if has_log { Some(earlier?) } else { earlier.ok() }.unzip();
        let tail = earlier.as_ref().map(|log| Tail::of(log, &feed)).transpose()?.flatten();
        let filed = earlier.as_ref().map(filed_until).transpose()?.flatten();
        let last_filed = filed.as_ref().map(|at| at.epoch());

        let log: Bytes = self.ask_leader(&Order::CopyLog, |_| true).await?;
        let copy = LogCopy::from_bytes(&feed.id.0, &log)?;
        let mut copied = Copied { fork: fork_in(&copy), ..Copied::default() };
        // If the fork is mended by a restore, only the operator's folder remembers it.
        if copied.fork.is_some()
            && let Err(error) = self.note_fork(timeline_of(&copy)?)
        {
            tracing::warn!(
                "the fork is not recorded, so repeat this where operator.toml can be written: {error:#}"
            );
        }
        if let Some(reason) =
            copied.fork.as_ref().filter(|_| earlier.as_ref().is_some_and(|it| fork_in(it).is_none()))
        {
            bail!("{} is left as it is, since it may be needed to mend this: {reason}", dir.display());
        }
        let (mut nodes, mut is_covered) = (self.links_to_members(READ_TIME[0]).await?, false);
        if let Some(tail) = &tail {
            for node in &mut nodes {
                if let Ok(Some(head)) = node.ask::<Option<[u8; 32]>>(&Order::CopyHead(tail.last)).await {
                    ensure!(head == tail.head.0, given_up(dir));
                    // History that is taken back leaps over epochs.
                    is_covered = !copy.commands().any(|command| matches!(command, Command::TakeBack { .. }));
                }
            }
        }
        let (relays, mut gone) = (newest_relays(&mut nodes).await?, Gone::default());
        let forest = open_to_extend(dir, &feed, earlier.as_ref(), &copy)?;
        if let Some(forest) = &forest {
            let (view, proven_pages) =
                (forest.view(), filed.map_or(0, |at| at.epoch().next().0 / PAGE_EPOCHS));
            let held = view.archive().files();
            // The proof below takes the files since, which must not be added to another history's.
            ensure!(
                !view.archive().has_met_foreign() && !is_unlike_members(&view, &mut nodes).await,
                given_up(dir)
            );
            for node in &mut nodes {
                brinks::copy(&view, node).await?;
            }
            let recorded = Gone::read(dir, &feed);
            gone = self.complete(&view, nodes, recorded.as_ref().unwrap_or(&gone), &mut copied).await?;
            recorded.inspect(|earlier| gone.note_losses_since(earlier));
            view.archive().sync_imported().with_context(|| format!("cannot write in {}", dir.display()))?;
            // An earlier run has proven its trades against their page files, so those stand for them.
            let mut doubtful = held.filter(|id| id.kind == Kind::Page || id.page >= proven_pages);
            ensure!(
                !view.archive().has_met_foreign() && !doubtful.any(|id| is_contradicted(&view, id)),
                given_up(dir)
            );
            is_covered &= tail.as_ref().is_some_and(|tail| tail.is_filed(&view));
            copied.missing =
                FileSet::from_iter(view.archive().missing(&view)).without(&gone.expired).without(&gone.gap);
            (gone.missing, copied.gap) = (copied.missing.clone(), gone.gap.clone());
        }
        let is_needed = match &earlier {
            Some(earlier) => (tail.is_some() && !is_covered) || self.may_have_forked(earlier, &copy).await?,
            None => false,
        };
        let last = tail.map(|tail| tail.last).or(last_filed).unwrap_or_default();
        if !has_log && let Ok(damaged) = fs::read(dir.join(LOG_FILE)) {
            store(copied.kept_log.insert(dir.join(DAMAGED_LOG)), &damaged)?;
        }
        if let Some(path) = earlier_path.filter(|_| is_needed) {
            store(copied.kept_log.insert(dir.join(format!("{KEPT_LOG}{last}"))), &fs::read(path)?)?;
        }
        copy_salvage(&self.dir().join(SALVAGE_DIR), &dir.join(SALVAGE_DIR), &feed)?;
        // A restored exchange may have an older list than the folder.
        let held = stored_relays(&feed, dir).map(|list| list.serial);
        gone.is_unlisted = held.is_none() && relays.is_none();
        if let Some((_, relays)) = relays.filter(|(serial, _)| Some(*serial) > held) {
            store(&dir.join(RELAYS_FILE), &relays)?;
        }
        gone.write(dir, &feed)?;
        write_log(dir, &log)?;
        if let Some(forest) = forest.filter(|_| copied.fork.is_none()) {
            copied.unreleased =
                self.release_backed_up(&forest.view()).await.err().map(|error| format!("{error:#}"));
        }
        Ok(copied)
    }

    /// Whether some relay may hold another history that leads on from the `earlier` log, and not from the `later`. That
    /// takes a recovery in between, or an election after disks were rolled back.
    async fn may_have_forked(&self, earlier: &LogCopy, later: &LogCopy) -> Result<bool> {
        if timeline_of(earlier)? != timeline_of(later)? {
            return Ok(true);
        }
        Ok(earlier.term() != later.term()
            && !self.ask_each(&Order::RelaysAgree, |_| true).await.contains(&true))
    }

    /// Fetches the files that the archive lacks. A member may be starting, or fetching them itself, so they are asked for
    /// again until that brings nothing new.
    async fn complete<'a>(
        &'a self,
        view: &View,
        mut nodes: Vec<OrderLink<'a>>,
        earlier: &Gone,
        copied: &mut Copied,
    ) -> Result<Gone> {
        let mut is_repeat = false;
        loop {
            let (files, gone) = fetch_missing(view, &mut nodes, earlier).await?;
            copied.files += files;
            let lacking = FileSet::from_iter(view.archive().missing(view));
            if (is_repeat && files == 0) || lacking.without(&gone.expired).without(&earlier.gap).is_empty() {
                return Ok(gone);
            }
            sleep(REFILL_TIME).await;
            (nodes, is_repeat) = (self.links_to_members(READ_TIME[1]).await?, true);
        }
    }
}

/// The folder's forest as of the `later` log. An earlier release adds files and leaves the record of their history as it
/// was, so before they count as another history's, the folder's `earlier` log may prove them and renew the record.
fn open_to_extend(
    dir: &Path,
    feed: &Feed,
    earlier: Option<&LogCopy>,
    later: &LogCopy,
) -> Result<Option<Forest>> {
    let is_own = |it: &Forest| it.archive().has_lineage() && !it.archive().has_met_foreign();
    if let Some(own) = earlier.map(|log| unread_forest(dir, feed, log)).transpose()?.flatten().filter(is_own)
    {
        own.archive().sync_imported().with_context(|| format!("cannot write in {}", dir.display()))?;
    }
    open_forest(dir, feed, later)
}

fn timeline_of(log: &LogCopy) -> Result<Timeline> {
    let key = signing_keys(log)?.pop().context("the log has no signing key")?;
    Ok(Timeline::of(key.delegation()?.serial))
}

fn given_up(dir: &Path) -> Error {
    anyhow!("{} holds a history that the exchange has given up; use a new folder", dir.display())
}

/// The serial and the file of the newest list of relays, if the members who answer have one.
async fn newest_relays(nodes: &mut [OrderLink<'_>]) -> Result<Option<(u64, Vec<u8>)>> {
    let mut newest = None;
    for node in nodes {
        newest = newest.max(node.ask(&Order::CopyRelays).await.ok());
    }
    newest.context("no member has given its list of relays; repeat this")
}

/// Whether the members have another file than the folder for its newest page, which stands for all before it.
async fn is_unlike_members(view: &View, nodes: &mut [OrderLink<'_>]) -> bool {
    let archive = view.archive();
    let is_due = |id: &FileId| id.kind == Kind::Page && id.page < view.end().0 / PAGE_EPOCHS;
    let Some(id) = archive.files().filter(|id| is_due(id) && archive.has(*id)).last() else { return false };
    let Ok(own) = archive.export(id) else { return false };
    // A member may have yet to find that its own copy is of another history.
    let mut is_unlike = false;
    for node in nodes {
        match node.holding(id).await {
            Ok(Holding::Has(bytes)) if bytes == own => return false,
            Ok(Holding::Has(_)) => is_unlike = true,
            _ => {}
        }
    }
    is_unlike
}

fn check_names(dir: &Path) -> Result<()> {
    let is_ours = |name: &str| {
        let names = [
            FOREST_DIR,
            LOG_FILE,
            DAMAGED_LOG,
            GONE_FILE,
            RELAYS_FILE,
            OWN_RELAYS_FILE,
            SALVAGE_DIR,
            LOST_AND_FOUND,
        ];
        names.contains(&name.trim_end_matches(".new")) || name.starts_with(KEPT_LOG)
    };
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        ensure!(name.to_str().is_some_and(is_ours), "{} holds {name:?}, so it is no backup", dir.display());
    }
    Ok(())
}

/// Copies the trades that only the operator's folder holds. A damaged file replaces no earlier copy.
fn copy_salvage(from: &Path, to: &Path, feed: &Feed) -> Result<()> {
    if !from.exists() {
        return Ok(());
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from).with_context(|| format!("cannot read {}", from.display()))? {
        let name = entry?.file_name();
        let (source, copy) = (from.join(&name), to.join(name));
        let is_due = match source.extension().and_then(|it| it.to_str()) {
            Some("trades") => !copy.exists() || (!is_intact(&copy, feed)? && is_intact(&source, feed)?),
            other => other == Some("relays"),
        };
        if is_due {
            match fs::read(&source) {
                Ok(bytes) => store(&copy, &bytes)?,
                Err(error) => tracing::warn!("cannot read {}: {error}", source.display()),
            }
        }
    }
    Ok(())
}

/// Why the log has halted the feed, unless a new key has ended that. No page ends meanwhile, so no snapshot hides it.
fn fork_in(log: &LogCopy) -> Option<String> {
    let mut since_key = log
        .commands()
        .rev()
        .take_while(|command| !matches!(command, Command::Rotate(_) | Command::Branch { .. }));
    since_key.find_map(|command| match command {
        Command::Fork { reason, .. } => Some(reason.clone()),
        _ => None,
    })
}

/// Whether the view's head proves that a file is not of its history.
fn is_contradicted(view: &View, id: FileId) -> bool {
    let checked = view.archive().export(id).map(|bytes| view.archive().check(view, id, &bytes).map(drop));
    matches!(checked, Ok(Err(ForestError::Rejected(_))))
}

impl Holder for OrderLink<'_> {
    async fn holding(&mut self, id: FileId) -> Result<Holding> {
        self.ask(&Order::CopyFile(id.to_bytes())).await
    }
}

impl Lender for OrderLink<'_> {
    async fn borrow(&mut self, wanted: Wanted) -> Result<Option<Bytes>> {
        self.ask(&Order::CopyBrink(wanted)).await
    }
}

/// The files that any of the members who answer holds.
async fn held_by(nodes: &mut [OrderLink<'_>]) -> FileSet {
    let mut held = FileSet::default();
    for node in nodes {
        if let Ok(inventory) = node.ask::<Inventory>(&Order::Inventory).await {
            held = held.with(&inventory.held);
        }
    }
    held
}

/// Asks the nodes in turn for each file that the archive lacks, and checks it against the view's head, or across a gap
/// against the file at its edge. What they all said in an `earlier` run stands while one is silent. Returns how many
/// files came, and those that are gone.
async fn fetch_missing(view: &View, nodes: &mut [OrderLink<'_>], earlier: &Gone) -> Result<(u64, Gone)> {
    let (mut files, mut gone, mut expired) = (0, Gone::default(), BTreeSet::new());
    // Files that some member may have. They are no gap, so nothing before them is taken on a member's word.
    let mut unsure = FileSet::default();
    let stored = FileSet::from_iter(view.archive().files());
    let held = held_by(nodes).await;
    // They come newest first, so nobody is owed what follows an expired one of its kind. But a member may still hold that, if
    // the expired one lies in a gap.
    for id in view.archive().missing(view) {
        // A copy that cannot be stored ends the search, and the backup with it.
        let import = |bytes: Bytes| match view.archive().import_from_member(view, id, &bytes) {
            Err(ForestError::Io(error)) => Ok(Err(error)),
            checked => Ok(Ok(checked?)),
        };
        let holding = if expired.contains(&id.kind) && !held.contains(id) {
            Some(Holding::Expired)
        } else if unsure.contains(id.prover()) {
            None
        } else {
            seek(nodes, id, |bytes| ready(import(bytes))).await.ok()
        };
        let said = || earlier.expired.contains(id).then_some(Holding::Expired);
        match holding.or_else(said).or_else(|| earlier.gap.contains(id).then_some(Holding::Lacks)) {
            Some(Holding::Has(written)) => {
                written.with_context(|| format!("cannot store {id}"))?;
                files += 1;
            }
            Some(Holding::Expired) => {
                expired.insert(id.kind);
                // One that was stored and is damaged was the last copy, and its loss is reported.
                if stored.contains(id) { &mut gone.gap } else { &mut gone.expired }.insert(id);
            }
            Some(Holding::Lacks) => gone.gap.insert(id),
            None => unsure.insert(id),
        }
    }
    Ok((files, gone))
}
