//! The configuration files of nodes and of the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tickproof_core::{Feed, FeedFile, RootKey};
use tickproof_disk::{Readers, RealDisk};
use tickproof_feed::Holder;
use tickproof_feed::wire::endpoint;
use tickproof_forest::Retention;
use tickproof_publisher::PublisherFile;
use tickproof_publisher::tls::{Credentials, Identity};

use crate::addresses::{NodeAddresses, check_address};
use crate::authority::Authority;
use crate::first_witnesses::OwnRelays;
use crate::ledger::Witnesses;
use crate::member::{Member, NodeId};
use crate::recovery::reminder::EntryId;
use crate::vault::Secret;

pub(crate) const FEED_FILE: &str = "feed.toml";

/// A publisher's default wait for a leader: long enough for a machine to restart.
const PATIENCE_S: u64 = 120;

/// `node.toml`: all that one node needs besides its data. It is secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    /// The node's number.
    pub id: NodeId,
    /// Its data folder. In the file, a relative path starts at the file's folder.
    pub data_dir: PathBuf,
    /// Seconds after which it deletes trades; by default it never does.
    pub retention_s: Option<u64>,
    /// Relays without credentials that it sends live epochs to, if not the default number.
    pub feed_slots: Option<usize>,
    /// What its line to relays carries. By default that is presumed to be just enough for a burst.
    pub feed_bytes_per_s: Option<u64>,
    /// The witnesses of a feed from before release 0.6.0, in place of the operator's own relays. It counts only until the log
    /// names some.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<String>,
    pub(crate) vault_key: Secret,
    /// In the file of a node that joins later, the [heir key](crate::vault) of its number.
    pub(crate) heir_key: Option<Secret>,
    /// What it binds, and where others reach it.
    pub addresses: NodeAddresses,
    /// As it was when this file was written. The feed server knows listed relays by it.
    pub(crate) feed: FeedFile,
    /// Whom it asks at a start. It learns of later members from these.
    pub(crate) members: BTreeMap<NodeId, Member>,
    pub(crate) tls: Credentials,
}

impl NodeFile {
    /// Reads the file.
    pub fn load(path: &Path) -> Result<Self> {
        let mut file: Self = read_toml(path)?;
        check_retention(file.retention_s)
            .and(file.addresses.check())
            .and(file.witnesses.iter().try_for_each(|it| check_address(endpoint(it))))
            .with_context(|| path.display().to_string())?;
        file.data_dir = path.with_file_name("").join(&file.data_dir);
        Ok(file)
    }

    /// The feed that the node signs.
    pub fn feed(&self) -> &Feed {
        &self.feed.feed
    }

    /// The feed's upstreams that are no exchange nodes.
    pub(crate) fn own_upstreams(&self) -> Vec<String> {
        let is_node = |address: &String| self.members.values().any(|member| member.feed == *address);
        self.feed.upstreams.iter().filter(|address| !is_node(address)).cloned().collect()
    }

    pub(crate) fn retention(&self) -> Retention {
        let Some(seconds) = self.retention_s else { return Retention::FOR_EVER };
        let trades_epochs = seconds.saturating_mul(1_000_000_000).div_ceil(self.feed.feed.epoch_ns);
        // Summaries outlast trades as they do on a relay, whose 24-hour windows are filled from here.
        Retention { trades_epochs, pages_epochs: trades_epochs.saturating_mul(20) }
    }
}

/// Zero is easily meant as no limit, and would delete everything.
pub(crate) fn check_retention(retention_s: Option<u64>) -> Result<()> {
    ensure!(retention_s != Some(0), "retention_s must be positive; leave it out to keep every trade");
    Ok(())
}

/// Where one node's files were written.
#[derive(Clone, Debug)]
pub struct NodeFiles {
    /// `exchange-` and its number.
    pub name: String,
    /// Its `node.toml`.
    pub config: PathBuf,
    /// Its data folder.
    pub data_dir: PathBuf,
    /// Its TLS address.
    pub address: String,
}

/// `operator.toml`: the secrets that reach no node.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OperatorFile {
    pub(crate) root_key: Secret,
    pub(crate) vault_key: Secret,
    pub(crate) retention_s: Option<u64>,
    /// The highest that any signing key has been given, as far as this file knows.
    #[serde(default)]
    pub(crate) key_serial: u32,
    /// The last `TimelineKey` that `recover` has made, in postcard, in case it is interrupted.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub(crate) timeline_key: Vec<u8>,
    /// The numbers of the publishers that were revoked.
    #[serde(default)]
    pub(crate) revoked: BTreeSet<u64>,
    /// The names that `publishers add` has given out, which a restore may make the exchange forget.
    #[serde(default)]
    pub(crate) publishers: BTreeSet<String>,
    /// Release 0.5.0 wrote this, and nothing reads it.
    #[serde(default, rename = "archive_declined", skip_serializing)]
    pub(crate) _archive_declined: bool,
    /// The members that have left for good. One stays in `members` too until its replacement has finished.
    #[serde(default)]
    pub(crate) replaced: BTreeSet<NodeId>,
    /// An entry of the log at which `members` were the voters, if a replacement has changed them.
    #[serde(default)]
    pub(crate) members_at: Option<EntryId>,
    /// Release 0.5.0 wrote this.
    #[serde(default, skip_serializing, rename = "changing_relays")]
    pub(crate) _changing_relays: IgnoredAny,
    /// When each relay last got new credentials.
    #[serde(default)]
    pub(crate) issued_ms: BTreeMap<String, u64>,
    /// The log's witnesses when a command last changed them, for a recovery from an older backup.
    #[serde(default)]
    pub(crate) witnesses: Option<Witnesses>,
    /// What releases before 0.6.0 had in their place.
    #[serde(default, skip_serializing_if = "OwnRelays::is_empty")]
    pub(crate) own_relays: OwnRelays,
    /// The endpoints that have been given the operator's credentials since `init`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) expected_relays: BTreeSet<String>,
    pub(crate) authority: Authority,
    pub(crate) feed: Feed,
    pub(crate) members: BTreeMap<NodeId, Member>,
    /// Each member's [own key](crate::vault). Files of earlier releases gain them as they are needed.
    #[serde(default)]
    pub(crate) own_keys: BTreeMap<NodeId, Secret>,
}

pub(crate) fn node_dir(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(format!("exchange-{id}"))
}

impl OperatorFile {
    /// Writes `dir/exchange-ID/node.toml`.
    pub(crate) fn write_node(
        &self,
        dir: &Path,
        id: NodeId,
        addresses: &NodeAddresses,
        feed: FeedFile,
    ) -> Result<NodeFiles> {
        let file = NodeFile {
            id,
            data_dir: "data".into(),
            retention_s: self.retention_s,
            feed_slots: None,
            feed_bytes_per_s: None,
            witnesses: Vec::new(),
            vault_key: self.vault_key.clone(),
            heir_key: (!self.members.contains_key(&id)).then(|| Secret::heir(&self.root_key, id)),
            addresses: addresses.clone(),
            feed,
            members: self.members.clone(),
            tls: self.authority.issue(Identity::Node(id))?,
        };
        let dir = node_dir(dir, id);
        fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let config = dir.join("node.toml");
        create_secret(&config, &file)?;
        let (name, address) = (format!("exchange-{id}"), addresses.address.clone());
        Ok(NodeFiles { name, config, data_dir: dir.join(file.data_dir), address })
    }

    /// Writes new credentials for the relay at `address`.
    pub(crate) fn write_relay(&self, address: &str, holder: Holder, path: &Path) -> Result<()> {
        self.relay_credentials(address, holder)?
            .save(path)
            .with_context(|| format!("cannot create {}", path.display()))
    }

    pub(crate) fn relay_credentials(
        &self,
        address: &str,
        holder: Holder,
    ) -> Result<tickproof_feed::Credentials> {
        let (address, issued_ms) = (endpoint(address), SystemTime::UNIX_EPOCH.elapsed()?.as_millis());
        let root = RootKey::new(&self.root_key.0);
        Ok(tickproof_feed::Credentials::issue(&self.feed, &root, address, holder, issued_ms as u64))
    }

    /// Writes the file of the publisher with this number.
    pub(crate) fn write_publisher(&self, id: u64, path: &Path) -> Result<()> {
        let nodes = self.members.values().map(|member| member.address.clone()).collect();
        let tls = self.authority.issue(Identity::Publisher(id))?;
        create_secret(path, &PublisherFile { id, nodes, patience_s: PATIENCE_S, tls })
    }
}

pub(crate) fn new_publisher_id() -> u64 {
    // TOML's integers are signed.
    rand::random::<u64>() >> 1
}

/// Fails if [`create_secret`] would.
pub(crate) fn check_creatable(path: &Path) -> Result<()> {
    let made = File::create_new(path).and_then(|_| fs::remove_file(path));
    made.with_context(|| format!("cannot create {}", path.display()))
}

/// Errors name the file and the line, and never quote it, since it may be secret.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    tickproof_core::secret::from_toml(&text).map_err(|error| anyhow!("{}, {error}", path.display()))
}

/// Writes a new file that only its owner can read. It never overwrites one.
pub(crate) fn create_secret(path: &Path, contents: &impl Serialize) -> Result<()> {
    tickproof_disk::create(&RealDisk, path, toml::to_string(contents)?.as_bytes(), Readers::Owner)
        .with_context(|| format!("cannot create {}", path.display()))
}

/// The sole right to change the files in the operator's folder, so that two commands do not mix their changes.
pub(crate) struct FolderLock {
    _held: File,
}

impl FolderLock {
    /// Waits for it. It is taken where `operator_file` really is, so every link to that file leads to the same.
    pub(crate) fn take(operator_file: &Path) -> Result<Self> {
        let folder = fs::canonicalize(operator_file).and_then(|path| File::open(path.with_file_name("")));
        let locked = folder.and_then(|folder| folder.lock().map(|()| folder));
        Ok(Self {
            _held: locked
                .with_context(|| format!("cannot lock the folder of {}", operator_file.display()))?,
        })
    }

    pub(crate) fn replace_secret(&self, path: &Path, contents: &impl Serialize) -> Result<()> {
        replace(path, &toml::to_string(contents)?)
    }

    pub(crate) fn replace_feed_file(&self, dir: &Path, feed: &FeedFile) -> Result<()> {
        replace(&dir.join(FEED_FILE), &feed.to_string())
    }
}

fn replace(path: &Path, text: &str) -> Result<()> {
    tickproof_disk::rewrite(path, text.as_bytes())
        .with_context(|| format!("cannot replace {}", path.display()))
}
