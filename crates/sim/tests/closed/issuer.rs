//! A closed feed: its issuer, the relays' judges of tokens, and where subscribers get theirs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tickproof_core::{Access, Feed, PublicKey, SecretKey};
use tickproof_tokens::{Accounts, Claims, Issuers};

use tickproof_sim::World;
use tickproof_sim::net::Line;

const ISSUER: &str = "broker";
const ISSUER_SECRET: [u8; 32] = [0xb0; 32];

pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// For [`World::on_join`].
pub fn tokens_lasting<const SECONDS: u64>(world: &mut World, user: usize) {
    world.give_tokens(user, Duration::from_secs(SECONDS), |_| {});
}

/// The true time stands for that since 1970.
pub trait Closing {
    /// Has every relay ask for tokens, and gives the next subscribers some that last a day.
    fn close(&mut self);

    /// Has one relay take a list that closes the feed, with or without the issuer. Returns its holders' accounts.
    fn close_relay(&mut self, relay: usize, has_issuer: bool) -> Arc<Accounts>;

    /// That relay's judge under such a list.
    fn gate(&self, relay: usize, has_issuer: bool) -> Issuers;

    /// Gives a subscriber a key, and for that tokens which last for `life` and which `limit` has changed.
    fn give_tokens(&mut self, user: usize, life: Duration, limit: impl Fn(&mut Claims) + Send + 'static);
}

impl Closing for World {
    fn close(&mut self) {
        (0..self.relays.len()).for_each(|relay| _ = self.close_relay(relay, true));
        self.on_join = Some(tokens_lasting::<86_400>);
    }

    fn close_relay(&mut self, relay: usize, has_issuer: bool) -> Arc<Accounts> {
        let gate = Arc::new(self.gate(relay, has_issuer));
        self.relays[relay].set_gate(gate.clone());
        gate.accounts.clone()
    }

    fn gate(&self, relay: usize, has_issuer: bool) -> Issuers {
        let (key, clock) = (PublicKey::of(&ISSUER_SECRET), self.clock.clone());
        let issuers = has_issuer.then(|| (ISSUER.into(), key)).into_iter().collect();
        Issuers {
            feed: self.exchange.feed,
            access: Access { members_key: key, issuers },
            address: Some(Line::address(relay).to_string()),
            accounts: Arc::default(),
            clock: Box::new(move || clock.load(Relaxed)),
        }
    }

    fn give_tokens(&mut self, user: usize, life: Duration, limit: impl Fn(&mut Claims) + Send + 'static) {
        let (feed, key) =
            (self.exchange.feed, SecretKey::new(&std::array::from_fn(|at| (user >> (at % 4 * 8)) as u8)));
        let public = key.public();
        self.users[user].subscriber.hold_key(key);
        self.users[user].fetch =
            Some(Box::new(move |now| Ok(issue(&feed, user, &public, now + life, &limit))));
    }
}

fn issue(
    feed: &Feed,
    user: usize,
    key: &PublicKey,
    expires: Duration,
    limit: impl Fn(&mut Claims),
) -> String {
    let mut claims = Claims::new(feed, ISSUER, &format!("user-{user}"), key, Duration::ZERO);
    claims.exp = expires.as_secs().into();
    limit(&mut claims);
    claims.sign(&SecretKey::new(&ISSUER_SECRET))
}
