//! A recording proves an unbroken run of results from one history, or fails.

mod rollbacks;
mod splices;

use std::fs;
use std::ops::RangeInclusive;

use tickproof_core::evidence::{Evidence, Update, split_frame};
use tickproof_core::recording::header;
use tickproof_core::{Digest, Epoch, Feed, FeedFile};
use tickproof_session::recording::{Entry, Extent, RecordingError, Replay, whole_frames};

use crate::history::{EPOCHS, history};
use crate::rig::{COUNT, Exchange, User};
use crate::stored::stored;
use crate::world::World;

/// Of the results for `epochs`, each taken when it was the newest.
fn record(exchange: &Exchange, query: &str, epochs: RangeInclusive<u64>) -> Vec<u8> {
    let mut user = User::new(exchange);
    let query = user.subscribe_at(query, *epochs.start());
    epochs.for_each(|head| _ = user.hear(exchange, query, head));
    user.events();
    user.verifier.take_recording()
}

pub fn replay(
    feed: Feed,
    lowest_serial: u32,
    bytes: &[u8],
) -> (Vec<Entry>, Result<Vec<Extent>, RecordingError>) {
    let (mut replay, mut entries) =
        (Replay::new(feed, lowest_serial).accepting_other_zone_rules(true), Vec::new());
    let outcome = bytes.chunks(100).try_for_each(|piece| replay.read(piece, &mut entries));
    assert!(
        outcome.is_err() || Ok(replay.checked_bytes() as usize) == whole_frames(bytes) || bytes.len() < 36
    );
    (entries, outcome.and_then(|()| replay.finish()))
}

/// The count, first and last epoch of each query.
fn extents(exchange: &Exchange, parts: &[&[u8]]) -> Result<Vec<[u64; 3]>, RecordingError> {
    let numbers =
        |extent: Extent| extent.epochs.map_or([0; 3], |(first, last)| [extent.results, first.0, last.0]);
    Ok(replay(exchange.feed, 0, &parts.concat()).1?.into_iter().map(numbers).collect())
}

#[test]
fn parts_join_in_any_order_and_a_gap_between_them_fails() {
    let (exchange, query) = (Exchange::new(60), format!("{COUNT} EVERY 500ms"));
    let [early, middle, late] = [9..=19, 19..=34, 39..=59].map(|epochs| record(&exchange, &query, epochs));
    assert_eq!(extents(&exchange, &[&late, &early, &middle]), Ok(vec![[11, 9, 59]]));
    let gap = Err(RecordingError::Gap { query: query.clone(), after: Epoch(19), before: Epoch(39) });
    assert_eq!(extents(&exchange, &[&early, &late]), gap);
    let respelt = record(&exchange, &query.replace("500ms", "0.5S"), 39..=59);
    assert_eq!(extents(&exchange, &[&early, &respelt]), gap);
    let [one, other] = [("open, low", 9..=19), ("low, open", 19..=34)].map(|(columns, epochs)| {
        record(&exchange, &format!("SELECT {columns} FROM trades WINDOW 1s EVERY 500ms"), epochs)
    });
    assert_eq!(extents(&exchange, &[&one, &other]), Ok(vec![[6, 9, 34]]));
    let other = record(&exchange, &query.replace("count", "volume"), 39..=59);
    assert_eq!(extents(&exchange, &[&early, &other]), Ok(vec![[3, 9, 19], [5, 39, 59]]));
}

#[test]
fn two_histories_fail_by_their_heads_or_by_their_results() {
    let [mut kept, mut restored] = [(); 2].map(|()| Exchange::new(10));
    restored.price = 2;
    [&mut kept, &mut restored].into_iter().for_each(|exchange| exchange.run(10));
    let unaffected = "SELECT count FROM trades WINDOW 1s";
    let [one, other] = [&kept, &restored].map(|exchange| record(exchange, unaffected, 5..=15));
    assert_eq!(extents(&kept, &[&one, &other]), Err(RecordingError::Fork(Epoch(10))));

    for query in [COUNT, "SELECT * FROM trades WINDOW 1s"] {
        // A catch-up rests on a later head than a live result does.
        let [same, other] = [&kept, &restored].map(|exchange| {
            let mut user = User::new(exchange);
            let query = user.subscribe_at(query, 12);
            user.hear(exchange, query, 19);
            user.events();
            user.verifier.take_recording()
        });
        let live = record(&kept, query, 5..=15);
        assert_eq!(extents(&kept, &[&live, &same]), Ok(vec![[15, 5, 19]]));
        assert_eq!(extents(&kept, &[&live, &other]), Err(RecordingError::Fork(Epoch(12))));
    }
}

#[test]
fn a_retired_key_is_told_from_a_forgery_and_from_a_part_that_is_only_older() {
    let mut exchange = Exchange::new(10);
    exchange.rotate_key();
    exchange.run(5);
    let [old, new] = [5..=9, 10..=14].map(|epochs| record(&exchange, COUNT, epochs));
    assert_eq!(extents(&exchange, &[&new, &old]), Ok(vec![[10, 5, 14]]));
    assert!(replay(exchange.feed, 2, &new).1.is_ok());
    let (entries, outcome) = replay(exchange.feed, 2, &old);
    assert!(matches!(entries[..], [Entry::Query(..)]));
    assert_eq!(outcome, Err(RecordingError::Retired(1)));
    let mut forged = old.clone();
    forged[old.len() - 10] ^= 1;
    assert!(matches!(replay(exchange.feed, 2, &forged).1, Err(RecordingError::Rejected(_))));
}

#[test]
fn any_damage_yields_an_error_after_a_sound_beginning() {
    let exchange = Exchange::new(12);
    let (bytes, feed) = (record(&exchange, COUNT, 9..=11), exchange.feed);
    let (sound, _) = replay(feed, 0, &bytes);
    assert_eq!(sound.len(), 4);
    assert_eq!(replay(Feed { id: Digest([2; 32]), ..feed }, 0, &bytes).1, Err(RecordingError::OtherFeed));
    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1 << (place % 8);
        let (mut checker, mut entries) = (Replay::new(feed, 0), Vec::new());
        assert!(
            checker.read(&damaged, &mut entries).and_then(|()| checker.finish()).is_err(),
            "byte {place}"
        );
        assert!(sound.starts_with(&entries), "byte {place}");

        let (entries, outcome) = replay(feed, 0, &bytes[..place]);
        assert!(sound.starts_with(&entries));
        assert_eq!(outcome.is_ok(), entries.len() > 1 && whole_frames(&bytes[..place]) == Ok(place));
    }
}

#[test]
fn the_stored_recording_gives_the_results_that_its_release_printed() {
    let read = |name| fs::read(stored("v1/recording", |_| {}).join(name)).unwrap();
    let file: FeedFile = String::from_utf8(read("feed.toml")).unwrap().parse().unwrap();
    let (entries, extents) = replay(file.feed, file.lowest_serial, &read("proofs"));
    let mut printed = Vec::new();
    for entry in entries {
        if let Entry::Result(number, answer) = entry {
            tickproof_json::write_result(&mut printed, number, &answer, false, None);
            printed.push(b'\n');
        }
    }
    assert_eq!(String::from_utf8(printed), String::from_utf8(read("results.jsonl")));
    assert_eq!(Vec::from_iter(extents.unwrap().iter().map(|extent| extent.results)), [8; 5]);
}

#[test]
fn a_recording_may_prove_only_so_many_results_that_it_never_delivers() {
    let exchange = Exchange::new(8193);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at("SELECT * FROM trades WHERE symbol = 'NONE' WINDOW 100ms", 0);
    let mut checker = Replay::new(exchange.feed, 0);
    for head in [2047, 4095, 6143, 8191, 8192] {
        while user.verifier.progress(query).unwrap().due <= Epoch(head) {
            user.hear(&exchange, query, head);
        }
        let outcome = checker.read(&user.verifier.take_recording(), &mut Vec::new());
        assert_eq!(outcome.is_ok(), head < 8192);
        // The frames that say which results were taken are left out.
        user.events();
        user.verifier.take_recording();
    }
}

#[test]
fn a_recording_from_before_long_lists_and_two_bounds_were_treated_apart_is_exact() {
    let world = World::new(&history(), EPOCHS);
    let (entries, extents) = replay(world.feed, 0, &fs::read(stored("v2/old-shape", |_| {})).unwrap());
    for (number, extent) in (0..).zip(extents.as_ref().unwrap()) {
        let own = |entry: &Entry| match entry {
            Entry::Result(query, answer) if *query == number => Some(answer.clone()),
            _ => None,
        };
        world.oracle.assert_exact(&extent.query.text, &Vec::from_iter(entries.iter().filter_map(own)));
    }
    assert_eq!(Vec::from_iter(extents.unwrap().iter().map(|extent| extent.results)), [6, 6]);
}

/// Subscribers of 0.4.0 took such padding from a relay, and stored it.
#[test]
fn made_up_stamps_before_a_recorded_proof_spoil_nothing() {
    let exchange = Exchange::new(20);
    let recording = record(&exchange, COUNT, 10..=15);
    let mut padded = header(&exchange.feed);
    let mut rest = &recording[padded.len()..];
    while let Some((frame, length)) = split_frame(rest, usize::MAX).unwrap() {
        if let Ok(Evidence::Update(update)) = Evidence::decode(frame) {
            let proof = [&[0xff; 32], update.proof].concat();
            Evidence::Update(Update { proof: &proof, ..update }).encode(&mut padded);
        } else {
            padded.extend(&rest[..length]);
        }
        rest = &rest[length..];
    }
    assert!(padded.len() > recording.len());
    assert_eq!(extents(&exchange, &[&padded]), Ok(vec![[6, 10, 15]]));
}
