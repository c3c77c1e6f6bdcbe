//! A peer's publisher and subscribers.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Registry, Token};
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};

use super::dialect::{self, Item};
use super::{Orders, Peer};
use crate::bench::run::{Clock, MS};
use crate::bench::waits::{FOR_EVER_NS, Waits};
use crate::swarm::{BREATH, Browser, Dialled, Origin, bind_datagrams, trusting};
use crate::threads::joined;

/// How long before its first frame a subscription starts, and after its last it ends.
const MARGIN_NS: u64 = 250 * MS;

/// What subscribers received of the frames that they were owed.
#[derive(Default, derive_more::AddAssign, Serialize, Deserialize)]
pub struct Heard {
    pub frames: u64,
    pub bytes: u64,
    /// From each frame's tick.
    pub waits: Waits,
}

/// What a subscriber does at some time. It opens its connection first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Open { seat: usize },
    Topic { topic: u32, starts: bool },
}

struct Listener {
    seat: usize,
    link: Ear,
    /// The start of an item whose end has not come.
    partial: Vec<u8>,
}

/// A subscriber's socket. Datagrams are read as one stream, so a lost one fails the run.
enum Ear {
    Stream(Dialled),
    Datagrams(UdpSocket),
}

/// Plays the whole script.
pub fn play(orders: &Orders) -> Result<Heard> {
    let clock = Clock::start();
    thread::scope(|scope| {
        let listen = |thread| scope.spawn(move || listen(orders, clock, thread));
        let threads: Vec<_> = (0..orders.threads as usize).map(listen).collect();
        if orders.peer.server_name().is_some() {
            publish(orders, clock).context("cannot publish")?;
        }
        let mut heard = Heard::default();
        for thread in threads {
            heard += joined(thread)?;
        }
        Ok(heard)
    })
}

/// Sends each tick's frames in one pipelined write, made ready before the tick.
fn publish(orders: &Orders, clock: Clock) -> io::Result<()> {
    clock.sleep_until(orders.connect_ns);
    let mut socket = TcpStream::connect(orders.publisher)?;
    socket.set_nodelay(true)?;
    socket.write_all(&dialect::greeting(orders.peer, 0))?;
    let mut replies = socket.try_clone()?;
    thread::spawn(move || io::copy(&mut replies, &mut io::sink()));
    for (tick, frames) in (0..).zip(&orders.script.ticks) {
        // NATS drops a client that leaves its pings unanswered.
        let mut out =
            if matches!(orders.peer, Peer::Nats | Peer::NatsWss) { b"PONG\r\n".into() } else { Vec::new() };
        frames
            .iter()
            .for_each(|(topic, length)| dialect::put_frame(&mut out, orders.peer, *topic, tick, *length));
        clock.sleep_until(orders.time_ns(tick));
        socket.write_all(&out)?;
    }
    Ok(())
}

/// Plays one thread's share of the seats.
fn listen(orders: &Orders, clock: Clock, thread: usize) -> Result<Heard> {
    let (mut poll, mut listeners, mut changes, mut owed) = (Poll::new()?, Vec::new(), Vec::new(), 0);
    let seats = (thread..orders.script.seats.len()).step_by(orders.threads as usize);
    for (place, seat) in seats.enumerate() {
        let opens_ns = orders.connect_ns + seat as u64 * orders.peer.connect_every_ns();
        changes.push((opens_ns, place, Change::Open { seat }));
        for interest in &orders.script.seats[seat] {
            // A subscription starts before the measured span and outlasts it, unless that would bring it others' frames.
            let ticks = &orders.script.ticks;
            let is_used =
                |ticks: &[BTreeMap<u32, u32>]| ticks.iter().any(|tick| tick.contains_key(&interest.topic));
            let from_ns = if is_used(&ticks[..interest.first as usize]) {
                orders.time_ns(interest.first) - MARGIN_NS
            } else {
                opens_ns
            };
            changes.push((from_ns, place, Change::Topic { topic: interest.topic, starts: true }));
            if is_used(&ticks[interest.last as usize + 1..]) {
                changes.push((
                    orders.time_ns(interest.last) + MARGIN_NS,
                    place,
                    Change::Topic { topic: interest.topic, starts: false },
                ));
            }
            owed += orders.script.frames(*interest).count() as u64;
        }
    }
    changes.sort_unstable_by_key(|change| std::cmp::Reverse(*change));
    let tls = orders.certificate.as_deref().map(trusting).transpose()?;

    let (mut heard, mut events, mut buffer) =
        (Heard::default(), Events::with_capacity(1024), vec![0; 64 << 10]);
    let end_ns = orders.time_ns(orders.script.ticks.len() as u32);
    let last_ns = |heard: &Heard| if heard.frames < owed { orders.deadline_ns() } else { end_ns };
    while clock.now_ns() < last_ns(&heard) {
        while let Some((_, place, change)) = changes.pop_if(|change| change.0 <= clock.now_ns()) {
            let request = match change {
                Change::Open { seat } => {
                    let mut link = Ear::open(orders, (seat as u16).into(), tls.clone())?;
                    link.register(poll.registry(), Token(place))?;
                    listeners.push(Listener { seat, link, partial: Vec::new() });
                    dialect::greeting(orders.peer, seat as u32)
                }
                Change::Topic { topic, starts } => dialect::subscription(orders.peer, topic, starts).into(),
            };
            listeners[place].link.send(&request)?;
        }
        let wake_ns = changes.last().map_or(u64::MAX, |change| change.0).min(last_ns(&heard));
        match poll.poll(&mut events, Some(clock.until(wake_ns))) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            outcome => outcome?,
        }
        for event in &events {
            listeners[event.token().0].read(orders, clock, &mut buffer, &mut heard)?;
        }
        if (1..events.capacity()).contains(&events.iter().count()) {
            thread::sleep(BREATH);
        }
    }
    heard.waits.record(FOR_EVER_NS, owed.saturating_sub(heard.frames));
    // Closing thousands of connections costs the server time, which must fall after the measured span.
    clock.sleep_until(end_ns + MARGIN_NS);
    Ok(heard)
}

impl Listener {
    fn read(&mut self, orders: &Orders, clock: Clock, buffer: &mut [u8], heard: &mut Heard) -> Result<()> {
        self.link.send(&[])?;
        self.link.drain(buffer, &mut self.partial)?;
        let mut rest = &self.partial[..];
        while let Some((item, used)) = dialect::split_item(rest)? {
            rest = &rest[used..];
            let interests = &orders.script.seats[self.seat];
            match item {
                Item::Ping => self.link.send(b"PONG\r\n")?,
                Item::Frame { topic, tick, length }
                    if interests.iter().any(|i| i.topic == topic && (i.first..=i.last).contains(&tick)) =>
                {
                    heard.frames += 1;
                    heard.bytes += length as u64;
                    heard.waits.record(clock.now_ns().saturating_sub(orders.time_ns(tick)), 1);
                }
                Item::Frame { .. } | Item::Other => {}
            }
        }
        self.partial.drain(..self.partial.len() - rest.len());
        Ok(())
    }
}

impl Ear {
    fn open(orders: &Orders, place: u32, tls: Option<Arc<ClientConfig>>) -> io::Result<Self> {
        if !orders.peer.uses_datagrams() {
            let mut link = Dialled::open(orders.address, &Origin { place, ports: None })?;
            let browser = tls.map(|tls| Browser::new(tls, 0)).transpose()?;
            browser.into_iter().for_each(|browser| link.speak_as(browser));
            return Ok(Self::Stream(link));
        }
        let socket = bind_datagrams(orders.address, &Origin { place, ports: None })?;
        socket.connect(orders.address).map(|()| Self::Datagrams(socket))
    }

    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        match self {
            Self::Stream(link) => link.register(registry, token),
            Self::Datagrams(socket) => registry.register(socket, token, Interest::READABLE),
        }
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Stream(link) => link.send(bytes),
            Self::Datagrams(_) if bytes.is_empty() => Ok(()),
            Self::Datagrams(socket) => socket.send(bytes).map(drop),
        }
    }

    /// Appends all that has come to `out`.
    fn drain(&mut self, buffer: &mut [u8], out: &mut Vec<u8>) -> io::Result<()> {
        loop {
            let (count, has_more) = match self {
                Self::Stream(link) => link.receive(buffer).map(|count| (count, count == buffer.len()))?,
                Self::Datagrams(socket) => match socket.recv(buffer) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => (0, false),
                    count => (count?, true),
                },
            };
            out.extend_from_slice(&buffer[..count]);
            if !has_more {
                return Ok(());
            }
        }
    }
}
