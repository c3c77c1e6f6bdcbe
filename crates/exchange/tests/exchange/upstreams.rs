//! The feed's upstreams follow the members.

use tickproof_feed::wire::{self, Reply, Request};

use crate::cluster::{Cluster, eventually, fresh_addresses};

/// They share out the relays by that list, and relays learn it from them.
#[test]
fn members_tell_the_feed_who_they_are_after_a_replacement() {
    let mut cluster = Cluster::start(3);
    let (mut operator, before) = (cluster.operator(), cluster.feed_file().upstreams);
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(3);
    cluster.runtime.block_on(operator.replace_member(0, 3)).unwrap();
    let file = cluster.feed_file();
    assert_ne!(file.upstreams, before);
    for member in &file.upstreams {
        let ask = async || {
            let mut socket = wire::connect(member, (file.feed.id, 0), false, None).await.ok()?;
            wire::write_frame(&mut socket, &Request::Upstreams.frame()).await.ok()?;
            wire::read_reply(&mut socket, wire::MAX_REQUEST_BYTES).await.ok()
        };
        eventually("it names the new members", || {
            cluster.runtime.block_on(ask()).filter(|reply| *reply == Reply::Upstreams(file.upstreams.clone()))
        });
    }
}
