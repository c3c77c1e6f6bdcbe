//! A genuine feed for the targets to start from, since random bytes alone never get past a hash.

#[path = "../../crates/core/tests/proofs/history.rs"]
pub mod history;
#[path = "../../crates/core/tests/proofs/random.rs"]
pub mod random;
#[path = "../../crates/core/tests/proofs/world.rs"]
pub mod world;

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use rand::prelude::*;

use crate::world::World;

pub const EPOCHS: u64 = 200;

/// A market of a few symbols, with amendments in its second half, and 256 queries about it. Every other one
/// reads `amended_trades`.
pub static SCENE: LazyLock<(World, Vec<String>)> = LazyLock::new(|| {
    let rng = &mut StdRng::seed_from_u64(4);
    let trades = random::market(rng, EPOCHS);
    let tables = ["FROM trades", "FROM amended_trades"].into_iter().cycle().take(256);
    let queries =
        tables.map(|table| random::query(rng, &trades, EPOCHS).replace("FROM trades", table)).collect();
    let mut draws = std::iter::repeat_with(|| random::amendments(rng, &trades, EPOCHS / 2..EPOCHS));
    let amends = draws.find(|amends| amends.first().map(|it| it.0) < amends.last().map(|it| it.0));
    (World::amended(&trades, EPOCHS, &amends.expect("the draws never end")), queries)
});

/// Replaces a stretch of genuine bytes.
#[derive(Arbitrary, Debug)]
pub struct Edit {
    at: u16,
    removed: u8,
    inserted: Vec<u8>,
}

/// `genuine` after `edits`.
pub fn edited(genuine: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = genuine.to_vec();
    for Edit { at, removed, inserted } in edits {
        let start = usize::from(*at) % (bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + usize::from(*removed)), inserted.iter().copied());
    }
    bytes
}
