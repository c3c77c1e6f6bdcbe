//! The keys that have started timelines. Each tells its branch to a subscriber who has missed it, so they never expire.

use std::cmp::Reverse;
use std::io;

use tickproof_core::codec::Encoded;
use tickproof_core::{Delegation, Epoch, Keyring, Timeline};

use super::{Archive, blocks, damaged};
use crate::{Unavailable, View};

const BRANCHES: &str = "branches";

#[derive(Default)]
pub(super) struct Branches {
    /// Newest first.
    keys: Vec<Delegation>,
    is_unstored: bool,
}

impl Archive {
    pub(super) fn load_branches(&self) {
        // Other nodes have them too.
        let stored = self.read_whole(BRANCHES, |bytes| Vec::from_bytes(&bytes).map_err(damaged));
        self.branches.lock().keys = stored.ok().flatten().unwrap_or_default();
    }

    /// The keys that have started timelines, newest first, as far as it knows them.
    pub fn branches(&self) -> Vec<Delegation> {
        self.branches.lock().keys.clone()
    }

    /// Takes a key that has signed an epoch of its history. Two keys have one serial if a recovery knew nothing of the one before.
    pub(crate) fn note_key(&self, key: &Delegation) {
        if key.starts_timeline() {
            let Branches { keys, is_unstored } = &mut *self.branches.lock();
            *is_unstored |= !keys.contains(key);
            keys.retain(|known| known.serial != key.serial);
            keys.push(*key);
            keys.sort_by_key(|key| Reverse(key.serial));
        }
    }

    /// Takes from another node the keys that it lacks, up to the first that the root key has not signed.
    pub fn merge_branches(&self, keys: &[Delegation]) {
        let keyring = Keyring::new(*self.feed(), 0);
        let is_new = |key: &&Delegation| {
            key.starts_timeline() && self.branches().iter().all(|known| known.serial != key.serial)
        };
        let genuine = keys.iter().filter(is_new).take_while(|key| keyring.check_delegation(key).is_ok());
        genuine.for_each(|key| self.note_key(key));
    }

    /// Makes its keys durable, as each sync of its files does.
    pub fn store_branches(&self) -> io::Result<()> {
        let _alone = self.storing_lineage.lock();
        if !std::mem::take(&mut self.branches.lock().is_unstored) {
            return Ok(());
        }
        let stored = self.write_whole(BRANCHES, blocks::whole(&self.branches().to_bytes()));
        stored.inspect_err(|_| self.branches.lock().is_unstored = true)
    }
}

impl View {
    /// Where to [look](Self::find_branches) for keys, since each recovery has begun a stint.
    pub fn possible_branches(&self) -> Vec<Epoch> {
        let stints = if self.timeline() == Timeline(0) { &[] } else { self.lineage().stints };
        stints.iter().map(|stint| stint.first()).collect()
    }

    /// Has its archive note the keys that start timelines at these rising epochs, which it may have jumped over or an earlier
    /// release may have stored. Returns the epochs whose files have yet to come.
    pub fn find_branches(&self, firsts: &[Epoch]) -> Vec<Epoch> {
        let mut unread = Vec::new();
        self.bisect(firsts, [Timeline(0), self.timeline()], &mut unread);
        unread
    }

    /// Reads the stints at which the timeline changes between these two. Every election begins a stint, and a relay serves
    /// nobody during a read, so it cannot read them all.
    fn bisect(&self, firsts: &[Epoch], [before, after]: [Timeline; 2], unread: &mut Vec<Epoch>) {
        let (earlier, rest) = firsts.split_at(firsts.len() / 2);
        let Some((first, later)) = rest.split_first().filter(|_| before < after) else { return };
        match self.epoch(*first) {
            Ok(signed) => {
                let timeline = Timeline::of(signed.delegation.serial);
                self.archive.note_key(&signed.delegation);
                self.bisect(earlier, [before, timeline], unread);
                self.bisect(later, [timeline, after], unread);
            }
            Err(Unavailable::Missing(_)) => {
                self.bisect(earlier, [before, after], unread);
                unread.push(*first);
                self.bisect(later, [before, after], unread);
            }
            Err(Unavailable::Expired) => self.bisect(later, [before, after], unread),
        }
    }

    /// All the keys that have started timelines, newest first, that it knows or can read in its files.
    pub fn read_branches(&self) -> Vec<Delegation> {
        self.find_branches(&self.possible_branches());
        self.archive.branches()
    }
}
