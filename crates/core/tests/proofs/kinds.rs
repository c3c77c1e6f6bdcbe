//! Kinds of trade: each shape of query counts just the kinds that it names, and no relay can mix them.

use std::collections::HashSet;

use rand::prelude::*;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::proof::{lane::leaf_digest, name::SignedName, totals::Totals};
use tickproof_core::{Digest, Epoch, Rejection, Seq, Series, Symbol, Trade, TradeKind};
use tickproof_forest::Body;

use crate::bundles::serve_at_random;
use crate::history::{EPOCHS, FIRST, QUERIES, busy_history};
use crate::properties::{for_drawn, reopen_and_restore, serve_and_cut};
use crate::random;
use crate::world::{World, bundle, take_bundles, update};

fn for_markets(count: u64, test: impl FnMut(&mut StdRng, &World, &[String])) {
    for_drawn(count, random::market_of_kinds, random::query_of_kinds, test);
}

/// Every third trade is odd, and all of D's are blocks.
pub fn history() -> Vec<Trade> {
    let kind = |trade: &Trade| match (&*trade.symbol, trade.seq.0 % 3) {
        ("D", _) => "block",
        (_, 0) => "odd",
        _ => "",
    };
    busy_history().into_iter().map(|trade| Trade { kind: kind(&trade).parse().unwrap(), ..trade }).collect()
}

#[test]
fn every_shape_is_exact_through_failovers_budgets_and_cuts() {
    let mut used = HashSet::new();
    for_markets(8, |rng, world, queries| {
        for query in queries {
            let cut = serve_and_cut(world.subscribe(query, rng.random_range(0..=world.last())), rng);
            let (plan, by_table) =
                (cut.subscription.plan(), cut.updates.iter().any(|it| it.0 == Method::Table));
            let scope = plan.scope(false);
            used.insert((plan.markets.len() > 1, by_table, scope.is_market(), scope.is_every()));
        }
    });
    assert_eq!(used.len(), 8, "one kind and several, by name, by market, by every lane and by tables");
}

#[test]
fn a_relay_rebuilds_restores_and_reopens_a_feed_with_kinds() {
    for_markets(2, reopen_and_restore);
}

#[test]
#[ignore = "long"]
fn a_body_keeps_each_kind_through_its_columns_and_a_head_counts_them_all() {
    let (trades, mut read) = (history(), Vec::new());
    let world = World::new(&trades, EPOCHS);
    for signed in world.views.iter().map(|view| view.latest().unwrap()) {
        read.extend(signed.body.trades(&world.feed, signed.epoch()));
        assert_eq!(signed.details.trade_count, read.len() as u64);
        if let Some(columns) = signed.body.columns() {
            assert!(Body::from_columns(&columns.concat()).unwrap() == signed.body);
        }
    }
    assert!(read == trades);
}

#[test]
#[ignore = "long"]
fn no_proof_for_other_kinds_or_from_a_relabelled_feed_gives_a_wrong_result() {
    let trades = history();
    let relabelled = |from: &str, to: &str| {
        let kind = |trade: &Trade| if trade.kind.name() == from { to.parse().unwrap() } else { trade.kind };
        World::new(&Vec::from_iter(trades.iter().map(|it| Trade { kind: kind(it), ..it.clone() })), FIRST + 2)
    };
    let worlds =
        [relabelled("", ""), relabelled("odd", ""), relabelled("regular", "odd"), relabelled("odd", "late")];
    let kinds =
        ["= 'regular'", "= 'odd'", "= 'late'", "IN ('odd', 'regular')", "IN ('block', 'odd', 'regular')"];
    let (mut rejected, mut offered) = (0, 0);
    for shape in [
        "SELECT * FROM trades WHERE kind ? WINDOW 300ms",
        "SELECT volume, close FROM trades WHERE kind ? WINDOW 3s",
        "SELECT volume FROM trades WHERE kind ? AND symbol = 'B' WINDOW 3s",
        "SELECT symbol, high FROM trades WHERE kind ? GROUP BY symbol WINDOW 3s",
        "SELECT symbol, kind, count FROM trades WHERE kind ? AND qty > 1 GROUP BY symbol, kind WINDOW 3s",
    ] {
        let queries = kinds.map(|kinds| shape.replace('?', kinds));
        let proofs = worlds.iter().flat_map(|world| {
            queries
                .iter()
                .map(|query| world.subscribe(query, FIRST).peek(&world.views[FIRST as usize]).unwrap())
        });
        for proof in proofs {
            for query in &queries {
                let mut victim = worlds[0].subscribe(query, FIRST);
                rejected += usize::from(victim.offer(FIRST, &update(&proof)).is_err());
                offered += 1;
                victim.fail_over();
                victim.follow(FIRST + 1).assert_exact();
            }
        }
    }
    // Each query takes its own proof, and one table serves every kind.
    assert_eq!(offered - rejected, 4 * kinds.len() + kinds.len().pow(2));
}

/// A verifier of 0.3.0 reads each name as text, and would count every lane and row that it can read.
#[test]
#[ignore = "long"]
fn no_proof_that_lists_another_kind_verifies_with_names_that_are_text() {
    let world = World::new(&history(), EPOCHS);
    for query in [
        "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 3s",
        "SELECT count FROM trades WHERE kind IN ('block', 'odd', 'regular') AND price > 1 AND qty > 1 WINDOW 1m",
    ] {
        let mut victim = world.subscribe(query, FIRST);
        let frame = victim.peek(&world.views[FIRST as usize]).unwrap();
        let mut proof = update(&frame).proof.to_vec();
        while let Some(at) = proof.windows(5).position(|it| matches!(it, b"\xff\x1fodd" | b"\xff\x1fblo")) {
            proof[at - 1] -= 1;
            proof.remove(at);
        }
        let rejection = victim.offer(FIRST, &Update { proof: &proof, ..update(&frame) }).unwrap_err();
        // A lane that has lost its fence is no longer wanted, so that proof fails before it is hashed.
        assert!(rejection == Rejection::WrongRoot || !victim.subscription.plan().uses_table());
        victim.follow(FIRST + 1).assert_exact();
    }
    let leaf = |is_fenced| {
        leaf_digest(SignedName { text: "\x1fodd\x1f", is_fenced }, "", &Totals::ZERO, &Digest::default())
    };
    assert_ne!(leaf(true), leaf(false));
}

#[test]
#[ignore = "long"]
fn a_symbol_has_never_traded_if_it_has_no_trade_of_the_kinds_asked_for() {
    let world = World::new(&history(), EPOCHS);
    let never_traded = |kinds: &str| {
        let query = format!(
            "SELECT count FROM trades WHERE symbol IN ('B', 'D', 'X') AND kind IN ({kinds}) WINDOW 1s"
        );
        let bundle = bundle(&world.views[FIRST as usize], &mut [world.subscribe(&query, FIRST)], usize::MAX);
        let Some(Ok(tickproof_core::evidence::Claim::Update { anchor, update, .. })) =
            tickproof_core::evidence::Bundle::new(&bundle).next()
        else {
            panic!("no update")
        };
        let mut series = Series::new(&world.feed, &query.parse().unwrap(), Epoch(FIRST)).unwrap();
        series.accept(&mut world.keyring(), &anchor, &update).unwrap().1
    };
    assert_eq!(never_traded("'regular', 'block', 'late'"), ["X"].map(Symbol::from));
    assert_eq!(never_traded("'regular', 'odd'"), ["D", "X"].map(Symbol::from));
}

#[test]
#[ignore = "long"]
fn other_kinds_add_little_to_the_proofs_of_regular_trades_unless_tables_answer() {
    let regular = busy_history();
    let doubled = regular
        .iter()
        .flat_map(|trade| [TradeKind::REGULAR, "odd".parse().unwrap()].map(|kind| (kind, trade)));
    let doubled = doubled.zip(1..).map(|((kind, trade), seq)| Trade { kind, seq: Seq(seq), ..trade.clone() });
    let worlds = [World::new(&regular, EPOCHS), World::new(&Vec::from_iter(doubled), EPOCHS)];
    for query in QUERIES {
        let [alone, beside] = worlds.each_ref().map(|world| {
            let mut clients = [world.subscribe(query, FIRST)];
            world.views.iter().map(|view| take_bundles(view, &mut clients, usize::MAX)).sum::<usize>()
        });
        let plan = worlds[0].subscribe(query, FIRST).subscription.plan().clone();
        // The directory is a level deeper, which is one more digest for each lane.
        let lanes = if plan.scope(false).is_market() { 1 } else { 5 };
        let paths = 40 * lanes * (EPOCHS - FIRST).div_ceil(plan.step) as usize;
        let most = if plan.uses_table() { 2 * alone } else { alone + alone / 10 + paths };
        assert!(beside <= most, "{beside} B for {alone} B: {query}");
    }
}

/// Releases up to 0.3.0 would sign these.
#[test]
fn symbols_that_read_as_lanes_of_kinds_are_regular_in_every_shape_of_query() {
    let market = |rng: &mut StdRng, epochs| {
        let renamed = |trade: Trade| match &*trade.symbol {
            "S0" => Trade { symbol: "\x1fodd\x1fS1".into(), ..trade },
            "S2" => Trade { symbol: "\x1fo\x1f".into(), ..trade },
            "S3" => Trade { symbol: "\x1fodd\x1f".into(), ..trade },
            "S4" => Trade { symbol: "\x1fa\x1fS1".into(), ..trade },
            _ => trade,
        };
        random::market(rng, epochs).into_iter().map(renamed).collect()
    };
    let query = |rng: &mut StdRng, trades: &[Trade], epochs| {
        let named = |trade: &Trade| Trade { symbol: "S1".into(), ..trade.clone() };
        let draw = *[random::query_of_kinds, crate::prefixes::query].choose(rng).unwrap();
        draw(rng, &Vec::from_iter(trades.iter().map(named)), epochs)
    };
    for_drawn(8, market, query, |rng, world, queries| {
        for query in queries {
            let mut clients = [world.subscribe(query, rng.random_range(0..=world.last()))];
            serve_at_random(rng, &mut clients, 0);
        }
    });
}
