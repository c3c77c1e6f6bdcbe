//! A lost packet costs a far subscriber about one round trip, and a path that loses none pays nothing for that.

use std::sync::Arc;

use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_safe, quantile};
use tickproof_sim::net::End;
use tickproof_sim::{Trading, Transport, World, ms};

use crate::support::*;

/// Sixty subscribers who have followed so many symbols for 90 s, at a round trip of 150 ms and this loss each way.
fn watched(transport: Transport, symbols: u32, loss: f64) -> World {
    let market = Arc::new(
        Market::new(&MarketSpec { rate: 500, symbols: 1000, zipf: 0.0, ..MarketSpec::default() }, 0).unwrap(),
    );
    let mut world = genesis(true, 2);
    world.exchange.trading = Trading::Market(market.clone());
    world.set_transport(transport);
    for relay in 0..2 {
        delay(&mut world, relay, 74);
        let line = &mut world.net.lines[relay].impairment;
        (line.loss, line.request_loss, line.segment_loss) = (loss, loss, loss);
    }
    world.run(10_000);
    for user in 0..60 {
        let names = Vec::from_iter((0..symbols).map(|at| format!("'{}'", market.name(user + at * 31))));
        let list = names.join(", ");
        world.join(&[format!(
            "SELECT symbol, close FROM trades WHERE symbol IN ({list}) GROUP BY symbol WINDOW 24h EVERY 1s"
        )]);
        world.run(20);
    }
    world.run(90_000);
    assert_safe(&world);
    world
}

#[test]
#[ignore = "sweep"]
fn at_two_percent_of_loss_updates_of_one_packet_and_of_two_are_on_time() {
    for transport in [Transport::Datagram, Transport::Browser] {
        for symbols in [1, 25] {
            let world = watched(transport, symbols, 0.02);
            let mut waits =
                Vec::from_iter(world.users.iter().flat_map(|user| &user.results(0)[1..]).map(|it| it.wait()));
            waits.sort();
            // As in the benchmark, the round trip counts as 40 ms.
            let judged = quantile(&waits, 0.99) - ms(110);
            assert!(judged < ms(250), "{transport:?}, {symbols} symbols: {judged:?}");
        }
    }
}

#[test]
#[ignore = "sweep"]
fn a_path_that_loses_nothing_gets_no_more_packets_than_its_updates_need() {
    let [clean, lossy] = [0.0, 0.02].map(|loss| {
        let world = watched(Transport::Browser, 25, loss);
        let results = world.users.iter().map(|user| user.results(0).len()).sum::<usize>();
        world.net.lines.iter().map(|line| line.packets[End::User as usize]).sum::<u64>() as f64
            / results as f64
    });
    assert!(clean + 0.5 < lossy, "{clean} and {lossy} packets for each result");
}
