//! Boards over many eras, each of which lists its symbols again. A first window that passes a frame comes in pieces.

use std::sync::LazyLock;

use tickproof_core::evidence::{Method, Update};
use tickproof_core::{Epoch, Rejection, Seq};
use tickproof_forest::{Forest, PAGE_EPOCHS, Prover, Retention, Room, Unavailable, Unproven};

use crate::frames::serve;
use crate::history::trades;
use crate::world::{Amend, Client, World, update};
use crate::{attended, random};

const EPOCHS: u64 = 400;
/// One era's table fits, with the tiles of a window, and four do not.
const ROOM: Room =
    Room { frame_bytes: 700_000, log_bytes: 700_000, piece_bytes: 1, lane_bytes: 0, update_bytes: 0 };
const EARLY: Rejection = Rejection::Shape("it must end at the next result");

/// A crowd trades in every other page, whose era ends with the next. Two symbols trade all the time.
fn thin_market(upgrade: u64) -> World {
    thin_market_with(upgrade, &[])
}

fn thin_market_with(upgrade: u64, amends: &[Amend]) -> World {
    let lines = (0..EPOCHS).flat_map(|epoch| {
        let crowd = (0..17_000).filter(move |_| epoch % 64 == 10 && epoch > upgrade);
        let crowd = crowd.map(move |n| format!("{epoch} X{} {} 2", n + epoch, 1 + (n + epoch) % 7));
        crowd.chain(["A", "B"].map(|name| format!("{epoch}+5 {name} {} 3", 1 + epoch % 11)))
    });
    let trades = trades(&Vec::from_iter(lines));
    World::with_amendments(random::feed(), &trades, EPOCHS, upgrade, &[(1, 0)], &[], amends)
}

static WORLD: LazyLock<World> = LazyLock::new(|| thin_market(0));

fn board(columns: &str, window: &str) -> String {
    format!("SELECT symbol, {columns} FROM trades GROUP BY symbol WINDOW {window}")
}

/// The next update of a relay that knows only the cursor.
fn next_frame(client: &mut Client<'_>) -> Vec<u8> {
    let (view, mut frame) = (client.world.views.last().unwrap(), Vec::new());
    client.fail_over();
    assert!(Prover::with_room(ROOM).advance(view, &mut client.stream, 0, &mut frame).unwrap());
    frame
}

fn methods(client: &Client<'_>) -> Vec<Method> {
    client.updates.iter().map(|(method, _)| *method).collect()
}

#[test]
#[ignore = "long"]
fn a_first_window_comes_in_pieces_from_any_relays_and_then_slides() {
    // They start at the genesis, inside an era and with one, and the last two slide past their first result.
    for (columns, window, first) in [
        ("count", "1h EVERY 2s", 350),
        ("vwap, close", "33s EVERY 2s", 350),
        ("count, open, high", "256s EVERY 4s", 319),
        ("volume", "25600ms EVERY 6400ms", 319),
    ] {
        let query = board(columns, window);
        let mut client = WORLD.subscribe(&query, first);
        while client.answers.is_empty() {
            let frame = next_frame(&mut client);
            client.offer(WORLD.last(), &update(&frame)).unwrap();
            assert_eq!(client.stream.cursor(), client.subscription.cursor());
        }
        assert!(client.updates.len() >= 4, "{query}");
        serve(&mut client, ROOM).unwrap();
        assert!(client.answers.len() > 1 && !methods(&client)[1..].contains(&Method::Table), "{query}");
    }
}

#[test]
#[ignore = "long"]
fn history_that_expires_between_the_pieces_gives_the_result_or_a_true_refusal() {
    let (full, mut outcomes) = (WORLD.views.last().unwrap(), Vec::new());
    let queries = ["count", "count, high"].map(|columns| board(columns, "32s EVERY 1h"));
    for pages in [3, 8, 12] {
        let (dir, kept) = (tempfile::tempdir().unwrap(), pages * PAGE_EPOCHS);
        let retention = Retention { trades_epochs: PAGE_EPOCHS, pages_epochs: kept };
        let relay = Forest::restore(dir.path(), retention, &full.checkpoint().unwrap(), &mut WORLD.keyring());
        let view = relay.as_ref().unwrap().view();
        while let Some(id) = view.archive().missing(&view).first() {
            view.archive().import(&view, *id, &full.archive().export(*id).unwrap()).unwrap();
        }
        for query in &queries {
            let mut client = WORLD.subscribe(query, 350);
            for _ in 0..2 {
                let frame = next_frame(&mut client);
                client.offer(WORLD.last(), &update(&frame)).unwrap();
            }
            let mut take = || {
                while client.answers.is_empty() {
                    let mut frame = Vec::new();
                    client.fail_over();
                    assert!(Prover::with_room(ROOM).advance(&view, &mut client.stream, 0, &mut frame)?);
                    client.offer(view.end().0 - 1, &update(&frame)).unwrap();
                }
                Ok::<_, Unproven>(())
            };
            outcomes.push(take());
            // The pieces that it holds are still good at a relay that keeps more.
            serve(&mut client, ROOM).unwrap();
            assert_eq!(client.answers.len(), 1);
        }
    }
    // Sums need only the pieces that are still to come. Prices need the tiles of the whole window.
    let gone = Err(Unavailable::Expired.into());
    assert_eq!(outcomes, [gone, gone, Ok(()), gone, Ok(()), Ok(())]);
}

/// A subscriber of 0.2.0 takes no pieces.
#[test]
#[ignore = "long"]
fn one_that_fits_a_frame_comes_whole() {
    let query = board("count", "1h EVERY 1h");
    let mut client = WORLD.subscribe(&query, 350);
    serve(&mut client, Room { piece_bytes: 1, ..Room::default() }).unwrap();
    assert_eq!(methods(&client), [Method::Table]);
}

#[test]
#[ignore = "long"]
fn a_step_that_passes_a_frame_starts_a_first_window() {
    for window in ["32s EVERY 32s", "28s EVERY 32s", "33s EVERY 32s"] {
        let query = board("count, close", window);
        let mut client = WORLD.subscribe(&query, 75);
        serve(&mut client, ROOM).unwrap();
        let firsts = methods(&client).into_iter().filter(|method| *method == Method::Table).count();
        assert_eq!((client.answers.len(), firsts), (2, 2), "{query}");
    }
}

#[test]
fn no_piece_ends_with_the_small_era_before_an_upgrade() {
    let (world, query) = (thin_market(32), board("count, vwap", "1h EVERY 1h"));
    serve(&mut world.subscribe(&query, EPOCHS - 1), ROOM).unwrap();
}

#[test]
#[ignore = "long"]
fn a_piece_that_is_changed_cut_short_or_repeated_is_rejected_and_leaves_no_trace() {
    let query = board("count, high", "256s EVERY 4s");
    let mut client = WORLD.subscribe(&query, 319);
    while client.answers.is_empty() {
        let frame = next_frame(&mut client);
        let genuine = update(&frame);
        for place in (0..genuine.proof.len()).step_by(genuine.proof.len() / 7) {
            let mut changed = genuine.proof.to_vec();
            changed[place] ^= 2;
            for proof in [&changed, &genuine.proof[..place]] {
                assert!(client.offer(WORLD.last(), &Update { proof, ..genuine }).is_err());
            }
        }
        for to in [genuine.to.0 - 32, genuine.to.0 + 32].map(Epoch) {
            assert!(client.offer(WORLD.last(), &Update { to, ..genuine }).is_err());
        }
        client.offer(WORLD.last(), &genuine).unwrap();
        assert!(client.offer(WORLD.last(), &Update { from: genuine.to, ..genuine }).is_err());
    }
    client.assert_exact();
}

/// Each of these is a true proof of the window that ends there, and a subscriber is patient with a first window.
#[test]
#[ignore = "long"]
fn a_piece_ends_only_with_a_page_and_a_large_table_and_once_its_result_is_due() {
    let query = board("count", "1h");
    let outcome = |end: u64, head: u64| {
        let frame = WORLD.subscribe(&query, end - 1).peek(&WORLD.views[head as usize]).unwrap();
        WORLD.subscribe(&query, 300).offer(head, &update(&frame))
    };
    assert_eq!([outcome(64, 300), outcome(96, 300)], [Ok(()); 2]);
    assert_eq!(outcome(95, 300), Err(EARLY));

    let small = World::new(&trades(&["0 A 1 1".to_owned()]), 70);
    let frame = small.subscribe(&query, 31).peek(&small.views[69]).unwrap();
    assert_eq!(small.subscribe(&query, 69).offer(69, &update(&frame)), Err(EARLY));

    let query = board("count", "32s EVERY 32s");
    let mut client = WORLD.subscribe(&query, 63);
    client.catch_up(63);
    let mut outcome = |head: u64| {
        let short = board("count", "6400ms");
        let frame = WORLD.subscribe(&short, 127).peek(&WORLD.views[head as usize]).unwrap();
        client.offer(head, &update(&frame))
    };
    assert_eq!([outcome(382), outcome(383)], [Err(EARLY), Ok(())]);
}

/// A cursor cannot go back, so the relay refuses the step, and the subscriber asks for its window from nothing.
#[test]
#[ignore = "long"]
fn a_step_that_passes_a_frame_is_served_if_the_windows_overlap_by_as_much() {
    let (query, room) = (board("count", "1h EVERY 19s"), Room { frame_bytes: 400_000, ..ROOM });
    assert_eq!(serve(&mut WORLD.subscribe(&query, 200), room), Err(Unproven::TooManyBytes));
    let answers = attended::results(&query, 200, 2, room, |_| WORLD.views.last().unwrap());
    assert!(answers.iter().map(|answer| answer.epoch().0).eq([200, 390]));
    WORLD.oracle.assert_exact(&query, &answers);
}

#[test]
#[ignore = "long"]
fn a_rollback_between_the_pieces_of_a_first_window_blames_no_relay() {
    let crowd = (0..17_000).map(|n| format!("10 X{} {} 2", n + 10, 1 + (n + 10) % 7));
    let tape = Vec::from_iter(crowd.chain(["360 A 1 1".to_owned()]));
    let kept = World::signed_by(
        random::feed(),
        &trades(&tape),
        EPOCHS,
        0,
        &[(1, 0)],
        std::slice::from_ref(&(0..355)),
    );
    for (query, pieces) in
        [board("count", "1h"), board("high", "33s")].iter().flat_map(|it| [(it, 1), (it, 3)])
    {
        let view = |bundles| &**if bundles < pieces { &WORLD.views[350] } else { kept.views.last().unwrap() };
        kept.oracle.assert_exact(query, &attended::results(query, 350, 1, ROOM, view));
    }
}

/// A known issue, at a smaller scale: no piece is shorter than an era, and a feed may have four million long names.
#[test]
#[ignore = "long"]
#[should_panic(expected = "TooManyBytes")]
fn a_board_is_served_if_one_era_passes_a_frame() {
    let query = board("count", "1s EVERY 1h");
    assert!(serve(&mut WORLD.subscribe(&query, 75), ROOM).is_ok(), "the control is refused");
    serve(&mut WORLD.subscribe(&query, 75), Room { frame_bytes: 100_000, ..ROOM }).unwrap();
}

#[test]
#[ignore = "it takes a minute, and gigabytes"]
fn a_board_holds_over_a_million_symbols() {
    let lines = Vec::from_iter((0..1_200_000).map(|n| format!("{} {n:x} 1 1", n / 40_000)));
    let (world, query) = (World::new(&trades(&lines), 71), board("count", "1h EVERY 1s"));
    serve(&mut world.subscribe(&query, 60), Room::default()).unwrap();
}

#[test]
#[ignore = "long"]
fn a_session_over_many_eras_comes_in_pieces_and_has_no_last_prices() {
    for rest in ["SINCE EACH 1h EVERY 2s", "SINCE EACH 25s EVERY 25s", "SINCE EACH 9s EVERY 3s"] {
        let query = format!("SELECT symbol, count, open, high, close FROM trades GROUP BY symbol {rest}");
        let mut client = WORLD.subscribe(&query, if rest.contains("1h") { 350 } else { 0 });
        serve(&mut client, ROOM).unwrap();
        assert!(
            client.answers.len() > 1 && (client.updates.len() > client.answers.len()) != rest.contains("9s")
        );
    }
    let (query, view) = (board("last", "1s"), WORLD.views.last().unwrap());
    let mut client = WORLD.subscribe(&query, 350);
    assert_eq!(serve(&mut client, Room::default()), Err(Unproven::IdleSymbols));
    let incomplete = WORLD.subscribe(&board("close", "1s"), 350).peek(view).unwrap();
    let rejection = Rejection::Shape("a table lacks the symbols that are idle");
    assert_eq!(client.offer(WORLD.last(), &update(&incomplete)), Err(rejection));
}

#[test]
#[ignore = "long"]
fn a_board_whose_step_comes_in_pieces_tells_of_its_amendments_and_nets_them() {
    let world =
        thin_market_with(0, &Vec::from_iter((1..=12).map(|page| (32 * page, Seq(8000 * page), None))));
    for table in ["trades", "amended_trades"] {
        for rest in ["SINCE EACH 25s EVERY 25s", "SINCE EACH 1h EVERY 25s", "WINDOW 25s EVERY 25s"] {
            let query =
                format!("SELECT symbol, count, open, high, close FROM {table} GROUP BY symbol {rest}");
            let mut client = world.subscribe(&query, 0);
            serve(&mut client, ROOM).unwrap();
            assert!(client.answers.len() > 1 && client.updates.len() > client.answers.len(), "{query}");
        }
    }
}
