use std::ops::Range;
use std::path::Path;

use openraft::storage::RaftLogStorageExt;
use tickproof_core::Epoch;
use tickproof_publisher::protocol::Rows;

use super::*;
use crate::command::{Command, Stamped};
use crate::consensus::types::Ballot;
use crate::host::RealHost;

fn id(term: u64, index: u64) -> LogId {
    LogId::new(Ballot { term, node_id: 0 }, index)
}

fn folder(dir: &Path) -> Folder {
    Folder::open(dir, b"feed", Arc::new(RealHost)).unwrap()
}

fn open(dir: &Path, snapshot: LogId) -> Log {
    Log::open(folder(dir), Some(snapshot), Halt::default()).unwrap()
}

/// Eight of these entries fill a file.
async fn append(log: &mut Log, term: u64, indexes: Range<u64>) {
    let rows = Rows { first_row: 1, count: 1, trades: vec![7; 4 << 20].into() };
    for index in indexes {
        let batches = vec![Stamped { time_ns: 0, writer: 0, rows: rows.clone() }];
        let payload = EntryPayload::Normal(Command::Add { epoch: Epoch(0), batches, nonce_roots: vec![] });
        log.blocking_append([Entry { log_id: id(term, index), payload }]).await.unwrap();
    }
}

async fn three_files(dir: &Path) -> Log {
    Log::create(&folder(dir)).unwrap();
    let mut log = open(dir, id(0, 0));
    append(&mut log, 1, 1..19).await;
    log
}

fn ids(log: &Log) -> Vec<LogId> {
    log.memory.lock().range(..).map(|entry| entry.log_id).collect()
}

#[tokio::test]
async fn truncation_and_purging_across_files_survive_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = three_files(dir.path()).await;
    log.truncate_after(Some(id(1, 12))).await.unwrap();
    append(&mut log, 2, 13..15).await;
    log.purge(id(1, 10)).await.unwrap();
    log.close();
    assert!(!dir.path().join("raft/log-0000000000").exists());

    let log = open(dir.path(), id(1, 10));
    assert_eq!(ids(&log), [id(1, 11), id(1, 12), id(2, 13), id(2, 14)]);
    assert!(log.is_whole());
    log.close();

    // A leader's snapshot was saved, and the node died before it dropped the entries that this replaces.
    let log = open(dir.path(), id(3, 12));
    assert_eq!((log.last(), log.is_whole()), (Some(id(3, 12)), true));
}

#[tokio::test]
async fn a_missing_file_counts_as_damage() {
    for (missing, last) in [("log-0000000000", id(0, 0)), ("log-0000000001", id(1, 8))] {
        let dir = tempfile::tempdir().unwrap();
        three_files(dir.path()).await.close();
        std::fs::remove_file(dir.path().join("raft").join(missing)).unwrap();
        let log = open(dir.path(), id(0, 0));
        assert_eq!((log.last(), log.is_whole()), (Some(last), false));
        assert!(dir.path().join("raft/damaged/log-0000000002").exists());
    }
}

#[tokio::test]
async fn a_gap_or_a_cut_that_the_snapshot_covers_does_not() {
    for (is_cut, snapshot, is_whole) in
        [(false, 16, true), (true, 17, true), (false, 15, false), (true, 15, false)]
    {
        let dir = tempfile::tempdir().unwrap();
        three_files(dir.path()).await.close();
        let middle = dir.path().join("raft/log-0000000001");
        match is_cut {
            true => std::fs::File::options().write(true).open(middle).unwrap().set_len(5 << 20).unwrap(),
            false => std::fs::remove_file(middle).unwrap(),
        }
        for _ in 0..2 {
            let log = open(dir.path(), id(1, snapshot));
            assert_eq!((log.is_whole(), log.last() == Some(id(1, 18))), (is_whole, is_whole), "{snapshot}");
            log.close();
        }
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_removed_costs_no_entry() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = three_files(dir.path()).await;
    // No permission stops root, but a folder stops anyone.
    let (oldest, aside) = (dir.path().join("raft/log-0000000000"), dir.path().join("aside"));
    std::fs::rename(&oldest, &aside).and_then(|()| std::fs::create_dir(&oldest)).unwrap();
    log.purge(id(1, 8)).await.unwrap();
    log.purge(id(1, 16)).await.unwrap();
    log.close();
    std::fs::remove_dir(&oldest).and_then(|()| std::fs::rename(&aside, &oldest)).unwrap();

    let log = open(dir.path(), id(1, 16));
    assert_eq!((ids(&log), log.is_whole()), (vec![id(1, 17), id(1, 18)], true));
}
