//! A relay in a container, and on both kinds of network.

use std::process::Command;

use super::{COUNT, OwnRelay, watch};
use crate::support::{Network, PROGRAM, skip, wait_until};

/// Runs the calling test again in namespaces of its own, after `script`, and says whether this is that run.
fn is_inside(script: &str) -> bool {
    const INSIDE: &str = "TICKPROOF_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let inside = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--net", "--mount", "sh", "-ec", script, "sh"]);
        command.arg(std::env::current_exe().unwrap()).args([
            "--include-ignored",
            "--exact",
            std::thread::current().name().unwrap(),
        ]);
        command.env(INSIDE, "1").status().is_ok_and(|status| status.success())
    };
    if inside("ip link set lo up") {
        assert!(inside(&format!("ip link set lo up; {script}; exec \"$@\"")));
    } else {
        skip("it needs user namespaces and iproute2");
    }
    false
}

#[test]
#[ignore = "long"]
fn one_port_serves_ipv4_and_ipv6_whatever_the_system_prefers() {
    if !is_inside("echo 1 > /proc/sys/net/ipv6/bindv6only") {
        return;
    }
    let network = Network::start(1);
    let relay = OwnRelay::start_by(Command::new(PROGRAM), &network, "[::]", &[]);
    for host in ["127.0.0.1", "[::1]"] {
        let (address, before) = (relay.address.replace("[::]", host), relay.metric("datagrams_total"));
        watch(&network, &address, &["--no-datagrams", "--count", "1", COUNT]).succeeds();
        watch(&network, &address, &["--count", "30", COUNT]).succeeds();
        wait_until("datagrams were sent", || relay.metric("datagrams_total") > before + 5.0);
    }
}

/// The relay is shown a control group that is only a folder, since making a real one takes privileges.
#[test]
fn the_cache_fits_a_containers_memory() {
    if !is_inside("true") {
        return;
    }
    let (network, mut contained) = (Network::start(1), Command::new("sh"));
    let script = r#"mkdir group; echo 600000000 > group/memory.max; echo 0 > group/memory.current
        echo anon 0 > group/memory.stat; echo 0::/ > cgroup
        echo "2 1 0:9 / $PWD/group rw - cgroup2 cgroup2 rw" > mountinfo
        for file in cgroup mountinfo; do mount --bind $file /proc/$$/$file; done
        exec "$@""#;
    contained.args(["-ec", script, "sh", PROGRAM]);
    let relay = OwnRelay::start_by(contained, &network, "127.0.0.1", &[]);
    assert_eq!(relay.metric("max_cache_bytes"), 150e6);
}
