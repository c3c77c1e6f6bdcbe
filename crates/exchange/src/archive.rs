//! The operator's side of the *archive*: a relay of the operator's that keeps all history, and syncs each epoch.

use std::path::Path;

use anyhow::{Result, ensure};
use tickproof_feed::wire::endpoint;
use tickproof_feed::{ArchiveFile, Holder};

use crate::files::{self, OperatorFile};
use crate::operator::Operator;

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

impl Operator {
    /// Names the relay at `address` as the archive in `feed.toml`, in place of any other, and writes its file to `path`.
    pub async fn set_archive(&self, address: &str, path: &Path) -> Result<()> {
        let is_taken = |taken: &String| endpoint(taken) == endpoint(address);
        let members = self.members().values().flat_map(|member| [&member.address, &member.feed]);
        ensure!(!members.into_iter().any(is_taken), "{address} is an exchange node's address");
        files::check_creatable(path)?;
        self.name_archive(Some(address)).await?;
        self.add_own_relay(address).await?;
        self.edit_operator_file(|file| file.archive_declined = false)?;
        self.record_issue(address)?;
        self.announce_credentials(&self.file.write_archive(address, path)?.credentials).await
    }

    /// Records that the feed is to have no archive.
    pub async fn decline_archive(&self) -> Result<()> {
        self.name_archive(None).await?;
        self.edit_operator_file(|file| file.archive_declined = true)
    }

    /// Changes `feed.toml`, and has the members forget an archive at another address.
    async fn name_archive(&self, address: Option<&str>) -> Result<()> {
        if let Some(former) =
            self.feed_file()?.archive.filter(|it| Some(endpoint(it)) != address.map(endpoint))
        {
            self.remove_own_relay(&former).await?;
        }
        self.edit_feed_file(|feed| feed.archive = address.map(String::from))
    }

    /// Whether the operator has chosen to do without an archive.
    pub fn has_declined_archive(&self) -> bool {
        self.file.archive_declined
    }
}
