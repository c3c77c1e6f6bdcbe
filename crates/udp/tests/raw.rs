//! Raw frames between network namespaces of the test's own.

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::thread::{CapabilitySet, capabilities, move_into_link_name_space, set_capabilities};
use socket2::{Socket, Type};
use tickproof_udp::{Ends, Interface, Port, RouteNote};

/// Set once the test runs in its own namespace.
const INSIDE: &str = "TICKPROOF_TEST_INSIDE";
const SEGMENT: usize = 1452;

/// Runs the calling test again as the root of new namespaces, and says whether this is that run.
fn is_inside() -> bool {
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let inside = || {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--net", "--mount"]).env(INSIDE, "1");
        command
    };
    let refusal =
        Socket::new(libc::AF_XDP.into(), Type::RAW, None).err().and_then(|error| error.raw_os_error());
    let has_veth =
        inside().args(["ip", "link", "add", "type", "veth"]).status().is_ok_and(|status| status.success());
    if refusal != Some(libc::EAFNOSUPPORT) && has_veth {
        let mut test = inside();
        test.arg(std::env::current_exe().unwrap()).args(["--exact", std::thread::current().name().unwrap()]);
        assert!(test.status().unwrap().success());
    } else {
        let reason = "raw frames need AF_XDP, user namespaces and iproute2";
        assert!(std::env::var_os("TICKPROOF_SKIP_NOTHING").is_none(), "{reason}");
        eprintln!("skipped: {reason}");
    }
    false
}

fn run(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// Two cards lead from here to the namespace `far`, which has the peers' addresses.
fn wire() {
    run("mount -t tmpfs run /run; ip netns add far; ip -n far link set lo up
        for n in 0 1; do
            ip link add near$n type veth peer name far$n netns far
            ip address add 10.0.$n.1/24 dev near$n; ip -n far address add 10.0.$n.2/24 dev far$n
            ip address add fd00:$n::1/64 dev near$n nodad; ip -n far address add fd00:$n::2/64 dev far$n nodad
            ip link set near$n up; ip -n far link set far$n up
        done
        ip netns exec far sh -c 'for each in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $each; done'
        ip -n far address add 10.9.0.1/32 dev lo; ip -n far address add fd00:9::1/128 dev lo nodad
        ip route add 10.9.0.0/16 via 10.0.0.2; ip route add fd00:9::/64 via fd00:0::2");
}

struct Peer {
    socket: UdpSocket,
    ends: Ends,
    note: RouteNote,
    sent: u64,
}

impl Peer {
    /// One that has asked the port at `local`.
    fn new(address: &str, local: &str, port: &Port) -> Self {
        let bind = || {
            move_into_link_name_space(std::fs::File::open("/run/netns/far").unwrap().as_fd(), None).unwrap();
            UdpSocket::bind((address, 0)).unwrap()
        };
        let socket = std::thread::scope(|scope| scope.spawn(bind).join().unwrap());
        socket.connect((local, port.address().port())).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        let mapped = |address: SocketAddr| match address {
            SocketAddr::V4(v4) => SocketAddr::from((v4.ip().to_ipv6_mapped(), v4.port())),
            v6 => v6,
        };
        let [remote, local] =
            [socket.local_addr(), socket.peer_addr()].map(|address| mapped(address.unwrap()));
        Self { socket, ends: Ends { remote, local: Some(local.ip()) }, note: RouteNote::default(), sent: 0 }
    }

    /// Sends it trains of two until one arrives whole that went as raw frames, or that did not.
    #[track_caller]
    fn expect(&mut self, port: &mut Port, as_frames: bool) {
        let (start, mut bytes) = (Instant::now(), [0; 2 * SEGMENT]);
        loop {
            assert!(start.elapsed() < Duration::from_secs(60), "nothing came that way");
            self.sent += 1;
            let train: Vec<u8> = self.sent.to_le_bytes().into_iter().cycle().take(SEGMENT + 301).collect();
            let before = port.sent().frames;
            port.send_noted(self.ends, &mut self.note, &train, SEGMENT);
            port.flush();
            let mut came = Vec::new();
            while let Ok(count) = self.socket.recv(&mut bytes) {
                came.push(bytes[..count].to_vec());
            }
            if came.iter().eq(train.chunks(SEGMENT)) && (port.sent().frames > before) == as_frames {
                return;
            }
        }
    }
}

#[test]
fn frames_follow_routes_and_neighbours_in_both_families() {
    if !is_inside() {
        return;
    }
    wire();
    let mut port = Port::bind("[::]:0".parse().unwrap()).unwrap();
    port.send_raw(&Interface::open("near0", 1).unwrap()).unwrap();
    let peer = |(far, near)| Peer::new(far, near, &port);
    let mut routed = [("10.9.0.1", "10.0.0.1"), ("fd00:9::1", "fd00::1")].map(peer);
    let mut on_link = [("10.0.0.2", "10.0.0.1"), ("fd00::2", "fd00::1")].map(peer);
    routed.iter_mut().chain(&mut on_link).for_each(|peer| peer.expect(&mut port, true));

    run("ip -n far link set far0 address 02:00:00:00:00:09; ip neighbour flush dev near0");
    routed.iter_mut().chain(&mut on_link).for_each(|peer| peer.expect(&mut port, true));

    // The other card is the socket's. The first is made deaf, so that no frame of it passes for the other's.
    run("ip route replace 10.9.0.0/16 via 10.0.1.2; ip route replace fd00:9::/64 via fd00:1::2
        ip -n far link set far0 address 02:00:00:00:00:0a");
    routed.iter_mut().for_each(|peer| peer.expect(&mut port, false));

    run("ip neighbour flush dev near0; ip route add 10.9.0.0/16 via 10.0.0.2 table 7
        ip rule add from 10.0.0.1 table 7");
    routed[0].expect(&mut port, true);

    run("ip link delete near0; ip address add 10.0.0.1/32 dev near1");
    routed[0].expect(&mut port, false);
}

#[test]
fn frames_follow_rules_on_the_protocol_and_on_either_port() {
    if !is_inside() {
        return;
    }
    wire();
    run("ip route add 10.9.0.0/16 via 10.0.1.2 table 5; ip route add fd00:9::/64 via fd00:1::2 table 5");
    let mut port = Port::bind("[::]:0".parse().unwrap()).unwrap();
    port.send_raw(&Interface::open("near1", 1).unwrap()).unwrap();
    for (family, far, near) in [("-4", "10.9.0.1", "10.0.0.1"), ("-6", "fd00:9::1", "fd00::1")] {
        for kind in 0..3 {
            let mut peer = Peer::new(far, near, &port);
            let (from, to) = (port.address().port(), peer.ends.remote.port());
            let rule = &["ipproto udp".into(), format!("sport {from}"), format!("dport {to}")][kind];
            run(&format!("ip {family} rule add {rule} table 5"));
            peer.expect(&mut port, true);
            let (mut neighbour, before) = (Peer::new(far, near, &port), port.sent().frames);
            neighbour.expect(&mut port, !rule.starts_with("dport"));
            assert_eq!(port.sent().frames == before, rule.starts_with("dport"));
            run(&format!("ip {family} rule delete {rule} table 5"));
            peer.expect(&mut port, false);
        }
    }
}

#[test]
fn what_keeps_an_interface_from_opening_is_named() {
    if !is_inside() {
        return;
    }
    run("ip link add near numtxqueues 1 numrxqueues 1 type veth peer name far");
    let error = |name| Interface::open(name, 1).err().unwrap().to_string();
    assert!(error("absent").contains("No such device") && error("lo").contains("not an Ethernet"));
    let held = Interface::open("near", 4).unwrap();
    assert!(error("near").contains("hold all of its queues"));
    drop(held);

    let mut sets = capabilities(None).unwrap();
    sets.effective = CapabilitySet::NET_RAW;
    set_capabilities(None, sets).unwrap();
    Interface::open("far", 1).unwrap();
    sets.effective = CapabilitySet::empty();
    set_capabilities(None, sets).unwrap();
    assert!(error("near").contains("CAP_NET_RAW"));
}
