//! A worker's share of the connections.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use slab::Slab;
use tickproof_core::{Nanos, Refusal};
use tickproof_delivery::relay::{Relay, StreamId};
use tickproof_forest::fetch::fetch_all;
use tickproof_protocol::Reply;
use tickproof_proving::Proving;

use super::handshakes::Handshakes;
use crate::Config;
use crate::connection::{Buffers, Connection, Received};
use crate::files::File;
use crate::heaviest::Sampler;

/// Connections that are read in a turn.
const TURN_EXCHANGES: usize = 16;
/// Writes up to this size are made together, since the kernel's code and the prover's push each other out of the cache.
const SMALL_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Connections {
    entries: Slab<Entry>,
    /// Those with something to read or room to write.
    ready: VecDeque<usize>,
    /// Those that the machine has yet to hear the end of.
    failed: Vec<usize>,
    pub handshakes: Handshakes,
    /// Those that have turned out to be the feed's.
    pub downstream: Vec<(std::net::TcpStream, tickproof_feed::Arrival)>,
    batch: Batch,
    buffers: Buffers,
    max_unsent_bytes: usize,
    pub unsent_bytes: usize,
    pub writes: u64,
    pub evicted: u64,
}

/// Writes that have yet to be made: their bytes end to end, and each one's connection and length.
#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    writes: Vec<(usize, usize)>,
}

struct Entry {
    connection: Connection,
    peer: IpAddr,
    /// The count of writes when the socket last had room.
    last_write: u64,
    is_ready: bool,
    /// Whether the socket may have bytes, or an end, to read.
    is_readable: bool,
    /// Whether the peer has closed, which a short read would otherwise leave unnoticed.
    has_hung_up: bool,
    _file: File,
}

impl Connections {
    pub fn new(max_unsent_bytes: usize) -> Self {
        Self { max_unsent_bytes, ..Self::default() }
    }

    pub fn open(
        &mut self,
        mut socket: TcpStream,
        peer: IpAddr,
        _file: File,
        registry: &Registry,
    ) -> Option<StreamId> {
        let token = Token(self.entries.vacant_key());
        let watched = registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE);
        watched.inspect_err(|error| tracing::debug!(%error, "cannot watch a connection")).ok()?;
        let (connection, (is_ready, is_readable, has_hung_up)) =
            (Connection::new(socket), Default::default());
        let entry = Entry { connection, peer, last_write: 0, is_ready, is_readable, has_hung_up, _file };
        Some(StreamId(self.entries.insert(entry)))
    }

    pub fn notice(&mut self, event: &Event) {
        let Some(entry) = self.entries.get_mut(event.token().0) else { return };
        entry.has_hung_up |= event.is_read_closed() || event.is_error();
        entry.is_readable |= event.is_readable() || entry.has_hung_up;
        if (entry.is_readable || entry.connection.is_blocked())
            && !std::mem::replace(&mut entry.is_ready, true)
        {
            self.ready.push_back(event.token().0);
        }
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty() || self.handshakes.backed_up_at().is_some()
    }

    /// Gives some of the ready connections a turn, but for those that wait for a handshake.
    pub fn exchange(
        &mut self,
        machine: &mut Relay<Proving>,
        config: &Config,
        registry: &Registry,
        now: Nanos,
    ) {
        for _ in 0..TURN_EXCHANGES {
            let Some(key) = self.ready.pop_front() else { break };
            let is_costly = |entry: &Entry| entry.is_readable && entry.connection.awaits_keys();
            if config.certificate.is_some() && self.entries.get(key).is_some_and(is_costly) {
                self.handshakes.push(key, now);
            } else {
                self.give_turn(key, machine, config, registry, now);
            }
        }
    }

    /// Gives one of those its turn, unless its peer has given up.
    pub fn shake_hands(
        &mut self,
        key: usize,
        machine: &mut Relay<Proving>,
        config: &Config,
        registry: &Registry,
        now: Nanos,
    ) {
        if self.entries.get(key).is_some_and(|entry| entry.has_hung_up && entry.connection.awaits_keys()) {
            self.failed.push(key);
        } else {
            self.give_turn(key, machine, config, registry, now);
        }
    }

    fn give_turn(
        &mut self,
        key: usize,
        machine: &mut Relay<Proving>,
        config: &Config,
        registry: &Registry,
        now: Nanos,
    ) {
        let Some(entry) = self.entries.get_mut(key).filter(|entry| entry.is_ready) else { return };
        self.unsent_bytes -= entry.connection.unsent_bytes();
        let received = entry.exchange(StreamId(key), machine, &mut self.buffers, config, now);
        self.unsent_bytes += entry.connection.unsent_bytes();
        entry.is_ready = matches!(received, Ok(Received::More));
        match received {
            Ok(Received::More) => self.ready.push_back(key),
            Ok(Received::All) => {}
            Ok(Received::Feed(arrival)) => {
                machine.handle_closed(StreamId(key));
                let mut socket = self.entries.remove(key).connection.into_socket();
                self.downstream
                    .extend(registry.deregister(&mut socket).ok().map(|()| (socket.into(), arrival)));
            }
            Err(error) => {
                tracing::trace!(%error, "a connection ended");
                machine.handle_closed(StreamId(key));
                self.close(StreamId(key));
            }
        }
    }

    /// Has the processor fetch what [`Self::write`] will read.
    #[inline]
    pub fn fetch_ahead(&self, StreamId(key): StreamId) {
        self.entries.get(key).map(std::slice::from_ref).into_iter().for_each(fetch_all);
    }

    pub fn get(&self, StreamId(key): StreamId) -> Option<&Connection> {
        self.entries.get(key).map(|entry| &entry.connection)
    }

    /// Says whether it takes more. Small writes wait for [`Self::flush`], so that may be one write too late.
    #[inline]
    pub fn write(&mut self, StreamId(key): StreamId, bytes: &[u8], sampler: &mut Sampler) -> bool {
        let Some(Entry { connection, peer, last_write, .. }) = self.entries.get_mut(key) else {
            return false;
        };
        self.writes += 1;
        *last_write = self.writes;
        sampler.count(*peer, bytes.len());
        if bytes.len() > SMALL_BYTES || connection.is_blocked() {
            self.flush();
            return self.send(key, |connection, buffers| connection.send(bytes, buffers));
        }
        connection.fetch_ahead();
        self.batch.bytes.extend_from_slice(bytes);
        self.batch.writes.push((key, bytes.len()));
        true
    }

    /// Wraps all the small writes, and then makes them. Call it before anything else after the machine has worked.
    pub fn flush(&mut self) {
        let (mut batch, mut buffers) = (std::mem::take(&mut self.batch), std::mem::take(&mut self.buffers));
        let mut rest = &batch.bytes[..];
        buffers.wire.clear();
        for (key, length) in &mut batch.writes {
            let (plain, start) = (rest.split_off(..*length).expect("it has its bytes"), buffers.wire.len());
            if self.entries[*key].connection.wrap(plain, &mut buffers).is_err() {
                self.failed.push(*key);
            }
            *length = buffers.wire.len() - start;
        }
        let mut rest = &buffers.wire[..];
        for (key, length) in batch.writes.drain(..) {
            let wire = rest.split_off(..length).expect("it has its bytes");
            self.send(key, |connection, _| connection.write(wire));
        }
        batch.bytes.clear();
        (self.batch, self.buffers) = (batch, buffers);
    }

    /// Says whether the socket took all that `write` gave it.
    #[inline]
    fn send(
        &mut self,
        key: usize,
        write: impl FnOnce(&mut Connection, &mut Buffers) -> io::Result<()>,
    ) -> bool {
        let connection = &mut self.entries[key].connection;
        self.unsent_bytes -= connection.unsent_bytes();
        let sent = write(connection, &mut self.buffers);
        self.unsent_bytes += connection.unsent_bytes();
        if sent.is_err() {
            self.failed.push(key);
        }
        sent.is_ok() && !connection.is_blocked()
    }

    pub fn close(&mut self, StreamId(key): StreamId) {
        self.flush();
        if let Some(Entry { connection, .. }) = self.entries.try_remove(key) {
            self.unsent_bytes -= connection.unsent_bytes();
            connection.close(&mut self.buffers);
        }
    }

    /// Closes those that could not be written to. If unsent bytes take more memory than they may, it closes the half
    /// of their connections that have read nothing for longest.
    pub fn close_failed(&mut self, machine: &mut Relay<Proving>) {
        if self.unsent_bytes > self.max_unsent_bytes {
            let blocked = self.entries.iter().filter(|(_, entry)| entry.connection.is_blocked());
            let mut blocked: Vec<_> = blocked.map(|(key, entry)| (entry.last_write, key)).collect();
            blocked.sort_unstable();
            blocked.truncate(blocked.len().div_ceil(2));
            self.evicted += blocked.len() as u64;
            self.failed.extend(blocked.into_iter().map(|(_, key)| key));
        }
        while let Some(key) = self.failed.pop() {
            machine.handle_closed(StreamId(key));
            self.close(StreamId(key));
        }
    }
}

impl Entry {
    /// Writes what waits, and reads once. A peer that does not read is not read either, so it cannot pile up answers.
    fn exchange(
        &mut self,
        stream: StreamId,
        machine: &mut Relay<Proving>,
        buffers: &mut Buffers,
        config: &Config,
        now: Nanos,
    ) -> io::Result<Received> {
        if self.connection.is_blocked() {
            self.connection.flush()?;
            if self.connection.is_blocked() {
                return Ok(Received::All);
            }
            machine.handle_writable(stream, now);
        }
        if !self.is_readable {
            return Ok(Received::All);
        }
        let received = self.connection.receive(buffers, config.certificate.as_deref());
        if !buffers.plain.is_empty() {
            if config.tls_only && !self.connection.is_encrypted() {
                let (mut frame, reason) = (Vec::new(), "this relay serves subscribers only over TLS");
                Reply::Refused { id: None, refusal: Refusal::Invalid, reason }.encode(&mut frame);
                self.connection.send(&frame, buffers)?;
                return Err(io::Error::other(reason));
            }
            machine.handle_bytes(stream, &buffers.plain, now);
        }
        self.is_readable = self.has_hung_up || matches!(received, Ok(Received::More));
        received.map(
            |received| if self.is_readable && received == Received::All { Received::More } else { received },
        )
    }
}
