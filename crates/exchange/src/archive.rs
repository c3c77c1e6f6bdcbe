//! The operator's side of the *archive*: a relay of the operator's that keeps all history, and syncs each epoch.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tickproof_feed::wire::endpoint;
use tickproof_feed::{ArchiveFile, Holder};
use tickproof_forest::Kind;
use tokio::task::spawn_blocking;

use crate::admin::{NodeStatus, Order};
use crate::files::{self, OperatorFile};
use crate::operator::Operator;
use crate::outlet::Outlet;

impl OperatorFile {
    /// Writes the file that makes the relay at `address` the archive.
    pub(crate) fn write_archive(&self, address: &str, path: &Path) -> Result<ArchiveFile> {
        let members = self.members.iter().filter(|(id, _)| !self.replaced.contains(id));
        let file = ArchiveFile {
            members: members.map(|(_, member)| member.feed.clone()).collect(),
            credentials: self.relay_credentials(address, Holder::Operator)?,
        };
        files::create_secret(path, &file).map(|()| file)
    }
}

/// At a member, takes the archive at `address` to lack every file.
pub(crate) async fn keep_all_for(outlet: &Outlet, address: String) -> Result<()> {
    let (view, all) = (outlet.view().context("starting")?, [Kind::Page, Kind::Trades]);
    let lacked = all.map(|kind| kind.run(0..u64::MAX)).into();
    Ok(spawn_blocking(move || view.archive().keep_for(&address, &lacked)).await??)
}

impl Operator {
    /// Names the relay at `address` as the archive in `feed.toml`, in place of any other, and writes its file to `path`.
    /// It takes over once it runs and is [made a witness](Self::change_witnesses).
    pub async fn set_archive(&self, address: &str, path: &Path) -> Result<()> {
        let is_taken = |taken: &String| endpoint(taken) == endpoint(address);
        let members = self.members().values().flat_map(|member| [&member.address, &member.feed]);
        ensure!(!members.into_iter().any(is_taken), "{address} is an exchange node's address");
        files::check_creatable(path)?;
        let awaiting = &Order::AwaitArchive(endpoint(address).into());
        self.ask_each::<NodeStatus>(awaiting, |_| true).await;
        self.edit_feed_file(|feed| feed.archive = Some(address.into()))?;
        // The former one may have called in between.
        self.ask_each::<NodeStatus>(awaiting, |_| true).await;
        self.edit_operator_file(|file| {
            file.archive_declined = false;
            file.expected_relays.insert(endpoint(address).into());
        })?;
        self.record_issue(address)?;
        self.announce_credentials(&self.file.write_archive(address, path)?.credentials).await
    }

    /// Records that the feed is to have no archive.
    pub async fn decline_archive(&self) -> Result<()> {
        self.edit_feed_file(|feed| feed.archive = None)?;
        self.edit_operator_file(|file| file.archive_declined = true)
    }

    /// Whether the operator has chosen to do without an archive.
    pub fn has_declined_archive(&self) -> bool {
        self.file.archive_declined
    }
}
