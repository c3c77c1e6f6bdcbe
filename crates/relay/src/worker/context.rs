//! What a worker's connections share.

use std::collections::{HashSet, VecDeque};
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Instant;

use tickproof_core::wire::Reply;
use tickproof_core::{Delegation, Epoch, Nonce, RelayList};
use tickproof_feed::Follower;
use tickproof_forest::{Prover, View};

use super::sites::Sites;
use super::wheel::Wheel;
use crate::admission::Pressure;
use crate::congestion::{Congestion, Lag};
use crate::datagram::Batch;
use crate::load::Load;
use crate::mail::Key;
use crate::metrics::{Count, Tally};
use crate::pace::Pacer;
use crate::relay::Shared;

/// The most that one connection's requests are read before the next has its turn.
const READ_BYTES: usize = 4096;
/// More pieces than this wait only while the link holds them back.
const BACKED_UP: usize = 50;
/// The load of a worker that never rests. By default that refuses joins, and not a crowd that is resuming.
const AWAKE_WEIGHT: f64 = 0.75;

pub(crate) struct Context<'a> {
    pub shared: &'a Shared,
    pub follower: &'a Follower,
    /// When the work in hand began.
    pub now: Instant,
    pub newest: Option<Newest>,
    worker: usize,
    pub relays: Option<Arc<RelayList>>,
    pub prover: Prover,
    pub wheel: Wheel,
    pub sites: Sites,
    /// Connections with a live update to send, in order, and whether each continues a turn that ended early.
    pub due: VecDeque<(u32, bool)>,
    /// Connections with a query that lacks a file.
    pub lacking: HashSet<u32>,
    /// Nonces that have not gone upstream yet.
    pub nonces: Vec<(Key, Nonce)>,
    /// The frames for the connection in hand.
    pub out: Vec<u8>,
    pub scratch: Box<[u8; READ_BYTES]>,
    pub udp: Option<&'a UdpSocket>,
    pub datagrams: Batch,
    /// Epochs that a result may wait for the next.
    pub linger_epochs: u64,
    pub pacer: Pacer,
    pub link: Congestion,
    pub lag: Lag,
    /// Time spent on live updates.
    pub busy: Load,
    /// Time spent on anything.
    pub awake: Load,
    /// The backlog's load, as of the last tick.
    pub backlog_load: f64,
    /// Pieces that were proven and not sent, as of the last tick.
    pub waiting_pieces: usize,
    pub tally: Tally,
}

/// The newest view, with its head encoded once for all.
pub(crate) struct Newest {
    pub view: Arc<View>,
    pub head: Vec<u8>,
    pub delegation: Delegation,
    /// Counts delegations from 1, so that a connection remembers a number.
    pub delegation_number: u32,
}

impl<'a> Context<'a> {
    pub fn new(index: u8, shared: &'a Shared, follower: &'a Follower) -> Self {
        let now = Instant::now();
        Self {
            shared,
            follower,
            now,
            newest: None,
            worker: index.into(),
            relays: None,
            prover: Prover::default(),
            wheel: Wheel::new(),
            sites: Sites::default(),
            due: VecDeque::new(),
            lacking: HashSet::new(),
            nonces: Vec::new(),
            out: Vec::new(),
            scratch: Box::new([0; READ_BYTES]),
            udp: shared.udp.get(usize::from(index)),
            datagrams: Batch::default(),
            linger_epochs: shared.config.epochs_in(shared.config.linger),
            pacer: Pacer::new(&shared.config, now),
            link: Congestion::new(shared.config.epoch(), now),
            lag: Lag::new(shared.config.epoch()),
            busy: Load::new(now),
            awake: Load::new(now),
            backlog_load: 0.0,
            waiting_pieces: 0,
            tally: Tally::default(),
        }
    }

    /// Moves on to a `view` that `came` then. A worker that is behind skips views, and one update then brings several results.
    pub fn advance(&mut self, view: Arc<View>, came: Instant) {
        // A disk can be older than the feed's file.
        let Some(latest) = view.latest().filter(|latest| latest.delegation.serial >= self.serial()) else {
            return;
        };
        let (delegation, mut head) = (latest.delegation, Vec::new());
        Reply::Head(latest.head).encode(&mut head);
        let number = |old: &Newest| old.delegation_number + u32::from(old.delegation != delegation);
        let delegation_number = self.newest.as_ref().map_or(1, number);
        self.lag.note(view.end().0, came);
        self.wheel.turn(view.end(), &mut self.due);
        let least_gap = self.link.begin_epoch(self.due.len(), came);
        self.pacer.begin_epoch(self.due.len(), least_gap);
        self.newest = Some(Newest { view, head, delegation, delegation_number });
        self.report_pressure();
    }

    /// The first epoch that this worker has no view of.
    #[inline]
    pub fn end(&self) -> Epoch {
        self.newest.as_ref().map_or(Epoch(0), |newest| newest.view.end())
    }

    /// The serial of the oldest key whose heads this worker may still show.
    pub fn serial(&self) -> u32 {
        self.newest.as_ref().map_or(self.shared.config.feed.lowest_serial, |newest| newest.delegation.serial)
    }

    /// Whether `delegation` is the one in use. A subscriber that has seen it rejects any before.
    pub fn is_current(&self, delegation: &Delegation) -> bool {
        self.newest.as_ref().is_some_and(|newest| newest.delegation == *delegation)
    }

    pub fn pressure(&self) -> Pressure {
        let time = self.busy.share(self.now).max(AWAKE_WEIGHT * self.awake.share(self.now));
        Pressure {
            load: time.max(self.pacer.load(self.now)).max(self.backlog_load),
            delay: self.link.delay(),
            tight: self.link.is_tight(),
            backed_up: self.waiting_pieces > BACKED_UP,
        }
    }

    pub fn report_pressure(&self) {
        self.shared.admission.report(self.worker, self.pressure());
    }

    pub fn send_datagrams(&mut self) {
        if let Some(socket) = self.udp {
            let refused = self.datagrams.send(socket);
            self.tally.add(Count::DatagramsRefused, refused);
        }
    }
}
