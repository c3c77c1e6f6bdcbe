//! The record of the operator's own relays, which `operator.toml`, each member and each backup keep.
//!
//! Any copy may be old. So each entry has the time of its last change, a removal is an entry too, and copies are merged.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_disk::{Readers, RealDisk};
use tickproof_feed::wire::endpoint;

/// On each line an address. A time in milliseconds may follow it, and then the word `removed`.
pub(crate) const OWN_RELAYS_FILE: &str = "own-relays.txt";

const REMOVED: &str = "removed";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    changed_ms: u64,
    removed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnRelays(BTreeMap<String, Entry>);

impl OwnRelays {
    /// Those that have not been removed.
    pub(crate) fn present(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, entry)| !entry.removed).map(|(address, _)| address)
    }

    /// Adds relays that are known from elsewhere, such as a feed file, unless they have been removed.
    pub(crate) fn with(mut self, addresses: impl IntoIterator<Item = String>) -> Self {
        addresses.into_iter().for_each(|address| _ = self.0.entry(endpoint(&address).into()).or_default());
        self
    }

    /// Records the operator's adding or removing of one.
    pub(crate) fn change(&mut self, address: &str, removed: bool, now_ms: u64) {
        let entry = self.0.entry(endpoint(address).into()).or_default();
        *entry = Entry { changed_ms: now_ms.max(entry.changed_ms + 1), removed };
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (address, its) in &other.0 {
            let own = self.0.entry(address.clone()).or_default();
            *own = *its.max(own);
        }
    }

    pub(crate) fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(OWN_RELAYS_FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let entry = |line: &str| {
            let mut words = line.split_whitespace();
            let (address, changed_ms) =
                (words.next()?, words.next().and_then(|it| it.parse().ok()).unwrap_or(0));
            Some((address.into(), Entry { changed_ms, removed: words.next() == Some(REMOVED) }))
        };
        Ok(Self(String::from_utf8_lossy(&bytes).lines().filter_map(entry).collect()))
    }

    /// Merges this into the file in `dir`. A feed that has never had an own relay gets no file.
    pub(crate) fn store(&self, dir: &Path) -> Result<()> {
        let (stored, mut merged, path) = (Self::read(dir)?, self.clone(), dir.join(OWN_RELAYS_FILE));
        merged.merge(&stored);
        if merged == stored {
            return Ok(());
        }
        let line = |(address, Entry { changed_ms, removed }): (&String, &Entry)| match removed {
            true => format!("{address} {changed_ms} {REMOVED}\n"),
            false => format!("{address} {changed_ms}\n"),
        };
        let lines = String::from_iter(merged.0.iter().map(line));
        let stored = tickproof_disk::replace(&RealDisk, &path, lines.as_bytes(), Readers::All);
        stored.map(drop).with_context(|| format!("cannot write {}", path.display()))
    }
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
    assert!(OwnRelays::read(dir.path()).unwrap().with(["a:1".into()]).present().eq(["b:1", "c:1"]));
}
