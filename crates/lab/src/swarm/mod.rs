//! Many simulated subscribers, each the real state machine with its own sockets.
//!
//! Those of one process share only the check of byte-identical signatures.

mod browser;
mod link;
mod processes;
mod record;
mod seat;
mod worker;

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_core::SignatureCache;
use tickproof_delivery::Options;
use tickproof_protocol::KnownRelays;

use crate::bench::agenda::Agendas;
use crate::bench::run::{Clock, Run};
use crate::workload::{Transport, Workload};
pub(crate) use browser::issue_certificate;
pub(crate) use link::{Dialled, bind_datagrams};
pub use processes::{Swarm, serve_orders};
pub use record::{Arrival, Stint, Track, Visit};
use seat::Seat;
pub(crate) use worker::BREATH;
use worker::Worker;

/// What subscribers share, for the report.
pub const SHARED: &str = "the subscribers of one process check a byte-identical signature once";

/// Some or all of a run's subscribers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crowd {
    /// How many there are in the whole run.
    pub subscribers: u64,
    /// These are the ones whose number leaves this remainder when divided by `parts`.
    pub part: u64,
    /// Into how many parts the whole is split.
    pub parts: u64,
    /// When those without a `join` connect.
    pub ramp_ns: Range<u64>,
    /// Threads for live updates. As many again verify first windows.
    pub threads: u64,
    /// The transport of all, in place of those that the workload gives.
    pub transport: Option<Transport>,
    /// The certificate that browsers trust.
    pub certificate: Option<Vec<u8>>,
}

impl Crowd {
    /// The numbers of its subscribers.
    pub fn seats(&self) -> impl Iterator<Item = u64> + use<> {
        (self.part..self.subscribers).step_by(self.parts as usize)
    }

    fn transport_of(&self, workload: &Workload, seat: u64) -> Transport {
        self.transport.unwrap_or_else(|| workload.transport_of(seat, self.subscribers))
    }

    fn split(&self, pieces: u64) -> impl Iterator<Item = Self> {
        let (parts, threads) = (self.parts * pieces, self.threads.div_ceil(pieces));
        (0..pieces).map(move |piece| Self {
            part: self.part + piece * self.parts,
            parts,
            threads,
            ..self.clone()
        })
    }
}

/// What the threads of one process share.
struct Scene {
    run: Run,
    crowd: Crowd,
    clock: Clock,
    agendas: Agendas,
    /// Each relay's place in the feed file, and its address.
    relays: HashMap<Arc<str>, (usize, SocketAddr)>,
    tls: Option<Arc<rustls::ClientConfig>>,
}

/// Plays a crowd in this process until the run is over.
fn play(run: Run, crowd: Crowd) -> Result<Vec<Visit>> {
    let resolve = |(place, relay): (usize, &String)| {
        let address = relay.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
        Ok((relay.as_str().into(), (place, address.with_context(|| format!("cannot resolve {relay}"))?)))
    };
    let scene = Arc::new(Scene {
        agendas: Agendas::new(&run)?,
        relays: run.feed.relays.iter().enumerate().map(resolve).collect::<Result<_>>()?,
        tls: crowd.certificate.as_deref().map(browser::trusting).transpose()?,
        clock: Clock::start(),
        run,
        crowd,
    });
    let (outcomes_in, outcomes) = mpsc::channel();
    let signatures = Arc::<SignatureCache>::default();
    for share in scene.crowd.split(scene.crowd.threads) {
        // Each pair has its own list of relays, since every result counts a reference in it.
        let options = Options::new(&scene.run.feed);
        let keyring = options.keyring.sharing(signatures.clone());
        let relays = KnownRelays::fixed(options.relays.relays().clone());
        let options = Arc::new(Options { keyring, relays, ..options });
        let seats = share.seats().map(|number| Seat::new(&scene, options.clone(), number));
        for worker in Worker::pair(seats.collect())? {
            let (scene, outcomes) = (scene.clone(), outcomes_in.clone());
            thread::Builder::new().name("swarm".into()).spawn(move || outcomes.send(worker.run(&scene)))?;
        }
    }
    drop(outcomes_in);
    outcomes.into_iter().try_fold(Vec::new(), |mut all, visits| {
        all.extend(visits?);
        Ok(all)
    })
}
