//! An exchange, relays and subscribers in one thread. The same seed gives the same run.

mod conduct;
mod exchange;
mod judge;
mod relay;
mod transit;
mod user;

use std::sync::Arc;
use std::time::Duration;

pub use conduct::Conduct;
pub use exchange::end_of;
use rand::Rng;
pub use relay::Counts;
use tickproof_core::{Keyring, SignatureCache};
use tickproof_failover::{Choice, Options, QueryId, Start, Subscriber};
pub use user::{Taken, User};

use self::exchange::Exchange;
use self::relay::Relay;
use self::transit::{Message, Transit};

pub const TRADES: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 3s";
pub const VWAP: &str = "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 2s";
pub const TABLE: &str = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 4s EVERY 1s";
pub const BARS: &str = "SELECT open, high, low, count FROM trades WHERE qty > 1 WINDOW 2500ms EVERY 300ms";
/// One query for each kind of window and proof.
pub const QUERIES: [&str; 4] = [TRADES, VWAP, TABLE, BARS];

/// How often the exchange and the relays look at the clock.
const STEP: Duration = ms(5);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn address(relay: usize) -> String {
    format!("relay:{relay}")
}

fn number(address: &str) -> usize {
    address.strip_prefix("relay:").unwrap().parse().unwrap()
}

pub struct Network {
    pub exchange: Exchange,
    pub relays: Vec<Relay>,
    pub users: Vec<User>,
    /// For the next subscribers. At first they try every relay in order.
    pub options: Options,
    transit: Transit,
}

impl Network {
    /// With five seconds of history.
    pub fn new(relays: usize) -> Self {
        let mut network = Self::seeded(0, relays);
        network.run(5000);
        network
    }

    pub fn seeded(seed: u64, relays: usize) -> Self {
        let exchange = Exchange::new(seed);
        let options = Options {
            keyring: Keyring::new(exchange.feed, 0).sharing(Arc::new(SignatureCache::default())),
            relays: (0..relays).map(|relay| address(relay).into()).collect(),
            follow_list: true,
            list_serial: Some(0),
            choice: Choice::InOrder,
            datagrams: false,
            record: false,
        };
        let relays = (0..relays).map(Relay::new).collect();
        Self { exchange, relays, users: Vec::new(), options, transit: Transit::new(seed) }
    }

    pub fn now(&self) -> Duration {
        self.transit.now
    }

    pub fn conduct(&mut self, relay: usize) -> &mut Conduct {
        &mut self.relays[relay].conduct
    }

    /// Adds a subscriber whose queries start now, and returns its number.
    pub fn join(&mut self, queries: &[&'static str]) -> usize {
        let user = self.users.len();
        self.users.push(User::new(user, Subscriber::new(self.options.clone(), self.transit.rng.random())));
        for query in queries {
            self.subscribe(user, query, Start::Now);
        }
        user
    }

    pub fn subscribe(&mut self, user: usize, query: &'static str, start: Start) -> QueryId {
        self.users[user].subscribe(query, start, self.transit.now)
    }

    pub fn unsubscribe(&mut self, user: usize, query: QueryId) {
        let now = self.users[user].clock(self.now());
        self.users[user].subscriber.unsubscribe(query, now);
    }

    pub fn kill(&mut self, relay: usize) {
        self.relays[relay].kill(&mut self.transit);
    }

    pub fn restart(&mut self, relay: usize) {
        self.relays[relay].dead = false;
    }

    /// Lets this many milliseconds pass, after whatever the test has changed has taken effect.
    pub fn run(&mut self, milliseconds: u64) {
        let Self { exchange, relays, users, transit, .. } = self;
        let (start, end) = (transit.now, transit.now + ms(milliseconds));
        users.iter_mut().for_each(|user| user.drive(relays, transit));
        while transit.now < end {
            exchange.step(transit.now);
            relays.iter_mut().for_each(|relay| relay.step(transit.now == start, exchange, transit));
            let until = end.min(transit.now + STEP);
            while let Some(message) = transit.next(until) {
                match message {
                    Message::Relay(relay, peer, message) => {
                        relays[relay].receive(peer, message, exchange, transit)
                    }
                    Message::User { relay, life, peer: (user, link), message } => {
                        if life == relays[relay].life || message.is_closing() {
                            users[user].receive(link, message);
                            users[user].drive(relays, transit);
                        }
                    }
                    Message::Timer(user) => users[user].drive(relays, transit),
                }
            }
        }
    }
}
