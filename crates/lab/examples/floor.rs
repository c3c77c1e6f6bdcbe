//! What a network carries with no product on it: datagrams that leave as an epoch's updates do, to many sockets.
//!
//! Start `floor receive` on each subscribers' machine, and then `floor send HOST...` on each relay's.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use mio::{Events, Interest, Poll, Token};
use tickproof_lab::bench::run::{Clock, MS, SECOND};

const PORTS: std::ops::Range<u16> = 10_000..14_000;
const EPOCH_NS: u64 = 100 * MS;
/// An epoch's datagrams leave evenly over this long.
const SPREAD_NS: u64 = 50 * MS;

#[derive(Parser)]
enum Part {
    /// Print the datagrams that came in each second, and their wait from the epoch's end
    Receive {
        #[arg(long, default_value_t = 30)]
        seconds: u64,
    },
    /// Send at each rate in turn
    Send {
        hosts: Vec<String>,
        /// Datagrams a second
        #[arg(long, value_delimiter = ',', default_value = "20000,40000,80000")]
        rates: Vec<u64>,
        /// How long each rate lasts
        #[arg(long, default_value_t = 5)]
        seconds: u64,
        #[arg(long, default_value_t = 600)]
        bytes: usize,
    },
}

fn main() -> Result<()> {
    match Part::parse() {
        Part::Receive { seconds } => receive(seconds),
        Part::Send { hosts, rates, seconds, bytes } => send(&hosts, &rates, seconds, bytes.max(8)),
    }
}

fn send(hosts: &[String], rates: &[u64], seconds: u64, bytes: usize) -> Result<()> {
    let resolve = |host: &String| (host.as_str(), 0).to_socket_addrs()?.next().context("it has no address");
    let hosts = hosts.iter().map(resolve).collect::<Result<Vec<_>>>()?;
    let mut targets =
        PORTS.flat_map(|port| hosts.iter().map(move |host| SocketAddr::new(host.ip(), port))).cycle();
    let (socket, clock, mut datagram) = (UdpSocket::bind("0.0.0.0:0")?, Clock::start(), vec![0; bytes]);
    let mut end_ns = clock.now_ns().next_multiple_of(SECOND);
    for rate in rates {
        let count = rate * EPOCH_NS / SECOND;
        for _ in 0..seconds * SECOND / EPOCH_NS {
            datagram[..8].copy_from_slice(&end_ns.to_le_bytes());
            for (index, target) in (0..count).zip(&mut targets) {
                clock.sleep_until(end_ns + index * SPREAD_NS / count / MS * MS);
                socket.send_to(&datagram, target)?;
            }
            end_ns += EPOCH_NS;
        }
    }
    Ok(())
}

fn receive(seconds: u64) -> Result<()> {
    let (mut poll, mut events, clock) = (Poll::new()?, Events::with_capacity(1024), Clock::start());
    let mut sockets = Vec::new();
    for port in PORTS {
        let mut socket = mio::net::UdpSocket::bind(([0, 0, 0, 0], port).into())?;
        poll.registry().register(&mut socket, Token(sockets.len()), Interest::READABLE)?;
        sockets.push(socket);
    }
    let (first_second, mut datagram) = (clock.now_ns() / SECOND, [0; 2048]);
    let mut waits_ms = vec![Vec::new(); seconds as usize];
    while clock.now_ns() / SECOND < first_second + seconds {
        poll.poll(&mut events, Some(Duration::from_millis(100)))?;
        for event in &events {
            while sockets[event.token().0].recv(&mut datagram).is_ok() {
                let end_ns = u64::from_le_bytes(*datagram.first_chunk().expect("it is long enough"));
                if let Some(waits) = waits_ms.get_mut((end_ns / SECOND).wrapping_sub(first_second) as usize) {
                    waits.push(clock.now_ns().saturating_sub(end_ns) / MS);
                }
            }
        }
        std::thread::sleep(Duration::from_micros(500));
    }
    for mut waits in waits_ms.into_iter().filter(|waits| !waits.is_empty()) {
        waits.sort_unstable();
        println!(
            "{} came, p50 {} ms, p99 {} ms",
            waits.len(),
            waits[waits.len() / 2],
            waits[waits.len() * 99 / 100]
        );
    }
    Ok(())
}
