//! Every shape of query through the Rust client, in the story that `python/tests/test_shapes.py` has for other clients.

use std::fs;

use futures_util::future::join_all;
use jiff::{Timestamp, ToSpan};
use serde_json::Value;
use tickproof_client::{Client, Cursor, Epoch, Event, FeedFile, Options, Start, load_feed, write_event_json};
use tickproof_core::evidence::{Bundle, Claim, Method};
use tickproof_disk::copy_folder;

use crate::rollbacks::{restart, roll_back};
use crate::support::Network;

const SHAPES: &str = include_str!("../../../../python/tests/shapes.txt");
const STEP: u64 = 10;

/// When a trade was made, and when it was busted.
type Life = (u64, u64);

struct Reader {
    query: String,
    stored: String,
    last: Option<Epoch>,
    rewrites: usize,
}

impl Reader {
    /// Starts again after every result, until it has passed the last of the `lives`.
    async fn check(&mut self, file: &FeedFile, lives: &[Life]) {
        while self.last.is_none_or(|last| file.feed.end_ns(last) <= lives.last().unwrap().0) {
            let mut cursor = Cursor::resume(self.stored.as_bytes(), &file.feed, &[&self.query]).unwrap();
            let mut client = Client::new(file);
            client.subscribe_from(&self.query, cursor.start(0, Start::At(Epoch(0)))).unwrap();
            let mut due = self.last.map(|last| last.0 + STEP);
            let (answer, text) = loop {
                let (event, mut text) = (client.next().await.unwrap(), Vec::new());
                write_event_json(&mut text, &event, None);
                match event {
                    Event::Result { answer, .. } => break (answer, text),
                    Event::Rewritten { .. } => self.rewrites += 1,
                    Event::Skipped { from, to, .. } => {
                        assert!(self.query.ends_with("LATEST ONLY") && due.is_none_or(|due| due == from.0));
                        due = Some(to.0);
                    }
                    _ => {}
                }
            };
            let result: Value = serde_json::from_slice(&text).unwrap();
            let rows = result["rows"].as_array().into_iter().flatten();
            let count = result["size"].as_u64().unwrap_or(rows.flat_map(|row| row["count"].as_u64()).sum());
            let window = answer.start_ns()..answer.end_ns();
            let counted =
                lives.iter().filter(|(made, busted)| window.contains(made) && window.end <= *busted);
            let most = if self.query.ends_with("LAST 3 TRADES") { 3 } else { usize::MAX };
            // A finished bar that was fetched after a bust reflects that.
            let is_bar = self.query.ends_with("BARS") && window.end.is_multiple_of(2_000_000_000);
            let netted = is_bar.then(|| counted.clone().filter(|(_, busted)| *busted == u64::MAX).count());
            let counts = [Some(counted.count().min(most)), netted];
            assert!(counts.contains(&Some(count as usize)), "{}: {result}", self.query);
            // A finished bar takes the place of the result from when it was half done.
            let half_done = is_bar.then(|| answer.epoch().0.saturating_sub(STEP));
            assert!(
                due.is_none_or(|it| it == answer.epoch().0) || due == half_done,
                "{}: {result}",
                self.query
            );
            cursor.pass(0, &answer);
            (self.stored, self.last) = (cursor.to_string(), Some(answer.epoch()));
        }
    }
}

fn publish(network: &Network, trades: usize) -> Vec<Life> {
    let (stream, acks) = (trades.to_string(), format!("acks-{trades}"));
    fs::write(network.dir().join("trades.csv"), format!("symbol,price,qty\n{}", "TIN,1,1\n".repeat(trades)))
        .unwrap();
    network
        .run(&["publish", "--to=publisher.toml", "--stream", &stream, "--acks", &acks, "trades.csv"])
        .succeeds();
    let made =
        |ack| serde_json::from_str::<Value>(ack).unwrap()["time_ns"].as_str().unwrap().parse().unwrap();
    let acks = fs::read_to_string(network.dir().join(acks)).unwrap();
    acks.lines().map(|ack| (made(ack), u64::MAX)).collect()
}

#[test]
#[ignore = "long"]
fn every_shape_resumes_exactly_through_outages_a_bust_and_a_rewrite() {
    let (network, runtime) = (Network::start(1), tokio::runtime::Runtime::new().unwrap());
    let file = load_feed(network.dir().join("feed.toml")).unwrap();
    let [start, end] =
        [-120, 3000].map(|it| (Timestamp::now() + it.seconds()).strftime("%FT%TZ").to_string());
    let shapes = SHAPES.replace("{clock}", &start[11..16]).replace("{start}", &start).replace("{end}", &end);
    let mut readers = Vec::from_iter(shapes.lines().map(|query| {
        let stored = Cursor::new(&file.feed, &[query]).unwrap().to_string();
        Reader { query: query.into(), stored, last: None, rewrites: 0 }
    }));
    let mut check = |lives: &[Life], rewrites| {
        let all = join_all(readers.iter_mut().map(|reader| reader.check(&file, lives)));
        runtime
            .block_on(async { tokio::time::timeout(std::time::Duration::from_secs(120), all).await })
            .unwrap();
        readers.iter().for_each(|reader| assert_eq!(reader.rewrites, rewrites, "{}", reader.query));
    };
    network.operate(&["publishers", "add", "control", "--may-amend", "--out", "control.toml"]).succeeds();
    let kept = publish(&network, 3);
    check(&kept, 0);
    network.operate(&["keys", "rotate"]).succeeds();

    restart(&network, |data, image| copy_folder(data, image).unwrap());
    let bust = format!("action,seq,symbol,was_price,was_qty,was_time_ns\nbust,1,TIN,1,1,{}\n", kept[0].0);
    fs::write(network.dir().join("bust.csv"), bust).unwrap();
    let acks = network.run(&["amend", "bust.csv", "--to=control.toml"]).succeeds().events();
    let busted = file.feed.start_ns(Epoch(acks[0]["epoch"].as_u64().unwrap()));
    check(&[&[(kept[0].0, busted)], &kept[1..], &publish(&network, 2)].concat(), 0);

    restart(&network, roll_back);
    check(&[kept, publish(&network, 4)].concat(), 1);

    // The last shape is a list, which quotes prove to a client that stays connected.
    let _runtime = runtime.enter();
    let mut client = Client::with(Options { record: true, ..Options::new(&file) });
    client.subscribe(shapes.lines().last().unwrap()).unwrap();
    let (mut counts, mut is_quoted) = (Vec::new(), false);
    while !(is_quoted && counts.ends_with(&[12, 12])) {
        let (event, mut text) = (runtime.block_on(client.next()).unwrap(), Vec::new());
        write_event_json(&mut text, &event, None);
        let result: Value = serde_json::from_slice(&text).unwrap();
        counts.extend(result["rows"][0]["count"].as_u64());
        assert!(counts.iter().all(|count| (7..=12).contains(count)) && counts.len() < 60, "{counts:?}");
        let recorded = client.take_recording();
        is_quoted = Bundle::new(&recorded)
            .flatten()
            .any(|claim| matches!(claim, Claim::Update { update, .. } if update.method == Method::Quotes));
        if counts.len() == 2 && matches!(event, Event::Result { .. }) {
            publish(&network, 5);
        }
    }
}
