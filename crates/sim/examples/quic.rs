//! A thin prototype of delivery by QUIC: one stream a subscriber, on the modelled far network.
//!
//! Updates are bytes of a fixed length, with no proof. One subscriber in five takes one each epoch, and the others
//! one a second. The processor's time is real, and leaves out the kernel's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, ServerConfig, StreamId,
    TransportConfig,
};
use tickproof_sim::judge::quantile;
use tickproof_sim::ms;
use tickproof_sim::net::{Arrival, Line, Net, Notice, Paths};

const USERS: usize = 1000;
/// From an epoch's end until a relay has it, as in the simulation.
const READY_MS: u64 = 25;

struct Client {
    endpoint: Endpoint,
    connection: Connection,
    stream: Option<StreamId>,
    alarm: Option<Instant>,
    read: usize,
    /// The end of each update's epoch, and when it arrived.
    ends: Vec<Duration>,
    arrivals: Vec<Duration>,
}

struct Served {
    connection: Connection,
    user: usize,
    stream: Option<StreamId>,
    owed: usize,
    timer: Option<Instant>,
}

struct Run {
    net: Net,
    origin: Instant,
    update_bytes: usize,
    server: Endpoint,
    served: BTreeMap<ConnectionHandle, Served>,
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    clients: Vec<Client>,
    client_config: ClientConfig,
    spent: Duration,
}

impl Run {
    fn new(paths: Paths, update_bytes: usize) -> Self {
        let certified = rcgen::generate_simple_self_signed(["relay".to_owned()]).unwrap();
        let (certificate, key) = (certified.cert.der().clone(), certified.signing_key.serialize_der());
        let mut transport = TransportConfig::default();
        transport.initial_mtu(1452).mtu_discovery_config(None);
        let (transport, mut roots) = (Arc::new(transport), rustls::RootCertStore::empty());
        roots.add(certificate.clone()).unwrap();
        let mut server = ServerConfig::with_single_cert(vec![certificate], key.try_into().unwrap()).unwrap();
        let mut client_config = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
        server.transport_config(transport.clone());
        client_config.transport_config(transport);
        Self {
            net: Net::new(paths, 1, 0),
            origin: Instant::now(),
            update_bytes,
            server: Endpoint::new(Arc::default(), Some(Arc::new(server)), false, Some([0; 32])),
            served: BTreeMap::new(),
            timers: BTreeSet::new(),
            clients: Vec::new(),
            client_config,
            spent: Duration::ZERO,
        }
    }

    fn now(&self) -> Instant {
        self.origin + self.net.now()
    }

    fn join(&mut self) {
        let (user, mut endpoint) = (self.net.add_access(), Endpoint::new(Arc::default(), None, false, None));
        let (_, connection) =
            endpoint.connect(self.now(), self.client_config.clone(), Line::address(0), "relay").unwrap();
        let (ends, arrivals) = (Vec::new(), Vec::new());
        self.clients.push(Client {
            endpoint,
            connection,
            stream: None,
            alarm: None,
            read: 0,
            ends,
            arrivals,
        });
        self.drive_client(user);
    }

    fn drive_client(&mut self, user: usize) {
        let (now, client, mut buffer) = (self.now(), &mut self.clients[user], Vec::new());
        client.connection.handle_timeout(now);
        while let Some(event) = client.connection.poll_endpoint_events() {
            if let Some(event) = client.endpoint.handle_event(ConnectionHandle(0), event) {
                client.connection.handle_event(event);
            }
        }
        while client.connection.poll().is_some() {}
        client.stream = client.stream.or_else(|| client.connection.streams().accept(Dir::Uni));
        if let Some(stream) = client.stream {
            let mut stream = client.connection.recv_stream(stream);
            let mut chunks = stream.read(true).unwrap();
            while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                client.read += chunk.bytes.len();
            }
            _ = chunks.finalize();
            client.arrivals.resize(client.read / self.update_bytes, self.net.now());
        }
        while client.connection.poll_transmit(now, 1, &mut buffer).is_some() {
            self.net.send_up(user, 0, std::mem::take(&mut buffer));
        }
        let timer = client.connection.poll_timeout();
        if let Some(at) = timer.filter(|_| timer != client.alarm) {
            self.net.set_alarm(user, at.max(now) - self.origin + Duration::from_micros(1));
        }
        client.alarm = timer;
    }

    fn drive_server(&mut self, handle: ConnectionHandle) {
        let (now, served, mut buffer) = (self.now(), self.served.get_mut(&handle).unwrap(), Vec::new());
        if served.timer.is_some_and(|at| at <= now) {
            served.connection.handle_timeout(now);
        }
        while let Some(event) = served.connection.poll_endpoint_events() {
            if let Some(event) = self.server.handle_event(handle, event) {
                served.connection.handle_event(event);
            }
        }
        while served.connection.poll().is_some() {}
        served.stream = served.stream.or_else(|| served.connection.streams().open(Dir::Uni));
        if let Some(stream) = served.stream.filter(|_| served.owed > 0) {
            served.owed -= served.connection.send_stream(stream).write(&vec![0; served.owed]).unwrap_or(0);
        }
        while let Some(transmit) = served.connection.poll_transmit(now, 1, &mut buffer) {
            let start = Instant::now();
            self.net.send_down(0, transmit.destination, std::mem::take(&mut buffer));
            self.spent = self.spent.saturating_sub(start.elapsed());
        }
        let timer = served.connection.poll_timeout();
        std::mem::replace(&mut served.timer, timer).map(|at| self.timers.remove(&(at, handle)));
        self.timers.extend(timer.map(|at| (at, handle)));
    }

    fn timed(&mut self, work: impl FnOnce(&mut Self)) {
        let start = Instant::now();
        work(self);
        self.spent += start.elapsed();
    }

    fn receive(&mut self, from: std::net::SocketAddr, bytes: &[u8]) {
        let (now, buffer) = (self.now(), &mut Vec::new());
        let handle = match self.server.handle(now, from, None, None, bytes.into(), buffer) {
            Some(DatagramEvent::NewConnection(incoming)) => {
                let Ok((handle, connection)) = self.server.accept(incoming, now, buffer, None) else {
                    return;
                };
                let user = self.net.accesses.iter().position(|access| access.address() == from).unwrap();
                self.served.insert(handle, Served { connection, user, stream: None, owed: 0, timer: None });
                handle
            }
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                self.served.get_mut(&handle).unwrap().connection.handle_event(event);
                handle
            }
            _ => return,
        };
        self.drive_server(handle);
    }

    fn run(&mut self, milliseconds: u64, updates: bool) {
        for _ in 0..milliseconds {
            let at = self.net.now().as_millis() as u64;
            let mut due: Vec<_> =
                self.timers.range(..(self.now(), ConnectionHandle(usize::MAX))).map(|due| due.1).collect();
            for (handle, served) in self.served.iter_mut().filter(|_| updates && at % 100 == READY_MS) {
                if served.user % 5 == 0 || (served.user / 5) as u64 % 10 == at / 100 % 10 {
                    served.owed += self.update_bytes;
                    self.clients[served.user].ends.push(ms(at - READY_MS));
                    due.push(*handle);
                }
            }
            if !due.is_empty() {
                self.timed(|run| due.into_iter().for_each(|handle| run.drive_server(handle)));
            }
            while let Some(arrival) = self.net.next(ms(at + 1)) {
                match arrival {
                    Arrival::Relay(_, Notice::Datagram(from, bytes)) => {
                        self.timed(|run| run.receive(from, &bytes))
                    }
                    Arrival::User(user, Notice::Datagram(from, bytes)) => {
                        let (now, client) = (self.now(), &mut self.clients[user]);
                        let event =
                            client.endpoint.handle(now, from, None, None, bytes[..].into(), &mut Vec::new());
                        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                            client.connection.handle_event(event);
                        }
                        self.drive_client(user);
                    }
                    Arrival::Alarm(user) => self.drive_client(user),
                    _ => {}
                }
            }
        }
    }

    /// The waits of the updates whose epochs ended in `span`, each with that end.
    fn waits(&self, span: std::ops::Range<Duration>) -> Vec<(Duration, Duration)> {
        let waits = self.clients.iter().flat_map(|client| {
            let arrivals = client.arrivals.iter().chain(std::iter::repeat(&Duration::MAX));
            client.ends.iter().zip(arrivals).map(|(end, at)| (*end, *at - *end))
        });
        waits.filter(|(end, _)| span.contains(end)).collect()
    }

    /// The relay's packets and processor's time since the last call, for each of `count`.
    fn cost(&mut self, count: usize) -> String {
        let packets =
            std::mem::take(&mut self.net.lines[0].packets).iter().sum::<u64>() as f64 / count as f64;
        format!("{packets:.1} packets and {:.1?}", std::mem::take(&mut self.spent) / count as u32)
    }
}

fn main() {
    for (paths, packets) in [Paths::Far, Paths::Mixed]
        .into_iter()
        .flat_map(|paths| [1, 2, 5, 10, 20].map(|packets| (paths, packets)))
    {
        let mut run = Run::new(paths, packets * 1400 - 800);
        for _ in 0..USERS {
            run.join();
            run.run(1, false);
        }
        run.run(4000, false);
        let handshake = run.cost(USERS);
        run.run(5000, true);
        run.cost(1);
        run.run(20_000, true);
        let update = run.cost(USERS * 56);
        run.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (true, true));
        run.run(5000, true);
        run.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (false, false));
        run.run(15_000, true);
        let quiet: Vec<_> = run.waits(ms(10_000)..ms(28_000)).into_iter().map(|(_, wait)| wait).collect();
        let is_late = |start: &u64| {
            let waits = run.waits(ms(35_000 + start)..ms(36_000 + start));
            waits.iter().filter(|(_, wait)| *wait > ms(250)).count() * 100 > waits.len()
        };
        let recovery = (0..130).map(|tenth| tenth * 100).rfind(is_late).map_or(0, |start| start + 100);
        let [p50, p99] = [0.5, 0.99].map(|share| quantile(&quiet, share));
        println!(
            "{paths:?}, {packets:2} packets: wait {p50:.0?}, {p99:.0?}; update {update}; handshake {handshake}; after a cut {recovery} ms"
        );
    }
}
