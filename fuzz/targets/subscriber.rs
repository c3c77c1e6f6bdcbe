//! Whatever its relays send and whenever, a subscriber yields exact results in order, marks none falsely fresh,
//! and rejects no connection that has been honest.
#![no_main]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use tickproof_core::merkle::Path;
use tickproof_core::proof::plan::Plan;
use tickproof_failover::{Action, Choice, Event, LinkId, Options, QueryId, Start, Subscriber};
use tickproof_core::wire::{DatagramTag, PREAMBLE, Ping, Refusal, Reply, Request, Verdict, split_frame};
use tickproof_core::{Answer, Cursor, Details, Epoch, Head, Keyring, Nonce, TimeProof};
use tickproof_forest::{Prover, Stream};
use tickproof_fuzz::{EPOCHS, Edit, SCENE, edited, world::signer};

/// Exchange time when the subscriber's clock reads zero.
const START_MS: u64 = 6000;

#[derive(Arbitrary, Debug)]
enum Step {
    Subscribe {
        query: u8,
        first: Option<u8>,
    },
    Unsubscribe(u8),
    Wait(u8),
    /// Answers a recent ping, perhaps again.
    Answer {
        ping: u8,
        verdict: u8,
    },
    /// A link's relay reads the requests that have reached it, and then acts.
    Relay {
        link: u8,
        reads: bool,
        behind: u8,
        act: Act,
    },
}

#[derive(Arbitrary, Debug)]
enum Act {
    Head,
    Time { spread: u8 },
    Update { stream: u8, cut: Option<u8>, route: Route },
    Refuse { stream: Option<u8>, kind: u8 },
    Stalled,
    Late(u32),
    Ticket { by_datagram: bool },
    Close,
}

#[derive(Arbitrary, Debug)]
enum Route {
    Connection,
    Datagram { lost: bool },
    Edited(Vec<Edit>),
}

#[derive(Default)]
struct Link {
    unread: VecDeque<Vec<u8>>,
    streams: BTreeMap<u32, Stream>,
    nonce: Option<Nonce>,
    tag: Option<DatagramTag>,
    confirmed: bool,
    has_lied: bool,
}

impl Link {
    fn read_requests(&mut self) {
        for bytes in self.unread.drain(..) {
            let mut bytes = bytes.strip_prefix(&PREAMBLE).unwrap_or(&bytes);
            while let Some((frame, used)) = split_frame(bytes, usize::MAX).unwrap() {
                bytes = &bytes[used..];
                match Request::decode(frame).unwrap() {
                    Request::Subscribe { id, cursor, query } => {
                        let plan = Plan::new(&SCENE.0.feed, &query.parse().unwrap()).unwrap();
                        assert!(self.streams.insert(id, Stream::new(plan, cursor).unwrap()).is_none());
                    }
                    Request::Unsubscribe(id) => _ = self.streams.remove(&id),
                    Request::Resend { id, known } => {
                        if let Some(stream) =
                            self.streams.get_mut(&id).filter(|stream| stream.cursor().known > known)
                        {
                            *stream = Stream::new(stream.plan().clone(), Cursor { known, ..stream.cursor() })
                                .unwrap();
                        }
                    }
                    Request::Nonce(nonce) => self.nonce = Some(nonce),
                    Request::Datagrams(tag) => self.tag = Some(tag),
                    Request::Confirm(_) => self.confirmed = true,
                    _ => {}
                }
            }
        }
    }

    fn stream_id(&self, pick: u8) -> Option<u32> {
        self.streams.keys().nth(usize::from(pick) % self.streams.len().max(1)).copied()
    }
}

struct Run {
    subscriber: Subscriber,
    links: BTreeMap<LinkId, Link>,
    /// By id.
    queries: Vec<(&'static str, Vec<Answer>)>,
    pings: Vec<Ping>,
    now_ms: u64,
}

impl Run {
    fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    /// Returns whether the step is a lie, or follows one on its connection.
    fn take(&mut self, step: Step) -> bool {
        match step {
            Step::Subscribe { query, first } => {
                let (text, start) = (
                    &SCENE.1[usize::from(query)],
                    first.map_or(Start::Now, |first| Start::At(Epoch(first.into()))),
                );
                self.subscriber.subscribe(Arc::new(text.parse().unwrap()), start, self.now()).unwrap();
                self.queries.push((text, Vec::new()));
            }
            Step::Unsubscribe(query) => self.subscriber.unsubscribe(QueryId(query.into()), self.now()),
            Step::Wait(time) => {
                self.now_ms += u64::from(time) * 8;
                self.subscriber.handle_timeout(self.now());
            }
            Step::Answer { ping, verdict } => {
                let verdict = [Verdict::Yes, Verdict::No, Verdict::Elsewhere][usize::from(verdict % 3)];
                if let Some(ping) = self.pings.iter().nth_back(ping.into()) {
                    self.subscriber.handle_datagram(&ping.answer(verdict), self.now());
                }
            }
            Step::Relay { link, reads, behind, act } => {
                if let Some(id) = self.links.keys().nth(usize::from(link) % self.links.len().max(1)).copied()
                {
                    reads.then(|| self.links.get_mut(&id).unwrap().read_requests());
                    self.act(id, behind, act);
                    return self.links.get(&id).is_some_and(|link| link.has_lied);
                }
            }
        }
        false
    }

    fn act(&mut self, id: LinkId, behind: u8, act: Act) -> Option<()> {
        let (world, link) = (&SCENE.0, self.links.get_mut(&id)?);
        let current = (START_MS + self.now_ms) / 100;
        let view = &world.views[(current.min(EPOCHS) - 1 - u64::from(behind % 32)) as usize];
        let (latest, mut out, mut by_datagram) = (view.latest()?, Vec::new(), false);
        let mut grant = Vec::new();
        Reply::Delegation(latest.delegation).encode(&mut grant);
        match act {
            Act::Head => Reply::Head(latest.head).encode(&mut out),
            Act::Time { spread } => {
                let details = Details { nonces: link.nonce.take()?, ..latest.details };
                let head = Head { epoch: Epoch(current), details: details.digest(), ..latest.head.head };
                let head = signer(&world.feed, 1, Epoch(0), Epoch::MAX).sign(&world.feed, head);
                Reply::Time { spread, proof: Box::new(TimeProof { head, details, path: Path::default() }) }
                    .encode(&mut out);
                self.now_ms = (current + 1) * 100 - START_MS;
            }
            Act::Update { stream, cut, route } => {
                let stream_id = link.stream_id(stream)?;
                let stream = link.streams.get_mut(&stream_id)?;
                let limit = cut.map_or(view.end(), |cut| Epoch(stream.cursor().known.0 + u64::from(cut)));
                Reply::Head(latest.head).encode(&mut out);
                Prover::default().advance_to(view, stream, stream_id, limit, &mut out).unwrap();
                match route {
                    Route::Datagram { lost: true } if link.confirmed => return None,
                    Route::Datagram { .. } => by_datagram = link.confirmed,
                    Route::Edited(edits) => (out, link.has_lied) = (edited(&out, &edits), true),
                    Route::Connection => {}
                }
            }
            Act::Refuse { stream, kind } => {
                let kinds = [
                    Refusal::Busy,
                    Refusal::OverLimit,
                    Refusal::HistoryGone,
                    Refusal::Invalid,
                    Refusal::Draining,
                    Refusal::Congested,
                ];
                let id = stream
                    .and_then(|stream| link.stream_id(stream))
                    .inspect(|id| _ = link.streams.remove(id));
                Reply::Refused { id, refusal: kinds[usize::from(kind % 6)], reason: "" }.encode(&mut out);
            }
            Act::Stalled => Reply::Stalled.encode(&mut out),
            Act::Late(millis) => Reply::Late(millis).encode(&mut out),
            Act::Ticket { by_datagram: route } => {
                by_datagram = route;
                Reply::Ticket([0; 16]).encode(&mut out);
            }
            Act::Close => {
                self.links.remove(&id);
                self.subscriber.handle_closed(id, "", self.now());
                return None;
            }
        }
        let now = Duration::from_millis(self.now_ms);
        if by_datagram {
            self.subscriber.handle_datagram(&[&link.tag?, &out[..]].concat(), now);
        } else {
            self.subscriber.handle_bytes(id, &[grant, out].concat(), now);
        }
        Some(())
    }

    fn drain(&mut self, after_lie: bool) {
        while let Some(event) = self.subscriber.poll_event(self.now()) {
            match event {
                Event::Result { query, answer, fresh, .. } => {
                    assert!(!fresh || START_MS + self.now_ms <= (answer.epoch().0 + 1) * 100 + 2000);
                    self.queries[query.0 as usize].1.push(answer);
                }
                Event::Rejected { rejection, .. } => assert!(after_lie, "{rejection}"),
                _ => {}
            }
        }
        while let Some(action) = self.subscriber.poll_action() {
            match action {
                Action::Connect { link, .. } => _ = self.links.insert(link, Link::default()),
                Action::Send { link, bytes } => {
                    _ = self.links.get_mut(&link).map(|link| link.unread.push_back(bytes))
                }
                Action::Close { link } => _ = self.links.remove(&link),
                Action::Knock { .. } => {}
                Action::Ping { bytes, .. } => self.pings.push(Ping::decode(&bytes).unwrap()),
            }
        }
        assert!(self.links.len() <= 4);
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Vec<Step>)| {
    let (relays, datagrams, steps) = input;
    let options = Options {
        keyring: Keyring::new(SCENE.0.feed, 0).sharing(Default::default()),
        relays: (0..=relays % 5).map(|relay| relay.to_string().into()).collect(),
        follow_list: false,
        list_serial: Some(0),
        choice: Choice::InOrder,
        datagrams,
        record: false,
    };
    let mut run = Run {
        subscriber: Subscriber::new(options, [0; 32]),
        links: BTreeMap::new(),
        queries: Vec::new(),
        pings: Vec::new(),
        now_ms: 0,
    };
    for step in steps {
        let after_lie = run.take(step);
        run.drain(after_lie);
    }
    run.queries.iter().for_each(|(query, answers)| SCENE.0.oracle.assert_exact(query, answers));
});
