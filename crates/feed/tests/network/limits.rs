//! What strangers and bad input can and cannot do to a server.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::{Digest, Epoch};
use tickproof_feed::wire::{self, Hello, Lack, Refusal, Reply, Request};
use tickproof_feed::{Limits, inspect};
use tickproof_forest::{FileId, Kind};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::rig::{Exchange, Market, Network, eventually};

async fn stranger(exchange: &Exchange, link: bool) -> TcpStream {
    let hello = Hello { feed: exchange.file.feed.id, node: 1, port: 0, link };
    wire::connect(&exchange.file.upstreams[0], hello).await.unwrap()
}

/// The first reply that `pick` wants, or `None` if the connection ends first.
async fn reply<T>(socket: &mut TcpStream, pick: impl Fn(Reply) -> Option<T>) -> Option<T> {
    loop {
        let frame = wire::read_frame(socket, wire::MAX_LINK_BYTES).await.ok()?;
        if let Some(picked) = pick(Reply::decode(&frame).unwrap()) {
            return Some(picked);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn strangers_that_take_all_they_can_leave_a_listed_relay_its_feed_and_its_nonces() {
    let limits = Limits { slots: 2, strangers: 12, ..Limits::EXCHANGE };
    let mut network = Network::new(1, 1, [limits, Limits::RELAY], Market::SMALL);
    let mut slots = 0;
    for _ in 0..12 {
        let mut socket = stranger(&network.exchange, true).await;
        socket.write_all(&Request::Follow { urgent: true }.frame()).await.unwrap();
        let held =
            reply(&mut socket, |reply| if let Reply::Slot(held) = reply { Some(held) } else { None }).await;
        slots += usize::from(held.unwrap());
        tokio::spawn(async move {
            let (mut reader, mut writer) = socket.split();
            let flood = async {
                let roots =
                    || Request::Nonces((0..wire::MAX_ROOTS).map(|_| Digest(rand::random())).collect());
                while writer.write_all(&roots().frame()).await.is_ok() {}
            };
            let mut sink = tokio::io::sink();
            let _ = tokio::join!(flood, tokio::io::copy(&mut reader, &mut sink));
        });
    }
    assert_eq!(slots, 2);
    assert_eq!(
        reply(&mut stranger(&network.exchange, true).await, Some).await,
        Some(Reply::Refused(Refusal::Full))
    );

    let (start, taken) = (network.exchange.view().end().0, network.exchange.total("nonce_roots_taken"));
    network.start(0, None);
    let (exchange, relay, (done, answer)) = (&network.exchange, network.relay(0), mpsc::channel());
    relay.follower.prove(vec![Digest([1; 32])], move |proofs| _ = done.send(proofs)).unwrap();
    answer.recv_timeout(Duration::from_secs(60)).unwrap();
    eventually("the relay has a stranger's slot", || relay.metric("depth") == 1.0);
    relay.passes(exchange, 5);
    let taken = exchange.total("nonce_roots_taken") - taken;
    let epochs = exchange.view().end().0 - start + 2;
    assert!(taken > 0.0 && taken <= 1030.0 * epochs as f64, "{taken} roots in {epochs} epochs");
    assert_eq!(exchange.total("followers"), 2.0);
}

#[tokio::test]
async fn opening_links_without_end_is_held_to_a_rate() {
    let (exchange, started) = (Exchange::small(1), std::time::Instant::now());
    for _ in 0..600 {
        assert!(reply(&mut stranger(&exchange, true).await, Some).await.is_some());
    }
    // Strangers may open 250 a second, and a quarter of a second's at once.
    assert!(started.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
async fn bad_requests_end_their_connection_and_nothing_else() {
    let exchange = Exchange::small(1);
    let (feed, node) = (exchange.file.feed, &exchange.file.upstreams[0]);
    let too_many_roots = Request::Nonces(vec![Digest::default(); wire::MAX_ROOTS + 1]).frame();
    for link in [false, true] {
        let misplaced = if link { Request::Checkpoint } else { Request::Unfollow }.frame();
        for bytes in [&[0xff; 4][..], &[0; 4], &[1, 0, 0, 0, 99], &too_many_roots, &misplaced] {
            let mut socket = stranger(&exchange, link).await;
            socket.write_all(bytes).await.unwrap();
            assert_eq!(reply(&mut socket, |_| None::<()>).await, None);
        }
    }
    let other = tickproof_core::Feed { id: Digest::default(), ..feed };
    assert_eq!(inspect(&other, node).await.unwrap_err().to_string(), "it serves another feed");

    let lack = |reply| if let Reply::Lacking(lack) = reply { Some(lack) } else { None };
    let far_file = Request::File(FileId { kind: Kind::Trades, page: Epoch::MAX.0 });
    for (link, request) in [(true, Request::Want { from: Epoch(1 << 40), to: Epoch::MAX }), (false, far_file)]
    {
        let mut socket = stranger(&exchange, link).await;
        socket.write_all(&request.frame()).await.unwrap();
        assert_eq!(reply(&mut socket, lack).await, Some(Lack::Missing));
    }
    let _silent = TcpStream::connect(node).await.unwrap();
    assert_eq!(inspect(&feed, node).await.unwrap().depth, Some(0));
    eventually("silent connections are closed", || exchange.total("connections") == 0.0);
}

#[tokio::test]
async fn changed_and_cut_frames_decode_to_an_error_or_to_what_they_say() {
    let exchange = Exchange::small(1);
    let mut socket = stranger(&exchange, true).await;
    let requests = [Request::Follow { urgent: false }, Request::Nonces(vec![Digest([3; 32])]), Request::Ping];
    let mut frames: Vec<Bytes> = requests.iter().map(Request::frame).collect();
    socket.write_all(&frames.concat()).await.unwrap();
    while !matches!(Reply::decode(frames.last().unwrap()), Ok(Reply::Time(_))) {
        frames.push(wire::read_frame(&mut socket, wire::MAX_LINK_BYTES).await.unwrap());
    }
    let report = inspect(&exchange.file.feed, &exchange.file.upstreams[0]).await.unwrap();
    frames.push(Reply::Report(Box::new(report)).frame());
    for frame in &frames {
        for (index, change) in
            (4..frame.len()).flat_map(|index| [1, 0x80, 0xff].map(|change| (index, change)))
        {
            let mut changed = frame.to_vec();
            changed[index] ^= change;
            for bytes in [Bytes::from(changed), frame.slice(..index)] {
                let again = [
                    Reply::decode(&bytes).map(|it| it.frame()),
                    Request::decode(&bytes).map(|it| it.frame()),
                ];
                assert!(again.iter().flatten().all(|again| again[4..] == bytes[4..]));
            }
        }
    }
}
