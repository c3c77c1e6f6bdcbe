//! A relay returns with a history that the exchange no longer has.

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch};
use tickproof_feed::Limits;
use tickproof_forest::{PAGE_EPOCHS, Retention};

use crate::rig::{Exchange, Market, Relay, eventually, listener};

const BRANCH: u64 = 2 * PAGE_EPOCHS + 5;
const LOST_EPOCHS: u64 = 2 * PAGE_EPOCHS;
const SHORT: Retention = Retention { trades_epochs: 3 * PAGE_EPOCHS, pages_epochs: 3 * PAGE_EPOCHS };

/// The lost history, a relay's folder of it, and the exchange that has signed so many `pages` since the branch.
fn parted(is_recovery: bool, retention: Retention, pages: u64) -> (Exchange, TempDir, Exchange) {
    let (id, market) = (Digest(rand::random()), Market { retention, ..Market::SMALL });
    let [lost, present] =
        [Market::SMALL, market].map(|it| Exchange::of(id, 1, Limits::EXCHANGE, it, Vec::new()));
    let relay = Relay::of(&lost, &[]);
    for epochs in [BRANCH, LOST_EPOCHS] {
        lost.advance(epochs);
        relay.passes(&lost, 0);
    }
    present.advance(BRANCH);
    present.resume(is_recovery);
    present.advance(pages * PAGE_EPOCHS);
    present.run(true);
    (lost, relay.stop(), present)
}

#[test]
fn after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones() {
    // It would fetch the epochs, or jump after a comparison of heads, or jump with none.
    for (retention, pages) in [(Retention::FOR_EVER, 3), (Retention::FOR_EVER, 30), (SHORT, 30)] {
        let (lost, dir, present) = parted(true, retention, pages);
        let relay = Relay::in_folder(&present, &[], dir);
        relay.passes(&present, 1);
        let head = |of: &Exchange, epoch| of.view().epoch(Epoch(epoch)).ok().map(|it| it.head);
        let held = |epoch| relay.view().epoch(Epoch(epoch)).ok().map(|it| it.head);
        assert_eq!(held(0), head(&lost, 0));
        eventually("it has the present history's epochs, or none", || {
            (BRANCH..BRANCH + LOST_EPOCHS).all(|epoch| held(epoch) == head(&present, epoch))
        });

        let (dir, kept) = (relay.stop(), TempDir::new().unwrap());
        std::fs::rename(dir.path().join(format!("given-up-{}", BRANCH + LOST_EPOCHS)), &kept).unwrap();
        let keeper = Relay::in_folder(&lost, &[&listener().1], kept);
        let held = |epoch| keeper.view().epoch(Epoch(epoch)).ok().map(|it| it.head);
        assert!((0..BRANCH + LOST_EPOCHS).all(|epoch| held(epoch) == head(&lost, epoch)));
    }
}

#[test]
fn after_a_rollback_it_keeps_its_history_although_its_last_epoch_has_expired_upstream() {
    let (lost, dir, present) = parted(false, SHORT, 30);
    let relay = Relay::in_folder(&present, &[], dir);
    eventually("it reports both", || relay.follower.ready().is_err_and(|why| why.contains("two histories")));
    assert_eq!(relay.view().head(), lost.view().head());
}

#[test]
fn a_relay_has_the_keys_of_recoveries_whose_trades_had_expired_when_it_started() {
    let market = Market { retention: SHORT, ..Market::SMALL };
    let exchange = Exchange::of(Digest(rand::random()), 1, Limits::EXCHANGE, market, Vec::new());
    exchange.advance(BRANCH);
    for _ in 0..2 {
        exchange.resume(true);
        exchange.advance(15 * PAGE_EPOCHS);
    }
    eventually("the first recovery has expired", || exchange.view().epoch(Epoch(BRANCH)).is_err());
    let firsts =
        |relay: &Relay| Vec::from_iter(relay.view().archive().branches().iter().map(|key| key.first.0));
    exchange.run(true);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 0);
    assert_eq!(firsts(&relay), [BRANCH + 15 * PAGE_EPOCHS, BRANCH], "before it serves anybody");

    relay.passes(&exchange, PAGE_EPOCHS);
    let relay = Relay::in_folder(&exchange, &[&listener().1], relay.stop());
    assert_eq!(firsts(&relay).len(), 2, "after a restart with no upstream");

    // Release 0.5.0 stored no keys.
    let dir = relay.stop();
    std::fs::remove_file(dir.path().join("branches")).unwrap();
    let relay = Relay::in_folder(&exchange, &[], dir);
    eventually("it has asked", || firsts(&relay).len() == 2);
}
