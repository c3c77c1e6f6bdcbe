//! One thread's event loop over its seats.
//!
//! Workers come in crews, with one for each [`Tier`], so that the swarm's own queueing does not show as a relay's
//! delay. Seats pass between them. The live worker reads the shared sockets for all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;
use tickproof_udp::Inbox;

use super::Scene;
use super::guest::{Prefetch, Ready, Turn};
use super::link::ANY_SOCKET;
use super::record::Visit;
use super::seat::Seat;
use super::sockets::{SHARED_SOCKET, SharedSockets};
use super::summaries::Summaries;
use super::tier::Tier;
use crate::bench::run::MS;
use tickproof_core::Fetch;

/// The most that one subscriber reads before the others get a turn.
const TURN_BYTES: usize = 32 << 10;
/// How long a round may last before the shared sockets are emptied again.
const ROUND_NS: u64 = 5 * MS;
/// Seats whose memory is fetched together. They fit a core's own cache.
const BATCH: usize = 16;
/// How soon an idle worker notices that the run is over.
const IDLE: Duration = Duration::from_millis(100);
/// The pause after a round with work. A thread that sleeps in `poll` must be woken for each write on loopback,
/// at the writer's expense, which is no part of a server's cost on a network.
pub const BREATH: Duration = Duration::from_micros(500);
const WAKER: Token = Token(usize::MAX);

pub struct Worker {
    tier: Tier,
    poll: Poll,
    /// One for each seat of the crew.
    places: Vec<Place>,
    /// Seats by the millisecond in which they need a turn.
    timers: BTreeMap<u64, Vec<usize>>,
    /// Seats that wait for a turn, each once, with the earliest time from which they may have done so.
    waiting: VecDeque<(usize, u64)>,
    /// Whatever came to the shared sockets before this has been given to its seat.
    emptied_ns: u64,
    parcels: mpsc::Receiver<Parcel>,
    /// For each tier, whether its worker has been sent a parcel and not yet been woken.
    has_news: [bool; Tier::ALL.len()],
    crew: Arc<Crew>,
    summaries: Summaries,
    visits: Vec<Visit>,
}

/// What a crew's workers have in common.
struct Crew {
    /// Seats that are not finished.
    unfinished: AtomicUsize,
    sockets: SharedSockets,
    /// One for each seat.
    mail: Vec<Mutex<Mail>>,
    /// The way to each tier's worker.
    doors: Vec<(mpsc::Sender<Parcel>, Waker)>,
}

/// What came for a seat while the live worker did not have it. So a move changes no order.
struct Mail {
    datagrams: Vec<Box<[u8]>>,
    /// Whose worker has the seat, or is about to.
    holder: Tier,
}

/// A seat's index, with the seat itself unless it only has mail.
type Parcel = (usize, Option<Box<Seat>>);

#[derive(Default)]
struct Place {
    /// `None` while another worker has it.
    seat: Option<Box<Seat>>,
    /// The earliest of its entries in `timers`. The others are void.
    armed_ms: u64,
    /// When it needs a turn. Results put that off, and its entry follows without a look at the seat.
    deadline_ms: u64,
    ready: Ready,
    is_waiting: bool,
    /// Whether a relay has hung up. That shows only to a read after its last bytes, and is announced once.
    hung_up: bool,
}

impl Worker {
    /// A worker for each tier, which share `seats`.
    pub fn crew(seats: Vec<Seat>, sockets: SharedSockets) -> Result<Vec<Self>> {
        let (count, mut doors, mut ends) = (seats.len(), Vec::new(), Vec::new());
        for tier in Tier::ALL {
            let (poll, (sender, parcels)) = (Poll::new()?, mpsc::channel());
            if tier == Tier::Live {
                sockets.register(poll.registry())?;
            }
            doors.push((sender, Waker::new(poll.registry(), WAKER)?));
            ends.push((tier, poll, parcels));
        }
        for (index, seat) in seats.into_iter().enumerate() {
            let _ = doors[Tier::Joining as usize].0.send((index, Some(Box::new(seat))));
        }
        let mail = (0..count).map(|_| Mail { datagrams: Vec::new(), holder: Tier::Joining }.into()).collect();
        let crew = Arc::new(Crew { unfinished: count.into(), sockets, mail, doors });
        let worker = |(tier, poll, parcels)| Self {
            tier,
            poll,
            places: (0..count).map(|_| Place::default()).collect(),
            timers: BTreeMap::new(),
            waiting: VecDeque::new(),
            emptied_ns: 0,
            parcels,
            has_news: Default::default(),
            crew: crew.clone(),
            summaries: Summaries::default(),
            visits: Vec::new(),
        };
        Ok(ends.into_iter().map(worker).collect())
    }

    /// A name for its thread.
    pub fn name(&self) -> String {
        format!("swarm-{:?}", self.tier).to_lowercase()
    }

    /// Runs until the crew's last subscriber has left.
    pub fn run(mut self, scene: &Scene) -> Result<Vec<Visit>> {
        let (mut events, mut inbox, mut buffer) =
            (Events::with_capacity(1024), Inbox::default(), vec![0; TURN_BYTES]);
        let (clock, mut is_behind, mut since_ns) = (scene.clock, false, 0);
        rustix::process::nice(self.tier.niceness())?;
        self.emptied_ns = clock.now_ns();
        self.take_parcels(self.emptied_ns)?;
        while self.crew.unfinished.load(Ordering::Relaxed) > 0 {
            let next_timer = self.timers.keys().next().map_or(IDLE, |at_ms| clock.until(at_ms * MS));
            let timeout = if self.waiting.is_empty() { next_timer.min(IDLE) } else { Duration::ZERO };
            let busy_ns = clock.now_ns() - self.emptied_ns;
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            self.emptied_ns = clock.now_ns();
            since_ns = if is_behind { since_ns } else { self.emptied_ns - busy_ns };
            is_behind = events.iter().count() == events.capacity();
            self.take_parcels(since_ns)?;
            self.take_events(&events, &mut inbox, since_ns);
            if is_behind && self.tier == Tier::Live {
                (0..self.crew.sockets.count()).for_each(|socket| self.empty(socket, &mut inbox, since_ns));
            }
            self.take_timers();
            self.give_turns(scene, &mut buffer)?;
            for ((_, waker), has_news) in self.crew.doors.iter().zip(std::mem::take(&mut self.has_news)) {
                if has_news {
                    waker.wake()?;
                }
            }
            if self.waiting.is_empty() && !events.is_empty() && !is_behind {
                std::thread::sleep(BREATH);
            }
        }
        Ok(self.visits)
    }

    /// A worker that has ended has either reported its error or has no seat left.
    fn send(&mut self, to: Tier, parcel: Parcel) {
        self.has_news[to as usize] |= self.crew.doors[to as usize].0.send(parcel).is_ok();
    }

    /// Puts a seat in line for a turn, if it is here.
    fn call(&mut self, index: usize, since_ns: u64) -> Option<&mut Place> {
        let place = Some(&mut self.places[index]).filter(|place| place.seat.is_some())?;
        if !std::mem::replace(&mut place.is_waiting, true) {
            self.waiting.push_back((index, since_ns));
        }
        Some(place)
    }

    fn take_parcels(&mut self, since_ns: u64) -> Result<()> {
        let crew = self.crew.clone();
        while let Ok((index, seat)) = self.parcels.try_recv() {
            if let Some(mut seat) = seat {
                seat.register(self.poll.registry(), Token(index))?;
                self.places[index] =
                    Place { seat: Some(seat), armed_ms: u64::MAX, ready: Ready::all(), ..Place::default() };
            }
            if let Some(place) = self.call(index, since_ns) {
                place.ready.received.append(&mut std::mem::take(&mut crew.mail[index].lock().datagrams));
            }
        }
        Ok(())
    }

    fn take_events(&mut self, events: &Events, inbox: &mut Inbox, since_ns: u64) {
        for event in events.iter().filter(|event| event.token() != WAKER) {
            let Token(token) = event.token();
            if token & SHARED_SOCKET != 0 {
                self.empty(token & !SHARED_SOCKET, inbox, since_ns);
            } else if let Some(place) = self.call(token & !ANY_SOCKET, since_ns) {
                place.ready.sockets |= token & ANY_SOCKET;
                place.hung_up |= event.is_read_closed();
            }
        }
    }

    fn empty(&mut self, socket: usize, inbox: &mut Inbox, since_ns: u64) {
        let crew = self.crew.clone();
        crew.sockets.receive(socket, inbox, |index, bytes| match self.call(index, since_ns) {
            Some(place) => place.ready.received.push(bytes.into()),
            None => {
                let mut mail = crew.mail[index].lock();
                mail.datagrams.push(bytes.into());
                self.send(mail.holder, (index, None));
            }
        });
    }

    fn take_timers(&mut self) {
        let now_ms = self.emptied_ns / MS;
        while let Some(due) = self.timers.first_entry().filter(|due| *due.key() <= now_ms) {
            let (at_ms, seats) = due.remove_entry();
            seats.iter().for_each(|index| Prefetch::one(&self.places[*index]));
            for index in seats {
                let place = &mut self.places[index];
                if place.armed_ms == at_ms && place.seat.is_some() {
                    place.armed_ms = u64::MAX;
                    self.arm(index);
                }
            }
        }
    }

    /// Sees to it that a seat has a turn at its deadline.
    fn arm(&mut self, index: usize) {
        let Place { deadline_ms, ref mut armed_ms, .. } = self.places[index];
        if deadline_ms * MS <= self.emptied_ns {
            self.call(index, self.emptied_ns);
        } else if deadline_ms < *armed_ms {
            *armed_ms = deadline_ms;
            self.timers.entry(deadline_ms).or_default().push(index);
        }
    }

    /// Serves those who wait, for at most a round.
    fn give_turns(&mut self, scene: &Scene, buffer: &mut [u8]) -> Result<()> {
        for served in 0..self.waiting.len() {
            for depth in (0..=Prefetch::DEPTHS).take_while(|_| served % BATCH == 0) {
                let batch = self.waiting.iter().take(BATCH);
                batch
                    .flat_map(|(index, _)| &self.places[*index].seat)
                    .for_each(|seat| seat.fetch_ahead(depth));
            }
            let (now_ns, emptied_ns) = (scene.clock.now_ns(), self.emptied_ns);
            let is_in_time = served == 0 || now_ns < emptied_ns + ROUND_NS;
            let Some((index, waiting_since_ns)) = self.waiting.pop_front_if(|_| is_in_time) else { break };
            let (registry, summaries, token) = (self.poll.registry(), &mut self.summaries, Token(index));
            let mut turn =
                Turn { scene, registry, token, buffer, summaries, now_ns, emptied_ns, waiting_since_ns };
            let place = &mut self.places[index];
            let seat = place.seat.as_mut().expect("a seat stays while it waits");
            let has_more = seat.take_turn(&mut turn, std::mem::take(&mut place.ready), &mut self.visits)?;
            let deadline_ns = seat.deadline_ns(scene, now_ns);
            self.end_turn(index, deadline_ns, has_more)?;
        }
        Ok(())
    }

    /// Retires a seat, hands it over or sets its timer.
    fn end_turn(&mut self, index: usize, deadline_ns: Option<u64>, has_more: bool) -> Result<()> {
        let place = &mut self.places[index];
        place.is_waiting = false;
        let Some(deadline_ns) = deadline_ns else {
            place.seat = None;
            self.crew.unfinished.fetch_sub(1, Ordering::Relaxed);
            return Ok(());
        };
        if let Some(mut seat) = place.seat.take_if(|seat| seat.tier() != self.tier) {
            seat.deregister(self.poll.registry())?;
            self.crew.mail[index].lock().holder = seat.tier();
            self.send(seat.tier(), (index, Some(seat)));
            return Ok(());
        }
        place.deadline_ms = deadline_ns.div_ceil(MS);
        if has_more || place.hung_up {
            (place.ready, place.hung_up, place.deadline_ms) = (Ready::all(), has_more && place.hung_up, 0);
        }
        self.arm(index);
        Ok(())
    }
}
