//! The least that a TCP server can do: one write to each connection that is due.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

use super::{Orders, Peer, dialect};
use crate::bench::run::Clock;
use crate::threads::joined;

/// Writes a second that one thread is given, which keeps it about two thirds busy. Fewer threads cost less CPU.
const WRITES_PER_THREAD: f64 = 80_000.0;

/// A seat, a topic and the length of its frame.
type Due = (usize, u32, u32);

pub fn serve(orders: &Orders) -> Result<()> {
    let (clock, script) = (Clock::start(), &orders.script);
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&orders.address.into())?;
    listener.listen(4096)?;
    // Worked out beforehand, so that it is not measured.
    let mut due = vec![Vec::<Due>::new(); script.ticks.len()];
    for (seat, interests) in script.seats.iter().enumerate() {
        for interest in interests {
            script
                .frames(*interest)
                .for_each(|(tick, length)| due[tick as usize].push((seat, interest.topic, length)));
        }
    }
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
            out.clear();
            frames.iter().for_each(|(_, topic, length)| {
                dialect::put_frame(&mut out, Peer::Floor, *topic, tick, *length)
            });
            sockets[frames[0].0].as_ref().context("a seat is empty")?.write_all(&out)?;
        }
    }
    Ok(())
}
