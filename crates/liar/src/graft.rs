//! Puts a false proof under a true label.

use tickproof_core::evidence::{Bundle, Claim, Evidence, Update};

use crate::quoted::{join_quoted, split_quoted};

/// The proof of a bundle's first update. If quotes prove that, it is their paths.
pub(crate) fn proof_of(bundle: &[u8]) -> Option<&[u8]> {
    if let Some((_, paths)) = split_quoted(bundle) {
        return Some(paths);
    }
    Bundle::new(bundle).find_map(|claim| match claim {
        Ok(Claim::Update { update, .. }) => Some(update.proof),
        _ => None,
    })
}

/// The first update of the bundle `honest` with `proof` in the place of its own, unless the two are the same.
pub(crate) fn graft(honest: &[u8], proof: &[u8]) -> Option<Vec<u8>> {
    if let Some((front, paths)) = split_quoted(honest) {
        return (paths != proof).then(|| join_quoted(&[front, proof]));
    }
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

/// A false proof's totals, links, rungs and rows among the digests of the `honest` one, if the two line up. Only a
/// verifier that hashes every one of them finds that out.
pub(crate) fn splice(honest: &[u8], false_one: &[u8]) -> Option<Vec<u8>> {
    // Two digests differ in a run of about 16 or 32 bytes, in which a few may agree by chance.
    const SHORTEST_DIGEST_RUN: usize = 14;
    const LONGEST_AGREEMENT: usize = 3;
    let differing = Vec::from_iter((0..honest.len()).filter(|at| honest.get(*at) != false_one.get(*at)));
    let runs = differing.chunk_by(|left, right| right - left <= LONGEST_AGREEMENT);
    let mut spliced = Some(honest.to_vec()).filter(|_| honest.len() == false_one.len())?;
    runs.filter(|run| run.len() < SHORTEST_DIGEST_RUN).flatten().for_each(|at| spliced[*at] = false_one[*at]);
    (spliced != honest).then_some(spliced)
}
