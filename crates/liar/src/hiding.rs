//! Takes the signs of a lapse out of genuine evidence.

use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::evidence::{Anchor, Evidence, SharedPaths, put_frame, split_frame};
use tickproof_core::proof::quoted::{QUOTED, SignedStatement};
use tickproof_core::{Epoch, Pace, SignedHead, Standing};

/// The `evidence` with every signature that says that the sources are behind changed to say that they have always kept up, or
/// else to say nothing of them. `None` if none says so.
pub(crate) fn hide_lapses(mut evidence: &[u8], says_kept_up: bool) -> Option<Vec<u8>> {
    let (honest, mut out) = (evidence, Vec::new());
    let hide = |standing: &mut Option<Standing>| {
        if standing.is_some_and(|standing| standing.pace == Pace::Behind) {
            *standing = says_kept_up.then_some(Standing { pace: Pace::KeptUp, since: Epoch(0), lapsed: 0 });
        }
    };
    while let Ok(Some((frame, length))) = split_frame(evidence, usize::MAX) {
        evidence = &evidence[length..];
        let mut claim = Evidence::decode(frame).ok()?;
        match &mut claim {
            Evidence::Anchor(Anchor::Node(node)) => hide(&mut node.standing),
            Evidence::Anchor(Anchor::Head(signed)) | Evidence::Standing(signed) => {
                hide(&mut signed.head.standing)
            }
            Evidence::Anchor(Anchor::Vouched(vouch)) => {
                hide(&mut std::sync::Arc::make_mut(vouch).signed.standing)
            }
            Evidence::Time { proof, .. } => hide(&mut proof.head.head.standing),
            Evidence::Anchor(Anchor::Shared(_)) => {
                let paths = &mut Reader::new(&frame[1..]);
                let mut signed = SignedHead::decode(paths).ok()?;
                hide(&mut signed.head.standing);
                SharedPaths::put(&signed, paths.rest(), &mut out);
                continue;
            }
            Evidence::Anchor(Anchor::Quoted(_)) => {
                let rest = &mut Reader::new(&frame[1..]);
                let mut signed = SignedStatement::decode(rest).ok()?;
                hide(&mut signed.statement.standing);
                put_frame(&mut out, QUOTED, |out| out.extend([&signed.to_bytes(), rest.rest()].concat()));
                continue;
            }
            Evidence::Delegation(_) | Evidence::Update(_) => {}
        }
        claim.encode(&mut out);
    }
    (out != honest).then_some(out)
}
