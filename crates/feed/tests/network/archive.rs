//! What the archive does that other relays do not.

use std::fs::{self, DirEntry, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::Epoch;
use tickproof_feed::wire::unpack;
use tickproof_feed::{Holder, Limits, Prospect, Visit, inspect, inspect_archive};
use tickproof_forest::{Archive, FileId, Kept, Kind, PAGE_EPOCHS, Retention};

use crate::rig::{Exchange, Market, Relay, Synced, eventually, listener};

const SHORT: Retention = Retention { trades_epochs: 3 * PAGE_EPOCHS, pages_epochs: 3 * PAGE_EPOCHS };

/// An archive that the members know for the operator's.
fn certified(exchange: &Exchange, dir: TempDir) -> Relay {
    Relay::start(&exchange.file, listener().0, dir, |config| {
        config.archive_of = Some(exchange.file.upstreams.clone());
        config.credentials = Some(exchange.credentials("archive:1", Holder::Operator, 1));
    })
}

fn archive(exchange: &Exchange, dir: TempDir, disk: &Arc<Synced>) -> Relay {
    Relay::start(&exchange.file, listener().0, dir, |config| {
        (config.archive_of, config.disk) = (Some(exchange.file.upstreams.clone()), disk.clone());
    })
}

#[tokio::main(flavor = "current_thread")]
async fn synced_end(exchange: &Exchange, archive: &Relay) -> Epoch {
    inspect_archive(&exchange.file.feed, &archive.address).await.unwrap().unwrap().synced_end
}

/// Checks that a relay with this folder, which nobody feeds, has every epoch before `end`.
#[track_caller]
fn check_holds(exchange: &Exchange, dir: TempDir, end: Epoch) {
    let view = (Relay::in_folder(exchange, &[&listener().1], dir), exchange.view());
    for epoch in (0..end.0).map(Epoch) {
        let [held, signed] = [&view.0.view(), &view.1].map(|view| view.epoch(epoch).ok().map(|it| it.head));
        assert_eq!(held, Some(signed.unwrap()), "epoch {epoch} of {end}");
    }
}

#[test]
fn a_loss_of_power_takes_no_epoch_that_the_archive_has_had_a_moment_to_sync() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    // The forest is pages behind with its own syncs.
    let disk = Arc::new(Synced::new(Duration::from_millis(200)));
    let (mut relay, mut cuts) = (archive(&exchange, TempDir::new().unwrap(), &disk), Vec::new());
    // The feed never stands still, which is when any relay would sync.
    exchange.run(true);
    for turn in 1..=16 {
        exchange.advance(13);
        let end = exchange.view().end();
        eventually("it has synced all that it has", || synced_end(&exchange, &relay) >= end);
        cuts.push((disk.cut_power(), end));
        if turn == 10 {
            relay = archive(&exchange, relay.stop(), &disk);
        }
    }
    cuts.into_iter().for_each(|(dir, end)| check_holds(&exchange, dir, end));
}

#[test]
#[ignore = "long"]
fn nor_if_each_sync_of_a_pack_takes_as_long_as_a_page_and_the_feed_does_not_wait() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let page_time = Duration::from_millis(320);
    let disk = Arc::new(Synced::new(page_time));
    let (relay, mut cuts) = (archive(&exchange, TempDir::new().unwrap(), &disk), Vec::new());
    exchange.run(true);
    for _ in 0..16 {
        for _ in 0..32 {
            exchange.advance(1);
            std::thread::sleep(page_time / 32);
        }
        let claimed = synced_end(&exchange, &relay);
        cuts.push((disk.cut_power(), claimed));
    }
    let end = exchange.view().end();
    eventually("it has synced all that it has", || synced_end(&exchange, &relay) >= end);
    cuts.push((disk.cut_power(), end));
    cuts.into_iter().for_each(|(dir, end)| check_holds(&exchange, dir, end));
}

#[test]
fn an_archive_with_an_old_file_finds_the_successor_of_a_member_that_it_never_met() {
    let exchange = Exchange::small(2);
    let (nodes, gone) = (&exchange.file.upstreams, listener().1);
    let relay = Relay::start(&exchange.file, listener().0, TempDir::new().unwrap(), |config| {
        config.archive_of = Some(vec![nodes[0].clone(), gone]);
    });
    eventually("it has heard who the members are", || relay.dir().join("members.txt").exists());
    exchange.kill(0);
    relay.passes(&exchange, 10);
}

/// Overwrites the start of a file, and lets its node notice.
fn damage(archive: &Archive, id: FileId) {
    let (pack, range) = archive.place(id).unwrap();
    File::options().write(true).open(pack).unwrap().write_all_at(b"rot", range.start).unwrap();
    archive.export(id).unwrap_err();
}

#[test]
fn it_rebuilds_a_damaged_page_that_the_members_no_longer_have() {
    // From the genesis, or from a milestone.
    for missed in [0, 8] {
        let exchange =
            Exchange::new(1, Limits::EXCHANGE, Market { retention: SHORT, ..Market::SMALL }, Vec::new());
        exchange.advance(missed * PAGE_EPOCHS);
        let (relay, id) = (
            certified(&exchange, TempDir::new().unwrap()),
            FileId { kind: Kind::Page, page: missed * 3 / 2 },
        );
        for _ in 0..10 {
            exchange.advance(PAGE_EPOCHS);
            relay.passes(&exchange, 0);
            let is_milestone = |entry: DirEntry| entry.path().extension().is_some_and(|it| it == "milestone");
            let may_have_one = relay.seen.lock().epochs.len() as u64 >= PAGE_EPOCHS;
            eventually("it has a milestone", || {
                !may_have_one || fs::read_dir(relay.dir()).unwrap().flatten().any(is_milestone)
            });
        }
        let archive = relay.view().archive().clone();
        let sound = archive.export(id).unwrap();
        exchange.view().archive().set_aside(id);
        damage(&archive, id);
        eventually("it has the page again", || archive.export(id).is_ok_and(|rebuilt| rebuilt == sound));
    }
}

#[test]
fn it_fetches_the_history_before_a_gap() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(12 * PAGE_EPOCHS);
    let gap = [5, 4].map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page })).concat();
    gap.iter().for_each(|id| damage(exchange.view().archive(), *id));
    let relay = certified(&exchange, TempDir::new().unwrap());
    relay.passes(&exchange, 0);
    eventually("it lacks only the gap", || relay.view().archive().missing(&relay.view()) == gap);
}

#[test]
fn a_full_disk_takes_no_epoch_that_it_had_synced() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let disk = Arc::<Synced>::default();
    let relay = archive(&exchange, TempDir::new().unwrap(), &disk);
    exchange.advance(PAGE_EPOCHS + 10);
    let end = exchange.view().end();
    eventually("it has synced all that it has", || synced_end(&exchange, &relay) >= end);
    disk.is_full.store(true, Relaxed);
    for _ in 0..4 {
        exchange.advance(PAGE_EPOCHS);
        relay.passes(&exchange, 0);
    }
    check_holds(&exchange, relay.stop(), end);
}

/// An archive that has synced one page and a part of the next.
fn within_its_second_page() -> (Exchange, Relay, Arc<Synced>) {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let disk = Arc::<Synced>::default();
    let relay = archive(&exchange, TempDir::new().unwrap(), &disk);
    exchange.advance(PAGE_EPOCHS + 10);
    eventually("it has synced all that it has", || synced_end(&exchange, &relay) >= exchange.view().end());
    (exchange, relay, disk)
}

#[test]
fn it_claims_no_page_that_has_not_fitted_although_smaller_files_do() {
    claims_only_what_it_holds(|disk| &disk.is_nearly_full);
}

#[test]
fn nor_one_whose_sync_has_failed() {
    claims_only_what_it_holds(|disk| &disk.fails_packs);
}

fn claims_only_what_it_holds(lasting_fault: fn(&Synced) -> &AtomicBool) {
    let (exchange, relay, disk) = within_its_second_page();
    lasting_fault(&disk).store(true, Relaxed);
    for is_full in [true, false, false] {
        disk.is_full.store(is_full, Relaxed);
        exchange.advance(PAGE_EPOCHS);
        relay.passes(&exchange, 0);
    }
    let claimed = synced_end(&exchange, &relay);
    // A stop stores all that it can.
    let _dir = relay.stop();
    check_holds(&exchange, disk.cut_power(), claimed);
}

#[test]
fn it_hands_over_the_pages_that_have_not_fitted_and_stores_them_once_there_is_room() {
    #[tokio::main(flavor = "current_thread")]
    async fn fetch(exchange: &Exchange, relay: &Relay, id: FileId) -> Option<Vec<u8>> {
        let packed = Visit::start(&exchange.file.feed, &relay.address).await.ok()?.packed_file(id).await;
        Some(unpack(&packed.ok()??, 1 << 24).unwrap().to_vec())
    }
    let (exchange, relay, disk) = within_its_second_page();
    disk.is_full.store(true, Relaxed);
    for _ in 0..5 {
        exchange.advance(PAGE_EPOCHS);
        relay.passes(&exchange, 0);
    }
    exchange.kill(0);
    let (view, own) = (exchange.view(), relay.view());
    let files = || (0..6).flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page }));
    for id in files() {
        let is_true = |file| view.archive().export(id).is_ok_and(|signed| signed == file);
        eventually("it hands the file over", || fetch(&exchange, &relay, id).is_some_and(is_true));
    }
    disk.is_full.store(false, Relaxed);
    eventually("it has stored them", || !own.archive().has_unwritten(0..6));
    drop(own);
    check_holds(&exchange, relay.stop(), view.end());
}

/// The folder of a relay whose disk was full for three pages, and the end of what it had stored before.
fn left_by_a_full_disk(is_archive: bool) -> (Exchange, TempDir, Epoch) {
    #[tokio::main(flavor = "current_thread")]
    async fn has_stored(exchange: &Exchange, relay: &Relay, end: Epoch) -> bool {
        let mut visit = Visit::start(&exchange.file.feed, &relay.address).await.unwrap();
        visit.stored(Epoch(0)).await.is_ok_and(|word| word.is_some_and(|it| it.last.next() >= end))
    }
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let disk = Arc::<Synced>::default();
    let relay = Relay::start(&exchange.file, listener().0, TempDir::new().unwrap(), |config| {
        (config.archive_of, config.disk) =
            (is_archive.then(|| exchange.file.upstreams.clone()), disk.clone());
    });
    exchange.run(true);
    eventually("its folder is no longer new", || relay.follower.ready().is_ok());
    exchange.run(false);
    exchange.advance(2 * PAGE_EPOCHS + 10 - exchange.view().end().0 % PAGE_EPOCHS);
    let end = exchange.view().end();
    eventually("it has stored all that it has", || has_stored(&exchange, &relay, end));
    eventually("it has a checkpoint to start from", || relay.dir().join("checkpoint").exists());
    disk.is_full.store(true, Relaxed);
    for _ in 0..3 * PAGE_EPOCHS {
        exchange.advance(1);
        relay.passes(&exchange, 0);
    }
    (exchange, relay.stop(), end)
}

#[test]
fn nor_does_a_full_disk_take_what_an_ordinary_relay_has_confirmed() {
    let (exchange, dir, end) = left_by_a_full_disk(false);
    // It has one only if the feed has stood still for a second.
    fs::remove_file(dir.path().join("tail.bin")).ok();
    let disk = Arc::new(Synced::default());
    disk.is_full.store(true, Relaxed);
    let relay = Relay::start(&exchange.file, listener().0, dir, |config| {
        (config.upstreams, config.disk) = (vec![listener().1], disk);
    });
    let is_begun = |number| {
        let path = relay.dir().join(format!("open-{}-{number}.bin", end.0 / PAGE_EPOCHS));
        path.metadata().is_ok_and(|file| file.len() == 0)
    };
    eventually("it has failed to write its open page anew", || is_begun(0) || is_begun(1));
    let dir = relay.stop();
    let relay = Relay::in_folder(&exchange, &[&listener().1], dir);
    assert!(relay.view().end() >= end);
}

/// A restore would wait for those epochs.
#[test]
fn after_a_restart_it_shows_no_head_whose_epochs_have_not_fitted() {
    #[tokio::main(flavor = "current_thread")]
    async fn shown_end(exchange: &Exchange, relay: &Relay) -> Epoch {
        inspect(&exchange.file.feed, &relay.address).await.unwrap().newest.unwrap().1.head.epoch.next()
    }
    let (exchange, dir, _) = left_by_a_full_disk(true);
    let relay = Relay::in_folder(&exchange, &[&listener().1], dir);
    assert_eq!(shown_end(&exchange, &relay), relay.view().end());
}

#[test]
fn it_proves_the_time_before_a_gap_that_the_members_have_deleted() {
    let (exchange, relay) = with_deleted_pages();
    let (view, gap) = (relay.view(), [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page: 3 }));
    eventually("the member has deleted that head", || {
        exchange.view().epoch(Epoch(3 * PAGE_EPOCHS - 1)).is_err()
    });
    let end = || relay.follower.before_gap(&view, Epoch(20), gap[0]).map(|view| view.end().0);
    eventually("the member has answered", || end() == Err(Prospect::Gone));
    gap.iter().for_each(|id| damage(view.archive(), *id));
    eventually("it has the view before the gap", || {
        let end = end();
        assert_ne!(end, Err(Prospect::Gone), "it goes by an answer from before the gap");
        end == Ok(3 * PAGE_EPOCHS)
    });
}

#[test]
fn it_replays_to_the_head_before_damage_that_the_members_share() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(12 * PAGE_EPOCHS);
    let gap = [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page: 3 });
    gap.iter().for_each(|id| damage(exchange.view().archive(), *id));
    let relay = certified(&exchange, TempDir::new().unwrap());
    relay.passes(&exchange, 0);
    eventually("it lacks only the gap", || relay.view().archive().missing(&relay.view()) == gap);
    let end = |due| relay.follower.before_gap(&relay.view(), Epoch(due), gap[0]).map(|view| view.end().0);
    eventually("it has the view before the gap", || end(20) == Ok(3 * PAGE_EPOCHS));
    assert_eq!(end(3 * PAGE_EPOCHS), Err(Prospect::Gone));
}

/// An archive with twelve pages, of which the members have deleted most. Its only milestone is from before page 5.
fn with_deleted_pages() -> (Exchange, Relay) {
    let exchange =
        Exchange::new(1, Limits::EXCHANGE, Market { retention: SHORT, ..Market::SMALL }, Vec::new());
    exchange.view().archive().keep(&exchange.view(), Kept { page: 12, owed: u64::MAX });
    let relay = certified(&exchange, TempDir::new().unwrap());
    for page in 0..12 {
        exchange.advance(PAGE_EPOCHS);
        relay.passes(&exchange, 0);
        let is_milestone = |entry: DirEntry| entry.path().extension().is_some_and(|it| it == "milestone");
        eventually("it has a milestone", || {
            page < 3 || fs::read_dir(relay.dir()).unwrap().flatten().any(is_milestone)
        });
    }
    eventually("the member has deleted them", || exchange.view().epoch(Epoch(7 * PAGE_EPOCHS)).is_err());
    (exchange, relay)
}

#[test]
fn it_proves_the_time_before_a_gap_whose_heads_an_earlier_release_has_deleted() {
    let (exchange, relay) = with_deleted_pages();
    let (member, view) = (exchange.view(), relay.view());
    // That release kept no fingerprints.
    fs::remove_file(exchange.forest_dir().join(format!("{:012}.heads", 0))).unwrap();
    let _filler = exchange.fill_from(&relay.address);
    eventually("the member has learnt them", || !member.archive().export_old_heads(0).is_empty());
    let gap = [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page: 3 });
    gap.iter().for_each(|id| damage(view.archive(), *id));
    let end = || relay.follower.before_gap(&view, Epoch(20), gap[0]).map(|view| view.end().0);
    eventually("it has the view before the gap", || end() == Ok(3 * PAGE_EPOCHS));
}

/// What the archive comes to for a query that is due in page `due`, once the trades of page 5 and both files of page 7 are damaged.
fn with_two_places_of_damage(due: u64) -> Result<u64, Prospect> {
    let (exchange, relay) = with_deleted_pages();
    let (view, gone) = (relay.view(), FileId { kind: Kind::Page, page: 7 });
    exchange.view().archive().set_aside(gone);
    let trades = [5, 7].map(|page| FileId { kind: Kind::Trades, page });
    trades.into_iter().chain([gone]).for_each(|id| damage(view.archive(), id));
    let mut end = Err(Prospect::Coming);
    eventually("it is settled", || {
        end = relay.follower.before_gap(&view, Epoch(due * PAGE_EPOCHS), gone).map(|view| view.end().0);
        matches!(end, Ok(_) | Err(Prospect::Gone))
    });
    end
}

#[test]
fn it_proves_the_time_before_two_places_of_damage_in_one_pack() {
    assert_eq!(with_two_places_of_damage(1), Ok(5 * PAGE_EPOCHS));
}

#[test]
#[should_panic = "it holds those pages"]
fn known_issue_it_proves_the_time_between_them() {
    assert_eq!(with_two_places_of_damage(6), Ok(7 * PAGE_EPOCHS), "it holds those pages");
}
