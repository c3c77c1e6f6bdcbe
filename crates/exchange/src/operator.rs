//! Looks after a running exchange with the secrets in `operator.toml`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tickproof_core::{Feed, FeedFile, RootKey};
use tickproof_publisher::tls::{Caller, Identity};

use crate::admin::Order;
use crate::files::{self, FEED_FILE, FolderLock, OperatorFile};
use crate::ledger::NOT_ENABLED;
use crate::member::{Member, NodeId};

/// The operator's handle on an exchange.
pub struct Operator {
    pub(crate) path: PathBuf,
    pub(crate) file: OperatorFile,
    pub(crate) caller: Caller,
}

impl Operator {
    /// Reads `operator.toml`. The folder that holds it is where `feed.toml` and new nodes' files are kept.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let file: OperatorFile = files::read_toml(path.as_ref())?;
        let caller = Caller::new(&file.authority.issue(Identity::Operator)?, Identity::Operator)?;
        Ok(Self { path: path.as_ref().into(), file, caller })
    }

    /// The feed that the exchange signs.
    pub fn feed(&self) -> &Feed {
        &self.file.feed
    }

    /// The members as `operator.toml` has them.
    pub fn members(&self) -> &BTreeMap<NodeId, Member> {
        &self.file.members
    }

    /// The key that subscribers pin.
    pub fn root_key(&self) -> RootKey {
        RootKey::new(&self.file.root_key.0)
    }

    /// Lets a new publisher publish, and writes its file to `path`. That comes last, so that nothing is published under a
    /// name which a restore could take for new.
    pub async fn add_publisher(&self, name: &str, path: &Path) -> Result<()> {
        self.admit_publisher(name, path, false).await
    }

    /// The same for a publisher that may also bust and correct the trades of every publisher.
    pub async fn add_amender(&self, name: &str, path: &Path) -> Result<()> {
        self.admit_publisher(name, path, true).await
    }

    async fn admit_publisher(&self, name: &str, path: &Path, may_amend: bool) -> Result<()> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if !(1..=64).contains(&name.len()) || !name.chars().all(plain) {
            bail!("a publisher's name has 1 to 64 letters, digits, dots, hyphens and underscores");
        }
        let (_, status) = self.wait_for_leader().await?;
        if status.publishers.iter().any(|known| known == name) {
            bail!("there is a publisher {name:?} already; to give it a new file, revoke it first");
        }
        if may_amend && status.amenders.is_none() {
            bail!(NOT_ENABLED);
        }
        // This also shows that the name can be recorded afterwards.
        let is_again = self.edit_operator_file(|file| file.publishers.contains(name))?;
        files::check_creatable(path)?;
        let id = files::new_publisher_id();
        let order = match is_again {
            true => Order::AddPublisherAgain { name: name.into(), id },
            false => Order::AddPublisher { name: name.into(), id },
        };
        self.tell_leader(&order).await?;
        if may_amend {
            self.tell_leader(&Order::AllowAmending { id }).await?;
        }
        self.edit_operator_file(|file| file.publishers.insert(name.into()))?;
        self.spend_name(name).await;
        self.file.write_publisher(id, path)
    }

    pub(crate) fn dir(&self) -> PathBuf {
        self.path.with_file_name("")
    }

    /// Changes `operator.toml` as it is now, which other commands may have changed since it was loaded.
    pub(crate) fn edit_operator_file<T>(&self, edit: impl FnOnce(&mut OperatorFile) -> T) -> Result<T> {
        let lock = FolderLock::take(&self.path)?;
        let mut file = files::read_toml(&self.path)?;
        let outcome = edit(&mut file);
        lock.replace_secret(&self.path, &file).map(|()| outcome)
    }

    /// The `feed.toml` beside `operator.toml`.
    pub fn feed_file(&self) -> Result<FeedFile> {
        files::read_toml(&self.dir().join(FEED_FILE))
    }

    /// Changes that file, all at once or not at all.
    pub fn edit_feed_file(&self, edit: impl FnOnce(&mut FeedFile)) -> Result<()> {
        let lock = FolderLock::take(&self.path)?;
        let mut feed = self.feed_file()?;
        edit(&mut feed);
        lock.replace_feed_file(&self.dir(), &feed)
    }

    /// The same for a change that takes time. Other commands wait for it, and nothing is written if it fails.
    pub async fn revise_feed_file(
        &self,
        revise: impl AsyncFnOnce(&mut FeedFile) -> Result<()>,
    ) -> Result<()> {
        let lock = FolderLock::take(&self.path)?;
        let mut feed = self.feed_file()?;
        revise(&mut feed).await?;
        lock.replace_feed_file(&self.dir(), &feed)
    }
}
