//! The least that a TCP server can do: one write to each connection that is due, from one thread.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

use super::{Orders, Peer, dialect};
use crate::bench::run::Clock;

pub fn serve(orders: &Orders) -> Result<()> {
    let (clock, script) = (Clock::start(), &orders.script);
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&orders.address.into())?;
    listener.listen(4096)?;
    // Worked out beforehand, so that it is not measured.
    let mut due = vec![Vec::new(); script.ticks.len()];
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
    let mut out = Vec::new();
    for (tick, frames) in (0..).zip(&due) {
        clock.sleep_until(orders.time_ns(tick));
        for frames in frames.chunk_by(|a, b| a.0 == b.0) {
            out.clear();
            frames.iter().for_each(|(_, topic, length)| {
                dialect::put_frame(&mut out, Peer::Floor, *topic, tick, *length)
            });
            sockets[frames[0].0].as_ref().context("a seat is empty")?.write_all(&out)?;
        }
    }
    clock.sleep_until(orders.deadline_ns());
    Ok(())
}
