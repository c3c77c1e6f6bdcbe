//! A subscriber with its driver, and an application that notes all that it is told.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Epoch, Rejection};
use tickproof_delivery::{Action, Event, LinkId, QueryId, Start, Subscriber};
use tickproof_oracle::Seen;
use tickproof_protocol::{MAX_AHEAD_BYTES, Request};

use crate::judge::Packets;
use crate::net::{ConnectionId, End, Line, Net, Notice};
use crate::trace::{self, trace};
use crate::{browser, end_of};

/// The datagrams that a socket's default buffer holds.
const SOCKET_PACKETS: usize = 92;
const READ_BYTES: usize = 64 << 10;

/// What a subscriber's process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Its application takes each event at once.
    Reading,
    /// The library runs, and the application takes nothing.
    Busy,
    /// The whole process is stopped.
    Stopped,
}

/// One subscriber's machine.
pub struct User {
    /// The production code.
    pub subscriber: Subscriber,
    /// By their ids.
    pub queries: Vec<Asked>,
    /// All but results, skips and staleness, with when each was taken.
    pub events: Vec<(Duration, Event)>,
    /// What it has sent unprompted.
    pub packets: Packets,
    /// The connections that it has opened.
    pub connections: usize,
    /// Its clock's reading at the genesis.
    pub origin: Duration,
    /// How many millionths its clock gains.
    pub drift: f64,
    /// Whether it withholds the echoes of marked datagrams.
    pub is_mute: bool,
    /// Where it gets its tokens.
    pub fetch: Option<Fetch>,
    activity: Activity,
    /// Whether it has always been running and reading.
    pub(crate) attentive: bool,
    number: usize,
    links: Vec<(LinkId, ConnectionId)>,
    /// A browser's connections that are not open yet, each with the answers that it has had and what waits to be written.
    opening: BTreeMap<ConnectionId, (usize, Vec<u8>)>,
    socket: VecDeque<Notice>,
    /// The earliest alarm that is set, and when the subscriber really needs one.
    alarm: Option<Duration>,
    due_at: Duration,
    connected_at: Option<Duration>,
}

/// Gives a subscriber's next token at a true time, or says why there is none.
type Fetch = Box<dyn FnMut(Duration) -> Result<String, String> + Send>;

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
    /// Each skip that it was told of: how many results came before, and the epochs that it named.
    pub skips: Vec<(usize, Range<Epoch>)>,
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

impl Asked {
    /// How long its first result took to come, or [`Duration::MAX`].
    pub fn first_wait(&self) -> Duration {
        self.results.first().map_or(Duration::MAX, |first| first.at - self.since)
    }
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
            connections: 0,
            origin: Duration::from_millis(123_456),
            drift: 0.0,
            is_mute: false,
            fetch: None,
            activity: Activity::Reading,
            attentive: true,
            number,
            links: Vec::new(),
            opening: BTreeMap::new(),
            socket: VecDeque::new(),
            alarm: None,
            due_at: Duration::ZERO,
            connected_at: None,
        }
    }

    /// Adds a query that is said to have `step`. [`World::subscribe`](crate::World::subscribe) asks the oracle.
    pub fn subscribe(&mut self, text: &str, step: u32, start: Start, now: Duration) -> QueryId {
        self.due_at = now;
        let (results, skips, stales) = Default::default();
        self.queries.push(Asked { text: text.into(), since: now, until: None, results, skips, stales, step });
        let query = Arc::new(text.parse().expect("the query is sound"));
        self.subscriber.subscribe(query, start, self.clock(now)).expect("the query fits the feed")
    }

    pub(crate) fn unsubscribe(&mut self, query: QueryId, now: Duration) {
        self.queries[query.0 as usize].until.get_or_insert(now);
        self.due_at = now;
        self.subscriber.unsubscribe(query, self.clock(now));
    }

    pub(crate) fn call(&mut self, call: impl FnOnce(&mut Subscriber, Duration), now: Duration) {
        let clock = self.clock(now);
        self.due_at = now;
        call(&mut self.subscriber, clock);
    }

    pub(crate) fn set_activity(&mut self, activity: Activity) {
        self.due_at = Duration::ZERO;
        (self.activity, self.attentive) = (activity, self.attentive && activity == Activity::Reading);
    }

    /// What its clock reads at the true time `now`.
    pub fn clock(&self, now: Duration) -> Duration {
        self.origin + if self.drift == 0.0 { now } else { now.mul_f64(1.0 + self.drift / 1e6) }
    }

    pub(crate) fn receive(&mut self, notice: Notice, net: &mut Net) {
        if self.socket.len() < SOCKET_PACKETS || !matches!(notice, Notice::Datagram(..)) {
            self.socket.push_back(notice);
        }
        self.drive(net);
    }

    /// Most alarms are for a deadline that a result has since put off. Those leave the subscriber's memory untouched.
    pub(crate) fn wake(&mut self, net: &mut Net) {
        if self.due_at <= net.now() { self.drive(net) } else { self.set_alarm(net) }
    }

    fn drive(&mut self, net: &mut Net) {
        if self.activity == Activity::Stopped {
            return;
        }
        let (now, mut prompted) = (self.clock(net.now()), false);
        let timeout = loop {
            while self.activity == Activity::Reading
                && let Some(event) = self.subscriber.poll_event(now)
            {
                self.note(event, net.now());
            }
            if let Some(fetch) = self.fetch.as_mut().filter(|_| self.subscriber.poll_token()) {
                self.subscriber.handle_token(fetch(net.now()).as_deref().map_err(String::as_str), now);
                continue;
            }
            while let Some(action) = self.subscriber.poll_action() {
                self.act(action, prompted, net);
            }
            if let Some(notice) = self.socket.pop_front_if(|_| self.subscriber.wants_bytes()) {
                prompted = true;
                self.read(notice, now, net);
                continue;
            }
            match self.subscriber.poll_timeout() {
                Some(at) if at <= now => self.subscriber.handle_timeout(now),
                later => break later,
            }
            assert!(self.subscriber.poll_timeout().is_none_or(|at| at > now), "a timer spins");
        };
        let Some(at) = timeout else { return };
        self.due_at = net.now() + (at - now).div_f64(1.0 + self.drift / 1e6) + Duration::from_micros(1);
        self.set_alarm(net);
    }

    fn set_alarm(&mut self, net: &mut Net) {
        if self.alarm.is_none_or(|alarm| alarm <= net.now() || self.due_at < alarm) {
            self.alarm = Some(self.due_at);
            net.set_alarm(self.number, self.due_at);
        }
    }

    fn read(&mut self, notice: Notice, now: Duration, net: &mut Net) {
        let link = |id| self.links.iter().find(|link| link.1 == id).map(|link| link.0);
        match notice {
            Notice::Datagram(from, bytes) => {
                trace(self.number, net.now(), || format!("<- {from} {}", trace::datagram(&bytes)));
                self.subscriber.handle_datagram(&bytes, now);
            }
            Notice::Readable(id) if let Some((answers, unsent)) = self.opening.remove(&id) => {
                net.read(id, End::User, browser::ANSWERS[answers].len());
                if answers == 0 {
                    net.write(id, End::User, &browser::upgrade(&unsent[..unsent.len().min(MAX_AHEAD_BYTES)]));
                    self.opening.insert(id, (answers + 1, unsent));
                } else {
                    net.write(id, End::User, &unsent);
                    self.socket.push_front(notice);
                }
            }
            Notice::Readable(id) if let Some(link) = link(id) => {
                let bytes = net.read(id, End::User, READ_BYTES);
                if bytes.is_empty() {
                    return;
                }
                trace(self.number, net.now(), || format!("<- {link:?} {}", trace::replies(&bytes)));
                if bytes.len() == READ_BYTES {
                    self.socket.push_front(notice);
                }
                self.subscriber.handle_bytes(link, &bytes, now);
            }
            Notice::Closed(id, reason) if let Some(link) = link(id) => {
                self.act(Action::Close { link }, true, net);
                self.subscriber.handle_closed(link, reason, now);
            }
            _ => {}
        }
    }

    fn note(&mut self, event: Event, at: Duration) {
        trace(self.number, at, || match &event {
            Event::Result { query, answer, fresh, .. } => {
                format!("{query:?} {:?} fresh {fresh}", answer.epoch())
            }
            other => format!("{other:?}"),
        });
        match event {
            Event::Result { query, answer, fresh, relay, .. } => {
                let taken = Taken { at, seen: Seen::of(&answer), fresh, relay: Line::number_of(&relay) };
                self.queries[query.0 as usize].results.push(taken);
            }
            Event::Skipped { query, from, to } => {
                let asked = &mut self.queries[query.0 as usize];
                asked.skips.push((asked.results.len(), from..to));
            }
            Event::Stale { query } => self.queries[query.0 as usize].stales.push(at),
            event => {
                if let Event::Ended { query, .. } = event {
                    self.queries[query.0 as usize].until = Some(at);
                }
                self.events.push((at, event));
            }
        }
    }

    /// A packet is `prompted` if it leaves at the moment at which one has come.
    fn act(&mut self, action: Action, prompted: bool, net: &mut Net) -> Option<()> {
        let place = |wanted| self.links.iter().position(|link| link.0 == wanted);
        trace(self.number, net.now(), || match &action {
            Action::Send { link, bytes } => format!("-> {link:?} {}", trace::requests(bytes, false)),
            Action::Datagram { relay, bytes } => format!("-> {relay} {}", trace::requests(bytes, true)),
            other => format!("-> {other:?}"),
        });
        // The first write waits for the handshake, whose answer prompts it.
        let is_first = matches!(action, Action::Send { .. }) && self.connected_at == Some(net.now());
        if !prompted && !is_first {
            self.packets.note(net.now());
        }
        match action {
            Action::Connect { link, relay } => {
                (self.connections, self.connected_at) = (self.connections + 1, Some(net.now()));
                let id = net.connect(self.number, Line::number_of(&relay));
                self.links.push((link, id));
                if net.is_browsers(id) {
                    net.write(id, End::User, browser::REQUESTS[0]);
                    self.opening.insert(id, (0, Vec::new()));
                }
            }
            Action::Send { link, bytes } => {
                let id = self.links[place(link)?].1;
                match self.opening.get_mut(&id) {
                    Some((_, unsent)) => unsent.extend(bytes),
                    None => _ = net.write(id, End::User, &bytes),
                }
            }
            Action::Datagram { bytes, .. }
                if self.is_mute && matches!(Request::from_datagram(&bytes), Ok((_, Request::Echo(_)))) => {}
            Action::Datagram { relay, bytes } => net.send_up(self.number, Line::number_of(&relay), bytes),
            Action::Close { link } => {
                let (_, id) = self.links.remove(place(link)?);
                self.opening.remove(&id);
                net.reset(id, End::User);
            }
        }
        Some(())
    }

    /// A query's results.
    pub fn results(&self, id: u32) -> &[Taken] {
        &self.queries[id as usize].results
    }

    /// When it was told that a query is stale.
    pub fn stales(&self, id: u32) -> &[Duration] {
        &self.queries[id as usize].stales
    }

    /// The longest wait of a query that has had a result.
    #[track_caller]
    pub fn longest_wait(&self, id: u32) -> Duration {
        self.results(id).iter().map(Taken::wait).max().expect("it has had a result")
    }

    /// Whether a query was ever said to be stale, or had a result that was not fresh.
    pub fn was_stale(&self) -> bool {
        self.queries
            .iter()
            .any(|query| !query.stales.is_empty() || query.results.iter().any(|taken| !taken.fresh))
    }

    /// Its moves, each from a relay to another.
    pub fn switches(&self) -> Vec<(usize, usize)> {
        self.picked(|event| match event {
            Event::Switched { from, to, .. } => Some((Line::number_of(from), Line::number_of(to))),
            _ => None,
        })
    }

    /// Why it made each of those.
    pub fn reasons_to_switch(&self) -> Vec<Box<str>> {
        self.picked(|event| match event {
            Event::Switched { reason, .. } => Some(reason.as_str().into()),
            _ => None,
        })
    }

    /// The queries that have ended, each with the reason.
    pub fn endings(&self) -> Vec<(u32, String)> {
        self.picked(|event| match event {
            Event::Ended { query, reason } => Some((query.0, reason.clone())),
            _ => None,
        })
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

    /// Whether a relay has refused it after this time.
    pub fn was_refused_since(&self, since: Duration) -> bool {
        self.events.iter().any(|(at, event)| *at > since && matches!(event, Event::Refused { .. }))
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
