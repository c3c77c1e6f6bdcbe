use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::protocol::{Proposal, RefusalKind};
use tickproof_publisher::{MAX_POSITION_BYTES, Position, TradeBatch};

use super::*;
use crate::ledger::repeats::MAX_FORGOTTEN;
use crate::ledger::{Ledger, MAX_RECORD_BYTES, Opening};

const PIPE: &str = "pipe-00000000000000aa";

/// As a leader with no rules would log it.
fn open(streams: &mut Streams, name: &str, writer: u64, mode: Mode) -> Result<u64, String> {
    let replaces = streams.writer_of(1, name);
    streams.open(1, Open { stream: name.into(), writer, mode, first_unseen_row: 1 }, replaces)?;
    Ok(streams.get(1, writer)?.next_row)
}

fn rows(first_row: u64, count: u64) -> Rows {
    let mut batch = TradeBatch::default();
    for row in first_row..first_row + count {
        batch.push(&Submission {
            symbol: "TIN",
            price: Price(row as i64),
            qty: Qty(1),
            side: Side::Buy,
            reference: "",
        });
    }
    batch.into_rows(first_row)
}

fn give(streams: &mut Streams, writer: u64, rows: &Rows, note: &Note, epoch: u64) -> bool {
    let ack = Ack {
        first_row: rows.first_row,
        count: rows.count.into(),
        first_seq: streams.uses,
        time_ns: 0,
        epoch,
    };
    let is_taken = streams.expecting(writer, rows.first_row).is_some();
    is_taken.then(|| streams.take(writer, rows, note, ack)).is_some()
}

fn publish(streams: &mut Streams, writer: u64, first_row: u64) -> bool {
    give(streams, writer, &rows(first_row, 1), &Note::default(), 0)
}

fn with_a_publisher() -> Streams {
    let mut streams = Streams::default();
    streams.record_from(Epoch(0));
    streams.add_publisher("desk".into(), 1).unwrap();
    streams
}

fn with_rows_in(name: &str) -> Streams {
    let mut streams = with_a_publisher();
    open(&mut streams, name, 5000, Mode::New).unwrap();
    assert!(publish(&mut streams, 5000, 1));
    streams
}

fn may_open(streams: &Streams, name: &str, mode: Mode) -> Result<Opening, Refusal> {
    streams.may_open(1, &Open { stream: name.into(), writer: 9000, mode, first_unseen_row: 1 }, false)
}

fn needs_successor(streams: &Streams) -> bool {
    let open = Open { stream: "new".into(), writer: 9000, mode: Mode::New, first_unseen_row: 1 };
    streams.may_open(1, &open, true).is_ok()
        && [Mode::New, Mode::Resume]
            .into_iter()
            .all(|mode| may_open(streams, "new", mode).is_err_and(|it| it.reason.contains("can only resume")))
}

fn readmit(streams: &mut Streams) {
    streams.revoke_publisher("desk").unwrap();
    streams.add_publisher("desk".into(), 1).unwrap();
}

fn crowd_out(streams: &mut Streams) {
    (0..MAX_STREAMS as u64).for_each(|writer| _ = open(streams, &writer.to_string(), writer, Mode::New));
}

fn restart(streams: &mut Streams) {
    let ledger = Ledger { streams: streams.clone(), ..Ledger::default() };
    *streams = Ledger::decode(&ledger.encode().unwrap()).unwrap().streams;
}

/// Takes back the epochs of `history` from `first` on, and admits the publisher again before their records are read.
fn recover(streams: &mut Streams, first: usize, parted: Option<usize>, history: &[Option<Vec<Record>>]) {
    let epoch = |at: usize| Epoch(at.min(history.len()) as u64);
    streams.retire_all();
    streams.note_lost(7, epoch(first)..epoch(history.len()), parted.map(epoch));
    streams.start_timeline();
    streams.readmit_publisher("desk".into(), 1).unwrap();
    restart(streams);
    let lost = streams.lost().unwrap();
    let findings = lost.read(streams.ahead(lost), |epoch| history[epoch.0 as usize].clone());
    // A leader fails just before the end.
    streams.restore(7, findings[..findings.len() - 1].into()).unwrap();
    let lost = streams.lost().unwrap();
    streams.restore(7, lost.read(streams.ahead(lost), |epoch| history[epoch.0 as usize].clone())).unwrap();
    assert!(streams.lost().is_none());
}

fn recover_whole(streams: &mut Streams) {
    recover(streams, 1, None, &vec![Some(Vec::new()); 2]);
}

fn recover_with_gap(streams: &mut Streams) {
    recover(streams, 1, None, &[Some(Vec::new()), None]);
}

/// The streams after each pair of the things that can befall a stream of this name, which has a row.
fn after_any_events(name: &str) -> impl Iterator<Item = Streams> {
    const EVENTS: [fn(&mut Streams); 6] =
        [|_| {}, restart, readmit, crowd_out, recover_whole, recover_with_gap];
    EVENTS.into_iter().flat_map(|first| EVENTS.map(|second| [first, second])).map(|events| {
        let mut streams = with_rows_in(name);
        events.iter().for_each(|event| event(&mut streams));
        streams
    })
}

#[test]
fn only_the_next_rows_of_the_latest_writer_count() {
    let mut streams = with_a_publisher();
    assert_eq!(open(&mut streams, "a", 10, Mode::New), Ok(1));
    assert_eq!([1, 1, 3, 2].map(|row| publish(&mut streams, 10, row)), [true, false, false, true]);
    assert_eq!(open(&mut streams, "a", 10, Mode::New), Ok(3), "a repeated request starts nothing anew");
    assert_eq!(open(&mut streams, "a", 11, Mode::Resume), Ok(3));
    assert!(!publish(&mut streams, 10, 3));
    assert!(open(&mut streams, "a", 10, Mode::Reconnect).is_err());
    assert_eq!(open(&mut streams, "a", 12, Mode::New), Ok(1));
}

#[test]
fn an_opening_that_another_has_overtaken_changes_nothing() {
    let mut streams = with_a_publisher();
    let late = Open { stream: "a".into(), writer: 10, mode: Mode::New, first_unseen_row: 1 };
    let replaces = streams.writer_of(1, "a");
    assert_eq!(open(&mut streams, "a", 11, Mode::Resume), Ok(1));
    assert!(publish(&mut streams, 11, 1));
    assert!(streams.open(1, late, replaces).is_err());
    assert!(publish(&mut streams, 11, 2));
}

#[test]
fn state_is_bounded_and_a_forgotten_stream_is_not_published_again() {
    let mut streams = with_a_publisher();
    for writer in 0..=MAX_STREAMS as u64 {
        assert_eq!(open(&mut streams, &writer.to_string(), writer, Mode::Resume), Ok(1));
        assert!(publish(&mut streams, writer, 1));
    }
    assert!((2..5000).all(|row| publish(&mut streams, MAX_STREAMS as u64, row)));
    assert_eq!(streams.by_writer.len(), MAX_STREAMS);
    let acks: usize = streams.by_writer.values().map(|stream| stream.acks.len()).sum();
    assert_eq!(acks, KEPT_ACKS + MAX_STREAMS - 1);
    assert!(open(&mut streams, "0", 5000, Mode::Resume).is_err());
    assert_eq!(open(&mut streams, "1", 5001, Mode::Resume), Ok(2));
    assert_eq!(["0", "1", "new"].map(|name| streams.is_used(1, name)), [true, true, false]);
}

#[test]
fn the_oldest_acknowledgements_go_first_and_never_a_stream_s_last() {
    let mut streams = with_a_publisher();
    open(&mut streams, "live", 1000, Mode::New).unwrap();
    for writer in 0..100 {
        open(&mut streams, &writer.to_string(), writer, Mode::New).unwrap();
        assert!((1..=KEPT_ACKS as u64).all(|row| publish(&mut streams, writer, row)));
    }
    assert!((1..=5).all(|row| publish(&mut streams, 1000, row)));
    (2000..2100).for_each(|writer| _ = open(&mut streams, &writer.to_string(), writer, Mode::New));
    assert_eq!(streams.by_writer.values().map(|stream| stream.acks.len()).sum::<usize>(), MAX_ACKS);
    assert_eq!([0, 99, 1000].map(|writer| streams.by_writer[&writer].acks.len()), [1, KEPT_ACKS, 5]);
}

#[test]
fn a_name_with_rows_is_never_started_again_under_any_publisher_whatever_befalls_its_record() {
    for mut streams in after_any_events("monday") {
        assert_eq!(may_open(&streams, "monday", Mode::New).unwrap_err().kind, RefusalKind::StreamExists);
        assert_ne!(may_open(&streams, "monday", Mode::Resume), Ok(Opening::As(Mode::New)));
        streams.add_publisher("other".into(), 2).unwrap();
        let may_start = |stream: &str, first_row| {
            streams
                .consider(
                    2,
                    &Proposal { stream: stream.into(), first: Rows { first_row: 1, ..rows(first_row, 9) } },
                )
                .is_ok()
        };
        assert_eq!(
            [may_start("monday", 1), may_start("monday", 2), may_start("tuesday", 1)],
            [false, true, true]
        );
    }
}

#[test]
fn a_publisher_that_has_had_an_unnamed_stream_starts_no_other_whatever_befalls_that() {
    assert!(after_any_events(PIPE).all(|streams| needs_successor(&streams)));
    let mut streams = with_rows_in(PIPE);
    open(&mut streams, "monday", 1, Mode::New).unwrap();
    assert!(may_open(&streams, "monday", Mode::Resume).is_err(), "it has no rows yet");
    assert!(publish(&mut streams, 1, 1) && needs_successor(&streams));
    assert_eq!(["monday", PIPE].map(|name| may_open(&streams, name, Mode::Resume).is_ok()), [true; 2]);
}

#[test]
fn nor_does_one_with_a_stream_that_release_0_4_forgot() {
    let mut streams = with_rows_in("monday");
    crowd_out(&mut streams);
    streams.upgrade(false);
    assert!(!needs_successor(&streams));
    // That release's snapshots have no such field.
    streams.twins.clear();
    streams.upgrade(false);
    assert!(needs_successor(&streams));
}

#[test]
fn only_a_recovery_with_a_gap_keeps_a_publisher_from_starting_streams() {
    let needs = [recover_whole, recover_with_gap].map(|recover| {
        let mut streams = with_rows_in("monday");
        recover(&mut streams);
        let has_own_need = needs_successor(&streams);
        // The log has lost that this name was given out.
        streams.revoke_publisher("desk").unwrap();
        streams.readmit_publisher("later".into(), 1).unwrap();
        [has_own_need, needs_successor(&streams)]
    });
    assert_eq!(needs, [[false; 2], [true; 2]]);
}

#[test]
fn rows_that_overtake_a_second_start_are_counted_and_get_it_refused() {
    let mut streams = with_a_publisher();
    open(&mut streams, "a", 10, Mode::New).unwrap();
    let Ok(Opening::As(logged)) = may_open(&streams, "a", Mode::New) else { panic!("it has no rows yet") };
    assert!(publish(&mut streams, 10, 1));
    assert_eq!(open(&mut streams, "a", 11, logged), Ok(2));
    assert!(streams.get(1, 11).unwrap().admits(Mode::New).is_err());
}

#[test]
fn of_two_runs_that_inherit_a_stream_the_second_does_not_set_it_back() {
    let mut streams = with_rows_in("monday");
    readmit(&mut streams);
    let Ok(Opening::Inheriting(record)) = may_open(&streams, "monday", Mode::Resume) else {
        panic!("it has a row")
    };
    streams.inherit(1, 10, (*record).clone()).unwrap();
    assert!(publish(&mut streams, 10, 2));
    assert!(streams.inherit(1, 11, (*record).clone()).is_err() && streams.inherit(1, 10, *record).is_ok());
    assert!(publish(&mut streams, 10, 3));
}

#[test]
fn resuming_starts_a_stream_of_any_new_name() {
    let mut streams = with_rows_in("plumless");
    crowd_out(&mut streams);
    assert_eq!(checksum("plumless"), checksum("buckeroo"));
    for name in ["file-eu", &format!("file-{:032x}", 0), "buckeroo"] {
        assert_eq!(may_open(&streams, name, Mode::Resume), Ok(Opening::As(Mode::New)));
    }
    assert!(may_open(&streams, "plumless", Mode::New).is_err());
}

#[test]
fn forgotten_names_are_bounded_and_no_stream_is_then_started() {
    let mut streams = with_rows_in("monday");
    crowd_out(&mut streams);
    streams.hints.forgotten.get_mut(&1).unwrap().extend(2..MAX_FORGOTTEN as u32);
    assert_eq!(may_open(&streams, "one more", Mode::Resume), Ok(Opening::As(Mode::New)));
    open(&mut streams, "one more", 6000, Mode::New).unwrap();
    for event in [|_: &mut Streams| {}, readmit] {
        event(&mut streams);
        assert_eq!(may_open(&streams, "monday", Mode::New).unwrap_err().kind, RefusalKind::StreamExists);
        assert!(may_open(&streams, "new", Mode::Resume).unwrap_err().reason.contains("can remember no more"));
    }
}

#[test]
fn the_longest_record_is_within_its_bound() {
    // The rows, the last whole block, the rest, and a mark for each bit of the count.
    let trail = (u64::MAX, [u32::MAX; 8], vec![0_u8; 64], vec![u32::MAX; 64]);
    let bytes = postcard::to_stdvec(&(u64::MAX, Some((u64::MAX, u32::MAX)), Some(trail))).unwrap();
    let summary: Summary = postcard::from_bytes(&bytes).unwrap();
    let position =
        Some(Position { bytes: vec![0; MAX_POSITION_BYTES].into(), rows_before: Some(summary.clone()) });
    let place = Place { position, began: Epoch(u64::MAX), changed: Some(Epoch(u64::MAX)) };
    let record = Record { publisher: "p".repeat(64), stream: "s".repeat(128), summary, place };
    // The rest is for the cipher's nonce and tag, and the node's header.
    assert!(postcard::to_stdvec(&record).unwrap().len() + 64 <= MAX_RECORD_BYTES);
}

/// A batch for one of three streams: its rows, and whether it has a position.
type Step = (u64, u64, bool);

/// The streams after each number of these epochs, and the records of each epoch.
fn run(epochs: &[Vec<Step>]) -> (Vec<Streams>, Vec<Option<Vec<Record>>>) {
    let (mut streams, mut number) = (with_a_publisher(), 0);
    (0..3).for_each(|writer| _ = open(&mut streams, &writer.to_string(), writer, Mode::New));
    let (mut states, mut history) = (vec![streams.clone()], Vec::new());
    for (epoch, steps) in (0..).zip(epochs) {
        for (writer, count, has_position) in steps {
            number += 1;
            let note =
                Note { number, position: has_position.then(|| number.to_string().into()), through_ns: None };
            let rows = rows(streams.by_writer[writer].next_row, *count);
            assert!(give(&mut streams, *writer, &rows, &note, epoch));
        }
        history.push(Some(streams.take_changed()));
        states.push(streams.clone());
    }
    (states, history)
}

/// The log ends anywhere before or after the history that is taken back, may have parted from it, and has recorded any of its
/// epochs.
#[test]
fn a_recovered_stream_resumes_exactly_where_the_history_ends_or_not_at_all() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let step =
            |random: &mut StdRng| (random.random_range(0..3), random.random_range(0..3), random.random());
        let epochs =
            Vec::from_iter((0..16).map(|_| (0..random.random_range(0..3)).map(|_| step(random)).collect()));
        let (shared, (states, mut history)) = (random.random_range(0..=8), run(&epochs[..8]));
        let (logged, _) = run(&[&epochs[..shared], &epochs[8 + shared..]].concat());
        let gap = random.random::<bool>().then(|| history[random.random_range(0..8)] = None);
        for (log_end, history_end) in (0..=8_usize).flat_map(|log_end| (1..=8).map(move |end| (log_end, end)))
        {
            let (mut streams, recorded) =
                (logged[log_end].clone(), log_end.saturating_sub(random.random_range(0..3)));
            recover(&mut streams, recorded, (shared < recorded).then_some(shared), &history[..history_end]);
            for signed in [0, 1, 2].map(|writer| states[history_end].record(writer)) {
                match may_open(&streams, &signed.stream, Mode::Resume) {
                    Ok(Opening::Inheriting(record)) => assert_eq!(*record, signed, "{seed}"),
                    Ok(Opening::As(_)) => {
                        assert_eq!((signed.summary.rows, signed.place.position), (0, None), "{seed}")
                    }
                    Err(refusal) => assert!(gap.is_some(), "{seed}: {}", refusal.reason),
                }
            }
        }
    }
}

#[test]
fn every_round_of_the_roll_call_names_every_stream_present_or_forgotten() {
    let (mut streams, count) = (with_a_publisher(), 5 * MAX_STREAMS as u64);
    for writer in 0..count {
        open(&mut streams, &writer.to_string(), 5000 + writer, Mode::New).unwrap();
        assert!(publish(&mut streams, 5000 + writer, 1));
    }
    let mut call = crate::ledger::RollCall::default();
    for _ in 0..3 {
        let named =
            BTreeSet::from_iter((0..256).flat_map(|_| call.next(&streams)).map(|(_, (_, name))| name));
        assert_eq!(named, (0..count).map(|writer| checksum(&writer.to_string())).collect());
    }
}
