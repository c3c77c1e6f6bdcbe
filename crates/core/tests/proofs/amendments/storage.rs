//! Amendments in bodies, checkpoints and files.

use tickproof_core::codec::Encoded;
use tickproof_core::proof::stats::Stats;
use tickproof_core::{Amendment, Epoch, MAX_AMENDMENT_BYTES, MAX_EDGE_AMENDMENTS, Price, Qty, Seq, Trade};
use tickproof_forest::{Body, Checkpoint, FileId, Forest, Kind, Retention};

use super::{WORLD, cells, steady, to};
use crate::damage::damaged;
use crate::history::trades;
use crate::random;
use crate::world::{World, records};

#[test]
fn a_notice_in_an_empty_epoch_that_begins_a_stint_survives_a_restore() {
    let (amends, stint) = ([(64, Seq(2), to("6", "1"))], 63..70);
    let trades = trades(&["1 A 5 1", "2 A 9 1"]);
    let world = World::with_amendments(random::feed(), &trades, 200, 0, &[(1, 0)], &[stint], &amends);
    let (dir, newest) = (tempfile::tempdir().unwrap(), world.views.last().unwrap());
    let checkpoint = Checkpoint::from_bytes(&newest.checkpoint().unwrap().to_bytes()).unwrap();
    let view =
        Forest::restore(dir.path(), Retention::FOR_EVER, &checkpoint, &mut world.keyring()).unwrap().view();
    assert!(view.amended_at() == Some(64) && view.notices_since(Epoch(0)).is_err());
    for id in view.archive().missing(&view) {
        view.archive().import(&view, id, &newest.archive().export(id).unwrap()).unwrap();
    }
    let mut client = world.subscribe("SELECT high FROM amended_trades WINDOW 1m", 191);
    client.take_all(&view);
    assert_eq!(cells(&client.answers[0]), "6");
    assert_eq!(
        view.notices_since(Epoch(63)).unwrap()[0].amendments,
        view.epoch(Epoch(63)).unwrap().body.amendments()
    );
    assert!(view.notices_since(Epoch(64)).unwrap().is_empty());
}

#[test]
fn a_relay_nets_bars_whose_trades_it_no_longer_has() {
    let world = World::amended(&steady(400), 400, &[(288, Seq(9), to("99", "1"))]);
    let (dir, retention) = (tempfile::tempdir().unwrap(), Retention { trades_epochs: 32, pages_epochs: 500 });
    let mut forest = Forest::create(dir.path(), world.feed, retention).unwrap();
    for view in &world.views {
        forest.follow(view.latest().unwrap().clone(), &mut world.keyring()).unwrap();
    }
    forest.flush().unwrap();
    assert!([0, 8].iter().all(|page| !forest.archive().has(FileId { kind: Kind::Trades, page: *page })));
    let mut client = world.subscribe("SELECT count, high FROM amended_trades WINDOW 1m", 399);
    client.take_all(&forest.view());
    assert_eq!(cells(&client.answers[0]), "400 99");
}

#[test]
fn every_byte_of_the_logs_in_a_checkpoint_is_checked() {
    let (view, keyring) = (WORLD.views.last().unwrap(), &mut WORLD.keyring());
    let bytes = view.checkpoint().unwrap().to_bytes();
    let (rest, logs) = bytes.split_at(bytes.len() - 80);
    for logs in damaged(logs, 8) {
        let checkpoint = Checkpoint::from_bytes(&[rest, &logs].concat());
        assert!(checkpoint.map_or(true, |checkpoint| view.at(Some(&checkpoint), keyring).is_err()));
    }
}

#[test]
fn a_forest_takes_no_amendment_out_of_place() {
    let all = trades(&["1 A 5 1", "1 \x1fodd\x1fB 5 1"]);
    let world = World::new(&all, 32);
    let [good, marked] = [1, 2].map(|seq| records(&world.feed, &all, &[(32, Seq(seq), None)]).remove(0).1);
    let takes = |head: usize, amendments: &[Amendment]| {
        world.views[head].tip().draft(Body::default().amending(amendments), Vec::new(), 1).is_ok()
    };
    assert!(takes(30, &vec![good.clone(); MAX_EDGE_AMENDMENTS]));
    assert!(
        !takes(30, &vec![good.clone(); MAX_EDGE_AMENDMENTS + 1]) && !takes(29, std::slice::from_ref(&good))
    );
    let of =
        |symbol: &str| Amendment { was: Trade { symbol: symbol.into(), ..good.was.clone() }, ..good.clone() };
    for bad in [of("B"), of(""), marked, Amendment { epoch: Epoch(32), ..good.clone() }] {
        assert!(!takes(30, &[bad]));
    }
}

#[test]
fn the_largest_record_fits_its_limit_and_reads_back() {
    let mut bar = Stats::of(Seq(u64::MAX / 2), Price(i64::MIN + 1), Qty(u64::MAX));
    bar.merge(&Stats::of(Seq(u64::MAX - 1), Price(i64::MAX), Qty(u64::MAX)));
    (0..62).for_each(|_| bar.merge(&bar.clone()));
    let (text, kind) = ("x".repeat(64), "abcdefghijklmno".parse().unwrap());
    let (seq, price, qty, side) = (Seq(u64::MAX), Price(i64::MIN), Qty(u64::MAX), Default::default());
    let was = Trade {
        seq,
        time_ns: u64::MAX,
        symbol: text.clone().into(),
        price,
        qty,
        side,
        reference: text.clone().into(),
        kind,
    };
    let record = Amendment {
        was,
        epoch: Epoch::MAX,
        now: Some((price, qty)),
        id: text.into(),
        symbol_bar: bar,
        market_bar: bar,
    };
    assert!(record.to_bytes().len() <= MAX_AMENDMENT_BYTES);
    assert_eq!(Amendment::from_bytes(&record.to_bytes()), Ok(record));
}
