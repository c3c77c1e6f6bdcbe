//! The keys that started the last timelines. They tell the branches to a subscriber who missed them.

use std::cmp::Reverse;

use tickproof_core::{Delegation, Epoch, Stint, Timeline};
use tickproof_forest::{Unavailable, View};

#[derive(Default)]
pub(crate) struct Branches {
    /// Newest first.
    pub keys: Vec<Delegation>,
    /// The first epochs of stints, oldest first, until their files have come.
    unread: Vec<Epoch>,
}

impl Branches {
    /// Takes the key of a view. The relay may have missed earlier ones or restarted since, so its history is to be read
    /// too, where each recovery has begun a stint.
    pub fn note_key(&mut self, view: &View, key: Delegation) {
        let stints = if view.timeline() == Timeline(0) { &[] } else { view.lineage().stints };
        self.unread = stints.iter().map(Stint::first).collect();
        self.add(key);
    }

    pub fn read_history(&mut self, view: &View) {
        let firsts = std::mem::take(&mut self.unread);
        self.bisect(view, &firsts, [Timeline(0), view.timeline()]);
    }

    /// Reads the stints at which the timeline changes between these two. Every election begins a stint, and no subscriber is
    /// served during a read, so it cannot read them all.
    fn bisect(&mut self, view: &View, firsts: &[Epoch], [before, after]: [Timeline; 2]) {
        let (earlier, rest) = firsts.split_at(firsts.len() / 2);
        let Some((first, later)) = rest.split_first().filter(|_| before < after) else { return };
        match view.epoch(*first) {
            Ok(signed) => {
                let timeline = Timeline::of(signed.delegation.serial);
                self.add(signed.delegation);
                self.bisect(view, earlier, [before, timeline]);
                self.bisect(view, later, [timeline, after]);
            }
            Err(Unavailable::Missing(_)) => {
                self.bisect(view, earlier, [before, after]);
                self.unread.push(*first);
                self.bisect(view, later, [before, after]);
            }
            Err(Unavailable::Expired) => self.bisect(view, later, [before, after]),
        }
    }

    fn add(&mut self, key: Delegation) {
        if key.starts_timeline() {
            self.keys.insert(0, key);
            self.keys.sort_by_key(|key| Reverse(key.serial));
            self.keys.dedup_by_key(|key| key.serial);
            self.keys.truncate(Timeline::BRANCHES_SHOWN);
        }
    }
}

#[test]
fn it_finds_the_keys_of_recoveries_however_many_elections_have_followed() {
    use tickproof_core::{Digest, Feed, PublicKey, RootKey, Seq, Signer};
    use tickproof_forest::{Batch, Forest, Retention};

    let (root, dir) = (RootKey::new(&[1; 32]), tempfile::TempDir::new().unwrap());
    let feed = Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let keys = [(1, 0), (1024, 14), (1025, 20), (2048, 61), (2049, 62)].map(|(serial, first)| {
        root.delegate(&feed, serial, PublicKey::of(&[3; 32]), Epoch(first), Epoch::MAX)
    });
    let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
    for epoch in (0..200).map(Epoch) {
        let signer = Signer::new(&[3; 32], *keys.iter().rfind(|key| key.first <= epoch).unwrap()).unwrap();
        let body = Batch::new(Seq(1)).index(&feed, epoch).beginning_stint(epoch.next());
        forest.extend(body, Vec::new(), &signer).unwrap();
    }
    forest.flush().unwrap();
    let mut branches = Branches::default();
    branches.note_key(&forest.view(), keys[4]);
    branches.read_history(&forest.view());
    assert_eq!(branches.keys, [keys[3], keys[1]]);
}
