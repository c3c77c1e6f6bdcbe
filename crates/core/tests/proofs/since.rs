//! Windows that grow from a boundary, and the last prices from before a window.

use std::collections::HashSet;

use jiff::Timestamp;
use rand::prelude::*;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::{
    Column, Content, Epoch, Event, Feed, Price, Query, Rejection, Start, Timetable, Trade, Value,
};
use tickproof_forest::{Forest, Retention};
use tickproof_session::Cursor;

use crate::bundles::share_equal_streams;
use crate::damage::damaged;
use crate::history::{EPOCHS, FIRST, QUERIES, busy_history, history, trades};
use crate::properties::{for_drawn, serve_and_cut};
use crate::random;
use crate::recordings::replay;
use crate::rig::{Exchange, User};
use crate::world::{World, take_bundles, update};

fn for_markets(count: u64, test: impl FnMut(&mut StdRng, &World, &[String])) {
    for_drawn(count, random::market_of_kinds, random::query_of_sessions, test);
}

#[test]
#[ignore = "long"]
fn every_shape_is_exact_through_failovers_budgets_and_cuts() {
    let mut used = HashSet::new();
    for_markets(10, |rng, world, queries| {
        for query in queries {
            let cut = serve_and_cut(world.subscribe(query, rng.random_range(0..=world.last())), rng);
            let plan = cut.subscription.plan();
            used.insert((plan.grows, plan.looks_back, plan.uses_table()));
        }
    });
    assert_eq!(used.len(), 6, "SINCE, last and both, by lanes and by tables");
}

#[test]
#[ignore = "long"]
fn subscribers_who_began_at_different_results_share_their_bundles() {
    let mut shared = 0;
    for_markets(2, |rng, world, queries| shared += share_equal_streams(rng, world, queries));
    assert!(shared > 100, "{shared}");
}

/// Also shows that no boundary takes a round trip: the relay's stream is never told anything.
#[test]
#[ignore = "long"]
fn since_takes_no_more_bytes_than_a_window_of_its_period_and_a_boundary_takes_none() {
    let world = World::new(&busy_history(), EPOCHS);
    let bytes = |query: &str| {
        let mut clients = [world.subscribe(query, 86)];
        let bytes =
            Vec::from_iter(world.views.iter().map(|view| take_bundles(view, &mut clients, usize::MAX)));
        clients[0].assert_exact();
        bytes
    };
    for (query, step) in QUERIES.iter().flat_map(|query| ["100ms", "1s"].map(|step| (query, step))) {
        let what = &query[..query.find(" WINDOW").unwrap()];
        let [window, since, often] = ["WINDOW 10s", "SINCE EACH 10s", "SINCE EACH 1s"]
            .map(|window| bytes(&format!("{what} {window} EVERY {step}")));
        let [window_bytes, since_bytes] = [&window, &since].map(|bytes| bytes.iter().sum::<usize>());
        assert!(since_bytes <= window_bytes, "{since_bytes} B for {window_bytes} B every {step}: {what}");
        assert_eq!(since[87..], often[87..], "{what}");
    }
}

/// Each result's start and end, in minutes from the genesis.
fn sessions(genesis: &str, since: &str) -> Vec<(u64, u64)> {
    const MINUTE_NS: u64 = 60_000_000_000;
    let genesis_ns = genesis.parse::<Timestamp>().unwrap().as_nanosecond() as u64;
    let exchange = Exchange::on(Feed { genesis_ns, epoch_ns: MINUTE_NS, ..random::feed() }, 30 * 60);
    let (text, last) = (format!("SELECT count FROM trades SINCE {since}"), 30 * 60 - 1);
    let results = |first: u64, heads: &[u64]| {
        let mut user = User::new(&exchange);
        let query = user.subscribe_at(&text, first);
        heads.iter().for_each(|head| _ = user.hear(&exchange, query, *head));
        let results = Vec::from_iter(user.events().into_iter().filter_map(|event| {
            let Event::Result { answer, .. } = event else { return None };
            let Content::Rows(rows) = answer.content() else { panic!("no rows") };
            let [start, end] = [answer.start_ns(), answer.end_ns()].map(|ns| (ns - genesis_ns) / MINUTE_NS);
            assert_eq!(rows.iter().next().unwrap().get(Column::Count), Some(Value::Count(end - start)));
            Some((start, end))
        }));
        let extents = replay(exchange.feed, 0, &user.verifier.take_recording()).1.unwrap();
        assert_eq!(extents[0].results, results.len() as u64);
        results
    };
    let live = results(0, &Vec::from_iter(0..=last));
    assert_eq!(results(0, &[last; 2]), live, "in a catch-up");
    for &(start, end) in &live {
        assert_eq!(results(end - 1, &[end - 1]), [(start, end)], "for a newcomer");
    }
    live
}

#[test]
#[ignore = "long"]
fn a_session_keeps_to_its_zones_clocks_when_those_change() {
    let finished = |genesis, since| {
        Vec::from_iter(sessions(genesis, since).chunk_by(|a, b| a.0 == b.0).map(|run| run[run.len() - 1]))
    };
    // These days have 23 hours and 25.
    let open = "'09:30 America/New_York' EVERY 30m";
    assert_eq!(finished("2027-03-13T14:00Z", open), [(0, 30), (30, 1410), (1410, 1800)]);
    assert_eq!(finished("2027-11-06T13:00Z", open), [(0, 30), (30, 1530), (1530, 1800)]);
    // The change moves these results by an hour.
    let moved = "'09:30 America/New_York' EVERY 2h";
    assert_eq!(finished("2027-03-13T14:00Z", moved), [(0, 30), (30, 1410), (1410, 1770)]);
    // The clocks jump from 02:00 to 03:00 at 07:00 UTC. The session starts with the first result from then on.
    let skipped = ["'02:30 America/New_York' EVERY 30m", "'02:30 America/New_York' EVERY 1h"];
    assert_eq!(finished("2027-03-14T05:00Z", skipped[0]), [(0, 120), (120, 1530), (1530, 1800)]);
    assert_eq!(finished("2027-03-14T05:00Z", skipped[1]), [(0, 150), (150, 1530), (1530, 1770)]);
    let twice = "'01:30 America/New_York' EVERY 1d";
    assert_eq!(finished("2027-11-07T05:00Z", twice), [(0, 30), (30, 90), (90, 1530)]);
}

/// `OLD` trades only at first. `RARE` trades then, late in the fourth page and in the last.
fn idle_history() -> Vec<Trade> {
    let busy = (0..EPOCHS).map(|epoch| format!("{epoch}+9 BUSY {} 1", 1 + epoch % 9));
    let mut lines = Vec::from_iter(busy);
    lines
        .extend(["3 OLD 41 1", "4 OLD 42 1", "5 RARE 7 1", "125 RARE 8 1", "194 RARE 9 1"].map(String::from));
    lines.sort_by_key(|line| {
        (line.split(['+', ' ']).next().unwrap().parse::<u64>().unwrap(), line.contains('+'))
    });
    trades(&lines)
}

const LASTS: [&str; 5] = [
    "SELECT symbol, last, prev_close FROM trades WHERE symbol IN ('OLD', 'RARE', 'NONE') GROUP BY symbol WINDOW 3s",
    "SELECT last, prev_close, high FROM trades WHERE symbol IN ('OLD', 'RARE') WINDOW 3s EVERY 4s",
    "SELECT last, prev_close FROM trades WHERE symbol = 'RARE' SINCE EACH 6s",
    "SELECT symbol, last, prev_close FROM trades GROUP BY symbol SINCE EACH 6s",
    "SELECT symbol, last, prev_close, low FROM trades GROUP BY symbol WINDOW 3s",
];

#[test]
fn a_last_price_needs_no_history_from_before_its_window() {
    let (world, dir) = (World::new(&idle_history(), EPOCHS), tempfile::tempdir().unwrap());
    let (full, retention) = (world.views.last().unwrap(), Retention { trades_epochs: 32, pages_epochs: 96 });
    let relay =
        Forest::restore(dir.path(), retention, &full.checkpoint().unwrap(), &mut world.keyring()).unwrap();
    let view = relay.view();
    for id in view.archive().missing(&view).into_iter().filter(|id| id.page >= 3) {
        view.archive().import(&view, id, &full.archive().export(id).unwrap()).unwrap();
    }
    for query in &LASTS[..3] {
        let mut client = world.subscribe(query, FIRST);
        client.take_all(&view);
        client.assert_exact();
        assert!(!client.answers.is_empty());
    }
    let mut client = world.subscribe(LASTS[0], FIRST);
    let Content::Rows(rows) = client.catch_up(FIRST).answers[0].content() else { panic!("no rows") };
    let price = |units: i64| Value::Decimal(Price(units * 1_000_000_000).into());
    assert_eq!(
        Vec::from_iter(rows.iter().flat_map(|row| row.values().map(|(_, value)| value))),
        [Value::Symbol("OLD"), price(42), price(42), Value::Symbol("RARE"), price(8), price(7)]
    );
}

#[test]
fn no_relay_can_change_or_hide_a_trade_from_before_the_window() {
    let world = World::new(&idle_history(), EPOCHS);
    let doctorings: [fn(&mut Vec<Trade>, usize); 3] = [
        |trades, at| trades[at].price.0 += 1,
        |trades, at| trades[at].symbol = "BUSY".into(),
        |trades, at| trades[at + 50].symbol = "RARE".into(),
    ];
    let forks = doctorings.map(|doctor| {
        let mut trades = idle_history();
        let at = trades.iter().position(|trade| &*trade.symbol == "RARE").unwrap();
        doctor(&mut trades, at);
        World::new(&trades, EPOCHS)
    });
    for query in LASTS {
        let proof =
            |world: &World, query: &str| world.subscribe(query, FIRST).peek(&world.views[170]).unwrap();
        let (genuine, mut victim) = (proof(&world, query), world.subscribe(query, FIRST));
        let mut lies = Vec::from_iter(forks.iter().map(|fork| update(&proof(fork, query)).proof.to_vec()));
        if !victim.subscription.plan().uses_table() {
            // A true proof of the window alone, unless that happens to show the last price too.
            let alone = proof(&world, &query.replace("last, prev_close", "close"));
            lies.extend((alone != genuine).then(|| update(&alone).proof.to_vec()));
        }
        for lie in lies.into_iter().chain(damaged(update(&genuine).proof, 1)) {
            assert!(victim.offer(170, &Update { proof: &lie, ..update(&genuine) }).is_err(), "{query}");
        }
        victim.catch_up(world.last()).assert_exact();
    }
}

#[test]
fn no_relay_can_move_a_boundary_or_take_a_board_off_its_tables() {
    let world = World::new(&history(), EPOCHS);
    let offer = |asked: &str, proven: &str| {
        let frame = world.subscribe(proven, FIRST).peek(&world.views[170]).unwrap();
        let mut victim = world.subscribe(asked, FIRST);
        victim.offer(170, &Update { from: victim.subscription.cursor().known, ..update(&frame) })
    };
    for query in QUERIES {
        let what = &query[..query.find(" WINDOW").unwrap()];
        let [asked, later] = ["10s", "2s"].map(|period| format!("{what} SINCE EACH {period}"));
        assert!(offer(&asked, &asked).is_ok() && offer(&asked, &later).is_err(), "{what}");
    }
    let board = "SELECT symbol, close FROM trades GROUP BY symbol SINCE EACH 10s";
    let by_lanes = board.replace("GROUP", "WHERE kind IN ('regular', 'odd') GROUP");
    assert_eq!(offer(board, &by_lanes), Err(Rejection::Shape("the method is another query's")));
}

#[test]
fn a_board_keeps_its_session_when_a_relay_states_its_table_in_full() {
    let world = World::new(&idle_history(), EPOCHS);
    let query =
        "SELECT symbol, prev_close, open, high, vwap FROM trades GROUP BY symbol SINCE EACH 5s EVERY 1s";
    let mut client = world.subscribe(query, 100);
    while client.subscription.due().0 <= world.last() {
        let cursor = tickproof_core::Cursor { held: false, siblings: 0, ..client.subscription.cursor() };
        client.stream.rewind(cursor).unwrap();
        client.take_one(world.views.last().unwrap(), None);
    }
    assert!(client.updates.iter().all(|(method, _)| *method == Method::Table));
    client.assert_exact();
}

#[test]
fn a_cursor_tells_sessions_apart_and_a_resumed_list_says_what_it_repeats() {
    let (exchange, text) = (Exchange::new(40), "SELECT * FROM trades SINCE EACH 1s EVERY 500ms");
    let mut cursor = Cursor::new(&exchange.feed, &[text]).unwrap();
    let mut overlaps = Vec::new();
    for _ in 0..4 {
        let mut user = User::new(&exchange);
        let query = user.subscribe(text, cursor.start(0, Start::At(Epoch(11))));
        user.hear(&exchange, query, 39);
        let answer = user.events().into_iter().find_map(|event| match event {
            Event::Result { answer, .. } => Some(answer),
            _ => None,
        });
        let answer = answer.unwrap();
        overlaps.push(cursor.overlap(0, &answer).map(|it| (it.repeated, it.expired)));
        cursor.pass(0, &answer);
        cursor = Cursor::resume(cursor.to_string().as_bytes(), &exchange.feed, &[text]).unwrap();
    }
    assert_eq!(overlaps, [None, Some((5, 0)), Some((0, 10)), Some((5, 0))]);
}

#[test]
fn a_period_or_a_step_that_does_not_fit_is_refused() {
    for (rest, advice) in [
        ("SINCE EACH 1m EVERY 7s", "the step must divide 1m"),
        ("SINCE EACH 1m EVERY 2m", "the step must divide 1m"),
        ("SINCE '09:30 UTC' EVERY 7m", "the step must divide 24h"),
        ("SINCE '09:30 New York'", "America/New_York"),
        ("SINCE EACH 2d", "at most 1h, or 24h"),
        ("SINCE EACH 150ms", "whole number of epochs"),
        ("WHERE qty > 5 SINCE '09:30 UTC'", "at most 1h"),
    ] {
        let query: Query = format!("SELECT count FROM trades {rest}").parse().unwrap();
        let error = Timetable::new(&random::feed(), &query).unwrap_err();
        assert!(error.message.contains(advice), "{error}");
    }
}
