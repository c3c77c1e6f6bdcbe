//! The record of the operator's own relays, which `operator.toml`, each member, each backup and each relay keep.
//!
//! Any copy may be old. So each entry has the time of its last change, a removal is an entry too, and copies are merged.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_disk::{Readers, RealDisk};
use tickproof_feed::wire::endpoint;

/// On each line an address, a time in milliseconds, perhaps the word `removed`, and a CRC-32 of those. Release 0.4.0 wrote
/// no CRC, and 0.3.0 only the address.
pub(crate) const OWN_RELAYS_FILE: &str = "own-relays.txt";

/// The same at a member, for those that are [established](crate::recovery::witnesses).
pub(crate) const ESTABLISHED_FILE: &str = "established-witnesses.txt";

/// Stands in place of an address. Its removal records when the operator last declined to have an archive.
pub(crate) const ANY_ARCHIVE: &str = "any-archive";

const REMOVED: &str = "removed";
const CHECKSUM: &str = " crc=";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    changed_ms: u64,
    removed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnRelays(BTreeMap<String, Entry>);

impl OwnRelays {
    /// Those that have not been removed. Of several addresses with one endpoint, the longest says how to reach it.
    pub(crate) fn present(&self) -> impl Iterator<Item = &String> {
        self.0.keys().filter(|address| {
            let kept = self.alike(address).filter(|(_, entry)| !entry.removed).map(|(address, _)| address);
            self.last_change(address).is_some_and(|last| !last.removed)
                && kept.max_by_key(|address| address.len()) == Some(address)
        })
    }

    /// The entries with the same endpoint as `address`.
    fn alike(&self, address: &str) -> impl Iterator<Item = (&String, &Entry)> {
        self.0.iter().filter(move |(other, _)| endpoint(other) == endpoint(address))
    }

    fn last_change(&self, address: &str) -> Option<Entry> {
        self.alike(address).map(|(_, entry)| *entry).max()
    }

    /// Whether `address` leads to one of those.
    pub(crate) fn contains(&self, address: &str) -> bool {
        self.present().any(|own| endpoint(own) == endpoint(address))
    }

    /// The endpoints of those that have been removed, and when.
    pub(crate) fn removals(&self) -> BTreeMap<&str, u64> {
        let last = self.0.keys().filter_map(|address| Some((endpoint(address), self.last_change(address)?)));
        last.filter(|(_, entry)| entry.removed).map(|(address, entry)| (address, entry.changed_ms)).collect()
    }

    /// Those that were removed by the time that the operator declined an archive. An archive that is removed and not among
    /// them has moved, and its successor needs what it lacked.
    pub(crate) fn declined(&self) -> BTreeSet<String> {
        let removals = self.removals();
        let declined =
            removals.iter().filter(|(_, removed_ms)| Some(*removed_ms) <= removals.get(ANY_ARCHIVE));
        declined.map(|(address, _)| address.to_string()).collect()
    }

    /// Adds relays that are known from elsewhere, such as a feed file, unless they have been removed.
    pub(crate) fn with(mut self, addresses: impl IntoIterator<Item = String>) -> Self {
        addresses.into_iter().for_each(|address| _ = self.0.entry(address).or_default());
        self
    }

    /// Adds relays that follow the feed, unless they have been removed since their credentials were issued.
    pub(crate) fn with_followers(mut self, issued_ms: BTreeMap<String, u64>) -> Self {
        let entry = |(address, changed_ms)| (address, Entry { changed_ms, removed: false });
        self.merge(&Self(issued_ms.into_iter().map(entry).collect()));
        self
    }

    /// The entries that add a relay by this time.
    pub(crate) fn additions(mut self, until_ms: u64) -> Self {
        let present = Vec::from_iter(self.present().cloned());
        let entry = |address: String| Some((address.clone(), self.last_change(&address)?));
        self.0 = present.into_iter().filter_map(entry).filter(|(_, it)| it.changed_ms <= until_ms).collect();
        self
    }

    /// Records the adding or removing of one, in place of any other address with its endpoint.
    pub(crate) fn change(&mut self, address: &str, removed: bool, now_ms: u64) {
        let changed_ms = now_ms.max(self.last_change(address).unwrap_or_default().changed_ms);
        let alike = self.0.iter_mut().filter(|(other, _)| endpoint(other) == endpoint(address));
        alike.for_each(|(_, entry)| *entry = Entry { changed_ms, removed: true });
        self.0.insert(address.into(), Entry { changed_ms: changed_ms + u64::from(!removed), removed });
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (address, its) in &other.0 {
            let own = self.0.entry(address.clone()).or_default();
            *own = *its.max(own);
        }
    }

    pub(crate) fn read(dir: &Path) -> Result<Self> {
        Self::read_file(&dir.join(OWN_RELAYS_FILE))
    }

    pub(crate) fn read_file(path: &Path) -> Result<Self> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Self::parse(&String::from_utf8_lossy(&bytes)))
    }

    /// Leaves out damaged lines, which the other copies replace.
    pub(crate) fn parse(text: &str) -> Self {
        let entry = |line: &str| {
            let checked = match line.split_once(CHECKSUM) {
                Some((rest, sum)) => (sum.parse() == Ok(crc32fast::hash(rest.as_bytes()))).then_some(rest)?,
                None => Some(line).filter(|_| !text.contains(CHECKSUM))?,
            };
            let (address, changed_ms, removed) = match Vec::from_iter(checked.split(' '))[..] {
                [address] if !address.is_empty() => (address, "0", false),
                [address, changed_ms] => (address, changed_ms, false),
                [address, changed_ms, REMOVED] => (address, changed_ms, true),
                _ => return None,
            };
            Some((address.into(), Entry { changed_ms: changed_ms.parse().ok()?, removed }))
        };
        Self(text.lines().filter_map(entry).collect())
    }

    /// Merges this into the file in `dir`. A feed that has never had an own relay gets no file.
    pub(crate) fn store(&self, dir: &Path) -> Result<()> {
        self.store_file(&dir.join(OWN_RELAYS_FILE))
    }

    pub(crate) fn store_file(&self, path: &Path) -> Result<()> {
        let mut merged = Self::read_file(path)?;
        merged.merge(self);
        let lines = merged.to_string();
        if fs::read(path).unwrap_or_default() == lines.as_bytes() {
            return Ok(());
        }
        let stored = tickproof_disk::replace(&RealDisk, path, lines.as_bytes(), Readers::All);
        stored.map(drop).with_context(|| format!("cannot write {}", path.display()))
    }
}

impl fmt::Display for OwnRelays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(address, Entry { changed_ms, removed })| {
            let line = match removed {
                true => format!("{address} {changed_ms} {REMOVED}"),
                false => format!("{address} {changed_ms}"),
            };
            writeln!(f, "{line}{CHECKSUM}{}", crc32fast::hash(line.as_bytes()))
        })
    }
}

#[test]
fn no_flipped_bit_invents_an_entry() {
    let dir = tempfile::tempdir().unwrap();
    let mut record = OwnRelays::default();
    for (address, removed) in [("a:18000", false), ("b:18001", true)] {
        record.change(address, removed, 1_700_000_000_000);
        record.store(dir.path()).unwrap();
        let sound = fs::read(dir.path().join(OWN_RELAYS_FILE)).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join(OWN_RELAYS_FILE), damaged).unwrap();
            let mut merged = OwnRelays::read(dir.path()).unwrap();
            merged.merge(&record);
            assert_eq!(merged, record, "bit {bit}");
        }
    }
}

#[test]
fn an_address_keeps_its_scheme_until_the_operator_changes_that() {
    let mut record = OwnRelays::default();
    record.change("tls://a:1", false, 50);
    let mut record = record.with(["a:1".into()]);
    assert!(record.present().eq(["tls://a:1"]));
    record.change("a:1", false, 50);
    assert!(record.with(["tls://a:1".into()]).present().eq(["a:1"]));
}

#[test]
fn the_last_change_counts_whichever_copy_is_older() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(OWN_RELAYS_FILE), "a:1\nb:1\n").unwrap();
    let old = OwnRelays::read(dir.path()).unwrap();
    let mut new = old.clone();
    new.change("a:1", true, 50);
    new.change("c:1", true, 50);
    new.change("tls://c:1", false, 40);
    [new, old].iter().for_each(|copy| copy.store(dir.path()).unwrap());
    assert!(OwnRelays::read(dir.path()).unwrap().with(["a:1".into()]).present().eq(["b:1", "tls://c:1"]));
}
