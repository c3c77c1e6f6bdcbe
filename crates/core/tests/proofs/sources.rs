//! Results say exactly what was signed of the feed's sources, and no relay can make them say anything else.

use rand::prelude::*;
use tickproof_core::evidence::{Anchor, Bundle, Claim, Evidence, MAX_FRAME_BYTES, split_frame};
use tickproof_core::{Epoch, Event, MS, Pace, Query, Rejection, Sources, Standing, Start};
use tickproof_forest::{Body, Packing, Prover};
use tickproof_oracle::Lags;

use crate::bundles::serve_in_groups;
use crate::damage::damaged;
use crate::history::{EPOCHS, FIRST, QUERIES, busy_history};
use crate::properties::{Seed, reopen_and_restore, serve_and_cut};
use crate::random;
use crate::rig::{COUNT, Exchange, User, end};
use crate::world::{Client, World, bundle, offer_bundle};

/// Runs of every pace and of any length, after a time in which the feed signs no word.
pub fn random_lags(rng: &mut StdRng, epochs: u64) -> Lags {
    let mut at_edges_ms = vec![None; rng.random_range(1..epochs as usize / 2)];
    while at_edges_ms.len() as u64 <= epochs {
        let range = [None, Some(0..1001), Some(0..1001), Some(1001..u32::MAX)].choose(rng).unwrap();
        for _ in 0..*[1, 1, 2, 5, 40, 90].choose(rng).unwrap() {
            at_edges_ms.push(range.clone().map(|range| rng.random_range(range)));
        }
    }
    Lags { at_edges_ms, allowed_ms: 1000 }
}

/// The sources are named at edge 3, and lag for the two edges after the first result of the stored history, and again later.
pub fn two_lapses() -> Lags {
    let is_late = |edge| (FIRST + 2..FIRST + 4).contains(&edge) || (FIRST + 20..FIRST + 23).contains(&edge);
    let lag_ms = |edge: u64| (edge >= 3).then_some(edge as u32 + if is_late(edge) { 1000 } else { 0 });
    Lags { at_edges_ms: (0..=EPOCHS).map(lag_ms).collect(), allowed_ms: 1000 }
}

fn for_watched(count: u64, mut test: impl FnMut(&mut StdRng, &World, &[String])) {
    for seed in random::seeds(count).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let trades = random::market(rng, 200);
        let query = [random::query, random::query_of_sessions][seed.0 as usize % 2];
        let queries = Vec::from_iter((0..12).map(|_| query(rng, &trades, 200)));
        let world = World::watched(&trades, 200, random_lags(rng, 200));
        test(rng, &world, &queries);
    }
}

#[test]
fn every_route_gives_a_result_the_same_word() {
    for_watched(6, |rng, world, queries| {
        serve_in_groups(rng, world, queries);
        for query in queries {
            serve_and_cut(world.subscribe(query, rng.random_range(0..=world.last())), rng);
        }
    });
}

#[test]
#[ignore = "long"]
fn forests_that_start_from_a_checkpoint_or_a_disk_prove_the_same_words() {
    for_watched(6, reopen_and_restore);
}

fn receipt(world: &World, what: &str, edges: [u64; 2]) -> String {
    let [start_ns, end_ns] = edges.map(|edge| world.feed.start_ns(Epoch(edge)));
    Query::over(what, start_ns, end_ns).unwrap().text
}

#[test]
fn a_receipt_tells_its_lags_and_any_lapse_under_every_later_head() {
    let world = World::watched(&busy_history(), EPOCHS, two_lapses());
    let lag = |edge: u64, late: u32| Some(edge as u32 + late);
    let cases = [
        ([1, 2], None, [None, None]),
        ([2, 9], None, [None, lag(9, 0)]),
        ([3, FIRST + 1], Some(Sources::KeptUp), [lag(3, 0), lag(FIRST + 1, 0)]),
        ([9, FIRST + 3], Some(Sources::Behind), [lag(9, 0), lag(FIRST + 3, 1000)]),
        // Its last epoch is the one in which the late trades land.
        ([9, FIRST + 4], Some(Sources::Behind), [lag(9, 0), lag(FIRST + 4, 0)]),
        ([9, FIRST + 9], Some(Sources::Late), [lag(9, 0), lag(FIRST + 9, 0)]),
        ([FIRST + 3, FIRST + 9], Some(Sources::Late), [lag(FIRST + 3, 1000), lag(FIRST + 9, 0)]),
        ([FIRST + 4, FIRST + 19], Some(Sources::KeptUp), [lag(FIRST + 4, 0), lag(FIRST + 19, 0)]),
    ];
    for what in
        ["SELECT vwap FROM trades WHERE symbol = 'A'", "SELECT symbol, count FROM trades GROUP BY symbol"]
    {
        for (edges, sources, lags_ms) in cases {
            let text = receipt(&world, what, edges);
            for head in edges[1] - 1..EPOCHS {
                let mut clients = [world.subscribe(&text, edges[1] - 1)];
                clients[0].stream = clients[0].stream.clone().until(Epoch(edges[1]));
                let frames = bundle(&world.views[head as usize], &mut clients, usize::MAX);
                offer_bundle(&frames, &mut clients, &mut world.keyring()).unwrap();
                let answer = &clients[0].answers[0];
                let told = (answer.sources(), [answer.start_lag_ms(), answer.end_lag_ms()]);
                assert_eq!(told, (sources, lags_ms), "{edges:?} under {head}");
            }
        }
    }
}

/// Whether a copy of `client` gets any result from these frames.
fn yields(client: &Client<'_>, frames: &[u8]) -> bool {
    let mut clients = [client.clone()];
    let outcome = offer_bundle(frames, &mut clients, &mut client.world.keyring());
    clients[0].assert_exact();
    outcome.is_ok() && clients[0].answers.len() > client.answers.len()
}

#[test]
fn no_anchor_verifies_with_its_standing_left_out_or_changed() {
    let (world, mut kinds) = (World::watched(&busy_history(), EPOCHS, two_lapses()), [0; 2]);
    let kept_up = Standing { pace: Pace::KeptUp, since: Epoch(3), lapsed: 0 };
    for query in QUERIES {
        let mut client = world.subscribe(query, FIRST + 1 - world.oracle.step(query).unwrap());
        client.follow(FIRST);
        let frames = bundle(&world.views[FIRST as usize + 1], &mut [client.clone()], usize::MAX);
        assert!(yields(&client, &frames));
        let Some(Ok(Claim::Update { anchor, update, .. })) = Bundle::new(&frames).next() else { panic!() };
        assert_eq!(anchor.standing().unwrap().pace, Pace::Behind);
        for standing in [None, Some(kept_up)] {
            let (mut lie, mut frames) = (anchor.clone(), Vec::new());
            match &mut lie {
                Anchor::Quoted(_) | Anchor::Vouched(_) => unreachable!("its streams read neither"),
                Anchor::Node(node) => (node.standing, kinds[0]) = (standing, kinds[0] + 1),
                Anchor::Head(signed) => (signed.head.standing, kinds[1]) = (standing, kinds[1] + 1),
                Anchor::Shared(_) => unreachable!("one update shares no paths"),
            }
            lie.encode(&mut frames);
            Evidence::Update(update).encode(&mut frames);
            assert!(!yields(&client, &frames), "{query}");
        }
    }
    assert!(kinds.iter().all(|count| *count > 0));
}

#[test]
fn every_byte_of_the_words_that_an_update_shows_is_checked() {
    let world = World::watched(&busy_history(), EPOCHS, two_lapses());
    let mut client =
        world.subscribe("SELECT count FROM trades WHERE symbol = 'A' WINDOW 1s EVERY 200ms", FIRST);
    client.follow(FIRST);
    let frame = client.peek(world.views.last().unwrap()).unwrap();
    let (payload, _) = split_frame(&frame, MAX_FRAME_BYTES).unwrap().unwrap();
    let honest = crate::world::update(&frame);
    for payload in damaged(payload, 1) {
        if let Ok(Evidence::Update(changed)) = Evidence::decode(&payload) {
            assert!(client.clone().offer(world.last(), &changed).is_err() || changed.proof == honest.proof);
        }
    }
    client.offer(world.last(), &honest).unwrap();
    client.assert_exact();
    let told = Vec::from_iter(client.answers.iter().map(|answer| answer.sources().unwrap()));
    assert!([Sources::KeptUp, Sources::Behind, Sources::Late].iter().all(|it| told.contains(it)));
}

#[test]
fn a_word_of_another_epoch_does_not_stand_in() {
    let world = World::watched(&busy_history(), EPOCHS, two_lapses());
    // The symbol has never traded, so the two proofs differ only in their words.
    let query = "SELECT count FROM trades WHERE symbol = 'none' WINDOW 100ms";
    let proven = |epoch: u64| {
        let (mut client, mut frame) = (world.subscribe(query, epoch), Vec::new());
        let view = world.views.last().unwrap();
        Prover::default().advance_to(view, &mut client.stream, 0, Epoch(epoch + 1), &mut frame).unwrap();
        (client, frame)
    };
    let ((_, kept_up), (mut client, behind)) = (proven(FIRST), proven(FIRST + 2));
    let mut lie = crate::world::update(&behind);
    lie.proof = crate::world::update(&kept_up).proof;
    let expected = Rejection::Shape("a word of the sources is another epoch's");
    assert_eq!(client.offer(world.last(), &lie), Err(expected));
}

#[test]
fn a_relay_that_lacks_a_word_leaves_the_stream_as_it_was() {
    let world = World::watched(&busy_history(), EPOCHS, two_lapses());
    let (dir, newest) = (tempfile::tempdir().unwrap(), world.views.last().unwrap());
    let retention = tickproof_forest::Retention::FOR_EVER;
    let checkpoint = newest.checkpoint().unwrap();
    let forest = tickproof_forest::Forest::restore(dir.path(), retention, &checkpoint, &mut world.keyring());
    let mut client = world.subscribe("SELECT count FROM trades WHERE symbol = 'none' WINDOW 100ms", 5);
    let (before, mut out) = (client.stream.cursor(), Vec::new());
    let packing = Packing { budget_bytes: usize::MAX, delegation: false };
    let packed =
        Prover::default().bundle(&forest.unwrap().view(), [(0, &mut client.stream)], packing, &mut out);
    assert_eq!((packed.failed.len(), out.len(), client.stream.cursor()), (1, 0, before));
}

#[test]
fn once_a_feed_has_a_word_no_epoch_goes_without() {
    let world = World::watched(&busy_history(), EPOCHS, two_lapses());
    assert!(world.views[9].tip().draft(Body::default(), Vec::new(), 1).is_err());
}

/// An exchange whose sources keep up, and a subscriber of `query` who has had its first result.
fn watching(query: &str) -> (Exchange, User, tickproof_core::QueryId) {
    let mut exchange = Exchange::new(0);
    exchange.lag_ms = Some(10);
    exchange.run(20);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(query, 20);
    user.hear(&exchange, query, 20);
    assert_eq!(user.told(), "20");
    (exchange, user, query)
}

fn standing_of(exchange: &Exchange, epoch: u64) -> Vec<u8> {
    let mut frame = Vec::new();
    Evidence::Standing(exchange.views[epoch as usize].latest().unwrap().head).encode(&mut frame);
    frame
}

#[test]
fn a_lapse_is_told_once_ahead_of_its_results_and_so_is_its_end() {
    let (mut exchange, mut user, query) = watching(COUNT);
    let mut step = |lag_ms| {
        exchange.lag_ms = Some(lag_ms);
        exchange.run(1);
        user.now += 100 * MS;
        user.hear(&exchange, query, exchange.views.len() as u64 - 1);
        user.told()
    };
    let told = [1000, 1001, 1100, 10, 10].map(&mut step);
    assert_eq!(told, ["21", "sourcesbehind 22", "23", "24", "sourcescaughtup 25"]);
}

#[test]
fn a_query_with_a_long_step_is_told_by_a_bare_head_or_a_proof_of_time() {
    let (mut exchange, mut user, _) = watching("SELECT count FROM trades WINDOW 1s EVERY 1m");
    exchange.lag_ms = Some(2000);
    exchange.run(1);
    user.receive(&standing_of(&exchange, 21)).unwrap();
    assert_eq!(user.told(), "sourcesbehind");
    // An earlier head does not undo that.
    user.receive(&standing_of(&exchange, 20)).unwrap();
    assert_eq!(user.told(), "");

    exchange.lag_ms = Some(10);
    exchange.run(2);
    user.now = end(23);
    user.renew(&mut exchange, 100 * MS);
    assert_eq!(user.told(), "sourcescaughtup");

    // This lapse is over before the subscriber hears of it.
    for lag_ms in [2000, 10, 10] {
        exchange.lag_ms = Some(lag_ms);
        exchange.run(1);
    }
    user.receive(&standing_of(&exchange, 27)).unwrap();
    assert_eq!(user.told(), "sourcesbehind sourcescaughtup");
}

#[test]
fn a_new_query_is_told_at_once_of_a_lapse_that_goes_on_but_never_of_an_old_one() {
    let mut exchange = Exchange::new(0);
    for (lag_ms, epochs) in [(2000, 10), (10, 30)] {
        exchange.lag_ms = Some(lag_ms);
        exchange.run(epochs);
    }
    // The answer to its nonce is too slow to be fresh, so the old head is the first that could count.
    let mut user = User::new(&exchange);
    user.now = end(39);
    user.renew(&mut exchange, 2100 * MS);
    user.subscribe(COUNT, Start::At(Epoch(40)));
    user.receive(&standing_of(&exchange, 5)).unwrap();
    assert!(!user.told().contains("sources"));

    let (mut exchange, mut user, _) = watching(COUNT);
    exchange.lag_ms = Some(2000);
    user.renew(&mut exchange, 100 * MS);
    assert_eq!(user.told(), "sourcesbehind");
    user.subscribe("SELECT count FROM trades WINDOW 1h EVERY 1h ALIGNED", Start::Now);
    assert!(user.told().starts_with("sourcesbehind"));
}

#[test]
fn an_update_that_was_held_back_does_not_pass_its_lapse_off_as_the_present_one() {
    let (mut exchange, mut user, query) = watching(COUNT);
    for (lag_ms, epochs) in [(2000, 1), (10, 30)] {
        exchange.lag_ms = Some(lag_ms);
        exchange.run(epochs);
    }
    user.now = end(51);
    user.hear(&exchange, query, 21);
    let events = user.events();
    assert!(events.iter().any(|it| matches!(it, Event::Result { answer, .. } if answer.may_be_incomplete())));
    assert!(!events.iter().any(|it| matches!(it, Event::SourcesBehind { .. })));
}

#[test]
fn a_long_step_is_told_by_its_own_timer_when_signatures_stop() {
    for (query, told) in [("SELECT count FROM trades WINDOW 1s EVERY 1m", "sourcesbehind"), (COUNT, "stale")]
    {
        let (mut exchange, mut user, _) = watching(query);
        user.now = user.verifier.poll_timeout().unwrap();
        assert!(user.now <= end(40), "{query}");
        assert_eq!(user.told(), told);

        // A head that is too old changes nothing.
        exchange.run(25);
        user.now = end(45);
        user.receive(&standing_of(&exchange, 21)).unwrap();
        assert_eq!(user.told(), "");
        user.receive(&standing_of(&exchange, 45)).unwrap();
        assert_eq!(user.told(), if told == "stale" { "" } else { "sourcescaughtup" });
    }
}
