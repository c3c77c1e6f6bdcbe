//! What a simulated crowd shares changes no verdict.

use std::sync::Arc;

use tickproof_core::{
    Content, Epoch, Event, Head, Keyring, Rejection, Rows, SignatureCache, TableCache, Verifier,
};

use crate::damage::damaged;
use crate::random::feed;
use crate::rig::{Exchange, User};
use crate::world::signer;

const BOARD: &str = "SELECT symbol, count, vwap FROM trades GROUP BY symbol WINDOW 1s EVERY 200ms";

/// One that shares `tables`, and one that is the same but shares nothing.
fn twins(exchange: &Exchange, tables: &Arc<TableCache>, query: &str, first: u64) -> [User; 2] {
    let keyring = Keyring::new(exchange.feed, 0).sharing_tables(tables.clone());
    let sharer = User { verifier: Verifier::new(keyring, [9; 32], false), ..User::new(exchange) };
    [sharer, User::new(exchange)].map(|mut user| {
        user.subscribe_at(query, first);
        user
    })
}

fn due(twins: &[User; 2], exchange: &Exchange, head: u64) -> Vec<u8> {
    twins[0].bundle(exchange, tickproof_core::QueryId(0), head)
}

/// Gives both the bundle, which must do the same to each. Returns the sharer's rows, if it has a result.
#[track_caller]
fn offer(twins: &mut [User; 2], bundle: &[u8]) -> Option<Rows> {
    let [shared, alone] = twins.each_mut().map(|user| {
        (user.receive(bundle), user.events(), user.verifier.progress(tickproof_core::QueryId(0)))
    });
    assert_eq!(format!("{shared:?}"), format!("{alone:?}"));
    shared.1.into_iter().find_map(|event| match event {
        Event::Result { ref answer, .. } if let Content::Rows(rows) = answer.content() => Some(rows.clone()),
        _ => None,
    })
}

#[test]
fn boards_share_an_update_if_they_began_together_or_their_first_windows_have_left() {
    let (exchange, tables) = (Exchange::new(60), Arc::default());
    let mut boards = [20, 20, 24].map(|first| twins(&exchange, &tables, BOARD, first));
    for head in (20..60).step_by(2) {
        let [first, same, later] = boards.each_mut().map(|twins| offer(twins, &due(twins, &exchange, head)));
        let first = first.unwrap();
        assert!(same.unwrap().is_copy_of(&first), "{head}");
        assert_eq!(later.is_some_and(|later| later.is_copy_of(&first)), head > 36, "{head}");
    }
}

#[test]
fn an_update_that_another_board_has_verified_is_judged_by_each_one_s_own_query_place_and_history() {
    let (mut exchange, mut fork) = (Exchange::new(10), Exchange::new(10));
    fork.price = 2;
    exchange.run(30);
    fork.run(30);
    let (longer, ranges) = (BOARD.replace("1s", "2s"), BOARD.replace("vwap", "high"));
    for (own, query, first) in
        [(&exchange, &*longer, 20), (&exchange, &ranges, 20), (&exchange, BOARD, 22), (&fork, BOARD, 20)]
    {
        for last in (22..40).step_by(2) {
            let tables = Arc::default();
            let (mut other, mut victim) =
                (twins(&exchange, &tables, BOARD, 20), twins(own, &tables, query, first));
            for head in (20..=last).step_by(2) {
                let (theirs, ours) = (due(&other, &exchange, head), due(&victim, own, head));
                offer(&mut other, &theirs).unwrap();
                offer(&mut victim, if head == last { &theirs } else { &ours });
            }
        }
    }
}

#[test]
#[ignore = "long"]
fn every_damaged_copy_of_a_shared_update_is_judged_as_if_nothing_were_shared() {
    let (exchange, tables) = (Exchange::new(30), Arc::default());
    let mut honest = twins(&exchange, &tables, BOARD, 20);
    let [first, second] = [20, 22].map(|head| {
        let bundle = due(&honest, &exchange, head);
        offer(&mut honest, &bundle).unwrap();
        bundle
    });
    for bundle in damaged(&second, 1) {
        let mut victim = twins(&exchange, &tables, BOARD, 20);
        offer(&mut victim, &first).unwrap();
        offer(&mut victim, &bundle);
    }
}

#[test]
fn a_checked_signature_vouches_for_no_other_message_signature_or_key() {
    let cache = Arc::<SignatureCache>::default();
    let (signer, mut stranger) = (signer(&feed(), 1, Epoch(0), Epoch::MAX), feed());
    let verify = |signed| {
        let mut keyring = Keyring::new(feed(), 0).sharing(cache.clone());
        keyring.admit(signer.delegation()).and_then(|()| keyring.verify(&signed)).map(drop)
    };
    let signed = signer.sign(&feed(), Head { serial: 1, ..Head::default() });
    let (mut other_head, mut other_signature) = (signed, signed);
    other_head.head.details.0[31] ^= 1;
    other_signature.signature[40] ^= 1;
    for _ in 0..2 {
        let bad = Err(Rejection::BadSignature);
        assert_eq!([signed, other_head, other_signature].map(verify), [Ok(()), bad, bad]);
    }
    stranger.root_key = signer.delegation().key;
    assert!(Keyring::new(stranger, 0).sharing(cache).admit(signer.delegation()).is_err());
}
