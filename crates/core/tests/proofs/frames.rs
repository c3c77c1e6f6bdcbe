//! Updates of very many lanes: they come in pieces that fit a frame, or are refused by the limit's name.

use tickproof_core::evidence::{Anchor, Bundle, Claim};
use tickproof_core::{Epoch, Series};
use tickproof_forest::{Packing, Prover, Room, Stream, Unproven};

use crate::history::trades;
use crate::random;
use crate::world::{Client, World, offer_bundle};

pub const ONE_UPDATE: Packing = Packing { budget_bytes: 0, delegation: false };

/// Takes all that is due from the newest view.
pub fn serve(client: &mut Client<'_>, room: Room) -> Result<(), Unproven> {
    let (view, keyring) = (client.world.views.last().unwrap(), &mut client.world.keyring());
    while client.subscription.due() < view.end() {
        let mut bundle = Vec::new();
        let packed = Prover::with_room(room).bundle(view, [(0, &mut client.stream)], ONE_UPDATE, &mut bundle);
        packed.failed.first().map_or(Ok(()), |(_, unproven)| Err(*unproven))?;
        assert!(bundle.len() <= room.frame_bytes, "{} B", bundle.len());
        offer_bundle(&bundle, std::slice::from_mut(client), keyring).unwrap();
    }
    client.assert_exact();
    Ok(())
}

/// Sixty symbols trade in each epoch up to `close`.
fn busy_world(close: u64, epochs: u64) -> World {
    let line = |epoch, n| format!("{epoch} S{n} {} {}", 1 + (epoch * 7 + n) % 23, 1 + (epoch + n) % 9);
    let lines = (0..close).flat_map(|epoch| (0..60).map(move |n| line(epoch, n)));
    World::new(&trades(&Vec::from_iter(lines)), epochs)
}

#[test]
fn a_catch_up_whose_leaving_edge_opens_every_lane_comes_in_updates_that_fit() {
    let world = busy_world(320, 640);
    let query = "SELECT count, vwap FROM trades WHERE price > 0 AND qty > 0 WINDOW 32s EVERY 1s";
    let mut behind = world.subscribe(query, 319);
    let (first_updates, mut whole) = (behind.catch_up(319).updates.len(), behind.clone());
    serve(&mut whole, Room::default()).unwrap();
    let bytes = whole.updates[first_updates..].iter().map(|(_, bytes)| *bytes).max().unwrap();
    serve(&mut behind, Room { update_bytes: bytes / 8, frame_bytes: bytes / 3, ..Room::default() }).unwrap();
    assert_eq!(behind.answers.len(), 33);
}

#[test]
fn what_no_cut_makes_fit_is_refused_and_its_stream_stays_good() {
    let world = busy_world(100, 100);
    for selection in ["count FROM trades WHERE qty > 2", "high FROM trades", "count FROM trades"] {
        let query = format!("SELECT symbol, {selection} GROUP BY symbol WINDOW 5s EVERY 1s");
        let mut client = world.subscribe(&query, 70);
        assert_eq!(
            serve(&mut client, Room { frame_bytes: 300, ..Room::default() }),
            Err(Unproven::TooManyBytes)
        );
        serve(&mut client, Room::default()).unwrap();
    }
}

#[test]
#[ignore = "long"]
fn a_first_window_does_not_repeat_idle_lanes_for_each_little_piece_of_a_busy_one() {
    const IDLE: usize = 4000;
    let listed = (0..IDLE).map(|n| format!("0 X{n} 1 1"));
    let line = |epoch, n| format!("{epoch} A {} {}", 1 + (epoch * 31 + n * 17) % 997, 1 + (epoch + n) % 19);
    let busy = (1..200).flat_map(|epoch| (0..400).map(move |n| line(epoch, n)));
    let world = World::new(&trades(&Vec::from_iter(listed.chain(busy))), 200);
    let [every, named] = ["", "symbol = 'A' AND"].map(|name| {
        let query =
            format!("SELECT symbol, high FROM trades WHERE {name} qty < 10 GROUP BY symbol WINDOW 19s");
        let mut client = world.subscribe(&query, 199);
        serve(&mut client, Room::default()).unwrap();
        client.updates.iter().map(|(_, bytes)| bytes).sum::<usize>()
    });
    assert!(
        named > 4 * Room::default().lane_bytes && every < 2 * (named + 120 * IDLE),
        "{every} B for {named} B"
    );
}

/// The renewal could pass a frame, and a refusal of it would end the query.
#[test]
fn a_relay_makes_no_renewal_for_a_board_that_begins_anew() {
    const QUERY: &str = "SELECT symbol, close FROM trades GROUP BY symbol WINDOW 2s EVERY 1s";
    let lines = Vec::from_iter((0..8192).map(|n| format!("20 S{n} 1 1")));
    let world = World::upgraded(random::feed(), &trades(&lines), 97, 96);
    let (view, keyring) = (&world.views[96], &mut world.keyring());
    let mut series = Series::new(&world.feed, &QUERY.parse().unwrap(), Epoch(28)).unwrap();
    let cursor = |series: &Series| series.subscription().unwrap().cursor();
    let mut stream = Stream::new(series.subscription().unwrap().plan().clone(), cursor(&series)).unwrap();
    let (mut answers, mut restarts) = (Vec::new(), 0);
    while answers.len() < 7 {
        let (mut bundle, packing) = (Vec::new(), Packing { budget_bytes: usize::MAX, ..ONE_UPDATE });
        Prover::default().bundle(view, [(0, &mut stream)], packing, &mut bundle);
        for claim in Bundle::new(&bundle) {
            let Ok(Claim::Update { anchor: anchor @ Anchor::Head(_), update, .. }) = claim else { panic!() };
            answers.extend(series.accept(keyring, &anchor, &update).unwrap().0);
        }
        restarts += usize::from(stream.cursor() != cursor(&series));
        stream.rewind(cursor(&series)).unwrap();
    }
    assert!(restarts > 0);
    world.oracle.assert_exact(QUERY, &answers);
}

/// A known issue, at a smaller scale: a piece has fewer epochs, and never fewer lanes.
#[test]
#[should_panic(expected = "TooManyBytes")]
fn a_board_across_the_upgrade_fits_a_frame_that_holds_some_of_its_lanes() {
    let lines = (0..64).flat_map(|epoch| (0..60).map(move |n| format!("{epoch} S{n} {} 1", 1 + epoch % 7)));
    let world = World::upgraded(random::feed(), &trades(&Vec::from_iter(lines)), 70, 64);
    let query = "SELECT symbol, close FROM trades GROUP BY symbol WINDOW 5s";
    serve(&mut world.subscribe(query, 69), Room { frame_bytes: 8 << 10, ..Room::default() }).unwrap();
}
