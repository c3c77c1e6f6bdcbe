//! Cursor files, and the cursors in them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tickproof_client::{
    Cursor, CursorError, CursorFile, Epoch, Feed, First, FirstError, History, HistoryMark, Place, Start,
    Timeline, load_feed,
};

const TRADES: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 5m";
const VWAP: &str = "SELECT vwap FROM trades WINDOW 60s EVERY 1s";
const COUNT: &str = "SELECT count FROM trades WINDOW 60s EVERY 1s";

fn vector(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/v1/cursor").join(name)
}

fn feed() -> Feed {
    load_feed(vector("feed.toml")).unwrap().feed
}

/// The first release's cursor, with its owner's word on the size of the last list of trades.
fn stated(size: &str) -> String {
    let place = "\"next_epoch\": 5";
    fs::read_to_string(vector("cursor.json")).unwrap().replace(place, &format!("{place}, \"size\": {size}"))
}

fn released(queries: &[&str]) -> Result<Cursor, CursorError> {
    Cursor::read(&fs::read(vector("cursor.json")).unwrap(), &feed())?.follow(queries)
}

fn epochs(cursor: &Cursor) -> Vec<Option<u64>> {
    cursor.next_epochs().map(|next| next.map(|epoch| epoch.0)).collect()
}

fn stored_again(cursor: &Cursor, queries: &[&str]) -> Cursor {
    Cursor::resume(cursor.to_string().as_bytes(), &feed(), queries).unwrap()
}

#[test]
fn a_query_that_had_not_started_yet_makes_it_the_right_cursor() {
    let mut cursor = Cursor::new(&feed(), &[TRADES, VWAP]).unwrap();
    cursor.anchor(0, Epoch(7));
    assert_eq!(epochs(&stored_again(&stored_again(&cursor, &[VWAP]), &[TRADES, VWAP])), [Some(7), None]);
}

#[test]
fn a_place_of_the_first_release_claims_no_earlier_result() {
    let stored = fs::read(vector("cursor.json")).unwrap();
    assert_eq!(stored_again(&released(&[TRADES]).unwrap(), &[TRADES]).place(0).size, None);
    // Its other queries keep their places only together with that one.
    for query in [TRADES, VWAP] {
        let resumed = Cursor::resume(&stored, &feed(), &[query]);
        assert!(matches!(resumed, Err(CursorError::Unstated { last: Epoch(4), .. })));
    }
}

#[test]
fn a_file_of_the_first_release_is_left_as_it_is_until_its_owner_says_what_came_before() {
    let dir = tempfile::tempdir().unwrap();
    let (path, stored) = (dir.path().join("place"), fs::read_to_string(vector("cursor.json")).unwrap());
    fs::write(&path, &stored).unwrap();
    let open = |query| CursorFile::open(&path, &feed(), &[query]);
    for query in [TRADES, VWAP] {
        assert!(matches!(open(query), Err(CursorError::Unstated { last: Epoch(4), .. })));
        assert_eq!(fs::read_to_string(&path).unwrap(), stored);
    }
    fs::write(&path, stated("7")).unwrap();
    assert_eq!(open(TRADES).unwrap().cursor().place(0).size, Some(7));
    // Aggregates are never in doubt.
    fs::write(&path, stored.replace(TRADES, COUNT)).unwrap();
    assert_eq!(epochs(open(COUNT).unwrap().cursor()), [Some(5)]);
}

#[test]
fn a_place_is_kept_through_another_order_of_columns_and_another_name_of_a_zone() {
    let text = |columns, zone| format!("SELECT {columns} FROM trades WINDOW 1h EVERY 1d ALIGNED TO '{zone}'");
    let place = |columns, zone| {
        let mut cursor = Cursor::new(&feed(), &[VWAP, &text("high, low", "09:30 America/New_York")]).unwrap();
        cursor.anchor(1, Epoch(7));
        stored_again(&cursor, &[VWAP, &text(columns, zone)]).next_epoch(1).is_some()
    };
    assert!(place("low, high", "09:30 America/New_York") && place("high, low", "09:30 US/Eastern"));
    assert!(!place("high", "09:30 America/New_York") && !place("high, low", "09:30 -05:00"));
}

#[test]
fn a_query_keeps_its_place_although_one_of_the_same_meaning_is_added_before_it() {
    let text =
        |zone| format!("SELECT volume FROM trades WINDOW 1s EVERY 1s ALIGNED TO '09:30 America/{zone}'");
    let (old, added) = (text("New_York"), text("Chicago"));
    let mut cursor = Cursor::new(&feed(), &[&old]).unwrap();
    cursor.anchor(0, Epoch(7));
    let place = cursor.next_epoch(0).expect("it has begun");
    assert_eq!(stored_again(&cursor, &[&added, &old]).next_epoch(1), Some(place));
    let mut later = stored_again(&cursor, &[&added]);
    later.advance(0, place);
    let number = later.add(&old).unwrap();
    assert_eq!(later.next_epoch(number), Some(place));
}

#[test]
fn a_recording_may_be_a_file_without_a_name() {
    let file = tempfile::tempfile().unwrap();
    let path = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
    tickproof_client::RecordFile::open(path.as_ref(), &feed(), false).unwrap();
}

#[test]
fn trades_that_would_fall_between_windows_only_at_a_change_of_clocks_are_refused() {
    let text = |select, window, step, zone| {
        format!("SELECT {select} FROM trades WINDOW {window} EVERY {step} ALIGNED TO '00:00 {zone}'")
    };
    let (zone, file) = ("America/New_York", load_feed(vector("feed.toml")).unwrap());
    let lossy = text("*", "8m", "8m", zone);
    let error = Cursor::new(&feed(), &[&lossy]).unwrap_err();
    assert!(error.message.contains("720 s apart"), "{error}");
    assert_eq!(tickproof_client::Client::new(&file).subscribe(&lossy), Err(error));
    let others = [
        ("*", "12m", "8m", zone),
        ("*", "8m", "8m", "-05:00"),
        ("*", "5m", "5m", zone),
        ("*", "1m", "8m", zone),
        ("vwap", "1d", "1d", zone),
    ];
    Cursor::new(&feed(), &others.map(|(select, window, step, zone)| text(select, window, step, zone)))
        .unwrap();
    // A cursor that holds one still opens.
    let stored = stated("null").replace(TRADES, &lossy);
    assert_eq!(epochs(&Cursor::resume(stored.as_bytes(), &feed(), &[VWAP]).unwrap()), [Some(23)]);
}

#[test]
fn a_query_that_is_stored_twice_resumes_from_its_last_run() {
    let mut twice = Cursor::new(&feed(), &[VWAP, VWAP]).unwrap();
    (0..2).for_each(|query| _ = twice.anchor(query, Epoch(7)));
    let mut cursor = stored_again(&twice, &[VWAP]);
    cursor.advance(0, Epoch(7));
    cursor.remove(0);
    assert_eq!(epochs(&stored_again(&cursor, &[VWAP])), [Some(17)]);
}

#[test]
fn a_file_of_the_first_release_opens_and_carries_on() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("place");
    fs::write(&path, stated("null")).unwrap();
    let open = || CursorFile::open(&path, &feed(), &[TRADES, VWAP]);
    let mut file = open().unwrap();
    assert_eq!((epochs(file.cursor()), file.cursor().lowest_serial()), (vec![Some(5), Some(23)], 1));

    let after = file.cursor().place_after_epoch(0, Epoch(5), 412);
    file.advance(0, after, 1).unwrap();
    assert!(matches!(open(), Err(CursorError::Io(error)) if error.kind() == io::ErrorKind::ResourceBusy));
    drop(file);
    let cursor = open().unwrap().cursor().clone();
    assert_eq!((epochs(&cursor), cursor.place(0).size), (vec![Some(6), Some(23)], Some(412)));
}

#[test]
fn a_result_that_shares_another_querys_sync_is_in_hand_on_the_disk_and_only_if_it_is_due() {
    let dir = tempfile::tempdir().unwrap();
    let (path, queries) = (dir.path().join("place"), [VWAP, COUNT, TRADES, VWAP]);
    let mut file = CursorFile::open(&path, &feed(), &queries).unwrap();
    let mark = |epoch, timeline| Some(HistoryMark::new(Epoch(epoch), Timeline(timeline)));
    let lasts = [(9, 1), (9, 1), (19, 1), (9, 0)];
    for (query, (last, timeline)) in lasts.into_iter().enumerate() {
        let place =
            Place { mark: mark(last, timeline), ..file.cursor().place_after_epoch(query, Epoch(last), 0) };
        file.advance(query, place, 0).unwrap();
    }
    let stored = || {
        let cursor = Cursor::resume(&fs::read(&path).unwrap(), &feed(), &queries).unwrap();
        [0, 1, 2, 3].map(|query| cursor.place(query).mark)
    };
    file.hand_out(0, Place { mark: mark(19, 1), ..file.cursor().place(0) }).unwrap();
    assert_eq!(stored(), [mark(19, 1), mark(19, 1), mark(19, 1), mark(9, 0)]);
    file.save(None).unwrap();
    assert_eq!(stored(), [mark(19, 1), mark(9, 1), mark(19, 1), mark(9, 0)]);
}

#[test]
fn a_query_keeps_its_place_when_others_come_and_go_and_while_it_is_left_out() {
    let respelt = "select vwap from trades window 1m every 1000ms";
    let mut cursor = released(&[COUNT, respelt]).unwrap();
    assert_eq!((epochs(&cursor), Vec::from_iter(cursor.resting())), (vec![None, Some(23)], vec![TRADES]));
    assert_eq!(
        [0, 1].map(|query| cursor.start(query, Start::At(Epoch(40)))),
        [
            Start::Resume(Epoch(40), None),
            Start::Resume(Epoch(23), Some(HistoryMark::new(Epoch(13), Timeline(0))))
        ]
    );
    assert_eq!(
        epochs(&stored_again(&cursor, &[VWAP, TRADES, COUNT, VWAP])),
        [Some(23), Some(5), Some(40), None]
    );
    assert!(matches!(released(&[COUNT]), Err(CursorError::OtherQueries(_))));
}

#[test]
fn a_query_that_is_added_later_resumes_once() {
    let mut cursor = released(&[VWAP]).unwrap();
    assert_eq!((cursor.add(TRADES).unwrap(), epochs(&cursor)), (1, vec![Some(23), Some(5)]));
    (0..2).for_each(|query| cursor.remove(query));
    assert_eq!(epochs(&stored_again(&cursor, &[VWAP, TRADES])), [Some(23), None]);
    assert_eq!((cursor.add(VWAP).unwrap(), epochs(&cursor)), (2, vec![None]));
}

#[test]
fn unix_times_in_other_units_are_refused_by_name() {
    let feed = feed();
    let first = |text: &str, now_ns| text.parse::<First>()?.start(&feed, now_ns);
    let (now_ns, seconds) = (feed.end_ns(Epoch(99)), feed.genesis_ns / 1_000_000_000);
    for (zeros, unit) in [("", "seconds"), ("000", "milliseconds"), ("000000", "microseconds")] {
        let error = first(&format!("{seconds}{zeros}"), now_ns).unwrap_err();
        assert!(
            matches!(error, FirstError::Unit(_, named, time) if named == unit && time.as_second() == seconds as i64)
        );
    }
    assert_eq!(first(&format!("{seconds}.5"), now_ns), Err(FirstError::Unreadable));
    assert!(matches!(first("1970-01-21T19:45:50Z", now_ns), Err(FirstError::Unit(..))));
    assert!(matches!(first("1970-06-01T00:00:00Z", now_ns), Err(FirstError::Misread(_))));
    assert_eq!(first(&now_ns.to_string(), now_ns), Ok(Start::At(Epoch(99))));
    assert_eq!(first("1000000", now_ns), Ok(Start::At(Epoch(1_000_000))));
    // Years on, the feed has that epoch.
    assert_eq!(first(&seconds.to_string(), feed.end_ns(Epoch(seconds))), Ok(Start::At(Epoch(seconds))));
}

#[test]
fn equal_queries_keep_their_own_places_whichever_is_removed_or_added_again() {
    for (removed, is_added_again, first) in
        [(0, false, Some(7)), (1, false, Some(7)), (0, true, None), (0, false, None)]
    {
        let mut cursor = Cursor::new(&feed(), &[VWAP, VWAP]).unwrap();
        first.into_iter().for_each(|first| _ = cursor.anchor(0, Epoch(first)));
        cursor.anchor(1, Epoch(57));
        cursor.remove(removed);
        if is_added_again {
            cursor.add(VWAP).unwrap();
        }
        assert_eq!(epochs(&stored_again(&cursor, &[VWAP, VWAP])), [first, Some(57)]);
    }
}

#[test]
fn an_epoch_between_two_results_stands_for_the_earlier() {
    for aligned in ["ALIGNED", "ALIGNED TO '09:30 America/New_York'"] {
        let mut cursor =
            Cursor::new(&feed(), &[format!("SELECT * FROM trades WINDOW 1m EVERY 16s {aligned}")]).unwrap();
        cursor.anchor(0, Epoch(1000));
        let bar = cursor.next_epoch(0).unwrap();
        let place = cursor.place_after_kept(0, bar, None);
        assert_eq!((place.last_epoch, place.next_epoch), (Some(bar), Some(Epoch(bar.0 + 160))));
        (1..160).for_each(|later| assert_eq!(cursor.place_after_kept(0, Epoch(bar.0 + later), None), place));
    }
}

#[test]
fn a_start_chooses_among_an_intervals_parts_and_never_skips_its_only_result() {
    let [start_ns, end_ns] = [0, 100].map(|epoch| feed().start_ns(Epoch(epoch)));
    for (every, from, first) in [("EVERY 1s", 35, 39), ("", 500, 99)] {
        let query =
            tickproof_client::Query::over(&format!("SELECT count FROM trades {every}"), start_ns, end_ns);
        let mut cursor = Cursor::new(&feed(), &[query.unwrap().text]).unwrap();
        assert_eq!(cursor.start(0, Start::At(Epoch(from))).epoch(), Some(Epoch(first)));
    }
}

#[test]
fn a_readers_word_keeps_the_size_of_the_same_result_and_invents_none() {
    let (mut cursor, history) = (released(&[TRADES]).unwrap(), Some(History::default()));
    cursor.seek(0, cursor.place_after_epoch(0, Epoch(5), 412));
    assert_eq!(cursor.place_after_kept(0, Epoch(5), history).size, Some(412));
    assert!(cursor.check_sizes().is_ok());
    cursor.seek(0, cursor.place_after_kept(0, Epoch(9), history));
    assert!(matches!(stored_again(&cursor, &[TRADES]).check_sizes(), Err(CursorError::UnknownSize(_))));
}

#[test]
fn a_time_in_the_place_of_an_epoch_is_refused() {
    let mut stored = serde_json::to_value(released(&[TRADES]).unwrap()).unwrap();
    stored["queries"][0]["next_epoch"] = feed().genesis_ns.into();
    assert!(matches!(Cursor::read(stored.to_string().as_bytes(), &feed()), Err(CursorError::Epoch(_))));
}
