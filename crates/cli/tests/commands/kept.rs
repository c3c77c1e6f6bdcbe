//! What is deleted, warned of and lost, as the operator's commands show it.

use std::fs;
use std::path::PathBuf;

use tickproof_lab::cluster::Node;

use crate::support::{Ledger, Network, wait_until};

const ARCHIVE: Node = Node::Witness(0);

fn warnings(network: &Network) -> String {
    network.report()["warnings"].to_string()
}

/// The packs of trades in a folder.
fn packs(dir: PathBuf) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_str().unwrap().contains(".trades-")).collect()
}

/// Publishes 100 trades, and gives a query for all so far.
fn publish(network: &Network, stream: &str) -> String {
    Ledger::new(network.dir(), 100);
    network.run(&["publish", "--to", "publisher.toml", "--stream", stream, "trades.csv"]).succeeds();
    network.trades_until_now()
}

fn ask(network: &Network, node: Node, query: &str) -> Option<usize> {
    let mut asked = network.run(&[
        "query",
        "--feed",
        "feed.toml",
        "--json",
        "--relay",
        &network.node(node).address,
        query,
    ]);
    (asked.exit_code() == Some(0)).then(|| asked.events()[0]["added"].as_array().unwrap().len())
}

#[test]
#[ignore = "long"]
fn a_local_cluster_lets_history_expire_by_its_retention_with_no_backup() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms, spec.retention_s) = (1, 20, Some(2)));
    let query = publish(&network, "only");
    wait_until("history is released", || network.report()["kept_until_epoch"].as_u64() > Some(0));
    wait_until("the witness has deleted them", || ask(&network, Node::Witness(0), &query).is_none());
}

#[test]
#[ignore = "long"]
fn status_warns_of_files_that_the_archive_has_lost_until_they_are_copied_back_or_given_up() {
    for is_copied in [true, false] {
        let network = Network::with(|spec| {
            (spec.relays, spec.epoch_ms, spec.retention_s, spec.has_archive) = (1, 20, Some(6), true)
        });
        let query = publish(&network, "only");
        network.pass_pages(3);
        network.operate(&["backup", "--to", "backup"]).succeeds();
        let members = network.dir().join("exchange-0/data/forest");
        wait_until("the members have deleted them", || {
            let paths = packs(members.clone());
            let flags = ["salvage"].into_iter().chain(paths.iter().map(|it| it.to_str().unwrap()));
            let mut printed = network.operate(&Vec::from_iter(flags));
            printed.exit_code() == Some(0) && printed.stdout().is_empty()
        });
        assert_eq!((warnings(&network), ask(&network, ARCHIVE, &query)), ("[]".into(), Some(100)));

        network.kill(ARCHIVE).unwrap();
        let dir = network.node(ARCHIVE).data_dir;
        let pack = packs(dir.clone()).into_iter().min().unwrap();
        std::os::unix::fs::FileExt::write_all_at(
            &fs::File::options().write(true).open(pack).unwrap(),
            &[0; 64],
            0,
        )
        .unwrap();
        network.restart(ARCHIVE).unwrap();
        wait_until("status says so", || warnings(&network).contains("copy their packs from a backup"));
        if is_copied {
            network.kill(ARCHIVE).unwrap();
            for (number, pack) in (100..).zip(packs(network.dir().join("backup/forest"))) {
                fs::copy(pack, dir.join(format!("000000000000.trades-{number}.pack"))).unwrap();
            }
            network.restart(ARCHIVE).unwrap();
            wait_until("it proves them again", || ask(&network, ARCHIVE, &query) == Some(100));
        }
        if warnings(&network).contains("copy their packs") || !is_copied {
            let now = jiff::Timestamp::now().to_string();
            assert!(
                network
                    .operate(&["archive", "release", "--before", &now])
                    .succeeds()
                    .stdout()
                    .contains("may delete")
            );
        }
        wait_until("all is well", || warnings(&network) == "[]");
    }
}

#[test]
#[ignore = "long"]
fn recover_names_a_gap_and_salvage_prints_the_trades_from_before_it() {
    let relay_args = ["--keep-trades=1s", "--keep-summaries=1s"].map(String::from).into();
    let network = Network::with(|spec| {
        (spec.relays, spec.epoch_ms, spec.relay_args, spec.has_archive) = (1, 20, relay_args, true)
    });
    publish(&network, "before");
    network.pass_pages(3);
    network.operate(&["backup", "--to", "backup"]).succeeds();
    publish(&network, "lost");
    network.pass_pages(8);
    network.restore_all("backup");
    network.wipe(ARCHIVE).and_then(|()| network.restart(ARCHIVE)).unwrap();

    let refusal = network.operate(&["recover"]).ends_with(1).stderr();
    let flags = refusal.split_once("repeat this with ").expect("it names the epochs").1.split_whitespace();
    network.operate(&Vec::from_iter(["recover"].into_iter().chain(flags))).succeeds();
    wait_until("all is well", || warnings(&network) == "[]");
    assert!(
        [&refusal, network.report()["gap"].as_str().unwrap()]
            .iter()
            .all(|it| it.contains("queries of earlier times"))
    );

    let paths = packs(network.dir().join("backup/forest"));
    let flags = Vec::from_iter(["salvage"].into_iter().chain(paths.iter().map(|it| it.to_str().unwrap())));
    assert_eq!(network.operate(&flags).succeeds().stdout().lines().count(), 100);
}

/// On busy cores a thread that gives way gets a tenth of another's share, and acknowledgements wait for a witness's files.
#[test]
#[ignore = "long"]
fn a_witness_stores_and_fetches_history_at_full_priority() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    // Whether the threads that write pages and that fetch history give way.
    let give_way = |node| {
        let process = PathBuf::from(format!("/proc/{}", network.node(node).pid));
        let nice = |dir: PathBuf| -> Option<(String, i32)> {
            let stat = fs::read_to_string(dir.join("stat")).ok()?;
            let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
            Some((name.into(), rest.split(' ').nth(16)?.parse().ok()?))
        };
        let threads = Vec::from_iter(
            fs::read_dir(process.join("task")).unwrap().filter_map(|it| nice(it.unwrap().path())),
        );
        let own = nice(process).unwrap().1;
        ["archive", "feed-history"].map(|name| threads.iter().find(|it| it.0 == name).unwrap().1 > own)
    };
    network.pass_pages(3);
    publish(&network, "only");
    wait_until("a listed relay's give way", || give_way(Node::Relay(0)) == [true; 2]);
    assert_eq!(give_way(Node::Witness(0)), [false; 2]);
}
