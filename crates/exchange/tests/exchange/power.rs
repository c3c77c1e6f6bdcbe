//! The power fails before each sync in turn, and whatever was not synced is lost, torn or kept.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread;

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch, Feed, Keyring, PublicKey, RootKey, Seq, Signer};
use tickproof_forest::{Batch, FileId, Forest, Kind, Location, PAGE_EPOCHS, Retention};

use crate::cluster::{Cluster, eventually};
use crate::machine::{Disk, Machine, has_ending};
use crate::platter::Names;

/// Syncs other than the log's: those of a start, an election and a whole page.
const SYNCS: usize = 21;

/// Reads every file that the folder's checkpoint stands on, and returns the checkpoint's end.
#[track_caller]
fn whole_pages(dir: &Path, feed: Feed) -> u64 {
    let Some(forest) = Forest::open(dir, feed, Retention::FOR_EVER).unwrap() else { return 0 };
    let pages = forest.view().end().0 / PAGE_EPOCHS;
    for id in (0..pages).flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page })) {
        forest.archive().export(id).unwrap();
    }
    pages
}

/// A lone node has nobody to repair it, so whatever it loses shows.
fn cut_a_lone_node(names: Names) -> BTreeSet<PathBuf> {
    let (mut cluster, mut changed) = (Cluster::start(1), BTreeSet::new());
    let mut stream = cluster.stream("a");
    let rows = stream.during(|| {
        let mut led_in = 0;
        for syncs in 0..SYNCS {
            changed.extend(cluster.cut_power(0, names));
            let machine = cluster.machines[&0].clone();
            *machine.fuse.lock() = Some(syncs);
            let (started, led_before) = (cluster.try_restart(0).is_ok(), led_in);
            eventually("the fuse blows", || {
                if let Some(status) = started.then(|| cluster.status(0)).filter(|it| it.waiting.is_none()) {
                    assert!(status.term > led_before, "it has forgotten its vote");
                    led_in = status.term;
                }
                (*machine.disk.lock() == Disk::SyncFails).then_some(())
            });
        }
        changed.extend(cluster.cut_power(0, names));
        // Several threads sync at once, so counting may pass over a snapshot's, a checkpoint's or a page's.
        let mut cut_at = |trip: (&'static str, bool), is_settled: bool| {
            let machine = cluster.machines[&0].clone();
            cluster.restart(0);
            // A start stores files of the same names again.
            cluster.wait_until_all_serve();
            if is_settled {
                cluster.wait_for_compaction();
            }
            *machine.trip.lock() = Some(trip);
            eventually("that sync comes", || (*machine.disk.lock() == Disk::SyncFails).then_some(()));
            let hit = cluster.cut_power(0, names);
            changed.extend(hit.clone());
            hit
        };
        for trip in [("snapshot.new", false), ("snapshot.new", true), (".tmp", true), (".page-", false)] {
            cut_at(trip, false);
        }
        // Soon after a start, such a draft may be that of the lineage or of the outages.
        eventually("a cut undoes a checkpoint's new name", || {
            let is_hit = cut_at((".tmp", true), true).iter().any(|path| has_ending(path, "/checkpoint"));
            (is_hit || !matches!(names, Names::Old)).then_some(())
        });
        cluster.restart(0);
        cluster.wait_for_compaction();
    });
    cluster.stop(0);
    assert!(whole_pages(&cluster.data_dir(0).join("forest"), cluster.feed_file().feed) > 2);
    cluster.restart(0);
    cluster.finish(rows);
    changed
}

#[test]
#[ignore = "long"]
fn a_lone_node_keeps_its_trades_its_vote_and_its_history() {
    let runs =
        [Names::Old, Names::New, Names::Mixed].map(|names| thread::spawn(move || cut_a_lone_node(names)));
    let changed = Vec::from_iter(runs.into_iter().flat_map(|run| run.join().unwrap()));
    for file in ["/vote", "/vote.new", "/snapshot", "/snapshot.new", ".page-", ".trades-", "/checkpoint"] {
        assert!(changed.iter().any(|path| has_ending(path, file)), "no cut hit {file}");
    }
}

/// A forest with no log beside it, as on a relay.
struct Grower {
    feed: Feed,
    signer: Signer,
    machine: std::sync::Arc<Machine>,
    dir: TempDir,
}

impl Grower {
    fn new() -> Self {
        let root = RootKey::new(&[1; 32]);
        let feed =
            Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
        let delegation = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let (signer, dir) = (Signer::new(&[3; 32], delegation).unwrap(), TempDir::new().unwrap());
        Self { feed, signer, machine: Machine::new("", Default::default()), dir }
    }

    fn open(&self) -> Option<Forest> {
        self.machine.switch_on(&[self.dir.path().into()]);
        let location = Location { dir: self.dir.path().into(), disk: self.machine.clone() };
        let opened = Forest::open(location.clone(), self.feed, Retention::FOR_EVER).ok()?;
        opened.or_else(|| Forest::create(location, self.feed, Retention::FOR_EVER).ok())
    }

    fn add_page(&self, forest: &mut Forest) {
        for _ in 0..PAGE_EPOCHS {
            let body = Batch::new(Seq(1)).index(&self.feed, forest.view().end());
            forest.extend(body, Vec::new(), &self.signer).unwrap();
        }
    }
}

#[test]
#[ignore = "long"]
fn a_forest_reopens_at_a_checkpoint_whose_files_are_whole_and_no_earlier_than_it_promised() {
    for names in [Names::Old, Names::New, Names::Mixed, Names::Mixed, Names::Mixed] {
        let (grower, mut promised) = (Grower::new(), 0);
        for syncs in 0..SYNCS {
            *grower.machine.fuse.lock() = Some(syncs);
            if let Some(mut forest) = grower.open() {
                while let Ok(durable) = forest.flush() {
                    promised = durable.0 / PAGE_EPOCHS;
                    (0..=syncs % 2).for_each(|_| grower.add_page(&mut forest));
                }
            }
            grower.machine.cut_power(names);
            assert!(whole_pages(grower.dir.path(), grower.feed) >= promised);
        }
        assert!(promised > 2);
    }
}

#[test]
fn a_forest_stores_again_what_a_failed_sync_left_in_the_page_cache() {
    // It goes on, as a relay does, or it is restarted and jumps over that page.
    for goes_on in [true, false] {
        let (grower, ahead) = (Grower::new(), Grower::new());
        let mut forest = grower.open().unwrap();
        *grower.machine.hiccup.lock() = Some(".trades");
        grower.add_page(&mut forest);
        forest.flush().unwrap_err();
        if !goes_on {
            drop(forest);
            let mut other = ahead.open().unwrap();
            ahead.add_page(&mut other);
            forest = grower.open().unwrap();
            forest.jump(&other.view().checkpoint().unwrap(), &mut Keyring::new(grower.feed, 0)).unwrap();
        }
        grower.add_page(&mut forest);
        drop(forest);
        grower.machine.remount();
        assert_eq!(whole_pages(grower.dir.path(), grower.feed), 2);
    }
}

#[test]
#[ignore = "long"]
fn a_restart_after_a_failed_sync_does_not_trust_the_page_cache() {
    for file in ["log-", ".trades", ".page", "snapshot"] {
        let mut cluster = Cluster::start(1);
        let mut stream = cluster.stream("a");
        let rows = stream.during(|| {
            *cluster.machines[&0].hiccup.lock() = Some(file);
            assert!(cluster.failure(0).contains("input/output error"));
            cluster.crash(0);
            cluster.restart(0);
            cluster.wait_until_all_serve();
            cluster.stop(0);
            cluster.machines[&0].remount();
            cluster.restart(0);
            cluster.wait_for_compaction();
        });
        cluster.stop(0);
        assert!(whole_pages(&cluster.data_dir(0).join("forest"), cluster.feed_file().feed) > 2);
        cluster.restart(0);
        cluster.finish(rows);
    }
}
