//! Signed files from within a gap. Only a signature vouches for them, so they go to the operator and to no member.

use std::net::TcpListener;
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::TempDir;
use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::{Content, Epoch, Keyring, Subscription};
use tickproof_exchange::{DEFAULT_KEY_LIFE, NodeId, Recovered};
use tickproof_feed::{Config, Credentials, Event, Follower, Holder, inspect};
use tickproof_forest::{FileId, Forest, Kind, PAGE_EPOCHS, Packing, Prover, Retention, Stream, View};
use tickproof_publisher::Ack;

use super::witnesses::renew_each_disk;
use crate::amendments::bust;
use crate::cluster::{eventually, fresh_addresses};
use crate::fronted::follow;
use crate::relay::{halt_while_level, has_let_go};
use crate::scene::{ALL, Scene};

#[test]
#[ignore = "long"]
fn trades_that_only_a_relay_which_stopped_long_ago_holds_are_kept() {
    salvage_from_within_a_gap(Trouble::None);
}

#[test]
#[ignore = "long"]
fn so_are_those_under_the_newest_key() {
    salvage_from_within_a_gap(Trouble::SameKey);
}

/// Whoever has stolen that key could have made them.
#[test]
#[ignore = "long"]
fn no_member_takes_them_if_their_key_was_retired_since() {
    salvage_from_within_a_gap(Trouble::RetiredKey);
}

#[test]
#[ignore = "long"]
fn a_bust_is_salvaged_with_the_trades_of_its_page() {
    salvage_from_within_a_gap(Trouble::Bust);
}

#[test]
#[ignore = "long"]
fn a_bust_is_salvaged_from_a_page_with_no_trade() {
    salvage_from_within_a_gap(Trouble::LaterBust);
}

#[test]
#[ignore = "long"]
fn so_is_the_open_page_of_a_member_that_has_kept_its_disk() {
    salvage_a_survivors_open_page();
}

#[test]
#[ignore = "long"]
fn a_new_archive_proves_that_page_after_every_members_disk_has_been_replaced() {
    let (mut scene, ack) = salvage_a_survivors_open_page();
    let cluster = &mut scene.cluster;
    renew_each_disk(cluster);
    let (file, dir, newest) = (cluster.feed_file(), TempDir::new().unwrap(), Arc::new(Mutex::new(None)));
    let path = dir.path().join("archive.toml");
    cluster.operator().issue_credentials(&fresh_addresses().address, Holder::Operator, &path).unwrap();
    let config = Config {
        credentials: Some(Credentials::load(&path, &file.feed).unwrap()),
        archive_of: Some(file.upstreams.clone()),
        ..Config::new(file.clone(), dir.path().join("data"))
    };
    let seen = newest.clone();
    let note = move |event| {
        if let Event::View(view, _) = event {
            *seen.lock() = Some(view);
        }
    };
    let archive = Follower::start(config, note).unwrap();

    let (last, query) = (Epoch(ack.epoch), "SELECT * FROM trades WINDOW 1s".parse().unwrap());
    let mut subscription = Subscription::new(&file.feed, &query, last).unwrap();
    let (present, bundle) = eventually("the archive proves them", || {
        let present: Arc<View> = newest.lock().clone()?;
        let old = archive
            .before_gap(&present, last, FileId { kind: Kind::Page, page: ack.epoch / PAGE_EPOCHS })
            .ok()?;
        let (stream, mut bundle) =
            (Stream::new(subscription.plan().clone(), subscription.cursor()), Vec::new());
        let packing = Packing { budget_bytes: usize::MAX, delegation: false };
        let packed = Prover::default().bundle(
            &old,
            [(0, &mut stream.unwrap().until(last.next()))],
            packing,
            &mut bundle,
        );
        packed.failed.is_empty().then_some((present, bundle))
    });
    let (mut keyring, mut answers) = (Keyring::new(file.feed, file.lowest_serial), Vec::new());
    keyring.admit(&present.latest().unwrap().delegation).unwrap();
    for claim in Bundle::new(&bundle) {
        let Ok(Claim::Update { anchor, update, .. }) = claim else { panic!("{claim:?}") };
        answers.extend(subscription.accept(&mut keyring, &anchor, &update).unwrap());
    }
    let Content::Trades(change) = answers[0].content() else { panic!("no trades") };
    assert!(change.added.iter().any(|trade| trade.seq.0 == ack.first_seq));
}

/// Also returns the acknowledgement of a trade in that page.
fn salvage_a_survivors_open_page() -> (Scene, Ack) {
    let mut scene = Scene::listed(&[]);
    let (listed, inner) = (scene.relay.listed.clone(), scene.relay.inner.clone());
    scene.relay.follower = None;
    let retention = Retention { trades_epochs: PAGE_EPOCHS, pages_epochs: PAGE_EPOCHS };
    scene.relay.follower = Some(follow(&scene.cluster, &listed, &inner, retention));
    let ([a, b, survivor], ack) = loop {
        let roles @ [_, _, survivor] = scene.cluster.roles();
        let ack = scene.cluster.stream("open").publish(1);
        eventually("it has signed them", || {
            (scene.cluster.status(survivor).next_epoch > ack.epoch).then_some(())
        });
        scene.cluster.stop(survivor);
        // The page must not have ended meanwhile.
        if (scene.last_signed().0 + 4) / PAGE_EPOCHS == ack.epoch / PAGE_EPOCHS {
            break (roles, ack);
        }
        scene.cluster.restart(survivor);
        scene.cluster.wait_until_all_serve();
    };
    let page = ack.epoch / PAGE_EPOCHS;
    eventually("the relay has deleted them", || has_let_go(&scene.cluster, &inner, page).then_some(()));
    halt_while_level(&scene.cluster, &inner);
    scene.lose_as_cut(&[a, b]);
    scene.cluster.erase_witnesses();
    scene.cluster.restart(survivor);
    scene.restore(&[a, b]);
    let salvaged = scene.cluster.recovered().unwrap().salvaged;
    let file =
        std::fs::read(&salvaged.iter().find(|file| file.page == page).expect("they are salvaged").path);
    let (trades, _) =
        tickproof_exchange::salvaged_trades(&scene.cluster.feed_file().feed, &file.unwrap()).unwrap();
    assert!(trades.iter().any(|trade| trade.seq.0 == ack.first_seq));
    (scene, ack)
}

#[derive(PartialEq)]
enum Trouble {
    None,
    SameKey,
    RetiredKey,
    Bust,
    LaterBust,
}

/// Five trades have only the signature of the backup's key for their proof. They must reach `salvage/`, and no member.
fn salvage_from_within_a_gap(trouble: Trouble) {
    let stopped = fresh_addresses().address;
    let mut scene = Scene::listed(std::slice::from_ref(&stopped));
    let (listed, inner) = (scene.relay.listed.clone(), scene.relay.inner.clone());
    scene.relay.follower = None;
    let retention = Retention { trades_epochs: PAGE_EPOCHS, pages_epochs: PAGE_EPOCHS };
    scene.relay.follower = Some(follow(&scene.cluster, &listed, &inner, retention));
    let (cluster, mut stream) = (&scene.cluster, scene.cluster.stream("after"));
    cluster.wait_for_compaction();
    let page = stream.publish(5).epoch / PAGE_EPOCHS;
    if trouble == Trouble::LaterBust {
        eventually("their page has ended", || {
            ALL.iter().any(|id| cluster.status(*id).next_epoch / PAGE_EPOCHS > page).then_some(())
        });
    }
    let busted = matches!(trouble, Trouble::Bust | Trouble::LaterBust)
        .then(|| cluster.amend(&cluster.amender("control"), &[bust(2)]).unwrap()[0].epoch / PAGE_EPOCHS);
    let feed = cluster.feed_file().feed;
    let early = follow(cluster, &stopped, &stopped, Retention::FOR_EVER);
    eventually("it has them in a file", || {
        let report =
            cluster.runtime.block_on(inspect(&feed, &stopped)).ok().filter(|it| it.missing_files == 0)?;
        Some(report.newest?.1.head.epoch.0 / PAGE_EPOCHS).filter(|end| *end > busted.unwrap_or(page) + 2)
    });
    drop(early);
    // It may have gone on since that report.
    let stored = Forest::open(cluster.dir.path().join(&stopped), feed, Retention::FOR_EVER);
    let end = stored.unwrap().unwrap().view().end().0 / PAGE_EPOCHS;
    if trouble != Trouble::SameKey {
        let serial = cluster.runtime.block_on(cluster.operator().rotate_key(DEFAULT_KEY_LIFE)).unwrap();
        (trouble == Trouble::RetiredKey).then(|| cluster.operator().retire_keys_below(serial).unwrap());
    }
    cluster.wait_for_compaction();
    eventually("the other has let a later page go", || {
        stream.publish(1);
        crate::relay::has_let_go(cluster, &inner, end + 2).then_some(())
    });
    drop(stream);
    halt_while_level(cluster, &inner);
    scene.lose_as_cut(&ALL);
    scene.cluster.erase_witnesses();

    // Its trades no longer reach back to the backup, from which they could be followed.
    let retention = Retention { trades_epochs: (end - page + 1) * PAGE_EPOCHS, ..Retention::FOR_EVER };
    drop(follow(&scene.cluster, &stopped, &stopped, retention));
    let config = Config::new(scene.cluster.feed_file(), scene.cluster.dir.path().join(&stopped));
    let early = Follower::start(config, |_| {}).unwrap();
    early.listen(TcpListener::bind(&stopped).unwrap()).unwrap();
    scene.restore(&ALL);
    let Recovered { salvaged, .. } = scene.cluster.recovered().unwrap();
    let has_them =
        |id: &NodeId| scene.cluster.history(*id).contains_key(&FileId { kind: Kind::Trades, page });
    let file = salvaged.iter().find(|file| file.page == page).expect("the trades are given up");
    let trades = tickproof_exchange::salvaged_trades(&feed, &std::fs::read(&file.path).unwrap())
        .unwrap()
        .0
        .into_iter();
    assert!(trades.map(|trade| trade.seq.0).eq(6..=10) && file.relays.contains(&stopped));
    if let Some(page) = busted {
        let file = salvaged.iter().find(|file| file.page == page).expect("the bust is given up");
        let (_, amendments) =
            tickproof_exchange::salvaged_trades(&feed, &std::fs::read(&file.path).unwrap()).unwrap();
        assert_eq!(amendments[0].was.seq.0, 2);
    }
    assert_eq!(ALL.into_iter().filter(has_them).count(), 0, "a signature alone vouches for history");
}
