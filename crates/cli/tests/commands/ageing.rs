//! What comes to an exchange with time: more symbols and streams, outages, a key's end and a full disk.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tickproof_lab::cluster::Node;
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::support::{Network, Run, command, preload, wait_until};

const NODE: Node = Node::Exchange(0);

/// One exchange node and one relay, whose wall clocks can be put forward.
struct Ageing {
    network: Network,
    /// What a process needs in its environment to have that clock.
    variables: [(&'static str, String); 2],
    _clock: TempDir,
}

impl Ageing {
    fn start(epoch_ms: u64) -> Self {
        let clock = tempfile::tempdir().unwrap();
        let library = preload(clock.path(), "shift", include_str!("clocks/shift.rs"));
        let variables = [("LD_PRELOAD", library), ("CLOCK_SHIFTS", clock.path().join("shifts"))]
            .map(|(name, path)| (name, path.display().to_string()));
        fs::write(&variables[1].1, "0 0 0").unwrap();
        let settings = variables.iter().map(|(name, value)| format!("{name}={value}"));
        let launcher = Vec::from_iter(["env".into()].into_iter().chain(settings));
        let network = Network::with(|spec| {
            (spec.exchange, spec.relays, spec.epoch_ms) = (1, 1, epoch_ms);
            (spec.exchange_launchers, spec.relay_launcher) = (vec![launcher.clone()], launcher);
        });
        Self { network, variables, _clock: clock }
    }

    fn lose_power_for(&self, minutes: u64) {
        let nodes = [NODE, Node::Relay(0)];
        self.network.kill_together(&nodes).unwrap();
        fs::write(&self.variables[1].1, format!("{} 0 0", 60 * minutes)).unwrap();
        nodes.into_iter().try_for_each(|node| self.network.restart(node)).unwrap();
    }

    fn run(&self, args: &[&str]) -> Run {
        Run::start(command(self.network.dir(), args).envs(self.variables.clone()))
    }

    fn publish(&self, rows: &str) {
        fs::write(self.network.dir().join("trades.csv"), format!("symbol,price,qty\n{rows}")).unwrap();
        self.run(&["publish", "--to", "publisher.toml", "--stream", &rows.len().to_string(), "trades.csv"])
            .succeeds();
    }
}

fn warnings(mut status: Run) -> String {
    status.exit_code();
    status.events()[0]["warnings"].to_string()
}

const STATUS: [&str; 5] = ["status", "--operator", "operator.toml", "--quick", "--json"];

#[test]
#[ignore = "long"]
fn many_symbols_outlast_an_outage_which_leaves_few_files_and_an_idle_one_trades_again() {
    let ageing = Ageing::start(100);
    ageing.publish(&String::from_iter((0..60_000).map(|number| format!("S{number},10,1\n"))));
    ageing.lose_power_for(15);
    ageing.publish("S7,20,3\nNEW,5,2\n");

    for (filter, count, volume) in [("WHERE symbol = 'S7'", 2, "4"), ("", 60_002, "60005")] {
        let query = format!("SELECT count, volume FROM trades {filter} WINDOW 1h");
        let mut watch = ageing.run(&["watch", "--feed", "feed.toml", "--json", &query]);
        watch.wait_for_event(
            "a fresh result has the trades from both sides of the outage",
            |event: &Value| {
                event["fresh"] == true && event["rows"] == json!([{"count": count, "volume": volume}])
            },
        );
    }
    // The outage is 281 pages.
    let forest = ageing.network.node(NODE).data_dir.join("forest");
    let files = Run::start(Command::new("find").arg(forest).args(["-type", "f"])).succeeds().stdout();
    assert!((1..20).contains(&files.lines().count()), "{files}");
}

#[test]
#[ignore = "long"]
fn a_key_that_ends_is_logged_and_a_silent_publisher_is_named() {
    let ageing = Ageing::start(1000);
    ageing.run(&["keys", "rotate", "--operator", "operator.toml", "--days", "1"]).succeeds();
    ageing.publish("TIN,10,1\n");
    assert!(!warnings(ageing.run(&STATUS)).contains("publisher"));
    assert!(!ageing.network.log(NODE).contains("the feed halts"));
    ageing.lose_power_for(19 * 60);
    wait_until("the node warns of its key", || {
        ageing.network.log(NODE).contains("the feed halts in 0.2 days")
    });
    assert!(warnings(ageing.run(&STATUS)).contains("publisher first has made no trade for 114"));
}

#[test]
fn status_warns_of_a_node_s_small_disk() {
    let unshare = ["unshare", "--user", "--map-root-user", "--mount"];
    if !Command::new(unshare[0]).args(&unshare[1..]).arg("true").status().is_ok_and(|it| it.success()) {
        return crate::support::skip("it needs unshare and the right to make namespaces");
    }
    let script = r#"data=${3%/*}/data; cp -a "$data" "$data.first"; mount -t tmpfs -o size=100m none "$data"
        cp -a "$data.first/." "$data"; exec "$0" "$@""#;
    let launcher = [&unshare[..], &["sh", "-c", script]].concat().into_iter().map(String::from).collect();
    let network =
        Network::with(|spec| (spec.exchange, spec.relays, spec.exchange_launchers) = (1, 0, vec![launcher]));
    wait_until("status warns", || warnings(network.run(&STATUS)).contains("its disk is full"));
}

#[test]
#[ignore = "long"]
fn a_quiet_pipe_stays_open_and_a_new_file_can_be_resumed_after_any_number_of_streams() {
    let network = Network::with(|spec| (spec.exchange, spec.relays) = (1, 0));
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    let trades = || {
        let mut status = network.run(&STATUS);
        status.exit_code();
        status.events()[0]["members"][0]["trades"].clone()
    };
    let mut pipe = network.run(&["publish", "--to", "publisher.toml", "--stream", "live", "-"]);
    pipe.write("symbol,price,qty\nTIN,9,1\n");
    wait_until("its first row is published", || trades() == 1);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for number in 0..1100 {
            Publisher::open(&file, &number.to_string(), Start::New).await.unwrap();
        }
    });
    fs::write(network.dir().join("trades.csv"), "symbol,price,qty\nTIN,10,1\n").unwrap();
    for flags in [&[][..], &["--resume"]] {
        network
            .run(&[&["publish", "--to", "publisher.toml", "--stream", "day", "trades.csv"], flags].concat())
            .succeeds();
    }
    pipe.write("TIN,11,1\n");
    pipe.succeeds();
    assert_eq!(trades(), 3);
}
