//! A relay's machine and prover, driven as its sockets and threads would drive them, on a modelled processor.

mod conduct;
mod nonces;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use conduct::{Conduct, Pick};
use tickproof_core::{Feed, Nanos, nanos};
use tickproof_delivery::relay::{self, Limits, Path, Source, Stats, StreamId, Wire};
use tickproof_forest::{Prover, View};
use tickproof_liar::{Liar, Orders};
use tickproof_market::Random;
use tickproof_proving::{Errand, Proving, Task};

use self::conduct::Misconduct;
use self::nonces::Nonces;
use crate::net::{ConnectionId, End, Net, Notice};
use crate::processor::{TICK, cost};
use crate::{Exchange, Processor, ms};

/// From an epoch's signature until a relay has it, if rebuilding is free.
const REBUILD: Duration = ms(10);
/// What rebuilding gets of a processor that is short, beside the four threads that serve at a third of its weight.
const REBUILDING_SHARE: f64 = 0.75;
/// The datagrams that wait in the socket of a relay with a whole core, and of the smallest.
const SOCKET_PACKETS: [f64; 2] = [8192.0, 64.0];
/// With so much unread at a relay with a whole core, and at the smallest, it takes no new connection.
const UNREAD_CONNECTIONS: [f64; 2] = [1000.0, 8.0];
/// What is read or sent before the other gets its turn.
const READ_BYTES: usize = 64 << 10;
const TURN_PACKETS: usize = 1;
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
    orders: Arc<Orders>,
    /// The copy of `conduct` that its source of evidence reads.
    shared: Arc<Mutex<Conduct>>,
    has_swapped: bool,
    /// The packets out and in that the processor has been charged for.
    charged: [u64; 2],
}

/// All that is lost when a relay stops.
struct Process {
    machine: relay::Relay<Proving>,
    view: Option<Arc<View>>,
    socket: VecDeque<Notice>,
    tasks: Vec<Task>,
    nonces: Nonces,
    prover: Prover,
    /// What the last task cost, and about what the machine has had since.
    proving: Duration,
    serving: Duration,
    /// The work that has gone into epochs that are not served yet, and what the processor had done by its last slice.
    rebuilt: Duration,
    used_at_slice: Duration,
    /// When the machine next has work.
    wake_at: Option<Nanos>,
}

struct Sockets<'a> {
    relay: usize,
    net: &'a mut Net,
}

impl Wire for Sockets<'_> {
    fn datagrams(&mut self, path: &Path, bytes: &[u8], segment_bytes: usize) {
        self.net.send_batch(self.relay, path.remote, bytes, segment_bytes);
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> bool {
        self.net.write(ConnectionId(stream.0), End::Relay, bytes)
    }

    fn close(&mut self, stream: StreamId) {
        self.net.close(ConnectionId(stream.0), End::Relay);
    }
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
            orders: Arc::default(),
            shared: Arc::default(),
            has_swapped: false,
            charged: [0; 2],
        }
    }

    /// The lies that it has told, with those for another nonce counted as one.
    pub fn lies(&self) -> u64 {
        self.orders.told() + u64::from(self.has_swapped)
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
            linger_epochs: 0,
        };
        let source =
            Proving::new(config).tampered(Some(Box::new(Misconduct { liar, conduct: self.shared.clone() })));
        let seed = std::array::from_fn(|_| random.word() as u8);
        let config = relay::Config { feed, limits: self.limits, census: Arc::default(), seed };
        self.process = Some(Process {
            machine: relay::Relay::new(config, source, nanos(now)),
            view: None,
            socket: VecDeque::new(),
            tasks: Vec::new(),
            nonces: Nonces::default(),
            prover: Prover::default(),
            proving: Duration::ZERO,
            serving: Duration::ZERO,
            rebuilt: Duration::ZERO,
            used_at_slice: Duration::ZERO,
            wake_at: None,
        });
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
        self.orders.set(self.conduct.lie);
        self.has_swapped |= self.conduct.swaps_nonces;
        if let Some((process, list)) = self.process.as_mut().zip(self.conduct.list.clone()) {
            process.machine.source_mut().set_relays(Arc::new(list));
        }
    }

    pub(crate) fn receive(&mut self, notice: Notice, net: &mut Net) {
        let room = (SOCKET_PACKETS[0] * self.processor.cores).max(SOCKET_PACKETS[1]) as usize;
        if let Some(process) = &mut self.process
            && (process.socket.len() < room || !matches!(notice, Notice::Datagram(..)))
        {
            process.socket.push_back(notice);
            self.work(net);
        }
    }

    /// Takes the epochs and time proofs that have come, and works.
    pub(crate) fn tick(&mut self, exchange: &mut Exchange, net: &mut Net) {
        let now = net.now();
        let Some(process) = self.process.as_mut().filter(|_| !self.conduct.frozen) else { return };
        let seen_at =
            now.saturating_sub(self.conduct.lag + REBUILD).min(self.conduct.cut_off_at.unwrap_or(now));
        let end = process.machine.source().end();
        let mut view = exchange.view_after(end, seen_at);
        if view.is_some() && !self.rebuild_cost.is_zero() {
            let is_rebuilt = process.rebuild(self.rebuild_cost, &mut self.processor, now);
            view = exchange.view_of(end).filter(|_| is_rebuilt);
        } else {
            process.used_at_slice = self.processor.used;
        }
        if let Some(view) = view {
            process.machine.source_mut().set_view(view.clone());
            process.machine.handle_epoch(nanos(now));
            (process.view, process.wake_at) = (Some(view.clone()), Some(0));
            while let Some((asker, proof)) =
                process.nonces.poll(process.machine.source(), &self.conduct, exchange)
            {
                process.machine.handle_time(asker, &proof, nanos(now));
            }
        }
        process.nonces.commit(&self.conduct, exchange, now);
        let is_backed_up = process.machine.backed_up_at().is_some_and(|at| at < nanos(now));
        let unread = (UNREAD_CONNECTIONS[0] * self.processor.cores).max(UNREAD_CONNECTIONS[1]) as usize;
        net.lines[self.number].ignores_connections = is_backed_up || process.socket.len() > unread;
        self.work(net);
    }

    /// Reads, sends and proves in turn, while the processor has time in this tick.
    fn work(&mut self, net: &mut Net) {
        let now = net.now();
        let Some(process) = self.process.as_mut().filter(|_| !self.conduct.frozen) else { return };
        loop {
            let [sent, received] = net.lines[self.number].packets;
            let [new_sent, new_received] =
                [sent - self.charged[0], received - self.charged[1]].map(|new| new as u32);
            if new_sent + new_received > 0 {
                self.charged = [sent, received];
                self.processor.interrupt(cost::SEND * new_sent + cost::RECEIVE * new_received, now);
            }
            let is_due = process.wake_at.is_some_and(|at| at <= nanos(now));
            let can_prove = !process.tasks.is_empty() && !self.conduct.lacks_files;
            if (!is_due && process.socket.is_empty() && !can_prove) || !self.processor.is_free(now + TICK) {
                return;
            }
            let (before, mut spent) = (process.machine.stats(), process.read(net));
            // Threads that prove have a lower priority, and get a third of a processor that is short.
            let is_its_turn = (!is_due && spent.is_zero()) || process.proving <= process.serving / 2;
            if is_its_turn && !self.conduct.lacks_files {
                let proving = process.run_task(now);
                (spent, process.proving, process.serving) = (spent + proving, proving, Duration::ZERO);
            }
            process.serving += cost::SEND;
            let has_more =
                process.machine.work(nanos(now), &mut Sockets { relay: self.number, net }, TURN_PACKETS);
            while let Some(errand) = process.machine.source_mut().poll_errand() {
                match errand {
                    Errand::Prove(task) => process.tasks.push(*task),
                    Errand::Cancel(job) => process.tasks.retain(|task| task.job.id != job),
                    Errand::Time(asker, nonce) => {
                        self.nonces += 1;
                        process.nonces.push(asker, nonce, now);
                    }
                }
            }

            let after = process.machine.stats();
            spent += cost::PROOF * (after.bundles - before.bundles) as u32
                + cost::PROOF_PER_KILOBYTE * (after.bytes - before.bytes) as u32 / 1000
                + cost::LEASE * (after.admitted - before.admitted) as u32;
            self.processor.spend(spent, now);
            process.wake_at = if has_more {
                Some(0)
            } else {
                process.machine.poll_timeout().map(|at| at.max(nanos(now) + 1))
            };
        }
    }
}

impl Process {
    /// Gives the next epoch its share of the processor, and says whether it has had all of its `cost`.
    fn rebuild(&mut self, cost: Duration, processor: &mut Processor, now: Duration) -> bool {
        let is_idle = self.socket.is_empty() && self.wake_at.is_none_or(|at| at > nanos(now));
        let share = (processor.used - self.used_at_slice).mul_f64(REBUILDING_SHARE);
        let spare = if is_idle && processor.is_free(now + TICK) {
            TICK.mul_f64(processor.cores)
        } else {
            Duration::ZERO
        };
        let slice = share.max(spare).min(cost - self.rebuilt);
        processor.spend(slice, now);
        self.used_at_slice = processor.used;
        self.rebuilt = Some(self.rebuilt + slice).filter(|done| *done < cost).unwrap_or_default();
        !slice.is_zero() && self.rebuilt.is_zero()
    }

    /// Takes one thing from the sockets, and says what that cost.
    fn read(&mut self, net: &mut Net) -> Duration {
        let (Some(notice), now) = (self.socket.pop_front(), nanos(net.now())) else { return Duration::ZERO };
        match notice {
            Notice::Datagram(remote, bytes) => {
                self.machine.handle_datagram(Path { remote, local: None }, &bytes, now)
            }
            Notice::Opened(id, remote) => {
                self.machine.handle_connect(StreamId(id.0), remote.ip(), now);
                return cost::CONNECTION;
            }
            Notice::Readable(id) => {
                let bytes = net.read(id, End::Relay, READ_BYTES);
                self.socket.extend((bytes.len() == READ_BYTES).then_some(notice));
                self.machine.handle_bytes(StreamId(id.0), &bytes, now);
            }
            Notice::Writable(id) => self.machine.handle_writable(StreamId(id.0), now),
            Notice::Closed(id, _) => {
                net.reset(id, End::Relay);
                self.machine.handle_closed(StreamId(id.0));
            }
        }
        cost::READ
    }

    /// Runs the most urgent task of the lightest user, and says what that cost beside its bytes.
    fn run_task(&mut self, now: Duration) -> Duration {
        let rank = |place: &usize| (self.tasks[*place].job.urgency, self.tasks[*place].job.weight as u32);
        let (Some(place), Some(view)) = ((0..self.tasks.len()).min_by_key(rank), &self.view) else {
            return Duration::ZERO;
        };
        let proved = self.tasks.remove(place).run(view, &mut self.prover).expect("all history is kept");
        Proving::finish(&mut self.machine, proved, nanos(now));
        cost::TASK
    }
}
