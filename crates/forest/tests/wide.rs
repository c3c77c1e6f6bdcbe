//! A market in which most symbols seldom trade comes to the same heads, however its work is spread.

use tempfile::TempDir;
use tickproof_core::codec::Encoded;
use tickproof_core::*;
use tickproof_forest::*;

const LISTED: u64 = 6000;
/// Enough for a lane that trades in each to end a span with ladders.
const PAGES: u64 = 18;
/// From a build that sealed every lane at the page's end, and made each digest singly.
const LAST_HEAD: &str = "79c2b5c5f46d7052ba126d539d36a7e10a45b1c7fbca00ce0775e5682da84394";
/// The digest of the first three pages' movers and highest nodes over quotes.
const QUOTES: &str = "0b90fbdedc6cefd0f0f6957cd9ce75036facffec9c45e3c8a5e51c09d0d48acf";

fn mixed(number: u64) -> u64 {
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 16
}

/// The first epoch lists every symbol. In the others each octave of symbols has as many trades as the next, and one
/// quiet symbol has enough for a ladder.
fn batch(epoch: u64, first: u64) -> Batch {
    let mut batch = Batch::new(Seq(first));
    for nth in 0..if epoch == 0 { LISTED } else { 60 + 100 * u64::from(epoch % PAGE_EPOCHS >= 28) } {
        let random = mixed(first + nth);
        let symbol = match nth {
            _ if epoch == 0 => nth,
            60.. => mixed(epoch / 3) % LISTED,
            _ => (random >> 8) % (2 << (random % 13)),
        };
        let trade = Submission {
            symbol: &format!("S{symbol}"),
            price: Price(100 + (random >> 24) as i64 % 9),
            qty: Qty(1 + (random >> 32) % 50),
            side: Side::ALL[(random >> 40) as usize % 3],
            reference: "",
        };
        batch.push(epoch * 100_000_000, &trade);
    }
    batch
}

#[test]
fn heads_do_not_depend_on_how_much_is_worked_ahead() {
    let (root, dirs) = (RootKey::new(&[1; 32]), [(); 3].map(|()| TempDir::new().unwrap()));
    let feed = Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let delegation = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let (signer, keyring) = (Signer::new(&[3; 32], delegation).unwrap(), &mut Keyring::new(feed, 0));
    let [mut busy, mut idle, mut interrupted] =
        dirs.each_ref().map(|dir| Forest::create(dir, feed, Retention::FOR_EVER).unwrap());
    let (mut trades, mut turns) = (0, 0);
    for epoch in 0..PAGES * PAGE_EPOCHS {
        let body = batch(epoch, trades + 1).index(&feed, Epoch(epoch));
        let signed = busy.backfill(body, &signer).unwrap().latest().unwrap().clone();
        trades = signed.details.trade_count;

        let mut polls = 0u64..;
        idle.work_ahead_until(|| polls.next().filter(|_| false));
        turns += polls.start - 1;
        let mut polls = 0u64..;
        interrupted.work_ahead_until(|| polls.next().filter(|polls| *polls == mixed(epoch) % 3));
        if epoch % 97 == 0 {
            // An epoch that is built and given up takes with it all that was worked ahead.
            interrupted.view().extend(Body::default(), Vec::new(), &signer).unwrap();
        }
        idle.follow(signed.clone(), keyring).unwrap();
        interrupted.follow(signed, keyring).unwrap();
    }
    assert_eq!(format!("{:?}", idle.view().head()), LAST_HEAD);
    assert!(turns > 10 * PAGES, "only {turns} turns were worked ahead");
}

/// A relay serves no quotes if its build derives other bytes than the exchange's, such as by another shape or choice of movers.
#[test]
fn quotes_and_movers_are_those_that_release_0_6_0_signs() {
    let (root, dir) = (RootKey::new(&[1; 32]), TempDir::new().unwrap());
    let feed = Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let delegation = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let (signer, mut all) = (Signer::new(&[3; 32], delegation).unwrap(), Hasher::new(Tag::Body));
    let (mut forest, mut trades) = (Forest::create(&dir, feed, Retention::FOR_EVER).unwrap(), 0);
    for epoch in 0..3 * PAGE_EPOCHS {
        let body = batch(epoch, trades + 1).index(&feed, Epoch(epoch));
        let view = forest.extend(body, Vec::new(), &signer).unwrap();
        let quotes = view.quotes(epoch + 1).unwrap();
        all.put(&quotes.signed(false, true).statement.movers.as_ref().unwrap().to_bytes());
        let mut siblings = Vec::new();
        quotes.put_paths(&[0], [&mut Vec::new(), &mut siblings], |_, _| {});
        all.put(&siblings);
        trades = view.latest().unwrap().details.trade_count;
    }
    assert_eq!(format!("{:?}", all.finish()), QUOTES);
}
