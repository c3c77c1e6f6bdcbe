//! Genuine proofs that must still be refused, since the subscriber's state does not fit them.

use tickproof_core::evidence::{Method, Update};
use tickproof_core::{Epoch, Rejection};
use tickproof_forest::Prover;

use crate::history::{EPOCHS, FIRST, history};
use crate::world::{Client, World, update};

/// The update that ends at `to`, from the view of `head`, whatever an honest relay would choose.
fn cut(client: &Client<'_>, head: u64, to: u64) -> Vec<u8> {
    let (view, mut frame) = (&client.world.views[head as usize], Vec::new());
    assert!(
        Prover::default().advance_to(view, &mut client.stream.clone(), 0, Epoch(to), &mut frame).unwrap()
    );
    frame
}

#[test]
fn running_totals_are_refused_unless_the_last_update_brought_their_base() {
    let (world, query) =
        (World::new(&history(), EPOCHS), "SELECT count FROM trades WHERE symbol = 'B' WINDOW 10s");
    let mut live = world.subscribe(query, FIRST);
    let mut behind = live.follow(FIRST + 1).clone();
    // It gets the next epoch by the trees of a later head, so its totals stay an epoch old.
    assert!(behind.take_one(&world.views[FIRST as usize + 9], Some(Epoch(FIRST + 3))));
    let frame = live.follow(FIRST + 2).peek(&world.views[FIRST as usize + 3]).unwrap();
    assert_eq!(update(&frame).method, Method::Held);
    assert!(matches!(behind.offer(FIRST + 3, &update(&frame)), Err(Rejection::OutOfPlace { .. })));
    let relabelled = Update { method: Method::Trees, ..update(&frame) };
    assert!(matches!(behind.offer(FIRST + 3, &relabelled), Err(Rejection::Shape(_))));
    behind.follow(EPOCHS - 1).assert_exact();
}

#[test]
fn a_table_from_between_two_results_is_refused() {
    let (world, query) =
        (World::new(&history(), EPOCHS), "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 10s");
    let (slow, mut quick) = (format!("{query} EVERY 500ms"), world.subscribe(query, FIRST));
    let mut client = world.subscribe(&slow, FIRST);
    let frame = quick.follow(FIRST).peek(&world.views[FIRST as usize + 1]).unwrap();
    assert!(matches!(client.follow(FIRST).offer(FIRST + 1, &update(&frame)), Err(Rejection::Shape(_))));
    client.follow(EPOCHS - 1).assert_exact();
}

#[test]
fn a_piece_of_the_first_window_is_refused_under_a_head_from_before_that_window_ends() {
    let world = World::new(&history(), EPOCHS);
    let query = "SELECT * FROM trades WHERE symbol = 'B' WINDOW 5s";
    // Both windows start with the feed, so the proof is the same.
    let (early, mut client) = (world.subscribe(query, 20), world.subscribe(query, 40));
    let frame = cut(&early, 20, 10);
    assert_eq!(client.offer(20, &update(&frame)), Err(Rejection::Shape("its head is too old")));
    assert_eq!(client.offer(40, &update(&cut(&client, 40, 10))), Ok(()));
}

#[test]
fn an_update_is_refused_if_it_runs_past_the_first_result_or_completes_too_many() {
    let world = World::new(&history(), 600);
    let mut client = world.subscribe("SELECT * FROM trades WHERE symbol = 'ABSENT' WINDOW 1s", 20);
    let too_many = Err(Rejection::Shape("it covers too many epochs"));
    for longest in [21, 21 + 256, 21 + 512] {
        // A symbol's absence has one proof for any run of epochs.
        let frame = cut(&client, 599, longest);
        assert_eq!(client.offer(599, &Update { to: Epoch(longest + 1), ..update(&frame) }), too_many);
        assert!(client.take_one(&world.views[599], Some(Epoch(longest))));
    }
    assert_eq!(client.answers.len(), 513);
}
