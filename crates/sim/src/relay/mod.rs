//! A relay's machine and prover, driven as its sockets and threads would drive them, on a modelled processor.

mod backlog;
mod conduct;
mod cost;
mod handshakes;
mod nonces;
mod process;

use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use conduct::{Conduct, Pick};
use tickproof_core::{Feed, nanos};
use tickproof_delivery::relay::{self, Limits, Stats};
use tickproof_liar::{Liar, Orders};
use tickproof_market::Random;
use tickproof_proving::Proving;

use self::conduct::Misconduct;
use self::process::Process;
use crate::net::{Line, Net, Notice};
use crate::processor::Thread;
use crate::{Exchange, Processor, ms};

/// From an epoch's signature until a relay can start to rebuild it.
const FEED_DELAY: Duration = ms(10);
/// The packets that wait for the kernel at a relay with a whole core, and at the smallest. The card drops any more.
const CARD_PACKETS: [f64; 2] = [2048.0, 64.0];
/// The datagrams that wait in the socket of a relay with a whole core, and of the smallest.
const SOCKET_PACKETS: [f64; 2] = [8192.0, 64.0];
/// With so much unread at a relay with a whole core, and at the smallest, it takes no new connection.
const UNREAD_CONNECTIONS: [f64; 2] = [1000.0, 8.0];
/// The relay's default.
const QUERY_BYTES_PER_SECOND: u64 = 2 << 20;

/// One relay's machine.
pub struct Relay {
    /// How it behaves.
    pub conduct: Conduct,
    /// What it runs on.
    pub processor: Processor,
    /// What subscribers may use of it, from its next start.
    pub limits: Limits,
    /// What each epoch takes of the processor before it can be served, in one core's time.
    pub rebuild_cost: Duration,
    /// The nonces that it has been asked to commit.
    pub nonces: usize,
    number: usize,
    process: Option<Process>,
    /// On a closed feed, its judge of tokens.
    gate: Option<Arc<dyn relay::Gate>>,
    orders: Arc<Orders>,
    /// The copy of `conduct` that its source of evidence reads.
    shared: Arc<Mutex<Conduct>>,
    has_lied: bool,
    /// The line's packets when the processor was last charged, and what they had cost.
    charged: ([u64; 2], Duration),
    /// Until then it has nothing to do, unless a packet or an epoch comes or its conduct changes.
    rests_until: Duration,
}

impl Relay {
    pub(crate) fn new(number: usize) -> Self {
        Self {
            conduct: Conduct::default(),
            processor: Processor::new(),
            limits: Limits::default(),
            rebuild_cost: Duration::ZERO,
            nonces: 0,
            number,
            process: None,
            gate: None,
            orders: Arc::default(),
            shared: Arc::default(),
            has_lied: false,
            charged: Default::default(),
            rests_until: Duration::ZERO,
        }
    }

    /// The lies that it has told, with those that no mode makes counted as one.
    pub fn lies(&self) -> u64 {
        self.orders.told() + u64::from(self.has_lied)
    }

    /// Its machine's, since its last start.
    pub fn stats(&self) -> Stats {
        self.process.as_ref().map(|process| process.machine.stats()).unwrap_or_default()
    }

    /// Whether its process exists.
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn start(&mut self, feed: Feed, random: &mut Random, now: Duration) {
        let liar = Liar::new(self.orders.clone(), random.word());
        let config = tickproof_proving::Config {
            feed,
            lowest_serial: 0,
            query_bytes_per_second: QUERY_BYTES_PER_SECOND,
        };
        let source = Proving::new(config).tampered(Some(Box::new(Misconduct {
            liar,
            conduct: self.shared.clone(),
            view: None,
        })));
        let seed = std::array::from_fn(|_| random.word() as u8);
        let config = relay::Config { feed, limits: self.limits, census: Arc::default(), seed };
        self.process = Some(Process::new(relay::Relay::new(config, source, nanos(now))));
        self.gate.clone().into_iter().for_each(|gate| self.set_gate(gate));
    }

    /// Has it serve a closed feed, in this process and the next.
    pub fn set_gate(&mut self, gate: Arc<dyn relay::Gate>) {
        self.process.iter_mut().for_each(|process| process.machine.set_gate(Some(gate.clone())));
        self.gate = Some(gate);
    }

    pub(crate) fn stop(&mut self) {
        self.process = None;
    }

    pub(crate) fn drain(&mut self, now: Duration) {
        if let Some(process) = &mut self.process {
            process.machine.drain(nanos(now));
            process.wake_at = Some(0);
        }
    }

    /// Puts a changed [`Conduct`] into effect.
    pub(crate) fn obey(&mut self) {
        self.shared.lock().expect("one thread uses it").clone_from(&self.conduct);
        self.wake();
        self.orders.set(self.conduct.lie);
        self.has_lied |=
            self.conduct.swaps_nonces || self.conduct.backdates_time || self.conduct.rewrites.is_some();
        if let Some((process, list)) = self.process.as_mut().zip(self.conduct.list.clone()) {
            process.machine.source_mut().set_relays(Arc::new(list));
        }
    }

    /// Has it look for work at the next tick.
    pub(crate) fn wake(&mut self) {
        self.rests_until = Duration::ZERO;
    }

    pub(crate) fn receive(&mut self, notice: Notice, net: &mut Net) {
        let room = self.scaled(SOCKET_PACKETS) as usize;
        if let Some(process) = &mut self.process
            && (process.socket.len() < room || !matches!(notice, Notice::Datagram(..)))
            && !process.filters_out(&notice, net.now())
        {
            process.socket.push_back(notice);
            self.run_kernel(net);
            self.run_threads(net);
            self.wake();
        }
    }

    /// Takes the epochs and time proofs that have come, and works.
    #[inline]
    pub(crate) fn tick(&mut self, exchange: &mut Exchange, net: &mut Net) {
        if net.now() >= self.rests_until || net.lines[self.number].packets != self.charged.0 {
            self.run_kernel(net);
            let epoch_at = self.follow(exchange, net.now());
            self.run_threads(net);
            self.rest(epoch_at, net);
        }
    }

    /// The size of one of its queues, from those at a relay with a whole core and at the smallest.
    fn scaled(&self, [whole, least]: [f64; 2]) -> f64 {
        (whole * self.processor.cores).max(least)
    }

    /// Charges for the packets that have come, and for those that TCP has sent by itself.
    fn run_kernel(&mut self, net: &mut Net) {
        self.processor.advance(net.now());
        let line = &mut net.lines[self.number];
        self.processor.interrupt(new_cost(&mut self.charged, line));
        line.is_overrun = self.processor.kernel_owes(self.scaled(CARD_PACKETS) * cost::RECEIVE.as_secs_f64());
    }

    /// Passes nonces on, and rebuilds one epoch after another. Says when the next comes, if it is signed.
    fn follow(&mut self, exchange: &mut Exchange, now: Duration) -> Option<Duration> {
        let Self { conduct, processor, .. } = self;
        let process = self.process.as_mut().filter(|_| !conduct.frozen)?;
        let delay = conduct.lag + FEED_DELAY;
        let seen_at = now.saturating_sub(delay).min(conduct.cut_off_at.unwrap_or(now));
        while let Some(newest) = exchange.view_after(process.rebuilt, seen_at) {
            // A relay that starts has the past on its disk.
            if self.rebuild_cost.is_zero() || process.view.is_none() {
                process.set_view(newest, conduct, exchange, now);
            } else if !processor.is_free(Thread::Feed, now) {
                break;
            } else if std::mem::take(&mut process.is_rebuilding) {
                let view = exchange.view_of(process.rebuilt)?;
                process.rebuilt = view.end();
                if relay::is_worth_serving(view.end(), newest.end().0 - view.end().0) {
                    process.set_view(view, conduct, exchange, now);
                }
            } else {
                process.is_rebuilding = true;
                processor.spend(Thread::Feed, self.rebuild_cost);
            }
        }
        process.nonces.commit(conduct, exchange, now);
        Some(exchange.signed_at(process.rebuilt)? + delay)
    }

    /// Reads, sends, proves and shakes hands, while the processor has time for any of them in this tick.
    fn run_threads(&mut self, net: &mut Net) {
        let (now, processor) = (net.now(), &mut self.processor);
        let Some(process) = self.process.as_mut().filter(|_| !self.conduct.frozen) else { return };
        loop {
            let can_prove =
                |backlog: usize| !process.backlogs[backlog].is_empty() && !self.conduct.lacks_files;
            let (thread, spent) = if can_prove(0) && processor.is_free(Thread::Backlog, now) {
                (Thread::Backlog, process.prove(0, now))
            } else if can_prove(1) && processor.is_free(Thread::Patient, now) {
                (Thread::Patient, process.prove(1, now))
            } else if process.handshakes.are_waiting() && processor.is_free(Thread::Handshakes, now) {
                (Thread::Handshakes, cost::HANDSHAKE * process.handshakes.answer(net).into())
            } else if process.has_live_work(now) && processor.is_free(Thread::Live, now) {
                let (spent, nonces) = process.serve(self.number, net);
                self.nonces += nonces as usize;
                processor.spend(Thread::Feed, cost::NONCE * nonces);
                (Thread::Live, spent)
            } else {
                return;
            };
            processor.spend(thread, spent + new_cost(&mut self.charged, &net.lines[self.number]));
        }
    }

    /// Opens or shuts the listening socket, and works out when there is next something to do.
    fn rest(&mut self, epoch_at: Option<Duration>, net: &mut Net) {
        let (now, line) = (net.now(), &mut net.lines[self.number]);
        self.rests_until = if line.is_overrun { now } else { epoch_at.unwrap_or(Duration::MAX) };
        let Some(process) = self.process.as_ref().filter(|_| !self.conduct.frozen) else { return };
        let backed_up_at = process.machine.backed_up_at();
        line.ignores_connections = backed_up_at.is_some_and(|at| at < nanos(now))
            || process.handshakes.are_backed_up(now)
            || process.socket.len() > self.scaled(UNREAD_CONNECTIONS) as usize;
        let has_work = !process.socket.is_empty()
            || process.backlogs.iter().any(|backlog| !backlog.is_empty())
            || process.handshakes.are_waiting()
            || process.nonces.are_held();
        let times = [backed_up_at, process.wake_at, has_work.then_some(0)].into_iter().flatten();
        self.rests_until =
            times.map(|at| Duration::from_nanos(at.max(0) as u64)).fold(self.rests_until, Duration::min);
    }
}

/// What a line's packets have cost since this was last asked.
fn new_cost(charged: &mut ([u64; 2], Duration), line: &Line) -> Duration {
    let total = cost::of_packets(line);
    total - std::mem::replace(charged, (line.packets, total)).1
}
