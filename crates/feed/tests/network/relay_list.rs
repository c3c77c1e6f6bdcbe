//! How the operator's list spreads.

use tickproof_core::RootKey;
use tickproof_feed::{inspect, offer_relays};
use tickproof_protocol::RelayList;

use crate::rig::{Exchange, Relay, eventually};

#[tokio::test]
async fn a_list_given_to_any_node_reaches_all_and_outlasts_a_restart() {
    let exchange = Exchange::small(2);
    let (feed, nodes) = (&exchange.file.feed, &exchange.file.upstreams);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    let list = |serial| RelayList::sign(feed, &exchange.root, serial, vec![first.address.clone()]);

    for (serial, node) in [(1, &nodes[0]), (2, &second.address)] {
        assert_eq!(offer_relays(feed, node, &list(serial)).await.unwrap().relays, Some(list(serial)));
        eventually("all have it", || {
            [&first, &second].iter().all(|relay| relay.seen.lock().list_serial == serial)
                && exchange.total("relay_list_serial") == 2.0 * serial as f64
        });
    }
    second.passes(&exchange, 2);

    let forged = RelayList::sign(feed, &RootKey::new(&[9; 32]), 3, Vec::new());
    assert!(offer_relays(feed, &nodes[0], &forged).await.is_err());
    assert_eq!(offer_relays(feed, &nodes[0], &list(1)).await.unwrap().relays, Some(list(2)));

    let (_silent, nowhere) = crate::rig::listener();
    let alone = Relay::in_folder(&exchange, &[&nowhere], second.stop());
    assert_eq!(inspect(feed, &alone.address).await.unwrap().relays, Some(list(2)));
    eventually("its relay is told", || alone.seen.lock().list_serial == 2);
}
