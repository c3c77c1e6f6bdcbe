//! What a witness keeps, confirms and denies.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use tempfile::TempDir;
use tickproof_core::Epoch;
use tickproof_disk::{Disk, RealDisk};
use tickproof_feed::wire::{Lack, Reply, Request, Stored, connect, read_reply, write_frame};
use tickproof_feed::{Config, Follower, Holder, Limits, MAX_DATA_BYTES};
use tickproof_forest::{FileId, Kept, Kind, PAGE_EPOCHS, Retention};

use crate::rig::{Exchange, Market, Relay, eventually, listener};

const SHORT: Retention = Retention { trades_epochs: 3 * PAGE_EPOCHS, pages_epochs: 3 * PAGE_EPOCHS };
const WITNESS: &str = "witness:1";

#[derive(Default)]
struct Faulty {
    is_down_to_reserve: AtomicBool,
    /// It cannot read the files whose names begin so.
    unreadable: Option<&'static str>,
}

impl Disk for Faulty {
    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(if self.is_down_to_reserve.load(Relaxed) { 1 << 20 } else { u64::MAX })
    }

    fn read(&self, path: &Path, bytes: &mut Vec<u8>) -> io::Result<()> {
        match self
            .unreadable
            .is_some_and(|name| path.file_name().unwrap().to_str().unwrap().starts_with(name))
        {
            true => Err(rustix::io::Errno::IO.into()),
            false => RealDisk.read(path, bytes),
        }
    }
}

/// Its members say that nothing is kept elsewhere.
fn exchange() -> Exchange {
    exchange_listing(&[])
}

fn exchange_listing(relays: &[&str]) -> Exchange {
    let relays = relays.iter().map(|it| it.to_string()).collect();
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, relays);
    exchange.keep(Kept { page: 0, owed: 0 }, &[WITNESS]);
    exchange.run(true);
    exchange
}

fn witness(exchange: &Exchange, dir: TempDir, disk: &Arc<Faulty>) -> Relay {
    Relay::start(&exchange.file, listener().0, dir, |config| {
        config.credentials = Some(exchange.credentials(WITNESS, Holder::Operator, 1));
        (config.retention, config.disk) = (SHORT, disk.clone());
    })
}

fn grow(exchange: &Exchange, relay: &Relay, pages: u64) {
    for _ in 0..pages {
        exchange.advance(PAGE_EPOCHS);
        relay.passes(exchange, 0);
    }
}

fn oldest_trades(relay: &Relay) -> Option<u64> {
    relay.view().archive().files().find(|id| id.kind == Kind::Trades).map(|id| id.page)
}

#[tokio::main(flavor = "current_thread")]
async fn ask(exchange: &Exchange, relay: &Relay, request: Request) -> Reply {
    let mut socket = connect(&relay.address, (exchange.file.feed.id, 0), false, None).await.unwrap();
    write_frame(&mut socket, &request.frame()).await.unwrap();
    read_reply(&mut socket, MAX_DATA_BYTES).await.unwrap()
}

fn word(exchange: &Exchange, relay: &Relay) -> Option<Stored> {
    let Reply::Stored(word) = ask(exchange, relay, Request::Stored(Epoch(0))) else { panic!("no word") };
    word
}

#[test]
fn a_witness_deletes_only_what_is_released_and_a_former_one_that_is_listed_goes_by_its_retention() {
    let exchange = exchange_listing(&[WITNESS]);
    let relay = witness(&exchange, TempDir::new().unwrap(), &Arc::default());
    grow(&exchange, &relay, 10);
    assert_eq!(oldest_trades(&relay), Some(0));
    exchange.keep(Kept { page: 2, owed: 2 }, &[WITNESS]);
    eventually("it has let two pages go", || oldest_trades(&relay) == Some(2));
    exchange.keep(Kept { page: 2, owed: 2 }, &["another:1"]);
    eventually("it has let the rest go", || oldest_trades(&relay) >= Some(7));
}

#[test]
fn a_relay_of_the_operators_hears_that_through_another() {
    // One that is not listed may be about to become a witness.
    for (listed, expected) in [(&["second:1"][..], Kept::RELEASED), (&[], Kept { page: 0, owed: 0 })] {
        let (exchange, (listener, address)) = (exchange_listing(listed), listener());
        let _first = Relay::start(&exchange.file, listener, TempDir::new().unwrap(), |config| {
            config.credentials = Some(exchange.credentials(&address, Holder::Operator, 1));
        });
        let second = Relay::start(&exchange.file, self::listener().0, TempDir::new().unwrap(), |config| {
            config.credentials = Some(exchange.credentials("second:1", Holder::Operator, 1));
            config.upstreams = vec![address.clone()];
        });
        second.passes(&exchange, 1);
        eventually("it has heard", || second.view().archive().kept() == expected);
    }
}

#[test]
fn a_new_witness_fetches_all_that_is_owed_however_old() {
    let exchange = exchange();
    exchange.advance(12 * PAGE_EPOCHS);
    exchange.keep(Kept { page: 4, owed: 4 }, &[WITNESS]);
    let relay = witness(&exchange, TempDir::new().unwrap(), &Arc::default());
    let owed = Epoch(4 * PAGE_EPOCHS);
    eventually("its run reaches back so far", || word(&exchange, &relay).is_some_and(|it| it.first == owed));
    assert_eq!(oldest_trades(&relay), Some(4));
}

#[test]
fn a_witness_that_was_away_replays_unless_all_that_it_holds_is_kept_elsewhere() {
    for (released, jumps) in [(0, 0), (20, 1)] {
        let exchange = exchange();
        let relay = witness(&exchange, TempDir::new().unwrap(), &Arc::default());
        grow(&exchange, &relay, 1);
        exchange.keep(Kept { page: released, owed: released }, &[WITNESS]);
        eventually("it has heard", || relay.view().archive().kept().page == released);
        let dir = relay.stop();
        exchange.advance(30 * PAGE_EPOCHS);
        let relay = witness(&exchange, dir, &Arc::default());
        relay.passes(&exchange, 0);
        assert_eq!(relay.jumps(), jumps);
    }
}

#[test]
fn a_witness_that_is_down_to_its_reserve_confirms_nothing_and_deletes_nothing() {
    let (exchange, disk) = (exchange(), Arc::<Faulty>::default());
    let relay = witness(&exchange, TempDir::new().unwrap(), &disk);
    eventually("it confirms", || word(&exchange, &relay).is_some());
    disk.is_down_to_reserve.store(true, Relaxed);
    let full_at = exchange.view().end();
    grow(&exchange, &relay, 8);
    assert!(word(&exchange, &relay).unwrap().last <= full_at && oldest_trades(&relay) == Some(0));
    assert!(relay.view().archive().room_warning().unwrap().contains("its disk is full"));
    disk.is_down_to_reserve.store(false, Relaxed);
    eventually("it confirms again", || word(&exchange, &relay).unwrap().last > full_at.next());
}

#[test]
fn a_witness_does_not_start_without_what_its_disk_cannot_read_and_another_relay_does() {
    let exchange = exchange();
    let relay = witness(&exchange, TempDir::new().unwrap(), &Arc::default());
    grow(&exchange, &relay, 2);
    let (end, dir) = (relay.view().end(), relay.stop());
    exchange.kill(0);
    let start = |name, credentials| {
        let disk = Arc::new(Faulty { unreadable: Some(name), ..Faulty::default() });
        Follower::start(
            Config { credentials, disk, ..Config::new(exchange.file.clone(), dir.path()) },
            |_| {},
        )
    };
    let names = ["open-", "tail.bin", "checkpoint", "lineage"];
    assert!(
        names
            .iter()
            .all(|name| start(name, Some(exchange.credentials(WITNESS, Holder::Operator, 1))).is_err())
    );
    start("open-", None).unwrap();
    assert!(witness(&exchange, dir, &Arc::default()).view().end() >= end);
}

#[test]
fn it_never_denies_a_file_that_it_has_failed_to_read() {
    let exchange = exchange();
    let relay = witness(&exchange, TempDir::new().unwrap(), &Arc::default());
    grow(&exchange, &relay, 5);
    exchange.kill(0);
    let id = FileId { kind: Kind::Trades, page: 0 };
    let (pack, _) = relay.view().archive().place(id).unwrap();
    fs::rename(&pack, pack.with_extension("away")).unwrap();
    assert_eq!(ask(&exchange, &relay, Request::File(id)), Reply::Lacking(Lack::Busy));
    fs::rename(pack.with_extension("away"), &pack).unwrap();
    eventually("it hands it over", || matches!(ask(&exchange, &relay, Request::File(id)), Reply::Data(_)));
}
