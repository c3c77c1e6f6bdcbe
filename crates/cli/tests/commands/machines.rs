//! A benchmark on several machines, each of which is a network namespace with a host name of its own.

use std::process::Command;

use serde_json::Value;

/// The first two faults hit different regions, so that each region still has subscribers when the leader's is paused.
const WORKLOAD: &str = r#"
history = "3s"
duration = "24s"
market = { rate = 1000, symbols = 20 }
transport = { browser = 0.3, datagram = 0.7 }
regions = 3
goals = { refused = 0 }
subscribers = [{ share = 1.0, query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW 2s" }]
fault = [
    { at = "0s", do = "lie", target = "relay", mode = "forge", share = 0.17, lasts = "3s" },
    { at = "1s", do = "kill", target = "relay", relays = [2], lasts = "2s", goals = { displaced = 0.02 } },
    { at = "5s", do = "pause", target = "region", lasts = "4s" },
    { at = "12s", do = "cut", target = "subscribers", share = 0.5, lasts = "2s", goals = { wait = "1s" } },
    { at = "14s", do = "kill", target = "relay", count = 3 },
    { at = "18s", do = "kill", target = "leader", lasts = "1s" },
]
"#;

/// Machines 1 to 3 are members, 4 is the operator's relay, 5 to 10 are relays, 11 publishes, 12 and 13 subscribe,
/// and 14 to 16 are witnesses.
const SCRIPT: &str = r#"
mount -t tmpfs tmpfs /run
ip link add switch up type bridge
for n in $(seq 16); do
    ip netns add m$n
    ip link add port$n up master switch type veth peer name eth netns m$n
    ip -n m$n address add 10.9.0.$n/24 dev eth
    ip -n m$n link set eth up
    ip -n m$n link set lo up
    ip netns exec m$n sh -c 'echo 16384 32767 > /proc/sys/net/ipv4/ip_local_port_range'
done
{
    echo "access = 'open'"
    echo "archive = '10.9.0.14:7100'"
    echo "witnesses = ['10.9.0.15:7100', '10.9.0.16:7100']"
    echo "upstreams = ['10.9.0.4:7100']"
    echo "relays = [$(seq -f "'10.9.0.%g:7100'" -s , 5 10)]"
    for n in 1 2 3; do printf '[[exchange]]\naddress = "10.9.0.%s:7000"\nfeed = "10.9.0.%s:7001"\n' $n $n; done
} > topology.toml
"$0" init --topology topology.toml --dir net >&2
tls=$("$0" bench certificate tls)
run="small.toml --feed net/feed.toml --start $(($(date +%s) + 12))"
on() {
    n=$1 part=$2
    shift 2
    ip netns exec m$n unshare --uts sh -c 'hostname $0; exec "$@"' m$n "$0" bench $part $run --out $n.json "$@" &
    parts="$parts $!"
}
for i in 0 1 2; do on $((1 + i)) node --member $i; done
on 4 node --upstream 0
on 14 node --archive
on 15 node --witness 0
on 16 node --witness 1 --slow-disk 50ms
for i in 0 1 2 3 4 5; do on $((5 + i)) node --relay $i -- $tls; done
on 11 load --to net/publisher.toml --listen 0.0.0.0:7200 --linger 19s $(seq -f --exchange=10.9.0.%g:7001 3)
for i in 0 1; do
    on $((12 + i)) swarm --subscribers 120 --part $i-$((2 * i)) --parts 3 --ledger 10.9.0.11:7200 --inject --certificate tls/certificate.der
done
for part in $parts; do wait $part; done
test -z "$(ip -all netns exec nft list tables | grep table)"
"$0" bench merge *.json --json
"#;

#[test]
#[ignore = "long"]
fn machines_inject_their_own_faults_and_one_report_judges_the_goals() {
    let dir = tempfile::tempdir().unwrap();
    let isolated = |script| {
        let flags = "--map-root-user --net --mount --pid --fork --kill-child --mount-proc sh -ec".split(' ');
        let mut command = Command::new("unshare");
        command.args(flags).args([script, env!("CARGO_BIN_EXE_tickproof")]).current_dir(&dir).output()
    };
    if !isolated("ip link add switch type bridge; nft list tables; strace true")
        .is_ok_and(|trial| trial.status.success())
    {
        return crate::support::skip("it needs unshare, ip, nft, strace and the right to make namespaces");
    }
    std::fs::write(dir.path().join("small.toml"), WORKLOAD).unwrap();
    let output = isolated(SCRIPT).unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    println!("{text}");
    assert!(output.status.success());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["results"].as_u64() > Some(20_000) && report["checked"] == report["results"]);
    assert!(report["rejections"].as_u64() > Some(0));

    let cut = &report["faults"][3];
    assert!((58..=62).contains(&cut["displaced"].as_u64().unwrap()));
    assert!(cut["failover_wait_ms"]["p50"].as_f64() > Some(1500.0));
    assert!(report["ack_gap_ms"].as_u64() > Some(200), "the leader was lost");
    let met = Vec::from_iter(report["goals"].as_array().unwrap().iter().map(|goal| &goal["met"]));
    assert_eq!(met, [true, true, false, true], "nobody waits under 1 s through a cut of 2");
    assert!(text.contains("GOAL MISSED   cut subscribers at 12 s") && text.contains("6 relay: "));

    let machines = report["machines"].as_array().unwrap();
    assert!(machines.len() == 16 && machines.iter().all(|machine| machine["packets"].as_f64() > Some(0.0)));
    let swarms = machines.iter().filter(|machine| machine["judged_wait_ms"]["p50"].is_f64());
    assert_eq!(Vec::from_iter(swarms.map(|machine| &machine["subscribers"])), [40, 80]);
    let relays = report["by_relay"].as_array().unwrap();
    assert!(relays.iter().map(|relay| &relay["host"]).eq(["m5", "m6", "m7", "m8", "m9", "m10"]));
    assert!(relays.iter().map(|relay| relay["results"].as_u64()).sum::<Option<u64>>() > Some(20_000));
    assert_eq!(report["cores_provisioned"].as_f64(), machines[0]["cores"].as_f64().map(|cores| 16.0 * cores));
}
