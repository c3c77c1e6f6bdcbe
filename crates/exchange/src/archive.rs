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
    /// It takes over once it runs and is [made a witness](Self::change_witnesses).
    pub async fn set_archive(&self, address: &str, path: &Path) -> Result<()> {
        let is_taken = |taken: &String| endpoint(taken) == endpoint(address);
        let members = self.members().values().flat_map(|member| [&member.address, &member.feed]);
        ensure!(!members.into_iter().any(is_taken), "{address} is an exchange node's address");
        files::check_creatable(path)?;
        self.edit_feed_file(|feed| feed.archive = Some(address.into()))?;
        self.edit_operator_file(|file| file.expected_relays.insert(endpoint(address).into()))?;
        self.record_issue(address)?;
        self.announce_credentials(&self.file.write_archive(address, path)?.credentials).await
    }
}
