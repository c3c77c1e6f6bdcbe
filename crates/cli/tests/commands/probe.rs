//! `probe`. A starved machine can make any relay late, so the probe's own tests check that under a fake clock.

use std::process::Command;

use rustix::process::Signal;
use tickproof_lab::cluster::Node;
use tickproof_lab::liar::Mode;

use crate::support::{MEMBERS, Network, PROGRAM, Run, monitoring, wait_until};

struct Probe {
    run: Run,
    address: String,
}

impl Probe {
    fn start(network: &Network, flags: &[&str]) -> Self {
        let run = network.run(&[&["probe", "--feed=feed.toml", "--metrics=127.0.0.1:0"], flags].concat());
        let address = || Some(run.stderr().split_once("serving address=")?.1.lines().next()?.to_owned());
        wait_until("it listens", || address().is_some());
        Self { address: address().unwrap(), run }
    }

    #[track_caller]
    fn page_with(&self, path: &str, words: &str) -> String {
        let mut page = None;
        wait_until(words, || page.insert(monitoring::page(&self.address, path)).contains(words));
        page.unwrap()
    }

    fn metrics(&self) -> String {
        self.page_with("/metrics", "# EOF")
    }

    /// The sum of a metric's series that have these labels.
    fn sum(&self, metric: &str, labels: &[(&str, &str)]) -> f64 {
        let (page, start) = (self.metrics(), format!("tickproof_probe_{metric}{{"));
        let has_labels =
            |line: &str| labels.iter().all(|(name, it)| line.contains(&format!("{name}={it:?}")));
        let lines = page.lines().filter(|line| line.starts_with(&start) && has_labels(line));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    #[track_caller]
    fn wait_for_more(&self, metric: &str, labels: &[(&str, &str)]) {
        let before = self.sum(metric, labels);
        wait_until(&format!("{metric} rises for {labels:?}"), || self.sum(metric, labels) > before);
    }

    #[track_caller]
    fn wait_for_outcome(&self, relay: &str, transport: &str, outcome: &str) {
        self.wait_for_more(
            "epochs_total",
            &[("relay", relay), ("transport", transport), ("outcome", outcome)],
        );
    }
}

#[test]
#[ignore = "long"]
fn it_tells_honest_lying_refusing_and_dead_relays_apart() {
    let network = Network::with(|spec| (spec.exchange, spec.liars) = (1, [(1, None), (2, None)].into()));
    let [honest, lying, refusing, dead] = [0, 1, 2, 3].map(|relay| network.relay(relay));
    let _market = network.run(&["generate", "--to", "publisher.toml", "--rate", "200"]);
    network.lie(1, Some(Mode::Alter)).unwrap();
    network.lie(2, Some(Mode::Refuse)).unwrap();
    network.kill(Node::Relay(3)).unwrap();
    let probe = Probe::start(&network, &[]);
    probe.wait_for_outcome(&honest, "auto", "on_time");
    probe.wait_for_outcome(&honest, "tcp", "on_time");
    probe.wait_for_more("delay_seconds_count", &[("relay", &honest)]);
    probe.wait_for_more("rejections_total", &[("relay", &lying), ("reason", "false_proof")]);
    probe.wait_for_more("refusals_total", &[("relay", &refusing)]);
    probe.wait_for_outcome(&refusing, "tcp", "refused");
    probe.wait_for_outcome(&dead, "tcp", "unreachable");

    assert_eq!(probe.sum("epochs_total", &[("relay", &dead), ("outcome", "on_time")]), 0.0);
    for relay in [&honest, &refusing, &dead] {
        assert_eq!(probe.sum("rejections_total", &[("relay", relay)]), 0.0);
    }
    monitoring::check_alerts("probe", &probe.metrics());
}

#[test]
#[ignore = "long"]
fn it_follows_the_list_whose_names_stay_text() {
    let network = Network::with(|spec| (spec.exchange, spec.relays) = (1, 2));
    let (kept, removed) = (network.relay(0), network.relay(1));
    let probe = Probe::start(&network, &[]);
    probe.wait_for_outcome(&removed, "tcp", "on_time");
    network.operate(&["relays", "remove", &removed]).succeeds();
    wait_until("the relay has no metrics", || !probe.metrics().contains(&format!("{removed:?}")));

    let (added, odd) = (format!("ws://{removed}/feed"), format!(r#"ws://{removed}/\",company="x"}}"#));
    network.operate(&["relays", "add", "--company=acme", "--region=eu", &kept, &added, &odd]).succeeds();
    for (relay, transport) in [(&kept, "auto"), (&added, "ws")] {
        let labels = [("relay", &**relay), ("transport", transport), ("company", "acme"), ("region", "eu")];
        probe.wait_for_more("delay_seconds_count", &labels);
    }
    let page = probe.metrics();
    assert!(page.contains(&format!("{{relay={odd:?},company=\"acme\",")), "{page}");
    assert!(!page.contains("company=\"\""), "{page}");
}

#[test]
#[ignore = "long"]
fn no_relay_is_judged_while_the_exchange_halts_or_all_are_out_of_reach() {
    let network = Network::start(2);
    let probe = Probe::start(&network, &[]);
    let serves = || (0..2).for_each(|relay| probe.wait_for_outcome(&network.relay(relay), "tcp", "on_time"));
    for nodes in [&MEMBERS[..], &[0, 1].map(Node::Relay)] {
        serves();
        network.kill_together(nodes).unwrap();
        probe.page_with("/readyz", "none is judged");
        let judged = probe.sum("epochs_total", &[]);
        let newcomer = Probe::start(&network, &[]);
        wait_until("a subscription fails", || newcomer.run.stderr().contains("reason="));
        assert_eq!([&probe, &newcomer].map(|it| it.sum("epochs_total", &[])), [judged, 0.0]);
        nodes.iter().for_each(|node| network.restart(*node).unwrap());
    }
    serves();
    assert_eq!(probe.sum("rejections_total", &[]), 0.0);
}

#[test]
fn it_watches_only_a_named_relay_and_hides_its_token() {
    let network = Network::with(|spec| (spec.exchange, spec.relays) = (1, 1));
    let probe = Probe::start(&network, &["--relay", &format!("ws://{}/hunter2", network.relay(0))]);
    probe.wait_for_outcome(&format!("ws://{}/… #1", network.relay(0)), "ws", "on_time");
    probe.page_with("/readyz", "\r\nready");
    let page = probe.metrics();
    assert!(!page.contains("hunter2") && !page.contains("\"tcp\""), "{page}");
    probe.run.signal(Signal::TERM);
    assert!(!probe.run.succeeds().stderr().contains("hunter2"));
}

#[test]
fn it_ends_rather_than_run_out_of_files() {
    let network = Network::with(|spec| (spec.exchange, spec.relays) = (1, 1));
    let script = r#"ulimit -n 100 && exec "$0" probe --feed feed.toml --metrics 127.0.0.1:0"#;
    let run = Run::start(Command::new("sh").current_dir(network.dir()).args(["-c", script, PROGRAM]));
    assert!(run.ends_with(1).stderr().contains("raise it to 140"));
}

#[test]
#[ignore = "long"]
fn a_relay_that_serves_nobody_new_is_blamed() {
    let network = Network::with(|spec| (spec.exchange, spec.relays, spec.liars) = (1, 2, [(1, None)].into()));
    let probe = Probe::start(&network, &[]);
    probe.wait_for_outcome(&network.relay(1), "tcp", "on_time");
    network.lie(1, Some(Mode::HoldNonces)).unwrap();
    probe.wait_for_outcome(&network.relay(1), "tcp", "silent");
}
