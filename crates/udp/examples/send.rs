//! Times a bare send, which is the least that a relay can spend on a result. `journal/raw-frames.md` has a set-up.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::thread;
use std::time::Duration;

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use tickproof_udp::{Ends, Interface, Port, RouteNote};

/// Datagrams that leave together, about once a millisecond.
const BURST: u32 = 100;

#[derive(Parser)]
struct Args {
    /// The local address
    from: SocketAddr,
    /// The first of the peers, whose addresses follow one another
    to: SocketAddrV4,
    #[arg(long, default_value_t = 15_000)]
    peers: u32,
    /// The bytes for each peer
    #[arg(long, default_value_t = 600)]
    bytes: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Send raw frames on this interface
    #[arg(long)]
    raw: Option<String>,
}

fn main() -> std::io::Result<()> {
    let args = Args::parse();
    let interface = args.raw.as_ref().map(|name| Interface::open(name, args.threads)).transpose()?;
    thread::scope(|scope| {
        (0..args.threads).try_for_each(|_| {
            let mut port = Port::bind(args.from)?;
            interface.iter().try_for_each(|interface| port.send_raw(interface))?;
            scope.spawn(|| time(port, &args));
            Ok(())
        })
    })
}

fn time(mut port: Port, args: &Args) {
    let (train, mut next) = (vec![7; args.bytes], 0);
    let mut notes = vec![RouteNote::default(); args.peers as usize];
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let mut run = |bursts: u32| {
        let start = cpu();
        for _ in 0..bursts {
            for _ in 0..BURST {
                next = (next + 7919) % args.peers;
                let remote = (Ipv4Addr::from(args.to.ip().to_bits() + next), args.to.port()).into();
                port.send_noted(Ends { remote, local: None }, &mut notes[next as usize], &train, 1452);
            }
            port.flush();
            thread::sleep(Duration::from_millis(1));
        }
        ((cpu() - start) / (bursts * BURST), port.sent())
    };
    run(1500);
    let (each, sent) = run(1500);
    println!("{each:?} for each peer; {sent:?}");
}
