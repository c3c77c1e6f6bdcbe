//! A folder that an earlier build wrote, which every later one must open. Its keys protect nothing.
//!
//! After a deliberate change of format, raise the format's version and write the folder again with
//! `cargo test -p tickproof-exchange -- --ignored write_the_stored_folder`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use tempfile::TempDir;
use tickproof_core::FeedFile;
use tickproof_exchange::{Host, RealHost};
use tickproof_publisher::{PublisherFile, Start};

use crate::cluster::{Cluster, copy_folder, fresh_addresses};
use crate::machine::Machine;

fn stored() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored")
}

#[test]
#[ignore = "replaces the stored folder"]
fn write_the_stored_folder() {
    let mut cluster = Cluster::start(1);
    let mut stream = cluster.stream("a");
    stream.publish(5);
    cluster.wait_for_compaction();
    // These are in the log, and the ones before in the snapshot.
    stream.publish(5);
    cluster.stop(0);
    fs::remove_dir_all(stored()).ok();
    copy_folder(cluster.dir.path(), &stored());
}

#[test]
fn the_stored_folder_opens_and_goes_on() {
    let dir = TempDir::new().unwrap();
    copy_folder(&stored(), dir.path());
    let config = dir.path().join("exchange-0/node.toml");
    let (mut node, addresses): (toml::Table, _) =
        (fs::read_to_string(&config).unwrap().parse().unwrap(), fresh_addresses());
    node["addresses"] = toml::Value::try_from(&addresses).unwrap();
    fs::write(config, node.to_string()).unwrap();
    let file: FeedFile = fs::read_to_string(dir.path().join("feed.toml")).unwrap().parse().unwrap();

    // The clock is set back to soon after the folder was written, or years of epochs would be signed first.
    let mut cluster = Cluster::of(dir);
    let machine = Machine::new(&addresses.address, cluster.network.clone());
    let offset_ns = (file.feed.genesis_ns + 10_000_000_000).cast_signed() - RealHost.wall_ns().cast_signed();
    machine.clock_offset_ns.store(offset_ns, Ordering::Relaxed);
    cluster.machines.insert(0, machine);
    cluster.restart(0);

    let publisher = PublisherFile { nodes: vec![addresses.address], ..cluster.publisher_file() };
    let mut stream = cluster.open(&publisher, "a", Start::Resume { first_unseen_row: 1 });
    for first_seq in [1, 6] {
        let ack = cluster.runtime.block_on(stream.acks.next()).unwrap().unwrap();
        assert_eq!((ack.first_seq, ack.count), (first_seq, 5));
    }
    assert_eq!(stream.publish(5).first_seq, 11);
    assert_eq!(*cluster.operator().feed(), file.feed);
}
