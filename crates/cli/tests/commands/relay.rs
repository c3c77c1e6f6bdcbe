//! `relay`, as its company runs it.

mod certificates;
mod fronts;
mod hosts;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tickproof_lab::cluster::{Node, Ports};

use crate::support::{Network, PROGRAM, Run, monitoring, tickproof, wait_until};

const COUNT: &str = "SELECT count FROM trades WINDOW 1s";

/// A relay that is not on the list, with its history in `own`.
struct OwnRelay {
    run: Run,
    address: String,
    metrics: String,
    _ports: Ports,
}

impl OwnRelay {
    fn start(network: &Network, flags: &[&str]) -> Self {
        Self::start_by(Command::new(PROGRAM), network, "127.0.0.1", flags)
    }

    fn start_by(mut command: Command, network: &Network, host: &str, flags: &[&str]) -> Self {
        let mut ports = Ports::new(None);
        let (address, metrics) = (ports.take().unwrap().replace("127.0.0.1", host), ports.take().unwrap());
        command.current_dir(network.dir()).args(["relay", "--feed", "feed.toml", "--dir", "own"]);
        let run = Run::start(command.args(["--listen", &address, "--metrics", &metrics]).args(flags));
        let relay = Self { run, address, metrics, _ports: ports };
        relay.wait_for_page("/readyz", "\r\nready");
        relay
    }

    fn page(&self, path: &str) -> String {
        monitoring::page(&self.metrics, path)
    }

    fn metric(&self, name: &str) -> f64 {
        let (page, name) = (self.page("/metrics"), format!("tickproof_relay_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).expect(&name)
    }

    #[track_caller]
    fn wait_for_page(&self, path: &str, words: &str) {
        wait_until(words, || self.page(path).contains(words));
    }

    #[track_caller]
    fn wait_for_log(&self, words: &str) {
        wait_until(words, || self.run.stderr().contains(words));
    }
}

fn watch(network: &Network, relay: &str, args: &[&str]) -> Run {
    network.run(&[&["watch", "--feed", "feed.toml", "--json", "--relay", relay], args].concat())
}

#[track_caller]
fn wait_for_refusal(mut watch: Run, words: &str) {
    watch.wait_for_event(words, |event| event["reason"].as_str().is_some_and(|text| text.contains(words)));
    assert!(watch.events().iter().all(|event| event["event"] != "result"));
}

/// Writes `chain.pem` and `key.pem`, and a copy of the chain called `name`.
fn issue(dir: &Path, name: &str, last_year: i32) {
    let key = rcgen::KeyPair::generate().unwrap();
    let mut wanted = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    wanted.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    let chain = wanted.self_signed(&key).unwrap().pem();
    for (file, pem) in [(name, &chain), ("chain.pem", &chain), ("key.pem", &key.serialize_pem())] {
        fs::write(dir.join(file), pem).unwrap();
    }
}

#[test]
fn a_bad_feed_file_or_certificate_is_not_worth_a_restart() {
    let network = Network::start(1);
    fs::write(network.dir().join("bad"), "nonsense").unwrap();
    let relay = |flags: &[&str]| {
        tickproof(network.dir(), &[&["relay", "--dir", "own", "--listen", "127.0.0.1:0"], flags].concat())
    };
    relay(&["--feed", "bad"]).refuses("is not a feed file");
    relay(&["--feed", "feed.toml", "--tls-cert", "bad", "--tls-key", "bad"]).refuses("certificates from bad");
}

#[test]
#[ignore = "long"]
fn a_second_relay_on_a_folder_is_refused_and_touches_nothing() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let dir = network.node(Node::Relay(0)).data_dir;
    let unfinished = dir.join(".tmp-of-the-first.tmp");
    fs::write(&unfinished, "").unwrap();
    let args = ["relay", "--feed", "feed.toml", "--listen", "127.0.0.1:0", "--dir", dir.to_str().unwrap()];
    assert!(network.run(&args).ends_with(1).stderr().contains("another process is using it"));
    assert!(unfinished.exists());
    watch(&network, &network.relay(0), &["--count", "3", COUNT]).succeeds();
}

#[test]
#[ignore = "long"]
fn a_restarted_relay_does_not_fetch_what_its_limit_on_disk_let_go() {
    const LIMIT: u64 = 4 << 20;
    let network = Network::with(|spec| (spec.exchange, spec.relays, spec.epoch_ms) = (1, 0, 20));
    let size = |dir: &Path| {
        let used =
            String::from_utf8(Command::new("du").arg("-sk").arg(dir).output().unwrap().stdout).unwrap();
        used.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10
    };
    let first = OwnRelay::start(&network, &["--max-disk", "4MiB"]);
    let market = network.run(&["generate", "--to", "publisher.toml", "--rate", "40000", "--symbols", "20"]);
    let exchange = network.node(Node::Exchange(0)).data_dir.join("forest");
    wait_until("the feed is far larger", || exchange.exists() && size(&exchange) > 3 * LIMIT);
    market.killed();
    first.run.killed();

    let relay = OwnRelay::start(&network, &["--max-disk", "4MiB"]);
    watch(&network, &relay.address, &["--count", "100", COUNT]).succeeds();
    relay.wait_for_page("/metrics", "\ntickproof_feed_missing_files 0");
    let kept = size(&network.dir().join("own"));
    assert!((LIMIT / 4..LIMIT * 3 / 2).contains(&kept), "{kept} bytes are kept");
}

#[test]
#[ignore = "long"]
fn a_certificate_is_renewed_and_watched_while_subscribers_stay() {
    let network = Network::start(1);
    issue(network.dir(), "first.pem", 4000);
    let mut relay =
        OwnRelay::start(&network, &["--tls-cert", "chain.pem", "--tls-key", "key.pem", "--tls-only"]);
    let secure = format!("tls://{}", relay.address);
    let mut staying = watch(&network, &secure, &["--tls-ca", "first.pem", COUNT]);
    staying.wait_for_event("it is served", |event| event["event"] == "result");
    wait_for_refusal(watch(&network, &relay.address, &[COUNT]), "only over TLS");

    issue(network.dir(), "second.pem", 4001);
    relay.run.signal(Signal::HUP);
    relay.wait_for_log("a new TLS certificate");
    fs::write(network.dir().join("key.pem"), "half").unwrap();
    relay.wait_for_log("keeps its old TLS certificate: cannot read a private key");
    watch(&network, &secure, &["--tls-ca", "second.pem", "--count", "1", COUNT]).succeeds();

    issue(network.dir(), "expired.pem", 2001);
    relay.wait_for_page("/readyz", "its TLS certificate has expired");
    relay.wait_for_page("/metrics", "tickproof_relay_certificate_end_seconds 978307200");
    // It trusts only the first certificate, so its connection has lasted.
    let seen = staying.events().len();
    wait_until("it is still served", || staying.events()[seen..].iter().any(|event| event["fresh"] == true));
    assert!(relay.run.is_running());
}

#[test]
#[ignore = "long"]
fn status_names_a_listed_relay_whose_certificate_has_expired() {
    let keys = tempfile::tempdir().unwrap();
    issue(keys.path(), "first.pem", 4000);
    let flags = [("cert", "chain.pem"), ("key", "key.pem")];
    let flags = flags.map(|(flag, file)| format!("--tls-{flag}={}", keys.path().join(file).display()));
    let network = Network::with(|spec| (spec.relays, spec.relay_args) = (1, flags.into()));
    issue(keys.path(), "expired.pem", 2001);
    wait_until("status says so", || {
        let mut status = network.run(&["status", "--feed", "feed.toml", "--quick"]);
        status.exit_code() == Some(1) && status.stdout().contains("its TLS certificate has expired")
    });
}

#[test]
#[ignore = "long"]
fn a_filling_disk_is_foreseen_and_a_full_one_is_named_to_the_operator_and_to_subscribers() {
    let private = || {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount"]);
        command
    };
    if !private().arg("true").status().is_ok_and(|status| status.success()) {
        return crate::support::skip("a small disk needs user namespaces");
    }
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    fs::create_dir(network.dir().join("own")).unwrap();
    let mut small = private();
    small.args(["sh", "-c", r#"mount -t tmpfs -o size=3m small own && exec "$@""#, "sh", PROGRAM]);
    let relay = OwnRelay::start_by(small, &network, "127.0.0.1", &[]);
    relay.wait_for_log("its disk will fill");
    let _market = network.run(&["generate", "--to", "publisher.toml", "--rate", "30000"]);
    relay.wait_for_page("/readyz", "its disk is full");
    relay.wait_for_log("cannot store history");
    // The page that could not be stored leaves memory two pages later.
    watch(&network, &network.relay(0), &["--count", "100", COUNT]).succeeds();
    wait_for_refusal(watch(&network, &relay.address, &["SELECT * FROM trades WINDOW 5m"]), "disk is full");
}

#[test]
fn every_metric_has_help_and_the_alerts_name_only_real_ones() {
    let network = Network::start(1);
    let page = OwnRelay::start(&network, &[]).page("/metrics");
    ["relay", "history"].into_iter().for_each(|rules| monitoring::check_alerts(rules, &page));
}

#[test]
#[ignore = "long"]
fn a_second_address_gets_datagrams_and_its_heavy_user_is_named() {
    let network = Network::start(1);
    let relay = OwnRelay::start_by(Command::new(PROGRAM), &network, "0.0.0.0", &[]);
    let second = relay.address.replace("0.0.0.0", "127.0.0.9");
    watch(&network, &second, &["--count", "10", COUNT]).succeeds();
    wait_until("they were counted", || relay.metric("datagrams_total") >= 5.0);
    let _market = network.run(&["generate", "--to", "publisher.toml", "--rate", "5000"]);
    let _heavy = watch(&network, &second, &["SELECT * FROM trades WINDOW 100ms"]);
    relay.wait_for_page("/metrics", "heaviest_bytes_per_second{address=\"127.0.0.");
}

#[test]
fn a_websocket_frame_with_a_reserved_bit_is_answered_with_a_code() {
    let network = Network::start(1);
    let (mut socket, mut answer) = (TcpStream::connect(network.relay(0)).unwrap(), Vec::new());
    let request = "GET / HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
    socket.write_all(&[request.as_bytes(), b"\xc2\x80\0\0\0\0"].concat()).unwrap();
    socket.read_to_end(&mut answer).unwrap();
    let close = &answer[answer.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4..];
    assert_eq!((close[0], &close[2..4]), (0x88, &1002u16.to_be_bytes()[..]));
}

#[test]
#[ignore = "long"]
fn raw_frames_take_only_the_capability_of_the_systemd_unit_and_give_it_up() {
    const INSIDE: &str = "TICKPROOF_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_none() {
        let inside = || {
            let mut command = Command::new("unshare");
            command.args(["--user", "--map-root-user", "--net", "--mount"]).env(INSIDE, "1");
            command
        };
        let trial = inside().args(["setpriv", "ip", "link", "add", "type", "veth"]).status();
        let has_xdp = fs::read_to_string("/proc/net/protocols").is_ok_and(|all| all.contains("\nXDP "));
        if !has_xdp || !trial.is_ok_and(|status| status.success()) {
            return crate::support::skip("raw frames need AF_XDP, user namespaces, setpriv and iproute2");
        }
        let mut test = inside();
        test.arg(std::env::current_exe().unwrap());
        test.args(["--include-ignored", "--exact", std::thread::current().name().unwrap()]);
        return assert!(test.status().unwrap().success());
    }
    // TCP is barred, since a subscriber whose first datagram is late would take its results by stream for a while.
    let wire = "mount -t tmpfs run /run; ip netns add far; ip link set lo up
        ip link add near type veth peer name far netns far; ip link set near up; ip -n far link set far up
        ip address add 10.0.0.1/24 dev near; ip -n far address add 10.0.0.2/24 dev far
        ip address add fd00::1/64 dev near nodad; ip -n far address add fd00::2/64 dev far nodad
        ip -n far -4 rule add ipproto tcp prohibit; ip -n far -6 rule add ipproto tcp prohibit";
    assert!(Command::new("sh").args(["-ec", wire]).status().unwrap().success());
    let network = Network::start(1);
    let with_only = |capabilities: &str| {
        let mut command = Command::new("setpriv");
        command.args(["--no-new-privs", "--bounding-set", capabilities, PROGRAM]).current_dir(network.dir());
        command
    };
    let flags = ["relay", "--feed", "feed.toml", "--dir", "own", "--listen", "127.0.0.1:0", "--raw"];
    Run::start(with_only("-all").args(flags).arg("near"))
        .refuses("on near: that takes the capability CAP_NET_RAW");
    Run::start(with_only("-all,+net_raw").args(flags).arg("lo")).refuses("on lo: it is not an Ethernet");

    let unit = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/systemd/tickproof-relay@.service");
    let unit = fs::read_to_string(unit).unwrap();
    let granted = unit.lines().find_map(|line| line.strip_prefix("AmbientCapabilities=CAP_")).unwrap();
    let confined = with_only(&format!("-all,+{}", granted.to_lowercase()));
    let relay = OwnRelay::start_by(confined, &network, "[::]", &["--raw", "near"]);
    for host in ["10.0.0.1", "[fd00::1]"] {
        let before = relay.metric("raw_frames_total");
        let mut far = Command::new("ip");
        far.args(["netns", "exec", "far", PROGRAM, "watch", "--feed", "feed.toml", "--json", COUNT]);
        far.args(["--relay", &relay.address.replace("[::]", host)]).current_dir(network.dir());
        let watch = Run::start(&mut far);
        wait_until("results left as frames", || relay.metric("raw_frames_total") > before + 5.0);
        let results = || crate::support::results(&watch.events(), 0).len();
        let enough = results() + 30;
        wait_until("more results have come", || results() >= enough);
        watch.signal(Signal::TERM);
        watch.succeeds();
    }
    for thread in fs::read_dir(format!("/proc/{}/task", relay.run.pid())).unwrap() {
        let status = fs::read_to_string(thread.unwrap().path().join("status")).unwrap();
        assert!(status.contains("CapPrm:\t0000000000000000"), "{status}");
    }
}

#[test]
fn a_subscriber_keeps_a_connection_to_its_standby_and_fails_over_to_it() {
    let network = Network::start(1);
    let standby = OwnRelay::start(&network, &[]);
    let second = format!("ws://{}", standby.address);
    let mut watch = watch(&network, &network.relay(0), &["--relay", &second, COUNT]);
    wait_until("it has a standby", || standby.metric("standbys") == 1.0);
    network.kill(Node::Relay(0)).unwrap();
    watch.wait_for_event("a move", |event| event["event"] == "switched");
    wait_until("the standby has become a subscriber", || {
        ["standbys", "subscribers", "connections"].map(|name| standby.metric(name)) == [0.0, 1.0, 1.0]
    });
}
