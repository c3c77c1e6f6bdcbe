//! Old secrets stop working: a replaced member opens no new signing key, and a rotation retires the old one.

use std::fs;

use tickproof_lab::cluster::{Node, Ports};

use crate::support::{Ledger, MEMBERS, Network, Run, wait_until};

/// Replaces `exchange-OLD` by `exchange-NEW`, and returns the latter.
fn replace(network: &Network, ports: &mut Ports, old: usize, new: usize) -> Run {
    let node = network.start_successor(new, ports, |config| config);
    network.operate(&["members", "replace", &old.to_string(), &new.to_string()]).succeeds();
    node
}

/// Whether the `node.toml` of each number opens the present key in a backup.
fn opens<const N: usize>(network: &Network, numbers: [usize; N]) -> [bool; N] {
    network.operate(&["backup", "--to", "newest"]).succeeds();
    numbers.map(|number| {
        let config = tempfile::tempdir_in(network.dir()).unwrap().keep().join("node.toml");
        fs::copy(network.dir().join(format!("exchange-{number}/node.toml")), &config).unwrap();
        let mut restore = network.run(&["restore", "--config", config.to_str().unwrap(), "--from", "newest"]);
        let opens = restore.exit_code() == Some(0);
        assert!(opens || restore.stderr().contains("does not open the signing key"));
        opens
    })
}

/// Leaves in `operator.toml` only what release 0.3.0 wrote.
fn age_operator_file(network: &Network) {
    let path = network.dir().join("operator.toml");
    let text = fs::read_to_string(&path).unwrap();
    let lines = text.lines().take_while(|line| *line != "[own_keys]");
    let kept =
        lines.filter(|line| !line.starts_with("replaced =") && !line.starts_with("archive_declined ="));
    fs::write(path, Vec::from_iter(kept).join("\n")).unwrap();
}

#[test]
#[ignore = "long"]
fn a_replaced_member_opens_no_key_that_was_made_while_another_was_down() {
    let (network, mut ports) = (Network::brisk(0), Ports::new(None));
    let _new = replace(&network, &mut ports, 2, 3);
    network.kill_together(&[Node::Exchange(1), Node::Exchange(2)]).unwrap();
    network.operate(&["keys", "rotate"]).succeeds();
    network.restart(Node::Exchange(1)).unwrap();
    assert_eq!(opens(&network, [0, 1, 2, 3]), [true, true, false, true]);
}

#[test]
#[ignore = "long"]
fn nor_one_that_was_made_after_a_restore_had_undone_its_replacement() {
    let (network, mut ports) = (Network::brisk(1), Ports::new(None));
    network.operate(&["backup", "--to", "backup"]).succeeds();
    // The restored exchange takes exchange-2 for a member, and exchange-3 for one that has yet to join.
    drop([replace(&network, &mut ports, 2, 3), replace(&network, &mut ports, 3, 4)]);
    fs::remove_dir_all(network.dir().join("exchange-4/data")).unwrap();
    network.kill_together(&MEMBERS).unwrap();
    let _empty = network.run(&["exchange", "--config", "exchange-4/node.toml"]);
    for (member, node) in MEMBERS.into_iter().enumerate() {
        network.restore(member, "backup").succeeds();
        network.restart(node).unwrap();
    }
    network.recover(&[]);
    Ledger::new(network.dir(), 10).publish(&["--stream", "after", "trades.csv"]).succeeds();
    network.operate(&["keys", "rotate"]).succeeds();
    network.operate(&["members", "replace", "2", "4"]).succeeds();
    assert_eq!(opens(&network, [0, 1, 2, 3, 4]), [true, true, false, false, true]);
}

#[test]
#[ignore = "long"]
fn a_rotation_is_refused_while_a_members_own_key_is_unknown() {
    let (network, mut ports) = (Network::brisk(0), Ports::new(None));
    let _new = replace(&network, &mut ports, 2, 3);
    age_operator_file(&network);
    network.kill_together(&[Node::Exchange(1), Node::Exchange(2)]).unwrap();
    let [config, away] = ["exchange-1/node.toml", "away.toml"].map(|name| network.dir().join(name));
    fs::rename(&config, &away).unwrap();
    assert!(network.operate(&["keys", "rotate"]).ends_with(1).stderr().contains("own key of exchange-1"));
    assert_eq!(network.report()["key_serial"], 1);

    fs::rename(&away, &config).unwrap();
    network.operate(&["keys", "rotate"]).succeeds();
    assert_eq!(opens(&network, [0, 1, 2, 3]), [true, true, false, true]);
}

#[test]
fn so_it_is_if_most_members_would_stop_at_the_new_key() {
    let network = Network::brisk(0);
    let path = network.dir().join("operator.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("replaced = []", "replaced = [0, 1]"))
        .unwrap();
    let refusal = network.operate(&["keys", "rotate"]).ends_with(1).stderr();
    assert!(refusal.contains("no majority without exchange-0 and exchange-1"), "{refusal}");
    Ledger::new(network.dir(), 10).publish(&["trades.csv"]).succeeds();
}

#[test]
#[ignore = "long"]
fn a_leader_whose_replacement_only_an_earlier_releases_file_shows_gets_no_key_either() {
    let network = Network::brisk(0);
    let leader =
        || network.report()["members"].as_array().unwrap().iter().position(|it| it["leading"] == true);
    let mut found = None;
    wait_until("one leads", || leader().inspect(|leader| found = Some(*leader)).is_some());
    age_operator_file(&network);
    let (path, seat) = (network.dir().join("operator.toml"), format!("[members.{}]", found.unwrap()));
    let text = fs::read_to_string(&path).unwrap().replace(&seat, "[members.3]");
    fs::write(path, format!("{text}\n[own_keys]\n3 = \"{}\"\n", "07".repeat(32))).unwrap();
    assert!(network.operate(&["keys", "rotate"]).succeeds().stderr().contains("stops at the new key"));
    network.pass_pages(2);
    assert_eq!(opens(&network, [0, 1, 2]), [0, 1, 2].map(|number| Some(number) != found));
}

#[test]
#[ignore = "long"]
fn a_rotation_retires_the_old_key_and_leaves_its_history_and_its_receipts_of_use() {
    let network = Network::brisk(1);
    let ledger = Ledger::new(network.dir(), 100);
    ledger.publish(&["trades.csv"]).succeeds();
    ledger.wait_for_end(&mut network.watch(&[0], &[]));
    let query = network.trades_until_now().replace('*', "count");
    let ask =
        |receipt| network.run(&["query", "--feed", "feed.toml", "--record", receipt, &query]).succeeds();
    let verify = |feed, receipt| network.run(&["verify", "--feed", feed, receipt]);
    let before = ask("before").stdout();
    assert!(before.contains("100"), "{before}");

    network.operate(&["keys", "rotate"]).succeeds();
    assert!(verify("feed.toml", "before").ends_with(1).stderr().contains("under signing key 1"));
    verify("feed-before-key-2.toml", "before").succeeds();
    assert_eq!(ask("after").stdout().replace(" fresh ", " past "), before.replace(" fresh ", " past "));
    verify("feed.toml", "after").succeeds();

    network.operate(&["keys", "rotate", "--no-retire"]).succeeds();
    verify("feed.toml", "after").succeeds();
}
