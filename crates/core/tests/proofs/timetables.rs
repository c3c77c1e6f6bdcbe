//! Fixed intervals, and results at a time of day.

use jiff::Timestamp;
use tickproof_core::query::SYMBOLS;
use tickproof_core::{Column, Content, Epoch, Event, Feed, Outcome, Query, SECOND, Start, Timetable, Value};
use tickproof_session::recording::{Entry, RecordingError};

use crate::random;
use crate::recordings::replay;
use crate::rig::{Exchange, User};

const TRADES: &str = "SELECT count FROM trades";

fn ns(time: &str) -> u64 {
    time.parse::<Timestamp>().unwrap().as_nanosecond() as u64
}

/// Its epochs last a minute.
fn slow_feed(genesis: &str) -> Feed {
    Feed { genesis_ns: ns(genesis), epoch_ns: 60_000_000_000, ..random::feed() }
}

/// The ends of the first results of `EVERY clause` from `start` on, as UTC's `day hour:minute`.
fn ends(start: &str, clause: &str, count: usize) -> Vec<String> {
    let feed = slow_feed(start);
    let timetable =
        Timetable::new(&feed, &format!("{TRADES} WINDOW 1m EVERY {clause}").parse().unwrap()).unwrap();
    let shown = |epoch| {
        Timestamp::from_nanosecond(feed.end_ns(epoch).into()).unwrap().strftime("%d %H:%M").to_string()
    };
    std::iter::successors(Some(Epoch(0)), |epoch| timetable.after(*epoch))
        .skip(1)
        .take(count)
        .map(shown)
        .collect()
}

#[test]
fn aligned_results_keep_to_the_zones_clocks_when_those_change() {
    let open = "1d ALIGNED TO '09:30 America/New_York'";
    assert_eq!(ends("2027-03-13T00:00Z", open, 3), ["13 14:30", "14 13:30", "15 13:30"]);
    assert_eq!(ends("2027-11-06T00:00Z", open, 3), ["06 13:30", "07 14:30", "08 14:30"]);
    // The clocks go from 02:00 to 03:00 at 07:00 UTC.
    assert_eq!(
        ends("2027-03-14T04:00Z", "2h ALIGNED TO '00:00 America/New_York'", 3),
        ["14 05:00", "14 08:00", "14 10:00"]
    );
    assert_eq!(ends("2027-03-13T00:00Z", "1d aligned to '9:30 -05:00'", 2), ["13 14:30", "14 14:30"]);
    assert_eq!(ends("2027-03-13T00:00Z", "1h ALIGNED TO '09:15 Asia/Kolkata'", 2), ["13 00:45", "13 01:45"]);
    assert_eq!(ends("2027-03-13T00:00Z", "90m ALIGNED TO '00:02 UTC'", 2), ["13 00:02", "13 01:32"]);
}

#[test]
fn a_change_of_clocks_skips_no_result_live_or_in_a_catch_up_and_its_recording_checks() {
    let exchange = Exchange::on(slow_feed("2027-11-07T00:00Z"), 14 * 60);
    let text = format!("{TRADES} WINDOW 90m EVERY 2h ALIGNED TO '09:30 America/New_York'");
    for heads in [Vec::from_iter(0..14 * 60), vec![14 * 60 - 1; 2]] {
        let mut user = User::new(&exchange);
        let query = user.subscribe_at(&text, 0);
        heads.into_iter().for_each(|head| _ = user.hear(&exchange, query, head));
        let mut minutes = Vec::new();
        for event in user.events() {
            let Event::Result { answer, .. } = event else { continue };
            let Content::Rows(rows) = answer.content() else { panic!("no rows") };
            assert_eq!(rows.iter().next().unwrap().get(Column::Count), Some(Value::Count(90)));
            minutes.push(answer.epoch().0 + 1);
        }
        // 01:30 comes twice.
        assert_eq!(minutes, [90, 210, 330, 390, 510, 630, 750]);
        assert_eq!(replay(exchange.feed, 0, &user.verifier.take_recording()).1.unwrap()[0].results, 7);
    }
}

#[test]
fn a_fixed_interval_has_one_result_and_its_recording_proves_no_other() {
    let (exchange, feed) = (Exchange::new(100), random::feed());
    let over = |start, end| {
        Query::over(&format!("{TRADES}; "), feed.start_ns(Epoch(start)), feed.start_ns(Epoch(end))).unwrap()
    };
    let receipts = [(20, 27), (50, 57)].map(|(start, end)| {
        let mut user = User::new(&exchange);
        let query = user.subscribe(&over(start, end).text, Start::Now);
        user.now = 10 * SECOND;
        assert_eq!(user.told(), "");
        assert_eq!(user.hear(&exchange, query, 99), Outcome::Ignored, "the relay's further results");
        assert_eq!(user.told(), format!("{}!", end - 1));
        assert!(user.verifier.is_idle());
        user.verifier.take_recording()
    });
    let (entries, extents) = replay(feed, 0, &receipts.concat());
    assert_eq!(extents.unwrap().len(), 2);
    let [Entry::Query(0, query), Entry::Result(0, answer), ..] = &entries[..] else { panic!("{entries:?}") };
    assert_eq!(query.start_ns(answer.end_ns()), feed.start_ns(Epoch(20)));
    let mut json = Vec::new();
    tickproof_json::write_recorded(&mut json, 0, query, answer);
    let shown = r#""rows":[{"count":7}],"start_ns":"1799150472300000000","text":"SELECT count FROM trades DURING '2027-01-05T12:01:12.3Z' TO '2027-01-05T12:01:13Z'"}"#;
    assert!(json.ends_with(shown.as_bytes()), "{}", String::from_utf8_lossy(&json));

    // The first receipt's query, and the second's proof.
    let cut =
        |receipt: &[u8]| 36 + tickproof_core::evidence::split_frame(&receipt[36..], 1000).unwrap().unwrap().1;
    let spliced = [&receipts[0][..cut(&receipts[0])], &receipts[1][cut(&receipts[1])..]].concat();
    assert!(matches!(replay(feed, 0, &spliced).1, Err(RecordingError::Rejected(_))));
    let mut user = User::new(&exchange);
    assert!(user.verifier.subscribe(over(20, 27).into(), Start::At(Epoch(26)), 0).is_ok());
    assert!(user.verifier.subscribe(over(20, 27).into(), Start::At(Epoch(27)), 0).is_err());
}

#[test]
fn times_that_do_not_fit_say_what_would() {
    let error = |feed, clause| {
        Timetable::new(&feed, &format!("{TRADES} {clause}").parse().unwrap()).unwrap_err().message
    };
    for (clause, advice) in [
        ("WINDOW 1m EVERY 1m ALIGNED TO '09:30 New York'", "as America/New_York"),
        ("WINDOW 1m EVERY 1m ALIGNED TO '09:30 chicago'", "as America/Chicago"),
        ("WINDOW 1m EVERY 1m ALIGNED TO '09:30 +01:00:01'", "as -05:00"),
        ("WINDOW 1m EVERY 7m ALIGNED TO '09:30 UTC'", "divide 24h"),
        ("WINDOW 2d", "at most"),
        ("DURING '2027-01-05T13:00:00.25Z' TO '2027-01-05T13:00:01.25Z'", "as 2027-01-05T13:00:00.2Z"),
        ("DURING '2027-01-05T12:00Z' TO '2027-01-05T12:01:10.3Z'", "began later, at 2027-01-05T12:01:10.3Z"),
    ] {
        assert!(error(random::feed(), clause).contains(advice), "{}", error(random::feed(), clause));
    }
    let odd = Feed { genesis_ns: 0, epoch_ns: 1_600_000_000, ..random::feed() };
    assert!(error(odd, "WINDOW 8s EVERY 8s ALIGNED TO '09:31 UTC'").contains("divide a minute"));
    assert_eq!(Timetable::new(&random::feed(), &SYMBOLS.parse().unwrap()).unwrap().step(), 864_000);
}
