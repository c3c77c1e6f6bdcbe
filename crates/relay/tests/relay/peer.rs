//! A subscriber that does only what its test says, and panics at anything that does not verify.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use tickproof_core::codec::{Put, Reader};
use tickproof_core::evidence::{Bundle, Claim, split_frame};
use tickproof_core::*;
use tickproof_protocol::{
    Cookie, Datagram, Entry, FeedPrefix, Intent, MAX_REPLY_BYTES, PREAMBLE, Reply, Request, Revision, Tag,
    Want,
};

use crate::source::{PATIENCE, Source, TestRelay};

pub const VWAP: &str = "SELECT vwap FROM trades WHERE symbol = 'S1' WINDOW 2s";
pub const EVERYTHING: &str = "SELECT * FROM trades WINDOW 5m";

/// Well within the life of a lease.
const RENEWAL: Duration = Duration::from_secs(10);

pub trait Pipe: Read + Write {}
impl<T: Read + Write> Pipe for T {}

enum Way {
    Stream(Box<dyn Pipe>),
    Datagrams { socket: UdpSocket, tag: Tag, cookie: Option<Cookie>, train: Vec<u8> },
}

pub struct Peer {
    way: Way,
    unread: Vec<u8>,
    verifier: Verifier,
    intent: Intent,
    counter: u32,
    asked_at: Instant,
    /// Each one's text and results, by id.
    pub queries: Vec<(String, Vec<Answer>)>,
    pub notes: VecDeque<Note>,
    /// The frames of evidence that have moved a query on.
    pub bundles: usize,
    /// The most fragments that a train has had.
    pub longest_train: u8,
    /// What it says of its release.
    pub revision: Revision,
    /// What it appends to each Want.
    pub extensions: Vec<u8>,
}

/// Whatever is no update.
#[derive(Debug, PartialEq)]
pub enum Note {
    /// With the advice on spreading.
    Time(u8),
    Refused(Option<u32>, Refusal, String),
    Large(u32),
    Wait,
    Closed,
}

/// Each comes from an address of its own, since no one address gets all of a relay's seats.
pub fn dial(relay: &TestRelay) -> TcpStream {
    static DIALLED: AtomicU32 = AtomicU32::new(0);
    let own = Ipv4Addr::from_bits(Ipv4Addr::new(127, 2, 0, 1).to_bits() + DIALLED.fetch_add(1, Relaxed));
    dial_from(own, relay)
}

pub fn dial_from(own: Ipv4Addr, relay: &TestRelay) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((own, 0)).into()).unwrap();
    socket.connect(&relay.address().into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_tcp_nodelay(true).unwrap();
    socket.into()
}

impl Peer {
    fn new(source: &Source, way: Way) -> Self {
        Self {
            way,
            unread: Vec::new(),
            verifier: Verifier::new(Keyring::new(source.file.feed, 0), rand::random(), false),
            intent: Intent::Join,
            counter: 0,
            asked_at: Instant::now(),
            queries: Vec::new(),
            notes: VecDeque::new(),
            bundles: 0,
            longest_train: 0,
            revision: Revision::NEWEST,
            extensions: Vec::new(),
        }
    }

    /// Has said nothing yet.
    pub fn silent(source: &Source, pipe: impl Pipe + 'static) -> Self {
        Self::new(source, Way::Stream(Box::new(pipe)))
    }

    pub fn over(source: &Source, pipe: impl Pipe + 'static) -> Self {
        let mut peer = Self::silent(source, pipe);
        peer.write(&PREAMBLE);
        peer
    }

    pub fn connect(source: &Source, relay: &TestRelay) -> Self {
        Self::over(source, dial(relay))
    }

    /// Takes datagrams from `address` alone.
    pub fn by_datagram(source: &Source, address: SocketAddr) -> Self {
        let socket = UdpSocket::bind(if address.is_ipv4() { "127.0.0.1:0" } else { "[::1]:0" }).unwrap();
        socket.connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        Self::new(
            source,
            Way::Datagrams { socket, tag: Tag(rand::random()), cookie: None, train: Vec::new() },
        )
    }

    /// Accepts no key below `lowest_serial`.
    pub fn knowing(self, lowest_serial: u32) -> Self {
        let keyring = Keyring::new(*self.verifier.keyring().feed(), lowest_serial);
        Self { verifier: Verifier::new(keyring, rand::random(), false), ..self }
    }

    /// Has asked for `query` from the newest epoch on.
    pub fn join(source: &Source, relay: &TestRelay, query: &str) -> Self {
        let mut peer = Self::connect(source, relay);
        peer.subscribe(query, source.newest());
        peer
    }

    /// Has joined and received its first result.
    pub fn held(source: &Source, relay: &TestRelay, query: &str) -> Self {
        let mut peer = Self::join(source, relay, query);
        peer.follow(source);
        peer
    }

    /// Carries on at another relay.
    pub fn resume(self, source: &Source, relay: &TestRelay) -> Self {
        self.resume_over(source, dial(relay))
    }

    pub fn resume_over(self, source: &Source, pipe: TcpStream) -> Self {
        let Self { queries, verifier, .. } = self;
        let mut peer = Self { queries, verifier, intent: Intent::Resume, ..Self::over(source, pipe) };
        peer.ask_all(false);
        peer
    }

    /// A relay that has refused may have closed already, which the next read shows.
    pub fn write(&mut self, bytes: &[u8]) {
        match &mut self.way {
            Way::Stream(pipe) => _ = pipe.write_all(bytes).and_then(|()| pipe.flush()),
            Way::Datagrams { socket, .. } => _ = socket.send(bytes).unwrap(),
        }
    }

    pub fn send(&mut self, request: &Request<'_>) {
        let mut bytes = Vec::new();
        match self.way {
            Way::Stream(_) => request.encode_frame(&mut bytes),
            Way::Datagrams { tag, .. } => bytes = request.to_datagram(tag),
        }
        self.write(&bytes);
    }

    pub fn want(&mut self, entries: Vec<Entry<'_>>, nonce: Option<Nonce>) {
        (self.counter, self.asked_at) = (self.counter + 1, Instant::now());
        let keyring = self.verifier.keyring();
        let want = Want {
            counter: self.counter,
            feed: FeedPrefix::of(keyring.feed()),
            intent: self.intent,
            needs: Epoch(0),
            is_trial: false,
            key_serial: keyring.lowest_serial(),
            has_key: false,
            list_serial: None,
            revision: self.revision,
            nonce,
            cookie: if let Way::Datagrams { cookie, .. } = &mut self.way { cookie.take() } else { None },
            holes: None,
            offers: Vec::new(),
            extensions: Default::default(),
            entries,
        };
        if self.extensions.is_empty() {
            return self.send(&Request::Want(want));
        }
        let (mut frame, mut bytes) = (Vec::new(), Vec::new());
        Request::Want(want).encode_frame(&mut frame);
        let extended = [Reader::new(&frame).blob().unwrap(), &self.extensions, &[0; 50]].concat();
        match self.way {
            Way::Stream(_) => bytes.put_blob(&extended),
            Way::Datagrams { tag, .. } => bytes = [&PREAMBLE[..], &tag.0.to_le_bytes(), &extended].concat(),
        }
        self.write(&bytes);
    }

    pub fn ask_time(&mut self) {
        let nonce = self.verifier.nonce(0);
        self.want(Vec::new(), Some(nonce));
    }

    pub fn subscribe(&mut self, text: &str, first: Epoch) {
        let id = self.verifier.subscribe(text.parse::<Query>().unwrap().into(), Start::At(first), 0).unwrap();
        assert_eq!(id.0 as usize, self.queries.len());
        self.queries.push((text.into(), Vec::new()));
        match self.way {
            Way::Stream(_) => {
                self.want(vec![Entry { id: id.0, lacking: false, cursor: self.cursor(id.0), text }], None)
            }
            Way::Datagrams { .. } => self.ask_all(false),
        }
    }

    pub fn cursor(&self, id: u32) -> Cursor {
        self.verifier.progress(QueryId(id)).unwrap().cursor
    }

    /// The first epoch that any query waits for.
    pub fn due(&self) -> Epoch {
        let dues = self.verifier.queries().map(|id| self.verifier.progress(id).unwrap().due);
        dues.min().unwrap_or(Epoch::MAX)
    }

    fn ask_all(&mut self, lacking: bool) {
        let texts: Vec<_> =
            self.verifier.queries().map(|id| (id.0, self.queries[id.0 as usize].0.clone())).collect();
        let entries =
            texts.iter().map(|(id, text)| Entry { id: *id, lacking, cursor: self.cursor(*id), text });
        self.want(entries.collect(), None);
    }

    /// Reads until every query has every result that is due.
    pub fn follow(&mut self, source: &Source) {
        if let Err(note) = self.try_follow(source) {
            panic!("expected results, got {note:?}");
        }
    }

    pub fn try_follow(&mut self, source: &Source) -> Result<(), Note> {
        while self.due() <= source.newest() {
            self.read_frame();
            self.notes.pop_front().map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    pub fn note(&mut self) -> Note {
        while self.notes.is_empty() {
            self.read_frame();
        }
        self.notes.pop_front().unwrap()
    }

    /// Expects a refusal whose reason contains `words`.
    #[track_caller]
    pub fn expect_refusal(&mut self, id: Option<u32>, refusal: Refusal, words: &str) {
        match self.note() {
            Note::Refused(to, kind, reason) if (to, kind) == (id, refusal) && reason.contains(words) => {}
            note => panic!("expected {refusal:?} with {words:?}, got {note:?}"),
        }
    }

    /// Waits until the relay has read all that was sent on the stream.
    pub fn settle(&mut self) {
        let schedule = Subscription::new(self.verifier.keyring().feed(), &VWAP.parse().unwrap(), Epoch(0));
        self.want(
            vec![Entry { id: 9999, lacking: false, cursor: schedule.unwrap().cursor(), text: "?" }],
            None,
        );
        self.expect_refusal(Some(9999), Refusal::Invalid, "");
    }

    pub fn assert_exact(&self, source: &Source) {
        assert!(self.due() > source.newest(), "results are lacking");
        for (query, answers) in self.verifier.queries().map(|id| &self.queries[id.0 as usize]) {
            assert!(!answers.is_empty(), "{query} has no result");
            source.oracle.assert_exact(query, answers);
        }
    }

    pub fn read_frame(&mut self) {
        let start = Instant::now();
        if self.asked_at.elapsed() > RENEWAL && self.counter > 0 && matches!(self.way, Way::Stream(_)) {
            self.want(Vec::new(), None);
        }
        while split_frame(&self.unread, MAX_REPLY_BYTES).unwrap().is_none() {
            assert!(start.elapsed() < PATIENCE, "the relay is silent");
            if !self.read() {
                return self.notes.push_back(Note::Closed);
            }
        }
        let unread = std::mem::take(&mut self.unread);
        let (frame, length) = split_frame(&unread, MAX_REPLY_BYTES).unwrap().unwrap();
        self.unread = unread[length..].to_vec();
        match Reply::decode(frame).unwrap() {
            Reply::Evidence(advice, evidence) => {
                self.take_evidence(evidence);
                advice.more.then(|| self.ask_all(true));
            }
            Reply::Refused { id, refusal, reason } => {
                id.inspect(|id| self.verifier.unsubscribe(QueryId(*id)));
                self.notes.push_back(Note::Refused(id, refusal, reason.into()));
            }
            Reply::Large(id) => self.notes.push_back(Note::Large(id)),
            Reply::Wait { .. } => self.notes.push_back(Note::Wait),
            Reply::Relays(_)
            | Reply::Mark(_)
            | Reply::Bye
            | Reply::Late
            | Reply::Call
            | Reply::Extensions(_)
            | Reply::Pong(_) => {}
        }
    }

    /// Says whether the way is still open. A read with a time limit is interrupted when the process is stopped.
    fn read(&mut self) -> bool {
        let mut bytes = [0; 16 * 1024];
        match &mut self.way {
            Way::Stream(pipe) => match pipe.read(&mut bytes) {
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Ok(0) | Err(_) => return false,
                Ok(count) => self.unread.extend_from_slice(&bytes[..count]),
            },
            Way::Datagrams { socket, cookie, train, .. } => {
                match socket.recv(&mut bytes).map(|count| Datagram::decode(&bytes[..count]).unwrap().1) {
                    // A relay that is short of time leaves strangers unanswered.
                    Err(_) => self.ask_all(true),
                    Ok(Datagram::Cookie { cookie: given, .. }) => {
                        *cookie = Some(given);
                        self.ask_all(false);
                    }
                    Ok(Datagram::Fragment(fragment)) => {
                        self.longest_train = self.longest_train.max(fragment.count);
                        train.extend_from_slice(fragment.bytes);
                        if fragment.index + 1 == fragment.count {
                            self.unread.append(train);
                        }
                    }
                }
            }
        }
        true
    }

    fn take_evidence(&mut self, evidence: &[u8]) {
        let before = self.due();
        for claim in Bundle::new(evidence).map(Result::unwrap) {
            match (self.verifier.accept(&claim, &"relay".into(), 0).unwrap(), &claim) {
                (Outcome::Time { .. }, Claim::Time { spread, .. }) => {
                    self.notes.push_back(Note::Time(*spread))
                }
                (Outcome::OutOfPlace { .. }, _) => assert!(matches!(self.way, Way::Datagrams { .. })),
                (outcome, _) => assert_ne!(outcome, Outcome::Full),
            }
            while let Some(event) = self.verifier.poll_event(0) {
                if let Event::Result { query, answer, .. } = event {
                    self.queries[query.0 as usize].1.push(answer);
                }
            }
        }
        self.bundles += usize::from(self.due() > before);
    }
}

/// Ends `epochs` epochs, and requires each one's results to reach all `peers` before the next.
pub fn hold(source: &mut Source, peers: &mut [Peer], epochs: u64) {
    for _ in 0..epochs {
        source.step(1);
        peers.iter_mut().for_each(|peer| peer.follow(source));
    }
    peers.iter().for_each(|peer| peer.assert_exact(source));
}
