//! Puts a false proof under a true label. It is the one place, beside the doctor, that knows what a bundle holds.

use tickproof_core::evidence::{Bundle, Claim, Evidence, Update};

/// The proof of a bundle's first update.
pub(crate) fn proof_of(bundle: &[u8]) -> Option<&[u8]> {
    Bundle::new(bundle).find_map(|claim| match claim {
        Ok(Claim::Update { update, .. }) => Some(update.proof),
        _ => None,
    })
}

/// The first update of the bundle `honest` with `proof` in the place of its own, unless the two are the same.
pub(crate) fn graft(honest: &[u8], proof: &[u8]) -> Option<Vec<u8>> {
    Bundle::new(honest).find_map(|claim| match claim {
        Ok(Claim::Update { anchor, update, .. }) => Some((update.proof != proof).then(|| {
            let mut out = Vec::new();
            anchor.encode(&mut out);
            Evidence::Update(Update { proof, ..update }).encode(&mut out);
            out
        })),
        _ => None,
    })?
}
