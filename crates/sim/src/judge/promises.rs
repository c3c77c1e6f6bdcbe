//! The promises, checked against the oracle and true time.

use std::time::Duration;

use tickproof_oracle::{Delivery, Seen};

use crate::user::Asked;
use crate::{EPOCH, Taken, World, end_of, ms};

/// The oldest that a fresh result may be.
const FRESH: Duration = ms(2000);
/// How far past its step a query may go without a result or the news that it is stale.
const GRACE: Duration = ms(1000);

/// No result is wrong, skipped, repeated or falsely fresh, no silence goes unmarked, and no honest relay is called
/// a liar.
#[track_caller]
pub fn assert_safe(world: &World) {
    let queries = || world.users.iter().flat_map(|user| &user.queries);
    let seen = Vec::from_iter(queries().flat_map(|query| runs(query).map(move |run| (query, run))));
    let deliveries =
        Vec::from_iter(seen.iter().map(|(query, results)| Delivery { query: &query.text, results }));
    let verdict = world.exchange.oracle.check(&deliveries).expect("the oracle reads the queries");
    assert!(verdict.wrong + verdict.skipped + verdict.repeated == 0, "{verdict:?}");

    for (number, user) in world.users.iter().enumerate() {
        for query in &user.queries {
            let falsely_fresh = query.results.iter().find(|taken| taken.fresh && taken.wait() > FRESH);
            assert!(falsely_fresh.is_none(), "subscriber {number}: {falsely_fresh:?}");
            let limit = FRESH.max(EPOCH * query.step + GRACE);
            let nexts =
                query.results.iter().skip(1).map(|next| next.at).chain([query.until.unwrap_or(world.now())]);
            for (taken, next_at) in
                query.results.iter().zip(nexts).filter(|(taken, _)| user.attentive && taken.fresh)
            {
                let span = taken.at..=end_of(taken.epoch()) + limit;
                let is_marked = span.contains(&next_at) || query.stales.iter().any(|at| span.contains(at));
                assert!(
                    is_marked,
                    "subscriber {number} was not told by {:?} that {} was stale",
                    span.end(),
                    query.text
                );
            }
        }
        for (relay, rejection) in user.rejections() {
            assert!(
                world.relays[relay].lies() > 0,
                "subscriber {number} blames honest relay {relay}: {rejection}"
            );
        }
    }
}

/// A query's results between its skips. It must have asked for those, and each must name just the results that it lacks.
#[track_caller]
fn runs(query: &Asked) -> impl Iterator<Item = Vec<Seen>> {
    let Asked { text, results, skips, step, .. } = query;
    for (count, epochs) in skips {
        let due = count.checked_sub(1).map(|last| results[last].epoch().0 + u64::from(*step));
        let is_true = due.is_none_or(|due| due == epochs.start.0)
            && results.get(*count).is_none_or(|next| next.epoch() == epochs.end)
            && !epochs.is_empty();
        assert!(text.contains("LATEST ONLY") && is_true, "{text} has skipped {epochs:?}");
    }
    let cuts = || skips.iter().map(|(count, _)| *count);
    let runs = [0].into_iter().chain(cuts()).zip(cuts().chain([results.len()]));
    runs.map(|(from, to)| results[from..to].iter().map(|taken| taken.seen).collect())
}

/// A query has had every result up to a quarter of a second ago, and the last of them fresh.
#[track_caller]
pub fn assert_current(world: &World, user: usize, id: u32) {
    let query = &world.users[user].queries[id as usize];
    let is_current =
        |last: &Taken| last.fresh && end_of(last.epoch()) + EPOCH * query.step + ms(250) >= world.now();
    let last = query.results.last();
    assert!(
        last.is_some_and(is_current),
        "at {:?}, subscriber {user} has {last:?} for {}",
        world.now(),
        query.text
    );
}

/// All is safe, and every query is current.
#[track_caller]
pub fn assert_well(world: &World) {
    assert_safe(world);
    for (number, user) in world.users.iter().enumerate() {
        (0..user.queries.len() as u32).for_each(|id| assert_current(world, number, id));
    }
}
