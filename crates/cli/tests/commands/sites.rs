//! Regions, companies, weights and URLs on the list of relays.

use serde_json::json;
use tickproof_core::FeedFile;
use tickproof_protocol::RelayList;

use crate::support::Network;

#[test]
fn sites_pass_from_the_topology_through_each_change_to_those_with_the_old_feed_file() {
    let network = Network::with(|spec| (spec.relays, spec.regions) = (2, 2));
    std::fs::copy(network.feed_path(), network.dir().join("old.toml")).unwrap();
    let (first, second) = (network.relay(0), network.relay(1));
    let (as_url, paths) = (format!("ws://{second}/"), ["a", "b"].map(|path| format!("ws://{first}/{path}")));
    let behind_front = paths.each_ref().map(String::as_str);
    let add = |args: &[&str]| network.operate(&[&["relays", "add"], args].concat());

    add(&["--company", "acme", &first, &second]).succeeds();
    add(&["--weight", "250", &as_url]).succeeds();
    add(&["--region", "EU West", &first]).refuses("a region or a company is");
    add(&["--weight", "0", &first]).refuses("--weight");
    add(&[&format!("https://{first}/a")]).refuses("is not an address");
    add(&[&["--region", "far", "--company", "front"][..], &behind_front].concat()).succeeds();
    add(&["--no-region", "--region", "near", &first]).refuses("cannot be used with");
    add(&["--no-region", "--no-company", behind_front[1]]).succeeds();
    network.operate(&["relays", "remove", behind_front[0]]).succeeds();

    let expected = [
        json!({"address": first, "region": "region-0", "company": "acme", "weight": 100}),
        json!({"address": as_url, "region": "region-1", "company": "acme", "weight": 250}),
        json!({"address": behind_front[1], "region": null, "company": null, "weight": 100}),
    ];
    assert_eq!(
        network.run(&["relays", "list", "--feed", "old.toml", "--json"]).succeeds().events(),
        expected
    );
    let file: FeedFile = std::fs::read_to_string(network.feed_path()).unwrap().parse().unwrap();
    assert_eq!(RelayList::of_file(&file).map(|list| list.verify(&file.feed)), Some(Ok(())));
}
