//! The witnesses of a feed from before release 0.6.0, whose log names none. Its first leader names the operator's own relays.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use tickproof_feed::wire::endpoint;

use crate::consensus::Folder;
use crate::files::NodeFile;
use crate::ledger::Witnesses;
use crate::replica::ledger_in;
use crate::topology::check_count;

/// In a member's folder or a backup. Each line has an address, a time in milliseconds, perhaps the word `removed`, and a CRC-32
/// of those. Release 0.4.0 wrote no CRC, and 0.3.0 only the address.
pub(crate) const OWN_RELAYS_FILE: &str = "own-relays.txt";

const CHECKSUM: &str = " crc=";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Change {
    changed_ms: u64,
    removed: bool,
}

/// The last change to each of the operator's own relays, as those releases recorded it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OwnRelays(BTreeMap<String, Change>);

impl OwnRelays {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Leaves out damaged lines.
    fn parse(text: &str) -> Self {
        let change = |line: &str| {
            let checked = match line.split_once(CHECKSUM) {
                Some((rest, sum)) => (sum.parse() == Ok(crc32fast::hash(rest.as_bytes()))).then_some(rest)?,
                None => Some(line).filter(|_| !text.contains(CHECKSUM))?,
            };
            let (address, changed_ms, removed) = match Vec::from_iter(checked.split(' '))[..] {
                [address] if !address.is_empty() => (address, "0", false),
                [address, changed_ms] => (address, changed_ms, false),
                [address, changed_ms, "removed"] => (address, changed_ms, true),
                _ => return None,
            };
            Some((address.into(), Change { changed_ms: changed_ms.parse().ok()?, removed }))
        };
        Self(text.lines().filter_map(change).collect())
    }

    /// These relays and a feed file's `archive` and `upstreams`, unless they were removed.
    pub(crate) fn witnesses(&self, archive: Option<String>, upstreams: Vec<String>) -> Witnesses {
        let is_kept = |address: &String| {
            let alike = self.0.iter().filter(|(other, _)| endpoint(other) == endpoint(address));
            alike.map(|(_, change)| change).max().is_none_or(|last| !last.removed)
        };
        let recorded =
            self.0.iter().filter(|(_, change)| !change.removed).map(|(address, _)| address.clone());
        let mut others = Vec::from_iter(recorded.chain(upstreams).filter(is_kept));
        // Of several addresses with one endpoint, the longest says how to reach it.
        others.sort_by_key(|address| std::cmp::Reverse(address.len()));
        Witnesses::new(archive.filter(is_kept), others)
    }
}

impl NodeFile {
    /// Names these `witnesses` in the `node.toml` at `path`, if its node would refuse to start for want of some.
    pub fn supply_witnesses(path: &Path, witnesses: &[String]) -> Result<()> {
        let file = Self::load(path)?;
        if !file.witnesses.is_empty() || file.first_witnesses().is_ok() {
            return Ok(());
        }
        let text = toml::to_string(&BTreeMap::from([("witnesses", witnesses)]))? + &fs::read_to_string(path)?;
        tickproof_disk::rewrite(path, text.as_bytes())
            .with_context(|| format!("cannot replace {}", path.display()))
    }

    /// Those that this node would name if its log names none. It writes nothing, and fails if it needs them and they are too few.
    pub fn first_witnesses(&self) -> Result<Witnesses> {
        let path = self.data_dir.join(OWN_RELAYS_FILE);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let own = OwnRelays::parse(&String::from_utf8_lossy(&text));
        let mut first = own.witnesses(self.feed.archive.clone(), self.own_upstreams());
        if !self.witnesses.is_empty() {
            let is_named =
                |archive: &String| self.witnesses.iter().any(|it| endpoint(it) == endpoint(archive));
            first = Witnesses::new(first.archive.filter(is_named), self.witnesses.clone());
        }
        // A restored node's witnesses are for `recover` to name.
        let is_needed = || {
            let image = Folder::undoubted_image(&self.data_dir, &self.feed().id.0);
            image.is_some_and(|image| ledger_in(&image).is_ok_and(|it| it.witnesses.present.is_empty()))
        };
        match check_count(first.present.len(), self.members.values().map(|it| &it.feed)) {
            Err(error) if is_needed() => Err(anyhow!(
                "{error}. Nothing was changed. For each missing one, run `tickproof relays issue --own --out FILE HOST:PORT`, \
                 which needs no running member, and start a relay there with FILE. Then name them all on the first line of \
                 every node.toml: witnesses = [\"HOST:PORT\", ...]"
            )),
            _ => Ok(first),
        }
    }
}

#[test]
fn the_records_of_earlier_releases_give_the_relays_that_were_not_removed() {
    let named = |text: &str| {
        let witnesses = OwnRelays::parse(text).witnesses(Some("a:1".into()), vec!["u:1".into()]);
        (witnesses.archive.is_some(), Vec::from_iter(witnesses.present).join(" "))
    };
    assert_eq!(named("b:1\n"), (true, "a:1 b:1 u:1".into()));
    assert_eq!(
        named("a:1 5 removed\nb:1 5 removed\ntls://b:1 6\nany-archive 7 removed\n"),
        (false, "tls://b:1 u:1".into())
    );
    let checked = format!("b:1 5{CHECKSUM}{}\nc:1 5{CHECKSUM}1\nd:1\n", crc32fast::hash(b"b:1 5"));
    assert_eq!(named(&checked), (true, "a:1 b:1 u:1".into()));
}
