//! A publisher and a subscriber at work, for faults to hit.

use std::path::Path;

use serde_json::Value;

use super::{Ledger, QUERIES, Run};

/// At [`RATE`], more than any test lasts, so that every fault hits a live publisher.
const ROWS: usize = 60_000;
const RATE: &str = "400";

pub struct Scene {
    pub watch: Run,
    pub ledger: Ledger,
    publish: Run,
}

impl Scene {
    /// Starts publishing in a cluster's folder, and then calls `watch`.
    pub fn start(dir: &Path, watch: impl FnOnce() -> Run) -> Self {
        let ledger = Ledger::new(dir, ROWS);
        let publish = ledger.publish(&["--rate", RATE, "trades.csv"]);
        ledger.wait_for_more();
        Self { watch: watch(), ledger, publish }
    }

    /// Waits until a new trade is acknowledged, and every query has a fresh result that comes after it.
    #[track_caller]
    pub fn wait_until_live(&mut self) {
        self.ledger.wait_for_more();
        let newest = self.ledger.acks().last().unwrap()["epoch"].as_u64();
        for query in 0..QUERIES.len() {
            self.watch.wait_for_event("every query is fresh", |event| {
                event["query"] == query && event["fresh"] == true && event["epoch"].as_u64() > newest
            });
        }
    }

    /// Who sent the last result.
    pub fn relay_in_use(&self) -> String {
        let last = self.watch.events().into_iter().rfind(|event| event["event"] == "result");
        last.unwrap()["relay"].as_str().unwrap().into()
    }

    /// Publishes the rest at once. Returns the ledger and all that `watch` printed until then.
    #[track_caller]
    pub fn finish_unchecked(mut self) -> (Ledger, Vec<Value>) {
        self.publish.killed();
        self.ledger.publish(&["--resume", "trades.csv"]).succeeds();
        assert_eq!(self.ledger.acks().len(), ROWS);
        self.ledger.wait_for_end(&mut self.watch);
        (self.ledger, self.watch.events())
    }

    /// Publishes the rest, checks every acknowledgement and result, and returns the other events.
    #[track_caller]
    pub fn finish(self) -> Vec<Value> {
        let (ledger, mut events) = self.finish_unchecked();
        ledger.check(&events);
        events.retain(|event| event["event"] != "result");
        events
    }
}
