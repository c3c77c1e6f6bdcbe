//! When finished pages are synced.

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use tempfile::TempDir;
use tickproof_core::*;
use tickproof_disk::Disk;
use tickproof_forest::*;

/// Syncs take no time, so that only the forest's own waits are measured.
#[derive(Default)]
struct InstantDisk {
    first_sync: Mutex<Option<Instant>>,
    /// Syncs hang while a test holds it.
    gate: Mutex<()>,
}

impl Disk for InstantDisk {
    fn sync(&self, _: &Path, _: &File) -> io::Result<()> {
        self.first_sync.lock().unwrap().get_or_insert_with(Instant::now);
        drop(self.gate.lock());
        Ok(())
    }

    fn sync_folder(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

struct Node {
    forest: Forest,
    signer: Signer,
    disk: Arc<InstantDisk>,
    _dir: TempDir,
}

impl Node {
    fn new() -> Self {
        let (root, dir, disk) =
            (RootKey::new(&[1; 32]), TempDir::new().unwrap(), Arc::<InstantDisk>::default());
        let feed =
            Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
        let delegation = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let location = Location { dir: dir.path().into(), disk: disk.clone() };
        let forest = Forest::create(location, feed, Retention::FOR_EVER).unwrap();
        // A new folder syncs the record of its history.
        disk.first_sync.lock().unwrap().take();
        Self { forest, signer: Signer::new(&[3; 32], delegation).unwrap(), disk, _dir: dir }
    }

    fn add_page(&mut self) {
        for _ in 0..PAGE_EPOCHS {
            let body = Batch::new(Seq(1)).index(self.forest.archive().feed(), self.forest.view().end());
            self.forest.extend(body, Vec::new(), &self.signer).unwrap();
        }
    }
}

#[track_caller]
fn eventually(done: impl Fn() -> bool) {
    let began = Instant::now();
    while !done() {
        assert!(began.elapsed() < Duration::from_secs(30), "it never happened");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn nodes_sync_a_page_unasked_and_at_different_times() {
    let mut nodes = [(); 16].map(|()| Node::new());
    let ended = nodes.each_mut().map(|node| {
        node.add_page();
        Instant::now()
    });
    eventually(|| nodes.iter().all(|node| node.forest.durable().unwrap() == Epoch(PAGE_EPOCHS)));
    let delay = |(node, ended): (&Node, Instant)| node.disk.first_sync.lock().unwrap().unwrap() - ended;
    let mut delays: Vec<_> = nodes.iter().zip(ended).map(delay).collect();
    delays.sort();
    // Sixteen draws from 2.4 s lie this close less than once in a billion runs.
    assert!(delays[15] - delays[0] > Duration::from_millis(450), "{delays:?}");
}

#[test]
fn a_flush_is_not_put_off() {
    let (mut node, mut waited) = (Node::new(), Duration::ZERO);
    for page in 1..=20 {
        node.add_page();
        let began = Instant::now();
        assert_eq!(node.forest.flush().unwrap(), Epoch(page * PAGE_EPOCHS));
        waited += began.elapsed();
    }
    // Put off, they would take 24 s on average.
    assert!(waited < Duration::from_secs(10), "{waited:?}");
}

#[test]
fn pages_are_added_while_a_sync_that_was_put_off_hangs() {
    let mut node = Node::new();
    let disk = node.disk.clone();
    let gate = disk.gate.lock();
    node.add_page();
    eventually(|| disk.first_sync.lock().unwrap().is_some());
    let growing = thread::spawn(move || {
        (0..5).for_each(|_| node.add_page());
        node
    });
    eventually(|| growing.is_finished());
    let node = growing.join().unwrap();
    let while_hung = node.forest.durable().unwrap();
    drop(gate);
    assert_eq!([while_hung, node.forest.flush().unwrap()], [Epoch(0), Epoch(6 * PAGE_EPOCHS)]);
}
