//! Finding trades by their numbers, and the records of their amendments.

use rand::prelude::*;
use tickproof_core::proof::stats::Stats;
use tickproof_core::*;
use tickproof_forest::*;

fn feed() -> Feed {
    Feed {
        id: Digest([2; 32]),
        root_key: RootKey::new(&[1; 32]).public(),
        genesis_ns: 0,
        epoch_ns: 100_000_000,
    }
}

fn values(random: &mut StdRng) -> (Price, Qty) {
    (Price(random.random_range(-3..9)), Qty(random.random_range(0..6)))
}

fn body(random: &mut StdRng, epoch: Epoch, first: Seq, trades: u64) -> Body {
    let mut batch = Batch::new(first);
    for _ in 0..trades {
        let (symbol, (price, qty)) = (&format!("S{}", random.random::<u8>().leading_zeros()), values(random));
        let kind = ["", "", "odd", "block"].choose(random).unwrap().parse().unwrap();
        batch.push_as(
            kind,
            feed().start_ns(epoch),
            &Submission { symbol, price, qty, side: Side::Sell, reference: "r" },
        );
    }
    batch.index(&feed(), epoch)
}

#[test]
fn each_record_has_the_bars_of_the_trades_that_remain() {
    let random = &mut StdRng::seed_from_u64(1);
    for count in [0, 1, 2, 3, 10, 70, 400] {
        let (body, is_chosen) = (body(random, Epoch(5), Seq(1), count), |seq: Seq| !seq.0.is_multiple_of(4));
        let (mut restater, mut trades) =
            (Restater::new(&feed(), Epoch(5), &body, is_chosen), body.trades(&feed(), Epoch(5)));
        for _ in 0..4 * count + 1 {
            let (seq, now) =
                (Seq(random.random_range(0..=count)), random.random_bool(0.6).then(|| values(random)));
            let expected = trades.iter().position(|trade| trade.seq == seq && is_chosen(seq)).map(|at| {
                let (was, [mut symbol_bar, mut market_bar]) = (trades.remove(at), [Stats::EMPTY; 2]);
                trades.extend(now.map(|(price, qty)| Trade { price, qty, ..was.clone() }));
                for trade in trades.iter().filter(|trade| trade.kind == was.kind) {
                    let stats = Stats::of(trade.seq, trade.price, trade.qty);
                    market_bar.merge(&stats);
                    (trade.symbol == was.symbol).then(|| symbol_bar.merge(&stats));
                }
                Amendment { was, epoch: Epoch(5), now, id: "id".into(), symbol_bar, market_bar }
            });
            assert_eq!(restater.amend(seq, now, "id"), expected);
        }
    }
}

#[test]
fn a_trade_is_found_whichever_other_files_are_missing_or_expired() {
    const PAGES: u64 = 6;
    let (random, dirs) = (&mut StdRng::seed_from_u64(2), tempfile::tempdir().unwrap());
    let delegation =
        RootKey::new(&[1; 32]).delegate(&feed(), 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let mut origin = Forest::create(dirs.path().join("origin"), feed(), Retention::FOR_EVER).unwrap();
    let mut epochs = Vec::new();
    for epoch in (0..PAGES * PAGE_EPOCHS).map(Epoch) {
        let count = if epoch.0 / PAGE_EPOCHS == 3 { 0 } else { random.random_range(0..3) };
        let body = body(random, epoch, Seq(epochs.len() as u64 + 1), count);
        origin.extend(body, Vec::new(), &Signer::new(&[3; 32], delegation).unwrap()).unwrap();
        epochs.extend((0..count).map(|_| epoch));
    }
    origin.flush().unwrap();
    for (held, kept_pages) in
        [(0b111111, 9), (0, 9), (0b010101, 9), (0b101010, 9), (0b000011, 9), (0b110110, 4)]
    {
        let retention = Retention { trades_epochs: kept_pages * PAGE_EPOCHS, ..Retention::FOR_EVER };
        let (dir, checkpoint) = (dirs.path().join(held.to_string()), origin.view().checkpoint().unwrap());
        let forest = Forest::restore(dir, retention, &checkpoint, &mut Keyring::new(feed(), 0)).unwrap();
        let view = forest.view();
        for id in
            (0..PAGES).filter(|page| held >> page & 1 == 1).map(|page| FileId { kind: Kind::Trades, page })
        {
            view.archive().import_from_member(&view, id, &origin.archive().export(id).unwrap()).unwrap();
        }
        for (seq, epoch) in (1..).map(Seq).zip(&epochs) {
            let found = view.epoch_of(seq).and_then(|found| view.epoch(found.unwrap())).map(|it| it.epoch());
            assert_eq!(
                found,
                view.epoch(*epoch).map(|_| *epoch).map_err(|why| match (why, found) {
                    (Unavailable::Missing(_), Err(other @ Unavailable::Missing(_))) => other,
                    _ => why,
                }),
                "{held:b} {seq:?}"
            );
        }
        assert_eq!([0, epochs.len() as u64 + 1].map(|seq| view.epoch_of(Seq(seq))), [Ok(None); 2]);
    }
}

/// A member with a new disk fetches the newest files first, and may lead meanwhile.
#[test]
fn a_file_that_arrives_during_a_search_never_gives_a_later_epoch() {
    const PAGES: u64 = 150;
    let (random, dirs) = (&mut StdRng::seed_from_u64(3), tempfile::tempdir().unwrap());
    let delegation =
        RootKey::new(&[1; 32]).delegate(&feed(), 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let signer = Signer::new(&[3; 32], delegation).unwrap();
    let mut origin = Forest::create(dirs.path().join("origin"), feed(), Retention::FOR_EVER).unwrap();
    for epoch in 0..PAGES * PAGE_EPOCHS {
        let body = body(random, Epoch(epoch), Seq(epoch.min(1) + 1), u64::from(epoch == 0));
        origin.extend(body, Vec::new(), &signer).unwrap();
    }
    origin.flush().unwrap();
    let (dir, checkpoint) = (dirs.path().join("new"), origin.view().checkpoint().unwrap());
    let forest =
        Forest::restore(dir, Retention::FOR_EVER, &checkpoint, &mut Keyring::new(feed(), 0)).unwrap();
    let (view, from) = (forest.view(), origin.view());
    std::thread::scope(|scope| {
        let fetching = scope.spawn(|| {
            for id in (0..PAGES).rev().map(|page| FileId { kind: Kind::Trades, page }) {
                view.archive().import_from_member(&view, id, &from.archive().export(id).unwrap()).unwrap();
            }
        });
        while !fetching.is_finished() {
            let found = view.epoch_of(Seq(1));
            assert!(matches!(found, Ok(Some(Epoch(0))) | Err(Unavailable::Missing(_))), "{found:?}");
        }
    });
    assert_eq!(view.epoch_of(Seq(1)), Ok(Some(Epoch(0))));
}

#[test]
fn a_leader_without_its_files_reads_amendments_from_the_start_and_commits_none_of_an_unknown_symbol() {
    let (random, dirs) = (&mut StdRng::seed_from_u64(4), tempfile::tempdir().unwrap());
    let delegation =
        RootKey::new(&[1; 32]).delegate(&feed(), 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let signer = Signer::new(&[3; 32], delegation).unwrap();
    let mut origin = Forest::create(dirs.path().join("origin"), feed(), Retention::FOR_EVER).unwrap();
    for epoch in 0..3 * PAGE_EPOCHS {
        origin.extend(body(random, Epoch(epoch), Seq(epoch + 1), 1), Vec::new(), &signer).unwrap();
    }
    origin.flush().unwrap();
    let (dir, checkpoint) = (dirs.path().join("new"), origin.view().checkpoint().unwrap());
    let forest =
        Forest::restore(dir, Retention::FOR_EVER, &checkpoint, &mut Keyring::new(feed(), 0)).unwrap();
    let (view, newest) = (forest.view(), FileId { kind: Kind::Page, page: 2 });
    view.archive().import_from_member(&view, newest, &origin.archive().export(newest).unwrap()).unwrap();
    assert_eq!(view.amendments_kept_from(), Epoch(0));

    let first = origin.view().epoch(Epoch(0)).unwrap();
    let mut bust = Restater::new(&feed(), Epoch(0), &first.body, |_| true).amend(Seq(1), None, "").unwrap();
    assert_eq!(view.check_amendments(&[bust.clone()]), Ok(()));
    bust.was.symbol = "LOST".into();
    assert!(view.check_amendments(&[bust]).is_err());
}
