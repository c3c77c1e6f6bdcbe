//! The stored test vectors, which every version that reads format 1 must go on passing.

use std::fs;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tickproof_core::evidence::{Evidence, MAX_FRAME_BYTES, Update, split_frame};
use tickproof_core::{Answer, Epoch, Feed, Keyring, Rejection, Subscription};

use crate::history::{EPOCHS, FIRST, QUERIES, history};
use crate::stored::stored;
use crate::world::{World, update};

#[derive(Serialize, Deserialize)]
struct Case {
    feed: Feed,
    query: String,
    first: Epoch,
    steps: Vec<Step>,
}

#[derive(Serialize, Deserialize)]
struct Step {
    /// A delegation, a head and an update, as a relay sends them.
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
fn case(world: &World, query: &str) -> Case {
    let (mut client, mut steps) = (world.subscribe(query, FIRST), Vec::new());
    let step = world.oracle.step(query).unwrap();
    for head in [FIRST, FIRST + step, FIRST + 2 * step, FIRST + 16, FIRST + 36] {
        let view = &world.views[head as usize];
        while let Some(frame) = client.peek(view) {
            let frames = |update| {
                let (mut frames, latest) = (Vec::new(), view.latest().unwrap());
                for reply in [
                    Evidence::Delegation(latest.delegation),
                    Evidence::Head(latest.head),
                    Evidence::Update(update),
                ] {
                    reply.encode(&mut frames);
                }
                frames
            };
            let mut damaged = update(&frame).proof.to_vec();
            if head == FIRST + 2 * step {
                *damaged.last_mut().unwrap() ^= 1;
                steps.push(Step {
                    frames: frames(Update { proof: &damaged, ..update(&frame) }),
                    results: None,
                });
            }
            let before = client.answers.len();
            client.take_one(view, None);
            steps.push(Step {
                frames: frames(update(&frame)),
                results: Some(json(&client.answers[before..])),
            });
        }
    }
    client.assert_exact();
    Case { feed: world.feed, query: query.to_owned(), first: Epoch(FIRST), steps }
}

fn receive(
    subscription: &mut Subscription,
    keyring: &mut Keyring,
    mut frames: &[u8],
) -> Result<Vec<Answer>, Rejection> {
    let mut next = || {
        let (frame, used) = split_frame(frames, MAX_FRAME_BYTES)?.expect("a whole frame");
        frames = &frames[used..];
        Evidence::decode(frame)
    };
    let (Evidence::Delegation(delegation), Evidence::Head(head), Evidence::Update(update)) =
        (next()?, next()?, next()?)
    else {
        panic!("a step is a delegation, a head and an update")
    };
    keyring.admit(&delegation)?;
    subscription.apply(&keyring.verify(&head)?, &update)
}

#[test]
fn stored_updates_verify_to_the_stored_results() {
    let path = stored("updates.jsonl", |path| {
        let world = World::new(&history(), EPOCHS);
        fs::write(
            path,
            QUERIES.map(|query| serde_json::to_string(&case(&world, query)).unwrap() + "\n").concat(),
        )
        .unwrap();
    });
    let text = fs::read_to_string(path).unwrap();
    assert!(text.lines().count() >= 10);
    for Case { feed, query, first, steps } in text.lines().map(|line| serde_json::from_str(line).unwrap()) {
        let mut subscription = Subscription::new(&feed, &query.parse().unwrap(), first).unwrap();
        let keyring = &mut Keyring::new(feed, 0);
        for Step { frames, results } in steps {
            let answers = receive(&mut subscription, keyring, &frames);
            assert_eq!(answers.as_deref().map(json).ok(), results, "{query}: {:?}", answers.as_ref().err());
        }
    }
}
