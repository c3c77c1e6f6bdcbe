//! Whatever verifies of an edited bundle is exact, and so is all that follows: under a cut or shared paths, by held lanes,
//! ladders, tables or tiles, and across an upgrade or amendments.
#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use tickproof_fuzz::history::{EPOCHS, QUERIES, amended_queries, amendments, busy_history};
use tickproof_fuzz::world::{World, bundle, offer_bundle, take_bundles};
use tickproof_fuzz::{Edit, edited, random};

const UPGRADE: u64 = 64;

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let trades = busy_history();
    World::with_amendments(random::feed(), &trades, EPOCHS, UPGRADE, &[(1, 0)], &[], &amendments(&trades))
});
/// A growing board is left out, since it is refused if its period starts before the upgrade.
static ALL_QUERIES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let all = QUERIES.map(String::from).into_iter().chain(amended_queries());
    all.filter(|query| !query.contains("symbol SINCE")).collect()
});

#[derive(Arbitrary, Debug)]
struct Input {
    queries: (u8, Option<u8>),
    first: u8,
    /// How far each head is past the one before. The last one's bundle is edited.
    heads: (Vec<u8>, u8),
    edits: Vec<Edit>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (world, first) = (&*WORLD, u64::from(input.first) % EPOCHS);
    let queries = [input.queries.0].into_iter().chain(input.queries.1);
    let mut clients = Vec::from_iter(
        queries.map(|query| world.subscribe(&ALL_QUERIES[usize::from(query) % ALL_QUERIES.len()], first)),
    );
    let mut head = first.max(UPGRADE);
    let mut view = |step: u8| {
        head = (head + u64::from(step % 40)).min(world.last());
        &world.views[head as usize]
    };
    input.heads.0.iter().take(3).for_each(|step| _ = take_bundles(view(*step), &mut clients, usize::MAX));
    let genuine = bundle(view(input.heads.1), &mut clients.clone(), usize::MAX);
    _ = offer_bundle(&edited(&genuine, &input.edits), &mut clients, &mut world.keyring());
    clients.iter_mut().for_each(|client| client.fail_over());
    take_bundles(view(5), &mut clients, usize::MAX);
    clients.iter().for_each(|client| client.assert_exact());
});
