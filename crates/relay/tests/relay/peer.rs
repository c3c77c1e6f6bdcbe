//! A subscriber that does only what its test says, and panics at anything that does not verify.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;

use tickproof_core::wire::{self, MAX_REPLY_BYTES, Refusal, Reply, Request, Ticket};
use tickproof_core::*;

use crate::source::{PATIENCE, Source, TestRelay};

pub const VWAP: &str = "SELECT vwap FROM trades WHERE symbol = 'S1' WINDOW 2s";
pub const EVERYTHING: &str = "SELECT * FROM trades WINDOW 5m";

pub trait Pipe: Read + Write {}
impl<T: Read + Write> Pipe for T {}

pub struct Peer {
    pipe: Box<dyn Pipe>,
    unread: Vec<u8>,
    pub keyring: Keyring,
    head: Option<VerifiedHead>,
    /// By id.
    pub queries: Vec<(String, Subscription, Vec<Answer>)>,
    notes: VecDeque<Note>,
    /// Whether it has been told of a stall since its last update.
    pub stalled: bool,
    knows_of_draining: bool,
}

/// Whatever is no head and no update.
#[derive(Debug, PartialEq)]
pub enum Note {
    Time(u8, Box<TimeProof>),
    Refused(Option<u32>, Refusal, String),
    Ticket(Ticket),
    Closed,
}

pub fn dial(relay: &TestRelay) -> TcpStream {
    let socket = TcpStream::connect(relay.address()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

impl Peer {
    /// Has said nothing yet.
    pub fn silent(source: &Source, pipe: impl Pipe + 'static) -> Self {
        let keyring = Keyring::new(source.file.feed, 0);
        let (unread, queries, notes, stalled, knows_of_draining) = Default::default();
        Self { pipe: Box::new(pipe), unread, keyring, head: None, queries, notes, stalled, knows_of_draining }
    }

    pub fn over(source: &Source, pipe: impl Pipe + 'static) -> Self {
        Self::silent(source, pipe).greet(0)
    }

    /// Says hello, and from then on accepts no key below `lowest_serial`.
    pub fn greet(mut self, lowest_serial: u32) -> Self {
        self.keyring = Keyring::new(*self.keyring.feed(), lowest_serial);
        self.write(&wire::PREAMBLE);
        self.send(&Request::Hello { feed: self.keyring.feed().id, lowest_serial });
        self
    }

    pub fn connect(source: &Source, relay: &TestRelay) -> Self {
        Self::over(source, dial(relay))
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
        let mut peer = Self { queries: self.queries, ..Self::connect(source, relay) };
        (0..peer.queries.len()).for_each(|id| peer.ask(id));
        peer
    }

    /// A relay that has refused may have closed already, which the next read shows.
    pub fn write(&mut self, bytes: &[u8]) {
        let _ = self.pipe.write_all(bytes).and_then(|()| self.pipe.flush());
    }

    pub fn send(&mut self, request: &Request<'_>) {
        let mut frame = Vec::new();
        request.encode(&mut frame);
        self.write(&frame);
    }

    pub fn subscribe(&mut self, query: &str, first: Epoch) {
        let subscription = Subscription::new(self.keyring.feed(), &query.parse().unwrap(), first).unwrap();
        self.queries.push((query.into(), subscription, Vec::new()));
        self.ask(self.queries.len() - 1);
    }

    fn ask(&mut self, id: usize) {
        let (query, cursor) = (self.queries[id].0.clone(), self.queries[id].1.cursor());
        self.send(&Request::Subscribe { id: id as u32, cursor, query: &query });
    }

    /// Reads until every query has every result that is due.
    pub fn follow(&mut self, source: &Source) {
        if let Err(note) = self.try_follow(source) {
            panic!("expected results, got {note:?}");
        }
    }

    pub fn try_follow(&mut self, source: &Source) -> Result<(), Note> {
        while self.queries.iter().any(|(_, subscription, _)| subscription.due() <= source.newest()) {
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

    /// Asks for the newest head, which also shows that the relay has read all that was sent before.
    /// Call it only while no update is due.
    pub fn probe(&mut self) -> Epoch {
        self.head = None;
        self.send(&Request::Probe);
        while self.head.is_none() {
            self.read_frame();
            assert_eq!(self.notes.front(), None);
        }
        self.head.unwrap().epoch()
    }

    pub fn assert_exact(&self, source: &Source) {
        for (query, subscription, answers) in &self.queries {
            assert!(!answers.is_empty() && subscription.due() > source.newest(), "{query} lacks results");
            source.oracle.assert_exact(query, answers);
        }
    }

    pub fn read_frame(&mut self) {
        while wire::split_frame(&self.unread, MAX_REPLY_BYTES).unwrap().is_none() {
            let mut chunk = [0; 16 * 1024];
            match self.pipe.read(&mut chunk) {
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => panic!("the relay is silent"),
                // A read with a time limit ends this way when the process is stopped and continued.
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                Ok(0) | Err(_) => return self.notes.push_back(Note::Closed),
                Ok(count) => self.unread.extend_from_slice(&chunk[..count]),
            }
        }
        let unread = std::mem::take(&mut self.unread);
        let (frame, length) = wire::split_frame(&unread, MAX_REPLY_BYTES).unwrap().unwrap();
        self.take(frame);
        self.unread = unread[length..].to_vec();
    }

    pub fn take(&mut self, frame: &[u8]) {
        match Reply::decode(frame).unwrap() {
            Reply::Delegation(delegation) => self.keyring.admit(&delegation).unwrap(),
            Reply::Head(head) => self.head = Some(self.keyring.verify(&head).unwrap()),
            Reply::Update(update) => {
                self.stalled = false;
                let (_, subscription, answers) = &mut self.queries[update.id as usize];
                answers.extend(subscription.apply(&self.head.unwrap(), &update).unwrap());
            }
            Reply::Time { spread, proof } => self.notes.push_back(Note::Time(spread, proof)),
            // The relay says so again with each notice of a stall.
            Reply::Refused { refusal: Refusal::Draining, .. } if self.knows_of_draining && self.stalled => {}
            Reply::Refused { id, refusal, reason } => {
                self.knows_of_draining |= refusal == Refusal::Draining;
                self.notes.push_back(Note::Refused(id, refusal, reason.into()))
            }
            Reply::Ticket(ticket) => self.notes.push_back(Note::Ticket(ticket)),
            Reply::Stalled => self.stalled = true,
            Reply::Late(_) | Reply::Relays(_) => {}
        }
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
