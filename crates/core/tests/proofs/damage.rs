//! Damaged and monstrous messages give an error or the right result, and cost little.

use tickproof_core::codec::{Put, Reader};
use tickproof_core::evidence::{Evidence, MAX_FRAME_BYTES, Method, Update, split_frame};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::{Content, Digest, Epoch, Rejection, Tag};

use crate::history::{EPOCHS, FIRST, MOMENTS, QUERIES, history, trades};
use crate::lies::Trial;
use crate::world::{World, update};

/// Every change of one bit, every truncation, and every byte inserted, removed or appended.
pub fn damaged(bytes: &[u8], bits_a_byte: usize) -> impl Iterator<Item = Vec<u8>> {
    let edits = (0..bytes.len()).flat_map(move |at| {
        let (before, byte, after) = (&bytes[..at], bytes[at], &bytes[at + 1..]);
        let flips =
            (0..bits_a_byte).map(move |bit| [before, &[byte ^ 1 << ((at + bit) % 8)], after].concat());
        flips.chain([before.to_vec(), [before, after].concat(), [before, &[0, byte], after].concat()])
    });
    edits.chain((0..=u8::MAX).map(move |byte| [bytes, &[byte]].concat())).chain([bytes.repeat(2)])
}

#[test]
#[ignore = "long"]
fn every_byte_of_an_update_is_checked() {
    let world = World::new(&history(), EPOCHS);
    for (moment, query) in MOMENTS.iter().flat_map(|moment| QUERIES.map(|query| (moment, query))) {
        let mut trial = Trial::new(moment.subscriber(&world, query), moment.head);
        let frame = moment.subscriber(&world, query).peek(&world.views[moment.head as usize]).unwrap();
        let (payload, _) = split_frame(&frame, MAX_FRAME_BYTES).unwrap().unwrap();
        // The work grows with the square of the length, so long proofs have one bit of each byte flipped.
        for payload in damaged(payload, if payload.len() < 1000 { 8 } else { 1 }) {
            if let Ok(Evidence::Update(changed)) = Evidence::decode(&payload) {
                // Another id is the driver's business, and another end may be proven by the same bytes.
                let accepted = trial.offer(&changed).is_ok();
                assert!(
                    !accepted || changed.proof == update(&frame).proof,
                    "{query} at {moment:?}, byte {:?}",
                    changed.proof.iter().zip(update(&frame).proof).position(|(a, b)| a != b)
                );
            }
        }
        trial.finish();
    }
}

/// The start of a proof for the market's lane, up to its tree.
fn lane_label(world: &World, query: &str) -> Vec<u8> {
    let frame = world.subscribe(query, FIRST).peek(&world.views[FIRST as usize]).unwrap();
    let (proof, mut totals) = (update(&frame).proof, Totals::ZERO);
    let reader = &mut Reader::new(&proof[1..]);
    let _names = [reader.text().unwrap(), reader.text().unwrap()];
    totals.read_change(reader.varint().unwrap(), Depth::Turnover, reader).unwrap();
    proof[..proof.len() - reader.rest().len() + size_of::<Digest>()].to_vec()
}

/// Offers `tree` as the market's first window, and returns the rejection and the most memory in use.
fn offer_tree(query: &str, tree: &[u8]) -> (Rejection, u64) {
    let world = World::new(&history(), EPOCHS);
    let (mut client, proof) = (world.subscribe(query, FIRST), [&lane_label(&world, query), tree].concat());
    let from = client.subscription.cursor().known;
    let update = Update { id: 0, method: Method::Trees, from, to: Epoch(FIRST + 1), proof: &proof };
    let mut outcome = Ok(());
    let memory = allocation_counter::measure(|| outcome = client.offer(FIRST, &update));
    client.follow(EPOCHS - 1).assert_exact();
    (outcome.unwrap_err(), memory.bytes_max)
}

fn list(children: u8, child: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    Node { tag: Tag::List, label: &[children] }.put(&mut out);
    [out, child.repeat(children.into())].concat()
}

#[test]
fn millions_of_false_leaves_take_little_memory() {
    let tree = list(32, &list(255, &list(255, &[Tag::Trades as u8, 0])));
    for query in ["SELECT * FROM trades WINDOW 10s", "SELECT high FROM trades WHERE qty > 1 WINDOW 10s"] {
        let (_, memory) = offer_tree(query, &tree);
        assert!(memory < 32 << 20, "{} bytes took {memory}", tree.len());
    }
}

#[test]
fn a_false_leaf_of_a_million_trades_is_never_decoded() {
    let mut tree = vec![Tag::Trades as u8];
    tree.put_blob(&vec![0; 2 + 4_000_000]);
    // Paths of the one leaf.
    tree.extend([1, 1, 0]);
    let (rejection, memory) = offer_tree("SELECT * FROM trades WINDOW 10s", &tree);
    assert_eq!(rejection, Rejection::WrongRoot);
    assert!(memory < 10_000, "{memory}");
}

#[test]
fn endless_nesting_does_not_overflow_the_stack() {
    let (rejection, _) = offer_tree("SELECT * FROM trades WINDOW 10s", &list(1, &[]).repeat(1_000_000));
    assert_eq!(rejection, Rejection::Shape("the tree is too deep"));
}

#[test]
fn a_frame_that_would_never_end_is_refused_by_its_length() {
    let mut length = Vec::new();
    length.put_varint(MAX_FRAME_BYTES as u64 + 1);
    assert!(split_frame(&length, MAX_FRAME_BYTES).is_err());
    assert!(split_frame(&[0xff; 5], MAX_FRAME_BYTES).is_err());
}

#[test]
#[ignore = "long"]
fn a_genuine_update_with_very_many_leaves_still_verifies() {
    let lines = Vec::from_iter((0..90_000).map(|index| format!("{} S{} 1 1", index / 3000, index % 3000)));
    let world = World::new(&trades(&lines), 30);
    let mut client =
        world.subscribe("SELECT symbol, high FROM trades WHERE qty > 0 GROUP BY symbol WINDOW 3s", 29);
    client.catch_up(29).assert_exact();
    assert_eq!(client.updates.len(), 1);
}

#[test]
fn a_short_proof_cannot_stand_for_a_huge_number_of_rows() {
    let world = World::new(&trades(&Vec::from_iter((0..5000).map(|index| format!("0 S{index} 1 1")))), 300);
    let mut client =
        world.subscribe("SELECT symbol, high FROM trades WHERE qty > 0 GROUP BY symbol WINDOW 1m", 0);
    client.follow(0).answers.clear();
    let frame = client.peek(&world.views[299]).unwrap();
    let greedy = Update { to: Epoch(257), ..update(&frame) };
    assert_eq!(client.clone().offer(299, &greedy), Err(Rejection::Shape("it covers too many epochs")));

    client.offer(299, &update(&frame)).unwrap();
    let rows = |content: &Content| if let Content::Rows(rows) = content { rows.iter().len() } else { 0 };
    assert!(
        (5000..100_000).contains(&client.answers.iter().map(|answer| rows(answer.content())).sum::<usize>())
    );
}
