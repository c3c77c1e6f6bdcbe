//! One thread's event loop over its seats.
//!
//! Workers come in pairs. One verifies first windows, which can take many milliseconds, and the other live
//! updates, so that the swarm's own queueing does not show as a relay's delay. Seats pass between the two.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll, Token, Waker};
use slab::Slab;

use super::Scene;
use super::link::DATAGRAM;
use super::record::Visit;
use super::seat::{Ready, Seat, Turn};

/// The most that one subscriber reads before the others get a turn.
const TURN_BYTES: usize = 32 << 10;
/// How soon an idle worker notices that the run is over.
const IDLE: Duration = Duration::from_millis(100);
/// The pause after a round with work. A thread that sleeps in `poll` must be woken for each write on loopback,
/// at the writer's expense, which is no part of a server's cost on a network.
pub const BREATH: Duration = Duration::from_micros(500);
const WAKER: Token = Token(usize::MAX);

pub struct Worker {
    /// Whether it keeps the seats that are live, or the rest.
    keeps_live: bool,
    poll: Poll,
    places: Slab<Place>,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    /// Seats that may have something to read, each once.
    readable: VecDeque<usize>,
    inbox: mpsc::Receiver<Seat>,
    partner: (mpsc::Sender<Seat>, Waker),
    /// Seats of the pair that are not finished.
    unfinished: Arc<AtomicUsize>,
    visits: Vec<Visit>,
    /// What is read in this round came no earlier.
    waiting_since_ns: u64,
}

struct Place {
    seat: Seat,
    /// The earliest of its entries in `timers`. The others are void.
    armed_ns: u64,
    /// When it needs a turn. Results put that off, and its entry follows without a look at the seat.
    deadline_ns: u64,
    ready: Ready,
    /// Whether a relay has hung up. That shows only to a read after its last bytes, and is announced once.
    hung_up: bool,
}

impl Worker {
    /// Two workers that share `seats`.
    pub fn pair(seats: Vec<Seat>) -> Result<[Self; 2]> {
        let unfinished = Arc::new(AtomicUsize::new(seats.len()));
        let (joining, live) = (Poll::new()?, Poll::new()?);
        let ((to_joining, joining_inbox), (to_live, live_inbox)) = (mpsc::channel(), mpsc::channel());
        seats.into_iter().for_each(|seat| drop(to_joining.send(seat)));
        let to_joining = (to_joining, Waker::new(joining.registry(), WAKER)?);
        let to_live = (to_live, Waker::new(live.registry(), WAKER)?);
        let worker = |keeps_live, poll, inbox, partner| Self {
            keeps_live,
            poll,
            places: Slab::new(),
            timers: BinaryHeap::new(),
            readable: VecDeque::new(),
            inbox,
            partner,
            unfinished: unfinished.clone(),
            visits: Vec::new(),
            waiting_since_ns: 0,
        };
        Ok([worker(false, joining, joining_inbox, to_live), worker(true, live, live_inbox, to_joining)])
    }

    /// Runs until the pair's last subscriber has left.
    pub fn run(mut self, scene: &Scene) -> Result<Vec<Visit>> {
        let (mut events, mut buffer) = (Events::with_capacity(1024), vec![0; TURN_BYTES]);
        let mut polled_ns = scene.clock.now_ns();
        while self.unfinished.load(Ordering::Relaxed) > 0 {
            while let Ok(mut seat) = self.inbox.try_recv() {
                let entry = self.places.vacant_entry();
                let key = entry.key();
                seat.register(self.poll.registry(), Token(key))?;
                entry.insert(Place {
                    seat,
                    armed_ns: u64::MAX,
                    deadline_ns: 0,
                    ready: Ready::default(),
                    hung_up: false,
                });
                self.mark(key, Ready::ALL, false);
            }
            let next_timer = self.timers.peek().map_or(IDLE, |Reverse((at_ns, _))| scene.clock.until(*at_ns));
            let timeout = if self.readable.is_empty() { next_timer.min(IDLE) } else { Duration::ZERO };
            let (is_behind, busy_ns) =
                (events.iter().count() == events.capacity(), scene.clock.now_ns() - polled_ns);
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            polled_ns = scene.clock.now_ns();
            if !is_behind {
                self.waiting_since_ns = polled_ns - busy_ns;
            }
            for event in &events {
                let datagrams = event.token().0 & DATAGRAM != 0;
                let ready = Ready { streams: !datagrams, datagrams };
                self.mark(event.token().0 & !DATAGRAM, ready, event.is_read_closed());
            }
            for _ in 0..self.readable.len() {
                let Some(key) = self.readable.pop_front() else { break };
                self.turn(scene, key, &mut buffer)?;
            }
            self.fire_timers(scene, &mut buffer)?;
            if self.readable.is_empty() && (1..events.capacity()).contains(&events.iter().count()) {
                std::thread::sleep(BREATH);
            }
        }
        Ok(self.visits)
    }

    fn mark(&mut self, key: usize, ready: Ready, hung_up: bool) {
        let Some(place) = self.places.get_mut(key) else { return };
        if place.ready == Ready::default() {
            self.readable.push_back(key);
        }
        place.ready.streams |= ready.streams;
        place.ready.datagrams |= ready.datagrams;
        place.hung_up |= hung_up;
    }

    fn fire_timers(&mut self, scene: &Scene, buffer: &mut [u8]) -> Result<()> {
        let now_ns = scene.clock.now_ns();
        while let Some(Reverse((at_ns, key))) =
            self.timers.peek().copied().filter(|timer| timer.0.0 <= now_ns)
        {
            self.timers.pop();
            if let Some(place) = self.places.get_mut(key).filter(|place| place.armed_ns == at_ns) {
                if place.deadline_ns > now_ns {
                    place.armed_ns = place.deadline_ns;
                    self.timers.push(Reverse((place.deadline_ns, key)));
                } else {
                    place.armed_ns = u64::MAX;
                    self.turn(scene, key, buffer)?;
                }
            }
        }
        Ok(())
    }

    /// Gives a seat its turn, then retires it, hands it over or sets its timer.
    fn turn(&mut self, scene: &Scene, key: usize, buffer: &mut [u8]) -> Result<()> {
        let Some(place) = self.places.get_mut(key) else { return Ok(()) };
        let registry = self.poll.registry();
        let turn =
            &mut Turn { scene, registry, token: Token(key), buffer, waiting_since_ns: self.waiting_since_ns };
        let started_ns = scene.clock.now_ns();
        let (ready, hung_up) = (std::mem::take(&mut place.ready), std::mem::take(&mut place.hung_up));
        let more = place.seat.take_turn(turn, ready, &mut self.visits)?;
        match place.seat.deadline_ns(scene, started_ns) {
            None => {
                self.places.remove(key);
                self.unfinished.fetch_sub(1, Ordering::Relaxed);
            }
            Some(_) if place.seat.is_live() != self.keeps_live => {
                place.seat.deregister(registry)?;
                self.partner
                    .0
                    .send(self.places.remove(key).seat)
                    .map_err(|_| anyhow::anyhow!("a worker died"))?;
                self.partner.1.wake()?;
            }
            Some(deadline_ns) => {
                place.deadline_ns = deadline_ns;
                if deadline_ns < place.armed_ns {
                    place.armed_ns = deadline_ns;
                    self.timers.push(Reverse((deadline_ns, key)));
                }
                if more || hung_up {
                    self.mark(key, Ready::ALL, more && hung_up);
                }
            }
        }
        Ok(())
    }
}
