//! No relay can make a query that is to start now begin in the past.

use tickproof_core::{Epoch, FRESH_FOR, MS, Start};

use crate::rig::{COUNT, Exchange, User, end};

#[test]
fn the_answer_to_a_nonce_from_long_before_a_query_does_not_place_it() {
    for (start, (waited, places)) in [Start::Now, Start::Newest]
        .into_iter()
        .flat_map(|start| [(FRESH_FOR, true), (FRESH_FOR + 1, false)].map(|case| (start, case)))
    {
        let mut exchange = Exchange::new(10);
        let mut user = User::new(&exchange);
        let withheld = exchange.answer(user.verifier.nonce(end(9)), 1);
        exchange.run(20);
        user.now = end(9) + waited;
        let query = user.subscribe(COUNT, start);
        user.receive(&withheld).unwrap();
        assert_eq!(user.verifier.progress(query).is_some(), places);
        user.renew(&mut exchange, 100 * MS);
        assert_eq!(user.verifier.progress(query).unwrap().due, Epoch(if places { 10 } else { 31 }));
    }
}
