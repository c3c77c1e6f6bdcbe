//! No timer runs while an update is checked, so a false one that fills a frame must be given up long before its end.

use tickproof_core::codec::Put;
use tickproof_core::evidence::{MAX_FRAME_BYTES, Method, Update};
use tickproof_core::proof::lane::{NAMED, WALKED};
use tickproof_core::proof::node::SHORT_LIST;
use tickproof_core::{Epoch, Rejection, Tag};

use crate::history::{FIRST, history, trades};
use crate::shapes::{above_a_ladder, market_lane, node};
use crate::world::World;

const COUNT: &str = "SELECT count FROM trades WHERE qty > 0.000000005 WINDOW 10s";
const BOARD: &str = "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 10s";
const TOO_MUCH: Rejection = Rejection::Shape("more nodes than a true proof has");

/// Why a first window is rejected that begins with `proof`, and is as long as a frame allows.
fn rejection(query: &str, method: Method, mut proof: Vec<u8>) -> Rejection {
    let world = World::new(&history(), FIRST + 1);
    let mut client = world.subscribe(query, FIRST);
    proof.resize(MAX_FRAME_BYTES, 0);
    let from = client.subscription.cursor().known;
    let update = Update { id: 0, method, from, to: Epoch(FIRST + 1), proof: &proof };
    let mut why = None;
    let memory = allocation_counter::measure(|| why = client.offer(FIRST, &update).err()).bytes_max;
    assert!(memory < 32 << 20, "it took {memory} bytes");
    why.unwrap()
}

#[test]
fn millions_of_empty_nodes_are_not_all_hashed() {
    let list = |child: Vec<u8>| [node(Tag::List, &[255]), child.repeat(255)].concat();
    let tree = [vec![SHORT_LIST + 2], list(list(list(node(Tag::Empty, &[])))).repeat(2)].concat();
    assert_eq!(rejection(COUNT, Method::Trees, [market_lane(""), tree].concat()), TOO_MUCH);
}

#[test]
#[ignore = "long"]
fn each_lane_allows_more_of_them_up_to_a_limit() {
    let list = |count: u8, child: Vec<u8>| [node(Tag::List, &[count]), child.repeat(count.into())].concat();
    for (lanes, millions, is_allowed) in [(1, 3, false), (100, 3, true), (1000, 9, false)] {
        let names = Vec::from_iter((0..lanes).map(|number| format!("'{number}'")));
        let query = format!("SELECT * FROM trades WHERE symbol IN ({}) WINDOW 10s", names.join(","));
        let tree = list(16 * millions, list(250, list(250, node(Tag::Empty, &[]))));
        let proof = [&[NAMED | WALKED, 1, b'0', 0][..], &[0; 33], &tree].concat();
        assert_eq!(rejection(&query, Method::Trees, proof) != TOO_MUCH, is_allowed, "{lanes} lanes");
    }
}

/// A known issue. Four million take most of a second, and no true proof has been seen with so many.
#[test]
#[should_panic(expected = "all were hashed")]
fn a_query_of_many_lanes_hashes_no_more_of_them_than_a_true_proof_has() {
    let list = |count: u8, child: Vec<u8>| [node(Tag::List, &[count]), child.repeat(count.into())].concat();
    let names = Vec::from_iter((0..400).map(|number| format!("'{number}'")));
    let query = format!("SELECT * FROM trades WHERE symbol IN ({}) WINDOW 10s", names.join(","));
    let tree = list(64, list(250, list(250, node(Tag::Empty, &[]))));
    let proof = [&[NAMED | WALKED, 1, b'0', 0][..], &[0; 33], &tree].concat();
    assert!(rejection(&query, Method::Trees, proof) == TOO_MUCH, "all were hashed");
}

#[test]
fn nor_are_millions_of_rungs_all_read() {
    let rungs = node(Tag::Rungs, &[0; MAX_FRAME_BYTES - 1000]);
    assert_eq!(rejection(COUNT, Method::Trees, [above_a_ladder(), rungs].concat()), TOO_MUCH);
}

/// Both parts of this fork reach from zero to beyond the bound, and it is too short to count for its bytes.
#[test]
fn nor_millions_of_forks() {
    let fork = |part: Vec<u8>, _| [node(Tag::Fork, &[1, 9, 0]), part.repeat(2)].concat();
    let tree = (0..22).fold(node(Tag::Rungs, &[]), fork);
    // The ladder starts at 1, and its first fork wraps round to zero.
    let mut to_zero = Vec::new();
    to_zero.put_wide((u128::from(u64::MAX) << 1 | 1).into());
    let top = [node(Tag::Fork, &[&to_zero[..], &[9, 0]].concat()), node(Tag::Rungs, &[])].concat();
    assert_eq!(rejection(COUNT, Method::Trees, [above_a_ladder(), top, tree].concat()), TOO_MUCH);
}

#[test]
fn no_more_lanes_are_read_than_the_head_has() {
    let mut proof = market_lane("0000000");
    proof[0] = NAMED;
    for number in 0..1_200_000 {
        proof.extend(&market_lane("")[..1]);
        [number, number + 1].into_iter().for_each(|name| proof.put_blob(format!("{name:07}").as_bytes()));
        proof.extend([&[0; 33][..], &node(Tag::Empty, &[])].concat());
    }
    let query = "SELECT symbol, count FROM trades WHERE qty > 1 GROUP BY symbol WINDOW 10s";
    assert_eq!(rejection(query, Method::Trees, proof), Rejection::Shape("too many lanes"));
}

#[test]
fn nor_more_paths_than_the_leaves_can_have() {
    let (mut proof, nodes) = ([&[100, 100, 0][..], &[0; 64]].concat(), MAX_FRAME_BYTES / 2 - 100);
    proof.put_varint(nodes as u64);
    proof.extend([&[1, 0][..], &[3, 0].repeat(nodes - 1)].concat());
    assert_eq!(rejection(BOARD, Method::Table, proof), Rejection::Shape("the paths are too long"));
}

/// Each era may list every symbol again.
#[test]
fn a_small_market_has_no_more_eras_than_an_upgrade_makes() {
    let era = [&[1, 1, 0][..], &[0; 64]].concat();
    assert_eq!(rejection(BOARD, Method::Table, era.repeat(100)), Rejection::Shape("a table is out of place"));
}

/// A relay writes a little over 24 MiB of these in one update, and they have the fewest bytes for each node.
#[test]
#[ignore = "it takes a minute, and gigabytes"]
fn the_leanest_trades_of_many_lanes_are_within_the_limit() {
    const EPOCHS: u64 = 3200;
    let names = Vec::from_iter((0..800).map(|number| format!("S{number}")));
    let lines = (0..EPOCHS).flat_map(|epoch| names.iter().map(move |name| format!("{epoch} {name} 0 0")));
    let world = World::new(&trades(&Vec::from_iter(lines)), EPOCHS);
    let largest_update = |epochs: u64| {
        let query =
            format!("SELECT * FROM trades WHERE symbol IN ('{}') WINDOW {epochs}00ms", names.join("', '"));
        let mut client = world.subscribe(&query, EPOCHS - 1);
        client.catch_up(EPOCHS - 1).updates.iter().map(|(_, bytes)| *bytes).max().unwrap()
    };
    // A longer window is halved, so this looks for the longest that is not.
    let (mut whole, mut halved, mut bytes) = (EPOCHS / 2, EPOCHS, largest_update(EPOCHS));
    while bytes <= 24 << 20 {
        assert!(whole + 1 < halved, "no update has over {bytes} bytes");
        let epochs = whole.midpoint(halved);
        let largest = largest_update(epochs);
        *if largest > bytes { &mut whole } else { &mut halved } = epochs;
        bytes = bytes.max(largest);
    }
}
