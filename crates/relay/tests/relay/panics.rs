//! A bug in one query's proof costs only that query.

use std::sync::Arc;

use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Refusal};
use tickproof_delivery::relay::Declined;
use tickproof_forest::{Stream, View};
use tickproof_protocol::RelayList;
use tickproof_proving::Tamper;

use crate::peer::{Note, Peer, VWAP};
use crate::source::{Source, wait_until};

/// Once a query of `high` is running, has it read more columns than a page has.
struct Saboteur;

impl Tamper for Saboteur {
    fn takes(&self, stream: &Stream, _: Epoch) -> bool {
        stream.plan().reads_range && stream.plan().columns < 9 && stream.cursor().held
    }

    fn answer(&mut self, _: u32, stream: &mut Stream, _: Epoch, _: &mut Vec<u8>) {
        let mut plan = stream.plan().clone();
        plan.columns = 9;
        *stream = Stream::new(plan, stream.cursor()).unwrap();
    }

    fn declines(&mut self, _: &Plan) -> Option<Declined> {
        None
    }

    fn drops_nonce(&mut self) -> bool {
        false
    }

    fn observe(&mut self, _: &Arc<View>) {}
    fn observe_list(&mut self, _: &RelayList) {}
    fn note(&mut self, _: u32, _: &Stream, _: Epoch) {}
    fn amend(&mut self, _: &mut Vec<u8>) {}
}

#[test]
fn a_panic_in_a_proof_refuses_only_that_query_and_is_counted() {
    let mut source = Source::new(20);
    source.step(100);
    let relay = source.relay(|config| config.tamper = Some(Arc::new(|| Box::new(Saboteur))));
    let mut peer = Peer::join(&source, &relay, VWAP);
    peer.subscribe("SELECT high FROM trades WHERE symbol = 'S2' WINDOW 8s", source.newest());
    peer.follow(&source);
    wait_until("it was refused", || {
        source.step(1);
        relay.catch_up(&source);
        relay.metric("refused_total") > 0.0
    });
    source.step(1);
    while peer.cursor(0).known <= source.newest() {
        peer.read_frame();
        assert_ne!(peer.notes.back(), Some(&Note::Closed));
    }
    peer.expect_refusal(Some(1), Refusal::Busy, "a bug of its own");
    source.oracle.assert_exact(VWAP, &peer.queries[0].1);
    wait_until("it was counted", || relay.metric("proof_panics_total") > 0.0);
    Peer::held(&source, &relay, VWAP).assert_exact(&source);
}
