//! A relay that sends true proofs for other cursors and queries, under any method and with any mark.

use rand::prelude::*;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::proof::lane::RESTATES;
use tickproof_core::{Cursor, Epoch};
use tickproof_forest::{Prover, Stream};

use super::properties::for_amended;
use crate::world::{Client, update};

/// Says whether the client took it.
fn offer_cousin(rng: &mut StdRng, client: &mut Client<'_>) -> Option<bool> {
    let (world, ours, due) = (client.world, client.subscription.cursor(), client.subscription.due());
    let mut plan = client.subscription.plan().clone();
    match rng.random_range(0..8) {
        0 => plan.nets ^= true,
        1 => plan.as_of = due.0 + *[1, 33].choose(rng)?,
        _ => {}
    }
    let first = *[ours.first, due, due, Epoch(due.0.saturating_sub(plan.step))].choose(rng)?;
    let known = *[ours.known, Epoch((first.0 + 1).saturating_sub(plan.window))].choose(rng)?;
    let theirs = Cursor { first, known, held: ours.held && known == ours.known && rng.random(), ..ours };
    let (mut stream, mut frame) = (Stream::new(plan, theirs).ok()?, Vec::new());
    let head = (due.0 + *[0, 0, 1, 33].choose(rng)?).min(world.last());
    let cut = *[due.next(), due.next(), Epoch(known.0 + rng.random_range(1..70))].choose(rng)?;
    let view = &world.views[head as usize];
    Prover::default().advance_to(view, &mut stream, 0, cut, &mut frame).ok()?.then_some(())?;

    let genuine = update(&frame);
    let marked = [&[RESTATES], genuine.proof].concat();
    let proof = *[genuine.proof, genuine.proof.strip_prefix(&[RESTATES]).unwrap_or(&marked)].choose(rng)?;
    let method = *[genuine.method, genuine.method, Method::Trees, Method::Held, Method::Table].choose(rng)?;
    Some(client.offer(head, &Update { from: ours.known, proof, method, ..genuine }).is_ok())
}

#[test]
fn whatever_is_taken_near_a_notice_is_exact_and_any_relay_carries_on() {
    let mut outcomes = [0; 2];
    for_amended(4, |rng, world, queries| {
        for query in queries {
            let mut client = world.subscribe(query, rng.random_range(0..=world.last()));
            while client.subscription.due().0 <= world.last() {
                let (known, due) = (client.subscription.cursor().known, client.subscription.due());
                for _ in 0..if known.0 / 32 < due.next().0 / 32 { 8 } else { 0 } {
                    offer_cousin(rng, &mut client).inspect(|taken| outcomes[usize::from(*taken)] += 1);
                }
                client.fail_over();
                client.take_one(&world.views[client.subscription.due().0.min(world.last()) as usize], None);
            }
            client.assert_exact();
        }
    });
    assert!(outcomes.iter().all(|count| *count > 100), "{outcomes:?}");
}
