//! Lists of today's figures that are edited while they run. All times are simulated.

use std::sync::Arc;

use tickproof_core::{Epoch, Event, HistoryMark, QueryId, Start};
use tickproof_market::{Market, MarketSpec};
use tickproof_protocol::{Request, Tag};
use tickproof_sim::judge::{assert_current, assert_safe};
use tickproof_sim::{Trading, World, ms};

use super::DATAGRAMS;
use crate::support::*;

const TODAY: &str = "SINCE '00:00 UTC' EVERY 1s";

/// Two relays of a market with some history, one subscriber with no query, and the market's symbols.
fn market(history_ms: u64) -> (World, Vec<String>) {
    let market = Market::new(&MarketSpec { rate: 600, symbols: 40, ..MarketSpec::default() }, 0).unwrap();
    let symbols = Vec::from_iter((0..40).map(|rank| market.name(rank).to_owned()));
    let mut world = genesis(DATAGRAMS, 2);
    world.exchange.trading = Trading::Market(Arc::new(market));
    world.run(history_ms);
    world.join(NO_QUERY);
    (world, symbols)
}

fn list(symbols: &[String], when: &str) -> String {
    let from = format!("FROM trades WHERE symbol IN ('{}')", symbols.join("', '"));
    format!("SELECT symbol, last, prev_close, high, low, volume {from} GROUP BY symbol {when}")
}

/// The bytes that the subscriber gets in the next five seconds.
fn bytes_of_five_seconds(world: &mut World) -> u64 {
    let bytes =
        |world: &World| world.users[0].subscriber.stats(world.users[0].clock(world.now())).counts.bytes;
    let before = bytes(world);
    world.run(5000);
    bytes(world) - before
}

#[test]
fn an_edit_costs_only_the_symbols_that_were_added() {
    let (mut world, symbols) = market(100_000);
    let mut query = world.subscribe(0, &list(&symbols[..20], TODAY), Start::Now);
    let [joining, steady] = [(); 2].map(|()| bytes_of_five_seconds(&mut world));
    assert!(joining > 3 * steady, "{joining} {steady}");
    for (edit, removes_first) in [(1..21, false), (2..22, true), (2..21, true), (2..22, false)] {
        world.run(330);
        removes_first.then(|| world.unsubscribe(0, query));
        let old = std::mem::replace(&mut query, world.subscribe(0, &list(&symbols[edit], TODAY), Start::Now));
        (!removes_first).then(|| world.unsubscribe(0, old));
        let editing = bytes_of_five_seconds(&mut world);
        assert!(editing < steady + (joining - steady) / 6, "{editing} beside {joining} and {steady}");
        assert_eq!(world.users[0].results(query.0).len(), 5);
    }
    assert_safe(&world);
    assert!(never_stale(&world));
    assert!(
        world.users[0].events.iter().all(|(_, event)| event.query().is_none_or(|query| !query.is_check()))
    );
    // No part is still served.
    assert!(bytes_of_five_seconds(&mut world) < steady * 11 / 10);
}

#[test]
fn an_edited_list_tells_of_all_its_symbols_that_have_never_traded() {
    let (mut world, symbols) = market(10_000);
    let mut symbols = [&symbols[..4], &["NONE".into()]].concat();
    world.subscribe(0, &list(&symbols, TODAY), Start::Now);
    world.run(3000);
    symbols.push("IT''S".into());
    let query = world.subscribe(0, &list(&symbols, TODAY), Start::Now);
    world.run(3000);
    let told = Event::NeverTraded { query, symbols: vec!["IT'S".into(), "NONE".into()] };
    assert!(world.users[0].events.iter().any(|(_, event)| *event == told));
    assert_safe(&world);
}

#[test]
fn edits_are_exact_across_periods_losses_and_failovers() {
    let (mut world, symbols) = market(10_000);
    delay(&mut world, 1, 30);
    let (mut live, mut first) = (Vec::<QueryId>::new(), 0);
    for turn in 0..240 {
        let when =
            [TODAY, "SINCE EACH 3s EVERY 500ms", "SINCE EACH 2s EVERY 100ms", "SINCE EACH 4s EVERY 500ms"];
        first = (first + world.random.below(3) as usize) % 30;
        let text =
            list(&symbols[first..][..6 + world.random.below(4) as usize], when[turn / 20 % when.len()]);
        live.push(world.subscribe(0, &text, Start::Now));
        while live.len() > 1 + world.random.below(2) as usize {
            world.unsubscribe(0, live.remove(0));
        }
        if turn % 17 == 0 {
            world.kill(turn % 2);
            world.restart(turn % 2);
        }
        world.net.accesses.iter_mut().for_each(|access| access.cut_down = turn % 11 == 5);
        let pause_ms = world.random.between(10, 2500);
        world.run(pause_ms);
    }
    world.run(10_000);
    assert_safe(&world);
    live.iter().for_each(|query| assert_current(&world, 0, query.0));
    live.iter().for_each(|query| world.unsubscribe(0, *query));
    assert!(world.users[0].subscriber.is_idle());
}

#[test]
fn the_end_of_a_hidden_query_is_not_taken_for_a_ping() {
    let (mut world, _) = market(1000);
    let mark = HistoryMark::of_any_timeline(Epoch(5));
    let request = Request::Drop(world.users[0].subscriber.check_history(mark, ms(0)).unwrap().0);
    assert_eq!(Request::from_datagram(&request.to_datagram(Tag(0))), Ok((Tag(0), request)));
}

#[test]
fn an_edited_list_in_one_row_keeps_the_order_of_its_symbols_trades() {
    for (old, new) in [(0..1, 0..2), (0..2, 0..3), (0..2, 0..1), (0..2, 1..3), (0..4, 1..6)] {
        let (mut world, symbols) = market(10_000);
        for edit in [old, new] {
            let from = format!("FROM trades WHERE symbol IN ('{}')", symbols[edit].join("', '"));
            let query = world.subscribe(0, &format!("SELECT open, close, last {from} {TODAY}"), Start::Now);
            world.run(3000);
            assert_current(&world, 0, query.0);
        }
        assert_safe(&world);
    }
}
