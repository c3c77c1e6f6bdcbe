//! Subscribers that have no connection. Loss, replays and forgeries are tried on the state machine, in the simulation.

use std::net::{SocketAddr, TcpListener};
use std::process::Command;

use tickproof_protocol::Request;

use crate::peer::{EVERYTHING, Note, Peer, VWAP, hold};
use crate::source::{Source, wait_until};

#[test]
fn small_results_and_trains_come_by_datagram_and_large_ones_are_referred_to_a_stream() {
    let mut source = Source::new(500);
    source.step(100);
    let relay = source.relay(|_| {});
    let mut peers = [VWAP, "SELECT * FROM trades WINDOW 100ms"].map(|query| {
        let mut peer = Peer::by_datagram(&source, relay.address());
        [vec![], vec![7; 100], vec![7; 5000]].iter().for_each(|junk| peer.write(junk));
        peer.subscribe(query, source.newest());
        peer
    });
    hold(&mut source, &mut peers, 20);
    assert!(peers[1].longest_train > 2);
    assert_eq!((relay.subscribers(), relay.metric("connections")), (2, 0.0));
    peers.iter_mut().for_each(|peer| peer.send(&Request::Bye));
    wait_until("all was given back", || relay.metric("subscribers") + relay.metric("queries") == 0.0);

    source.trades_per_epoch = 8000;
    source.step(1);
    let mut large = Peer::by_datagram(&source, relay.address());
    large.subscribe(EVERYTHING, source.newest());
    assert_eq!(large.try_follow(&source), Err(Note::Large(0)));
}

#[test]
fn a_relay_on_every_address_answers_from_the_one_that_was_asked() {
    let mut source = Source::new(500);
    let has_ipv6 = TcpListener::bind("[::1]:0").is_ok();
    let cases = [("0.0.0.0", &["127.0.0.1", "127.0.0.9"][..]), ("::", &["127.0.0.9", "::1"])];
    for (wildcard, asked) in &cases[..1 + usize::from(has_ipv6)] {
        let relay = source.relay_on(wildcard.parse().unwrap());
        let mut peers: Vec<_> = (asked.iter())
            .map(|ip| {
                Peer::by_datagram(&source, SocketAddr::new(ip.parse().unwrap(), relay.address().port()))
            })
            .collect();
        peers
            .iter_mut()
            .for_each(|peer| peer.subscribe("SELECT * FROM trades WINDOW 100ms", source.newest()));
        hold(&mut source, &mut peers, 5);
        assert!(peers.iter().all(|peer| peer.longest_train > 1));
    }
}

#[test]
fn a_relay_whose_interface_is_narrow_sends_short_datagrams() {
    const INSIDE: &str = "TICKPROOF_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_none() {
        let inside = || {
            let mut command = Command::new("unshare");
            let script = r#"ip link set lo up mtu 1460 && exec "$0" "$@""#;
            command.args(["--user", "--map-root-user", "--net", "sh", "-c", script]).env(INSIDE, "1");
            command
        };
        if !inside().arg("true").status().is_ok_and(|status| status.success()) {
            let reason = "a narrow interface needs user namespaces and iproute2";
            assert!(std::env::var_os("TICKPROOF_SKIP_NOTHING").is_none(), "{reason}");
            return eprintln!("skipped: {reason}");
        }
        let (tests, thread) = (std::env::current_exe().unwrap(), std::thread::current());
        return assert!(
            inside().arg(tests).args(["--exact", thread.name().unwrap()]).status().unwrap().success()
        );
    }
    let mut source = Source::new(500);
    let relay = source.relay(|config| config.threads = 1);
    let refused = [(); 2].map(|()| {
        let mut peer = Peer::by_datagram(&source, relay.address());
        peer.subscribe("SELECT * FROM trades WINDOW 100ms", source.newest());
        hold(&mut source, &mut [peer], 5);
        relay.metric("datagrams_refused_total")
    });
    assert!(refused[0] > 0.0 && refused[1] == refused[0], "{refused:?}");
}
