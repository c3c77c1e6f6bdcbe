//! Logs that no update holds come ahead in pieces. A few bytes of room stand for 48 MiB here.

use std::cell::Cell;
use std::sync::LazyLock;

use rand::prelude::*;
use tickproof_core::codec::Encoded;
use tickproof_core::evidence::Update;
use tickproof_core::proof::stretch::Stretch;
use tickproof_core::{Cursor, Epoch, Event, Outcome, Rejection, Seq};
use tickproof_forest::{Packing, Prover, Room, Stream};
use tickproof_session::recording::Entry;

use super::{for_amended, receipt, to};
use crate::damage::damaged;
use crate::history::trades;
use crate::random;
use crate::recordings::replay;
use crate::rig::User;
use crate::world::{Amend, Client, World, offer_bundle, update};

const LAST: u64 = 899;
const QUERIES: [&str; 6] = [
    "SELECT count FROM trades WHERE symbol = 'A' WINDOW 2s EVERY 5s",
    "SELECT vwap FROM amended_trades WHERE symbol = 'A' AND price > 1 WINDOW 20s EVERY 5s",
    "SELECT * FROM amended_trades WINDOW 20s EVERY 5s",
    "SELECT symbol, high FROM amended_trades GROUP BY symbol WINDOW 20s EVERY 5s",
    "SELECT symbol, volume FROM trades GROUP BY symbol WINDOW 2s EVERY 5s",
    "SELECT symbol, vwap FROM amended_trades WHERE price > 1 GROUP BY symbol WINDOW 20s EVERY 5s",
];

/// Every page corrects an early trade of each of two symbols. From the epoch `rolled_back` on, it does so otherwise.
fn corrected(rolled_back: Option<u64>) -> World {
    let tape = Vec::from_iter((0..200).map(|at| format!("{} {} 5 1", at / 2, ["A", "B"][at % 2])));
    let correction = |at: u64| {
        let edge = 32 * (at / 2 + 1);
        let is_other = rolled_back.is_some_and(|epoch| edge > epoch);
        (edge, Seq(at + 1), to(&(6 + at + u64::from(is_other)).to_string(), "1"))
    };
    let (amends, stints) =
        (Vec::<Amend>::from_iter((0..56).map(correction)), rolled_back.map(|epoch| epoch..850));
    World::with_amendments(random::feed(), &trades(&tape), LAST + 1, 0, &[(1, 0)], stints.as_slice(), &amends)
}

static WORLD: LazyLock<World> = LazyLock::new(|| corrected(None));
static ROLLED_BACK: LazyLock<World> = LazyLock::new(|| corrected(Some(100)));

fn cramped(log_bytes: usize) -> Prover {
    Prover::with_room(Room { log_bytes, piece_bytes: 100, ..Room::default() })
}

/// What a relay at `head` of `world` sends for the client's cursor.
fn next_frame(client: &Client<'_>, world: &World, head: u64) -> Vec<u8> {
    let mut stream = Stream::new(client.stream.plan().clone(), client.subscription.cursor()).unwrap();
    let mut frame = Vec::new();
    assert_eq!(cramped(0).advance(&world.views[head as usize], &mut stream, 0, &mut frame), Ok(true));
    frame
}

/// Each honest frame up to the second result, with the client before it.
fn steps<'a>(world: &'a World, query: &'a str) -> Vec<(Client<'a>, Vec<u8>)> {
    let (mut client, mut steps) = (world.subscribe(query, 199), Vec::new());
    while client.answers.len() < 2 {
        let frame = next_frame(&client, world, LAST);
        steps.push((client.clone(), frame.clone()));
        client.offer(LAST, &update(&frame)).unwrap();
    }
    client.assert_exact();
    assert!(steps.iter().filter(|(_, frame)| update(frame).is_piece()).count() > 2, "{query}");
    steps
}

/// Takes one bundle from a new relay that is cramped, or now and then from a roomy one. Says whether it was a piece.
fn take_any(rng: &mut StdRng, client: &mut [Client<'_>; 1], head: u64, stop: Epoch) -> bool {
    let (world, query, before) = (client[0].world, client[0].query, client[0].subscription.cursor());
    assert_eq!(Cursor::from_bytes(&before.to_bytes()), Ok(before));
    if rng.random() {
        client[0].fail_over();
    }
    client[0].stream = client[0].stream.clone().until(stop);
    let mut out = Vec::new();
    for log_bytes in [*[0, 0, 0, 60, 200, usize::MAX].choose(rng).unwrap(), usize::MAX] {
        let packing = Packing { budget_bytes: *[700, usize::MAX].choose(rng).unwrap(), delegation: false };
        let packed = cramped(log_bytes).bundle(
            &world.views[head as usize],
            [(0, &mut client[0].stream)],
            packing,
            &mut out,
        );
        if packed.updates > 0 {
            break;
        }
        // Only so little room can be filled by what has come since the last piece.
        assert!(
            packed.failed.is_empty() || before.stretch.is_some_and(|it| it.to <= head),
            "{packed:?}: {query}"
        );
    }
    assert_eq!(offer_bundle(&out, client, &mut world.keyring()), Ok(()), "{before:?} at {head}: {query}");
    let after = client[0].subscription.cursor();
    assert!(!out.is_empty() && client[0].stream.cursor() == after, "{query}");
    after.stretch.is_some() && after.stretch != before.stretch
}

#[test]
fn every_query_is_exact_whichever_relays_send_its_logs_in_pieces() {
    let mut pieces = 0;
    for_amended(10, |rng, world, queries| {
        for query in queries {
            let mut client = [world.subscribe(query, rng.random_range(0..=world.last()))];
            let mut head = rng.random_range(0..=world.last());
            while client[0].subscription.due().0 <= world.last() {
                head = (head + *[0, 0, 1, 40].choose(rng).unwrap())
                    .clamp(client[0].subscription.due().0, world.last());
                pieces += usize::from(take_any(rng, &mut client, head, Epoch::MAX));
            }
            client[0].assert_exact();
        }
    });
    assert!(pieces > 100, "{pieces}");
}

#[test]
fn so_is_a_receipt_as_of_any_later_time() {
    let mut pieces = 0;
    for_amended(10, |rng, world, queries| {
        for query in queries.iter().filter(|query| query.contains("amended_trades")) {
            let mut edges = [(); 3].map(|()| rng.random_range(0..=world.last()));
            edges.sort_unstable();
            let what = &query[..query.rfind(" WINDOW").or(query.rfind(" SINCE")).unwrap()];
            let (text, for_oracle) = receipt(world, what, [edges[0], edges[1] + 1, edges[2] + 1]);
            let mut client = [world.subscribe(&text, edges[1])];
            while client[0].answers.is_empty() {
                pieces += usize::from(take_any(rng, &mut client, world.last(), Epoch(edges[1] + 1)));
            }
            world.oracle.assert_exact(&for_oracle, &client[0].answers);
        }
    });
    assert!(pieces > 30, "{pieces}");
}

#[test]
fn no_piece_may_be_dropped_repeated_or_moved_or_put_under_another_head() {
    for query in QUERIES {
        let steps = steps(&WORLD, query);
        for (client, due) in &steps {
            let cursor = client.subscription.cursor();
            // A first piece and a first window build on nothing.
            let others = steps.iter().filter(|(other, frame)| {
                frame != due && (other.subscription.cursor().stretch.or(cursor.stretch)).is_some()
            });
            for (head, frame) in others.map(|(_, frame)| (LAST, frame)).chain([(LAST - 40, due)]) {
                let mut victim = client.clone();
                assert!(victim.offer(head, &update(frame)).is_err(), "{query}");
                assert_eq!(victim.subscription.cursor(), cursor);
                victim.offer(LAST, &update(due)).unwrap();
            }
        }
    }
}

#[test]
fn no_damage_to_a_piece_or_to_what_builds_on_it_changes_a_result() {
    for query in QUERIES {
        for (mut client, frame) in steps(&WORLD, query) {
            let (genuine, before) = (update(&frame), client.clone());
            for proof in damaged(genuine.proof, 1).filter(|proof| proof != genuine.proof) {
                if client.offer(LAST, &Update { proof: &proof, ..genuine }).is_ok() {
                    // A relay chooses a piece's edges, and between two notices any edge is as true.
                    assert!(genuine.is_piece() && proof.len() == genuine.proof.len(), "{query}");
                    while client.answers.len() < before.answers.len() + 3 {
                        client.offer(LAST, &update(&next_frame(&client, &WORLD, LAST))).unwrap();
                    }
                    std::mem::replace(&mut client, before.clone()).assert_exact();
                }
            }
            client.offer(LAST, &genuine).unwrap();
        }
    }
}

/// The relay proves an update for a subscriber who holds more, and says that it is for this one.
#[test]
fn no_update_passes_over_notices_that_are_not_held() {
    for query in QUERIES {
        for (client, _) in steps(&WORLD, query) {
            let cursor = client.subscription.cursor();
            let Some(held) = cursor.stretch.filter(|held| held.from >= 256) else { continue };
            for from in [held.from - 32, 0] {
                let claimed = Stretch { from, ..held };
                let mut stream =
                    Stream::new(client.stream.plan().clone(), Cursor { stretch: Some(claimed), ..cursor })
                        .unwrap();
                let mut frame = Vec::new();
                cramped(0).advance(&WORLD.views[LAST as usize], &mut stream, 0, &mut frame).unwrap();
                let lie = update(&frame);
                let proof =
                    [&lie.proof[..2], &held.to_bytes(), &lie.proof[2 + claimed.to_bytes().len()..]].concat();
                let outcome = client.clone().offer(LAST, &Update { proof: &proof, ..lie });
                assert_eq!(outcome, Err(Rejection::Shape("a notice of amendments is left out")), "{query}");
            }
        }
    }
}

/// Its subscriber has not kept the later notices, and so would not tell of them.
#[test]
fn no_update_ends_after_the_results_that_its_stretch_serves() {
    let (mut client, view) = (WORLD.subscribe(QUERIES[0], 199), &WORLD.views[LAST as usize]);
    client.stream = client.stream.until(Epoch(250));
    while client.answers.is_empty() {
        let mut frame = Vec::new();
        cramped(0).advance(view, &mut client.stream, 0, &mut frame).unwrap();
        client.offer(LAST, &update(&frame)).unwrap();
    }
    let cursor = client.subscription.cursor();
    let held = cursor.stretch.unwrap();
    let claimed = Cursor { stretch: Some(Stretch { until: 400, ..held }), ..cursor };
    client.stream = Stream::new(client.stream.plan().clone(), claimed).unwrap();
    let frame = client.peek(view).unwrap();
    let lie = update(&frame);
    let proof = [&lie.proof[..2], &held.to_bytes(), &lie.proof[2 + held.to_bytes().len()..]].concat();
    let outcome = client.offer(LAST, &Update { proof: &proof, ..lie });
    assert_eq!(outcome, Err(Rejection::Shape("it ends after the amendments that are held")));
}

#[test]
fn pieces_of_two_histories_do_not_join() {
    for query in QUERIES {
        for (client, _) in
            steps(&WORLD, query).into_iter().filter(|(it, _)| it.subscription.cursor().stretch.is_some())
        {
            let (mut victim, frame) =
                (Client { world: &ROLLED_BACK, ..client.clone() }, next_frame(&client, &ROLLED_BACK, LAST));
            assert!(victim.offer(LAST, &update(&frame)).is_err(), "{query}");
        }
    }
}

#[test]
fn a_rollback_between_pieces_blames_no_relay_and_the_recording_verifies() {
    for (query, lost) in QUERIES.into_iter().flat_map(|query| (0..3).map(move |lost| (query, lost))) {
        let (mut user, mut answers) = (User::of(WORLD.feed), Vec::new());
        let (id, plan) = (user.subscribe_at(query, 199), WORLD.subscribe(query, 199).stream.plan().clone());
        for count in 0..40 {
            let view = if count < lost { &WORLD.views[840] } else { &ROLLED_BACK.views[LAST as usize] };
            let mut stream = Stream::new(plan.clone(), user.verifier.progress(id).unwrap().cursor).unwrap();
            let (mut bundle, packing) = (Vec::new(), Packing { budget_bytes: 9000, delegation: true });
            cramped(0).bundle(view, [(id.0, &mut stream)], packing, &mut bundle);
            assert!(!matches!(user.receive(&bundle).unwrap(), Outcome::OutOfPlace { .. }), "{query}");
            for event in user.events() {
                if let Event::Result { answer, .. } = event {
                    answers.push(answer);
                }
            }
        }
        ROLLED_BACK.oracle.assert_exact(query, &answers);
        let (entries, outcome) = replay(WORLD.feed, 0, &user.verifier.take_recording());
        assert!(outcome.is_ok() && answers.len() > 1, "{outcome:?}: {query}");
        assert!(entries[1..].iter().cloned().eq(answers.into_iter().map(|it| Entry::Result(id.0, it))));
    }
}

#[test]
fn a_subscriber_that_rests_between_pieces_until_the_later_notices_fill_an_update_starts_again() {
    let mut client = WORLD.subscribe(QUERIES[1], 199);
    while client.subscription.cursor().stretch.is_none_or(|held| held.from > 0) {
        client.offer(300, &update(&next_frame(&client, &WORLD, 300))).unwrap();
    }
    while client.answers.is_empty() {
        client.offer(LAST, &update(&next_frame(&client, &WORLD, LAST))).unwrap();
    }
    client.assert_exact();
}

#[test]
fn pieces_come_whole_through_connections_that_are_cut() {
    let room = Room { log_bytes: 0, piece_bytes: 100, ..Room::default() };
    let answers = crate::attended::results(QUERIES[1], 199, 1, room, |_| &WORLD.views[LAST as usize]);
    WORLD.oracle.assert_exact(QUERIES[1], &answers);
}

/// A piece that built on nothing could replace a stretch that is old.
#[test]
fn a_new_connection_costs_none_of_the_pieces_that_are_held() {
    let tape = Vec::from_iter((0..200).map(|at| format!("{} A 5 1", at / 2)));
    let amends = Vec::<Amend>::from_iter((0..10).map(|at| (32 * (at + 1), Seq(at + 1), to("6", "1"))));
    let world = World::with_amendments(random::feed(), &trades(&tape), LAST + 1, 0, &[(1, 0)], &[], &amends);
    let room = Room { log_bytes: 0, piece_bytes: 1, ..Room::default() };
    let [soon, long_after] = [330, LAST as usize].map(|later| {
        let last = Cell::new(0);
        let answers = crate::attended::results(QUERIES[1], 199, 1, room, |bundles| {
            last.set(bundles);
            &world.views[if bundles < 6 { 330 } else { later }]
        });
        world.oracle.assert_exact(QUERIES[1], &answers);
        last.get()
    });
    assert!(soon >= 8 && long_after <= soon, "{long_after} bundles, against {soon}");
}
