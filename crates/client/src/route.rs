//! Which of a name's addresses its datagrams go to: all of them until one answers, and then that one.

use std::net::SocketAddr;
use std::slice;
use std::time::{Duration, Instant};

/// The most addresses that are raced, so that a name cannot turn a subscriber on a crowd of bystanders.
const MAX_ADDRESSES: usize = 4;
/// An address is given up once this many datagrams, over this long, have had no answer. Some need none.
const PATIENCE: (u32, Duration) = (4, Duration::from_secs(1));

#[derive(Default)]
pub(crate) struct Route {
    addresses: Vec<SocketAddr>,
    winner: Option<SocketAddr>,
    /// How many have been sent since the last answer, and since when.
    unanswered: Option<(u32, Instant)>,
}

impl Route {
    /// The winner stays while it answers, even if the name has moved on.
    pub fn set(&mut self, mut addresses: Vec<SocketAddr>) {
        addresses.truncate(MAX_ADDRESSES);
        self.addresses = addresses;
    }

    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    /// Where to send the next datagram.
    pub fn choose(&mut self, now: Instant) -> &[SocketAddr] {
        let (count, since) = self.unanswered.get_or_insert((0, now));
        if *count >= PATIENCE.0 && now - *since >= PATIENCE.1 {
            self.winner = None;
        }
        *count = count.saturating_add(1);
        self.winner.as_ref().map_or(&self.addresses, slice::from_ref)
    }

    pub fn heard(&mut self, from: SocketAddr) {
        self.winner = self.winner.or(Some(from).filter(|from| self.addresses.contains(from)));
        self.unanswered = None;
    }

    pub fn uses(&self, address: SocketAddr) -> bool {
        self.winner.map_or_else(|| self.addresses.contains(&address), |winner| winner == address)
    }

    pub fn has_lost(&self, address: SocketAddr) -> bool {
        self.addresses.contains(&address) && !self.uses(address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_address_to_answer_is_used_until_it_falls_silent() {
        let ([first, second], now) = ([1, 2].map(|port| ([127, 0, 0, 1], port).into()), Instant::now());
        let mut route = Route::default();
        route.set(vec![first, second]);
        assert_eq!(route.choose(now), [first, second]);
        route.heard(second);
        assert!(route.has_lost(first) && !route.has_lost(second));
        (0..10).for_each(|_| assert_eq!(route.choose(now), [second]));
        assert_eq!(route.choose(now + PATIENCE.1), [first, second]);
        route.heard(first);
        (0..PATIENCE.0).for_each(|turn| assert_eq!(route.choose(now + PATIENCE.1 * turn), [first]));
    }
}
