//! The relays that a subscriber knows of.

use std::fmt;
use std::sync::Arc;

use tickproof_core::secret::Addresses;
use tickproof_core::{Feed, FeedFile, Rejection, Site, Sites};

use crate::RelayList;

/// The relays that a subscriber may ask. Its list only moves forward.
#[derive(Clone)]
pub struct KnownRelays {
    relays: Arc<[Arc<str>]>,
    /// One for each of them.
    sites: Arc<[Site]>,
    /// Only a signed list with a higher serial is taken. `None` takes none.
    serial: Option<u64>,
    /// The feed file's. They stay whatever is signed, since no list proves to be the newest.
    from_file: Arc<[Arc<str>]>,
    /// Whether that file had a serial. If not, it may itself be newer than any list that a relay shows.
    is_dated: bool,
    /// Those of them that the signed list lacks.
    unlisted: Arc<[Arc<str>]>,
    /// The operator's archive, which is asked only for history that those have deleted.
    archive: Option<Arc<str>>,
}

impl fmt::Debug for KnownRelays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { relays, serial, .. } = self;
        f.debug_struct("KnownRelays")
            .field("relays", &Addresses(relays))
            .field("serial", serial)
            .finish_non_exhaustive()
    }
}

impl KnownRelays {
    /// A feed file's relays and its [`list_serial`](FeedFile::list_serial), which newer signed lists go before.
    pub fn new(relays: Arc<[Arc<str>]>, list_serial: Option<u64>) -> Self {
        let (from_file, is_dated) = (relays.clone(), list_serial.is_some());
        Self { from_file, is_dated, serial: list_serial.or(Some(0)), ..Self::fixed(relays) }
    }

    /// [`Self::new`] for those of `file`.
    pub fn listed(file: &FeedFile) -> Self {
        Self::new(file.relays.iter().map(|relay| relay.as_str().into()).collect(), file.list_serial)
            .with_sites(&file.sites)
            .with_archive(file.archive.as_deref())
    }

    /// The same with these sites.
    pub fn with_sites(self, sites: &Sites) -> Self {
        let site = |relay: &Arc<str>| sites.get(&**relay).cloned().unwrap_or_default();
        Self { sites: self.relays.iter().map(site).collect(), ..self }
    }

    /// The same with this archive.
    pub fn with_archive(self, archive: Option<&str>) -> Self {
        Self { archive: archive.map(Arc::from), ..self }
    }

    /// Where the archive is.
    pub fn archive(&self) -> Option<&Arc<str>> {
        self.archive.as_ref()
    }

    /// These, and never any other.
    pub fn fixed(relays: Arc<[Arc<str>]>) -> Self {
        let sites = vec![Site::default(); relays.len()].into();
        Self {
            relays,
            sites,
            serial: None,
            from_file: Arc::default(),
            is_dated: true,
            unlisted: Arc::default(),
            archive: None,
        }
    }

    /// Their addresses.
    pub fn relays(&self) -> &Arc<[Arc<str>]> {
        &self.relays
    }

    /// Their sites, in the same order.
    pub fn sites(&self) -> &[Site] {
        &self.sites
    }

    /// Those that are kept only in case the signed list is not the newest. Most likely they were removed.
    pub fn unlisted(&self) -> &[Arc<str>] {
        &self.unlisted
    }

    /// Whether a signed list that has been taken is at least newer than the feed file.
    pub fn is_dated(&self) -> bool {
        self.is_dated
    }

    /// The serial that a signed list must pass, unless they are fixed.
    pub fn serial(&self) -> Option<u64> {
        self.serial
    }

    /// Takes a list that the operator signed, if it is newer and leaves somewhere to go. Returns whether it did.
    pub fn offer(&mut self, list: &RelayList, feed: &Feed) -> Result<bool, Rejection> {
        if self.serial.is_none_or(|serial| list.serial <= serial) || list.relays.is_empty() {
            return Ok(false);
        }
        list.verify(feed)?;
        // Any relay can show a list's plain form in its place, and must not move a crowd by that.
        let sites = match list.sited {
            Some(_) => list.sites(),
            None => {
                self.relays.iter().map(|relay| relay.to_string()).zip(self.sites.iter().cloned()).collect()
            }
        };
        self.unlisted = self
            .from_file
            .iter()
            .filter(|relay| list.relays.iter().all(|it| **it != ***relay))
            .cloned()
            .collect();
        let listed = list.relays.iter().map(|relay| Arc::from(&**relay));
        (self.relays, self.serial) =
            (listed.chain(self.unlisted.iter().cloned()).collect(), Some(list.serial));
        *self = self.clone().with_sites(&sites);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::RootKey;

    use super::*;
    use crate::relay_list::tests::{feed, in_region};

    #[test]
    fn known_relays_only_move_forward_and_those_of_the_file_stay_as_unlisted() {
        let (root, file) = (RootKey::new(&[7; 32]), Arc::<[_]>::from(["a".into(), "b".into()]));
        let list = |serial, relays: &str| {
            RelayList::sign(&feed(&root), &root, serial, relays.chars().map(String::from).collect())
        };
        for (mut known, taken, relays, serial) in [
            (KnownRelays::new(file.clone(), Some(5)), [false, true, false, false], "dba", Some(6)),
            (KnownRelays::new(file.clone(), None), [true, true, false, false], "dba", Some(6)),
            (KnownRelays::fixed(file), [false; 4], "ab", None),
        ] {
            let offers = [list(5, "c"), list(6, "db"), list(5, "c"), list(7, "")];
            assert_eq!(offers.map(|list| known.offer(&list, &feed(&root)).unwrap()), taken);
            assert_ne!(known.offer(&RelayList { serial: 9, ..list(8, "e") }, &feed(&root)), Ok(true));
            assert_eq!((known.relays().concat(), known.serial()), (relays.into(), serial));
            assert_eq!(known.unlisted().concat(), serial.map_or("", |_| "a"));
        }
    }

    #[test]
    fn a_relay_that_strips_the_sites_erases_none_and_the_whole_list_is_still_newer() {
        let root = RootKey::new(&[7; 32]);
        let mut known = KnownRelays::new(["a".into()].into(), Some(0)).with_sites(&in_region("a", "old"));
        let relays = vec!["b".into(), "a".into()];
        let list = RelayList::sign_with_sites(&feed(&root), &root, 5, relays, &in_region("a", "new"));
        for (list, region) in [(list.plain(), "old"), (list, "new")] {
            assert_eq!(known.offer(&list, &feed(&root)), Ok(true));
            assert_eq!(known.sites(), [Site::default(), in_region("a", region)["a"].clone()]);
        }
    }
}
