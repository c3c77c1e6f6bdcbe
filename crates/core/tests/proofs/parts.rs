//! `DURING … EVERY`: each part of the interval has one result, and nothing else has any.

use rand::prelude::*;
use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::{Epoch, Query, Series, Timetable};
use tickproof_forest::{Packing, Prover, Stream};

use crate::properties::for_drawn;
use crate::random::{self, EPOCH_NS};

#[test]
fn every_part_comes_once_from_relays_that_would_go_on_past_the_end() {
    for_drawn(4, random::market_of_kinds, random::query_of_kinds, |rng, world, queries| {
        for text in queries {
            // Some intervals start before the feed does.
            let (end, step, parts) =
                (rng.random_range(1..=world.last()), rng.random_range(1..40), rng.random_range(1..9));
            let (feed, what) = (&world.feed, &text[..text.rfind(" WINDOW").unwrap()]);
            let end_ns = feed.start_ns(Epoch(end));
            let query =
                Query::over(&format!("{what} EVERY {step}00ms"), end_ns - parts * step * EPOCH_NS, end_ns)
                    .unwrap();
            let (mut series, mut answers) = (Series::new(feed, &query, Epoch(0)).unwrap(), Vec::new());
            while let Some(subscription) = series.subscription() {
                let view = &world.views[rng.random_range(subscription.due().0..=world.last()) as usize];
                let mut stream = Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap();
                let (packing, mut bundle) =
                    (Packing { budget_bytes: rng.random_range(1..99_999), delegation: false }, Vec::new());
                Prover::default().bundle(view, [(0, &mut stream)], packing, &mut bundle);
                for claim in Bundle::new(&bundle) {
                    if let (Claim::Update { anchor, update, .. }, Some(_)) =
                        (claim.unwrap(), series.subscription())
                    {
                        answers.extend(series.accept(&mut world.keyring(), &anchor, &update).unwrap().0);
                    }
                }
            }
            let ends = (0..parts).rev().filter_map(|back| (end - 1).checked_sub(back * step));
            assert_eq!(
                Vec::from_iter(answers.iter().map(|it| it.epoch().0)),
                Vec::from_iter(ends),
                "{}",
                query.text
            );
            assert_eq!(Timetable::new(feed, &query).unwrap().count(), Some(answers.len() as u64));
            world.oracle.assert_exact(&query.text, &answers);
        }
    });
}
