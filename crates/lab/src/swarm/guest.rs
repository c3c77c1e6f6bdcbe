//! One subscriber: the product's state machine, its sockets, and the record of what it saw.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Fetch, QueryId};
use tickproof_delivery::{Action, Event, LinkId, Options, Subscriber};
use tickproof_session::LastChange;

use super::Scene;
use super::browser::Browser;
use super::link::{ANY_SOCKET, DATAGRAM, Dialled, Origin, bind_datagrams, bit_of};
use super::record::{Arrival, Stint, Track, Visit};
use super::sockets::Outlet;
use super::summaries::Summaries;
use super::tier::Tier;
use super::vendor::Vendor;
use crate::bench::agenda::Ask;
use crate::bench::judge::HELD_NS;
use crate::bench::run::{Clock, Run, SECOND};
use crate::workload::{Target, Transport};
use tickproof_forest::fetch::{fetch_all, fetch_end};

/// How long after the run a subscriber waits for the results that it is owed.
const PATIENCE_NS: u64 = 15 * SECOND;
/// How long after the run those who are served stay, so that the work of their leaving delays nobody's last result.
const LINGER_NS: u64 = SECOND / 2;
/// How long one that joins just before the end keeps trying after a refusal, as any other would.
const LEAST_STAY_NS: u64 = 2 * SECOND;
/// How long one whose time is up waits for a result that is on time, after a fault.
const OVERSTAY_NS: u64 = 10 * SECOND;
/// The queries of one subscriber whose records are fetched ahead. A few are usually due together.
const FETCHED_TRACKS: usize = 4;
/// Room in a query's record for the results that come just before and after its time.
const SPARE_RESULTS: usize = 16;
/// Complaints kept for each subscriber: enough to show why it was not served.
const MAX_COMPLAINTS: usize = 4;

/// A worker's means, lent to a seat for one turn.
pub struct Turn<'a> {
    pub scene: &'a Scene,
    pub registry: &'a Registry,
    pub token: Token,
    pub buffer: &'a mut [u8],
    pub summaries: &'a mut Summaries,
    /// When the turn began.
    pub now_ns: u64,
    /// When the shared sockets were last emptied.
    pub emptied_ns: u64,
    /// What is read in this turn came no earlier.
    pub waiting_since_ns: u64,
}

/// What a subscriber may have to read.
#[derive(Default)]
pub struct Ready {
    /// The bits of its own sockets.
    pub sockets: usize,
    /// What has come to its address on a shared socket.
    pub received: Vec<Box<[u8]>>,
}

impl Ready {
    /// Every socket of its own.
    pub fn all() -> Self {
        Self { sockets: ANY_SOCKET, received: Vec::new() }
    }
}

/// Fetches as a relay does.
pub struct Prefetch;

impl Fetch for Prefetch {
    #[inline]
    fn all<T>(items: &[T]) {
        fetch_all(items);
    }
}

pub struct Guest {
    subscriber: Subscriber,
    links: Vec<(LinkId, Dialled)>,
    /// Its own socket, which it binds at its first datagram unless it has an `outlet`.
    datagrams: Option<UdpSocket>,
    outlet: Option<Outlet>,
    relay: Option<Arc<str>>,
    pub visit: Visit,
    /// The queries that are still to come, the next one last.
    asks: Vec<Ask>,
    /// The tracks that end before the visit does, until they have.
    passing: Vec<usize>,
    /// The queries that it joined with and that have had no result yet.
    unanswered: usize,
    /// For its queries with `ON CHANGE`, whose unchanged results are recorded and checked too.
    changes: BTreeMap<QueryId, LastChange>,
    /// For each query, if JSON is counted.
    vendors: Vec<Vendor>,
    /// Spent since the last result.
    bytes: u64,
    verify_ns: u64,
    last_bare_bytes: u64,
    /// Whether something has come in this turn.
    is_prompted: bool,
}

fn watch_datagrams(socket: &mut UdpSocket, registry: &Registry, token: Token) -> io::Result<()> {
    registry.register(socket, Token(token.0 | DATAGRAM), Interest::READABLE)
}

impl Guest {
    pub fn new(options: Options, visit: Visit, mut asks: Vec<Ask>, outlet: Option<Outlet>) -> Self {
        asks.reverse();
        Self {
            subscriber: Subscriber::new(options, rand::random()),
            links: Vec::new(),
            datagrams: None,
            outlet,
            relay: None,
            visit: Visit { tracks: Vec::with_capacity(asks.len()), ..visit },
            asks,
            passing: Vec::new(),
            unanswered: 0,
            changes: BTreeMap::new(),
            vendors: Vec::new(),
            bytes: 0,
            verify_ns: 0,
            last_bare_bytes: 0,
            is_prompted: false,
        }
    }

    /// Gives it a token that outlasts the run.
    pub fn hold(&mut self, (key, token): (tickproof_core::SecretKey, String), now_ns: u64) {
        self.subscriber.hold_key(key);
        self.subscriber.handle_token(Ok(&token), Duration::from_nanos(now_ns));
    }

    pub fn tier(&self) -> Tier {
        Tier::of(self.is_live(), self.bytes, self.last_bare_bytes)
    }

    /// Whether every query that it joined with has had its first result.
    fn is_live(&self) -> bool {
        self.unanswered == 0
    }

    /// When it next needs a turn if nothing arrives.
    pub fn deadline_ns(&self, scene: &Scene, now_ns: u64) -> u64 {
        let ends_ns = self.passing.iter().map(|track| self.visit.tracks[*track].until_ns);
        let ends_ns = ends_ns.chain([self.leaves_ns(scene)]).filter(|until_ns| now_ns < *until_ns);
        let changes_ns = ends_ns.chain(self.asks.last().map(|ask| ask.since_ns));
        let change_ns = changes_ns.min().unwrap_or(scene.span.end + PATIENCE_NS);
        self.subscriber.poll_timeout().map_or(change_ns, |at| change_ns.min(at.as_nanos() as u64))
    }

    /// Has `registry` report each of its sockets under `token`, with that socket's bit added.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.datagrams.iter_mut().try_for_each(|socket| watch_datagrams(socket, registry, token))?;
        self.links.iter_mut().try_for_each(|(id, link)| link.register(registry, Token(token.0 | bit_of(*id))))
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.datagrams.iter_mut().try_for_each(|socket| registry.deregister(socket))?;
        self.links.iter_mut().try_for_each(|(_, link)| link.deregister(registry))
    }

    #[inline]
    pub fn fetch_ahead(&self, depth: u8) {
        let tracks = &self.visit.tracks[..self.visit.tracks.len().min(FETCHED_TRACKS)];
        if depth == 0 {
            Prefetch::all(tracks);
            Prefetch::all(&self.links);
        } else if depth == 1 {
            for track in tracks {
                fetch_end(&track.seen);
                fetch_end(&track.arrivals);
            }
            self.links.iter().take(1).for_each(|(_, link)| link.fetch_ahead());
        }
        self.subscriber.fetch_ahead::<Prefetch>(depth);
    }

    /// Reads a buffer from each socket that is `ready`, and does what is due. Says whether more may be waiting.
    pub fn take_turn(&mut self, turn: &mut Turn<'_>, ready: Ready) -> Result<bool> {
        self.ask(turn.scene, turn.now_ns)?;
        // What has arrived is read before a timeout can blame the relay for the swarm's own delay.
        let known_ns = if self.outlet.is_some() { turn.emptied_ns } else { turn.now_ns };
        let timed_out = self.subscriber.poll_timeout().is_some_and(|at| at.as_nanos() as u64 <= known_ns);
        let ready = if timed_out { Ready { received: ready.received, ..Ready::all() } } else { ready };
        let has_more = self.read(turn, ready)?;
        if timed_out {
            self.subscriber.handle_timeout(Duration::from_nanos(turn.scene.clock.now_ns()));
        }
        self.drain(turn)?;
        if self.drop_passing(turn.scene, turn.now_ns) {
            self.drain(turn)?;
        }
        self.is_prompted = false;
        Ok(has_more)
    }

    /// Closes its sockets without a word, and returns the record.
    pub fn leave(self, now_ns: u64) -> Visit {
        Visit {
            unverified: self.subscriber.stats(Duration::from_nanos(now_ns)).counts.unverified,
            ..self.visit
        }
    }

    /// Subscribes the queries whose time has come.
    fn ask(&mut self, scene: &Scene, now_ns: u64) -> Result<()> {
        let feed = &scene.run.feed.feed;
        while let Some(ask) = self.asks.pop_if(|ask| ask.since_ns <= now_ns) {
            let Ask { text, query, step, start, until_ns, .. } = ask;
            let stride =
                query.on_change.then(|| Plan::new(feed, &query)).transpose()?.map(|plan| plan.stride);
            let is_aligned = query.aligned || query.since || query.anchor.is_some();
            let symbol = query.symbols.iter().flatten().next().map_or("", |symbol| symbol);
            self.vendors.extend(scene.crowd.counts_json.then(|| Vendor::new(symbol)));
            let id = self.subscriber.subscribe(Arc::new(query), start, Duration::from_nanos(now_ns))?;
            self.changes.extend(stride.map(|_| (id, LastChange::default())));
            self.passing.extend((until_ns < self.visit.until_ns).then_some(self.visit.tracks.len()));
            self.unanswered += usize::from(now_ns == self.visit.joined_ns);
            // Records that grew by doubling would all be copied, and take new memory, in the same few seconds.
            let results = (until_ns.saturating_sub(now_ns) / (step * feed.epoch_ns)) as usize + SPARE_RESULTS;
            self.visit.tracks.push(Track {
                skips: Vec::new(),
                seen: Vec::with_capacity(results),
                arrivals: Vec::with_capacity(results),
                query: text,
                step,
                stride,
                asked_ns: now_ns,
                aligning_ns: is_aligned.then_some(0),
                until_ns,
            });
        }
        Ok(())
    }

    /// Ends the queries whose time is up, once they have all that they are owed. Says whether there were any.
    fn drop_passing(&mut self, scene: &Scene, now_ns: u64) -> bool {
        let Self { passing, visit, subscriber, unanswered, .. } = self;
        let count = passing.len();
        for track in passing.extract_if(.., |track| is_paid(visit, &visit.tracks[*track], &scene.run, now_ns))
        {
            subscriber.unsubscribe(QueryId(track as u32), Duration::from_nanos(scene.clock.now_ns()));
            *unanswered -= usize::from(awaits_first(visit.joined_ns, &visit.tracks[track]));
        }
        passing.len() < count
    }

    fn read(&mut self, turn: &mut Turn<'_>, ready: Ready) -> Result<bool> {
        let (clock, mut more) = (turn.scene.clock, false);
        for place in (0..self.links.len()).rev() {
            let (id, link) = &mut self.links[place];
            let id = *id;
            if ready.sockets & bit_of(id) == 0 {
                continue;
            }
            match link.send(&[]).and_then(|()| link.receive(turn.buffer)) {
                Ok(0) => {}
                Ok(count) => {
                    self.hand_over(Some(id), &turn.buffer[..count], clock);
                    more |= count == turn.buffer.len();
                }
                Err(error) => self.lose(id, &error, clock.now_ns())?,
            }
        }
        ready.received.iter().for_each(|bytes| self.hand_over(None, bytes, clock));
        while ready.sockets & DATAGRAM != 0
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
    fn drain(&mut self, turn: &mut Turn<'_>) -> Result<()> {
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
        if let Some(outlet) = &self.outlet {
            outlet.send(to, bytes);
        } else if self.datagrams.is_none() {
            let socket = bind_datagrams(to, &Origin::of(turn.scene, self.visit.seat))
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
        let mut link = Dialled::open(*address, &Origin::of(turn.scene, self.visit.seat))?;
        if self.visit.transport == Transport::Browser {
            link.speak_as(Browser::new(
                turn.scene.tls.clone().expect("a crowd with browsers has a certificate"),
                tickproof_protocol::MAX_AHEAD_BYTES,
            )?);
        }
        link.register(turn.registry, Token(turn.token.0 | bit_of(id)))?;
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

    fn record(&mut self, event: Event, turn: &mut Turn<'_>, now_ns: u64) {
        let complaint = match event {
            Event::Result { query, answer, fresh, .. } => {
                let narrow = |value: u64| u32::try_from(value).unwrap_or(u32::MAX);
                let track = &mut self.visit.tracks[query.0 as usize];
                self.unanswered -= usize::from(awaits_first(self.visit.joined_ns, track));
                let (seen, bare_bytes) = turn.summaries.of(&answer);
                self.last_bare_bytes = bare_bytes;
                track.seen.push(seen);
                track.arrivals.push(Arrival {
                    wait_us: narrow(now_ns.saturating_sub(answer.end_ns()) / 1000),
                    queued_us: narrow((turn.now_ns - turn.waiting_since_ns) / 1000),
                    bytes: narrow(std::mem::take(&mut self.bytes)),
                    bare_bytes: narrow(bare_bytes),
                    json_bytes: self
                        .vendors
                        .get_mut(query.0 as usize)
                        .map_or(0, |it| narrow(it.bytes(&answer))),
                    verify_ns: narrow(std::mem::take(&mut self.verify_ns)),
                    fresh,
                    is_unchanged: self.changes.get_mut(&query).is_some_and(|last| !last.is_new(&answer)),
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
            Event::Started { query, first } => {
                let (track, feed) = (&mut self.visit.tracks[query.0 as usize], &turn.scene.run.feed.feed);
                let left_ns = feed.end_ns(first).saturating_sub(now_ns).min(track.step * feed.epoch_ns);
                track.aligning_ns = track.aligning_ns.map(|_| left_ns);
                return;
            }
            Event::Unchanged { .. }
            | Event::CaughtUp { .. }
            | Event::SourcesBehind { .. }
            | Event::SourcesCaughtUp { .. }
            | Event::NeverTraded { .. } => return,
            Event::Stale { query } if self.visit.tracks[query.0 as usize].seen.is_empty() => {
                "turned stale while it waited for a first result".into()
            }
            Event::Stale { .. } => "turned stale".into(),
            Event::Skipped { query, from, to } => {
                let track = &mut self.visit.tracks[query.0 as usize];
                return track.skips.push((track.seen.len(), from..to));
            }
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

    fn leaves_ns(&self, scene: &Scene) -> u64 {
        let lingers = self.visit.until_ns == scene.span.end && self.is_live();
        self.visit.until_ns + if lingers { LINGER_NS } else { 0 }
    }

    /// It leaves once its time is up and it has all that it is owed, or has run out of patience.
    pub fn may_leave(&self, scene: &Scene, now_ns: u64) -> bool {
        let paid = |track| is_paid(&self.visit, track, &scene.run, now_ns);
        now_ns >= self.leaves_ns(scene)
            && (now_ns >= scene.span.end + PATIENCE_NS || self.visit.tracks.iter().all(paid))
    }
}

/// Whether a query that its subscriber joined with has had no result.
fn awaits_first(joined_ns: u64, track: &Track) -> bool {
    track.seen.is_empty() && track.asked_ns == joined_ns
}

/// Whether a query's time is up, and it has all that it is owed.
///
/// One that was refused and never served is owed nothing. It would only take a seat that the end has freed.
fn is_paid(visit: &Visit, track: &Track, run: &Run, now_ns: u64) -> bool {
    now_ns >= track.until_ns
        && !is_catching_up(track, run, now_ns)
        && match track.seen.last() {
            Some(last) => run.feed.feed.end_ns(Epoch(last.epoch.0 + track.step)) >= track.until_ns,
            None => !visit.refusals_ns.is_empty() && now_ns >= track.asked_ns + LEAST_STAY_NS,
        }
}

/// Whether a query is late after a fault, and so is kept a little longer. Were it to end now, the judge could not tell
/// whether it would have caught up, as it can for those that stay. One whose time was up while its line was down has
/// as long from the line's return.
fn is_catching_up(track: &Track, run: &Run, now_ns: u64) -> bool {
    let on_lines = run.workload.fault.iter().filter(|fault| fault.target == Target::Subscribers);
    let begun = on_lines.filter(|fault| run.at(fault.at) <= track.until_ns);
    let free_ns =
        begun.filter_map(|fault| Some(run.at(fault.at + fault.lasts?))).fold(track.until_ns, u64::max);
    now_ns < run.span().end.min(free_ns + OVERSTAY_NS)
        && track.arrivals.last().is_some_and(|last| u64::from(last.wait_us) * 1000 > HELD_NS)
        && run.workload.fault.iter().any(|fault| run.at(fault.at) <= now_ns)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::oracle::Seen;

    #[test]
    fn after_a_fault_a_late_query_stays_until_it_is_on_time_or_for_ten_seconds() {
        let workload = "duration = '1m'
            subscribers = [{ share = 1, query = 'SELECT count FROM trades WINDOW 1s' }]
            fault = [{ at = '10s', do = 'kill', target = 'leader' },
                { at = '30s', do = 'cut', target = 'subscribers', lasts = '15s' }]";
        let ends = |until_s: u64, wait_ms: u32, now_s: u64| {
            let track = Track {
                step: 1,
                until_ns: until_s * SECOND,
                seen: vec![Seen { epoch: Epoch(until_s * 10), fingerprint: 0 }],
                arrivals: vec![Arrival { wait_us: wait_ms * 1000, ..Arrival::default() }],
                ..Track::default()
            };
            is_paid(&Visit::default(), &track, &Run::example(workload, 0), now_s * SECOND)
        };
        assert!(!ends(20, 900, 21) && !ends(20, 900, 29));
        assert!(ends(20, 100, 21) && ends(20, 900, 30));
        assert!(!ends(31, 900, 54) && ends(31, 100, 46) && ends(31, 900, 55), "they count from a cut's end");
        assert!(ends(5, 900, 6), "no fault has come yet");
        assert!(ends(60, 900, 61), "the run is over");
    }
}
