//! Every wait for history ends, in the file or in the word that it is gone, and a relay that is behind finds its way back.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tickproof_core::Keyring;
use tickproof_feed::wire::{self, Reply, Request};
use tickproof_feed::{Credentials, Limits, MAX_DATA_BYTES, Prospect, Server, Visit};
use tickproof_forest::{FileId, Forest, Kind, PAGE_EPOCHS, Retention};
use tokio::net::TcpStream;

use crate::rig::{Exchange, Fault, MEMBERS_SECRET, Market, Proxy, Relay, eventually, listener};

const SHORT: Retention = Retention { trades_epochs: 4 * PAGE_EPOCHS, pages_epochs: 7 * PAGE_EPOCHS };
const OLD_FILES: [FileId; 2] = [FileId { kind: Kind::Trades, page: 4 }, FileId { kind: Kind::Page, page: 0 }];

fn forgetful_exchange(nodes: usize) -> Exchange {
    Exchange::new(nodes, Limits::EXCHANGE, Market { retention: SHORT, ..Market::SMALL }, Vec::new())
}

#[track_caller]
fn comes_to_expect(relay: &Relay, prospect: Prospect) {
    for id in OLD_FILES {
        eventually("it knows what to expect", || relay.follower.want(id) == prospect);
    }
}

#[test]
fn what_expired_before_the_retention_was_raised_is_gone_at_the_end_of_a_chain_too() {
    let exchange = forgetful_exchange(2);
    exchange.advance(10 * PAGE_EPOCHS);
    exchange.view().archive().set_retention(Retention::FOR_EVER);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    [&first, &second].into_iter().for_each(|relay| comes_to_expect(relay, Prospect::Gone));
}

#[test]
fn so_it_is_at_a_site_whose_relays_name_themselves_and_each_other() {
    let exchange = forgetful_exchange(1);
    exchange.advance(10 * PAGE_EPOCHS);
    let (head, [(a, first), (b, second)]) = (Relay::of(&exchange, &[]), [listener(), listener()]);
    let shared = [head.address.clone(), first, second];
    let start = |socket| {
        Relay::start(&exchange.file, socket, TempDir::new().unwrap(), |it| it.upstreams = shared.to_vec())
    };
    [a, b].map(start).iter().for_each(|relay| comes_to_expect(relay, Prospect::Gone));
}

/// While the feed stands still, a relay stays with the upstream that it chose at random, also if that follows nobody.
#[test]
fn and_at_a_relay_that_follows_a_sibling_with_no_way_to_the_exchange() {
    let exchange = forgetful_exchange(1);
    exchange.advance(10 * PAGE_EPOCHS);
    let (head, sibling) = (Relay::of(&exchange, &[]), Relay::of(&exchange, &[]));
    [&head, &sibling].into_iter().for_each(|relay| relay.passes(&exchange, 0));
    let (_silent, nobody) = listener();
    let sibling = Relay::in_folder(&exchange, &[&nobody], sibling.stop());
    #[tokio::main(flavor = "current_thread")]
    async fn has_a_way(exchange: &Exchange, relay: &Relay) -> bool {
        Visit::start(&exchange.file.feed, &relay.address).await.unwrap().report.depth.is_some()
    }
    for _ in 0..8 {
        let relay = Relay::of(&exchange, &[&head.address, &sibling.address]);
        relay.passes(&exchange, 0);
        // One that follows the head waits for the sibling, whose upstream may return.
        let knows = || OLD_FILES.iter().all(|id| relay.follower.want(*id) == Prospect::Gone);
        eventually("it knows that they are gone", || knows() || has_a_way(&exchange, &relay));
    }
}

#[test]
fn the_only_copy_of_a_file_is_read_again_after_a_passing_error() {
    let exchange = forgetful_exchange(1);
    let (relay, id) = (Relay::of(&exchange, &[]), FileId { kind: Kind::Trades, page: 0 });
    for _ in 0..10 {
        exchange.advance(PAGE_EPOCHS);
        relay.passes(&exchange, 0);
    }
    let archive = relay.view().archive().clone();
    let (pack, range) = archive.place(id).unwrap();
    let (file, mut sound) = (fs::File::options().read(true).write(true).open(pack).unwrap(), [0; 3]);
    file.read_exact_at(&mut sound, range.start)
        .and_then(|()| file.write_all_at(b"rot", range.start))
        .unwrap();
    archive.export(id).unwrap_err();
    file.write_all_at(&sound, range.start).unwrap();
    eventually("it has the file", || archive.export(id).is_ok() && relay.follower.missing_files() == 0);
}

/// A recovery would take a denial for a gap. Damage that the disk does not report is there to stay.
#[test]
fn a_relay_denies_no_file_that_its_disk_may_yet_read() {
    #[tokio::main(flavor = "current_thread")]
    async fn denies(exchange: &Exchange, relay: &Relay, id: FileId) -> bool {
        Visit::start(&exchange.file.feed, &relay.address).await.unwrap().denied(&[id]).await.unwrap() == 1
    }
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(5 * PAGE_EPOCHS);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 0);
    let (archive, [unread, rotten]) =
        (relay.view().archive().clone(), [Kind::Trades, Kind::Page].map(|kind| FileId { kind, page: 0 }));
    eventually("it has synced them", || [unread, rotten].iter().all(|id| archive.has_durably(*id)));
    exchange.kill(0);
    let (pack, range) = archive.place(rotten).unwrap();
    fs::File::options().write(true).open(pack).unwrap().write_all_at(b"rot", range.start).unwrap();
    assert!(denies(&exchange, &relay, rotten));

    let (pack, _) = archive.place(unread).unwrap();
    fs::rename(&pack, pack.with_extension("away")).unwrap();
    assert_eq!([(); 2].map(|()| denies(&exchange, &relay, unread)), [false; 2]);
}

#[test]
#[ignore = "long"]
fn with_a_member_down_a_file_is_gone_only_if_it_has_expired_at_a_majority() {
    for (retention, prospect) in [(SHORT, Prospect::Gone), (Retention::FOR_EVER, Prospect::Late)] {
        let exchange = forgetful_exchange(3);
        exchange.advance(10 * PAGE_EPOCHS);
        exchange.view().archive().set_retention(retention);
        exchange.kill(2);
        let first = Relay::of(&exchange, &[]);
        let second = Relay::of(&exchange, &[&first.address]);
        [&first, &second].into_iter().for_each(|relay| comes_to_expect(relay, prospect));
    }
}

#[test]
#[ignore = "long"]
fn a_member_that_refills_its_disk_denies_a_file_only_once_the_others_have() {
    let exchange = forgetful_exchange(2);
    exchange.advance(10 * PAGE_EPOCHS);
    exchange.kill(1);
    let (dir, (socket, address)) = (TempDir::new().unwrap(), listener());
    let credentials = Credentials::of_member(&address, &MEMBERS_SECRET);
    let member = Server::start(&exchange.file, dir.path(), Limits::EXCHANGE, credentials, |_| {}).unwrap();
    let (checkpoint, keyring) =
        (exchange.view().checkpoint().unwrap(), &mut Keyring::new(exchange.file.feed, 0));
    let forest =
        Forest::restore(dir.path().join("forest"), Retention::FOR_EVER, &checkpoint, keyring).unwrap();
    member.publish(forest.view());
    let filler = member.fill(exchange.file.upstreams.clone(), member.relays());
    member.listen(socket).unwrap();
    let relay = Relay::of(&exchange, &[&address]);
    comes_to_expect(&relay, Prospect::Late);
    let _without_the_dead = member.fill(exchange.file.upstreams[..1].to_vec(), member.relays());
    drop(filler);
    comes_to_expect(&relay, Prospect::Gone);
}

#[test]
#[ignore = "long"]
fn a_relay_whose_last_epoch_nobody_has_starts_from_a_checkpoint() {
    let exchange = forgetful_exchange(2);
    exchange.advance(PAGE_EPOCHS);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 0);
    let dir = relay.stop();
    exchange.advance(10 * PAGE_EPOCHS);
    exchange.view().archive().set_retention(Retention::FOR_EVER);
    let relay = Relay::in_folder(&exchange, &[], dir);
    relay.passes(&exchange, 0);
    assert_eq!((relay.metric("checkpoints"), relay.metric("lies")), (1.0, 0.0));
}

#[test]
fn a_page_whose_damage_is_noticed_while_it_is_in_memory_is_fetched_once_it_has_left() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let relay = Relay::of(&exchange, &[]);
    let grow = || {
        exchange.advance(PAGE_EPOCHS);
        relay.passes(&exchange, 0);
    };
    (0..4).for_each(|_| grow());
    let archive = relay.view().archive().clone();
    let [new, old] = [3, 0].map(|page| FileId { kind: Kind::Page, page });
    for id in [new, old] {
        eventually("it is written", || archive.has(id));
        let (path, range) = archive.place(id).unwrap();
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", range.start).unwrap();
        assert!(archive.export(id).is_err());
    }
    // So the filler has looked since, and found nothing else to fetch.
    eventually("the old page is replaced", || archive.has(old));
    (0..2).for_each(|_| grow());
    eventually("the new page is replaced", || archive.export(new).is_ok());
}

#[test]
fn the_pages_of_an_outage_take_far_less_than_a_round_trip_each() {
    const PAGES: u64 = 60;
    const TRIP: Duration = Duration::from_millis(200);
    let exchange =
        Exchange::new(1, Limits::EXCHANGE, Market { trades_per_epoch: 0, ..Market::SMALL }, Vec::new());
    exchange.advance(PAGES * PAGE_EPOCHS);
    let far = Proxy::new(&exchange.file.upstreams[0], Fault::Delay(TRIP));
    let relay = Relay::of(&exchange, &[&far.address]);
    relay.passes(&exchange, 0);
    let (began, archive) = (Instant::now(), relay.view().archive().clone());
    eventually("it has the first page", || archive.has(FileId { kind: Kind::Page, page: 0 }));
    assert!(began.elapsed() < TRIP * PAGES as u32 * 3 / 4, "{:?}", began.elapsed());
    assert_eq!(relay.metric("lies"), 0.0);
}

/// What `read` makes of the answer to a call for a file that `takes` so long to open.
async fn slow_answer<T>(takes: Duration, read: impl AsyncFnOnce(&mut TcpStream) -> T) -> T {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(PAGE_EPOCHS);
    let id = FileId { kind: Kind::Trades, page: 0 };
    // Opening a pipe takes until it has a writer.
    let (pack, _) = exchange.view().archive().place(id).unwrap();
    let pipe = pack.with_extension("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // If the scrub found the pack missing, the call would be answered at once.
    fs::rename(&pipe, &pack).unwrap();
    let mut socket =
        wire::connect(&exchange.file.upstreams[0], (exchange.file.feed.id, 0), false, None).await.unwrap();
    wire::write_frame(&mut socket, &Request::File(id).frame()).await.unwrap();
    let open = async {
        tokio::time::sleep(takes).await;
        fs::File::options().read(true).write(true).open(&pack).unwrap()
    };
    tokio::join!(read(&mut socket), open).0
}

/// A checkpoint of millions of symbols takes as long, by the same code.
#[tokio::test]
#[ignore = "long"]
async fn a_caller_waits_for_a_reply_that_takes_longer_to_make_than_a_connection_may_be_silent() {
    let takes = wire::SILENCE + Duration::from_millis(1500);
    let reply = slow_answer(takes, async |socket| wire::read_reply(socket, MAX_DATA_BYTES).await).await;
    assert!(matches!(reply, Ok(Reply::Lacking(_))), "{reply:?}");
}

/// A caller of 0.2.0 hangs up on an empty frame.
#[tokio::test]
#[ignore = "long"]
async fn a_reply_that_is_made_sooner_is_the_first_frame() {
    let takes = wire::SILENCE - Duration::from_millis(800);
    let frame = slow_answer(takes, async |socket| wire::read_frame(socket, MAX_DATA_BYTES).await).await;
    assert_ne!(frame.unwrap(), [0; 4][..]);
}

/// An epoch is quick to make, so its upstream's disk hangs, and another has it.
#[tokio::test]
async fn a_caller_does_not_wait_that_long_for_an_epoch() {
    let (mut socket, mut upstream) = tokio::io::duplex(64);
    let keep_waiting = async {
        while wire::write_frame(&mut upstream, &[0; 4]).await.is_ok() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        reply = wire::read_reply(&mut socket, wire::MAX_EPOCH_BYTES) => assert!(reply.is_err()),
        _ = tokio::time::timeout(wire::SILENCE + Duration::from_secs(1), keep_waiting) => panic!("it still waits"),
    }
}

#[tokio::test]
async fn nor_for_ever_for_anything() {
    let said_without_end = wire::read_reply(&mut tokio::io::repeat(0), MAX_DATA_BYTES).await;
    assert!(said_without_end.unwrap_err().to_string().contains("too long"));
}

#[test]
fn a_checkpoint_that_has_grown_old_while_the_feed_stood_still_is_not_replayed_from() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let kept = Retention { trades_epochs: 30 * PAGE_EPOCHS, pages_epochs: 30 * PAGE_EPOCHS };
    let start = |dir| Relay::start(&exchange.file, listener().0, dir, |config| config.retention = kept);
    let relay = start(TempDir::new().unwrap());
    exchange.advance(2 * PAGE_EPOCHS);
    relay.passes(&exchange, 0);
    let dir = relay.stop();
    // Only the checkpoint's last page makes a file expire, so the relay fetches it before it waits for a nonce.
    exchange.lose_roots(true);
    exchange.advance(29 * PAGE_EPOCHS);
    let relay = start(dir);
    eventually("it waits", || exchange.has_roots());
    exchange.advance(60 * PAGE_EPOCHS);
    eventually("it knows of them", || relay.metric("behind_epochs") >= (89 * PAGE_EPOCHS) as f64);
    exchange.lose_roots(false);
    exchange.run(true);
    relay.passes(&exchange, 0);
    assert!(relay.seen.lock().epochs.iter().all(|(epoch, _)| epoch.0 != 80 * PAGE_EPOCHS));
}
