//! What one subscriber or address may take, and that it may take what the manual says.

use std::net::{Ipv4Addr, SocketAddr, TcpStream};

use socket2::{Domain, Socket, Type};
use tickproof_core::Refusal;
use tickproof_protocol::{Entry, Request};

use crate::peer::{EVERYTHING, Peer, VWAP, hold};
use crate::source::{PATIENCE, Source, wait_until};

#[test]
fn one_address_cannot_take_every_file() {
    let source = Source::new(10);
    let relay = source.relay(|config| config.limits.files = 136);
    let connect = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((Ipv4Addr::new(127, 3, 0, 1), 0)).into()).unwrap();
        socket.connect(&relay.address().into()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        TcpStream::from(socket)
    };
    let silent = Vec::from_iter((0..120).map(connect));
    Peer::held(&source, &relay, VWAP);
    assert!(relay.metric("connections") < relay.metric("max_connections"));
    drop(silent);
}

#[test]
fn many_threads_have_room_for_an_update_above_one_threads_share() {
    let mut source = Source::new(20_000);
    source.trades_per_epoch = 10;
    let relay = source.relay(|config| (config.threads, config.limits.buffered_bytes) = (32, 4 << 20));
    let peer = Peer::held(&source, &relay, EVERYTHING);
    hold(&mut source, &mut [peer], 2);
}

/// The thread's time is compared with that for the same queries in the cheapest order.
#[test]
fn queries_come_and_go_in_any_order_at_the_same_cost() {
    const COUNT: u32 = 30_000;
    let source = Source::new(10);
    let relay = source.relay(|config| config.threads = 1);
    let cost = |is_cheap: bool| {
        let mut peer = Peer::connect(&source, &relay);
        peer.subscribe(VWAP, tickproof_core::Epoch(1_000_000));
        let (cursor, mut ids) = (peer.cursor(0), Vec::from_iter(10_000..10_000 + COUNT));
        if !is_cheap {
            ids.reverse();
        }
        let began = std::time::Instant::now();
        for ids in ids.chunks(200) {
            peer.want(
                ids.iter().map(|id| Entry { id: *id, lacking: false, cursor, text: VWAP }).collect(),
                None,
            );
        }
        let mut drops = Vec::new();
        ids.iter().rev().for_each(|id| Request::Drop(*id).encode_frame(&mut drops));
        peer.write(&drops);
        peer.want(vec![Entry { id: 1, lacking: false, cursor, text: "?" }], None);
        peer.expect_refusal(Some(1), Refusal::Invalid, "");
        let took = began.elapsed();
        wait_until("one query was left", || relay.metric("queries") == 1.0);
        drop(peer);
        wait_until("none was left", || relay.metric("queries") == 0.0);
        took
    };
    // A busy machine can only add to a time, so the least of several counts.
    let cheapest = cost(true);
    assert!((0..3).any(|_| cost(false) < 4 * cheapest), "the cheapest order took {cheapest:?}");
}
