//! A file of trades and its acknowledgements, from which the oracle works out what `watch` must print.

use std::fmt::Write as _;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tickproof_core::{Epoch, Feed, FeedFile, Price, Qty, Seq, Side, Trade};
use tickproof_lab::market::Random;
use tickproof_lab::oracle::{Cell, Oracle, Outcome};

use super::{Run, tickproof, wait_until};

/// One of each way to prove a result. The first counts every trade, so none can be lost or doubled unseen.
/// Quotes prove the list of symbols, and movers prove the alert while its symbol is calm.
pub const QUERIES: [&str; 6] = [
    "SELECT count, volume, turnover FROM trades WINDOW 1h",
    "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 2s",
    "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 3s EVERY 500ms",
    "SELECT open, high, low, close FROM trades WHERE qty >= 2 AND side = 'buy' WINDOW 1s EVERY 200ms",
    "SELECT symbol, open, high, low, last, prev_close, volume FROM trades WHERE symbol IN ('GOLD', 'TIN') \
     GROUP BY symbol SINCE '00:00 UTC'",
    "SELECT * FROM trades WHERE symbol = 'TIN' AND price < 9000 WINDOW 2s",
];

/// One row in so many sets off the alert. At a scene's rate that leaves movers half of the time.
const PLUNGE_ROWS: usize = 4000;

/// The only publisher of a cluster. Its files are `trades.csv` and `acks.jsonl` in the cluster's folder.
pub struct Ledger {
    dir: PathBuf,
    feed: Feed,
    /// Without their sequence numbers and times.
    rows: Vec<Trade>,
}

impl Ledger {
    /// Writes the file.
    pub fn new(dir: &Path, rows: usize) -> Self {
        let mut random = Random::keyed(7, 0);
        let rows = (1..=rows).map(|row| Trade {
            seq: Seq(0),
            time_ns: 0,
            symbol: ["COPPER", "GOLD", "TIN"][random.below(3) as usize].into(),
            price: Price(random.between(36_390, 36_410) as i64 * 250_000_000),
            qty: Qty(random.below(10) * 500_000_000),
            side: Side::ALL[random.below(3) as usize],
            kind: Default::default(),
            reference: format!("row {row}").into(),
        });
        let feed = fs::read_to_string(dir.join("feed.toml")).unwrap().parse::<FeedFile>().unwrap().feed;
        let mut ledger = Self { dir: dir.into(), feed, rows: rows.collect() };
        for row in ledger.rows.iter_mut().skip(PLUNGE_ROWS / 2).step_by(PLUNGE_ROWS) {
            (row.symbol, row.price) = ("TIN".into(), Price(8_900_000_000_000));
        }
        fs::write(dir.join("trades.csv"), ledger.csv(ledger.rows.len())).unwrap();
        ledger
    }

    /// The header and the first `rows` rows.
    pub fn csv(&self, rows: usize) -> String {
        let mut csv = "symbol,price,qty,side,ref\n".to_string();
        for Trade { symbol, price, qty, side, reference, .. } in &self.rows[..rows] {
            writeln!(csv, "{symbol},{price},{qty},{},{reference}", side.name().unwrap_or("")).unwrap();
        }
        csv
    }

    /// Starts `publish` with `--acks`, in the stream `trades` unless `args` name another. The last of them is the input.
    pub fn publish(&self, args: &[&str]) -> Run {
        let stream = if args.contains(&"--stream") { &[][..] } else { &["--stream", "trades"] };
        tickproof(
            &self.dir,
            &[&["publish", "--to", "publisher.toml", "--acks", "acks.jsonl"], stream, args].concat(),
        )
    }

    /// The whole lines of the acknowledgement file.
    pub fn acks(&self) -> Vec<Value> {
        let text = fs::read_to_string(self.dir.join("acks.jsonl")).unwrap_or_default();
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| serde_json::from_str(line).expect(line)).collect()
    }

    /// Waits for more acknowledgements than there are now.
    #[track_caller]
    pub fn wait_for_more(&self) {
        let length = || fs::metadata(self.dir.join("acks.jsonl")).map_or(0, |metadata| metadata.len());
        let before = length();
        wait_until("more trades are acknowledged", || length() > before);
    }

    /// The acknowledged trades, after checking that each row became one trade, in order.
    #[track_caller]
    pub fn trades(&self) -> Vec<Trade> {
        let acks = self.acks();
        let mut last_ns = 0;
        let trade = |(index, ack): (usize, &Value)| {
            let (row, time_ns) = (index as u64 + 1, ack["time_ns"].as_str().unwrap().parse().unwrap());
            let epoch = self.feed.epoch_at(time_ns).unwrap().0;
            assert_eq!(*ack, json!({"row": row, "seq": row, "time_ns": time_ns.to_string(), "epoch": epoch}));
            assert!(std::mem::replace(&mut last_ns, time_ns) <= time_ns, "time went back at row {row}");
            Trade { seq: Seq(row), time_ns, ..self.rows[index].clone() }
        };
        acks.iter().enumerate().map(trade).collect()
    }

    /// Waits until `watch` has passed the last trade, and checks all that it printed.
    #[track_caller]
    pub fn check_watch(&self, watch: &mut Run) {
        self.wait_for_end(watch);
        self.check(&watch.events());
    }

    /// Waits until each query has a result that comes after the last trade.
    #[track_caller]
    pub fn wait_for_end(&self, watch: &mut Run) {
        let last = self.acks().last().unwrap()["epoch"].as_u64().unwrap();
        for query in 0..QUERIES.len() {
            watch.wait_for_event("every query passes the last trade", |event| {
                event["event"] == "result" && event["query"] == query && event["epoch"].as_u64() > Some(last)
            });
        }
    }

    /// Checks that each query's results are exact and one step apart.
    #[track_caller]
    pub fn check(&self, events: &[Value]) {
        let (trades, oracle) = (self.trades(), Oracle::new(&self.feed));
        oracle.record_trades(&trades);
        for (number, query) in QUERIES.iter().enumerate() {
            let results = results(events, number);
            let (first, step) = (results[0]["epoch"].as_u64().unwrap(), oracle.step(query).unwrap());
            let epochs: Vec<_> = (0..results.len() as u64).map(|index| Epoch(first + index * step)).collect();
            let expected = oracle.expected(query, &epochs).unwrap();
            for ((result, epoch), expected) in results.into_iter().zip(epochs).zip(expected) {
                assert_eq!(result["epoch"], epoch.0, "{query}");
                assert_eq!(result["end_ns"], self.feed.end_ns(epoch).to_string());
                for (field, value) in fields(query, expected, &trades).as_object().unwrap() {
                    assert_eq!(
                        result.get(field).unwrap_or(&false.into()),
                        value,
                        "{field} at {epoch} of {query}"
                    );
                }
            }
        }
    }
}

/// One query's results.
pub fn results(events: &[Value], query: usize) -> Vec<&Value> {
    events.iter().filter(|event| event["event"] == "result" && event["query"] == query).collect()
}

/// The JSON fields that stand for an outcome.
fn fields(query: &str, outcome: Outcome, trades: &[Trade]) -> Value {
    match outcome {
        Outcome::Telling(..) => unreachable!("the ledger records no amendment"),
        Outcome::Cells(cells) => {
            let columns: Vec<_> = query["SELECT ".len()..query.find(" FROM").unwrap()].split(", ").collect();
            let value = |cell: &Cell| match cell {
                Cell::Null => Value::Null,
                Cell::Symbol(symbol) => json!(symbol),
                Cell::Count(count) => json!(count),
                Cell::Decimal(decimal) => json!(decimal.to_string()),
            };
            let row = |row: &[Cell]| columns.iter().copied().zip(row.iter().map(value)).collect::<Value>();
            json!({"rows": cells.chunks(columns.len()).map(row).collect::<Value>()})
        }
        Outcome::Trades { reset, expired, size, added } => {
            let added = added.iter().map(|mark| {
                let trade = &trades[mark.seq as usize - 1];
                json!({
                    "seq": mark.seq, "time_ns": trade.time_ns.to_string(), "symbol": *trade.symbol,
                    "price": trade.price.to_string(), "qty": trade.qty.to_string(),
                    "side": trade.side.name(), "ref": *trade.reference,
                })
            });
            json!({"reset": reset, "expired": expired, "size": size, "added": added.collect::<Value>()})
        }
    }
}
