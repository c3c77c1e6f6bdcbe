//! Starts a feed: its keys, its configuration files and each node's first snapshot.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use tickproof_core::{Digest, Epoch, Feed, FeedFile, PublicKey, RootKey, Signer};
use tickproof_disk::{Readers, RealDisk};
use tickproof_forest::{Forest, PAGE_EPOCHS, Retention};
use tickproof_protocol::RelayList;

use crate::authority::Authority;
use crate::consensus::{Consensus, Folder};
use crate::files::{self, FEED_FILE, NodeFile, NodeFiles, OperatorFile};
use crate::host::{Host, RealHost};
use crate::ledger::{Ledger, OpenEpoch};
use crate::sealer::FOREST_DIR;
use crate::topology::{Openness, Topology};
use crate::vault::{Secret, Vault, WrappedKey};

/// How long a signing key may sign, unless the operator says otherwise: a year, with time to spare.
pub const DEFAULT_KEY_LIFE: Duration = Duration::from_secs(400 * 24 * 3600);

/// The file that makes a relay the archive.
pub const ARCHIVE_FILE: &str = "archive.toml";

/// The name of the publisher that `publisher.toml` is for.
const FIRST_PUBLISHER: &str = "first";

/// Writes `feed.toml`, `publisher.toml`, `operator.toml`, a folder for each node and credentials for each relay and
/// the archive into `dir`. Nothing else starts a history, and no existing file is overwritten.
pub fn init(dir: &Path, topology: &Topology) -> Result<Vec<NodeFiles>> {
    init_with_history(dir, topology, |_, _, _| Ok(()))
}

/// Like [`init`], but first lets `write_history` extend the forest by whole pages that end in the past.
/// Every node starts from them.
pub fn init_with_history(
    dir: &Path,
    topology: &Topology,
    write_history: impl FnOnce(&Feed, &mut Forest, &Signer) -> Result<()>,
) -> Result<Vec<NodeFiles>> {
    topology.check()?;
    let [operator_path, publisher_path] = ["operator.toml", "publisher.toml"].map(|name| dir.join(name));
    let node_dirs = (0..topology.exchange.len() as u64).map(|id| files::node_dir(dir, id));
    let relays = Vec::from_iter(
        topology.credentials().map(|(address, holder, name)| (address, holder, dir.join(name))),
    );
    let archive = topology.archive_address().map(|address| (address, dir.join(ARCHIVE_FILE)));
    let paths =
        [dir.join(FEED_FILE), operator_path.clone(), publisher_path.clone()].into_iter().chain(node_dirs);
    let paths = paths.chain(archive.iter().map(|(_, path)| path.clone()));
    for path in paths.chain(relays.iter().map(|(_, _, path)| path.clone())) {
        ensure!(
            !path.exists(),
            "{} exists already, and a new feed needs a folder without one",
            path.display()
        );
    }
    let (now_ns, epoch_ns) = (RealHost.wall_ns(), topology.epoch_ms * 1_000_000);
    let genesis_ns = topology.genesis_ns.unwrap_or(now_ns) / epoch_ns * epoch_ns;
    let root_key = Secret::random();
    let feed = Feed {
        id: Digest(rand::random()),
        root_key: RootKey::new(&root_key.0).public(),
        genesis_ns,
        epoch_ns,
    };
    let mut operator = OperatorFile {
        root_key,
        vault_key: Secret::random(),
        retention_s: topology.retention_s,
        key_serial: 1,
        timeline_key: Vec::new(),
        revoked: Default::default(),
        publishers: Default::default(),
        _archive_declined: false,
        replaced: Default::default(),
        members_at: None,
        own_keys: Default::default(),
        _changing_relays: IgnoredAny,
        issued_ms: Default::default(),
        own_relays: Default::default(),
        witnesses: Some(topology.all_witnesses()),
        expected_relays: Default::default(),
        authority: Authority::generate()?,
        feed,
        members: (0..).zip(topology.exchange.iter().map(|node| node.member())).collect(),
    };
    let members = topology.exchange.iter().map(|node| node.feed.clone()).collect();
    let upstreams = if topology.upstreams.is_empty() { members } else { topology.upstreams.clone() };
    let mut feed_file = FeedFile {
        sites: topology.sites.clone(),
        archive: topology.archive_address().map(String::from),
        ..FeedFile::new(feed, upstreams, topology.relays.clone())
    };
    if topology.access == Some(Openness::Closed) {
        // Only a signed list closes a feed.
        feed_file.closed = Some(operator.new_access());
        RelayList::sign_file(&feed_file, &RootKey::new(&operator.root_key.0), 2).copy_into(&mut feed_file);
    }
    let nodes = (0..)
        .zip(&topology.exchange)
        .map(|(id, addresses)| operator.write_node(dir, id, addresses, feed_file.clone()));
    let nodes = nodes.collect::<Result<Vec<_>>>()?;
    for (id, node) in (0..).zip(&nodes) {
        operator.own_keys.insert(id, Vault::of(&NodeFile::load(&node.config)?).own);
    }

    let vault_key = std::slice::from_ref(&operator.vault_key);
    let key = operator.new_signing_key(1, Epoch(0), now_ns, DEFAULT_KEY_LIFE, vault_key);
    let forest_dir = nodes[0].data_dir.join(FOREST_DIR);
    let mut forest = Forest::create(&forest_dir, feed, Retention::FOR_EVER)?;
    write_history(&feed, &mut forest, &key.signer_under(vault_key)?)?;
    forest.flush()?;
    let view = forest.view();
    drop(forest);
    ensure!(view.end().0.is_multiple_of(PAGE_EPOCHS), "history must be whole pages of {PAGE_EPOCHS} epochs");
    ensure!(
        view.end() <= feed.epoch_at(RealHost.wall_ns()).unwrap_or_default(),
        "history must end in the past"
    );

    let mut ledger = Ledger::default();
    ledger.open = OpenEpoch::new(view.end());
    ledger.trades = view.latest().map_or(0, |epoch| epoch.details.trade_count);
    (ledger.key, ledger.upgraded, ledger.has_kinds, ledger.has_amendments) = (Some(key), true, true, true);
    ledger.streams.record_from(Epoch(0));
    ledger.witnesses = topology.all_witnesses();
    ledger.set_members(operator.members.keys().copied().collect());
    let publisher = files::new_publisher_id();
    operator.write_publisher(publisher, &publisher_path)?;
    ledger.streams.add_publisher(FIRST_PUBLISHER.into(), publisher).map_err(anyhow::Error::msg)?;
    let image = crate::replica::image(ledger.encode()?.into(), view.checkpoint())?;
    for node in &nodes[1..] {
        link_tree(&forest_dir, &node.data_dir.join(FOREST_DIR))
            .context("cannot share the history among the nodes")?;
    }
    for node in &nodes {
        let folder = Folder::open(&node.data_dir, &feed.id.0, Arc::new(RealHost))?;
        Consensus::create(folder, &operator.members, image.clone())?;
    }

    relays.iter().try_for_each(|(address, holder, path)| operator.write_relay(address, *holder, path))?;
    archive.map(|(address, path)| operator.write_archive(address, &path)).transpose()?;
    files::create_secret(&operator_path, &operator)?;
    // Written last, so that its presence means that all the rest is there.
    let feed_path = dir.join(FEED_FILE);
    tickproof_disk::replace(&RealDisk, &feed_path, feed_file.to_string().as_bytes(), Readers::All)
        .with_context(|| format!("cannot create {}", feed_path.display()))?;
    Ok(nodes)
}

impl OperatorFile {
    /// Makes a key that may sign from epoch `first` until `life` after `now_ns`.
    pub(crate) fn new_signing_key(
        &self,
        serial: u32,
        first: Epoch,
        now_ns: u64,
        life: Duration,
        under: &[Secret],
    ) -> WrappedKey {
        let until_ns = now_ns.saturating_add(life.as_nanos().try_into().unwrap_or(u64::MAX));
        let last = self.feed.epoch_at(until_ns).unwrap_or_default().max(first);
        let secret = Secret::random();
        let delegation = RootKey::new(&self.root_key.0).delegate(
            &self.feed,
            serial,
            PublicKey::of(&secret.0),
            first,
            last,
        );
        WrappedKey::wrap(under, &secret, &delegation)
    }
}

/// The forest never adds to a file of an earlier run, so nodes on one disk can share them.
fn link_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            link_tree(&from, &to)?;
        } else if fs::hard_link(&from, &to).is_err() {
            fs::copy(&from, &to)?;
            fs::File::open(&to)?.sync_all()?;
        }
    }
    fs::File::open(to)?.sync_all()
}
