//! Saves memory where all the queries are known before the trades.

use anyhow::Result;
use foldhash::HashMap;
use tickproof_core::Feed;

use super::Oracle;
use super::question::Question;
use super::store::Run;

/// The only queries that will be asked.
#[derive(Default)]
pub(super) struct Needs {
    /// Each text's place in `questions`.
    places: HashMap<String, usize>,
    questions: Vec<Question>,
    /// The places of the questions that may read single trades, by the symbols that they name.
    by_symbol: HashMap<String, Vec<usize>>,
    /// The same for those that name none.
    of_all: Vec<usize>,
}

impl Oracle {
    /// Answers only these queries, and keeps just the tallies of trades that none of them reads singly.
    pub fn for_queries<'a>(feed: &Feed, queries: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let (oracle, mut needs) = (Self::new(feed), Needs::default());
        for query in queries {
            if !needs.has(query) {
                needs.add(query, oracle.read(query)?);
            }
        }
        // Any trade may be amended, and its run is then tallied again.
        let keeps_all = needs.questions.iter().any(|question| question.nets);
        Ok(Self { needs: (!keeps_all).then_some(needs), ..oracle })
    }
}

impl Needs {
    pub fn has(&self, query: &str) -> bool {
        self.places.contains_key(query)
    }

    pub fn trim(&self, symbol: &str, run: &mut Run) {
        let places = self.by_symbol.get(symbol).into_iter().flatten().chain(&self.of_all);
        run.trim(places.map(|place| &self.questions[*place]));
    }

    fn add(&mut self, query: &str, question: Question) {
        let place = self.questions.len();
        if question.lists_trades() || !question.price.is_empty() || !question.qty.is_empty() {
            match question.symbol_lists.first() {
                Some(list) => {
                    list.iter().for_each(|it| self.by_symbol.entry(it.clone()).or_default().push(place))
                }
                None => self.of_all.push(place),
            }
        }
        self.places.insert(query.into(), place);
        self.questions.push(question);
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, Epoch, Price, PublicKey, Qty, Seq, Side, Submission};

    use super::*;

    const FEED: Feed =
        Feed { id: Digest([0; 32]), root_key: PublicKey([0; 32]), genesis_ns: 0, epoch_ns: 100_000_000 };
    const UNIT: u64 = 1_000_000_000;

    /// Three symbols trade 200 times in each of 20 epochs, at prices that rise from 0 to 24.
    fn filled(oracle: Oracle) -> Oracle {
        oracle.record((0..4000).map(|n| {
            let (symbol, side) = (["A", "B", "C"][n as usize % 3], [Side::Buy, Side::Sell][n as usize % 2]);
            let (price, qty) = (Price(((n / 200 + n % 5) * UNIT) as i64), Qty((1 + n % 97) * UNIT));
            (Seq(n + 1), n * 500_000, Submission { symbol, price, qty, side, reference: Default::default() })
        }));
        oracle
    }

    #[test]
    fn it_answers_its_queries_as_a_whole_oracle_does_and_refuses_others() {
        let (whole, epochs) = (filled(Oracle::new(&FEED)), Vec::from_iter((0..20).map(Epoch)));
        let filters =
            ["side = 'buy'", "qty > 90", "qty < 5", "price > 20", "price < 9 AND qty > 50", "price = 12"];
        let of = |columns, symbols| {
            filters.map(|filter| format!("SELECT {columns} FROM trades WHERE {symbols}{filter} WINDOW 1s"))
        };
        let named = "symbol IN ('A', 'B') AND ";
        let queries = [of("*", ""), of("*", named), of("count, vwap, open", ""), of("close", named)].concat();
        for queries in queries.chunks(1).chain(queries.windows(3)) {
            let oracle = filled(Oracle::for_queries(&FEED, queries.iter().map(String::as_str)).unwrap());
            for query in queries {
                assert_eq!(
                    oracle.expected(query, &epochs).unwrap(),
                    whole.expected(query, &epochs).unwrap(),
                    "{query}"
                );
            }
            assert!(oracle.expected("SELECT * FROM trades WINDOW 1s", &epochs).is_err());
        }
    }

    #[test]
    fn a_symbol_that_is_asked_for_often_gives_the_same_results_and_takes_later_trades() {
        let (oracle, epochs) = (filled(Oracle::new(&FEED)), Vec::from_iter((12..21).map(Epoch)));
        let queries = ["", " AND side = 'buy'", " AND price > 20", " AND qty > 90", " AND kind = 'other'"]
            .map(|and| {
                format!("SELECT count, vwap, open, prev_close FROM trades WHERE symbol = 'A'{and} WINDOW 1s")
            });
        let ask = || queries.each_ref().map(|query| oracle.expected(query, &epochs).unwrap());
        let first = ask();
        assert!((0..100).all(|_| ask() == first));
        let trade = Submission { symbol: "A", price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
        oracle.record([(Seq(4001), 2 * UNIT, trade)]);
        assert_ne!(ask()[0], first[0]);
    }

    #[test]
    fn it_keeps_only_the_trades_that_are_read_singly() {
        let kept = |query| {
            let oracle = filled(Oracle::for_queries(&FEED, [query]).unwrap());
            let all = Question::read("SELECT * FROM trades WINDOW 1s", &FEED).unwrap();
            oracle.sorted().runs("A", &(0..20)).map(|(_, run)| run.matches(&all).count()).sum::<usize>()
        };
        assert_eq!(kept("SELECT * FROM trades WINDOW 1s"), 1334);
        assert_eq!(kept("SELECT * FROM trades WHERE qty >= 97 WINDOW 1s"), 14);
        assert_eq!(kept("SELECT * FROM trades WHERE symbol = 'B' WINDOW 1s"), 0);
        assert_eq!(kept("SELECT vwap FROM trades WHERE price < 99 WINDOW 1s"), 0);
    }
}
