//! The operator's machines and the sites that they feed.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tickproof_core::codec::Encoded;
use tickproof_core::*;
use tickproof_feed::receiver::{self, Fault, Receiver, Transmit, home};
use tickproof_feed::sender::{self, Line, Rank, Sender};
use tickproof_feed::wire::{self, Channel, Parcel, Request};
use tickproof_forest::{Body, Forest, Retention, SignedBody, SignedEpoch};

use crate::net::{Bottleneck, Conditions};

pub const EPOCH: Nanos = 100 * MS;
/// A compressed epoch at 400,000 trades a second.
pub const USUAL_BYTES: usize = 190_000;
/// Sites link at 0, and this is when epoch 0 ends.
const START: Nanos = SECOND;

/// Signs epochs whose bodies are noise. They pass a relay's check, which is all that the machines see.
#[derive(Clone)]
pub struct Exchange {
    pub feed: Feed,
    pub signer: Signer,
    pub epochs: Vec<Arc<SignedEpoch>>,
}

pub fn signer(feed: &Feed, serial: u32) -> Signer {
    let secret = [serial as u8; 32];
    let delegation =
        RootKey::new(&[1; 32]).delegate(feed, serial, PublicKey::of(&secret), Epoch(0), Epoch::MAX);
    Signer::new(&secret, delegation).unwrap()
}

static FIRST: LazyLock<(Feed, Arc<SignedEpoch>)> = LazyLock::new(|| {
    let feed = Feed {
        id: Digest([2; 32]),
        root_key: RootKey::new(&[1; 32]).public(),
        genesis_ns: 0,
        epoch_ns: EPOCH as u64,
    };
    let dir = tempfile::tempdir().unwrap();
    let mut forest = Forest::create(dir.path(), feed, Retention::FOR_EVER).unwrap();
    (feed, forest.extend(Body::default(), Vec::new(), &signer(&feed, 5)).unwrap().latest().unwrap().clone())
});

impl Exchange {
    pub fn new() -> Self {
        Self { feed: FIRST.0, signer: signer(&FIRST.0, 5), epochs: Vec::new() }
    }

    /// An epoch 0 without trades, whose quotes are signed.
    pub fn attested() -> Arc<SignedEpoch> {
        FIRST.1.clone()
    }

    pub fn keyring(&self) -> Keyring {
        Keyring::new(self.feed, 5)
    }

    pub fn body(&self, signed: &SignedEpoch) -> SignedBody {
        SignedBody::new(&self.feed, signed.epoch(), signed.body.clone(), &self.signer)
    }

    pub fn sign(&mut self, bytes: usize) -> Arc<SignedEpoch> {
        self.sign_with(bytes, Digest::default())
    }

    pub fn sign_with(&mut self, bytes: usize, nonces: Digest) -> Arc<SignedEpoch> {
        let (mut signed, mut body) = ((*FIRST.1).clone(), vec![0; bytes]);
        rand::rngs::SmallRng::seed_from_u64(self.epochs.len() as u64).fill_bytes(&mut body);
        (signed.body, signed.attestation) = (body.into(), None);
        (signed.details.body, signed.details.nonces) = (signed.body.digest(), nonces);
        signed.details.previous =
            self.epochs.last().map_or(Digest::default(), |last| last.head.head.digest(&self.feed));
        signed.delegation = *self.signer.delegation();
        let (epoch, details, serial) =
            (Epoch(self.epochs.len() as u64), signed.details.digest(), signed.delegation.serial);
        signed.head = self.signer.sign(&self.feed, Head { epoch, details, serial, ..signed.head.head });
        self.epochs.push(Arc::new(signed));
        self.epochs.last().unwrap().clone()
    }
}

pub struct Machine {
    pub sender: Sender,
    pub line: Line,
    /// What its line really carries.
    pub bytes_per_s: f64,
    pub exit: Bottleneck,
    /// Datagrams that would wait there for longer are dropped.
    pub queue: Nanos,
    /// It does nothing, and its links stay open.
    pub frozen: bool,
    /// It gets each epoch this late.
    pub lag: Nanos,
    /// It gets none before this.
    pub held_until: Nanos,
    pub sent_bytes: usize,
    wake_at: Nanos,
}

pub struct Site {
    pub receiver: Receiver,
    pub conditions: Conditions,
    entry: Bottleneck,
    /// For each epoch, the time from its end until the site had it.
    pub delays: Vec<Nanos>,
    /// How many bodies it has had ahead of their heads.
    pub bodies: usize,
    pub faults: Vec<Fault>,
    /// If so, the test speaks for it by these, and it hears nothing.
    pub rogue: Option<Vec<Channel>>,
    wake_at: Nanos,
}

/// A link is a machine and a site.
type Link = (usize, usize);

enum Event {
    Commit,
    PublishBody(usize, Arc<SignedBody>),
    Sign,
    Publish(usize, Arc<SignedEpoch>),
    WakeMachine(usize),
    WakeSite(usize),
    Down(Link, Bytes, bool),
    Up(Link, Bytes, bool),
    Written(Link),
    Fetched(Link, Result<(Epoch, Bytes), bool>),
}

pub struct World {
    pub now: Nanos,
    pub exchange: Exchange,
    pub epoch_bytes: usize,
    /// How long before its head each body is committed and sent, if at all.
    pub ahead: Option<Nanos>,
    committed: Option<Arc<SignedEpoch>>,
    pub machines: Vec<Machine>,
    pub sites: Vec<Site>,
    pub random: StdRng,
    events: BTreeMap<(Nanos, u64), Event>,
    serial: u64,
    /// When each stream's last frame arrives, down and up.
    streams: BTreeMap<(Link, bool), Nanos>,
    closed: Vec<Link>,
}

pub fn key(site: usize) -> u64 {
    // Later sites go first, so that the one that a test watches, site 0, has the worst turn.
    u64::MAX - site as u64
}

impl World {
    /// Every site is listed, and linked to every machine, each of which is told that it has a line of `bytes_per_s`.
    pub fn new(seed: u64, machines: usize, bytes_per_s: u64, sites: usize, conditions: Conditions) -> Self {
        let exchange = Exchange::new();
        let keyring = exchange.keyring().sharing(Arc::default());
        let machine = |index| {
            let mut sender = Sender::new(EPOCH, 4);
            let rank = |site| if home(site, machines) == index { Rank::Home } else { Rank::Listed };
            (0..sites).for_each(|site| sender.open(key(site), rank(site), 0));
            let (line, exit, bytes_per_s) =
                (Line::new(Some(bytes_per_s)), Bottleneck::default(), 1.06 * bytes_per_s as f64);
            Machine {
                sender,
                line,
                bytes_per_s,
                exit,
                queue: conditions.queue,
                frozen: false,
                lag: 0,
                held_until: 0,
                sent_bytes: 0,
                wake_at: NEVER,
            }
        };
        let site = |index| {
            let mut receiver = Receiver::new(keyring.clone(), machines, None, None, 0);
            receiver.set_place(index);
            (0..machines)
                .for_each(|machine| receiver.handle_linked(machine, key(index), conditions.round_trip, 0));
            let (entry, delays, bodies, faults, rogue) = Default::default();
            Site { receiver, conditions, entry, delays, bodies, faults, rogue, wake_at: NEVER }
        };
        let (machines, sites) = ((0..machines).map(machine).collect(), (0..sites).map(site).collect());
        let (random, (events, serial, streams, closed)) = (StdRng::seed_from_u64(seed), Default::default());
        let mut world = Self {
            now: 0,
            exchange,
            epoch_bytes: USUAL_BYTES,
            ahead: None,
            committed: None,
            machines,
            sites,
            random,
            events,
            serial,
            streams,
            closed,
        };
        world.at(START, Event::Sign);
        (0..world.machines.len()).for_each(|machine| world.poll_machine(machine));
        (0..world.sites.len()).for_each(|site| world.poll_site(site));
        world
    }

    pub fn run(&mut self, time: Nanos) {
        let until = self.now + time;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= until) {
            self.now = entry.key().0;
            let event = entry.remove();
            self.handle(event);
        }
        self.now = until;
    }

    /// Closes a machine's links, as its death does.
    pub fn kill(&mut self, machine: usize) {
        self.machines[machine].frozen = true;
        for site in 0..self.sites.len() {
            self.closed.push((machine, site));
            self.sites[site].receiver.handle_closed(machine);
            self.poll_site(site);
        }
    }

    /// Leaves each site only the link to its home, so that it can ask nobody else.
    pub fn keep_at_home(&mut self) {
        let machines = self.machines.len();
        for site in 0..self.sites.len() {
            for machine in (0..machines).filter(|machine| *machine != home(site, machines)) {
                if self.sites[site].rogue.is_none() {
                    self.closed.push((machine, site));
                    self.sites[site].receiver.handle_closed(machine);
                    self.machines[machine].sender.close(key(site));
                }
            }
        }
    }

    pub fn thaw(&mut self, machine: usize) {
        self.machines[machine].frozen = false;
        self.poll_machine(machine);
    }

    /// Sends a request in the name of a rogue site, by both paths.
    pub fn say(&mut self, site: usize, machine: usize, request: &Request) {
        let count = self.machines.len();
        let channels = self.sites[site]
            .rogue
            .get_or_insert_with(|| (0..count).map(|_| Channel::new(key(site))).collect());
        let frame = request.frame();
        let copy = channels[machine].send(&frame, false).unwrap();
        self.send_up((machine, site), Transmit::Datagram(copy));
        self.send_up((machine, site), Transmit::Frame(frame));
    }

    /// The delays of the honest sites' epochs from `first` on, in milliseconds at each of these shares. It fails
    /// if a site lacks an epoch that ended a second ago, or has blamed an upstream.
    pub fn delays<const N: usize>(&self, first: usize, shares: [f64; N]) -> [Nanos; N] {
        let mut all = Vec::new();
        for site in self.sites.iter().filter(|site| site.rogue.is_none()) {
            assert!(
                site.delays.len() + 10 >= self.exchange.epochs.len(),
                "a site is at epoch {}",
                site.delays.len()
            );
            assert_eq!(site.faults, []);
            all.extend_from_slice(&site.delays[first..]);
        }
        all.sort_unstable();
        shares.map(|share| all[((all.len() - 1) as f64 * share) as usize] / MS)
    }

    /// The machines' bytes, with their headers, as copies of the feed for each site.
    pub fn copies(&self) -> f64 {
        let feed: usize = self.exchange.epochs.iter().map(|signed| signed.body.bytes().len()).sum();
        self.machines.iter().map(|machine| machine.sent_bytes).sum::<usize>() as f64
            / (feed * self.sites.len()) as f64
    }

    pub fn moves(&self) -> u64 {
        self.sites.iter().map(|site| site.receiver.stats.moves).sum()
    }

    fn at(&mut self, at: Nanos, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), event);
    }

    fn handle(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Down(link, ..) | Event::Up(link, ..) if self.closed.contains(&link) => {}
            Event::Publish(machine, _) | Event::PublishBody(machine, _) | Event::Up((machine, _), ..)
                if self.machines[machine].frozen =>
            {
                self.at(now + SECOND / 2 - now % (SECOND / 2), event);
            }
            Event::Commit => {
                let signed = self.exchange.sign(self.epoch_bytes);
                let body = Arc::new(self.exchange.body(&signed));
                for machine in 0..self.machines.len() {
                    let Machine { lag, held_until, .. } = self.machines[machine];
                    self.at(held_until.max(now + lag), Event::PublishBody(machine, body.clone()));
                }
                self.committed = Some(signed);
            }
            Event::PublishBody(machine, body) => {
                self.machines[machine].sender.publish_body(Parcel::new(body));
                self.poll_machine(machine);
            }
            Event::Sign => {
                let signed = self.committed.take().unwrap_or_else(|| self.exchange.sign(self.epoch_bytes));
                self.ahead.into_iter().for_each(|ahead| self.at(now + EPOCH - ahead, Event::Commit));
                for machine in 0..self.machines.len() {
                    let lag = self.machines[machine].lag + self.random.random_range(0..2 * MS);
                    let at = self.machines[machine].held_until.max(now + lag);
                    self.at(at, Event::Publish(machine, signed.clone()));
                }
                self.at(now + EPOCH, Event::Sign);
            }
            Event::Publish(machine, signed) => {
                self.machines[machine].sender.publish(Parcel::new(signed), now);
                self.poll_machine(machine);
            }
            Event::WakeMachine(machine) => {
                if self.machines[machine].wake_at == now {
                    self.machines[machine].wake_at = NEVER;
                    self.poll_machine(machine);
                }
            }
            Event::WakeSite(site) => {
                if self.sites[site].wake_at == now {
                    self.sites[site].wake_at = NEVER;
                    self.poll_site(site);
                }
            }
            Event::Up((machine, site), bytes, by_stream) => {
                let sender = &mut self.machines[machine].sender;
                if by_stream {
                    sender.handle_frame(key(site), &bytes, now)
                } else {
                    sender.handle_datagram(key(site), &bytes, now)
                }
                .unwrap();
                self.poll_machine(machine);
            }
            Event::Written((machine, site)) => {
                self.machines[machine].sender.handle_written(key(site));
                self.poll_machine(machine);
            }
            Event::Down((machine, site), bytes, by_stream) => {
                let receiver = &mut self.sites[site].receiver;
                if by_stream {
                    receiver.handle_frame(machine, &bytes, now)
                } else {
                    receiver.handle_datagram(machine, &bytes, now)
                }
                self.poll_site(site);
            }
            Event::Fetched((machine, site), fetched) => {
                self.sites[site].receiver.handle_fetched(machine, fetched, now);
                self.poll_site(site);
            }
        }
    }

    /// Timers fire on the next millisecond.
    fn wake(&mut self, at: Nanos, planned: Nanos, event: Event) -> Nanos {
        let at = (at.max(self.now) / MS + 1) * MS;
        if at < planned {
            self.at(at, event);
        }
        at.min(planned)
    }

    fn poll_machine(&mut self, index: usize) {
        if self.machines[index].frozen {
            return;
        }
        while let Machine { sender, line, .. } = &mut self.machines[index]
            && let Some(output) = sender.poll(line, self.now)
        {
            let link = |key| (index, (u64::MAX - key) as usize);
            match output {
                sender::Output::Frame(key, frame) => _ = self.stream_down(link(key), frame),
                sender::Output::Epoch(key, frame) => {
                    let left = self.stream_down(link(key), frame);
                    self.at(left, Event::Written(link(key)));
                }
                sender::Output::Datagrams(key, size, bytes) => {
                    let bytes = Bytes::from(bytes);
                    bytes
                        .chunks(size)
                        .for_each(|datagram| _ = self.datagram_down(link(key), bytes.slice_ref(datagram)));
                }
                sender::Output::Roots(..) => {}
            }
        }
        let Machine { sender, wake_at, .. } = &self.machines[index];
        self.machines[index].wake_at = self.wake(sender.poll_timeout(), *wake_at, Event::WakeMachine(index));
    }

    /// When bytes have passed both the machine's line and the site's.
    fn pass(&mut self, (machine, site): Link, bytes: usize, by_stream: bool) -> Option<Nanos> {
        let (machine, site) = (&mut self.machines[machine], &mut self.sites[site]);
        let [exit, entry] = if by_stream { [NEVER; 2] } else { [machine.queue, site.conditions.queue] };
        machine.sent_bytes += bytes;
        let left = machine.exit.pass(bytes, machine.bytes_per_s, exit, self.now)?;
        Some(site.entry.pass(bytes, site.conditions.bytes_per_s, entry, self.now)?.max(left))
    }

    fn datagram_down(&mut self, link: Link, datagram: Bytes) -> Option<()> {
        let left =
            self.pass(link, datagram.len() + 28, false).filter(|_| self.sites[link.1].rogue.is_none())?;
        let at = self.sites[link.1].conditions.datagram(datagram.len(), left, &mut self.random)?;
        self.at(at, Event::Down(link, datagram, false));
        Some(())
    }

    fn stream_down(&mut self, link: Link, frame: Bytes) -> Nanos {
        let left = self.pass(link, frame.len() + 52 * frame.len().div_ceil(1448), true).unwrap();
        if self.sites[link.1].rogue.is_none() {
            let at = self.in_order(link, true, frame.len(), left);
            self.at(at, Event::Down(link, frame, true));
        }
        left
    }

    fn in_order(&mut self, link: Link, down: bool, bytes: usize, left: Nanos) -> Nanos {
        let at = self.sites[link.1].conditions.frame(bytes, left, &mut self.random);
        *self.streams.entry((link, down)).and_modify(|last| *last = at.max(*last)).or_insert(at)
    }

    fn send_up(&mut self, link: Link, transmit: Transmit) {
        match transmit {
            Transmit::Frame(frame) => {
                let at = self.in_order(link, false, frame.len(), self.now);
                self.at(at, Event::Up(link, frame, true));
            }
            Transmit::Datagram(bytes) => {
                if let Some(at) =
                    self.sites[link.1].conditions.datagram(bytes.len(), self.now, &mut self.random)
                {
                    self.at(at, Event::Up(link, bytes.into(), false));
                }
            }
        }
    }

    fn poll_site(&mut self, index: usize) {
        if self.sites[index].rogue.is_some() {
            return;
        }
        while let Some(output) = self.sites[index].receiver.poll(self.now) {
            let site = &mut self.sites[index];
            match output {
                receiver::Output::Transmit(machine, transmit) => self.send_up((machine, index), transmit),
                receiver::Output::Body(body) => {
                    assert!(body.signed().body == self.exchange.epochs[site.delays.len()].body);
                    site.bodies += 1;
                }
                receiver::Output::Epoch(parcel) => {
                    let signed = parcel.signed();
                    assert!(*signed == self.exchange.epochs[site.delays.len()]);
                    site.delays.push(self.now - START - signed.epoch().0 as Nanos * EPOCH);
                    site.receiver.handle_rebuilt(signed.epoch().next());
                }
                receiver::Output::Leave(_, fault) => site.faults.push(fault),
                receiver::Output::Fetch(machine, range) => {
                    let (link, mut at) = ((machine, index), self.now + 2 * site.conditions.round_trip);
                    for epoch in range.start.0..range.end.0 {
                        let packed = wire::pack(&self.exchange.epochs[epoch as usize].to_bytes());
                        let rate =
                            self.sites[index].conditions.bytes_per_s.min(self.machines[machine].bytes_per_s);
                        at += (packed.len() as f64 * 1e9 / rate) as Nanos;
                        self.at(at, Event::Fetched(link, Ok((Epoch(epoch), packed))));
                    }
                    self.at(at, Event::Fetched(link, Err(true)));
                }
                receiver::Output::Jump { .. } => panic!("site {index} has fallen far behind"),
                receiver::Output::Time(_) | receiver::Output::List(..) => {}
            }
        }
        let Site { receiver, wake_at, .. } = &self.sites[index];
        self.sites[index].wake_at = self.wake(receiver.poll_timeout(), *wake_at, Event::WakeSite(index));
    }
}

impl World {
    /// The same, but the test speaks for all sites but the first.
    pub fn with_rogues(
        seed: u64,
        machines: usize,
        bytes_per_s: u64,
        sites: usize,
        conditions: Conditions,
    ) -> Self {
        let mut world = Self::new(seed, machines, bytes_per_s, sites, conditions);
        world.events.retain(|_, event| !matches!(event, Event::Up((_, 1..), ..) | Event::Down((_, 1..), ..)));
        for site in 1..sites {
            world.sites[site].rogue = Some((0..machines).map(|_| Channel::new(key(site))).collect());
        }
        world
    }
}
