//! Very many amendments, or very old ones, stop no query.

use std::sync::{Arc, LazyLock};

use tickproof_core::codec::Encoded;
use tickproof_core::{MAX_EDGE_AMENDMENTS, Seq};
use tickproof_forest::{
    Checkpoint, Forest, PAGE_EPOCHS, Packing, Prover, Retention, Room, Unavailable, Unproven,
};

use super::{steady, to};
use crate::history::trades;
use crate::world::{Amend, Client, World, offer_bundle, update};

/// So many full pages have more than 262,144 amendments.
const PAGES: u64 = 66;

/// Each of so many `symbols` trades in epoch 1. The trades of the second page are then corrected at the end of every page.
fn corrected(symbols: usize, each_page: usize) -> World {
    let early = (0..symbols).map(|n| format!("1 S{n} 5 1"));
    let tape = Vec::from_iter(
        early.chain((0..each_page).map(|n| format!("{} S{} 5 1", 32 + 32 * n / each_page, n % symbols))),
    );
    let page = |page: u64| {
        let now = to(&(6 + page).to_string(), "1");
        (1..=each_page).map(move |n| ((page + 2) * PAGE_EPOCHS, Seq((symbols + n) as u64), now))
    };
    World::amended(
        &trades(&tape),
        (PAGES + 2) * PAGE_EPOCHS,
        &Vec::<Amend>::from_iter((0..PAGES).flat_map(page)),
    )
}

static NARROW: LazyLock<World> = LazyLock::new(|| corrected(20, 20));

const EARLY_BOARD: &str =
    "SELECT symbol, volume FROM trades WHERE price > 1 GROUP BY symbol WINDOW 1s EVERY 1h";

#[test]
#[ignore = "long"]
fn boards_are_served_after_full_pages_of_amendments_of_every_symbol() {
    let world = corrected(MAX_EDGE_AMENDMENTS, MAX_EDGE_AMENDMENTS);
    world.subscribe(EARLY_BOARD, 9).catch_up(world.last()).assert_exact();
    let netted = "SELECT symbol, vwap FROM amended_trades GROUP BY symbol WINDOW 1h EVERY 1s";
    world.subscribe(netted, world.last() - 10).follow(world.last()).assert_exact();
}

#[test]
#[ignore = "long"]
fn a_filtered_query_nets_full_pages_of_amendments_of_its_symbol() {
    let world = corrected(1, MAX_EDGE_AMENDMENTS);
    let query = "SELECT vwap FROM amended_trades WHERE symbol = 'S0' AND price > 1 WINDOW 1h EVERY 1s";
    world.subscribe(query, world.last() - 40).follow(world.last()).assert_exact();
}

/// What this thread has read from files so far.
fn read_bytes() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn the_logs_of_many_lanes_read_each_page_once_however_small_the_cache() {
    let world = corrected(200, 200);
    let archive = world.views[0].archive();
    archive.set_loaded_bytes(1);
    let before = read_bytes();
    world.subscribe(EARLY_BOARD, 9).catch_up(world.last()).assert_exact();
    let (read, stored) = (read_bytes() - before, archive.bytes_on_disk());
    assert!(read < 2 * stored, "it read {read} bytes of {stored}");
}

#[test]
fn a_result_tells_of_an_amendment_whose_page_has_expired() {
    serve_a_step_past_the_retention(false);
}

#[test]
fn a_restarted_relay_tells_of_an_amendment_whose_page_has_expired() {
    serve_a_step_past_the_retention(true);
}

fn serve_a_step_past_the_retention(restarts: bool) {
    let world = World::amended(&steady(400), 400, &[(64, Seq(9), None)]);
    let (dir, retention) = (tempfile::tempdir().unwrap(), Retention { trades_epochs: 32, pages_epochs: 32 });
    let mut forest = Forest::create(dir.path(), world.feed, retention).unwrap();
    for view in &world.views {
        forest.follow(view.latest().unwrap().clone(), &mut world.keyring()).unwrap();
    }
    forest.flush().unwrap();
    if restarts {
        let stored = Checkpoint::from_bytes(&forest.view().checkpoint().unwrap().to_bytes()).unwrap();
        forest.jump(&stored, &mut world.keyring()).unwrap();
        for view in &world.views[forest.view().end().0 as usize..] {
            forest.follow(view.latest().unwrap().clone(), &mut world.keyring()).unwrap();
        }
    }
    let mut client = world.subscribe("SELECT count FROM trades WHERE symbol = 'A' WINDOW 1s EVERY 38s", 19);
    client.catch_up(19).take_all(&forest.view());
    client.assert_exact();
    assert_eq!(client.answers.len(), 2);
}

#[test]
fn a_proof_stops_once_nobody_waits_for_it() {
    let (waiter, mut prover) = (Arc::new(()), Prover::default());
    prover.work_for(Arc::downgrade(&waiter));
    let mut prove = || {
        prover.advance(
            NARROW.views.last().unwrap(),
            &mut NARROW.subscribe(EARLY_BOARD, 9).stream,
            0,
            &mut Vec::new(),
        )
    };
    assert_eq!(prove(), Ok(true));
    drop(waiter);
    assert_eq!(prove(), Err(Unproven::Abandoned));
}

/// Takes updates from the last view until the client has its first result, and returns how many were pieces of logs.
fn first_result(client: &mut Client<'_>, room: Room) -> usize {
    let (world, mut prover, mut pieces) = (client.world, Prover::with_room(room), 0);
    while client.answers.is_empty() {
        let mut frame = Vec::new();
        assert_eq!(prover.advance(world.views.last().unwrap(), &mut client.stream, 0, &mut frame), Ok(true));
        assert!(frame.len() <= room.frame_bytes);
        client.offer(world.last(), &update(&frame)).unwrap();
        pieces += usize::from(update(&frame).is_piece());
    }
    client.assert_exact();
    pieces
}

/// A small frame stands for 64 MiB.
#[test]
fn an_old_result_is_served_however_many_amendments_came_later() {
    assert!(
        first_result(&mut NARROW.subscribe(EARLY_BOARD, 9), Room { frame_bytes: 40_000, ..Room::default() })
            > 1
    );
}

/// Both sides read all of the window's amendments again for each piece.
#[test]
fn a_first_window_is_cut_no_finer_because_its_amendments_came_ahead() {
    let (world, room) = (corrected(1, 300), Room { log_bytes: 0, ..Room::default() });
    let query = "SELECT vwap FROM amended_trades WHERE symbol = 'S0' AND price > 1 WINDOW 1h";
    let (mut client, packing) =
        ([world.subscribe(query, world.last())], Packing { budget_bytes: 100, delegation: false });
    while client[0].answers.is_empty() {
        let mut bundle = Vec::new();
        Prover::with_room(room).bundle(
            world.views.last().unwrap(),
            [(0, &mut client[0].stream)],
            packing,
            &mut bundle,
        );
        assert!(!bundle.is_empty() && offer_bundle(&bundle, &mut client, &mut world.keyring()).is_ok());
    }
    assert_eq!(client[0].updates.len(), 2);
}

#[test]
fn the_expired_amendments_of_another_history_are_not_shown() {
    let [lost, kept] = [9, 10].map(|seq| World::amended(&steady(400), 400, &[(64, Seq(seq), None)]));
    let (dir, retention) = (tempfile::tempdir().unwrap(), Retention { trades_epochs: 32, pages_epochs: 32 });
    let follow = |mut forest: Forest, world: &World| {
        for view in &world.views[forest.view().end().0 as usize..] {
            forest.follow(view.latest().unwrap().clone(), &mut world.keyring()).unwrap();
            forest.flush().unwrap();
        }
        forest.view()
    };
    drop(follow(Forest::create(dir.path(), lost.feed, retention).unwrap(), &lost));
    assert!(dir.path().join("notices-1").exists());
    let checkpoint = kept.views[399].checkpoint().unwrap();
    let view =
        follow(Forest::restore(dir.path(), retention, &checkpoint, &mut kept.keyring()).unwrap(), &kept);
    let mut client = kept.subscribe("SELECT count FROM trades WHERE symbol = 'A' WINDOW 1s EVERY 38s", 19);
    let outcome = Prover::default().advance(&view, &mut client.catch_up(19).stream, 0, &mut Vec::new());
    assert_eq!(outcome, Err(Unavailable::Expired.into()));
}
