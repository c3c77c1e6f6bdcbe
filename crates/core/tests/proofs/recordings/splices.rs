//! Recordings that someone has put together from genuine frames.

use tickproof_core::recording::{ANEW, header};
use tickproof_core::{Epoch, Query, Timeline};
use tickproof_session::recording::{Entry, RecordingError, Replay};

use super::{extents, record, replay};
use crate::history::busy_history;
use crate::random;
use crate::rig::{COUNT, Exchange, User};
use crate::world::{World, signer};

const ALIGNMENTS: [&str; 2] = ["ALIGNED", "ALIGNED TO '16:30 Europe/London'"];

/// A recording of one query without its header and that query's frame, which takes under 16 KiB.
fn proofs(recording: &[u8]) -> &[u8] {
    let frames = &recording[header(&random::feed()).len()..];
    &frames[tickproof_core::evidence::split_frame(frames, 16 << 10).unwrap().unwrap().1..]
}

fn epochs(entries: &[Entry]) -> Vec<u64> {
    let epoch = |entry: &Entry| if let Entry::Result(_, it) = entry { Some(it.epoch().0) } else { None };
    entries.iter().filter_map(epoch).collect()
}

/// Over the epochs from `first` until `end`.
fn during(exchange: &Exchange, [first, end]: [u64; 2], every: &str) -> String {
    let [start_ns, end_ns] = [first, end].map(|epoch| exchange.feed.start_ns(Epoch(epoch)));
    Query::over("SELECT close FROM trades", start_ns, end_ns).unwrap().text + every
}

#[test]
fn a_querys_results_only_move_forwards() {
    let exchange = Exchange::new(40);
    for alignment in ALIGNMENTS {
        let query = format!("{COUNT} EVERY 500ms {alignment} ON CHANGE");
        let [early, late] = [10..=19, 20..=29].map(|epochs| record(&exchange, &query, epochs));
        assert_eq!(extents(&exchange, &[&late, &early]).unwrap()[0][0], 4);
        assert!(extents(&exchange, &[&late, proofs(&early)]).is_err(), "{alignment}");
    }
}

/// On a busy feed one symbol's proofs rest on signed nodes, so no head retires the key.
#[test]
fn a_retired_key_proves_nothing_behind_a_result_of_the_new_key() {
    let [thief, world] =
        [1, 2].map(|serial| World::signed_by(random::feed(), &busy_history(), 25, 0, &[(serial, 0)], &[]));
    for alignment in ALIGNMENTS {
        let [genuine, stolen] = [(&world, 20), (&thief, 23)].map(|(world, epoch)| {
            let mut user = User::of(world.feed);
            let text =
                format!("SELECT count FROM trades WHERE symbol = 'B' WINDOW 1s EVERY 100ms {alignment}");
            let query = user.subscribe_at(&text, epoch);
            user.receive(&user.bundle_from(&world.views[epoch as usize], query, 0)).unwrap();
            user.events();
            user.verifier.take_recording()
        });
        for lowest_serial in [1, 2] {
            let (entries, outcome) = replay(world.feed, lowest_serial, &[&genuine, proofs(&stolen)].concat());
            assert!(outcome.is_err() && epochs(&entries) == [20], "{alignment}: {outcome:?}");
        }
    }
}

#[test]
fn only_so_many_steps_wait_for_their_result() {
    let exchange = Exchange::new(20);
    let mut checker = Replay::new(exchange.feed, 0);
    let genuine = record(&exchange, &format!("{COUNT} EVERY 500ms {}", ALIGNMENTS[1]), 10..=14);
    checker.read(&genuine, &mut Vec::new()).unwrap();
    assert!(checker.read(&[3, ANEW, 0, 0].repeat(1_100_000), &mut Vec::new()).is_err());
}

#[test]
fn a_run_with_only_an_unfinished_interval_leaves_the_other_runs_proven() {
    let exchange = Exchange::new(30);
    let (settlement, bars) = (during(&exchange, [0, 5], ""), during(&exchange, [0, 100], " EVERY 1s"));
    let mut user = User::new(&exchange);
    for text in [&settlement, &bars] {
        let query = user.subscribe_at(text, 0);
        user.hear(&exchange, query, 9);
    }
    user.events();
    let (first_run, second_run) = (user.verifier.take_recording(), record(&exchange, &bars, 19..=19));
    assert_eq!(extents(&exchange, &[&first_run, &second_run]), Ok(vec![[1, 4, 4], [0; 3]]));
    let receipt = record(&exchange, &settlement, 4..=4);
    assert_eq!(extents(&exchange, &[&receipt, &second_run]), Err(RecordingError::Unanswered(bars)));
}

#[test]
fn the_parts_of_an_interval_count_only_if_they_are_shown_to_be_of_one_history() {
    // The first part ends with epoch 19.
    for (stops, recovers, is_shared) in [
        (&[15][..], false, false),
        (&[15], true, false),
        (&[20], false, true),
        (&[20], true, true),
        (&[20, 23], false, false),
    ] {
        let (earlier, mut later) = (Exchange::new(20), Exchange::new(stops[0]));
        if recovers {
            later.signer = signer(&later.feed, Timeline::SERIALS, Epoch(stops[0]), Epoch::MAX);
        }
        for (stop, end) in stops.iter().zip(stops[1..].iter().chain(&[30])) {
            (later.price, later.resumed) = (2, Some(Epoch(stop.max(&20) + 1)));
            later.run(end - stop);
        }
        let query = during(&later, [10, 30], " EVERY 1s");
        let (first, second) = (record(&earlier, &query, 19..=19), record(&later, &query, 29..=29));
        let expected = if is_shared { Ok(vec![[2, 19, 29]]) } else { Err(RecordingError::Mixed(query)) };
        for pieces in [[&first, &second], [&second, &first]] {
            assert_eq!(extents(&later, &pieces.map(Vec::as_slice)), expected, "{stops:?}");
        }
    }
}

#[test]
fn results_after_an_epoch_that_a_rollback_signed_again_are_still_given() {
    let (lost, mut kept) = (Exchange::new(12), Exchange::new(10));
    kept.resumed = Some(Epoch(13));
    kept.run(10);
    let query = "SELECT count FROM trades WINDOW 1s";
    let joined = [record(&lost, query, 9..=11), record(&kept, query, 11..=19)].concat();
    let given = epochs(&replay(kept.feed, 0, &joined).0);
    assert!(given.starts_with(&[9, 10, 11]));
    assert!(given.ends_with(&[19]), "the later results are not given");
}
