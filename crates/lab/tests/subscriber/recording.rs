//! A recording yields just the results that its subscriber took, and no others.

use tickproof_core::recording::{Entry, RecordingError, Replay, whole_frames};
use tickproof_core::{Digest, Feed, Keyring};
use tickproof_failover::{Event, QueryId};
use tickproof_lab::liar::Mode;

use crate::network::{Network, QUERIES, TRADES, VWAP};

fn replay(keyring: &Keyring, bytes: &[u8], piece: usize) -> (Vec<Entry>, Result<(), RecordingError>) {
    let (mut replay, mut entries) = (Replay::new(*keyring.feed(), 0), Vec::new());
    let outcome = bytes.chunks(piece).try_for_each(|piece| replay.read(piece, &mut entries));
    (entries, outcome.and_then(|()| replay.finish().map(drop)))
}

#[test]
fn it_replays_what_was_taken_through_a_lie_a_failover_and_a_new_key() {
    let mut network = Network::new(3);
    (network.options.record, network.conduct(0).lie) = (true, Some(Mode::Drop));
    network.join(&QUERIES);
    network.run(3000);
    network.exchange.rotate_key();
    network.conduct(1).frozen = true;
    network.run(2000);
    network.users[0].reading = false;
    network.run(500);
    network.unsubscribe(0, QueryId(1));
    network.users[0].reading = true;
    network.run(500);
    assert_eq!(network.users[0].switches(), [(0, 1), (1, 2)]);

    let taken = network.users[0].events.iter().filter_map(|(_, event)| match event {
        Event::Result { query, answer, .. } => Some(Entry::Result(query.0, answer.clone())),
        _ => None,
    });
    let queries = QUERIES.iter().zip(0..).map(|(query, id)| Entry::Query(id, query.parse().unwrap()));
    let expected: Vec<Entry> = queries.chain(taken).collect();
    let bytes = network.users[0].subscriber.take_recording();
    for piece in [1, 1000, usize::MAX] {
        assert_eq!(replay(&network.options.keyring, &bytes, piece), (expected.clone(), Ok(())));
    }
    let other = Keyring::new(Feed { id: Digest([2; 32]), ..network.exchange.feed }, 0);
    assert_eq!(replay(&other, &bytes, 1000), (vec![], Err(RecordingError::OtherFeed)));
}

#[test]
fn any_damage_yields_an_error_after_a_sound_beginning() {
    let mut network = Network::new(1);
    (network.options.record, network.exchange.busy) = (true, 2);
    network.run(3000);
    network.join(&[TRADES, VWAP]);
    network.run(350);
    let (bytes, keyring) = (network.users[0].subscriber.take_recording(), &network.options.keyring);
    let (sound, _) = replay(keyring, &bytes, usize::MAX);
    assert_eq!(sound.len(), 8);
    assert_eq!(replay(keyring, &bytes.repeat(2), 7), ([&sound[..], &sound].concat(), Ok(())));

    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1 << (place % 8);
        let (entries, outcome) = replay(keyring, &damaged, usize::MAX);
        assert!(sound.starts_with(&entries), "byte {place}");
        assert!(outcome.is_err(), "byte {place}");

        let (entries, outcome) = replay(keyring, &bytes[..place], usize::MAX);
        assert!(sound.starts_with(&entries));
        assert_eq!(outcome.is_ok(), place > 0 && whole_frames(&bytes[..place]) == Ok(place));
    }
}
