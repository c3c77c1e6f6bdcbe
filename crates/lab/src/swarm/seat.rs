//! A place in the swarm, filled by one subscriber after another.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Query};
use tickproof_delivery::{Action, Event, LinkId, Options, Start, Subscriber};

use super::Scene;
use super::browser::Browser;
use super::link::{DATAGRAM, Dialled, bind_datagrams};
use super::record::{Arrival, Stint, Track, Visit};
use crate::bench::run::{Clock, SECOND};
use crate::market::Random;
use crate::oracle::Seen;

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
    group: usize,
    options: Arc<Options>,
    random: Random,
    /// When the next subscriber joins.
    join_ns: u64,
    guest: Option<Box<Guest>>,
}

struct Guest {
    subscriber: Subscriber,
    links: Vec<(LinkId, Dialled)>,
    datagrams: Option<UdpSocket>,
    relay: Option<Arc<str>>,
    visit: Visit,
    /// Queries that have had no result yet.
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
        let (run, crowd) = (&scene.run, &scene.crowd);
        let group = run.workload.group_of(number, crowd.subscribers);
        let mut random = Random::keyed(run.workload.seed.rotate_left(32) ^ 0x5ea7, number);
        let join_ns = match run.workload.subscribers[group].join {
            Some(span) => run.start_ns + span.draw_ns(&mut random),
            None => random.between(crowd.ramp_ns.start, crowd.ramp_ns.end),
        };
        Self { number, group, options, random, join_ns, guest: None }
    }

    /// Whether every query has had its first result, so that only small updates are to come.
    pub fn is_live(&self) -> bool {
        self.guest.as_ref().is_some_and(|guest| guest.unanswered == 0)
    }

    /// When it next needs a turn if nothing arrives, or `None` once its part in the run is over.
    pub fn deadline_ns(&self, scene: &Scene, now_ns: u64) -> Option<u64> {
        let Some(guest) = &self.guest else {
            return Some(self.join_ns).filter(|join_ns| *join_ns < scene.run.span().end);
        };
        if guest.nap_ns.contains(&now_ns) {
            return Some(guest.nap_ns.end);
        }
        let until_ns = guest.visit.until_ns;
        let leave_ns = if now_ns < until_ns { until_ns } else { scene.run.span().end + PATIENCE_NS };
        Some(guest.subscriber.poll_timeout().map_or(leave_ns, |at| leave_ns.min(at.as_nanos() as u64)))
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
        if self.guest.is_none() && now_ns >= self.join_ns {
            self.guest = Some(Box::new(self.admit(scene, now_ns)?));
        }
        let Some(guest) = self.guest.as_mut().filter(|guest| !guest.nap_ns.contains(&now_ns)) else {
            return Ok(false);
        };
        let woke = now_ns >= guest.nap_ns.end;
        if woke {
            guest.nap_ns = next_nap(&mut self.random, now_ns, guest.visit.until_ns);
        }
        let timed_out = guest.subscriber.poll_timeout().is_some_and(|at| at.as_nanos() as u64 <= now_ns);
        // What has arrived is read before a timeout can blame the relay for the swarm's own delay.
        let more = guest.read(turn, if woke || timed_out { Ready::ALL } else { ready })?;
        if timed_out {
            guest.subscriber.handle_timeout(Duration::from_nanos(scene.clock.now_ns()));
        }
        guest.drain(turn)?;
        guest.is_prompted = false;
        if guest.may_leave(scene, now_ns) {
            self.join_ns = if guest.visit.until_ns < scene.run.span().end { now_ns } else { u64::MAX };
            visits.extend(self.guest.take().map(|guest| guest.visit));
        }
        Ok(more)
    }

    fn admit(&mut self, scene: &Scene, now_ns: u64) -> Result<Guest> {
        let (run, random) = (&scene.run, &mut self.random);
        let group = &run.workload.subscribers[self.group];
        let mut subscriber = Subscriber::new(Options::clone(&self.options), rand::random());
        let mut tracks = Vec::new();
        for _ in 0..group.per_connection {
            let text = scene.templates[self.group].draw(&scene.market, run.market_ms(now_ns), random);
            let query: Query = text.parse()?;
            tracks.push(Track {
                query: text,
                step: Plan::new(&run.feed.feed, &query)?.step,
                ..Track::default()
            });
            subscriber.subscribe(Arc::new(query), Start::Now, Duration::from_nanos(now_ns))?;
        }
        let leaves_ns = group.stay.map_or(u64::MAX, |stay| now_ns.max(run.start_ns) + stay.draw_ns(random));
        let until_ns = leaves_ns.min(run.span().end);
        let (seat, unanswered) = (self.number, tracks.len());
        Ok(Guest {
            subscriber,
            links: Vec::new(),
            datagrams: None,
            relay: None,
            visit: Visit { seat, group: self.group, joined_ns: now_ns, until_ns, tracks, ..Visit::default() },
            unanswered,
            bytes: 0,
            verify_ns: 0,
            is_prompted: false,
            nap_ns: next_nap(random, now_ns, if group.slow_reader { until_ns } else { 0 }),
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
                self.record(event, now_ns);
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
            let socket =
                bind_datagrams(to, self.visit.seat).context("a swarm process ran out of files or ports")?;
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
        let mut link = Dialled::open(*address, self.visit.seat)?;
        link.speak_as(turn.scene.tls.clone().map(Browser::new).transpose()?);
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

    fn record(&mut self, event: Event, now_ns: u64) {
        let complaint = match event {
            Event::Result { query, answer, fresh, .. } => {
                let narrow = |value: u64| u32::try_from(value).unwrap_or(u32::MAX);
                let track = &mut self.visit.tracks[query.0 as usize];
                self.unanswered -= usize::from(track.seen.is_empty());
                track.seen.push(Seen::of(&answer));
                track.arrivals.push(Arrival {
                    wait_us: narrow(now_ns.saturating_sub(answer.end_ns()) / 1000),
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
            Event::Rewritten { .. } => "was rewritten".into(),
            Event::Stale { .. } => "turned stale".into(),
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
    ///
    /// One that was refused and never served is owed nothing. It would only take a seat that the end has freed.
    fn may_leave(&self, scene: &Scene, now_ns: u64) -> bool {
        let (feed, until_ns) = (&scene.run.feed.feed, self.visit.until_ns);
        let paid = |track: &Track| match track.seen.last() {
            Some(last) => feed.end_ns(Epoch(last.epoch.0 + track.step)) >= until_ns,
            None => !self.visit.refusals_ns.is_empty() && now_ns >= self.visit.joined_ns + LEAST_STAY_NS,
        };
        now_ns >= until_ns
            && (now_ns >= scene.run.span().end + PATIENCE_NS || self.visit.tracks.iter().all(paid))
    }
}
