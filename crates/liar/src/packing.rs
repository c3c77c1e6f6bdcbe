//! A lie in the packed numbers of tables or of a leaving edge.

use tickproof_core::codec::Reader;
use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::proof::packed::{PACKED_EDGE, PACKED_TABLES, Part};

/// The `honest` bundle with one bit changed in the middle of its first packed numbers, if it has any.
pub(crate) fn false_packing(honest: &[u8]) -> Option<Vec<u8>> {
    let packed = Bundle::new(honest).find_map(|claim| match claim {
        Ok(Claim::Update { update, .. }) => packed_numbers(update.proof),
        _ => None,
    })?;
    let mut lie = honest.to_vec();
    lie[packed.as_ptr().addr() - honest.as_ptr().addr() + packed.len() / 2] ^= 1;
    Some(lie)
}

/// The proof of an update by quotes is just its leaving edge.
fn packed_numbers(proof: &[u8]) -> Option<&[u8]> {
    let Some(parts) = proof.strip_prefix(&PACKED_TABLES) else { return proof.strip_prefix(&[PACKED_EDGE]) };
    let reader = &mut Reader::new(parts);
    let mut parts = std::iter::from_fn(|| reader.byte().ok().zip(reader.blob().ok()));
    parts.find(|(part, _)| *part != Part::Plain as u8).map(|(_, bits)| bits)
}
