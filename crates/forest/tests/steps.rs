//! Shared steps and digests, and fetching ahead, change no byte of any update.

use std::path::Path;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tickproof_core::evidence::{Bundle, Claim, Evidence};
use tickproof_core::proof::plan::Plan;
use tickproof_core::*;
use tickproof_forest::{Batch, Forest, PAGE_EPOCHS, Packing, Prover, Restater, Retention, Stream, View};

const COLUMNS: [&str; 6] =
    ["*", "vwap", "close, volume", "last, prev_close", "high, low", "open, close, count"];
/// The first symbol is busy, and the last is absent until late.
const CONDITIONS: [&str; 10] = [
    "symbol = 'S0'",
    "symbol = 'S20'",
    "symbol IN ('S1', 'S15', 'S1z', 'S29')",
    "symbol IN ('S4', 'S18', 'S33', 'S50', 'S70')",
    "symbol = 'S60' AND price < 5",
    "symbol = 'S3' AND price > 97",
    "symbol = 'S2' AND qty >= 98",
    "side = 'buy' AND price > 99",
    "symbol = 'S0' AND kind = 'odd'",
    "symbol = 'S1' AND kind IN ('regular', 'odd')",
];
const WINDOWS: [&str; 9] = [
    "WINDOW 3s",
    "WINDOW 24h EVERY 1s",
    "WINDOW 4s EVERY 500ms",
    "WINDOW 10s EVERY 3200ms",
    "WINDOW 3s EVERY 1s",
    "WINDOW 2500ms EVERY 1s",
    "WINDOW 300ms EVERY 1s",
    "SINCE EACH 2s EVERY 200ms",
    "SINCE '00:00 UTC' EVERY 1s",
];

/// The updates of each bundle with their anchors, by query.
fn bundles(view: &View, streams: &mut [Stream]) -> Vec<Vec<(u32, Vec<u8>)>> {
    let (mut prover, packing) = (Prover::default(), Packing { budget_bytes: usize::MAX, delegation: false });
    let bundle = |streams: &mut [Stream]| {
        let mut out = Vec::new();
        assert_eq!(prover.bundle(view, (126..).zip(streams), packing, &mut out).failed, []);
        let mut updates = Vec::from_iter(Bundle::new(&out).map(|claim| {
            let Ok(Claim::Update { anchor, update, .. }) = claim else { panic!("{claim:?}") };
            let mut bytes = Vec::new();
            anchor.encode(&mut bytes);
            Evidence::Update(update).encode(&mut bytes);
            (update.id, bytes)
        }));
        updates.sort_by_key(|(id, _)| *id);
        updates
    };
    // Each query comes alone, and as one of three of a subscriber.
    let (alone, together) = streams.split_at_mut(streams.len() / 2);
    alone.chunks_mut(1).chain(together.chunks_mut(3)).map(bundle).collect()
}

fn start(dir: &Path) -> (Feed, Signer, Forest) {
    let root = RootKey::new(&[1; 32]);
    let feed = Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let delegation = root.delegate(&feed, 1, PublicKey::of(&[2; 32]), Epoch(0), Epoch::MAX);
    (
        feed,
        Signer::new(&[2; 32], delegation).unwrap(),
        Forest::create(dir, feed, Retention::FOR_EVER).unwrap(),
    )
}

fn join(plan: Plan, first: u64) -> Stream {
    let schedule = plan.schedule(Epoch(first));
    Stream::new(plan, schedule.cursor(schedule.start_of(schedule.first), false)).unwrap()
}

/// Serves equal streams without sharing and with it, and returns how many bundles each got.
fn serve_both(view: &View, plain: &mut [Stream], stepped: &mut [Stream]) -> usize {
    let expected = bundles(view, plain);
    view.share_steps();
    Prover::default().fetch_ahead(view, stepped.iter());
    assert_eq!(bundles(view, stepped), expected, "before epoch {}", view.end());
    assert!(stepped.iter().map(Stream::cursor).eq(plain.iter().map(Stream::cursor)));
    expected.iter().filter(|bundle| !bundle.is_empty()).count()
}

#[test]
#[ignore = "long"]
fn updates_are_the_same_with_and_without_them() {
    let dir = tempfile::tempdir().unwrap();
    let (feed, signer, mut forest) = start(dir.path());
    let mut plain = Vec::new();
    for (columns, condition) in
        COLUMNS.iter().flat_map(|columns| CONDITIONS.map(|condition| (columns, condition)))
    {
        for (window, first) in WINDOWS.into_iter().zip(40..) {
            let text = format!("SELECT {columns} FROM trades WHERE {condition} {window}");
            // A filter cannot have a day's window, or `last`.
            let Ok(plan) = text.parse().and_then(|query| Plan::new(&feed, &query)) else { continue };
            plain.push(join(plan, first));
        }
    }
    // So many of each make runs, which the next views then expect.
    (0..4).for_each(|_| plain.extend_from_within(..));
    let (mut stepped, mut random, mut next_seq, mut updates) =
        (plain.clone(), SmallRng::seed_from_u64(1), 1, 0);
    for epoch in (0..200).map(Epoch) {
        let mut batch = Batch::new(Seq(next_seq));
        for _ in 0..random.random_range(0..if epoch.0 % 50 < 25 { 2000 } else { 50 }) {
            let symbol = &format!("S{}", (random.random::<f64>().powi(6) * (20 + epoch.0 / 2) as f64) as u32);
            // Now and then a number is so long that its step does not fit.
            let finer =
                if epoch.0 > 150 { random.random_range(0..1 << 60) >> random.random_range(0..60) } else { 0 };
            let (price, qty) = (random.random_range(1..=100), random.random_range(1..=100));
            let (price, qty) =
                (Price(price * 1_000_000_000 + finer), Qty(qty * 1_000_000_000 + finer as u64));
            batch.push_as(
                if epoch.0 > 60 && next_seq % 5 == 0 { "odd".parse().unwrap() } else { TradeKind::REGULAR },
                feed.start_ns(epoch),
                &Submission { symbol, price, qty, side: Side::Buy, reference: "" },
            );
            next_seq += 1;
        }
        let mut body = batch.index(&feed, epoch);
        if [90, 140].contains(&epoch.0) {
            body = body.beginning_stint(Epoch(epoch.0 + 15));
        }
        let view = forest.extend(body, Vec::new(), &signer).unwrap();
        // Some epochs are served late.
        if epoch.0 % 17 > 0 {
            updates += serve_both(&view, &mut plain, &mut stepped);
        }
    }
    assert!(updates > 5000, "{updates}");
}

/// Here most steps are taken over from the epoch before, and most siblings are held.
#[test]
fn so_are_those_of_quiet_symbols_through_amendments_and_new_ticks() {
    const SYMBOLS: u64 = 150;
    let dir = tempfile::tempdir().unwrap();
    let (feed, signer, mut forest) = start(dir.path());
    let shapes = [
        ("*", "AND price < 95 WINDOW 3s"),
        ("*", "AND price > 108 WINDOW 3s EVERY 1s"),
        ("vwap", "WINDOW 24h EVERY 500ms"),
        ("open, low", "WINDOW 24h EVERY 1s"),
        ("high", "WINDOW 24h EVERY 1700ms"),
    ];
    let mut plain = Vec::new();
    for (symbol, (columns, rest)) in (0..SYMBOLS).flat_map(|symbol| shapes.map(|shape| (symbol, shape))) {
        let text = format!("SELECT {columns} FROM trades WHERE symbol = 'S{symbol}' {rest}");
        let plan = Plan::new(&feed, &text.parse().unwrap()).unwrap();
        plain.extend((20..20 + plan.step).map(|first| join(plan.clone(), first)));
    }
    let (mut stepped, random, mut next_seq, mut busts) =
        (plain.clone(), &mut SmallRng::seed_from_u64(2), 1, Vec::new());
    for epoch in (0..6 * PAGE_EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(next_seq));
        // One busy symbol pays for a cut, which is finer in some epochs.
        for count in 0..if epoch.0 % 23 == 0 { 5000 } else { 2500 } {
            let is_other = count < if epoch.0 == 0 { 100 } else { 15 };
            let symbol = &format!("S{}", if is_other { random.random_range(0..SYMBOLS) } else { 0 });
            let tick = if epoch.0 > 100 && random.random_bool(0.05) { 1 } else { 20 };
            let price = Price(random.random_range(900..1100) / tick * tick * 100_000_000);
            let qty = Qty(random.random_range(1..100_000) * 1_000_000_000);
            batch.push(
                feed.start_ns(epoch),
                &Submission { symbol, price, qty, side: Side::Buy, reference: "" },
            );
        }
        next_seq += batch.len() as u64;
        let mut body = batch.index(&feed, epoch);
        if epoch.0 == 0 {
            let mut restater = Restater::new(&feed, epoch, &body, |_| true);
            busts.extend((1..=100).map(|seq| restater.amend(Seq(seq), None, "").unwrap()));
        } else if epoch.0 == 70 {
            body = body.beginning_stint(Epoch(72));
        } else if epoch.next().0 % PAGE_EPOCHS == 0 {
            body = body.amending(&busts.split_off(busts.len() - 15));
        }
        serve_both(&forest.extend(body, Vec::new(), &signer).unwrap(), &mut plain, &mut stepped);
    }
    let followed = stepped.iter().filter(|stream| stream.cursor().known.0 > 5 * PAGE_EPOCHS).count();
    assert!(followed > stepped.len() / 2, "{followed}");
}

/// Symbols and kinds appear under prefixes, the busy ones drift, and some views share nothing.
#[test]
fn so_are_those_of_a_market_in_which_everything_changes() {
    let dir = tempfile::tempdir().unwrap();
    let (feed, signer, mut forest) = start(dir.path());
    let random = &mut SmallRng::seed_from_u64(1);
    let symbols: u64 = 70;
    let mut plain = Vec::new();
    let steps =
        [1, 1, 2, 5, random.random_range(2..15), random.random_range(15..18), random.random_range(30..34)];
    while plain.len() < 2500 {
        let (symbol, step) = (random.random_range(0..symbols), steps[random.random_range(0..steps.len())]);
        let scope = match random.random_range(0..8) {
            0 | 1 => format!("LIKE 'S{symbol}%'"),
            2 => format!("IN ('S{symbol}', 'S{}', 'S{symbol}z')", symbol / 2 + 1000 * (symbol % 2)),
            _ => format!("= 'S{symbol}'"),
        };
        let kind =
            ["", "", "", " AND kind = 'odd'", " AND kind IN ('regular', 'odd')"][random.random_range(0..5)];
        let filter =
            ["", "", " AND price < 92", " AND price > 108", " AND qty > 99000"][random.random_range(0..5)];
        let columns = COLUMNS[random.random_range(0..COLUMNS.len())];
        let window = ["WINDOW 1h", "WINDOW 1h", "WINDOW 3s", "SINCE '00:00 UTC'"][random.random_range(0..4)];
        let text = format!(
            "SELECT {columns} FROM trades WHERE symbol {scope}{kind}{filter} {window} EVERY {step}00ms"
        );
        let Ok(plan) = text.parse().and_then(|query| Plan::new(&feed, &query)) else { continue };
        let first = random.random_range(5..60);
        plain.extend((first..first + plan.step).map(|first| join(plan.clone(), first)));
    }
    let (mut stepped, mut next_seq, mut pending, mut served) = (plain.clone(), 1, Vec::new(), 0);
    let (kinds_from, others) = (random.random_range(0..150), 10);
    for epoch in (0..10 * PAGE_EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(next_seq));
        for count in 0..[0, 30, 5000, 2500][random.random_range(0..30).min(3)] {
            let symbol = if count < others || epoch.0 == 0 {
                random.random_range(0..(symbols * 2 / 3 + epoch.0 / 8).min(symbols))
            } else {
                epoch.0 / 45
            };
            let tick = if random.random_bool(0.01) && count < others { 1 } else { 20 };
            let price = Price(random.random_range(900..1100) / tick * tick * 100_000_000);
            let qty =
                Qty(random.random_range(1..100_000) * if tick == 1 { 1_000_000 } else { 1_000_000_000 });
            let is_odd = epoch.0 > kinds_from && count < others && symbol % 8 == 1 && random.random_bool(0.5);
            batch.push_as(
                if is_odd { "odd".parse().unwrap() } else { TradeKind::REGULAR },
                feed.start_ns(epoch),
                &Submission { symbol: &format!("S{symbol}"), price, qty, side: Side::Buy, reference: "" },
            );
        }
        let (first_seq, count) = (next_seq, batch.len() as u64);
        next_seq += count;
        let mut body = batch.index(&feed, epoch);
        if epoch.next().0 % PAGE_EPOCHS == 0 && !pending.is_empty() {
            if random.random_bool(0.7) {
                body = body.amending(&std::mem::take(&mut pending));
            }
        } else if random.random_bool(0.01) {
            body = body.beginning_stint(Epoch(epoch.0 + 1));
        } else if count > 0 && random.random_bool(0.3) {
            let now = random.random_bool(0.5).then_some((Price(120_123_000_000), Qty(7)));
            pending
                .push(Restater::new(&feed, epoch, &body, |_| true).amend(Seq(first_seq), now, "").unwrap());
        }
        let view = forest.extend(body, Vec::new(), &signer).unwrap();
        match random.random_range(0..80) {
            0 => {}
            1 => view.share_steps(),
            _ => served += serve_both(&view, &mut plain, &mut stepped),
        }
    }
    assert!(served > 50_000, "{served}");
}
