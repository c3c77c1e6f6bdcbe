//! Proofs of a doctored history, and genuine proofs of the wrong thing.

use std::collections::HashSet;

use tickproof_core::codec::Encoded;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::{Digest, Epoch, Feed, Price, Qty, Rejection, Seq, Side, Trade};

use crate::history::{EPOCHS, FIRST, MOMENTS, QUERIES, TARGET, history, trades};
use crate::random::{self, EPOCH_NS};
use crate::world::{Client, World, update};

/// Offers updates to one subscriber, which must reject each or still be exact to the end of the feed.
pub struct Trial<'a> {
    client: Client<'a>,
    before: Client<'a>,
    head: u64,
}

impl<'a> Trial<'a> {
    pub fn new(client: Client<'a>, head: u64) -> Self {
        Self { before: client.clone(), client, head }
    }

    pub fn offer(&mut self, update: &Update<'_>) -> Result<(), Rejection> {
        self.client.offer(self.head, update)?;
        let mut persuaded = std::mem::replace(&mut self.client, self.before.clone());
        persuaded.fail_over();
        persuaded.follow(EPOCHS - 1).assert_exact();
        Ok(())
    }

    /// Checks that the rejections have left no trace, so that the honest relay can go on where it was.
    pub fn finish(mut self) {
        self.client.catch_up(self.head).follow(EPOCHS - 1).assert_exact();
    }
}

/// Changes a history, given the position of the target's forty trades at some moment.
type Doctoring = fn(&mut Vec<Trade>, usize);

const DOCTORINGS: [(&str, Doctoring); 19] = [
    ("drop the first match", |trades, at| _ = trades.remove(at)),
    ("drop the last match", |trades, at| _ = trades.remove(at + 39)),
    ("drop every match of an epoch", |trades, at| _ = trades.drain(at..at + 40)),
    ("drop an epoch", |trades, at| {
        let epoch = trades[at].time_ns / EPOCH_NS;
        trades.retain(|trade| trade.time_ns / EPOCH_NS != epoch);
    }),
    ("drop the symbol", |trades, _| trades.retain(|trade| &*trade.symbol != TARGET)),
    ("drop everything", |trades, _| trades.clear()),
    ("invent a trade", |trades, at| trades.insert(at, Trade { price: Price(1 << 40), ..trades[at].clone() })),
    ("repeat a trade", |trades, at| trades.insert(at + 39, trades[at + 39].clone())),
    ("alter the price", |trades, at| trades[at].price.0 += 1_000_000_000),
    ("alter the quantity", |trades, at| trades[at].qty.0 += 1_000_000_000),
    ("alter the side", |trades, at| trades[at].side = Side::Sell),
    ("alter the time", |trades, at| trades[at].time_ns += 1),
    ("alter the ref", |trades, at| trades[at].reference = "x".into()),
    ("alter the symbol", |trades, at| trades[at].symbol = "A".into()),
    ("move a trade to the epoch before", |trades, at| trades[at].time_ns -= 1),
    ("reorder two trades", |trades, at| {
        let (one, other) = (trades[at].clone(), trades[at + 1].clone());
        (trades[at], trades[at + 1]) =
            (Trade { time_ns: one.time_ns, ..other }, Trade { time_ns: other.time_ns, ..one });
    }),
    ("change prices so that the totals stay", |trades, at| {
        trades[at].price.0 += 1_000_000_000;
        trades[at + 3].price.0 -= 1_000_000_000;
    }),
    ("move volume between leaves", |trades, at| {
        (trades[at].qty, trades[at + 34].qty) = (Qty(8_000_000_000), Qty(7_000_000_000));
    }),
    ("exchange the names of two symbols", |trades, _| {
        for trade in trades.iter_mut().filter(|trade| &*trade.symbol != "A") {
            trade.symbol = if &*trade.symbol == TARGET { "C" } else { TARGET }.into();
        }
    }),
];

/// Genuine proofs with one stretch of false bytes, which is how a liar keeps the genuine hashes around its data:
/// each run of bytes that differ, and all before or after it. Also all the runs that are too short for a digest
/// at once, as when volume moves between siblings whose parent's total and digests stay.
fn splices(genuine: &[u8], false_one: &[u8]) -> HashSet<Vec<u8>> {
    let mut splices = HashSet::new();
    let shared = genuine.len().min(false_one.len());
    // Lined up at their starts, and at their ends.
    for (skip, false_skip) in [(0, 0), (genuine.len() - shared, false_one.len() - shared)] {
        let differs = |at: &usize| genuine[skip + at] != false_one[false_skip + at];
        let differing: Vec<usize> = (0..shared).filter(differs).collect();
        let (runs, mut labelled) = (differing.chunk_by(|left, right| right - left < 4), genuine.to_vec());
        for at in runs.clone().filter(|run| run.len() < 24).flatten() {
            labelled[skip + at] = false_one[false_skip + at];
        }
        splices.insert(labelled);
        for run in runs.take(40) {
            let (start, end) = (run[0], run[run.len() - 1] + 1);
            let (before, after) = (&genuine[..skip + start], &genuine[skip + end..]);
            splices.insert([before, &false_one[false_skip + start..false_skip + end], after].concat());
            splices.insert([before, &false_one[false_skip + start..]].concat());
            splices.insert([&false_one[..false_skip + end], after].concat());
        }
    }
    splices.remove(genuine);
    splices
}

#[test]
#[ignore = "long"]
fn no_doctored_history_verifies_whole_or_spliced_into_the_genuine_proof() {
    let history = history();
    let world = World::new(&history, EPOCHS);
    for moment in MOMENTS {
        let at = history.partition_point(|trade| trade.time_ns < world.feed.start_ns(Epoch(moment.epoch)));
        let mut trials = QUERIES.map(|query| Trial::new(moment.subscriber(&world, query), moment.head));
        for (name, doctor) in DOCTORINGS {
            let mut doctored = history.clone();
            doctor(&mut doctored, at);
            (1..).zip(&mut doctored).for_each(|(seq, trade)| trade.seq = Seq(seq));
            let fork = World::new(&doctored, moment.head + 1);
            for trial in &mut trials {
                // A stream remembers spans of its own history, so the liar's has followed the fork.
                let [genuine, lie] = [&trial.client, &moment.subscriber(&fork, trial.client.query)]
                    .map(|client| client.peek(&client.world.views[moment.head as usize]).unwrap());
                let (genuine, lie) = (update(&genuine), update(&lie));
                // The table of totals says nothing of some changes, so it can be true of both histories.
                let rejected = trial.offer(&lie).is_err();
                assert!(rejected || lie == genuine, "{name} at {moment:?}: {}", trial.client.query);
                for proof in splices(genuine.proof, lie.proof) {
                    assert!(
                        trial.offer(&Update { proof: &proof, ..lie }).is_err(),
                        "{name} at {moment:?}: {}",
                        trial.client.query
                    );
                }
            }
        }
        trials.into_iter().for_each(Trial::finish);
    }
}

/// The doctorings above are renumbered, so they leave this field out.
#[test]
fn other_sequence_numbers_are_rejected() {
    let (world, mut shifted) = (World::new(&history(), EPOCHS), history());
    shifted.iter_mut().for_each(|trade| trade.seq.0 += 1);
    let fork = World::new(&shifted, EPOCHS);
    for (moment, query) in MOMENTS.iter().flat_map(|moment| QUERIES.map(|query| (moment, query))) {
        let mut trial = Trial::new(moment.subscriber(&world, query), moment.head);
        let [genuine, lie] = [&trial.client, &moment.subscriber(&fork, query)]
            .map(|client| client.peek(&client.world.views[moment.head as usize]).unwrap());
        let (genuine, lie) = (update(&genuine), update(&lie));
        for proof in splices(genuine.proof, lie.proof) {
            assert!(trial.offer(&Update { proof: &proof, ..lie }).is_err(), "{query} at {moment:?}");
        }
        assert!(
            trial.offer(&lie).is_err() || (lie == genuine && !query.contains('*')),
            "{query} at {moment:?}"
        );
        trial.finish();
    }
}

#[test]
fn a_genuine_answer_to_another_question_is_rejected() {
    let world = World::new(&history(), EPOCHS);
    let changes = [
        ("'B'", "'C'"),
        ("'B'", "'BB'"),
        ("IN ('AA', 'B')", "= 'AA'"),
        ("price > 101", "price > 106"),
        ("qty >= 7", "qty >= 10"),
        ("FROM trades GROUP", "FROM trades WHERE symbol IN ('A', 'C') GROUP"),
        ("FROM trades WINDOW", "FROM trades WHERE symbol = 'B' WINDOW"),
        ("SELECT *", "SELECT count"),
    ];
    for (moment, query) in MOMENTS.iter().flat_map(|moment| QUERIES.map(|query| (moment, query))) {
        let mut trial = Trial::new(moment.subscriber(&world, query), moment.head);
        let view = &world.views[moment.head as usize];
        let honest = trial.client.peek(view).unwrap();
        let near = changes.iter().map(|(old, new)| query.replace(old, new));
        for other in near.chain(QUERIES.map(str::to_owned)).chain([query.replace("10s", "9s")]) {
            let frame = moment.subscriber(&world, &other).peek(view).unwrap();
            let Update { method, proof, .. } = update(&frame);
            // Some proofs serve several queries, and are then the very proof that an honest relay sends.
            let relabelled = Update { method, proof, ..update(&honest) };
            let mut resumed = trial.client.clone();
            resumed.fail_over();
            let is_honest =
                [&honest, &resumed.peek(view).unwrap()].iter().any(|frame| update(frame) == relabelled);
            assert_eq!(trial.offer(&relabelled).is_ok(), is_honest, "{other} for {query} at {moment:?}");
            _ = trial.offer(&update(&frame));
        }
        trial.finish();
    }
}

#[test]
fn a_genuine_answer_for_another_epoch_or_base_is_rejected() {
    let world = World::new(&history(), EPOCHS);
    for query in QUERIES {
        let mut client = world.subscribe(query, FIRST);
        let mut frames = Vec::new();
        for _ in 0..5 {
            let due = client.subscription.due().0;
            frames.push((client.clone(), due, client.peek(&world.views[due as usize]).unwrap()));
            client.catch_up(due);
        }
        for (client, due, honest) in &frames {
            let (mut client, honest) = (client.clone(), update(honest));
            for (_, other_due, other) in frames.iter().filter(|(_, other, _)| other != due) {
                let other @ Update { method, proof, .. } = update(other);
                for head in [*due, *other_due] {
                    assert!(matches!(client.offer(head, &other), Err(Rejection::OutOfPlace { .. })));
                    assert!(client.offer(head, &Update { method, proof, ..honest }).is_err(), "{query}");
                    // A page's bars prove all its epochs, so this can be a true catch-up.
                    _ = Trial::new(client.clone(), head).offer(&Update { from: honest.from, ..other });
                }
                assert!(client.offer(*other_due, &honest).is_err(), "{query}");
            }
            client.follow(EPOCHS - 1).assert_exact();
        }
    }
}

#[test]
fn a_recreated_feed_with_the_same_keys_epochs_and_trades_is_another_feed() {
    let (world, twin) = (World::new(&history(), EPOCHS), Feed { id: Digest([2; 32]), ..random::feed() });
    let twin = World::on(twin, &history(), EPOCHS);
    for query in QUERIES {
        let mut client = world.subscribe(query, FIRST);
        let frame = client.peek(&twin.views[FIRST as usize]).unwrap();
        assert_eq!(
            client.subscription.apply(twin.head(FIRST), &update(&frame)),
            Err(Rejection::BadSignature)
        );
    }
}

#[test]
fn nothing_matched_needs_a_proof_like_any_other_answer() {
    let world = World::new(&history(), EPOCHS);
    for (moment, query) in MOMENTS.iter().flat_map(|moment| QUERIES.map(|query| (moment, query))) {
        let mut trial = Trial::new(moment.subscriber(&world, query), moment.head);
        let honest = trial.client.peek(&world.views[moment.head as usize]).unwrap();
        // No bytes, no lanes, and the signed root with nothing opened.
        let root = world.head(moment.head).head().directory.to_bytes();
        for proof in [&[][..], &[0], &root, &[&[0], &root[..]].concat()] {
            for method in [Method::Trees, Method::Held, Method::Table] {
                assert!(trial.offer(&Update { method, proof, ..update(&honest) }).is_err(), "{query}");
            }
        }
        trial.finish();
    }
}

#[test]
fn the_only_match_cannot_be_hidden_behind_a_neighbour() {
    let world = World::new(&trades(&["1 A 1 1", "1 B 1 1", "1 C 1 1"]), 2);
    for absent in ["AA", "BB", "!", "A", "C"] {
        let query = |symbol| format!("SELECT * FROM trades WHERE symbol = '{symbol}' WINDOW 1s");
        let frame = world.subscribe(&query(absent), 1).peek(&world.views[1]).unwrap();
        assert!(world.subscribe(&query("B"), 1).offer(1, &update(&frame)).is_err(), "{absent}");
    }
}

#[test]
fn stamps_that_the_signed_stint_does_not_follow_are_no_padding() {
    let world = World::stamped(&trades(&["5 A 1 1", "12 A 2 1"]), 20);
    for selection in [
        "count FROM trades",
        "symbol, count FROM trades GROUP BY symbol",
        "count FROM trades WHERE symbol = 'A' AND symbol = 'B'",
    ] {
        let query = format!("SELECT {selection} WINDOW 1s");
        let mut client = world.subscribe(&query, 19);
        let frame = client.peek(&world.views[19]).unwrap();
        let honest = update(&frame);
        let padded = [&[0xff; 8][..], b"any 24 bytes of my own. ", honest.proof].concat();
        assert!(
            matches!(client.offer(19, &Update { proof: &padded, ..honest }), Err(Rejection::Shape(_))),
            "{query}"
        );
        assert_eq!(client.offer(19, &honest), Ok(()));
    }
}
