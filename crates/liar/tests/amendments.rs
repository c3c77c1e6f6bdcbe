//! The doctor misreports amendments in each way to each shape of query, and no such lie verifies.

use std::collections::BTreeSet;
use std::sync::Arc;

use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::*;
use tickproof_forest::{Batch, Forest, PAGE_EPOCHS, Packing, Prover, Restater, Retention, Stream};
use tickproof_liar::{Doctor, Misreport, Mode, Victim};

const SHAPES: [&str; 12] = [
    "* FROM TABLE WHERE symbol = 'TIN' WINDOW 9s",
    "* FROM TABLE WHERE qty >= 2 WINDOW 1s EVERY 1s",
    "vwap FROM TABLE WHERE symbol = 'TIN' WINDOW 9s EVERY 1s",
    "high, close FROM TABLE WHERE symbol = 'TIN' WINDOW 9s EVERY 1s",
    "low FROM TABLE WHERE symbol = 'TIN' AND qty >= 2 WINDOW 9s EVERY 1s",
    "count, open FROM TABLE WINDOW 9s EVERY 4s",
    "symbol, volume FROM TABLE GROUP BY symbol WINDOW 9s EVERY 1s",
    "symbol, high FROM TABLE GROUP BY symbol WINDOW 9s EVERY 1s",
    "high, volume FROM TABLE WHERE symbol = 'TIN' SINCE EACH 8s EVERY 1s",
    "last, prev_close FROM TABLE WHERE symbol = 'TIN' WINDOW 1s EVERY 1s",
    "last, prev_close FROM TABLE WHERE symbol = 'TIN' SINCE EACH 2s EVERY 1s",
    "symbol, last, prev_close FROM TABLE GROUP BY symbol WINDOW 1s EVERY 1s",
];

fn is_true(verdict: Result<(), Rejection>) -> bool {
    matches!(verdict, Ok(()) | Err(Rejection::Disturbed))
}

#[test]
fn no_amendment_can_be_hidden_delayed_invented_repeated_or_changed() {
    let (root, dir) = (RootKey::new(&[1; 32]), tempfile::tempdir().unwrap());
    let feed = Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let delegation = root.delegate(&feed, 1, PublicKey::of(&[2; 32]), Epoch(0), Epoch::MAX);
    let (signer, mut keyring) = (Signer::new(&[2; 32], delegation).unwrap(), Keyring::new(feed, 0));
    keyring.admit(&delegation).unwrap();
    let mut offer = |bundle: &[u8], subscription: &mut Subscription| {
        Bundle::new(bundle).try_for_each(|claim| match claim? {
            Claim::Update { anchor, update, .. } => {
                subscription.accept(&mut keyring, &anchor, &update).map(drop)
            }
            _ => Ok(()),
        })
    };
    let texts = ["trades", "amended_trades"]
        .map(|table| SHAPES.map(|shape| format!("SELECT {}", shape.replace("TABLE", table))));
    let subscribe =
        |text: String| (Subscription::new(&feed, &text.parse().unwrap(), Epoch(19)).unwrap(), text);
    let mut subscriptions = Vec::from_iter(texts.concat().into_iter().map(subscribe));

    let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
    let (mut doctor, mut told) = (Doctor::new(1), BTreeSet::new());
    for epoch in (0..5 * PAGE_EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(4 * epoch.0 + 1));
        for (qty, symbol) in [(3, "TIN"), (1, "TIN"), (2, "ZINC"), (2, "TIN")] {
            let (price, qty) = (Price((epoch.0 * qty % 17) as i64), Qty(qty * 1_000_000_000));
            batch.push(
                feed.start_ns(epoch),
                &Submission { symbol, price, qty, side: Side::Buy, reference: "" },
            );
        }
        let mut body = batch.index(&feed, epoch);
        if epoch.next().0.is_multiple_of(PAGE_EPOCHS) {
            let (earlier, seq) = (Epoch(epoch.0 - 12), Seq(4 * (epoch.0 - 12) + 1));
            let mut restater =
                Restater::new(&feed, earlier, &forest.view().epoch(earlier).unwrap().body, |_| true);
            let now = (epoch.0 / PAGE_EPOCHS % 2 == 1).then_some((Price(99), Qty(5_000_000_000)));
            body = body.amending(&[restater.amend(seq, now, "").unwrap()]);
        }
        let view = forest.extend(body, Vec::new(), &signer).unwrap();
        doctor.observe(view.clone());

        for (subscription, text) in &mut subscriptions {
            while subscription.due() <= epoch {
                let (plan, cursor) = (Arc::new(subscription.plan().clone()), subscription.cursor());
                let victim = Victim { mode: Mode::Drop, id: 0, plan: plan.clone(), cursor, to: epoch.next() };
                // Each is told several times, since the doctor draws how to disguise it.
                for how in Misreport::ALL.repeat(4) {
                    if let Some(lie) = doctor.misreport(&victim, how) {
                        assert!(!is_true(offer(&lie, subscription)), "{how:?} at epoch {epoch}: {text}");
                        told.insert((text.clone(), how));
                    }
                }
                let (mut stream, mut honest) = (Stream::new((*plan).clone(), cursor).unwrap(), Vec::new());
                let packing = Packing { budget_bytes: 16 << 10, delegation: false };
                Prover::default().bundle(&view, [(0, &mut stream)], packing, &mut honest);
                assert!(is_true(offer(&honest, subscription)), "epoch {epoch}: {text}");
                assert_ne!(subscription.cursor(), cursor, "{text}");
            }
        }
    }
    assert_eq!(told.len(), subscriptions.len() * Misreport::ALL.len(), "{told:#?}");
}
