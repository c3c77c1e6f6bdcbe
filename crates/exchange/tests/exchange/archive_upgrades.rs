//! A member that is upgraded while the archive is down keeps what that may lack.

use std::fs;

use tempfile::TempDir;
use tickproof_exchange::Topology;
use tickproof_feed::MAX_DATA_BYTES;
use tickproof_feed::wire::{Lack, Reply, Request, connect, read_reply, write_frame};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};

use crate::cluster::{Cluster, EPOCH_MS, eventually, fresh_addresses};
use crate::relay::{Relay, first_start};
use crate::scene::ALL;

/// Whether a trade expires within so many `pages` of the upgrade, at a member that keeps two. Release 0.4.0 has left the
/// archive's address in the member's record of own relays, followed by `entry`.
fn expires_after_an_upgrade(is_named_by_init: bool, entry: &str, pages: u64) -> bool {
    expires_after(is_named_by_init, entry, pages, |_, _| {})
}

/// The same, if the member `learns` more of that address once it runs.
fn expires_after(is_named_by_init: bool, entry: &str, pages: u64, learns: fn(&Cluster, &str)) -> bool {
    let (dir, [listed, archive]) = (TempDir::new().unwrap(), [(); 2].map(|()| fresh_addresses().address));
    let topology = Topology {
        epoch_ms: EPOCH_MS,
        exchange: ALL.map(|_| fresh_addresses()).into(),
        relays: vec![listed],
        archive: is_named_by_init.then(|| archive.clone()),
        ..Topology::default()
    };
    tickproof_exchange::init(dir.path(), &topology).unwrap();
    let config = dir.path().join("exchange-0/node.toml");
    fs::write(&config, format!("retention_s = 1\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    let mut cluster = Cluster::of(dir);
    let relay = Relay::start(&cluster, 0);
    relay.listen();
    first_start(&mut cluster, &ALL, std::slice::from_ref(&archive));
    relay.wait_until_ready();
    let lineage = cluster.data_dir(0).join("forest/lineage");
    eventually("it has stored a page", || (lineage.exists() && !cluster.history(0).is_empty()).then_some(()));

    cluster.stop(0);
    fs::remove_file(lineage).unwrap();
    fs::write(cluster.data_dir(0).join("own-relays.txt"), format!("{archive} {entry}\n")).unwrap();
    cluster.restart(0);
    cluster.wait_until_all_serve();
    learns(&cluster, &archive);
    // Pages without trades may pass for an outage, which does not count.
    let mut stream = cluster.stream("upgraded");
    let page = stream.publish(1).epoch / PAGE_EPOCHS;
    let (feed, member) = (cluster.feed_file().feed, cluster.node_file(0).addresses.feed);
    let ask = async || {
        let mut socket = connect(&member, (feed.id, 0), false, None).await.ok()?;
        write_frame(&mut socket, &Request::File(FileId { kind: Kind::Trades, page }).frame()).await.ok()?;
        Some(matches!(read_reply(&mut socket, MAX_DATA_BYTES).await.ok()?, Reply::Lacking(Lack::Expired)))
    };
    std::iter::repeat_with(|| stream.publish(1).epoch / PAGE_EPOCHS)
        .take_while(|now| *now < page + pages)
        .any(|_| cluster.runtime.block_on(ask()) == Some(true))
}

#[test]
#[ignore = "long"]
fn it_keeps_its_trades_for_the_archive_that_init_has_named() {
    assert!(!expires_after_an_upgrade(true, "0", 7));
}

#[test]
#[ignore = "long"]
fn but_not_if_that_has_been_removed() {
    assert!(expires_after_an_upgrade(true, "5 removed", 60));
}

/// Its folder is then that of a feed which has one relay of its own and has declined an archive.
#[test]
#[ignore = "long"]
#[should_panic(expected = "trades that the archive lacks have expired")]
fn known_issue_and_for_one_that_was_set_up_later() {
    assert!(!expires_after_an_upgrade(false, "5", 60), "trades that the archive lacks have expired");
}

/// The member was down when 0.4.0 declined the archive. That release recorded only a removal, as for a move.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it keeps files for an archive that is declined")]
fn known_issue_nor_if_it_hears_of_that_removal_only_afterwards() {
    let learns = |cluster: &Cluster, archive: &str| {
        cluster.runtime.block_on(cluster.operator().remove_own_relay(archive)).unwrap();
    };
    assert!(expires_after(true, "0", 7, learns), "it keeps files for an archive that is declined");
}
