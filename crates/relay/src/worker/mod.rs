//! An event loop around one of the relay's state machines. Reading and sending take short turns.

mod connections;
mod datagrams;
mod filter;
mod handshakes;
mod nonces;

use std::io::ErrorKind;
use std::time::{Duration, Instant, UNIX_EPOCH};

use mio::{Events, Poll, Token};
use tickproof_core::{MS, Nanos, SECOND, nanos};
use tickproof_delivery::relay::{self as machine, Path, PathNote, StreamId, Wire};
use tickproof_feed::Follower;
use tickproof_proving::{Errand, Proving};
use tickproof_udp::{Ends, Port};

use self::connections::Connections;
use self::datagrams::Reader;
use self::filter::Filter;
use self::nonces::Nonces;
use crate::heaviest::Sampler;
use crate::mailbox::{MAIL, Mail};
use crate::shared::{Report, Shared};

/// The event of the UDP socket.
const DATAGRAMS: Token = Token(MAIL.0 - 1);
/// Packets that are sent in a turn. A fraction of a millisecond, and enough to make the turn's own calls cheap.
const TURN_PACKETS: usize = 128;

type Machine = machine::Relay<Proving>;

pub(crate) struct Worker<'a> {
    index: usize,
    shared: &'a Shared,
    follower: &'a Follower,
    poll: Poll,
    started: Instant,
    machine: Machine,
    sockets: Sockets,
    reader: Reader,
    filter: Filter,
    is_flushed: bool,
    nonces: Nonces,
    /// When the current second began, and how much of it went to work.
    second: (Nanos, Nanos),
    load: f64,
}

/// Where the machine's packets go.
struct Sockets {
    port: Option<Port>,
    connections: Connections,
    sampler: Sampler,
}

impl<'a> Worker<'a> {
    pub fn new(
        index: usize,
        poll: Poll,
        port: Option<Port>,
        shared: &'a Shared,
        follower: &'a Follower,
    ) -> Self {
        let config = &shared.config;
        let limits = config.machine_limits(shared.files.max_streams());
        let census = shared.census.clone();
        let start = machine::Config { feed: config.feed.feed, limits, census, seed: rand::random() };
        let source = Proving::new(config.proving())
            .sharing(shared.debts.clone())
            .tampered(config.tamper.as_ref().map(|make| make()));
        let connections = Connections::new(limits.buffered_bytes / limits.machines);
        Self {
            index,
            shared,
            follower,
            poll,
            started: Instant::now(),
            machine: Machine::new(start, source, 0),
            sockets: Sockets { port, connections, sampler: Sampler::default() },
            reader: Reader::new(DATAGRAMS),
            filter: Filter::default(),
            is_flushed: true,
            nonces: Nonces::new(config),
            second: (0, 0),
            load: 0.0,
        }
    }

    pub fn run(mut self) {
        // A stored epoch comes before the stored list does, and must not be served as if the feed were open.
        self.machine.set_gate(
            self.follower.relays().and_then(|list| self.shared.tokens.gate(&self.shared.config, &list)),
        );
        let (mut events, mut pause) = (Events::with_capacity(256), 0);
        loop {
            match self.poll.poll(&mut events, Some(Duration::from_nanos(pause as u64))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("a valid epoll can be waited on"),
            }
            let woke = self.now();
            for event in &events {
                match event.token() {
                    MAIL => {}
                    DATAGRAMS => self.reader.notice(),
                    _ => self.sockets.connections.notice(event),
                }
            }
            if !self.read_mail(woke) {
                return;
            }
            let has_more = self.take_turn(woke);
            let now = self.now();
            self.report(now - woke, now);
            let to_send = if self.is_flushed { self.machine.poll_timeout() } else { Some(now + MS) };
            let to_read = self.sockets.port.as_ref().and(self.reader.deadline());
            let wake_at = [to_send, to_read].into_iter().flatten().fold(self.second.0 + SECOND, Nanos::min);
            pause = if has_more { 0 } else { (wake_at - now).max(0) };
        }
    }

    fn now(&self) -> Nanos {
        nanos(self.started.elapsed())
    }

    /// Says whether to go on.
    fn read_mail(&mut self, now: Nanos) -> bool {
        for mail in self.shared.mailboxes[self.index].take() {
            match mail {
                Mail::View(view) => {
                    let ended = Duration::from_nanos(view.feed().start_ns(view.end()));
                    let age = (UNIX_EPOCH + ended).elapsed().map_or(-1, nanos);
                    self.machine.source_mut().set_view(view);
                    self.machine.handle_age(age);
                    self.machine.handle_epoch(now);
                }
                Mail::Relays(list) => {
                    self.machine.set_gate(self.shared.tokens.gate(&self.shared.config, &list));
                    self.machine.source_mut().set_relays(list);
                }
                Mail::Accepted(socket, peer, file) => {
                    let stream = self.sockets.connections.open(socket, peer, file, self.poll.registry());
                    stream.inspect(|stream| self.machine.handle_connect(*stream, peer, now));
                }
                Mail::Proved(proved) => Proving::finish(&mut self.machine, *proved, now),
                Mail::Waiting(job) => self.machine.handle_waiting(job, now),
                Mail::Ready(job) => self.machine.handle_ready(job, now),
                Mail::Time(askers, proofs) => self.nonces.take_proofs(askers, proofs),
                Mail::Drain => self.machine.drain(now),
                Mail::Stop => return false,
            }
        }
        true
    }

    /// Reads a little and sends a little. Says whether more of either waits.
    fn take_turn(&mut self, now: Nanos) -> bool {
        let (machine, Sockets { port, connections, .. }) = (&mut self.machine, &mut self.sockets);
        if let Some(port) = port {
            self.filter.set(port, machine.swamped_at().is_some_and(|at| at < now));
            self.reader.read(port, self.poll.registry(), now, |Ends { remote, local }, bytes| {
                machine.handle_datagram(Path { remote, local }, bytes, now);
            });
        }
        connections.exchange(machine, &self.shared.config, self.poll.registry(), now);
        connections.downstream.drain(..).for_each(|(socket, how)| self.follower.adopt(socket, how));
        self.nonces.answer(machine, now);

        // While the card is full, updates wait in the machine, which counts that against the link.
        let has_work = self.is_flushed && machine.work(now, &mut self.sockets, TURN_PACKETS);
        self.is_flushed = self.sockets.port.as_mut().is_none_or(Port::flush);
        let connections = &mut self.sockets.connections;
        connections.flush();
        if let Some(key) = connections.handshakes.pop(has_work, now) {
            let begun = nanos(self.started.elapsed());
            connections.shake_hands(key, machine, &self.shared.config, self.poll.registry(), begun);
            connections.handshakes.note(begun, nanos(self.started.elapsed()));
        }
        connections.close_failed(machine);
        while let Some(errand) = machine.source_mut().poll_errand() {
            match errand {
                Errand::Prove(task) => self.shared.backlog.submit(self.index, task),
                Errand::Cancel(job) => self.shared.backlog.remove(self.index, job),
                Errand::Time(asker, nonce) => self.nonces.add(asker, nonce),
            }
        }
        self.nonces.offer(self.follower, &self.shared.mailboxes[self.index]);
        has_work || self.sockets.connections.has_ready()
    }

    /// Publishes how it stands after a turn that `took` so long.
    fn report(&mut self, took: Nanos, now: Nanos) {
        let (began, busy) = &mut self.second;
        *busy += took;
        if now - *began >= SECOND {
            self.load = *busy as f64 / (now - *began) as f64;
            self.second = (now, 0);
            self.shared.heaviest.lock().add(&mut self.sockets.sampler);
        }
        let Sockets { port, connections, .. } = &self.sockets;
        let (machine, instant) =
            (self.machine.stats(), |at: Nanos| self.started + Duration::from_nanos(at.max(0) as u64));
        *self.shared.reports[self.index].lock() = Report {
            machine,
            clear_at: Some(instant(machine.waiting_since.unwrap_or(now))),
            sent: port.as_ref().map(Port::sent).unwrap_or_default(),
            writes: connections.writes,
            unsent_bytes: connections.unsent_bytes,
            evicted: connections.evicted,
            delayed: self.machine.source().delayed(),
            panics: self.machine.source().panics(),
            load: self.load,
            backed_up_at: [self.machine.backed_up_at(), connections.handshakes.backed_up_at()]
                .into_iter()
                .flatten()
                .min()
                .map(instant),
        };
    }
}

impl Wire for Sockets {
    #[inline]
    fn datagrams(&mut self, &Path { remote, local }: &Path, bytes: &[u8], segment_bytes: usize) {
        self.sampler.count(remote.ip(), bytes.len());
        self.port.iter_mut().for_each(|port| port.send(Ends { remote, local }, bytes, segment_bytes));
    }

    #[inline]
    fn train(
        &mut self,
        &Path { remote, local }: &Path,
        note: &mut PathNote,
        bytes: &[u8],
        segment_bytes: usize,
    ) {
        self.sampler.count(remote.ip(), bytes.len());
        self.port
            .iter_mut()
            .for_each(|port| port.send_noted(Ends { remote, local }, note, bytes, segment_bytes));
    }

    #[inline]
    fn is_narrow(&self) -> bool {
        self.port.as_ref().is_some_and(Port::is_narrow)
    }

    #[inline]
    fn fetch_ahead(&self, stream: StreamId) {
        self.connections.fetch_ahead(stream);
    }

    #[inline]
    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> bool {
        self.connections.write(stream, bytes, &mut self.sampler)
    }

    fn resends_soon(&self, stream: StreamId) -> bool {
        self.connections.get(stream).is_some_and(|it| it.resends_soon())
    }

    fn is_far_and_lossy(&self, stream: StreamId) -> bool {
        self.connections.get(stream).is_some_and(|it| it.is_far_and_lossy())
    }

    fn close(&mut self, stream: StreamId) {
        self.connections.close(stream);
    }
}
