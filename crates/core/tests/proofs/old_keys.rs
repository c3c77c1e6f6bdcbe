//! A relay that shows the delegations of many old keys cannot spoil a subscriber's recording.

use tickproof_core::evidence::Evidence;
use tickproof_session::recording::Replay;

use crate::rig::{COUNT, Exchange, User};

#[test]
fn a_recording_checks_although_its_key_was_pushed_out_and_shown_again() {
    let mut exchange = Exchange::new(11);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at(COUNT, 9);
    user.hear(&exchange, query, 9);
    for _ in 0..8 {
        let mut bundle = Vec::new();
        exchange.rotate_key();
        Evidence::Delegation(*exchange.signer.delegation()).encode(&mut bundle);
        user.receive(&bundle).unwrap();
    }
    user.hear(&exchange, query, 10);
    user.events();

    let mut replay = Replay::new(exchange.feed, 0);
    replay.read(&user.verifier.take_recording(), &mut Vec::new()).unwrap();
    assert_eq!(replay.finish().unwrap()[0].results, 2);
}
