//! The doctor forges each structure that a live update can rest on, in each mode, and no forgery verifies.

use std::collections::BTreeSet;
use std::sync::Arc;

use tickproof_core::evidence::{Anchor, Bundle, Claim, Method};
use tickproof_core::{
    Digest, Epoch, Feed, Keyring, PublicKey, Rejection, RootKey, Seq, Signer, Subscription,
};
use tickproof_forest::{Batch, Forest, Packing, Prover, Retention, Stream};
use tickproof_liar::{Doctor, Mode, Victim};
use tickproof_market::{Market, MarketSpec};

const FIRST: u64 = 3;
/// Past the first page that lies whole in a step.
const EPOCHS: u64 = 80;
const MODES: [Mode; 4] = [Mode::Drop, Mode::Forge, Mode::Alter, Mode::Swap];

/// Each with a query that reads it, and whether that is under a signed node.
const STRUCTURES: [(&str, &str, bool); 15] = [
    (
        "a prefix",
        "SELECT symbol, last FROM trades WHERE symbol LIKE 'CO%' GROUP BY symbol WINDOW 9s EVERY 1s",
        false,
    ),
    (
        "the rows below a limit",
        "SELECT symbol, high - low AS gap FROM trades GROUP BY symbol ORDER BY gap LIMIT 1 WINDOW 9s EVERY 1s",
        false,
    ),
    (
        "totals and the last price",
        "SELECT close, vwap FROM trades WHERE symbol = 'COPPER' WINDOW 9s EVERY 1s",
        true,
    ),
    (
        "a chain of prices",
        "SELECT open, high, low FROM trades WHERE symbol = 'COPPER' WINDOW 9s EVERY 1s",
        true,
    ),
    (
        "a ladder by quantity, in short",
        "SELECT vwap FROM trades WHERE symbol = 'COPPER' AND qty >= 2 WINDOW 9s EVERY 1s",
        true,
    ),
    (
        "its extremes",
        "SELECT high, close FROM trades WHERE symbol = 'COPPER' AND qty >= 2 WINDOW 9s EVERY 1s",
        true,
    ),
    (
        "a ladder by price",
        "SELECT vwap FROM trades WHERE symbol = 'COPPER' AND price >= PRICE WINDOW 9s EVERY 6200ms",
        true,
    ),
    (
        "a table's volumes and last prices",
        "SELECT symbol, close, volume FROM trades GROUP BY symbol WINDOW 9s EVERY 1s",
        false,
    ),
    ("a table's turnovers", "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 9s EVERY 1s", false),
    (
        "summaries that are left out",
        "SELECT * FROM trades WHERE symbol = 'COPPER' AND qty >= 9 WINDOW 9s EVERY 1s",
        true,
    ),
    ("tiles", "SELECT symbol, high, low FROM trades GROUP BY symbol WINDOW 9s EVERY 1s", false),
    (
        "a forming candle",
        "SELECT high, last FROM trades WHERE symbol = 'COPPER' SINCE EACH 3s EVERY 1s",
        true,
    ),
    (
        "a session's tables",
        "SELECT symbol, prev_close, low FROM trades GROUP BY symbol SINCE EACH 3s EVERY 1s",
        false,
    ),
    ("a kind's market", "SELECT close, volume FROM trades WHERE kind = 'odd' WINDOW 9s EVERY 1s", true),
    (
        "a kind's lane, beside its market's",
        "SELECT * FROM trades WHERE symbol = 'COPPER' AND kind = 'odd' WINDOW 9s EVERY 1s",
        false,
    ),
];

fn offer(bundle: &[u8], subscription: &mut Subscription, keyring: &mut Keyring) -> Result<(), Rejection> {
    Bundle::new(bundle).try_for_each(|claim| match claim? {
        Claim::Update { anchor, update, .. } => subscription.accept(keyring, &anchor, &update).map(drop),
        _ => Ok(()),
    })
}

#[test]
fn each_structure_is_forged_in_each_mode_and_no_forgery_verifies() {
    let (root, dir) = (RootKey::new(&[1; 32]), tempfile::tempdir().unwrap());
    let feed = Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let signer =
        Signer::new(&[2; 32], root.delegate(&feed, 1, PublicKey::of(&[2; 32]), Epoch(0), Epoch::MAX))
            .unwrap();
    let market = Market::new(&MarketSpec { rate: 10_000, symbols: 8, ..MarketSpec::default() }, 1).unwrap();
    let (mut forest, mut keyring) =
        (Forest::create(&dir, feed, Retention::FOR_EVER).unwrap(), Keyring::new(feed, 0));
    keyring.admit(signer.delegation()).unwrap();
    let mut subscriptions = STRUCTURES.map(|(_, query, _)| {
        let query = query.replace("PRICE", &market.price(0, 4800, 0.0).to_string());
        Subscription::new(&feed, &query.parse().unwrap(), Epoch(FIRST)).unwrap()
    });

    let (mut doctor, mut forged) = (Doctor::new(1), BTreeSet::new());
    for epoch in (0..EPOCHS).map(Epoch) {
        let (mut fills, start_ms) = (Vec::new(), 100 * epoch.0 as i64);
        (start_ms..start_ms + 100).for_each(|ms| market.slice(ms, &mut fills));
        let mut batch = Batch::new(Seq(market.count_before(start_ms) as u64 + 1));
        fills.iter().for_each(|fill| {
            batch.push_as(
                if batch.len().is_multiple_of(5) { "odd" } else { "" }.parse().unwrap(),
                feed.start_ns(epoch),
                &market.submission(fill),
            )
        });
        let view = forest.extend(batch.index(&feed, epoch), Vec::new(), &signer).unwrap();
        doctor.observe(view.clone());

        for ((name, _, is_under_cut), subscription) in
            STRUCTURES.iter().zip(&mut subscriptions).filter(|(_, own)| own.due() == epoch)
        {
            let (plan, cursor, mut honest) =
                (Arc::new(subscription.plan().clone()), subscription.cursor(), Vec::new());
            let (mut stream, packing) = (
                Stream::new((*plan).clone(), cursor).unwrap(),
                Packing { budget_bytes: 16 << 10, delegation: false },
            );
            Prover::default().bundle(&view, [(0, &mut stream)], packing, &mut honest);
            let Some(Ok(Claim::Update { anchor, update, .. })) = Bundle::new(&honest).next() else {
                panic!("no update for {name}")
            };
            assert_eq!(
                (matches!(anchor, Anchor::Node(_)), update.method == Method::Held),
                (*is_under_cut, cursor.known > cursor.first),
                "{name}"
            );
            for mode in MODES.into_iter().filter(|_| cursor.known > cursor.first) {
                let victim = Victim { mode, id: 0, plan: plan.clone(), cursor, to: epoch.next() };
                if let Some(lie) = doctor.lies(&[victim]).remove(0) {
                    assert!(
                        offer(&lie, subscription, &mut keyring).is_err(),
                        "{mode} of {name} at epoch {epoch}"
                    );
                    forged.insert((name, mode.to_string()));
                }
            }
            offer(&honest, subscription, &mut keyring).unwrap();
        }
    }
    assert_eq!(forged.len(), STRUCTURES.len() * MODES.len(), "{forged:?}");
}
