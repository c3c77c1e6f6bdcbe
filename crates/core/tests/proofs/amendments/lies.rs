//! A relay can no more hide, invent, delay or repeat an amendment than a trade.

use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::evidence::{Evidence, Method, SharedPaths, Update};
use tickproof_core::merkle::read_paths;
use tickproof_core::proof::lane::{AMENDED, NAMED, RESTATES, WALKED};
use tickproof_core::proof::name::SignedName;
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::proof::table::{chain_name, column_digest, table_digest};
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::{Amendment, Cursor, Digest, Epoch, Rejection, Seq};
use tickproof_forest::Stream;

use super::{WORLD, cells, receipt, steady, to};
use crate::damage::damaged;
use crate::history::{EPOCHS, FIRST, amended_queries, amendments, history, trades};
use crate::lies::Trial;
use crate::world::{Amend, World, offer_bundle, records, update};

/// Each changes the second correction, which takes effect at edge 160.
type Doctoring = fn(&mut Vec<Amend>);

const DOCTORINGS: [(&str, Doctoring); 8] = [
    ("hide it", |all| _ = all.remove(3)),
    ("hide its notice", |all| all.retain(|(edge, ..)| *edge != 160)),
    ("hide every log", |all| all.clear()),
    ("invent another", |all| all.insert(4, (160, Seq(all[3].1.0 + 1), None))),
    ("delay it", |all| all[3].0 = 192),
    ("bring it forward", |all| (all[2], all[3]) = ((128, all[3].1, all[3].2), all[2])),
    ("repeat it", |all| all.insert(4, all[3])),
    ("alter it", |all| all[3].2 = to("102", "9")),
];

#[test]
fn no_proof_from_a_doctored_log_verifies() {
    for (name, doctor) in DOCTORINGS {
        let mut amends = amendments(&history());
        doctor(&mut amends);
        let doctored = World::amended(&history(), EPOCHS, &amends);
        // Live, in a catch-up, and in a first window.
        for (query, (first, head)) in amended_queries()
            .iter()
            .flat_map(|it| [(FIRST, 159), (FIRST, 180), (170, 170)].map(|at| (it, at)))
        {
            let [honest, mut liar] =
                [&*WORLD, &doctored].map(|world| world.subscribe(query, first).follow(158).clone());
            let head = head.max(honest.subscription.due().0);
            liar.subscription = honest.subscription.clone();
            liar.fail_over();
            let (mut trial, frame) =
                (Trial::new(honest, head), liar.peek(&doctored.views[head as usize]).unwrap());
            assert!(trial.offer(&update(&frame)).is_err(), "{name} at {head}: {query}");
            trial.finish();
        }
    }
}

#[test]
fn a_true_proof_of_the_trades_as_reported_gives_no_netted_result() {
    for query in amended_queries() {
        let reported = query.replace("amended_trades", "trades");
        for first in [FIRST, 170] {
            let [honest, liar] = [&query, &reported].map(|it| WORLD.subscribe(it, first).follow(158).clone());
            let head = honest.subscription.due().0;
            // The trial checks whatever is accepted.
            let mut trial = Trial::new(honest, head);
            let outcome = trial.offer(&update(&liar.peek(&WORLD.views[head as usize]).unwrap()));
            assert!(outcome.is_err() || first == FIRST || query == reported, "{query}");
            trial.finish();
        }
    }
}

#[test]
fn a_result_is_proven_anew_only_if_it_is_disturbed() {
    let query = "SELECT high FROM amended_trades WHERE symbol = 'B' WINDOW 10s";
    let outcomes = [159, 161].map(|head| {
        let frame = WORLD.subscribe(query, head).peek(&WORLD.views[head as usize]).unwrap();
        let proof = [&[RESTATES], update(&frame).proof].concat();
        WORLD
            .subscribe(query, FIRST)
            .follow(head - 1)
            .offer(head, &Update { from: Epoch(head), proof: &proof, ..update(&frame) })
    });
    assert_eq!(
        outcomes,
        [Ok(()), Err(Rejection::Shape("no amendment disturbs the result that it proves anew"))]
    );
}

#[test]
fn the_last_step_of_a_growing_window_does_not_pass_for_all_of_it() {
    let world = World::amended(&steady(70), 70, &[(64, Seq(60), None)]);
    let query = "SELECT count FROM amended_trades WHERE symbol = 'A' SINCE EACH 1h";
    let (mut victim, mut liar) = (world.subscribe(query, 50).follow(62).clone(), world.subscribe(query, 63));
    let cursor = Cursor { known: Epoch(63), ..liar.subscription.cursor() };
    liar.stream = Stream::new(liar.stream.plan().clone(), cursor).unwrap();
    let frame = liar.peek(&world.views[63]).unwrap();
    let proof = [&[RESTATES], update(&frame).proof].concat();
    let outcome = victim.offer(63, &Update { proof: &proof, ..update(&frame) });
    assert!(outcome.is_err(), "it counts {}", cells(victim.answers.last().unwrap()));
    victim.follow(69).assert_exact();
}

#[test]
fn a_receipt_needs_a_head_from_its_as_of() {
    let what = "SELECT high FROM amended_trades WHERE symbol = 'B'";
    let [(early, _), (late, _)] = [159, 160].map(|as_of| receipt(&WORLD, what, [90, 110, as_of]));
    let frame = WORLD.subscribe(&early, 109).peek(&WORLD.views[158]).unwrap();
    let outcomes = [&early, &late].map(|query| WORLD.subscribe(query, 109).offer(158, &update(&frame)));
    assert_eq!(outcomes, [Ok(()), Err(Rejection::Shape("its head is too old"))]);
}

#[test]
fn a_board_sees_the_flag_under_shared_paths_too() {
    let trades = trades(&["1 A 1 1"]);
    let world = World::amended(&trades, 32, &[(32, Seq(1), None)]);
    let mut clients =
        [world.subscribe("SELECT symbol, count FROM amended_trades GROUP BY symbol WINDOW 9s", 31)];
    let (frame, signed) =
        (clients[0].peek(&world.views[31]).unwrap(), world.views[31].latest().unwrap().head);
    let (sums, close) = (Stats::of(Seq(1), trades[0].price, trades[0].qty).sums, trades[0].price);
    let columns =
        Depth::ALL.map(|column| column_digest(&[Totals { sums, scale: Scale::new(9, 9), close }], column));
    let names = chain_name(&Digest::default(), 1, SignedName { text: "A", is_fenced: false });
    let (table, proof) = (table_digest(0, 32, &names, &columns), update(&frame).proof);
    let leads = |at: &usize| {
        read_paths(&mut Reader::new(&proof[*at..]), &[table], &[], drop) == Ok(signed.head.directory)
    };
    let (hop, paths) = proof.split_at((0..proof.len()).find(leads).unwrap());

    // The same paths with the table as a digest, and the update without the logs that follow them.
    let (mut reader, mut shared, mut bundle) = (Reader::new(&paths[1..]), vec![paths[0]], Vec::new());
    for _ in 0..paths[0] {
        let code = reader.byte().unwrap();
        let node = if code & 1 == 1 { reader.byte().map(|_| table) } else { Digest::decode(&mut reader) };
        shared.push(code & !1);
        node.unwrap().encode(&mut shared);
    }
    SharedPaths::put(&signed, &shared, &mut bundle);
    Evidence::Update(Update { proof: hop, ..update(&frame) }).encode(&mut bundle);
    let outcome = offer_bundle(&bundle, &mut clients, &mut world.keyring());
    assert_eq!(outcome.unwrap_err().to_string(), "malformed message: cut short");
}

#[test]
#[ignore = "long"]
fn every_byte_of_an_amended_update_is_checked() {
    for query in amended_queries() {
        for (first, last) in [(FIRST, 0), (FIRST, 158), (FIRST, 165)] {
            let client = WORLD.subscribe(&query, first).follow(last).clone();
            let head = client.subscription.due().0;
            let (frame, restarts) = (client.peek(&WORLD.views[head as usize]).unwrap(), client.restarts);
            let genuine = update(&frame);
            for proof in damaged(genuine.proof, 1).filter(|proof| proof != genuine.proof) {
                let mut victim = client.clone();
                assert!(victim.offer(head, &Update { proof: &proof, ..genuine }).is_err(), "{query}");
                assert!(
                    victim.restarts == restarts
                        && victim.subscription.cursor() == client.subscription.cursor()
                );
            }
        }
    }
}

#[test]
fn a_huge_false_log_takes_little_memory_and_is_soon_rejected() {
    let bare = Amendment {
        symbol_bar: Stats::EMPTY,
        market_bar: Stats::EMPTY,
        ..records(&WORLD.feed, &history(), &amendments(&history())).remove(1).1
    }
    .to_bytes();
    let (bar, record) = (&[0, 0, 0][..], &bare[..bare.len() - 2]);
    let (short, long) = ("cut short", "more nodes than a true proof has");
    for (row, count, expected) in
        [(record, 100_000, short), (record, 600_000, long), (bar, 500_000, short), (bar, 2_400_000, long)]
    {
        // A lane named B with no totals, whose log has one notice at edge 128, of epoch 100.
        let mut proof = vec![NAMED | WALKED | AMENDED, 1, b'B', 0, 0, 0, 1, 0x80, 1, 100, 101];
        let (closed_parts, filter) = if row == bar { (1, "") } else { (2, "AND qty > 1") };
        proof.extend([0; 32].repeat(closed_parts));
        proof.put_blob(&row.repeat(count));
        proof.extend([0; 32].repeat(2 - closed_parts));
        let query = format!("SELECT high FROM amended_trades WHERE symbol = 'B' {filter} WINDOW 20s");
        let mut client = WORLD.subscribe(&query, FIRST);
        let (from, mut outcome) = (client.subscription.cursor().known, Ok(()));
        let update = Update { id: 0, method: Method::Trees, from, to: Epoch(FIRST + 1), proof: &proof };
        let memory = allocation_counter::measure(|| outcome = client.offer(FIRST, &update));
        assert!(outcome.unwrap_err().to_string().contains(expected), "{outcome:?}");
        // It keeps an epoch for each bar, in a list that doubles, and nothing for a record.
        let most_bytes = if row == bar { 16 * count } else { proof.len() / 2 };
        assert!(memory.bytes_max < most_bytes as u64, "{} for {}", memory.bytes_max, proof.len());
        client.follow(EPOCHS - 1).assert_exact();
    }
}
