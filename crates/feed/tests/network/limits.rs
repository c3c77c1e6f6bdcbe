//! What strangers and rivals can take, and what they cannot.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch};
use tickproof_feed::wire::{self, Channel, Lack, Receipt, Refusal, Reply, Request, Welcome};
use tickproof_feed::{CallError, Credentials, Holder, Limits, inspect};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::rig::{Exchange, MEMBERS_SECRET, Market, Relay, eventually, listener};

async fn connect(exchange: &Exchange, link: bool, credentials: Option<&Credentials>) -> TcpStream {
    wire::connect(&exchange.file.upstreams[0], (exchange.file.feed.id, 1), link, credentials).await.unwrap()
}

#[test]
#[ignore = "long"]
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
async fn another_feed_and_another_version_are_turned_away() {
    let exchange = Exchange::small(1);
    let (feed, node) = (exchange.file.feed, &exchange.file.upstreams[0]);
    let foreign = inspect(&tickproof_core::Feed { id: Digest([1; 32]), ..feed }, node).await;
    assert!(matches!(foreign, Err(CallError::Refused(Refusal::OtherFeed))));
    let extended = |request: Request, tail: &[u8]| {
        let payload = [&request.frame()[4..], tail].concat();
        [&(payload.len() as u32).to_le_bytes()[..], &payload].concat()
    };
    let hello = |tail| extended(Request::Hello(wire::Hello::new(feed.id, 0, false)), tail);
    let answer_to = async |preamble: &[u8], hello: Vec<u8>, call: Vec<u8>| {
        let mut socket = TcpStream::connect(node).await.unwrap();
        socket.write_all(&[preamble, &hello, &call].concat()).await.unwrap();
        wire::read_reply(&mut socket, usize::MAX).await
    };
    let (odd, even, cut_short) = (&[99, 1, 7], &[98, 1, 7], &[99, 2, 7]);
    assert!(matches!(
        answer_to(b"TPF3", hello(odd), extended(Request::Report, odd)).await,
        Ok(Reply::Report(_))
    ));
    for (preamble, hello, call) in [
        (b"TPF1", hello(&[]), vec![]),
        (b"TPF9", hello(&[]), vec![]),
        (b"TPF3", hello(even), vec![]),
        (b"TPF3", hello(cut_short), vec![]),
        (b"TPF2", hello(&[]), extended(Request::Report, even)),
        (b"TPF2", hello(&[]), vec![1, 0, 0, 0, 255]),
    ] {
        assert!(matches!(answer_to(preamble, hello, call).await, Err(CallError::Refused(Refusal::Version))));
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_bad_request_ends_its_connection_and_nothing_else() {
    let exchange = Exchange::small(1);
    let too_many_roots = Request::Nonces(vec![Digest::default(); wire::MAX_ROOTS + 1]).frame();
    for link in [false, true] {
        let (misplaced, alive) = if link {
            (Request::Checkpoint, Request::Receipt(Receipt::default()))
        } else {
            (Request::Follow(Epoch(0)..Epoch::MAX), Request::Report)
        };
        for bytes in [&[0xff; 4][..], &[0; 4], &[1, 0, 0, 0, 99], &too_many_roots, &misplaced.frame()] {
            let (mut socket, mut replies) = (connect(&exchange, link, None).await, 0);
            socket.write_all(&alive.frame()).await.unwrap();
            wire::read_reply(&mut socket, 4096).await.unwrap();
            socket.write_all(bytes).await.unwrap();
            while socket.write_all(&alive.frame()).await.is_ok()
                && wire::read_reply(&mut socket, 4096).await.is_ok()
            {
                replies += 1;
                assert!(replies < 30, "{bytes:?} was borne");
            }
        }
    }
    let far_file = Request::File(FileId { kind: Kind::Trades, page: Epoch::MAX.0 });
    for request in [Request::Epochs(Epoch(1 << 40)..Epoch::MAX), far_file] {
        let mut socket = connect(&exchange, false, None).await;
        socket.write_all(&request.frame()).await.unwrap();
        assert_eq!(wire::read_reply(&mut socket, 4096).await.unwrap(), Reply::Lacking(Lack::Missing));
    }
    let (node, mut silent_link) = (&exchange.file.upstreams[0], connect(&exchange, true, None).await);
    let mut silent = TcpStream::connect(node).await.unwrap();
    for socket in [&mut silent, &mut silent_link] {
        timeout(Duration::from_secs(30), socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
    assert_eq!(inspect(&exchange.file.feed, node).await.unwrap().depth, Some(0));
}

#[tokio::test]
#[ignore = "long"]
async fn opening_links_without_end_is_held_to_a_rate() {
    let (exchange, started) = (Exchange::small(1), Instant::now());
    for _ in 0..200 {
        wire::read_reply(&mut connect(&exchange, true, None).await, 4096).await.unwrap();
    }
    // Strangers may open 80 a second, and a quarter of a second's at once.
    assert!(started.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
#[ignore = "long"]
async fn a_flood_from_an_upstream_is_read_slowly_and_the_more_so_the_longer_its_frames() {
    let exchange = Exchange::small(1);
    // The longer is no epoch that the relay wants, so it is not a lie.
    let long = Reply::Epoch(Epoch::MAX.into(), vec![0; 1 << 20].into());
    for (frame, per_s) in [(Reply::Sent(Epoch(0).into()).frame(), 2000.0), (long.frame(), 120.0)] {
        let upstream = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _relay = Relay::of(&exchange, &[&upstream.local_addr().unwrap().to_string()]);
        let (mut socket, started) = (upstream.accept().await.unwrap().0, Instant::now());
        let welcome = Reply::Welcome(Welcome { key: 1, port: 0, stranger: false });
        // A quarter of a second's may pass at once. The refusal shows when all before it have been read.
        let flood = [
            welcome.frame().into(),
            frame.repeat(per_s as usize),
            Reply::Refused(Refusal::Full).frame().into(),
        ];
        socket.write_all(&flood.concat()).await.unwrap();
        let _ = socket.read_to_end(&mut Vec::new()).await;
        assert!(started.elapsed() > Duration::from_millis(700), "{per_s}: {:?}", started.elapsed());
    }
}

#[tokio::test]
async fn changed_and_cut_frames_decode_to_an_error_or_to_what_they_say() {
    let exchange = Exchange::small(1);
    let mut socket = connect(&exchange, true, None).await;
    let requests = [
        Request::Follow(Epoch(0)..Epoch::MAX),
        Request::Repair(Epoch(0).into(), 3),
        Request::Nonces(vec![Digest([3; 32])]),
    ];
    let mut frames = Vec::from_iter(requests.iter().map(Request::frame));
    socket.write_all(&frames.concat()).await.unwrap();
    while !matches!(Reply::decode(frames.last().unwrap()), Ok(Reply::Time(_))) {
        frames.push(wire::read_frame(&mut socket, usize::MAX).await.unwrap());
    }
    let report = inspect(&exchange.file.feed, &exchange.file.upstreams[0]).await.unwrap();
    let answer = exchange.credentials("a:1", Holder::Company, 1).answer(&Digest([1; 32]), Default::default());
    frames.extend([Reply::Report(Box::new(report)).frame(), Request::Answer(Box::new(answer)).frame()]);
    for frame in &frames {
        for (index, change) in
            (4..frame.len()).flat_map(|index| [1, 0x80, 0xff].map(|change| (index, change)))
        {
            let mut changed = frame.to_vec();
            changed[index] ^= change;
            for bytes in [changed.into(), frame.slice(..index)] {
                let again = [
                    Reply::decode(&bytes).map(|it| it.frame()),
                    Request::decode(&bytes).map(|it| it.frame()),
                ];
                // What is left over may be extensions that are skipped.
                assert!(again.iter().flatten().all(|again| bytes[4..].starts_with(&again[4..])));
            }
        }
    }
}

#[tokio::test]
async fn a_frame_may_be_as_long_as_its_limit_and_must_be_whole() {
    let frame = Reply::Part(vec![0; 99].into()).frame();
    assert_eq!(wire::read_frame(&mut &frame[..], 100).await.unwrap(), frame);
    assert!(wire::read_frame(&mut &frame[..], 99).await.is_err());
    assert!(wire::read_frame(&mut &frame[..103], 100).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_trickles_is_given_up_and_a_merely_slow_one_is_not() {
    for (bytes_per_s, is_read) in [(120_000, true), (60_000, false)] {
        let (mut near, mut far) = tokio::io::duplex(1 << 20);
        let frame = Reply::Part(vec![0; 1_000_000].into()).frame();
        tokio::spawn(async move {
            for chunk in frame.chunks(bytes_per_s) {
                let _ = far.write_all(chunk).await;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        assert_eq!(wire::read_frame(&mut near, usize::MAX).await.is_ok(), is_read);
    }
}
