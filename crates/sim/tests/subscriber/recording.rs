//! A recording yields just the results that its subscriber took, and no others.

use tickproof_core::{Digest, Feed, Keyring, QueryId};
use tickproof_liar::Mode;
use tickproof_oracle::Seen;
use tickproof_session::recording::{Entry, RecordingError, Replay, whole_frames};
use tickproof_sim::{Activity, Trading};

use super::DATAGRAMS;
use crate::support::*;

fn replay(keyring: &Keyring, bytes: &[u8], piece: usize) -> (Vec<Entry>, Result<(), RecordingError>) {
    let (mut replay, mut entries) = (Replay::new(*keyring.feed(), 0), Vec::new());
    let outcome = bytes.chunks(piece).try_for_each(|piece| replay.read(piece, &mut entries));
    (entries, outcome.and_then(|()| replay.finish().map(drop)))
}

fn of_query(entries: &[Entry], wanted: u32) -> Vec<&Entry> {
    let is_its =
        |entry: &&Entry| matches!(entry, Entry::Query(id, _) | Entry::Result(id, _) if *id == wanted);
    entries.iter().filter(is_its).collect()
}

#[test]
fn it_replays_what_was_taken_through_a_lie_a_failover_and_a_new_key() {
    let mut world = started(DATAGRAMS, 3);
    (world.options.record, world.conduct(0).lie) = (true, Some(Mode::Drop));
    world.join(&QUERIES);
    world.run(3000);
    world.exchange.rotate_key();
    world.conduct(1).frozen = true;
    world.run(2000);
    world.set_activity(0, Activity::Busy);
    world.run(500);
    world.unsubscribe(0, QueryId(1));
    world.set_activity(0, Activity::Reading);
    world.run(500);
    assert_eq!(world.users[0].switches(), [(0, 1), (1, 2)]);

    let bytes = world.users[0].subscriber.take_recording();
    for piece in [1, 1000, usize::MAX] {
        let (entries, outcome) = replay(&world.options.keyring, &bytes, piece);
        assert_eq!(outcome, Ok(()));
        let queries = QUERIES.iter().zip(0..).map(|(query, id)| Entry::Query(id, query.parse().unwrap()));
        assert!(queries.eq(entries[..4].iter().cloned()));
        let mut replayed = vec![Vec::new(); 4];
        for entry in &entries[4..] {
            let Entry::Result(id, answer) = entry else { panic!("{entry:?}") };
            replayed[*id as usize].push(Seen::of(answer));
        }
        for (query, replayed) in world.users[0].queries.iter().zip(replayed) {
            assert!(query.results.iter().map(|taken| taken.seen).eq(replayed));
        }
    }
    let other = Keyring::new(Feed { id: Digest([2; 32]), ..world.exchange.feed }, 0);
    assert_eq!(replay(&other, &bytes, 1000), (vec![], Err(RecordingError::OtherFeed)));
}

#[test]
fn any_damage_yields_an_error_after_a_sound_beginning() {
    let mut world = started(DATAGRAMS, 1);
    (world.options.record, world.exchange.trading) = (true, Trading::Few(2));
    world.run(3000);
    world.join(&[TRADES, VWAP]);
    world.run(350);
    let (bytes, keyring) = (world.users[0].subscriber.take_recording(), &world.options.keyring);
    let (sound, _) = replay(keyring, &bytes, usize::MAX);
    assert_eq!(sound.len(), 8);
    assert_eq!(replay(keyring, &bytes.repeat(2), 7), ([&sound[..], &sound].concat(), Ok(())));

    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1 << (place % 8);
        let (entries, outcome) = replay(keyring, &damaged, usize::MAX);
        // No proof covers the order between two queries' results.
        let is_sound = |id| of_query(&sound, id).starts_with(&of_query(&entries, id));
        assert!(entries.iter().all(|entry| sound.contains(entry)) && (0..2).all(is_sound), "byte {place}");
        assert!(outcome.is_err(), "byte {place}");

        let (entries, outcome) = replay(keyring, &bytes[..place], usize::MAX);
        assert!(sound.starts_with(&entries));
        let has_result = entries.iter().any(|entry| matches!(entry, Entry::Result(..)));
        assert_eq!(outcome.is_ok(), has_result && whole_frames(&bytes[..place]) == Ok(place));
    }
}
