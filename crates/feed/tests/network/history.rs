//! Checkpoints, filling in behind, and bad disks.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::codec::Encoded;
use tickproof_core::{Digest, Epoch};
use tickproof_feed::{Holder, Limits, Prospect, inspect, read_epochs, wire};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention, Unavailable};

use crate::rig::{Exchange, Fault, Market, Proxy, Relay, eventually, listener};

fn old_exchange(market: Market) -> Exchange {
    let exchange = Exchange::new(1, Limits::EXCHANGE, market, Vec::new());
    exchange.advance(5 * PAGE_EPOCHS);
    exchange.rotate_key();
    exchange.advance(5 * PAGE_EPOCHS + 7);
    exchange.run(true);
    exchange
}

/// Reads every epoch until all are there, which also has the archive notice any damage.
#[track_caller]
fn comes_to_hold_everything(relay: &Relay, exchange: &Exchange) {
    relay.passes(exchange, 1);
    eventually("the relay holds every epoch", || {
        let (view, genuine) = (relay.view(), exchange.view());
        let held = |epoch: &Epoch| {
            let genuine = genuine.epoch(*epoch).map(|genuine| genuine.to_bytes());
            view.epoch(*epoch).map(|held| assert_eq!(Ok(held.to_bytes()), genuine)).is_ok()
        };
        (0..view.end().0).map(Epoch).filter(held).count() as u64 == view.end().0
    });
    eventually("no file is missing", || relay.follower.missing_files() == 0);
}

#[test]
fn a_new_relay_starts_from_a_checkpoint_and_fills_in_behind_through_another() {
    let exchange = old_exchange(Market::SMALL);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    comes_to_hold_everything(&second, &exchange);
    assert_eq!((first.metric("checkpoints"), first.jumps()), (1.0, 0));
    assert!(first.seen.lock().epochs[0].0 >= Epoch(10 * PAGE_EPOCHS - 1));
    assert_eq!(second.metric("lies"), 0.0);
}

#[test]
fn a_restarted_relay_replays_a_short_gap_and_jumps_a_long_one() {
    let exchange = old_exchange(Market::SMALL);
    let mut relay = Relay::of(&exchange, &[]);
    exchange.advance(PAGE_EPOCHS);
    comes_to_hold_everything(&relay, &exchange);
    // A page of its own leaves a checkpoint on its disk.
    exchange.run(false);
    exchange.advance(PAGE_EPOCHS);
    relay.passes(&exchange, 0);
    for (gap, jumps) in [(2 * PAGE_EPOCHS + 9, 0), (18 * PAGE_EPOCHS, 0), (22 * PAGE_EPOCHS, 1)] {
        let dir = relay.stop();
        exchange.advance(gap);
        relay = Relay::in_folder(&exchange, &[], dir);
        relay.passes(&exchange, 0);
        assert_eq!(relay.jumps(), jumps);
    }
    exchange.run(true);
    comes_to_hold_everything(&relay, &exchange);
}

/// With the feed standing still, the gap never grows long enough for a jump.
#[test]
fn a_relay_whose_next_epoch_has_a_retired_key_starts_from_a_checkpoint() {
    let mut exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(PAGE_EPOCHS + 3);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 0);
    let dir = relay.stop();
    exchange.advance(5);
    exchange.rotate_key();
    exchange.advance(2 * PAGE_EPOCHS);
    exchange.file.lowest_serial = exchange.view().latest().unwrap().delegation.serial;
    let relay = Relay::in_folder(&exchange, &[], dir);
    relay.passes(&exchange, 0);
    exchange.run(true);
    comes_to_hold_everything(&relay, &exchange);
    assert_eq!((relay.metric("checkpoints"), relay.metric("lies")), (1.0, 0.0));
}

#[test]
fn a_disk_with_every_file_damaged_or_gone_is_repaired() {
    let exchange = old_exchange(Market::SMALL);
    let relay = Relay::of(&exchange, &[]);
    comes_to_hold_everything(&relay, &exchange);
    let dir = relay.stop();
    // The packs sort first. In the order of some file systems, both would only have a bit flipped.
    let paths = BTreeSet::from_iter(fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path()));
    for (index, path) in (1..).zip(paths) {
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        match index % 3 {
            0 => bytes[middle] ^= 1,
            1 => bytes.truncate(middle),
            _ => bytes.clear(),
        }
        if bytes.is_empty() { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
    }
    let relay = Relay::in_folder(&exchange, &[], dir);
    comes_to_hold_everything(&relay, &exchange);
    assert!(relay.metric("files_filled") >= 10.0);
}

#[test]
#[ignore = "long"]
fn altered_checkpoints_and_files_are_refused_and_fetched_elsewhere() {
    let exchange = old_exchange(Market::SMALL);
    let [liar, honest] =
        [Fault::Alter, Fault::Freeze].map(|fault| Proxy::new(&exchange.file.upstreams[0], fault));
    let relay = Relay::of(&exchange, &[&liar.address, &honest.address]);
    eventually("a lie was caught", || relay.metric("lies") > 0.0);
    assert!(relay.seen.lock().view.is_none());
    honest.set(Fault::None);
    comes_to_hold_everything(&relay, &exchange);
}

#[test]
#[ignore = "long"]
fn an_upstream_that_trickles_does_not_keep_a_relay_from_one_that_recovers() {
    // The first epochs have expired, so only a checkpoint will do.
    let retention = Retention { trades_epochs: 4 * PAGE_EPOCHS, ..Retention::FOR_EVER };
    let exchange = old_exchange(Market { retention, ..Market::SMALL });
    let [slow, mended] =
        [Fault::Trickle, Fault::Freeze].map(|fault| Proxy::new(&exchange.file.upstreams[0], fault));
    let relay = Relay::of(&exchange, &[&slow.address, &mended.address]);
    eventually("it has been asked", || slow.spoiled() > 0);
    // The other is asked meanwhile, and fails.
    std::thread::sleep(Duration::from_secs(6));
    mended.set(Fault::None);
    // The slow call would last over two minutes, which is longer than this waits.
    relay.passes(&exchange, 1);
}

#[test]
#[ignore = "long"]
fn an_upstream_that_trickles_files_holds_up_none() {
    let exchange = old_exchange(Market::SMALL);
    let genuine = &exchange.file.upstreams[0];
    let [slow, honest] = [Fault::TrickleFiles, Fault::Freeze].map(|fault| Proxy::new(genuine, fault));
    let relay = Relay::of(&exchange, &[&slow.address, &honest.address]);
    eventually("it has been asked", || slow.spoiled() > 0);
    honest.set(Fault::None);
    comes_to_hold_everything(&relay, &exchange);
}

#[test]
fn files_that_rot_unread_are_found_and_replaced() {
    let exchange = old_exchange(Market::SMALL);
    let relay = Relay::start(&exchange.file, listener().0, TempDir::new().unwrap(), |config| {
        config.limits.scrub_every = Duration::from_millis(100);
    });
    comes_to_hold_everything(&relay, &exchange);
    let archive = relay.view().archive().clone();
    let ids = [(Kind::Page, 0), (Kind::Trades, 3), (Kind::Page, 5)].map(|(kind, page)| FileId { kind, page });
    let stored = |id| {
        let (path, range) = archive.place(id)?;
        Some(fs::read(path).ok()?.get(range.start as usize..range.end as usize)?.to_vec())
    };
    let (good, places) = (ids.map(|id| stored(id).unwrap()), ids.map(|id| archive.place(id).unwrap()));
    let middle = good[2].len() / 2;
    let damage = [
        (0, vec![!good[0][0]]),
        (good[1].len() - 1, vec![!good[1].last().unwrap()]),
        (middle, vec![0; middle]),
    ];
    for ((path, range), (at, bytes)) in places.iter().zip(damage) {
        let pack = fs::File::options().write(true).open(path).unwrap();
        pack.write_all_at(&bytes, range.start + at as u64).unwrap();
    }
    let are_whole = || ids.iter().zip(&good).all(|(id, good)| stored(*id).as_ref() == Some(good));
    eventually("the files are as they were", are_whole);
    fs::remove_file(&places[1].0).unwrap();
    eventually("a whole pack is replaced", are_whole);
}

#[test]
fn history_that_has_expired_upstream_is_said_to_be_gone() {
    let retention = Retention { trades_epochs: 4 * PAGE_EPOCHS, pages_epochs: 7 * PAGE_EPOCHS };
    let exchange = old_exchange(Market { retention, ..Market::SMALL });
    exchange.run(false);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 0);
    let file = |kind, page| FileId { kind, page };
    for gone in [file(Kind::Trades, 4), file(Kind::Page, 2), file(Kind::Trades, 0)] {
        eventually("it is given up", || relay.follower.want(gone) == Prospect::Gone);
    }
    eventually("what is kept has come", || relay.view().epoch(Epoch(7 * PAGE_EPOCHS)).is_ok());
    assert_ne!(relay.follower.want(file(Kind::Trades, 7)), Prospect::Gone);
    assert_eq!(relay.view().epoch(Epoch(0)), Err(Unavailable::Missing(file(Kind::Trades, 0))));
}

#[test]
#[ignore = "long"]
fn an_altered_file_is_not_stored() {
    let exchange = old_exchange(Market::SMALL);
    let liar = Proxy::new(&exchange.file.upstreams[0], Fault::None);
    let relay = Relay::of(&exchange, &[&liar.address]);
    comes_to_hold_everything(&relay, &exchange);
    exchange.advance(PAGE_EPOCHS);
    relay.passes(&exchange, 0);
    let id = FileId { kind: Kind::Trades, page: 2 };
    let (path, _) = relay.view().archive().place(id).unwrap();
    let dir = relay.stop();
    fs::remove_file(&path).unwrap();
    liar.set(Fault::AlterHistory);
    let relay = Relay::in_folder(&exchange, &[&liar.address], dir);
    eventually("the lie was repeated", || {
        assert_ne!(relay.follower.want(id), Prospect::Gone, "it has not expired");
        relay.metric("lies") >= 30.0
    });
    assert_eq!(relay.view().archive().place(id), None);
    liar.set(Fault::None);
    comes_to_hold_everything(&relay, &exchange);
}

/// The other history is as long, a little longer, or so much longer that only a checkpoint would reach it.
#[tokio::test]
#[ignore = "long"]
async fn a_relay_never_leaves_its_history_for_another_even_after_a_restart() {
    for (ahead, restarts) in [(0, false), (3, true), (25 * PAGE_EPOCHS, false), (25 * PAGE_EPOCHS, true)] {
        let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
        let (feed, genuine) = (exchange.file.feed, &exchange.file.upstreams[0]);
        let other = Exchange::of(feed.id, 1, Limits::EXCHANGE, Market::SMALL, Vec::new());
        // They part after the page from which a restart resumes.
        [&exchange, &other].iter().for_each(|exchange| exchange.advance(PAGE_EPOCHS + 3));
        other.commit(Digest([1; 32]));
        exchange.advance(5);
        other.advance(5 + ahead);
        let way = Proxy::new(genuine, Fault::None);
        let mut relay = Relay::of(&exchange, &[&way.address]);
        relay.passes(&exchange, 0);
        let held = exchange.view().latest().unwrap().head;
        let stored = || fs::read(relay.dir().join("head.bin")).unwrap_or_default();
        eventually("the head is stored", || stored().ends_with(&held.signature));
        way.point_at(&other.file.upstreams[0]);
        way.set(Fault::Freeze);
        if restarts {
            relay = Relay::in_folder(&exchange, &[&way.address], relay.stop());
        } else {
            // The link falls silent and is dialled again.
            eventually("it is cut off", || relay.metric("depth") < 0.0);
        }
        way.set(Fault::None);
        eventually("it says why", || relay.follower.ready().is_err_and(|why| why.contains("two histories")));
        let report = inspect(&feed, &relay.address).await.unwrap();
        assert_eq!((report.newest.unwrap().1, report.fork.unwrap().held), (held, held));
        let view = relay.view();
        assert_eq!(
            view.latest().unwrap().to_bytes(),
            exchange.view().epoch(Epoch(view.end().0 - 1)).unwrap().to_bytes()
        );

        way.point_at(genuine);
        exchange.run(true);
        relay.passes(&exchange, 1);
        assert_eq!((relay.jumps(), relay.metric("lies")), (0, 0.0));
    }
}

#[test]
fn a_stale_checkpoint_is_passed_over_and_another_feeds_is_a_lie() {
    for is_genuine in [true, false] {
        let [exchange, other] =
            [(); 2].map(|()| Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new()));
        exchange.advance(PAGE_EPOCHS);
        let (stale, way) = (exchange.view(), Proxy::new(&exchange.file.upstreams[0], Fault::None));
        exchange.advance(4 * PAGE_EPOCHS);
        other.advance(5 * PAGE_EPOCHS);
        way.show(&if is_genuine { stale } else { other.view() }.checkpoint().unwrap());
        let relay = Relay::of(&exchange, &[&way.address]);
        relay.passes(&exchange, 0);
        assert_eq!((relay.metric("checkpoints"), relay.metric("lies") == 0.0), (0.0, is_genuine));
    }
}

#[test]
fn an_upstream_with_the_same_history_is_kept_through_a_jump() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(PAGE_EPOCHS);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 0);
    let (dir, way) = (relay.stop(), Proxy::new(&exchange.file.upstreams[0], Fault::None));
    exchange.advance(22 * PAGE_EPOCHS);
    exchange.run(true);
    let relay = Relay::in_folder(&exchange, &[&way.address], dir);
    relay.passes(&exchange, 3);
    assert_eq!((relay.metric("checkpoints"), way.links()), (1.0, 1));
}

#[tokio::test]
async fn a_call_for_epochs_takes_them_only_in_order_and_says_if_some_are_lacking() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    exchange.advance(3);
    for (fault, end, expected) in [
        (Fault::None, 3, (Some(true), 3)),
        (Fault::None, 5, (Some(false), 3)),
        (Fault::Renumber, 3, (None, 0)),
    ] {
        let (way, mut taken) = (Proxy::new(&exchange.file.upstreams[0], fault), 0);
        let mut socket = wire::connect(&way.address, (exchange.file.feed.id, 1), false, None).await.unwrap();
        let outcome = read_epochs(&mut socket, Epoch(0)..Epoch(end), |_, _| taken += 1).await;
        assert_eq!((outcome.ok(), taken), expected);
    }
}

#[test]
fn a_witness_replays_what_it_has_missed_although_that_key_is_retired() {
    let mut exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let start = |exchange: &Exchange, dir| {
        let credentials = Some(exchange.credentials("witness:1", Holder::Operator, 1));
        Relay::start(&exchange.file, listener().0, dir, |config| config.credentials = credentials)
    };
    exchange.advance(PAGE_EPOCHS + 3);
    let witness = start(&exchange, TempDir::new().unwrap());
    witness.passes(&exchange, 0);
    let dir = witness.stop();
    exchange.advance(5);
    exchange.rotate_key();
    exchange.advance(4 * PAGE_EPOCHS);
    exchange.file.lowest_serial = exchange.view().latest().unwrap().delegation.serial;
    let witness = start(&exchange, dir);
    witness.passes(&exchange, 0);
    assert_eq!(witness.jumps(), 0, "it has left its second page unfinished");
}
