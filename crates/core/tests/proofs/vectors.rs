//! The stored test vectors, which every version that reads their formats must go on passing.

use std::fs;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tickproof_core::evidence::{Anchor, Bundle, Claim, Evidence};
use tickproof_core::{Answer, Epoch, Feed, Keyring, Query, Rejection, Subscription};

use crate::history::{
    EPOCHS, FIRST, LISTS_AND_ALERTS, QUERIES, amended_queries, amendments, busy_history, calm_history,
    history,
};
use crate::random;
use crate::sources::two_lapses;
use crate::stored::stored;
use crate::world::{World, bundle, offer_bundle};

#[derive(Serialize, Deserialize)]
struct Case {
    feed: Feed,
    query: String,
    /// The queries with the numbers from 1 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    also: Vec<String>,
    first: Epoch,
    steps: Vec<Step>,
}

#[derive(Serialize, Deserialize)]
struct Step {
    /// A delegation and a bundle, as a relay sends them.
    #[serde(with = "hex")]
    frames: Vec<u8>,
    /// `None` if the frames must be rejected.
    results: Option<Vec<Value>>,
}

fn json(answers: &[Answer]) -> Vec<Value> {
    let value = |answer| {
        let mut text = Vec::new();
        tickproof_json::write_result(&mut text, 0, answer, false, None);
        let mut value: serde_json::Map<String, Value> = serde_json::from_slice(&text).unwrap();
        value.retain(|key, _| !["event", "query", "fresh", "relay"].contains(&key.as_str()));
        value.into()
    };
    answers.iter().map(value).collect()
}

/// A first window, two live steps, a lie, and two catch-ups, one of which opens a held node.
fn case(world: &World, query: &str, packs: bool) -> Case {
    let (mut clients, mut steps) = ([world.subscribe(query, FIRST)], Vec::new());
    clients[0].read_quotes(packs);
    let step = world.oracle.step(query).unwrap();
    for head in [FIRST, FIRST + step, FIRST + 2 * step, FIRST + 16, FIRST + 36] {
        while clients[0].subscription.due().0 <= head {
            let (view, before, mut frames) =
                (&world.views[head as usize], clients[0].answers.len(), Vec::new());
            Evidence::Delegation(view.latest().unwrap().delegation).encode(&mut frames);
            frames.extend(bundle(view, &mut clients, usize::MAX));
            if head == FIRST + 2 * step {
                let mut frames = frames.clone();
                *frames.last_mut().unwrap() ^= 1;
                steps.push(Step { frames, results: None });
            }
            offer_bundle(&frames, &mut clients, &mut world.keyring()).unwrap();
            steps.push(Step { frames, results: Some(json(&clients[0].answers[before..])) });
        }
    }
    let [client] = clients;
    client.assert_exact();
    Case { feed: world.feed, query: query.to_owned(), also: Vec::new(), first: Epoch(FIRST), steps }
}

/// A bundle at each epoch that has one, and a lie before every fifth.
fn quoted_case(world: &World, queries: &[&str]) -> Case {
    let mut clients = Vec::from_iter(queries.iter().map(|query| world.subscribe(query, FIRST)));
    clients.iter_mut().for_each(|client| client.read_quotes(true));
    let (mut subscriptions, mut steps) =
        (Vec::from_iter(clients.iter().map(|it| it.subscription.clone())), Vec::new());
    let step = queries.iter().map(|query| world.oracle.step(query).unwrap()).max().unwrap();
    for view in &world.views[FIRST as usize..=(FIRST + step.max(12)) as usize] {
        while clients.iter().any(|client| client.subscription.due() < view.end()) {
            let mut frames = Vec::new();
            Evidence::Delegation(view.latest().unwrap().delegation).encode(&mut frames);
            frames.extend(bundle(view, &mut clients, usize::MAX));
            if steps.len() % 5 == 1 && Bundle::new(&frames).count() == 2 {
                let mut frames = frames.clone();
                let middle = frames.len() - 20;
                frames[middle] ^= 1;
                steps.push(Step { frames, results: None });
            }
            offer_bundle(&frames, &mut clients, &mut world.keyring()).unwrap();
            let answers = receive(&mut subscriptions, &mut world.keyring(), &frames).unwrap();
            steps.push(Step { frames, results: Some(json(&answers)) });
        }
    }
    clients.iter().for_each(|client| client.assert_exact());
    let also = queries[1..].iter().map(|query| query.to_string()).collect();
    Case { feed: world.feed, query: queries[0].to_owned(), also, first: Epoch(FIRST), steps }
}

fn receive(
    subscriptions: &mut [Subscription],
    keyring: &mut Keyring,
    frames: &[u8],
) -> Result<Vec<Answer>, Rejection> {
    let mut answers = Vec::new();
    for claim in Bundle::new(frames) {
        match claim? {
            Claim::Delegation(delegation) => keyring.admit(&delegation)?,
            Claim::Update { anchor, update, .. } => {
                if let Anchor::Quoted(frame) = &anchor {
                    frame.restore(|id| subscriptions.get(id as usize));
                }
                match subscriptions[update.id as usize].accept(keyring, &anchor, &update) {
                    Err(Rejection::Disturbed) => {}
                    outcome => answers.extend(outcome?),
                }
            }
            Claim::Time { .. } | Claim::Standing(_) => panic!("a step has only a delegation and updates"),
        }
    }
    Ok(answers)
}

#[test]
fn stored_updates_verify_to_the_stored_results() {
    for name in ["v1/updates.jsonl", "v1/refusals.jsonl", "v2/updates.jsonl"] {
        verify_stored(name, || busy_cases(&[]));
    }
    verify_stored("v2/stints.jsonl", || busy_cases(&[0..3, FIRST + 12..FIRST + 14]));
    verify_stored("v2/sources.jsonl", || {
        let world = World::watched(&busy_history(), EPOCHS, two_lapses());
        let [start_ns, end_ns] = [FIRST - 4, FIRST + 36].map(|edge| world.feed.start_ns(Epoch(edge)));
        let parts = Query::over("SELECT vwap FROM trades EVERY 500ms", start_ns, end_ns).unwrap().text;
        QUERIES.into_iter().chain([&*parts]).map(|query| line(&world, query)).collect()
    });
    verify_stored("v2/amendments.jsonl", || {
        let world = World::amended(&history(), EPOCHS, &amendments(&history()));
        amended_queries().iter().map(|query| line(&world, query)).collect()
    });
}

#[test]
fn stored_quotes_verify_to_the_stored_results() {
    verify_stored("v2/quotes.jsonl", || {
        let (trades, stints) = (calm_history(), [0..3, FIRST + 4..FIRST + 6]);
        let amended = World::with_amendments(
            random::feed(),
            &trades,
            EPOCHS,
            0,
            &[(1, 0)],
            &stints,
            &amendments(&trades),
        );
        let watched = World::watched(&trades, EPOCHS, two_lapses());
        let alone = LISTS_AND_ALERTS.map(|query| quoted_case(&amended, &[query]));
        let together = [&amended, &watched].map(|world| quoted_case(world, &LISTS_AND_ALERTS[..4]));
        alone.iter().chain(&together).map(|case| serde_json::to_string(case).unwrap() + "\n").collect()
    });
}

#[test]
fn stored_packed_forms_verify_to_the_stored_results() {
    verify_stored("v2/packed.jsonl", || {
        let world = World::stamped(&busy_history(), EPOCHS);
        let more = [
            "SELECT symbol, open, close FROM trades GROUP BY symbol WINDOW 10s EVERY 300ms",
            "SELECT symbol, last, prev_close FROM trades GROUP BY symbol SINCE EACH 3s EVERY 500ms",
            "SELECT symbol, close FROM trades WHERE symbol IN ('A', 'B') GROUP BY symbol WINDOW 4s EVERY 500ms",
            "SELECT symbol, low FROM trades WHERE symbol IN ('A', 'B', 'C', 'D') GROUP BY symbol WINDOW 12s",
        ];
        let unfiltered = [2, 3, 4, 6, 7, 8, 10, 11].map(|at| QUERIES[at]).into_iter().chain(more);
        unfiltered.map(|query| serde_json::to_string(&case(&world, query, true)).unwrap() + "\n").collect()
    });
}

/// Busy enough for a cut and for ladders.
fn busy_cases(stints: &[Range<u64>]) -> String {
    let world = World::signed_by(random::feed(), &busy_history(), EPOCHS, 0, &[(1, 0)], stints);
    QUERIES.map(|query| line(&world, query)).concat()
}

fn line(world: &World, query: &str) -> String {
    serde_json::to_string(&case(world, query, false)).unwrap() + "\n"
}

fn verify_stored(name: &str, lines: impl FnOnce() -> String) {
    let path = stored(name, |path| fs::write(path, lines()).unwrap());
    let text = fs::read_to_string(path).unwrap();
    assert!(text.lines().count() >= 10);
    for Case { feed, query, also, first, steps } in
        text.lines().map(|line| serde_json::from_str(line).unwrap())
    {
        let subscribe = |query: &String| Subscription::new(&feed, &query.parse().unwrap(), first).unwrap();
        let mut subscriptions = Vec::from_iter([&query].into_iter().chain(&also).map(subscribe));
        let keyring = &mut Keyring::new(feed, 0);
        for Step { frames, results } in steps {
            let answers = receive(&mut subscriptions, keyring, &frames);
            assert_eq!(answers.as_deref().map(json).ok(), results, "{query}: {:?}", answers.as_ref().err());
        }
    }
}
