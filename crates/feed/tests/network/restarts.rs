//! What a relay keeps for an exchange that has lost its disks, although it is killed or was long down.

use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use tempfile::TempDir;
use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::{Delegation, Epoch, FeedFile, SignedHead};
use tickproof_feed::{Config, Event, Follower, Limits};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention};

use crate::rig::{Exchange, Market, Relay, eventually, listener};

/// What a kill would leave of a running relay's folder.
fn as_if_killed(dir: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    // The packs are copied twice, since a page may leave the newest files for them meanwhile.
    for name in ["", ".pack"] {
        let files = fs::read_dir(dir).unwrap().flatten();
        for file in files.filter(|file| file.file_name().to_str().unwrap().ends_with(name)) {
            fs::copy(file.path(), copy.path().join(file.file_name())).ok();
        }
    }
    copy
}

/// The end of the epochs that a relay has stored, by its own word.
fn stored_end(dir: &Path) -> Option<Epoch> {
    let bytes = fs::read(dir.join("head.bin")).ok()?;
    let reader = &mut Reader::new(bytes.get(4..)?);
    Delegation::decode(reader).ok()?;
    Some(SignedHead::decode(reader).ok()?.head.epoch.next())
}

#[test]
#[ignore = "long"]
fn a_relay_that_is_killed_while_the_feed_moves_starts_where_it_was() {
    // With so many symbols, few checkpoints are worth storing. One relay follows from the genesis, and one jumps.
    let market = Market { trades_per_epoch: 100, symbols: 30_000, ..Market::SMALL };
    let exchange = Exchange::new(1, Limits::EXCHANGE, market, Vec::new());
    let first = Relay::of(&exchange, &[]);
    exchange.run(true);
    for _ in 0..6 {
        exchange.advance(PAGE_EPOCHS);
        first.passes(&exchange, 0);
    }
    let second = Relay::of(&exchange, &[]);
    exchange.advance(PAGE_EPOCHS + 5);
    let end = exchange.view().end();
    let folders = [&first, &second].map(|relay| {
        relay.passes(&exchange, 5);
        // It shows an epoch before it has stored that.
        eventually("it has stored that head", || stored_end(relay.dir()) >= Some(end));
        as_if_killed(relay.dir())
    });
    assert_eq!([first.metric("checkpoints"), second.metric("checkpoints")], [0.0, 1.0]);
    for dir in folders {
        let relay = Relay::in_folder(&exchange, &[&listener().1], dir);
        eventually("it has opened its folder", || relay.seen.lock().view.is_some());
        assert!(relay.view().end() >= end, "{} of {end}", relay.view().end());
    }
}

#[test]
#[ignore = "long"]
fn a_stale_relay_that_another_feeds_deletes_nothing_until_the_feed_moves() {
    let retention = Retention { trades_epochs: 2 * PAGE_EPOCHS, ..Retention::FOR_EVER };
    let oldest = FileId { kind: Kind::Trades, page: 0 };
    // It would fetch 3 pages, and jump over 22. A restore hears an upstream in the feed file, and no other.
    for (behind, is_heard) in [(3, true), (22, true), (3, false), (22, false)] {
        let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
        let (other, mut file) = (Relay::of(&exchange, &[]), exchange.file.clone());
        file.upstreams.extend(is_heard.then(|| other.address.clone()));
        let start = |dir| {
            Relay::start(&file, listener().0, dir, |config| {
                (config.retention, config.upstreams) = (retention, vec![other.address.clone()])
            })
        };
        let stale = start(TempDir::new().unwrap());
        exchange.advance(2 * PAGE_EPOCHS);
        stale.passes(&exchange, 0);
        let (end, dir) = (exchange.view().end(), stale.stop());
        exchange.advance(behind * PAGE_EPOCHS);
        other.passes(&exchange, 0);

        let mut stale = start(dir);
        if is_heard {
            let has_heard = || stale.metric("behind_epochs") > 0.0 || stale.seen.lock().epochs.len() > 1;
            eventually("it hears the other", has_heard);
            thread::sleep(Duration::from_secs(1));
            assert_eq!(stale.view().end(), end);
        } else {
            stale.passes(&exchange, 0);
            stale = start(stale.stop());
            stale.passes(&exchange, 0);
        }
        assert!(stale.view().archive().export(oldest).is_ok());
        exchange.run(true);
        stale.passes(&exchange, 5);
        exchange.advance(PAGE_EPOCHS);
        eventually("it expires", || !stale.view().archive().has(oldest));
    }
}

/// A relay with `--max-disk` measures its folder when it is handed its first view.
#[test]
fn nor_if_it_hears_the_other_before_it_has_shown_what_it_holds() {
    let retention = Retention { trades_epochs: 2 * PAGE_EPOCHS, ..Retention::FOR_EVER };
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let other = Relay::of(&exchange, &[]);
    let file = FeedFile { upstreams: vec![other.address.clone()], ..exchange.file.clone() };
    let stale = Relay::start(&file, listener().0, TempDir::new().unwrap(), |it| it.retention = retention);
    exchange.advance(2 * PAGE_EPOCHS);
    stale.passes(&exchange, 0);
    let (end, dir) = (exchange.view().end(), stale.stop());
    exchange.advance(3 * PAGE_EPOCHS);
    other.passes(&exchange, 0);

    let (shown, ends) = mpsc::channel();
    let show_slowly = move |event| {
        if let Event::View(view, _) = event {
            (view.end() == end).then(|| thread::sleep(Duration::from_secs(1)));
            _ = shown.send(view.end());
        }
    };
    let _stale = Follower::start(Config { retention, ..Config::new(file, dir.path()) }, show_slowly).unwrap();
    assert_eq!(ends.recv(), Ok(end));
    assert!(ends.recv_timeout(Duration::from_secs(1)).is_err(), "it has caught up");
    exchange.run(true);
    assert!(ends.recv_timeout(Duration::from_secs(30)).is_ok(), "it stays behind");
}
