//! What strangers and rivals can take, and what they cannot.

use std::net::UdpSocket;

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch};
use tickproof_feed::wire::{self, Channel, Lack, Receipt, Refusal, Reply, Request};
use tickproof_feed::{CallError, Credentials, Holder, Limits, inspect};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{Exchange, MEMBERS_SECRET, Market, Relay, eventually, listener};

async fn connect(exchange: &Exchange, link: bool, credentials: Option<&Credentials>) -> TcpStream {
    wire::connect(&exchange.file.upstreams[0], (exchange.file.feed.id, 1), link, credentials).await.unwrap()
}

#[test]
fn a_stranger_without_a_slot_keeps_up_by_calls_and_takes_one_that_comes_free() {
    let exchange = Exchange::new(1, Limits { slots: 1, ..Limits::EXCHANGE }, Market::SMALL, Vec::new());
    exchange.run(true);
    let first = Relay::of(&exchange, &[]);
    eventually("it has the slot", || exchange.total("followers") == 1.0);
    let second = Relay::of(&exchange, &[]);
    second.passes(&exchange, 10);
    assert!(exchange.total("followers") <= 1.0 && exchange.total("history_bytes") > 0.0);
    drop(first);
    second.passes(&exchange, 15);
    eventually("the other has it", || second.metric("depth") == 1.0 && exchange.total("followers") == 1.0);
    assert_eq!(second.jumps(), 0);
}

#[tokio::test]
async fn a_crowd_of_strangers_takes_no_listed_relays_link_and_shuts_nobody_out() {
    let (port, address) = listener();
    let exchange = Exchange::new(
        1,
        Limits { connections: 16, ..Limits::EXCHANGE },
        Market::SMALL,
        vec![address.clone()],
    );
    exchange.run(true);
    let credentials = Some(exchange.credentials(&address, Holder::Company, 1));
    let relay = Relay::start(&exchange.file, port, TempDir::new().unwrap(), |config| {
        config.credentials = credentials
    });
    relay.passes(&exchange, 2);
    let mut crowd = Vec::new();
    for index in 0..40 {
        crowd.push(TcpStream::connect(&exchange.file.upstreams[0]).await.unwrap());
        crowd.push(connect(&exchange, index % 2 == 0, None).await);
    }
    relay.passes(&exchange, 2);
    assert!(exchange.total("refusals") > 0.0 && exchange.total("connections") <= 9.0);
    inspect(&exchange.file.feed, &exchange.file.upstreams[0]).await.unwrap();
    assert_eq!(relay.jumps(), 0);
}

#[tokio::test]
async fn those_that_call_for_files_and_read_none_hold_up_only_themselves() {
    let market = Market { trades_per_epoch: 6000, ..Market::SMALL };
    let exchange = Exchange::new(1, Limits::EXCHANGE, market, vec!["greedy:1".into(), "honest:1".into()]);
    exchange.advance(PAGE_EPOCHS);
    let call = Request::File(FileId { kind: Kind::Trades, page: 0 }).frame();
    let [greedy, honest] =
        ["greedy:1", "honest:1"].map(|address| exchange.credentials(address, Holder::Company, 1));
    let mut unread = Vec::new();
    for credentials in [Some(&greedy), None].repeat(40) {
        let mut socket = connect(&exchange, false, credentials).await;
        let _ = socket.write_all(&call.repeat(50)).await;
        unread.push(socket);
    }
    for credentials in [honest, Credentials::of_member("member:1", &MEMBERS_SECRET)] {
        let mut socket = connect(&exchange, false, Some(&credentials)).await;
        socket.write_all(&call).await.unwrap();
        let reply = wire::read_reply(&mut socket, usize::MAX).await.unwrap();
        assert!(matches!(reply, Reply::Data(_)), "{:?}", matches!(reply, Reply::Lacking(Lack::Busy)));
    }
}

#[tokio::test]
async fn datagrams_go_only_to_the_address_that_opened_the_link() {
    let exchange = Exchange::small(1);
    let mut socket = connect(&exchange, true, None).await;
    let Ok(Reply::Welcome(welcome)) = wire::read_reply(&mut socket, 4096).await else { panic!("no welcome") };
    let [own, other] = ["127.0.0.1:0", "127.0.0.2:0"].map(|address| UdpSocket::bind(address).unwrap());
    let (mut channel, receipt) = (Channel::new(welcome.key), Request::Receipt(Receipt::default()).frame());
    [&own, &other].iter().for_each(|udp| udp.set_nonblocking(true).unwrap());
    let mut heard = 0;
    while heard < 5 {
        // The other speaks last, so it would have the route.
        for udp in [&own, &other] {
            udp.send_to(&channel.send(&receipt, false).unwrap(), ("127.0.0.1", welcome.port)).unwrap();
            socket.write_all(&receipt).await.unwrap();
        }
        wire::read_reply(&mut socket, 4096).await.unwrap();
        heard += usize::from(own.recv(&mut [0; 1500]).is_ok());
        assert!(other.recv(&mut [0; 1500]).is_err());
    }
}

#[tokio::test]
async fn another_feed_another_version_and_a_misplaced_request_are_turned_away() {
    let exchange = Exchange::small(1);
    let (feed, node) = (exchange.file.feed, &exchange.file.upstreams[0]);
    let foreign = inspect(&tickproof_core::Feed { id: Digest([1; 32]), ..feed }, node).await;
    assert!(matches!(foreign, Err(CallError::Refused(Refusal::OtherFeed))));
    for (preamble, refusal) in [(b"TPF1", Refusal::OtherFeed), (b"TPF3", Refusal::Version)] {
        let (mut socket, mut answer) = (TcpStream::connect(node).await.unwrap(), Vec::new());
        socket.write_all(&[&preamble[..], &[1, 0, 0, 0, 0]].concat()).await.unwrap();
        socket.read_to_end(&mut answer).await.unwrap();
        assert_eq!(answer, Reply::Refused(refusal).frame());
    }
    for (link, request) in [(true, Request::Checkpoint), (false, Request::Follow(Some(Epoch(0))))] {
        let mut socket = connect(&exchange, link, None).await;
        socket.write_all(&request.frame()).await.unwrap();
        while wire::read_reply(&mut socket, 4096).await.is_ok() {
            let _ = socket.write_all(&Request::Receipt(Receipt::default()).frame()).await;
        }
    }
    assert_eq!(exchange.total("followers"), 0.0);
}
