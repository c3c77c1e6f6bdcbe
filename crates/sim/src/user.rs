//! A subscriber with its driver, and an application that notes all that it is told.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Epoch, Rejection};
use tickproof_failover::{Action, Event, LinkId, QueryId, Start, Subscriber};
use tickproof_oracle::Seen;

use crate::end_of;
use crate::judge::Packets;
use crate::net::{ConnectionId, End, Line, Net, Notice};

/// One subscriber's machine.
pub struct User {
    /// The production code.
    pub subscriber: Subscriber,
    /// By their ids.
    pub queries: Vec<Asked>,
    /// All but results and staleness, with when each was taken.
    pub events: Vec<(Duration, Event)>,
    /// What it has sent unprompted.
    pub packets: Packets,
    /// Whether it has always been running and reading.
    pub(crate) attentive: bool,
    number: usize,
    links: Vec<(LinkId, ConnectionId, usize)>,
    socket: VecDeque<Notice>,
    alarm: Option<Duration>,
}

/// A query, and what came of it.
pub struct Asked {
    /// Its text.
    pub text: String,
    /// When it was made.
    pub since: Duration,
    /// When it was withdrawn or ended.
    pub until: Option<Duration>,
    /// Its results.
    pub results: Vec<Taken>,
    /// When it was said to be stale.
    pub stales: Vec<Duration>,
    /// The epochs between its results, by the oracle.
    pub(crate) step: u32,
}

/// A result as the application took it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    /// When, in true time.
    pub at: Duration,
    /// Its epoch and content.
    pub seen: Seen,
    /// What the subscriber said of it.
    pub fresh: bool,
    /// Who delivered it.
    pub relay: usize,
}

impl Taken {
    /// The last epoch of its window.
    pub fn epoch(&self) -> Epoch {
        self.seen.epoch
    }

    /// How long after its window's end it was taken.
    pub fn wait(&self) -> Duration {
        self.at - end_of(self.epoch())
    }
}

impl User {
    pub(crate) fn new(number: usize, subscriber: Subscriber) -> Self {
        Self {
            subscriber,
            queries: Vec::new(),
            events: Vec::new(),
            packets: Packets::default(),
            attentive: true,
            number,
            links: Vec::new(),
            socket: VecDeque::new(),
            alarm: None,
        }
    }

    pub(crate) fn subscribe(&mut self, text: &str, step: u32, start: Start, now: Duration) -> QueryId {
        let (results, stales) = (Vec::new(), Vec::new());
        self.queries.push(Asked { text: text.into(), since: now, until: None, results, stales, step });
        let query = Arc::new(text.parse().expect("the query is sound"));
        self.subscriber.subscribe(query, start, now).expect("the query fits the feed")
    }

    pub(crate) fn receive(&mut self, notice: Notice, net: &mut Net) {
        self.socket.push_back(notice);
        self.drive(net);
    }

    pub(crate) fn drive(&mut self, net: &mut Net) {
        let (now, mut prompted) = (net.now(), false);
        loop {
            while let Some(event) = self.subscriber.poll_event(now) {
                self.note(event, now);
            }
            while let Some(action) = self.subscriber.poll_action() {
                if !matches!(action, Action::Close { .. }) && !std::mem::take(&mut prompted) {
                    self.packets.note(now);
                }
                self.act(action, net);
            }
            let notice = self.socket.pop_front();
            prompted = notice.is_some();
            let link = |id| self.links.iter().find(|link| link.1 == id).map(|link| link.0);
            match notice {
                Some(Notice::Datagram(_, bytes)) => self.subscriber.handle_datagram(&bytes, now),
                Some(Notice::Readable(id)) if let Some(link) = link(id) => {
                    self.subscriber.handle_bytes(link, &net.read(id, End::User, usize::MAX), now);
                }
                Some(Notice::Closed(id, reason)) if let Some(link) = link(id) => {
                    self.act(Action::Close { link }, net);
                    self.subscriber.handle_closed(link, reason, now);
                }
                Some(_) => {}
                None if self.subscriber.poll_timeout().is_some_and(|at| at <= now) => {
                    self.subscriber.handle_timeout(now)
                }
                None => break,
            }
        }
        let timer = self.subscriber.poll_timeout();
        if let Some(at) = timer.filter(|at| self.alarm.is_none_or(|alarm| alarm <= now || *at < alarm)) {
            self.alarm = timer;
            net.set_alarm(self.number, at);
        }
    }

    fn note(&mut self, event: Event, at: Duration) {
        match event {
            Event::Result { query, answer, fresh, relay, .. } => {
                let taken = Taken { at, seen: Seen::of(&answer), fresh, relay: Line::number_of(&relay) };
                self.queries[query.0 as usize].results.push(taken);
            }
            Event::Stale { query } => self.queries[query.0 as usize].stales.push(at),
            event => self.events.push((at, event)),
        }
    }

    fn act(&mut self, action: Action, net: &mut Net) -> Option<()> {
        let place = |wanted| self.links.iter().position(|link| link.0 == wanted);
        match action {
            Action::Connect { link, relay } => {
                let relay = Line::number_of(&relay);
                self.links.push((link, net.connect(self.number, relay), relay));
            }
            Action::Send { link, bytes } => _ = net.write(self.links[place(link)?].1, End::User, &bytes),
            Action::Knock { link, bytes } => net.send_up(self.number, self.links[place(link)?].2, bytes),
            Action::Ping { relay, bytes } => net.send_up(self.number, Line::number_of(&relay), bytes),
            Action::Close { link } => net.reset(self.links.remove(place(link)?).1, End::User),
        }
        Some(())
    }

    /// The relay that delivered its last result.
    pub fn relay(&self) -> Option<usize> {
        let lasts = self.queries.iter().filter_map(|query| query.results.last());
        lasts.max_by_key(|taken| taken.at).map(|taken| taken.relay)
    }

    /// The messages that failed verification, each with its relay.
    pub fn rejections(&self) -> Vec<(usize, Rejection)> {
        self.picked(|event| match event {
            Event::Rejected { relay, rejection } => Some((Line::number_of(relay), *rejection)),
            _ => None,
        })
    }

    /// The relays that refused, in order.
    pub fn refusals(&self) -> Vec<usize> {
        self.picked(|event| match event {
            Event::Refused { relay, .. } => Some(Line::number_of(relay)),
            _ => None,
        })
    }

    fn picked<T>(&self, pick: impl Fn(&Event) -> Option<T>) -> Vec<T> {
        self.events.iter().filter_map(|(_, event)| pick(event)).collect()
    }
}
