//! Disks that fill or rot, and what counts towards the retention.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tempfile::TempDir;
use tickproof_core::*;
use tickproof_disk::Disk;
use tickproof_forest::*;

const SHORT: Retention = Retention { trades_epochs: 3 * PAGE_EPOCHS, pages_epochs: 3 * PAGE_EPOCHS };

/// While it is full, all but the last byte of a write is stored.
#[derive(Default)]
struct Filling(AtomicBool);

impl Disk for Filling {
    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_full = self.0.load(Relaxed);
        file.write_all_at(&bytes[..bytes.len() - usize::from(is_full)], offset)?;
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(if self.0.load(Relaxed) { 0 } else { u64::MAX })
    }
}

/// Its epochs last a minute, so that every page comes much faster than it passed.
fn feed() -> Feed {
    let root_key = RootKey::new(&[1; 32]).public();
    Feed { id: Digest([2; 32]), root_key, genesis_ns: 0, epoch_ns: 60_000_000_000 }
}

/// Adds so many pages, with so many symbols trading in each epoch, and waits for their files.
fn grow(forest: &mut Forest, pages: u64, symbols: u64) {
    let grant = RootKey::new(&[1; 32]).delegate(&feed(), 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let signer = Signer::new(&[3; 32], grant).unwrap();
    for _ in 0..pages * PAGE_EPOCHS {
        let epoch = forest.view().end();
        let mut batch = Batch::new(Seq(1 + 1000 * epoch.0));
        for symbol in (0..symbols).map(|number| format!("S{number}")) {
            let trade =
                Submission { symbol: &symbol, price: Price(5), qty: Qty(1), side: Side::Buy, reference: "" };
            batch.push(feed().start_ns(epoch), &trade);
        }
        forest.extend(batch.index(&feed(), epoch), Vec::new(), &signer).unwrap();
    }
    _ = forest.flush();
}

fn room_taken(dir: &Path) -> u64 {
    fs::read_dir(dir).unwrap().map(|entry| 512 * entry.unwrap().metadata().unwrap().blocks()).sum()
}

fn trades(page: u64) -> FileId {
    FileId { kind: Kind::Trades, page }
}

#[test]
fn a_write_that_fails_keeps_no_room() {
    let (dir, disk) = (TempDir::new().unwrap(), Arc::<Filling>::default());
    let location = Location { dir: dir.path().into(), disk: disk.clone() };
    let mut forest = Forest::create(location, feed(), Retention::FOR_EVER).unwrap();
    grow(&mut forest, 1, 300);
    let before = room_taken(dir.path());
    disk.0.store(true, Relaxed);
    grow(&mut forest, 6, 300);
    assert!(room_taken(dir.path()) <= before + (64 << 10), "{} B after {before} B", room_taken(dir.path()));
    disk.0.store(false, Relaxed);
    grow(&mut forest, 1, 300);
    assert_eq!(forest.archive().files().filter(|id| forest.archive().export(*id).is_ok()).count(), 16);
}

#[test]
fn a_forest_starts_on_a_full_disk_and_lacks_what_it_cannot_store_again() {
    let dir = TempDir::new().unwrap();
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    grow(&mut forest, 2, 3);
    let checkpoint = fs::read(dir.path().join("checkpoint")).unwrap();
    grow(&mut forest, 1, 3);
    drop(forest);
    fs::write(dir.path().join("checkpoint"), checkpoint).unwrap();
    let location = Location { dir: dir.path().into(), disk: Arc::new(Filling(true.into())) };
    let forest = Forest::open(location, feed(), Retention::FOR_EVER).unwrap().unwrap();
    assert_eq!([1, 2].map(|page| forest.archive().has(trades(page))), [true, false]);
}

#[test]
fn a_forest_that_is_killed_before_its_first_sync_replays_its_files() {
    #[derive(Default)]
    struct Stalling(AtomicBool);
    impl Disk for Stalling {
        fn sync(&self, _: &Path, file: &File) -> io::Result<()> {
            if self.0.load(Relaxed) { Err(io::ErrorKind::TimedOut.into()) } else { file.sync_data() }
        }
    }
    let (dir, disk) = (TempDir::new().unwrap(), Arc::<Stalling>::default());
    let location = Location { dir: dir.path().into(), disk: disk.clone() };
    let mut forest = Forest::create(location, feed(), Retention::FOR_EVER).unwrap();
    disk.0.store(true, Relaxed);
    grow(&mut forest, 3, 3);
    drop(forest);
    assert!(Forest::open(&dir, feed(), Retention::FOR_EVER).unwrap().is_none());
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    forest.replay(Default::default()).unwrap();
    assert_eq!(forest.view().end().0, 3 * PAGE_EPOCHS);
}

/// A witness's folder with four pages, whose stored checkpoint ends with the first.
fn with_three_pages_to_replay() -> TempDir {
    let dir = TempDir::new().unwrap();
    let mut forest = bound((&dir).into(), Retention::FOR_EVER);
    grow(&mut forest, 1, 0);
    let checkpoint = fs::read(dir.path().join("checkpoint")).unwrap();
    grow(&mut forest, 3, 0);
    drop(forest);
    fs::write(dir.path().join("checkpoint"), checkpoint).unwrap();
    dir
}

/// A new forest of a member or a witness.
fn bound(location: Location, retention: Retention) -> Forest {
    Archive::bind(&location).unwrap();
    Forest::create(location, feed(), retention).unwrap()
}

fn replayed_pages(dir: &TempDir) -> u64 {
    let mut forest = Forest::open_strictly(dir.into(), feed(), Retention::FOR_EVER).unwrap().unwrap();
    forest.replay(Default::default()).unwrap();
    forest.view().end().0 / PAGE_EPOCHS
}

#[test]
fn but_a_witness_does_not_start_and_replays_them_all_once_it_has_room() {
    let dir = with_three_pages_to_replay();
    for _ in 0..2 {
        let location = Location { dir: dir.path().into(), disk: Arc::new(Filling(true.into())) };
        assert!(Forest::open_strictly(location, feed(), Retention::FOR_EVER).is_err());
    }
    assert_eq!(replayed_pages(&dir), 4);
}

#[test]
fn a_replay_fails_at_a_file_that_the_disk_cannot_read_and_that_file_is_not_denied() {
    let dir = with_three_pages_to_replay();
    let mut forest = Forest::open(&dir, feed(), Retention::FOR_EVER).unwrap().unwrap();
    let (pack, _) = forest.archive().place(trades(1)).unwrap();
    fs::rename(&pack, pack.with_extension("away")).unwrap();
    forest.replay(Default::default()).unwrap_err();
    assert!(forest.archive().has_failed_to_read(trades(1)));
    drop(forest);
    fs::rename(pack.with_extension("away"), &pack).unwrap();
    assert_eq!(replayed_pages(&dir), 4);
}

#[test]
fn after_a_failed_sync_of_the_folder_its_files_go_to_new_packs() {
    struct Failing(AtomicBool);
    impl Disk for Failing {
        fn sync_folder(&self, _: &Path) -> io::Result<()> {
            if self.0.load(Relaxed) { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
        }
    }
    let (dir, disk) = (TempDir::new().unwrap(), Arc::new(Failing(false.into())));
    let location = Location { dir: dir.path().into(), disk: disk.clone() };
    let mut forest = Forest::create(location, feed(), Retention::FOR_EVER).unwrap();
    forest.archive().sync_imported().unwrap();
    disk.0.store(true, Relaxed);
    grow(&mut forest, 1, 1);
    let (doubtful, _) = forest.archive().place(trades(0)).unwrap();
    assert!(!forest.flusher().has_synced(0..1));
    disk.0.store(false, Relaxed);
    grow(&mut forest, 1, 1);
    assert!(forest.flusher().has_synced(0..2));
    assert_ne!(forest.archive().place(trades(0)).unwrap().0, doubtful);
}

#[test]
fn history_expires_with_no_forest_open_and_nothing_written() {
    let dir = TempDir::new().unwrap();
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    grow(&mut forest, 8, 300);
    let (pack, _) = forest.archive().place(trades(0)).unwrap();
    drop(forest);
    // A damaged slot must not pass for a much later page.
    File::options().write(true).open(&pack).unwrap().write_all_at(&[1], 16 * 900 + 8).unwrap();
    let before = pack.metadata().unwrap().blocks();
    let location = Location { dir: dir.path().into(), disk: Arc::new(Filling(true.into())) };
    Archive::expire_stored(location, feed(), SHORT).unwrap();
    assert!(2 * pack.metadata().unwrap().blocks() < before);
    let forest = Forest::open(&dir, feed(), Retention::FOR_EVER).unwrap().unwrap();
    assert_eq!([4, 5].map(|page| forest.archive().has(trades(page))), [false, true]);
}

#[test]
fn an_outage_expires_nothing_whether_it_is_replayed_or_jumped() {
    const WEEK: u64 = 7 * 24 * 60 / PAGE_EPOCHS;
    for (outage, jumps) in [(20, false), (20, true), (WEEK, true)] {
        let dirs = [(); 2].map(|()| TempDir::new().unwrap());
        let mut exchange = Forest::create(&dirs[0], feed(), Retention::FOR_EVER).unwrap();
        let (mut relay, keyring) =
            (Forest::create(&dirs[1], feed(), SHORT).unwrap(), &mut Keyring::new(feed(), 0));
        relay.spare_outages();
        let mut oldest_after = |pages, symbols, jumps| {
            grow(&mut exchange, pages, symbols);
            let view = exchange.view();
            if jumps {
                relay.jump(&view.checkpoint().unwrap(), keyring).unwrap();
            }
            while relay.view().end() < view.end() {
                relay.follow(view.epoch(relay.view().end()).unwrap(), keyring).unwrap();
            }
            relay.flush().unwrap();
            oldest_trades(&relay)
        };
        assert_eq!([oldest_after(5, 2, false), oldest_after(outage, 0, jumps)], [2, 2]);
        assert_eq!([oldest_after(2, 2, false), oldest_after(1, 2, false)], [4, 5 + outage]);
    }
}

#[test]
fn a_jump_spares_an_outage_whatever_came_before_it_unless_it_is_seen_to_be_long_over() {
    // Eight pages with trades make one peak, which hides where the outage lies in it.
    for (before, after, oldest) in [(6, 0, 5), (5, 1, 5), (4, 1, 4), (6, 4, 29)] {
        let dirs = [(); 2].map(|()| TempDir::new().unwrap());
        let mut exchange = Forest::create(&dirs[0], feed(), Retention::FOR_EVER).unwrap();
        let mut relay = Forest::create(&dirs[1], feed(), SHORT).unwrap();
        relay.spare_outages();
        for absence in [&[(2, 1)][..], &[(before, 1), (20, 0), (after, 1)]] {
            absence.iter().for_each(|(pages, symbols)| grow(&mut exchange, *pages, *symbols));
            relay.jump(&exchange.view().checkpoint().unwrap(), &mut Keyring::new(feed(), 0)).unwrap();
        }
        assert_eq!(relay.archive().oldest(Kind::Trades), oldest, "{before} and {after} pages");
    }
}

#[test]
fn a_jump_over_pages_with_trades_is_no_outage() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let mut exchange = Forest::create(&dirs[0], feed(), Retention::FOR_EVER).unwrap();
    let (mut relay, keyring) =
        (Forest::create(&dirs[1], feed(), SHORT).unwrap(), &mut Keyring::new(feed(), 0));
    relay.spare_outages();
    for pages in [2, 10] {
        grow(&mut exchange, pages, 1);
        relay.jump(&exchange.view().checkpoint().unwrap(), keyring).unwrap();
    }
    assert_eq!((relay.archive().oldest(Kind::Trades), relay.archive().spares_outage(Kind::Page)), (9, false));
}

/// A node that keeps `kept` pages, after as many with trades and an outage of so many `pages`.
fn after_an_outage(dir: &TempDir, kept: u64, pages: u64) -> Forest {
    let retention = Retention { trades_epochs: kept * PAGE_EPOCHS, pages_epochs: kept * PAGE_EPOCHS };
    let location = Location { dir: dir.path().into(), disk: Arc::new(Filling::default()) };
    let mut forest = Forest::create(location, feed(), retention).unwrap();
    forest.spare_outages();
    grow(&mut forest, kept, 50);
    grow(&mut forest, pages, 0);
    forest
}

fn oldest_trades(forest: &Forest) -> u64 {
    forest.archive().files().find(|id| id.kind == Kind::Trades).unwrap().page
}

#[test]
fn an_outage_is_remembered_across_restarts_within_it_and_after_it() {
    let dir = TempDir::new().unwrap();
    let mut forest = after_an_outage(&dir, 3, 6);
    let checkpoint = fs::read(dir.path().join("checkpoint")).unwrap();
    grow(&mut forest, 10, 0);
    drop(forest);
    // A crash leaves files that are newer than the checkpoint.
    fs::write(dir.path().join("checkpoint"), checkpoint).unwrap();
    let oldest_after = |(pages, symbols)| {
        Archive::expire_stored((&dir).into(), feed(), SHORT).unwrap();
        let mut forest = Forest::open(&dir, feed(), SHORT).unwrap().unwrap();
        forest.spare_outages();
        grow(&mut forest, pages, symbols);
        oldest_trades(&forest)
    };
    assert_eq!([(11, 0), (1, 2), (1, 2), (1, 2)].map(oldest_after), [0, 1, 2, 20]);
}

#[test]
fn if_the_record_of_outages_is_damaged_or_unreadable_the_files_stand_in_for_it() {
    for is_readable in [true, false] {
        let dir = TempDir::new().unwrap();
        grow(&mut after_an_outage(&dir, 3, 10), 1, 2);
        let record = dir.path().join("outages");
        fs::remove_file(&record).unwrap();
        // Not even root can open a link to itself.
        if is_readable { fs::write(&record, "rot") } else { symlink(&record, &record) }.unwrap();
        Archive::expire_stored((&dir).into(), feed(), SHORT).unwrap();
        assert_eq!(oldest_trades(&Forest::open(&dir, feed(), SHORT).unwrap().unwrap()), 1);
    }
}

#[test]
fn what_is_only_kept_for_an_outage_is_handed_out_and_fetched_again() {
    let dir = TempDir::new().unwrap();
    let forest = after_an_outage(&dir, 3, 10);
    let (view, archive) = (forest.view(), forest.archive());
    assert!(archive.export(trades(0)).is_ok());
    let (pack, range) = archive.place(trades(1)).unwrap();
    File::options().write(true).open(pack).unwrap().write_all_at(b"rot", range.start).unwrap();
    assert_eq!(archive.export(trades(1)), Err(Unavailable::Missing(trades(1))));
    assert_eq!((archive.oldest_owed(&view, Kind::Trades), archive.missing(&view)), (10, vec![trades(1)]));
}

#[test]
fn at_the_limit_on_disk_only_the_oldest_of_what_an_outage_spares_goes() {
    let dir = TempDir::new().unwrap();
    let mut forest = after_an_outage(&dir, 8, 12);
    let limit = forest.archive().bytes_on_disk();
    forest.archive().limit_sparing(limit);
    grow(&mut forest, 3, 0);
    assert_eq!(oldest_trades(&forest), 1);
    // The newest page is written after the look.
    assert!(forest.archive().bytes_on_disk() <= limit + (32 << 10));
    // The retention itself is never cut for an outage.
    forest.archive().limit_sparing(0);
    grow(&mut forest, 1, 0);
    assert_eq!([Kind::Page, Kind::Trades].map(|kind| forest.archive().spares_outage(kind)), [false; 2]);
    assert_eq!(oldest_trades(&forest), 16);
}

#[test]
fn a_full_disk_spares_nothing_for_an_outage() {
    let dir = TempDir::new().unwrap();
    drop(after_an_outage(&dir, 3, 10));
    let location = Location { dir: dir.path().into(), disk: Arc::new(Filling(true.into())) };
    Archive::expire_stored(location, feed(), SHORT).unwrap();
    assert_eq!(oldest_trades(&Forest::open(&dir, feed(), SHORT).unwrap().unwrap()), 10);
}

/// The bytes that this thread has had read from a disk.
fn bytes_read() -> Option<u64> {
    let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

#[test]
fn a_scrub_reads_the_disk_and_not_the_cache() {
    let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    grow(&mut forest, 3, 100);
    let (archive, id) = (forest.archive(), trades(1));
    let reaches_disk = |read: &dyn Fn()| {
        let before = bytes_read();
        read();
        bytes_read() > before
    };
    // Some file systems have no disk, and some kernels do not count.
    let pack = File::open(archive.place(id).unwrap().0).unwrap();
    rustix::fs::fadvise(&pack, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let can_tell = reaches_disk(&|| drop(archive.export(id).unwrap()));
    assert_eq!(reaches_disk(&|| assert!(archive.scrub(id, 0) > 0)), can_tell);
}

#[test]
fn restarts_from_an_old_checkpoint_leave_one_copy_of_each_file() {
    let dir = TempDir::new().unwrap();
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    grow(&mut forest, 1, 300);
    let checkpoint = fs::read(dir.path().join("checkpoint")).unwrap();
    grow(&mut forest, 4, 300);
    let before = room_taken(dir.path());
    for _ in 0..3 {
        drop(forest);
        fs::write(dir.path().join("checkpoint"), &checkpoint).unwrap();
        forest = Forest::open(&dir, feed(), Retention::FOR_EVER).unwrap().unwrap();
        grow(&mut forest, 4, 300);
    }
    assert!(room_taken(dir.path()) <= before + (128 << 10), "{} B after {before} B", room_taken(dir.path()));
    assert_eq!(forest.archive().files().filter(|id| forest.archive().export(*id).is_ok()).count(), 10);
}

#[test]
fn a_fetched_file_that_a_power_cut_tore_is_missing_after_the_restart() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let mut origin = Forest::create(&dirs[0], feed(), Retention::FOR_EVER).unwrap();
    grow(&mut origin, 6, 3);
    let checkpoint = origin.view().checkpoint().unwrap();
    let start = || {
        Forest::restore(&dirs[1], Retention::FOR_EVER, &checkpoint, &mut Keyring::new(feed(), 0))
            .unwrap()
            .view()
    };
    let view = start();
    for id in (0..6).rev().map(|page| FileId { kind: Kind::Page, page }).chain([trades(4)]) {
        view.archive().import(&view, id, &origin.archive().export(id).unwrap()).unwrap();
    }
    let (pack, range) = view.archive().place(trades(4)).unwrap();
    File::options().write(true).open(pack).unwrap().write_all_at(&[0; 512], range.end - 512).unwrap();
    let view = start();
    assert_eq!(view.archive().missing(&view), [5, 4, 3, 2, 1, 0].map(trades));
}

#[test]
fn a_checkpoint_with_a_bad_sector_counts_as_absent_except_at_a_witness() {
    struct BadSector;
    impl Disk for BadSector {
        fn read(&self, path: &Path, bytes: &mut Vec<u8>) -> io::Result<()> {
            let read = tickproof_disk::RealDisk.read(path, bytes);
            if path.ends_with("checkpoint") { Err(rustix::io::Errno::IO.into()) } else { read }
        }
    }
    let dir = TempDir::new().unwrap();
    grow(&mut Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap(), 1, 3);
    let location = Location { dir: dir.path().into(), disk: Arc::new(BadSector) };
    assert!(Forest::open_strictly(location.clone(), feed(), Retention::FOR_EVER).is_err());
    assert!(Forest::open(location, feed(), Retention::FOR_EVER).unwrap().is_none());
}

fn keep(forest: &Forest, page: u64, owed: u64) {
    forest.archive().keep(&forest.view(), Kept { page, owed });
}

#[test]
fn nothing_goes_before_it_is_kept_elsewhere_whatever_the_disk_or_the_limit() {
    let (dir, disk) = (TempDir::new().unwrap(), Arc::<Filling>::default());
    let location = Location { dir: dir.path().into(), disk: disk.clone() };
    let mut forest = bound(location.clone(), SHORT);
    forest.archive().limit_sparing(0);
    grow(&mut forest, 8, 1);
    assert_eq!(oldest_trades(&forest), 0, "it has not been told");
    keep(&forest, 2, 2);
    disk.0.store(true, Relaxed);
    grow(&mut forest, 2, 1);
    assert_eq!(oldest_trades(&forest), 2);
    keep(&forest, 4, 4);
    assert_eq!(oldest_trades(&forest), 4, "it needs no room and no new page");
    keep(&forest, 10, 10);
    assert_eq!(oldest_trades(&forest), 7, "the retention still holds");
}

#[test]
fn a_restart_obeys_the_stored_number_and_takes_a_damaged_one_for_zero() {
    let dir = TempDir::new().unwrap();
    let mut forest = bound((&dir).into(), Retention::FOR_EVER);
    grow(&mut forest, 9, 1);
    keep(&forest, 2, 2);
    drop(forest);
    let (record, restarted) = (dir.path().join("kept"), || {
        Archive::bind(&(&dir).into()).unwrap();
        Archive::expire_stored((&dir).into(), feed(), SHORT).unwrap();
        oldest_trades(&Forest::open(&dir, feed(), SHORT).unwrap().unwrap())
    });
    let sound = fs::read(&record).unwrap();
    fs::write(&record, "rot").unwrap();
    assert_eq!(restarted(), 0);
    // As in a folder of release 0.5.0.
    fs::remove_file(&record).unwrap();
    assert_eq!(restarted(), 0);
    fs::write(&record, sound).unwrap();
    assert_eq!(restarted(), 2);
}

#[test]
fn a_new_disk_wants_all_that_is_owed() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let mut member = Forest::create(&dirs[0], feed(), Retention::FOR_EVER).unwrap();
    grow(&mut member, 12, 1);
    let mut new = bound((&dirs[1]).into(), SHORT);
    new.jump(&member.view().checkpoint().unwrap(), &mut Keyring::new(feed(), 0)).unwrap();
    let (view, losses) = (new.view(), new.archive().losses());
    let first_wanted = || new.archive().missing(&view).into_iter().rfind(|id| id.kind == Kind::Trades);
    assert_eq!(first_wanted(), Some(trades(9)));
    keep(&new, 0, 4);
    assert_eq!((first_wanted(), new.archive().oldest_owed(&view, Kind::Trades)), (Some(trades(4)), 4));
    assert!(new.archive().losses() > losses, "the filler must look again");
}

#[test]
fn a_full_disk_is_foreseen_once_history_outlasts_its_retention() {
    struct Small;
    impl Disk for Small {
        fn free_bytes(&self, _: &Path) -> io::Result<u64> {
            Ok(RESERVE_BYTES + (64 << 10))
        }
    }
    let dir = TempDir::new().unwrap();
    let mut forest = bound(Location { dir: dir.path().into(), disk: Arc::new(Small) }, SHORT);
    grow(&mut forest, 24, 1);
    let warning = forest.archive().room_warning().unwrap();
    assert!(warning.contains("within a day") && warning.contains("tickproof backup"), "{warning}");
    keep(&forest, 24, 24);
    assert_eq!((forest.archive().time_to_full(), forest.archive().room_warning()), (None, None));
}

#[test]
fn the_files_of_a_damaged_table_are_not_held() {
    let dir = TempDir::new().unwrap();
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    grow(&mut forest, 3, 1);
    let (pack, _) = forest.archive().place(trades(0)).unwrap();
    drop(forest);
    File::options().write(true).open(pack).unwrap().write_all_at(&[0; 512], 0).unwrap();
    let forest = Forest::open(&dir, feed(), Retention::FOR_EVER).unwrap().unwrap();
    assert_eq!(forest.archive().unheld(&forest.view()), [Kind::Trades.run(0..3)].into());
}
