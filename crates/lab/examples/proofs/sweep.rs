//! Every shape of query: columns, by filters, by one, many or all symbols, by steps.

use anyhow::Result;
use rayon::prelude::*;
use tickproof_core::codec::Put;
use tickproof_core::{Answer, Content, Epoch, Value};
use tickproof_forest::Prover;
use tickproof_lab::market::{Market, MarketSpec, Random};
use tickproof_lab::workload::{Group, Template};

use crate::seat::Seat;
use crate::tape::{EPOCH_MS, Tape};

const HISTORY_EPOCHS: u64 = 640;
const EPOCHS: u64 = 110;
/// A shape is given up once one result takes this much.
const MOST_BYTES: usize = 40 << 20;

const COLUMNS: [&str; 4] = ["*", "count, vwap", "close, volume", "open, high, low, close"];
const FILTERS: [&str; 6] = [
    "",
    "side = 'buy'",
    "qty >= {qty 0.7 0.995}",
    "qty >= {qty 0.9998 0.99999}",
    "price > {price -0.002 0.002}",
    "price > {price -0.002 0.002} AND qty >= {qty 0.7 0.995}",
];
/// The condition on symbols, whether rows are by symbol, and how many subscribers draw it.
const SCOPES: [(&str, bool, u64); 5] = [
    ("symbol = {symbol}", false, 24),
    ("symbol IN ({symbols 20 20})", true, 3),
    ("symbol IN ({symbols 20 20})", false, 3),
    ("", true, 1),
    ("", false, 1),
];
const STEPS: [&str; 3] = ["100ms", "1s", "10s"];

struct Shape {
    text: String,
    seats: Vec<Seat>,
    /// For first and later results: how many, the bytes of their proofs, and those of their answers.
    totals: [[usize; 3]; 2],
}

fn shapes(tape: &Tape) -> Result<Vec<Shape>> {
    let mut shapes = Vec::new();
    let all = COLUMNS.iter().flat_map(|columns| FILTERS.iter().map(move |filter| (columns, filter)));
    for ((columns, filter), (symbols, grouped, seats)) in
        all.flat_map(|pair| SCOPES.map(|scope| (pair, scope)))
    {
        // A list of most of the market's trades is as large as its proof, and would take all the memory.
        if *columns == "*" && (grouped || (symbols.is_empty() && !filter.contains("0.9998"))) {
            continue;
        }
        let conditions =
            Vec::from_iter([symbols, filter].into_iter().filter(|part| !part.is_empty())).join(" AND ");
        let (name, group) = if grouped { ("symbol, ", " GROUP BY symbol") } else { ("", "") };
        let filter = if conditions.is_empty() { conditions } else { format!(" WHERE {conditions}") };
        for step in STEPS {
            let text = format!("SELECT {name}{columns} FROM trades{filter}{group} WINDOW 60s EVERY {step}");
            let template = Template::new(
                &toml::from_str::<Group>(&format!("share = 1.0\nquery = \"{text}\""))?.interest(),
                &tape.market,
            )?;
            let seat = |number| {
                let query = template.draw(
                    &tape.market,
                    (HISTORY_EPOCHS * EPOCH_MS) as i64,
                    &mut Random::keyed(1, number),
                );
                Seat::new(&tape.feed, &[query], Epoch(HISTORY_EPOCHS + number % 10))
            };
            shapes.push(Shape {
                seats: (0..seats).map(seat).collect::<Result<_>>()?,
                text,
                totals: Default::default(),
            });
        }
    }
    Ok(shapes)
}

/// The bytes of a result as a broker could send it: its numbers as varints without trailing zeros, and its names.
fn bare_bytes(answer: &Answer) -> usize {
    let mut out = vec![0; 2];
    match answer.content() {
        Content::Trades(change) => out.resize(2 + 8 * change.added.len(), 0),
        Content::Rows(rows) => {
            for (_, value) in rows.iter().flat_map(|row| row.values()) {
                match value {
                    Value::Null => out.push(0),
                    Value::Symbol(name) => out.put_blob(name.as_bytes()),
                    Value::Count(count) => out.put_varint(count),
                    Value::Decimal(decimal) => {
                        let tenth = |units: &tickproof_core::I256| {
                            (*units != 0 && units % 10 == 0).then(|| units / 10)
                        };
                        std::iter::successors(Some(decimal.units), tenth)
                            .last()
                            .into_iter()
                            .for_each(|units| out.put_wide_signed(units));
                    }
                }
            }
        }
    }
    out.len()
}

pub fn run(symbols: u32) -> Result<()> {
    let mut tape = Tape::new(
        Market::new(&MarketSpec { symbols, rate: 100_000, ..MarketSpec::default() }, 1)?,
        HISTORY_EPOCHS,
    )?;
    let (mut shapes, keyring) = (shapes(&tape)?, tape.keyring()?);
    for _ in 0..EPOCHS {
        let view = tape.forest.extend(tape.next_body().0, Vec::new(), &tape.signer)?;
        shapes.par_iter_mut().try_for_each_init(Prover::default, |prover, shape| -> Result<()> {
            for seat in shape.seats.iter_mut().filter(|seat| seat.is_due(&view)) {
                let cursor = seat.subscriptions[0].cursor();
                let (bytes, _) = seat.prove(&view, prover, MOST_BYTES)?;
                let (answers, totals) =
                    (seat.verify(&keyring)?.0, &mut shape.totals[usize::from(cursor.known > cursor.first)]);
                let added = [answers.len(), bytes, answers.iter().map(bare_bytes).sum()];
                totals.iter_mut().zip(added).for_each(|(total, added)| *total += added);
            }
            Ok(())
        })?;
    }
    for (kind, name) in ["first", "later"].into_iter().enumerate() {
        let ratio = |shape: &Shape| shape.totals[kind][1] / shape.totals[kind][2].max(1);
        shapes.sort_by_key(|shape| std::cmp::Reverse(ratio(shape)));
        for shape in &shapes {
            let [results, bytes, bare] = shape.totals[kind].map(|total| total.max(1));
            println!("{name}\t{}\t{}\t{}\t{}", ratio(shape), bytes / results, bare / results, shape.text);
        }
    }
    Ok(())
}
