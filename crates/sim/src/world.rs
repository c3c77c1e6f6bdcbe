//! Joins the exchange, the relays and the subscribers by the network, and lets time pass.

use std::sync::Arc;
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
        let Self { net, exchange, relays, users, packets, .. } = self;
        relays.iter_mut().for_each(Relay::obey);
        for _ in 0..milliseconds {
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
            static V: std::sync::LazyLock<Option<u128>> = std::sync::LazyLock::new(|| std::env::var("V").ok()?.parse().ok());
            if let Some(v) = *V && until.as_millis() % v == 0 && until.as_millis() > 22000 {
                thread_local!(static LAST: std::cell::Cell<[f64; 15]> = Default::default());
                let cores: f64 = relays.iter().filter(|r| r.is_running()).map(|r| r.processor.cores).sum::<f64>() * v as f64 / 1000.0;
                let st = |f: &dyn Fn(&tickproof_delivery::relay::Stats) -> u64| relays.iter().map(|r| f(&r.stats())).sum::<u64>() as f64;
                let mut now = [0.0; 15];
                for i in 0..6 { now[i] = relays.iter().map(|r| r.processor.by_thread[i]).sum(); }
                for i in 0..2 { now[6 + i] = net.lines.iter().map(|l| l.packets[i]).sum::<u64>() as f64; }
                now[8] = users.iter().map(|u| u.connections).sum::<usize>() as f64;
                now[9] = st(&|s| s.bundles); now[10] = st(&|s| s.pieces); now[11] = st(&|s| s.repairs); now[12] = st(&|s| s.admitted); now[13] = st(&|s| s.ignored); now[14] = st(&|s| s.bytes) / 1000.0;
                let last = LAST.replace(now); let d: [f64; 15] = std::array::from_fn(|i| now[i] - last[i]);
                println!("{:.1} busy {:.2} feed {:.2} live {:.2} back {:.2} tls {:.2} first {:.2} krn {:.2} out {} in {} dial {} bund {} piece {} rep {} adm {} ign {} kB {:.0} |{}", until.as_secs_f64(), d[..6].iter().sum::<f64>() / cores, d[0]/cores, d[1]/cores, d[2]/cores, d[3]/cores, d[4]/cores, d[5]/cores, d[6], d[7], d[8], d[9], d[10], d[11], d[12], d[13], d[14],
                  String::from_iter(relays.iter().filter(|r| r.is_running()).map(|r| r.stats()).map(|s| format!(" {}+{}@{:.1}m{:.0}w{}", s.leases - s.waiting, s.waiting, s.load, s.merging * 9.0, s.waiting_since.map_or(0, |at| (until.as_nanos() as i64 - at) / 1000000)))));
                if std::env::var("T").is_ok() { println!("      {}", String::from_iter(tickproof_delivery::COUNTS.take().iter().filter(|(k, n)| **n > 4 && !k.starts_with("Stale") && !k.starts_with("Forget")).map(|(k, n)| format!(" {k} {n}")))); }
            }
            if until >= EPOCH * packets.len() as u32 {
                packets.push(net.accesses.iter().map(|access| access.packets).sum());
            }
        }
    }
}
