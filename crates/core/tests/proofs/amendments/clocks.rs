//! Each amendment is told, whatever a zone's clocks do and whichever rules a release has for them.

use tickproof_core::{Answer, Content, Epoch, Event, Query, Seq, Start, Timetable, Trade};
use tickproof_session::Cursor;
use tickproof_session::recording::Entry;

use super::steady;
use crate::recordings::replay;
use crate::rig::User;
use crate::timetables::slow_feed;
use crate::world::World;
use crate::zone_rules::renamed;

const HIGH: &str = "SELECT high FROM amended_trades";

/// It has a trade each minute, and a bust at the end of each page.
fn world(genesis: &str, hours: u64) -> World {
    let (feed, minutes) = (slow_feed(genesis), hours * 60);
    let at = |(trade, epoch)| Trade { time_ns: feed.start_ns(Epoch(epoch)), ..trade };
    let trades = Vec::from_iter(steady(minutes).into_iter().zip(0..).map(at));
    let amends = Vec::from_iter((32..minutes).step_by(32).map(|edge| (edge, Seq(edge - 9), None)));
    World::with_amendments(feed, &trades, minutes, 0, &[(1, 0)], &[], &amends)
}

/// A subscriber's results, and its recording.
fn follow(world: &World, text: &str, start: Start) -> (Vec<Answer>, Vec<u8>) {
    let mut user = User::of(world.feed);
    let query = user.subscribe(text, start);
    while let bundle @ [_, ..] = &user.bundle_from(world.views.last().unwrap(), query, usize::MAX)[..] {
        user.receive(bundle).unwrap();
    }
    let answer = |event| if let Event::Result { answer, .. } = event { Some(answer) } else { None };
    (user.events().into_iter().filter_map(answer).collect(), user.verifier.take_recording())
}

fn assert_tells_since(world: &World, answer: &Answer, edge: u64, text: &str) {
    let Content::Rows(rows) = answer.content() else { panic!("no rows") };
    let told =
        rows.restated().iter().map(|it| (it.from_ns - world.feed.genesis_ns) / world.feed.epoch_ns + 10);
    let due = (edge + 1..=answer.epoch().0 + 1).filter(|edge| edge % 32 == 0);
    assert_eq!(Vec::from_iter(told), Vec::from_iter(due), "at {} of {text}", answer.epoch());
}

#[test]
fn a_day_of_26_hours_tells_of_all_its_amendments() {
    let world = world("2027-10-30T00:00Z", 38);
    for clause in
        ["WINDOW 1h EVERY 1d ALIGNED TO '12:00 Antarctica/Troll'", "SINCE '12:00 Antarctica/Troll' EVERY 1d"]
    {
        let text = format!("{HIGH} {clause}");
        let answers = follow(&world, &text, Start::At(Epoch(0))).0;
        assert_eq!(answers[1].epoch().0 - answers[0].epoch().0, 26 * 60);
        assert_tells_since(&world, &answers[1], answers[0].epoch().0 + 1, &text);
    }
}

#[test]
fn a_recorded_result_tells_what_the_query_that_it_is_given_under_would() {
    let zones = ["America/New_York", "America/Panama", "America/Halifax", "Asia/Kolkata"];
    for world in ["2027-03-14T00:00Z", "2027-11-07T00:00Z"].map(|day| world(day, 14)) {
        for clause in ["WINDOW 2h EVERY 2h ALIGNED TO '00:00 ZONE'", "SINCE '00:00 ZONE' EVERY 2h"] {
            for (real, named) in zones.into_iter().flat_map(|real| zones.map(|named| (real, named))) {
                let text = |zone| format!("{HIGH} {}", clause.replace("ZONE", zone));
                let (answers, original) = follow(&world, &text(real), Start::At(Epoch(0)));
                let query = (answers[0].epoch(), &*text(named));
                let recording = renamed(&world.feed, &original, query, [real, named], |_| {});
                let (entries, extents) = replay(world.feed, 0, &recording);
                assert_eq!(
                    extents.map(|all| all[0].results),
                    Ok(answers.len() as u64),
                    "{real}: {}",
                    query.1
                );
                let replayed = true_results(&world, entries);
                assert!(real != named || replayed == answers, "{}", query.1);
            }
        }
    }
}

fn true_results(world: &World, entries: Vec<Entry>) -> Vec<Answer> {
    let (mut text, mut answers) = (String::new(), Vec::new());
    for entry in entries {
        match entry {
            Entry::Query(_, query) => text = query.text,
            Entry::Result(_, answer) => {
                let (query, epoch) = (text.parse::<Query>().unwrap(), answer.epoch().0);
                let timetable = Timetable::new(&world.feed, &query).unwrap();
                let edge = match query.anchor {
                    Some(_) => timetable.last_by(Epoch(epoch - 1)).map_or(0, |last| last.0 + 1),
                    None => (epoch + 1).saturating_sub(timetable.step()),
                };
                assert_tells_since(world, &answer, edge, &text);
                answers.push(answer);
            }
        }
    }
    answers
}

#[test]
fn a_place_that_other_rules_chose_is_told_all_since_its_last_result() {
    let world = world("2027-11-07T00:00Z", 14);
    let text = |zone| format!("{HIGH} WINDOW 2h EVERY 2h ALIGNED TO '00:00 {zone}'");
    let answers = follow(&world, &text("America/New_York"), Start::At(Epoch(0))).0;
    assert!(answers.windows(2).any(|pair| pair[1].epoch().0 - pair[0].epoch().0 == 180));
    for pair in answers.windows(2) {
        for text in ["America/Puerto_Rico", "America/Panama"].map(text) {
            let resumed = follow(&world, &text, Start::Resume(pair[1].epoch(), Some(pair[0].mark()))).0;
            assert_tells_since(&world, &resumed[0], pair[0].epoch().0 + 1, &text);
            for pair in resumed.windows(2) {
                assert_tells_since(&world, &pair[1], pair[0].epoch().0 + 1, &text);
            }
        }
    }
}

#[test]
fn a_place_that_was_moved_forward_is_told_only_of_its_last_step() {
    let world = world("2027-11-07T00:00Z", 14);
    for query in [
        "high FROM amended_trades WINDOW 2h EVERY 2h ALIGNED TO '00:00 America/New_York'",
        "high FROM amended_trades SINCE '00:00 America/New_York' EVERY 2h",
        "* FROM trades WINDOW 1h EVERY 1h ALIGNED TO '00:00 America/Panama'",
        "high FROM amended_trades WINDOW 2h EVERY 2h ALIGNED",
        "high FROM amended_trades DURING '2027-11-07T00:00Z' TO '2027-11-07T12:00Z' EVERY 2h",
    ] {
        let text = format!("SELECT {query}");
        let live = follow(&world, &text, Start::At(Epoch(0))).0;
        assert!(live.len() >= 3);
        for [saved, _, next] in live.array_windows() {
            let mut cursor = Cursor::new(&world.feed, &[&text]).unwrap();
            cursor.pass(0, saved);
            let place = |epoch| format!("\"next_epoch\":{epoch},");
            let moved =
                cursor.to_string().replace(&place(cursor.next_epoch(0).unwrap()), &place(next.epoch()));
            let start = Cursor::resume(moved.as_bytes(), &world.feed, &[&text]).unwrap().start(0, Start::Now);
            let [resumed, late] =
                [start, Start::At(next.epoch())].map(|start| follow(&world, &text, start).0);
            assert_eq!(resumed[0], late[0], "{text}");
        }
    }
}

/// `serve` shares the result with other readers, whoever named the epoch.
#[test]
fn a_place_after_an_epoch_that_has_no_result_is_told_of_its_whole_step() {
    let world = world("2027-11-07T00:00Z", 14);
    for clause in ["ALIGNED", "ALIGNED TO '00:00 America/Panama'"] {
        let text = format!("{HIGH} WINDOW 2h EVERY 2h {clause}");
        let live = &follow(&world, &text, Start::At(Epoch(0))).0[2];
        let start = Start::Resume(live.epoch(), Some(live.mark().at(Epoch(live.epoch().0 - 7))));
        assert_tells_since(&world, &follow(&world, &text, start).0[0], live.epoch().0 + 1 - 120, &text);
    }
}
