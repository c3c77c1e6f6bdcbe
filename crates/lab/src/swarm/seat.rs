//! A place in the swarm, filled by one subscriber after another.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use mio::{Registry, Token};
use tickproof_delivery::Options;

use super::Scene;
use super::guest::{Guest, Prefetch, Ready, Turn};
use super::record::Visit;
use super::sockets::{Outlet, SharedSockets};
use super::tier::Tier;
use crate::bench::agenda::Booking;
use crate::bench::run::SECOND;
use crate::market::Random;
use crate::workload::Transport;
use tickproof_core::Fetch;

/// The shortest and longest spell for which a slow reader stops, and for which it then reads.
const SPELL_NS: (u64, u64) = (2 * SECOND, 6 * SECOND);

pub struct Seat {
    number: u64,
    /// Its `join_ns` is when the next subscriber joins.
    booking: Booking,
    options: Arc<Options>,
    outlet: Option<Outlet>,
    /// A slow reader's next or present spell of not reading.
    nap_ns: std::ops::Range<u64>,
    guest: Option<Guest>,
}

impl Seat {
    /// The seat with this `number` in the run, and this `index` in its crew of workers.
    pub fn new(
        scene: &Scene,
        options: Arc<Options>,
        number: u64,
        index: usize,
        sockets: &mut SharedSockets,
    ) -> io::Result<Self> {
        let Scene { run, crowd, agendas, .. } = scene;
        let mut booking = agendas.seat(number, crowd.subscribers, &crowd.ramp_ns);
        booking.transport = crowd.transport_of(&run.workload, number);
        let address = crowd.shared_address(&run.workload, &scene.relays, number);
        let outlet = address.map(|address| sockets.add(index, address)).transpose()?;
        Ok(Self { number, booking, options, outlet, nap_ns: 0..0, guest: None })
    }

    /// Whose worker should have it.
    pub fn tier(&self) -> Tier {
        self.guest.as_ref().map_or(Tier::Joining, Guest::tier)
    }

    /// When it next needs a turn if nothing arrives, or `None` once its part in the run is over.
    pub fn deadline_ns(&self, scene: &Scene, now_ns: u64) -> Option<u64> {
        match &self.guest {
            None => Some(self.booking.join_ns).filter(|join_ns| *join_ns < scene.span.end),
            Some(_) if self.nap_ns.contains(&now_ns) => Some(self.nap_ns.end),
            Some(guest) => Some(guest.deadline_ns(scene, now_ns)),
        }
    }

    /// Has `registry` report its own sockets under `token`.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.guest.iter_mut().try_for_each(|guest| guest.register(registry, token))
    }

    /// Undoes [`Self::register`].
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.guest.iter_mut().try_for_each(|guest| guest.deregister(registry))
    }

    /// Has the processor fetch what its next turn needs, so many pointers deep.
    #[inline]
    pub fn fetch_ahead(&self, depth: u8) {
        match depth.checked_sub(1) {
            None => Prefetch::one(self),
            Some(depth) => self.guest.iter().for_each(|guest| guest.fetch_ahead(depth)),
        }
    }

    /// Joins, reads what is `ready`, and leaves, as each is due. Says whether more may be waiting.
    pub fn take_turn(
        &mut self,
        turn: &mut Turn<'_>,
        mut ready: Ready,
        visits: &mut Vec<Visit>,
    ) -> Result<bool> {
        let Turn { scene, now_ns, .. } = *turn;
        if self.guest.is_none() && now_ns >= self.booking.join_ns {
            self.admit(scene, now_ns)?;
        }
        let Some(guest) = self.guest.as_mut().filter(|_| !self.nap_ns.contains(&now_ns)) else {
            return Ok(false);
        };
        let until_ns = guest.visit.until_ns;
        if now_ns >= self.nap_ns.end {
            (self.nap_ns, ready) = (next_nap(&mut self.booking.random, now_ns, until_ns), Ready::all());
        }
        let has_more = guest.take_turn(turn, ready)?;
        if guest.may_leave(scene, now_ns) {
            self.booking.join_ns = if until_ns < scene.span.end { now_ns } else { u64::MAX };
            visits.extend(self.guest.take().map(|guest| guest.leave(now_ns)));
        }
        Ok(has_more)
    }

    fn admit(&mut self, scene: &Scene, now_ns: u64) -> Result<()> {
        let (Booking { group, transport, .. }, workload) = (&self.booking, &scene.run.workload);
        let (seat, group, transport) = (self.number, *group, *transport);
        let agenda = scene.agendas.visit(&mut self.booking, now_ns)?;
        let mut options =
            Options { datagrams: transport == Transport::Datagram, ..Options::clone(&self.options) };
        if !super::is_whole(workload, seat) {
            options.keyring = options.keyring.sharing_tables(scene.tables.clone());
        }
        let naps_until_ns = if workload.subscribers[group].slow_reader { agenda.until_ns } else { 0 };
        self.nap_ns = next_nap(&mut self.booking.random, now_ns, naps_until_ns);
        let visit = Visit {
            seat,
            group,
            transport,
            joined_ns: now_ns,
            until_ns: agenda.until_ns,
            ..Visit::default()
        };
        let guest = self.guest.insert(Guest::new(options, visit, agenda.asks, self.outlet.clone()));
        if let Some(operator) = &scene.operator {
            guest.hold(crate::tokens::issue(operator, &format!("seat-{seat}")), now_ns);
        }
        Ok(())
    }
}

/// A spell of not reading that ends before `until_ns`, or else one that never comes.
fn next_nap(random: &mut Random, now_ns: u64, until_ns: u64) -> std::ops::Range<u64> {
    let from_ns = now_ns + random.between(SPELL_NS.0, SPELL_NS.1);
    let to_ns = until_ns.min(from_ns + random.between(SPELL_NS.0, SPELL_NS.1));
    if from_ns < to_ns { from_ns..to_ns } else { u64::MAX..u64::MAX }
}
