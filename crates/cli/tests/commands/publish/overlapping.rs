//! Two exports of the same trades are not both published, although the first has no row at the exchange yet.

use std::fs;

use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_lab::cluster::Node;
use tickproof_publisher::{Acks, Publisher, PublisherFile, Start, TradeBatch};
use tokio::runtime::Runtime;

use super::resuming::{in_an_outage, offered, publish, write};
use crate::support::{Ledger, Network, wait_until};

/// Numbered rows have refs, and the others give their stream's name no samples.
fn export(rows: usize, are_numbered: bool) -> String {
    let row = |row: usize| if are_numbered { format!("TIN,0,0,{row}\n") } else { "TIN,0,0,\n".into() };
    format!("symbol,price,qty,ref\n{}", String::from_iter((0..rows).map(row)))
}

/// Stands in for a run of `first.csv` whose rows are held up on their way.
struct HeldUp {
    runtime: Runtime,
    stream: (Publisher, Acks),
}

impl HeldUp {
    fn start(network: &Network, text: &str) -> Self {
        Self::start_as(network, text, '\n')
    }

    /// Its stream's name stops before `end`.
    fn start_as(network: &Network, text: &str, end: char) -> Self {
        write(network, "first.csv", text);
        in_an_outage(network, || publish(network, &["first.csv"]));
        let mut paths = fs::read_dir(network.dir()).unwrap().map(|entry| entry.unwrap().path());
        let note = paths.find(|path| path.to_string_lossy().contains(".unfinished-")).unwrap();
        let name = fs::read_to_string(&note).unwrap().split(end).next().unwrap().to_string();
        fs::write(note, &name).unwrap();
        let (runtime, file) =
            (Runtime::new().unwrap(), PublisherFile::load(&network.publisher_path()).unwrap());
        let stream = runtime.block_on(Publisher::open(&file, &name, Start::New)).unwrap();
        Self { runtime, stream }
    }

    /// Whether a row that arrives now becomes a trade.
    fn gets_through(self) -> bool {
        let ((mut publisher, mut acks), mut batch) = (self.stream, TradeBatch::default());
        let (price, qty) = (Price(0), Qty(0));
        batch.push(&Submission { symbol: "TIN", price, qty, side: Side::Unknown, reference: "0" });
        self.runtime.block_on(async { publisher.send(batch).await.is_ok() && acks.next().await.is_ok() })
    }
}

/// Whether the first export's rows become trades after the second's.
fn are_both_published(first: &str, second: &str, second_path: &str) -> bool {
    let network = Network::start(0);
    let held_up = HeldUp::start(&network, first);
    write(&network, second_path, second);
    publish(&network, &["--resume", second_path]).succeeds();
    held_up.gets_through()
}

#[test]
fn the_rows_that_a_stopped_run_had_on_their_way_do_not_follow_the_next_export_of_its_path() {
    assert!(!are_both_published(&export(200, false), &export(300, false), "first.csv"));
}

#[test]
fn nor_do_they_follow_a_longer_export_of_another_path() {
    assert!(!are_both_published(&export(200, true), &export(300, true), "second.csv"));
}

#[test]
fn nor_the_same_trades_under_another_title() {
    let text = export(200, false);
    assert!(!are_both_published(&text, &format!("Trades as of 18:01\n{text}"), "second.csv"));
}

#[test]
fn a_run_of_other_trades_is_left_alone() {
    assert!(are_both_published(&export(200, true), &export(200, true).replace("TIN", "LEAD"), "second.csv"));
}

#[test]
#[should_panic = "both are published"]
fn known_issue_nor_do_they_follow_an_export_of_another_path_that_only_begins_alike() {
    assert!(
        !are_both_published(&export(200, false), &export(300, false), "second.csv"),
        "both are published"
    );
}

#[test]
fn of_two_exports_that_wait_for_the_exchange_together_one_is_published() {
    for paths in [["day.csv"; 2], ["first.csv", "second.csv"]] {
        let network = Network::start(0);
        let rows = Ledger::new(network.dir(), 100).csv(100);
        (0..network.nodes().len()).for_each(|member| network.pause(Node::Exchange(member)).unwrap());
        let mut runs = [0, 1].map(|minute| {
            write(&network, "draft", &format!("Trades as of 18:0{minute}\n{rows}"));
            fs::rename(network.dir().join("draft"), network.dir().join(paths[minute])).unwrap();
            let run = publish(&network, &["--resume", paths[minute]]);
            wait_until("it waits", || run.stderr().contains("waiting"));
            run
        });
        (0..network.nodes().len()).for_each(|member| network.resume(Node::Exchange(member)).unwrap());
        let codes = runs.each_mut().map(|run| run.exit_code());
        assert_ne!(codes, [Some(0); 2]);
        if paths[0] == paths[1] {
            let [first, second] = runs;
            first.succeeds();
            offered(second);
        }
    }
}

#[test]
fn a_run_that_another_has_stopped_before_its_first_row_is_not_resumed_after_it() {
    let network = Network::start(0);
    let _held_up = HeldUp::start(&network, &export(200, true));
    write(&network, "second.csv", &export(300, true));
    publish(&network, &["--resume", "second.csv"]).succeeds();
    offered(publish(&network, &["--resume", "first.csv"]));
}

#[test]
fn the_release_before_s_note_of_an_empty_stream_does_not_block_its_path() {
    let network = Network::start(0);
    let monday = export(200, true);
    let _held_up = HeldUp::start_as(&network, &monday, '~');
    write(&network, "moved.csv", &monday);
    publish(&network, &["--resume", "moved.csv"]).succeeds();
    write(&network, "first.csv", &monday.replace("TIN", "LEAD"));
    publish(&network, &["--resume", "first.csv"]).succeeds();
}

#[test]
fn files_without_trades_are_no_rivals() {
    let network = Network::start(0);
    let held_up = HeldUp::start(&network, &format!("Saturday\n{}", export(0, true)));
    write(&network, "second.csv", &format!("Sunday\n{}", export(0, true)));
    publish(&network, &["--resume", "second.csv"]).succeeds();
    assert!(held_up.gets_through());
}

#[test]
fn a_short_file_is_recognised_when_only_one_of_its_rows_is_published() {
    let network = Network::start(0);
    let export = |first: u32| {
        let rows = String::from_iter((first..40).map(|row| format!("9:{row:02},TIN,{row},1\n")));
        format!("time,symbol,price,qty\n{rows}")
    };
    assert!(HeldUp::start(&network, &export(0)).gets_through());
    write(&network, "second.csv", &export(1));
    offered(publish(&network, &["--resume", "second.csv"]));
}

/// Stopping a rival takes a second seat.
#[test]
#[should_panic = "it waits for a seat"]
fn known_issue_a_run_in_the_last_seat_gets_past_a_dead_rival() {
    let network = Network::start(0);
    let HeldUp { runtime, stream } = HeldUp::start(&network, &export(200, true));
    drop(stream);
    let path = network.publisher_path();
    let file = PublisherFile::load(&path).unwrap();
    let open = |at: u32| runtime.block_on(Publisher::open(&file, &at.to_string(), Start::New)).unwrap();
    let _running = Vec::from_iter((0..63).map(open));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("patience_s = 120", "patience_s = 2"))
        .unwrap();
    write(&network, "second.csv", &export(300, true));
    let mut run = publish(&network, &["--resume", "second.csv"]);
    assert!(run.exit_code() == Some(0), "it waits for a seat");
}

/// A note does not say whether its file has been moved and resumed.
#[test]
#[should_panic = "it is stopped"]
fn known_issue_a_run_of_other_trades_is_left_alone_although_this_path_s_note_names_it() {
    let monday = export(200, true);
    assert!(are_both_published(&monday, &monday.replace("TIN", "LEAD"), "first.csv"), "it is stopped");
}
