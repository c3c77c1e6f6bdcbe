//! Everything that a relay may choose, at random and all at once, on feeds that change their format: its head, where it
//! cuts, what it bundles, and bytes of its own. Whatever verifies must leave a subscriber exact, and open to honest relays.

use rand::prelude::*;
use tickproof_core::evidence::Update;
use tickproof_core::{Epoch, Qty, Seq, Trade};
use tickproof_forest::{PAGE_EPOCHS, View};

use crate::properties::Seed;
use crate::random;
use crate::world::{Client, World, bundle, offer_bundle, take_bundles, update};

/// An odd market, spread over `stretch` times as many epochs. In some, nothing has a size at first, so that no
/// turnover betrays a false price until later.
fn market(rng: &mut StdRng, epochs: u64, stretch: u64) -> Vec<Trade> {
    let (feed, sized_from) = (random::feed(), *[0, epochs / stretch / 2].choose(rng).unwrap());
    let mut trades = random::market(rng, epochs / stretch);
    for trade in &mut trades {
        let epoch = feed.epoch_at(trade.time_ns).unwrap().0;
        trade.time_ns += (epoch * (stretch - 1) + rng.random_range(0..stretch)) * feed.epoch_ns;
        trade.qty = if epoch < sized_from { Qty(0) } else { trade.qty };
    }
    trades.sort_by_key(|trade| trade.time_ns);
    (1..).zip(&mut trades).for_each(|(seq, trade)| trade.seq = Seq(seq));
    trades
}

/// Offers the next update with a few bytes changed, and keeps whatever verifies.
fn garble(rng: &mut StdRng, client: &mut Client<'_>, view: &View) {
    let Some(frame) = client.peek(view).filter(|frame| frame.len() < 4000) else { return };
    for _ in 0..8 {
        let mut proof = update(&frame).proof.to_vec();
        // Digests, which no change survives, are mostly at the end.
        let at = rng.random_range(0..proof.len()).min(rng.random_range(0..proof.len()));
        for byte in proof[at..].iter_mut().take(rng.random_range(1..=2)) {
            *byte = byte.wrapping_add(*[1, 2, 4, 254, 255].choose(rng).unwrap());
        }
        if client.offer(view.end().0 - 1, &Update { proof: &proof, ..update(&frame) }).is_ok() {
            return client.fail_over();
        }
    }
}

fn serve(rng: &mut StdRng, clients: &mut [Client<'_>], mut head: u64, stride: u64) {
    let world = clients[0].world;
    while head < world.last() {
        let view = &world.views[head as usize];
        let client = clients.choose_mut(rng).unwrap();
        match rng.random_range(0..8) {
            0 => client.fail_over(),
            1 | 2 => garble(rng, client, view),
            3 | 4 => {
                let cut = client.subscription.cursor().known.0 + rng.random_range(1..=40 * stride);
                client.take_one(view, Some(Epoch(cut)));
            }
            5 => offer_bundle(&bundle(view, clients, 0), clients, &mut world.keyring()).unwrap(),
            _ => _ = take_bundles(view, clients, *[0, 700, 40_000].choose(rng).unwrap()),
        }
        head += *[0, 0, 0, 1, 1, 1, 2, 9, 40 * stride].choose(rng).unwrap();
    }
    take_bundles(&world.views[world.last() as usize], clients, usize::MAX);
    clients.iter().for_each(Client::assert_exact);
}

fn run(seed: Seed, epochs: u64, stretch: u64, subscribers: usize) {
    let rng = &mut StdRng::seed_from_u64(seed.0);
    let (trades, upgrade) =
        (market(rng, epochs, stretch), rng.random_range(0..epochs / PAGE_EPOCHS) * PAGE_EPOCHS);
    let world = World::upgraded(random::feed(), &trades, epochs, upgrade);
    for _ in 0..subscribers {
        let queries = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| {
            // A window may be eleven such steps, and at most an hour.
            let query = random::query(rng, &trades, epochs.min(3000));
            let (what, when) = query.split_at(query.rfind(" WINDOW ").unwrap());
            let columns = ["vwap", "count", "close, volume", "open, low, turnover"].choose(rng).unwrap();
            match rng.random_range(0..4) {
                0 => format!("SELECT symbol, {columns} FROM trades GROUP BY symbol{when}"),
                // Around the most steps that a subscriber keeps apart.
                1 if stretch > 1 => format!("{what} WINDOW {}00ms", rng.random_range(4095..4100)),
                _ => query,
            }
        }));
        let subscribe = |query| world.subscribe(query, rng.random_range(0..epochs) / stretch.min(4));
        let mut clients = Vec::from_iter(queries.iter().map(String::as_str).map(subscribe));
        serve(rng, &mut clients, upgrade, stretch);
    }
}

#[test]
#[ignore = "long"]
fn any_mixture_of_a_relays_choices_leaves_results_exact() {
    random::seeds(12).for_each(|seed| run(Seed(seed), 200, 1, 15));
}

#[test]
fn so_it_does_in_windows_of_thousands_of_steps() {
    random::seeds(1).for_each(|seed| run(Seed(seed), 7000, 70, 6));
}
