//! What a subscriber's memory follows: never a false proof's length many times over, nor symbols that have left its window.

use std::io::{self, Read};

use tickproof_core::codec::Put;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::{Epoch, Rejection};
use tickproof_forest::{FileId, Kind};

use crate::history::{EPOCHS, FIRST, history, trades};
use crate::random;
use crate::world::{World, update};

const FALSE_BYTES: usize = 4 << 20;

/// Offers a false first window, which must be rejected in no more memory than a false tree may take.
#[track_caller]
fn assert_cheap(world: &World, query: &str, method: Method, proof: &[u8]) {
    let mut client = world.subscribe(query, FIRST);
    let from = client.subscription.cursor().known;
    let update = Update { id: 0, method, from, to: Epoch(FIRST + 1), proof };
    let memory = allocation_counter::measure(|| assert!(client.offer(FIRST, &update).is_err())).bytes_max;
    assert!(memory < 32 << 20, "{} bytes took {memory}", proof.len());
}

/// A hop to a table of no rows whose era is the first window of 10 s, with the digest of its turnovers.
fn empty_table() -> Vec<u8> {
    [&[100, 100, 0][..], &[0; 32]].concat()
}

#[test]
fn millions_of_false_bars_take_little_memory() {
    let mut proof = empty_table();
    proof.put_varint(FALSE_BYTES as u64 / 2);
    proof.extend([4, 0].repeat(FALSE_BYTES / 2));
    let query = "SELECT symbol, high FROM trades GROUP BY symbol WINDOW 10s";
    assert_cheap(&World::new(&history(), EPOCHS), query, Method::Table, &proof);
}

#[test]
fn a_million_false_rows_take_little_memory() {
    let (mut proof, rows) = (vec![100, 100], FALSE_BYTES as u64 / 4);
    proof.put_varint(rows);
    for lane in 0..rows {
        proof.put_varint(lane);
        proof.push(0);
    }
    let query = "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 10s";
    assert_cheap(&World::new(&history(), EPOCHS), query, Method::Table, &proof);
}

/// Nothing but its root shows that this proof is false.
#[test]
fn false_rows_and_bars_take_little_memory_on_a_feed_of_many_symbols() {
    const SYMBOLS: u64 = 20_000;
    let world = World::new(&trades(&Vec::from_iter((0..SYMBOLS).map(|n| format!("1 X{n} 1 1")))), 101);
    for (columns, row_bytes) in [("count", 2), ("high", 18)] {
        let query = format!("SELECT symbol, {columns} FROM trades GROUP BY symbol WINDOW 10s");
        let mut client = world.subscribe(&query, 100);
        let mut frame = client.peek(&world.views[100]).unwrap();
        let name = frame.windows(6).position(|name| name == b"X19999").unwrap();
        frame[name] = b'Y';
        let mut outcome = Ok(());
        let memory = allocation_counter::measure(|| outcome = client.offer(100, &update(&frame))).bytes_max;
        assert_eq!(outcome, Err(Rejection::WrongRoot));
        assert!(memory < row_bytes * SYMBOLS, "it took {} bytes a row", memory / SYMBOLS);
    }
}

#[test]
fn paths_that_name_one_leaf_millions_of_times_take_little_memory() {
    let mut proof = empty_table();
    proof.put_varint(FALSE_BYTES as u64 / 2);
    proof.extend([1, 0]);
    proof.extend([3, 0].repeat(FALSE_BYTES / 2 - 1));
    let query = "SELECT symbol, close FROM trades GROUP BY symbol WINDOW 10s";
    assert_cheap(&World::new(&history(), EPOCHS), query, Method::Table, &proof);
}

#[test]
fn a_false_history_file_of_any_length_takes_little_memory() {
    let world = World::new(&history(), EPOCHS);
    let view = world.views.last().unwrap();
    let (archive, page) = (view.archive(), FileId { kind: Kind::Page, page: 1 });
    // A header that lists millions of lanes.
    let mut listing = [&(1 << 31 | 16u32 << 20).to_le_bytes()[..], &[1], &[0; 39], &[1]].concat();
    listing.put_varint(15 << 20);
    listing.resize(4 + (16 << 20), 0);
    let memory = allocation_counter::measure(|| {
        assert!(archive.import(view, page, &listing).is_err());
        for id in [page, FileId { kind: Kind::Trades, ..page }] {
            let genuine = archive.export(id).unwrap();
            archive.vet(view, id, &genuine[..]).unwrap();
            for kept in [0, 4, 300, genuine.len() / 2, genuine.len()] {
                assert!(archive.vet(view, id, genuine[..kept].chain(io::repeat(127))).is_err());
            }
        }
    });
    assert!(memory.bytes_max < 1 << 20, "{} bytes", memory.bytes_max);
}

/// Contracts expire, and a board may run for months.
#[test]
#[ignore = "long"]
fn a_board_forgets_symbols_that_have_left_its_window() {
    // Each crowd trades once, and its era ends with the next page.
    const CROWDS: u64 = 4;
    let lines = (0..CROWDS * 64 + 32).flat_map(|epoch| {
        let crowd = (0..17_000).filter(move |_| epoch % 64 == 10 && epoch < CROWDS * 64);
        crowd.map(move |n| format!("{epoch} X{epoch}-{n} 5 2")).chain([format!("{epoch}+5 A 100 2")])
    });
    let world = World::new(&trades(&Vec::from_iter(lines)), CROWDS * 64 + 32);
    let memories = ["", "WHERE qty > 1"].map(|filter| {
        let query =
            format!("SELECT symbol, count FROM trades {filter} GROUP BY symbol WINDOW 800ms EVERY 800ms");
        let mut client = world.subscribe(&query, 7);
        while let Some(frame) = client.peek(world.views.last().unwrap()) {
            client.offer(world.last(), &update(&frame)).unwrap();
            client.fail_over();
            client.answers = Vec::new();
        }
        -allocation_counter::measure(|| drop(client.subscription)).bytes_current
    });
    assert!(memories.iter().all(|bytes| *bytes < 64 << 10), "{memories:?} bytes for one symbol's row");
}

/// Lanes for a list of every symbol are a true proof of a board too, but would have it keep each symbol's every step.
#[test]
fn a_board_of_sums_is_not_proven_by_lanes() {
    let world = World::new(&history(), EPOCHS);
    // The first name has never traded, so the market's lane covers it.
    for (columns, is_taken) in [("count", false), ("close", true)] {
        let board = format!("SELECT symbol, {columns} FROM trades GROUP BY symbol WINDOW 1s");
        let list = board.replace("GROUP", "WHERE symbol IN ('!', 'A', 'B', 'C') GROUP");
        let frame = world.subscribe(&list, FIRST).peek(&world.views[FIRST as usize]).unwrap();
        assert_eq!(world.subscribe(&board, FIRST).offer(FIRST, &update(&frame)).is_ok(), is_taken);
    }
}

/// A board of prices needs lanes just after an upgrade, and a subscriber cannot know when that was.
#[test]
fn a_board_of_prices_that_is_proven_by_lanes_keeps_nothing_for_each_step() {
    const SYMBOLS: u64 = 50;
    const WINDOW: u64 = 640;
    let lines = (0..WINDOW + 40)
        .flat_map(|epoch| (0..SYMBOLS).map(move |n| format!("{epoch} S{n} {} 1", 1 + epoch % 9)));
    let world = World::upgraded(random::feed(), &trades(&Vec::from_iter(lines)), WINDOW + 40, 32);
    let mut client = world.subscribe("SELECT symbol, close FROM trades GROUP BY symbol WINDOW 64s", 32);
    client.follow(WINDOW).assert_exact();
    assert!(client.updates.iter().all(|(method, _)| *method == Method::Trees));
    let memory = -allocation_counter::measure(|| drop(client.subscription)).bytes_current;
    assert!(memory < (SYMBOLS << 15) as i64, "{memory} bytes");
}
