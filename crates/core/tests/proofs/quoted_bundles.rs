//! Lists and alerts as an honest relay proves them, by quotes and movers where it can.

use std::collections::HashMap;

use rand::prelude::*;
use tickproof_core::evidence::{Anchor, Bundle, Claim, Method};
use tickproof_core::{Epoch, Price, Qty, Rejection, Seq, Side, Trade, TradeKind};
use tickproof_forest::{Stream, View};

use crate::history::{self, busy_history};
use crate::properties::Seed;
use crate::random;
use crate::sources::random_lags;
use crate::world::{Client, World, bundle, offer_bundle, take_bundles};

const EPOCHS: u64 = 260;
const CENT: i64 = 10_000_000;

/// Symbols whose prices wander by cents and now and then jump, so that movers clear most alerts and not all.
fn calm_market(rng: &mut StdRng, symbols: usize) -> Vec<Trade> {
    let mut prices = Vec::from_iter((0..symbols).map(|_| *[10_000, 2_000, -5_000].choose(rng).unwrap()));
    let mut trades = Vec::new();
    for epoch in 0..EPOCHS {
        let listed = symbols.min(symbols * 3 / 4 + epoch as usize / 8);
        for offset in 0..rng.random_range(0..=symbols as u64) {
            let index = rng.random_range(0..listed).min(rng.random_range(0..listed));
            prices[index] += rng.random_range(-2..=2) * if rng.random_bool(0.003) { 300 } else { 1 };
            trades.push(Trade {
                seq: Seq(trades.len() as u64 + 1),
                time_ns: random::feed().start_ns(Epoch(epoch)) + offset,
                symbol: format!("S{index}").into(),
                price: Price(prices[index] * CENT),
                qty: Qty(rng.random_range(1..9) * 500_000_000),
                side: Side::Buy,
                reference: "".into(),
                kind: TradeKind::REGULAR,
            });
        }
    }
    trades
}

/// A list or an alert, mostly of a shape that quotes or movers prove.
fn list_or_alert(rng: &mut StdRng, trades: &[Trade]) -> String {
    let picked = Vec::from_iter((0..*[1, 1, 2, 5, 20].choose(rng).unwrap()).flat_map(|_| trades.choose(rng)));
    let mut names = Vec::from_iter(picked.iter().map(|trade| trade.symbol.replace('\'', "''")));
    if names.is_empty() || rng.random_bool(0.15) {
        names.push("S1x".into());
    }
    let kinds = ["", "", "", " AND kind IN ('regular', 'odd', 'o')"].choose(rng).unwrap();
    let table = ["trades", "amended_trades"].choose(rng).unwrap();
    let from = format!("FROM {table} WHERE symbol IN ('{}'){kinds}", names.join("', '"));
    let step = *[1, 1, 2, 5, 10, 10, 20, 50, 120].choose(rng).unwrap();
    let window = *[step, 3 * step, 100, 15, 5, 600].choose(rng).unwrap();
    let when = match rng.random_range(0..4) {
        0 => format!("SINCE EACH {}00ms EVERY {step}00ms", 6 * step),
        _ => format!("WINDOW {window}00ms EVERY {step}00ms"),
    };
    if rng.random_bool(0.6) {
        let columns =
            ["close, vwap", "open, high, low, close, volume", "last, prev_close", "last, high, count"];
        return format!("SELECT symbol, {} {from} GROUP BY symbol {when}", columns.choose(rng).unwrap());
    }
    let (sign, away) = (*[-1, 1].choose(rng).unwrap(), *[3, 60, 400, 20_000].choose(rng).unwrap() * CENT);
    let price = Price(picked.first().map_or(0, |trade| trade.price.0).saturating_add(sign * away));
    let what = ["*", "count, high"].choose(rng).unwrap();
    format!("SELECT {what} {from} AND price {} {price} {when}", if sign < 0 { '<' } else { '>' })
}

/// Runs `test` for subscribers of a few queries, on feeds with odd prices, kinds, amendments, or publishers that lag.
/// Returns how many updates each method has proven.
fn for_subscribers(count: u64, test: impl Fn(&mut StdRng, &mut [Client<'_>])) -> HashMap<Method, usize> {
    let mut methods = HashMap::new();
    for seed in random::seeds(count).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let trades = match seed.0 % 4 {
            0 => random::market_of_kinds(rng, EPOCHS),
            _ => calm_market(rng, [5, 30, 120][seed.0 as usize % 3]),
        };
        let world = match seed.0 % 5 {
            0 => World::stamped(&trades, EPOCHS),
            1 => World::watched(&trades, EPOCHS, random_lags(rng, EPOCHS)),
            2 => World::new(&trades, EPOCHS),
            _ => World::amended(&trades, EPOCHS, &random::amendments(rng, &trades, 1..EPOCHS)),
        };
        for _ in 0..12 {
            let queries = Vec::from_iter((0..rng.random_range(1..6)).map(|_| list_or_alert(rng, &trades)));
            let first = rng.random_range(0..100);
            let subscribe = |query| quoting(&world, query, first + *[0, 0, 3].choose(rng).unwrap());
            let mut clients = Vec::from_iter(queries.iter().map(String::as_str).map(subscribe));
            test(rng, &mut clients);
            take_bundles(&world.views[world.last() as usize], &mut clients, usize::MAX);
            for client in clients {
                client.assert_exact();
                client.updates.iter().for_each(|(method, _)| *methods.entry(*method).or_default() += 1);
            }
        }
    }
    methods
}

fn quoting<'a>(world: &'a World, query: &'a str, first: u64) -> Client<'a> {
    let mut client = world.subscribe(query, first);
    client.read_quotes(true);
    client
}

#[track_caller]
fn assert_all_used(methods: &HashMap<Method, usize>) {
    let usual = [Method::Trees, Method::Held, Method::Quotes, Method::Movers];
    assert!(usual.iter().all(|method| methods.get(method) > Some(&100)), "{methods:?}");
}

#[test]
fn live_results_are_exact() {
    assert_all_used(&for_subscribers(10, |_, clients| {
        clients[0].world.views.iter().for_each(|view| _ = take_bundles(view, clients, usize::MAX));
    }));
}

#[test]
fn so_they_are_through_late_turns_budgets_failovers_and_relays_that_send_no_quotes() {
    assert_all_used(&for_subscribers(20, |rng, clients| {
        let (world, mut head) = (clients[0].world, 0);
        while head < world.last() {
            if rng.random_bool(0.1) {
                let reads_quotes = rng.random_bool(0.8);
                clients.iter_mut().for_each(Client::fail_over);
                clients.iter_mut().for_each(|client| client.read_quotes(reads_quotes));
            }
            take_bundles(&world.views[head as usize], clients, *[0, 700, 40_000].choose(rng).unwrap());
            head += if rng.random_bool(0.8) { 1 } else { *[2, 2, 3, 11, 25, 70].choose(rng).unwrap() };
        }
    }));
}

/// Offers every update of a bundle, and says whether all were taken. None may pass for a lie.
fn offer_honest(bundle: &[u8], clients: &mut [Client<'_>]) -> bool {
    let (keyring, mut are_taken) = (&mut clients[0].world.keyring(), true);
    for claim in Bundle::new(bundle) {
        let Claim::Update { anchor, update, .. } = claim.unwrap() else { continue };
        if let Anchor::Quoted(frame) = &anchor {
            frame.restore(|id| Some(&clients[id as usize].subscription));
        }
        let client = &mut clients[update.id as usize];
        match client.subscription.accept(keyring, &anchor, &update) {
            Ok(answers) => {
                client.answers.extend(answers);
                client.updates.push((update.method, update.proof.len()));
            }
            Err(Rejection::OutOfPlace { .. }) => are_taken = false,
            Err(Rejection::Disturbed) => client.restarts += 1,
            Err(lie) => panic!("{lie}: {update:?} of {}", client.query),
        }
    }
    are_taken
}

#[test]
fn two_relays_that_serve_one_subscriber_and_lose_bundles_are_never_taken_for_liars() {
    assert_all_used(&for_subscribers(20, |rng, clients| {
        let streams = |clients: &[Client<'_>]| Vec::from_iter(clients.iter().map(|it| it.stream.clone()));
        let (world, mut relays): (_, [Vec<Stream>; 2]) =
            (clients[0].world, [streams(clients), streams(clients)]);
        for (view, turn) in world.views.iter().flat_map(|view| [(view, 0), (view, 1)]) {
            let relay = &mut relays[turn ^ usize::from(view.end().0 % 16 < 8)];
            clients
                .iter_mut()
                .zip(&mut *relay)
                .for_each(|(it, stream)| std::mem::swap(&mut it.stream, stream));
            let sent = if rng.random_bool(0.9) { bundle(view, clients, usize::MAX) } else { Vec::new() };
            if rng.random_bool(0.95) && !offer_honest(&sent, clients) && rng.random_bool(0.2) {
                clients.iter_mut().for_each(Client::fail_over);
            }
            *relay = streams(clients);
            // An update for a cursor that the subscriber has given up by itself may seem to be for its new one.
            if clients.iter_mut().map(|client| std::mem::take(&mut client.restarts)).sum::<usize>() > 0 {
                clients.iter_mut().for_each(Client::fail_over);
                relays = [streams(clients), streams(clients)];
            }
        }
        clients.iter_mut().for_each(Client::fail_over);
    }));
}

const LIST: &str = "SELECT symbol, last, prev_close, high, low, volume FROM trades WHERE symbol IN ('S1', 'S2', 'S30', 'S7') \
                    GROUP BY symbol SINCE EACH 1m EVERY 1s";
const SYMBOL: &str = "SELECT close FROM trades WHERE symbol = 'S2' WINDOW 1h EVERY 1s";
const ALERT: &str = "SELECT * FROM trades WHERE symbol = 'S50' AND price > 900 WINDOW 1m";

/// The methods of the updates that bring these queries up to each view, after the first window.
fn methods<'a>(clients: &mut [Client<'_>], views: impl Iterator<Item = &'a View>) -> Vec<Method> {
    views.for_each(|view| _ = take_bundles(view, clients, usize::MAX));
    clients.iter().for_each(Client::assert_exact);
    let mut methods = Vec::from_iter(clients.iter().flat_map(|it| &it.updates[1..]).map(|it| it.0));
    methods.dedup();
    methods
}

fn calm() -> Vec<Trade> {
    let mut trades = calm_market(&mut StdRng::seed_from_u64(1), 120);
    trades.iter_mut().for_each(|trade| trade.price = Price(10_000 * CENT + trade.price.0 % (7 * CENT)));
    trades
}

#[test]
fn a_new_key_and_a_plain_restart_need_no_update_by_the_directory() {
    let world = World::signed_by(random::feed(), &calm(), EPOCHS, 0, &[(1, 0), (2, 105)], &[0..3, 153..170]);
    let keyring = &mut world.keyring();
    keyring.admit(&world.views[105].latest().unwrap().delegation).unwrap();
    let mut clients = [LIST, SYMBOL, ALERT].map(|query| quoting(&world, query, 66));
    for view in &world.views {
        let keyring = &mut if view.end().0 > 105 { keyring.clone() } else { world.keyring() };
        offer_bundle(&bundle(view, &mut clients, usize::MAX), &mut clients, keyring).unwrap();
    }
    assert!(clients.iter().all(|client| client.subscription.due().0 >= EPOCHS));
    assert_eq!(methods(&mut clients, [].into_iter()), [Method::Quotes, Method::Movers]);
}

#[test]
fn late_turns_and_short_catch_ups_need_none_either() {
    let world = World::stamped(&calm(), EPOCHS);
    let mut clients = [LIST, SYMBOL, ALERT].map(|query| quoting(&world, query, 66));
    let views = [66, 77, 83, 110, 190, 259].map(|head| &*world.views[head]);
    assert_eq!(methods(&mut clients, views.into_iter()), [Method::Quotes, Method::Movers]);
}

#[test]
fn nor_do_the_long_ones_of_lists_and_alerts_as_far_as_lent_memory_reaches() {
    let caught_up = |lent_bytes| {
        let world = World::lending(&calm(), EPOCHS, &[], lent_bytes);
        let views = || [66, 77, 259].map(|head| &*world.views[head]).into_iter();
        [LIST, SYMBOL, ALERT].map(|query| methods(&mut [quoting(&world, query, 66)], views()))
    };
    let [list, symbol, alert] = caught_up(usize::MAX);
    assert_eq!([list, alert], [[Method::Quotes], [Method::Movers]]);
    assert!(symbol.len() > 1, "one symbol is smaller by the directory: {symbol:?}");
    assert!(caught_up(1 << 20).iter().all(|methods| methods.len() > 1));
}

#[test]
fn long_catch_ups_from_lent_memory_are_exact() {
    for seed in random::seeds(6).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let trades = calm_market(rng, 40);
        let amends = if seed.0 % 2 == 0 { Vec::new() } else { random::amendments(rng, &trades, 1..EPOCHS) };
        let world = World::lending(&trades, EPOCHS, &amends, usize::MAX);
        for _ in 0..30 {
            let (query, first) = (list_or_alert(rng, &trades), rng.random_range(5..60));
            let clients = &mut [quoting(&world, &query, first)];
            for head in [first, first + rng.random_range(1..70), EPOCHS - 1] {
                take_bundles(&world.views[head as usize], clients, rng.random_range(500..20_000));
                if rng.random() {
                    clients[0].fail_over();
                }
            }
            clients[0].assert_exact();
            assert!(clients[0].subscription.due().0 >= EPOCHS, "{query}");
        }
    }
}

#[test]
fn a_subscriber_that_reads_no_quotes_gets_none() {
    let world = World::stamped(&calm(), EPOCHS);
    let mut clients = [LIST, SYMBOL, ALERT].map(|query| world.subscribe(query, 66));
    assert_eq!(methods(&mut clients, world.views.iter().map(|view| &**view)), [Method::Held]);
}

#[test]
fn a_lane_that_two_queries_share_is_sent_once_and_quotes_halve_the_bytes() {
    let world = World::stamped(&calm(), EPOCHS);
    let bytes = |queries: &[&str], reads_quotes| {
        let mut clients = Vec::from_iter(queries.iter().map(|query| world.subscribe(query, 66)));
        clients.iter_mut().for_each(|client| client.read_quotes(reads_quotes));
        take_bundles(&world.views[66], &mut clients, usize::MAX);
        take_bundles(&world.views[76], &mut clients, usize::MAX)
    };
    assert_eq!(bytes(&[LIST, SYMBOL], true), bytes(&[LIST], true) + 2);
    assert!(2 * bytes(&[LIST, SYMBOL], true) < bytes(&[LIST, SYMBOL], false));
}

/// The bytes of a query from the epoch `first` on, without quotes and with them.
fn bytes_by_each(world: &World, query: &str, first: u64) -> [usize; 2] {
    [false, true].map(|reads_quotes| {
        let mut client = [world.subscribe(query, 66)];
        client[0].read_quotes(reads_quotes);
        let bytes =
            Vec::from_iter(world.views.iter().map(|view| take_bundles(view, &mut client, usize::MAX)));
        bytes[first as usize..].iter().sum()
    })
}

#[test]
fn a_list_returns_to_the_directory_when_the_market_falls_asleep() {
    let mut trades = calm();
    trades.retain(|trade| trade.time_ns < random::feed().start_ns(Epoch(100)));
    let world = World::stamped(&trades, EPOCHS);
    let ([directory, quoted], asleep) = (bytes_by_each(&world, LIST, 0), bytes_by_each(&world, LIST, 150));
    assert!(quoted != directory && asleep[0] == asleep[1], "{asleep:?}");
}

#[test]
fn a_busy_symbol_stays_under_its_signed_node() {
    let world = World::stamped(&busy_history(), history::EPOCHS);
    let [directory, quoted] =
        bytes_by_each(&world, "SELECT vwap FROM trades WHERE symbol = 'B' WINDOW 3s", 0);
    assert!(quoted <= directory, "{quoted} B for {directory} B");
}
