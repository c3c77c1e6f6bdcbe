//! The keys that started the last timelines. They tell the branches to a subscriber who missed them.

use tickproof_core::{Delegation, Epoch, Timeline};
use tickproof_forest::View;

#[derive(Default)]
pub(crate) struct Branches {
    /// Newest first.
    pub keys: Vec<Delegation>,
    /// The first epochs of stints, oldest first, until their files have come.
    unread: Vec<Epoch>,
}

impl Branches {
    /// Call with the first view of each key. The relay may have jumped over earlier ones.
    pub fn note_key(&mut self, view: &View) {
        self.unread = view.possible_branches();
    }

    pub fn read_history(&mut self, view: &View) {
        self.unread = view.find_branches(&self.unread);
        let keys =
            view.archive().branches().into_iter().filter(|key| Timeline::of(key.serial) <= view.timeline());
        self.keys = keys.take(Timeline::BRANCHES_SHOWN).collect();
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
    // Release 0.5.0 stored no keys.
    drop(forest);
    std::fs::remove_file(dir.path().join("branches")).unwrap();
    let (forest, mut branches) =
        (Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().unwrap(), Branches::default());
    branches.note_key(&forest.view());
    branches.read_history(&forest.view());
    assert_eq!(branches.keys, [keys[3], keys[1]]);
}
