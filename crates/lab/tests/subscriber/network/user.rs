//! A subscriber with its driver and an application that notes all that it is told.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tickproof_core::{Answer, Epoch, Rejection};
use tickproof_failover::{Action, Event, LinkId, QueryId, Start, Subscriber};

use super::exchange::end_of;
use super::relay::Relay;
use super::transit::{Message, ToRelay, ToUser, Transit};
use super::{ms, number};

pub struct User {
    pub subscriber: Subscriber,
    /// Whether the application takes events.
    pub reading: bool,
    /// Whether the whole process is stopped.
    pub stopped: bool,
    /// Whether it has always been running and reading.
    pub attentive: bool,
    /// Its clock's reading at the genesis, and how many millionths it gains.
    pub origin: Duration,
    pub drift: f64,
    /// With when each was taken.
    pub events: Vec<(Duration, Event)>,
    /// By their ids.
    pub queries: Vec<&'static str>,
    number: usize,
    /// Each open link's relay, and when its last request arrives there.
    links: BTreeMap<LinkId, (usize, Duration)>,
    socket: VecDeque<(LinkId, ToUser)>,
    timer: Option<Duration>,
}

/// A result as the application took it.
#[derive(Clone, Copy, Debug)]
pub struct Taken<'a> {
    pub at: Duration,
    pub answer: &'a Answer,
    pub fresh: bool,
    pub relay: usize,
}

impl Taken<'_> {
    pub fn epoch(&self) -> Epoch {
        self.answer.epoch()
    }

    /// How long after its window's end it was taken, in true time.
    pub fn wait(&self) -> Duration {
        self.at - end_of(self.epoch())
    }
}

impl User {
    pub fn new(number: usize, subscriber: Subscriber) -> Self {
        Self {
            subscriber,
            reading: true,
            stopped: false,
            attentive: true,
            origin: ms(123_456),
            drift: 0.0,
            events: Vec::new(),
            queries: Vec::new(),
            number,
            links: BTreeMap::new(),
            socket: VecDeque::new(),
            timer: None,
        }
    }

    pub fn clock(&self, now: Duration) -> Duration {
        self.origin + now.mul_f64(1.0 + self.drift / 1e6)
    }

    pub fn subscribe(&mut self, query: &'static str, start: Start, now: Duration) -> QueryId {
        self.queries.push(query);
        self.subscriber.subscribe(Arc::new(query.parse().unwrap()), start, self.clock(now)).unwrap()
    }

    pub fn receive(&mut self, link: LinkId, message: ToUser) {
        self.socket.push_back((link, message));
    }

    /// Bytes that have arrived and that the subscriber has not read.
    pub fn unread(&self) -> usize {
        self.socket.len()
    }

    pub fn drive(&mut self, relays: &[Relay], transit: &mut Transit) {
        self.attentive &= self.reading && !self.stopped;
        if self.stopped {
            return;
        }
        let now = self.clock(transit.now);
        loop {
            while self.reading
                && let Some(event) = self.subscriber.poll_event(now)
            {
                self.events.push((transit.now, event));
            }
            while let Some(action) = self.subscriber.poll_action() {
                self.act(action, relays, transit);
            }
            match self.socket.pop_front_if(|_| self.subscriber.wants_bytes()) {
                Some((link, ToUser::Bytes(bytes))) => self.subscriber.handle_bytes(link, &bytes, now),
                Some((_, ToUser::Datagram(bytes))) => self.subscriber.handle_datagram(&bytes, now),
                Some((link, ToUser::Closed(reason))) => self.subscriber.handle_closed(link, reason, now),
                None if self.subscriber.poll_timeout().is_some_and(|at| at <= now) => {
                    self.subscriber.handle_timeout(now);
                    assert!(self.subscriber.poll_timeout().is_none_or(|at| at > now), "a timer spins");
                }
                None => break,
            }
        }
        let timer = self.subscriber.poll_timeout();
        if let Some(at) = timer.filter(|_| timer != self.timer) {
            let wait = (at - now).div_f64(1.0 + self.drift / 1e6) + Duration::from_micros(1);
            transit.post(transit.now + wait, Message::Timer(self.number));
        }
        self.timer = timer;
    }

    fn act(&mut self, action: Action, relays: &[Relay], transit: &mut Transit) {
        let mut is_lost = |relay: usize| {
            let chance = relays[relay].conduct.request_loss;
            chance > 0.0 && transit.rng.random_bool(chance)
        };
        let (link, message) = match action {
            Action::Knock { link, .. } if is_lost(self.links[&link].0) => return,
            Action::Ping { relay, .. } if is_lost(number(&relay)) => return,
            Action::Connect { link, relay } => {
                // The handshake takes a round trip.
                let open_at = transit.now + 3 * relays[number(&relay)].latency();
                assert!(self.links.insert(link, (number(&relay), open_at)).is_none());
                (link, ToRelay::Connect)
            }
            Action::Send { link, bytes } => (link, ToRelay::Bytes(bytes)),
            Action::Knock { link, bytes } => (link, ToRelay::Knock(bytes)),
            Action::Ping { relay, bytes } => {
                let (relay, peer) = (number(&relay), (self.number, LinkId(u32::MAX)));
                let ping = Message::Relay(relay, peer, ToRelay::Ping(bytes));
                return transit.post(transit.now + relays[relay].latency(), ping);
            }
            Action::Close { link } => (link, ToRelay::Close),
        };
        assert!(self.links.len() <= 4);
        let (relay, at) = self.links.get_mut(&link).expect("the link is open");
        *at = (*at).max(transit.now + relays[*relay].latency());
        let closes = matches!(message, ToRelay::Close);
        transit.post(*at, Message::Relay(*relay, (self.number, link), message));
        if closes {
            self.links.remove(&link);
        }
    }

    pub fn relay(&self) -> Option<usize> {
        self.subscriber.relay().map(|relay| number(relay))
    }

    pub fn results(&self, id: u32) -> Vec<Taken<'_>> {
        let taken = self.events.iter().filter_map(|(at, event)| match event {
            Event::Result { query, answer, fresh, relay, .. } if query.0 == id => {
                Some(Taken { at: *at, answer, fresh: *fresh, relay: number(relay) })
            }
            _ => None,
        });
        taken.collect()
    }

    pub fn longest_wait(&self, id: u32) -> Duration {
        self.results(id).iter().map(Taken::wait).max().expect("it has had a result")
    }

    fn picked<T>(&self, pick: impl Fn(Duration, &Event) -> Option<T>) -> Vec<T> {
        self.events.iter().filter_map(|(at, event)| pick(*at, event)).collect()
    }

    /// When it was told that a query is stale.
    pub fn stales(&self, id: u32) -> Vec<Duration> {
        self.picked(|at, event| (*event == Event::Stale { query: QueryId(id) }).then_some(at))
    }

    pub fn switches(&self) -> Vec<(usize, usize)> {
        self.picked(|_, event| match event {
            Event::Switched { from, to, .. } => Some((number(from), number(to))),
            _ => None,
        })
    }

    pub fn rejections(&self) -> Vec<(usize, Rejection)> {
        self.picked(|_, event| match event {
            Event::Rejected { relay, rejection } => Some((number(relay), *rejection)),
            _ => None,
        })
    }

    /// The relays that refused, in order.
    pub fn refusals(&self) -> Vec<usize> {
        self.picked(|_, event| match event {
            Event::Refused { relay, .. } => Some(number(relay)),
            _ => None,
        })
    }

    pub fn endings(&self) -> Vec<(u32, String)> {
        self.picked(|_, event| match event {
            Event::Ended { query, reason } => Some((query.0, reason.clone())),
            _ => None,
        })
    }
}
