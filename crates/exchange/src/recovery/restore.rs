//! Makes a node's data from a backup. What was signed after that is taken back from relays when the restored nodes start
//! (`doubt`).

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tickproof_feed::{RELAYS_FILE, stored_relays};
use tickproof_forest::{Archive, Kind};

use crate::consensus::{Folder, LogCopy};
use crate::file_set::FileSet;
use crate::files::NodeFile;
use crate::first_witnesses::OWN_RELAYS_FILE;
use crate::host::RealHost;
use crate::recovery::backup_folder::{
    Gone, LOG_FILE, LOST_AND_FOUND, lock, open_forest, read_log, signing_keys, store,
};
use crate::sealer::FOREST_DIR;
use crate::vault::Vault;

/// What a restore has copied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restored {
    /// How many sound history files there were.
    pub files: u64,
    /// Those within the node's retention that the backup should hold, and that are absent or damaged.
    pub missing: FileSet,
    /// Those that were expired or lost before the backup was made.
    pub gap: FileSet,
    /// Whether the backup's list of relays is absent or damaged, so that the node knows only the relays in `node.toml`.
    pub lacks_relays: bool,
    /// Whether the backup's `log` is absent or damaged, so that its spare copy was used.
    pub used_spare_log: bool,
}

/// Makes the node's data folder, which must be empty, from the backup in `from`. That is only read.
pub async fn restore(node: &NodeFile, from: &Path) -> Result<Restored> {
    let (feed, dir) = (node.feed.feed, &node.data_dir);
    let (log, log_path) = read_log(from, &feed)?;
    check_keys(node, &log)?;
    let _lock = lock(dir)?;
    ensure!(
        fs::read_dir(dir)?.all(|entry| entry.is_ok_and(|entry| entry.file_name() == LOST_AND_FOUND)),
        "{} is not empty, and may hold trades that the backup lacks; move it aside first",
        dir.display()
    );
    let (source, gone) = (from.join(FOREST_DIR), Gone::read(from, &feed));
    let relays = from.join(RELAYS_FILE);
    let should_list = relays.exists() || gone.as_ref().is_some_and(|gone| !gone.is_unlisted);
    let mut restored = Restored { used_spare_log: log_path != from.join(LOG_FILE), ..Restored::default() };
    if stored_relays(&feed, from).is_some() {
        let list = fs::read(&relays).with_context(|| format!("cannot read {}", relays.display()))?;
        store(&dir.join(RELAYS_FILE), &list)?;
    } else {
        restored.lacks_relays = should_list;
    }
    let own_relays = from.join(OWN_RELAYS_FILE);
    if own_relays.exists() {
        let text = fs::read(&own_relays).with_context(|| format!("cannot read {}", own_relays.display()))?;
        store(&dir.join(OWN_RELAYS_FILE), &text)?;
    }
    if source.exists() {
        tickproof_disk::copy_folder(&source, &dir.join(FOREST_DIR))
            .with_context(|| format!("cannot copy {}", source.display()))?;
        fs::remove_file(dir.join(FOREST_DIR).join(LOG_FILE)).ok();
    }
    if let Some(forest) = open_forest(dir, &feed, &log)? {
        let archive = forest.archive();
        let gone = gone.unwrap_or_else(|| presumed_gone(node, archive));
        archive.set_retention(node.retention());
        archive.presume_outages().context("cannot store which pages were an outage")?;
        let lacking = FileSet::from_iter(archive.missing(&forest.view())).without(&gone.expired);
        let gap = lacking.within(&gone.gap).without(&FileSet::from_iter(archive.files()));
        restored = Restored {
            files: archive.files().filter(|id| archive.has(*id)).count() as u64,
            missing: lacking.without(&gap),
            gap,
            ..restored
        };
    }
    log.install(Folder::open(dir, &feed.id.0, Arc::new(RealHost))?).await?;
    Ok(restored)
}

/// The node would stop at a signing key that it cannot open.
fn check_keys(node: &NodeFile, log: &LogCopy) -> Result<()> {
    let vault = Vault::of(node);
    signing_keys(log)?.iter().try_for_each(|key| key.signer(&vault).map(drop))
}

/// For a backup without a record. Under a retention, its oldest files went on expiring while it was made.
fn presumed_gone(node: &NodeFile, archive: &Archive) -> Gone {
    let mut gone = Gone::default();
    for kind in [Kind::Page, Kind::Trades].into_iter().filter(|_| node.retention_s.is_some()) {
        let oldest = archive.files().filter(|id| id.kind == kind).map(|id| id.page).min();
        gone.gap.insert_pages(kind, 0..oldest.unwrap_or(0));
    }
    gone
}
