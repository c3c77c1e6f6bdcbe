//! A bridge that seeks its stream's position publishes each fill once.

use std::ops::Range;

use tickproof_lab::cluster::Node;
use tickproof_publisher::PublisherFile;

use super::repeats::check_count;
use super::resuming::{pipe, publish, write};
use crate::backup::{backup, lose_every_disk_and_restore, start_exchange};
use crate::support::{Network, Run, wait_until};

const HEADER: &str = "symbol,price,qty,ref,offset\n";
const BRIDGE: [&str; 6] = ["--stream", "fills", "--resume", "--columns", "position=offset", "--after"];

/// A broker's messages with these offsets. Each has from none to three fills, and only its last line has the offset.
fn messages(offsets: Range<u64>) -> String {
    let lines = |offset: u64| match offset % 4 {
        0 => format!(",,,,{offset}\n"),
        fills => String::from_iter((1..=fills).map(|fill| {
            let position = if fill == fills { offset.to_string() } else { String::new() };
            format!("TIN,{offset},1,{offset}.{fill},{position}\n")
        })),
    };
    HEADER.to_owned() + &String::from_iter(offsets.map(lines))
}

fn fills(offsets: Range<u64>) -> u64 {
    offsets.map(|offset| offset % 4).sum()
}

fn position(network: &Network) -> String {
    let printed =
        network.run(&["position", "--to", "publisher.toml", "--stream", "fills"]).succeeds().stdout();
    printed.strip_suffix('\n').unwrap().into()
}

fn bridge_after(network: &Network, position: &str, text: &str) -> Run {
    pipe(network, &[&BRIDGE[..], &[position]].concat(), text)
}

/// Publishes the messages from the stream's position up to `end`.
fn bridge(network: &Network, end: u64, flags: &[&str]) -> Run {
    let position = position(network);
    write(network, "rest.csv", &messages(position.parse().map_or(0, |last: u64| last + 1)..end));
    publish(network, &[&BRIDGE[..], &[&position, "rest.csv"], flags].concat())
}

#[test]
fn a_position_commits_with_rows_or_with_none() {
    let network = Network::start(0);
    assert_eq!(position(&network), "");
    for end in [1, 4, 5, 11] {
        bridge(&network, end, &[]).succeeds();
        assert_eq!(position(&network), (end - 1).to_string());
    }
    // A source that cannot seek still gives all its rows.
    bridge_after(&network, "", &messages(0..13)).succeeds();
    assert_eq!(position(&network), "12");
    check_count(&network, fills(0..13));
}

#[test]
fn fills_after_the_last_position_are_compared_and_skipped() {
    let network = Network::start(0);
    bridge_after(&network, "", messages(0..4).strip_suffix("TIN,3,1,3.3,3\n").unwrap()).succeeds();
    assert_eq!(position(&network), "2");
    bridge_after(&network, "2", &messages(5..8)).refuses("not the ones");
    bridge(&network, 6, &[]).succeeds();
    check_count(&network, fills(0..6));
}

#[test]
fn a_source_that_starts_elsewhere_or_repeats_a_position_is_refused() {
    let network = Network::start(0);
    bridge_after(&network, "5", &messages(6..7)).refuses("position is not \"5\"");
    bridge(&network, 6, &[]).succeeds();
    bridge_after(&network, "4", &messages(5..8)).refuses("position is not \"4\"");
    bridge_after(&network, "5", &messages(5..8)).refuses("comes again");
    for (lines, cause) in
        [("TIN,1,1,a,6\nTIN,1,1,b,6\n".into(), "line 3"), (format!(",,,,{:01025}\n", 6), "1025 bytes")]
    {
        write(&network, "bad.csv", &format!("{HEADER}{lines}"));
        publish(&network, &[&BRIDGE[..], &["5", "bad.csv"]].concat()).refuses(cause);
    }
    check_count(&network, fills(0..6));
}

/// Waits until the bridge has published for some pages more.
fn let_run(network: &Network) {
    let (file, runtime) =
        (PublisherFile::load(&network.publisher_path()).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let rows =
        || runtime.block_on(tickproof_publisher::look_up(&file, "fills")).unwrap().streams[0].summary.rows;
    let target = rows() + 3000;
    wait_until("more is published", || rows() > target);
}

#[test]
#[ignore = "long"]
fn a_bridge_signs_each_fill_once_through_kills_and_the_loss_of_every_disk() {
    const END: u64 = 200_000;
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 20));
    let slow_bridge = || bridge(&network, END, &["--rate", "2000"]);
    for member in 0..3 {
        let running = slow_bridge();
        let_run(&network);
        network.kill(Node::Exchange(member)).unwrap();
        let_run(&network);
        running.killed();
        network.restart(Node::Exchange(member)).unwrap();
        network.wait_ready().unwrap();
    }
    // The second restore is from a backup that is older than the first.
    for is_first in [true, false] {
        let running = slow_bridge();
        is_first.then(|| backup(&network));
        let_run(&network);
        lose_every_disk_and_restore(&network);
        running.killed();
        start_exchange(&network);
        network.recover(&[]);
    }
    bridge(&network, END, &[]).succeeds();
    assert_eq!(position(&network), (END - 1).to_string());
    // The rows are those of the whole source, and the feed has as many trades.
    write(&network, "all.csv", &messages(0..END));
    let replayed = publish(&network, &[&BRIDGE[..], &["", "all.csv"]].concat()).succeeds();
    assert!(replayed.stderr().contains("nothing was new"));
    check_count(&network, fills(0..END));
}
