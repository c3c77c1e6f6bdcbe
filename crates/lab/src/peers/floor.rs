//! The least that a server can do: one write, or one train of datagrams, to each subscriber that is due.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use socket2::{Domain, Socket, Type};
use tickproof_protocol::MAX_DATAGRAM_BYTES;
use tickproof_udp::{Inbox, Interface, Port, RouteNote};

use super::script::Script;
use super::{Orders, Peer, dialect};
use crate::bench::run::Clock;
use crate::line::NEAR_DEVICE;
use crate::threads::joined;

/// Writes a second that one thread is given, which keeps it about two thirds busy. Fewer threads cost less CPU.
const WRITES_PER_THREAD: f64 = 80_000.0;
/// Trains that are sent before it waits for the card to take them, as a relay does.
const TURN_TRAINS: usize = 128;

/// A seat, a topic and the length of its frame.
type Due = (usize, u32, u32);

pub fn serve_streams(orders: &Orders) -> Result<()> {
    let (clock, script) = (Clock::start(), &orders.script);
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&orders.address.into())?;
    listener.listen(4096)?;
    let due = schedule(script);
    let mut sockets: Vec<Option<TcpStream>> = script.seats.iter().map(|_| None).collect();
    for _ in 0..sockets.len() {
        let (mut socket, mut seat) = (TcpStream::from(listener.accept()?.0), [0; 4]);
        socket.set_nodelay(true)?;
        socket.read_exact(&mut seat)?;
        *sockets.get_mut(u32::from_le_bytes(seat) as usize).context("a stranger connected")? = Some(socket);
    }
    let writes: usize = due.iter().map(|frames| frames.chunk_by(|a, b| a.0 == b.0).count()).sum();
    let seconds = (due.len() as u64 * script.epoch_ns) as f64 / 1e9;
    let threads = (writes as f64 / seconds / WRITES_PER_THREAD).ceil().max(1.0) as usize;
    let (due, sockets) = (&due, &sockets);
    thread::scope(|scope| {
        let spawn = |thread| scope.spawn(move || write(orders, clock, due, sockets, (thread, threads)));
        let threads: Vec<_> = (0..threads).map(spawn).collect();
        threads.into_iter().try_for_each(joined)
    })?;
    clock.sleep_until(orders.deadline_ns());
    Ok(())
}

/// One thread sends all, as frames if the peer says so.
pub fn serve_datagrams(orders: &Orders) -> Result<()> {
    let (clock, due, mut port) = (Clock::start(), schedule(&orders.script), Port::bind(orders.address)?);
    if orders.peer == Peer::Frames {
        port.send_raw(&Interface::open(NEAR_DEVICE, 1)?)?;
    }
    let (mut seats, mut inbox, mut out) =
        (vec![None; orders.script.seats.len()], Inbox::default(), Vec::new());
    while seats.contains(&None) {
        ensure!(clock.now_ns() < orders.start_ns, "a seat is empty");
        if !port.receive(&mut inbox) {
            thread::sleep(Duration::from_millis(1));
        }
        for (ends, greeting) in inbox.datagrams() {
            let seat =
                greeting.try_into().ok().and_then(|seat| seats.get_mut(u32::from_le_bytes(seat) as usize));
            *seat.context("a stranger called")? = Some(ends);
        }
    }
    let mut seats: Vec<_> = seats.into_iter().flatten().map(|ends| (ends, RouteNote::default())).collect();
    for (tick, frames) in (0..).zip(&due) {
        clock.sleep_until(orders.time_ns(tick));
        let mut trains = frames.chunk_by(|a, b| a.0 == b.0).peekable();
        while trains.peek().is_some() {
            for frames in trains.by_ref().take(TURN_TRAINS) {
                put_frames(frames, tick, &mut out);
                let (ends, note) = &mut seats[frames[0].0];
                port.send_noted(*ends, note, &out, MAX_DATAGRAM_BYTES);
            }
            while !port.flush() {
                thread::sleep(Duration::from_millis(1));
            }
        }
    }
    clock.sleep_until(orders.deadline_ns());
    Ok(())
}

/// Each tick's frames, by seat. It is worked out beforehand, so that it is not measured.
fn schedule(script: &Script) -> Vec<Vec<Due>> {
    let mut due = vec![Vec::new(); script.ticks.len()];
    for (seat, interests) in script.seats.iter().enumerate() {
        for interest in interests {
            script
                .frames(*interest)
                .for_each(|(tick, length)| due[tick as usize].push((seat, interest.topic, length)));
        }
    }
    due
}

/// Replaces what `out` holds by one seat's frames.
fn put_frames(frames: &[Due], tick: u32, out: &mut Vec<u8>) {
    out.clear();
    frames.iter().for_each(|(_, topic, length)| dialect::put_frame(out, Peer::Floor, *topic, tick, *length));
}

/// Serves one thread's share of the seats.
fn write(
    orders: &Orders,
    clock: Clock,
    due: &[Vec<Due>],
    sockets: &[Option<TcpStream>],
    (thread, threads): (usize, usize),
) -> Result<()> {
    let mut out = Vec::new();
    for (tick, frames) in (0..).zip(due) {
        clock.sleep_until(orders.time_ns(tick));
        for frames in frames.chunk_by(|a, b| a.0 == b.0).filter(|frames| frames[0].0 % threads == thread) {
            put_frames(frames, tick, &mut out);
            sockets[frames[0].0].as_ref().context("a seat is empty")?.write_all(&out)?;
        }
    }
    Ok(())
}
