mod known_issues;
mod misread;
mod positions;
mod repeats;
mod resuming;
mod rivals;
mod unnamed;
mod whole_lines;

use std::fs;

use rustix::process::Signal;
use tickproof_lab::cluster::Node;

use crate::support::{Ledger, Network, wait_until};

/// Checks that the feed holds the ledger's first `rows` rows and nothing else.
#[track_caller]
fn check_feed(network: &Network, ledger: &Ledger, rows: usize) {
    assert_eq!(ledger.trades().len(), rows);
    ledger.check_watch(&mut network.watch(&[0], &[]));
}

#[test]
#[ignore = "long"]
fn a_bad_row_anywhere_in_a_file_publishes_nothing() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 50_000);
    fs::write(network.dir().join("bad.csv"), ledger.csv(50_000) + "TIN,1.0000000001,1,,\n").unwrap();
    ledger
        .publish(&["bad.csv"])
        .refuses("bad.csv: line 50002: price \"1.0000000001\" has more than 9 decimals");
    ledger.publish(&["trades.csv"]).succeeds();
    check_feed(&network, &ledger, 50_000);
}

#[test]
#[ignore = "long"]
fn a_pipe_is_published_as_it_arrives_and_stops_at_a_bad_row() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 100);
    let mut publish = ledger.publish(&["--stream", "day", "-"]);
    publish.write(&ledger.csv(1));
    wait_until("the first row is acknowledged", || ledger.acks().len() == 1);
    publish.write(&(ledger.csv(60)[ledger.csv(1).len()..].to_string() + "TIN,x,1,,\nTIN,1,1,,\n"));
    publish.refuses("line 62: price \"x\"");
    check_feed(&network, &ledger, 60);

    let mut short = ledger.publish(&["--stream", "day", "--resume", "-"]);
    short.write(&ledger.csv(10));
    short.refuses("give it from its first row");
    let mut mended = ledger.publish(&["--stream", "day", "--resume", "-"]);
    mended.write(&ledger.csv(100));
    mended.succeeds();
    check_feed(&network, &ledger, 100);
}

#[test]
#[ignore = "long"]
fn resuming_after_any_interruption_loses_and_repeats_nothing() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 60_000);
    let acks = network.dir().join("acks.jsonl");
    let first = ledger.publish(&["--rate", "2000", "trades.csv"]);
    ledger.wait_for_more();
    first.killed();
    let resume = || ledger.publish(&["--resume", "--rate", "2000", "trades.csv"]);
    for cut_bytes in [0, 17, 3000] {
        let run = resume();
        ledger.wait_for_more();
        ledger.wait_for_more();
        run.killed();
        let text = fs::read(&acks).unwrap();
        fs::write(&acks, &text[..text.len().saturating_sub(cut_bytes)]).unwrap();
    }
    let run = resume();
    ledger.wait_for_more();
    run.signal(Signal::INT);
    assert!(run.ends_with(130).stderr().contains("--resume"));

    // The leader that took the last rows dies with the publisher.
    let (run, leader) = (resume(), network.leader().unwrap());
    ledger.wait_for_more();
    network.kill(leader).unwrap();
    run.killed();

    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    check_feed(&network, &ledger, 60_000);
}

#[test]
#[ignore = "long"]
fn a_file_that_has_grown_since_its_run_was_killed_is_resumed() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 20_000);
    fs::write(network.dir().join("trades.csv"), ledger.csv(19_000)).unwrap();
    let run = ledger.publish(&["--rate", "100", "trades.csv"]);
    ledger.wait_for_more();
    run.killed();

    fs::write(network.dir().join("trades.csv"), ledger.csv(20_000)).unwrap();
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    check_feed(&network, &ledger, 20_000);
}

#[test]
#[ignore = "long"]
fn a_file_is_published_again_only_under_a_new_name() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 10);
    ledger.publish(&["trades.csv"]).succeeds();
    ledger.publish(&["trades.csv"]).refuses("is at row 10");
    assert!(ledger.publish(&["--resume", "trades.csv"]).succeeds().stderr().contains("nothing was new"));
    assert_eq!(ledger.trades().len(), 10);
    ledger.publish(&["--stream", "again", "trades.csv"]).succeeds();
    ledger.publish(&["--stream", "again", "trades.csv"]).refuses("add --resume");
    let seqs: Vec<_> = ledger.acks().iter().map(|ack| ack["seq"].as_u64().unwrap()).collect();
    assert_eq!(seqs, Vec::from_iter(11..=20));
}

#[test]
#[ignore = "long"]
fn the_rate_is_a_ceiling() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 201);
    let started = std::time::Instant::now();
    ledger.publish(&["--rate", "100", "trades.csv"]).succeeds();
    assert!(started.elapsed().as_secs() >= 2);
    assert_eq!(ledger.trades().len(), 201);
}

#[test]
fn without_a_quorum_nothing_is_acknowledged_and_the_exit_code_says_so() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 10);
    let impatient =
        fs::read_to_string(network.publisher_path()).unwrap().replace("patience_s = 120", "patience_s = 1");
    fs::write(network.publisher_path(), impatient).unwrap();
    (0..2).for_each(|node| network.kill(Node::Exchange(node)).unwrap());
    assert!(ledger.publish(&["trades.csv"]).ends_with(1).stderr().contains("no exchange node took trades"));
    assert!(ledger.acks().is_empty());
}

#[test]
fn a_spreadsheet_export_is_read_with_columns() {
    let dir = tempfile::tempdir().unwrap();
    let file = "\u{feff}Negócios\r\n\r\nCódigo;Preço;Qtd\r\nDI1;14,890;50\r\nETR;4399,000;1\r\n";
    fs::write(dir.path().join("export.txt"), file).unwrap();
    let run = |flags: &[&str]| {
        crate::support::tickproof(dir.path(), &[&["publish", "--dry-run", "export.txt"], flags].concat())
    };
    run(&[]).refuses("--columns symbol=NAME,price=NAME,qty=NAME");
    let clean = run(&["--columns", "symbol=código,price=Preço,qty=Qtd"]).succeeds().stdout();
    assert_eq!(clean, "symbol,price,qty,side,ref\nDI1,14.89,50,,\nETR,4399,1,,\n");
}

#[test]
#[ignore = "long"]
fn a_growing_file_s_unfinished_line_waits() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 20);
    let publish = |text: &str, flags: &[&str]| {
        fs::write(network.dir().join("day.csv"), text).unwrap();
        ledger.publish(&[&["--stream", "day", "--resume"], flags, &["day.csv"]].concat())
    };
    // `row 12` is cut to `row 1`, which would make a valid trade.
    let cut = publish(ledger.csv(12).strip_suffix("2\n").unwrap(), &[]).ends_with(3);
    assert!(cut.stderr().contains("line 13 has no line end"));
    assert_eq!(ledger.acks().len(), 11);
    publish(&ledger.csv(15), &[]).succeeds();
    publish(ledger.csv(20).trim_end(), &["--finished"]).succeeds();
    check_feed(&network, &ledger, 20);
}

#[test]
#[ignore = "long"]
fn a_pipe_s_last_line_is_not_published_without_its_end() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 12);
    let mut cut = ledger.publish(&["--stream", "day", "-"]);
    cut.write(ledger.csv(12).strip_suffix("2\n").unwrap());
    let message = cut.ends_with(3).stderr();
    assert!(message.contains("line 13 has no line end") && message.contains("--resume"), "{message}");
    assert_eq!(ledger.acks().len(), 11);
    let mut whole = ledger.publish(&["--stream", "day", "--resume", "-"]);
    whole.write(&ledger.csv(12));
    whole.succeeds();
    check_feed(&network, &ledger, 12);
}

#[test]
#[ignore = "long"]
fn resuming_skips_only_the_rows_that_were_published() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 7);
    let pipe = |text: &str, flags: &[&str]| {
        let mut run = ledger.publish(&[&["--stream", "day"], flags, &["-"]].concat());
        run.write(text);
        run
    };
    pipe(&ledger.csv(3), &[]).succeeds();
    // The fingerprint outlives the leader that took the rows.
    network.kill(network.leader().unwrap()).unwrap();
    let only_new = ledger.csv(0) + &ledger.csv(7)[ledger.csv(3).len()..];
    pipe(&only_new, &["--resume"]).refuses("first 3 rows are not the ones that were published");
    fs::write(network.dir().join("day.csv"), ledger.csv(7).replace("row 2", "row X")).unwrap();
    ledger.publish(&["--stream", "day", "--resume", "day.csv"]).refuses("name another --stream");
    pipe(&ledger.csv(7), &["--resume"]).succeeds();
    check_feed(&network, &ledger, 7);
}

#[test]
fn a_pipe_that_does_not_block_is_waited_for() {
    use std::io::Write;
    let dir = tempfile::tempdir().unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&reader, true).unwrap();
    let mut command = crate::support::command(dir.path(), &["publish", "--dry-run", "-"]);
    let piped = std::process::Stdio::piped;
    let child = command.stdin(reader).stdout(piped()).stderr(piped()).spawn().unwrap();
    writer.write_all(b"symbol,price,qty\n").unwrap();
    // The pipe is then empty for a while, once the command has read that.
    while rustix::io::ioctl_fionread(&writer).unwrap() > 0 {
        std::thread::yield_now();
    }
    std::thread::sleep(std::time::Duration::from_millis(100));
    writer.write_all(b"TIN,1,2\n").unwrap();
    drop(writer);
    assert_eq!(child.wait_with_output().unwrap().stdout, b"symbol,price,qty,side,ref\nTIN,1,2,,\n");
}
