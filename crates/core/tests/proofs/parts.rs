//! `DURING … EVERY`: each part of the interval has one result, and nothing else has any.

use rand::prelude::*;
use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::{Epoch, Query, Series, Timetable};
use tickproof_forest::{Packing, Prover, Stream};
use tickproof_session::recording::Entry;

use crate::properties::for_drawn;
use crate::random::{self, EPOCH_NS};
use crate::recordings::replay;
use crate::rig::{COUNT, Exchange, User};

#[test]
#[ignore = "long"]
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

#[test]
fn a_recording_gives_the_parts_only_all_together_once_and_in_order() {
    let exchange = Exchange::new(40);
    let [start_ns, end_ns] = [10, 40].map(|epoch| exchange.feed.start_ns(Epoch(epoch)));
    let text = Query::over("SELECT count FROM trades EVERY 1s", start_ns, end_ns).unwrap().text;
    let record = |first: u64, head: u64, has_company: bool| {
        let mut user = User::new(&exchange);
        let queries = [(&*text, first), (COUNT, 29)];
        for (text, first) in &queries[..1 + usize::from(has_company)] {
            let query = user.subscribe_at(text, *first);
            user.hear(&exchange, query, head);
        }
        user.events();
        user.verifier.take_recording()
    };
    let parts = |pieces: &[&[u8]]| {
        let (entries, outcome) = replay(exchange.feed, 0, &pieces.concat());
        let epoch = |entry| if let Entry::Result(0, answer) = entry { Some(answer.epoch().0) } else { None };
        (
            Vec::from_iter(entries.into_iter().filter_map(epoch)),
            outcome.ok().map(|extents| extents[0].results),
        )
    };
    for has_company in [false, true] {
        let [early, late, whole] =
            [(0, 29), (29, 39), (0, 39)].map(|(first, head)| record(first, head, has_company));
        for some in [&early, &late] {
            assert_eq!(parts(&[some]), (vec![], has_company.then_some(0)));
        }
        for all in [&[&*whole][..], &[&late, &early], &[&whole, &early], &[&whole, &whole]] {
            assert_eq!(parts(all), (vec![19, 29, 39], Some(3)));
        }
    }
}
