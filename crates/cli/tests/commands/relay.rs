//! `relay`, as its company runs it.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use rustix::process::Signal;
use tickproof_lab::cluster::{Node, Ports};

use crate::support::{Network, PROGRAM, Run, tickproof, wait_until};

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
        Self::start_by(Command::new(PROGRAM), network, flags)
    }

    fn start_by(mut command: Command, network: &Network, flags: &[&str]) -> Self {
        let mut ports = Ports::new(None);
        let (address, metrics) = (ports.take().unwrap(), ports.take().unwrap());
        command.current_dir(network.dir()).args(["relay", "--feed", "feed.toml", "--dir", "own"]);
        let run = Run::start(command.args(["--listen", &address, "--metrics", &metrics]).args(flags));
        let relay = Self { run, address, metrics, _ports: ports };
        relay.wait_for_page("/readyz", "\r\nready");
        relay
    }

    fn page(&self, path: &str) -> String {
        let mut page = String::new();
        _ = TcpStream::connect(&self.metrics).and_then(|mut socket| {
            write!(socket, "GET {path} HTTP/1.1\r\nHost: relay\r\n\r\n")?;
            socket.read_to_string(&mut page)
        });
        page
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
fn issue(network: &Network, name: &str, last_year: i32) {
    let key = rcgen::KeyPair::generate().unwrap();
    let mut wanted = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    wanted.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    let chain = wanted.self_signed(&key).unwrap().pem();
    for (file, pem) in [(name, &chain), ("chain.pem", &chain), ("key.pem", &key.serialize_pem())] {
        fs::write(network.dir().join(file), pem).unwrap();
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
fn a_certificate_is_renewed_and_watched_while_subscribers_stay() {
    let network = Network::start(1);
    issue(&network, "first.pem", 4000);
    let mut relay =
        OwnRelay::start(&network, &["--tls-cert", "chain.pem", "--tls-key", "key.pem", "--tls-only"]);
    let secure = format!("tls://{}", relay.address);
    let mut staying = watch(&network, &secure, &["--tls-ca", "first.pem", COUNT]);
    staying.wait_for_event("it is served", |event| event["event"] == "result");
    wait_for_refusal(watch(&network, &relay.address, &[COUNT]), "only over TLS");

    issue(&network, "second.pem", 4001);
    relay.run.signal(Signal::HUP);
    relay.wait_for_log("a new TLS certificate");
    fs::write(network.dir().join("key.pem"), "half").unwrap();
    relay.wait_for_log("keeps its old TLS certificate: cannot read a private key");
    watch(&network, &secure, &["--tls-ca", "second.pem", "--count", "1", COUNT]).succeeds();

    issue(&network, "expired.pem", 2001);
    relay.wait_for_page("/readyz", "its TLS certificate has expired");
    relay.wait_for_page("/metrics", "tickproof_relay_certificate_end_seconds 978307200");
    // It trusts only the first certificate, so its connection has lasted.
    let seen = staying.events().len();
    wait_until("it is still served", || staying.events()[seen..].iter().any(|event| event["fresh"] == true));
    assert!(relay.run.is_running());
}

#[test]
fn a_filling_disk_is_foreseen_and_a_full_one_is_named_to_the_operator_and_to_subscribers() {
    let private = || {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount"]);
        command
    };
    if !private().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: a small disk needs user namespaces");
    }
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    fs::create_dir(network.dir().join("own")).unwrap();
    let mut small = private();
    small.args(["sh", "-c", r#"mount -t tmpfs -o size=3m small own && exec "$@""#, "sh", PROGRAM]);
    let relay = OwnRelay::start_by(small, &network, &[]);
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
    let helps: Vec<_> =
        page.lines().filter_map(|line| line.strip_prefix("# HELP ")?.split_once(' ')).collect();
    assert_eq!(helps.len(), page.matches("# TYPE ").count());
    for (name, help) in &helps {
        assert!(help.len() > 10 && helps.iter().filter(|other| other.1 == *help).count() == 1, "{name}");
    }
    let alerts = include_str!("../../../../deploy/prometheus/relay-alerts.yml");
    let words = alerts.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("tickproof_")).chain(["tickproof_build_info"]) {
        assert!(page.contains(&format!("\n{name} ")) || page.contains(&format!("\n{name}{{")), "{name}");
    }
}
