//! A table of format 1 hashes no last price, though its changes are sent against one. A relay must not get to choose it.

use tickproof_core::Price;
use tickproof_core::codec::Reader;
use tickproof_core::evidence::Update;
use tickproof_core::proof::table::read_changes;
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_forest::write::put_changes;

use crate::history::{EPOCHS, history};
use crate::random;
use crate::world::{Client, World, update};

const BOARD: &str = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 1s EVERY 1s";
const UPGRADE: u64 = 96;

/// The table at a window's end: as an honest relay has it, and as the subscriber was told.
#[derive(Default)]
struct Forger {
    genuine: Vec<Totals>,
    told: Vec<Totals>,
}

impl Forger {
    /// Offers the next update with `close` as every row's last price, and each sum as it was signed. The move of the
    /// window's end follows `varints` numbers.
    fn offer(&mut self, client: &mut Client<'_>, varints: usize, close: Price) {
        let last = client.world.last();
        let frame = client.peek(&client.world.views[last as usize]).unwrap();
        let (genuine, old) = (update(&frame), self.genuine.clone());
        let reader = &mut Reader::new(genuine.proof);
        (0..varints + 2).for_each(|_| _ = reader.varint().unwrap());
        for _ in 0..reader.length().unwrap() {
            reader.text().unwrap();
            self.genuine.push(Totals::ZERO);
        }
        let mut proof = genuine.proof[..genuine.proof.len() - reader.rest().len()].to_vec();
        read_changes(&mut self.genuine, Depth::Turnover, reader).unwrap();
        assert_ne!(self.genuine, old);
        let told = Vec::from_iter(self.genuine.iter().map(|row| Totals { close, ..*row }));
        put_changes(&self.told, &told, Depth::Turnover, &mut proof);
        proof.extend(reader.rest());
        if client.offer(last, &Update { proof: &proof, ..genuine }).is_ok() {
            self.told = told;
        }
        client.fail_over();
    }
}

#[test]
fn a_last_price_in_an_old_table_does_not_turn_honest_relays_away() {
    let world = World::upgraded(random::feed(), &history(), EPOCHS, UPGRADE);
    let mut client = world.subscribe(BOARD, 9);
    Forger::default().offer(&mut client, 0, Price(1_000_000_000));
    client.catch_up(world.last()).assert_exact();
}

#[test]
fn a_last_price_in_an_old_table_does_not_change_the_turnover_that_leaves() {
    let world = World::upgraded(random::feed(), &history(), EPOCHS, UPGRADE);
    let (mut client, mut forger) = (world.subscribe(BOARD, 9), Forger::default());
    // The second move takes the price back, and is later replayed on the table at the start, which never had it.
    forger.offer(&mut client, 0, Price(1_000_000_000));
    if !client.answers.is_empty() {
        forger.offer(&mut client, 1, Price(0));
    }
    client.catch_up(world.last()).assert_exact();
}
