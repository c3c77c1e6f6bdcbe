//! What the swarm's subscribers share hides nothing: not a lie to one of them, and not who they are.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tickproof_core::evidence::{Bundle, Claim, split_frame};
use tickproof_core::{Epoch, FeedFile};
use tickproof_lab::cluster::Ports;
use tickproof_protocol::{Datagram, Fragment, Reply};

use crate::support::Network;

/// Seats 0 to 29 have boards, which are sent the same bytes as many others.
const WORKLOAD: &str = r#"
history = "10s"
duration = "4s"

[market]
rate = 1000
symbols = 5

[[subscribers]]
share = 0.5
query = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 2s EVERY 1s ALIGNED"

[[subscribers]]
share = 0.5
query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW 2s EVERY 1s ALIGNED"
"#;
const SEATS: u8 = 60;

type Choice = fn(IpAddr) -> bool;

fn address(seat: u8) -> IpAddr {
    [127, 1, 0, seat].into()
}

/// The edge at which a datagram's last update ends, and the bundle that ends with its proof.
fn update_in(datagram: &[u8]) -> Option<(Epoch, &[u8])> {
    let (_, Datagram::Fragment(Fragment { count: 1, bytes, .. })) = Datagram::decode(datagram).ok()? else {
        return None;
    };
    let Reply::Evidence(_, bundle) = Reply::decode(split_frame(bytes, usize::MAX).ok()??.0).ok()? else {
        return None;
    };
    Bundle::new(bundle)
        .flatten()
        .filter_map(|claim| match claim {
            Claim::Update { update, .. } => Some((update.to, bundle)),
            _ => None,
        })
        .last()
}

/// Passes on what the relay sends one subscriber. A victim's third update comes after the others' true copies, with
/// one bit changed.
fn pass_back(back: UdpSocket, front: UdpSocket, subscriber: SocketAddr, is_victim: bool) {
    let (mut buffer, mut known, mut count) = ([0; 1500], Epoch(0), 0);
    while let Ok(length) = back.recv(&mut buffer) {
        if let Some((to, bundle)) = update_in(&buffer[..length]).filter(|(to, _)| *to > known) {
            (known, count) = (to, count + 1);
            if is_victim && count == 3 {
                buffer[bundle.as_ptr_range().end.addr() - buffer.as_ptr().addr() - 1] ^= 1;
                thread::sleep(Duration::from_millis(30));
            }
        }
        front.send_to(&buffer[..length], subscriber).unwrap();
    }
}

/// Stands before the relay's datagrams. Returns its address, and those who have called.
fn stand_before(
    relay: String,
    is_victim: Choice,
) -> (SocketAddr, Arc<Mutex<HashMap<SocketAddr, UdpSocket>>>) {
    let (front, callers) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<HashMap<_, _>>>::default());
    let returned = (front.local_addr().unwrap(), callers.clone());
    thread::spawn(move || {
        let mut buffer = [0; 1500];
        while let Ok((length, caller)) = front.recv_from(&mut buffer) {
            let open = || {
                let back = UdpSocket::bind((caller.ip(), 0)).unwrap();
                back.connect(&relay).unwrap();
                let (copy, front) = (back.try_clone().unwrap(), front.try_clone().unwrap());
                thread::spawn(move || pass_back(copy, front, caller, is_victim(caller.ip())));
                back
            };
            let _ = callers.lock().unwrap().entry(caller).or_insert_with(open).send(&buffer[..length]);
        }
    });
    returned
}

#[test]
fn one_false_bit_for_any_one_subscriber_fails_the_run_and_each_has_its_own_address() {
    let network = Network::start(1);
    std::fs::write(network.dir().join("small.toml"), WORKLOAD).unwrap();
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let mut ports = Ports::new(None);
    let ledger = ports.take().unwrap();
    let bench = |words: String| network.run(&format!("bench {words}").split(' ').collect::<Vec<_>>());
    let run = format!("small.toml --start {start_s}");
    let _load =
        bench(format!("load {run} --feed feed.toml --to publisher.toml --listen {ledger} --out load"));

    let victims: [(u8, Choice); 3] = [(0, |_| false), (1, |ip| ip == address(7)), (SEATS, |_| true)];
    let swarms = victims.map(|(lies, is_victim)| {
        let (front, callers) = stand_before(network.relay(0), is_victim);
        let feed = FeedFile { relays: vec![front.to_string()], list_signature: None, ..network.feed_file() };
        std::fs::write(network.dir().join(format!("feed-{lies}")), feed.to_string()).unwrap();
        let crowd = format!("--subscribers {SEATS} --part 0 --parts 1 --ledger {ledger}");
        (lies, callers, bench(format!("swarm {run} --feed feed-{lies} {crowd} --out swarm-{lies}")))
    });
    for (lies, callers, swarm) in swarms {
        swarm.succeeds();
        // Parts merge only if they name the same relays.
        let read =
            |name: &str| std::fs::read_to_string(network.dir().join(name)).unwrap().parse::<Value>().unwrap();
        let mut load = read("load");
        load["run"] = read(&format!("swarm-{lies}"))["run"].take();
        std::fs::write(network.dir().join("its-load"), load.to_string()).unwrap();
        let report =
            &bench(format!("merge its-load swarm-{lies} --json")).ends_with(i32::from(lies > 0)).events()[0];
        assert!(report["unverified"] == lies && report["checked"] == report["results"], "{report}");
        assert_eq!(report["failures"].to_string().contains("failed verification"), lies > 0, "{report}");

        let callers = Vec::from_iter(callers.lock().unwrap().keys().copied());
        assert_eq!(callers.len(), usize::from(SEATS));
        assert_eq!(
            BTreeSet::from_iter(callers.iter().map(SocketAddr::ip)),
            (0..SEATS).map(address).collect()
        );
        let ports = BTreeSet::from_iter(callers.iter().map(SocketAddr::port));
        assert!((3..15).contains(&ports.len()), "one is shared, and about a tenth have their own: {ports:?}");
    }
}
