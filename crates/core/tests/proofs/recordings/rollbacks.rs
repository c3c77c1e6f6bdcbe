//! A change of clocks begins a query's window anew, and must leave it what it knows of the exchange's restarts.

use std::ops::Range;

use tickproof_core::{Answer, Epoch, Event, Feed, QueryId};
use tickproof_session::recording::Entry;

use super::replay;
use crate::rig::{User, trade};
use crate::timetables::slow_feed;
use crate::world::World;

/// The history that is given up ends before this epoch.
const HALT: u64 = 240;

fn world(feed: Feed, branch: u64, [traded, epochs]: [u64; 2], stints: &[Range<u64>]) -> World {
    let trades = Vec::from_iter((0..traded).map(|epoch| trade(&feed, Epoch(epoch), 1)));
    World::signed_by(
        feed,
        &trades,
        epochs,
        0,
        &[(1, 0)],
        &[&[0..3, branch - 30..branch - 28], stints].concat(),
    )
}

/// Takes the results up to `last` one by one, from a relay that has got at least to `head`.
fn follow(user: &mut User, query: QueryId, world: &World, head: u64, last: u64) {
    for _ in 0..100 {
        let due = user.verifier.progress(query).unwrap().due;
        if due.0 > last {
            return;
        }
        _ = user.receive(&user.piece(&world.views[head.max(due.0) as usize], query, due.next()));
    }
    panic!("it makes no progress");
}

/// One restart is kept, three are lost, and the clocks change in epoch 120.
#[test]
fn a_rollback_of_restarts_around_a_change_of_clocks_is_told_and_proven_with_its_epoch() {
    let mut faults = Vec::new();
    for (day, branch) in ["2027-03-14T05:00Z", "2027-11-07T04:00Z"]
        .into_iter()
        .flat_map(|day| [50, 100, 160].map(|branch| (day, branch)))
    {
        let feed = slow_feed(day);
        let lost =
            world(feed, branch, [HALT; 2], &[0, 20, 40].map(|later| branch + later..branch + later + 2));
        let kept = world(feed, branch, [branch, 300], std::slice::from_ref(&(branch..HALT + 5)));
        for clause in [
            "WINDOW 16m EVERY 16m",
            "WINDOW 16m EVERY 16m ALIGNED TO '00:00 America/New_York'",
            "SINCE '00:00 America/New_York' EVERY 16m",
        ] {
            for (head, last) in (50..HALT).step_by(16).flat_map(|last| [(0, last), (HALT - 1, last)]) {
                let mut user = User::of(feed);
                let query = user.subscribe_at(&format!("SELECT count FROM trades {clause}"), 30);
                follow(&mut user, query, &lost, head, last);
                follow(&mut user, query, &kept, 299, 299);
                let answer = |it| if let Event::Result { answer, .. } = it { Some(answer) } else { None };
                let had = Vec::from_iter(user.events().into_iter().filter_map(answer));
                let has_lost = had.iter().any(|it| (branch..=last).contains(&it.epoch().0));
                let told = Vec::from_iter(had.iter().filter_map(Answer::follows_rewrite).map(|it| it.from));
                let case = format!("{day}, branch {branch}, head {head}, last {last}: {clause}");
                if told != Vec::from_iter(has_lost.then_some(Some(Epoch(branch)))) {
                    faults.push(format!("told {told:?}: {case}"));
                }
                let (entries, outcome) = replay(feed, 0, &user.verifier.take_recording());
                let result = |it| if let Entry::Result(_, answer) = it { Some(answer) } else { None };
                if outcome.is_err() || !entries.into_iter().filter_map(result).eq(had) {
                    faults.push(format!("proven {:?}: {case}", outcome.map(drop)));
                }
            }
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
