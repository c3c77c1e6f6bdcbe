//! What a whole verifier does when an amendment makes it ask again, and what its recordings and cursors then give.

use tickproof_core::{Answer, Content, Epoch, Event, Outcome, QueryId, Rejection, Seq, Start, Trade};
use tickproof_session::Cursor;
use tickproof_session::recording::Entry;

use super::{WORLD, receipt, steady};
use crate::history::{EPOCHS, FIRST, amended_queries};
use crate::random;
use crate::recordings::replay;
use crate::rig::User;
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
