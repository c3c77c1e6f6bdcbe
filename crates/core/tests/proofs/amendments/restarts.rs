//! What a whole verifier does when an amendment makes it ask again, and what its recordings and cursors then give.

use tickproof_core::{
    Answer, Content, Epoch, Event, Outcome, QueryId, Rejection, Rewrite, Seq, Start, Trade,
};
use tickproof_session::Cursor;
use tickproof_session::recording::Entry;

use super::{WORLD, receipt, steady};
use crate::history::{EPOCHS, FIRST, amended_queries};
use crate::random;
use crate::recordings::replay;
use crate::rig::User;
use crate::timetables::slow_feed;
use crate::world::{World, update};

/// Gives a user all that is due at `head`, with each bundle twice. Returns its results.
fn hear_twice(user: &mut User, query: QueryId, head: u64) -> Vec<Answer> {
    loop {
        let bundle = user.bundle_from(&WORLD.views[head as usize], query, usize::MAX);
        if bundle.is_empty() {
            let answer = |event| if let Event::Result { answer, .. } = event { Some(answer) } else { None };
            return user.events().into_iter().filter_map(answer).collect();
        }
        assert!(matches!(user.receive(&bundle), Ok(Outcome::Advanced { .. } | Outcome::AskAgain)));
        assert!(matches!(user.receive(&bundle), Ok(Outcome::OutOfPlace { .. })));
    }
}

#[test]
fn a_restart_blames_nobody_and_its_recording_proves_the_same_results() {
    let mut restarts = 0;
    for text in amended_queries() {
        let mut user = User::of(WORLD.feed);
        let query = user.subscribe_at(&text, FIRST);
        let answers = Vec::from_iter((FIRST..EPOCHS).flat_map(|head| hear_twice(&mut user, query, head)));
        WORLD.oracle.assert_exact(&text, &answers);
        let (entries, extents) = replay(WORLD.feed, 0, &user.verifier.take_recording());
        let answer = |entry| if let Entry::Result(_, answer) = entry { Some(answer) } else { None };
        assert!(extents.is_ok() && entries.into_iter().filter_map(answer).eq(answers), "{text}");
        restarts += user.verifier.restarts();
    }
    assert_eq!(restarts, 6);
}

#[test]
fn a_copy_of_the_update_that_caused_a_restart_is_no_lie_wherever_the_new_window_has_got_to() {
    let text = "SELECT count, vwap FROM amended_trades WHERE symbol = 'B' AND qty >= 7 SINCE EACH 30s";
    let (mut user, view) = (User::of(WORLD.feed), &WORLD.views[170]);
    let query = user.subscribe_at(text, 158);
    // Under a later head the subscriber holds no lanes, so the next update builds on nothing.
    user.receive(&user.piece(view, query, Epoch(159))).unwrap();
    let cause = user.piece(view, query, Epoch(160));
    assert_eq!(user.receive(&cause), Ok(Outcome::AskAgain));
    user.receive(&user.piece(view, query, Epoch(159))).unwrap();
    assert!(user.receive(&cause).is_ok());
    WORLD.oracle.assert_exact(text, &hear_twice(&mut user, query, 170));
}

#[test]
fn a_keeper_of_trades_that_resumes_anywhere_is_told_each_amendment_once_and_ends_up_the_same() {
    let text = "SELECT * FROM amended_trades WHERE symbol = 'B' AND qty <= 9 WINDOW 10s EVERY 500ms";
    let keep = |stop: u64| {
        let (mut cursor, mut user) = (Cursor::new(&WORLD.feed, &[text]).unwrap(), User::of(WORLD.feed));
        let (mut query, mut kept, mut told) = (user.subscribe_at(text, 119), Vec::<Trade>::new(), Vec::new());
        for head in 119..EPOCHS {
            if head == stop {
                user = User::of(WORLD.feed);
                query = user.subscribe(text, cursor.start(0, Start::Now));
            }
            for answer in hear_twice(&mut user, query, head) {
                let Content::Trades(change) = answer.content() else { panic!("it has rows") };
                let overlap = cursor.overlap(0, &answer);
                let (repeated, expired) = overlap.map_or((0, change.expired), |it| (it.repeated, it.expired));
                kept.drain(..expired as usize);
                kept.extend_from_slice(&change.added[repeated..]);
                for amended in &change.amended {
                    let trade = amended.was.as_ref().or(amended.now.as_ref()).unwrap();
                    kept.retain(|kept| kept.seq != trade.seq);
                    kept.extend(amended.now.clone().filter(|now| now.time_ns >= answer.start_ns()));
                }
                kept.sort_by_key(|trade| trade.seq);
                assert_eq!(kept.len() as u64, change.size, "epoch {head} after a stop at {stop}");
                told.extend_from_slice(&change.amended);
                cursor.pass(0, &answer);
            }
        }
        (kept, told)
    };
    let unbroken = keep(0);
    assert_eq!(unbroken.1.len(), 4);
    (120..EPOCHS).for_each(|stop| assert!(keep(stop) == unbroken, "{stop}"));
}

#[test]
fn a_receipt_takes_no_pieces_from_histories_that_part_before_its_as_of() {
    let history = |stints: &[_], seq| {
        World::with_amendments(
            random::feed(),
            &steady(140),
            140,
            0,
            &[(1, 0)],
            stints,
            &[(128, Seq(seq), None)],
        )
    };
    let (lost, kept) = (history(std::slice::from_ref(&(0..3)), 5), history(&[0..3, 100..135], 50));
    let (text, for_oracle) = receipt(&kept, "SELECT * FROM amended_trades", [0, 60, 130]);
    let (mut client, mut relay) = (lost.subscribe(&text, 59), kept.subscribe(&text, 59));
    assert!(
        client.take_one(&lost.views[130], Some(Epoch(20)))
            && relay.take_one(&kept.views[139], Some(Epoch(20)))
    );
    client.world = &kept;
    assert_eq!(
        client.offer(139, &update(&relay.peek(&kept.views[139]).unwrap())),
        Err(Rejection::OtherHistory)
    );
    client.fail_over();
    assert!(client.take_one(&kept.views[139], None) && client.answers.len() == 1);
    kept.oracle.assert_exact(&for_oracle, &client.answers);
}

#[test]
fn delivered_parts_are_rewritten_if_history_is_given_up_before_their_as_of() {
    let history = |stints: &[_], seq| {
        let amends = [(128, Seq(seq), None)];
        World::with_amendments(random::feed(), &steady(140), 140, 0, &[(1, 0)], stints, &amends)
    };
    let lost = history(std::slice::from_ref(&(0..3)), 5);
    let text = receipt(&lost, "SELECT count FROM amended_trades EVERY 2s", [0, 60, 130]).0;
    for (branch, seq, expected) in [(100, 50, Some(Rewrite { from: None })), (130, 5, None)] {
        let (kept, mut client) = (history(&[0..3, branch..135], seq), lost.subscribe(&text, 19));
        assert!(client.take_one(&lost.views[130], Some(Epoch(20))) && client.answers.len() == 1);
        client.world = &kept;
        let outcome = client.offer(139, &update(&client.peek(&kept.views[139]).unwrap()));
        assert_eq!(outcome.err(), expected.map(|_| Rejection::OtherHistory));
        client.fail_over();
        client.take_one(&kept.views[139], None);
        assert_eq!(client.answers[1].follows_rewrite(), expected);
    }
}

#[test]
fn each_amendment_is_told_once_where_a_change_of_clocks_moves_results() {
    const MINUTES: u64 = 14 * 60;
    for day in ["2027-03-14T00:00Z", "2027-11-07T00:00Z"] {
        let feed = slow_feed(day);
        let at = |(trade, epoch)| Trade { time_ns: feed.start_ns(Epoch(epoch)), ..trade };
        let trades = Vec::from_iter(steady(MINUTES).into_iter().zip(0..).map(at));
        let amends = Vec::from_iter((32..MINUTES).step_by(32).map(|edge| (edge, Seq(edge - 9), None)));
        let world = World::with_amendments(feed, &trades, MINUTES, 0, &[(1, 0)], &[], &amends);
        for text in [
            "SELECT * FROM amended_trades WINDOW 1h EVERY 2h ALIGNED TO '00:00 America/New_York'",
            "SELECT high FROM trades WINDOW 2h EVERY 2h ALIGNED TO '00:00 America/New_York'",
            "SELECT high FROM amended_trades WINDOW 3h EVERY 2h ALIGNED TO '00:00 America/New_York'",
            "SELECT high FROM amended_trades GROUP BY symbol WINDOW 3h EVERY 2h ALIGNED TO '00:00 America/New_York'",
            "SELECT count FROM amended_trades GROUP BY symbol SINCE '00:00 America/New_York' EVERY 2h",
        ] {
            let results = |first| {
                let (mut user, view) = (User::of(feed), world.views.last().unwrap());
                let query = user.subscribe_at(text, first);
                loop {
                    match &user.bundle_from(view, query, usize::MAX)[..] {
                        [] => break,
                        bundle => _ = user.receive(bundle).unwrap(),
                    }
                }
                let answer =
                    |event| if let Event::Result { answer, .. } = event { Some(answer) } else { None };
                Vec::from_iter(user.events().into_iter().filter_map(answer))
            };
            let told_ns = |answer: &Answer| match answer.content() {
                Content::Rows(rows) => Vec::from_iter(rows.restated().iter().map(|it| it.from_ns)),
                Content::Trades(change) => {
                    change.amended.iter().flat_map(|it| &it.was).map(|it| it.time_ns).collect()
                }
            };
            let (answers, mut before) = (results(0), 0);
            assert!(answers.len() > 5);
            for answer in &answers {
                let edges = std::mem::replace(&mut before, answer.epoch().0 + 2)..before;
                let due = amends.iter().filter(|(edge, ..)| edges.contains(edge));
                let expected = Vec::from_iter(due.map(|(edge, ..)| feed.start_ns(Epoch(edge - 10))));
                assert_eq!(told_ns(answer), expected, "{edges:?} of {day}: {text}");
                assert_eq!(told_ns(&results(answer.epoch().0)[0]), expected, "late at {edges:?}: {text}");
            }
        }
    }
}
