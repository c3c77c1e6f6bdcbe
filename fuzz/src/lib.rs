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

/// A market of a few symbols, and 256 queries about it.
pub static SCENE: LazyLock<(World, Vec<String>)> = LazyLock::new(|| {
    let rng = &mut StdRng::seed_from_u64(4);
    let trades = random::market(rng, EPOCHS);
    (World::new(&trades, EPOCHS), (0..256).map(|_| random::query(rng, &trades, EPOCHS)).collect())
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
