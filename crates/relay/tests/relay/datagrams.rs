//! Updates by datagram: who gets them, and that losing, repeating and reordering them changes no result.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use socket2::{Domain, Socket, Type};
use tickproof_core::Answer;
use tickproof_core::wire::{self, MAX_DATAGRAM_BYTES, Ping, Repair, Reply, Request, Ticket, Verdict};
use tickproof_failover::{Action, Event, LinkId, Options, Start, Subscriber};

use crate::peer::{Note, Peer, VWAP, dial, hold};
use crate::source::{PATIENCE, Source, TestRelay, wait_until};

const TAG: [u8; 8] = *b"8 random";
const QUERIES: [&str; 3] = [
    VWAP,
    "SELECT high FROM trades WHERE symbol = 'S2' WINDOW 1s EVERY 300ms",
    "SELECT * FROM trades WHERE symbol = 'S3' AND price > 80 WINDOW 2s",
];

fn socket(ip: &str, relay: &TestRelay) -> UdpSocket {
    let socket = UdpSocket::bind((ip, 0)).unwrap();
    socket.connect(relay.address()).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn receive(socket: &UdpSocket) -> Option<Vec<u8>> {
    let mut buffer = [0; 65536];
    let length = socket.recv(&mut buffer).ok()?;
    assert!(length <= MAX_DATAGRAM_BYTES);
    Some(buffer[..length].to_vec())
}

/// What a datagram says, if it is one frame.
fn notice(datagram: &[u8]) -> Option<Reply<'_>> {
    frame_of(datagram).filter(|_| datagram.starts_with(&TAG))
}

/// The same, whatever its tag.
fn frame_of(datagram: &[u8]) -> Option<Reply<'_>> {
    let frames = datagram.get(TAG.len()..)?;
    let (frame, length) = wire::split_frame(frames, MAX_DATAGRAM_BYTES).ok()??;
    Reply::decode(frame).ok().filter(|_| length == frames.len())
}

/// Whether it is just a warning that the feed is late, as it is after any pause between steps.
fn is_warning(datagram: &[u8]) -> bool {
    matches!(frame_of(datagram), Some(Reply::Stalled | Reply::Late(_)))
}

/// The next datagram that is no warning.
fn receive_news(socket: &UdpSocket) -> Option<Vec<u8>> {
    std::iter::from_fn(|| receive(socket)).find(|datagram| !is_warning(datagram))
}

/// Waits for a datagram, gives its frames to `peer`, and returns its length.
fn take_datagram(peer: &mut Peer, socket: &UdpSocket) -> usize {
    let mut datagram = Vec::new();
    wait_until("a datagram came", || receive_news(socket).map(|bytes| datagram = bytes).is_some());
    let mut frames = datagram.strip_prefix(&TAG).unwrap();
    while let Some((frame, length)) = wire::split_frame(frames, MAX_DATAGRAM_BYTES).unwrap() {
        peer.take(frame);
        frames = &frames[length..];
    }
    datagram.len()
}

#[test]
fn updates_go_only_to_an_address_that_proved_that_it_asked() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    let mut peer = Peer::held(&source, &relay, VWAP);
    peer.send(&Request::Datagrams(TAG));
    let Note::Ticket(ticket) = peer.note() else { panic!("no ticket") };
    let [stranger, guesser, own] = ["127.0.0.2", "127.0.0.1", "127.0.0.1"].map(|ip| socket(ip, &relay));
    let mut guess = ticket;
    guess[15] ^= 1;
    stranger.send(&wire::knock(&ticket)).unwrap();
    for junk in [wire::knock(&guess), wire::knock(&[255; 16]), vec![], vec![7; 5000]] {
        guesser.send(&junk).unwrap();
    }
    own.send(&wire::knock(&ticket)).unwrap();
    assert!(take_datagram(&mut peer, &own) < wire::knock(&ticket).len());
    let Note::Ticket(challenge) = peer.note() else { panic!("no challenge") };

    peer.send(&Request::Confirm(ticket));
    hold(&mut source, std::slice::from_mut(&mut peer), 5);
    assert_eq!(receive(&own), None);

    peer.send(&Request::Confirm(challenge));
    peer.probe();
    for _ in 0..5 {
        source.step(1);
        take_datagram(&mut peer, &own);
    }
    // Too large for one datagram.
    source.trades_per_epoch = 3000;
    peer.subscribe("SELECT * FROM trades WINDOW 100ms", source.newest());
    peer.follow(&source);
    hold(&mut source, &mut [peer], 5);
    assert_eq!([receive(&stranger), receive(&guesser), receive_news(&own)], [None, None, None]);
}

#[test]
fn a_datagram_is_never_longer_than_a_packet_of_its_connection() {
    let mut source = Source::new(200);
    let relay = source.relay(|_| {});
    let mut peers = [1200, 8000].map(|segment_bytes| {
        let tcp = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        tcp.set_tcp_mss(segment_bytes).unwrap();
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        tcp.connect(&relay.address().into()).unwrap();
        let (mut peer, udp) = (Peer::over(&source, tcp), socket("127.0.0.1", &relay));
        peer.subscribe("SELECT * FROM trades WINDOW 100ms", source.newest());
        peer.follow(&source);
        peer.send(&Request::Datagrams(TAG));
        let Note::Ticket(ticket) = peer.note() else { panic!("no ticket") };
        udp.send(&wire::knock(&ticket)).unwrap();
        take_datagram(&mut peer, &udp);
        let Note::Ticket(challenge) = peer.note() else { panic!("no challenge") };
        peer.send(&Request::Confirm(challenge));
        peer.probe();
        (peer, udp)
    });
    let [(narrow, narrow_udp), (wide, wide_udp)] = &mut peers;
    for _ in 0..5 {
        source.step(1);
        narrow.follow(&source);
        assert!((1200..8000).contains(&take_datagram(wide, wide_udp)));
    }
    assert_eq!(receive_news(narrow_udp), None);
    [narrow, wide].iter().for_each(|peer| peer.assert_exact(&source));
}

/// A subscriber that takes datagrams, with its socket and its ticket.
fn by_datagram(source: &Source, relay: &TestRelay) -> (Peer, UdpSocket, Ticket) {
    let (mut peer, udp) = (Peer::held(source, relay, VWAP), socket("127.0.0.1", relay));
    peer.send(&Request::Datagrams(TAG));
    let Note::Ticket(ticket) = peer.note() else { panic!("no ticket") };
    udp.send(&wire::knock(&ticket)).unwrap();
    take_datagram(&mut peer, &udp);
    let Note::Ticket(challenge) = peer.note() else { panic!("no challenge") };
    peer.send(&Request::Confirm(challenge));
    peer.probe();
    (peer, udp, ticket)
}

/// Any sooner, the relay would take it that a request had crossed the update.
fn outlast_a_crossing() {
    std::thread::sleep(Duration::from_millis(100));
}

/// One update comes by datagram, and the next by the connection. If that overtakes, the subscriber drops it.
#[test]
fn an_update_that_may_have_overtaken_a_datagram_is_told_again() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    let (mut peer, udp, ticket) = by_datagram(&source, &relay);
    source.step(1);
    take_datagram(&mut peer, &udp);
    let known = source.newest().next();
    peer.send(&Request::Resend { id: 0, known });
    peer.probe();
    source.step(1);
    peer.follow(&source);
    outlast_a_crossing();
    udp.send(&Repair { ticket, id: 0, known }.encode()).unwrap();
    wait_until("it was told again", || relay.metric("resends_total") == 1.0);
}

#[test]
fn a_repair_by_datagram_is_answered_by_datagram_and_only_for_its_own_subscriber() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    let ((mut peer, own, ticket), other) = (by_datagram(&source, &relay), socket("127.0.0.1", &relay));
    source.step(1);
    wait_until("a datagram was lost", || receive_news(&own).is_some());
    let repair = Repair { ticket, id: 0, known: source.newest() };
    outlast_a_crossing();
    other.send(&repair.encode()).unwrap();
    let mut guess = ticket;
    guess[15] ^= 1;
    own.send(&Repair { ticket: guess, ..repair }.encode()).unwrap();
    outlast_a_crossing();
    assert_eq!(receive_news(&own), None);
    own.send(&repair.encode()).unwrap();
    take_datagram(&mut peer, &own);
    peer.follow(&source);
    peer.assert_exact(&source);

    // More often than the relay warns by itself.
    for _ in 0..20 {
        own.send(&Repair { known: source.newest().next(), ..repair }.encode()).unwrap();
        let late = |datagram: Vec<u8>| matches!(notice(&datagram), Some(Reply::Late(200..)));
        wait_until("an early request was told to wait", || receive(&own).is_some_and(late));
    }
    wait_until("one repair was counted", || relay.metric("resends_total") == 1.0);
    assert_eq!(receive(&other), None);
}

#[test]
fn a_subscriber_hears_that_the_feed_is_late_without_asking() {
    let mut source = Source::new(10);
    let upstream = source.relay(|_| {});
    let address = upstream.address();
    let relay = source.relay(|config| config.upstreams = vec![address.to_string()]);
    let (_peer, udp, _) = by_datagram(&source, &relay);
    source.step(1);
    // With no upstream alive it is no stall.
    drop(upstream);
    let late = |datagram: Vec<u8>| matches!(notice(&datagram), Some(Reply::Late(1000..)));
    wait_until("a warning came", || receive(&udp).is_some_and(late));
}

#[test]
fn a_ping_is_told_whether_the_relay_has_the_epoch_and_a_seat_in_fewer_bytes() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| config.limits.subscribers = 1);
    source.step(1);
    relay.catch_up(&source);
    let udp = socket("127.0.0.1", &relay);
    let ask = |needed| {
        let (ping, mut answer) = (Ping { tag: TAG, joins: false, needed: Some(needed) }.encode(), Vec::new());
        udp.send(&ping).unwrap();
        wait_until("an answer came", || receive(&udp).map(|bytes| answer = bytes).is_some());
        assert!(answer.len() < ping.len());
        Ping::read_answer(&answer).unwrap()
    };
    assert_eq!([source.newest(), source.newest().next()].map(ask), [(TAG, Verdict::Yes), (TAG, Verdict::No)]);
    let _seated = Peer::held(&source, &relay, VWAP);
    assert_eq!(ask(source.newest()), (TAG, Verdict::Elsewhere));
}

/// The real subscriber, behind a network that mistreats its datagrams.
struct Mistreated {
    subscriber: Subscriber,
    link: Option<(LinkId, TcpStream, UdpSocket)>,
    /// The chance that a datagram is lost, and that it comes late as well or instead.
    chance: f64,
    late: Vec<(Duration, Vec<u8>)>,
    /// TCP is not read before this, so that datagrams overtake it.
    stuck_until: Duration,
    queries: Vec<(&'static str, Vec<Answer>)>,
    datagrams: usize,
    /// That count whenever it asked over the connection to be told again. So, one for each spell of lost datagrams.
    resends: BTreeSet<usize>,
    /// How often it asked by datagram.
    repairs: usize,
}

impl Mistreated {
    fn new(source: &Source, queries: &[&'static str], chance: f64) -> Self {
        let options =
            Options { relays: Arc::from(["relay".into()]), datagrams: true, ..Options::new(&source.file) };
        let mut subscriber = Subscriber::new(options, rand::random());
        for query in queries {
            subscriber.subscribe(Arc::new(query.parse().unwrap()), Start::Now, Duration::ZERO).unwrap();
        }
        let queries = queries.iter().map(|query| (*query, Vec::new())).collect();
        Self {
            subscriber,
            link: None,
            chance,
            late: Vec::new(),
            stuck_until: Duration::ZERO,
            queries,
            datagrams: 0,
            resends: BTreeSet::new(),
            repairs: 0,
        }
    }

    fn run(&mut self, relay: &TestRelay, random: &mut StdRng, now: Duration) {
        if let Some((link, tcp, udp)) = &mut self.link {
            let mut buffer = [0; 65536];
            match (now >= self.stuck_until).then(|| tcp.read(&mut buffer)) {
                Some(Ok(count @ 1..)) => self.subscriber.handle_bytes(*link, &buffer[..count], now),
                Some(other) => assert_eq!(other.unwrap_err().kind(), ErrorKind::WouldBlock),
                None => {}
            }
            while let Some(datagram) = receive(udp) {
                self.datagrams += usize::from(!is_warning(&datagram));
                // The handshake's answer always arrives, or there would be nothing to test.
                if matches!(frame_of(&datagram), Some(Reply::Ticket(_))) || !random.random_bool(self.chance) {
                    self.subscriber.handle_datagram(&datagram, now);
                }
                if self.chance < 1.0 && random.random_bool(self.chance) {
                    self.late.push((now + Duration::from_millis(random.random_range(0..400)), datagram));
                    self.stuck_until = now + Duration::from_millis(random.random_range(0..250));
                }
            }
            for (_, datagram) in self.late.extract_if(.., |(at, _)| *at <= now) {
                self.subscriber.handle_datagram(&datagram, now);
            }
        }
        self.subscriber.handle_timeout(now);
        while let Some(event) = self.subscriber.poll_event(now) {
            match event {
                Event::Result { query, answer, .. } => self.queries[query.0 as usize].1.push(answer),
                Event::Stale { .. } => {}
                other => panic!("{other:?}"),
            }
        }
        while let Some(action) = self.subscriber.poll_action() {
            match (action, &mut self.link) {
                (Action::Connect { link, .. }, None) => {
                    let tcp = dial(relay);
                    tcp.set_nonblocking(true).unwrap();
                    self.link = Some((link, tcp, socket("127.0.0.1", relay)));
                }
                (Action::Send { link, bytes }, Some(open)) if open.0 == link => {
                    let frame = wire::split_frame(&bytes, MAX_DATAGRAM_BYTES).ok().flatten();
                    let request = frame.map(|(frame, _)| Request::decode(frame));
                    if matches!(request, Some(Ok(Request::Resend { id: 0, .. }))) {
                        self.resends.insert(self.datagrams);
                    }
                    open.1.write_all(&bytes).unwrap()
                }
                (Action::Knock { link, bytes }, Some(open)) if open.0 == link => {
                    self.repairs += usize::from(Repair::decode(&bytes).is_some_and(|repair| repair.id == 0));
                    open.2.send(&bytes).unwrap();
                }
                // A second connection never opens, so only repair can bring the results.
                _ => {}
            }
        }
    }
}

#[test]
fn loss_repeats_and_reordering_change_no_result() {
    let mut source = Source::new(100);
    let relay = source.relay(|_| {});
    let shapes = [&QUERIES[..1], &QUERIES[1..2], &QUERIES[2..], &QUERIES[..2]];
    let mut all: Vec<_> = (shapes.iter())
        .flat_map(|queries| {
            [0.0, 0.05, 0.3, 0.6, 1.0].map(|chance| Mistreated::new(&source, queries, chance))
        })
        .collect();
    let (start, mut random) = (Instant::now(), StdRng::seed_from_u64(1));
    let done = |one: &Mistreated| {
        one.queries.iter().all(|(_, answers)| answers.last().is_some_and(|last| last.epoch().0 > 80))
    };
    while !all.iter().all(done) {
        assert!(start.elapsed() < PATIENCE, "a subscriber is stuck");
        source.step((start.elapsed().as_millis() as u64 / 100).saturating_sub(source.newest().0));
        all.iter_mut().for_each(|one| one.run(&relay, &mut random, start.elapsed()));
        std::thread::sleep(Duration::from_millis(1));
    }
    for one in &all {
        // A dead path is tried three times, and then after 4, 8, 16, 32 and 64 updates. How many datagrams go into
        // each try depends on how late the relay says that it is.
        assert!(one.datagrams > 1 && (one.chance < 1.0 || one.resends.len() <= 8), "{:?}", one.resends);
        // Only the first try asks by datagram, three times at most. Each may ask again if its answer is slow.
        assert!(one.chance < 1.0 || one.repairs <= 3 + one.resends.len(), "{} repairs", one.repairs);
        one.queries.iter().for_each(|(query, answers)| source.oracle.assert_exact(query, answers));
    }
    assert!(relay.metric("resends_total") >= 8.0);
}
