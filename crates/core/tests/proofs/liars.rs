//! The lying modes do lie, for every kind of query, and each first lie is rejected.

use std::time::Duration;

use tickproof_core::wire::{MAX_REPLY_BYTES, Reply, Request, split_frame};
use tickproof_core::{Keyring, Rejection};
use tickproof_forest::Prover;
use tickproof_liar::{Doctor, Mode, Session, Treatment};

use crate::history::{EPOCHS, FIRST, QUERIES, history};
use crate::world::{Client, World};

fn payloads(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (payload, used) = split_frame(bytes, MAX_REPLY_BYTES).unwrap()?;
        bytes = &bytes[used..];
        Some(payload)
    })
}

/// Serves `client` through a liar, and returns the rejection, the epoch of the first lie and of the rejection.
fn deceive(client: &mut Client<'_>, mode: Mode, seed: u64) -> Option<(Rejection, u64, u64)> {
    let world = client.world;
    let (mut session, mut doctor) = (Session::new(world.feed, seed), Doctor::new(seed));
    let (mut keyring, mut head, mut first_lie) = (Keyring::new(world.feed, 0), None, None);
    let mut request = Vec::new();
    Request::Subscribe { id: 0, cursor: client.subscription.cursor(), query: client.query }
        .encode(&mut request);
    assert!(session.handle_request(payloads(&request).next().unwrap(), Duration::ZERO));

    for epoch in FIRST..EPOCHS {
        let (view, now) = (&world.views[epoch as usize], Duration::from_millis(100 * (epoch - FIRST)));
        doctor.observe(view.clone());
        let mut honest = Vec::new();
        Reply::Delegation(view.latest().unwrap().delegation).encode(&mut honest);
        Reply::Head(view.latest().unwrap().head).encode(&mut honest);
        while Prover::default().advance(view, &mut client.stream, 0, &mut honest).unwrap() {}
        for payload in payloads(&honest) {
            let lie = match session.handle_reply(payload, Some(mode), now) {
                Treatment::Pass => None,
                Treatment::Replace(frames) => Some(frames),
                Treatment::Doctor(victim) => doctor.lies(&[victim]).remove(0),
            };
            first_lie = first_lie.or(lie.as_ref().map(|_| epoch));
            let outcome =
                lie.as_deref().map_or(vec![payload], |lie| payloads(lie).collect()).into_iter().try_for_each(
                    |payload| {
                        match Reply::decode(payload)? {
                            Reply::Delegation(delegation) => keyring.admit(&delegation)?,
                            Reply::Head(signed) => head = Some(keyring.verify(&signed)?),
                            Reply::Update(update) => {
                                client.answers.extend(client.subscription.apply(&head.unwrap(), &update)?)
                            }
                            other => panic!("{other:?}"),
                        }
                        Ok(())
                    },
                );
            if let Err(rejection) = outcome {
                return Some((rejection, first_lie.expect("only a lie is rejected"), epoch));
            }
        }
    }
    assert_eq!(first_lie, None, "a lie was accepted");
    None
}

#[test]
fn each_mode_lies_after_a_second_and_is_caught_at_once() {
    let world = World::new(&history(), EPOCHS);
    for mode in [Mode::Drop, Mode::Forge, Mode::Alter, Mode::Replay, Mode::Swap, Mode::Skip, Mode::Garbage] {
        for (query, seed) in QUERIES.into_iter().flat_map(|query| (0..4).map(move |seed| (query, seed))) {
            let mut client = world.subscribe(query, FIRST);
            let (rejection, lied, caught) =
                deceive(&mut client, mode, seed).unwrap_or_else(|| panic!("{mode} told no lie: {query}"));
            assert!((FIRST + 10..=FIRST + 15).contains(&lied), "{mode} lied at {lied}: {query}");
            assert!(caught <= lied + u64::from(mode == Mode::Skip), "{mode}: {query}");
            if matches!(mode, Mode::Drop | Mode::Forge | Mode::Alter) {
                // Nothing but the cryptography gives these away.
                assert!(
                    matches!(rejection, Rejection::WrongRoot | Rejection::BadSignature),
                    "{mode}: {rejection}: {query}"
                );
            }
            client.fail_over();
            client.follow(EPOCHS - 1).assert_exact();
        }
    }
}

#[test]
fn in_an_empty_market_nothing_can_be_dropped_or_altered_and_the_other_lies_are_still_told() {
    let world = World::new(&[], EPOCHS);
    for mode in [Mode::Drop, Mode::Alter, Mode::Forge, Mode::Replay, Mode::Swap, Mode::Skip, Mode::Garbage] {
        for query in QUERIES {
            let caught = deceive(&mut world.subscribe(query, FIRST), mode, 0);
            assert_eq!(caught.is_none(), matches!(mode, Mode::Drop | Mode::Alter), "{mode}: {query}");
        }
    }
}
