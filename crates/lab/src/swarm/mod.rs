//! Many simulated subscribers, each the product's state machine. The crate's README says what they share.

mod browser;
mod deal;
mod guest;
mod link;
mod processes;
mod record;
mod seat;
mod signatures;
mod sockets;
mod summaries;
mod tabled;
mod tier;
mod vendor;
mod worker;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_core::{SignatureCache, TableCache};
use tickproof_delivery::Options;
use tickproof_protocol::KnownRelays;

use crate::bench::agenda::Agendas;
use crate::bench::counters::local_ports;
use crate::bench::run::{Clock, Run};
use crate::market::Random;
use crate::workload::{Transport, Workload};
pub(crate) use browser::{Browser, CERTIFICATE_FILE, KEY_FILE, issue_certificate, trusting};
pub(crate) use link::{Dialled, Origin, bind_datagrams};
pub use processes::{Swarm, serve_orders};
pub use record::{Arrival, Stint, Track, Visit};
use seat::Seat;
use sockets::SharedSockets;
pub(crate) use worker::BREATH;
use worker::Worker;

/// What subscribers share, for the report.
pub const SHARED: &str = "a signature is checked once; nine in ten share sockets, and compare a board's update with one that was verified";

/// Each relay's place in the feed file, and its address.
type Relays = HashMap<Arc<str>, (usize, SocketAddr)>;

/// Some or all of a run's subscribers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crowd {
    /// How many there are in the whole run.
    pub subscribers: u64,
    /// These are the ones whose number leaves one of these remainders when divided by `parts`.
    pub part: RangeInclusive<u64>,
    /// Into how many parts the whole is split.
    pub parts: u64,
    /// When those without a `join` connect.
    pub ramp_ns: Range<u64>,
    /// Threads for live updates. Each has three more beside it, for joins and large results.
    pub threads: u64,
    /// The transport of all, in place of those that the workload gives.
    pub transport: Option<Transport>,
    /// The certificate that browsers trust.
    pub certificate: Option<Vec<u8>>,
    /// Whether to work out each result's [`Arrival::json_bytes`], which costs the swarm time.
    pub counts_json: bool,
}

impl Crowd {
    /// The numbers of its subscribers.
    pub fn seats(&self) -> impl Iterator<Item = u64> + use<> {
        let (part, subscribers) = (self.part.clone(), self.subscribers);
        let rounds = (0..subscribers).step_by(self.parts as usize);
        rounds.flat_map(move |first| first + part.start()..subscribers.min(first + part.end() + 1))
    }

    fn transport_of(&self, workload: &Workload, seat: u64) -> Transport {
        self.transport.unwrap_or_else(|| workload.transport_of(seat, self.subscribers))
    }

    /// A seat's address, if it is to share a socket. Without an address of its own it needs a port of its own, and a slow
    /// reader needs a buffer of its own to overflow.
    fn shared_address(&self, workload: &Workload, relays: &Relays, seat: u64) -> Option<IpAddr> {
        let shares = self.transport_of(workload, seat) == Transport::Datagram
            && !is_whole(workload, seat)
            && !workload.subscribers[workload.group_of(seat, self.subscribers)].slow_reader;
        let place = shares.then(|| workload.address_of(seat))?;
        let sources = relays.values().map(|(_, relay)| link::source(*relay, place));
        sources.reduce(|all, next| all.filter(|_| all == next))?.map(|source| source.ip())
    }
}

/// Whether a seat is of the random tenth that has its own socket and verifies every update itself.
fn is_whole(workload: &Workload, seat: u64) -> bool {
    Random::keyed(workload.seed.rotate_left(32) ^ 0x7e47, seat).below(10) == 0
}

fn resolve(run: &Run) -> Result<Relays> {
    let resolve = |(place, relay): (usize, &String)| {
        let address = relay.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
        Ok((relay.as_str().into(), (place, address.with_context(|| format!("cannot resolve {relay}"))?)))
    };
    run.feed.relays.iter().enumerate().map(resolve).collect()
}

/// What the threads of one process share.
struct Scene {
    run: Run,
    /// On a closed feed, the issuer of each subscriber's token.
    operator: Option<tickproof_exchange::Operator>,
    crowd: Crowd,
    clock: Clock,
    agendas: Agendas,
    span: Range<u64>,
    relays: Relays,
    local_ports: RangeInclusive<u16>,
    tables: Arc<TableCache>,
    tls: Option<Arc<rustls::ClientConfig>>,
}

/// Plays some of a crowd's seats in this process until the run is over.
fn play(run: Run, crowd: Crowd, seats: &[u64], signatures: SignatureCache) -> Result<Vec<Visit>> {
    let scene = Arc::new(Scene {
        agendas: Agendas::new(&run)?,
        relays: resolve(&run)?,
        operator: run.operator()?,
        local_ports: local_ports()?,
        tables: Arc::default(),
        span: run.span(),
        tls: crowd.certificate.as_deref().map(browser::trusting).transpose()?,
        clock: Clock::start(),
        run,
        crowd,
    });
    let (outcomes_in, outcomes) = mpsc::channel();
    let (signatures, threads) = (Arc::new(signatures), scene.crowd.threads as usize);
    for thread in 0..threads {
        // Each crew has its own list of relays, since every result counts a reference in it.
        let options = Options::new(&scene.run.feed);
        let keyring = options.keyring.sharing(signatures.clone());
        let relays = KnownRelays::fixed(options.relays.relays().clone()).with_sites(&scene.run.feed.sites);
        let options = Arc::new(Options { keyring, relays, ..options });
        let (mut sockets, numbers) = (SharedSockets::default(), seats.iter().skip(thread).step_by(threads));
        let seat =
            |(index, number): (usize, &u64)| Seat::new(&scene, options.clone(), *number, index, &mut sockets);
        let seats = numbers.enumerate().map(seat).collect::<Result<_, _>>()?;
        for worker in Worker::crew(seats, sockets)? {
            let (scene, outcomes) = (scene.clone(), outcomes_in.clone());
            thread::Builder::new().name(worker.name()).spawn(move || outcomes.send(worker.run(&scene)))?;
        }
    }
    drop(outcomes_in);
    outcomes.into_iter().try_fold(Vec::new(), |mut all, visits| {
        all.extend(visits?);
        Ok(all)
    })
}
