//! Joins the exchange, the relays and the subscribers by the network, and lets time pass.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use tickproof_core::{Keyring, SignatureCache, Site};
use tickproof_delivery::{Choice, Options, QueryId, Start, Subscriber};
use tickproof_market::Random;
use tickproof_protocol::KnownRelays;

use crate::net::{Arrival, Kernel, Line, Net, Paths};
use crate::parallel::keep_to_this_thread;
use crate::processor::TICK;
use crate::{Activity, Conduct, EPOCH, Exchange, Relay, User};

/// How a subscriber gets its updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Transport {
    /// By datagram where those pass, and else by stream.
    Datagram,
    /// By plain TCP.
    Stream,
    /// By WebSocket inside TLS.
    Browser,
}

/// One run.
pub struct World {
    /// The network, which also keeps the time.
    pub net: Net,
    /// The exchange.
    pub exchange: Exchange,
    /// The relays, by their numbers.
    pub relays: Vec<Relay>,
    /// The subscribers, by their numbers.
    pub users: Vec<User>,
    /// For the next subscribers. At first they try every relay in order.
    pub options: Options,
    /// Sees each of the next subscribers before it has a query.
    pub on_join: Option<fn(&mut World, usize)>,
    /// The true time in nanoseconds, for what cannot reach the world.
    pub clock: Arc<AtomicI64>,
    /// For whoever stages the run.
    pub random: Random,
    /// At the start of each epoch, the packets that had been sent in either direction.
    pub(crate) packets: Vec<u64>,
    are_browsers: bool,
}

impl World {
    /// At the feed's genesis.
    pub fn new(paths: Paths, relays: usize, seed: u64) -> Self {
        keep_to_this_thread();
        let exchange = Exchange::new(seed);
        let (net, random) = (Net::new(paths, relays, seed), Random::keyed(seed, 3));
        let site = |relay: usize| {
            let region = format!("region-{}", net.lines[relay].region()).parse().ok();
            (Line::address(relay).to_string(), Site { region, ..Site::default() })
        };
        let sites = (0..relays).filter(|_| paths == Paths::Regions).map(site).collect();
        let options = Options {
            keyring: Keyring::new(exchange.feed, 0).sharing(Arc::new(SignatureCache::default())),
            relays: Self::listed(0..relays).with_sites(&sites),
            prefer: None,
            choice: Choice::InOrder,
            datagrams: true,
            record: false,
            unconfirmed: false,
        };
        let relays = (0..relays).map(Relay::new).collect();
        let mut world = Self {
            net,
            exchange,
            relays,
            users: Vec::new(),
            options,
            on_join: None,
            clock: Arc::default(),
            random,
            packets: vec![0],
            are_browsers: false,
        };
        (0..world.relays.len()).for_each(|relay| world.restart(relay));
        world
    }

    /// The relays with these numbers, as the operator's first list.
    pub fn listed(relays: impl IntoIterator<Item = usize>) -> KnownRelays {
        KnownRelays::new(
            relays.into_iter().map(|relay| Line::address(relay).to_string().into()).collect(),
            Some(0),
        )
    }

    /// True time, from the feed's genesis.
    pub fn now(&self) -> Duration {
        self.net.now()
    }

    /// Chooses for the next subscribers.
    pub fn set_transport(&mut self, transport: Transport) {
        (self.options.datagrams, self.are_browsers) =
            (transport == Transport::Datagram, transport == Transport::Browser);
    }

    /// How a relay behaves.
    pub fn conduct(&mut self, relay: usize) -> &mut Conduct {
        &mut self.relays[relay].conduct
    }

    /// Adds a subscriber whose queries start now, and returns its number.
    pub fn join(&mut self, queries: &[impl AsRef<str>]) -> usize {
        let (user, seed) = (self.net.add_access(), std::array::from_fn(|_| self.random.word() as u8));
        self.net.accesses[user].is_browser = self.are_browsers;
        self.users.push(User::new(user, Subscriber::new(self.options.clone(), seed)));
        self.on_join.inspect(|equip| equip(self, user));
        queries.iter().for_each(|query| _ = self.subscribe(user, query.as_ref(), Start::Now));
        user
    }

    /// Adds a query.
    pub fn subscribe(&mut self, user: usize, query: &str, start: Start) -> QueryId {
        let step = self.exchange.oracle.step(query).expect("the oracle reads the query") as u32;
        self.net.set_alarm(user, self.now());
        self.users[user].subscribe(query, step, start, self.net.now())
    }

    /// Withdraws a query.
    pub fn unsubscribe(&mut self, user: usize, query: QueryId) {
        self.net.set_alarm(user, self.now());
        self.users[user].unsubscribe(query, self.net.now());
    }

    /// Makes any other call of a subscriber, with the time by its clock.
    pub fn call(&mut self, user: usize, call: impl FnOnce(&mut Subscriber, Duration)) {
        self.net.set_alarm(user, self.now());
        self.users[user].call(call, self.net.now());
    }

    /// Changes what a subscriber's process does.
    pub fn set_activity(&mut self, user: usize, activity: Activity) {
        self.net.set_alarm(user, self.now());
        self.users[user].set_activity(activity);
    }

    /// Ends a relay's process. Its machine resets the connections.
    pub fn kill(&mut self, relay: usize) {
        self.net.set_kernel(relay, Kernel::Refusing);
        self.relays[relay].stop();
    }

    /// Takes a relay's power away, so that nobody is told.
    pub fn switch_off(&mut self, relay: usize) {
        self.net.set_kernel(relay, Kernel::Off);
        self.relays[relay].stop();
    }

    /// Starts a relay, unless it runs. It knows no subscriber.
    pub fn restart(&mut self, relay: usize) {
        if !self.relays[relay].is_running() {
            self.net.set_kernel(relay, Kernel::Listening);
            self.relays[relay].start(self.exchange.feed, &mut self.random, self.net.now());
        }
    }

    /// Has a relay ask its subscribers to move.
    pub fn drain(&mut self, relay: usize) {
        self.relays[relay].drain(self.net.now());
    }

    /// Lets this many milliseconds pass.
    pub fn run(&mut self, milliseconds: u64) {
        let Self { net, exchange, relays, users, packets, clock, .. } = self;
        relays.iter_mut().for_each(Relay::obey);
        for _ in 0..milliseconds {
            clock.store(tickproof_core::nanos(net.now()), Relaxed);
            let end = exchange.end();
            exchange.step(net.now());
            if exchange.end() > end {
                relays.iter_mut().for_each(Relay::wake);
            }
            relays.iter_mut().for_each(|relay| relay.tick(exchange, net));
            let until = net.now() + TICK;
            while let Some(arrival) = net.next(until) {
                match arrival {
                    Arrival::Relay(relay, notice) => relays[relay].receive(notice, net),
                    Arrival::User(user, notice) => users[user].receive(notice, net),
                    Arrival::Alarm(user) => users[user].wake(net),
                }
            }
            if until >= EPOCH * packets.len() as u32 {
                packets.push(net.accesses.iter().map(|access| access.packets).sum());
            }
        }
    }
}
