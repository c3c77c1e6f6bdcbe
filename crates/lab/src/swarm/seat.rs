//! A place in the swarm, filled by one subscriber after another.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use tickproof_core::{Epoch, QueryId};
use tickproof_delivery::{Action, Event, LinkId, Options, Subscriber};

use super::Scene;
use super::browser::Browser;
use super::link::{DATAGRAM, Dialled, bind_datagrams};
use super::record::{Arrival, Stint, Track, Visit};
use crate::bench::agenda::{Agenda, Ask, Booking};
use crate::bench::run::{Clock, SECOND};
use crate::market::Random;
use crate::oracle::Seen;
use crate::workload::Transport;

/// How long after the run a subscriber waits for the results that it is owed.
const PATIENCE_NS: u64 = 15 * SECOND;
/// How long one that joins just before the end keeps trying after a refusal, as any other would.
const LEAST_STAY_NS: u64 = 2 * SECOND;
/// The shortest and longest spell for which a slow reader stops, and for which it then reads.
const SPELL_NS: (u64, u64) = (2 * SECOND, 6 * SECOND);
/// Complaints kept for each subscriber: enough to show why it was not served.
const MAX_COMPLAINTS: usize = 4;

/// A worker's means, lent to a seat for one turn.
pub struct Turn<'a> {
    pub scene: &'a Scene,
    pub registry: &'a Registry,
    pub token: Token,
    pub buffer: &'a mut [u8],
    /// What is read in this turn came no earlier.
    pub waiting_since_ns: u64,
}

/// Which of a seat's sockets may have something to read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Ready {
    pub streams: bool,
    pub datagrams: bool,
}

impl Ready {
    pub const ALL: Self = Self { streams: true, datagrams: true };
}

pub struct Seat {
    number: u64,
    /// Its `join_ns` is when the next subscriber joins.
    booking: Booking,
    options: Arc<Options>,
    guest: Option<Box<Guest>>,
}

struct Guest {
    subscriber: Subscriber,
    links: Vec<(LinkId, Dialled)>,
    datagrams: Option<UdpSocket>,
    relay: Option<Arc<str>>,
    visit: Visit,
    /// The queries that are still to come, the next one last.
    asks: Vec<Ask>,
    /// The tracks that end before the visit does, until they have.
    passing: Vec<usize>,
    /// The queries that it joined with and that have had no result yet.
    unanswered: usize,
    /// Spent since the last result.
    bytes: u64,
    verify_ns: u64,
    /// Whether something has come in this turn.
    is_prompted: bool,
    /// A slow reader's next or present spell of not reading.
    nap_ns: std::ops::Range<u64>,
}

impl Seat {
    pub fn new(scene: &Scene, options: Arc<Options>, number: u64) -> Self {
        let Scene { run, crowd, agendas, .. } = scene;
        let mut booking = agendas.seat(number, crowd.subscribers, &crowd.ramp_ns);
        booking.transport = crowd.transport_of(&run.workload, number);
        Self { number, booking, options, guest: None }
    }

    /// Whether every query that it joined with has had its first result, so that only small updates are to come.
    pub fn is_live(&self) -> bool {
        self.guest.as_ref().is_some_and(|guest| guest.unanswered == 0)
    }

    /// When it next needs a turn if nothing arrives, or `None` once its part in the run is over.
    pub fn deadline_ns(&self, scene: &Scene, now_ns: u64) -> Option<u64> {
        let Some(guest) = &self.guest else {
            return Some(self.booking.join_ns).filter(|join_ns| *join_ns < scene.run.span().end);
        };
        if guest.nap_ns.contains(&now_ns) {
            return Some(guest.nap_ns.end);
        }
        let ends_ns = guest.passing.iter().map(|track| guest.visit.tracks[*track].until_ns);
        let ends_ns = ends_ns.chain([guest.visit.until_ns]).filter(|until_ns| now_ns < *until_ns);
        let changes_ns = ends_ns.chain(guest.asks.last().map(|ask| ask.since_ns));
        let change_ns = changes_ns.min().unwrap_or(scene.run.span().end + PATIENCE_NS);
        Some(guest.subscriber.poll_timeout().map_or(change_ns, |at| change_ns.min(at.as_nanos() as u64)))
    }

    /// Has `registry` report its connections under `token`, and its datagrams with [`DATAGRAM`] added.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let Some(guest) = &mut self.guest else { return Ok(()) };
        guest.datagrams.iter_mut().try_for_each(|socket| watch_datagrams(socket, registry, token))?;
        guest.links.iter_mut().try_for_each(|(_, link)| link.register(registry, token))
    }

    /// Undoes [`Self::register`].
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        let Some(guest) = &mut self.guest else { return Ok(()) };
        guest.datagrams.iter_mut().try_for_each(|socket| registry.deregister(socket))?;
        guest.links.iter_mut().try_for_each(|(_, link)| link.deregister(registry))
    }

    /// Joins, reads a buffer from each socket that is `ready`, and leaves, as each is due. Says whether more may be waiting.
    pub fn take_turn(&mut self, turn: &mut Turn<'_>, ready: Ready, visits: &mut Vec<Visit>) -> Result<bool> {
        let (scene, now_ns) = (turn.scene, turn.scene.clock.now_ns());
        if self.guest.is_none() && now_ns >= self.booking.join_ns {
            self.guest = Some(Box::new(self.admit(scene, now_ns)?));
        }
        let Some(guest) = self.guest.as_mut().filter(|guest| !guest.nap_ns.contains(&now_ns)) else {
            return Ok(false);
        };
        let woke = now_ns >= guest.nap_ns.end;
        if woke {
            guest.nap_ns = next_nap(&mut self.booking.random, now_ns, guest.visit.until_ns);
        }
        guest.ask(now_ns)?;
        let timed_out = guest.subscriber.poll_timeout().is_some_and(|at| at.as_nanos() as u64 <= now_ns);
        // What has arrived is read before a timeout can blame the relay for the swarm's own delay.
        let more = guest.read(turn, if woke || timed_out { Ready::ALL } else { ready })?;
        if timed_out {
            guest.subscriber.handle_timeout(Duration::from_nanos(scene.clock.now_ns()));
        }
        guest.drain(turn)?;
        if guest.drop_passing(scene, now_ns) {
            guest.drain(turn)?;
        }
        guest.is_prompted = false;
        if guest.may_leave(scene, now_ns) {
            self.booking.join_ns =
                if guest.visit.until_ns < scene.run.span().end { now_ns } else { u64::MAX };
            visits.extend(self.guest.take().map(|guest| guest.visit));
        }
        Ok(more)
    }

    fn admit(&mut self, scene: &Scene, now_ns: u64) -> Result<Guest> {
        let Booking { group, transport, .. } = self.booking;
        let slow_reader = scene.run.workload.subscribers[group].slow_reader;
        let Agenda { until_ns, mut asks } = scene.agendas.visit(&mut self.booking, now_ns)?;
        asks.reverse();
        let options =
            Options { datagrams: transport == Transport::Datagram, ..Options::clone(&self.options) };
        Ok(Guest {
            subscriber: Subscriber::new(options, rand::random()),
            links: Vec::new(),
            datagrams: None,
            relay: None,
            visit: Visit {
                seat: self.number,
                group,
                transport,
                joined_ns: now_ns,
                until_ns,
                ..Visit::default()
            },
            asks,
            passing: Vec::new(),
            unanswered: 0,
            bytes: 0,
            verify_ns: 0,
            is_prompted: false,
            nap_ns: next_nap(&mut self.booking.random, now_ns, if slow_reader { until_ns } else { 0 }),
        })
    }
}

fn watch_datagrams(socket: &mut UdpSocket, registry: &Registry, token: Token) -> io::Result<()> {
    registry.register(socket, Token(token.0 | DATAGRAM), Interest::READABLE)
}

/// A spell of not reading that ends before `until_ns`, or else one that never comes.
fn next_nap(random: &mut Random, now_ns: u64, until_ns: u64) -> std::ops::Range<u64> {
    let from_ns = now_ns + random.between(SPELL_NS.0, SPELL_NS.1);
    let to_ns = until_ns.min(from_ns + random.between(SPELL_NS.0, SPELL_NS.1));
    if from_ns < to_ns { from_ns..to_ns } else { u64::MAX..u64::MAX }
}

impl Guest {
    /// Subscribes the queries whose time has come.
    fn ask(&mut self, now_ns: u64) -> Result<()> {
        while let Some(ask) = self.asks.pop_if(|ask| ask.since_ns <= now_ns) {
            let Ask { text, query, step, start, until_ns, .. } = ask;
            self.subscriber.subscribe(Arc::new(query), start, Duration::from_nanos(now_ns))?;
            self.passing.extend((until_ns < self.visit.until_ns).then_some(self.visit.tracks.len()));
            self.unanswered += usize::from(now_ns == self.visit.joined_ns);
            self.visit.tracks.push(Track {
                query: text,
                step,
                asked_ns: now_ns,
                until_ns,
                ..Track::default()
            });
        }
        Ok(())
    }

    /// Ends the queries whose time is up, once they have all that they are owed. Says whether there were any.
    fn drop_passing(&mut self, scene: &Scene, now_ns: u64) -> bool {
        let Self { passing, visit, subscriber, unanswered, .. } = self;
        let count = passing.len();
        for track in passing.extract_if(.., |track| is_paid(visit, &visit.tracks[*track], scene, now_ns)) {
            subscriber.unsubscribe(QueryId(track as u32), Duration::from_nanos(scene.clock.now_ns()));
            *unanswered -= usize::from(awaits_first(visit.joined_ns, &visit.tracks[track]));
        }
        passing.len() < count
    }

    fn read(&mut self, turn: &mut Turn<'_>, ready: Ready) -> Result<bool> {
        let (clock, mut more) = (turn.scene.clock, false);
        for place in (0..self.links.len()).rev().filter(|_| ready.streams) {
            let (id, link) = &mut self.links[place];
            let id = *id;
            match link.send(&[]).and_then(|()| link.receive(turn.buffer)) {
                Ok(0) => {}
                Ok(count) => {
                    self.hand_over(Some(id), &turn.buffer[..count], clock);
                    more |= count == turn.buffer.len();
                }
                Err(error) => self.lose(id, &error, clock.now_ns())?,
            }
        }
        while ready.datagrams
            && let Some(count) = self.datagrams.as_ref().and_then(|socket| socket.recv(turn.buffer).ok())
        {
            self.hand_over(None, &turn.buffer[..count], clock);
        }
        Ok(more)
    }

    /// Passes on the bytes of a `link`, or else a datagram.
    fn hand_over(&mut self, link: Option<LinkId>, bytes: &[u8], clock: Clock) {
        let before_ns = clock.now_ns();
        match link {
            Some(link) => self.subscriber.handle_bytes(link, bytes, Duration::from_nanos(before_ns)),
            None => _ = self.subscriber.handle_datagram(bytes, Duration::from_nanos(before_ns)),
        }
        self.verify_ns += clock.now_ns() - before_ns;
        self.bytes += bytes.len() as u64;
        self.is_prompted = true;
    }

    /// Records every event and carries out every action.
    fn drain(&mut self, turn: &Turn<'_>) -> Result<()> {
        let mut opened = Vec::new();
        loop {
            let now_ns = turn.scene.clock.now_ns();
            while let Some(event) = self.subscriber.poll_event(Duration::from_nanos(now_ns)) {
                self.record(event, turn, now_ns);
            }
            let is_new = |relay: &&Arc<str>| self.relay.as_ref().is_none_or(|old| !Arc::ptr_eq(old, relay));
            if let Some(relay) = self.subscriber.relay().filter(is_new) {
                let place = turn.scene.relays.get(relay).map_or(usize::MAX, |(place, _)| *place);
                self.visit.stints.push(Stint { relay: place, since_ns: now_ns });
                self.relay = Some(relay.clone());
            }
            let Some(action) = self.subscriber.poll_action() else { return Ok(()) };
            // A connection's first write waits for the handshake, whose answer prompts it.
            let is_first_write = matches!(action, Action::Send { link, .. } if opened.contains(&link));
            if !self.is_prompted && !is_first_write {
                self.visit.unprompted_ns.push(now_ns);
            }
            let (id, outcome) = match action {
                Action::Connect { link, relay } => {
                    opened.push(link);
                    (link, self.connect(link, &relay, turn))
                }
                Action::Send { link, bytes } => {
                    (link, self.link(link).map_or(Ok(()), |link| link.send(&bytes)))
                }
                Action::Datagram { relay, bytes } => {
                    turn.scene.relays.get(&relay).map_or(Ok(()), |(_, to)| self.send(*to, &bytes, turn))?;
                    continue;
                }
                Action::Close { link } => {
                    self.links.retain(|(id, _)| *id != link);
                    continue;
                }
            };
            outcome.or_else(|error| self.lose(id, &error, now_ns))?;
        }
    }

    /// A datagram that the kernel does not take is one that was lost.
    fn send(&mut self, to: SocketAddr, bytes: &[u8], turn: &Turn<'_>) -> Result<()> {
        if self.datagrams.is_none() {
            let socket = bind_datagrams(to, turn.scene.run.workload.address_of(self.visit.seat))
                .context("a swarm process ran out of files or ports")?;
            watch_datagrams(self.datagrams.insert(socket), turn.registry, turn.token)?;
        }
        self.datagrams.iter().for_each(|socket| drop(socket.send_to(bytes, to)));
        Ok(())
    }

    fn link(&mut self, id: LinkId) -> Option<&mut Dialled> {
        self.links.iter_mut().find(|(open, _)| *open == id).map(|(_, link)| link)
    }

    fn connect(&mut self, id: LinkId, relay: &str, turn: &Turn<'_>) -> io::Result<()> {
        let (_, address) =
            turn.scene.relays.get(relay).ok_or_else(|| io::Error::other("not in the feed file"))?;
        let mut link = Dialled::open(*address, turn.scene.run.workload.address_of(self.visit.seat))?;
        if self.visit.transport == Transport::Browser {
            link.speak_as(Browser::new(
                turn.scene.tls.clone().expect("a crowd with browsers has a certificate"),
            )?);
        }
        link.register(turn.registry, turn.token)?;
        self.links.push((id, link));
        Ok(())
    }

    /// Running out of files is the swarm's failure, and must not pass for the relay's.
    fn lose(&mut self, id: LinkId, error: &io::Error, now_ns: u64) -> Result<()> {
        anyhow::ensure!(error.raw_os_error() != Some(libc::EMFILE), "a swarm process ran out of files");
        self.links.retain(|(link, _)| *link != id);
        self.is_prompted = true;
        self.subscriber.handle_closed(id, &error.to_string(), Duration::from_nanos(now_ns));
        Ok(())
    }

    fn record(&mut self, event: Event, turn: &Turn<'_>, now_ns: u64) {
        let complaint = match event {
            Event::Result { query, answer, fresh, .. } => {
                let narrow = |value: u64| u32::try_from(value).unwrap_or(u32::MAX);
                let track = &mut self.visit.tracks[query.0 as usize];
                self.unanswered -= usize::from(awaits_first(self.visit.joined_ns, track));
                track.seen.push(Seen::of(&answer));
                track.arrivals.push(Arrival {
                    wait_us: narrow(now_ns.saturating_sub(answer.end_ns()) / 1000),
                    queued_us: narrow((now_ns - turn.waiting_since_ns) / 1000),
                    bytes: narrow(std::mem::take(&mut self.bytes)),
                    bare_bytes: narrow(super::record::bare_bytes(&answer)),
                    verify_ns: narrow(std::mem::take(&mut self.verify_ns)),
                    fresh,
                });
                return;
            }
            Event::Refused { reason, .. } => {
                self.visit.refusals_ns.push(now_ns);
                format!("refused: {reason}")
            }
            Event::Rejected { rejection, .. } => {
                self.visit.rejections += 1;
                format!("rejected: {rejection}")
            }
            Event::Started { .. } | Event::CaughtUp { .. } | Event::NeverTraded { .. } => return,
            Event::Stale { .. } => "turned stale".into(),
            Event::Rewritten { .. } => "was rewritten".into(),
            Event::Ended { reason, .. } => format!("ended: {reason}"),
            Event::Unreachable { reason, .. } => format!("unreachable: {reason}"),
            Event::Switched { reason, .. } => format!("switched: {reason}"),
        };
        let complaint = complaint.replace(|c: char| c.is_ascii_digit() || c.is_control(), "#");
        if self.visit.complaints.len() < MAX_COMPLAINTS && !self.visit.complaints.contains(&complaint) {
            self.visit.complaints.push(complaint);
        }
    }

    /// It leaves once its time is up and it has all that it is owed, or has run out of patience.
    fn may_leave(&self, scene: &Scene, now_ns: u64) -> bool {
        let paid = |track| is_paid(&self.visit, track, scene, now_ns);
        now_ns >= self.visit.until_ns
            && (now_ns >= scene.run.span().end + PATIENCE_NS || self.visit.tracks.iter().all(paid))
    }
}

/// Whether a query that its subscriber joined with has had no result.
fn awaits_first(joined_ns: u64, track: &Track) -> bool {
    track.seen.is_empty() && track.asked_ns == joined_ns
}

/// Whether a query's time is up, and it has all that it is owed.
///
/// One that was refused and never served is owed nothing. It would only take a seat that the end has freed.
fn is_paid(visit: &Visit, track: &Track, scene: &Scene, now_ns: u64) -> bool {
    now_ns >= track.until_ns
        && match track.seen.last() {
            Some(last) => scene.run.feed.feed.end_ns(Epoch(last.epoch.0 + track.step)) >= track.until_ns,
            None => !visit.refusals_ns.is_empty() && now_ns >= track.asked_ns + LEAST_STAY_NS,
        }
}
