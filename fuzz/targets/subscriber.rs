//! A subscriber and its relays, on a network that delays, drops, repeats and edits what either sends. The subscriber
//! yields exact results in order, marks none falsely fresh, and rejects nothing while nothing was edited. Neither end
//! panics or spins.
#![no_main]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use tickproof_core::evidence::Evidence;
use tickproof_core::merkle;
use tickproof_core::{Answer, Details, Epoch, Head, Keyring, MS, Nanos, Nonce, TimeProof};
use tickproof_delivery::relay::{self, Asker, Path, Relay, StreamId, Wire};
use tickproof_delivery::{Action, Choice, Event, LinkId, Options, QueryId, Start, Subscriber};
use tickproof_forest::{Prover, View};
use tickproof_fuzz::{EPOCHS, Edit, SCENE, edited, world::signer};
use tickproof_protocol::KnownRelays;
use tickproof_proving::{Errand, Proving};

/// Exchange time when every clock reads zero.
const START: Nanos = 6000 * MS;
const EPOCH: Nanos = 100 * MS;
const PATH: Path = Path {
    remote: std::net::SocketAddr::V4(std::net::SocketAddrV4::new(std::net::Ipv4Addr::LOCALHOST, 1)),
    local: None,
};

#[derive(Arbitrary, Debug)]
enum Step {
    Subscribe {
        query: u8,
        first: Option<u8>,
    },
    Unsubscribe(u8),
    Wait(u8),
    /// A relay gets the feed, up to so many epochs ago, and does all that it has to.
    Work {
        relay: u8,
        behind: u8,
    },
    Drain(u8),
    /// All that is on its way arrives.
    Deliver,
    /// Something befalls one datagram, or the first bytes of one connection.
    Befall {
        packet: u8,
        fate: Fate,
    },
}

#[derive(Arbitrary, Debug)]
enum Fate {
    Arrives,
    Repeated,
    /// A connection closes.
    Lost,
    Edited(Vec<Edit>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Route {
    relay: usize,
    link: Option<LinkId>,
    to_relay: bool,
}

/// Packets on their way. An empty one closes its connection.
#[derive(Default)]
struct Network {
    packets: VecDeque<(Route, Vec<u8>)>,
    /// Whose turn it is to send.
    relay: usize,
}

impl Wire for Network {
    fn datagrams(&mut self, _: &Path, bytes: &[u8], segment_bytes: usize) {
        let route = Route { relay: self.relay, link: None, to_relay: false };
        self.packets.extend(bytes.chunks(segment_bytes).map(|bytes| (route, bytes.to_vec())));
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> bool {
        let route = Route { relay: self.relay, link: Some(LinkId(stream.0 as u32)), to_relay: false };
        self.packets.push_back((route, bytes.to_vec()));
        true
    }

    fn close(&mut self, stream: StreamId) {
        self.write(stream, &[]);
    }
}

struct Run {
    subscriber: Subscriber,
    relays: Vec<Relay<Proving>>,
    /// Each with its relay, and the epoch in which it reached the exchange.
    nonces: Vec<(usize, Asker, Nonce, u64)>,
    links: BTreeMap<LinkId, usize>,
    network: Network,
    /// By id.
    queries: Vec<(&'static str, Vec<Answer>)>,
    was_edited: bool,
    now: Nanos,
}

impl Run {
    fn now(&self) -> Duration {
        Duration::from_nanos(self.now as u64)
    }

    fn take(&mut self, step: Step) {
        let relays = self.relays.len();
        match step {
            Step::Subscribe { query, first } => {
                let text = &SCENE.1[usize::from(query)];
                let start = first.map_or(Start::Now, |first| Start::At(Epoch(first.into())));
                self.subscriber.subscribe(Arc::new(text.parse().unwrap()), start, self.now()).unwrap();
                self.queries.push((text, Vec::new()));
            }
            Step::Unsubscribe(query) => self.subscriber.unsubscribe(QueryId(query.into()), self.now()),
            Step::Wait(time) => self.now += Nanos::from(time) * 8 * MS,
            Step::Work { relay, behind } => self.work(usize::from(relay) % relays, u64::from(behind % 32)),
            Step::Drain(relay) => self.relays[usize::from(relay) % relays].drain(self.now),
            Step::Deliver => {
                for (route, bytes) in std::mem::take(&mut self.network.packets) {
                    self.deliver(route, &bytes);
                }
            }
            Step::Befall { packet, fate } => _ = self.befall(packet.into(), fate),
        }
    }

    fn befall(&mut self, index: usize, fate: Fate) -> Option<()> {
        let packets = &mut self.network.packets;
        let (route, _) = *packets.get(index)?;
        let first = packets.iter().position(|(other, _)| *other == route).filter(|_| route.link.is_some());
        let (_, bytes) = packets.remove(first.unwrap_or(index))?;
        match fate {
            Fate::Lost if route.link.is_some() => {
                packets.retain(|(other, _)| other.link != route.link);
                [true, false].into_iter().for_each(|to_relay| self.deliver(Route { to_relay, ..route }, &[]));
            }
            Fate::Lost => {}
            Fate::Repeated if route.link.is_none() => {
                packets.push_back((route, bytes.clone()));
                self.deliver(route, &bytes);
            }
            Fate::Edited(edits) => {
                self.was_edited = true;
                self.deliver(route, &edited(&bytes, &edits));
            }
            _ => self.deliver(route, &bytes),
        }
        Some(())
    }

    fn deliver(&mut self, route: Route, bytes: &[u8]) {
        let (now, relay) = (self.now(), &mut self.relays[route.relay]);
        match (route.to_relay, route.link, bytes.is_empty()) {
            (true, None, _) => relay.handle_datagram(PATH, bytes, self.now),
            (true, Some(link), true) => relay.handle_closed(StreamId(link.0 as usize)),
            (true, Some(link), false) => relay.handle_bytes(StreamId(link.0 as usize), bytes, self.now),
            (false, None, _) => _ = self.subscriber.handle_datagram(bytes, now),
            (false, Some(link), true) => self.subscriber.handle_closed(link, "", now),
            (false, Some(link), false) => self.subscriber.handle_bytes(link, bytes, now),
        }
    }

    fn work(&mut self, index: usize, behind: u64) {
        let (current, relay) = (((START + self.now) / EPOCH) as u64, &mut self.relays[index]);
        let end = (current.min(EPOCHS) - behind).max(relay::Source::end(relay.source()).0);
        let view = &SCENE.0.views[end as usize - 1];
        relay.source_mut().set_view(view.clone());
        relay.handle_epoch(self.now);
        for (_, asker, nonce, epoch) in
            self.nonces.extract_if(.., |(relay, .., epoch)| *relay == index && *epoch < end)
        {
            relay.handle_time(asker, &time_proof(&SCENE.0.views[epoch as usize], nonce), self.now);
        }
        self.network.relay = index;
        while relay.work(self.now, &mut self.network, 64) {}
        while let Some(errand) = relay.source_mut().poll_errand() {
            match errand {
                Errand::Prove(task) => {
                    Proving::finish(relay, task.run(view, &mut Prover::default()).unwrap(), self.now)
                }
                Errand::Time(asker, nonce) => self.nonces.push((index, asker, nonce, current)),
                Errand::Cancel(_) => {}
            }
        }
    }

    fn drain(&mut self) {
        self.subscriber.handle_timeout(self.now());
        assert!(self.subscriber.poll_timeout().is_none_or(|at| at > self.now()));
        while let Some(event) = self.subscriber.poll_event(self.now()) {
            match event {
                Event::Result { query, answer, fresh, .. } => {
                    assert!(
                        !fresh || START + self.now <= (answer.epoch().0 as Nanos + 1) * EPOCH + 2000 * MS
                    );
                    self.queries[query.0 as usize].1.push(answer);
                }
                Event::Rejected { rejection, .. } => assert!(self.was_edited, "{rejection}"),
                _ => {}
            }
        }
        while let Some(action) = self.subscriber.poll_action() {
            let (relay, link, bytes) = match action {
                Action::Connect { link, relay } => {
                    let relay: usize = relay.parse().unwrap();
                    self.links.insert(link, relay);
                    self.relays[relay].handle_connect(StreamId(link.0 as usize), PATH.remote.ip(), self.now);
                    continue;
                }
                Action::Send { link, bytes } => (self.links[&link], Some(link), bytes),
                Action::Close { link } => (self.links[&link], Some(link), Vec::new()),
                Action::Datagram { relay, bytes } => (relay.parse().unwrap(), None, bytes),
            };
            self.network.packets.push_back((Route { relay, link, to_relay: true }, bytes));
        }
    }
}

/// The proof that the view's epoch would have given, had it committed `nonce`.
fn time_proof(view: &View, nonce: Nonce) -> Vec<u8> {
    let (feed, latest, mut out) = (&SCENE.0.feed, view.latest().unwrap(), Vec::new());
    let details = Details { nonces: nonce, ..latest.details };
    let head = signer(feed, 1, Epoch(0), Epoch::MAX)
        .sign(feed, Head { details: details.digest(), ..latest.head.head });
    Evidence::Time { spread: 3, proof: Box::new(TimeProof { head, details, path: merkle::Path::default() }) }
        .encode(&mut out);
    out
}

libfuzzer_sys::fuzz_target!(|input: (u8, bool, bool, Vec<Step>)| {
    let ((relays, datagrams, prefers, steps), feed) = (input, SCENE.0.feed);
    let names: Arc<[Arc<str>]> = (0..=relays % 4).map(|relay| relay.to_string().into()).collect();
    let relay = |_| {
        let config =
            relay::Config { feed, limits: Default::default(), census: Arc::default(), seed: [1; 32] };
        let proving = tickproof_proving::Config { feed, lowest_serial: 0, query_bytes_per_second: 2 << 20 };
        Relay::new(config, Proving::new(proving), 0)
    };
    let options = Options {
        keyring: Keyring::new(feed, 0).sharing(Default::default()),
        relays: KnownRelays::fixed(names.clone()),
        choice: Choice::Spread,
        prefer: prefers.then(|| names[0].clone()),
        datagrams,
        record: false,
        unconfirmed: true,
    };
    let mut run = Run {
        subscriber: Subscriber::new(options, [0; 32]),
        relays: names.iter().map(relay).collect(),
        nonces: Vec::new(),
        links: BTreeMap::new(),
        network: Network::default(),
        queries: Vec::new(),
        was_edited: false,
        now: 0,
    };
    for step in steps {
        run.take(step);
        run.drain();
    }
    run.queries.iter().for_each(|(query, answers)| SCENE.0.oracle.assert_exact(query, answers));
});
